//! Telling a data folder from an old copy of itself, and a lost folder from a new one.
//!
//! A *seal* is a small file that records when it was itself created, which no copy can preserve.
//! It is made anew at every start and stop, so old contents written over it do not fit either.
//! A *witness* is a second seal, kept outside the folder. It outlives the folder, and shows up a
//! rollback that keeps files as they were, such as a snapshot's. Both start with the store's [`Count`],
//! which shows up a store that was put back without its seal, or a snapshot of a running node.
//! Until a reboot, a [`Tally`] shows up a snapshot that has the witness too.

use std::{
    fs::{File, Metadata},
    io::{self, Read as _, Write as _},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use serde::{Deserialize, Serialize};

use crate::{
    Config, Error, Result, backup, codec, folder,
    history::Doubt,
    slate::Tally,
    store::{Count, FileStore, Store},
};

const SEAL: &str = "ledger.seal";

/// What can be told about a data folder before its node starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// It holds no ledger, and there is no sign that it ever did.
    New,
    /// It was restored, or an older grano last used it.
    Unsealed,
    /// The node last stopped in the state that it holds.
    Latest,
    /// It is a copy, so the node may have gone on since.
    Copied,
    /// It holds no ledger, but the [witness](Config::witness) has seen one.
    Lost,
}

