//! What this thread is running: a method, the rest of a call, or a task.

use std::any::Any;
use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use event_listener::Event;
use grano_proto::Stake;
use grano_wire::{CallOptions, Error, ObjectId, PartyId, TraceContext};

use super::tally::Tally;
use crate::call::{Control, Upstream};
use crate::cap::{Cap, Session};
use crate::gate::Gates;
use crate::overload::brake::Brake;
use crate::peer::Peer;
use crate::turn::Caller;

pub(crate) enum Context {
    Turn(Turn),
    Late(Late),
    /// With its [starter](starter).
    Task(Arc<Peer>, Option<ObjectId>),
    /// A task that works [for a share](is_for_share).
    TaskForShare(Arc<Peer>, Option<ObjectId>),
}

/// The rest of a call whose method has returned. It does not keep the object alive.
pub(crate) struct Late {
    pub peer: Arc<Peer>,
    pub object: ObjectId,
    pub giver: ObjectId,
    pub gates: Gates,
    pub tally: Tally,
    pub caller: Option<Caller>,
}

/// The call that running code serves.
pub(super) struct Serving<'a> {
    pub object: ObjectId,
    pub gates: &'a Gates,
    pub tally: &'a Tally,
}

pub(crate) struct Turn {
    /// See [`Delivery::target`](crate::mailbox::Delivery::target).
    pub target: Cap,
    pub origin: Origin,
    pub options: Option<Box<CallOptions>>,
    pub span: Option<Box<crate::timing::OpenSpan>>,
    pub permit: grano_proto::Permit,
    pub tally: Tally,
}

impl Turn {
    /// Whom its message's node has sent that for.
    #[inline]
    pub fn party(&self) -> Option<PartyId> {
        self.options.as_ref()?.behalf.party()
    }

    /// The reference that its message came on, unless that is its own peer's.
    pub fn came_by(&self) -> Option<Upstream> {
        match &self.origin {
            Origin::Remote(session, ..) => Some(Upstream::Remote(session.clone())),
            Origin::Local(..) => {
                let of_neighbour = || self.target.as_held().map(|it| Upstream::Neighbour(Arc::downgrade(it)));
                self.tally.provenance.as_ref().and_then(|it| it.came_by.clone()).or_else(of_neighbour)
            }
        }
    }
}

pub(crate) enum Origin {
    /// With the question, unless the message is one-way.
    Remote(Arc<Session>, Option<u64>, OnceLock<Arc<Departure>>),
    /// With the caller, if it is another peer that waits for an answer. Last comes the relay, for a foreign sender.
    Local(Option<Arc<Peer>>, Option<Arc<Control>>, Option<Arc<Peer>>),
}

/// The endpoint's word that a caller has gone.
#[derive(Default)]
pub(crate) struct Departure(pub(super) OnceLock<Error>, pub(super) Event);

thread_local! {
    /// Null, or a context that a caller on this thread's stack has borrowed. `scoped_tls` has no way to ask and read
    /// in one step, which would double the code of every reader.
    static CURRENT: Cell<*const Context> = const { Cell::new(std::ptr::null()) };
}

impl Context {
    #[inline]
    pub fn enter<R>(&self, work: impl FnOnce() -> R) -> R {
        let _outer = scopeguard::guard(CURRENT.replace(self), |outer| CURRENT.set(outer));
        work()
    }

    /// The method has come to a wait.
    pub fn end_start(&self) {
        if let Some(tally) = self.tally() {
            tally.is_late.store(true, Relaxed);
            tally.provenance.iter().for_each(|it| *it.unstarted.lock() = None);
        }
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
    pub(super) fn peer(&self) -> Option<&Arc<Peer>> {
        match self {
            Context::Turn(turn) => turn.target.object()?.owner(),
            Context::Late(Late { peer, .. }) | Context::Task(peer, _) | Context::TaskForShare(peer, _) => {
                Some(peer)
            }
        }
    }

    #[inline]
    pub fn turn(&self) -> Option<&Turn> {
        match self {
            Context::Turn(turn) => Some(turn),
            Context::Late(_) | Context::Task(..) | Context::TaskForShare(..) => None,
        }
    }

    #[inline]
    pub(super) fn giver(&self) -> Option<ObjectId> {
        match self {
            Context::Late(late) => Some(late.giver),
            context => Some(context.turn()?.target.object()?.giver()),
        }
    }

    #[inline]
    pub(super) fn trace(&self) -> Option<&TraceContext> {
        self.turn()?.options.as_ref()?.trace.as_ref()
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
            Context::Task(..) | Context::TaskForShare(..) => None,
        }
    }

    #[inline]
    pub(super) fn is_for_share(&self) -> bool {
        match self {
            Context::Turn(Turn { target, tally, .. }) => {
                tally.came.is_for_share || target.gates().has_membrane()
            }
            Context::Late(Late { gates, tally, .. }) => tally.came.is_for_share || gates.has_membrane(),
            Context::Task(..) => false,
            Context::TaskForShare(..) => true,
        }
    }

