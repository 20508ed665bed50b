//! A timed post that fell due between a backup and its restore may have been delivered meanwhile.
//!
//! Its letter got its number only then, so its receiver would take it for a new one. It is listed instead of sent.

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::rows::{Alarm, AlarmId};
use super::{Millis, millis};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space};

/// When a tenant that had alarms was first served in a generation.
#[derive(Serialize, Deserialize)]
struct Restore {
    generation: u64,
    time: Millis,
}

fn key(space: Space) -> Vec<u8> {
    [space.all(), b"R"].concat()
}

fn time(term: &LeaderTerm, space: Space) -> Result<Option<Millis>> {
    Ok(term.read::<Restore>(&key(space))?.filter(|it| it.generation == term.generation).map(|it| it.time))
}

/// Records the present as the time of its latest restore, unless that has one.
pub(super) fn note(term: &LeaderTerm, space: Space) -> Result<()> {
    if term.generation == 0 || time(term, space)?.is_some() {
        return Ok(());
    }
    let (restore, mut batch) =
        (Restore { generation: term.generation, time: millis(term.core.date()) }, Batch::new());
    batch.put(&key(space), &records::to_bytes(&restore));
    term.write(batch).map(drop)
}

/// Why a post to another object must be neither sent nor refunded.
pub(super) fn doubt(term: &LeaderTerm, space: Space, id: AlarmId, alarm: &Alarm) -> Result<Option<Error>> {
    let is_doubtful = alarm.to.is_some()
        && alarm.generation < term.generation
        && time(term, space)?.is_none_or(|restored| id.time <= restored);
    let why = "it fell due before its sender was restored from a backup, and may have run by then";
    Ok(is_doubtful.then(|| Error::new(ErrorKind::OutcomeUnknown, why)))
}
