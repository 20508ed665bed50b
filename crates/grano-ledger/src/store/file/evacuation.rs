//! Gives disk back where there is no room to merge all the tables.
//!
//! lsm-tree can drop the tables that lie within a range of keys, which takes no room. So the few records that such
//! tables still have are first written again, as they are.

use lsm_tree::{AbstractTree, InternalValue, KeyRange, Table, table::filter::standard_bloom};

use super::{edition::NEWEST, fault::Fault, journal::LINK, large, tables::Tables, writer::Writer};

/// How much is written again at a time, while other writes wait.
const STEP_BYTES: usize = 256 << 10;

/// All the tables that lie within one range.
pub(super) struct Evacuation {
    range: KeyRange,
    tables: Vec<Table>,
    /// About what their records take that are not outdated.
    pub live_bytes: u64,
    pub outdated_bytes: u64,
}

impl Evacuation {
    /// One for each table's range, with the one that frees the most for its work first.
    pub(super) fn all(tables: &Tables) -> Result<Vec<Self>, Fault> {
        let outdated = tables.outdated_by_table()?;
        let of = |(table, _): &(Table, u64)| {
            let range = table.metadata.key_range.clone();
            let within = || outdated.iter().filter(|(it, _)| range.contains_range(&it.metadata.key_range));
            let outdated_bytes = within().map(|(it, bytes)| it.metadata.file_size.min(*bytes)).sum();
            let live_bytes = within().map(|(it, _)| it.metadata.file_size).sum::<u64>() - outdated_bytes;
            Self { tables: within().map(|(it, _)| it.clone()).collect(), range, live_bytes, outdated_bytes }
        };
        let mut all = Vec::from_iter(outdated.iter().map(of));
        all.sort_by_key(|it| it.live_bytes * 1000 / (it.live_bytes + it.outdated_bytes + 1));
        Ok(all)
    }

    /// Returns whether the tables are gone. `flush` must flush all writes so far, and nothing may merge meanwhile.
    pub(super) fn run(
        self,
        writer: &Writer,
        mut flush: impl FnMut() -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        // With this key, no table that is flushed meanwhile lies within the range.
        let beyond = || vec![crate::keys::after(self.range.max())];
        let (mut keys, mut bytes) = (beyond(), 0);
        for table in &self.tables {
            let all = Vec::from_iter(writer.tables.tree().current_version().iter_tables().cloned());
            for row in table.scan()? {
                let row = row?;
                if !self.depends_on(table, &row, &all)? {
                    continue;
                } else if large::is_large(&row.value) || !writer.is_running() {
                    // Only with its whole value could a place be written again.
                    return Ok(false);
                }
                bytes += row.key.user_key.len() + row.value.len();
                keys.push(row.key.user_key.to_vec());
                if bytes >= STEP_BYTES {
                    writer.write_again(std::mem::replace(&mut keys, beyond()))?;
                    bytes = 0;
                    if writer.needs_flush() {
                        flush()?;
                    }
                }
            }
        }
        writer.write_again(keys)?;
        flush()?;
        let is_within = |table: &&Table| self.range.contains_range(&table.metadata.key_range);
        let count = writer.tables.tree().current_version().iter_tables().filter(is_within).count();
        if count != self.tables.len() || !writer.is_running() {
            return Ok(false);
        }
        let Self { range, tables, .. } = self;
        drop(tables);
        writer.tables.drop_within(&range)?;
        // The tree lets go of the files only with its next flush.
        writer.write_again(Vec::new())?;
        flush().map(|()| true)
    }

    /// Whether a read of this row's key would change once the tables are gone. `all` are the tree's, newest first.
    fn depends_on(&self, table: &Table, row: &InternalValue, all: &[Table]) -> Result<bool, Fault> {
        let key = &row.key.user_key;
        let hash = standard_bloom::Builder::get_hash(key);
        let has_key = |it: &Table| {
            Ok::<_, Fault>(it.metadata.key_range.contains_key(key) && it.get(key, NEWEST, hash)?.is_some())
        };
        let (newer, older) = all.split_at(all.iter().position(|it| it.id() == table.id()).unwrap_or(0));
        for other in newer {
            if has_key(other)? {
                return Ok(false);
            }
        }
        if !row.is_tombstone() {
            // Any write removes the last link.
            return Ok(key.first() != Some(&LINK));
        }
        for other in older.iter().filter(|it| self.tables.iter().all(|own| own.id() != it.id())) {
            if has_key(other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
