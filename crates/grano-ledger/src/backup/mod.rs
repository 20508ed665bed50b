//! A backup is one file: a header, then checksummed pieces, the last of which marks the end.

mod contents;
mod files;

use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    fs::{self, File},
    io::{self, BufReader, Read as _, Seek, Write},
    os::unix::{ffi::OsStrExt, fs::OpenOptionsExt as _},
    path::{Path, PathBuf},
};

use atomic_write_file::{AtomicWriteFile, unix::OpenOptionsExt as _};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::{contents::Contents, files::Files};
use crate::{
    Error, Folder, MemberId, Result, codec, folder,
    history::Doubt,
    keys,
    store::{FileStore, OnDamage, Put, Read, Store},
};

const MAGIC: &[u8; 12] = b"grano backup";
const PIECE_BYTES: usize = 1 << 20;
/// What a backup leaves free on its disk, unless that is over a tenth of the disk.
const SPARE_BYTES: u64 = 256 << 20;
/// Its backups left out the values of a tenant that was arriving, which no replay of the log brings back.
const FORMAT_WITH_HOLES: u32 = 5;

#[derive(Serialize, Deserialize)]
enum Piece {
    File {
        name: ByteBuf,
        contents: ByteBuf,
    },
    Rows(Vec<(ByteBuf, ByteBuf)>),
    End,
    /// The next part of a file.
    More {
        name: ByteBuf,
        contents: ByteBuf,
    },
}

/// The parts of a backup, which make up its file when joined. Each is read from the disk when it
/// is asked for, but all are of one instant. Until it is dropped the store keeps what it needs.
pub struct Backup {
    view: Box<dyn Read>,
    header: Vec<u8>,
    files: Files,
    contents: Contents,
    has_ended: bool,
    checksum: u64,
}

impl Backup {
    /// A backup of the groups of `homes`.
    pub(crate) fn begin(view: Box<dyn Read>, homes: &[MemberId], folder: Option<&Path>) -> Result<Self> {
        let contents = Contents::of(&*view, homes).map_err(unreadable)?;
        let files = folder.map(Files::of).transpose().map_err(unreadable)?.unwrap_or_default();
        let header = [&MAGIC[..], &folder::FORMAT_VERSION.to_be_bytes()].concat();
        Ok(Self { view, header, files, contents, has_ended: false, checksum: 0 })
    }

    /// Leaves out the values of records that are waiting to be deleted. An empty record whose key is `list`
    /// and then a prefix says that every key with that prefix is.
    ///
    /// Their keys stay, so that a restored node still deletes them from its keepers. It catches up by replaying
    /// their log, so give a mark a value if it may be taken off before its records are gone.
    pub fn without_trash(mut self, list: &[u8]) -> Result<Self> {
        self.contents.find_trash(&*self.view, list).map_err(unreadable)?;
        Ok(self)
    }

    /// Leaves out a file, if it is one of the folder's.
    pub fn without_file(mut self, path: &Path) -> Self {
        self.files.remove(path);
        self
    }

    /// Writes it to a [`BackupFile`].
    pub fn save(mut self, path: &Path) -> Result<()> {
        let mut file = BackupFile::create(path)?;
        self.try_for_each(|part| file.append(&part?))?;
        file.finish()
    }

    fn next_rows(&mut self) -> io::Result<Piece> {
        let rewritten = self.contents.rewritten.drain(..).map(|(key, value)| (key.into(), value.into()));
        let (mut rows, mut size) = (rewritten.collect::<Vec<(ByteBuf, ByteBuf)>>(), 0);
        while size < PIECE_BYTES
            && let Some(range) = self.contents.ranges.pop()
        {
            self.view.scan(&range.start, &range.end, &mut |key, value| {
                let value = if self.contents.is_trash(key) { &[] } else { value };
                rows.push((key.to_vec().into(), value.to_vec().into()));
                size += key.len() + value.len();
                size < PIECE_BYTES
            })?;
            let rest = rows.last().map(|(last, _)| keys::after(last)..range.end);
            self.contents.ranges.extend(rest.filter(|rest| size >= PIECE_BYTES && !rest.is_empty()));
        }
        self.has_ended = rows.is_empty();
        Ok(if self.has_ended { Piece::End } else { Piece::Rows(rows) })
    }
}

