//! Looks at the messages that wait for a busy object, a slice each tick.
//!
//! One that will never run must give up its place and its room, since the method that it waits for may itself be
//! waiting for a message behind it.

use grano_proto::PeerId;
use grano_proto::effort::touch;
use grano_proto::rules::Rule;
use grano_wire::{Error, ObjectId, Time};

use crate::mailbox::queue::Deliver;
use crate::mailbox::{Delivery, Source};
use crate::vat::{State, Tables};

const BACKLOGS: usize = 32;
/// In all of those, besides the first of each.
const MESSAGES: usize = 128;

impl Tables {
    /// Call it every tick.
    pub(crate) fn schedule_sweeps(&mut self, peers: &[PeerId]) {
        for &peer in peers {
            let Some(tenant) = &mut self.tenants[peer.0 as usize] else { continue };
            tenant.mailbox.review_watched();
            let wants_room = tenant.mailbox.wants_room;
            if !tenant.mailbox.backlogs.stuck.is_empty() {
                tenant.mailbox.is_sweep_due = true;
                self.list(peer);
            }
            // Room comes in many ways, and no waiter may depend on each of them to say so.
            if wants_room {
                self.offer_room(peer);
            }
        }
    }
}

pub(crate) fn sweep(state: &mut State, peer: PeerId, now: Time) {
    let mailbox = &mut state.host.tenant(peer).mailbox;
    mailbox.is_sweep_due = false;
    let from = ObjectId(mailbox.sweep_from);
    let in_turn = mailbox.backlogs.stuck.range(from..).chain(mailbox.backlogs.stuck.range(..from));
    let objects: Vec<_> = in_turn.copied().take(BACKLOGS).collect();
    mailbox.sweep_from = objects.last().map_or(0, |last| last.0.wrapping_add(1));

    let count = MESSAGES / objects.len().max(1);
    let dead: usize = objects.into_iter().map(|object| refuse_dead(state, peer, object, count, now)).sum();
    if dead > 0 {
        // There may be many more.
        let mailbox = &mut state.host.tenant(peer).mailbox;
        mailbox.is_sweep_due = true;
        if mailbox.wants_room {
            state.host.offer_room(peer);
        }
    }
}

/// From the front if there are any, and otherwise from where the last sweep ended. Returns how many.
fn refuse_dead(state: &mut State, peer: PeerId, object: ObjectId, count: usize, now: Time) -> usize {
    let mut look = |is_at_front: bool| {
        touch(1);
        let (place, _, backlog) = state.host.tenant(peer).mailbox.backlogs.objects.get_full_mut(&object)?;
        backlog.swept %= backlog.messages.len();
        let index = if is_at_front { 0 } else { backlog.swept };
        let tenant = state.host.tenants[peer.0 as usize].as_ref()?;
        let fate = fate(state, &tenant.mailbox.backlogs.objects[place].messages[index], now);
        let backlogs = &mut state.host.tenant(peer).mailbox.backlogs;
        backlogs.objects[place].swept += usize::from(fate.is_none() && !is_at_front);
        let (error, delivery) = (fate?, backlogs.remove(place, index));
        state.refuse(peer, delivery, error);
        Some(())
    };
    match (0..count).map_while(|_| look(true)).count() {
        0 => (0..count).filter_map(|_| look(false)).count(),
        at_front => at_front,
    }
}

/// If a message will never run, what its caller has yet to be told.
fn fate(state: &State, delivery: &Delivery, now: Time) -> Option<Option<Error>> {
    match &delivery.source {
        Source::Remote(_, receipt) if let Some(fate) = state.fate(receipt, now) => return Some(fate),
        Source::Local { responder, .. }
            if let Some(error) =
                responder.control().and_then(|it| it.withdrawal(Some(state.host.env.instant()))) =>
        {
            return Some(Some(error));
        }
        Source::Local { notice: Some(notice), .. } if let Err(why) = notice.check(now) => {
            return Some(Some(why));
        }
        _ => {}
    }
    delivery.target.gates().visible_failure(now).filter(|_| Rule::GateAtDelivery.holds()).map(Some)
}
