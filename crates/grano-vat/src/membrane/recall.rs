//! *Notices*: messages that have passed a guard, and have yet to start.
//!
//! The guard's revocation waits for them, so that a farewell arrives. Those that take too long are dropped, since
//! their host may be the one who is revoked.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use event_listener::Event;
use grano_proto::rules::mark;
use grano_proto::{SessionId, TICK, recalled};
use grano_wire::{ErrorKind, GuardId, Result};

use crate::cap::Session;
use crate::flat;
use crate::gate::{Entered, Gate, GateSpec, Gates, Lent};
use crate::vat::Vat;
use crate::wait::{any, either, notify_all, until};

/// By their guard's serial, and their session if they have left this node.
#[derive(Default)]
pub(crate) struct Flows {
    all: BTreeMap<(u64, Option<SessionId>), Arc<Flow>>,
    last: u64,
}

/// One guard's notices to one place.
struct Flow {
    id: GuardId,
    is_used: AtomicBool,
    is_dropped: AtomicBool,
    /// Those that are on this node, and those of them whose turns are starting.
    here: AtomicUsize,
    starting: AtomicUsize,
}

/// A flow's guard, in its session. It tells the flow when that has gone.
pub(crate) struct Listing(Gates, Arc<Event>);

impl Drop for Listing {
    fn drop(&mut self) {
        let unlisted = self.1.clone();
        flat::run(move || notify_all(&unlisted));
    }
}

/// One notice, until it has started or left this node.
pub(crate) struct Notice(Arc<Flow>);

/// One that has been cleared, until its synchronous part has run.
pub(crate) struct Starting(Notice);

impl Notice {
    pub fn guard(&self) -> GuardId {
        self.0.id
    }

    /// Ask under a worker's lock, and [start](Self::start) it before that is let go.
    pub fn check(&self) -> Result<()> {
        if self.0.is_dropped.load(SeqCst) { Err(recalled()) } else { Ok(()) }
    }

    pub fn start(self) -> Starting {
        self.0.starting.fetch_add(1, SeqCst);
        Starting(self)
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        self.0.here.fetch_sub(1, SeqCst);
    }
}

impl Drop for Starting {
    fn drop(&mut self) {
        self.0.0.starting.fetch_sub(1, SeqCst);
    }
}

impl Vat {
    /// Counts a message that has passed `guard`, as it goes into a mailbox or a session. It may have waited on a
    /// promise since.
    #[inline]
    pub(crate) fn notice(
        self: &Arc<Self>,
        guard: &Gates,
        to: Option<&Arc<Session>>,
    ) -> Result<Option<Notice>> {
        if guard.is_revocable() { self.count_notice(guard, to).map(Some) } else { Ok(None) }
    }

    fn count_notice(self: &Arc<Self>, guard: &Gates, to: Option<&Arc<Session>>) -> Result<Notice> {
        let (_entered, key) = (Entered::new(guard), (guard.serial(), to.map(|session| session.id)));
        let mut flows = self.flows.lock();
        // Under the lock, so that its keeper either finds it counted or has no more to expect.
        if guard.failure(self.now()).is_some_and(|why| why.kind() == ErrorKind::Revoked) {
            return Err(recalled());
        }
        if let Some(flow) = flows.all.get(&key) {
            flow.is_used.store(true, SeqCst);
            flow.here.fetch_add(1, SeqCst);
            return Ok(Notice(flow.clone()));
        }
        flows.last += 1;
        let (is_used, is_dropped, starting) = Default::default();
        let flow = Arc::new(Flow { id: GuardId(flows.last), is_used, is_dropped, here: 1.into(), starting });
        flows.all.insert(key, flow.clone());
        drop(flows);
        let unlisted = Arc::new(Event::new());
        let session_gone = unlisted.listen();
        to.inspect(|session| drop(session.guards.lock().insert(flow.id, Listing(guard.clone(), unlisted))));
        let keeper = Keeper {
            vat: self.clone(),
            guard: guard.clone(),
            _awaited: Lent::new(guard),
            flow: flow.clone(),
            to: to.map(|session| (session.id, Arc::downgrade(session))),
        };
        // Listed, so that a node that halts drops it.
        self.spawn(self.workers.current().tasks.list(either(keeper.run(), session_gone))).detach();
        Ok(Notice(flow))
    }
}

impl Session {
    /// The guard of a notice that was piped, and has come back.
    pub(crate) fn guard(&self, id: GuardId) -> Option<Gates> {
        self.guards.lock().get(&id).map(|it| it.0.clone())
    }
}

