//! Passing a Shut on to the nodes that hold a leaving peer's gates. Its cut ends the references behind those too.
//!
//! A holder shuts the lane of each export that is behind such a gate. Their senders' other references go on working.
//!
//! Being shut travels wherever the gate does: in an export's descriptor, in a crossing that names it, in a
//! certificate for either, and with a loan. So nothing behind it is born open, and `recounting` waits for what was.

use std::task::Poll;
use std::time::Duration;

use grano_wire::{ExportId, Frame, ObjectId, PublicKey, Time};

use crate::gatekeeper::Change;
use crate::host::Host;
use crate::ids::{HoldId, Lane, LinkId, SessionId};
use crate::link::shutters::{AskingHolder, FacetLane, GatedLane};
use crate::link::state::Link;
use crate::steps::shutting_lanes::MOST_HOPS;

/// Such a lane goes back through as many facets as a session does.
pub(crate) const GATE_HOPS: u8 = MOST_HOPS + 1;
/// How long a lane also waits for the messages on its session's answers. There may be no end to those.
const FOR_ANSWERS: Duration = Duration::from_secs(5);
/// How many of the link's exports one step looks at.
const STEP: u32 = 64;

/// A node at which one-way messages may have yet to start through a gate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AwaitedHolder {
    pub node: PublicKey,
    /// The local peer whose gate that is, if it is known.
    pub sharer: Option<PublicKey>,
}

impl FacetLane {
    pub(crate) fn gated(session: SessionId, object: ObjectId, export: ExportId) -> FacetLane {
        FacetLane { session, object, hops: GATE_HOPS, only: Some(export) }
    }
}

/// Whoever passes an import on through a gate, which may be her own or a held one.
impl<H: Host> Link<H> {
    #[inline]
    pub(crate) fn gains_shut_gate(&self, change: Option<&Change<H::Gate>>) -> bool {
        matches!(change, Some(Change::Out(it)) if it.gates.iter().any(|(_, gate)| self.host.is_gate_shut(gate)))
    }
}

/// The maker.
impl<H: Host> Link<H> {
    /// Shuts the loans whose gates are shut, and opens the others. Returns those of `is_meant` that are awaited.
    pub(crate) fn shut_loans(
        &mut self,
        is_meant: &impl Fn(&H::Gate) -> bool,
        anew: bool,
    ) -> Vec<AwaitedHolder> {
        if !self.is_open() || self.gates.loans.rows.is_empty() && self.shutters.asking_holders.is_empty() {
            return Vec::new();
        }
        let loans = Vec::from_iter(self.gates.loans.rows.iter().map(|(&hold, (loan, _))| {
            let gate = H::lent(loan);
            (hold, self.host.is_gate_shut(gate), is_meant(gate), H::sharer(gate))
        }));
        let (mut earlier, mut awaited) = (std::mem::take(&mut self.shutters.asking_holders), Vec::new());
        for (hold, is_shut, is_meant, sharer) in loans {
            let mut asking = earlier.remove(&hold);
            if is_shut != asking.is_some() || anew && is_shut && is_meant {
                let number = self.take_number();
                self.tell(&Frame::ShutGate { hold, number, is_shut });
                // There may be no end to later loans.
                asking = is_shut.then_some(AskingHolder { number, is_done: !anew });
            }
            let Some(asking) = asking else { continue };
            awaited
                .extend((is_meant && !asking.is_done).then_some(AwaitedHolder { node: self.remote, sharer }));
            self.shutters.asking_holders.insert(hold, asking);
        }
        awaited
    }

    /// Ahead of an Open. Returns whether that must follow a ShutGate.
    pub(crate) fn shut_new_loan(&mut self, hold: u64) -> bool {
        let is_shut = self.host.is_gate_shut(H::lent(&self.gates.loans.rows[&hold].0));
        if is_shut && !self.shutters.asking_holders.contains_key(&hold) {
            let number = self.take_number();
            self.tell(&Frame::ShutGate { hold, number, is_shut });
            self.shutters.asking_holders.insert(hold, AskingHolder { number, is_done: true });
        }
        is_shut
    }

    pub(crate) fn on_gate_sent(&mut self, hold: u64, number: u64, is_done: bool) {
        if let Some(asking) = self.shutters.asking_holders.get_mut(&hold).filter(|it| it.number == number) {
            asking.is_done = is_done;
        }
    }
}

