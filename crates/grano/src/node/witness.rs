//! The witness of a node whose program names none.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use grano_vat::{Error, ErrorKind, Result};
use rustix::fs::{Access, Mode};

use crate::durable::Settings;

impl Settings {
    /// A folder that has never had one takes it with its grants open.
    pub(super) fn with_a_witness(mut self) -> Result<Self> {
        let Some(folder) = self.data_dir().filter(|_| self.witness.is_none()) else { return Ok(self) };
        let folder = real_path(folder)?;
        // A new container has lost what /dev/shm knew, so nothing else would show it.
        if self.keepers.is_empty() && is_in_volume(&folder) {
            let why = "with no keepers, a snapshot of GRANO_VOLUME would revive revoked tickets: give the node \
                       `.witness(path)`, with a path in a second volume, which lasts and is never rolled back";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        let is_temporary = folder.parent() == Some(&real_path(&env::temp_dir())?);
        let witness = beside(&folder).or_else(|| is_temporary.then(|| of_temporary(&folder))?);
        // Keepers show a rollback too.
        if witness.is_none() && self.keepers.is_empty() {
            let why = format!(
                "the node has no place of its own beside {folder:?} for the file by which it notices a rollback of that \
                 folder: give it `.witness(path)`, with a path outside the folder that lasts as long"
            );
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        (self.witness, self.witness_may_vanish) = (witness, true);
        Ok(self)
    }
}

fn is_in_volume(folder: &Path) -> bool {
    let volume = env::var_os("GRANO_VOLUME").filter(|it| !it.to_string_lossy().trim().is_empty());
    volume.is_some_and(|it| real_path(it.as_ref()).is_ok_and(|volume| folder.starts_with(volume)))
}

/// One folder has one witness, by whichever link it is reached.
fn real_path(folder: &Path) -> Result<PathBuf> {
    fs::canonicalize(folder).or_else(|_| std::path::absolute(folder)).map_err(Error::failed)
}

/// `None` if the node cannot write there, or if anybody can, as in `/tmp`.
fn beside(folder: &Path) -> Option<PathBuf> {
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

/// For a folder in the system's temporary one. Such folders come and go, so this removes the witnesses of those that
/// hold nothing any more. One that comes back has its note, and is refused.
fn of_temporary(folder: &Path) -> Option<PathBuf> {
    let shared = folder.parent()?;
    let own = grano_ledger::own_folder_in(shared).ok()?;
    for witness in fs::read_dir(&own).ok()?.flatten().map(|entry| entry.path()) {
        let Some(name) = witness.file_stem().filter(|_| witness.extension() == Some("witness".as_ref()))
        else {
            continue;
        };
        let is_gone = fs::read_dir(shared.join(name))
            .map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |mut files| files.next().is_none());
        if is_gone {
            // Another node may be doing the same.
            _ = fs::remove_file(witness);
        }
    }
    Some(own.join(folder.file_name()?).with_added_extension("witness"))
}
