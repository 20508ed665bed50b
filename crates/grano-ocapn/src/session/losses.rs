//! Tells a peer in the abort what became of its one-way messages, since OCapN has no other way to.

use std::time::Duration;

use grano_vat::Lost;
use grano_vat::relay::PartySends;
use tokio::time::{sleep, timeout};

/// How long an abort waits for word of those that are queued, here or on another node.
const FOR_WORDS: Duration = Duration::from_secs(1);
/// How long the reply to a goodbye waits for them.
pub(super) const FOR_GOODBYE: Duration = Duration::from_secs(5);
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
    /// What to say in place of a clean close, which tells the peer that all have started.
    pub async fn last_word(&self) -> Option<String> {
        let lost = timeout(FOR_GOODBYE, self.settled()).await;
        match lost.map(|lost| self.refused + lost.total()) {
            Ok(0) => None,
            Ok(count) => Some(format!("{count} of its one-way messages were lost")),
            Err(_) => Some("some of its one-way messages have yet to start".into()),
        }
    }

    async fn settled(&self) -> Lost {
        loop {
            match self.queued.settled() {
                Some(lost) => return lost,
                None => sleep(REVIEW).await,
            }
        }
    }

    /// Adds the counts to the reason of an abort. The peer knows how many it has written, and so how many were not read.
    pub async fn add_to(self, reason: String) -> String {
        _ = timeout(FOR_WORDS, self.settled()).await;
        let lost = self.queued.tell();
        let (read, not_started, unconfirmed) = (self.read, self.refused + lost.not_started, lost.unconfirmed);
        format!(
            "{reason} (one-way messages: read={read} not_started={not_started} unconfirmed={unconfirmed})"
        )
    }
}
