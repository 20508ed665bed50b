//! What running code can learn about its turn, and what that adds to the messages it sends.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::ready;
use std::time::Instant;

use event_listener::Event;
use grano_proto::rules::{Rule, mark};
use grano_proto::{absent, withdrawn};
use grano_wire::{Error, ObjectId, PublicKey, Result, TraceContext};

use crate::brake::Brake;
use crate::gate::{Gate, Gates};
use crate::held;
pub use crate::held::{Lanes, LateAnswer, Output, WeakPromise, hold_output};
use crate::model::{
    Cap, Control, Kind, Membrane, Message, Payload, Peer, Promise, Recipient, Responder, Session,
};
use crate::wait::{either, notify_all, until};

pub(crate) enum Context {
    Turn(Turn),
    Late(Late),
    Task(Arc<Peer>),
}

/// The rest of a call whose method has returned. It does not keep the object alive.
pub(crate) struct Late {
    peer: Arc<Peer>,
    object: ObjectId,
    gates: Gates,
    tally: Tally,
    caller: Option<Caller>,
}

/// How a call came, and what it has done so far. One thread at a time changes it.
#[derive(Default)]
pub(crate) struct Tally {
    /// The membranes of the call that its own peer was serving when it made this one.
    pub inherited: Option<Result<Gates>>,
    undecided: Option<Arc<Undecided>>,
    /// Zero until it is needed.
    number: AtomicU64,
    sent: AtomicU32,
    /// Its result will be judged by its gates.
    has_exit: bool,
    pub wants_reply: bool,
    /// Its synchronous part is over.
    is_late: AtomicBool,
    has_closed_own_gate: AtomicBool,
}

/// The arguments that were promises, and might have been coming back.
#[derive(Clone)]
struct Undecided {
    membrane: Membrane,
    /// Each as the method got it and as it came, by the address of the first.
    arguments: BTreeMap<usize, (Cap, Cap)>,
}

impl Tally {
    fn number(&self) -> u64 {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        if self.number.load(Relaxed) == 0 {
            self.number.store(NEXT.fetch_add(1, Relaxed), Relaxed);
        }
        self.number.load(Relaxed)
    }

    /// Returns the number by which the exit knows this call.
    #[inline]
    pub fn await_exit(&mut self) -> u64 {
        self.has_exit = true;
        self.number()
    }

    pub fn note_undecided(&mut self, given: &Cap, membrane: &Membrane, original: Cap) {
        let Kind::Promise(promise) = &given.0 else { return };
        let undecided = || Arc::new(Undecided { membrane: membrane.clone(), arguments: BTreeMap::new() });
        let arguments = &mut Arc::make_mut(self.undecided.get_or_insert_with(undecided)).arguments;
        arguments.insert(Arc::as_ptr(promise).addr(), (given.clone(), original));
    }

    fn for_later(&self) -> Tally {
        Tally {
            inherited: self.inherited.clone(),
            undecided: self.undecided.clone(),
            number: self.number.load(Relaxed).into(),
            sent: self.sent.load(Relaxed).into(),
            has_exit: self.has_exit,
            wants_reply: self.wants_reply,
            is_late: true.into(),
            has_closed_own_gate: self.has_closed_own_gate.load(Relaxed).into(),
        }
    }
}

/// The call that running code serves.
struct Serving<'a> {
    object: ObjectId,
    gates: &'a Gates,
    tally: &'a Tally,
}

impl Serving<'_> {
    /// Whether [`membranes`] has anything to say.
    fn is_shared(&self) -> bool {
        self.gates.has_membrane() || self.tally.inherited.is_some()
    }
}

pub(crate) struct Turn {
    pub target: Cap,
    pub origin: Origin,
    pub trace: Option<Box<TraceContext>>,
    pub tally: Tally,
}

pub(crate) enum Origin {
    /// With the question, unless the message is one-way.
    Remote(Arc<Session>, Option<u64>, OnceLock<Arc<Departure>>),
    /// With the caller, if it is another peer that waits for an answer.
    Local(Option<Arc<Peer>>, Option<Arc<Control>>),
}

/// The endpoint's word that a caller has gone.
#[derive(Default)]
pub(crate) struct Departure(OnceLock<Error>, Event);

scoped_tls::scoped_thread_local!(static CURRENT: Context);

