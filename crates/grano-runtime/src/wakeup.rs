//! Tells the shard's owner that there is work, with no system call unless it is asleep.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};

use mio::{Registry, Token, Waker};

/// Events that only end a wait. The transports' tokens come after it.
pub(crate) const WAKE: Token = Token(0);

pub(crate) struct Wakeup {
    waker: Waker,
    /// Work was reported since the owner last looked.
    pending: AtomicBool,
    /// The owner is blocked in its poll, and nobody has woken it.
    asleep: AtomicBool,
}

impl Wakeup {
    pub(crate) fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self { waker: Waker::new(registry, WAKE)?, pending: false.into(), asleep: false.into() })
    }

    /// Ends [`Self::sleep`], or keeps it from blocking. The work must have been queued under a lock that
    /// the owner takes to look for it.
    pub(crate) fn wake(&self) {
        if !self.pending.load(SeqCst) {
            self.pending.store(true, SeqCst);
            if self.asleep.load(SeqCst) && self.asleep.swap(false, SeqCst) {
                self.waker.wake().expect("the waker is an open eventfd");
            }
        }
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.pending.load(SeqCst)
    }

    /// To be called before looking for work.
    pub(crate) fn clear(&self) {
        self.pending.store(false, Relaxed);
        fence(SeqCst);
    }

    /// Calls `poll`, and tells it whether it may block.
    pub(crate) fn sleep(&self, poll: impl FnOnce(bool)) {
        self.asleep.store(true, SeqCst);
        poll(!self.is_pending());
        self.asleep.store(false, Relaxed);
    }
}
