//! What a session watches on the other side's behalf, since OCapN has no message for either.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use grano_vat::{Cap, Control, Gates, Payload, Responder, turn};

use crate::budget::Budget;

/// A tenant's tickets break together, so a sample of a peer's is enough.
const MOST_WATCHED: usize = 4096;

/// Their calls that have no outcome yet.
#[derive(Default)]
pub(super) struct Calls {
    running: HashMap<u64, Arc<Control>>,
    next: u64,
}

impl Calls {
    pub fn next_number(&self) -> u64 {
        self.next
    }

    pub fn deliver(&mut self, target: &Cap, call: Payload, responder: Responder) {
        let ((), controls) = turn::with_options(turn::Options::default(), || target.deliver(call, responder));
        self.running.extend(controls.into_iter().next().map(|control| (self.next, control)));
        self.next += 1;
    }

    pub fn finish(&mut self, number: u64) {
        self.running.remove(&number);
    }

    /// Tells each method that its caller has gone. Those that are queued still start, as later sends will.
    pub fn abandon(self) {
        self.running.values().for_each(|call| call.orphan());
    }
}

/// The tickets that they have opened.
///
/// When a tenant moves, a native holder sees its reference break and opens the ticket again. A foreign one that only
/// listens would never find out, unless its session ends.
#[derive(Default)]
pub(super) struct Opened {
    gates: HashSet<Gates>,
    /// Each ends with whether that was a break.
    ends: FuturesUnordered<BoxFuture<'static, (Gates, bool)>>,
}

impl Opened {
    pub fn watch(&mut self, object: &Cap, budget: &Arc<Budget>) {
        let gates = object.gates().clone();
        if self.gates.len() < MOST_WATCHED && !gates.is_empty() && self.gates.insert(gates.clone()) {
            let (end, charge) = (object.when_broken(), budget.charge(0));
            self.ends.push(Box::pin(async move {
                let _charge = charge;
                (gates, end.await.is_broken())
            }));
        }
    }

    /// Completes when one breaks. A revocation is no reason to open anything again.
    pub async fn broken(&mut self) {
        while let Some((gates, is_break)) = self.ends.next().await {
            self.gates.remove(&gates);
            if is_break {
                return;
            }
        }
        std::future::pending().await
    }
}
