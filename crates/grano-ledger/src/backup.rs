//! A backup is one file: a header, then checksummed pieces, the last of which marks the end.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, BufReader, Read as _, Write},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Error, Folder, MemberId, Result, codec, folder, keys,
    store::{FileStore, OnDamage, Put, Read, Store},
};

const MAGIC: &[u8; 12] = b"grano backup";
const PIECE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Piece {
    File { name: ByteBuf, contents: ByteBuf },
    Rows(Vec<(ByteBuf, ByteBuf)>),
    End,
}

pub(crate) fn backup(view: &dyn Read, folder: Option<&Path>, destination: &Path) -> Result<()> {
    folder::write_atomically(destination, |file| {
        file.write_all(MAGIC)?;
        file.write_all(&folder::FORMAT_VERSION.to_be_bytes())?;
        let mut checksum = 0;
        let mut write = |piece: Piece| {
            let bytes = codec::encode(&piece);
            checksum = xxh3_64_with_seed(&bytes, checksum);
            file.write_all([bytes.len() as u64, checksum].map(u64::to_be_bytes).as_flattened())?;
            file.write_all(&bytes)
        };
        for entry in folder.map(fs::read_dir).transpose()?.into_iter().flatten() {
            let entry = entry?;
            let is_partial = entry.path().extension().is_some_and(|extension| extension == "partial");
            if entry.file_type()?.is_file() && !folder::is_ledgers_own(&entry.file_name()) && !is_partial {
                let (name, contents) = (entry.file_name().into_vec().into(), fs::read(entry.path())?.into());
                write(Piece::File { name, contents })?;
            }
        }
        let mut from = keys::FIRST.to_vec();
        loop {
            let (mut rows, mut size) = (Vec::<(ByteBuf, ByteBuf)>::new(), 0);
            view.scan(&from, keys::END, &mut |key, value| {
                rows.push((key.to_vec().into(), value.to_vec().into()));
                size += key.len() + value.len();
                size < PIECE_BYTES
            })?;
            let Some((last, _)) = rows.last() else { return write(Piece::End) };
            from = keys::after(last);
            write(Piece::Rows(rows))?;
        }
    })
    .map_err(|error| Error::Folder(format!("cannot write the backup {}: {error}", destination.display())))
}

/// Fills a new or empty data folder from a backup.
///
/// The node then catches up from its keepers. If none can vouch for the records, its next
/// leadership says that they [may be stale](crate::Leadership::may_be_stale).
pub fn restore(backup: &Path, folder: &Path) -> Result<()> {
    let failed = |error: io::Error| {
        Error::Folder(format!("cannot restore {} into {}: {error}", backup.display(), folder.display()))
    };
    read_pieces(backup, |_| Ok(())).map_err(failed)?;
    if fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(failed(io::Error::other("the folder is not empty")));
    }
    let folder = Folder::open(folder)?;
    let unfinished = folder.path().join(folder::RESTORING);
    folder::write_atomically(&unfinished, |_| Ok(())).map_err(failed)?;
    let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail)?;
    let filled = read_pieces(backup, |piece| match piece {
        Piece::File { name, contents } => {
            let name = Path::new(OsStr::from_bytes(&name)).file_name().ok_or_else(damaged)?;
            folder::write_atomically(&folder.path().join(name), |file| file.write_all(&contents))
        }
        Piece::Rows(rows) => store.write_blocking(
            rows.into_iter().map(|(key, value)| (key.into_vec(), Some(value.into_vec()))).collect(),
        ),
        Piece::End => store.write_blocking(doubt_every_group(store)?),
    });
    store.close();
    filled
        .and_then(|()| fs::remove_file(&unfinished))
        .and_then(|()| folder::sync_parent(&unfinished))
        .map_err(failed)
}

pub(crate) fn doubt_every_group(store: &dyn Read) -> io::Result<Vec<Put>> {
    let mut puts = Vec::new();
    store.scan(keys::VOTES, &keys::end_of(keys::VOTES), &mut |key, _| {
        let home = key[keys::VOTES.len()..].try_into().map(MemberId);
        puts.extend(home.map(|home| (keys::doubt(home), Some(Vec::new()))));
        true
    })?;
    Ok(puts)
}

fn read_pieces(backup: &Path, mut visit: impl FnMut(Piece) -> io::Result<()>) -> io::Result<()> {
    let mut file = BufReader::new(File::open(backup)?);
    let (mut magic, mut version) = ([0; MAGIC.len()], [0; 4]);
    if file.read_exact(&mut magic).and_then(|()| file.read_exact(&mut version)).is_err() || &magic != MAGIC {
        return Err(io::Error::other("it is not a grano backup"));
    }
    folder::check_format(u32::from_be_bytes(version)).map_err(io::Error::other)?;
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
            Piece::End => return visit(Piece::End),
            piece => visit(piece)?,
        }
    }
}

fn damaged() -> io::Error {
    io::Error::other("the backup is damaged or cut short")
}
