//! Who sent the message being served, and learning that she has gone.

use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;

use grano_proto::{peer_removed, withdrawn};
use grano_wire::{Error, PublicKey};

use super::access::excused;
use super::context::{Context, Departure, Origin, Turn, call_number, gates, peer, with, with_turn};
use crate::call::{Control, Responder};
use crate::cap::{Cap, Session};
use crate::forward::Trail;
use crate::peer::Peer;
use crate::wait::{either, notify_all, until};

/// Who sent a message from another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Caller {
    /// The node, as its connection proved.
    pub node: PublicKey,
    /// The peer, which has signed that the node speaks for it.
    pub peer: PublicKey,
}

/// The sender of the message being served, unless it is on this node. For an OCapN client it is the endpoint's peer.
pub fn caller() -> Option<Caller> {
    with(|context| match context? {
        Context::Turn(Turn { origin: Origin::Remote(session, ..), .. }) => {
            Some(Caller { node: session.node, peer: session.remote })
        }
        Context::Turn(Turn { origin: Origin::Local(_, _, Some(relay)), .. }) => {
            Some(Caller { node: relay.vat.key(), peer: relay.key })
        }
        Context::Late(late) => late.caller,
        _ => None,
    })
}

/// The other peer whose call is being served, on this node or another.
pub fn calling_peer() -> Option<PublicKey> {
    let neighbour = |turn: &Turn| match &turn.origin {
        Origin::Local(peer, ..) => Some(peer.as_ref()?.key),
        Origin::Remote(..) => None,
    };
    caller().map(|it| it.peer).or_else(|| with_turn(neighbour))
}

/// Whether the message whose method is starting came on a reference that its own peer holds.
pub fn is_from_own_peer() -> bool {
    let is_foreign = |turn: &Turn| Some(turn.target.as_held().is_some() && !turn.target.is_renewed());
    caller().is_none() && with_turn(is_foreign) != Some(true)
}

/// Breaks the session that the message being served came on. Returns false if its sender is on this node.
pub fn break_session(why: &str) -> bool {
    with_turn(|turn| match &turn.origin {
        Origin::Remote(session, ..) => Some(session.clone()),
        Origin::Local(..) => None,
    })
    .map(|session| session.vat.lock().break_session(session.id, why))
    .is_some()
}

/// The same for its reference alone, since a one-way message that it stood for has been lost.
pub fn break_reference(why: &Error) -> bool {
    let trail = with_turn(|turn| matches!(turn.origin, Origin::Remote(..)).then(|| Trail::begin(turn)));
    trail.map(|trail| trail.lose(why)).is_some()
}

/// Completes if the caller of the running method cancels it, is removed, is cut off or loses its access or its reference before it has its answer.
/// For a one-way message, or outside a method, it never does.
pub fn caller_gone() -> impl Future<Output = Error> + Send + use<> {
    let lost = with_turn(|turn| {
        (turn.tally.came.wants_reply && !turn.target.gates().is_empty())
            .then(|| Box::pin(access_lost(&turn.target, turn.tally.number())))
    });
    either(caller_left(), when_some(lost))
}

/// Completes if the running call has marked `cap` as outright, and then loses its access by another's doing.
pub fn giver_revoked(cap: &Cap) -> impl Future<Output = Error> + Send + use<> {
    revoked(cap.outright_in().filter(|&call| call == call_number()))
}

/// Completes if the running call loses its access by another's doing.
pub fn access_revoked() -> impl Future<Output = Error> + Send + use<> {
    revoked(Some(call_number()))
}

fn revoked(call: Option<u64>) -> impl Future<Output = Error> + Send + use<> {
    let (gates, peer) = (gates(), peer());
    when_some(call.zip(peer).map(|(call, peer)| async move {
        peer.when(&gates, || gates.loss_of_access(peer.vat.now(), &excused(call))).await
    }))
}

fn access_lost(target: &Cap, call: u64) -> impl Future<Output = Error> + Send + use<> {
    let (peer, gates) = (target.local_peer().expect("it is hosted"), target.gates().clone());
    async move { peer.when(&gates, || gates.loss(peer.vat.now(), &excused(call))).await }
}

fn caller_left() -> impl Future<Output = Error> + Send + use<> {
    when_some(with_turn(|turn| -> Option<Pin<Box<dyn Future<Output = Error> + Send>>> {
        Some(match &turn.origin {
            _ if !turn.tally.came.wants_reply => return None,
            Origin::Remote(session, question, departure) => {
                let question = (*question)?;
                let departure = departure.get_or_init(|| Departure::watch(session, question)).clone();
                Box::pin(async move { departure.wait().await })
            }
            Origin::Local(caller, control, _) => {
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
        peer_removed()
    };
    let cancelled = async {
        when_some(control.as_ref().map(|it| it.until(|state| state.is_cancelled))).await;
        withdrawn()
    };
    let orphaned = async {
        when_some(control.as_ref().map(|it| it.until(|state| state.is_orphan))).await;
        Error::not_delivered("the caller's session has ended")
    };
    either(removed, either(cancelled, orphaned)).await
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
