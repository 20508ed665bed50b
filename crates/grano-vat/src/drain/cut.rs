//! The last three steps of a drain: its hold, its cut, and the last saves.
//!
//! Calls get 4 s, and the cut interrupts what is left of them. It waits for every one-way message that could not follow,
//! and for every turn that has begun, by going back to serve. So it costs nobody else a message or a reference.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano_proto::{PeerId, Resource};

use super::steps::{Drain, LONGEST_HOLD, Progress};
use crate::moving::Parked;
use crate::owed::{PATIENCE, Step};
use crate::vat::Tables;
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
            self.scope(state).is_hurried = self.followed(state).next().is_some() && is_idle();
        }
        self.close_to_senders(state);
        let are_queued = state.park_neighbours(&self.extent, &mut self.parked);
        let is_late = held >= LONGEST_HOLD;
        if is_late && self.has_successor {
            let scope = self.scope(state).clone();
            state.owe_unfinished(&scope);
        }
        let mut behind = self.owed(state, u32::MAX);
        let abandoned = self.abandoned.clone().filter(|_| held >= PATIENCE).unwrap_or_default();
        behind.retain(|it| !abandoned.contains(&it.id()));
        let has_sent_all = self.has_sent_to_followed(state, held);
        let is_working = !behind.is_empty()
            || !has_sent_all
            || !are_queued
            || !is_late && self.awaits_calls(state, &abandoned);
        if self.have_all_sends_come(state, is_working) {
            if !self.has_successor || !self.has_starting_turn(state, &abandoned) {
                return self.cut(state);
            }
            self.scope(state).is_still = true;
        }
        // A list that is made as the time runs out still gets its round trip.
        let is_up = held >= if behind.is_empty() { LONGEST_HOLD + PATIENCE } else { LONGEST_HOLD };
        if self.has_waited_for_sends(now, held) {
            self.slow_down(state, &behind);
        }
        is_up && if self.abandoned.is_some() { self.cut(state) } else { self.enter(state, Step::CatchUp) }
    }

    /// Whether a call is running, has a reply yet to leave, or should start before the cut.
    fn awaits_calls(&mut self, state: &mut Whole<'_>, abandoned: &BTreeSet<Option<PeerId>>) -> bool {
        let (now, held) = (state.host.awake, state.host.awake - self.scope(state).since);
        let is_busy = self.is_busy(state, held, abandoned);
        // Waking a mailbox sorts all that it has set aside, so one that is working is seldom disturbed.
        if !is_busy || now >= self.next_waking {
            self.next_waking = now + MOMENT;
            if state.wake_unfinished(self.id, abandoned) {
                return true;
            }
        }
        is_busy || self.followed(state).any(|it| state.accounts.used(it, Resource::ReplyBytes) > 0)
    }

    /// Such a turn could not be ended, and might save too late.
    fn has_starting_turn(&self, state: &Whole<'_>, abandoned: &BTreeSet<Option<PeerId>>) -> bool {
        let mut starting = state
            .tables()
            .flat_map(Tables::stirred_tenants)
            .filter(|it| it.1.starting > 0)
            .filter_map(|it| it.1.peer.upgrade());
        starting.any(|it| self.extent.has(Some(it.id)) && !abandoned.contains(&Some(it.id)))
    }

    /// Its tenants whose references may follow.
    fn followed<'a>(&self, state: &'a Whole<'_>) -> impl Iterator<Item = PeerId> + use<'a> {
        let tenants = if self.has_successor { state.peers_of(&self.extent) } else { Vec::new() };
        let host = &state.host;
        tenants.into_iter().filter(|&it| host.live_peer(it).is_some_and(|it| it.has_followers.load(SeqCst)))
    }

    pub(super) fn has_errands(&self) -> bool {
        self.extent.tenure().map_or_else(|| self.vat.has_errands(), |tenure| tenure.has_errands())
    }

    pub(super) fn cut(&mut self, state: &mut Whole<'_>) -> bool {
        // Otherwise a stop has seen to that.
        if !self.vat.has_stopped_work() {
            let (scope, behind) = (self.scope(state).clone(), self.owed(state, u32::MAX));
            // Only a stop whose grace is over has any. Their holders could not tell what has become of those messages.
            behind.iter().flat_map(|it| &it.peer).for_each(|peer| peer.is_stranded.store(true, SeqCst));
            state.interrupt_unfinished(&scope);
            if self.extent.is_stop() {
                state.tables_mut().for_each(|it| it.count_unstarted_sends(&scope));
            }
        }
        match self.extent.tenure() {
            Some(tenure) => tenure.stop_work(),
            None => _ = self.vat.cut(),
        }
        self.enter(state, Step::Cut)
    }

    pub(super) fn commit(&mut self, state: &mut Whole<'_>) -> bool {
        let is_late = state.host.awake - self.scope(state).since >= LONGEST_COMMIT;
        // Each save has a time limit of its own.
        if self.has_errands() && !(is_late && self.extent.is_stop()) {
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
