//! A frame as it is being read.

use grano_wire::{After, Asked, CallOptions, Pair, Target, Time, Tree};

use crate::host::Hand;

/// The batch that a frame came in.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub batch: u64,
    pub stamp: Time,
    pub echo: Time,
    pub certificates: &'a Tree<'a>,
    pub signature: &'a Option<[u8; 64]>,
    /// Who gets the objects of this node's that the frame passes back.
    pub recipient: Hand,
}

/// The fields of a [`Frame::Call`], besides its content.
pub(crate) struct Call {
    pub session: Pair,
    pub number: u64,
    pub after: After,
    pub target: Target,
    pub asked: Option<Asked>,
    pub options: CallOptions,
}

impl Call {
    /// Puts its deadline on our clock.
    #[inline(always)]
    pub fn localise_deadline(&mut self, context: &Context<'_>) {
        if let Some(deadline) = self.options.deadline.as_mut().filter(|it| !it.is_on_hosts_clock) {
            // When our clock showed the echo, theirs had yet to show the stamp.
            (deadline.at, deadline.is_on_hosts_clock) = (context.echo + (deadline.at - context.stamp), true);
        }
    }
}
