//! How soon a link's next batch should leave, and whether it asks for an acknowledgement.

use crate::link::log::Urgency;

/// Ticks that a release and its like wait for a batch that is going anyway.
const LAZY_TICKS: u8 = 3;

#[derive(Default)]
pub struct Cadence {
    urgency: Option<Urgency>,
    wants_prompt: bool,
    /// Their last batch that asked for an acknowledgement, until it has been taken in.
    prompted: Option<u64>,
    /// Ticks for which releases and the like have waited for a batch.
    lazy_ticks: u8,
}

impl Cadence {
    /// `None` if nothing need leave.
    pub fn urgency(&self) -> Option<Urgency> {
        self.urgency
    }

    /// Returns whether that is more than it was.
    #[inline(always)]
    pub fn raise(&mut self, urgency: Urgency) -> bool {
        let is_more = self.urgency < Some(urgency);
        if is_more {
            self.urgency = Some(urgency);
        }
        is_more
    }

    pub fn rest(&mut self) {
        self.urgency = None;
    }

    /// Has the next batch ask for an acknowledgement.
    pub fn prompt(&mut self) {
        self.wants_prompt = true;
    }

    pub fn note_prompted(&mut self, batch: u64) {
        self.prompted = self.prompted.max(Some(batch));
    }

    /// Forgets their prompt if it was in a batch up to this one. Returns whether it was.
    #[inline]
    pub fn take_prompted(&mut self, through: u64) -> bool {
        self.prompted.take_if(|batch| *batch <= through).is_some()
    }

    /// Counts a tick. Returns whether lazy output has waited long enough.
    pub fn tick(&mut self, has_lazy_output: bool) -> bool {
        self.lazy_ticks = self.lazy_ticks.saturating_add(has_lazy_output.into());
        self.has_waited_enough()
    }

    pub fn has_waited_enough(&self) -> bool {
        self.lazy_ticks >= LAZY_TICKS
    }

    pub fn has_waited(&self) -> bool {
        self.lazy_ticks > 1
    }

    /// A batch is being sealed. Returns whether it is to ask for an acknowledgement.
    pub fn seal(&mut self) -> bool {
        self.lazy_ticks = 0;
        std::mem::take(&mut self.wants_prompt)
    }
}
