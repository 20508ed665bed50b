//! The shares that a call came through, as a value.

use std::fmt;
use std::panic::{RefUnwindSafe, UnwindSafe};

use grano_vat::{Error, ErrorKind, Gates, Result, turn};

use crate::Peer;

/// The shares that a call came through. A ticket that is minted [`under`](crate::Mint::under) it ends with them.
///
/// Take it with [`access`], and give it to whichever task, thread or channel does the minting. It reaches no object.
#[derive(Clone)]
pub struct Access {
    /// Every gate of the call, in the order that its reference passed them.
    pub(super) gates: Gates,
    /// Those that spread to what the call is given, with those of the calls that led to it.
    pub(in crate::durable) membranes: Gates,
    /// Its caller may have been serving a share that is not among those, which a ticket would outlast.
    pub(in crate::durable) is_for_unknown_share: bool,
    /// The peer that served the call.
    pub(super) peer: Peer,
}

impl Access {
    pub(in crate::durable) fn all_gates(&self) -> Result<Gates> {
        self.membranes.union(&self.gates)
    }
}

/// The access of the call that is being served. That of a call which came through no share never ends.
///
/// It fails outside a call, as in a task: take it in the method, and pass it along.
///
/// Nothing can be minted under the access of a method that a shared call has reached on another peer, by a post, by a
/// one-way message or from a task, since that share is unknown here. The same goes for a [fallback](crate::Post::if_undelivered).
/// A fallback can set alarms under it, and so can a post's method if its sender knew the share. Those mint nothing either.
/// Any other such method must set them `outright`.
/// Nobody knows for whom a plain tokio task or thread works, so the same goes for its calls once any tenant of its process
/// has served a share. Run a tenant's own work with [`Peer::spawn_own`].
pub fn access() -> Result<Access> {
    let Some(peer) = Peer::current().filter(|_| turn::is_in_call()) else {
        let why = "no call is being served here: take `grano::access()` in the method and pass it along, or mint with \
                   `outright`";
        return Err(Error::new(ErrorKind::Invalid, why));
    };
    let (gates, is_for_unknown_share) = (turn::gates(), turn::is_for_unknown_share());
    let membranes = if is_for_unknown_share { gates.membranes().clone() } else { turn::membranes()? };
    Ok(Access { gates, membranes, is_for_unknown_share, peer })
}

impl fmt::Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Access").field(&Vec::from_iter(self.membranes.iter())).finish()
    }
}

// It owns no references, so an object may hold one without deriving `Trace`.
impl UnwindSafe for Access {}
impl RefUnwindSafe for Access {}
