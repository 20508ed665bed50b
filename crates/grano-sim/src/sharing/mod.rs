//! Worlds in which references pass in and out through membranes, and are revoked.
//!
//! They have the same networks and faults as the others, and a model of their own that says which gates each
//! reference must depend on, and which it must not. Each action tells the model, and then a vat.

mod finish;
mod grants;
mod judge;
mod ledger;
mod model;
mod party;
mod path;
mod random;
mod siege;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use grano_vat::turn::{self, Options};
use grano_vat::{Cap, Control, Env, Error, ErrorKind, Payload, Responder, TICK, Task, probe};

pub use self::grants::Grant;
use self::grants::Made;
use self::ledger::Ledger;
use self::model::{Message, Origin, Reply};
pub use self::party::Ask;
use self::party::{Books, Held};
use crate::actions::Run;
use crate::machine::key;
use crate::shadow::{GateId, HandleId, MessageId, Tenant};
use crate::{Manner, Setup, Wants, World};

/// A handle to pass on.
#[derive(Clone, Copy, Debug)]
pub struct Gift {
    /// The giver's own.
    pub handle: HandleId,
    /// It gains no gate on the way.
    pub is_outright: bool,
}

impl From<HandleId> for Gift {
    fn from(handle: HandleId) -> Gift {
        Gift { handle, is_outright: false }
    }
}

/// A [`World`] whose programs share references through grants. Let time pass with [`Sharing::wait`].
pub struct Sharing {
    run: Run,
    books: Arc<Books>,
    gates: Vec<Made>,
    controls: BTreeMap<MessageId, Arc<Control>>,
    watches: BTreeMap<HandleId, Task<()>>,
}

impl Sharing {
    /// Starts every node.
    pub fn new(setup: Setup) -> Sharing {
        let rng = Rng::with_seed(setup.seed);
        Sharing::on(Run::on(World::new(setup), rng))
    }

    pub(crate) fn on(run: Run) -> Sharing {
        let books = Arc::new(Books { world: run.world.shared.clone(), ..Books::default() });
        Sharing { run, books, gates: Vec::new(), controls: BTreeMap::new(), watches: BTreeMap::new() }
    }

    /// For its faults and its figures.
    pub fn world(&mut self) -> &mut World {
        &mut self.run.world
    }

    /// Lets `span` pass, while ledgers do their work and holders look at their references.
    pub fn wait(&mut self, span: Duration) {
        let end = self.run.world.now() + span;
        while self.run.world.now() < end {
            self.run.world.advance((end - self.run.world.now()).min(TICK));
            self.tend_grants();
            self.observe();
            self.observe_polls();
        }
    }

    fn observe(&mut self) {
        self.forget_the_dead();
        let handles: Vec<_> = self.books.held.lock().iter().map(|(id, it)| (*id, it.cap.clone())).collect();
        for (handle, cap) in handles {
            if !self.is_usable(handle) {
                continue;
            }
            let (failure, is_pending) = (cap.failure(), cap.is_pending());
            self.books.judge(|model, shadow| match failure {
                Some(error) if !std::mem::replace(&mut model[handle].has_failed, true) => {
                    shadow.log(format_args!("{handle:?} is seen broken: {error}"));
                    model.on_failure(handle, &error, shadow);
                }
                None if !is_pending && model.has_dead_inheritance(handle, shadow) => {
                    shadow.require(
                        false,
                        "P5",
                        format_args!("{handle:?} has outlived a guard that it inherited"),
                    );
                }
                None if !is_pending && !std::mem::replace(&mut model[handle].has_settled, true) => {
                    match (model.paths(handle).first(), cap.identity()) {
                        (Some(path), Some(identity)) => shadow.require_identity(path.object, identity),
                        _ => shadow.require(false, "P1", format_args!("{handle:?} has settled")),
                    }
                }
                _ => {}
            });
        }
    }

    /// A method soon hears that its caller has lost access, unless its node has yet to learn that it was deposed.
    fn observe_polls(&self) {
        let (world, now) = (&self.run.world, self.run.world.now());
        self.books.judge(|model, shadow| {
            let mut unanswered = self.books.unanswered.lock();
            for (&id, call) in unanswered.iter_mut().filter(|(_, call)| !call.caller_gone.is_finished()) {
                let is_stuck =
                    |it: &Ledger| it.node == call.host.0 && it.is_deposed() && it.tenure.failure().is_none();
                if model.judge_late_reply(id) == Reply::TooLate && !model.ledgers.iter().any(is_stuck) {
                    let since =
                        world.machines[call.host.0].paused_until.max(*call.lost_at.get_or_insert(now));
                    shadow.require(
                        now < since + TICK * 3,
                        "P5",
                        format_args!("{id:?} never heard that its caller had gone"),
                    );
                }
            }
        });
    }

