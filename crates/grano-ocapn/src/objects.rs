//! The core objects that stand for OCapN's things: foreign objects, and data that a promise resolved to.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, Weak},
};

use futures_util::{FutureExt, future::BoxFuture};
use grano::Ref;
use grano_vat::untyped::AsCap;
use grano_vat::{Call, Cap, Identity, Method, Payload, Peer, Result, Servant};
use parking_lot::Mutex;

use crate::{
    budget::Charge,
    handle::{Handle, not_sent},
    keys::Id,
    origin::Origin,
    value::invalid,
};

/// One of a peer's own objects in its message, or a promise that may turn out to be one.
pub(crate) type Listener = BoxFuture<'static, Option<Arc<Origin>>>;

/// Takes every method name.
pub(crate) const fn any_method(exclusive: bool, is_async: bool) -> Option<Method> {
    Some(Method { index: 0, exclusive, is_async })
}

#[derive(Clone)]
pub(crate) enum Role {
    Proxy(Arc<Origin>),
    /// The object owns it, where the cycle collector can see it.
    Datum(Weak<Payload>),
}

/// Tells apart the sessions that foreign objects came over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SessionId(pub(crate) Id);

/// The session of a foreign object whose proxy is on this node. [`Ref::host`] names the same peer for them all.
pub fn session_of<T: ?Sized>(object: &Ref<T>) -> Option<SessionId> {
    object.as_cap().keepsake()
}

/// Hosts the stand-ins, and recognises them when they come back.
pub(crate) struct Objects {
    pub peer: Arc<Peer>,
    roles: Mutex<HashMap<Identity, Role>>,
}

/// Forgets an object's role when the object goes.
pub(crate) struct Registration {
    objects: Arc<Objects>,
    identity: Arc<OnceLock<Identity>>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        // Dropped outside the lock, since it may hold the last of a session.
        let role = self.identity.get().and_then(|identity| self.objects.roles.lock().remove(identity));
        drop(role);
    }
}

impl Objects {
    pub fn new(peer: Arc<Peer>) -> Arc<Self> {
        peer.set_relay();
        Arc::new(Self { peer, roles: Mutex::default() })
    }

    pub fn host<S: Servant>(self: &Arc<Self>, role: Role, servant: impl FnOnce(Registration) -> S) -> Cap {
        let slot = Arc::new(OnceLock::new());
        let cap =
            self.peer.host(Box::new(servant(Registration { objects: self.clone(), identity: slot.clone() })));
        let identity = *slot.get_or_init(|| cap.identity().expect("a hosted object has an identity"));
        self.roles.lock().insert(identity, role);
        cap
    }

    fn role(&self, cap: &Cap) -> Option<Role> {
        // Asking may start a redemption, which takes the node's lock.
        let identity = cap.identity()?;
        self.roles.lock().get(&identity).cloned()
    }

    pub fn is_stand_in(&self, cap: &Cap) -> bool {
        self.role(cap).is_some()
    }

    /// Which references in a payload for `session` are its peer's own objects. They lose their resolved promises, and
    /// any that resolves later goes as a promise, since the messages on it may not have left.
    pub fn going_home(&self, payload: &mut Payload, session: &Handle) -> Vec<(usize, Arc<Origin>)> {
        let own = |(index, cap): (usize, &mut Cap)| {
            let object = self.as_object(cap)?;
            let origin = self.origin(&object).filter(|origin| origin.session.id == session.id)?;
            *cap = object;
            Some((index, origin))
        };
        payload.caps.iter_mut().enumerate().filter_map(own).collect()
    }

    /// The objects in a payload that are exports of that session's peer.
    pub fn hosted_by(self: &Arc<Self>, payload: &Payload, session: &Handle) -> Vec<Listener> {
        let (id, mut listeners) = (session.id, Vec::new());
        let own =
            move |objects: &Self, cap: &Cap| objects.origin(cap).filter(|origin| origin.session.id == id);
        for cap in &payload.caps {
            if cap.is_pending() {
                let (objects, cap) = (self.clone(), cap.clone());
                listeners.push(async move { own(&objects, &cap.settled().await.ok()?) }.boxed());
            } else if let Some(origin) = own(self, cap) {
                listeners.push(std::future::ready(Some(origin)).boxed());
            }
        }
        listeners
    }

    /// Whether `cap` leads straight to an export of that session's peer.
    pub fn is_from(&self, cap: &Cap, session: &Handle) -> bool {
        self.origin(cap).is_some_and(|origin| origin.session.id == session.id)
    }

    /// Where a proxy leads, unless the reference has come through a gate other than its own.
    /// Naming the foreign object directly would then let its holder go round that gate.
    pub fn origin(&self, cap: &Cap) -> Option<Arc<Origin>> {
        match self.role(cap)? {
            Role::Proxy(origin) if cap.gates().iter().all(|gate| Arc::ptr_eq(gate, &origin.gate)) => {
                Some(origin)
            }
            _ => None,
        }
    }

    /// What a promise for `value` resolves to. The core's promises only resolve to objects, so data is boxed.
    pub fn promised(self: &Arc<Self>, value: Payload, charge: Option<Charge>) -> Cap {
        match value.as_cap() {
            Some(cap) => cap.clone(),
            None => {
                let value = Arc::new(value);
                self.host(Role::Datum(Arc::downgrade(&value)), |_registration| Datum {
                    value,
                    _registration,
                    _charge: charge,
                })
            }
        }
    }

    /// The object that `cap` is known to lead to, if it is not, or no longer, a promise of something else.
    pub fn as_object(&self, cap: &Cap) -> Option<Cap> {
        let cap = Some(cap).filter(|cap| !cap.is_pending())?.settled().now_or_never()?.ok()?;
        (!matches!(self.role(&cap), Some(Role::Datum(_)))).then_some(cap)
    }

    /// The value that a promise finally settles on.
    pub async fn settle(self: Arc<Self>, promise: Cap) -> Result<Payload> {
        let cap = promise.settled().await?;
        Ok(match self.role(&cap) {
            Some(Role::Datum(value)) => {
                // An object behind a closed gate takes no calls, but data would need none.
                cap.failure().map_or(Ok(()), Err)?;
                let mut value = Payload::clone(&*value.upgrade().ok_or_else(not_sent)?);
                cap.as_if_returned(&mut value);
                value
            }
            _ => Payload::of_cap(cap),
        })
    }
}

struct Datum {
    value: Arc<Payload>,
    _registration: Registration,
    _charge: Option<Charge>,
}

impl Servant for Datum {
    fn method(&self, _name: &str) -> Option<Method> {
        any_method(false, false)
    }

    fn call(&self, call: Call) {
        call.responder.reply(Err(invalid("the promise resolved to data, which cannot be called")));
    }

    fn holds_references(&self) -> bool {
        !self.value.caps.is_empty()
    }

    fn trace(&self, visit: &mut dyn FnMut(&Cap)) {
        self.value.caps.iter().for_each(visit);
    }

    fn type_name(&self) -> &'static str {
        "OcapnDatum"
    }
}
