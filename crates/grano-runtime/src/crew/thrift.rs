//! How many workers a node may have while its machine is short of cores. It has no clock of its own.
//!
//! Two workers that get half a core each do far less than one with a whole core, and yet both look full. So a node
//! gives one up, as a sender cuts its window, and tries again later. Its neighbours on the machine do the same.

use crate::shortage::{Usage, WAITING};

/// Two workers must get this many cores to do more than one, and each further worker must bring the second figure.
const WORTH_TWO: f32 = 1.35;
const WORTH_ANOTHER: f32 = 0.8;
/// It takes so many reviews for the loss of a worker to show in the waits.
const SETTLING_REVIEWS: u32 = 15;
/// For about so many reviews after it, none joins. That doubles while the shortage keeps coming back.
const FIRST_PAUSE: u32 = 50;
const LONGEST_PAUSE: u32 = 200;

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
        let are_too_many = workers >= 2 && usage.running < WORTH_TWO + WORTH_ANOTHER * (workers - 2) as f32;
        let [is_short, is_starved] = WAITING.map(|it| are_too_many && usage.waiting >= it * workers as f32);
        static TRIAL: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("K").unwrap_or_default());
        let is_starved = match &**TRIAL {
            "late" => is_short && usage.waiting >= 0.3 * workers as f32 && usage.running < 1.05 + 0.75 * (workers - 2) as f32,
            "two" => is_starved && (workers > 2 || usage.running < 0.85 && usage.waiting >= 0.8),
            _ => is_starved,
        };
        if is_starved && since >= SETTLING_REVIEWS {
            let has_come_back = since < pause + LONGEST_PAUSE / 2;
            let pause = if has_come_back { LONGEST_PAUSE.min(2 * pause) } else { FIRST_PAUSE };
            // The jitter keeps a machine's nodes out of step.
            self.last = Some((rand::random_range(pause / 2..=pause * 3 / 2), 0));
            Verdict::Shrink
        } else if is_short || since < pause {
            Verdict::Stay
        } else {
            Verdict::MayGrow
        }
    }
}
