//! What the running code adds to the messages that it sends.

use std::cell::RefCell;
use std::sync::Arc;

use grano_proto::rules::{Rule, mark};
use grano_proto::{Duty, Stake};
use grano_wire::{ObjectId, TraceContext};

use super::access::known_membranes;
use super::context::{Context, Serving, call_number, trace, with, with_call};
use super::strand::Strand;
use crate::call::{Control, Message, Payload, Recipient, Responder};
use crate::cap::Cap;
use crate::gate::Gates;
use crate::owed::{Cause, Token};
use crate::peer::Peer;

/// For a payload that running code is giving out.
///
/// A reference is given outright only by the call that marked it. And an object's references to itself take on
/// the gates of the message that it is serving, membranes or not, so that they cannot outlive a revocation.
pub(crate) fn prepare(payload: &mut Payload) {
    for cap in &mut payload.caps {
        cap.break_if_overdue();
        if cap.outright_in().is_some_and(|call| call == call_number()) {
            continue;
        }
        cap.unmark();
        if cap.is_pending() {
            with_call(|Serving { object, gates, .. }| gate_if_itself_later(cap, object, gates));
        }
        let Some(id) = cap.object().map(|object| object.id()) else { continue };
        with_call(|Serving { object, gates, .. }| {
            if id == object && !gates.is_empty() && Rule::SelfKeepsGates.holds() {
                mark("an object passed itself through a gate");
                *cap = cap.through_all(gates).unwrap_or_else(Cap::broken);
            }
        });
    }
}

/// The same for a promise that may settle on the object, as a saved reference to itself does. Any membrane goes on by
/// itself, so only a first-contact gate would be missing.
#[inline(never)]
fn gate_if_itself_later(promise: &mut Cap, object: ObjectId, gates: &Gates) {
    if !gates.iter().any(|gate| gate.is_first_contact()) || !Rule::SelfKeepsGates.holds() {
        return;
    }
    let Some(peer) = super::peer().filter(|peer| promise.promised_host() == Some(peer.key)) else { return };
    let (gates, may_become_guarded) = (gates.clone(), promise.may_become_guarded() || promise.is_guarded());
    let gate = move |cap: Cap| match cap.object() {
        Some(it) if it.id() == object => cap.through_all(&gates).unwrap_or_else(Cap::broken),
        _ => cap,
    };
    *promise = peer.copy_promise(promise, promise.awaits_of_copy(), |_| false, gate).hosted_by(peer.key);
    promise.set_may_become_guarded(may_become_guarded);
}

/// The running call may be about to wait for a message to one of these.
fn note_callbacks(payload: &Payload) {
    for object in payload.caps.iter().filter_map(|cap| cap.end().object()) {
        with(|context| {
            if let Some((tally, peer)) = context.and_then(|context| context.tally().zip(context.peer())) {
                tally.rare().lock().callbacks.add(&peer.vat.stopping.callbacks, object.id());
            }
        });
    }
}

/// What [`with_options`] puts on messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// A call does not start after this. Ending the caller's wait is left to [`Control::give_up`].
    pub deadline: Option<crate::env::Instant>,
    /// The caller relies on that deadline, so a relay whose wire cannot carry it refuses the call.
    pub is_binding: bool,
    /// By default a message has that of the message being served.
    pub trace: Option<TraceContext>,
}

scoped_tls::scoped_thread_local!(static OPTIONS: (Options, RefCell<Vec<Arc<Control>>>));

/// Runs `work`, putting `options` on the messages that it sends. Also returns its calls.
pub fn with_options<R>(options: Options, work: impl FnOnce() -> R) -> (R, Vec<Arc<Control>>) {
    let scope = (options, RefCell::default());
    (OPTIONS.set(&scope, work), scope.1.into_inner())
}

/// A message's stake, and the share that it is for, unless the running code adds anything else to it.
#[inline(always)]
pub(crate) fn plain_message(is_call: bool) -> Option<(Stake, grano_wire::ForShare)> {
    with(
        #[inline(always)]
        |context| {
            let is_own = context.and_then(Context::tally).is_none_or(|tally| tally.came.stake == Stake::Call);
            let is_plain =
                (is_own || !is_call) && context.and_then(Context::trace).is_none() && !OPTIONS.is_set();
            let stake = if is_call { Stake::Call } else { Stake::Send };
            is_plain.then(|| (stake, context.map(Context::share).unwrap_or_default()))
        },
    )
}

/// A message's [`sender`](Message::sender) if that `is_needed`, its [`from`](Message::from) and its cause.
#[inline(always)]
pub(crate) fn sender(is_needed: bool) -> (Option<Arc<Peer>>, Option<ObjectId>, Option<Cause>) {
    with(
        #[inline(always)]
        |context| {
            let Some(context) = context else { return Default::default() };
            let cause = context.tally().and_then(|tally| tally.token.as_ref()).map(Token::cause);
            (if is_needed { context.peer().cloned() } else { None }, context.giver(), cause)
        },
    )
}

/// A message from whatever is running. `needs_sender` says whether it may end up at an object on this node.
#[inline(always)]
pub(crate) fn new_message(mut payload: Payload, mut responder: Responder, needs_sender: bool) -> Message {
    if !payload.caps.is_empty() {
        prepare(&mut payload);
        note_callbacks(&payload);
    }
    let ((sender, from, cause), mut trace, share) = (
        sender(needs_sender),
        trace().map(Box::new),
        with(|context| context.map(Context::share).unwrap_or_default()),
    );
    if OPTIONS.is_set() {
        OPTIONS.with(|(options, calls)| {
            trace = options.trace.map(Box::new).or(trace.take());
            if responder.wants_reply() {
                let control = Control::new(std::mem::take(&mut responder), options);
                calls.borrow_mut().push(control.clone());
                responder = Responder(Recipient::Controlled(control));
            }
        });
    }
    if share != grano_wire::ForShare::NONE
        && needs_sender
        && responder.wants_reply()
        && let Some(gates) = known_membranes()
    {
        responder = Responder(Recipient::Serving(Box::new((gates, responder))));
    }
    let duty = Duty::new(if responder.wants_reply() { Stake::Call } else { Stake::Send });
    Message {
        payload,
        responder,
        sender,
        from,
        trace,
        share,
        strand: Strand::current(),
        guard: Default::default(),
        duty,
        cause,
        slip: None,
        party: None,
    }
}
