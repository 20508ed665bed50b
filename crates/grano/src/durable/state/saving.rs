//! Writes the rows of an object's tables.

use std::collections::BTreeMap;

use bytes::Bytes;
use grano_vat::{Cap, Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::carry::Carrier;
use super::record::{Depth, Record};
use super::redo::Change;
use super::renumber;
use super::rows::{Oddities, Place, place};
use super::unknown::Unknown;
use crate::durable::records::{self, Space, TableId};

/// A save in progress.
pub struct Saving {
    pub(super) space: Space,
    pub(super) depth: Depth,
    /// Whether some method may still hold rows that it has borrowed.
    pub rows_are_out: bool,
    /// The tables of the last save that this one has not met yet.
    pub(super) before: BTreeMap<TableId, Oddities>,
    pub(super) after: BTreeMap<TableId, Oddities>,
    /// The references that each changed row now holds, by its key in the ledger.
    pub(super) references: Vec<(Bytes, Vec<Cap>)>,
    /// Only an object with unknown parts has one.
    pub(super) carrier: Option<Box<Carrier>>,
    pub(super) changes: Vec<Change>,
}

/// The row that was saved under a key.
pub struct Old<'k, K> {
    pub key: &'k K,
    /// It has only been borrowed since, and neither taken out nor overwritten.
    pub is_in_place: bool,
}

impl Saving {
    /// Whether the ledger holds this table's rows as part of this object.
    pub fn keep_table(&mut self, id: TableId) -> bool {
        self.before.remove(&id).map(|odd| self.after.insert(id, odd)).is_some()
    }

    pub fn new_table(&mut self) -> TableId {
        let id = rand::random();
        self.after.insert(id, Oddities::default());
        id
    }

    /// Replaces the row `old`, if there was one, with `new`, if there is one.
    pub fn set_row<K, V>(
        &mut self,
        table: TableId,
        old: Option<Old<'_, K>>,
        new: Option<(&K, &V)>,
    ) -> Result<()>
    where
        K: Ord + Serialize + DeserializeOwned,
        V: Serialize + DeserializeOwned,
    {
        let odd = self.after.get_mut(&table).expect("the table is new or kept");
        let (mut vacated, mut unknown) = (Vec::new(), None);
        let is_in_place = old.as_ref().is_some_and(|old| old.is_in_place);
        if let Some(old) = old {
            let at = place(old.key, self.depth)?;
            if odd.merged.contains(&at) {
                return Err(merged());
            }
            (vacated, unknown) =
                (odd.elsewhere.remove(&at).unwrap_or_else(|| vec![at]), odd.unknown.remove(&at));
        }
        let prefix = self.space.table(table);
        let mut change = |at: &Place, record: Option<&Record>, caps| {
            let key = Bytes::from([&prefix[..], at].concat());
            self.references.push((key.clone(), caps));
            let value = record.map(|record| records::to_bytes(&record.for_ledger()).into());
            self.changes.push(Change(key, value));
        };
        match (new, &mut self.carrier, unknown) {
            (Some(row), carrier, unknown) => {
                let at = place(row.0, self.depth)?;
                let (known, caps) = Record::encode(&row, Unknown::spelling(unknown.as_ref()), self.depth)?;
                let (mut record, caps) =
                    (known.clone(), renumber::references(unknown.as_ref(), &known, caps));
                if let Some(carrier) = carrier {
                    let unknown = carrier.row::<V>(table, unknown.as_ref(), record, is_in_place);
                    carrier.check()?;
                    record = unknown.full.clone();
                    odd.unknown.extend(unknown.is_some().then_some((at, unknown)));
                }
                // Two keys that differ only in what is not saved would share one place.
                if record.check::<(K, V)>(&row, &known, || ())?.0.cmp(row.0).is_ne() {
                    return Err(Error::failed("a table's key would load as one that is not equal to it"));
                }
                let free = if odd.squatted.contains(&at) { rand::random() } else { at };
                odd.elsewhere.extend((free != at).then(|| (at, vec![free])));
                change(&free, Some(&record), caps);
                vacated.retain(|place| *place != free);
            }
            (None, Some(carrier), Some(unknown)) => carrier.removed_row(&unknown),
            (None, Some(carrier), None) => carrier.removed_plain_row::<V>(),
            (None, None, _) => {}
        }
        vacated.iter().for_each(|at| change(at, None, Vec::new()));
        Ok(())
    }
}

pub(super) fn merged() -> Error {
    Error::failed("another version of this program saved several rows whose keys this one takes for equal")
}
