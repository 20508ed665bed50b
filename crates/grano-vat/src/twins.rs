//! Keeps a share behind the messages that its giver sent through an equal handle.
//!
//! A barrier covers what is in its lane. A confirmed promise already equals other references to its object,
//! but its messages join that lane only when it resolves. Until then the others are passed on as promises.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;

use grano_wire::Identity;

use crate::model::{Cap, Kind, Peer, Promise};

impl Promise {
    /// The host has said that this is the object which it claims to be.
    pub fn confirm(self: &Arc<Self>, holder: Option<Arc<Peer>>) {
        if let Some((holder, claim)) = holder.zip(self.claim) {
            let mut twins = holder.twins.lock();
            let place = twins.next_place;
            let is_first = self.twin.set((holder.clone(), place)).is_ok();
            // Either this sees the resolution, or `leave_twins` sees the place.
            fence(SeqCst);
            if is_first && self.resolution().is_none() {
                twins.promises.insert((claim.object, place), self.clone());
            }
            twins.next_place += 1;
        }
        self.is_confirmed.store(true, SeqCst);
    }

    /// For a promise that has resolved, after a fence.
    pub fn leave_twins(&self) {
        if let Some(((holder, place), claim)) = self.twin.get().zip(self.claim) {
            holder.twins.lock().promises.remove(&(claim.object, *place));
        }
    }
}

impl Peer {
    /// The oldest of its confirmed promises for this object that has messages, among those placed below `end`.
    fn busy_twin(&self, identity: Identity, end: u64) -> Option<Cap> {
        let twins = self.twins.lock();
        let mut promises =
            twins.promises.range((identity.object, 0)..(identity.object, end)).map(|(_, it)| it);
        let is_busy = |promise: &&Arc<Promise>| {
            promise.claim == Some(identity)
                && promise.has_messages.load(SeqCst)
                && promise.resolution().is_none()
        };
        promises.find(is_busy).map(|promise| Cap(Kind::Promise(promise.clone())))
    }
}

impl Cap {
    /// For a reference that is being passed on. If it must wait, it is replaced by a promise for itself.
    #[inline]
    pub(crate) fn wait_for_twins(&mut self) {
        let end = self.shortest();
        let holder = match &end.0 {
            Kind::Remote(remote) => Some(&remote.session.local),
            Kind::Promise(promise) => promise.twin.get().map(|(holder, _)| holder),
            _ => end.hosted().map(|(_, host)| host),
        };
        let Some(holder) = holder.filter(|holder| !holder.twins.lock().promises.is_empty()) else { return };
        let Some(identity) = end.identity().filter(|&it| holder.busy_twin(it, u64::MAX).is_some()) else {
            return;
        };
        let (holder, target, (promise, resolver)) =
            (holder.clone(), end.clone(), Promise::open(Some(identity)));
        let (peer, end) = (holder.clone(), holder.twins.lock().next_place);
        resolver.promise().confirm(Some(holder.clone()));
        let wait = async move {
            while let Some(twin) = peer.busy_twin(identity, end) {
                let _ = twin.settled().await;
            }
            resolver.resolve(target);
        };
        holder.spawn(wait).detach();
        *self = promise;
    }
}
