//! The last three steps of a drain: its hold, its cut, and the last saves.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::steps::{Drain, LONGEST_HOLD, Progress};
use crate::moving::Parked;
use crate::owed::{PATIENCE, Step};
use crate::workers::Whole;

/// See [`Scope::is_hurried`](crate::owed::Scope::is_hurried).
const MOMENT: Duration = Duration::from_millis(200);
const LONGEST_COMMIT: Duration = Duration::from_secs(8);

impl Drain {
    /// Whether it is too late to call it off.
    pub fn has_cut(&self) -> bool {
        self.extent.tenure().map_or(self.vat.has_stopped_work(), |tenure| tenure.has_stopped_work())
    }

    /// If it is done and no save is still under way, references may follow. Then it gives up those that it has parked.
    pub fn let_follow(&mut self) -> Option<Vec<Parked>> {
        let has_committed = self.outcome == Some(Progress::Done) && self.has_cut() && !self.has_errands();
        (has_committed && self.has_successor).then(|| std::mem::take(&mut self.parked))
    }

    pub(super) fn hold(&mut self, state: &mut Whole<'_>) -> bool {
        let (now, held) = (state.host.awake, state.host.awake - self.scope(state).since);
        self.next_hold = now + LONGEST_HOLD;
        if (MOMENT..PATIENCE).contains(&held) && !self.scope(state).is_hurried {
            let is_idle = || !self.is_busy(state, PATIENCE, &BTreeSet::new());
            self.scope(state).is_hurried = self.pauses_followers(state) && is_idle();
        }
        self.close_to_senders(state);
        let are_queued = state.park_neighbours(&self.extent, &mut self.parked);
        let mut behind = self.owed(state, u32::MAX);
        let abandoned = self.abandoned.clone().filter(|_| held >= PATIENCE).unwrap_or_default();
        behind.retain(|it| !abandoned.contains(&it.id()));
        let has_sent_all = self.has_sent_to_followed(state, held);
        let is_working = !behind.is_empty()
            || !has_sent_all
            || !are_queued
            || held < LONGEST_HOLD
                && (self.is_busy(state, held, &abandoned) || state.wake_unfinished(self.id, &abandoned));
        if self.have_all_sends_come(state, is_working) {
            return self.cut(state);
        }
        // A list that is made as the time runs out still gets its round trip.
        let is_up = held >= if behind.is_empty() { LONGEST_HOLD + PATIENCE } else { LONGEST_HOLD };
        if self.has_waited_for_sends(now, held) {
            self.slow_down(state, &behind);
        }
        is_up && if self.abandoned.is_some() { self.cut(state) } else { self.enter(state, Step::CatchUp) }
    }

    fn pauses_followers(&self, state: &Whole<'_>) -> bool {
        let mut tenants = state.peers_of(&self.extent).into_iter().filter_map(|it| state.host.live_peer(it));
        self.has_successor && tenants.any(|it| it.has_followers.load(SeqCst))
    }

    pub(super) fn has_errands(&self) -> bool {
        self.extent.tenure().map_or_else(|| self.vat.has_errands(), |tenure| tenure.has_errands())
    }

    pub(super) fn cut(&mut self, state: &mut Whole<'_>) -> bool {
        // Otherwise a stop has seen to that.
        if !self.vat.has_stopped_work() {
            let (scope, behind) = (self.scope(state).clone(), self.owed(state, u32::MAX));
            state.strand_unfinished(&scope, &behind);
            if self.extent.is_stop() {
                state.tables_mut().for_each(|it| it.count_unstarted_sends(&scope));
            }
        }
        state.unpark_callers(&mut self.parked);
        match self.extent.tenure() {
            Some(tenure) => tenure.stop_work(),
            None => _ = self.vat.cut(),
        }
        self.enter(state, Step::Cut)
    }

    pub(super) fn commit(&mut self, state: &mut Whole<'_>) -> bool {
        let is_late = state.host.awake - self.scope(state).since >= LONGEST_COMMIT;
        if self.has_errands() && !is_late {
            self.expect_more_sends(state);
            return false;
        }
        let have_started = self.have_last_sends_started(state);
        let stopping = &self.vat.stopping;
        let is_done = match self.extent.tenure() {
            // The gates end with the move.
            Some(_) if self.vat.has_stopped_work() => stopping.has_committed.load(SeqCst),
            _ => have_started,
        };
        if is_done || is_late {
            stopping.has_committed.fetch_or(self.extent.is_stop(), SeqCst);
            self.outcome = Some(Progress::Done);
        }
        false
    }
}
