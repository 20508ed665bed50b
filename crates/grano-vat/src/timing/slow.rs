//! Logging a slow call, with what it waited behind.

use std::collections::VecDeque;
use std::time::Duration;

use grano_proto::PeerId;
use grano_wire::{ObjectId, Time};

use super::Named;
use crate::vat::Tables;

/// A call is slow if it waits and runs for this long in all.
const SLOW: Duration = Duration::from_millis(100);
/// A worker logs one method at most this often.
const LOG_EVERY: Duration = Duration::from_secs(10);
const REMEMBERED: usize = 64;

/// A time for which a job had a thread, or a method had its object.
#[derive(Clone, Copy)]
pub(super) struct Hold {
    /// `None` for a task.
    pub named: Option<Named>,
    pub peer: PeerId,
    pub object: Option<ObjectId>,
    pub began: Time,
    pub ended: Time,
}

impl Hold {
    fn name(&self) -> String {
        match self.named {
            Some(named) => named.name().unwrap_or_else(|| "grano's own work".into()),
            None => "a task".into(),
        }
    }
}

/// A worker's latest long ones.
#[derive(Default)]
pub(super) struct Holds(VecDeque<Hold>);

impl Holds {
    pub fn note(&mut self, hold: Hold) {
        // The shortest goes, or many short ones would hide the one that mattered.
        let is_recent = |it: &Hold| hold.ended - it.ended < LOG_EVERY;
        let least = || self.0.iter().enumerate().min_by_key(|(_, it)| (is_recent(it), it.ended - it.began));
        if let Some((place, _)) = (self.0.len() == REMEMBERED).then(least).flatten() {
            self.0.remove(place);
        }
        self.0.push_back(hold);
    }

    /// The one that took up most of a turn's wait, unless none took a quarter. One at its own object comes first.
    fn ahead_of(&self, turn: &Hold, waited: Duration) -> Option<&Hold> {
        let since = Time(turn.began.0.saturating_sub(waited.as_nanos() as u64));
        let overlap = |it: &Hold| it.ended.min(turn.began) - it.began.max(since);
        let suspects = self.0.iter().filter(|it| overlap(it) >= waited / 4);
        suspects.max_by_key(|it| (it.object == turn.object, overlap(it)))
    }
}

/// When a method may next be logged for running long, and for waiting long.
#[derive(Default)]
pub(super) struct Logged([Time; 2]);

impl Tables {
    pub(super) fn log_if_slow(&mut self, hold: &Hold, waited: Duration) {
        let ran = hold.ended - hold.began;
        let Some(named) = hold.named.filter(|_| waited + ran >= SLOW) else { return };
        let row = self.timing.row(named);
        let due = &mut row.logged.0[usize::from(waited > ran)];
        if row.name.is_none() || hold.ended < *due {
            return;
        }
        *due = hold.ended + LOG_EVERY;
        let key = |peer| self.live_peer(peer).map(|peer| peer.key().to_string());
        let behind = (waited >= SLOW / 10).then(|| match self.timing.holds.ahead_of(hold, waited) {
            Some(it) if it.object == hold.object => format!("{} at the same object", it.name()),
            Some(it) if it.peer == hold.peer => format!("{} of the same tenant", it.name()),
            Some(it) => format!("{} of tenant {}", it.name(), key(it.peer).unwrap_or_default()),
            None => "no one long method".into(),
        });
        let [waited_ms, ran_ms] = [waited, ran].map(|time| time.as_millis() as u64);
        tracing::warn!(
            method = hold.name(),
            tenant = key(hold.peer),
            waited_ms,
            ran_ms,
            behind,
            "a slow call"
        );
    }
}
