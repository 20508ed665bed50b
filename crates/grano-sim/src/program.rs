//! What simulated programs can do with references. Each action tells the shadow, and then the core.

use std::time::Duration;

use grano_core::wire::Field;
use grano_core::{Cap, Error, ErrorKind, Gate, GateSpec, Payload, Responder, Time, probe};

use crate::machine::key;
use crate::shadow::{GateId, HandleId, Meaning, Message, MessageId, Tenant};
use crate::thing::{Op, Thing};
use crate::world::World;

/// A certificate that a program keeps, to redeem when and how it likes.
#[derive(Clone)]
pub struct Note {
    bytes: Vec<u8>,
    gifter: Tenant,
    recipient: Tenant,
    meaning: Meaning,
    /// On the host's clock.
    expiry: Time,
    host: usize,
    redeemed: Vec<HandleId>,
}

impl Note {
    pub(crate) fn stays_on_node(&self) -> bool {
        self.gifter.0 == self.recipient.0
    }
}

/// A way to misuse a certificate.
#[derive(Clone, Copy, Debug)]
pub enum Fraud {
    /// Present it as another peer.
    Steal(Tenant),
    /// Change its gift identifier, so that it looks unspent.
    Alter,
}

/// From the end of a lone certificate's encoding, past the signature and the empty path.
const CERTIFICATE_END: usize = 1 + 64 + 4;

impl World {
    fn keep(&mut self, holder: Tenant, meaning: Meaning, cap: Cap) -> HandleId {
        let id = self.shared.shadow.lock().new_handle(holder, meaning, None);
        self.shared.hands.lock().handles.insert(id, cap);
        id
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
        shadow
            .handles
            .iter()
            .rposition(|h| h.source.is_some_and(|(source, _)| source == original))
            .map(HandleId)
    }

    /// Whether a message has been delivered.
    pub fn delivered(&self, message: MessageId) -> bool {
        self.shared.shadow.lock().messages[message.0].delivered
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
        shadow
            .resolve(&shadow.handles[handle.0].meaning)
            .is_some_and(|(object, _)| shadow.objects[object].freed)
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
        let _cap = self.shared.hands.lock().handles.remove(&handle);
    }

    fn compose(
        &mut self,
        on: HandleId,
        op: Op,
        with: &[HandleId],
        padding: usize,
        awaited: bool,
    ) -> (MessageId, Payload) {
        let mut shadow = self.shared.shadow.lock();
        let id = MessageId(shadow.messages.len());
        shadow.congested |= padding > 1 << 20;
        shadow.log(format_args!("{id:?} = {on:?}.{op:?}({with:?}, {padding} bytes), awaited: {awaited}"));
        let argument =
            |h: &HandleId| (shadow.handles[h.0].meaning.clone(), (*h, shadow.handles[h.0].sent.len()));
        let (arguments, position) = (with.iter().map(argument).collect(), shadow.handles[on.0].sent.len());
        let (abandoned, delivered, result, outcome) = (false, false, None, None);
        shadow.on_send(Message {
            handle: on,
            position,
            arguments,
            awaited,
            one_way: false,
            abandoned,
            result,
            delivered,
            outcome,
        });
        drop(shadow);
        let mut payload = op.payload(id.0 as u64, padding);
        with.iter().for_each(|handle| _ = payload.push_cap(self.cap(*handle)));
        (id, payload)
    }

    /// Sends a one-way message.
    pub fn send(&mut self, on: HandleId, op: Op, with: &[HandleId], padding: usize) -> MessageId {
        let (id, payload) = self.compose(on, op, with, padding, false);
        self.shared.shadow.lock().messages[id.0].one_way = true;
        if let Err(error) = self.cap(on).send(payload) {
            self.shared.shadow.lock().on_outcome(id, Err(error));
        }
        id
    }

    /// Makes a small call.
    pub fn call(&mut self, on: HandleId, op: Op, with: &[HandleId]) -> MessageId {
        self.call_padded(on, op, with, 0)
    }

    /// Makes a call of any size.
    pub fn call_padded(&mut self, on: HandleId, op: Op, with: &[HandleId], padding: usize) -> MessageId {
        let (id, payload) = self.compose(on, op, with, padding, true);
        let shared = self.shared.clone();
        let on_reply =
            move |result: Result<Payload, Error>| shared.shadow.lock().on_outcome(id, result.map(drop));
        self.cap(on).deliver(payload, Responder::callback(on_reply));
        id
    }

