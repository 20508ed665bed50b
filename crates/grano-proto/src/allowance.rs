//! What a sender may still send to a host that is behind with its messages.

use std::collections::BTreeMap;

use grano_wire::{Error, ObjectId, Ration, Result};

/// What is left of a [`Ration`].
pub struct Allowance {
    left: Ration,
    /// `ready` has a count of its own, so that a sender who never waits cannot keep it waiting for ever.
    left_for_ready: u32,
    /// How many messages `ready` has promised a place, for each object.
    promised: BTreeMap<ObjectId, u32>,
}

pub(crate) fn not_keeping_up() -> Error {
    Error::overloaded("the host is not keeping up; `ready` waits until it does")
}

impl Allowance {
    /// The first ration refuses nothing, since `ready` may just have found room without one.
    pub fn new(ration: Ration) -> Allowance {
        let left = Ration { is_firm: false, ..ration };
        Allowance { left, left_for_ready: ration.messages, promised: BTreeMap::new() }
    }

    /// Takes the next ration in place of the last.
    pub fn renew(&mut self, ration: Ration) {
        (self.left, self.left_for_ready) = (ration, ration.messages);
    }

    /// Promises a place to the next message for this object, if there is one.
    pub fn promise(&mut self, object: ObjectId) -> bool {
        let Some(left) = self.left_for_ready.checked_sub(1) else { return false };
        self.left_for_ready = left;
        let promised = self.promised.entry(object).or_default();
        *promised = promised.saturating_add(1);
        true
    }

    /// Counts a new message, or refuses it.
    pub fn take(&mut self, object: ObjectId, is_share: impl FnOnce() -> bool) -> Result<()> {
        let Ration { messages, shares, is_firm } = &mut self.left;
        if let Some(promised) = self.promised.remove(&object) {
            self.promised.extend((promised > 1).then_some((object, promised - 1)));
        } else if !*is_firm {
            self.left_for_ready = self.left_for_ready.saturating_sub(1);
        } else if *messages == 0 {
            *shares = shares.checked_sub(1).filter(|_| is_share()).ok_or_else(not_keeping_up)?;
        }
        *messages = messages.saturating_sub(1);
        Ok(())
    }
}
