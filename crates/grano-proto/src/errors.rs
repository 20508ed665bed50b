//! Errors that read the same whether the other party is on this node or another.

use grano_wire::{Error, ErrorKind};

/// For a message to a peer that is not there.
pub fn absent() -> Error {
    Error::not_delivered("the peer is not on that node")
}

/// A move takes a peer off its node as a removal does, and most who report that cannot tell which it was.
pub(crate) const REMOVED: &str = "the peer has moved, or was removed";

/// For the references into a peer that was there.
pub fn peer_removed() -> Error {
    Error::not_delivered(REMOVED)
}

/// For the references of a peer that has left a keeper.
pub fn moved() -> Error {
    Error::not_delivered("the peer has moved to another node")
}

/// Whether it is one of those three.
pub(crate) fn is_departure(error: &Error) -> bool {
    error.kind() == ErrorKind::NotDelivered && [absent(), peer_removed(), moved()].contains(error)
}

/// In place of a departure, for a caller whose forwards may yet start.
pub fn leaving() -> Error {
    Error::overloaded("the peer is leaving its node")
}

/// For a call that was cancelled in time.
pub fn cancelled() -> Error {
    Error::new(ErrorKind::Cancelled, "the caller withdrew the call before it started")
}

/// For a call whose deadline passed while it waited.
pub fn too_late() -> Error {
    Error::new(ErrorKind::Cancelled, "the call's deadline passed before it started")
}

/// For a method whose call was cancelled while it ran.
pub fn withdrawn() -> Error {
    Error::new(ErrorKind::Cancelled, "the caller no longer wants the answer")
}

/// Not a break, since the messages before this one are still on their way.
pub fn shutting_down() -> Error {
    Error::overloaded("this node is shutting down")
}

/// Nor is this.
pub fn moving() -> Error {
    Error::overloaded("the peer is moving to another node")
}

/// For a call that has begun on a reference that follows, and will get no answer.
pub fn interrupted() -> Error {
    Error::new(ErrorKind::Interrupted, "its host moved while the call was running")
}

/// For a call whose caller stopped waiting.
pub fn timed_out() -> Error {
    Error::new(ErrorKind::TimedOut, "no answer came in time")
}

/// For a one-way message that would keep a stop or a move from ending.
pub fn catching_up() -> Error {
    Error::overloaded("a stop or a move is waiting for earlier messages; `ready` waits too")
}

/// For a forwarded call that would otherwise wait, and keep others waiting, until its caller has heard of that.
pub fn behind_refusal() -> Error {
    Error::overloaded("the forward before this one was refused")
}

/// For a reference whose link has gone.
pub(crate) fn link_ended() -> Error {
    Error::not_delivered("the link to that node has ended")
}
