//! Keeps a facet from asking its object for more large replies than can leave.
//!
//! A node holds calls back while their replies pile up. A facet's replies come late, so by then it would have
//! passed every call on.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use grano::{Reply, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The bytes of replies that a facet may expect at once.
const WINDOW: usize = 16 << 20;
/// A reply counts as at least this much, since it can be larger than any before it.
const LEAST: usize = WINDOW / 64;

/// Facets that are made by calls share one, since a caller can make any number of them.
#[derive(Clone)]
pub(super) struct Pace(Arc<Window>);

struct Window {
    room: Arc<Semaphore>,
    /// What each reply counts as: the largest so far, or 0 before the first.
    expected: AtomicUsize,
}

impl Default for Pace {
    fn default() -> Self {
        Self(Arc::new(Window { room: Arc::new(Semaphore::new(WINDOW)), expected: 0.into() }))
    }
}

/// Takes room for a facet's method. The wait is there to slow its senders, so they may build up a long backlog.
async fn wait_for(room: &Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    if let Ok(room) = room.clone().try_acquire_many_owned(bytes as u32) {
        return room;
    }
    let _pause = grano_vat::turn::this().and_then(|this| this.pause());
    room.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
}

impl Pace {
    /// Makes the call once there is room for its reply, which the result waits for.
    pub async fn call<R, C>(
        &self,
        call: C,
        bytes: fn(&R) -> usize,
    ) -> impl Future<Output = Result<R>> + use<R, C>
    where
        R: grano::OwnedData + 'static,
        C: FnOnce() -> Reply<R>,
    {
        let window = self.0.clone();
        let expected = Some(window.expected.load(Relaxed)).filter(|&bytes| bytes > 0).unwrap_or(WINDOW);
        let room = wait_for(&window.room, expected).await;
        let reply = call();
        async move {
            let _until_answered = room;
            let answer: Result<R> = reply.await;
            answer.inspect(|value| _ = window.expected.fetch_max(bytes(value).clamp(LEAST, WINDOW), Relaxed))
        }
    }
}
