//! Judges whether a path has stopped carrying what a link needs, so that TCP should be tried.
//!
//! A path may pass small datagrams and lose full ones. So only a full one ends a stall, and until then all are
//! padded. That stalls the other end too, which may be the only one that can dial.

use std::time::Duration;

use grano_vat::Time;

use crate::datagram::BASE_SIZE;

/// Trouble that has lasted this long may be a firewall's doing, or a tunnel's.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Stall {
    pub has_begun: bool,
    /// When a full datagram was last found to have arrived.
    last_full: Time,
}

impl Stall {
    pub fn arrived(&mut self, now: Time, size: usize) {
        if size >= BASE_SIZE {
            *self = Self { has_begun: false, last_full: now };
        }
    }

    /// Notes that something which was first sent at `since` has failed to arrive several times.
    pub fn keeps_failing(&mut self, now: Time, since: Time) {
        self.has_begun |= now > since.max(self.last_full) + PATIENCE;
    }
}
