//! Memory that the host takes on another node's word, counted against that node's link.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano_wire::PublicKey;

use crate::effort::Sorted;

/// The part of what a link owes that is due to one peer. It needs no lock, because what is charged may be freed on
/// any thread.
#[derive(Clone)]
pub struct Tab(Arc<Sums>);

struct Sums {
    own: AtomicUsize,
    link: Arc<AtomicUsize>,
}

/// Bytes that stay on a [`Tab`] until this is dropped.
pub struct Charge(Tab, usize);

/// All the tabs of one link.
#[derive(Default)]
pub struct Tabs {
    total: Arc<AtomicUsize>,
    by_peer: Sorted<PublicKey, Tab>,
    /// Where the search for unused ones goes on.
    next: Option<PublicKey>,
}

impl Tabs {
    pub fn of(&mut self, peer: PublicKey) -> Tab {
        if let Some(tab) = self.by_peer.get(&peer) {
            return tab.clone();
        }
        // Two for each new one, so that the search goes round faster than the table grows.
        self.drop_next_if_unused();
        self.drop_next_if_unused();
        let tab = Tab(Arc::new(Sums { own: AtomicUsize::new(0), link: self.total.clone() }));
        self.by_peer.insert(peer, tab.clone());
        tab
    }

    fn drop_next_if_unused(&mut self) {
        let onward = self.next.iter().flat_map(|next| self.by_peer.range(next..));
        let mut tabs =
            onward.chain(self.by_peer.iter()).map(|(&peer, tab)| (peer, Arc::strong_count(&tab.0)));
        let (first, second) = (tabs.next(), tabs.next());
        drop(tabs);
        self.next = second.map(|(peer, _)| peer);
        if let Some((peer, 1)) = first {
            self.by_peer.remove(&peer);
        }
    }

    pub fn bytes(&self) -> usize {
        // The total is seldom in the cache.
        if self.by_peer.is_empty() { 0 } else { self.total.load(Relaxed) }
    }
}

impl Tab {
    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.own.fetch_add(bytes, Relaxed);
        self.0.link.fetch_add(bytes, Relaxed);
        Charge(self.clone(), bytes)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.own.load(Relaxed)
    }
}

impl Charge {
    pub fn tab(&self) -> &Tab {
        &self.0
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Charge(Tab(sums), bytes) = self;
        sums.own.fetch_sub(*bytes, Relaxed);
        sums.link.fetch_sub(*bytes, Relaxed);
    }
}
