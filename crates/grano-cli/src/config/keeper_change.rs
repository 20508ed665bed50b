//! Keeps the file's `keepers` in step with the ledger, since a node that loses its disk has only the file.

use std::collections::BTreeSet;

use grano::{Contact, PublicKey};

use super::NodeConfig;
use super::fleet_change::save_lists;
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::PrivateFile;

impl NodeConfig {
    /// `old` is the start of a keeper's key, or its whole id. After an interrupted change it may be only
    /// in the file, or only among the ledger's `keepers`. `None` if it is in neither, and `new` is in both.
    pub(crate) fn keeper_to_replace(
        &self,
        old: &str,
        new: &Contact,
        keepers: Vec<Contact>,
    ) -> Outcome<Option<PublicKey>> {
        let start = old.split('@').next().unwrap_or_default().trim().to_lowercase();
        let configured = self.reload()?.keepers;
        let keys = configured.iter().chain(&keepers).map(|keeper| keeper.key);
        let leaving: BTreeSet<_> = keys.filter(|key| key.to_string().starts_with(&start)).collect();
        if leaving.is_empty() && configured.contains(new) && keepers.iter().any(|it| it.key == new.key) {
            return Ok(None);
        }
        let (Some(&old), 1) = (leaving.first(), leaving.len()) else {
            let message =
                format!("`{start}` is not the start of one keeper's key in {}", self.path.display());
            return Err(Failure::new(Exit::BadInput, message));
        };
        // Find out now whether the file can be rewritten.
        PrivateFile::stage(&self.keeping_file()?)?;
        Ok(Some(old))
    }

    pub(super) fn save_keepers(&self, keepers: &[Contact]) -> Outcome {
        // The keeper that stays keeps its place.
        let (mut keepers, earlier) = (keepers.to_vec(), self.reload()?.keepers);
        keepers
            .sort_by_key(|keeper| earlier.iter().position(|it| it.key == keeper.key).unwrap_or(usize::MAX));
        save_lists(&self.keeping_file()?, &[("keepers", &keepers)])
    }
}