/// The holder.
impl<H: Host> Link<H> {
    pub(crate) fn on_shut_gate(&mut self, hold: u64, number: Option<u64>) {
        if let Some(row) = self.gates.holds.rows.get(&hold) {
            self.host.shut_gate(&row.gate, HoldId(self.id, hold), number);
        }
    }

    /// Looks at some of the exports. Returns where to go on.
    pub(crate) fn shut_gated_lanes(&mut self, from: u32) -> Option<u32> {
        let (rows, next) = self.exports.scan(from, STEP);
        for export in rows.map(|(export, _)| export).collect::<Vec<_>>() {
            if let Some((lane, _)) = self.exported_object(export).filter(|it| H::is_behind_shut_gate(&it.1)) {
                self.shut_gated_lane(export, lane, true);
            }
        }
        next
    }

    #[cold]
    pub(crate) fn shut_gated_lane(
        &mut self,
        export: ExportId,
        Lane { session: s, object }: Lane,
        was_open: bool,
    ) {
        if self.is_open() && !self.shutters.gated_lanes.contains_key(&export) {
            let lane = FacetLane::gated(self.sessions.id(s), object, export);
            let answers_until = self.host.now() + FOR_ANSWERS;
            self.shutters.gated_lanes.insert(export, GatedLane { lane, is_awaited: was_open, answers_until });
            self.shut_lane(lane);
        }
    }

    /// Behind the answer to an open certificate. Its recipient has accepted messages until then.
    #[cold]
    pub(crate) fn await_recipient(&mut self, export: ExportId) {
        if let Some(it) = self.shutters.gated_lanes.get_mut(&export) {
            let lane = it.lane;
            it.is_awaited = true;
            self.ask_lane_again(lane);
        }
    }

    /// A maker's own work cannot be refused, so the lanes from its node may have more. Messages on answers no longer
    /// count, since those may be waiting for a call that it holds.
    pub(crate) fn await_gated_lanes_again(&mut self, makers: &impl Fn(&H::Cap) -> Vec<LinkId>) {
        for export in self.shutters.gated_lanes.keys().copied().collect::<Vec<_>>() {
            let makers = self.exported_object(export).map(|(_, target)| makers(&target)).unwrap_or_default();
            let Some(it) = self.shutters.gated_lanes.get_mut(&export).filter(|_| !makers.is_empty()) else {
                continue;
            };
            let lane = it.lane;
            (it.is_awaited, it.answers_until) = (true, Time(0));
            if makers.contains(&self.id) && self.is_open() {
                self.ask_lane_again(lane);
            }
        }
    }

    /// Opens those whose gates have opened or closed, and shows each that is awaited. Returns whether any is left.
    pub(crate) fn review_gated_lanes(&mut self, now: Time, awaits: &mut impl FnMut(&H::Cap)) -> bool {
        let mut lanes = std::mem::take(&mut self.shutters.gated_lanes);
        let is_over = |&export: &ExportId, it: &mut GatedLane| {
            let is_over = !self.is_open() || self.review_gated_lane(export, it, now, awaits).is_ready();
            if is_over && self.is_open() {
                self.open_lane(it.lane);
            }
            is_over
        };
        lanes.extract_if(.., is_over).for_each(drop);
        self.shutters.gated_lanes = lanes;
        !self.shutters.gated_lanes.is_empty()
    }

    fn review_gated_lane(
        &mut self,
        export: ExportId,
        it: &mut GatedLane,
        now: Time,
        awaits: &mut impl FnMut(&H::Cap),
    ) -> Poll<()> {
        let Some((Lane { session: s, object }, target)) = self.exported_object(export) else {
            return Poll::Ready(());
        };
        if !self.sessions[s].is_live() {
            return Poll::Ready(());
        }
        // A sender that was opened any sooner would accept a message for a dead reference.
        if let Some(why) = std::task::ready!(H::gate_failure(&target, now)) {
            self.say_gone(Lane { session: s, object }, export, &why);
            return Poll::Ready(());
        } else if !H::is_behind_shut_gate(&target) {
            return Poll::Ready(());
        }
        it.is_awaited &=
            self.awaits_lane(it.lane) || self.sessions[s].piped_sends > 0 && now < it.answers_until;
        if it.is_awaited {
            awaits(&target);
        }
        Poll::Pending
    }
}
