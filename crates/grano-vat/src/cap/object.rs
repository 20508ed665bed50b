//! Hosted objects: their host, their flags, and their end.

use std::any::Any;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};
use std::sync::{Arc, Weak};

use grano_proto::prefetch;
use grano_proto::rules::Rule;
use grano_wire::{Error, ObjectId};
use parking_lot::RwLock;

use crate::cap::cycles::standing_of;
use crate::cap::once_arc::OnceArc;
use crate::cap::{Cap, Kind, Servant};
use crate::flat::{self, contain_panic};
use crate::peer::Peer;
use crate::run::Command;
use crate::turn;

pub(crate) struct Object {
    pub owner: OnceArc<Peer>,
    /// The random identifier, and flags. Those for turns change only under the lock of the worker that has it.
    pub word: AtomicU64,
    /// Its place in the cycle collector's books.
    pub standing: AtomicU32,
    /// The slot of one of its exports, plus one, and [`GIVEN`].
    pub export_slot: AtomicU32,
    pub servant: RwLock<Option<Box<dyn Servant>>>,
}

/// A turn is starting, or an async `&mut self` method is running.
pub(crate) const BUSY: u64 = 1;
/// Async `&self` methods are running.
pub(crate) const READ: u64 = 2;
pub(crate) const PAUSED: u64 = 4;
/// The mailbox has a backlog for it.
pub(crate) const BACKLOGGED: u64 = 8;
/// Its owner has keepsakes for it.
pub(crate) const KEEPSAKES: u64 = 16;
/// It has never had a servant. See `hollow`.
pub(crate) const HOLLOW: u64 = 32;
/// It has forwarded a message. See `forward::trail`.
pub(crate) const FORWARDS: u64 = 64;
/// See [`Servant::forwarding_methods`].
pub(crate) const FACET: u64 = 128;
pub(crate) const FLAGS: u64 = 255;

/// See [`Cap::was_given_for_good`].
pub(crate) const GIVEN: u32 = 1 << 31;

impl Object {
    pub fn new(servant: Box<dyn Servant>, owner: Option<&Arc<Peer>>) -> Arc<Object> {
        let from_the_system = || getrandom::u64().expect("the system has randomness");
        let random = owner.map_or_else(from_the_system, |peer| peer.vat.env.random());
        let object = Arc::new(Object {
            owner: OnceArc::default(),
            word: AtomicU64::new(
                random & !FLAGS | if servant.forwarding_methods().is_empty() { 0 } else { FACET },
            ),
            standing: standing_of(&*servant),
            export_slot: 0.into(),
            servant: RwLock::new(Some(servant)),
        });
        if let Some(peer) = owner {
            object.adopt(peer);
        }
        object
    }

    #[inline]
    pub fn id(&self) -> ObjectId {
        ObjectId(self.word.load(Relaxed) & !FLAGS)
    }

    /// Whether it has any of `flags`.
    #[inline]
    pub fn has(&self, flags: u64) -> bool {
        self.word.load(Relaxed) & flags != 0
    }

    #[inline]
    pub fn set(&self, flag: u64, on: bool) {
        if on {
            self.word.fetch_or(flag, Relaxed)
        } else {
            self.word.fetch_and(!flag, Relaxed)
        };
    }

    #[inline]
    pub fn owner(&self) -> Option<&Arc<Peer>> {
        self.owner.get()
    }

