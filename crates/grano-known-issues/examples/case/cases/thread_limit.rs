//! Methods that compute for a millisecond keep no more threads busy than `threads` allows.

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use grano::{Fallible, Node, Ref, Result};

use crate::stage::{check, offer, secs, site};

static RUNNING: AtomicUsize = AtomicUsize::new(0);

fn compute(rounds: u64) {
    (0..rounds).fold(1_u64, |sum, round| black_box(sum.wrapping_mul(31) ^ round));
}

fn rounds_per_millisecond() -> u64 {
    let time = |_| {
        let began = Instant::now();
        compute(1_000_000);
        began.elapsed()
    };
    (1_000_000.0 * Duration::from_millis(1).div_duration_f64((0..20).map(time).min().unwrap())) as u64
}

struct Thumbnailer;

#[grano::object]
impl Thumbnailer {
    /// Never blocks. Returns how many were running when it began.
    pub fn render(&mut self, rounds: u64) -> usize {
        let running = RUNNING.fetch_add(1, SeqCst) + 1;
        compute(rounds);
        RUNNING.fetch_sub(1, SeqCst);
        running
    }
}

pub async fn run() -> Fallible<()> {
    let rounds = rounds_per_millisecond();
    let c = Node::builder().threads(1).listen("127.0.0.1:0").await?;
    let (carol, (_a, alice), mut objects) = (c.transient_peer(), site().await?, Vec::new());
    for _ in 0..64 {
        objects.push(offer(&carol, Thumbnailer, &alice).await?);
    }

    let until = Instant::now() + secs(3);
    let load = async |object: Ref<Thumbnailer>| {
        let mut seen = Vec::new();
        while Instant::now() < until {
            seen.push(object.render(rounds).await?);
        }
        Result::<_>::Ok(seen)
    };
    let mut seen = try_join_all(objects.into_iter().map(load)).await?.concat();
    seen.sort();
    let median = seen[seen.len() / 2];
    check!(median <= 4, "with `threads(1)`, a median of {median} methods ran at once");
    Ok(())
}
