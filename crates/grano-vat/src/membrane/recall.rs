//! *Notices*: messages that have passed a guard, and have yet to start.
//!
//! The guard's revocation waits for them, so that a farewell arrives. Those that take too long are dropped, since
//! their host may be the one who is revoked.
//!
//! A revocation at a tenant's next home cannot know of them. So they count as loans of their ledger, which that home
//! outlasts, and those that are left soon after its term has ended are dropped too.
//!
//! Nor can a revocation at another node, whose gate this one holds. Such notices start only within its term (`warrant`).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::time::Duration;

use event_listener::Event;
use grano_proto::rules::mark;
use grano_proto::{Dropped, SessionId, TICK, recalled};
use grano_wire::{Error, ErrorKind, GuardId, Result, Time};

use crate::cap::Session;
use crate::flat;
use crate::gate::lending::lost_keepers;
use crate::gate::tenure::LONGEST_LAPSE;
use crate::gate::{Entered, Gate, GateSpec, Gates, Lent};
use crate::membrane::warrant::Warrant;
use crate::vat::Vat;
use crate::wait::{any, either, notify_all, until};

/// How long notices may take once their guard has broken. With a link's lease, it is less than a successor waits.
const GRACE: Duration = LONGEST_LAPSE.saturating_sub(Duration::from_secs(2));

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
    /// Why those that are left are dropped.
    dropped: OnceLock<Error>,
    /// Those that are on this node, and those of them whose turns are starting.
    here: AtomicUsize,
    starting: AtomicUsize,
    warrant: Warrant,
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
    pub fn check(&self, now: Time) -> Result<()> {
        self.0.dropped.get().cloned().or_else(|| self.0.warrant.lapse(now)).map_or(Ok(()), Err)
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
        let holders = || guard.tenures().map(|tenure| tenure.holders.clone()).collect();
        let (_entered, key) = (Entered::new(guard), (guard.serial(), to.map(|session| session.id)));
        let mut flows = self.flows.lock();
        if guard.has_held() {
            self.expect_warrants();
        }
        // Under the lock, so that its keeper either finds it counted or has no more to expect.
        match guard.failure(self.now()) {
            Some(why) if why.kind() == ErrorKind::Revoked => return Err(recalled()),
            Some(why) if guard.has_held() || guard.tenures().any(|it| it.is_ended()) => return Err(why),
            _ => {}
        }
        if let Some(flow) = flows.all.get(&key) {
            flow.is_used.store(true, SeqCst);
            flow.here.fetch_add(1, SeqCst);
            return Ok(Notice(flow.clone()));
        }
        flows.last += 1;
        let (is_used, dropped, starting) = Default::default();
        let (id, warrant) = (GuardId::new(flows.last, Warrant::is_needed(guard)), Warrant::of(guard));
        let flow = Arc::new(Flow { id, is_used, dropped, here: 1.into(), starting, warrant });
        flows.all.insert(key, flow.clone());
        drop(flows);
        let unlisted = Arc::new(Event::new());
        let session_gone = unlisted.listen();
        to.inspect(|session| drop(session.listings().insert(flow.id, Listing(guard.clone(), unlisted))));
        let keeper = Keeper {
            vat: self.clone(),
            guard: guard.clone(),
            _awaited: Lent::new(guard),
            _holders: holders(),
            flow: flow.clone(),
            to: to.map(|session| (session.id, Arc::downgrade(session))),
        };
        let warrants = Warrant::pass_on(guard, self, id, to.map(|session| session.id));
        // Listed, so that a node that halts drops it.
        self.spawn(self.workers.current().tasks.list(either(either(keeper.run(), session_gone), warrants)))
            .detach();
        Ok(Notice(flow))
    }
}

pub(crate) type Guards = BTreeMap<GuardId, Gates>;

impl Session {
    /// Few sessions have any, so the table is made on first use.
    fn listings(&self) -> parking_lot::MutexGuard<'_, BTreeMap<GuardId, Listing>> {
        if self.guards.get().is_none() {
            self.guards.set(&Arc::default());
        }
        self.guards.get().expect("just set").lock()
    }

    /// Those of all its notices that may come back.
    pub(crate) fn guards_now(&self) -> Guards {
        let all = self.guards.get().map(|it| it.lock().iter().map(|(&id, it)| (id, it.0.clone())).collect());
        all.unwrap_or_default()
    }

    /// The guard of a notice that was piped, and has come back.
    pub(crate) fn guard(&self, id: GuardId) -> Option<Gates> {
        self.guards.get()?.lock().get(&id).map(|it| it.0.clone())
    }
}

/// Holds up a guard's revocation while any notice of a flow can start.
struct Keeper {
    vat: Arc<Vat>,
    guard: Gates,
    _awaited: Lent,
    _holders: Vec<Arc<()>>,
    flow: Arc<Flow>,
    to: Option<(SessionId, Weak<Session>)>,
}

impl Keeper {
    async fn run(self) {
        let outlasted = async {
            self.outlast_notices().await;
            None
        };
        match either(async { Some(self.ended().await) }, outlasted).await {
            Some((why, _)) if why.kind() == ErrorKind::Revoked => self.recall().await,
            Some((why, limit)) => self.cut_off(why, limit).await,
            None => {}
        }
    }

