//! The data folder, and the node key inside it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use data_encoding::HEXLOWER_PERMISSIVE;
use grano_ledger::{Lock, Provenance};
use grano_vat::wire::Process;
use grano_vat::{Error, Result, SecretKey, Time};

use super::{Settings, ledger_error};

const KEY_FILE: &str = "node.key";

/// A node's data folder, locked against other processes, if it has one.
pub(crate) struct Folder(Option<grano_ledger::Folder>);

impl Folder {
    pub fn open(settings: &Settings) -> Result<Self> {
        let Some(path) = settings.data_dir() else { return Ok(Self(None)) };
        if let Some(witness) = &settings.witness
            && settings.keepers.is_empty()
            && settings.provenance(path)? == Provenance::Lost
        {
            return Err(Error::failed(format!(
                "{path:?} holds no ledger, but this node has had one and has no keepers to get it from. \
                 Put the folder back or restore a backup. To start with nothing, delete {witness:?}"
            )));
        }
        grano_ledger::Folder::open(path).map(|folder| Self(Some(folder))).map_err(ledger_error)
    }

    /// The key saved in the folder, made on first use. Without a folder, a new key.
    pub fn node_key(&self) -> Result<SecretKey> {
        let Some(folder) = &self.0 else {
            return Ok(SecretKey::from_seed(rand::random()));
        };
        let path = folder.path().join(KEY_FILE);
        let is_new = Provenance::of(folder.path(), None).map_err(ledger_error)? == Provenance::New;
        let seed = match fs::read_to_string(&path) {
            Ok(text) => parse_seed(&text),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            Err(_) if is_new => create_seed(&path),
            Err(_) => Err(io::Error::other("it is missing; put it back, or give the key with `.key(..)`")),
        };
        seed.map(SecretKey::from_seed).map_err(|error| Error::failed(format!("node key {path:?}: {error}")))
    }

    pub fn lock(&self) -> Option<Arc<Lock>> {
        self.0.as_ref().map(grano_ledger::Folder::lock)
    }

    /// It is true only if the node holds the [lock](Self::lock) until its links have ended.
    pub fn process(&self) -> Option<Process> {
        self.lock().map(|lock| Process { site: lock.site as u64, since: Time(0) + lock.since })
    }

    pub(super) fn into_inner(self) -> Option<grano_ledger::Folder> {
        self.0
    }
}

impl Settings {
    pub fn provenance(&self, data_dir: &Path) -> Result<Provenance> {
        Provenance::of(data_dir, self.witness.as_deref()).map_err(ledger_error)
    }
}

/// The key in a folder that is not open yet. Opening it says what is wrong with one that is damaged.
pub(crate) fn saved_key(folder: &Path) -> Option<SecretKey> {
    let seed = fs::read_to_string(folder.join(KEY_FILE)).and_then(|text| parse_seed(&text));
    seed.ok().map(SecretKey::from_seed)
}

fn parse_seed(text: &str) -> io::Result<[u8; 32]> {
    let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
    let seed = bytes.and_then(|bytes| bytes.try_into().ok());
    seed.ok_or_else(|| io::Error::other("it should hold 64 hexadecimal digits; put it back from a backup"))
}

fn create_seed(path: &Path) -> io::Result<[u8; 32]> {
    let seed: [u8; 32] = rand::random();
    write_line(path, HEXLOWER_PERMISSIVE.encode(&seed)).map(|()| seed)
}

pub(crate) fn write_line(path: &Path, line: impl std::fmt::Display) -> io::Result<()> {
    let folder = path.parent().expect("it is in the data folder");
    // A temporary file is private from the start, and a crash leaves no half-written line.
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{line}")?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}
