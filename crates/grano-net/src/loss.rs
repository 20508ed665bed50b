//! Tells whether a path loses enough packets for urgent batches to be worth sending twice.
//!
//! A quiet link sends too little to judge by itself, so the node pools what all its connections see. A
//! busy link that loses nothing is excused.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

/// One lost packet in this many counts as lossy. A share is three packets, so at about three times
/// this rate retransmissions set its p99.
const PACKETS_PER_LOSS: u32 = 1000;
/// The evidence that makes a node lossy, and the most that it remembers, in losses.
const THRESHOLD: u32 = 2;
const MEMORY: u32 = 8;

/// Packets sent, and how many of them were lost.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub(crate) sent: u32,
    pub(crate) lost: u32,
}

/// Turns one connection's running totals into what is new.
#[derive(Default)]
pub(crate) struct Meter {
    seen: Tally,
    sent_since_loss: u32,
}

impl Meter {
    pub(crate) fn advance(&mut self, total: Tally) -> Tally {
        // The total of losses falls again when a retransmission proves needless.
        let lost = (total.lost.wrapping_sub(self.seen.lost) as i32).max(0) as u32;
        let sent = total.sent.wrapping_sub(self.seen.sent);
        self.seen = Tally { sent: total.sent, lost: self.seen.lost.wrapping_add(lost) };
        self.sent_since_loss = if lost > 0 { 0 } else { self.sent_since_loss.saturating_add(sent) };
        Tally { sent, lost }
    }

    pub(crate) fn is_clean(&self) -> bool {
        self.sent_since_loss > THRESHOLD * PACKETS_PER_LOSS
    }
}

#[derive(Default)]
pub(crate) struct NodeLoss {
    /// Each loss adds [`PACKETS_PER_LOSS`], and each packet sent takes one away.
    debt: Mutex<u32>,
    lossy: AtomicBool,
}

impl NodeLoss {
    pub(crate) fn record(&self, Tally { sent, lost }: Tally) {
        let mut debt = self.debt.lock();
        let owed = debt.saturating_add(lost.saturating_mul(PACKETS_PER_LOSS)).saturating_sub(sent);
        *debt = owed.min(MEMORY * PACKETS_PER_LOSS);
        if *debt == 0 || *debt >= THRESHOLD * PACKETS_PER_LOSS {
            self.lossy.store(*debt > 0, Relaxed);
        }
    }

    pub(crate) fn is_lossy(&self) -> bool {
        self.lossy.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send(node: &NodeLoss, packets: u32, loss_every: u32) -> bool {
        (1..=packets).for_each(|n| node.record(Tally { sent: 1, lost: u32::from(n % loss_every == 0) }));
        node.is_lossy()
    }

    #[test]
    fn a_node_follows_its_rate_of_loss() {
        let node = NodeLoss::default();
        assert!(!send(&node, 100_000, 5000));
        assert!(send(&node, 300, 100));
        assert!(send(&node, 100_000, 500));
        assert!(!send(&node, 9000, u32::MAX));
    }

    #[test]
    fn a_needless_retransmission_is_paid_back() {
        let mut meter = Meter::default();
        let lost = [1, 0, 1, 2].map(|lost| meter.advance(Tally { sent: 10, lost }).lost);
        assert_eq!(lost, [1, 0, 0, 1]);
    }

    #[test]
    fn a_long_run_without_loss_clears_a_connection() {
        let mut meter = Meter::default();
        meter.advance(Tally { sent: 100, lost: 0 });
        assert!(!meter.is_clean());
        meter.advance(Tally { sent: 5000, lost: 0 });
        assert!(meter.is_clean());
        meter.advance(Tally { sent: 5100, lost: 1 });
        assert!(!meter.is_clean());
    }
}
