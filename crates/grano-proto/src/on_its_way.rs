//! Counts the hand-offs that a host has yet to complete.

use std::sync::Arc;

/// An open hand-off that has reached its host, until its recipient has the object. See `steps::recounting`.
#[derive(Clone, Default)]
pub struct OnItsWay(Arc<()>);

impl OnItsWay {
    pub(crate) fn has_others(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
