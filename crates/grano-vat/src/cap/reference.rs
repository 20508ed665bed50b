//! The untyped reference: making one, and asking what it is.

use std::fmt;
use std::sync::atomic::Ordering::Acquire;
use std::sync::{Arc, OnceLock};

use grano_proto::prefetch;
use grano_proto::rules::Rule;
use grano_wire::{Error, ErrorKind, Identity, PublicKey, Result};

use crate::call::{Awaits, Promise, Resolver};
use crate::cap::handle::{Handle, Remote};
use crate::cap::once_arc::Once;
use crate::cap::{Object, Servant};
use crate::gate::{Gate, Gates};
use crate::membrane::{Membrane, Past};
use crate::moving::latest;
use crate::peer::Peer;
use crate::sends::SharedSends;
use crate::turn;

/// A reference to an object: local, remote, promised or broken. Dropping the last copy releases it.
#[derive(Clone)]
pub struct Cap(pub(crate) Kind);

// SAFETY: the compiler checks the one field, below. It leads to all of a node's tables, and a program that had to follow
// it there would reach the compiler's recursion limit.
unsafe impl Send for Cap {}
unsafe impl Sync for Cap {}
const _: fn(&Kind) -> &(dyn Send + Sync) = |field| field;

#[derive(Clone)]
pub(crate) enum Kind {
    Object(Arc<Object>),
    Gated(Arc<Gated>),
    Remote(Handle),
    Promise(Arc<Promise>),
    Wrapped(Arc<Wrapped>),
    Broken(Error),
}

pub(crate) struct Gated {
    pub object: Arc<Object>,
    pub gates: Gates,
    pub past: Past,
    /// The neighbour of its host that it was passed to. See `holder`.
    pub holder: Option<Arc<Peer>>,
    pub sends: Once<SharedSends>,
}

/// A reference with something that only its holder takes notice of.
pub(crate) struct Wrapped {
    pub cap: Cap,
    pub role: Role,
    /// Where its messages go once a guard has ended with no revocation.
    pub fence: OnceLock<Cap>,
}

pub(crate) enum Role {
    /// It came in through this membrane. `earlier` is what guarded it before that.
    Guard { membrane: Membrane, earlier: Gates },
    /// The call with this number gives it outright.
    Outright(u64),
}

impl Cap {
    /// A new object. Its host is the running peer, or else the first peer that passes it on.
    pub fn new(servant: Box<dyn Servant>) -> Cap {
        Cap(Kind::Object(turn::with_peer(|peer| Object::new(servant, peer))))
    }

    /// A reference on which every message fails with `error`.
    pub fn broken(error: Error) -> Cap {
        Cap(Kind::Broken(error))
    }

    /// A reference whose messages wait until the resolver says where they go.
    pub fn promise() -> (Cap, Resolver) {
        Promise::open(Awaits::Answer)
    }

    /// This reference with its resolved promises taken off, and the imports whose hosts have moved.
    #[inline(always)]
    pub fn shortest(&self) -> &Cap {
        let mut cap = self;
        loop {
            cap = match &cap.0 {
                Kind::Promise(promise) if let Some(next) = promise.resolution() => next,
                _ => return cap.moved().map_or(cap, latest),
            };
        }
    }

    /// The same with its guards taken off too: what it is, as opposed to what its holder may do with it.
    #[inline]
    pub(crate) fn end(&self) -> &Cap {
        match &self.0 {
            Kind::Object(_) => self,
            Kind::Gated(gated) if gated.following().is_none() => self,
            Kind::Remote(remote) if !remote.follows() => self,
            _ => self.find_end(),
        }
    }

    #[inline(never)]
    fn find_end(&self) -> &Cap {
        let mut cap = self;
        loop {
            cap = match &cap.0 {
                Kind::Wrapped(wrapped) => &wrapped.cap,
                Kind::Promise(promise) if let Some(next) = promise.resolution() => next,
                Kind::Remote(remote) if remote.successor().is_none() => return cap,
                Kind::Gated(gated) if gated.following().is_none() => return cap,
                Kind::Remote(_) | Kind::Gated(_) => return cap.end_of_moved(),
                Kind::Object(_) | Kind::Promise(_) | Kind::Broken(_) => return cap,
            };
        }
    }

    /// For one that may have moved.
    #[inline(never)]
    fn end_of_moved(&self) -> &Cap {
        let mut cap = self.shortest();
        while let Kind::Wrapped(wrapped) = &cap.0 {
            cap = wrapped.cap.shortest();
        }
        cap
    }

    /// The same, except that a reference which has been parked is still what its queued messages were sent on.
    #[inline]
    pub(crate) fn as_queued(&self) -> &Cap {
        if matches!(self.0, Kind::Gated(_)) { self } else { self.end() }
    }

    /// The promise that this is, resolved or not, within any guards.
    pub(crate) fn own_promise(&self) -> Option<&Arc<Promise>> {
        let mut cap = self;
        while let Kind::Wrapped(wrapped) = &cap.0 {
            cap = &wrapped.cap;
        }
        if let Kind::Promise(promise) = &cap.0 { Some(promise) } else { None }
    }

