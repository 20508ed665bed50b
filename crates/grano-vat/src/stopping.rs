//! The two ends of an orderly shutdown: finishing the work that has begun, and dropping what is left.
//!
//! A stop or a move waits for the messages whose loss nobody would hear of, and so must keep their number finite. It
//! holds what comes from other nodes (`cut`), and refuses this node's own senders in stages ([`Intake`]).

use std::cell::LazyCell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_proto::{Host, LONGEST_LEAVE, PeerId, Resource, moving, shutting_down};
use grano_wire::{Result, Time};
use parking_lot::Mutex;

use crate::cut::WarnedOff;
use crate::errands::Errand;
use crate::flat;
use crate::model::{
    Cap, Claim, Delivery, Kind, Object, Peer, Pending, Promise, Resolver, Responder, Route, Source, State,
    Tables, Tenant, Vat,
};
use crate::tenure::{Intake, Tenure, Unsent};
use crate::turn::{self, Origin, Turn, with_turn};
use crate::wait::{notify_all, until};

/// How long a stopping node waits for tasks.
pub(crate) const FOR_TASKS: Duration = Duration::from_secs(1);
/// For methods that have started, their late answers, and calls within the node.
pub(crate) const FOR_METHODS: Duration = Duration::from_secs(4);
pub(crate) const FOR_SAVES: Duration = Duration::from_secs(10);
/// For the saves that are still under way, once no more methods start.
pub const LAST_SAVES: Duration = Duration::from_secs(2);
/// For one-way messages within the node, whose senders would not hear of a loss. And for all of these together.
pub(crate) const FOR_ACCEPTED: Duration = Duration::from_secs(40);
/// After that, for what has been queued by then.
const FOR_LAST: Duration = Duration::from_secs(5);
/// For an answer that a one-way message has as an argument, from when that was sent. It may be a long poll's.
pub const FOR_ARGUMENTS: Duration = Duration::from_secs(10);
/// How long the tasks of a node that has closed have to tell of its breaks.
const FOR_BREAKS: Duration = Duration::from_millis(250);
/// The longest that a node spends on dropping its objects.
const LONGEST_CLEARANCE: Duration = Duration::from_secs(20);

impl Intake {
    /// The stage that is reached after this long.
    pub(crate) fn after(waited: Duration, is_last: bool, is_over: bool) -> Intake {
        match waited {
            _ if is_over => Intake::Nothing,
            _ if is_last => Intake::Last,
            _ if waited >= FOR_METHODS => Intake::Accepted,
            _ if waited >= FOR_TASKS => Intake::FromMethods,
            _ => Intake::FromThisNode,
        }
    }

    /// Whether it takes a new message from the running code, which is on this node.
    #[inline]
    fn takes_local(self, is_accepted: bool, is_passed_on: impl FnOnce() -> bool) -> bool {
        match self {
            Intake::Open | Intake::FromThisNode => true,
            Intake::FromMethods => is_accepted || turn::is_serving(),
            Intake::Accepted => is_accepted || is_passed_on(),
            Intake::Last => is_accepted,
            Intake::Nothing => false,
        }
    }
}

/// Whether the running method is new work from another node, which a move does not hold since its object stays.
fn serves_outside_move() -> bool {
    let is_outside = |turn: &Turn| {
        matches!(turn.origin, Origin::Remote(..)) && turn.target.intake_of_move() == Intake::Open
    };
    with_turn(|turn| Some(is_outside(turn))) == Some(true)
}

impl Delivery {
    /// How long it is waited for, from when the last message started.
    fn patience(&self) -> Duration {
        match &self.source {
            // A call with a claim may be passing a one-way message on.
            Source::Local { responder, claim, .. } if responder.is_unheard() || *claim != Claim::None => {
                FOR_ACCEPTED
            }
            Source::Local { .. } => FOR_METHODS,
            Source::Remote(..) => Duration::ZERO,
        }
    }
}

pub(crate) fn longest_wait<'a>(messages: impl Iterator<Item = &'a Delivery>) -> Duration {
    let mut longest = Duration::ZERO;
    for message in messages {
        longest = longest.max(message.patience());
        if longest == FOR_ACCEPTED {
            break;
        }
    }
    longest
}

impl Tables {
    /// What a peer takes now. The node's own carries the ledger's traffic, which saves and the hand-over need.
    #[inline]
    pub(crate) fn intake(&self, peer: PeerId) -> Intake {
        if self.intake == Intake::Open || self.own_peer == Some(peer) { Intake::Open } else { self.intake }
    }