/// Holds up a guard's revocation while any notice of a flow can start.
struct Keeper {
    vat: Arc<Vat>,
    guard: Gates,
    _awaited: Lent,
    flow: Arc<Flow>,
    to: Option<(SessionId, Weak<Session>)>,
}

impl Keeper {
    async fn run(self) {
        // A guard that ends in another way, as by a move, takes nothing back.
        if !either(self.is_revoked(), self.outlast_notices()).await {
            return;
        }
        mark("a revocation waited for notices");
        let (vat, lease) = (self.vat.clone(), self.vat.config.lease);
        let limit = vat.now() + lease.mul_f64(1.01);
        // Whoever found the guard open has been counted.
        drop(vat.flows.lock());
        if self.within(lease / 4, self.settle(false)).await {
            return;
        }
        self.flow.is_dropped.store(true, SeqCst);
        // So has each turn that was cleared before this.
        vat.workers.iter().for_each(|worker| drop(worker.lock()));
        // By then a silent host's lease has run out. A method that blocks has begun.
        either(self.settle(true), vat.timers.until(limit)).await;
        let Some(((session, _), guard)) = self.to.clone().zip(Some(self.flow.id)) else { return };
        drop(self);
        // The host goes on dropping them until it hears that all have been written.
        while !vat.lock().recall(session, guard, true) {
            vat.timers.until(vat.now() + lease / 2).await;
        }
    }

    /// Completes when the guard ends.
    async fn is_revoked(&self) -> bool {
        loop {
            let mut changes = Vec::from_iter(self.guard.changes());
            if let Some(why) = self.guard.failure(self.vat.now()) {
                return why.kind() == ErrorKind::Revoked;
            }
            let expiry = self.guard.expiry().max(self.vat.now() + TICK);
            either(any(&mut changes), self.vat.timers.until(expiry)).await;
        }
    }

    /// Completes, with false, once all have started and the flow can get no more.
    async fn outlast_notices(&self) -> bool {
        loop {
            // Their host is not asked while they keep coming.
            let rest = if self.to.is_some() { self.vat.config.lease / 2 } else { TICK };
            self.vat.timers.until(self.vat.now() + rest).await;
            if !self.flow.is_used.swap(false, SeqCst) {
                self.settle(false).await;
                let mut flows = self.vat.flows.lock();
                if !self.flow.is_used.load(SeqCst) {
                    flows.all.remove(&self.key());
                    return false;
                }
            }
        }
    }

    /// In ticks, so that a pause of the whole process does not count.
    async fn within(&self, span: Duration, work: impl Future<Output = ()>) -> bool {
        let done = async {
            work.await;
            true
        };
        let late = async {
            for _ in 0..span.as_nanos() / TICK.as_nanos() {
                self.vat.ticked.listen().await;
            }
            false
        };
        either(done, late).await
    }

    /// Completes once none of those so far can start.
    async fn settle(&self, drops: bool) {
        let (vat, Flow { id, here, starting, .. }) = (&self.vat, &*self.flow);
        let count = if drops && self.to.is_none() { starting } else { here };
        until(&vat.ticked, || count.load(SeqCst) == 0).await;
        let Some((session, shared)) = &self.to else { return };
        while !(vat.lock().recall(*session, *id, drops) || drops) {
            vat.ticked.listen().await;
        }
        loop {
            let answer = shared.upgrade().map(|session| session.room.listen());
            let mut changes = Vec::from_iter(answer.into_iter().chain([vat.ticked.listen()]));
            if vat.lock().has_recalled(*session, *id) {
                return;
            }
            any(&mut changes).await;
        }
    }

    fn key(&self) -> (u64, Option<SessionId>) {
        (self.guard.serial(), self.to.as_ref().map(|(session, _)| *session))
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        let mut flows = self.vat.flows.lock();
        if flows.all.get(&self.key()).is_some_and(|flow| Arc::ptr_eq(flow, &self.flow)) {
            flows.all.remove(&self.key());
        }
        drop(flows);
        let Some(session) = self.to.as_ref().and_then(|(_, session)| session.upgrade()) else { return };
        let mut guards = session.guards.lock();
        match self.flow.is_dropped.load(SeqCst) {
            // Some that were piped may yet come back.
            true => guards.get_mut(&self.flow.id).into_iter().for_each(|it| it.0 = REVOKED.clone()),
            false => drop(guards.remove(&self.flow.id)),
        }
    }
}

/// Stands for any guard that has been revoked, and so keeps none.
static REVOKED: LazyLock<Gates> = LazyLock::new(|| {
    let gate = Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() });
    gate.close(recalled());
    Gates::NONE.with(&gate).expect("one gate is not too many")
});