    /// A copy with no resolved promise in it, behind the same guards.
    pub(crate) fn shortened(&self) -> Cap {
        self.map_end(|end| Ok(end.clone())).unwrap_or_else(Cap::broken)
    }

    /// Hints that a message will be sent on this, so that what it needs is loaded while the arguments are encoded.
    #[inline]
    pub fn prefetch(&self) {
        match &self.end().0 {
            Kind::Remote(remote) => prefetch::value(&*remote.session),
            Kind::Object(object) => prefetch::shared(&**object),
            Kind::Gated(gated) => prefetch::shared(&**gated),
            _ => {}
        }
    }

    /// Whether this is a promise that has yet to settle on an object or an error.
    pub fn is_pending(&self) -> bool {
        matches!(self.end().0, Kind::Promise(_))
    }

    /// Whether this is a hand-off that its host has yet to honour.
    #[inline]
    pub(crate) fn is_gift(&self) -> bool {
        matches!(&self.end().0, Kind::Promise(promise) if matches!(promise.awaits, Awaits::Gift(_)))
    }

    /// Waits for this promise's own result, which may be a further promise, such as a hand-off under way.
    pub async fn resolved(&self) -> Result<Cap> {
        if let Some(promise) = self.own_promise() {
            promise.take_offer();
            promise.until(|| promise.resolution().is_some()).await;
        }
        match self.shortened() {
            Cap(Kind::Broken(error)) => Err(error),
            cap => Ok(cap),
        }
    }

    /// For the caller: waits for the method's result, and for any promise that it passed on, but not for a hand-off.
    ///
    /// A method whose result turns out to be broken has still run, so the error never says that it did not.
    pub async fn answered(&self) -> Result<Cap> {
        self.result().await?.returned().await
    }

    /// The first half of that: what the method returned.
    pub async fn result(&self) -> Result<Cap> {
        let has_returned = || self.own_promise().is_some_and(|promise| promise.has_returned.load(Acquire));
        let result = self.resolved().await;
        result.map_err(|error| if has_returned() { error.for_started() } else { error })
    }

    /// The second half, for a reference that a method has returned.
    pub async fn returned(&self) -> Result<Cap> {
        let is_given = |promise: &Arc<Promise>| matches!(promise.awaits, Awaits::Gift(_) | Awaits::Offer(_));
        let mut cap = self.shortened();
        while matches!(cap.0, Kind::Broken(_)) || cap.own_promise().is_some_and(|promise| !is_given(promise))
        {
            cap = cap.resolved().await.map_err(|error| error.for_started())?;
        }
        Ok(cap)
    }

    /// Waits until no promise stands between this reference and its object.
    pub async fn settled(&self) -> Result<Cap> {
        let mut cap = self.resolved().await?;
        while cap.own_promise().is_some() {
            cap = cap.resolved().await?;
        }
        Ok(cap)
    }

    /// Why this reference is broken, if that is known here and now.
    pub fn failure(&self) -> Option<Error> {
        let (cap, guard) = match self.unwrap() {
            Ok(unwrapped) => unwrapped,
            Err(error) => return Some(error),
        };
        let ended = guard.and_then(|guard| {
            if let Some(error) = guard.overdue() {
                return Some(error);
            }
            let why = guard.refusal(guard.peer.vat.now())?;
            self.behind_ended(&guard, why).failure()
        });
        ended.or_else(|| match &cap.0 {
            Kind::Object(_) | Kind::Gated(_) => {
                cap.holders_break().or_else(|| cap.hosted()?.1.failure_through(cap.gates()))
            }
            Kind::Remote(remote) if let Some(inherited) = remote.inherited() => inherited.guarded.failure(),
            // It may have moved since it was looked at.
            Kind::Remote(remote) => remote.failure().filter(|_| remote.successor().is_none()),
            Kind::Promise(_) | Kind::Wrapped(_) => None,
            Kind::Broken(error) => Some(error.clone()),
        })
    }

    /// The key of the peer that hosts the object, once known.
    pub fn host(&self) -> Option<PublicKey> {
        match &self.end().0 {
            Kind::Remote(remote) => Some(remote.session.remote),
            _ => Some(self.hosted()?.1.key),
        }
    }

    /// The peer that hosts the object, if it is on this node.
    pub fn local_peer(&self) -> Option<Arc<Peer>> {
        self.hosted().map(|(_, host)| host.clone())
    }

    /// Which object this is, once its host has said so. It stays the same when the reference breaks.
    pub fn identity(&self) -> Option<Identity> {
        match &self.end().0 {
            Kind::Remote(remote) => Some(Identity { node: remote.session.node, object: remote.object }),
            Kind::Promise(promise) => {
                promise.take_offer();
                None
            }
            _ => self.hosted().map(|(object, host)| Identity { node: host.vat.key(), object: object.id() }),
        }
    }

