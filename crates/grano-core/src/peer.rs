//! A tenant of a node.

use std::any::Any;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use async_task::{Runnable, Task};
use event_listener::Event;
use parking_lot::Mutex;

use crate::cap::Kind;
use crate::inbox::Inbox;
use crate::object::Object;
use crate::scheduler::Job;
use crate::turn::Context;
use crate::{Cap, Contact, Core, Error, Gate, PublicKey, Result, SecretKey, Servant, Signature};

/// What a peer signs to say that a node speaks for it.
pub(crate) const VOUCH_DOMAIN: &str = "grano/1/speaks-for";

#[derive(Default)]
pub(crate) struct Counter(AtomicUsize);

impl Counter {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub fn sub(&self, amount: usize) {
        self.0.fetch_sub(amount, Relaxed);
    }

    pub fn check(&self, limit: usize, what: &str) -> Result<()> {
        match self.get() < limit {
            true => Ok(()),
            false => Err(Error::overloaded(format_args!("the peer has reached its quota of {limit} {what}"))),
        }
    }
}

/// What a peer uses of each quota.
#[derive(Default)]
pub(crate) struct Usage {
    pub objects: Counter,
    pub exports: Counter,
    pub questions: Counter,
    pub sessions: Counter,
    pub certificates: Counter,
    pub running_methods: Counter,
    pub waiting_bytes: Counter,
}

/// A tenant: an identity that hosts objects and holds references.
pub struct Peer {
    core: Arc<Core>,
    key: PublicKey,
    secret: SecretKey,
    vouch: OnceLock<Signature>,
    removed: AtomicBool,
    root: Mutex<Option<Cap>>,
    extension: OnceLock<Box<dyn Any + Send + Sync>>,
    pub(crate) removal: Event,
    pub(crate) inbox: Mutex<Inbox>,
    pub(crate) usage: Usage,
    /// See [`Cap::keep_until_dropped`]. Few objects have any, so they are kept here, by object.
    pub(crate) keepsakes: Mutex<BTreeMap<u64, Vec<Box<dyn Send>>>>,
}

impl Peer {
    pub(crate) fn new(core: Arc<Core>, secret: SecretKey) -> Arc<Peer> {
        Arc::new(Peer {
            core,
            key: secret.public(),
            secret,
            vouch: OnceLock::new(),
            removed: false.into(),
            root: Mutex::default(),
            extension: OnceLock::new(),
            removal: Event::new(),
            inbox: Mutex::default(),
            usage: Usage::default(),
            keepsakes: Mutex::default(),
        })
    }

    /// The peer's identity.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// A secret for one purpose, which lasts as long as the peer's key and reveals nothing of it.
    pub fn derive_secret(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.secret.seed())
    }

    /// The node that it lives on.
    pub fn core(&self) -> &Arc<Core> {
        &self.core
    }

    /// A place for the layer above to keep its own state for this peer.
    pub fn extension(&self) -> &OnceLock<Box<dyn Any + Send + Sync>> {
        &self.extension
    }

    /// Whether it has left the node, which broke every reference to and from it.
    pub fn is_removed(&self) -> bool {
        self.removed.load(SeqCst)
    }

    /// Completes when it has left the node. None of its methods starts after that.
    pub async fn removed(&self) {
        let removal = self.removal.listen();
        if !self.is_removed() {
            removal.await;
        }
    }

    /// A new object hosted by this peer.
    pub fn host(self: &Arc<Self>, servant: Box<dyn Servant>) -> Cap {
        Cap(Kind::Object(Object::new(servant, Some(self))))
    }

    /// Runs `future` on the node's threads, as this peer. Dropping the task cancels it.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let context = Context::Task(self.clone());
        let (runnable, task) = self.task(async move {
            let mut future = pin!(future);
            poll_fn(|cx| context.enter(|| future.as_mut().poll(cx))).await
        });
        runnable.schedule();
        task
    }

    /// Counts a method that answers later against [`Quotas::running_methods`](crate::Quotas), until the
    /// result is dropped.
    pub fn count_late_answer(self: &Arc<Self>) -> Result<impl Send + use<>> {
        struct Counted(Arc<Peer>);
        impl Drop for Counted {
            fn drop(&mut self) {
                self.0.usage.running_methods.sub(1);
            }
        }
        self.usage.running_methods.check(self.core.config.quotas.running_methods, "running methods")?;
        self.usage.running_methods.add(1);
        Ok(Counted(self.clone()))
    }

    pub(crate) fn task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> (Runnable, Task<T>) {
        let core = self.core.clone();
        async_task::Builder::new()
            .propagate_panic(true)
            .spawn(|()| future, move |runnable| core.scheduler.push(Job::Task(runnable)))
    }

    /// Sets the one object that anybody may call, which is how tickets are opened. It must be local.
    pub fn set_root(self: &Arc<Self>, root: Cap) {
        root.object().expect("a root is a local object").adopt(self);
        let _old = self.root.lock().replace(root.shortest().clone());
    }

    /// A peer that is arriving or leaving has no root for a moment. A refusal would be taken as the
    /// last word on a good ticket, so this only says that the call was not delivered here.
    pub(crate) fn root(&self) -> Result<Cap> {
        self.root.lock().clone().ok_or_else(|| Error::not_delivered("the peer opens no tickets on that node"))
    }

    /// The root object of peer `host` on `node`, which is dialled if need be.
    pub fn root_of(self: &Arc<Self>, node: &Contact, host: PublicKey) -> Cap {
        let root = if node.key == self.core.key() {
            self.core.peer(&host).ok_or_else(absent).and_then(|host| host.root())
        } else {
            self.core
                .link_to(node.key, node.hints.iter().map(String::as_str))
                .and_then(|link| link.root(self, host))
        };
        root.unwrap_or_else(Cap::broken)
    }

    pub(crate) fn vouch(&self) -> &Signature {
        self.vouch.get_or_init(|| self.secret.sign(VOUCH_DOMAIN, &self.core.key().0))
    }

    /// Why a reference to one of this peer's objects, through `gates`, is broken.
    pub(crate) fn failure_through(&self, gates: &[Arc<Gate>]) -> Option<Error> {
        let closed = gates.iter().find_map(|gate| gate.visible_failure(self.core.now()));
        closed.or_else(|| self.is_removed().then(absent))
    }

    pub(crate) fn retire(self: &Arc<Self>) {
        self.removed.store(true, SeqCst);
        let _root = self.root.lock().take();
        self.empty_inbox();
        self.removal.notify(usize::MAX);
    }
}

pub(crate) fn absent() -> Error {
    Error::not_delivered("the peer is not on that node")
}
