//! What a host must finish before its objects' references may follow it.
//!
//! Alice writes to an object, and hands it to Bob. If both their messages were left for the next home, his could get
//! there first. So a hold finishes all that had come before it, and honours no certificate whose giver has messages
//! left. If a call among those has not started by the cut, it is interrupted. A one-way message puts the cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::rules::Rule;
use grano_proto::{PeerId, interrupted};
use grano_wire::ObjectId;

use crate::cap::Cap;
use crate::cap::object::KEEPSAKES;
use crate::mailbox::{Delivery, Mailbox, Source};
use crate::owed::{Reach, Scope, Step};
use crate::peer::Peer;
use crate::run::Effect;
use crate::vat::Tables;
use crate::workers::{Mail, Whole};

impl Scope {
    /// Whether a recipient could overtake this message, which is in `mailbox`, if it were left for the next home.
    pub(crate) fn must_finish(&self, mailbox: &Mailbox, message: &Delivery) -> bool {
        self.is_under_barrier(&mailbox.cuts, message)
    }

    fn is_under_barrier(&self, cuts: &BTreeMap<ObjectId, u64>, message: &Delivery) -> bool {
        let given = cuts.get(&message.object().id()).copied().unwrap_or(0);
        message.number <= self.held_from.max(given)
            && Rule::FinishUnderBarrier.holds()
            && self.extent.has(message.object().owner().map(|host| host.id))
            && message.target.follows_as().is_some()
    }
}

impl Tables {
    /// The stops and moves that take this peer away.
    fn takers_of(&self, peer: PeerId) -> impl Iterator<Item = &Scope> {
        self.drains.iter().filter(move |it| it.extent.has(Some(peer)) && !it.extent.has_moved())
    }

    pub(crate) fn will_be_served(&self, peer: PeerId) -> bool {
        self.takers_of(peer).map(|it| it.has_successor).min() == Some(true)
    }

    /// Whether it is moving without the other tenants of its ledger.
    pub(crate) fn moves_alone(&self, peer: PeerId) -> bool {
        self.takers_of(peer).any(|it| it.extent.is_one_tenant())
    }

    /// Whether a stop or a move has told the peer's holders which of their references follow.
    pub(super) fn has_shut_senders_of(&self, peer: PeerId) -> bool {
        self.drains.iter().any(|it| it.extent.has(Some(peer)) && it.shut_since.is_some())
    }

    pub(crate) fn holds(&self, peer: PeerId) -> bool {
        self.takers_of(peer).any(|it| matches!(it.step, Step::Hold | Step::Cut))
    }

    /// Whether a message to this that has just come from another node is left for the next home. Its sender keeps it.
    #[inline]
    pub(crate) fn leaves_for_successor(&self, target: &Cap) -> bool {
        !self.drains.is_empty()
            && target.hosted().is_some_and(|(_, host)| self.holds(host.id) && self.will_be_served(host.id))
            && target.lasting_name().is_some()
            && !(target.needs_neighbour()
                && target.hosted().is_some_and(|(_, host)| self.moves_alone(host.id)))
    }

    /// Whether a hold lets this message from another node start.
    pub(crate) fn finishes(&self, peer: PeerId, message: &Delivery) -> bool {
        let Some(tenant) = self.tenants[peer.0 as usize].as_deref() else { return false };
        self.takers_of(peer).any(|it| it.step == Step::Hold && it.must_finish(&tenant.mailbox, message))
    }

    /// See [`Host::is_too_late_for`](grano_proto::Host::is_too_late_for).
    pub(crate) fn comes_too_late(&self, object: &Cap, may_overtake: bool) -> bool {
        let Some((_, host)) = object.hosted().filter(|(it, _)| it.has(KEEPSAKES)) else { return false };
        let has_cut = host.vat.has_stopped_work()
            || object.gates().tenures().any(|it| it.tenant() == Some(host.id) && it.has_stopped_work());
        (has_cut || may_overtake && self.holds(host.id) && Rule::RefuseLateHandOff.holds())
            && object.follows_as().is_some()
    }