    /// The same for copies of one reference while any of them lives, and for all references to a local object.
    pub fn address(&self) -> *const () {
        match &self.end().0 {
            Kind::Object(object) => Arc::as_ptr(object).cast(),
            Kind::Gated(gated) => Arc::as_ptr(&gated.object).cast(),
            Kind::Remote(remote) => remote.as_ptr().cast(),
            Kind::Promise(promise) => Arc::as_ptr(promise).cast(),
            Kind::Wrapped(wrapped) => wrapped.cap.address(),
            Kind::Broken(error) => error.message().as_ptr().cast(),
        }
    }

    /// Whether both lead to one object by one way, so that whatever cuts one off cuts off the other.
    pub fn has_same_path(&self, other: &Cap) -> bool {
        let is_same = match (&self.end().0, &other.end().0) {
            (Kind::Remote(one), Kind::Remote(other)) => one.import() == other.import(),
            _ => {
                self.address() == other.address()
                    && self.gates() == other.gates()
                    && self.past() == other.past()
            }
        };
        is_same && self.guard_gates() == other.guard_gates()
    }

    /// A hash that references with the same path share.
    pub fn path_hash(&self) -> u64 {
        match &self.end().0 {
            Kind::Remote(remote) => remote.object.0 ^ remote.export.0,
            _ => {
                let gates = self.gates().serial().wrapping_mul(0x9e37_79b9_7f4a_7c15);
                self.address().addr() as u64 ^ gates ^ self.past().hash()
            }
        }
    }

    /// A copy of this local reference that also needs `gate` to be open.
    pub fn through(&self, gate: &Arc<Gate>) -> Result<Cap> {
        self.through_all(&Gates::NONE.with(gate)?)
    }

    /// The same for a set of gates.
    pub fn through_all(&self, added: &Gates) -> Result<Cap> {
        self.map_end(|end| end.gain(added, || Past::Unknown))
    }

    /// This local object behind more gates. If any is new, it has that `past`.
    pub(crate) fn gain(&self, added: &Gates, past: impl FnOnce() -> Past) -> Result<Cap> {
        let not_here = || Error::new(ErrorKind::Invalid, "only an object's host can put a gate on it");
        let (object, gates) = (self.object().ok_or_else(not_here)?, self.gates().union(added)?);
        let past = if gates.len() > self.gates().len() {
            past()
        } else if added.has_role() && *self.past() != Past::Unknown && Rule::RoleOutlastsRestoring.holds() {
            // It may have that role only from a crossing that can be undone.
            Past::Unknown
        } else {
            return Ok(self.clone());
        };
        Ok(Cap::behind(object, past, gates).held_by(self.holder()))
    }

    pub(crate) fn behind(object: &Arc<Object>, past: Past, gates: Gates) -> Cap {
        match gates.is_empty() {
            true => Cap(Kind::Object(object.clone())),
            false => Cap(Kind::Gated(Arc::new(Gated {
                object: object.clone(),
                gates,
                past,
                holder: None,
                sends: Once::default(),
            }))),
        }
    }

    #[inline]
    pub(crate) fn past(&self) -> &Past {
        match &self.as_queued().0 {
            Kind::Gated(gated) => &gated.past,
            _ => &Past::Unknown,
        }
    }

    /// The gates that this local reference came through.
    #[inline(always)]
    pub fn gates(&self) -> &Gates {
        match &self.0 {
            Kind::Gated(gated) => &gated.gates,
            Kind::Object(_) => Gates::NONE,
            _ => self.local_end().1,
        }
    }

    #[inline(always)]
    pub(crate) fn object(&self) -> Option<&Arc<Object>> {
        match &self.0 {
            Kind::Object(object) => Some(object),
            Kind::Gated(gated) => Some(&gated.object),
            _ => self.local_end().0,
        }
    }

    /// A turn asks for these dozens of times, and its target is never a promise or guarded. One more arm in either
    /// would make it a jump through a table, which a processor with cold caches gets wrong.
    #[cold]
    #[inline(never)]
    fn local_end(&self) -> (Option<&Arc<Object>>, &Gates) {
        match &self.end().0 {
            Kind::Object(object) => (Some(object), Gates::NONE),
            Kind::Gated(gated) => (Some(&gated.object), &gated.gates),
            _ => (None, Gates::NONE),
        }
    }
}

impl fmt::Debug for Cap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.end().0 {
            Kind::Object(_) | Kind::Gated(_) => f.write_str("local"),
            Kind::Remote(remote) => write!(f, "remote at {:?}", remote.session.remote),
            Kind::Promise(_) | Kind::Wrapped(_) => f.write_str("promised"),
            Kind::Broken(error) => write!(f, "broken: {error:?}"),
        }
    }
}

impl Remote {
    fn failure(&self) -> Option<Error> {
        let (session, import) = (&self.session, self.import());
        let own = || session.may_have_broken(import).then(|| session.vat.lock().import_failure(import))?;
        session.failure.get().cloned().or_else(own)
    }
}