impl Context {
    #[inline]
    pub fn enter<R>(&self, work: impl FnOnce() -> R) -> R {
        CURRENT.set(self, work)
    }

    /// The method has come to a wait.
    pub fn end_start(&self) {
        self.tally().into_iter().for_each(|tally| tally.is_late.store(true, Relaxed));
    }

    pub fn is_late(&self) -> bool {
        self.tally().is_some_and(|tally| tally.is_late.load(Relaxed))
    }

    /// Present for a call from another node.
    pub fn brake(&self) -> Option<Brake> {
        match &self.turn()?.origin {
            Origin::Remote(session, Some(_), _) => Some(Brake::new(session)),
            _ => None,
        }
    }

    #[inline]
    fn peer(&self) -> Option<&Arc<Peer>> {
        match self {
            Context::Turn(turn) => turn.target.object()?.owner(),
            Context::Late(Late { peer, .. }) | Context::Task(peer) => Some(peer),
        }
    }

    #[inline]
    pub fn turn(&self) -> Option<&Turn> {
        match self {
            Context::Turn(turn) => Some(turn),
            Context::Late(_) | Context::Task(_) => None,
        }
    }

    #[inline]
    fn serving(&self) -> Option<Serving<'_>> {
        match self {
            Context::Turn(Turn { target, tally, .. }) => {
                Some(Serving { object: target.object()?.id(), gates: target.gates(), tally })
            }
            Context::Late(Late { object, gates, tally, .. }) => {
                Some(Serving { object: *object, gates, tally })
            }
            Context::Task(_) => None,
        }
    }

    #[inline]
    fn tally(&self) -> Option<&Tally> {
        match self {
            Context::Turn(Turn { tally, .. }) | Context::Late(Late { tally, .. }) => Some(tally),
            Context::Task(_) => None,
        }
    }
}

#[inline]
fn with<R>(read: impl FnOnce(Option<&Context>) -> R) -> R {
    if CURRENT.is_set() { CURRENT.with(|context| read(Some(context))) } else { read(None) }
}

#[inline]
fn with_turn<R>(read: impl FnOnce(&Turn) -> Option<R>) -> Option<R> {
    with(|context| read(context?.turn()?))
}

