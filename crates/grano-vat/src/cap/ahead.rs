//! Hints that load a message's rows side by side. With thousands of tenants, few of them are in the cache.

use std::mem::offset_of;
use std::sync::Arc;

use grano_wire::prefetch;

use crate::cap::{Cap, Gated, Kind, Object};
use crate::peer::Peer;
use crate::vat::Common;

/// The fields that every message reads.
#[inline]
fn prefetch_peer(peer: &Arc<Peer>) {
    for offset in [offset_of!(Peer, kept_for), offset_of!(Peer, is_removed), offset_of!(Peer, owed)] {
        prefetch::line(Arc::as_ptr(peer).wrapping_byte_add(offset));
    }
}

impl Common {
    /// What it takes to queue a message for `object`.
    #[inline]
    pub(crate) fn prefetch_turn(&self, object: &Object) {
        self.claims.prefetch(object.id());
        object.owner().into_iter().for_each(prefetch_peer);
    }
}

impl Gated {
    #[inline]
    pub(crate) fn prefetch_parts(&self) {
        prefetch::shared(&*self.object);
        self.gates.prefetch();
    }
}

impl Cap {
    /// What lies beyond that which [`Cap::prefetch`] has loaded.
    #[inline]
    pub(crate) fn prefetch_rows(&self) {
        match &self.0 {
            Kind::Remote(remote) => {
                remote.session.whereabouts.prefetch();
                prefetch_peer(&remote.session.local);
            }
            Kind::Object(object) => {
                object.owner().into_iter().for_each(|host| host.vat.common.prefetch_turn(object))
            }
            Kind::Gated(gated) => gated.prefetch_parts(),
            _ => {}
        }
    }
}
