//! A table in serde: its id within a saved object, and an ordinary map anywhere else.

use std::collections::BTreeMap;

use grano_vat::Result;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use super::Table;
use super::changes::Changes;
use super::looks::Observed;
use crate::codec::Spelling;
use crate::durable::records::TableId;
use crate::durable::state::session::{self, Session, Trial};
use crate::durable::state::{Record, Saving, fingerprint};

/// What is written in a table's place.
enum StandIn {
    Id(TableId),
    Rows,
    /// Something that is the same for the table and for a faithful copy.
    Token(u64),
}

impl<K: Ord + Clone + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Table<K, V> {
    fn stand_in(&self, session: Option<&mut Session>) -> Result<StandIn> {
        let Some(session) = session else { return Ok(StandIn::Rows) };
        Ok(match (session, &mut *self.changes.lock()) {
            (Session::Saving(saving), changes) => StandIn::Id(self.save(changes, saving)?),
            (Session::Trial(trial), changes) => {
                StandIn::Token(self.sample(changes.as_ref().map(|changes| changes.table), trial)?)
            }
            (Session::Probing(probing), Some(changes)) => {
                changes.probe(&self.rows, probing);
                StandIn::Id(changes.table)
            }
            (Session::Loading(_), Some(changes)) => StandIn::Id(changes.table),
            (Session::Loading(loading), changes) if self.rows.is_empty() => {
                StandIn::Id(changes.insert(Changes::none(loading.new_table(), &self.rows)).table)
            }
            (Session::Probing(_) | Session::Loading(_), None) => StandIn::Rows,
        })
    }

    fn save(&self, changes: &mut Option<Changes<K>>, saving: &mut Saving) -> Result<TableId> {
        if let Some(changes) = changes
            && saving.keep_table(changes.table)
        {
            return changes.save(&self.rows, saving).map(|()| changes.table);
        }
        let changes = changes.insert(Changes::none(saving.new_table(), &self.rows));
        self.rows.iter().try_for_each(|row| saving.set_row(changes.table, None, Some(row)))?;
        if saving.rows_are_out {
            changes.lend_all(&self.rows);
        }
        Ok(changes.table)
    }

    /// Leaves rows for the copy to read, and gives the table's token.
    fn sample(&self, id: Option<TableId>, trial: &mut Trial) -> Result<u64> {
        if let Some(sample) = id.and_then(|id| trial.rows.get_mut(&id)).filter(|sample| sample.is_empty()) {
            let encode = |row| Ok(Record::encode(&row, Spelling::Readable, trial.depth)?.0);
            *sample = self.rows.iter().take(trial.most_rows).map(encode).collect::<Result<_>>()?;
        }
        if trial.most_rows < usize::MAX {
            return Ok(id.is_some().into());
        }
        let prints = self.rows.iter().map(|row| fingerprint::comparable(&row, trial.depth.nesting()).ok());
        Ok(prints.fold(0, |sum, print| fingerprint::hash((sum, print))))
    }
}

impl<K, V> Serialize for Table<K, V>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stand_in = session::with(|session| self.stand_in(session));
        match stand_in.map_err(|error| ser::Error::custom(error.message()))? {
            StandIn::Id(id) => id.serialize(serializer),
            StandIn::Rows => self.rows.serialize(serializer),
            // As bytes in a tuple, so that it is taken neither for a clock nor for an id that has changed with time.
            StandIn::Token(token) => serializer
                .serialize_newtype_struct("Table", &(serde_bytes::ByteArray::new(token.to_be_bytes()),)),
        }
    }
}

impl<'de, K, V> Deserialize<'de> for Table<K, V>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        session::with(|session| {
            let (id, rows, was_seen) = match session {
                Some(Session::Loading(loading)) => {
                    let id = TableId::deserialize(deserializer)?;
                    (id, loading.rows(id), None)
                }
                Some(Session::Trial(trial)) => {
                    let id = TableId::deserialize(deserializer)?;
                    let rows = trial.rows.get(&id).ok_or_else(|| de::Error::custom("not a table"))?;
                    let rows = rows.iter().map(|row| row.decode(&[])).collect::<Result<_>>();
                    (id, rows.map(|rows| (rows, Vec::new())), Some(trial.were_seen.clone()))
                }
                _ => return BTreeMap::deserialize(deserializer).map(Self::from),
            };
            let (rows, unsaved) = rows.map_err(|error| de::Error::custom(error.message()))?;
            let mut changes = Changes::none(id, &rows);
            unsaved.iter().for_each(|key| changes.edit(key));
            Ok(Self { rows: Observed::new(rows, was_seen), changes: Mutex::new(Some(changes)) })
        })
    }
}
