//! How many workers a node may have while its machine is short of cores. It has no clock of its own.
//!
//! Two workers that get half a core each do far less than one with a whole core, and yet both look full. So a node
//! gives one up, as a sender cuts its window, and tries again later. Its neighbours on the machine do the same.

use crate::shortage::Usage;

/// Workers that get so little are joined by no other.
const SHORT: Lack = Lack { waiting: 0.1, for_two: 1.35 };
/// With so little, one fewer would do more. Any sooner, and a node that two could carry would fall back to one.
const STARVED: Lack = Lack { waiting: 0.3, for_two: 1.05 };
/// The cores that each worker beyond two must bring.
const FOR_ANOTHER: f32 = 0.8;
/// It takes so many reviews for the loss of a worker to show in the waits.
const SETTLING_REVIEWS: u32 = 15;
/// For about so many reviews after it, none joins. That doubles while the shortage keeps coming back.
const FIRST_PAUSE: u32 = 50;
const LONGEST_PAUSE: u32 = 200;

struct Lack {
    /// Each worker waits for a core for this part of its time,
    waiting: f32,
    /// and two get fewer cores than this between them.
    for_two: f32,
}

impl Lack {
    fn holds(&self, workers: usize, usage: Usage) -> bool {
        workers >= 2
            && usage.waiting >= self.waiting * workers as f32
            && usage.running < self.for_two + FOR_ANOTHER * (workers - 2) as f32
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    MayGrow,
    Stay,
    Shrink,
}

#[derive(Default)]
pub(super) struct Thrift {
    /// The pause after it last shrank, and the reviews since then.
    last: Option<(u32, u32)>,
}

impl Thrift {
    /// `usage` is that of all the `workers` that are at work. It has been so many `reviews`' time since the last call.
    pub(super) fn review(&mut self, workers: usize, usage: Usage, reviews: u32) -> Verdict {
        let (pause, since) = self.last.map_or((0, u32::MAX), |it| (it.0, it.1.saturating_add(reviews)));
        self.last = Some((pause, since));
        if STARVED.holds(workers, usage) && since >= SETTLING_REVIEWS {
            let has_come_back = since < pause + LONGEST_PAUSE / 2;
            let pause = if has_come_back { LONGEST_PAUSE.min(2 * pause) } else { FIRST_PAUSE };
            // The jitter keeps a machine's nodes out of step.
            self.last = Some((rand::random_range(pause / 2..=pause * 3 / 2), 0));
            Verdict::Shrink
        } else if SHORT.holds(workers, usage) || since < pause {
            Verdict::Stay
        } else {
            Verdict::MayGrow
        }
    }
}
