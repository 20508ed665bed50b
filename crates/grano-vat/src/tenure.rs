//! The lease that a ledger's gates depend on.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use event_listener::Event;
use grano_wire::{Error, Time};

use crate::wait::notify_all;

/// The lease of one leadership of a ledger.
///
/// While it has lapsed, messages through its gates wait. Once it has ended, they fail.
#[derive(Debug, Default)]
pub struct Tenure {
    until: AtomicU64,
    ended: AtomicBool,
    reason: OnceLock<Error>,
    pub(crate) changed: Event,
}

impl Tenure {
    /// A tenure whose lease has not begun.
    pub fn new() -> Arc<Tenure> {
        Arc::default()
    }

    /// Lets messages through until `until`.
    pub fn extend(&self, until: Time) {
        self.until.fetch_max(until.0, SeqCst);
    }

    /// Breaks every reference through this tenure's gates.
    pub fn end(&self, why: Error) {
        let _ = self.reason.set(why);
        self.ended.store(true, SeqCst);
        notify_all(&self.changed);
    }

    /// Why the tenure ended, if it has.
    pub fn failure(&self) -> Option<Error> {
        self.ended.load(SeqCst).then(|| self.reason.get().cloned())?
    }

    #[inline]
    pub(crate) fn is_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    /// Whether the lease covers `now`.
    #[inline]
    pub fn holds_at(&self, now: Time) -> bool {
        now.0 < self.until.load(SeqCst) && !self.ended.load(SeqCst)
    }
}
