//! The witness of a node whose program names none.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, Mode};

use crate::durable::Settings;

impl Settings {
    /// It is not required, since a container may forget all but its data folder at each start.
    pub(super) fn with_a_witness(mut self) -> Self {
        let Some(folder) = self.data_dir().filter(|_| self.witness.is_none()) else { return self };
        let witness = beside(folder);
        if witness.is_none() {
            tracing::warn!(
                ?folder,
                "the node has no place of its own beside its data folder, so it cannot notice a rollback of that: \
                 give it `.witness(path)`"
            );
        }
        (self.witness, self.witness_may_vanish) = (witness, true);
        self
    }
}

/// `None` if the node cannot write there, or if anybody can, as in `/tmp`.
fn beside(folder: &Path) -> Option<PathBuf> {
    // One folder has one witness, by whichever link it is reached.
    let folder = fs::canonicalize(folder).or_else(|_| std::path::absolute(folder)).ok()?;
    let (parent, mut name) = (folder.parent()?, folder.file_name()?.to_owned());
    if let Ok(found) = fs::metadata(parent) {
        let is_shared = Mode::from_raw_mode(found.mode()).contains(Mode::SVTX);
        if is_shared || rustix::fs::access(parent, Access::WRITE_OK).is_err() {
            return None;
        }
    }
    name.push(".witness");
    Some(parent.join(name))
}
