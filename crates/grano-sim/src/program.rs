//! What simulated programs can do with references. Each action tells the shadow, and then a vat.

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use grano_vat::turn::{self, Options};
use grano_vat::{Cap, Env, Error, ErrorKind, Gate, GateSpec, Lost, Payload, Responder, probe};

use crate::machine::key;
use crate::shadow::{self, GateId, HandleId, Meaning, MessageId, Passed, Shadow, Tenant};
use crate::thing::{Op, Thing, is_padding};
use crate::world::World;

/// What a sender wants back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wants {
    /// It is a one-way message.
    Nothing,
    /// The reply, whose coming the shadow records.
    #[default]
    Reply,
    /// A promise for the one reference in the reply.
    Promise,
}

/// How a message is sent. The default is a small call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    /// What comes back.
    pub wants: Wants,
    /// Extra bytes.
    pub padding: usize,
    /// It can be given to [`World::cancel`].
    pub cancellable: bool,
    /// It must start within this time.
    pub within: Option<Duration>,
}

impl World {
    pub(crate) fn keep(&mut self, holder: Tenant, passed: impl Into<Passed>, cap: Cap) -> HandleId {
        let id = self.shared.shadow.lock().new_handle(holder, passed.into());
        self.shared.hands.lock().handles.insert(id, cap);
        id
    }

    /// Runs a step of a program, as one of its peer's tasks or else from outside the node.
    fn act_as<R>(&self, tenant: Tenant, step: impl FnOnce() -> R) -> R {
        let as_peers = self.shared.shadow.lock().as_peers;
        match self.machines[tenant.0].peers[tenant.1].as_ref().filter(|_| as_peers) {
            Some(peer) => probe::as_peer(peer, step),
            None => step(),
        }
    }

    /// The reference behind a handle.
    pub fn cap(&self, handle: HandleId) -> Cap {
        self.shared.hands.lock().handles[&handle].clone()
    }

    /// Every handle that is held, oldest first.
    pub fn handles(&self) -> Vec<HandleId> {
        self.shared.hands.lock().handles.keys().copied().collect()
    }

    pub(crate) fn handles_on(&self, node: usize) -> Vec<HandleId> {
        self.shared.shadow.lock().in_hand[node].clone()
    }

    /// Who holds a handle.
    pub fn holder(&self, handle: HandleId) -> Tenant {
        self.shared.shadow.lock().handles[handle.0].holder
    }

    /// The copy of `original` that arrived most recently.
    pub fn copy_of(&self, original: HandleId) -> Option<HandleId> {
        let shadow = self.shared.shadow.lock();
        shadow.handles.iter().rposition(|handle| handle.passed.source == Some(original)).map(HandleId)
    }

    /// Whether a message has been delivered.
    pub fn delivered(&self, message: MessageId) -> bool {
        self.shared.shadow.lock().messages[message.0].delivered
    }

    /// Whether an [`Op::Create`] has started, and has yet to make its object.
    pub fn is_in_method(&self, message: MessageId) -> bool {
        self.delivered(message) && self.shared.shadow.lock().messages[message.0].result.is_none()
    }

    /// How a call ended, if it has.
    pub fn outcome(&self, message: MessageId) -> Option<Result<(), ErrorKind>> {
        self.shared.shadow.lock().messages[message.0]
            .outcome
            .clone()
            .map(|outcome| outcome.map_err(|e| e.kind()))
    }

    /// Whether the object that a handle meant has been freed.
    pub fn is_freed(&self, handle: HandleId) -> bool {
        let shadow = self.shared.shadow.lock();
        shadow.object_of(handle).is_some_and(|object| shadow.objects[object].freed)
    }

    /// A new object of the peer's own.
    pub fn host(&mut self, tenant: Tenant) -> HandleId {
        let (id, cap) =
            Thing::host(&self.peer(tenant).expect("a running peer"), tenant, false, false, &self.shared);
        self.keep(tenant, Meaning::Object(id, Vec::new()), cap)
    }

    /// A promise for a new object on `host`, asked of its root as if by a ticket.
    pub fn open(&mut self, holder: Tenant, host: Tenant) -> HandleId {
        let peer = self.peer(holder).expect("a running peer");
        let root = peer.root_of(&self.machines[host.0].contact, key(host.0, Some(host.1)).public());
        let root = self.keep(holder, Meaning::Object(self.roots[host.0][host.1], Vec::new()), root);
        let (_, promise) = self.pipeline(root, Op::Create, &[]);
        self.release(root);
        promise
    }

    /// Drops a handle.
    pub fn release(&mut self, handle: HandleId) {
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{handle:?} is dropped"));
        shadow.let_go(handle);
        drop(shadow);
        let mut hands = self.shared.hands.lock();
        let dropped = (hands.handles.remove(&handle), hands.watches.remove(&handle));
        drop(hands);
        drop(dropped);
    }

