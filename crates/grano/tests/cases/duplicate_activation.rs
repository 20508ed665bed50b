//! One key has at most one instance at a time.

use grano::Data;
use grano::Unsaved;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::support::{case, eventually, secs, start};
use grano::Node;

/// Watches the instances of one key.
struct Census {
    drops_begun: AtomicUsize,
    drops_running: AtomicUsize,
    /// Instances that were made while an earlier one was being dropped.
    overlaps: AtomicUsize,
}

impl Census {
    const fn new() -> Self {
        Self {
            drops_begun: AtomicUsize::new(0),
            drops_running: AtomicUsize::new(0),
            overlaps: AtomicUsize::new(0),
        }
    }

    fn open(&self) {
        self.overlaps.fetch_add(self.drops_running.load(SeqCst).min(1), SeqCst);
    }

    /// Stands for a `Drop` that flushes a file.
    fn close(&self, takes: Duration) {
        self.drops_running.fetch_add(1, SeqCst);
        self.drops_begun.fetch_add(1, SeqCst);
        std::thread::sleep(takes);
        self.drops_running.fetch_sub(1, SeqCst);
    }
}

static JOURNALS: Census = Census::new();

struct Journal;

#[grano::object]
impl Journal {
    pub fn ping(&self) {}
}

impl Drop for Journal {
    fn drop(&mut self) {
        JOURNALS.close(Duration::from_millis(20));
    }
}

// A user opens a ticket just as the object's last instance is being freed, up to 200 times.
// The restore function never runs before that instance's `Drop` has finished.
#[test]
fn restore_waits_for_the_old_drop() {
    case(async {
        let builder = Node::builder().temporary().restore(|_| {
            JOURNALS.open();
            Ok(Journal)
        });
        let node = start(builder).await?;
        let grant = node.peer("carol").await?.mint::<Journal>("daily").outright().await?;
        let alice = node.transient_peer();

        let (began, mut tries) = (Instant::now(), 0);
        while tries < 200 && began.elapsed() < secs(15) {
            alice.open::<Journal>(grant.ticket()).await?.ping().await?;
            eventually(secs(15), || JOURNALS.drops_begun.load(SeqCst) > tries).await;
            tries += 1;
        }
        let overlaps = JOURNALS.overlaps.load(SeqCst);
        assert!(overlaps == 0, "{overlaps} of {tries} opens restored the object during the old one's `Drop`");
        Ok(())
    });
}

static COUNTERS: Census = Census::new();

#[derive(Default, Data)]
struct Counter {
    count: u32,
    log: Unsaved<Log>,
}

#[grano::object]
impl Counter {
    pub fn bump(&mut self) {
        self.count += 1;
        self.log.is_dirty = true;
    }
}

struct Log {
    is_dirty: bool,
}

impl Default for Log {
    fn default() -> Self {
        COUNTERS.open();
        Self { is_dirty: false }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if self.is_dirty {
            COUNTERS.close(secs(1));
        }
    }
}

// A user loads a saved object just as it leaves memory, about 20 s after its last use.
// The new instance is not made before the old one's `Drop` has finished.
#[test]
fn load_waits_for_the_old_drop() {
    case(async {
        let node = start(Node::builder().temporary().saved::<Counter>()).await?;
        let carol = node.peer("carol").await?;
        carol.create("visits", Counter::default()).await?.bump().await?;

        let left = eventually(secs(35), || COUNTERS.drops_begun.load(SeqCst) > 0).await;
        assert!(left, "the object never left memory");
        let _again = carol.load::<Counter>("visits").await?;
        assert!(COUNTERS.overlaps.load(SeqCst) == 0, "the object was loaded during the old one's `Drop`");
        Ok(())
    });
}
