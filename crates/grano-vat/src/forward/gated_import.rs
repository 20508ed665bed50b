//! Another node's object behind a caller's gates. Only its host can check those, so the facet's peer hands the
//! import to itself as it would to her (`offer`).

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::cap::Cap;
use crate::gate::Gates;
use crate::membrane::Membrane;
use crate::peer::Peer;

/// An import as a facet's forwards reach it, behind their caller's gates. See `forward`.
pub(crate) struct GatedImport {
    /// It is a promise until its host holds the gates.
    pub gated: Cap,
    pub is_used: AtomicBool,
    /// They keep its key in [`Peer::gated_imports`] from coming to mean others.
    pub _keys: (Cap, Gates),
}

/// A [`GatedImport`] that has not been used for this long is let go, since it keeps its object.
const KEPT_FOR: Duration = Duration::from_secs(20);
/// How often that is looked at, and how long one that has broken goes on failing its messages.
const REVIEW: Duration = Duration::from_secs(1);

impl Peer {
    /// `import` behind `gates`, which its host then holds. That takes two round trips, so it is kept for a while.
    pub(super) fn gated_import(self: &Arc<Self>, import: &Cap, gates: &Gates) -> Cap {
        let key = (gates.serial(), import.address().addr());
        if let Some(known) = self.gated_imports.lock().get(&key).and_then(|known| known.upgrade()) {
            known.is_used.store(true, Relaxed);
            return known.gated.clone();
        }
        let gated =
            gates.revocable_part().map(|gates| Membrane::new(self, gates).let_out(import, Some(self)));
        let (gated, _keys) = (gated.unwrap_or_else(Cap::broken), (import.clone(), gates.clone()));
        let entry = Arc::new(GatedImport { gated: gated.clone(), is_used: false.into(), _keys });
        self.gated_imports.lock().insert(key, Arc::downgrade(&entry));
        let peer = self.clone();
        let keep = async move {
            let mut idle = Duration::ZERO;
            while idle < KEPT_FOR && entry.gated.failure().is_none() {
                peer.vat.sleep_until(peer.vat.now() + REVIEW).await;
                idle = if entry.is_used.swap(false, Relaxed) { Duration::ZERO } else { idle + REVIEW };
            }
            peer.gated_imports.lock().remove(&key);
        };
        self.vat.spawn(keep).detach();
        gated
    }
}