    /// The host, which is `peer` unless the object has one already.
    #[inline]
    pub fn adopt<'a>(self: &'a Arc<Self>, peer: &Arc<Peer>) -> &'a Arc<Peer> {
        if self.owner.get().is_none() && self.owner.set(peer) {
            peer.objects.fetch_add(1, Relaxed);
            peer.vat.enrol(self);
            if self.has(FACET) {
                self.enrol_facet(peer);
            }
        }
        self.owner.get().expect("just set")
    }

    /// A sender cannot ask the servant what forwards, since a running method may be holding that.
    #[cold]
    fn enrol_facet(self: &Arc<Self>, peer: &Peer) {
        peer.owed.has_had_facet.store(true, Relaxed);
        let names = self.servant.read().as_ref().map(|it| it.forwarding_methods()).unwrap_or_default();
        Cap(Kind::Object(self.clone())).keep_until_dropped(crate::forward::ForwardingMethods(names));
        let (id, common, trails) = (self.id(), peer.vat.common.clone(), Arc::default());
        common.facets.add(id, &trails);
        let facet = Cap(Kind::Object(self.clone()));
        facet.keep_until_dropped(trails);
        facet.keep_until_dropped(scopeguard::guard((), move |()| common.facets.remove(id)));
    }

    #[inline(always)]
    pub fn keepsake<T: Any + Clone>(&self) -> Option<T> {
        if self.has(KEEPSAKES) { self.owner()?.keepsake(self.id()) } else { None }
    }

    /// The same, which `new` makes if it has none. Absent if it has no host.
    pub fn keepsake_or<T: Any + Clone + Send>(&self, new: impl FnOnce(&Peer) -> T) -> Option<T> {
        let host = self.owner()?;
        let mut all = host.keepsakes.lock();
        let own = all.entry(self.id()).or_default();
        self.set(KEEPSAKES, true);
        own.iter().find_map(|it| it.downcast_ref()).cloned().or_else(|| {
            let value = new(host);
            own.push(Box::new(value.clone()));
            Some(value)
        })
    }

    /// Where the servant is, as a hint for the cache. One with no state is nowhere, and the processor would search the
    /// page tables for it every time.
    #[inline]
    pub fn state_address(&self) -> Option<*const ()> {
        let servant = self.servant.try_read()?;
        Some(std::ptr::from_ref(servant.as_deref().filter(|it| size_of_val(*it) > 0)?).cast())
    }

    /// What is left to drop, in order, now that the servant has been taken out.
    pub fn remains(&self, servant: Option<Box<dyn Servant>>) -> Option<Box<dyn Send>> {
        match self.owner().filter(|_| self.has(KEEPSAKES)) {
            Some(peer) => Some(Box::new((servant, peer.keepsakes.lock().remove(&self.id())))),
            None => Some(servant?),
        }
    }
}

impl Drop for Object {
    /// The last reference may go under the lock, and a servant may own a long chain, so a job drops it.
    fn drop(&mut self) {
        let servant = self.servant.get_mut().take();
        match self.owner.get() {
            Some(peer) => {
                peer.objects.fetch_sub(1, Relaxed);
                if let Some(remains) = self.remains(servant) {
                    peer.vat.command(Command::Dispose(peer.id, remains));
                }
            }
            None => flat::run(move || drop(servant)),
        }
    }
}

impl Cap {
    #[inline]
    pub(crate) fn hosted(&self) -> Option<(&Arc<Object>, &Arc<Peer>)> {
        let object = self.object()?;
        Some((object, object.owner()?))
    }

    /// This reference is going to another peer. Returns why it may not, if its object is [for tickets](Self::keep_for_tickets).
    #[inline]
    pub fn note_given(&self) -> Option<Error> {
        let object = self
            .object()
            .filter(|it| it.export_slot.load(Relaxed) & GIVEN == 0 && !self.gates().needs_lease())?;
        let refusal = object.keepsake().map(|ForTickets(why)| why);
        if refusal.is_none() {
            object.export_slot.fetch_or(GIVEN, Relaxed);
        }
        refusal
    }

    /// From now on other peers get this hosted object only by references that end with a ledger's term. Any other
    /// arrives broken, with `why`. It fails if one has been given already.
    pub fn keep_for_tickets(&self, why: Error) -> Result<(), Error> {
        if self.was_given_for_good() {
            return Err(why);
        }
        self.object().and_then(|object| object.keepsake_or(|_| ForTickets(why)));
        Ok(())
    }

    /// Whether another peer has ever had a reference to this local object that a ledger's move does not end.
    pub fn was_given_for_good(&self) -> bool {
        self.object().is_some_and(|object| object.export_slot.load(Relaxed) & GIVEN != 0)
    }

    /// For a message that is being queued, so that the object's state is in the cache by its turn.
    #[inline]
    pub(crate) fn prefetch_servant(&self) {
        self.object().and_then(|object| object.state_address()).into_iter().for_each(prefetch::line);
    }

    /// A pointer to the local object that does not keep it alive, and carries no gates.
    pub fn downgrade(&self) -> Option<WeakCap> {
        self.object().map(|object| WeakCap(Arc::downgrade(object)))
    }

    /// Keeps a value until this hosted local object has been freed, and its own `Drop` has returned.
    pub fn keep_until_dropped(&self, keepsake: impl Any + Send) {
        if let Some((object, host)) = self.hosted() {
            host.keepsakes.lock().entry(object.id()).or_default().push(Box::new(keepsake));
            object.set(KEEPSAKES, true);
        }
    }

