//! Hosted objects.

use std::any::Any;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

use parking_lot::RwLock;

use crate::cycles::Standing;
use crate::once_arc::OnceArc;
use crate::{Cap, Payload, Peer, Responder, flat};

/// The rest of an async method.
pub type BoxFuture<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;

/// How to run one of a servant's methods.
#[derive(Clone, Copy, Debug)]
pub struct Method {
    /// The servant's own number for it.
    pub index: u32,
    /// It takes `&mut self`, so nothing else runs on the object until it ends.
    pub exclusive: bool,
    /// It is started by [`Servant::call_async`] or [`Servant::call_async_mut`].
    pub is_async: bool,
}

/// A message that is being delivered.
pub struct Call {
    /// [`Method::index`].
    pub method: u32,
    /// The method's name, the arguments and their references.
    pub payload: Payload,
    /// Where the result goes. It may be kept and used later.
    pub responder: Responder,
}

/// The state and behaviour of an object. Methods start one at a time, in order.
///
/// A servant implements those of the four entry points that its [`Method`]s name.
pub trait Servant: Any + Send + Sync {
    /// Looks a method up.
    fn method(&self, name: &str) -> Option<Method>;

    /// Runs a synchronous `&self` method.
    fn call(&self, call: Call) {
        drop(call);
    }

    /// Runs a synchronous `&mut self` method.
    fn call_mut(&mut self, call: Call) {
        self.call(call);
    }

    /// Runs an async `&self` method. Other `&self` methods may start while it waits.
    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        Box::pin(async move { self.call(call) })
    }

    /// Runs an async `&mut self` method.
    fn call_async_mut(&mut self, call: Call) -> BoxFuture<'_> {
        self.call_async(call)
    }

    /// Whether [`Servant::trace`] can ever find a reference.
    fn holds_references(&self) -> bool {
        false
    }

    /// Visits each reference that this servant alone owns, once.
    fn trace(&self, _visit: &mut dyn FnMut(&Cap)) {}

    /// A name for reports.
    fn type_name(&self) -> &'static str {
        std::any::type_name::<Self>()
    }
}

/// A turn is starting or holds the object, so later messages go to its backlog.
pub(crate) const CLAIMED: u64 = 1;
/// The inbox has a backlog for the object.
pub(crate) const BACKLOGGED: u64 = 2;
const FLAGS: u64 = CLAIMED | BACKLOGGED;

pub(crate) struct Object {
    owner: OnceArc<Peer>,
    /// The random identifier, and flags that change only under the owner's inbox lock.
    word: AtomicU64,
    pub standing: Standing,
    /// How many [`Pause`](crate::Pause)s hold it.
    pub pauses: AtomicU16,
    /// Its owner has an entry for it in `keepsakes`.
    has_keepsakes: AtomicBool,
    pub servant: RwLock<Option<Box<dyn Servant>>>,
}

impl Object {
    pub fn new(servant: Box<dyn Servant>, owner: Option<&Arc<Peer>>) -> Arc<Object> {
        let random = owner.map_or_else(random_without_a_node, |peer| peer.core().env.random());
        let object = Arc::new(Object {
            owner: OnceArc::default(),
            word: AtomicU64::new(random & !FLAGS),
            standing: Standing::of(&*servant),
            pauses: 0.into(),
            has_keepsakes: false.into(),
            servant: RwLock::new(Some(servant)),
        });
        if let Some(peer) = owner {
            object.adopt(peer);
        }
        object
    }

    pub fn id(&self) -> u64 {
        self.word.load(Relaxed) & !FLAGS
    }

    pub fn has(&self, flag: u64) -> bool {
        self.word.load(Relaxed) & flag != 0
    }

    pub fn set(&self, flag: u64, on: bool) {
        let word = self.word.load(Relaxed);
        self.word.store(if on { word | flag } else { word & !flag }, Relaxed);
    }

    pub fn is_paused(&self) -> bool {
        self.pauses.load(SeqCst) > 0
    }

    pub fn keep_until_dropped(&self, keepsake: Box<dyn Send>) {
        if let Some(peer) = self.owner() {
            peer.keepsakes.lock().entry(self.id()).or_default().push(keepsake);
            self.has_keepsakes.store(true, SeqCst);
        }
    }

    /// What is left to drop, in order, now that the servant has been taken out.
    pub fn remains(&self, servant: Option<Box<dyn Servant>>) -> Option<Box<dyn Send>> {
        match self.owner().filter(|_| self.has_keepsakes.load(SeqCst)) {
            Some(peer) => Some(Box::new((servant, peer.keepsakes.lock().remove(&self.id())))),
            None => Some(servant?),
        }
    }

    pub fn owner(&self) -> Option<&Arc<Peer>> {
        self.owner.get()
    }

    /// The host, which is `peer` unless the object has one already.
    pub fn adopt<'a>(self: &'a Arc<Self>, peer: &Arc<Peer>) -> &'a Arc<Peer> {
        if self.owner.get().is_none() && self.owner.set(peer) {
            peer.usage.objects.add(1);
            peer.core().collector.enrol(self);
        }
        self.owner.get().expect("just set")
    }
}

fn random_without_a_node() -> u64 {
    getrandom::u64().expect("the system has randomness")
}

impl Drop for Object {
    /// The last reference may go under any lock, and a servant may own a long chain, so a job drops it.
    fn drop(&mut self) {
        let servant = self.servant.get_mut().take();
        match self.owner.get() {
            Some(peer) => {
                peer.usage.objects.sub(1);
                if let Some(remains) = self.remains(servant) {
                    peer.core().scheduler.bury(remains);
                }
            }
            None => flat::run(move || drop(servant)),
        }
    }
}
