//! A keeper that stops keeps its links to the other members while it delivers what its guests have sent, so that it
//! still hears of a guest's removal.

use std::collections::BTreeSet;
use std::sync::Arc;

use grano_proto::LONGEST_LEAVE;
use grano_wire::PublicKey;

use crate::model::{Peer, Vat};
use crate::tenure::LONGEST_LAPSE;

impl Vat {
    /// Begins to [leave](Self::leave), except that the node's `own` peer goes on talking to `members`.
    ///
    /// Call the result now and then, until it says that nothing of the guests' has yet to start, or that a lease which
    /// is renewed now outlasts the stop.
    pub fn linger(
        self: &Arc<Self>,
        own: &Peer,
        members: Vec<PublicKey>,
        guests: Vec<Arc<Peer>>,
    ) -> impl FnMut() -> bool + Send + use<> {
        let limit = *self.stopping.began.get_or_init(|| self.now()) + (LONGEST_LEAVE - LONGEST_LAPSE);
        let mut tenants = self.peers();
        tenants.retain(|peer| peer.id != own.id);
        let (vat, ids) = (self.clone(), guests.iter().map(|guest| guest.id).collect::<BTreeSet<_>>());
        let mut state = self.lock();
        state.leave_all_but(own.id, members);
        state.sends_of(|peer| ids.contains(&peer), true);
        drop(state);
        move || {
            // Two nodes that linger together must not each wait for messages that the other will never start.
            tenants.iter().for_each(|peer| drop(peer.empty_mailbox()));
            let has_unsent = guests.iter().any(|guest| !guest.is_removed() && guest.has_unsent());
            let mut state = vat.lock();
            let mut sends = state.sends_of(|peer| ids.contains(&peer), false);
            state.have_started(&mut sends) && !has_unsent || vat.now() >= limit
        }
    }
}