    /// Makes a call whose result is a reference, and keeps the promise.
    pub fn pipeline(&mut self, on: HandleId, op: Op, with: &[HandleId]) -> (MessageId, HandleId) {
        let (id, payload) = self.compose(on, op, with, 0, false);
        let promise = self.cap(on).call_for_cap(payload);
        (id, self.keep(self.holder(on), Meaning::ResultOf(id), promise))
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
        shadow.messages[message.0].result = Some(shadow.handles[handle.0].meaning.clone());
        drop(shadow);
        responder.reply(Ok(Payload::of_cap(self.cap(handle))));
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
        let (object, gates) = shadow.resolve(&shadow.handles[handle.0].meaning)?;
        let id = GateId(self.gates.len());
        let meaning = Meaning::Object(object, [gates, &[id]].concat());
        shadow.revoked.push(false);

        drop(shadow);
        self.gates.push(gate);
        Some((id, self.keep(holder, meaning, cap)))
    }

    /// Closes a gate.
    pub fn revoke(&mut self, gate: GateId) {
        self.gates[gate.0].close(Error::new(ErrorKind::Revoked, "revoked by its host"));
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{gate:?} is revoked"));
        shadow.revoked[gate.0] = true;
    }

    /// Gives a node's ledger its lease for `span`.
    pub fn extend_tenure(&mut self, node: usize, span: Duration) {
        self.tenures[node].extend(self.machines[node].core.now() + span);
    }

    /// A handle that claims export `id` in the session of `sibling`. It must reach nothing.
    pub fn forge(&mut self, sibling: HandleId, id: u64) -> HandleId {
        self.keep(self.holder(sibling), Meaning::Nothing, probe::forge(&self.cap(sibling), id))
    }

    /// A certificate for a handle, if it is a settled reference to another node.
    pub fn certify(&mut self, handle: HandleId, recipient: Tenant) -> Option<Note> {
        let bytes = probe::certify(&self.cap(handle), key(recipient.0, Some(recipient.1)).public()).ok()?;
        let expiry = Time::take(&mut &bytes[bytes.len() - CERTIFICATE_END - 8..]).expect("a time");
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{handle:?} is certified for {recipient:?}"));
        let (gifter, meaning) = (shadow.handles[handle.0].holder, shadow.handles[handle.0].meaning.clone());
        let (object, _) = shadow.resolve(&meaning)?;
        let object = &mut shadow.objects[object];
        object.certified_until = object.certified_until.max(expiry);
        Some(Note { bytes, gifter, recipient, meaning, expiry, host: object.host.0, redeemed: Vec::new() })
    }

    /// Presents a certificate, honestly or not. At most one honest try may work, and none after the expiry.
    pub fn redeem(&mut self, note: &mut Note, fraud: Option<Fraud>) -> Option<HandleId> {
        let (mut bytes, mut holder) = (note.bytes.clone(), note.recipient);
        match fraud {
            Some(Fraud::Steal(thief)) => holder = thief,
            Some(Fraud::Alter) => bytes[note.bytes.len() - CERTIFICATE_END - 9] ^= 1,
            None => {}
        }
        let peer = self.peer(holder)?;
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("{holder:?} redeems a certificate, fraud: {fraud:?}"));
        let honest = holder == note.recipient && bytes == note.bytes;
        let spent = note.redeemed.iter().any(|h| shadow.handles[h.0].settled && !shadow.handles[h.0].broken);
        let in_time = self.machines[note.host].core.now() < note.expiry;
        // Whether a second try should work is known only once the first has.
        if honest && in_time && !spent && !note.redeemed.is_empty() {
            return None;
        }
        let valid = honest && in_time && !spent;
        shadow.late_redemptions |=
            valid && note.expiry - self.machines[note.host].core.now() < Duration::from_secs(2);
        drop(shadow);
        let meaning = if valid { note.meaning.clone() } else { Meaning::Nothing };
        let handle = self.keep(holder, meaning, probe::redeem(&peer, &bytes));
        note.redeemed.extend(valid.then_some(handle));
        Some(handle)
    }
}
