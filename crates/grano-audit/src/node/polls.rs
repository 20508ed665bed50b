//! Calls that are answered late, so that some are waiting when their caller's access ends.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::client::{any_counter, millis_below, noted, roll};
use super::handle::{Handle, log_answer};
use crate::record::{Event, Stamp, log};

/// Polls, or has another tenant do so, whom a cut between this node and the host does not reach.
pub fn entrust(handle: Handle, length: Duration) {
    match any_counter().filter(|_| roll(4) > 0) {
        Some(counter) => {
            counter.desk.poll(handle.give(), length).on_reply(|taken| _ = noted("passing a reference", taken))
        }
        None => drop(tokio::spawn(start(handle, length))),
    }
}

/// Starts a few polls, which end at any time within `length`. Nobody else may be using the object.
pub async fn start(mut handle: Handle, length: Duration) {
    let mut answers = Vec::new();
    for _ in 0..3 {
        let (stamp, wait) = (handle.stamp(true), millis_below(length.as_millis() as u64 + 1));
        let reply =
            if roll(2) == 0 { handle.cell.poll(stamp, wait) } else { handle.cell.poll_later(stamp, wait) };
        answers.push(async move { log_answer(stamp, reply.await) });
    }
    futures_util::future::join_all(answers).await;
}

/// A method's wait. It answers even a caller who has gone.
pub async fn wait_for_news(stamp: Stamp, wait: Duration) {
    log(Event::Listening { stamp });
    if timeout(wait, grano::caller_gone()).await.is_ok() {
        log(Event::Deserted { stamp });
        sleep(millis_below(300)).await;
    }
    log(Event::Replying { stamp });
}
