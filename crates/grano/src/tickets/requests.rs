//! The calls that anyone may make without a reference: to a peer's root object, and to its node's.

use grano_vat::Payload;

#[cfg(feature = "ledger")]
use super::GrantId;
use super::ticket::{Secret, Ticket};

pub const OPEN: &str = "open";
pub const OPEN_HERE: &str = "open_here";
#[cfg(feature = "ledger")]
pub const REVOKE: &str = "revoke";
pub const IS_REMOVED: &str = "is_removed";
pub const SERVED_BY: &str = "served_by";

/// The one refusal of an open that is not final.
pub const CLOSED: &str =
    "this ticket is closed until its host reopens it, because the host's data was restored or copied";

/// The call that opens a ticket. Its reply is the reference.
pub fn open_call(secret: &Secret) -> Payload {
    request(OPEN, &[&secret.0])
}

/// The same for a caller on that node who can ask no other, and so waits while the ledger's lease has lapsed.
pub fn open_here_call(secret: &Secret) -> Payload {
    request(OPEN_HERE, &[&secret.0])
}

/// From a peer's home node to the keeper that serves it. Replies whether there was a grant to revoke.
#[cfg(feature = "ledger")]
pub fn revoke_call(id: GrantId) -> Payload {
    request(REVOKE, &[&id.0])
}

/// Asks a node whether it serves a ticket's ledger, and knows its peer to be removed. Replies a `bool`.
pub fn is_removed_call(ticket: &Ticket) -> Payload {
    request(IS_REMOVED, &[&ticket.nodes()[0].key.0, &ticket.host().0])
}

/// Asks a member of a ticket's ledger which one serves it. Replies its key and addresses, if it knows.
pub fn served_by_call(ticket: &Ticket) -> Payload {
    request(SERVED_BY, &[&ticket.nodes()[0].key.0])
}

/// A call whose arguments are all byte strings.
pub fn request(method: &str, arguments: &[&[u8]]) -> Payload {
    let mut call = Payload::call(method);
    let arguments: Vec<_> = arguments.iter().copied().map(serde_bytes::Bytes::new).collect();
    rmp_serde::encode::write(&mut call.bytes, &arguments).expect("a vector takes any bytes");
    call
}