    /// The latest such value of this type.
    pub fn keepsake<T: Any + Clone>(&self) -> Option<T> {
        self.object()?.keepsake()
    }

    /// Gives a [detached](Servant::is_detached) method its servant, unless the object has been emptied.
    ///
    /// It waits only for the turn that has begun, and so passes no gate and no queue.
    pub fn between_turns<R>(&self, work: impl FnOnce(Option<&mut dyn Servant>) -> R) -> R {
        let object = self.object().expect("only local objects have methods");
        // A message that has been cleared goes first: it could not go back to its queue if `work` paused the object.
        let _pause = (!turn::is_starting_at(object.id())).then(|| {
            let pause = self.pause();
            while object.has(BUSY) {
                drop(object.servant.read());
                std::thread::yield_now();
            }
            pause
        });
        let mut servant = object.servant.write();
        object.touch();
        work(servant.as_deref_mut())
    }

    /// Pauses a hosted local object.
    pub fn pause(&self) -> Option<Pause> {
        let (object, host) = self.hosted()?;
        let mut state = host.vat.claim(object.id());
        let mailbox = &mut state.host.tenant(host.id).mailbox;
        *mailbox.pauses.entry(object.id()).or_default() += 1;
        mailbox.backlogs.objects.entry(object.id()).and_modify(|backlog| backlog.was_paused = true);
        object.set(PAUSED, Rule::PauseHoldsObject.holds());
        Some(Pause(object.clone()))
    }
}

impl Peer {
    #[inline(never)]
    pub(crate) fn keepsake<T: Any + Clone>(&self, object: ObjectId) -> Option<T> {
        self.keepsakes.lock().get(&object)?.iter().rev().find_map(|it| it.downcast_ref()).cloned()
    }
}

/// See [`Cap::downgrade`].
#[derive(Clone, Default)]
pub struct WeakCap(pub(crate) Weak<Object>);

impl WeakCap {
    /// Whether the object still exists. Unlike an upgrade, asking does not touch it.
    pub fn is_alive(&self) -> bool {
        self.0.upgrade().is_some_and(|object| !object.is_collected())
    }

    /// A reference with no gates, if the object is still alive.
    pub fn upgrade(&self) -> Option<Cap> {
        let object = self.0.upgrade()?;
        // Either the cycle collector sees the new count, or the touch sees that the object is a suspect.
        fence(SeqCst);
        object.touch().then_some(Cap(Kind::Object(object)))
    }
}

/// While this lasts, no further method of an object starts. Its messages wait, and slow their senders.
pub struct Pause(Arc<Object>);

impl Pause {
    fn host(&self) -> &Arc<Peer> {
        self.0.owner().expect("only a hosted object is paused")
    }

    /// Whether no method is running. None can start after that.
    pub fn is_idle(&self) -> bool {
        let mut state = self.host().vat.lock_at(self.0.id());
        state.obey();
        !self.0.has(BUSY | READ)
    }

    /// Drops the object's state on this thread. Returns false, and does nothing, while a method is running.
    pub fn empty(&self) -> bool {
        let is_idle = self.is_idle();
        if is_idle {
            let servant = self.0.servant.write().take();
            contain_panic(|| drop(servant));
        }
        is_idle
    }

    /// Drops the async `&self` methods that have a caller, at their present or next wait. For an object that no
    /// reference reaches any more.
    pub fn end_reading_calls(&self) {
        if !self.0.is_outdated() {
            Cap(Kind::Object(self.0.clone())).keep_until_dropped(Outdated);
            self.host().has_outdated.store(true, SeqCst);
            self.host().vat.workers.iter().for_each(|worker| worker.tasks.wake_all());
        }
    }

    /// Gives an emptied object a new state, of the same type.
    pub fn fill(&self, servant: Box<dyn Servant>) {
        *self.0.servant.write() = Some(servant);
    }
}

/// See [`Cap::keep_for_tickets`].
#[derive(Clone)]
struct ForTickets(Error);

/// See [`Pause::end_reading_calls`].
#[derive(Clone)]
struct Outdated;

impl Object {
    #[inline]
    pub fn is_outdated(&self) -> bool {
        self.owner().is_some_and(|peer| peer.has_outdated.load(SeqCst))
            && self.keepsake::<Outdated>().is_some()
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        // The cycle collector counts on a touch whenever a reference leaves an object.
        self.0.touch();
        let vat = &self.host().vat;
        vat.command_at(vat.worker_at(self.0.id()), Command::Unpause(self.0.clone()));
    }
}