    async fn recall(self) {
        mark("a revocation waited for notices");
        let (vat, lease) = (self.vat.clone(), self.vat.config.lease);
        let limit = vat.now() + lease.mul_f64(1.01);
        // Whoever found the guard open has been counted.
        drop(vat.flows.lock());
        if self.settles_before(self.ticks(lease / 4)).await {
            return;
        }
        self.drop_rest(recalled());
        self.take_back(Dropped::Revoked, limit).await;
    }

    /// Has their host drop those that have left. By `limit` a silent one's lease has run out, and a method that blocks
    /// has begun.
    async fn take_back(self, why: Dropped, limit: Time) {
        let (vat, lease) = (self.vat.clone(), self.vat.config.lease);
        either(self.settle(Some(why)), vat.timers.until(limit)).await;
        let Some(((session, _), guard)) = self.to.clone().zip(Some(self.flow.id)) else { return };
        drop(self);
        // The host goes on dropping them until it hears that all have been written.
        while !vat.lock().recall(session, guard, Some(why)) {
            vat.timers.until(vat.now() + lease / 2).await;
        }
    }

    /// Lets notices start until `limit`. Nobody has been revoked, so a listener who then loses any must see a break.
    async fn cut_off(self, why: Error, limit: Time) {
        let vat = &self.vat;
        drop(vat.flows.lock());
        if self.settles_before(async { _ = vat.timers.until(limit).await }).await {
            return;
        }
        mark("notices were cut off with their guard");
        self.drop_rest(why.clone());
        let Some((session, _)) = self.to else { return self.settle(Some(Dropped::Broken)).await };
        let now = vat.now();
        // Her reference through another node's gate has broken with that. One through this node's may have followed a move.
        if self.guard.tenures().all(|it| !it.may_be_replaced(now)) && self.guard.has_held() {
            let limit = now + vat.config.lease.mul_f64(1.01);
            return self.take_back(Dropped::Broken, limit).await;
        }
        vat.lock().break_session(session, why.message());
        self.settle(None).await;
    }

    fn drop_rest(&self, why: Error) {
        self.flow.dropped.get_or_init(|| why);
        // Each turn that was cleared before this has been counted.
        self.vat.workers.iter().for_each(|worker| drop(worker.lock()));
    }

    /// Completes when the guard ends, or its ledger may have another leader. Says until when notices may still start.
    async fn ended(&self) -> (Error, Time) {
        loop {
            let (mut changes, now) = (Vec::from_iter(self.guard.changes()), self.vat.now());
            let long_lapse = self.guard.tenures().map(|it| it.long_lapse()).min().unwrap_or(Time::NEVER);
            if let Some(why) = self.guard.failure(now) {
                return (why, long_lapse.min(now + GRACE));
            } else if now >= long_lapse {
                return (lost_keepers(), now);
            }
            let expiry = self.guard.expiry().min(long_lapse).max(now + TICK);
            either(any(&mut changes), self.vat.timers.until(expiry)).await;
        }
    }

    /// Completes once all have started and the flow can get no more.
    async fn outlast_notices(&self) {
        loop {
            // Their host is not asked while they keep coming.
            let rest = if self.to.is_some() { GRACE.min(self.vat.config.lease / 2) } else { TICK };
            self.vat.timers.until(self.vat.now() + rest).await;
            if !self.flow.is_used.swap(false, SeqCst) || self.guard.awaits_lease(self.vat.now()) {
                self.settle(None).await;
                let mut flows = self.vat.flows.lock();
                if !self.flow.is_used.load(SeqCst) {
                    flows.all.remove(&self.key());
                    return;
                }
            }
        }
    }

    /// In ticks, so that a pause of the whole process does not count.
    async fn ticks(&self, span: Duration) {
        for _ in 0..span.as_nanos() / TICK.as_nanos() {
            self.vat.ticked.listen().await;
        }
    }

    async fn settles_before(&self, limit: impl Future<Output = ()>) -> bool {
        let done = async {
            self.settle(None).await;
            true
        };
        let late = async {
            limit.await;
            false
        };
        either(done, late).await
    }

    /// Completes once none of those so far can start.
    async fn settle(&self, drops: Option<Dropped>) {
        let (vat, Flow { id, here, starting, .. }) = (&self.vat, &*self.flow);
        let count = if drops.is_some() && self.to.is_none() { starting } else { here };
        until(&vat.ticked, || count.load(SeqCst) == 0).await;
        let Some((session, shared)) = &self.to else { return };
        while !(vat.lock().recall(*session, *id, drops) || drops.is_some()) {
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
        let mut guards = session.listings();
        match self.flow.dropped.get().map(Error::kind) {
            // Some that were piped may yet come back.
            Some(ErrorKind::Revoked) => {
                guards.get_mut(&self.flow.id).into_iter().for_each(|it| it.0 = REVOKED.clone())
            }
            Some(_) => {}
            None => drop(guards.remove(&self.flow.id)),
        }
    }
}

/// Stands for any guard that has been revoked, and so keeps none.
static REVOKED: LazyLock<Gates> = LazyLock::new(|| {
    let gate = Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() });
    gate.close(recalled());
    Gates::NONE.with(&gate).expect("one gate is not too many")
});
