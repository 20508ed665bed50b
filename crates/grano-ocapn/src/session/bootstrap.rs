//! The bootstrap object: `fetch`, `deposit-gift` and `withdraw-gift`.

use std::{collections::BTreeMap, sync::Arc};

use grano_vat::untyped::IntoCap;
use grano_vat::{Cap, Payload, Result};

use super::{Session, Violation};
use crate::{
    Value,
    budget::{Budget, Charge},
    certificate::Receive,
    gifts::refused,
    handle::{Asked, Reply},
    locator::swiss_number,
    payload,
    syrup::Syrup,
    value::invalid,
};

/// The hand-off counts that a session has used. Counting upwards, as peers do, takes no space.
#[derive(Default)]
pub(super) struct UsedCounts {
    all_below: u64,
    others: BTreeMap<u64, Charge>,
}

impl UsedCounts {
    /// Whether `count` was still unused.
    fn spend(&mut self, count: u64, budget: &Arc<Budget>) -> bool {
        let is_fresh = count >= self.all_below && self.others.insert(count, budget.charge(0)).is_none();
        while self.others.remove(&self.all_below).is_some() {
            self.all_below += 1;
        }
        is_fresh
    }
}

impl Session {
    pub(super) fn bootstrap(&mut self, args: Vec<Syrup>, mut reply: Reply) -> Result<(), Violation> {
        let outcome = match (args.first().and_then(Syrup::as_symbol), args.get(1..).unwrap_or_default()) {
            (Some("fetch"), [swiss]) if let Some(swiss) = swiss_number(swiss) => {
                reply.asked = Asked::Fetch;
                Ok(Payload::of_cap(self.endpoint.fetch(swiss)))
            }
            (Some("deposit-gift"), [gift, object]) => match self.unmarshal(object.clone())? {
                Ok(Value::Ref(object)) => (self.endpoint.gifts)
                    .deposit(
                        &self.handle.id,
                        gift,
                        self.once_admitted(self.behind_messages(object.into_cap())),
                        &self.handle.budget,
                    )
                    .map(|()| payload::null()),
                _ => Err(invalid("a gift must be a reference")),
            },
            (Some("withdraw-gift"), [claim]) if let Some(claim) = Receive::from_syrup(claim) => {
                match self.check(&claim) {
                    Ok(is_by_recipient) => {
                        reply.asked = Asked::Withdrawal;
                        self.endpoint.gifts.withdraw(
                            &claim.give,
                            is_by_recipient,
                            self.responder(reply),
                            &self.handle.budget,
                        );
                        return Ok(());
                    }
                    Err(why) => Err(refused(why)),
                }
            }
            _ => {
                // Any references in the arguments still have to be released.
                drop(self.unmarshal_all(args)?);
                Err(invalid("the bootstrap object takes fetch, deposit-gift or withdraw-gift, well formed"))
            }
        };
        self.answered(reply, outcome)
    }

    /// A gift, once the gifter's earlier messages to it have started.
    fn behind_messages(&self, gift: Cap) -> Cap {
        let party = self.calls.party.clone();
        if !gift.is_pending() || !party.has_waiting() {
            return party.behind_messages(gift);
        }
        let ((promise, resolver), lifetime) = (Cap::promise(), self.endpoint.gifts.lifetime());
        let charge = self.handle.budget.charge(0);
        self.endpoint.spawn(async move {
            let _ = tokio::time::timeout(lifetime, gift.settled()).await;
            resolver.resolve(party.behind_messages(gift));
            drop(charge);
        });
        promise
    }

    /// A gift admits whoever withdraws it, so a stranger must not be able to give herself one.
    fn once_admitted(&self, gift: Cap) -> Cap {
        if *self.handle.is_admitted.borrow() == Some(true) {
            return gift;
        }
        let ((promise, resolver), session) = (Cap::promise(), self.handle.clone());
        let charge = session.budget.charge(0);
        self.endpoint.spawn(async move {
            resolver.resolve(session.admitted().await.map_or_else(Cap::broken, |()| gift));
            drop(charge);
        });
        promise
    }

    /// Whether the gifter's chosen receiver is asking. A claim that was made elsewhere or before is an error.
    fn check(&mut self, claim: &Receive) -> Result<bool, &'static str> {
        if claim.session != self.handle.id || claim.side != self.handle.their_key.id() {
            return Err("the withdrawal was made for another session");
        }
        let is_by_recipient = claim.signed.is_signed_by(&claim.give.receiver);
        if is_by_recipient && !self.their_handoffs.spend(claim.count, &self.handle.budget) {
            return Err("that hand-off count has been used");
        }
        Ok(is_by_recipient)
    }
}
