//! A second copy of each table's keys, so that a salvage knows exactly which records a lost block held.
//!
//! Each list is a file that is named after its table's checksum. It has an [`Entry`] for each key, and then its own checksum.

use std::{
    collections::HashSet,
    fs,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use lsm_tree::{Table, UserKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::fault::Fault;
use crate::{codec, folder::write_atomically};

const FOLDER: &str = "keys";

#[derive(Serialize, Deserialize)]
struct Entry<Bytes> {
    /// How many bytes it has in common with the start of the key before.
    shared: usize,
    rest: Bytes,
    is_removal: bool,
}

pub(super) struct Listed {
    pub key: Vec<u8>,
    pub is_removal: bool,
}

pub(super) struct KeyList(PathBuf);

impl KeyList {
    pub(super) fn new(tree: &Path, tables_checksum: u128) -> Self {
        Self(tree.join(FOLDER).join(format!("{tables_checksum:032x}")))
    }

    /// Writes a table's list, unless it has a sound one.
    pub(super) fn ensure(tree: &Path, table: &Table) -> Result<(), Fault> {
        let list = Self::new(tree, table.checksum().into_u128());
        if list.entries().is_some() {
            return Ok(());
        }
        let records = table.scan()?;
        Ok(write_atomically(&list.0, |file| {
            let (mut file, mut checksum) = (BufWriter::with_capacity(64 << 10, file), Xxh3Default::new());
            let mut before = UserKey::empty();
            for record in records {
                let record = record.map_err(std::io::Error::other)?;
                let (is_removal, key) = (record.is_tombstone(), record.key.user_key);
                let shared = key.iter().zip(before.iter()).take_while(|(a, b)| a == b).count();
                let rest = serde_bytes::Bytes::new(&key[shared..]);
                let entry = codec::encode(&Entry { shared, rest, is_removal });
                checksum.update(&entry);
                file.write_all(&entry)?;
                before = key;
            }
            file.write_all(&checksum.digest128().to_le_bytes())?;
            file.flush()
        })?)
    }

    /// Makes the lists' folder, and deletes from it all but those of these tables.
    pub(super) fn keep_only<'a>(tree: &Path, tables: impl Iterator<Item = &'a Table>) -> Result<(), Fault> {
        let kept: HashSet<_> = tables.map(|table| Self::new(tree, table.checksum().into_u128()).0).collect();
        fs::create_dir_all(tree.join(FOLDER))?;
        for file in fs::read_dir(tree.join(FOLDER))? {
            let path = file?.path();
            if !kept.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// The keys in order, or `None` if the list is missing or damaged.
    pub(super) fn read(&self) -> Option<Vec<Listed>> {
        let (entries, mut key, mut keys) = (self.entries()?, Vec::new(), Vec::new());
        let mut left = &entries[..];
        while !left.is_empty() {
            let entry: Entry<serde_bytes::ByteBuf> = rmp_serde::from_read(&mut left).ok()?;
            key.truncate(entry.shared);
            key.extend_from_slice(&entry.rest);
            keys.push(Listed { key: key.clone(), is_removal: entry.is_removal });
        }
        Some(keys)
    }

    fn entries(&self) -> Option<Vec<u8>> {
        let mut entries = fs::read(&self.0).ok()?;
        let checksum = entries.split_off(entries.len().checked_sub(size_of::<u128>())?);
        (checksum == xxh3_128(&entries).to_le_bytes()).then_some(entries)
    }
}