    fn forget_the_dead(&mut self) {
        // A removed peer's tasks go on, and may still hear of breaks.
        let is_watched = |handle: &HandleId, it: &Held| {
            let machine = &self.run.world.machines[self.holder(*handle).0];
            machine.alive
                && Arc::ptr_eq(it.peer.vat(), &machine.vat)
                && self.watches.get(handle).is_some_and(|watch| !watch.is_finished())
        };
        let removed: Vec<_> = self
            .books
            .held
            .lock()
            .iter()
            .filter(|(_, it)| it.peer.is_removed())
            .map(|(id, it)| (*id, it.clone()))
            .collect();
        let gone: Vec<_> = removed.iter().filter(|(id, it)| !is_watched(id, it)).map(|(id, _)| *id).collect();
        gone.into_iter().for_each(|handle| self.release(handle));
        let calls: Vec<_> =
            self.books.unanswered.lock().extract_if(.., |_, it| it.peer.is_removed()).collect();
        for (id, call) in calls {
            self.books.model.lock()[id].reply = Reply::TooLate;
            probe::as_peer(&call.peer, || call.responder.reply(Ok(Payload::default())));
        }
    }

    fn held(&self, handle: HandleId) -> Held {
        self.books.held.lock()[&handle].clone()
    }

    /// Whether it is held by a peer that is running.
    fn is_usable(&self, handle: HandleId) -> bool {
        let is_held = self.books.held.lock().get(&handle).is_some_and(|it| !it.peer.is_removed());
        is_held && self.run.world.peer(self.holder(handle)).is_some()
    }

    /// Who holds a handle.
    pub fn holder(&self, handle: HandleId) -> Tenant {
        self.books.model.lock()[handle].holder
    }

    /// The reference behind a handle.
    pub fn cap(&self, handle: HandleId) -> Cap {
        self.held(handle).cap
    }

    /// The handle that the first reference in a message became, once that has been delivered.
    pub fn argument(&self, message: MessageId) -> Option<HandleId> {
        let is_it = |origin| matches!(origin, Origin::Argument(it, 0, _) if it == message);
        self.books.model.lock().handles.iter().position(|handle| is_it(handle.origin)).map(HandleId)
    }

    /// Whether a message has been delivered.
    pub fn delivered(&self, message: MessageId) -> bool {
        self.books.model.lock()[message].is_delivered
    }

    /// Whether a handle's holder has been told of a break.
    pub fn is_broken(&self, handle: HandleId) -> bool {
        self.books.model.lock()[handle].is_broken
    }

    /// How a call ended, if it has.
    pub fn outcome(&self, message: MessageId) -> Option<Result<(), ErrorKind>> {
        self.books.model.lock()[message].outcome.clone().map(|outcome| outcome.map_err(|error| error.kind()))
    }

    /// Whether the method of an unanswered [`Ask::Later`] has heard that its caller has gone.
    pub fn has_caller_gone(&self, message: MessageId) -> bool {
        self.books.unanswered.lock()[&message].caller_gone.is_finished()
    }

    /// A new object of the peer's own.
    pub fn host(&mut self, tenant: Tenant) -> HandleId {
        self.books.host(tenant, &self.run.world.peer(tenant).expect("a running peer"), false).0
    }

    /// A promise for a new object on `host`, behind no gate. Both peers must be running.
    pub fn open(&mut self, holder: Tenant, host: Tenant) -> HandleId {
        let [peer, hosting] = [holder, host].map(|it| self.run.world.peer(it).expect("a running peer"));
        let (handle, root) = self.books.host(host, &hosting, true);
        self.books.release(handle);
        hosting.set_root(root);
        let root = peer.root_of(&self.run.world.machines[host.0].contact, key(host.0, Some(host.1)).public());
        let id = self.new_message(Message { root: Some(host), ..Message::default() });
        let promise = probe::as_peer(&peer, || root.call_for_cap(Ask::Create.payload(id, 0)));
        self.books.hold(holder, &peer, Origin::ResultOf(id), promise)
    }

    /// Drops a handle.
    pub fn release(&mut self, handle: HandleId) {
        self.watches.remove(&handle);
        self.books.release(handle);
    }

    /// Has its holder wait for a handle to break.
    pub fn watch(&mut self, handle: HandleId) {
        let (Held { peer, cap }, books) = (self.held(handle), self.books.clone());
        let (failure, env) = (cap.when_broken(), self.run.world.machines[self.holder(handle).0].env.clone());
        let task = peer.spawn(async move {
            let error = failure.await;
            books.log(format_args!("{handle:?} is heard to break: {error}"));
            if !env.is_killed.load(Relaxed) {
                books.judge(|model, shadow| model.on_failure(handle, &error, shadow));
            }
        });
        self.watches.insert(handle, task);
    }

