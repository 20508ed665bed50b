//! A backup on its way to the operator, who may be on another machine.

use std::path::Path;
use std::sync::{Arc, Mutex};

use grano::{Bytes, Error, Reply};

/// Read from the ledger as it is asked for, so it takes no room on the node's disk.
#[derive(grano::Trace)]
pub(crate) struct Backup(#[trace(skip)] Arc<Mutex<grano::Backup>>);

#[grano::object]
impl Backup {
    pub(super) fn new(parts: grano::Backup) -> Self {
        Self(Arc::new(Mutex::new(parts)))
    }

    /// The next part, which is empty at the end.
    pub fn next(&self) -> Reply<Bytes> {
        let parts = self.0.clone();
        let reading = tokio::task::spawn_blocking(move || {
            let part = parts.lock().map_err(|error| Error::failed(error.to_string()))?.next();
            Ok(part.transpose()?.unwrap_or_default().into())
        });
        Reply::later(async move { reading.await.map_err(|error| Error::failed(error.to_string()))? })
    }
}

/// The first release staged each backup in the data folder, and left it there if it was killed.
pub(crate) fn remove_staged_copies(data_dir: &Path) {
    let entries = |folder: &Path| std::fs::read_dir(folder).into_iter().flatten().flatten();
    let is_named =
        |entry: &std::fs::DirEntry, start: &str| entry.file_name().to_string_lossy().starts_with(start);
    for folder in entries(data_dir).filter(|entry| is_named(entry, ".tmp")).map(|entry| entry.path()) {
        if entries(&folder).all(|entry| is_named(&entry, "backup"))
            && std::fs::remove_dir_all(&folder).is_ok()
        {
            tracing::info!(?folder, "removed what an interrupted backup had left");
        }
    }
}
