//! The data folder, and the node's key.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use data_encoding::HEXLOWER_PERMISSIVE;
use grano_ledger::{Lock, Provenance};
use grano_vat::wire::Process;
use grano_vat::{Error, ErrorKind, Result, SecretKey, Time};

use super::{Settings, ledger_error};

const KEY_FILE: &str = "node.key";

/// An empty file, which says that the folder has had a default witness. A named one is recorded in the ledger's seal.
const WITNESSED: &str = "witnessed";

/// A node's data folder, locked against other processes, if it has one.
pub(crate) struct Folder(Option<grano_ledger::Folder>);

impl Folder {
    /// Also returns the node's key, which is the `given` one if there is that.
    pub fn open(settings: &Settings, given: Option<SecretKey>) -> Result<(Self, SecretKey)> {
        if given.is_none() {
            settings.check_key_outlasts_folder()?;
        }
        let folder = Self::claim(settings)?;
        let key = given.map_or_else(|| folder.node_key(settings), Ok)?;
        Ok((folder, key))
    }

    fn claim(settings: &Settings) -> Result<Self> {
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
        let note = path.join(WITNESSED);
        if let Some(witness) = settings.witness.as_ref().filter(|it| !it.exists())
            && settings.keepers.is_empty()
            && note.exists()
            && settings.provenance(path)? == Provenance::Latest
        {
            return Err(Error::failed(format!(
                "{witness:?} is missing, so this node cannot tell whether {path:?} has been rolled back, which would \
                 revive revoked tickets. Put its witness there. If that is lost and the folder is the latest, delete \
                 {note:?}. In a container, keep both in one volume, or name a lasting place with `.witness(path)`"
            )));
        }
        grano_ledger::Folder::open(path).map(|folder| Self(Some(folder))).map_err(ledger_error)
    }

    /// The saved key, which a new node makes. With nowhere to save it, a new key.
    fn node_key(&self, settings: &Settings) -> Result<SecretKey> {
        let Some(path) = settings.key_path() else {
            return Ok(SecretKey::from_seed(rand::random()));
        };
        let provenance = self.0.as_ref().map(|folder| settings.provenance(folder.path())).transpose()?;
        let seed = match fs::read_to_string(&path) {
            Ok(text) => parse_seed(&text),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            Err(_) if provenance.is_none_or(|it| it == Provenance::New) => create_seed(&path),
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
    /// Call it once the ledger is open, which has made the witness.
    pub(super) fn note_witness(&self) -> Result<()> {
        let has_default = self.witness_may_vanish && self.witness.as_deref().is_some_and(Path::exists);
        let Some(folder) = self.data_dir().filter(|it| has_default && !it.join(WITNESSED).exists()) else {
            return Ok(());
        };
        let noted = File::create(folder.join(WITNESSED)).and_then(|_| File::open(folder)?.sync_all());
        noted.map_err(|error| Error::failed(format!("cannot write in {folder:?}: {error}")))
    }

    pub fn provenance(&self, data_dir: &Path) -> Result<Provenance> {
        Provenance::of(data_dir, self.witness.as_deref()).map_err(ledger_error)
    }

    /// The key of a node that has not started yet. Starting says what is wrong with one that is damaged.
    pub fn saved_key(&self) -> Option<SecretKey> {
        let seed = fs::read_to_string(self.key_path()?).and_then(|text| parse_seed(&text));
        seed.ok().map(SecretKey::from_seed)
    }

    fn key_path(&self) -> Option<PathBuf> {
        let path = self.key_file.clone().or_else(|| Some(self.data_dir()?.join(KEY_FILE)))?;
        Some(std::path::absolute(&path).unwrap_or(path))
    }

    /// Keepers are for the loss of the folder, and would not know the node without its key.
    fn check_key_outlasts_folder(&self) -> Result<()> {
        let Some(folder) = self.data_dir().filter(|_| !self.keepers.is_empty()) else { return Ok(()) };
        let folder = std::path::absolute(folder).map_err(Error::failed)?;
        if self.key_path().is_some_and(|path| !path.starts_with(&folder)) {
            return Ok(());
        }
        let why = format!(
            "a node with keepers must keep its key outside its data folder: give `.key_file(path)` or `.key(..)`. \
             If it has run before, first move {:?} to that path",
            folder.join(KEY_FILE)
        );
        Err(Error::new(ErrorKind::Invalid, why))
    }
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
    let folder = path.parent().expect("it is in a folder");
    // A temporary file is private from the start, and a crash leaves no half-written line.
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{line}")?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}
