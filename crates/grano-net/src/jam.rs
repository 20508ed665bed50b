//! Spaces out a link's packets while they queue on their way.
//!
//! TCP slows a sender by bytes, so it never slows the small packets that swamp a small machine. Each of
//! that machine's partners sees its round trips grow, and sends it fewer and fuller packets.

use std::time::{Duration, Instant};

/// Queueing that counts as a jam. Delayed acknowledgements alone can add 40 ms to a round trip.
const JAMMED: Duration = Duration::from_millis(80);
/// Leases and ledgers must still get their answers in good time.
const LONGEST_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Jam {
    /// The least time from one packet to the next ordinary one.
    gap: Option<Duration>,
    last_sent: Option<Instant>,
    has_deferred: bool,
}

impl Jam {
    /// Takes the latest measure of how long packets queue.
    pub(crate) fn note(&mut self, queueing: Duration) {
        self.gap = (queueing >= JAMMED).then_some(queueing.min(LONGEST_GAP));
    }

    pub(crate) fn is_on(&self) -> bool {
        self.gap.is_some()
    }

    /// Whether output is waiting to be offered again.
    pub(crate) fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    /// Whether output must wait. If not, it is taken to leave `now`.
    pub(crate) fn defers(&mut self, is_ordinary: bool, now: impl FnOnce() -> Instant) -> bool {
        self.has_deferred = self.gap.is_some_and(|gap| {
            let now = now();
            let too_soon = is_ordinary && self.last_sent.is_some_and(|last| now < last + gap);
            if !too_soon {
                self.last_sent = Some(now);
            }
            too_soon
        });
        self.has_deferred
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The packets that leave in a second in which output is offered every millisecond.
    fn packets(jam: &mut Jam, queueing_ms: u64, is_ordinary: bool) -> usize {
        jam.note(Duration::from_millis(queueing_ms));
        let start = jam.last_sent.map_or_else(Instant::now, |last| last + LONGEST_GAP);
        (0..1000).filter(|&ms| !jam.defers(is_ordinary, || start + Duration::from_millis(ms))).count()
    }

    #[test]
    fn only_ordinary_output_on_a_jammed_path_is_spaced_out() {
        let jam = &mut Jam::default();
        assert_eq!(packets(jam, 45, true), 1000);
        assert_eq!(packets(jam, 100, true), 10);
        assert_eq!(packets(jam, 5000, false), 1000);
        assert_eq!(packets(jam, 5000, true), 4);
        assert!(jam.has_deferred());
        assert_eq!(packets(jam, 1, true), 1000);
        assert!(!jam.has_deferred());
    }
}