impl Provenance {
    /// Looks at a folder, which need not exist, and changes nothing.
    pub fn of(folder: &Path, witness: Option<&Path>) -> Result<Self> {
        let seal = Found::read(&folder.join(SEAL))?;
        let expects_witness = witness.is_some();
        let witness = witness.map(Found::read).transpose()?.flatten();
        let is_blank = !folder.join(folder::STORE).try_exists()?;
        Ok(match (seal, witness) {
            (_, Some(_)) if is_blank => Self::Lost,
            (None, None) if is_blank => Self::New,
            (None, None) => Self::Unsealed,
            // Its witness has gone, so this may be an old disk in a new machine.
            (Some(seal), None) if expects_witness && seal.is_witnessed() => Self::Copied,
            (Some(seal), None) if seal.is_original => Self::Latest,
            (Some(seal), Some(witness)) if witness.vouches_for(&seal) => Self::Latest,
            _ => Self::Copied,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Stamp {
    token: u64,
    /// The witness's token when this one was made, in case a crash comes between the two files.
    previous: Option<u64>,
    stopped: bool,
    /// A witness that must stay existed when it was made. Format 2 does not say.
    #[serde(default)]
    witnessed: Option<bool>,
    /// The histories that the node's own group has gone on from. Keepers that were forced out still hold one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    left: Vec<u64>,
}

struct Found {
    /// `None` if the file is damaged.
    stamp: Option<Stamp>,
    born: u64,
    is_original: bool,
}

impl Found {
    fn read(path: &Path) -> Result<Option<Self>> {
        let read = || {
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            file.read_to_end(&mut bytes)?;
            let (stamp, recorded) =
                codec::decode::<(Stamp, u64)>(bytes.get(Count::BYTES..).unwrap_or_default()).ok().unzip();
            let born = birth(&file.metadata()?);
            io::Result::Ok(Self { stamp, born, is_original: recorded == Some(born) })
        };
        match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(Error::Folder(format!("cannot read {}: {error}", path.display()))),
            Ok(found) => Ok(Some(found)),
        }
    }

    fn is_witnessed(&self) -> bool {
        // Without a witness, a seal's token never changes.
        self.stamp
            .as_ref()
            .is_some_and(|stamp| stamp.witnessed.unwrap_or(stamp.previous != Some(stamp.token)))
    }

    fn vouches_for(&self, seal: &Self) -> bool {
        let Some((witness, stamp)) = self.stamp.as_ref().zip(seal.stamp.as_ref()) else { return false };
        if seal.is_original {
            return witness.token == stamp.token || Some(witness.token) == stamp.previous;
        }
        // A copy made since the last stop lacks nothing, as when the folder moves to a larger disk.
        self.is_original && witness.stopped && witness.token == stamp.token
    }
}

/// Inode numbers are reused at once, and some file systems change them at each mount, so they
/// serve only where there is no time of birth.
fn birth(file: &Metadata) -> u64 {
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    born.map_or(file.ino(), |time| time.as_nanos() as u64)
}

/// The seal and the witness of a running node.
pub(crate) struct Seals {
    seal: PathBuf,
    witness: Option<PathBuf>,
    must_witness_stay: bool,
    tally: Option<Tally>,
    provenance: Provenance,
    /// The token and the time of birth of the seal that this run made.
    made: Option<(u64, u64)>,
    pub left: Vec<u64>,
}

impl Seals {
    /// Call this before the store is opened, which creates one where there was none.
    pub(crate) fn inspect(folder: &Path, config: &Config) -> Result<Self> {
        // A witness that may vanish says nothing by its absence, whatever the seal seems to remember of one.
        let heeded = config.witness.as_deref().filter(|path| !config.witness_may_vanish || path.exists());
        let provenance = Provenance::of(folder, heeded)?;
        let witness = config.witness.as_deref().map(Found::read).transpose()?.flatten();
        let left = witness.and_then(|found| found.stamp).map_or_else(Vec::new, |stamp| stamp.left);
        // A machine may have no place for it, which is no worse than a reboot.
        let tally = config.witness.as_ref().and_then(|_| Tally::of(folder, config.me.id).ok());
        Ok(Self {
            seal: folder.join(SEAL),
            witness: config.witness.clone(),
            must_witness_stay: config.witness.is_some() && !config.witness_may_vanish,
            tally,
            provenance,
            made: None,
            left,
        })
    }

    /// Casts doubt on records that may be old, and only then replaces the evidence.
    /// Call it again for a store that replaces a damaged one, since that counts from the start.
    pub(crate) fn start(&mut self, disk: &FileStore, config: &Config) -> Result<()> {
        let tally =
            self.tally.iter().filter(|_| self.provenance == Provenance::Latest).map(|tally| &tally.path);
        let is_behind = self.paths().chain(tally).any(|path| disk.count().is_behind(path));
        let store: &dyn Store = disk;
        if self.provenance == Provenance::Lost {
            store.write_blocking(vec![Doubt::record(config.me.id, Some(Doubt::Refilling(None)))])?;
        } else if self.provenance == Provenance::Copied || is_behind {
            let doubts = backup::doubt_every_group(store)?;
            if !doubts.is_empty() {
                tracing::warn!("the data folder is a copy, so it may lack the latest writes");
            }
            store.write_blocking(doubts)?;
        }
        (self.provenance, self.made) = (Provenance::Latest, None);
        // The real folder may yet be mounted here, so its witness stays until this store takes part in a group.
        let has_witness = self.witness.as_deref().is_some_and(Path::exists);
        if has_witness && backup::doubt_every_group(store)?.is_empty() && !self.seal.exists() {
            return Ok(());
        }
        self.take_over(disk.count(), &self.left.clone())
    }

    /// Makes the seal and the witness those of the open store, unless they are already.
    pub(crate) fn take_over(&mut self, count: &Count, left: &[u64]) -> Result<()> {
        if self.made.is_some() && self.left == left {
            return Ok(());
        }
        self.left = left.to_vec();
        if self.witness.as_deref().is_some_and(|witness| !witness.exists()) {
            self.renew(count, false)?;
        }
        self.renew(count, false)?;
        self.made = self.identity()?;
        if let Some(Err(error)) = self.tally.as_ref().map(|tally| count.copy_to(&tally.path)) {
            tracing::warn!(%error, "cannot count writes in memory, so a snapshot that has the witness would pass");
        }
        Ok(self.witness.as_deref().map_or(Ok(()), |witness| count.copy_to(witness))?)
    }

    /// Call this once the store is closed.
    pub(crate) fn stop(&self, count: &Count) {
        if self.made.is_none() {
            return;
        }
        let sealed = self.identity().and_then(|found| match found == self.made {
            true => self.renew(count, true),
            false => Err(Error::Folder("another has been put in its place".into())),
        });
        if let Err(error) = sealed {
            tracing::warn!(%error, "cannot seal the data folder");
        }
    }

    fn identity(&self) -> Result<Option<(u64, u64)>> {
        Ok(Found::read(&self.seal)?.and_then(|found| Some((found.stamp?.token, found.born))))
    }

    fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.seal].into_iter().chain(&self.witness)
    }

    fn renew(&self, count: &Count, stopped: bool) -> Result<()> {
        let last = Found::read(self.witness.as_ref().unwrap_or(&self.seal))?;
        let witnessed = last.as_ref().is_some_and(|last| self.must_witness_stay || last.is_witnessed());
        let previous = last.and_then(|last| last.stamp).map(|stamp| stamp.token);
        // A tool that opens the folder without its witness must not set the two apart.
        let token = previous.filter(|_| self.witness.is_none()).unwrap_or_else(|| fastrand::u64(..));
        let stamp = Stamp { token, previous, stopped, witnessed: Some(witnessed), left: self.left.clone() };
        for path in self.paths() {
            folder::write_atomically(path, |file| {
                file.write_all(&count.to_bytes())?;
                file.write_all(&codec::encode(&(&stamp, birth(&file.metadata()?))))
            })
            .map_err(|error| Error::Folder(format!("cannot write {}: {error}", path.display())))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_of_format_2_misses_its_witness_only_if_it_had_one() {
        for (previous, expected) in [(1, Provenance::Copied), (2, Provenance::Latest)] {
            let data = tempfile::tempdir().unwrap();
            std::fs::create_dir(data.path().join(folder::STORE)).unwrap();
            let mut seal = File::create(data.path().join(SEAL)).unwrap();
            let stamp = codec::encode(&((2, Some(previous), true), birth(&seal.metadata().unwrap())));
            seal.write_all(&[&[0; Count::BYTES][..], &stamp].concat()).unwrap();
            assert_eq!(Provenance::of(data.path(), Some(&data.path().join("witness"))), Ok(expected));
        }
    }
}
