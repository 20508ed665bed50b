//! A keeper's *guests*, the tenants that it has taken over, stand in a line of their own.
//!
//! After a fault all their holders come back at once. In one line, each of the keeper's own tenants would wait for a
//! round of thousands of them. So while both lines have work they take equal shifts.

use std::collections::VecDeque;
use std::time::Duration;

use grano_proto::PeerId;
use grano_wire::Time;

use super::schedule::ALL;
use crate::vat::Tables;

const SHIFT: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Shifts {
    /// The line whose shift it is not. It is empty if the other is.
    pub resting: VecDeque<PeerId>,
    pub is_for_guests: bool,
    ends: Time,
}

impl Tables {
    /// Call it between two visits.
    #[inline]
    pub(super) fn change_shift_if_due(&mut self) {
        let (shifts, working) = (&mut self.shifts, &mut self.runnable[ALL]);
        if !shifts.resting.is_empty() && (working.is_empty() || self.last_seen >= shifts.ends) {
            std::mem::swap(working, &mut shifts.resting);
            (shifts.is_for_guests, shifts.ends) = (!shifts.is_for_guests, self.last_seen + SHIFT);
        }
    }
}
