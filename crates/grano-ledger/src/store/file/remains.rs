//! Reading what is left of a store whose tables are damaged. Nothing here changes it.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    fs::File,
    io::{BufReader, Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{
    Cache, Checksum, CompressionType, InternalValue, SeqNo, Table, UserKey,
    coding::Decode,
    table::{
        Block, DataBlock, IndexBlock,
        block::{BlockType, Header, decoder::ParsedItem},
        filter::standard_bloom::Builder as Filter,
    },
};

use super::{
    count,
    fault::Fault,
    journal,
    key_list::{KeyList, Listed},
    large::{Journals, Place},
    recover, tables,
};
use crate::{keys, store::Put};

pub(crate) enum Remnant {
    Put(Put),
    /// This key was given a value that cannot be read.
    Lost(Vec<u8>),
    Gap(Gap),
}

/// The part of a table that cannot be read, where its list of keys cannot either.
pub(crate) struct Gap {
    pub keys: Range<Vec<u8>>,
    table: Option<Table>,
}

impl Gap {
    /// Whether one of its keys may have been written or removed here. The table's filter rules most of them out.
    pub(crate) fn may_hide(&self, key: &[u8]) -> bool {
        let look_up =
            |table: &Table| Fault::catch(|| Ok(table.get(key, SeqNo::MAX, Filter::get_hash(key))?));
        !matches!(self.table.as_ref().map(look_up), Some(Ok(None)))
    }
}

type Take<'a> = &'a mut dyn FnMut(Remnant) -> Result<(), Fault>;

/// Gives all that the store holds, the oldest first. It fails if the manifest or a journal is damaged too.
pub(crate) fn read(store: &Path, take: Take<'_>) -> Result<(), Fault> {
    // The number of the last write in the tables, unless that is lost.
    let mut written = Some(0);
    let journals = Arc::<Journals>::default();
    journals.open_all(store)?;
    for (table, list) in listed_tables(&recover::tree(store))?.iter().rev() {
        read_table(table, list, &mut |remnant| {
            match &remnant {
                Remnant::Put((key, Some(_))) | Remnant::Lost(key) => {
                    written = journal::number_of_link(key).or(written)
                }
                Remnant::Gap(gap) if *gap.keys.start < *keys::FIRST => written = None,
                _ => {}
            }
            take(match remnant {
                Remnant::Put((key, Some(stored))) if let Some(place) = Place::parse(&stored) => {
                    match journals.reader().read(place) {
                        Err(Fault::Damaged(_)) => Remnant::Lost(key),
                        value => Remnant::Put((key, Some(value?))),
                    }
                }
                other => other,
            })
        })?;
    }
    let missing = || Fault::Damaged("writes are missing from its journal".into());
    for id in journal::list(store, journal::UNFLUSHED)? {
        let mut reader = journal::Reader::open(&journal::path(store, id, journal::UNFLUSHED))?;
        while let Some(record) = reader.next()? {
            let number = record
                .number()
                .filter(|&it| written.is_none_or(|last| it <= last + 1))
                .ok_or_else(missing)?;
            if Some(number) > written {
                written = Some(number);
                record.puts.into_iter().try_for_each(|put| take(Remnant::Put(put)))?;
            }
        }
    }
    let synced = count::read(&count::beside(store))?.max(count::read(&count::inside(store))?);
    if written.is_some_and(|last| Some(last) < synced) { Err(missing()) } else { Ok(()) }
}

/// The tables that the manifest lists, the newest first. Others may hold what has since been removed.
fn listed_tables(tree: &Path) -> Result<Vec<(PathBuf, KeyList)>, Fault> {
    fn bytes<const N: usize>(list: &mut impl Read) -> Result<[u8; N], Fault> {
        let mut bytes = [0; N];
        Ok(list.read_exact(&mut bytes).map(|()| bytes)?)
    }
    let manifest = tree.join(tables::checked_manifest(tree)?);
    let sections = sfa::Reader::new(&manifest).map_err(lsm_tree::Error::from)?;
    let mut list =
        sections.toc().section(b"tables").ok_or(lsm_tree::Error::Unrecoverable)?.buf_reader(&manifest)?;
    let mut listed = Vec::new();
    for _level in 0..u8::from_le_bytes(bytes(&mut list)?) {
        for _run in 0..u8::from_le_bytes(bytes(&mut list)?) {
            for _table in 0..u32::from_le_bytes(bytes(&mut list)?) {
                let id = u64::from_le_bytes(bytes(&mut list)?);
                let [_kind_of_checksum] = bytes(&mut list)?;
                let checksum = u128::from_le_bytes(bytes(&mut list)?);
                let _sequence_number = bytes::<8>(&mut list)?;
                listed.push((tree.join(tables::TABLES).join(id.to_string()), KeyList::new(tree, checksum)));
            }
        }
    }
    Ok(listed)
}

/// Without a whole index it walks from one block's header to the next. Past a damaged header it reads backwards, since
/// a search for the next header could find one inside a user's value.
fn read_table(path: &Path, list: &KeyList, take: Take<'_>) -> Result<(), Fault> {
    let mut file = BufReader::new(File::open(path).map_err(|error| Fault::from(error).at(path))?);
    let table = open_table(path);
    let index = table.as_ref().and_then(|table| last_keys(table, &mut file));
    let (offsets, compression, is_complete) = match table.as_ref().zip(index.as_ref()) {
        Some((table, index)) => {
            (index.keys().copied().collect(), table.metadata.data_block_compression, true)
        }
        None => data_blocks(&mut file)?,
    };
    let bounds = table.as_ref().map(|table| &table.metadata.key_range);
    let bounds = bounds.map_or(Vec::new()..keys::END.to_vec(), |it| it.min().to_vec()..keys::after(it.max()));
    let mut cursor = Cursor {
        next: bounds.start,
        is_in_gap: false,
        table: table.clone(),
        list,
        keys: OnceCell::new(),
        take,
    };
    for offset in offsets {
        file.seek(SeekFrom::Start(offset))?;
        match Block::from_reader(&mut file, compression).map(DataBlock::new) {
            Ok(block) => block.iter().try_for_each(|item| cursor.give(item.materialize(block.as_slice())))?,
            Err(_) => cursor.lose_block(index.as_ref().map(|index| &index[&offset]))?,
        }
    }
    cursor.is_in_gap |= !is_complete;
    if let Some(table) = table.filter(|_| !is_complete)
        && let Some(first) = table.range(UserKey::from(&cursor.next[..])..).rev().map_while(Result::ok).last()
    {
        table.range(first.key.user_key..).try_for_each(|item| cursor.give(item?))?;
    }
    cursor.end_gap(&bounds.end)
}

/// The last key of each block, by its offset. `None` if the index is damaged, or is in several blocks.
pub(super) fn last_keys(table: &Table, file: &mut BufReader<File>) -> Option<BTreeMap<u64, UserKey>> {
    file.seek(SeekFrom::Start(*table.regions.tli.offset())).ok().filter(|_| table.regions.index.is_none())?;
    let index = IndexBlock::new(Block::from_reader(file, table.metadata.index_block_compression).ok()?);
    let handles = index.iter().map(|handle| handle.materialize(index.as_slice()));
    Some(handles.map(|handle| (*handle.offset(), handle.end_key().clone())).collect())
}

/// Where the blocks of records start, how they are compressed, and whether those are all of them.
fn data_blocks(file: &mut BufReader<File>) -> Result<(Vec<u64>, CompressionType, bool), Fault> {
    let (mut offsets, mut compression) = (Vec::new(), CompressionType::None);
    file.rewind()?;
    loop {
        let offset = file.stream_position()?;
        let header = match Header::decode_from(file) {
            Ok(header) if header.block_type == BlockType::Data => header,
            other => return Ok((offsets, compression, other.is_ok())),
        };
        if header.data_length != header.uncompressed_length {
            compression = CompressionType::Lz4;
        }
        offsets.push(offset);
        file.seek_relative(header.data_length.into())?;
    }
}

fn open_table(path: &Path) -> Option<Table> {
    tables::check_contents_list(path).ok()?;
    let cache = Arc::new(Cache::with_capacity_bytes(0));
    Fault::catch(|| Ok(Table::recover(path.into(), Checksum::from_raw(0), 0, 0, cache, None, false, false)?))
        .ok()
}

/// Passes one table's records on, and the gaps between them.
struct Cursor<'a> {
    /// The least key that it has not passed.
    next: Vec<u8>,
    is_in_gap: bool,
    table: Option<Table>,
    list: &'a KeyList,
    keys: OnceCell<Option<Vec<Listed>>>,
    take: Take<'a>,
}

