//! The tree's parts as reads and writes reach them, without lsm-tree's lock.
//!
//! lsm-tree holds that lock for each flush and merge while it syncs its manifest, five times over. The node's workers
//! read the store, so every share on the node would wait as long. Neither changes what a read finds, so the parts from
//! before one serve until it is over.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
};

use lsm_tree::{
    AbstractTree, AnyTree, InternalValue, KeyRange, Memtable, SeqNo, Slice, Tree, ValueType,
    table::filter::standard_bloom,
};

/// Reads see the newest value, and the tree keeps no older one: a snapshot holds its own.
pub(super) const NEWEST: SeqNo = SeqNo::MAX;
/// Ten bits for each key of a memory table that is full of the smallest records.
const FILTER_WORDS: usize = 1 << 15;

pub(super) type Rows = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>>>;
// These are closures because lsm-tree does not export the types of the versions that they read.
pub(super) type ReadRange = dyn Fn(Range<&[u8]>, SeqNo) -> Rows + Send + Sync;
type ReadTables = dyn Fn(&[u8], u64) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync;

/// A memory table, with a filter of its keys. A search for a key that it lacks would miss the cache at every level.
struct Recent {
    rows: Arc<Memtable>,
    filter: Box<[AtomicU64]>,
}

impl Recent {
    fn of_empty(rows: Arc<Memtable>) -> Arc<Self> {
        assert!(rows.is_empty(), "the filter must learn of every key");
        Arc::new(Self { rows, filter: (0..FILTER_WORDS).map(|_| 0.into()).collect() })
    }

    fn bits(&self, hash: u64) -> (&AtomicU64, u64) {
        let bit = |shift: u32| 1 << (hash >> shift & 63);
        (&self.filter[hash as usize % FILTER_WORDS], bit(32) | bit(40) | bit(48))
    }

    fn get(&self, key: &[u8], hash: u64) -> Option<InternalValue> {
        let (word, bits) = self.bits(hash);
        (word.load(Acquire) & bits == bits).then(|| self.rows.get(key, NEWEST))?
    }
}

pub(super) struct Edition {
    /// Newest first. Writes go to the first.
    recent: Vec<Arc<Recent>>,
    tables: Box<ReadTables>,
    pub range: Arc<ReadRange>,
    /// The keys and the size of each table.
    pub sizes: Vec<(KeyRange, u64)>,
}

impl Edition {
    /// The tree as it is now. Nothing may seal, flush or merge meanwhile, and after a seal nothing may be written before this.
    pub(super) fn of(tree: &AnyTree, earlier: Option<&Self>) -> Self {
        let mut recent = earlier.map(|it| it.recent.clone()).unwrap_or_default();
        let active = tree.active_memtable();
        if recent.first().is_none_or(|it| !Arc::ptr_eq(&it.rows, &active)) {
            recent.insert(0, Recent::of_empty(active));
        }
        recent.truncate(1 + tree.sealed_memtable_count());
        let (version, whole) = (tree.current_version(), tree.get_version_history_lock().latest_version());
        let sizes =
            version.iter_tables().map(|it| (it.metadata.key_range.clone(), it.metadata.file_size)).collect();
        let tables = move |key: &[u8], hash| {
            let runs = version.iter_levels().flat_map(|level| level.iter());
            let mut tables = runs.filter_map(|run| run.get_for_key(key));
            tables.find_map(|table| table.get(key, NEWEST, hash).transpose()).transpose()
        };
        let range = move |range: Range<&[u8]>, seqno| -> Rows {
            Box::new(Tree::create_internal_range(whole.clone(), &range, seqno, None))
        };
        Self { recent, tables: Box::new(tables), range: Arc::new(range), sizes }
    }

    pub(super) fn get(&self, key: &[u8]) -> lsm_tree::Result<Option<Slice>> {
        let hash = standard_bloom::Builder::get_hash(key);
        let row = match self.recent.iter().find_map(|recent| recent.get(key, hash)) {
            None => (self.tables)(key, hash)?,
            found => found,
        };
        Ok(row.filter(|row| !row.is_tombstone()).map(|row| row.value))
    }

    /// `None` removes the key.
    pub(super) fn put(&self, key: &[u8], value: Option<&[u8]>, seqno: SeqNo) {
        let (word, bits) = self.recent[0].bits(standard_bloom::Builder::get_hash(key));
        word.fetch_or(bits, Release);
        self.recent[0].rows.insert(match value {
            Some(value) => InternalValue::from_components(key, value, seqno, ValueType::Value),
            None => InternalValue::new_tombstone(key, seqno),
        });
    }

    /// The size of the writes since the last seal.
    pub(super) fn memory_bytes(&self) -> u64 {
        self.recent[0].rows.size()
    }
}