    /// Whether a peer takes a new message from the running code, which is on this node.
    #[inline]
    pub(crate) fn admit_local(
        &self,
        peer: PeerId,
        target: &Cap,
        responder: &Responder,
        is_accepted: bool,
    ) -> Result<()> {
        let object = target.object().expect("the target is local");
        let verdict = LazyCell::new(|| turn::is_passing_on_to(object.id(), responder));
        let is_passed_on = || *verdict;
        if !self.intake(peer).takes_local(is_accepted, is_passed_on) {
            return Err(shutting_down());
        }
        match target.intake_of_move() {
            // It fails with the break in a moment, and its caller then looks for the peer's new place.
            // If the move is put off instead, an accepted message must not have left a gap.
            Intake::Nothing if responder.wants_reply() || is_accepted => Ok(()),
            intake if intake.takes_local(is_accepted, || is_passed_on() && !serves_outside_move()) => Ok(()),
            _ => Err(moving()),
        }
    }

    fn other_tenants(&self) -> impl Iterator<Item = (PeerId, &Tenant)> {
        let all = (0..).map(PeerId).zip(&self.tenants).filter_map(|(id, it)| Some((id, &**it.as_ref()?)));
        all.filter(|(id, _)| Some(*id) != self.own_peer)
    }
}

impl Resolver {
    /// Says that the promise is being looked for on other nodes, so that a shutdown waits for its one-way messages.
    ///
    /// Until the result is dropped, the node also stays when it has no link.
    pub fn search_from(&self, peer: &Peer) -> Errand {
        let vat = &peer.vat;
        self.promise().pending.lock().party = Arc::downgrade(&peer.unsent);
        self.promise().wait_at_shutdown(Arc::downgrade(&vat.unsent));
        Errand(vat.stopping.searches.clone())
    }
}

impl Pending {
    /// The promise has come to wait for an answer. So have its copies, and the results of the calls that wait on it.
    pub(crate) fn wait_at_shutdown(&mut self, promise: &Arc<Promise>, unsent: Weak<Unsent>) {
        let is_new = std::mem::replace(&mut self.shutdown, unsent).strong_count() == 0;
        self.count_unsent();
        if is_new && self.shutdown.strong_count() > 0 {
            for next in self.parked.iter().filter_map(|it| it.responder.promise()) {
                let (next, unsent) = (next.clone(), self.shutdown.clone());
                flat::run(move || next.wait_at_shutdown(unsent));
            }
            if promise.changed.total_listeners() > 0 {
                let promise = promise.clone();
                flat::run(move || notify_all(&promise.changed));
            }
        }
    }

    /// Whether it takes a new one-way message from the running code. That may turn out to be for this node.
    #[inline]
    pub(crate) fn admit_one_way(&self, sender: Option<&Arc<Peer>>) -> Result<()> {
        let of_stop = self.shutdown.upgrade().map_or(Intake::Open, |unsent| unsent.intake.get());
        let asker =
            if let Some(Route::Question(session, ..)) = &self.route { Some(&session.local) } else { None };
        // A keeper's guest leaves with the move, tasks and all.
        let guest_under = sender.or(asker).and_then(|peer| peer.kept_for.get());
        let is_refused = |tenure: &Arc<Tenure>, is_serving| {
            !tenure.is_ended()
                && (tenure.refuses_promises.load(SeqCst)
                    || !tenure.intake().takes_local(false, || is_serving))
        };
        let is_moving = |turn: &Turn| Some(turn.target.leaderships().any(|tenure| is_refused(tenure, true)));
        if !of_stop.takes_local(false, turn::is_serving) {
            Err(shutting_down())
        } else if with_turn(is_moving) == Some(true)
            || guest_under.is_some_and(|it| is_refused(it, turn::is_serving()))
        {
            Err(moving())
        } else {
            Ok(())
        }
    }
}

impl Cap {
    /// Whether this is a promise that waits for no answer, and so may never settle in a stop.
    pub fn awaits_program(&self) -> bool {
        let Kind::Promise(promise) = &self.end().0 else { return false };
        let (_section, pending) = (flat::Section::locked(), promise.pending.lock());
        promise.resolution().is_none() && pending.shutdown.strong_count() == 0
    }
}