#[inline]
fn with_call<R>(read: impl FnOnce(Serving<'_>) -> R) -> Option<R> {
    with(|context| context?.serving().map(read))
}

#[inline]
pub(crate) fn with_peer<R>(read: impl FnOnce(Option<&Arc<Peer>>) -> R) -> R {
    with(|context| read(context.and_then(Context::peer)))
}

/// The peer whose method or task is running.
pub fn peer() -> Option<Arc<Peer>> {
    with_peer(|peer| peer.cloned())
}

/// Whether that peer has been removed. A reference within a node does not know its holder, so this breaks those.
#[inline]
pub(crate) fn is_peer_removed() -> bool {
    with_peer(|peer| peer.is_some_and(|peer| peer.is_removed()))
}

/// The object whose method is running, with the gates that the message came through.
pub fn this() -> Option<Cap> {
    with_turn(|turn| Some(turn.target.clone()))
}

/// The gates that the call being served came through.
pub fn gates() -> Gates {
    with_call(|call| call.gates.clone()).unwrap_or_default()
}

/// The membranes that whatever the call mints must depend on: its own, and those of the method that made it.
pub fn membranes() -> Result<Gates> {
    let membranes = with_call(|Serving { gates, tally, .. }| {
        gates.membranes().union(&tally.inherited.clone().transpose()?.unwrap_or_default())
    });
    membranes.unwrap_or(Ok(Gates::default()))
}

/// Says that the call being served is closing a gate that it came through, so that it may still answer.
pub fn close_own_gate() {
    with_call(|call| call.tally.has_closed_own_gate.store(true, Relaxed));
}

/// Does that if `gate`, which the running code is about to close, is one of them.
pub fn note_closing(gate: &Arc<Gate>) {
    if !gate.is_closed() && gates().iter().any(|own| Arc::ptr_eq(own, gate)) {
        close_own_gate();
    }
}

/// Whether that call is being served, and either has yet to wait for anything or has closed its own gate.
#[inline]
pub(crate) fn may_answer_freely(call: u64) -> bool {
    with_call(|Serving { tally, .. }| {
        tally.number.load(Relaxed) == call
            && (!tally.is_late.load(Relaxed) || tally.has_closed_own_gate.load(Relaxed))
    }) == Some(true)
}

/// If the call being served was given this promise in place of an argument, that argument and its membrane.
pub(crate) fn undecided_argument(promise: &Arc<Promise>) -> Option<(Membrane, Cap)> {
    with_call(|call| {
        let Undecided { membrane, arguments } = call.tally.undecided.as_deref()?;
        Some((membrane.clone(), arguments.get(&Arc::as_ptr(promise).addr())?.1.clone()))
    })?
}

/// How many messages the call being served has sent.
pub fn messages_sent() -> u32 {
    with_call(|call| call.tally.sent.load(Relaxed)).unwrap_or_default()
}

/// The latest [keepsake](Cap::keep_until_dropped) of this type that the object being served has.
pub fn keepsake<T: Any + Clone>() -> Option<T> {
    let (peer, object) = peer().zip(with_call(|call| call.object))?;
    peer.keepsakes.lock().get(&object)?.iter().rev().find_map(|it| it.downcast_ref()).cloned()
}

/// Runs `future` as a task that goes on serving the present call. Outside a method it is an error.
///
/// Under [`hold_output`] it becomes part of the output instead, so that what it sends can be held too.
pub fn spawn_late(future: impl Future<Output = ()> + Send + 'static, is_work: bool) {
    let peer = peer().expect("methods run as their peer");
    let late = with_call(|Serving { object, gates, tally }| Late {
        peer: peer.clone(),
        object,
        gates: gates.clone(),
        tally: tally.for_later(),
        caller: caller(),
    });
    let (mut brake, mut future) = (with(|context| context?.brake()), Box::pin(future));
    let context = Context::Late(late.expect("a method is running"));
    let rest = poll_fn(move |cx| {
        if let Some(brake) = &mut brake {
            ready!(brake.poll(cx));
        }
        context.enter(|| future.as_mut().poll(cx))
    });
    if held::is_holding() {
        return held::hold_late(LateAnswer { future: Box::pin(rest), is_work });
    }
    let (runnable, task) = peer.task(rest);
    task.detach();
    runnable.schedule();
}

/// A number that only the call being served has. All code outside calls shares one.
pub(crate) fn call_number() -> u64 {
    with_call(|call| call.tally.number()).unwrap_or_default()
}

/// The trace context of the message being served.
pub fn trace() -> Option<TraceContext> {
    with_turn(|turn| turn.trace.as_deref().copied())
}

/// Who sent a message from another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The node, as its connection proved.
    pub node: PublicKey,
    /// The peer, which has signed that the node speaks for it.
    pub peer: PublicKey,
}

/// The sender of the message being served, unless it is on this node.
pub fn caller() -> Option<Caller> {
    with(|context| match context? {
        Context::Turn(Turn { origin: Origin::Remote(session, ..), .. }) => {
            Some(Caller { node: session.node, peer: session.remote })
        }
        Context::Late(late) => late.caller,
        _ => None,
    })
}

/// Completes if the caller of the running method cancels it, is removed, is cut off or loses its access before it has its answer.
/// For a one-way message, or outside a method, it never does.
pub fn caller_gone() -> impl Future<Output = Error> + Send + use<> {
    let lost = with_turn(|turn| {
        turn.tally.has_exit.then(|| Box::pin(access_lost(&turn.target, turn.tally.number())))
    });
    either(caller_left(), when_some(lost))
}

fn access_lost(target: &Cap, call: u64) -> impl Future<Output = Error> + Send + use<> {
    let (peer, gates) = (target.local_peer().expect("it is hosted"), target.gates().clone());
    async move {
        let why = peer.when(&gates, || gates.loss_of_access(peer.vat.now())).await;
        let is_own_doing =
            |it: Serving<'_>| it.tally.number() == call && it.tally.has_closed_own_gate.load(Relaxed);
        if with_call(is_own_doing) == Some(true) { pending().await } else { why }
    }
}

