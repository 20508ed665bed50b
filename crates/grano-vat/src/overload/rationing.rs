//! Reads every waiting sender's [meter](crate::overload::meter) each tick, and gives out the rations.

use std::collections::BTreeMap;
use std::time::Duration;

use grano_proto::{Allowance, Claim, Duty, PeerId, Reason, Room, SessionId, Swell};
use grano_wire::{ObjectId, Ration, Result, Time, Unsent};

use crate::mailbox::{Backlogs, Delivery, Line, Sender, Source};
use crate::overload::fullness::{Fullness, Reading};
use crate::overload::meter::{Crowd, Meter, Word};
use crate::vat::{State, Tables, Vat};

/// What a tick has found at all the peers so far.
#[derive(Default)]
pub(crate) struct Review {
    pub node: Reading,
    words: BTreeMap<(SessionId, Option<ObjectId>), Option<Ration>>,
    /// How many messages each sender on this node has waiting at each peer, and whether she is found to overload it.
    local: BTreeMap<(PeerId, Option<PeerId>), (usize, bool)>,
}

/// The totals of this node's own senders, in the same order.
#[derive(Default)]
pub(crate) struct Swells(BTreeMap<(PeerId, Option<PeerId>), Swell>);

impl Review {
    /// Adds another worker's, apart from its count of starts.
    pub fn add(&mut self, Review { node, words, local }: Review) {
        for (parties, (waiting, is_firm)) in local {
            let sum = self.local.entry(parties).or_default();
            *sum = (sum.0 + waiting, sum.1 || is_firm);
        }
        self.node.backlog += node.backlog;
        self.node.flood += node.flood;
        self.node.has_moved |= node.has_moved;
        self.node.is_firm |= node.is_firm;
        words.into_iter().for_each(|((session, object), ration)| self.tell(session, object, ration));
    }

    /// A sender whose messages wait at several workers gets the sum of their rations.
    fn tell(&mut self, session: SessionId, object: Option<ObjectId>, ration: Option<Ration>) {
        let word = self.words.entry((session, object)).or_default();
        if let Some(Ration { messages, shares, is_firm }) = ration {
            let sum = word.get_or_insert_default();
            sum.messages = sum.messages.saturating_add(messages);
            sum.shares = sum.shares.saturating_add(shares);
            sum.is_firm |= is_firm;
        }
    }
}

/// One worker's part of a tick.
pub(crate) fn review(vat: &Vat, tables: &mut Tables, peers: &[PeerId]) -> Review {
    let (fullness, mut review) = (vat.fullness.lock().clone(), Review::default());
    let queue_delay = vat.config.quotas.queue_delay;
    review.node.started = tables.started;
    for &peer in peers {
        let tenant = &mut tables.tenants[peer.0 as usize];
        if let Some(tenant) = tenant.as_mut().filter(|it| !it.mailbox.backlogs.lines.is_empty()) {
            // The ledger sizes its own messages, and must never be refused.
            let queue_delay = if tables.own_peer == Some(peer) { Duration::MAX } else { queue_delay };
            let has_grown =
                |sender| vat.swells.lock().0.get(&(peer, sender)).is_some_and(|it| it.has_grown(queue_delay));
            tenant.mailbox.backlogs.review(
                (peer, has_grown),
                tables.awake,
                queue_delay,
                &fullness,
                &mut review,
            );
        }
    }
    review
}

/// Ends a tick, with the sum of all the workers' parts.
pub(crate) fn conclude(vat: &Vat, state: &mut State, mut review: Review) {
    let mut fullness = vat.fullness.lock();
    review.node.add_demand(state.take_demand());
    fullness.note(&review.node, state.host.last_seen, vat.config.quotas.queue_delay);
    state.set_full(fullness.is_full());
    drop(fullness);
    vat.swells.lock().note(&review, state.host.last_seen, vat.config.quotas.queue_delay);
    for ((session, object), ration) in review.words {
        state.give_ration(session, object, ration);
    }
}

impl Swells {
    fn note(&mut self, review: &Review, now: Time, queue_delay: Duration) {
        for (&parties, &(waiting, is_firm)) in &review.local {
            let swell = self.0.entry(parties).or_default();
            swell.note(waiting, now);
            if is_firm {
                swell.confirms_overload(queue_delay, now);
            }
        }
        if !review.local.is_empty() {
            self.0.retain(|_, swell| !swell.is_forgotten(now));
        }
    }
}

