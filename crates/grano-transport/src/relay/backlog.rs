//! Datagrams that wait for a guest's quota.
//!
//! A sender keeps at least two datagrams in flight, so on a short path no amount of loss slows it to a small quota.
//! A wait does, as on any slow line. See `journal/bugs/relay-quota-underused.md`.

use std::collections::BTreeMap;

use grano_vat::Time;

use super::Trip;

/// For all guests together. Beyond it, what is over a quota is dropped.
const MAX_BYTES: usize = 32 << 20;
/// About what an entry takes besides its bytes.
const OVERHEAD: usize = 2 * size_of::<Waiting>();

pub struct Waiting {
    pub(super) trip: Trip,
    pub envelope: Vec<u8>,
}

#[derive(Default)]
pub struct Backlog {
    /// By when each is due, and then by arrival.
    waiting: BTreeMap<(Time, u64), Waiting>,
    arrivals: u64,
    bytes: usize,
}

impl Backlog {
    pub fn has_room(&self) -> bool {
        self.bytes < MAX_BYTES
    }

    pub fn push(&mut self, due: Time, datagram: Waiting) {
        self.arrivals += 1;
        self.bytes += datagram.envelope.len() + OVERHEAD;
        self.waiting.insert((due, self.arrivals), datagram);
    }

    pub fn deadline(&self) -> Time {
        self.waiting.first_key_value().map_or(Time::NEVER, |((due, _), _)| *due)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<Waiting> {
        let datagram = self.waiting.first_entry().filter(|first| first.key().0 <= now)?.remove();
        self.bytes -= datagram.envelope.len() + OVERHEAD;
        Some(datagram)
    }
}