fn caller_left() -> impl Future<Output = Error> + Send + use<> {
    when_some(with_turn(|turn| -> Option<Pin<Box<dyn Future<Output = Error> + Send>>> {
        Some(match &turn.origin {
            _ if !turn.tally.wants_reply => return None,
            Origin::Remote(session, question, departure) => {
                let question = (*question)?;
                let departure = departure.get_or_init(|| Departure::watch(session, question)).clone();
                Box::pin(async move { departure.wait().await })
            }
            Origin::Local(caller, control) => {
                Box::pin(neighbour_left([caller.clone(), turn.target.local_peer()], control.clone()))
            }
        })
    }))
}

/// Between nodes, the removal of either peer would break the session.
async fn neighbour_left([caller, host]: [Option<Arc<Peer>>; 2], control: Option<Arc<Control>>) -> Error {
    let removed = async {
        let [caller, host] = [&caller, &host].map(|peer| when_some(peer.as_ref().map(|peer| peer.removed())));
        either(caller, host).await;
        absent()
    };
    let cancelled = async {
        when_some(control.as_ref().map(|it| it.until(|state| state.is_cancelled))).await;
        withdrawn()
    };
    either(removed, cancelled).await
}

async fn when_some<T>(future: Option<impl Future<Output = T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

impl Departure {
    fn watch(session: &Session, question: u64) -> Arc<Departure> {
        let departure = Arc::new(Departure::default());
        let told = departure.clone();
        let watcher = Responder::callback(move |result| {
            if result.err().is_some_and(|error| told.0.set(error).is_ok()) {
                notify_all(&told.1);
            }
        });
        session.vat.lock().watch_caller(session.id, question, watcher);
        departure
    }

    async fn wait(&self) -> Error {
        until(&self.1, || self.0.get().is_some()).await;
        self.0.get().expect("just seen").clone()
    }
}

/// For a payload that running code is giving out.
///
/// A reference is given outright only by the call that marked it. And an object's references to itself take on
/// the gates of the message that it is serving, membranes or not, so that they cannot outlive a revocation.
#[inline]
pub(crate) fn prepare(payload: &mut Payload) {
    for cap in &mut payload.caps {
        if cap.outright_in().is_some_and(|call| call == call_number()) {
            continue;
        }
        cap.unmark();
        let Some(id) = cap.object().map(|object| object.id()) else { continue };
        with_call(|Serving { object, gates, .. }| {
            if id == object && !gates.is_empty() && Rule::SelfKeepsGates.holds() {
                mark("an object passed itself through a gate");
                *cap = cap.through_all(gates).unwrap_or_else(Cap::broken);
            }
        });
    }
}

/// What [`with_options`] puts on messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// A call does not start after this. Ending the caller's wait is left to [`Control::give_up`].
    pub deadline: Option<Instant>,
    /// By default a message has that of the message being served.
    pub trace: Option<TraceContext>,
}

scoped_tls::scoped_thread_local!(static OPTIONS: (Options, RefCell<Vec<Arc<Control>>>));

/// Runs `work`, putting `options` on the messages that it sends. Also returns its calls.
pub fn with_options<R>(options: Options, work: impl FnOnce() -> R) -> (R, Vec<Arc<Control>>) {
    let scope = (options, RefCell::default());
    (OPTIONS.set(&scope, work), scope.1.into_inner())
}

/// A message from whatever is running. `needs_sender` says whether it may end up at an object on this node.
#[inline]
pub(crate) fn new_message(mut payload: Payload, mut responder: Responder, needs_sender: bool) -> Message {
    prepare(&mut payload);
    let (sender, mut trace) = with(|context| {
        if let Some(Tally { sent, .. }) = context.and_then(Context::tally) {
            sent.store(sent.load(Relaxed).saturating_add(1), Relaxed);
        }
        let sender = context.filter(|_| needs_sender).and_then(Context::peer).cloned();
        (sender, context.and_then(Context::turn).and_then(|turn| turn.trace.clone()))
    });
    if OPTIONS.is_set() {
        OPTIONS.with(|(options, calls)| {
            trace = options.trace.map(Box::new).or(trace.take());
            if responder.wants_reply() {
                let control = Control::new(std::mem::take(&mut responder), options.deadline);
                calls.borrow_mut().push(control.clone());
                responder = Responder(Recipient::Controlled(control));
            }
        });
    }
    if needs_sender && responder.wants_reply() && with_call(|call| call.is_shared()) == Some(true) {
        responder = Responder(Recipient::Serving(Box::new((membranes(), responder))));
    }
    Message { payload, responder, sender, trace, accepted: false }
}
