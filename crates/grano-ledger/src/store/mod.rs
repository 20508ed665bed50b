//! An ordered map on a disk, shared by all the groups of a node.

mod file;
mod memory;
mod paced;
mod timed;

use std::io;

use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

pub(crate) use file::{Count, Fault, FileStore, OnDamage, remains};
pub(crate) use memory::MemoryStore;
pub(crate) use paced::Paced;
pub(crate) use timed::Timed;

use crate::codec;

pub(crate) use self::file::is_large;

/// A key and its new value. `None` removes it.
pub(crate) type Put = (Vec<u8>, Option<Vec<u8>>);
pub(crate) type Done = Box<dyn FnOnce(io::Result<()>) + Send>;
/// Takes a key and a value, and says whether to go on.
pub(crate) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// When a write counts as done.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    Visible,
    Synced,
}

pub(crate) trait Read: Send + Sync + 'static {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Visits the keys in `from..to`, in order.
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()>;
    /// The same with empty values, which spares reading large ones.
    fn scan_keys(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.scan(from, to, &mut |key, _| visit(key, &[]))
    }
}

pub(crate) trait Store: Read {
    /// Queues an atomic write. Writes take effect in order, and a crash keeps a prefix of them.
    fn submit(&self, puts: Vec<Put>, until: Until, done: Done);
    /// The store as it is now, unaffected by later writes.
    fn view(&self) -> io::Result<Box<dyn Read>>;
    /// The error that stopped the store, if any. Nothing is written after one.
    fn failure(&self) -> Option<String>;
    /// Whether a read has met damage that nobody will repair.
    fn is_damaged(&self) -> bool {
        false
    }
    /// Says whether keepers hold a copy of the node's own group. Only then may a damaged store be replaced.
    fn set_kept(&self, _is_kept: bool) -> io::Result<()> {
        Ok(())
    }
    /// About how much of its files holds nothing but keys in `from..to`, outdated ones too. It reads nothing.
    fn bytes_between(&self, _from: &[u8], _to: &[u8]) -> u64 {
        0
    }
    /// Finishes the queued writes and lets go of the disk.
    fn close(&self) {}
}

impl dyn Store {
    /// Queues the write when called, not when awaited.
    pub(crate) fn write(&self, puts: Vec<Put>, until: Until) -> impl Future<Output = io::Result<()>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit(puts, until, Box::new(|result| drop(sender.send(result))));
        async { receiver.await.unwrap_or_else(|_| Err(closed())) }
    }

    pub(crate) fn write_blocking(&self, puts: Vec<Put>) -> io::Result<()> {
        self.block_until(puts, Until::Synced)
    }

    fn block_until(&self, puts: Vec<Put>, until: Until) -> io::Result<()> {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.submit(puts, until, Box::new(move |result| drop(sender.send(result))));
        receiver.recv().unwrap_or_else(|_| Err(closed()))
    }
}

pub(crate) fn load<T: DeserializeOwned>(source: &dyn Read, key: &[u8]) -> io::Result<Option<T>> {
    source.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()
}

fn closed() -> io::Error {
    io::Error::other("the store is closed")
}
