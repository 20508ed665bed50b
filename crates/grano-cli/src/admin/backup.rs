//! A backup on its way to or from the operator, who may be on another machine.

use std::path::Path;
use std::sync::{Arc, Mutex};

use grano::{Bytes, Error, Reply};

use super::{Answer, TenantRow};

/// Read from the ledger as it is asked for, so it takes no room on the node's disk.
#[derive(grano::Trace)]
pub(crate) struct Backup(#[trace(skip)] Arc<Mutex<dyn Iterator<Item = grano::Result<Vec<u8>>> + Send>>);

impl Backup {
    pub(super) fn new(parts: impl Iterator<Item = grano::Result<Vec<u8>>> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(parts)))
    }
}

#[grano::object]
impl Backup {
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

/// Takes one tenant's backup.
#[derive(grano::Trace)]
pub(crate) struct Restore(#[trace(skip)] pub(super) Option<grano::PeerRestore>);

#[grano::object]
impl Restore {
    fn unfinished(&mut self) -> grano::Result<grano::PeerRestore> {
        self.0.take().ok_or_else(|| Error::failed("the restore has ended"))
    }

    pub async fn append(&mut self, part: Bytes) -> grano::Result<Answer<()>> {
        Ok(self.unfinished()?.append(&part).await.map(|rest| self.0 = Some(rest)).map_err(Into::into))
    }

    pub async fn finish(&mut self) -> grano::Result<Answer<TenantRow>> {
        Ok(self.unfinished()?.finish().await.map(|peer| TenantRow::of(&peer)).map_err(Into::into))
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
