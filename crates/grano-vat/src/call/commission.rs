//! What ties a forward to its caller on another node.
//!
//! It does not start once her reference has broken, nor while she has yet to hear that an earlier one was refused.

use std::sync::Arc;

use grano_proto::rules::{Rule, mark};
use grano_proto::{Mandate, Unstarted};
use grano_wire::{Error, PartyId};
use parking_lot::Mutex;

use crate::cap::Session;
use crate::wait::either;

pub(crate) struct Commission {
    pub mandate: Arc<Mandate>,
    /// Taken when the forward starts on this node, or is answered.
    pub unstarted: Mutex<Option<Unstarted>>,
    session: Arc<Session>,
    pub party: Option<PartyId>,
    /// Her call, unless it is a one-way message.
    question: Option<u64>,
    /// Her node knows that the facet forwards to other nodes.
    may_leave: bool,
}

/// Who has refused a forward.
pub(crate) enum Refuser {
    ThisNode,
    /// The same, as it was leaving. Later ones may be about to leave too.
    Link,
    /// Another node, as this question.
    Host(Arc<Session>, u64),
}

impl Commission {
    pub fn new(session: &Arc<Session>, party: Option<PartyId>, question: Option<u64>, is_send: bool) -> Self {
        let (unstarted, may_leave) = session.vat.lock().count_forward(session.id, party, is_send);
        let (mandate, unstarted) = (unstarted.mandate().clone(), Mutex::new(Some(unstarted)));
        Commission { mandate, unstarted, session: session.clone(), party, question, may_leave }
    }

    /// For a further facet on this node, whose method is running.
    pub fn pass_on(&self, is_send: bool) -> Self {
        let unstarted = Mutex::new(Some(self.mandate.count(is_send)));
        Commission { mandate: self.mandate.clone(), unstarted, session: self.session.clone(), ..*self }
    }

    /// Whether the forward can be sent at once.
    pub fn is_ready(&self, stays_here: bool) -> bool {
        (stays_here || self.may_leave) && !self.mandate.has_unheard_refusal()
    }

    pub async fn ready(&self, stays_here: bool) {
        let Session { vat, id, .. } = &*self.session;
        let may_go = || stays_here || self.may_leave || vat.lock().announce_forwards(*id);
        self.until(|| self.mandate.is_withdrawn() || may_go() && !self.mandate.has_unheard_refusal()).await;
    }

    async fn until(&self, holds: impl Fn() -> bool) {
        loop {
            let changed = either(self.session.room.listen(), self.session.vat.ticked.listen());
            if holds() {
                return;
            }
            changed.await;
        }
    }

    /// Her later forwards wait until she knows of it. Calls that are on their way may be refused too.
    pub fn note_failure(self: &Arc<Self>, error: &Error, by: Refuser) {
        let Some(question) = self.question.filter(|_| error.is_refusal()) else { return };
        mark("a forward was refused");
        let is_held = Rule::ForwardAwaitsRefusal.holds();
        let (this, is_unsent) = (self.clone(), matches!(by, Refuser::Link));
        let unheard = is_held.then(|| self.mandate.note_refusal(error.kind(), is_unsent));
        let hear = async move {
            let Session { vat, id, .. } = &*this.session;
            this.until(|| !is_held || !vat.lock().awaits_hearing(*id, this.party, question)).await;
            drop(unheard);
            // Otherwise that host gets a Cut.
            if let Refuser::Host(host, number) = by
                && !this.mandate.is_withdrawn()
            {
                vat.lock().say_heard(host.link, number);
            }
            vat.resume_parties();
        };
        self.session.vat.spawn(hear).detach();
    }
}
