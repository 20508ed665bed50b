//! Precise timers, served by the shard's owner.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::wakeup::Wakeup;

/// A deadline, and a serial number that tells the sleepers for one deadline apart.
type Key = (Instant, u64);

pub(crate) struct Timers {
    sleepers: Mutex<BTreeMap<Key, Waker>>,
    serial: AtomicU64,
    wakeup: Arc<Wakeup>,
}

impl Timers {
    pub(crate) fn new(wakeup: Arc<Wakeup>) -> Self {
        Self { sleepers: Mutex::default(), serial: 1.into(), wakeup }
    }

    /// Makes sure that the owner takes a turn at `deadline`.
    pub(crate) fn wake_at(&self, deadline: Instant) {
        self.insert((deadline, 0), Waker::noop().clone());
    }

    fn insert(&self, key: Key, waker: Waker) {
        let mut sleepers = self.sleepers.lock();
        let is_first = sleepers.first_key_value().is_none_or(|(first, _)| key < *first);
        let replaced = sleepers.insert(key, waker);
        // Dropping a waker can drop a task, and with it another `Sleep`.
        drop(sleepers);
        drop(replaced);
        if is_first {
            self.wakeup.wake();
        }
    }

    pub(crate) fn first_deadline(&self) -> Option<Instant> {
        self.sleepers.lock().first_key_value().map(|(key, _)| key.0)
    }

    /// Wakes the sleepers that are due. Returns whether there were any.
    pub(crate) fn fire(&self, now: Instant) -> bool {
        let mut due = SmallVec::<[Waker; 8]>::new();
        let mut sleepers = self.sleepers.lock();
        while let Some(first) = sleepers.first_entry().filter(|first| first.key().0 <= now) {
            due.push(first.remove());
        }
        drop(sleepers);
        let any = !due.is_empty();
        due.into_iter().for_each(Waker::wake);
        any
    }

    /// Lets go of the sleeping tasks, which may own the node.
    pub(crate) fn clear(&self) {
        let sleepers = std::mem::take(&mut *self.sleepers.lock());
        drop(sleepers);
    }
}

/// A future that ends at a deadline: to within microseconds, or half a millisecond on a busy node.
/// It never ends once its node has shut down.
#[must_use = "a sleep does nothing unless it is awaited"]
pub struct Sleep {
    timers: Arc<Timers>,
    key: Key,
}

impl Sleep {
    pub(crate) fn new(timers: Arc<Timers>, deadline: Instant) -> Self {
        Self { key: (deadline, timers.serial.fetch_add(1, Relaxed)), timers }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.key.0 <= Instant::now() {
            return Poll::Ready(());
        }
        self.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let waker = self.timers.sleepers.lock().remove(&self.key);
        drop(waker);
    }
}
