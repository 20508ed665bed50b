//! Holds back the methods of a peer's own one-way messages, while their calls overfill an inbox.
//!
//! Such a call cannot be refused, since nobody would hear of the loss. Its method has started, so holding its object's later
//! messages does not slow it either. The inbox may be waiting for one of these methods, so they never stop altogether.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_proto::Resource;
use grano_wire::Time;
use parking_lot::Mutex;

use crate::peer::Peer;

/// A smaller call takes little more than its method has been charged.
pub(crate) const SMALL_CALL: usize = 4096;
/// They go on after this long, until the next such call.
const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// The last inbox that a peer's calls have overfilled, and when.
#[derive(Default)]
pub(crate) struct Overdraft {
    is_any: AtomicBool,
    last: Mutex<(Weak<Peer>, Time)>,
}

impl Overdraft {
    pub fn note(&self, host: &Arc<Peer>, now: Time) {
        *self.last.lock() = (Arc::downgrade(host), now);
        self.is_any.store(true, Relaxed);
    }

    #[inline]
    pub fn lasts(&self) -> bool {
        self.is_any.load(Relaxed) && self.is_still_full()
    }

    #[cold]
    fn is_still_full(&self) -> bool {
        let (host, since) = self.last.lock().clone();
        let is_full = host.upgrade().is_some_and(|host| {
            host.vat.now() - since < LONGEST_HOLD
                && host.vat.lock().accounts.is_three_quarters_full(host.id, Resource::InboxBytes)
        });
        if !is_full {
            self.is_any.store(false, Relaxed);
        }
        is_full
    }
}
