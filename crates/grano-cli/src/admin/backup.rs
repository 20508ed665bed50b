//! A backup on its way to the operator, who may be on another machine.

use std::fs::File;
use std::io::Read;

use grano::Bytes;

use super::Host;
use crate::failure::{Failure, Outcome};

const CHUNK: u64 = 256 << 10;

/// An unlinked file, so its space returns when the operator's reference goes.
pub(crate) struct Backup {
    file: File,
}

#[grano::object]
impl Backup {
    pub(super) async fn take(host: &Host) -> Outcome<Self> {
        let data_dir = &host.config.data_dir;
        let folder = tempfile::tempdir_in(data_dir).map_err(Failure::io("write in", data_dir))?;
        let path = folder.path().join("backup");
        host.node.backup(&path).await?;
        tracing::info!("backup taken");
        Ok(Self { file: File::open(&path).map_err(Failure::io("read", &path))? })
    }

    pub fn size(&self) -> std::io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// The next part, which is empty at the end.
    pub fn next(&mut self) -> std::io::Result<Bytes> {
        let mut part = Vec::new();
        (&self.file).take(CHUNK).read_to_end(&mut part)?;
        Ok(part.into())
    }
}
