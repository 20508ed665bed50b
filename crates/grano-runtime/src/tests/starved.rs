//! A node that shares its one core with threads that never rest.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::support::{Latch, Node, echo, eventually, object};
use crate::NetConfig;
use crate::pool::CONTENDED_PATIENCE;

/// Runs `test` once the node has had quick jobs without end for a while.
fn starved(test: impl AsyncFnOnce(&Node) + Send) {
    let is_over = AtomicBool::new(false);
    let confined = || {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        thread::scope(|scope| {
            scopeguard::defer!(is_over.store(true, Relaxed));
            (0..2).for_each(|_| {
                _ = scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                })
            });
            let node = Node::with(NetConfig { threads: 4, ..NetConfig::default() });
            let _jobs = node.peer.spawn(std::future::poll_fn(|context| {
                let start = Instant::now();
                while start.elapsed() < Duration::from_micros(20) {}
                context.waker().wake_by_ref();
                Poll::<()>::Pending
            }));
            thread::sleep(Duration::from_millis(500));
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test(&node));
        });
    };
    thread::scope(|scope| _ = scope.spawn(confined));
}

#[test]
fn a_thread_that_only_lacks_a_core_keeps_its_sockets() {
    starved(async |node| {
        let (start, before) = (Instant::now(), node.driver.stats().takeovers);
        thread::sleep(Duration::from_secs(2));
        let takeovers = node.driver.stats().takeovers - before;
        // On a busy machine every wait may outlast the watchdog's longest patience.
        let most = 1. + start.elapsed().div_duration_f64(CONTENDED_PATIENCE);
        assert!(takeovers as f64 <= most, "{takeovers} takeovers");
    });
}

#[test]
fn one_that_is_blocked_still_loses_them() {
    starved(async |carol| {
        let (alice, latch) = (Node::start(), std::sync::Arc::new(Latch::default()));
        let (dave, blocks) = (carol.driver.vat().add_peer(super::support::new_key()), latch.clone());
        dave.set_root(dave.host(object(move || blocks.enter())));
        let slow = alice.peer.root_of(&carol.contact(), dave.key());
        let _reply = slow.call(grano_vat::Payload::call("block"));
        eventually("the method blocked", || latch.entered.load(Relaxed) > 0).await;
        assert_eq!(echo(&alice.reach(carol), b"").await, Ok(0));
        latch.open();
    });
}