impl Peer {
    /// Counts an argument of a one-way message as if that waited on it, unless it is pending and waits for no answer.
    /// That lasts while the result runs.
    pub(crate) fn count_as_unsent(&self, argument: &Cap) -> impl Future<Output = ()> + Send + use<> {
        // It counts at once, but its lock cannot be taken under the node's.
        let counted = Arc::new(Mutex::new(Some((self.vat.unsent.clone(), self.unsent.add()))));
        let (revised, argument) = (counted.clone(), argument.clone());
        flat::run(move || {
            let Kind::Promise(promise) = &argument.end().0 else { return };
            let (_section, pending) = (flat::Section::locked(), promise.pending.lock());
            if promise.resolution().is_none() {
                let mut counted = revised.lock();
                *counted = pending.shutdown.upgrade().zip(counted.take().map(|(_, errand)| errand));
            }
        });
        let (vat, end) = (self.vat.clone(), self.vat.now() + FOR_ARGUMENTS);
        async move {
            vat.timers.until(end).await;
            drop(counted);
        }
    }
}

impl Promise {
    pub(crate) fn wait_at_shutdown(self: &Arc<Self>, unsent: Weak<Unsent>) {
        let (_section, mut pending) = (flat::Section::locked(), self.pending.lock());
        if self.resolution().is_none() {
            pending.wait_at_shutdown(self, unsent);
        }
    }
}

impl Vat {
    /// Whether a message from another node may start. A method that has begun may need a call back to end.
    #[inline]
    pub(crate) fn takes_remote(&self, intake: Intake, object: &Object) -> bool {
        intake == Intake::Open || intake < Intake::Accepted && self.stopping.callbacks.has(object.id())
    }

    /// See [`Errand`].
    pub fn errand(&self) -> Errand {
        Errand(self.stopping.errands.clone())
    }

    /// Whether there is any.
    pub fn has_errands(&self) -> bool {
        // Either this sees a new errand, or its owner sees that the node has stopped.
        std::sync::atomic::fence(SeqCst);
        Arc::strong_count(&self.stopping.errands) > 1
    }

    /// Whether [`Vat::finish_work`] is over. An errand that is taken after this has been seen is not waited for.
    pub fn has_stopped_work(&self) -> bool {
        std::sync::atomic::fence(SeqCst);
        self.stopping.has_stopped_work.load(SeqCst)
    }

    /// For connections of another protocol. Once its work has stopped, the node stays until the result is dropped.
    pub fn other_wire(&self) -> Errand {
        Errand(self.stopping.other_wires.clone())
    }

    /// Completes when [`Vat::finish_work`] begins.
    pub async fn until_stopping(&self) {
        until(&self.stopping.changed, || self.stopping.began.get().is_some()).await;
    }

    /// Completes when it is over.
    pub async fn until_work_stopped(&self) {
        until(&self.stopping.changed, || self.has_stopped_work()).await;
    }

    /// Starts no more of other nodes' messages. Call the result now and then, until it says that the work which had
    /// begun has ended or has had its time. No method starts after that, but those of the node's own peer.
    pub fn finish_work(self: &Arc<Self>) -> impl FnMut() -> bool + Send + use<> {
        let (vat, began) = (self.clone(), *self.stopping.began.get_or_init(|| self.now()));
        let (mut progress, mut warned) = ((0, began), WarnedOff::default());
        move || {
            let (mut state, now) = (vat.lock(), vat.now());
            while state.obey(&vat) {}
            let delivered = state.host.other_tenants().map(|(_, it)| it.mailbox.delivered).sum();
            if delivered != progress.0 {
                progress = (delivered, now);
            }
            let is_over = vat.has_stopped_work()
                || now - progress.1 >= vat.patience(&state)
                || now - began >= FOR_ACCEPTED + FOR_LAST;
            vat.stopping.has_stopped_work.store(is_over, SeqCst);
            state.host.intake = Intake::after(now - began, now - began >= FOR_ACCEPTED, is_over);
            vat.unsent.intake.set(state.host.intake);
            if state.host.intake == Intake::Last {
                warned.renew(&mut state);
            }
            drop(state);
            notify_all(&vat.stopping.changed);
            is_over
        }
    }

