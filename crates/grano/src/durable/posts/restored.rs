//! A post that fell due between a backup and its restore may have run meanwhile. Its turn is then an [`Echo`].
//!
//! It runs again, since its object has lost that change. But its letters would pass for new ones, so they are listed
//! instead of sent. What a keyed call posts has a [lineage](super::lineage) for that.

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::rows::{Alarm, AlarmId};
use super::{Millis, millis};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space};

/// When a tenant was first served in a generation.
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

/// A turn that may have run in the history that a restore has lost, but not before this time.
#[derive(Clone, Copy)]
pub(super) struct Echo(pub Millis);

/// Two nodes' clocks may differ by this much.
const SKEW: Millis = 60_000;

impl Echo {
    /// For what could run from `earliest` on.
    pub fn since(term: &LeaderTerm, space: Space, earliest: Millis) -> Result<Option<Self>> {
        let is_echo = term.generation > 0 && time(term, space)?.is_none_or(|restored| earliest <= restored);
        Ok(is_echo.then_some(Self(earliest)))
    }

    pub fn of_alarm(term: &LeaderTerm, space: Space, id: AlarmId, alarm: &Alarm) -> Result<Option<Self>> {
        let earliest = match alarm.setting {
            _ if alarm.generation >= term.generation => return Ok(None),
            Some(setting) => setting.earliest,
            None if id.time > 0 => id.time,
            None => time(term, space)?.unwrap_or(millis(term.core.date())),
        };
        Self::since(term, space, earliest)
    }

    /// For a letter that its sender wrote at that time, and may have sent before.
    pub fn of_letter(term: &LeaderTerm, space: Space, written: Millis) -> Result<Option<Self>> {
        Self::since(term, space, written.saturating_sub(SKEW))
    }

    /// The generation for the alarms that a turn sets. An echo's may have been set in the last one too.
    pub fn generation(echo: Option<Self>, term: &LeaderTerm) -> u64 {
        term.generation - u64::from(echo.is_some())
    }

    pub fn unsent() -> Error {
        let why =
            "its sender was restored from a backup, and may have sent it from the same alarm or post before";
        Error::new(ErrorKind::OutcomeUnknown, why)
    }
}

/// Why a timed post to another object must be neither sent nor refunded.
pub(super) fn doubt(term: &LeaderTerm, space: Space, id: AlarmId, alarm: &Alarm) -> Result<Option<Error>> {
    let is_doubtful = alarm.to.is_some() && Echo::of_alarm(term, space, id, alarm)?.is_some();
    let why = "it fell due before its sender was restored from a backup, and may have run by then";
    Ok(is_doubtful.then(|| Error::new(ErrorKind::OutcomeUnknown, why)))
}
