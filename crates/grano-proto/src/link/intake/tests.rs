//! One link's credit in steps of a millisecond, with a sender who always has more.

use std::collections::VecDeque;

use super::*;
use crate::ids::LinkKey;
use crate::slab::Id;

/// What the host can start in a millisecond.
const FITS: u64 = 100;

struct Path {
    intake: Intake,
    /// Credit comes back as messages after so many milliseconds, but the quickest echo takes only `round_trip`.
    limits: VecDeque<u64>,
    round_trip: Duration,
    queue: VecDeque<Place>,
    millis: u32,
}

impl Path {
    fn new(round_trip: u64, lag: u64) -> Path {
        let limits = VecDeque::from_iter((0..round_trip + lag).map(|_| FIRST_CREDIT.into()));
        let (intake, round_trip) = (Intake::new(&Hasher::default()), Duration::from_millis(round_trip));
        Path { intake, limits, round_trip, queue: VecDeque::new(), millis: 0 }
    }

    /// Returns the part of what fits that the host has started. Three tenants take turns, so that none looks slow.
    fn run(&mut self, millis: u32, host_works: bool) -> f32 {
        let session = SessionId { link: LinkKey::FIRST, row: Id { slot: 0, generation: 0 } };
        let (intake, mut started) = (&mut self.intake, 0);
        for _ in 0..millis {
            intake.note_echo(Duration::from_millis(self.limits.len() as u64));
            for _ in intake.arrived..self.limits.pop_front().unwrap() {
                self.queue.push_back(intake.enter(PeerId(intake.arrived as u32 % 3), session));
                intake.note_arrival();
            }
            for _ in 0..if host_works { FITS.min(self.queue.len() as u64) } else { 0 } {
                let number = intake.arrived - self.queue.len() as u64;
                intake.leave(PeerId(number as u32 % 3), self.queue.pop_front().unwrap());
                started += 1;
            }
            self.millis += 1;
            if self.millis.is_multiple_of(100) {
                intake.note_echo(self.round_trip);
                intake.note_queued(Queued { messages: 1, is_refusing: false });
                intake.review_path();
                intake.tick(&mut Vec::new());
                assert!(!intake.has_slow);
            }
            intake.news(FIRST_CREDIT, false, Passage::Alone);
            self.limits.push_back(intake.told.limit);
        }
        started as f32 / (FITS * u64::from(millis)) as f32
    }
}

#[test]
fn a_host_is_kept_busy_though_credit_takes_longer_than_the_round_trip() {
    for (round_trip, lag) in [(2, 1), (2, 15), (20, 15), (50, 15)] {
        let mut path = Path::new(round_trip, lag);
        path.run(5000, true);
        let busy = path.run(3000, true);
        assert!(busy > 0.9, "with {round_trip} and {lag} ms it was busy for {busy} of the time");
    }
}

#[test]
fn a_link_has_its_pace_back_soon_after_its_host_has_been_slow() {
    let mut path = Path::new(50, 0);
    path.run(5000, true);
    for _ in 0..30 {
        path.run(8, false);
        path.run(2, true);
    }
    let busy = path.run(500, true);
    assert!(busy > 0.8, "it was busy for {busy} of the time");
}
