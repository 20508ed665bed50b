//! Keeps a share behind the messages that its giver sent through an equal handle.
//!
//! A barrier covers what is in its lane. A confirmed promise already equals other references to its object,
//! but its messages join that lane only when it resolves. Until then the others are passed on as promises.
//! Whoever gave such a promise can put it off, so it breaks if it holds them up for long.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;
use std::time::Duration;

use grano_proto::Config;
use grano_wire::{Identity, PublicKey, Time};
use parking_lot::Mutex;

use crate::model::{Cap, Kind, Peer, Promise, Twins};
use crate::wait::any;

/// No honest promise waits longer with a witness, since its host's own barrier would have ended.
fn longest_barrier(config: &Config) -> Duration {
    config.lease + config.cert_ttl
}

impl Promise {
    /// The host has said that this is the object which it claims to be.
    pub fn confirm(self: &Arc<Self>, holder: Option<Arc<Peer>>) {
        if let Some((holder, claim)) = holder.zip(self.claim) {
            let mut twins = holder.twins_at(&claim.node).lock();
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

    /// For a confirmed promise that has come to wait at its giver's barrier.
    pub fn start_patience(&self, witness: Cap) {
        let vat = self.twin.get().map(|(holder, _)| &holder.vat);
        self.set_witness(witness, vat.map_or(Time::NEVER, |vat| vat.now() + longest_barrier(&vat.config)));
    }

    /// A promise that a witness confirmed may resolve to a gift, which must then be equal to all that it was.
    pub fn pass_confirmation_to(&self, target: &Cap) {
        if let (Some((holder, _)), Kind::Promise(next)) = (self.twin.get(), &target.end().0)
            && !next.is_confirmed.load(SeqCst)
        {
            next.confirm(Some(holder.clone()));
            self.witness().into_iter().for_each(|witness| next.start_patience(witness));
        }
    }

    /// For a promise that has resolved, after a fence. It keeps its place while its messages wait on another.
    pub fn leave_twins(self: &Arc<Self>) {
        let Some(((holder, place), claim)) = self.twin.get().zip(self.claim) else { return };
        let key = (claim.object, *place);
        let leave = move |holder: Arc<Peer>| drop(holder.twins_at(&claim.node).lock().promises.remove(&key));
        let leave = scopeguard::guard(holder.clone(), leave);
        if let Some(next) = self.resolution().filter(|next| next.is_pending()).cloned() {
            let wait = async move {
                let (_leave, _) = (leave, next.settled().await);
            };
            holder.spawn(wait).detach();
        }
    }
}

impl Peer {
    /// A reference to a local object does not say which peer holds it, so those have one list for the node.
    fn twins_at(&self, node: &PublicKey) -> &Mutex<Twins> {
        if *node == self.vat.key() { &self.vat.twins } else { &self.twins }
    }

    /// The oldest of its confirmed promises for this object that has messages, among those placed below `end`.
    fn busy_twin(&self, identity: Identity, end: u64) -> Option<Cap> {
        let twins = self.twins_at(&identity.node).lock();
        let mut promises =
            twins.promises.range((identity.object, 0)..(identity.object, end)).map(|(_, it)| it);
        let is_busy = |promise: &&Arc<Promise>| {
            promise.claim == Some(identity)
                && promise.has_messages.load(SeqCst)
                && promise.resolution().is_none_or(Cap::is_pending)
        };
        promises.find(is_busy).map(|promise| Cap(Kind::Promise(promise.clone())))
    }

    /// Waits until `share`, which is placed at `end`, has no busy twin before it.
    async fn outlast_twins(&self, share: &Promise, target: &Cap, identity: Identity, end: u64) {
        // A witness also starts the patience of the share's own copies, which must outlast that of its twins.
        let shows_witness = self.vat.now() + self.vat.config.lease / 8;
        while let Some(twin) = self.busy_twin(identity, end) {
            let Kind::Promise(twin) = &twin.end().0 else { continue };
            let (mut changes, now) = ([twin.changed.listen(), self.vat.ticked.listen()], self.vat.now());
            // A share of a promise would have had to wait anyway.
            let is_held_up = !target.is_pending();
            if let Some(witness) = twin.witness().filter(|_| now >= shows_witness || !is_held_up) {
                share.set_witness(witness, Time::NEVER);
            }
            if is_held_up {
                twin.give_up(now);
            }
            if twin.resolution().is_none() {
                any(&mut changes).await;
            }
        }
    }
}

impl Cap {
    /// For a reference that is being passed on. If it must wait, it is replaced by a promise for itself.
    #[inline]
    pub(crate) fn wait_for_twins(&mut self) {
        let Ok((end, guard)) = self.unwrap() else { return };
        let holder = match &end.0 {
            Kind::Remote(remote) => Some(&remote.session.local),
            Kind::Promise(promise) => promise.twin.get().map(|(holder, _)| holder),
            _ => end.hosted().map(|(_, host)| host),
        };
        let sender = guard.as_ref().map(|guard| &guard.peer).or(holder);
        if let Some(promise) = sender.and_then(|sender| sender.behind_stalled(self.without_mark())) {
            *self = self.mark_like(promise);
            return;
        }
        let is_busy = |&(holder, identity): &(&Arc<Peer>, _)| holder.busy_twin(identity, u64::MAX).is_some();
        let Some((holder, identity)) = holder.zip(end.identity()).filter(is_busy) else { return };
        let (holder, target, (promise, resolver)) =
            (holder.clone(), self.shortened(), Promise::open(Some(identity)));
        let (peer, end) = (holder.clone(), holder.twins_at(&identity.node).lock().next_place);
        resolver.promise().confirm(Some(holder.clone()));
        resolver.promise().pending.lock().shutdown = Arc::downgrade(&holder.vat.unsent);
        let wait = async move {
            peer.outlast_twins(resolver.promise(), &target, identity, end).await;
            resolver.resolve(target);
        };
        holder.spawn(wait).detach();
        *self = self.mark_like(promise);
    }
}
