//! The core objects that stand for OCapN's things: foreign objects, and data that a promise resolved to.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use grano_vat::{Call, Cap, ErrorKind, Identity, Method, Payload, Peer, Result, Servant};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    budget::Charge,
    handle::{Command, Handle},
    op::{Position, Target},
    payload,
    value::invalid,
};

/// A proxy answers this itself, once everything sent to it earlier is on its way. It confers nothing.
const BARRIER: &str = "$ocapn-barrier";
const BARRIER_RETRY: Duration = Duration::from_millis(50);

/// Takes every method name.
pub(crate) const fn any_method(exclusive: bool, is_async: bool) -> Option<Method> {
    Some(Method { index: 0, exclusive, is_async })
}

/// A foreign object: the session that it came over, and its position there.
#[derive(Clone)]
pub(crate) struct Origin {
    pub session: Arc<Handle>,
    pub position: Position,
}

#[derive(Clone)]
enum Role {
    Proxy(Origin),
    Datum(Arc<Payload>),
}

/// Hosts the stand-ins, and recognises them when they come back.
pub(crate) struct Objects {
    peer: Arc<Peer>,
    roles: Mutex<HashMap<Identity, Role>>,
}

/// Forgets an object's role when the object goes.
struct Registration {
    objects: Arc<Objects>,
    identity: Arc<OnceLock<Identity>>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        // Dropped outside the lock, since a datum may hold the last reference to another.
        let role = self.identity.get().and_then(|identity| self.objects.roles.lock().remove(identity));
        drop(role);
    }
}

impl Objects {
    pub fn new(peer: Arc<Peer>) -> Arc<Self> {
        peer.set_relay();
        Arc::new(Self { peer, roles: Mutex::default() })
    }

    fn host<S: Servant>(self: &Arc<Self>, role: Role, servant: impl FnOnce(Registration) -> S) -> Cap {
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

    pub fn proxy(self: &Arc<Self>, origin: Origin) -> Cap {
        let (session, to) = (origin.session.clone(), Target::Export(origin.position));
        self.host(Role::Proxy(origin), |registration| Proxy {
            session,
            to,
            sent: None,
            _registration: Some(registration),
        })
    }

    /// A proxy for the answer to one of our calls. It is never passed on, so it needs no role.
    pub fn answer(&self, session: Arc<Handle>, position: Position, sent: Arc<Semaphore>) -> Cap {
        self.peer.host(Box::new(Proxy {
            session,
            to: Target::Answer(position),
            sent: Some(sent),
            _registration: None,
        }))
    }

    /// Whether `cap` leads straight to an export of that session's peer.
    pub fn is_from(&self, cap: &Cap, session: &Handle) -> bool {
        self.origin(cap).is_some_and(|origin| origin.session.id == session.id)
    }

    /// Where a proxy leads, unless the reference has come through a gate other than its session's.
    /// Naming the foreign object directly would then let its holder go round that gate.
    pub fn origin(&self, cap: &Cap) -> Option<Origin> {
        match self.role(cap)? {
            Role::Proxy(origin) if cap.gates().iter().all(|gate| Arc::ptr_eq(gate, &origin.session.gate)) => {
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
                self.host(Role::Datum(value.into()), |_registration| Datum { _registration, _charge: charge })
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
                let mut value = Payload::clone(&value);
                cap.as_if_returned(&mut value);
                value
            }
            _ => Payload::of_cap(cap),
        })
    }
}

/// Completes once the messages already sent to `proxy` have been handed to its session.
pub(crate) async fn after_earlier_messages(proxy: &Cap) -> Result<()> {
    loop {
        match proxy.call(Payload::call(BARRIER)).await {
            // A call that was shed has passed nothing.
            Err(error) if error.kind() == ErrorKind::Overloaded => tokio::time::sleep(BARRIER_RETRY).await,
            outcome => return outcome.map(drop),
        }
    }
}

struct Proxy {
    session: Arc<Handle>,
    to: Target,
    /// Gains a permit for each byte that passes.
    sent: Option<Arc<Semaphore>>,
    _registration: Option<Registration>,
}

impl Servant for Proxy {
    // Holding the object while the connection is full keeps the order, and passes the pressure on to senders.
    fn method(&self, _name: &str) -> Option<Method> {
        any_method(true, true)
    }

    fn call_async_mut(&mut self, Call { payload, responder, .. }: Call) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if payload.split_call().is_some_and(|(method, _)| method == BARRIER) {
                return responder.reply(Ok(payload::null()));
            }
            self.sent.iter().for_each(|sent| sent.add_permits(payload.cost()));
            self.session.call(self.to, payload, responder).await;
        })
    }

    fn type_name(&self) -> &'static str {
        "OcapnProxy"
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.session.command(Command::ProxyDropped(self.to));
    }
}

struct Datum {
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

    fn type_name(&self) -> &'static str {
        "OcapnDatum"
    }
}
