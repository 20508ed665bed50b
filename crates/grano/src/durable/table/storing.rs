//! A table in serde: its id within a saved object, and an ordinary map anywhere else.

use std::collections::BTreeMap;

use grano_vat::Result;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use super::Table;
use super::changes::Changes;
use crate::codec::Spelling;
use crate::durable::records::TableId;
use crate::durable::state::session::{self, Session, Trial};
use crate::durable::state::{Record, Saving};

/// What is written in a table's place.
enum StandIn {
    Id(TableId),
    Rows,
    /// Something that is the same for the table and for its copy.
    Token,
}

impl<K: Ord + Clone + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Table<K, V> {
    fn stand_in(&self, session: Option<&mut Session>) -> Result<StandIn> {
        let Some(session) = session else { return Ok(StandIn::Rows) };
        Ok(match (session, &mut *self.changes.lock()) {
            (Session::Saving(saving), changes) => StandIn::Id(self.save(changes, saving)?),
            (Session::Trial(_), None) => StandIn::Token,
            (Session::Trial(trial), Some(changes)) => {
                self.sample(changes.table, trial)?;
                StandIn::Token
            }
            (Session::Probing(probing), Some(changes)) => {
                changes.probe(&self.rows, probing);
                StandIn::Id(changes.table)
            }
            (Session::Loading(_), Some(changes)) => StandIn::Id(changes.table),
            (Session::Probing(_) | Session::Loading(_), None) => StandIn::Rows,
        })
    }

    fn save(&self, changes: &mut Option<Changes<K, V>>, saving: &mut Saving) -> Result<TableId> {
        if let Some(changes) = changes
            && saving.keep_table(changes.table)
        {
            return changes.save(&self.rows, saving).map(|()| changes.table);
        }
        let changes = changes.insert(Changes::none(saving.new_table()));
        self.rows.iter().try_for_each(|row| saving.set_row(changes.table, None, Some(row)))?;
        if saving.rows_are_out {
            changes.lend_all(&self.rows);
        }
        Ok(changes.table)
    }

    fn sample(&self, id: TableId, trial: &mut Trial) -> Result<()> {
        trial.is_partial |= self.rows.len() > trial.most_rows;
        if let Some(sample) = trial.rows.get_mut(&id).filter(|sample| sample.is_empty()) {
            let rows = self.rows.iter().take(trial.most_rows);
            let records = rows.map(|row| Ok(Record::encode(&row, Spelling::Readable, trial.depth)?.0));
            *sample = records.collect::<Result<_>>()?;
        }
        Ok(())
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
            StandIn::Token => serializer.serialize_unit_struct("Table"),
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
            let (id, rows) = match session {
                Some(Session::Loading(loading)) => {
                    let id = TableId::deserialize(deserializer)?;
                    (id, loading.rows(id))
                }
                Some(Session::Trial(trial)) => {
                    let id = TableId::deserialize(deserializer)?;
                    let sample = trial.rows.get(&id).ok_or_else(|| de::Error::custom("not a table"))?;
                    (id, sample.iter().map(|row| row.decode(&[])).collect())
                }
                _ => return BTreeMap::deserialize(deserializer).map(Self::from),
            };
            let rows = rows.map_err(|error| de::Error::custom(error.message()))?;
            Ok(Self { rows, changes: Mutex::new(Some(Changes::none(id))) })
        })
    }
}