impl Line {
    /// Each with the object that it is for, if any: as the sender knows it, and as its host does.
    fn meters(&mut self) -> impl Iterator<Item = (Option<(ObjectId, ObjectId)>, &mut Meter)> {
        let at_objects =
            self.at_objects.iter_mut().map(|(&name, (object, meter))| (Some((name, *object)), meter));
        at_objects.chain([(None, &mut self.meter)])
    }
}

impl Backlogs {
    /// `has_grown` says that of the total of a sender on this node.
    fn review(
        &mut self,
        (peer, has_grown): (PeerId, impl Fn(Option<PeerId>) -> bool),
        now: Duration,
        queue_delay: Duration,
        node: &Fullness,
        review: &mut Review,
    ) {
        let mut crowds = BTreeMap::from([(None, Crowd::at_peer(node))]);
        for (names, meter) in self.lines.values_mut().flat_map(Line::meters) {
            let object = names.map(|(_, object)| object);
            let backlog = || object.and_then(|object| self.objects.get(&object));
            let new = || Crowd::at_object(backlog().is_some_and(|it| it.was_paused));
            crowds.entry(object).or_insert_with(new).count(meter);
        }
        review.node.backlog += crowds[&None].backlog;
        review.node.flood += crowds[&None].flood;
        review.node.has_moved |= crowds[&None].has_moved;

        self.lines.retain(|sender, line| {
            let shares = line.head_starts;
            for (names, meter) in line.meters() {
                let (name, object) = names.unzip();
                if let &Sender::Local(sender) = sender {
                    review.local.entry((peer, sender)).or_default().0 += meter.backlog() as usize;
                }
                let mut ration = match meter.review(&crowds[&object], shares, now, queue_delay) {
                    Word::Nothing => continue,
                    Word::Ration(ration) => Some(ration),
                    Word::CaughtUp => None,
                };
                if let (&Sender::Local(sender), Some(ration)) = (sender, &mut ration) {
                    review.local.entry((peer, sender)).or_default().1 |= ration.is_firm;
                    ration.is_firm = ration.is_firm && has_grown(sender);
                }
                match (sender, &mut meter.allowance, ration) {
                    (Sender::Remote(session), ..) => review.tell(*session, name, ration),
                    (_, Some(allowance), Some(ration)) => allowance.renew(ration),
                    (_, allowance, _) => *allowance = ration.map(Allowance::new),
                }
            }
            review.node.is_firm |= line.meter.is_firm();
            line.at_objects.retain(|_, (_, meter)| !meter.is_unused());
            !(line.objects.is_empty() && line.at_objects.is_empty() && line.meter.is_unused())
        });
        if self.lines.is_empty() {
            // Gives back what a burst took.
            *self = Backlogs::default();
        }
    }

    pub fn note_unsent(&mut self, session: SessionId, object: Option<ObjectId>, unsent: Unsent) {
        let Some(line) = self.lines.get_mut(&Sender::Remote(session)) else { return };
        let meter =
            object.map_or(Some(&mut line.meter), |it| line.at_objects.get_mut(&it).map(|it| &mut it.1));
        meter.into_iter().for_each(|meter| meter.note_unsent(unsent));
    }

    /// What a sender on this node draws on for a message to this object.
    #[inline]
    pub fn allowance(&mut self, sender: Option<PeerId>, object: ObjectId) -> Option<&mut Allowance> {
        let Line { meter, at_objects, .. } = self.lines.get_mut(&Sender::Local(sender))?;
        at_objects.get_mut(&object).and_then(|it| it.1.allowance.as_mut()).or(meter.allowance.as_mut())
    }

    /// Counts a message from this node against its ration, or fails. Such a sender is trusted with one-way messages.
    #[inline]
    pub fn take_ration(&mut self, delivery: &Delivery) -> Result<()> {
        let (Source::Local { sender, duty, responder, .. }, false) =
            (&delivery.source, self.lines.is_empty())
        else {
            return Ok(());
        };
        let object = delivery.object().id();
        let taken =
            self.allowance(*sender, object).map_or(Ok(()), |it| it.take(object, || delivery.is_urgent));
        if duty.may_pass_ration(responder.promise().is_some()) {
            return Ok(());
        }
        Duty::accepted(duty.stake).check(Reason::Ration, || taken)
    }

    /// Whether such a sender's next message to this object is within its ration. If so, it keeps its place there.
    pub fn promise_ration(&mut self, sender: Option<PeerId>, object: ObjectId, claim: &mut Claim) -> Room {
        self.allowance(sender, object).map_or(Room::Promised, |allowance| allowance.promise(object, claim))
    }
}