impl Cursor<'_> {
    fn give(&mut self, item: InternalValue) -> Result<(), Fault> {
        let key = item.key.user_key.to_vec();
        // A key's newest value comes first.
        if key < self.next {
            return Ok(());
        }
        self.end_gap(&key)?;
        self.next = keys::after(&key);
        (self.take)(Remnant::Put((key, (!item.is_tombstone()).then(|| item.value.to_vec()))))
    }

    /// Without the block's last key, the gap lasts until the next record.
    fn lose_block(&mut self, last: Option<&UserKey>) -> Result<(), Fault> {
        self.is_in_gap = true;
        if let Some(end) = last.map(|last| keys::after(last)) {
            self.end_gap(&end)?;
            self.next = end;
        }
        Ok(())
    }

    fn end_gap(&mut self, at: &[u8]) -> Result<(), Fault> {
        if !std::mem::take(&mut self.is_in_gap) || *self.next >= *at {
            return Ok(());
        }
        let Some(keys) = self.keys.get_or_init(|| self.list.read()) else {
            let keys = self.next.clone()..at.to_vec();
            return (self.take)(Remnant::Gap(Gap { keys, table: self.table.clone() }));
        };
        let [start, end] = [&self.next, at].map(|bound| keys.partition_point(|it| *it.key < *bound));
        for Listed { key, is_removal } in &keys[start..end] {
            let key = key.clone();
            (self.take)(if *is_removal { Remnant::Put((key, None)) } else { Remnant::Lost(key) })?;
        }
        Ok(())
    }
}
