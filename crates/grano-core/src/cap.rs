//! The untyped reference.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Weak};

use crate::link::Import;
use crate::object::Object;
use crate::promise::Promise;
use crate::reply::Message;
use crate::{
    Error, ErrorKind, Gate, Payload, Peer, PublicKey, Reply, Resolver, Responder, Result, Servant, turn,
};

/// A reference to an object: local, remote, promised or broken. Dropping the last copy releases it.
///
/// References to one object are equal. A promise equals only itself until it resolves, so resolve one
/// before using it as a key.
#[derive(Clone)]
pub struct Cap(pub(crate) Kind);

#[derive(Clone)]
pub(crate) enum Kind {
    Object(Arc<Object>),
    Gated(Arc<Gated>),
    Import(Arc<Import>),
    Promise(Arc<Promise>),
    Broken(Error),
}

pub(crate) struct Gated {
    pub object: Arc<Object>,
    pub gates: Vec<Arc<Gate>>,
}

/// What makes references equal. It grants nothing.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Identity(pub(crate) [u8; 24]);

impl Identity {
    /// Half of the node's key goes in, so that one node cannot pass its object off as another's.
    pub(crate) fn new(node: &PublicKey, object: u64) -> Identity {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&object.to_le_bytes());
        bytes[8..].copy_from_slice(&node.0[..16]);
        Identity(bytes)
    }

    fn object(&self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("eight of 24 bytes"))
    }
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
        Promise::open(None)
    }

    /// Sends a one-way message. An error means that it was not queued.
    pub fn send(&self, payload: Payload) -> Result<()> {
        self.post(Message::new(payload, Responder::none()))
    }

    /// Sends a call now, and returns its result later.
    pub fn call(&self, payload: Payload) -> Reply {
        let (responder, reply) = Responder::pair();
        self.deliver(payload, responder);
        reply
    }

    /// Sends a call whose result is a reference, which can be used at once.
    pub fn call_for_cap(&self, payload: Payload) -> Cap {
        let (promise, resolver) = Cap::promise();
        self.deliver(payload, resolver.into());
        promise
    }

    /// Like [`Cap::call_for_cap`], but if the call fails and no message on the promise can have run, they
    /// all go to what `recover` returns. It must be quick, and must not block.
    pub fn call_for_cap_or(
        &self,
        payload: Payload,
        recover: impl FnOnce(Error) -> Cap + Send + 'static,
    ) -> Cap {
        let (promise, resolver) = Cap::promise();
        resolver.promise().recover_with(Box::new(recover));
        self.deliver(payload, resolver.into());
        promise
    }

    /// Sends a call whose result, or failure to be queued, goes to `responder`.
    pub fn deliver(&self, payload: Payload, responder: Responder) {
        let _ = self.post(Message::new(payload, responder));
    }

    pub(crate) fn post(&self, message: Message) -> Result<()> {
        if let Err(error) = message.payload.check_size() {
            return message.responder.refuse(error);
        }
        if turn::is_holding_output() {
            if let Some(error) = self.failure().filter(|_| !message.responder.wants_reply()) {
                return Err(error.for_unsent());
            }
            turn::hold(turn::Held::Message(self.clone(), message));
            return Ok(());
        }
        self.dispatch(message)
    }

    /// A failure goes to the message's responder as well as being returned.
    pub(crate) fn dispatch(&self, message: Message) -> Result<()> {
        let target = self.shortest();
        match &target.0 {
            Kind::Object(_) | Kind::Gated(_) => Peer::post_local(target, message),
            Kind::Import(import) => import.send(message),
            Kind::Promise(promise) => promise.send(message),
            Kind::Broken(error) => message.responder.refuse(error.for_unsent()),
        }
    }

    /// This reference with its resolved promises taken off.
    pub fn shortest(&self) -> &Cap {
        let mut cap = self;
        while let Kind::Promise(promise) = &cap.0
            && let Some(next) = promise.resolution()
        {
            cap = next;
        }
        cap
    }

    /// Whether this is a promise that has yet to settle on an object or an error.
    pub fn is_pending(&self) -> bool {
        matches!(self.shortest().0, Kind::Promise(_))
    }

    /// Waits for this promise's own result, which may be a further promise, such as a hand-off under way.
    pub async fn resolved(&self) -> Result<Cap> {
        if let Kind::Promise(promise) = &self.0 {
            std::future::poll_fn(|cx| promise.poll_resolved(cx)).await;
        }
        match self.shortest() {
            Cap(Kind::Broken(error)) => Err(error.clone()),
            cap => Ok(cap.clone()),
        }
    }

    /// Waits until no promise stands between this reference and its object.
    pub async fn settled(&self) -> Result<Cap> {
        let mut cap = self.resolved().await?;
        while matches!(cap.0, Kind::Promise(_)) {
            cap = cap.resolved().await?;
        }
        Ok(cap)
    }

    /// Why this reference is broken, if that is known here and now.
    pub fn failure(&self) -> Option<Error> {
        let cap = self.shortest();
        match &cap.0 {
            Kind::Object(_) | Kind::Gated(_) => cap.object()?.owner()?.failure_through(cap.gates()),
            Kind::Import(import) => import.session.failure(),
            Kind::Promise(_) => None,
            Kind::Broken(error) => Some(error.clone()),
        }
    }

    /// The key of the peer that hosts the object, once known.
    pub fn host(&self) -> Option<PublicKey> {
        match &self.shortest().0 {
            Kind::Import(import) => Some(import.session.remote),
            _ => Some(self.object()?.owner()?.key()),
        }
    }

    /// The peer that hosts the object, if it is on this node.
    pub fn local_peer(&self) -> Option<Arc<Peer>> {
        self.object()?.owner().cloned()
    }

    /// Which object this is, once known. A hand-off's is known before it is redeemed.
    pub fn identity(&self) -> Option<Identity> {
        let mut cap = self;
        loop {
            match &cap.0 {
                Kind::Promise(promise) if promise.identity.is_some() => return promise.identity,
                Kind::Promise(promise) => cap = promise.resolution()?,
                Kind::Import(import) => {
                    return Some(Identity::new(&import.session.link.remote, import.object));
                }
                _ => {
                    let object = cap.object()?;
                    return Some(Identity::new(&object.owner()?.core().key(), object.id()));
                }
            }
        }
    }

    /// A copy of this local reference that also needs `gate` to be open.
    pub fn through(&self, gate: &Arc<Gate>) -> Result<Cap> {
        self.through_all(std::slice::from_ref(gate))
            .ok_or_else(|| Error::new(ErrorKind::Invalid, "only an object's host can put a gate on it"))
    }

    pub(crate) fn through_all(&self, more: &[Arc<Gate>]) -> Option<Cap> {
        let (object, mut gates) = (self.object()?.clone(), self.gates().to_vec());
        gates
            .extend(more.iter().filter(|new| !self.gates().iter().any(|old| Arc::ptr_eq(old, new))).cloned());
        Some(Cap(Kind::Gated(Arc::new(Gated { object, gates }))))
    }

    /// The gates that this local reference came through.
    pub fn gates(&self) -> &[Arc<Gate>] {
        match &self.shortest().0 {
            Kind::Gated(gated) => &gated.gates,
            _ => &[],
        }
    }

    /// A pointer to the local object that does not keep it alive, and carries no gates.
    pub fn downgrade(&self) -> Option<WeakCap> {
        self.object().map(|object| WeakCap(Arc::downgrade(object)))
    }

    /// Keeps a value until this hosted local object has been freed, and its own `Drop` has returned.
    pub fn keep_until_dropped(&self, keepsake: impl Send + 'static) {
        if let Some(object) = self.object() {
            object.keep_until_dropped(Box::new(keepsake));
        }
    }

    pub(crate) fn object(&self) -> Option<&Arc<Object>> {
        match &self.shortest().0 {
            Kind::Object(object) => Some(object),
            Kind::Gated(gated) => Some(&gated.object),
            _ => None,
        }
    }

    /// The same for copies of one reference while any of them lives, and for all references to a local object.
    /// Unlike equality, it tells apart remote references that may have come through different gates.
    pub fn address(&self) -> *const () {
        match &self.shortest().0 {
            Kind::Object(object) => Arc::as_ptr(object).cast(),
            Kind::Gated(gated) => Arc::as_ptr(&gated.object).cast(),
            Kind::Import(import) => Arc::as_ptr(import).cast(),
            Kind::Promise(promise) => Arc::as_ptr(promise).cast(),
            Kind::Broken(error) => error.message().as_ptr().cast(),
        }
    }
}

