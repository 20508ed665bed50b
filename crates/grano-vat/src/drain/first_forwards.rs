//! One-way messages on a holder's promises or at her facets, which nobody knows to be for a host that is leaving.
//!
//! So she answers that host's first question once those that she has then have passed. If she has facets, she first
//! passes the question on to all her own senders. Most of them have nothing to do with that host, so none is refused.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use grano_proto::{AwaitedSender, ShutFeeds, TICK, Wait};

use crate::owed::Reach;
use crate::peer::Peer;

/// Any host can ask, as often as it likes. So each question that is passed on is followed by this much rest.
const REST: Duration = Duration::from_millis(1);

impl Peer {
    pub(crate) fn ask_senders_to_facets(self: &Arc<Self>) -> ShutFeeds {
        if !self.owed.has_had_facet.load(Relaxed) && !self.has_earlier(u32::MAX) {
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
            let is_wanted = || Arc::strong_count(&are_awaited) > 1;
            let asked = if self.owed.has_had_facet.load(Relaxed) { self.await_senders().await } else { 0 };
            if self.has_earlier(u32::MAX) {
                let (age, began) = (self.vat.rounds.begin(), self.vat.now());
                while is_wanted() && self.has_earlier(age) {
                    let pause = ((self.vat.now() - began) / 4).clamp(TICK / 4, 5 * TICK);
                    self.vat.sleep_until(self.vat.now() + pause).await;
                }
            }
            are_awaited.store(false, SeqCst);
            self.vat.sleep_until(self.vat.now() + REST * asked as u32).await;
        }
    }

    fn has_earlier(&self, age: u32) -> bool {
        self.owed.count_earlier(age, true, |reach| reach == Reach::PromisedSend) > 0
    }

    /// What the hosts share that have asked since the last began, if any has.
    fn begin_asking(&self) -> Option<Arc<AtomicBool>> {
        let mut next = self.owed.next_asking.lock();
        next.take().filter(|it| Arc::strong_count(it) > 1).inspect(|_| *next = Some(Arc::new(true.into())))
    }

    /// Returns how many it has asked.
    async fn await_senders(&self) -> usize {
        let vat = &self.vat;
        let (mut ask_next, mut links) = (vat.lock().ask_senders_in_steps(self.id), Vec::new());
        while let Some(senders) = { ask_next(&mut vat.lock()) } {
            links.push(senders);
            futures_lite::future::yield_now().await;
        }
        let asked = links.iter().map(Vec::len).sum();
        // Her own stop or move may want more of them, and they may be waiting for this in turn.
        let is_silent = |it: AwaitedSender| matches!(it.wait, Wait::Direct) && it.unsent.is_none();
        while !links.is_empty() {
            vat.sleep_until(vat.now() + TICK / 4).await;
            for senders in &mut links {
                let mut state = vat.lock();
                while senders.pop_if(|it| !state.review_sender(it).is_some_and(is_silent)).is_some() {}
            }
            links.retain(|senders| !senders.is_empty());
        }
        asked
    }
}
