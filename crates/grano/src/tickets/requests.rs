//! The calls that anyone may make without a reference: to a peer's root object, and to its node's.

use grano_vat::{Error, Payload, leaving};

#[cfg(feature = "ledger")]
use super::GrantId;
use super::ticket::{Secret, Ticket};

pub const OPEN: &str = "open";
pub const OPEN_HERE: &str = "open_here";
/// Like an open, for a grant in another ledger that was minted under one of the host's.
#[cfg(feature = "ledger")]
pub const PARENT: &str = "parent";
/// Gives an object that makes the hidden grants of saved references. The next two open and forget one.
#[cfg(feature = "ledger")]
pub const SAVER: &str = "saver";
#[cfg(feature = "ledger")]
pub const REOPEN: &str = "reopen";
#[cfg(feature = "ledger")]
pub const RELEASE: &str = "release";
/// Gives an object that says what became of the posts on one, and keeps the rest from running.
#[cfg(feature = "ledger")]
pub const WITHDRAW: &str = "withdraw";
/// Gives one that says how many of those it has taken.
#[cfg(feature = "ledger")]
pub const TALLY: &str = "tally";
/// Gives an object that says who can reach a saved reference, or what a grant descends from.
#[cfg(feature = "ledger")]
pub const INQUIRE: &str = "inquire";
#[cfg(feature = "ledger")]
pub const REVOKE: &str = "revoke";
/// Gives an object that takes the passes of references that have followed a move, by the next method.
pub const BINDER: &str = "binder";
pub const BIND: &str = "bind";
pub const IS_REMOVED: &str = "is_removed";
pub const IS_CHANGING_HANDS: &str = "is_changing_hands";
pub const SERVED_BY: &str = "served_by";

/// The one refusal of an open that is not final.
pub const CLOSED: &str =
    "this ticket is closed until its host reopens it, because the host's data was restored or copied";

/// Follows that once the host has reopened or minted another grant, so that this one may be meant to stay closed.
#[cfg(feature = "ledger")]
pub const LEFT_CLOSED: &str = ", and it has been left closed";

/// How the error starts with which a node that serves a ticket's host says that it cannot open the ticket now.
pub const NO_PARENT: &str = "this was shared under a grant in another ledger, which cannot be reached";
/// The same, if a restore function has failed.
pub const NOT_RESTORED: &str = "cannot restore";

/// Whether an open that failed so may succeed at another of the ticket's nodes.
pub fn is_unserved(error: &Error) -> bool {
    error.is_broken() && ![NO_PARENT, NOT_RESTORED].iter().any(|it| error.message().starts_with(it))
        || *error == leaving()
}

/// The call that opens a ticket, for a caller on that node who can ask no other, and so waits while the ledger's lease has lapsed.
pub fn open_here_call(secret: &Secret) -> Payload {
    request(OPEN_HERE, &[&secret.0])
}

/// From a peer's home node to the keeper that serves it. Replies whether there was a grant to revoke.
#[cfg(feature = "ledger")]
pub fn revoke_call(id: GrantId) -> Payload {
    request(REVOKE, &[&id.0])
}

/// Asks a node whether it serves a ticket's ledger, and knows its peer to be removed. Replies a `bool`, or `None` if it has moved.
pub fn is_removed_call(ticket: &Ticket) -> Payload {
    request(IS_REMOVED, &[&ticket.nodes()[0].key.0, &ticket.host().0])
}

/// Asks a member of a ticket's ledger which one serves it. Replies its key and addresses, if it knows.
pub fn served_by_call(ticket: &Ticket) -> Payload {
    request(SERVED_BY, &[&ticket.nodes()[0].key.0])
}

/// Asks a member of a ticket's ledger whether that is between two servers. Replies a `bool`.
pub fn is_changing_hands_call(ticket: &Ticket) -> Payload {
    request(IS_CHANGING_HANDS, &[&ticket.nodes()[0].key.0])
}

/// A call whose arguments are all byte strings.
pub fn request(method: &str, arguments: &[&[u8]]) -> Payload {
    let mut call = Payload::call(method);
    let arguments: Vec<_> = arguments.iter().copied().map(serde_bytes::Bytes::new).collect();
    rmp_serde::encode::write(&mut call.bytes, &arguments).expect("a vector takes any bytes");
    call
}
