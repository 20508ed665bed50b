//! The data folder, and the node key inside it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use data_encoding::HEXLOWER_PERMISSIVE;
use grano_core::{Error, Result, SecretKey};

use super::{Settings, ledger_error};

const KEY_FILE: &str = "node.key";

/// A node's data folder, locked against other processes, if it has one.
pub(crate) struct Folder(Option<grano_ledger::Folder>);

impl Folder {
    pub fn open(settings: &Settings) -> Result<Self> {
        settings.data_dir().map(grano_ledger::Folder::open).transpose().map(Self).map_err(ledger_error)
    }

    /// The key saved in the folder, made on first use. Without a folder, a new key.
    pub fn node_key(&self) -> Result<SecretKey> {
        let Some(folder) = &self.0 else {
            return Ok(SecretKey::from_seed(rand::random()));
        };
        let path = folder.path().join(KEY_FILE);
        let seed = match fs::read_to_string(&path) {
            Ok(text) => parse_seed(&text),
            Err(error) if error.kind() == io::ErrorKind::NotFound => create_seed(folder.path()),
            Err(error) => Err(error),
        };
        seed.map(SecretKey::from_seed).map_err(|error| Error::failed(format!("node key {path:?}: {error}")))
    }

    pub(super) fn into_inner(self) -> Option<grano_ledger::Folder> {
        self.0
    }
}

fn parse_seed(text: &str) -> io::Result<[u8; 32]> {
    let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
    let seed = bytes.and_then(|bytes| bytes.try_into().ok());
    seed.ok_or_else(|| io::Error::other("it should hold 64 hexadecimal digits; put it back from a backup"))
}

fn create_seed(folder: &Path) -> io::Result<[u8; 32]> {
    let seed: [u8; 32] = rand::random();
    // A temporary file is private from the start, and a crash leaves no half-written key.
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{}", HEXLOWER_PERMISSIVE.encode(&seed))?;
    file.as_file().sync_all()?;
    file.persist(folder.join(KEY_FILE))?;
    File::open(folder)?.sync_all()?;
    Ok(seed)
}
