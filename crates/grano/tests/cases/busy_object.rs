//! On a node with one thread, a backlog at one object does not hold up calls to another.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use grano::Node;

use crate::support::{case, offer, site};

const BACKLOG: usize = 3000;

/// Counts the messages that it has served.
struct Index(Arc<AtomicUsize>);

#[grano::object]
impl Index {
    pub fn add(&mut self) {
        let began = Instant::now();
        while began.elapsed() < Duration::from_micros(20) {}
        self.0.fetch_add(1, SeqCst);
    }

    pub fn served(&self) -> usize {
        self.0.load(SeqCst)
    }
}

// One client sends a burst to a busy object. Another then calls a quiet object of the same tenant.
// In most tries, that call runs before half of what was left of the burst.
#[test]
fn a_call_to_a_quiet_object_passes_a_backlog_of_short_calls() {
    case(async {
        let c = Node::builder().threads(1).listen("127.0.0.1:0").await?;
        let (carol, (_a, alice), (_b, bob)) = (c.transient_peer(), site().await?, site().await?);
        let served = Arc::<AtomicUsize>::default();
        let busy = offer(&carol, Index(served.clone()), &alice).await?;
        let quiet = offer(&carol, Index(served.clone()), &bob).await?;

        let mut waits = Vec::new();
        for _ in 0..15 {
            served.store(0, SeqCst);
            (0..BACKLOG).try_for_each(|_| busy.oneway().add())?;
            while served.load(SeqCst) < BACKLOG / 5 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let before = served.load(SeqCst);
            waits.push(100 * (quiet.served().await? - before) / (BACKLOG - before).max(1));
            busy.served().await?;
        }
        waits.sort();
        assert!(waits[7] < 50, "it waited for these percentages of the backlog: {waits:?}");
        Ok(())
    });
}
