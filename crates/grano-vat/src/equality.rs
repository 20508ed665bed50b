//! When two references are the same.
//!
//! Only an object's host can say what a reference is. One that merely claims an identity hashes by that claim,
//! for life, and equals other references only once the host has confirmed it. A promise that is hashed before
//! anything is known of it keeps that hash too, and so goes on being equal only to its own copies.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::rules::Rule;
use grano_wire::Identity;

use crate::model::{Cap, Kind, Promise};

// The values of `Promise::hashed_by`.
const UNHASHED: u8 = 0;
const ADDRESS: u8 = 1;
const RESOLUTION: u8 = 2;

impl Promise {
    fn is_hashed_by_address(&self) -> bool {
        self.hashed_by.load(SeqCst) == ADDRESS
    }

    /// Promises that fail may share one error, and are not the same for that.
    fn sound_resolution(&self) -> Option<&Cap> {
        self.resolution().filter(|next| !matches!(next.0, Kind::Broken(_)))
    }

    /// Decides once and for all.
    fn hashed_resolution(&self) -> Option<&Cap> {
        let by = if self.sound_resolution().is_some() { RESOLUTION } else { ADDRESS };
        let _ = self.hashed_by.compare_exchange(UNHASHED, by, SeqCst, SeqCst);
        if self.is_hashed_by_address() { None } else { self.resolution() }
    }
}

impl Cap {
    /// Which object this is, once that is certain.
    pub fn identity(&self) -> Option<Identity> {
        let mut cap = self;
        loop {
            match &cap.0 {
                Kind::Promise(promise) if promise.claim.is_some() && promise.is_believed() => {
                    return promise.claim;
                }
                Kind::Promise(promise) => cap = promise.resolution()?,
                Kind::Wrapped(wrapped) => cap = &wrapped.cap,
                Kind::Remote(remote) => {
                    return Some(Identity { node: remote.session.node, object: remote.object });
                }
                _ => {
                    return cap
                        .hosted()
                        .map(|(object, host)| Identity { node: host.vat.key(), object: object.id() });
                }
            }
        }
    }

    /// Whether it says which object it is, and the host has yet to agree or refuse.
    pub(crate) fn unconfirmed_claim(&self) -> Option<Identity> {
        match &self.end().0 {
            Kind::Promise(promise) if self.identity().is_none() => promise.claim,
            _ => None,
        }
    }

    /// The first reference in the chain that decides the hash.
    fn anchor(&self) -> &Cap {
        self.follow_while(|promise| promise.sound_resolution().filter(|_| !promise.is_hashed_by_address()))
    }

    /// Goes through guards, and through promises that claim nothing for as long as `next` does.
    fn follow_while(&self, next: impl Fn(&Promise) -> Option<&Cap>) -> &Cap {
        let mut cap = self;
        loop {
            cap = match &cap.0 {
                Kind::Wrapped(wrapped) => &wrapped.cap,
                Kind::Promise(promise)
                    if promise.claim.is_none()
                        && let Some(next) = next(promise) =>
                {
                    next
                }
                _ => return cap,
            };
        }
    }

    /// The same for copies of one reference while any of them lives, and for all references to a local object.
    pub fn address(&self) -> *const () {
        self.end().own_address()
    }

    fn own_address(&self) -> *const () {
        match &self.0 {
            Kind::Object(object) => Arc::as_ptr(object).cast(),
            Kind::Gated(gated) => Arc::as_ptr(&gated.object).cast(),
            Kind::Remote(remote) => remote.as_ptr().cast(),
            Kind::Promise(promise) => Arc::as_ptr(promise).cast(),
            Kind::Wrapped(wrapped) => wrapped.cap.own_address(),
            Kind::Broken(error) => error.message().as_ptr().cast(),
        }
    }

    /// Whether both lead to one object by one way, so that whatever cuts one off cuts off the other.
    pub fn has_same_path(&self, other: &Cap) -> bool {
        let is_same = match (&self.end().0, &other.end().0) {
            (Kind::Remote(one), Kind::Remote(other)) => one.import() == other.import(),
            _ => self.address() == other.address() && self.gates() == other.gates(),
        };
        is_same && self.guard_gates() == other.guard_gates()
    }

    /// A hash that references with the same path share.
    pub fn path_hash(&self) -> u64 {
        match &self.end().0 {
            Kind::Remote(remote) => remote.object.0 ^ remote.export.0,
            _ => self.address().addr() as u64 ^ self.gates().serial().wrapping_mul(0x9e37_79b9_7f4a_7c15),
        }
    }
}

impl Promise {
    fn is_believed(&self) -> bool {
        self.is_confirmed.load(SeqCst) || !Rule::ConfirmIdentity.holds()
    }
}

impl PartialEq for Cap {
    fn eq(&self, other: &Cap) -> bool {
        let identity = |cap: &Cap| match &cap.0 {
            Kind::Promise(promise) if promise.claim.is_none() => None,
            _ => cap.identity(),
        };
        let (one, other) = (self.anchor(), other.anchor());
        one.own_address() == other.own_address()
            || identity(one).is_some_and(|it| Some(it) == identity(other))
    }
}

impl Eq for Cap {}

impl Hash for Cap {
    /// Only the object's number, so that the hash stays the same when an object finds its host.
    fn hash<H: Hasher>(&self, state: &mut H) {
        let cap = self.follow_while(Promise::hashed_resolution);
        let object = match &cap.0 {
            Kind::Promise(promise) => promise.claim.map(|claim| claim.object),
            Kind::Remote(remote) => Some(remote.object),
            _ => cap.object().map(|object| object.id()),
        };
        object.map_or(cap.own_address().addr() as u64, |object| object.0).hash(state);
    }
}
