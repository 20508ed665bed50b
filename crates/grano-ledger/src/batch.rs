use std::io;

use crate::{Error, Result};

/// The longest key, in bytes.
pub const MAX_KEY: usize = 4096;
/// The largest batch, in bytes: its keys and values, and 9 more for each change.
pub const MAX_BATCH: usize = 16 << 20;

/// End a value of 32 KiB or more with this, and the store writes it only to its journal: once in the log, and once as the record.
///
/// Being in the value, the mark goes wherever that is copied. It changes nothing that a read gives. It is random, so no
/// value of an earlier format has it.
pub const BULK: [u8; 16] = 0x8f3b_61d2_07ac_4e59_b1e8_72c4_d906_5a3f_u128.to_be_bytes();

/// Whether [`BULK`] is anywhere in these bytes, which may be a value or a member's message.
pub fn has_bulk(bytes: &[u8]) -> bool {
    memchr::memmem::find(bytes, &BULK).is_some()
}

const PUT: u8 = 0;
const DELETE: u8 = 1;
const CLEAR_STALE: u8 = 2;

/// Changes that are saved together or not at all. Later ones override earlier ones.
#[derive(Clone, Default)]
pub struct Batch {
    /// Each change is a tag, two big-endian lengths, the key and the value, so batches concatenate.
    bytes: Vec<u8>,
    longest_key: usize,
}

pub(crate) enum Change<'a> {
    Put(&'a [u8], &'a [u8]),
    Delete(&'a [u8]),
    ClearStale,
}

impl Batch {
    /// An empty batch. Writing one waits for all earlier writes.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push(PUT, key, value);
    }

    /// Removes `key`, if it is there.
    pub fn delete(&mut self, key: &[u8]) {
        self.push(DELETE, key, &[]);
    }

    /// Records that [`Leadership::may_be_stale`](crate::Leadership::may_be_stale) has been dealt with.
    pub fn clear_stale(&mut self) {
        self.push(CLEAR_STALE, &[], &[]);
    }

    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Its size, as counted against [`MAX_BATCH`].
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The keys that it puts or deletes.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let mut bytes = &self.bytes[..];
        std::iter::from_fn(move || take_change(&mut bytes)).filter_map(|change| match change {
            Change::Put(key, _) | Change::Delete(key) => Some(key),
            Change::ClearStale => None,
        })
    }

    fn push(&mut self, tag: u8, key: &[u8], value: &[u8]) {
        self.longest_key = self.longest_key.max(key.len());
        self.bytes.reserve(9 + key.len() + value.len());
        self.bytes.push(tag);
        self.bytes.extend((key.len() as u32).to_be_bytes());
        self.bytes.extend((value.len() as u32).to_be_bytes());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
    }

    pub(crate) fn into_bytes(self) -> Result<Vec<u8>> {
        let too_large = |what, size, limit| {
            Err(Error::TooLarge(format!("a {what} of {size} bytes is over the ledger's limit of {limit}")))
        };
        if self.longest_key > MAX_KEY {
            return too_large("key", self.longest_key, MAX_KEY);
        }
        if self.size() > MAX_BATCH {
            return too_large("write", self.size(), MAX_BATCH);
        }
        Ok(self.bytes)
    }
}

/// Reads the changes of concatenated batches.
pub(crate) fn changes(mut bytes: &[u8]) -> io::Result<Vec<Change<'_>>> {
    let mut changes = Vec::new();
    while !bytes.is_empty() {
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a batch is malformed");
        changes.push(take_change(&mut bytes).ok_or_else(malformed)?);
    }
    Ok(changes)
}

fn take_change<'a>(bytes: &mut &'a [u8]) -> Option<Change<'a>> {
    let tag = *bytes.split_off_first()?;
    let mut take_length = || Some(u32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?) as usize);
    let (key_length, value_length) = (take_length()?, take_length()?);
    let key = bytes.split_off(..key_length).filter(|key| key.len() <= MAX_KEY)?;
    let value = bytes.split_off(..value_length)?;
    match tag {
        PUT => Some(Change::Put(key, value)),
        DELETE => Some(Change::Delete(key)),
        CLEAR_STALE => Some(Change::ClearStale),
        _ => None,
    }
}
