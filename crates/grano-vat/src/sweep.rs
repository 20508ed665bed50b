//! Takes out the waiting messages that can never start, so that they hold up no others and use no credit.
//!
//! A call may be cancelled, late, revoked or cut off, by any node and with no word to its queue. So each tick
//! looks, in slices. The check at delivery does not depend on this.

use std::collections::VecDeque;

use grano_proto::effort::touch;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, Time};

use crate::mailbox::Deliver;
use crate::model::{Delivery, QueueId, Source, State, Vat};
use crate::queue::SLICE;

/// With more messages than this many slices hold, a look at all of them takes several ticks.
const SLICES_PER_TICK: usize = 32;
/// How many messages of one queue are looked at together.
const VISIT: usize = 32;
/// So many unused queues are passed for the price of one message.
const UNUSED_PER_MESSAGE: usize = 8;

type Messages = VecDeque<Box<Delivery>>;

impl Vat {
    pub(crate) fn sweep(&self) {
        let mut lap = Lap { left: None, has_more: false };
        for _ in 0..SLICES_PER_TICK {
            let mut state = self.lock();
            if state.host.queues.tidy() || !lap.slice(&mut state, self.now()) {
                return;
            }
        }
    }
}

/// One visit to each queue, which looks at a part of it. So a long queue does not delay the look at others.
struct Lap {
    /// The queues that it has yet to visit.
    left: Option<usize>,
    /// Some queue has messages that have not been looked at.
    has_more: bool,
}

impl Lap {
    /// Returns whether there is more to look at.
    fn slice(&mut self, state: &mut State, now: Time) -> bool {
        let mut budget = SLICE * UNUSED_PER_MESSAGE;
        while budget > 0 {
            let queues = &mut state.host.queues;
            let left = self.left.get_or_insert(queues.rows.len());
            if *left == 0 {
                if !std::mem::take(&mut self.has_more) {
                    return false;
                }
                *left = queues.rows.len();
            }
            *left -= 1;
            queues.swept = (queues.swept + 1) % queues.rows.len();
            let id = QueueId(queues.swept as u32);
            let (looked_at, has_more) = sweep_queue(state, id, now);
            self.has_more |= has_more;
            budget = budget.saturating_sub(1 + looked_at * UNUSED_PER_MESSAGE);
        }
        true
    }
}

/// Returns how many messages it looked at, and whether more lie beyond them.
fn sweep_queue(state: &mut State, id: QueueId, now: Time) -> (usize, bool) {
    let queue = &state.host.queues[id];
    let Some(peer) = queue.peer else { return (0, false) };
    let (from, no_aside) = (queue.swept, VecDeque::new());
    let lists = [&queue.messages, queue.aside.as_ref().map_or(&no_aside, |aside| &aside.messages)];
    let rest = lists.map(|messages| messages.len().saturating_sub(from));
    let [waiting, set_aside] = lists.map(|messages| find_withdrawn(state, messages, from, now));
    let (looked_at, has_more) =
        (rest.iter().map(|&rest| rest.min(VISIT)).sum(), rest.iter().any(|&rest| rest > VISIT));

    let mut mail = state.host.mail(peer);
    let queue = &mut mail.queues[id];
    queue.swept =
        if has_more { (from + VISIT).saturating_sub(waiting.len().max(set_aside.len())) } else { 0 };
    let waiting = take(&mut queue.messages, waiting);
    let set_aside =
        queue.aside.as_mut().map(|aside| take(&mut aside.messages, set_aside)).unwrap_or_default();
    if let Some((any, _)) = waiting.first().or(set_aside.first()) {
        mark("a withdrawn message gave up its place");
        waiting.iter().for_each(|(delivery, _)| mail.uncount(id, delivery));
        mail.mailbox.aside_len -= set_aside.len();
        mail.forget_empty_aside(id);
        mail.list(id);
        mail.close_if_idle(id, any.object());
        if !set_aside.is_empty() {
            mail.mailbox.put_back();
        }
        state.host.offer_room(peer);
        state.host.list(peer);
    }
    for (delivery, error) in waiting.into_iter().chain(set_aside) {
        state.refuse(peer, *delivery, Some(error));
    }
    (looked_at, has_more)
}

/// The places of those in one visit that can never start. The first of all counts too, as it may keep readers out.
fn find_withdrawn(state: &State, messages: &Messages, from: usize, now: Time) -> Vec<(usize, Error)> {
    let places = (0..from.min(1)).chain(from..from + VISIT).take_while(|&place| place < messages.len());
    places.filter_map(|place| Some((place, withdrawal(state, &messages[place], now)?))).collect()
}

fn withdrawal(state: &State, delivery: &Delivery, now: Time) -> Option<Error> {
    touch(1);
    let by_sender = match &delivery.source {
        Source::Remote(_, receipt) => state.withdrawal(receipt, now),
        // A call's lock is taken before the vat's, so this must not wait for it.
        Source::Local { responder, .. } => responder
            .control()
            .and_then(|control| control.withdrawal(&*control.state.try_lock()?, state.host.env.instant())),
    };
    by_sender
        .or_else(|| delivery.target.gates().visible_failure(now).filter(|_| Rule::GateAtDelivery.holds()))
}

/// Takes out the messages at these places, and keeps the others in their order.
fn take(messages: &mut Messages, places: Vec<(usize, Error)>) -> Vec<(Box<Delivery>, Error)> {
    let take = |(taken, (place, error))| (messages.remove(place - taken).expect("it was just found"), error);
    places.into_iter().enumerate().map(take).collect()
}
