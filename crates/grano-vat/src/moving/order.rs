//! What a host must finish before its objects' references may follow it.
//!
//! Alice writes to an object, and hands it to Bob. If both their messages were left for the next home, his could get
//! there first. So a hold finishes all that had come before it, and honours no certificate whose giver has messages
//! left. An object that has any such message at the cut is *stranded*, and its references break.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::PeerId;
use grano_proto::rules::Rule;

use crate::cap::Cap;
use crate::cap::object::KEEPSAKES;
use crate::drain::Behind;
use crate::mailbox::{Delivery, Mailbox, Source};
use crate::owed::{Scope, Step};
use crate::vat::Tables;
use crate::workers::Whole;

#[derive(Clone)]
struct Stranded;

impl Cap {
    pub(super) fn is_stranded(&self) -> bool {
        self.keepsake::<Stranded>().is_some()
            || self.hosted().is_some_and(|(_, it)| it.is_stranded.load(SeqCst))
    }
}

impl Scope {
    /// Whether its cut would strand the object of this message, which is in `mailbox`.
    pub(crate) fn must_finish(&self, mailbox: &Mailbox, message: &Delivery) -> bool {
        let given = mailbox.cuts.get(&message.object().id()).copied().unwrap_or(0);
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

    fn holds(&self, peer: PeerId) -> bool {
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

    /// A one-way message that was left for the next home is starting after all, so it is owed like any other.
    #[inline]
    pub(crate) fn owe_after_all(&mut self, message: &mut Delivery) {
        if message.token.is_none() && message.source.duty().stake.is_one_way() {
            let reach = crate::owed::Reach::of(&message.target);
            message.token = message.object().owner().map(|host| host.owed.tokens.token(reach, None));
        }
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
            let tenants = (0..).map(PeerId).zip(&tables.tenants).filter(|(id, it)| {
                it.as_ref().is_some_and(|it| has_some(&it.mailbox)) && !abandoned.contains(&Some(*id))
            });
            for peer in Vec::from_iter(tenants.map(|(id, _)| id)) {
                tables.wake_tenant(peer);
                has_woken = true;
            }
        }
        has_woken
    }

    /// At a cut. Those that are `behind` have one-way messages that have started and will not end.
    pub(crate) fn strand_unfinished(&self, scope: &Scope, behind: &[Behind]) {
        behind.iter().flat_map(|it| &it.peer).for_each(|peer| peer.is_stranded.store(true, SeqCst));
        let has_followers =
            |it: &&crate::run::Tenant| it.peer.upgrade().is_some_and(|it| it.has_followers.load(SeqCst));
        for mailbox in self.tenants().filter(has_followers).map(|it| &it.mailbox) {
            let all = mailbox.startable().chain(&mailbox.aside).chain(mailbox.sidings.messages());
            let is_local =
                |it: &Delivery| matches!(it.source, Source::Local { .. }) && scope.extent.ends(&it.target);
            for message in all.filter(|it| scope.must_finish(mailbox, it) || is_local(it)) {
                if message.target.follows_as().is_some() && !message.target.is_stranded() {
                    message.target.keep_until_dropped(Stranded);
                }
            }
        }
    }
}
