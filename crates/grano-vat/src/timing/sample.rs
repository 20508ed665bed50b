//! Which quick turns are counted.

use grano_proto::TICK;
use grano_wire::Time;

/// So many in each tick are all counted, which makes the figures of a quiet node exact.
const EXACT: u32 = 32;
/// Beyond those, the gaps are up to this long.
const LONGEST_GAP: u32 = 256;

pub(super) struct Sampler {
    /// The turns until the next that is counted, and how many that one stands for.
    left: u32,
    gap: u32,
    tick_ends: Time,
    taken: u32,
    /// Not from the node's randomness, so that looking changes no simulation.
    state: u32,
}

impl Default for Sampler {
    fn default() -> Self {
        Self { left: 1, gap: 1, tick_ends: Time(0), taken: 0, state: 1 }
    }
}

impl Sampler {
    #[inline(always)]
    pub fn is_due(&mut self) -> bool {
        self.left -= 1;
        self.left == 0
    }

    /// Returns how many turns the one that is due stands for.
    pub fn take(&mut self, now: Time) -> u64 {
        if now >= self.tick_ends {
            (self.tick_ends, self.taken) = (now + TICK, 0);
        }
        self.taken += 1;
        // A fixed gap could keep step with a pattern of calls, and never see one of its methods.
        self.state = self.state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        self.left = if self.taken < EXACT { 1 } else { 1 + (self.state >> 16) % LONGEST_GAP };
        std::mem::replace(&mut self.gap, self.left).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The counts for four methods that are called in turn, with that many nanoseconds between calls.
    fn counts(calls: u64, apart: u64) -> [u64; 4] {
        let (mut sampler, mut counts) = (Sampler::default(), [0; 4]);
        for call in 0..calls {
            if sampler.is_due() {
                counts[call as usize % 4] += sampler.take(Time(call * apart));
            }
        }
        counts
    }

    #[test]
    fn a_quiet_node_counts_every_call() {
        assert_eq!(counts(4000, 4_000_000), [1000; 4]);
    }

    #[test]
    fn a_busy_node_gets_the_total_right_and_each_methods_part_nearly() {
        let counts = counts(4_000_000, 10_000);
        assert!(4_000_000 - counts.iter().sum::<u64>() < LONGEST_GAP.into());
        assert!(counts.iter().all(|count| count.abs_diff(1_000_000) < 50_000), "{counts:?}");
    }
}
