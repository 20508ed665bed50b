//! The sessions of a link whose senders have said that none of their messages may start for now.

use std::time::Duration;

use grano_wire::Time;

use crate::effort::Sorted;
use crate::ids::SessionSlot;

/// Each entry is a row of its session.
pub type Suspensions = Sorted<SessionSlot, Suspension>;

pub struct Suspension {
    pub since: Time,
    /// The end of the link's lease at that time. Her forwards wait beyond it.
    pub last_term: Time,
    /// For how long somebody whom the sender has handed an object may have been waiting behind her messages.
    pub has_held_others: Option<Duration>,
    /// One of them is for a root, which needs no reference.
    pub has_called_root: bool,
}
