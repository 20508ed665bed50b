//! A frame as it is being read.

use grano_wire::{After, Asked, CallOptions, Deadline, Pair, Target, Time, Tree};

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
pub(crate) struct Call<'a> {
    pub session: Pair,
    pub number: u64,
    pub after: After,
    pub target: Target,
    pub asked: Option<Asked>,
    pub options: &'a CallOptions,
}

impl Call<'_> {
    /// What its turn is to know, unless that is nothing. The deadline is on our clock.
    #[inline(always)]
    pub fn kept_options(&self, context: &Context<'_>) -> Option<Box<CallOptions>> {
        // When our clock showed the echo, theirs had yet to show the stamp.
        let localise = |deadline: Deadline| match deadline.is_on_hosts_clock {
            true => deadline,
            false => Deadline {
                at: context.echo + (deadline.at - context.stamp),
                is_on_hosts_clock: true,
                ..deadline
            },
        };
        (!self.options.are_none()).then(|| {
            let deadline = self.options.deadline.filter(|_| self.asked.is_some()).map(localise);
            Box::new(CallOptions { deadline, ..*self.options })
        })
    }
}
