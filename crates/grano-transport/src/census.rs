//! Why packets are sent.

use grano_vat::Purpose;

/// Why a packet was sent. One that serves several causes counts for the first of them here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum PacketCause {
    /// The first sending of one of a share's three steps.
    HandOff,
    /// The first sending of a call.
    Call,
    /// The first sending of a reply.
    Reply,
    /// The first sending of a one-way message, or of a notice such as a cancellation.
    OneWay,
    /// Heartbeats, releases and credit.
    Upkeep,
    /// A repeat of what seemed lost, or a probe.
    Repair,
    /// Parity, which on a quiet link is a second copy.
    Parity,
    /// An acknowledgement that found nothing to ride on.
    Acknowledgement,
    /// Handshakes, and all that goes over TCP.
    Connection,
}

impl PacketCause {
    /// Every cause, with its name in reports and metrics.
    pub const ALL: [(Self, &str); 9] = [
        (Self::HandOff, "hand_off"),
        (Self::Call, "call"),
        (Self::Reply, "reply"),
        (Self::OneWay, "one_way"),
        (Self::Upkeep, "upkeep"),
        (Self::Repair, "repair"),
        (Self::Parity, "parity"),
        (Self::Acknowledgement, "acknowledgement"),
        (Self::Connection, "connection"),
    ];
}

impl From<Purpose> for PacketCause {
    fn from(purpose: Purpose) -> Self {
        match purpose {
            Purpose::HandOff => Self::HandOff,
            Purpose::Call => Self::Call,
            Purpose::Reply => Self::Reply,
            Purpose::OneWay | Purpose::Notice => Self::OneWay,
            Purpose::Upkeep => Self::Upkeep,
        }
    }
}

/// A count for each cause, indexed by it.
pub type Census<T> = [T; PacketCause::ALL.len()];
