//! What another version of the program saved in a record, and this one has no place for.
//!
//! That is a field which it ignores, a variant's name which it reads as `#[serde(other)]`, a part that it has
//! [`caught`], or digits that its float has no room for. A field that it reads but does not write, as with an alias or a migration, is not unknown.

use std::collections::HashSet;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::caught;
use super::graft::{Added, Graft, Unwritten};
use super::record::Record;
use super::unread::{Trial, Unread};
use crate::codec::Spelling;
use crate::codec::survey::Survey;

/// A record with its unknown parts, and without. Their lists are in the same order.
#[derive(Clone)]
pub struct Unknown {
    /// A struct that has unknown fields may lack known ones here, which are then at their defaults.
    pub full: Record,
    pub known: Record,
    /// The keys of unknown fields whose former names the record cannot list, since serde does not show them.
    pub buffered_fields: HashSet<u64>,
    /// The name of a part that cannot be carried. Then `full` is the record as it was stored, and must stay so.
    pub stranded: Option<String>,
}

impl Unknown {
    /// `value` was decoded from `stored`, and encodes as `known`.
    pub fn find<T: Serialize + DeserializeOwned>(
        stored: &Record,
        survey: Survey,
        known: &Record,
        value: &T,
    ) -> (Option<Self>, Added) {
        if stored.bytes == known.bytes {
            return (None, Added::Nothing);
        }
        let (trees, faults) = ((stored.tree(), known.tree()), survey.faults);
        let may_catch = faults > 0 || !survey.buffered.is_empty();
        let copy = |bytes| {
            let (copy, survey) = stored.with_bytes(bytes).survey::<T>(&[]).ok()?;
            (survey.faults <= faults).then_some(copy)
        };
        let trial = Trial {
            stored: &trees.0,
            known: &trees.1,
            loads: &|bytes| copy(bytes).is_some(),
            loads_at_all: &|bytes| stored.with_bytes(bytes).decode::<T>(&[]).is_ok(),
            load: &|bytes| Some(Record::encode(&copy(bytes)?, known.spelling, known.depth).ok()?.0),
        };
        let mut unread = Unread::find(&trial, survey);
        if may_catch && let Ok(unread) = &mut unread {
            unread.caught = caught::find(&trial, known, unread, faults > 0);
        }
        // A migration is saved with the next change, unless it makes something up.
        let made_up = || if stored.loads_as(value) { Added::Nothing } else { Added::Values };
        let graft = |unwritten| {
            let unread = unread.as_ref().map_err(Clone::clone)?;
            let Graft { bytes, caught, buffered_fields, added, is_reshaped, to_confirm } =
                Graft::of(&trees.0, &trees.1, unread, unwritten)?;
            let added = if is_reshaped && added < Added::Values { added.max(made_up()) } else { added };
            let full = Record {
                references: stored.references.max(known.references),
                caught,
                ..stored.with_bytes(bytes)
            };
            match to_confirm {
                Some(name) if !full.loads_as(value) => Err(name),
                _ => Ok((Self { full, known: known.clone(), buffered_fields, stranded: None }, added)),
            }
        };
        match graft(Unwritten::Skipped).or_else(|_| graft(Unwritten::Renamed)) {
            Ok((unknown, added)) if !unknown.is_some() => (None, added),
            // Older code should not write to what newer code has saved only because it has read it.
            Ok((unknown, Added::Blanks)) => (Some(unknown), Added::Nothing),
            Ok((unknown, added)) => (Some(unknown), added),
            Err(name) => (
                Some(Self { full: stored.clone(), stranded: Some(name), ..Self::none(known.clone()) }),
                made_up(),
            ),
        }
    }

    /// For a record with nothing unknown, in an object whose other records have some.
    pub fn none(known: Record) -> Self {
        Self { full: known.clone(), known, buffered_fields: HashSet::new(), stranded: None }
    }

    pub fn is_some(&self) -> bool {
        self.full.bytes != self.known.bytes
    }

    /// Unknown parts cannot be respelled, so the rest of their record is spelled as they are.
    pub fn spelling(unknown: Option<&Self>) -> Spelling {
        unknown
            .filter(|unknown| unknown.is_some())
            .map_or(Spelling::Readable, |unknown| unknown.full.spelling)
    }
}
