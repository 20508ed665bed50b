//! What one link leaves for another. No step sees two links, so each of these is a plain value.
//!
//! Whoever took the step carries them, once it has let go of the link. They are right in any order, and after any delay.

use std::collections::VecDeque;

use grano_wire::{Beacon, ExportId, GateName, ObjectId, Payload, PublicKey, Result};

use crate::host::Host;
use crate::ids::{Import, LinkId, LinkKey, PeerId, SessionId};
use crate::link::log::Urgency;
use crate::link::reach::Reach;
use crate::link::references::Reference;
use crate::session::gifts::OnItsWay;

pub type Errands<H> = VecDeque<Errand<H>>;

pub enum Errand<H: Host> {
    /// To the links of a frame's imports.
    Certify(Box<Unwritten<H>>),
    /// Back to the frame's own link, with their certificates.
    Write(Box<Unwritten<H>>),
    /// To the link of an import that has gone as a promise, to wait there behind its giver's messages.
    Pass { import: Import, link: LinkKey, promise: ExportId },
    /// Back to the promise's link, once those have gone.
    Resolve { link: LinkKey, promise: ExportId },
    /// From the giver's link to the host's. Its holder is charged for its question meanwhile.
    Redeem(Box<Redeem<H>>),
    /// Back to the giver's session, which has counted the gift meanwhile.
    Redeemed(SessionId),
    /// At the host, from the recipient's link to the worker that owns the giver's.
    Examine(Presented, Vec<u8>),
    /// At the host, from the giver's link to the recipient's.
    Give { session: SessionId, question: u64, result: Result<H::Cap>, on_its_way: Option<OnItsWay> },
    /// From the link on which a gate was named to its maker's.
    Hold(Box<AskMaker<H::Gate>>),
}

impl<H: Host> Errand<H> {
    pub fn kind(&self) -> &'static str {
        match self {
            Errand::Certify { .. } => "Certify",
            Errand::Write { .. } => "Write",
            Errand::Pass { .. } => "Pass",
            Errand::Resolve { .. } => "Resolve",
            Errand::Redeem { .. } => "Redeem",
            Errand::Redeemed { .. } => "Redeemed",
            Errand::Examine { .. } => "Examine",
            Errand::Give { .. } => "Give",
            Errand::Hold { .. } => "Hold",
        }
    }
}

/// A frame that waits for certificates.
pub struct Unwritten<H: Host> {
    pub session: SessionId,
    pub recipient: PublicKey,
    pub references: Vec<Reference<H>>,
    pub frame: Awaiting<H>,
}

pub enum Awaiting<H: Host> {
    /// It keeps its place in its lane.
    Message {
        object: ObjectId,
        number: u64,
    },
    Reply(Reply<H>),
    Resolution(ExportId),
}

/// A call's result on its way out.
pub struct Reply<H: Host> {
    pub question: u64,
    pub payload: Payload<H::Cap>,
    /// Present if its body has gone ahead in chunks.
    pub upload: Option<u8>,
    pub urgency: Urgency,
    /// It must not pass what has gone ahead of it.
    pub is_ordered: bool,
}

/// Who has presented a certificate, and to whom.
#[derive(Clone, Copy)]
pub struct Presented {
    pub session: SessionId,
    pub question: u64,
    pub claimant: PublicKey,
    pub host: PeerId,
}

/// A certificate that has arrived.
pub struct Redeem<H: Host> {
    pub node: PublicKey,
    pub hints: String,
    pub host: PublicKey,
    pub beacon: Option<Beacon>,
    pub redemption: Vec<u8>,
    pub holder: PeerId,
    /// Absent if it came in no message.
    pub giver: Option<Giver<H>>,
    pub resolver: H::Caller,
    /// What that resolves, if messages may be piped on it.
    pub promise: Option<H::Cap>,
}

pub struct Giver<H: Host> {
    pub link: LinkId,
    pub reach: Reach,
    pub session: SessionId,
    /// Keeps the holder's number from going to another peer.
    pub _shared: H::Session,
}

/// Another node's gate that has been named.
pub struct AskMaker<G> {
    pub name: GateName,
    pub hints: String,
    pub sharer: PublicKey,
    pub sponsor: (LinkId, Reach),
    /// Absent if its maker has been asked already, and only the hints are new.
    pub gate: Option<G>,
}
