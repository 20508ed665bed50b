//! Keeps the file's `keepers` in step with the ledger, since a node that loses its disk has only the file.

use std::collections::BTreeSet;

use grano::{Contact, PublicKey};

use super::NodeConfig;
use super::fleet_change::save_lists;
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::PrivateFile;

pub(crate) struct KeeperChange<'a> {
    config: &'a NodeConfig,
    pub old: PublicKey,
}

impl<'a> KeeperChange<'a> {
    /// `old` is the start of a keeper's key, or its whole id. After an interrupted change it may be only
    /// in the file, or only among the ledger's `keepers`. `None` if it is in neither, and `new` is in both.
    pub(crate) fn plan(
        config: &'a NodeConfig,
        old: &str,
        new: &Contact,
        keepers: Vec<Contact>,
    ) -> Outcome<Option<Self>> {
        let start = old.split('@').next().unwrap_or_default().trim().to_lowercase();
        let configured = config.reload()?.keepers;
        let keys = configured.iter().chain(&keepers).map(|keeper| keeper.key);
        let leaving: BTreeSet<_> = keys.filter(|key| key.to_string().starts_with(&start)).collect();
        if leaving.is_empty() && configured.contains(new) && keepers.iter().any(|it| it.key == new.key) {
            return Ok(None);
        }
        let (Some(&old), 1) = (leaving.first(), leaving.len()) else {
            let message =
                format!("`{start}` is not the start of one keeper's key in {}", config.path.display());
            return Err(Failure::new(Exit::BadInput, message));
        };
        // Find out now whether the file can be rewritten.
        PrivateFile::stage(&config.keeping_file()?)?;
        Ok(Some(Self { config, old }))
    }

    /// Returns the key of the keeper that left.
    pub(crate) fn save(self, keepers: &[Contact]) -> Outcome<String> {
        // The keeper that stays keeps its place.
        let (mut keepers, earlier) = (keepers.to_vec(), self.config.reload()?.keepers);
        keepers.sort_by_key(|keeper| earlier.iter().all(|it| it.key != keeper.key));
        save_lists(&self.config.keeping_file()?, &[("keepers", &keepers)])?;
        Ok(self.old.to_string())
    }
}
