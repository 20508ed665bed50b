//! Which of other nodes' calls still start once a drain has begun to hold them.
//!
//! A message from this node may be on a reference that another node gave it, and must not overtake that giver's. It
//! could have got that before the cut, so it lets in all that had come by then. A later one is let in only if the
//! object has been given to this node since. The arguments of a call that is held have not, so held calls never let in
//! newer ones, and the work comes to an end.
//!
//! It does not if each call fetches the object from its own caller. So at a tenant that stays behind, a call is
//! [refused](Intake::Shed) instead of being let in.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::PeerId;
use grano_wire::{Error, ObjectId};

use super::intake::Intake;
use crate::cap::Cap;
use crate::mailbox::{Delivery, Mailbox, Source};
use crate::owed::Scope;
use crate::vat::Tables;
use crate::workers::{Mail, Whole};

impl Mailbox {
    /// The number of the last held message that this one must follow. With no cut on record, it follows them all.
    fn last_followed(&self, follower: &Delivery) -> u64 {
        let cut = self.cuts.get(&follower.object().id());
        cut.filter(|_| matches!(follower.source, Source::Local { .. })).copied().unwrap_or(u64::MAX)
    }

    /// For a message from another node that is being held.
    pub fn hold_for_stop(&mut self, held: &Delivery) {
        // Two that came at once, at different workers, may be queued against the order of their numbers.
        let first = self.first_held.entry(held.object().id()).or_insert(held.number);
        *first = held.number.min(*first);
    }

    /// Whether a message that may start has to let held ones go first.
    #[inline]
    pub fn must_follow(&self, follower: &Delivery) -> bool {
        !self.first_held.is_empty()
            && !follower.is_followed
            && self
                .first_held
                .get(&follower.object().id())
                .is_some_and(|&it| it <= self.last_followed(follower))
    }

    /// Whether this is a one-way message from another node behind held calls, which would hold up their lane.
    #[inline]
    pub fn is_owed_behind_held(&self, delivery: &Delivery) -> bool {
        !self.aside.is_empty()
            && delivery.token.is_some()
            && matches!(delivery.source, Source::Remote(..))
            && self.must_follow(delivery)
    }

    /// Puts it back, behind all that were set aside for its object.
    #[cold]
    pub fn follow_stopped(&mut self, follower: Delivery) {
        let (object, last) = (follower.object().id(), self.last_followed(&follower));
        self.first_held.remove(&object);
        self.aside_lanes.retain(|&(_, it)| it != object);
        self.hold_parked_lanes();
        let (ahead, others): (VecDeque<_>, _) =
            self.aside.drain(..).partition(|it| it.has_object_of(&follower));
        self.aside = others;
        let ahead =
            ahead.into_iter().map(|it| Delivery { is_followed: it.is_followed || it.number <= last, ..it });
        for delivery in ahead.chain([follower]).rev() {
            self.backlogs.push_front(delivery);
        }
    }

    /// This node has got the object, behind the messages up to that number.
    pub fn note_given(&mut self, object: ObjectId, number: u64) {
        self.cuts.entry(object).and_modify(|last| *last = number.max(*last));
    }
}

impl Tables {
    /// Has every message that was set aside looked at again.
    fn wake_held(&mut self) {
        let tenants = (0..).map(PeerId).zip(&self.tenants);
        let holding = tenants.filter(|(_, it)| {
            it.as_ref().is_some_and(|it| !it.mailbox.aside.is_empty() || !it.mailbox.sidings.is_empty())
        });
        self.sleepers.extend(holding.map(|(id, _)| id));
    }

    /// At a stop's cut. Their senders would otherwise hear of the break before the mailbox had been swept.
    pub(crate) fn count_unstarted_sends(&mut self, scope: &Scope) {
        let why = Error::not_delivered("this node has shut down");
        let leaving = (0..).map(PeerId).zip(&mut self.tenants).filter(|(id, _)| scope.extent.has(Some(*id)));
        for mailbox in
            leaving.filter_map(|(_, it)| Some(&mut it.as_mut()?.mailbox)).filter(|it| it.from_here > 0)
        {
            mailbox.for_each_mut(|message| {
                if let Source::Local { responder, .. } = &mut message.source {
                    responder.take_counted().into_iter().for_each(|it| it.lose(&why));
                }
            });
        }
    }

    /// A number that is higher than any worker has given so far.
    #[inline]
    pub(crate) fn number_in_drain(&self) -> Option<u64> {
        (!self.drains.is_empty()).then(|| self.common.posted.fetch_add(1, Relaxed) + 1)
    }

    /// The number of a message that is about to be queued, unless the worker that read it has given it one.
    #[inline(always)]
    pub(crate) fn number(&mut self, peer: PeerId, delivery: &Delivery) -> u64 {
        let given = Some(delivery.number).filter(|&it| it > 0).or_else(|| self.number_in_drain());
        let (number, intake) = (given.unwrap_or(self.posted + 1), self.intake(&delivery.target));
        let mailbox = &mut self.tenant(peer).mailbox;
        if !mailbox.cuts.is_empty() && mailbox.is_empty() {
            mailbox.cuts.clear();
        }
        if matches!(delivery.source, Source::Remote(..)) && intake != Intake::Open {
            mailbox.cuts.entry(delivery.object().id()).or_insert(number - 1);
        }
        self.posted = self.posted.max(number);
        number
    }

    /// A message from another node is starting, which gives this node its arguments.
    #[inline]
    pub(crate) fn note_arguments(&mut self, started: &Delivery) {
        if self.drains.is_empty() {
            return;
        }
        for (object, host) in
            started.payload.caps.iter().filter(|cap| cap.own_promise().is_none()).filter_map(Cap::hosted)
        {
            self.tell_holder(
                object.id(),
                host.id,
                Mail::Given { object: object.id(), number: started.number },
            );
        }
    }
}

impl Whole<'_> {
    /// For a hold that is over. A tenant that another holds keeps its cuts, or that one would have to finish all it has left.
    pub(crate) fn end_cuts(&mut self) {
        let with_cuts = |tables: &Tables| {
            let tenants = (0..).map(PeerId).zip(&tables.tenants);
            Vec::from_iter(
                tenants
                    .filter(|(_, it)| it.as_ref().is_some_and(|it| !it.mailbox.cuts.is_empty()))
                    .map(|it| it.0),
            )
        };
        // Only the first worker knows the drains' present steps.
        let mut freed = Vec::from_iter(self.tables().flat_map(with_cuts));
        freed.retain(|&it| !self.host.holds(it));
        for tables in self.tables_mut() {
            for peer in &freed {
                tables
                    .tenants
                    .get_mut(peer.0 as usize)
                    .into_iter()
                    .flatten()
                    .for_each(|it| it.mailbox.cuts.clear());
            }
            tables.wake_held();
        }
    }
}