    #[inline]
    pub(super) fn tally(&self) -> Option<&Tally> {
        match self {
            Context::Turn(Turn { tally, .. }) | Context::Late(Late { tally, .. }) => Some(tally),
            Context::Task(..) | Context::TaskForShare(..) => None,
        }
    }
}

#[inline(always)]
pub(super) fn with<R>(read: impl FnOnce(Option<&Context>) -> R) -> R {
    // SAFETY: `enter` keeps the context borrowed until it has put the outer one back, and `read` cannot keep it.
    read(unsafe { CURRENT.get().as_ref() })
}

#[inline]
pub(crate) fn with_turn<R>(read: impl FnOnce(&Turn) -> Option<R>) -> Option<R> {
    with(|context| read(context?.turn()?))
}

#[inline]
pub(super) fn with_call<R>(read: impl FnOnce(Serving<'_>) -> R) -> Option<R> {
    with(|context| context?.serving().map(read))
}

#[inline]
pub(crate) fn with_peer<R>(read: impl FnOnce(Option<&Arc<Peer>>) -> R) -> R {
    with(|context| read(context.and_then(Context::peer)))
}

/// The object being served, as the giver of what it sends.
#[inline]
pub(super) fn giver() -> Option<ObjectId> {
    with(|context| context?.giver())
}

/// Reads the object whose call is being served, and that call's tally.
pub(crate) fn with_tally<R>(read: impl FnOnce(ObjectId, &Tally) -> R) -> Option<R> {
    with_call(|call| read(call.object, call.tally))
}

/// For the next call of the running code.
#[inline]
pub(crate) fn stake_of_call() -> Stake {
    let stake = |Serving { tally, .. }: Serving<'_>| match tally.came.stake {
        Stake::Call | Stake::Fence => Stake::Call,
        served if served.is_for_one_way() && tally.take_place() => Stake::PassedOn,
        _ => Stake::Relayed,
    };
    with_call(stake).unwrap_or_default()
}

/// What the message being served cost.
pub(crate) fn cost() -> usize {
    with_call(|call| call.tally.came.cost as usize).unwrap_or_default()
}

/// Present if the message being served is a one-way message from outside its peer, or may be passing one on.
pub(crate) fn upstream() -> Option<Upstream> {
    with(|context| match context? {
        Context::Turn(turn) if turn.tally.came.stake.is_for_one_way() => {
            turn.tally.upstream().or_else(|| turn.came_by())
        }
        context => context.tally()?.upstream(),
    })
}

/// The peer whose method or task is running.
pub fn peer() -> Option<Arc<Peer>> {
    with_peer(|peer| peer.cloned())
}

/// The object of `peer` whose method is running, or has started the running task, however indirectly.
pub fn starter(peer: &Arc<Peer>) -> Option<ObjectId> {
    with(|context| match context.filter(|it| it.peer().is_some_and(|own| Arc::ptr_eq(own, peer)))? {
        Context::Task(_, starter) | Context::TaskForShare(_, starter) => *starter,
        call => Some(call.serving()?.object),
    })
}

/// Whether that peer has been removed.
#[inline]
pub(crate) fn is_peer_removed() -> bool {
    with_peer(|peer| peer.is_some_and(|peer| peer.is_removed()))
}

/// The object whose method is running, with the gates that the message came through.
pub fn this() -> Option<Cap> {
    with_turn(|turn| Some(turn.target.held_by(None)))
}

/// The gates that the call being served came through.
pub fn gates() -> Gates {
    with_call(|call| call.gates.clone()).unwrap_or_default()
}

/// Whether the running code works for a call that came through a membrane: as its method, one of its tasks, or a
/// method that those called, on any node.
pub fn is_for_share() -> bool {
    with(|context| context.is_some_and(Context::is_for_share))
}

/// Whether a method is running, or the rest of its call.
pub fn is_in_call() -> bool {
    with_call(|_| ()).is_some()
}

/// Whether a method of this object is running, and has yet to wait for anything.
pub(crate) fn is_starting_at(object: ObjectId) -> bool {
    with_call(|call| call.object == object && !call.tally.is_late.load(Relaxed)) == Some(true)
}

/// Whether that call is being served, and has yet to wait for anything.
#[inline]
pub(crate) fn is_starting(call: u64) -> bool {
    let is_it = |tally: &Tally| tally.number.load(Relaxed) == call && !tally.is_late.load(Relaxed);
    with(|context| context.and_then(Context::tally).is_some_and(is_it))
}

/// The latest [keepsake](Cap::keep_until_dropped) of this type that the object being served has.
pub fn keepsake<T: Any + Clone>() -> Option<T> {
    let (peer, object) = peer().zip(with_call(|call| call.object))?;
    peer.keepsake(object)
}

/// A number that only the call being served has. All code outside calls shares one.
pub(crate) fn call_number() -> u64 {
    with_call(|call| call.tally.number()).unwrap_or_default()
}

/// The trace context of the message being served.
pub fn trace() -> Option<TraceContext> {
    with(|context| context?.trace().copied())
}
