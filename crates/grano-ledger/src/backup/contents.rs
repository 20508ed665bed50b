//! Which of a store's rows a backup holds.
//!
//! The store has more than its groups' records: log entries that were applied long ago, generations
//! that were replaced, and groups that the node has left. All can hold what has since been deleted.

use std::{collections::BTreeSet, io, ops::Range};

use openraft::LogIdOptionExt;

use crate::{MemberId, codec, keys, raft, store::Read};

#[derive(Default)]
pub(super) struct Contents {
    /// The ranges of keys to copy, the next one last.
    pub ranges: Vec<Range<Vec<u8>>>,
    /// Rows that take the place of the store's.
    pub rewritten: Vec<(Vec<u8>, Vec<u8>)>,
    /// The prefix of each group's records.
    records: Vec<Vec<u8>>,
    /// The prefixes of the rows whose values are left out.
    trash: BTreeSet<Vec<u8>>,
}

impl Contents {
    pub(super) fn of(view: &dyn Read, homes: &[MemberId]) -> io::Result<Self> {
        let only = |key: Vec<u8>| key.clone()..keys::after(&key);
        let mut contents = Self::default();
        contents.ranges.push(only(keys::OWNER.to_vec()));
        for &home in homes {
            let (applied, generation) = raft::position(view, home)?;
            let records = keys::records(home, generation);
            contents.ranges.extend([keys::vote(home), keys::history(home), keys::machine(home)].map(only));
            contents.ranges.push(keys::entry(home, applied.next_index())..keys::entry(home, u64::MAX));
            contents.ranges.push(all_of(&records));
            contents.rewritten.extend(applied.map(|applied| (keys::purged(home), codec::encode(&applied))));
            contents.records.push(records);
        }
        Ok(contents)
    }

    pub(super) fn find_trash(&mut self, view: &dyn Read, list: &[u8]) -> io::Result<()> {
        for records in &self.records {
            let list = [records, list].concat();
            view.scan(&list, &keys::end_of(&list), &mut |key, value| {
                if value.is_empty() {
                    self.trash.insert([records, &key[list.len()..]].concat());
                }
                true
            })?;
        }
        Ok(())
    }

    pub(super) fn is_trash(&self, key: &[u8]) -> bool {
        !self.trash.is_empty() && (1..=key.len()).any(|length| self.trash.contains(&key[..length]))
    }
}

fn all_of(prefix: &[u8]) -> Range<Vec<u8>> {
    prefix.to_vec()..keys::end_of(prefix)
}
