//! Tells whether a path loses enough packets for hand-offs to be worth sending twice.
//!
//! A quiet link sends too little to judge by itself, so the node pools what all its connections see. A
//! busy link that loses nothing is excused.

/// One lost packet in this many counts as lossy. A share is three packets, so at about three times
/// this rate retransmissions set its p99.
const PACKETS_PER_LOSS: u32 = 1000;
/// The evidence that makes a node lossy, and the most that it remembers, in losses.
const THRESHOLD: u32 = 2;
const MEMORY: u32 = 8;
/// A queue this long on a path that loses packets means that Reno's window cannot carry the load.
const STARVED_BYTES: u32 = 8 * 1024;

/// The kernel's congestion controls that links use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Congestion {
    /// Never holds small packets back on a clean path, and Linux lets every user choose it.
    #[default]
    Reno,
    /// Keeps its rate on a path that loses packets. But it cuts its window to four packets every ten
    /// seconds, which stalls a busy link for whole round trips.
    Bbr,
}

/// Packets sent, and how many of them were lost.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub(crate) sent: u32,
    pub(crate) lost: u32,
    /// Bytes that were waiting for room in the window.
    pub(crate) queued: u32,
}

impl Tally {
    /// Whether it is mostly retransmissions, as when the path was cut for a while.
    pub(crate) fn is_outage(self) -> bool {
        self.lost > self.sent / 2
    }
}

/// Turns one connection's running totals into what is new.
#[derive(Default)]
pub(crate) struct Meter {
    seen: Tally,
    /// The total of losses at the last look, if some of them were new.
    suspected: Option<u32>,
    sent_since_loss: u32,
    /// What suits the path, on the evidence so far.
    pub(crate) congestion: Congestion,
}

impl Meter {
    /// Holds a new loss back until the next look. On a path that is only slow, the other end will have
    /// reported by then that the retransmission was needless.
    pub(crate) fn confirm(&mut self, total: Tally) -> Option<Tally> {
        let exceeds = |lost: u32| total.lost.wrapping_sub(lost) as i32 > 0;
        let earlier = self.suspected.take();
        let lost = earlier.unwrap_or(self.seen.lost);
        if !exceeds(lost) {
            return Some(total);
        }
        self.suspected = Some(total.lost);
        earlier.map(|lost| Tally { lost, ..total })
    }

    pub(crate) fn has_suspicion(&self) -> bool {
        self.suspected.is_some()
    }

    pub(crate) fn advance(&mut self, total: Tally) -> Tally {
        // The total of losses falls again when a retransmission proves needless.
        let lost = (total.lost.wrapping_sub(self.seen.lost) as i32).max(0) as u32;
        let sent = total.sent.wrapping_sub(self.seen.sent);
        self.seen = Tally { lost: self.seen.lost.wrapping_add(lost), ..total };
        self.sent_since_loss = if lost > 0 { 0 } else { self.sent_since_loss.saturating_add(sent) };
        if lost > 0 && total.queued >= STARVED_BYTES {
            self.congestion = Congestion::Bbr;
        } else if self.is_clean() {
            self.congestion = Congestion::Reno;
        }
        Tally { sent, lost, ..total }
    }

    pub(crate) fn is_clean(&self) -> bool {
        self.sent_since_loss > THRESHOLD * PACKETS_PER_LOSS
    }
}

#[derive(Default)]
pub(crate) struct NodeLoss {
    /// Each loss adds [`PACKETS_PER_LOSS`], and each packet sent takes one away.
    debt: u32,
    lossy: bool,
}

impl NodeLoss {
    pub(crate) fn record(&mut self, Tally { sent, lost, .. }: Tally) {
        let owed = self.debt.saturating_add(lost.saturating_mul(PACKETS_PER_LOSS)).saturating_sub(sent);
        self.debt = owed.min(MEMORY * PACKETS_PER_LOSS);
        if self.debt == 0 || self.debt >= THRESHOLD * PACKETS_PER_LOSS {
            self.lossy = self.debt > 0;
        }
    }

    pub(crate) fn is_lossy(&self) -> bool {
        self.lossy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send(node: &mut NodeLoss, packets: u32, loss_every: u32) -> bool {
        (1..=packets)
            .for_each(|n| node.record(Tally { sent: 1, lost: u32::from(n % loss_every == 0), queued: 0 }));
        node.is_lossy()
    }

    #[test]
    fn a_node_follows_its_rate_of_loss() {
        let node = &mut NodeLoss::default();
        assert!(!send(node, 100_000, 5000));
        assert!(send(node, 300, 100));
        assert!(send(node, 100_000, 500));
        assert!(!send(node, 9000, u32::MAX));
    }

    #[test]
    fn one_retransmission_of_a_lone_packet_is_loss_and_two_are_an_outage() {
        assert!(!Tally { sent: 2, lost: 1, queued: 0 }.is_outage());
        assert!(Tally { sent: 3, lost: 2, queued: 0 }.is_outage());
    }

    #[test]
    fn a_needless_retransmission_is_paid_back() {
        let mut meter = Meter::default();
        let lost = [1, 0, 1, 2].map(|lost| meter.advance(Tally { sent: 10, lost, queued: 0 }).lost);
        assert_eq!(lost, [1, 0, 0, 1]);
    }

    #[test]
    fn a_loss_counts_once_it_has_stood_for_two_looks() {
        let mut meter = Meter::default();
        let lost = [1, 0, 1, 3, 3, 3].map(|lost| {
            meter.confirm(Tally { sent: 10, lost, queued: 0 }).map_or(0, |total| meter.advance(total).lost)
        });
        assert_eq!(lost, [0, 0, 0, 1, 2, 0]);
        assert!(!meter.has_suspicion());
    }

    #[test]
    fn only_a_connection_that_loss_is_starving_uses_bbr() {
        let mut meter = Meter::default();
        let chosen = [(100, 0, 30_000), (200, 1, 0), (300, 2, 30_000), (400, 2, 0), (5000, 2, 0)].map(
            |(sent, lost, queued)| {
                meter.advance(Tally { sent, lost, queued });
                meter.congestion == Congestion::Bbr
            },
        );
        assert_eq!(chosen, [false, false, true, true, false]);
    }

    #[test]
    fn a_long_run_without_loss_clears_a_connection() {
        let mut meter = Meter::default();
        meter.advance(Tally { sent: 100, lost: 0, queued: 0 });
        assert!(!meter.is_clean());
        meter.advance(Tally { sent: 5000, lost: 0, queued: 0 });
        assert!(meter.is_clean());
        meter.advance(Tally { sent: 5100, lost: 1, queued: 0 });
        assert!(!meter.is_clean());
    }
}
