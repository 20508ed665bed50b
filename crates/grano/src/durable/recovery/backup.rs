//! Backing a node up, and restoring it.

use std::path::Path;

use grano_ledger::Purpose;
use grano_vat::{Error, Result};

use crate::durable::{Durable, fleet, ledger_error, records};

impl Durable {
    pub async fn backup(&self, file: impl AsRef<Path>) -> Result<()> {
        let (Backup(backup), file) = (self.begin_backup().await?, file.as_ref().to_owned());
        self.services.blocking(move || backup.save(&file).map_err(ledger_error)).await
    }

    pub async fn begin_backup(&self) -> Result<Backup> {
        let ledger = self.services.ledger.catch_up().await.map_err(ledger_error)?;
        let begin = move || ledger.begin_backup()?.without_trash(records::TRASH);
        self.services.blocking(move || begin().map(Backup).map_err(ledger_error)).await
    }
}

/// The parts of a backup, all as of the instant that it [began](crate::Node::begin_backup). Each blocks
/// while it is read.
pub struct Backup(grano_ledger::Backup);

impl Backup {
    /// Leaves out a file that is in the data folder, such as a secret that must not travel with the data.
    pub fn without_file(self, path: impl AsRef<Path>) -> Self {
        Self(self.0.without_file(path.as_ref()))
    }
}

impl Iterator for Backup {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next().map(|part| part.map_err(ledger_error))
    }
}

/// A private file for the parts of a [`Backup`]. It appears whole or not at all, even if the
/// process is killed, and it fails rather than fill its disk. Its methods block.
pub struct BackupFile(grano_ledger::BackupFile);

impl BackupFile {
    /// Starts the file. Any that is at `path` stays until [`finish`](Self::finish).
    pub fn create(path: impl AsRef<Path>) -> Result<Self> {
        grano_ledger::BackupFile::create(path.as_ref()).map(Self).map_err(ledger_error)
    }

    /// Adds the next part.
    pub fn append(&mut self, part: &[u8]) -> Result<()> {
        self.0.append(part).map_err(ledger_error)
    }

    /// Syncs the file and gives it its name.
    pub fn finish(self) -> Result<()> {
        self.0.finish().map_err(ledger_error)
    }
}

/// Fills an empty data folder from a [backup](crate::Node::backup). This blocks.
///
/// A node that starts on it catches up from its keepers. If it has none, it cannot know what was
/// revoked since the backup, so it closes every grant until they are [reopened](crate::Peer::reopen).
pub fn restore_backup(file: impl AsRef<Path>, data_dir: impl AsRef<Path>, purpose: Purpose) -> Result<()> {
    let data_dir = data_dir.as_ref();
    grano_ledger::restore(file.as_ref(), data_dir, purpose).map_err(ledger_error)?;
    fleet::forget_history(data_dir)
        .map_err(|error| Error::failed(format!("cannot write in {data_dir:?}: {error}")))
}
