//! Holds ordinary output for longer while the machine cannot keep up with its packets.
//!
//! With traffic spread over a hundred links, a millisecond's wait merges nothing, and a small machine
//! drowns in packets. Much of their cost falls outside this process, in the kernel or a hypervisor, so
//! the sign of trouble is not our own CPU time but that our tick comes late. Hand-offs are never held.

use std::time::Duration;

/// A tick this late means that the machine is short of CPU.
const LATE: Duration = Duration::from_millis(3);
const SHORTEST: Duration = Duration::from_millis(2);
/// Any longer, and TCP's delayed acknowledgements would leave in packets of their own.
const LONGEST: Duration = Duration::from_millis(32);
/// A tick this late means that work is piling up. Calls then wait far longer in queues than in any hold.
const VERY_LATE: Duration = Duration::from_millis(20);
const LONGEST_WHEN_SWAMPED: Duration = Duration::from_millis(256);
/// What a tick that is not very late leaves of such a hold: half after a second and a half.
const RELIEF_WHEN_SWAMPED: f64 = 0.95;
/// What a punctual tick leaves of the hold: half after seven seconds.
const RELIEF: f64 = 0.99;
/// With fewer ordinary packets than this in a tick, they are not what slows the machine.
const MANY_PACKETS: usize = 200;
/// Of 64 classes of links. Traffic on fewer merges well enough without help.
const MANY_LINKS: u32 = 20;

#[derive(Default)]
pub(crate) struct Strain {
    hold: Option<Duration>,
    packets: usize,
    /// A bit for each class of links that has sent since the last tick.
    links: u64,
}

impl Strain {
    /// How long ordinary output must wait, if the machine is strained.
    pub(crate) fn hold(&self) -> Option<Duration> {
        self.hold
    }

    /// Whether the machine cannot afford to send anything twice.
    pub(crate) fn is_swamped(&self) -> bool {
        self.hold > Some(LONGEST)
    }

    /// How long jobs may run in one turn. Packets take milliseconds of each, and must not starve the inboxes.
    pub(crate) fn slice(&self) -> Duration {
        self.hold.unwrap_or_default().min(LONGEST)
    }

    /// Records a packet of ordinary output.
    pub(crate) fn sent(&mut self, link: u64) {
        self.packets += 1;
        self.links |= 1 << (link % 64);
    }

    pub(crate) fn tick(&mut self, lateness: Duration) {
        let Self { hold, packets, links } = std::mem::take(self);
        let is_spread = links.count_ones() >= MANY_LINKS;
        // A long hold leaves few packets in a tick, so they are counted as if it were no longer than usual.
        let packets =
            (packets as f64 * hold.map_or(1.0, |hold| hold.div_duration_f64(LONGEST).max(1.0))) as usize;
        let is_loaded = is_spread && packets >= MANY_PACKETS / 2;
        self.hold = if is_loaded && hold >= Some(LONGEST) && lateness >= VERY_LATE {
            hold.map(|hold| (2 * hold).min(LONGEST_WHEN_SWAMPED))
        } else if is_loaded && hold > Some(LONGEST) {
            hold.map(|hold| hold.mul_f64(RELIEF_WHEN_SWAMPED))
        } else if is_spread && packets >= MANY_PACKETS && lateness >= LATE {
            Some(hold.map_or(SHORTEST, |hold| (2 * hold).min(LONGEST)))
        } else {
            // Callers who wait for replies slow down as the hold grows, and this lets go of them quickly.
            let left = if is_loaded { RELIEF } else { 0.5 };
            hold.map(|hold| hold.mul_f64(left)).filter(|&hold| hold >= SHORTEST / 2)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hold after some ticks, each with `packets` spread over `links`.
    fn after(strain: &mut Strain, ticks: usize, packets: u64, links: u64, late_ms: u64) -> Option<Duration> {
        for _ in 0..ticks {
            (0..packets).for_each(|packet| strain.sent(packet % links));
            strain.tick(Duration::from_millis(late_ms));
        }
        strain.hold()
    }

    #[test]
    fn it_takes_late_ticks_and_many_packets_on_many_links() {
        assert_eq!(after(&mut Strain::default(), 50, 500, 99, 0), None);
        assert_eq!(after(&mut Strain::default(), 50, 100, 99, 20), None);
        assert_eq!(after(&mut Strain::default(), 50, 5000, 9, 20), None);
        assert_eq!(after(&mut Strain::default(), 5, 500, 99, 20), Some(LONGEST));
        assert_eq!(after(&mut Strain::default(), 50, 500, 99, 10), Some(LONGEST));
    }

    #[test]
    fn very_late_ticks_hold_for_longer_until_they_end() {
        let mut strain = Strain::default();
        assert_eq!(after(&mut strain, 10, 500, 99, 40), Some(LONGEST_WHEN_SWAMPED));
        assert_eq!(after(&mut strain, 50, 40, 99, 40), Some(LONGEST_WHEN_SWAMPED));
        assert!(strain.is_swamped() && strain.slice() == LONGEST);
        after(&mut strain, 45, 200, 99, 0);
        assert!(!strain.is_swamped());
    }

    #[test]
    fn it_eases_slowly_under_load_and_at_once_without() {
        let mut strain = Strain::default();
        after(&mut strain, 10, 500, 99, 10);
        assert!(after(&mut strain, 10, 200, 99, 0) > Some(LONGEST / 2));
        assert_eq!(after(&mut strain, 400, 200, 99, 0), None);
        after(&mut strain, 10, 500, 99, 10);
        assert_eq!(after(&mut strain, 6, 20, 99, 20), None);
    }
}
