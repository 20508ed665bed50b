//! The right of one caller's forwards to start. Her link shares it with the links and mailboxes that they have gone to.
//!
//! See `steps::mandates`.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_wire::{ErrorKind, PartyId, Time};
use parking_lot::Mutex;

use crate::ids::{LinkKey, SessionId};
use crate::receipt::Verdict;

/// A session, or one of the parties that its other node sends for.
pub(crate) type Principal = (SessionId, Option<PartyId>);

/// A link that forwards have gone out on, and its name for their caller.
pub(crate) type Place = (LinkKey, PartyId);

pub struct Mandate {
    /// The number tells it from her earlier ones.
    pub(crate) key: (Principal, u64),
    pub(crate) state: Mutex<State>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    #[default]
    Open,
    /// Somebody waits for her forwards to start, as when she or the facet is leaving in good order.
    Finishing,
    Withdrawn,
}

#[derive(Default)]
pub(crate) struct State {
    pub phase: Phase,
    /// No later than the end of her link's lease.
    pub until: Time,
    /// Her forwards that have yet to start or to leave this node, and those that have left and are unanswered.
    pub here: usize,
    pub away: BTreeMap<Place, Away>,
    /// How many of all those may stand for one-way messages.
    pub sends: usize,
    /// How many Flushed her node has been told, and how many of `sends` came before the last.
    flushes: u32,
    flushed_sends: usize,
    /// The refusals that she has yet to hear of, and those of them that a link has made as they were sent.
    pub unheard: usize,
    unsent: usize,
    /// Those of them that are overloads.
    overloads: usize,
    /// A host has waited too long for her to.
    pub is_deaf: bool,
}

#[derive(Default)]
pub(crate) struct Away {
    forwards: usize,
    /// Their host has said that each has started, or never will.
    pub is_settled: bool,
}

impl State {
    pub fn may_start_elsewhere(&self) -> bool {
        self.away.values().any(|it| !it.is_settled)
    }

    pub fn has_unstarted(&self) -> bool {
        self.here > 0 || self.may_start_elsewhere()
    }

    /// Returns whether any of her one-way messages may have yet to start at its target.
    pub fn note_flushed(&mut self) -> bool {
        (self.flushes, self.flushed_sends) = (self.flushes.wrapping_add(1), self.sends);
        if self.has_flushed_sends() {
            self.phase = self.phase.max(Phase::Finishing);
        }
        self.has_flushed_sends()
    }

    pub fn has_flushed_sends(&self) -> bool {
        self.flushed_sends > 0
    }

    /// A mandate that has been withdrawn runs out, so that a silent host is not waited for.
    pub fn extend(&mut self, until: Time) {
        if self.phase != Phase::Withdrawn {
            self.until = until;
        }
    }

    fn leave(&mut self, place: Option<Place>) {
        let Some(place) = place else { return self.here -= 1 };
        let away = self.away.get_mut(&place).expect("it was counted there");
        away.forwards -= 1;
        if away.forwards == 0 {
            self.away.remove(&place);
        }
    }
}

impl Mandate {
    pub(crate) fn new(key: (Principal, u64), phase: Phase) -> Arc<Mandate> {
        Arc::new(Mandate { key, state: Mutex::new(State { phase, ..State::default() }) })
    }

    pub(crate) fn advance(&self, phase: Phase) {
        let mut state = self.state.lock();
        state.phase = state.phase.max(phase);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.state.lock().phase == Phase::Withdrawn
    }

    pub fn has_unheard_refusal(&self) -> bool {
        self.state.lock().unheard > 0
    }

    /// Whether her calls behind one are refused too. Otherwise they wait.
    pub fn refuses_calls(&self) -> bool {
        self.state.lock().overloads > 0
    }

    /// Whether there is one that its target's node does not know of.
    pub fn has_unsent_refusal(&self) -> bool {
        self.state.lock().unsent > 0
    }

    /// Whether a forward may start on this node.
    pub fn verdict(&self, now: Time) -> Verdict {
        let state = self.state.lock();
        match state.phase {
            Phase::Withdrawn => Verdict::Drop,
            _ if state.unheard > 0 || now >= state.until => Verdict::Hold,
            _ => Verdict::Run,
        }
    }

    /// For a forward that can wait no longer. If it may not start, nor may any later one.
    pub fn admits(&self, now: Time) -> bool {
        let mut state = self.state.lock();
        if now >= state.until {
            state.phase = Phase::Withdrawn;
        }
        state.phase != Phase::Withdrawn
    }

    /// Counts a forward until the result is dropped.
    pub fn count(self: &Arc<Self>, is_send: bool) -> Unstarted {
        let mut state = self.state.lock();
        state.here += 1;
        state.sends += usize::from(is_send);
        Unstarted { mandate: self.clone(), place: None, is_send, flushes: state.flushes }
    }

    /// Holds her forwards back until the result is dropped.
    pub fn note_refusal(self: &Arc<Self>, kind: ErrorKind, is_unsent: bool) -> UnheardRefusal {
        let mut state = self.state.lock();
        let is_overload = kind == ErrorKind::Overloaded;
        state.overloads += usize::from(is_overload);
        state.unheard += 1;
        state.unsent += usize::from(is_unsent);
        UnheardRefusal { mandate: self.clone(), is_unsent, is_overload }
    }
}

/// A forward that may have yet to start.
pub struct Unstarted {
    pub(crate) mandate: Arc<Mandate>,
    place: Option<Place>,
    is_send: bool,
    flushes: u32,
}

impl Unstarted {
    pub fn mandate(&self) -> &Arc<Mandate> {
        &self.mandate
    }

    /// It has not left after all, or has been declined.
    pub fn bring_back(&mut self) {
        self.move_to(None);
    }

    pub(crate) fn move_to(&mut self, place: Option<Place>) {
        let mut state = self.mandate.state.lock();
        state.leave(std::mem::replace(&mut self.place, place));
        let Some(place) = place else { return state.here += 1 };
        let away = state.away.entry(place).or_default();
        *away = Away { forwards: away.forwards + 1, is_settled: false };
    }
}

impl Drop for Unstarted {
    fn drop(&mut self) {
        let mut state = self.mandate.state.lock();
        state.leave(self.place);
        state.sends -= usize::from(self.is_send);
        state.flushed_sends -= usize::from(self.is_send && self.flushes != state.flushes);
    }
}

pub struct UnheardRefusal {
    mandate: Arc<Mandate>,
    is_unsent: bool,
    is_overload: bool,
}

impl Drop for UnheardRefusal {
    fn drop(&mut self) {
        let mut state = self.mandate.state.lock();
        state.unheard -= 1;
        state.overloads -= usize::from(self.is_overload);
        state.unsent -= usize::from(self.is_unsent);
    }
}
