//! Copies of a promise: one that another peer holds, or one on the other side of a membrane.
//!
//! Each copy has a follower, which waits for the original. Followers can come to wait for each other in a ring,
//! over any number of nodes. They find that out by Mitchell and Merritt's labels: one that comes to wait for a copy
//! chooses a label higher than any that it has seen, and each passes on the highest. Only in a ring does a
//! follower get its own label back, so a chain may be of any length.

use std::iter::successors;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use grano_proto::Resource;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, Result};

use crate::call::{Awaits, Promise, Resolver};
use crate::cap::{Cap, Kind};
use crate::gate::{self, Excused, Gates};
use crate::peer::Peer;
use crate::run::Command;
use crate::vat::Vat;
use crate::wait::either;

/// A copy and its follower take as much memory as this many imported promises.
const COPY_WEIGHT: usize = 3;

/// A label counts in its high half. The low half is random, so that no two followers choose the same.
fn label_above(highest: u64, vat: &Vat) -> u64 {
    (highest | u64::from(u32::MAX)).saturating_add(1) | vat.env.random() >> 32
}

impl Promise {
    /// Whether what it settles on has already been given, so that its settling tells of nothing new.
    pub(crate) fn is_arriving(&self) -> bool {
        !matches!(self.awaits, Awaits::Answer | Awaits::Original)
    }
}

impl Cap {
    /// When the last of the promises that this has passed through was decided, not counting what was only arriving.
    fn decided_at(&self) -> u64 {
        let promises = successors(self.own_promise(), |promise| promise.resolution()?.own_promise());
        let decided = promises.filter(|promise| !promise.is_arriving() && promise.resolution().is_some());
        decided.map(|promise| promise.decided_at.load(Relaxed)).max().unwrap_or_default()
    }
}

impl Cap {
    /// What a copy of this promise waits for.
    pub(crate) fn awaits_of_copy(&self) -> Awaits {
        match &self.end().0 {
            Kind::Promise(promise) if promise.is_arriving() => Awaits::Arrival(None),
            _ => Awaits::Original,
        }
    }
}

/// Waits for an original on behalf of its copy.
pub(crate) struct Follower<F> {
    original: Cap,
    vat: Arc<Vat>,
    /// Tells the copy.
    relabel: F,
    /// The address of the promise that it waits for.
    awaited: usize,
    told: u64,
    own: Option<u64>,
}

impl<F: FnMut(u64)> Follower<F> {
    pub fn new(original: Cap, vat: Arc<Vat>, relabel: F) -> Self {
        Follower { awaited: original.address().addr(), original, vat, relabel, told: 0, own: None }
    }

    /// Waits until the original has settled, or has become a promise that `will_do`.
    pub async fn until(&mut self, will_do: impl Fn(&Promise) -> bool) -> Result<Cap> {
        while let Kind::Promise(end) = &self.original.end().0
            && !will_do(end)
        {
            end.take_offer();
            let (heard, address) = (end.label.load(SeqCst), Arc::as_ptr(end).addr());
            let has_moved = std::mem::replace(&mut self.awaited, address) != address;
            if has_moved && matches!(end.awaits, Awaits::Original | Awaits::Arrival(_)) {
                self.told = *self.own.insert(label_above(self.told.max(heard), &self.vat));
                (self.relabel)(self.told);
            } else if self.own == Some(heard) && Rule::BreakPromiseCycles.holds() {
                mark("a cycle of promises was broken");
                return Err(Error::failed("promises were resolved to each other"));
            } else if heard > self.told {
                self.told = heard;
                (self.relabel)(heard);
            }
            end.until(|| end.resolution().is_some() || end.label.load(SeqCst) > heard).await;
        }
        Ok(self.original.shortened())
    }

