//! A tenant that stays behind takes no new one-way messages. But those on references that follow are left for its next
//! home once the hold begins, so they are *spared* unless they may be what keeps it behind.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::PeerId;

use crate::cap::Cap;
use crate::mailbox::Delivery;
use crate::owed::{Account, Extent, PATIENCE, Scope, Step};
use crate::vat::Tables;
use crate::workers::Whole;

/// Leaving tenants whom no shut session spares, until this is dropped. Nothing would wait for what they sent after their cut.
pub(super) struct Unspared(Vec<Arc<Account>>);

impl Drop for Unspared {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| _ = it.cuts.fetch_sub(1, SeqCst));
    }
}

impl Tables {
    /// Whether a neighbour's message on this reference is taken, though its host may have stayed behind.
    pub(super) fn spares(&self, scope: &Scope, target: &Cap) -> bool {
        scope.step == Step::CatchUp
            && target
                .hosted()
                .is_some_and(|(_, it)| !scope.unspared.contains(&it.id) && self.will_be_served(it.id))
            && target.lasting_name().is_some()
    }
}

impl Whole<'_> {
    pub(super) fn unspare_senders(&self, extent: &Extent) -> Unspared {
        let tenants = self.peers_of(extent).into_iter().filter_map(|it| self.host.live_peer(it));
        Unspared(tenants.map(|it| it.owed.clone()).inspect(|it| _ = it.cuts.fetch_add(1, SeqCst)).collect())
    }

    /// For tenants that are behind now. One is spared until such a message has waited long, or the drain has.
    pub(super) fn stop_sparing(&mut self, drain: u32, laggards: impl Iterator<Item = PeerId>) {
        let Some(place) = self.host.drains.iter().position(|it| it.id == drain) else { return };
        let (scope, now) = (&self.host.drains[place], self.host.awake);
        let has_waited = |it: &Delivery| {
            it.token.is_some() && now >= it.arrived + PATIENCE / 2 && it.target.follows_as().is_some()
        };
        let has_backlog = |peer| self.parts_of(peer).any(|it| it.mailbox.startable().any(has_waited));
        let spared = laggards.filter(|it| !scope.unspared.contains(it) && self.has_followers(*it));
        let unspared = Vec::from_iter(spared.filter(|&it| now >= scope.patience_ends() || has_backlog(it)));
        self.host.drains[place].unspared.extend(unspared);
    }

    fn has_followers(&self, peer: PeerId) -> bool {
        self.host.live_peer(peer).is_some_and(|it| it.has_followers.load(SeqCst))
    }
}
