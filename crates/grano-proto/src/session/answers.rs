//! Their calls that we have yet to answer, or whose answer may still have messages piped on it.

use grano_wire::{Asked, Behalf, ObjectId};

use crate::host::Host;
use crate::ids::SessionSlot;
use crate::session::gifts::OnItsWay;

pub struct Answer<H: Host> {
    pub session: SessionSlot,
    pub asked: Asked,
    pub behalf: Behalf,
    /// It is a redemption, or was piped behind one.
    pub is_urgent: bool,
    /// What was called. `None` for a redemption, which runs no method.
    pub object: Option<ObjectId>,
    pub progress: Progress<H>,
    /// Something that was piped on it went unread, so all of that is declined.
    pub declines: bool,
    /// Whoever it was made for has been cut off.
    pub is_orphan: bool,
    /// It redeems an open certificate, on which one-way messages may have been accepted.
    pub is_open_redemption: bool,
    /// Present once such a certificate has been honoured.
    pub on_its_way: Option<OnItsWay>,
    /// A one-way message is piped on it, which no stop or move has counted.
    pub has_uncounted: bool,
    /// What its caller takes of parts, and whether any has been written.
    pub credit: u16,
    pub has_parts: bool,
}

/// A call that has no row is over, and whatever is piped on it is declined.
pub enum Progress<H: Host> {
    Queued,
    /// With whoever wants to know if the caller goes.
    Running(Option<H::Caller>),
    /// It was running when it was cancelled, and still owes an answer.
    Cancelled,
    /// It is still running, but its caller gave up, and has been answered.
    GivenUp,
    /// The result is this export of the same session, and piped messages go to it.
    Adopted(H::Cap, ObjectId),
}