impl Iterator for Backup {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_ended {
            return None;
        }
        let piece = self.files.next_piece().transpose().unwrap_or_else(|| self.next_rows());
        // No end follows a failure, so what was given so far can never be restored.
        self.has_ended |= piece.is_err();
        Some(piece.map_err(unreadable).map(|piece| {
            let bytes = codec::encode(&piece);
            self.checksum = xxh3_64_with_seed(&bytes, self.checksum);
            let prefix = [bytes.len() as u64, self.checksum].map(u64::to_be_bytes);
            [&std::mem::take(&mut self.header), prefix.as_flattened(), &bytes].concat()
        }))
    }
}

fn unreadable(error: io::Error) -> Error {
    Error::Folder(format!("cannot take a backup: {error}"))
}

/// A private file for the parts of a [`Backup`]. It has no name until it is finished, so a process
/// that is killed leaves nothing behind. It never fills its disk, which a ledger may be on.
pub struct BackupFile {
    path: PathBuf,
    file: AtomicWriteFile,
}

impl BackupFile {
    /// Starts the file. Any that is at `path` stays until [`finish`](Self::finish).
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            AtomicWriteFile::options().preserve_mode(false).preserve_owner(false).mode(0o600).open(path);
        Ok(Self { file: file.map_err(|error| unwritable(path, error))?, path: path.to_owned() })
    }

    /// Adds the next part.
    pub fn append(&mut self, part: &[u8]) -> Result<()> {
        let mut append = || {
            let disk = rustix::fs::fstatvfs(self.file.as_file())?;
            check_room(part.len() as u64, disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize)?;
            self.file.write_all(part)
        };
        append().map_err(|error| unwritable(&self.path, error))
    }

    /// Syncs the file and gives it its name.
    pub fn finish(self) -> Result<()> {
        self.file.commit().map_err(|error| unwritable(&self.path, error))
    }
}

/// A file system that reports no size is not checked.
fn check_room(wanted: u64, free: u64, size: u64) -> io::Result<()> {
    let spare = SPARE_BYTES.min(size / 10);
    if size > 0 && free < wanted + spare {
        let why = format!("it would leave less than {} MiB free; put it on another disk", spare >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    Ok(())
}

fn unwritable(path: &Path, error: io::Error) -> Error {
    Error::Folder(format!("cannot write the backup {}: {error}", path.display()))
}

/// What a backup is restored for. The data folder remembers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To take the place of the node that was backed up. It sends the posts that were waiting, and rings the alarms.
    Live,
    /// To try the backup out. The node dials nobody, so it repeats nothing that the real one has sent.
    Drill,
}

impl Purpose {
    /// That of a data folder, which need not exist. One that was never restored is live.
    pub fn of(folder: &Path) -> Result<Self> {
        let is_drill = folder.join(folder::DRILL).try_exists();
        let unreadable = |error| Error::Folder(format!("cannot read {}: {error}", folder.display()));
        Ok(if is_drill.map_err(unreadable)? { Self::Drill } else { Self::Live })
    }

    /// A drill's own backup has the mark too.
    fn record(self, folder: &Path) -> io::Result<()> {
        let mark = folder.join(folder::DRILL);
        match self {
            Self::Drill => folder::write_atomically(&mark, |_| Ok(())),
            Self::Live if mark.try_exists()? => fs::remove_file(mark),
            Self::Live => Ok(()),
        }
    }
}

/// Fills a new or empty data folder from a backup.
///
/// The node then catches up from its keepers. If none can vouch for the records, its next
/// leadership says that they [may be stale](crate::Leadership::may_be_stale).
pub fn restore(backup: &Path, folder: &Path, purpose: Purpose) -> Result<()> {
    let failed = |error: io::Error| {
        Error::Folder(format!("cannot restore {} into {}: {error}", backup.display(), folder.display()))
    };
    let format = read_pieces(backup, |_| Ok(())).map_err(failed)?;
    // A new disk comes with the first, and a start that failed early leaves the others.
    let holds_nothing = |name: OsString| ["lost+found", "FORMAT", "LOCK"].iter().any(|it| name == *it);
    if !fs::read_dir(folder).into_iter().flatten().flatten().all(|entry| holds_nothing(entry.file_name())) {
        return Err(failed(io::Error::other("the folder is not empty")));
    }
    let folder = Folder::open(folder)?;
    let unfinished = folder.path().join(folder::RESTORING);
    folder::write_atomically(&unfinished, |_| Ok(())).map_err(failed)?;
    let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail)?;
    let path_of = |name: &[u8]| {
        Path::new(OsStr::from_bytes(name))
            .file_name()
            .map(|name| folder.path().join(name))
            .ok_or_else(damaged)
    };
    let filled = read_pieces(backup, |piece| match piece {
        Piece::File { name, contents } => {
            folder::write_atomically(&path_of(&name)?, |file| file.write_all(&contents))
        }
        Piece::More { name, contents } => {
            let mut file = File::options().append(true).open(path_of(&name)?)?;
            file.write_all(&contents).and_then(|()| file.sync_data())
        }
        Piece::Rows(rows) => store.write_blocking(
            rows.into_iter().map(|(key, value)| (key.into_vec(), Some(value.into_vec()))).collect(),
        ),
        Piece::End => {
            let mut puts = doubt_every_group(store)?;
            if format == FORMAT_WITH_HOLES {
                puts.extend(
                    every_group(store)?.into_iter().map(|home| (keys::holes(home), Some(Vec::new()))),
                );
            }
            store.write_blocking(puts)
        }
    });
    store.close();
    filled
        .and_then(|_| purpose.record(folder.path()))
        .and_then(|()| fs::remove_file(&unfinished))
        .and_then(|()| folder::sync_parent(&unfinished))
        .map_err(failed)
}

