//! Copies of a promise: one that another peer holds, or one on the other side of a membrane.
//!
//! Each copy has a follower, which waits for the original. Followers can come to wait for each other in a ring,
//! over any number of nodes. They find that out by Mitchell and Merritt's labels: one that comes to wait for a copy
//! chooses a label higher than any that it has seen, and each passes on the highest. Only in a ring does a
//! follower get its own label back, so a chain may be of any length.

use std::future::pending;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use grano_proto::Resource;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, Result};

use crate::flat;
use crate::gate::Gates;
use crate::model::{Awaits, Cap, Command, Kind, Peer, Promise, Resolver, Vat};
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
    /// Waits until this reference has settled, or has become a promise that `will_do`. `relabel` tells the copy.
    pub(crate) fn follow(
        self,
        vat: Arc<Vat>,
        will_do: impl Fn(&Promise) -> bool,
        mut relabel: impl FnMut(u64),
    ) -> impl Future<Output = Result<Cap>> {
        // Read now, since the promise may move on before the first poll.
        let mut awaited = self.address().addr();
        async move {
            let (mut told, mut own) = (0, None);
            while let Kind::Promise(end) = &self.end().0
                && !will_do(end)
            {
                end.take_offer();
                let (heard, address) = (end.label.load(SeqCst), Arc::as_ptr(end).addr());
                let has_moved = std::mem::replace(&mut awaited, address) != address;
                if has_moved && matches!(end.awaits, Awaits::Original | Awaits::Arrival) {
                    told = *own.insert(label_above(told.max(heard), &vat));
                    relabel(told);
                } else if own == Some(heard) && Rule::BreakPromiseCycles.holds() {
                    mark("a cycle of promises was broken");
                    return Err(Error::failed("promises were resolved to each other"));
                } else if heard > told {
                    told = heard;
                    relabel(told);
                }
                end.until(|| end.resolution().is_some() || end.label.load(SeqCst) > heard).await;
            }
            Ok(self.shortened())
        }
    }
}

impl Peer {
    /// A promise for what `then` makes of `original`, once that [will do](Cap::follow). It [usually](Self::after_closing)
    /// breaks if one of `gates` closes first.
    pub(crate) fn copy_promise(
        self: &Arc<Self>,
        original: &Cap,
        awaits: Awaits,
        will_do: impl Fn(&Promise) -> bool + Send + 'static,
        gates: &Gates,
        then: impl FnOnce(Cap) -> Cap + Send + 'static,
    ) -> Cap {
        let copy = Promise::new(awaits);
        let (told, resolved) = (Arc::downgrade(&copy), Arc::downgrade(&copy));
        let relabel = move |label| told.upgrade().into_iter().for_each(|copy| copy.relabel(label));
        let settled = original.clone().follow(self.vat.clone(), will_do, relabel);
        let closed = (!gates.is_empty()).then(|| Box::pin(self.after_closing(gates, original)));
        // If the node halts, the resolver that this makes breaks the copy.
        let resolved = scopeguard::guard(resolved, |copy: Weak<Promise>| drop(Resolver(copy.upgrade())));
        self.vat.command(Command::Charge(self.clone(), Resource::Promises, COPY_WEIGHT));
        let charge = scopeguard::guard(self.clone(), |peer| {
            peer.vat.command(Command::Refund(peer.clone(), Resource::Promises, COPY_WEIGHT));
        });
        let follower = self.spawn(async move {
            let _charge = charge;
            let closed = async { if let Some(closed) = closed { closed.await } else { pending().await } };
            let outcome = either(settled, closed).await.map_or_else(Cap::broken, then);
            Resolver(scopeguard::ScopeGuard::into_inner(resolved).upgrade()).resolve(outcome);
        });
        copy.pending.lock().follower = Some(follower);
        if let Kind::Promise(end) = &original.end().0 {
            let (end, copy) = (end.clone(), copy.clone());
            // A piped message's references are copied under its promise's lock, and one may be that promise.
            flat::run(move || {
                let shutdown = end.pending.lock().shutdown.clone();
                copy.pending.lock().shutdown = shutdown;
            });
        }
        Cap(Kind::Promise(copy))
    }

    /// What a copy of `original` is made from once one of `gates` has closed.
    ///
    /// A reference that was only on its way here tells of nothing new, and its holder may have passed it back
    /// already. So it still goes out, revoked, and can be restored. Otherwise a move would lose the document.
    fn after_closing(
        self: &Arc<Self>,
        gates: &Gates,
        original: &Cap,
    ) -> impl Future<Output = Result<Cap>> + use<> {
        let (closed, vat, original) = (self.when_closed(gates.clone()), self.vat.clone(), original.clone());
        async move {
            let why = closed.await;
            if why.kind() != ErrorKind::Revoked {
                return Err(why);
            }
            let arrived =
                async { drop(original.clone().follow(vat.clone(), |it| !it.is_arriving(), drop).await) };
            either(arrived, vat.timers.until(vat.now() + vat.config.cert_ttl)).await;
            if original.is_pending() { Err(why) } else { Ok(original.shortened()) }
        }
    }
}
