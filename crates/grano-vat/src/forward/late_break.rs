//! A neighbour's forward that has left for another node when a gate of her reference breaks.
//!
//! That node checks her gates too, but hears of their end later than she would. So the forward counts as a turn that is
//! starting behind them, which no break is shown before. Her messages that come meanwhile fail as `Failed`.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::peer_removed;
use grano_wire::Error;

use super::Trail;
use crate::call::Upstream;
use crate::cap::object::FORWARDS;
use crate::cap::{Cap, Object};
use crate::gate::{Entered, Gates, OnItsWay};
use crate::peer::Peer;
use crate::wait::{either, until};

/// Until this is dropped, her gates show no break.
pub(super) struct LateBreak {
    gates: Gates,
    /// The peer of the first facet.
    host: Arc<Peer>,
    _on_its_way: OnItsWay,
}

impl Trail {
    /// For a forward that is about to go on `route`. Only the gates of a ledger or of another node can break.
    pub(super) fn put_off_break(self: &Arc<Self>, route: &Cap) -> Option<LateBreak> {
        let first = Some(self.first()).filter(|it| matches!(it.came_by, Some(Upstream::Neighbour(_))))?;
        let gates = Some(&first.facet.2).filter(|it| it.has_held() || it.tenures().next().is_some())?;
        let host = first.host.upgrade().filter(|_| route.end().object().is_none())?;
        host.far_forwards.late_breaks().fetch_add(1, SeqCst);
        Some(LateBreak { gates: gates.clone(), host, _on_its_way: OnItsWay(Entered::new(gates)) })
    }
}

impl LateBreak {
    /// The break may have been shown already, so the forward must not leave.
    pub fn failure(&self) -> Option<Error> {
        self.gates.failure(self.host.vat.now())
    }

    /// Lasts until the forward has its `result`, or until the gates have ended and it has started or never will.
    pub async fn last_for<T>(self, result: impl Future<Output = T>, trail: &Arc<Trail>) -> T {
        let (mut result, host) = (pin!(result), &self.host);
        let settled = async {
            let ended = || self.failure().or_else(|| host.is_removed().then(peer_removed));
            // A revocation waits for the other node by itself.
            if host.when(&self.gates, ended).await.is_broken() {
                trail.confirm(trail.routes()).await;
            }
            None
        };
        let known = either(async { Some(result.as_mut().await) }, settled).await;
        // A peer that has been cut off fails its calls at once, though they may still start.
        until(&host.removal, || !host.is_removed() || host.is_seen_removed()).await;
        drop(self);
        if let Some(known) = known { known } else { result.await }
    }
}

impl Drop for LateBreak {
    fn drop(&mut self) {
        self.host.far_forwards.late_breaks().fetch_sub(1, SeqCst);
    }
}

impl Cap {
    /// What a message is told whose turn finds that this reference's gates have ended.
    #[cold]
    pub(crate) fn refusal_for(&self, failure: Error) -> Error {
        let is_put_off = |(object, host): (&Arc<Object>, &Arc<Peer>)| {
            object.has(FORWARDS) && host.far_forwards.has_late_breaks()
        };
        let is_early =
            self.as_held().is_some() && !self.gates().is_quiet() && self.hosted().is_some_and(is_put_off);
        if is_early && failure.is_broken() { Error::lost_forward(failure) } else { failure }
    }
}
