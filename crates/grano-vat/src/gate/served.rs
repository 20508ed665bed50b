//! Names for the shares that this node's methods send messages for.
//!
//! Whoever gets such a message sends its own under the same name. So when a listener calls back, this node knows whose
//! share it works for, and the listener has learnt nothing of that. A name that is no longer known only causes a refusal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_wire::ForShare;
use parking_lot::Mutex;

use super::{Gates, WeakGates};
use crate::peer::Peer;
use crate::vat::Vat;

/// A caller may drop her reference as soon as she is answered. Its set is kept for one or two of these after its last use.
const KEPT: Duration = Duration::from_secs(15);

/// No more are kept in one such period. The others are known for as long as they are in use.
const MOST_KEPT: usize = 8192;

#[derive(Default)]
pub(crate) struct Served(Mutex<Names>);

#[derive(Default)]
struct Names {
    sets: BTreeMap<ForShare, WeakGates>,
    /// By the sets' serials.
    names: BTreeMap<u64, ForShare>,
    /// Those that have been used in this period.
    kept: Vec<Gates>,
}

impl Served {
    pub fn find(&self, name: ForShare) -> Option<Gates> {
        Some(self.0.lock().sets.get(&name)?.upgrade()).filter(|it| !it.is_empty())
    }
}

impl Gates {
    /// For the membranes of a call that `peer` is serving.
    #[inline]
    pub(crate) fn name_as_served<'a>(&self, peer: impl FnOnce() -> Option<&'a Arc<Peer>>) -> ForShare {
        match self.row().map_or(0, |row| row.served_as.load(Relaxed)) {
            0 => peer().map_or(ForShare::UNNAMED, |peer| self.note_served(&peer.vat)),
            name => ForShare(name),
        }
    }

    #[inline(never)]
    fn note_served(&self, vat: &Arc<Vat>) -> ForShare {
        let row = self.row().expect("it has a membrane");
        // Nothing could be saved under it.
        if self.iter().any(|gate| {
            gate.spec.tenure.is_none() && !gate.is_held() && !gate.is_stand_in && gate.limit().is_none()
        }) {
            row.served_as.store(ForShare::UNNAMED.0, Relaxed);
            return ForShare::UNNAMED;
        }
        let mut served = vat.served.0.lock();
        let is_first = served.sets.is_empty();
        let name = *served.names.entry(row.serial).or_insert_with(|| ForShare(vat.env.random() | 2));
        served.sets.insert(name, self.downgrade());
        if served.kept.len() < MOST_KEPT {
            served.kept.push(self.clone());
        }
        row.served_as.store(name.0, Relaxed);
        drop(served);
        if is_first {
            vat.spawn(vat.clone().forget_served()).detach();
        }
        name
    }
}

impl Vat {
    /// Runs while any is named.
    async fn forget_served(self: Arc<Self>) {
        // A set may hold its peer, and so this node.
        let stopped = scopeguard::guard(self.clone(), |vat| drop(std::mem::take(&mut *vat.served.0.lock())));
        let mut _earlier = Vec::new();
        loop {
            self.sleep_until(self.now() + KEPT).await;
            let kept = std::mem::take(&mut self.served.0.lock().kept);
            kept.iter().filter_map(Gates::row).for_each(|row| row.served_as.store(0, Relaxed));
            _earlier = kept;
            let Names { sets, names, .. } = &mut *self.served.0.lock();
            sets.retain(|_, set| set.is_alive());
            names.retain(|_, name| sets.contains_key(name));
            if sets.is_empty() {
                scopeguard::ScopeGuard::into_inner(stopped);
                return;
            }
        }
    }
}