    /// An object has been passed back for this neighbour of its host. Unless he leaves with the host, he will follow it
    /// from now on, however long the message that brings it has to wait.
    #[inline]
    pub(crate) fn note_given_to(&mut self, neighbour: &Peer, object: &Cap) {
        if let Some((hosted, host)) = object.hosted().filter(|_| !self.drains.is_empty())
            && self.takers_of(host.id).any(|it| !it.extent.has(Some(neighbour.id)))
            && object.follows_as().is_some()
            && Rule::FinishBehindNeighbour.holds()
            && let Some(number) = self.number_in_drain()
        {
            self.tell_holder(hosted.id(), host.id, Mail::Given { object: hosted.id(), number });
        }
    }

    /// A one-way message that was left for the next home is starting after all, so it is owed like any other.
    #[inline]
    pub(crate) fn owe_after_all(&mut self, message: &mut Delivery) {
        if message.token.is_none() && message.source.duty().stake.is_one_way() {
            message.owe();
        }
    }

    /// Shows each message that waits for a tenant with followers, and whether the hold must finish it.
    fn review_unfinished(&mut self, scope: &Scope, mut look: impl FnMut(&mut Delivery, bool)) {
        for peer in
            BTreeSet::from_iter(self.stirred_tenants().filter(|it| !it.1.mailbox.is_empty()).map(|it| it.0))
        {
            let tenant = self.tenant(peer);
            if tenant
                .peer
                .upgrade()
                .is_some_and(|it| it.has_followers.load(SeqCst) && scope.extent.has(Some(it.id)))
            {
                let cuts = tenant.mailbox.cuts.clone();
                tenant.mailbox.for_each_mut(|it| {
                    let must_finish = scope.is_under_barrier(&cuts, it);
                    look(it, must_finish)
                });
            }
        }
    }
}

impl Delivery {
    fn owe(&mut self) {
        self.token = self.object().owner().map(|host| host.owed.tokens.token(Reach::of(&self.target), None));
    }
}

impl Whole<'_> {
    /// Has the messages that this drain must finish looked at again, if any has been set aside. Returns whether one was.
    ///
    /// They may be waiting for their sender's earlier calls to be answered, or for her replies to leave.
    pub(crate) fn wake_unfinished(&mut self, drain: u32, abandoned: &BTreeSet<Option<PeerId>>) -> bool {
        let Some(scope) = self.host.drains.iter().find(|it| it.id == drain).cloned() else { return false };
        let has_some = |mailbox: &Mailbox| {
            mailbox.aside.iter().chain(mailbox.sidings.messages()).any(|it| scope.must_finish(mailbox, it))
        };
        let mut has_woken = false;
        for tables in self.tables_mut() {
            let tenants = tables
                .stirred_tenants()
                .filter(|(id, it)| has_some(&it.mailbox) && !abandoned.contains(&Some(*id)));
            for peer in Vec::from_iter(tenants.map(|(id, _)| id)) {
                tables.wake_tenant(peer);
                has_woken = true;
            }
        }
        has_woken
    }

    /// For a hold that has had its time. A one-way message that it must finish is owed, even if a hold had left it.
    pub(crate) fn owe_unfinished(&mut self, scope: &Scope) {
        for tables in self.tables_mut().filter(|_| Rule::OweUnfinished.holds()) {
            tables.open_mail();
            tables.review_unfinished(scope, |message, must_finish| {
                let is_from_afar = matches!(message.source, Source::Remote(..));
                if must_finish
                    && is_from_afar
                    && message.token.is_none()
                    && message.source.duty().stake.is_for_one_way()
                {
                    message.owe();
                }
            });
        }
    }

    /// At a cut. Fails the waiting calls that may not be sent again, on references that follow.
    ///
    /// They stay in their mailboxes, where nothing starts any more.
    pub(crate) fn interrupt_unfinished(&mut self, scope: &Scope) {
        let (mut far, mut near) = (Vec::new(), Vec::new());
        for tables in self.tables_mut() {
            tables.review_unfinished(scope, |message, must_finish| match &mut message.source {
                Source::Remote(_, receipt) if must_finish && receipt.is_call => {
                    far.push((message.target.clone(), receipt.session, receipt.number));
                }
                Source::Local { responder, .. }
                    if responder.wants_reply()
                        && message.target.as_held().is_some_and(|it| it.successor().is_some()) =>
                {
                    near.push(std::mem::take(responder));
                }
                _ => {}
            });
        }
        for (target, session, question) in far {
            if self.host.leaves_for_successor(&target) {
                self.answer(session, question, Err(interrupted()));
            }
        }
        near.into_iter()
            .for_each(|caller| self.host.push(Effect::Complete(caller, Err(interrupted()), None)));
    }
}
