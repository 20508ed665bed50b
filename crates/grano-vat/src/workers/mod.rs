//! A node's work, divided so that several threads can do it at once.
//!
//! A *worker* has a lock, and behind it a handle to the node's links, and mailboxes, tasks and run lists of its own. Each
//! thread works for one. A message is queued where it was read, unless another worker has [claimed](claims) its object.
//! It is then left in that one's [inbox]. A step that must see the [whole] node at rest takes every worker's lock.

mod claims;
mod inbox;
mod owners;
mod tick;
mod trace;
mod whole;

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use grano_proto::interlude::Interlude;
use grano_proto::{WorkerId, spin};
use grano_wire::ObjectId;
use grano_proto::dep::{Mutex, MutexGuard};

pub(crate) use self::claims::Claims;
pub(crate) use self::inbox::{Inbox, Mail};
pub(crate) use self::tick::Reviews;
pub use self::trace::{Queues, Standstills};
pub(crate) use self::whole::Whole;
use crate::env::Env;
use crate::run::tasks::Tasks;
use crate::vat::{Links, State, Vat};

/// The most workers that a vat can have.
pub const MAX_WORKERS: usize = 16;

thread_local! {
    static CURRENT: Cell<WorkerId> = const { Cell::new(WorkerId(0)) };
}

/// Runs `work` for that worker of any vat that has it, and for the first of any other.
pub fn as_worker<R>(worker: WorkerId, work: impl FnOnce() -> R) -> R {
    let _outer = scopeguard::guard(CURRENT.replace(worker), |outer| CURRENT.set(outer));
    work()
}

/// The worker that this thread works for.
pub fn current_worker() -> WorkerId {
    CURRENT.get()
}

/// Its lock shares no cache line with what other threads read.
#[repr(align(128))]
pub(crate) struct Worker {
    pub state: Mutex<State>,
    pub inbox: Arc<Inbox>,
    pub tasks: Arc<Tasks>,
    id: WorkerId,
    is_alone: AtomicBool,
}

pub(crate) struct Workers {
    pub first: Worker,
    /// They are added in order, under the first one's lock.
    others: [OnceLock<Box<Worker>>; MAX_WORKERS - 1],
    /// Present once the node is traced.
    standstills: OnceLock<Mutex<Standstills>>,
}

impl Worker {
    fn new(state: State) -> Worker {
        Worker {
            inbox: state.host.inbox.clone(),
            tasks: Arc::default(),
            id: state.host.id,
            is_alone: (state.host.id.0 == 0).into(),
            state: Mutex::new(state),
        }
    }

    #[inline(always)]
    pub fn lock(&self) -> MutexGuard<'_, State> {
        grano_proto::dep::waits_for::<State>();
        self.state.try_lock().unwrap_or_else(|| self.wait())
    }

    /// A node with one worker may have one core, which the lock's holder then needs.
    #[cold]
    fn wait(&self) -> MutexGuard<'_, State> {
        Interlude::Blocked.pass_if(|| true);
        if self.is_alone.load(Relaxed) {
            self.state.lock()
        } else {
            spin::wait(&self.state, spin::Guarded::Worker)
        }
    }
}

impl Links<'_> {
    /// Whatever has been left for the worker is then in its mailboxes.
    #[inline(always)]
    pub(crate) fn with_mail(worker: &Worker) -> Links<'_> {
        let mut state = Links::of(worker);
        state.host.open_mail();
        state
    }
}

impl Workers {
    pub fn new(first: State) -> Workers {
        Workers { first: Worker::new(first), others: Default::default(), standstills: OnceLock::new() }
    }

    #[inline]
    pub fn get(&self, WorkerId(number): WorkerId) -> &Worker {
        if number == 0 { &self.first } else { self.other(number) }
    }

    #[inline(never)]
    fn other(&self, number: u8) -> &Worker {
        self.others.get(usize::from(number) - 1).and_then(OnceLock::get).map_or(&self.first, |it| it)
    }

    /// The one that this thread works for.
    #[inline]
    pub fn current(&self) -> &Worker {
        self.get(CURRENT.get())
    }

    #[inline]
    pub fn are_several(&self) -> bool {
        !self.first.is_alone.load(Relaxed)
    }

    fn others(&self) -> impl Iterator<Item = &Worker> {
        self.others.iter().map_while(|it| Some(&**it.get()?))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Worker> {
        [&self.first].into_iter().chain(self.others())
    }
}

impl Vat {
    /// One more worker, which `env` wakes, unless the node has closed or has [`Env::max_workers`].
    ///
    /// A thread that runs [`as_worker`] then finds that worker's jobs in [`Vat::run`], and its links in [`Vat::links`].
    pub fn add_worker(&self, env: Arc<dyn Env>) -> Option<WorkerId> {
        let mut whole = self.lock_all();
        let count = whole.host.inboxes.len();
        let has_room = count < self.env.max_workers() && !whole.host.is_closed;
        let (place, id) = (self.workers.others.get(count - 1).filter(|_| has_room)?, WorkerId(count as u8));
        // A peer that is freed tells the workers that it knows of.
        let _peers: Vec<_> = whole.host.peers().collect();
        let inbox = Inbox::new(env);
        self.common.claims.spread();
        whole.tables_mut().for_each(|tables| tables.inboxes.push(inbox.clone()));
        let tables = whole.host.for_new_worker();
        place.get_or_init(|| Box::new(Worker::new(whole.another(tables))));
        self.workers.first.is_alone.store(false, Relaxed);
        Some(id)
    }

    /// The worker at which this object's messages wait, or this thread's if none do.
    #[inline]
    pub(crate) fn worker_at(&self, object: ObjectId) -> &Worker {
        self.workers.get(self.common.claims.holder(object).unwrap_or_else(|| CURRENT.get()))
    }

    /// Takes its lock.
    #[inline]
    pub(crate) fn lock_at(&self, object: ObjectId) -> Links<'_> {
        Links::with_mail(self.worker_at(object))
    }

    /// Claims an object, for this thread's worker if it is free, and takes the lock of the one that has it.
    #[inline]
    pub(crate) fn claim(&self, object: ObjectId) -> Links<'_> {
        let (state, holder) = self.claim_from_here(object);
        if holder == state.host.id {
            return state;
        }
        drop(state);
        Links::with_mail(self.workers.get(holder))
    }

    /// Claims an object likewise, but takes the lock of this thread's worker. Returns the one that has the object too.
    #[inline(always)]
    pub(crate) fn claim_from_here(&self, object: ObjectId) -> (Links<'_>, WorkerId) {
        // The thread may work for another node, under a number that this one lacks.
        let own = self.workers.current();
        let (mut state, holder) = (Links::of(own), self.common.claims.take(object, own.id));
        state.host.open_mail();
        (state, holder)
    }
}
