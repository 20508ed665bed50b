//! Where a promise leads once the resolutions that are held back have left. To the code that made them, it does already.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::flat;
use crate::model::{Cap, Kind, Resolver};

impl Resolver {
    /// Says that its resolution to `target` is being held.
    pub(crate) fn note_destination(&self, target: &Cap) {
        if matches!(target.end().0, Kind::Broken(_)) {
            return;
        }
        let (promise, target) = (self.promise().clone(), target.clone());
        flat::run(move || {
            if let Kind::Promise(next) = &target.end().0 {
                next.pending.lock().has_held_input = true;
            }
            let mut pending = promise.pending.lock();
            if promise.resolution().is_none() {
                pending.rare.get_or_insert_default().destination.get_or_insert_with(|| target.clone());
            }
        });
    }
}

impl Cap {
    /// What a promise has been resolved to, whether or not that has left.
    pub(crate) fn next_stop(&self) -> Option<Cap> {
        let Kind::Promise(promise) = &self.0 else { return None };
        let pending = promise.pending.lock();
        promise.resolution().or_else(|| pending.rare.as_ref()?.destination.as_ref()).cloned()
    }

    /// The last stop, without guards. There is none if it is broken, or is a circle of promises and so will be.
    pub(crate) fn destination(&self) -> Option<Cap> {
        let (mut cap, mut passed) = (self.end().clone(), BTreeMap::new());
        while let (Kind::Promise(promise), Some(next)) = (&cap.0, cap.next_stop()) {
            if passed.insert(Arc::as_ptr(promise), promise.clone()).is_some() {
                return None;
            }
            cap = next.end().clone();
        }
        Some(cap).filter(|cap| !matches!(cap.0, Kind::Broken(_)))
    }
}
