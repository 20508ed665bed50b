//! How many jobs a worker runs before it sends their output and reads its sockets again.
//!
//! Sending early lets the other end work at the same time, and sending late makes fewer packets. So a few requests in
//! flight go round in short slices, and many in a few large parts. See `journal/slices.md`.

use std::time::Duration;

use grano_vat::Vat;

pub(crate) const SHORTEST_SLICE: Duration = Duration::from_micros(30);
/// A slice may overrun until it has had this many jobs, so that their output shares packets and ledger entries.
const FEW_JOBS: usize = 64;
/// The shortest does so only if it has had fewer than this. Slower ones, such as saves, gain more from company.
const QUICK_JOBS: usize = 20;
/// Any may overrun for one of this many parts of the jobs that wait. The other end has enough to do with that.
const PARTS: usize = 3;

/// Runs jobs until none is left or `slice` has passed. Returns how many, and whether some are left.
pub(crate) fn run_jobs(vat: &Vat, slice: Duration) -> (usize, bool) {
    let (end, part) = (vat.now() + slice, vat.waiting_jobs() / PARTS);
    let mut jobs = if slice > SHORTEST_SLICE { 0 } else { vat.run_until(end, part) };
    if slice > SHORTEST_SLICE || jobs < QUICK_JOBS && vat.now() >= end {
        jobs += vat.run_until(end, part.max(FEW_JOBS));
    }
    (jobs, jobs > 0 && vat.now() >= end && vat.has_jobs())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Instant;

    use grano_vat::{Config, Env, SecretKey, Time};

    use super::*;

    #[derive(Default)]
    struct Clock(AtomicU64);

    impl Env for Clock {
        fn now(&self) -> Time {
            Time(self.0.load(Relaxed))
        }

        fn instant(&self) -> Instant {
            Instant::now()
        }

        fn random(&self) -> u64 {
            rand::random()
        }

        fn wake(&self) {}
    }

    /// The jobs of the shortest slice, when each of so many peers has so many waiting that take so long.
    fn first_slice(peers: u8, each: usize, micros: u64) -> usize {
        let clock = Arc::<Clock>::default();
        let vat = Vat::new(Config::default(), SecretKey::from_seed([0; 32]), Vec::new(), clock.clone());
        for peer in (1..=peers).map(|seed| vat.add_peer(SecretKey::from_seed([seed; 32]))) {
            for clock in std::iter::repeat_n(clock.clone(), each) {
                peer.spawn(async move { clock.0.fetch_add(1000 * micros, Relaxed) }).detach();
            }
        }
        let (jobs, _) = run_jobs(&vat, SHORTEST_SLICE);
        vat.halt();
        jobs
    }

    #[test]
    fn a_few_requests_leave_in_short_slices_and_many_in_thirds() {
        assert_eq!(first_slice(1, 64, 1), 30);
        assert_eq!(first_slice(1, 600, 1), 200);
        assert_eq!(first_slice(240, 1, 1), 80);
    }

    #[test]
    fn no_backlog_keeps_a_worker_from_its_sockets_for_long() {
        assert_eq!(first_slice(1, 10_000, 1), 280);
        assert_eq!(first_slice(1, 10_000, 10), 28);
    }
}