    /// Has its holder wait for a handle to break.
    pub fn watch(&mut self, handle: HandleId) {
        let Some(peer) = self.peer(self.holder(handle)) else { return };
        let (failure, shared) = (self.cap(handle).report_break(), self.shared.clone());
        let task = peer.spawn(async move {
            let (error, mut shadow) = (failure.await, shared.shadow.lock());
            shadow.log(format_args!("{handle:?} is heard to break: {error}"));
            shadow.on_failure(handle, &error);
            shadow.on_counts(handle, error.lost());
        });
        let _earlier = self.shared.hands.lock().watches.insert(handle, task);
    }

    /// Sends a message of any kind. Also returns its promise, if one is wanted.
    pub fn post(
        &mut self,
        on: HandleId,
        op: Op,
        with: &[HandleId],
        manner: Manner,
    ) -> (MessageId, Option<HandleId>) {
        let Manner { wants, padding, cancellable, within } = manner;
        let (holder, target, within) =
            (self.holder(on), self.cap(on), within.filter(|_| wants != Wants::Nothing));
        let mut shadow = self.shared.shadow.lock();
        let id = shadow.new_message(on, with);
        shadow.log(format_args!("{id:?} = {on:?}.{op:?}({with:?}), {manner:?}"));
        let message = &mut shadow.messages[id.0];
        (message.awaited, message.one_way) = (wants == Wants::Reply, wants == Wants::Nothing);
        message.deadline = within.map(|within| message.sent_at + within);
        drop(shadow);

        let caps = with.iter().map(|handle| self.cap(*handle)).collect();
        let (payload, shared) = (Payload { caps, ..op.payload(id.0 as u64, padding) }, self.shared.clone());
        let on_outcome = move |result: Result<Payload, Error>| {
            let mut shadow = shared.shadow.lock();
            if let (Ok(reply), Some(length)) = (&result, op.reply_padding(padding)) {
                let padding =
                    reply.split_call().and_then(|(_, rest)| rest.strip_prefix(&(id.0 as u64).to_le_bytes()));
                let intact =
                    padding.is_some_and(|padding| padding.len() == length && is_padding(padding, id));
                shadow.require(intact, "P2", format_args!("the reply to {id:?} was altered"));
            }
            shadow.on_outcome(id, result.map(drop));
        };
        let send = || {
            match wants {
                Wants::Nothing => {
                    let sent = match Shadow::is_counted_apart(id) {
                        true => probe::send_apart(&target, payload).map(Some),
                        false => target.send(payload).map(|()| None),
                    };
                    match sent {
                        Ok(fate) => self.shared.shadow.lock().on_accepted(id, fate),
                        Err(error) => on_outcome(Err(error)),
                    }
                }
                Wants::Reply => target.deliver(payload, Responder::callback(on_outcome)),
                Wants::Promise => return Some(target.call_for_cap(payload)),
            }
            None
        };
        let deadline = within.map(|within| self.machines[holder.0].env.instant() + within);
        let (promise, controls) = self.act_as(holder, || match cancellable || deadline.is_some() {
            true => turn::with_options(Options { deadline, ..Options::default() }, send),
            false => (send(), Vec::new()),
        });
        self.shared.hands.lock().controls.extend(controls.into_iter().map(|control| (id, (holder, control))));
        (id, promise.map(|promise| self.keep(holder, Meaning::ResultOf(id), promise)))
    }

    /// Sends a one-way message.
    pub fn send(&mut self, on: HandleId, op: Op, with: &[HandleId], padding: usize) -> MessageId {
        self.post(on, op, with, Manner { wants: Wants::Nothing, padding, ..Manner::default() }).0
    }

    /// Sends a one-way message whose own [fate](World::fate) can be seen.
    pub fn send_apart(&mut self, on: HandleId) -> MessageId {
        let id = self.send(on, Op::Echo, &[], 0);
        if Shadow::is_counted_apart(id) { id } else { self.send(on, Op::Echo, &[], 0) }
    }

    /// What its sender counts of it as lost, unless she is still waiting to hear.
    pub fn fate(&self, message: MessageId) -> Option<Lost> {
        self.shared.shadow.lock().fate(message)
    }

    /// Makes a small call.
    pub fn call(&mut self, on: HandleId, op: Op, with: &[HandleId]) -> MessageId {
        self.post(on, op, with, Manner::default()).0
    }

    /// Makes a call whose result is a reference, and keeps the promise.
    pub fn pipeline(&mut self, on: HandleId, op: Op, with: &[HandleId]) -> (MessageId, HandleId) {
        let (id, promise) = self.post(on, op, with, Manner { wants: Wants::Promise, ..Manner::default() });
        (id, promise.expect("it was asked for"))
    }

