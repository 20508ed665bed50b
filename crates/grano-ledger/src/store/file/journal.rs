//! The writes that the tables do not hold yet, in numbered files of checksummed records.
//!
//! A record is a start, its items and an end, in fjall's encoding. Write number `n` includes two
//! items of its own: it adds the link `n` and removes the link `n - 1`. So each record says which
//! write it is, and the tables say which write they end with.

use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use xxhash_rust::xxh3::Xxh3Default;

use crate::{folder::sync_parent, store::Put};

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const TRAILER: [u8; 4] = *b"FJL\x03";
/// The id of the one keyspace, which is also the name of its folder.
pub(super) const KEYSPACE: u64 = 1;
/// The first byte of every link's key.
pub(super) const LINK: u8 = 0;
/// A sync is cheaper when it need not record a new length.
const INITIAL_LENGTH: u64 = 64 << 20;
/// The extension of a journal that a start must replay.
pub(super) const UNFLUSHED: &str = "jnl";
/// That of one which is kept only for its [large values](super::large).
pub(super) const KEPT: &str = "values";
const START_BYTES: u64 = 13;
const ITEM_BYTES: u64 = 21;
const END_BYTES: u64 = 13;

fn link(number: u64) -> Vec<u8> {
    [&[LINK][..], &number.to_be_bytes()].concat()
}

pub(super) fn number_of_link(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.strip_prefix(&[LINK])?.try_into().ok()?))
}

/// One atomic write.
pub(super) struct Record {
    /// Its place in the order of the tables.
    pub seqno: u64,
    pub puts: Vec<Put>,
}

impl Record {
    pub(super) fn new(number: u64, seqno: u64, mut puts: Vec<Put>) -> Self {
        // They share one sequence number, so only the last put of a key may go in.
        puts.reverse();
        puts.sort_by(|a, b| a.0.cmp(&b.0));
        puts.dedup_by(|a, b| a.0 == b.0);
        puts.extend([(link(number - 1), None), (link(number), Some(Vec::new()))]);
        Self { seqno, puts }
    }

    pub(super) fn number(&self) -> Option<u64> {
        number_of_link(&self.puts.last()?.0)
    }

    /// Where each put ends, if the record is at `start`. Its value is the last part of it.
    pub(super) fn ends(&self, start: u64) -> impl Iterator<Item = u64> {
        self.puts.iter().scan(start + START_BYTES, |end, (key, value)| {
            *end += ITEM_BYTES + (key.len() + value.as_ref().map_or(0, Vec::len)) as u64;
            Some(*end)
        })
    }

    fn write_to(&self, file: &mut impl Write) -> io::Result<()> {
        file.write_all(&[START])?;
        file.write_all(&(self.puts.len() as u32).to_le_bytes())?;
        file.write_all(&self.seqno.to_le_bytes())?;
        let mut checksum = Xxh3Default::new();
        for (key, value) in &self.puts {
            let header = item_header(key.len() as u16, value.as_ref().map(|value| value.len() as u32));
            for part in [&header[..], key, value.as_deref().unwrap_or_default()] {
                checksum.update(part);
                file.write_all(part)?;
            }
        }
        file.write_all(&end(&checksum))
    }

    /// `None` if what follows is not a whole record.
    fn read_from(file: &mut impl Read) -> io::Result<Option<Self>> {
        let [START, a, b, c, d, seqno @ ..] = take::<13>(file)? else { return Ok(None) };
        let (mut puts, mut checksum) = (Vec::new(), Xxh3Default::new());
        for _ in 0..u32::from_le_bytes([a, b, c, d]) {
            let header = take::<21>(file)?;
            let [ITEM, is_removal, .., k0, k1, _, _, _, _, v0, v1, v2, v3] = header else { return Ok(None) };
            let key_length = u16::from_le_bytes([k0, k1]);
            let value_length = (is_removal == 0).then_some(u32::from_le_bytes([v0, v1, v2, v3]));
            if header != item_header(key_length, value_length) {
                return Ok(None);
            }
            checksum.update(&header);
            let mut part = |length: u32| {
                let mut bytes = Vec::with_capacity(length.min(1 << 20) as usize);
                file.by_ref().take(length.into()).read_to_end(&mut bytes)?;
                checksum.update(&bytes);
                io::Result::Ok(bytes)
            };
            puts.push((part(key_length.into())?, value_length.map(part).transpose()?));
        }
        Ok((take(file)? == end(&checksum)).then_some(Self { seqno: u64::from_le_bytes(seqno), puts }))
    }
}

