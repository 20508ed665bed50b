//! The store's LSM tree: the latest writes in memory, and the rest in table files.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write},
    os::unix::fs::{FileExt, symlink},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, KeyRange, SeqNo, Table,
    compaction::{Choice, CompactionStrategy, Leveled},
    config::{
        BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy,
        RestartIntervalPolicy,
    },
    table::filter::standard_bloom,
};
use parking_lot::RwLock;
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    edition::{Edition, NEWEST, ReadRange},
    fault::Fault,
    journal::Record,
    key_list::KeyList,
    large::{self, Journals, Place, Reader},
    pauses::{Pause, Pauses},
    remains::last_keys,
};
use crate::{folder::write_atomically, keys, store::Visit};

const CACHE_BYTES: u64 = 16 << 20;
const TABLE_BYTES: u64 = 64 << 20;
/// Enough to tell a share of the tables to within 2%.
const SAMPLES: u64 = 1024;
/// Names the manifest, which lists the tables.
const CURRENT: &str = "current";
pub(super) const TABLES: &str = "tables";
/// Journals are verified after the tables, as if their ids began here.
const FIRST_JOURNAL: u64 = 1 << 63;

pub(super) struct Tables {
    path: PathBuf,
    tree: AnyTree,
    edition: RwLock<Arc<Edition>>,
    pauses: Arc<Pauses>,
    /// The sequence number after that of the last whole write.
    next_seqno: AtomicU64,
    pub journals: Arc<Journals>,
    /// The size of the large values since the last seal.
    large_bytes: AtomicU64,
}

/// The large values of one journal.
#[derive(Default)]
pub(super) struct Survey {
    /// In order.
    pub used: Vec<Place>,
    /// Their index keys.
    pub unused: Vec<Vec<u8>>,
}

impl Tables {
    /// Opens the tree, which deletes every file that its manifest does not list.
    pub(super) fn open(path: &Path) -> Result<Self, Fault> {
        let filters =
            [BloomConstructionPolicy::FalsePositiveRate(0.0001), BloomConstructionPolicy::BitsPerKey(10.0)];
        let compression = [CompressionType::None, CompressionType::None, CompressionType::Lz4];
        let pauses = Arc::<Pauses>::default();
        let tree = Config::new(path, Default::default(), Default::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            // Every table stays open, so that no read needs a free descriptor.
            .use_descriptor_table(None)
            .data_block_restart_interval_policy(RestartIntervalPolicy::new([10, 16]))
            .data_block_compression_policy(CompressionPolicy::new(compression))
            .filter_policy(FilterPolicy::new(filters.map(FilterPolicyEntry::Bloom)))
            // Filters and indexes take a few bytes a record. Unpinned, they push each other out of the cache.
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::all(false))
            .with_compaction_filter_factory(Some(pauses.clone()))
            .open()?;
        let next_seqno = tree.get_highest_persisted_seqno().map_or(1, |seqno| seqno + 1).into();
        Ok(Self {
            path: path.to_owned(),
            edition: RwLock::new(Edition::of(&tree, None).into()),
            tree,
            pauses,
            next_seqno,
            journals: Arc::default(),
            large_bytes: 0.into(),
        })
    }

    /// Opens the tree through links in the new folder `scratch`, so that its own files stay as they are.
    pub(super) fn open_untouched(path: &Path, scratch: &Path) -> Result<Self, Fault> {
        let path = std::path::absolute(path)?;
        let link = |name: &Path| symlink(path.join(name), scratch.join(name));
        fs::create_dir_all(scratch.join(TABLES))?;
        link(CURRENT.as_ref())?;
        link(checked_manifest(&path)?.as_ref())?;
        for name in table_names(&path)? {
            let name = Path::new(TABLES).join(name);
            // A crash leaves unfinished tables. If the manifest lists this one, it will be missed.
            match check_contents_list(&path.join(&name)) {
                Ok(()) => link(&name)?,
                Err(Fault::Damaged(_)) => {}
                Err(fault) => return Err(fault),
            }
        }
        Self::open(scratch)
    }