    /// Cancels a call. A caller who gives up does not wait to hear whether that was in time.
    pub fn cancel(&mut self, id: MessageId, gives_up: bool) {
        let found = self.shared.hands.lock().controls.get(&id).cloned();
        let Some((caller, control)) = found.filter(|(caller, _)| self.peer(*caller).is_some()) else {
            return;
        };
        self.shared.hands.lock().controls.remove(&id);
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{id:?} is cancelled, given up: {gives_up}"));
        shadow.messages[id.0].cancelled = true;
        shadow.messages[id.0].given_up = gives_up;
        drop(shadow);
        self.act_as(caller, || if gives_up { control.give_up() } else { control.cancel() });
    }

    /// Answers an [`Op::Later`] with one of the host's handles, or else with a new object.
    pub fn answer(&mut self, message: MessageId, with: Option<HandleId>) {
        let Some(host) = self.shared.hands.lock().unanswered.get(&message).map(|(host, _)| *host) else {
            return;
        };
        if self.peer(host).is_none() {
            return;
        }
        let (_, responder) = self.shared.hands.lock().unanswered.remove(&message).expect("just seen");
        let handle = with.unwrap_or_else(|| self.host(host));
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{message:?} is answered with {handle:?}"));
        shadow.messages[message.0].result = Some(shadow.pass(handle));
        drop(shadow);
        self.act_as(host, || responder.reply(Ok(Payload::of_cap(self.cap(handle)))));
        if with.is_none() {
            self.release(handle);
        }
    }

    /// Lets every waiting async method go on.
    pub fn wake_methods(&mut self) {
        let sleeping = std::mem::take(&mut self.shared.hands.lock().sleeping);
        sleeping.into_iter().for_each(std::task::Waker::wake);
    }

    /// A revocable copy of a handle, if its object is on the holder's node. A `leased` one also needs
    /// [`World::extend_tenure`].
    pub fn gate(&mut self, handle: HandleId, leased: bool) -> Option<(GateId, HandleId)> {
        let holder = self.holder(handle);
        let gate = Gate::new(GateSpec {
            tenure: leased.then(|| self.tenures[holder.0].clone()),
            ..GateSpec::default()
        });
        let cap = self.cap(handle).through(&gate).ok()?;
        let mut shadow = self.shared.shadow.lock();
        let (object, gates) = shadow.resolve(&shadow.handles[handle.0].passed.meaning)?;
        let id = GateId(self.gates.len());
        let meaning = Meaning::Object(object, [gates, &[id]].concat());
        shadow.gates.push(shadow::Gate { is_revoked: false });
        drop(shadow);
        self.gates.push(gate);
        Some((id, self.keep(holder, meaning, cap)))
    }

    /// Closes a gate.
    pub fn revoke(&mut self, gate: GateId) {
        self.gates[gate.0].close(Error::new(ErrorKind::Revoked, "revoked by its host"));
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{gate:?} is revoked"));
        shadow.gates[gate.0].is_revoked = true;
    }

    /// Whether a gate's revocation may be acknowledged.
    pub fn is_drained(&self, gate: GateId) -> bool {
        pin!(self.gates[gate.0].drained()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    /// Gives a node's ledger its lease for `span`.
    pub fn extend_tenure(&mut self, node: usize, span: Duration) {
        self.tenures[node].extend(self.machines[node].vat.now() + span);
    }

    /// A handle that claims export `id` in the session of `sibling`. It must reach nothing.
    pub fn forge(&mut self, sibling: HandleId, id: u64) -> HandleId {
        self.keep(self.holder(sibling), Meaning::Nothing, probe::forge(&self.cap(sibling), id))
    }

    /// A promise that [`World::keep_word`] will resolve to `handle`.
    pub fn promise(&mut self, handle: HandleId) -> HandleId {
        let (holder, truth, (promise, resolver)) = (self.holder(handle), self.cap(handle), Cap::promise());
        let passed = self.shared.shadow.lock().pass(handle);
        let id = self.keep(holder, passed, promise);
        self.shared.hands.lock().promises.insert(id, (holder, resolver, truth));
        id
    }

    pub(crate) fn keep_every_word(&mut self) {
        let promises: Vec<_> = self.shared.hands.lock().promises.keys().copied().collect();
        promises.into_iter().for_each(|promise| self.keep_word(promise));
    }

    /// Resolves a promise from [`World::promise`].
    pub fn keep_word(&mut self, promise: HandleId) {
        if self.peer(self.holder(promise)).is_none() {
            return;
        }
        let Some((holder, resolver, truth)) = self.shared.hands.lock().promises.remove(&promise) else {
            return;
        };
        self.shared.shadow.lock().log(format_args!("{promise:?} is resolved"));
        self.act_as(holder, || resolver.resolve(truth));
    }
}
