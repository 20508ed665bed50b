//! Tells a peer in the abort what became of its one-way messages, since OCapN has no other way to.

use std::time::Duration;

use grano_vat::relay::PartySends;
use tokio::time::{sleep, timeout};

/// How long an abort waits for word of those that are queued, here or on another node.
const FOR_WORDS: Duration = Duration::from_secs(1);
const REVIEW: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Losses {
    /// Its deliveries that wanted no result, to any object.
    pub read: u64,
    /// Those of them that could not be queued.
    pub refused: u64,
    pub queued: PartySends,
}

impl Losses {
    /// Adds the counts to the reason of an abort. The peer knows how many it has written, and so how many were not read.
    pub async fn add_to(self, reason: String) -> String {
        let settled = async {
            while self.queued.has_pending() {
                sleep(REVIEW).await;
            }
        };
        _ = timeout(FOR_WORDS, settled).await;
        let lost = self.queued.tell();
        let (read, not_started, unconfirmed) = (self.read, self.refused + lost.not_started, lost.unconfirmed);
        format!(
            "{reason} (one-way messages: read={read} not_started={not_started} unconfirmed={unconfirmed})"
        )
    }
}
