//! Makes each packet cost time, as on a small virtual machine whose tunnel shares its one core.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A shorter sleep would mostly overshoot.
const LEAST_SLEEP_NANOS: i64 = 1_000_000;

/// It gains nothing, so it is off unless a benchmark sets a price: see journal/full-nodes.md.
#[derive(Default)]
pub(crate) struct Toll {
    price_nanos: AtomicI64,
    owed_nanos: AtomicI64,
}

impl Toll {
    pub(crate) fn set_price(&self, price: Duration) {
        self.price_nanos.store(price.as_nanos() as i64, Relaxed);
    }

    pub(crate) fn price(&self) -> Duration {
        Duration::from_nanos(self.price_nanos.load(Relaxed) as u64)
    }

    /// Holds the thread that owns the sockets for as long as `packets` cost.
    pub(crate) fn pay(&self, packets: usize) {
        let cost = self.price_nanos.load(Relaxed) * packets as i64;
        if cost > 0 {
            let (mut owed, start) = (self.owed_nanos.load(Relaxed) + cost, Instant::now());
            if owed >= LEAST_SLEEP_NANOS {
                std::thread::sleep(Duration::from_nanos(owed as u64));
                owed = (owed - start.elapsed().as_nanos() as i64).max(-LEAST_SLEEP_NANOS);
            }
            self.owed_nanos.store(owed, Relaxed);
        }
    }
}
