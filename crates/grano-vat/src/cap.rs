//! The untyped reference: making one, and asking what it is.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use grano_proto::{Import, prefetch};
use grano_wire::{Error, ErrorKind, PublicKey, Result};

use crate::gate::Gate;
use crate::model::{Cap, Command, Gated, Kind, Object, Peer, Promise, Remote, Resolver, Servant};
use crate::turn;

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

    /// This reference with its resolved promises taken off.
    #[inline]
    pub fn shortest(&self) -> &Cap {
        let mut cap = self;
        while let Kind::Promise(promise) = &cap.0
            && let Some(next) = promise.resolution()
        {
            cap = next;
        }
        cap
    }

    /// Hints that a message will be sent on this, so that what it needs is loaded while the arguments are encoded.
    #[inline]
    pub fn prefetch(&self) {
        match &self.shortest().0 {
            Kind::Remote(remote) => prefetch::value(&*remote.session),
            Kind::Object(object) => prefetch::shared(&**object),
            _ => {}
        }
    }

    /// Whether this is a promise that has yet to settle on an object or an error.
    pub fn is_pending(&self) -> bool {
        matches!(self.shortest().0, Kind::Promise(_))
    }

    /// Waits for this promise's own result, which may be a further promise, such as a hand-off under way.
    pub async fn resolved(&self) -> Result<Cap> {
        if let Kind::Promise(promise) = &self.0 {
            promise.until(|| promise.resolution().is_some()).await;
        }
        match self.shortest() {
            Cap(Kind::Broken(error)) => Err(error.clone()),
            cap => Ok(cap.clone()),
        }
    }

    /// Like [`Cap::resolved`], for the caller: a method that returned a broken reference has still run.
    pub async fn answered(&self) -> Result<Cap> {
        self.resolved().await.map_err(|error| match &self.0 {
            Kind::Promise(promise)
                if error.kind() == ErrorKind::NotDelivered && promise.has_returned.load(Acquire) =>
            {
                Error::new(ErrorKind::OutcomeUnknown, error.message())
            }
            _ => error,
        })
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
            Kind::Object(_) | Kind::Gated(_) => cap.hosted()?.1.failure_through(cap.gates()),
            Kind::Remote(remote) => remote.session.failure.get().cloned(),
            Kind::Promise(_) => None,
            Kind::Broken(error) => Some(error.clone()),
        }
    }

    /// The key of the peer that hosts the object, once known.
    pub fn host(&self) -> Option<PublicKey> {
        match &self.shortest().0 {
            Kind::Remote(remote) => Some(remote.session.remote),
            _ => Some(self.hosted()?.1.key),
        }
    }

    /// The peer that hosts the object, if it is on this node.
    pub fn local_peer(&self) -> Option<Arc<Peer>> {
        self.hosted().map(|(_, host)| host.clone())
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
    #[inline]
    pub fn gates(&self) -> &[Arc<Gate>] {
        match &self.shortest().0 {
            Kind::Gated(gated) => &gated.gates,
            _ => &[],
        }
    }

    #[inline]
    pub(crate) fn object(&self) -> Option<&Arc<Object>> {
        match &self.shortest().0 {
            Kind::Object(object) => Some(object),
            Kind::Gated(gated) => Some(&gated.object),
            _ => None,
        }
    }
}

impl fmt::Debug for Cap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.shortest().0 {
            Kind::Object(_) | Kind::Gated(_) => f.write_str("local"),
            Kind::Remote(remote) => write!(f, "remote at {:?}", remote.session.remote),
            Kind::Promise(_) => f.write_str("promised"),
            Kind::Broken(error) => write!(f, "broken: {error:?}"),
        }
    }
}

impl Remote {
    #[inline]
    pub fn import(&self) -> Import {
        Import { session: self.session.id, export: self.export, object: self.object }
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.session.vat.command(Command::DropImport(self.import()));
    }
}
