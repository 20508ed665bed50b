//! Keeps a saved object in memory when nothing refers to it.

use std::sync::{Arc, Weak};

use grano_vat::{Cap, turn};
use grano_vat::dep::Mutex;

/// How many sweeps a saved object stays loaded for after it was last used, so that a run of
/// opens does not read it afresh each time.
const WARM_SWEEPS: u8 = 3;

/// The object, and how many sweeps it has left.
type Hold = Mutex<Option<(Cap, u8)>>;

/// The hold that an object's slot has on it.
#[derive(Default)]
pub(in crate::durable) struct Warmth(Arc<Hold>);

/// How the object renews that hold. It is weak, or the object would hold itself.
#[derive(Clone)]
pub(in crate::durable) struct Warmer(Weak<Hold>);

impl Warmth {
    pub fn warmer(&self) -> Warmer {
        Warmer(Arc::downgrade(&self.0))
    }

    pub fn warm(&self, object: Cap) {
        *self.0.lock() = Some((object, WARM_SWEEPS));
    }

    pub fn let_go(&self) {
        *self.0.lock() = None;
    }

    /// Counts one sweep. An object stays for as long as it holds a reference that works, because
    /// the ledger could not give that back.
    pub fn age(&self) {
        let mut hold = self.0.lock();
        *hold = hold.take().and_then(|(object, left)| {
            let left =
                left.checked_sub(1).or_else(|| object.may_hold_working_references().then_some(WARM_SWEEPS));
            Some((object, left?))
        });
    }
}

impl Warmer {
    /// Must follow each turn, which may have left a reference in the object.
    pub fn warm_this(&self) {
        if let Some(hold) = self.0.upgrade() {
            let mut hold = hold.lock();
            let without_gates = || turn::this()?.downgrade()?.upgrade();
            *hold = hold.take().map(|(object, _)| object).or_else(without_gates).zip(Some(WARM_SWEEPS));
        }
    }
}
