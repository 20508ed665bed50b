//! Keeps the file's `keepers` in step with the ledger, since a node that loses its disk has only the file.

use std::path::{Path, PathBuf};

use grano::{Contact, PublicKey};

use super::{NodeConfig, format_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::secrets::PrivateFile;

pub(crate) struct KeeperChange {
    path: PathBuf,
    pub old: PublicKey,
    staying: Contact,
    new: Contact,
}

impl KeeperChange {
    /// `old` is the start of a keeper's key, or its whole id.
    pub(crate) fn plan(path: &Path, old: &str, new: Contact) -> Outcome<Self> {
        let start = old.split('@').next().unwrap_or_default().trim().to_lowercase();
        let keepers = NodeConfig::load(path)?.keepers;
        let (leaving, staying): (Vec<_>, Vec<_>) =
            keepers.into_iter().partition(|keeper| keeper.key.to_string().starts_with(&start));
        let ([leaving], [staying]) = (&leaving[..], &staying[..]) else {
            let message = format!("`{start}` is not the start of one keeper's key in {}", path.display());
            return Err(Failure::new(Exit::BadInput, message));
        };
        if staying.key == new.key {
            return Err(Failure::new(Exit::BadInput, "the new node is a keeper already"));
        }
        // Renaming over a symbolic link would leave the real file with the old keeper.
        let path = path.canonicalize().map_err(Failure::io("read", path))?;
        // Find out now whether the file can be rewritten.
        PrivateFile::stage(&path)?;
        Ok(Self { path, old: leaving.key, staying: staying.clone(), new })
    }

    /// Returns the key of the keeper that left.
    pub(crate) fn save(self) -> Outcome<String> {
        let text = std::fs::read_to_string(&self.path).map_err(Failure::io("read", &self.path))?;
        let mut document: toml_edit::DocumentMut =
            text.parse().map_err(|error| Failure::new(Exit::Config, error))?;
        let keepers: toml_edit::Array = [&self.staying, &self.new].map(format_contact).into_iter().collect();
        document["keepers"] = toml_edit::value(keepers);
        PrivateFile::stage(&self.path)?.replace(document.to_string().as_bytes())?;
        Ok(self.old.to_string())
    }
}
