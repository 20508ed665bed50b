//! The wait that a shutdown and a move of a ledger share.

use std::time::Duration;

use grano_vat::{Drain, Progress};
use tokio::time::{Instant, sleep};

const SHORTEST_REST: Duration = Duration::from_millis(1);
/// How many times as long as a look took it rests afterwards.
const REST: u32 = 9;
/// A look may only have lost its core, and a hold has seconds.
const LONGEST_REST: Duration = Duration::from_millis(250);

/// A look can hold every worker up, and takes longer under the backlog that this causes. So most of the time is
/// theirs, and a long wait looks less often.
#[cfg(any(test, feature = "ledger"))]
pub(crate) async fn until(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    let mut look = began;
    while !holds() {
        sleep(rest_after(look, began)).await;
        look = Instant::now();
    }
}

fn rest_after(look: Instant, began: Instant) -> Duration {
    let least = (began.elapsed() / 100).clamp(SHORTEST_REST, Duration::from_millis(10));
    (REST * look.elapsed()).clamp(least, LONGEST_REST)
}

/// Polls a drain until it is over, or `is_called_off`.
pub(crate) async fn finish(drain: &mut Drain, mut is_called_off: impl FnMut(&Drain) -> bool) -> Progress {
    let began = Instant::now();
    loop {
        let (look, progress) = (Instant::now(), drain.poll());
        if progress != Progress::Working || is_called_off(drain) {
            return progress;
        }
        sleep(if drain.is_slicing() { SHORTEST_REST.max(look.elapsed()) } else { rest_after(look, began) })
            .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slow_looks_take_a_tenth_of_the_time() {
        const LOOK: Duration = Duration::from_millis(20);
        let (began, mut looks) = (Instant::now(), 0);
        until(|| {
            std::thread::sleep(LOOK);
            looks += 1;
            looks > 3
        })
        .await;
        assert!(began.elapsed() >= 3 * 10 * LOOK, "four looks came within {:?}", began.elapsed());
    }
}
