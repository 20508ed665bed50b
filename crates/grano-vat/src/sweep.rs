//! Looks at the messages that wait for a busy object, a slice each tick.
//!
//! One that will never run must give up its place and its room, since the method that it waits for may itself be
//! waiting for a message behind it. And callers must hear of a jam before their calls are shed.

use std::collections::VecDeque;

use grano_proto::effort::touch;
use grano_proto::rules::Rule;
use grano_proto::{JAM_DEPTH, PeerId};
use grano_wire::{Error, ObjectId, Time};

use crate::mailbox::{Deliver, is_slow};
use crate::model::{Backlog, Delivery, Source, State, Tables};
use crate::object::BACKLOGGED;

const BACKLOGS: usize = 32;
/// In all of those, besides the first of each.
const MESSAGES: usize = 128;

impl Tables {
    /// Call it every tick.
    pub(crate) fn schedule_sweeps(&mut self) {
        for peer in (0..self.tenants.len() as u32).map(PeerId) {
            let Some(tenant) = &mut self.tenants[peer.0 as usize] else { continue };
            if !tenant.mailbox.backlogs.is_empty() || tenant.mailbox.queue.len() > JAM_DEPTH {
                tenant.mailbox.is_sweep_due = true;
                self.list(peer);
            }
        }
    }
}

pub(crate) fn sweep(state: &mut State, peer: PeerId, now: Time) {
    let mailbox = &mut state.host.tenant(peer).mailbox;
    mailbox.is_sweep_due = false;
    let from = ObjectId(mailbox.sweep_from);
    let in_turn = mailbox.backlogs.range(from..).chain(mailbox.backlogs.range(..from));
    let objects: Vec<_> = in_turn.map(|(&object, _)| object).take(BACKLOGS).collect();
    mailbox.sweep_from = objects.last().map_or(0, |last| last.0.wrapping_add(1));

    let queue = std::mem::take(&mut mailbox.queue);
    warn_callers(state, &queue, JAM_DEPTH);
    state.host.tenant(peer).mailbox.queue = queue;
    let (count, mut dead) = (MESSAGES / objects.len().max(1), Vec::new());
    for object in objects {
        let mut backlog = state.host.tenant(peer).mailbox.backlogs.remove(&object).expect("just listed");
        let (flagged, before) = (backlog.messages[0].object().clone(), dead.len());
        take_dead(state, &mut backlog, count, now, &mut dead);
        if !backlog.was_paused {
            warn_callers(state, &backlog.messages, count);
        }
        let mailbox = &mut state.host.tenant(peer).mailbox;
        if !backlog.messages.is_empty() {
            mailbox.backlogs.insert(object, backlog);
        } else {
            flagged.set(BACKLOGGED, false);
            if backlog.is_listed {
                mailbox.resumed.retain(|&other| other != object);
            }
        }
        if dead.len() > before {
            mailbox.list(object);
            // There may be many more.
            mailbox.is_sweep_due = true;
        }
    }
    if !dead.is_empty() && state.host.tenant(peer).mailbox.wants_room {
        state.host.offer_room(peer);
    }
    for (delivery, error) in dead {
        state.refuse(peer, delivery, error);
    }
}

/// From the front if there are any, and otherwise from where the last sweep ended.
fn take_dead(
    state: &State,
    backlog: &mut Backlog,
    count: usize,
    now: Time,
    dead: &mut Vec<(Delivery, Option<Error>)>,
) {
    let mut take = |backlog: &mut Backlog, place: usize| {
        touch(1);
        let Some(error) = backlog.messages.get(place).and_then(|it| fate(state, it, now)) else {
            return false;
        };
        let delivery = backlog.messages.remove(place).expect("just seen");
        backlog.bytes -= delivery.payload.cost();
        dead.push((delivery, error));
        true
    };
    if (0..count).take_while(|_| take(backlog, 0)).count() > 0 {
        return;
    }
    for _ in 0..count.min(backlog.messages.len()) {
        backlog.swept %= backlog.messages.len();
        backlog.swept += usize::from(!take(backlog, backlog.swept));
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
        _ => {}
    }
    delivery.target.gates().visible_failure(now).filter(|_| Rule::GateAtDelivery.holds()).map(Some)
}

/// Tells the senders of the latest calls in a queue to hold off, if it is halfway to being jammed.
fn warn_callers(state: &mut State, queue: &VecDeque<Delivery>, count: usize) {
    let (awake, limit) = (state.host.awake, state.host.queue_delay);
    if is_slow(queue, awake, limit / 2) {
        for delivery in queue.iter().rev().take(count) {
            if let Source::Remote(_, receipt) = &delivery.source
                && receipt.is_call
            {
                state.warn_behind(receipt);
            }
        }
    }
}
