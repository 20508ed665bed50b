//! Lets a method's last check do without a lock, unless something has happened since its message was cleared.
//!
//! This only ever says yes. On any doubt the link is asked, by [`Endpoint::still_delivers`](crate::Endpoint::still_delivers).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crossbeam_utils::CachePadded;
use grano_wire::Time;

/// Counts the moments at which any session of a node may have stopped delivering before its lease's end.
#[derive(Clone, Default)]
pub struct Disturbances(Arc<CachePadded<AtomicU64>>);

/// A link's word that a session delivers until some time, unless its node is disturbed. The default says nothing.
#[derive(Clone, Copy, Default)]
pub struct Permit {
    disturbances: u64,
    until: Time,
}

impl Disturbances {
    /// Call it under the link's lock, before anybody can be told of the change.
    pub(crate) fn add(&self) {
        self.0.fetch_add(1, SeqCst);
    }

    /// Call it under the link's lock.
    #[inline]
    pub(crate) fn permit(&self, until: Time) -> Permit {
        Permit { disturbances: self.0.load(SeqCst), until }
    }

    /// `now` must be a fresh reading of the clock.
    #[inline]
    pub fn have_spared(&self, permit: Permit, now: Time) -> bool {
        now < permit.until && permit.disturbances == self.0.load(SeqCst)
    }
}
