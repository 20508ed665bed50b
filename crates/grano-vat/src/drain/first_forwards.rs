//! A sender's first message through a facet, which nobody knows to be for a host that is leaving.
//!
//! So a holder that has facets passes that host's first question on to all its own senders, and answers once what they
//! had sent has been forwarded. Most of them have nothing to do with that host, and must not keep it from leaving. So
//! none is refused, and none is awaited for long.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use grano_proto::{FOR_SENDERS_TO_FACETS, ShutFeeds, TICK};

use crate::peer::Peer;

/// Any host can ask, as often as it likes. So each question that is passed on is followed by this much rest.
const REST: Duration = Duration::from_millis(1);

impl Peer {
    pub(crate) fn ask_senders_to_facets(self: &Arc<Self>) -> ShutFeeds {
        if !self.owed.has_had_facet.load(Relaxed) {
            return ShutFeeds::default();
        }
        let mut next = self.owed.next_asking.lock();
        if next.is_none() {
            self.vat.spawn(self.clone().keep_asking()).detach();
        }
        ShutFeeds { are_awaited: Some(next.get_or_insert_with(|| Arc::new(true.into())).clone()) }
    }

    async fn keep_asking(self: Arc<Self>) {
        while let Some(are_awaited) = self.begin_asking() {
            let asked = self.await_senders().await;
            are_awaited.store(false, SeqCst);
            self.vat.sleep_until(self.vat.now() + REST * asked as u32).await;
        }
    }

    /// What the hosts share that have asked since the last began, if any has.
    fn begin_asking(&self) -> Option<Arc<AtomicBool>> {
        let mut next = self.owed.next_asking.lock();
        next.take().filter(|it| Arc::strong_count(it) > 1).inspect(|_| *next = Some(Arc::new(true.into())))
    }

    /// Returns how many it has asked.
    async fn await_senders(&self) -> usize {
        let (vat, end) = (&self.vat, self.vat.now() + FOR_SENDERS_TO_FACETS);
        let (mut ask_next, mut links) = (vat.lock().ask_senders_in_steps(self.id), Vec::new());
        while let Some(senders) = { ask_next(&mut vat.lock()) } {
            links.push(senders);
            futures_lite::future::yield_now().await;
        }
        let asked = links.iter().map(Vec::len).sum();
        while !links.is_empty() && vat.now() < end {
            vat.sleep_until(vat.now() + TICK / 4).await;
            for senders in &mut links {
                let mut state = vat.lock();
                while senders.pop_if(|it| state.review_sender(it).is_none()).is_some() {}
            }
            links.retain(|senders| !senders.is_empty());
        }
        let mut feeds = BTreeSet::from_iter(self.owed.unforwarded.lock().keys().copied());
        while !feeds.is_empty() && vat.now() < end {
            vat.sleep_until(vat.now() + TICK / 4).await;
            feeds.retain(|feed| self.owed.unforwarded.lock().contains_key(feed));
        }
        asked
    }
}