/// The node that a backup is of. This blocks.
pub fn owner_of(backup: &Path) -> Result<Option<MemberId>> {
    let mut owner = None;
    let reading = read_pieces(backup, |piece| {
        if let Piece::Rows(rows) = piece
            && let Some((_, value)) = rows.iter().find(|(key, _)| key.as_slice() == keys::OWNER)
        {
            owner = Some(codec::decode(value)?);
        }
        Ok(())
    });
    reading
        .map(|_| owner)
        .map_err(|error| Error::Folder(format!("cannot restore {}: {error}", backup.display())))
}

pub(crate) fn doubt_every_group(store: &dyn Read) -> io::Result<Vec<Put>> {
    Ok(every_group(store)?.into_iter().map(|home| Doubt::record(home, Some(Doubt::Copied))).collect())
}

fn every_group(store: &dyn Read) -> io::Result<BTreeSet<MemberId>> {
    let mut homes = BTreeSet::new();
    // A keeper that has only been invited has a history and no vote. Earlier formats have only the vote.
    for prefix in [keys::VOTES, keys::HISTORIES] {
        store.scan(prefix, &keys::end_of(prefix), &mut |key, _| {
            homes.extend(key[prefix.len()..].try_into().map(MemberId));
            true
        })?;
    }
    Ok(homes)
}

/// Returns the backup's format.
fn read_pieces(backup: &Path, mut visit: impl FnMut(Piece) -> io::Result<()>) -> io::Result<u32> {
    let mut file = BufReader::new(File::open(backup)?);
    let twice = "it is checked first, and a pipe cannot be read twice; save it to a file";
    file.rewind().map_err(|_| io::Error::other(twice))?;
    let (mut magic, mut version) = ([0; MAGIC.len()], [0; 4]);
    if file.read_exact(&mut magic).and_then(|()| file.read_exact(&mut version)).is_err() || &magic != MAGIC {
        return Err(io::Error::other("it is not a grano backup"));
    }
    let format = u32::from_be_bytes(version);
    folder::check_format(format).map_err(io::Error::other)?;
    let mut previous = 0;
    loop {
        let mut header = [[0; 8]; 2];
        file.read_exact(header.as_flattened_mut()).map_err(|_| damaged())?;
        let [length, checksum] = header.map(u64::from_be_bytes);
        let mut bytes = Vec::new();
        file.by_ref().take(length).read_to_end(&mut bytes)?;
        if xxh3_64_with_seed(&bytes, previous) != checksum {
            return Err(damaged());
        }
        previous = checksum;
        match codec::decode(&bytes)? {
            Piece::End => return visit(Piece::End).map(|()| format),
            piece => visit(piece)?,
        }
    }
}

fn damaged() -> io::Error {
    io::Error::other("the backup is damaged or cut short")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_leaves_room_for_the_ledger() {
        const MIB: u64 = 1 << 20;
        assert!(check_room(MIB, 257 * MIB, 100_000 * MIB).is_ok());
        assert!(check_room(MIB, 256 * MIB, 100_000 * MIB).is_err());
        assert!(check_room(MIB, 31 * MIB, 300 * MIB).is_ok());
        assert!(check_room(MIB, 30 * MIB, 300 * MIB).is_err());
        assert!(check_room(MIB, 0, 0).is_ok());
    }
}
