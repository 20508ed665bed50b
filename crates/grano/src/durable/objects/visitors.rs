//! Tells a saved object's holders when a rollback has dropped references that were never saved.
//!
//! Such a reference may be a subscriber's, who would wait for ever if its own reference went on working.

use std::collections::HashMap;
use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use grano_vat::{Call, Cap, Error, Gate, Result, Servant, turn};
use grano_vat::dep::Mutex;

use crate::durable::objects::outbox::Outbox;
use crate::durable::state::References;

/// Those who have opened a ticket to one saved object since it last dropped such references.
pub(in crate::durable) struct Visitors {
    /// Their references have this gate, besides the object's own.
    gate: Mutex<Arc<Gate>>,
    /// Whether a subscriber may have come through a reference that the host made with no ticket.
    has_others: AtomicBool,
}

impl Visitors {
    pub fn new(outbox: &Outbox) -> Arc<Self> {
        Arc::new(Self { gate: outbox.term.gate(0).into(), has_others: false.into() })
    }

    pub fn admit(&self, object: &Cap) -> Result<Cap> {
        let gate = self.gate.lock().clone();
        object.through(&gate)
    }

    /// Must be told of each call, within its turn.
    pub fn note(&self, call: &Call) {
        if !self.has_others.load(Relaxed) && (!call.payload.caps.is_empty() || turn::caller().is_some()) {
            let gate = self.gate.lock().clone();
            self.has_others.fetch_or(!turn::gates().iter().any(|it| Arc::ptr_eq(it, &gate)), Relaxed);
        }
    }

    /// Breaks the references through which a subscriber may have come.
    pub fn dismiss(&self, outbox: &Outbox) {
        let why = Error::not_delivered(
            "a method panicked, and the object lost references that it had not saved: open its ticket again",
        );
        if self.has_others.load(Relaxed) {
            return outbox.close(why);
        }
        let old = replace(&mut *self.gate.lock(), outbox.term.gate(0));
        old.close(why);
    }
}

/// Whether the object holds a reference that works, other than those in its saved state.
pub(in crate::durable) fn holds_unsaved(object: &impl Servant, saved: &References) -> bool {
    let mut unmatched = HashMap::<_, usize>::new();
    saved.iter().for_each(|cap| *unmatched.entry(cap.path_hash()).or_default() += 1);
    let mut found = false;
    object.trace(&mut |cap| match unmatched.get_mut(&cap.path_hash()) {
        Some(count @ 1..) => *count -= 1,
        _ => found |= cap.failure().is_none(),
    });
    found
}
