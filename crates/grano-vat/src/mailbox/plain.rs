//! The usual turn: its peer keeps up, and nothing holds its message back.
//!
//! This only ever says yes. On any doubt the message stays where it is, and `queue` judges it.

use grano_proto::{Activity, PeerId, Permit, Verdict};
use grano_wire::Time;

use super::{Delivery, Mailbox, Source};
use crate::cap::object::{BACKLOGGED, BUSY, PAUSED, READ};
use crate::gate::Entered;
use crate::vat::State;

impl Mailbox {
    #[inline(always)]
    fn is_plain(&self) -> bool {
        self.aside.is_empty()
            && self.parked.is_empty()
            && self.sidings.is_empty()
            && !self.backlogs.has_work()
            && !(self.is_putting_back | self.is_sweep_due | self.wants_room)
    }

    #[cold]
    fn unpop(&mut self, delivery: Delivery) {
        self.queue_bytes += delivery.payload.cost();
        self.urgent += usize::from(delivery.is_urgent);
        self.queue.push_front(delivery);
    }
}

impl Delivery {
    /// Whether nothing on this node is against it. Its gates have been entered.
    #[inline(always)]
    fn is_unopposed(&self, now: Time) -> bool {
        let gates = self.target.gates();
        let has_plain_sender = match &self.source {
            Source::Remote(..) => true,
            Source::Local { slip, notice, responder, .. } => {
                slip.is_none()
                    && responder.commission().is_none_or(|it| it.mandate.verdict(now) == Verdict::Run)
                    && notice.is_none()
                    && self.target.as_held().and_then(|via| via.gap()).is_none()
            }
        };
        has_plain_sender
            && !self.object().owner().is_some_and(|host| host.has_outstayed(now))
            && !self.awaits_ledger(now)
            && gates.failure(now).is_none()
            && self.screen_deadline().is_ok()
    }
}

/// Another node's message is started on its link in the same step.
#[inline(always)]
fn ask_link(state: &mut State, delivery: &Delivery, now: Time, activity: Activity) -> Option<Permit> {
    match &delivery.source {
        Source::Remote(_, receipt) if delivery.lacks_room_to_run(state, receipt.peer) => None,
        Source::Remote(_, receipt)
            if delivery.may_start_from_afar(state, activity)
                && let Some(permit) = state.start_from_afar(receipt, now) =>
        {
            Some(permit)
        }
        Source::Remote(_, receipt) => state.start_if_clear(receipt, now, activity),
        Source::Local { .. } => Some(Permit::default()),
    }
}

/// Like [`Deliver::clear_next`](super::queue::Deliver::clear_next), but changes nothing unless the message may start.
/// `next` must be empty.
#[inline(always)]
pub(crate) fn clear_if_plain(
    state: &mut State,
    peer: PeerId,
    next: &mut Option<Delivery>,
) -> Option<(Entered, Permit)> {
    let (now, awake, is_draining) = (state.host.last_seen, state.host.awake, !state.host.drains.is_empty());
    let tenant = state.host.tenant(peer);
    let (activity, mailbox) = (tenant.activity(), &mut tenant.mailbox);
    let first = mailbox.queue.front().filter(|_| !is_draining && mailbox.is_plain())?;
    let is_last = mailbox.queue.len() == 1;
    if mailbox.patience.has_run_out(first.arrived, awake, mailbox.queue.len())
        || first.object().has(BUSY | PAUSED | READ | BACKLOGGED)
    {
        return None;
    }
    let entered = Entered::new(first.target.gates());
    if first.is_unopposed(now) {
        // An assignment would copy it twice, for the sake of dropping nothing.
        std::mem::forget(std::mem::replace(next, mailbox.pop_queue()));
        let delivery = next.as_ref()?;
        if let Some(permit) = ask_link(state, delivery, now, activity) {
            if is_last && state.host.tenant(peer).mailbox.queue.is_empty() {
                state.host.keep_spare(peer);
            }
            delivery.object().set(BUSY, true);
            return Some((entered, permit));
        }
        state.host.tenant(peer).mailbox.unpop(next.take()?);
    }
    crate::flat::run(move || drop(entered));
    None
}
