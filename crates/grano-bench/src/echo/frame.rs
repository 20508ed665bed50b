//! The header of an echo's message. Its body is padding.

use bytemuck::{Pod, Zeroable};

use crate::clock::Nanos;

/// In a route, the end.
pub const NOWHERE: u32 = u32::MAX;

/// The machines of a run are assumed to share a byte order.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Frame {
    /// When the operation was scheduled, on the clock of the node where it begins and ends.
    pub scheduled: Nanos,
    /// For a share, the delay that the workload adds on its three hops.
    pub travel: Nanos,
    /// The nodes still to visit after the one that this is sent to.
    pub route: [u32; 2],
    pub body_bytes: u32,
    /// The size of the body on later hops.
    pub onward_bytes: u32,
    pub timed: u32,
    /// Not zero if some hop had to wait for its connection.
    pub first_contact: u32,
}

/// Values of [`Frame::timed`].
pub const UNTIMED: u32 = 0;
pub const CALL: u32 = 1;
pub const SHARE: u32 = 2;

impl Frame {
    /// The frame at the start of `bytes` and its length, once all of it is there.
    pub fn parse(bytes: &[u8]) -> Option<(Self, usize)> {
        let frame: Self = bytemuck::pod_read_unaligned(bytes.get(..size_of::<Self>())?);
        let length = size_of::<Self>() + frame.body_bytes as usize;
        (length <= bytes.len()).then_some((frame, length))
    }

    pub fn append_to(&self, output: &mut bytes::BytesMut) {
        output.extend_from_slice(bytemuck::bytes_of(self));
        output.resize(output.len() + self.body_bytes as usize, 0);
    }

    /// The next node, and the frame to send it.
    pub fn onward(self) -> Option<(usize, Self)> {
        let [next, last] = self.route;
        let frame = Self { route: [last, NOWHERE], body_bytes: self.onward_bytes, ..self };
        (next != NOWHERE).then_some((next as usize, frame))
    }
}
