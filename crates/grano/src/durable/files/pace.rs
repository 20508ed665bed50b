//! How many chunks of all uploads may be in one ledger's queue, where every other save waits behind them.
//!
//! More may go while they commit about as fast as one alone does, as when the keepers are far away.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Each chunk takes an equal share of this.
const ROOM: u32 = 1 << 16;
const MOST_CHUNKS: f64 = 64.0;
/// For how long the quickest commit is believed.
const FRESH: Duration = Duration::from_secs(30);

pub(in crate::durable) struct Pace {
    room: Arc<Semaphore>,
    window: Mutex<Window>,
}

struct Window {
    chunks: f64,
    quickest: Duration,
    since: Instant,
}

impl Window {
    fn least() -> Self {
        Self { chunks: 1.0, quickest: Duration::MAX, since: Instant::now() }
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self { room: Arc::new(Semaphore::new(ROOM as usize)), window: Window::least().into() }
    }
}

impl Pace {
    pub(super) async fn admit(&self) -> OwnedSemaphorePermit {
        let share = {
            let mut window = self.window.lock();
            if window.since.elapsed() > FRESH {
                *window = Window::least();
            }
            ROOM / window.chunks as u32
        };
        self.room.clone().acquire_many_owned(share).await.expect("it is never closed")
    }

    pub(super) fn note_commit(&self, took: Duration) {
        let mut window = self.window.lock();
        window.quickest = window.quickest.min(took);
        let change = if took <= window.quickest * 5 / 4 { 0.25 } else { -1.0 };
        window.chunks = (window.chunks + change).clamp(1.0, MOST_CHUNKS);
    }
}