    fn new_message(&self, message: Message) -> MessageId {
        let mut model = self.books.model.lock();
        let lapses = model.ledgers.iter().map(|it| (!it.has_lease()).then_some(it.renewals)).collect();
        let dead = (0..model.gates.len()).map(GateId).filter(|&gate| model[gate].is_dead()).collect();
        let id = MessageId(model.messages.len());
        message.on.into_iter().for_each(|on| model[on].sent.push(id));
        model.messages.push(Message { lapses, dead, ..message });
        id
    }

    /// Sends a message of any kind. Also returns its promise, if one is wanted. Only a call that wants a reply can
    /// have a deadline, or be cancelled.
    pub fn post(
        &mut self,
        on: HandleId,
        ask: Ask,
        with: &[Gift],
        manner: Manner,
    ) -> (MessageId, Option<HandleId>) {
        let (Held { peer, cap: target }, holder) = (self.held(on), self.holder(on));
        let Manner { wants, padding, cancellable, within } = manner;
        let is_controlled = wants == Wants::Reply && (cancellable || within.is_some());
        let give = |&Gift { handle, is_outright }| {
            let cap = self.cap(handle);
            let given = self.books.model.lock().give(handle, is_outright, cap.is_pending());
            (cap, given)
        };
        let (caps, arguments) = with.iter().map(give).unzip();
        let from = self.books.model.lock().user(on);
        let id = self.new_message(Message {
            on: Some(on),
            from,
            was_target_pending: target.is_pending(),
            arguments,
            deadline: within.filter(|_| is_controlled).map(|within| self.run.world.now() + within),
            is_one_way: wants == Wants::Nothing,
            is_awaited: wants == Wants::Reply,
            ..Message::default()
        });
        self.books.log(format_args!("{id:?} = {on:?}.{ask:?}({with:?}), {manner:?}"));

        let (mut payload, books, env) = (
            Payload { caps, ..ask.payload(id, padding) },
            self.books.clone(),
            self.run.world.machines[holder.0].env.clone(),
        );
        let on_outcome = move |result: Result<Payload, Error>| {
            let outcome = result.map(drop);
            books.judge(|model, shadow| match env.is_killed.load(Relaxed) {
                true => (model[id].is_awaited, model[id].is_one_way) = (false, false),
                false => model.on_outcome(id, outcome, shadow),
            });
        };
        let send = || {
            for (cap, _) in payload.caps.iter_mut().zip(with).filter(|(_, gift)| gift.is_outright) {
                *cap = cap.outright();
            }
            match wants {
                Wants::Nothing => _ = target.send(payload).map_err(|error| on_outcome(Err(error))),
                Wants::Reply => target.deliver(payload, Responder::callback(on_outcome)),
                Wants::Promise => return Some(target.call_for_cap(payload)),
            }
            None
        };
        let deadline = within.map(|within| self.run.world.machines[holder.0].env.instant() + within);
        let (promise, controls) = probe::as_object(&peer, from, || match is_controlled {
            true => turn::with_options(Options { deadline, ..Options::default() }, send),
            false => (send(), Vec::new()),
        });
        self.controls.extend(controls.into_iter().map(|control| (id, control)));
        (id, promise.map(|promise| self.books.hold(holder, &peer, Origin::ResultOf(id), promise)))
    }

    /// Cancels a call, if its caller is running.
    pub fn cancel(&mut self, id: MessageId) {
        let caller = { self.books.model.lock()[id].on }.and_then(|on| self.run.world.peer(self.holder(on)));
        let Some((caller, control)) = caller.zip(self.controls.remove(&id)) else { return };
        self.books.log(format_args!("{id:?} is cancelled"));
        self.books.model.lock()[id].is_cancelled = true;
        probe::as_peer(&caller, || control.cancel());
    }

    /// Answers an [`Ask::Later`] with one of the host's handles, or else with a new object.
    pub fn answer(&mut self, message: MessageId, with: Option<Gift>) {
        let call = { self.books.unanswered.lock().remove(&message) }.expect("an unanswered call");
        let Gift { handle, is_outright } =
            with.unwrap_or_else(|| self.books.host(call.host, &call.peer, false).0.into());
        self.books.judge(|model, _| model[message].reply = model.judge_late_reply(message));
        let result = (handle, self.cap(handle));
        probe::as_peer(&call.peer, || self.books.answer(message, result, is_outright, call.responder));
    }

    /// Asks a handle's host to take off the gates that it last gained. Only the peer that put them on may.
    pub fn steal(&mut self, handle: HandleId) -> HandleId {
        let Held { peer, cap } = self.held(handle);
        self.books.hold(
            self.holder(handle),
            &peer,
            Origin::Forged(handle),
            probe::take_gates_off(&peer, &cap),
        )
    }
}