/// The third byte says that the value is not compressed, so its two lengths are the same.
fn item_header(key_length: u16, value_length: Option<u32>) -> [u8; 21] {
    let mut header = [0; 21];
    header[..2].copy_from_slice(&[ITEM, value_length.is_none().into()]);
    header[3..11].copy_from_slice(&KEYSPACE.to_le_bytes());
    header[11..13].copy_from_slice(&key_length.to_le_bytes());
    header[13..].copy_from_slice([value_length.unwrap_or(0).to_le_bytes(); 2].as_flattened());
    header
}

fn end(checksum: &Xxh3Default) -> [u8; 13] {
    let mut end = [END; 13];
    end[1..9].copy_from_slice(&checksum.digest().to_le_bytes());
    end[9..].copy_from_slice(&TRAILER);
    end
}

fn take<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes).map(|()| bytes)
}

pub(super) fn path(store: &Path, id: u64, kind: &str) -> PathBuf {
    store.join(format!("{id}.{kind}"))
}

/// The ids of the store's journals of that kind, oldest first.
pub(super) fn list(store: &Path, kind: &str) -> io::Result<Vec<u64>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(store)? {
        let name = entry?.file_name();
        ids.extend(
            name.to_str().and_then(|name| name.strip_suffix(kind)?.strip_suffix('.')?.parse::<u64>().ok()),
        );
    }
    ids.sort_unstable();
    Ok(ids)
}

/// Reads a journal up to the first thing that is not a whole record. It changes nothing.
pub(super) struct Reader {
    file: BufReader<File>,
    /// Where the records that have been read end.
    pub end: u64,
}

impl Reader {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: BufReader::with_capacity(64 << 10, File::open(path)?), end: 0 })
    }

    pub(super) fn next(&mut self) -> io::Result<Option<Record>> {
        match Record::read_from(&mut self.file) {
            Ok(Some(record)) => {
                self.end = self.file.stream_position()?;
                Ok(Some(record))
            }
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Ok(None),
        }
    }
}

/// The journal that is being written.
pub(super) struct Journal {
    pub id: u64,
    /// Where the next record goes.
    pub end: u64,
    file: BufWriter<Arc<File>>,
}

impl Journal {
    /// Creates the file if need be, and drops all of it after `end`.
    pub(super) fn open(store: &Path, id: u64, end: u64) -> io::Result<Self> {
        let path = path(store, id, UNFLUSHED);
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.set_len(end)?;
        file.sync_all()?;
        file.set_len(end.max(INITIAL_LENGTH))?;
        file.seek(SeekFrom::Start(end))?;
        sync_parent(&path)?;
        Ok(Self { id, end, file: BufWriter::with_capacity(64 << 10, file.into()) })
    }

    pub(super) fn file(&self) -> Arc<File> {
        self.file.get_ref().clone()
    }

    /// A small record stays in memory until the next sync, which saves a system call.
    pub(super) fn append(&mut self, record: &Record) -> io::Result<()> {
        self.end = record.ends(self.end).last().expect("a record has its links") + END_BYTES;
        record.write_to(&mut self.file)
    }

    /// Lets reads of the file see every record.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        self.file.flush()?;
        self.file.get_ref().sync_data()
    }
}
