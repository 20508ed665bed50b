//! How far a node has got with shutting down.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use grano_wire::PublicKey;
use crate::dep::Mutex;

use crate::ids::PeerId;
use crate::shared::directory::Directory;

/// A peer that can still call these nodes.
pub type Spared = (PeerId, Vec<PublicKey>);

#[derive(Default)]
pub struct Closing {
    has_begun: AtomicBool,
    is_final: AtomicBool,
    spared: Mutex<Option<Spared>>,
    /// The nodes that may be this one's relays, each with whether its link has no more of its own to deliver.
    relays: Mutex<BTreeMap<PublicKey, bool>>,
    /// Present in a stop: each peer's sends whose sessions have ended before they were known to have started.
    pub unconfirmed: Mutex<Option<BTreeMap<PublicKey, usize>>>,
}

impl Closing {
    /// No more links are made, and no new messages taken.
    pub fn begin(&self, spared: Option<Spared>) {
        *self.spared.lock() = spared;
        self.has_begun.store(true, SeqCst);
    }

    /// Nor are links made for what had been accepted.
    pub fn finish(&self) {
        self.is_final.store(true, SeqCst);
        self.has_begun.store(true, SeqCst);
    }

    #[inline]
    pub fn has_begun(&self) -> bool {
        self.has_begun.load(SeqCst)
    }

    pub fn is_final(&self) -> bool {
        self.is_final.load(SeqCst)
    }

    /// A node that is leaving still does, if an accepted message waits for a hand-off or for a ticket to be opened.
    pub fn may_dial(&self, has_unsent: impl FnOnce() -> bool) -> bool {
        !self.has_begun() || !self.is_final() && has_unsent()
    }

    pub fn set_relays(&self, relays: &[PublicKey]) {
        *self.relays.lock() = relays.iter().map(|&relay| (relay, false)).collect();
    }

    /// Notes that the link to `node` is done. Returns whether it may end, which a relay's may only once all are done.
    pub fn may_end(&self, node: &PublicKey, directory: &Directory) -> bool {
        let mut relays = self.relays.lock();
        let Some(is_done) = relays.get_mut(node) else { return true };
        *is_done = true;
        let done = relays.iter().filter(|&(relay, &is_done)| is_done && directory.open_to(relay).is_some());
        done.count() == directory.open_len()
    }

    pub fn spares_node(&self, node: &PublicKey) -> bool {
        self.spared.lock().as_ref().is_some_and(|(_, nodes)| nodes.contains(node))
    }

    pub fn spares_peer(&self, peer: PeerId) -> bool {
        self.spared.lock().as_ref().is_some_and(|(spared, _)| *spared == peer)
    }
}