impl PartialEq for Cap {
    fn eq(&self, other: &Cap) -> bool {
        match (self.identity(), other.identity()) {
            (None, None) => self.address() == other.address(),
            (one, other) => one == other,
        }
    }
}

impl Eq for Cap {}

impl Hash for Cap {
    /// Only the object's number, so that the hash stays the same when an object finds its host.
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity().map(|identity| identity.object()).or_else(|| Some(self.object()?.id())).hash(state);
    }
}

impl fmt::Debug for Cap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.shortest().0 {
            Kind::Object(_) | Kind::Gated(_) => f.write_str("local"),
            Kind::Import(import) => write!(f, "remote at {:?}", import.session.remote),
            Kind::Promise(_) => f.write_str("promised"),
            Kind::Broken(error) => write!(f, "broken: {error:?}"),
        }
    }
}

/// See [`Cap::downgrade`].
#[derive(Clone, Default)]
pub struct WeakCap(Weak<Object>);

impl WeakCap {
    /// Whether the object still exists. Unlike an upgrade, asking does not put off the cycle collector.
    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// A reference with no gates, if the object is still alive.
    pub fn upgrade(&self) -> Option<Cap> {
        let object = self.0.upgrade()?;
        // Either the cycle collector sees the new count, or the touch sees that the object is a suspect.
        std::sync::atomic::fence(std::sync::atomic::Ordering::SeqCst);
        object.touch().then_some(Cap(Kind::Object(object)))
    }
}