    /// Follows [`Vat::finish_work`], since the ledger's gates end with its hand-over, before the links are flushed.
    ///
    /// Call the result now and then, until it says that no one-way message which has been accepted so far waits at
    /// another node behind a gate of this one's, or that the time is up.
    pub fn finish_gated_sends(self: &Arc<Self>) -> impl FnMut() -> bool + Send + use<> {
        let limit = *self.stopping.began.get_or_init(|| self.now()) + FOR_ACCEPTED + FOR_LAST;
        let (vat, mut sends) = (self.clone(), self.lock().gated_sends());
        move || {
            let is_over = vat.lock().have_started(&mut sends) || vat.now() >= limit;
            vat.stopping.has_flushed_gates.fetch_or(is_over, SeqCst);
            is_over
        }
    }

    /// How long what is under way deserves to be waited for, from when the last message started.
    fn patience(&self, state: &State) -> Duration {
        let of_tenant = |id: PeerId, tenant: &Tenant| {
            let of_work = if tenant.starting + state.accounts.used(id, Resource::RunningMethods) > 0 {
                FOR_METHODS
            } else if tenant.running > 0 || !tenant.tasks.is_empty() {
                FOR_TASKS
            } else {
                Duration::ZERO
            };
            of_work.max(longest_wait(tenant.mailbox.startable()))
        };
        let tenants = state.host.other_tenants().map(|(id, tenant)| of_tenant(id, tenant));
        // Its promise may settle on an object of this node's, or be behind a gate that ends with the ledger.
        let hosts_objects = |it: &Tenant| it.peer.upgrade().is_some_and(|it| it.objects.load(Relaxed) > 0);
        let may_come_back =
            state.host.has_unsent() && state.host.other_tenants().any(|(_, it)| hosts_objects(it));
        let others = [
            (may_come_back, FOR_ACCEPTED),
            (Arc::strong_count(&self.stopping.parked_sends) > 1, FOR_ACCEPTED),
            (self.has_errands(), FOR_SAVES),
            (!state.host.effects.is_empty(), FOR_TASKS),
        ];
        tenants
            .chain(others.into_iter().filter_map(|(is_so, time)| is_so.then_some(time)))
            .max()
            .unwrap_or_default()
    }

    /// Whether every link has ended and no more is needed, or the shutdown has taken all its time.
    pub fn has_left(&self) -> bool {
        let state = self.lock();
        let is_searching = Arc::strong_count(&self.stopping.searches) > 1 && state.may_dial();
        let is_delivering = Arc::strong_count(&self.stopping.other_wires) > 1 && self.has_stopped_work();
        state.has_left() && !is_searching && !is_delivering
            || self.stopping.began.get().is_some_and(|&began| self.now() - began > LONGEST_LEAVE)
    }

    /// [Closes](Self::close) a node that has left, and has its jobs drop every object that the program does not hold.
    ///
    /// Call the result now and then, until it says that this is over.
    pub fn clear_out(self: &Arc<Self>) -> impl FnMut() -> bool + Send + use<> {
        self.close();
        let (vat, began, mut before) = (self.clone(), self.now(), None);
        move || {
            let waited = vat.now() - began;
            if !vat.tasks.are_cancelled() {
                if vat.is_fenced() && !vat.has_jobs() || waited >= FOR_BREAKS {
                    vat.tasks.cancel();
                }
                return false;
            }
            let objects = vat.objects_at_rest().filter(|_| !vat.lock().drop_exports());
            // A cycle may be held by another's garbage, so passes go on until one frees nothing.
            if objects.is_some() && std::mem::replace(&mut before, objects) == objects {
                return true;
            } else if objects.is_some() {
                vat.collect_cycles_now();
            }
            waited >= LONGEST_CLEARANCE
        }
    }

    /// How many objects the node hosts, if it has no job that could drop one.
    fn objects_at_rest(&self) -> Option<usize> {
        let is_collecting = self.books.lock().next_pass == Time::NEVER;
        let state = self.lock();
        let tenants = || state.host.tenants.iter().flatten();
        // A method that blocks its thread has had its time, and may keep the rest of its peer's work waiting.
        let is_at_rest =
            |it: &Tenant| it.starting > 0 || it.running == 0 && it.remains.is_empty() && it.tasks.is_empty();
        let is_at_rest = tenants().all(|tenant| is_at_rest(tenant))
            && self.commands.is_empty()
            && state.host.effects.is_empty()
            && !state.has_chores();
        let peers: Vec<_> = tenants().filter_map(|tenant| tenant.peer.upgrade()).collect();
        drop(state);
        (is_at_rest && !is_collecting).then(|| peers.iter().map(|peer| peer.objects.load(Relaxed)).sum())
    }
}
