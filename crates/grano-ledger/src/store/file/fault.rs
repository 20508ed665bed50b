//! What can go wrong with the store's files, and what the store does about it.

use std::{
    fs::{self, File},
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use rustix::{
    fs::{Advice, fadvise},
    io::Errno,
};
use tokio::sync::SetOnce;

use super::count::Count;
use crate::Error;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    /// It passes once somebody closes a file or a socket.
    #[error("{0}")]
    NoDescriptors(io::Error),
    /// The files are sound, but the machine will not let them be used.
    #[error("{0}")]
    Io(io::Error),
    /// The files do not hold what was written to them.
    #[error("{0}")]
    Damaged(String),
    /// The files are sound, but the caller does not want them.
    #[error(transparent)]
    Refused(#[from] Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match errno(&error) {
            Some(Errno::MFILE | Errno::NFILE) => Self::NoDescriptors(error),
            // A bad sector, a bad offset, a file that is gone or of the wrong kind, or a file
            // system that found damage itself.
            None
            | Some(
                Errno::IO
                | Errno::NODATA
                | Errno::INVAL
                | Errno::NOENT
                | Errno::ISDIR
                | Errno::NOTDIR
                | Errno::BADMSG
                | Errno::UCLEAN,
            ) => Self::Damaged(error.to_string()),
            Some(_) => Self::Io(error),
        }
    }
}

/// lsm-tree passes on errors from `tempfile`, which keep their number only in their text.
fn errno(error: &io::Error) -> Option<Errno> {
    Errno::from_io_error(error).or_else(|| {
        let number = error.to_string().split_once("(os error ")?.1.split_once(')')?.0.parse().ok()?;
        Errno::from_io_error(&io::Error::from_raw_os_error(number))
    })
}

impl From<lsm_tree::Error> for Fault {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            lsm_tree::Error::ChecksumMismatch { .. } => Self::Damaged("a table failed its checksum".into()),
            lsm_tree::Error::Unrecoverable => Self::Damaged("a table is missing or cannot be parsed".into()),
            error => Self::Damaged(format!("{error:?}")),
        }
    }
}

impl From<fjall::Error> for Fault {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) => error.into(),
            fjall::Error::Storage(error) => error.into(),
            error => Self::Io(io::Error::other(error)),
        }
    }
}

impl Fault {
    /// Some damage trips lsm-tree's own assertions.
    pub(super) fn catch<T>(work: impl FnOnce() -> Result<T, Self>) -> Result<T, Self> {
        catch_unwind(AssertUnwindSafe(work))
            .unwrap_or_else(|_| Err(Self::Damaged("a table cannot be parsed".into())))
    }

    /// For work that only writes, or reads what has just been checked. Its errors say nothing of what the files hold.
    pub(super) fn of_writing(self) -> Self {
        match self {
            Self::Damaged(why) => Self::Io(io::Error::other(why)),
            other => other,
        }
    }

    /// Names the file that is damaged.
    pub(super) fn at(self, file: &Path) -> Self {
        match self {
            Self::Damaged(why) => Self::Damaged(format!("{}: {why}", file.display())),
            other => other,
        }
    }

    pub(super) fn describe(&self, store: &Path) -> String {
        match self {
            Self::Damaged(why) => format!("{} is damaged ({why})", store.display()),
            other => format!("{}: {other}", store.display()),
        }
    }
}

/// Why a store has stopped.
pub(crate) struct Failure {
    pub why: String,
    /// Opening the store again sets it aside, to be refilled by the other members.
    pub repairable: bool,
}

pub(super) struct Health {
    pub path: PathBuf,
    /// Whether keepers can repair it.
    pub is_kept: AtomicBool,
    /// Whether a read has met damage that they cannot.
    pub is_damaged: AtomicBool,
    pub count: Count,
    pub failure: SetOnce<Failure>,
}

impl Health {
    pub(super) fn check(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |failure| Err(io::Error::other(failure.why.clone())))
    }

    pub(super) fn is_repairable(&self, fault: &Fault) -> bool {
        matches!(fault, Fault::Damaged(_)) && self.is_kept.load(SeqCst)
    }

    /// Stops the store.
    pub(super) fn fail(&self, fault: &Fault) {
        let repairable = self.is_repairable(fault) && self.count.condemn().is_ok();
        let _ = self.failure.set(Failure { why: fault.describe(&self.path), repairable });
    }

    pub(super) fn journal_failed(&self, error: io::Error) {
        self.fail(&Fault::Io(error));
        // Linux keeps the pages that it failed to write, and calls them clean. A restart would read
        // them, and go on writing behind a hole that only the next power cut reveals.
        for entry in fs::read_dir(&self.path).into_iter().flatten().flatten() {
            let _ = File::open(entry.path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
        }
    }

    /// With other copies to rely on, the node stops using this one. Without, it serves what it can.
    pub(super) fn read_failed(&self, fault: Fault) -> io::Error {
        if self.is_repairable(&fault) {
            self.fail(&fault);
        } else if matches!(fault, Fault::Damaged(_)) && !self.is_damaged.swap(true, SeqCst) {
            tracing::error!(why = fault.describe(&self.path), "some of the ledger's records cannot be read");
        }
        io::Error::other(fault.describe(&self.path))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tempfile::NamedTempFile;

    use super::*;

    /// This is how lsm-tree writes the pointer to its manifest.
    #[test]
    fn a_full_disk_is_no_damage_when_a_temporary_file_meets_it() {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let mut file = NamedTempFile::from_parts(full, NamedTempFile::new().unwrap().into_temp_path());
        let fault = Fault::from(lsm_tree::Error::Io(file.write_all(b"pointer").unwrap_err()));
        assert!(matches!(fault, Fault::Io(_)), "{fault:?}");
    }
}