    /// Waits until the original has settled, for a copy that has gone out through `gates`.
    ///
    /// What it settles on is a late result, unless it `is_given` already and only on its way here. Then it tells of
    /// nothing new, and its holder may have passed it back. So it still goes out after a revocation, and can be
    /// restored. Otherwise a move would lose the document.
    async fn until_let_out(&mut self, peer: Arc<Peer>, gates: Gates, mut is_given: bool) -> Result<Cap> {
        let closed = || peer.when_closed(gates.clone());
        loop {
            if !is_given {
                let given = either(self.until(Promise::is_arriving), async { Err(closed().await) }).await?;
                let is_error = matches!(given.0, Kind::Broken(_));
                let made_at = if is_error { gate::moment() } else { self.original.decided_at() };
                if !peer.may_tell(&gates, &Excused::ClosedSince(made_at)).await
                    && Rule::JudgeResolutions.holds()
                {
                    return Err(closed().await);
                }
                if !given.is_pending() {
                    return Ok(given);
                }
            }
            let too_late = async {
                let why = closed().await;
                if why.kind() == ErrorKind::Revoked {
                    peer.vat.timers.until(peer.vat.now() + peer.vat.config.cert_ttl).await;
                }
                Err(why)
            };
            let arrived = either(self.until(|promise| !promise.is_arriving()), too_late).await?;
            if !arrived.is_pending() && !matches!(arrived.0, Kind::Broken(_)) {
                return Ok(arrived);
            }
            is_given = false;
        }
    }
}

impl Peer {
    /// A promise for what `then` makes of `original`, once that has settled or [will do](Follower::until).
    pub(crate) fn copy_promise(
        self: &Arc<Self>,
        original: &Cap,
        awaits: Awaits,
        will_do: impl Fn(&Promise) -> bool + Send + 'static,
        then: impl FnOnce(Cap) -> Cap + Send + 'static,
    ) -> Cap {
        self.copy(original, awaits, |mut follower| async move { follower.until(will_do).await.map(then) })
    }

    /// The same for a promise that goes out through `gates`. It breaks if one of them closes first.
    pub(crate) fn copy_promise_out(
        self: &Arc<Self>,
        original: &Cap,
        gates: &Gates,
        then: impl FnOnce(Cap) -> Cap + Send + 'static,
    ) -> Cap {
        let is_given = matches!(&original.end().0, Kind::Promise(promise) if promise.is_arriving());
        let (peer, gates) = (self.clone(), gates.clone());
        self.copy(original, Awaits::Original, |mut follower| async move {
            follower.until_let_out(peer, gates, is_given).await.map(then)
        })
    }

    fn copy<T: Future<Output = Result<Cap>> + Send + 'static>(
        self: &Arc<Self>,
        original: &Cap,
        awaits: Awaits,
        follow: impl FnOnce(Follower<Box<dyn FnMut(u64) + Send>>) -> T,
    ) -> Cap {
        let copy = Promise::new(awaits);
        copy.is_shut
            .store(matches!(&original.end().0, Kind::Promise(it) if it.is_shut.load(Relaxed)), Relaxed);
        let (told, resolved) = (Arc::downgrade(&copy), Arc::downgrade(&copy));
        let relabel = move |label| told.upgrade().into_iter().for_each(|copy| copy.relabel(label));
        let follower = Follower::new(
            original.clone(),
            self.vat.clone(),
            Box::new(relabel) as Box<dyn FnMut(u64) + Send>,
        );
        let outcome = Box::pin(follow(follower));
        // If the node halts, the resolver that this makes breaks the copy.
        let resolved = scopeguard::guard(resolved, |copy: Weak<Promise>| drop(Resolver(copy.upgrade())));
        self.vat.command(Command::Charge(self.clone(), Resource::Promises, COPY_WEIGHT));
        let charge = scopeguard::guard(self.clone(), |peer| {
            peer.vat.command(Command::Refund(peer.clone(), Resource::Promises, COPY_WEIGHT));
        });
        let followed = original.clone();
        let follower = self.spawn(async move {
            let _charge = charge;
            let outcome = outcome.await.unwrap_or_else(Cap::broken);
            let copy = scopeguard::ScopeGuard::into_inner(resolved).upgrade();
            copy.iter().for_each(|copy| copy.decided_at.store(followed.decided_at(), Relaxed));
            Resolver(copy).resolve(outcome);
        });
        let mut pending = copy.pending.lock();
        (pending.follower, pending.account) = (Some(follower), Arc::downgrade(&self.owed));
        drop(pending);
        Cap(Kind::Promise(copy))
    }
}
