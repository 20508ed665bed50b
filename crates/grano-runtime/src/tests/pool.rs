//! The pool alone, with its threads' steps in a chosen order.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::pool::WorkerPool;
use crate::stats::Counters;

#[test]
fn an_owner_that_blocks_while_a_thread_is_wanted_is_still_replaced() {
    let counters = Arc::new(Counters::default());
    let pool = WorkerPool::new(2, counters.clone()).unwrap();
    let is_replaced = || counters.snapshot().takeovers == 1;
    thread::scope(|scope| {
        pool.call_helper();
        pool.run_as_owner(thread::current().id(), Duration::from_millis(200), || {
            // The supervisor is late, so it finds both the wish for a thread and a job that still has time.
            scope.spawn(|| pool.supervise(|| Ok(())));
            let end = Instant::now() + Duration::from_secs(20);
            while !is_replaced() && Instant::now() < end {
                thread::sleep(Duration::from_millis(10));
            }
        });
        pool.stop();
    });
    assert!(is_replaced());
}
