//! How many chunks of all uploads may be in one ledger's queue, where every other save waits behind them.
//!
//! More may go while they commit about as fast as one alone does, as when the keepers are far away.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::dep::Mutex;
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
        let change = if took <= window.quickest * 5 / 4 { 0.25 } else { -0.25 };
        window.chunks = (window.chunks + change).clamp(1.0, MOST_CHUNKS);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep_until;

    use super::*;

    /// The chunks a second, and the 99th percentile of a commit over that of a lone one.
    async fn upload(round_trip: Duration, for_a_chunk: Duration) -> (f64, f64) {
        let (pace, began, mut commits) = (Arc::new(Pace::default()), Instant::now(), Vec::new());
        let mut free_at = began;
        for _ in 0..16_000 {
            let (room, pace, sent) = (pace.admit().await, pace.clone(), Instant::now());
            free_at = free_at.max(sent) + for_a_chunk;
            commits.push(free_at + round_trip - sent);
            tokio::spawn(async move {
                sleep_until(free_at + round_trip).await;
                pace.note_commit(sent.elapsed());
                drop(room);
            });
        }
        commits.sort();
        (16_000.0 / began.elapsed().as_secs_f64(), commits[15_840].div_duration_f64(round_trip + for_a_chunk))
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_uses_half_of_any_path_and_does_not_double_its_delay() {
        for (round_trip, for_a_chunk) in [(1, 2), (20, 1), (80, 2), (20, 50)] {
            let (rate, delay) =
                upload(Duration::from_millis(round_trip), Duration::from_millis(for_a_chunk)).await;
            let used = rate * for_a_chunk as f64 / 1000.0;
            println!(
                "{round_trip} ms and {for_a_chunk} ms a chunk: {used:.2} of the path, {delay:.2} times the delay"
            );
            assert!(used > 0.5 && delay < 2.0);
        }
    }
}