    fn edition(&self) -> Arc<Edition> {
        self.edition.read().clone()
    }

    /// Returns the one that it replaces.
    fn publish(&self) -> Arc<Edition> {
        let next = Edition::of(&self.tree, Some(&self.edition())).into();
        std::mem::replace(&mut *self.edition.write(), next)
    }

    /// After a flush or a merge. This thread frees what that has replaced, which would hold up a reader.
    fn let_go_of_replaced(&self) {
        let old = self.publish();
        while Arc::strong_count(&old) > 1 {
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub(super) fn next_seqno(&self) -> SeqNo {
        self.next_seqno.load(SeqCst)
    }

    /// Only one thread at a time may call this or [`seal`](Self::seal).
    pub(super) fn apply(&self, record: &Record, journal: u64, start: u64) {
        let (seqno, edition) = (record.seqno, self.edition());
        for ((key, value), end) in record.puts.iter().zip(record.ends(start)) {
            match value {
                Some(value) if large::is_large(value) => {
                    let place = Place::of(value, journal, end - value.len() as u64);
                    self.large_bytes.fetch_add(place.length, SeqCst);
                    edition.put(key, Some(&place.to_bytes()), seqno);
                    edition.put(&place.index_key(), Some(key), seqno);
                }
                value => edition.put(key, value.as_deref(), seqno),
            }
        }
        self.next_seqno.store(seqno + 1, SeqCst);
    }

    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let stored = self.edition().get(key)?;
        if stored.as_deref().and_then(Place::parse).is_none() {
            return Ok(stored.map(|value| value.to_vec()));
        }
        let reader = self.journals.reader();
        let read =
            |stored: &[u8]| Place::parse(stored).map_or_else(|| Ok(stored.to_vec()), |it| reader.read(it));
        let stored = self.edition().get(key)?;
        stored.as_deref().map(read).transpose()
    }

    /// The first journal from this one on that has large values.
    pub(super) fn next_indexed(&self, from: u64) -> Result<Option<u64>, Fault> {
        let mut next = None;
        self.snapshot().scan_keys(&large::index_of(from), &large::index_of(u64::MAX), &mut |key, _| {
            next = large::journal_of(key);
            false
        })?;
        Ok(next)
    }

    pub(super) fn survey(&self, journal: u64) -> Result<Survey, Fault> {
        let (index, mut survey) = (large::index_of(journal), Survey::default());
        self.snapshot().walk(&index, &keys::end_of(&index), |index_key, key| {
            match self.edition().get(key)?.as_deref().and_then(Place::parse) {
                Some(place) if place.index_key() == index_key => survey.used.push(place),
                _ => survey.unused.push(index_key.to_vec()),
            }
            Ok(true)
        })?;
        Ok(survey)
    }

    pub(super) fn snapshot(&self) -> Snapshot {
        let reader = self.journals.reader();
        // In this order, every write in the version's tables is below the sequence number.
        let range = self.edition().range.clone();
        Snapshot { range, seqno: self.next_seqno(), reader }
    }

    /// The size of the writes since the last seal. Large values take no memory, so they count for a quarter.
    pub(super) fn unsealed_bytes(&self) -> u64 {
        self.memory_bytes() + self.large_bytes() / 4
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.edition().memory_bytes()
    }

    pub(super) fn large_bytes(&self) -> u64 {
        self.large_bytes.load(SeqCst)
    }

    /// Sets the writes so far aside for [`flush`](Self::flush).
    pub(super) fn seal(&self) {
        self.tree.rotate_memtable();
        self.publish();
        self.large_bytes.store(0, SeqCst);
    }

    /// Writes what was sealed to a table, and syncs it.
    pub(super) fn flush(&self) -> Result<(), Fault> {
        scopeguard::defer_on_success!(self.let_go_of_replaced());
        self.tree.flush(&self.tree.get_flush_lock(), NEWEST)?;
        Ok(())
    }

    /// How many flushes are waiting to be merged.
    pub(super) fn unmerged(&self) -> usize {
        self.tree.l0_run_count()
    }

    /// Merges some tables or all, and says whether there were any to merge.
    pub(super) fn compact(&self, is_whole: bool, pause: Pause) -> Result<bool, Fault> {
        let before = self.tree.current_version().id();
        scopeguard::defer_on_success!(self.let_go_of_replaced());
        self.pauses.replace(Some(pause));
        scopeguard::defer!(drop(self.pauses.replace(None)));
        match is_whole {
            true => self.tree.major_compact(TABLE_BYTES, NEWEST)?,
            false => self.tree.compact(Arc::new(Leveled::default()), NEWEST)?,
        }
        Ok(self.tree.current_version().id() != before)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    pub(super) fn bytes_between(&self, from: &[u8], to: &[u8]) -> u64 {
        let is_within = |keys: &KeyRange| **keys.min() >= *from && **keys.max() < *to;
        self.edition().sizes.iter().filter(|(keys, _)| is_within(keys)).map(|(_, bytes)| bytes).sum()
    }

    /// How much the next ordinary merge would read.
    pub(super) fn next_merge_bytes(&self) -> u64 {
        let version = self.tree.current_version();
        match Leveled::default().choose(&version, self.tree.tree_config(), &Default::default()) {
            Choice::Merge(input) => version
                .iter_tables()
                .filter(|it| input.table_ids.contains(&it.id()))
                .map(|it| it.metadata.file_size)
                .sum(),
            _ => 0,
        }
    }

    pub(super) fn tree(&self) -> &AnyTree {
        &self.tree
    }

    /// Drops each table that has no key outside that range.
    pub(super) fn drop_within(&self, keys: &KeyRange) -> Result<(), Fault> {
        scopeguard::defer_on_success!(self.let_go_of_replaced());
        Ok(self.tree.drop_range::<&[u8], _>(&**keys.min()..=&**keys.max())?)
    }

    /// Each table, and about how many of its bytes are of records that have since been removed or replaced.
    pub(super) fn outdated_by_table(&self) -> Result<Vec<(Table, u64)>, Fault> {
        let (version, latest) = (self.tree.current_version(), self.tree.active_memtable());
        let (newest_first, step) = (Vec::from_iter(version.iter_tables()), self.bytes() / SAMPLES);
        let (mut all, mut passed) = (Vec::new(), 0);
        for (age, &table) in newest_first.iter().enumerate() {
            let blocks = last_keys(table, &mut BufReader::new(File::open(&*table.path)?)).unwrap_or_default();
            let ends = blocks.keys().skip(1).copied().chain([*table.regions.tli.offset()]);
            let mut outdated = 0;
            for ((start, key), end) in blocks.iter().zip(ends) {
                passed += end.saturating_sub(*start);
                if passed < step {
                    continue;
                }
                let hash = standard_bloom::Builder::get_hash(key);
                let newer = newest_first[..age].iter().find_map(|it| it.get(key, NEWEST, hash).transpose());
                if newer.transpose()?.or_else(|| latest.get(key, NEWEST)).is_some() {
                    outdated += passed;
                }
                passed = 0;
            }
            all.push((table.clone(), outdated));
        }
        Ok(all)
    }

    /// Takes back what a failed flush or compaction left on the disk, so that it can be tried again.
    pub(super) fn undo(&self) -> Result<(), Fault> {
        let version = self.tree.current_version();
        let (current, pointer) = (self.path.join(CURRENT), pointer_to(&self.path, version.id())?);
        if fs::read(&current)? != pointer {
            write_atomically(&current, |file| file.write_all(&pointer))?;
        }
        // An earlier attempt may have put the pointer back without syncing the folder.
        crate::folder::sync_parent(&current)?;
        for name in table_names(&self.path)? {
            if !version.iter_tables().any(|table| table.path.ends_with(&name)) {
                // A snapshot that still reads it has it open, and deletes it when dropped.
                let _ = fs::remove_file(self.path.join(TABLES).join(name));
            }
        }
        Ok(())
    }

    /// An id that is above every present table's.
    pub(super) fn next_id(&self) -> u64 {
        self.tree.current_version().iter_tables().map(|table| table.id() + 1).max().unwrap_or(0)
    }

    /// The lowest id of a table that is `from` or more.
    pub(super) fn first_id(&self, from: u64) -> Option<u64> {
        self.tree.current_version().iter_tables().map(Table::id).filter(|&id| id >= from).min()
    }

    /// Sees that the table with this id has its list of keys, and that no list outlives its table.
    pub(super) fn list_keys(&self, id: Option<u64>) -> Result<(), Fault> {
        let version = self.tree.current_version();
        KeyList::keep_only(&self.path, version.iter_tables())?;
        let mut tables = version.iter_tables().filter(|table| Some(table.id()) == id);
        tables.try_for_each(|table| KeyList::ensure(&self.path, table))
    }

    pub(super) fn verify_all(&self) -> Result<(), Fault> {
        let mut next = 0;
        while let Some(id) = self.verify(next)? {
            next = id + 1;
        }
        Ok(())
    }

    /// Checks the whole of the first table or journal whose id is `from` or more, and returns its id.
    pub(super) fn verify(&self, from: u64) -> Result<Option<u64>, Fault> {
        let version = self.tree.current_version();
        let table = version.iter_tables().filter(|table| table.id() >= from).min_by_key(|table| table.id());
        let verify = |table: &Table| match checksum(File::open(&*table.path)?)? {
            found if found == table.checksum().into_u128() => Ok(table.id()),
            _ => Err(Fault::Damaged("it failed its checksum".into())),
        };
        if let Some(table) = table {
            return verify(table).map(Some).map_err(|fault| fault.at(&table.path));
        }
        // By the index, so that a journal is missed if it is gone.
        let Some(journal) = self.next_indexed(from.saturating_sub(FIRST_JOURNAL))? else { return Ok(None) };
        let reader = self.journals.reader();
        self.survey(journal)?.used.into_iter().try_for_each(|place| reader.read(place).map(drop))?;
        Ok(Some(FIRST_JOURNAL + journal))
    }
}

/// The tree as it was at one instant. It keeps only the memory and the files of that instant.
pub(super) struct Snapshot {
    range: Arc<ReadRange>,
    seqno: SeqNo,
    reader: Reader,
}

impl Snapshot {
    pub(super) fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), Fault> {
        self.walk(from, to, |key, stored| match Place::parse(stored) {
            Some(place) => Ok(visit(key, &self.reader.read(place)?)),
            None => Ok(visit(key, stored)),
        })
    }

    pub(super) fn scan_keys(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), Fault> {
        self.walk(from, to, |key, _| Ok(visit(key, &[])))
    }

    fn walk(
        &self,
        from: &[u8],
        to: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Fault>,
    ) -> Result<(), Fault> {
        for row in (self.range)(from..to.max(from), self.seqno) {
            let row = row?;
            if !visit(&row.key.user_key, &row.value)? {
                break;
            }
        }
        Ok(())
    }
}

/// The name of the manifest.
pub(super) fn checked_manifest(path: &Path) -> Result<String, Fault> {
    // lsm-tree takes a missing pointer for a new tree, and does not check the manifest.
    let current = path.join(CURRENT);
    let pointer = fs::read(&current).map_err(|error| Fault::from(error).at(&current))?;
    let version = pointer.first_chunk().map_or(0, |&bytes| u64::from_le_bytes(bytes));
    if pointer != pointer_to(path, version)? {
        return Err(Fault::Damaged("it does not match its manifest".into()).at(&current));
    }
    Ok(manifest(version))
}

fn manifest(version: u64) -> String {
    format!("v{version}")
}

/// What [`CURRENT`] holds: the version, its manifest's checksum, and the kind of checksum.
fn pointer_to(tree: &Path, version: u64) -> Result<Vec<u8>, Fault> {
    let path = tree.join(manifest(version));
    let checksum = File::open(&path).and_then(checksum).map_err(|error| Fault::from(error).at(&path))?;
    Ok([&version.to_le_bytes()[..], &checksum.to_le_bytes(), &[0]].concat())
}

fn table_names(tree: &Path) -> io::Result<Vec<OsString>> {
    match fs::read_dir(tree.join(TABLES)) {
        Ok(entries) => entries.map(|entry| Ok(entry?.file_name())).collect(),
        // Some ways of copying a folder leave out the empty ones.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// A table ends with a list of its contents, and then that list's checksum and position. lsm-tree
/// allocates by a count in the list before it checks it, so one flipped bit would abort the process.
pub(super) fn check_contents_list(table: &Path) -> Result<(), Fault> {
    const TRAILER_BYTES: u64 = 38;
    let mut file = File::open(table)?;
    let trailer = file.metadata()?.len().saturating_sub(TRAILER_BYTES);
    let (mut expected, mut start) = ([0; 16], [0; 8]);
    file.read_exact_at(&mut expected, trailer + 6)?;
    file.read_exact_at(&mut start, trailer + 22)?;
    let start = file.seek(SeekFrom::Start(u64::from_le_bytes(start)))?;
    if checksum(file.take(trailer.saturating_sub(start)))? != u128::from_le_bytes(expected) {
        return Err(Fault::Damaged("its list of contents failed its checksum".into()));
    }
    Ok(())
}

fn checksum(source: impl Read) -> io::Result<u128> {
    let (mut source, mut checksum) = (BufReader::with_capacity(64 << 10, source), Xxh3Default::new());
    while let bytes @ [_, ..] = source.fill_buf()? {
        checksum.update(bytes);
        let length = bytes.len();
        source.consume(length);
    }
    Ok(checksum.digest128())
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, sync::mpsc};

    use super::*;

    fn write(tables: &Tables, key: u8, value: Option<u8>) {
        let puts = vec![(vec![b'k', key], value.map(|value| vec![value]))];
        tables.apply(&Record { seqno: tables.next_seqno(), puts }, 0, 0);
    }

    fn scan(tables: &Tables) -> BTreeMap<u8, u8> {
        let mut all = BTreeMap::new();
        tables.snapshot().scan(b"k", b"l", &mut |key, value| all.insert(key[1], value[0]).is_none()).unwrap();
        all
    }

    #[test]
    fn reads_and_writes_go_on_while_the_manifest_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let (tables, (done, result)) = (Tables::open(folder.path()).unwrap(), mpsc::channel());
        thread::scope(|scope| {
            let _as_a_flush_does = tables.tree.get_version_history_lock();
            scope.spawn(|| {
                write(&tables, 1, Some(2));
                done.send((tables.get(b"k\x01").unwrap(), scan(&tables).len(), tables.unsealed_bytes() > 0))
            });
            assert_eq!(result.recv_timeout(Duration::from_secs(20)), Ok((Some(vec![2]), 1, true)));
        });
    }

    #[test]
    fn the_latest_write_is_read_through_any_seals_flushes_and_merges() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let (tables, mut model) = (Tables::open(folder.path()).unwrap(), BTreeMap::new());
        for _ in 0..3000 {
            let (key, value) = (random.u8(..40), random.bool().then(|| random.u8(..)));
            match random.u8(..100) {
                ..4 => tables.seal(),
                4 | 5 => tables.flush().unwrap(),
                6 => _ = tables.compact(random.bool(), Box::new(|| true)).unwrap(),
                _ => {
                    write(&tables, key, value);
                    model.remove(&key);
                    model.extend(value.map(|value| (key, value)));
                }
            }
            let read = |key| Some((key, tables.get(&[b'k', key]).unwrap()?[0]));
            assert_eq!((0..40).filter_map(read).collect::<BTreeMap<_, _>>(), model);
            assert_eq!(scan(&tables), model);
        }
    }
}
