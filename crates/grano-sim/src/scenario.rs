//! Random runs. Each seed draws its own world, mix of actions and kinds of fault.

use std::fmt;
use std::ops::Range;
use std::panic::UnwindSafe;
use std::time::Duration;

use fastrand::Rng;
use grano_vat::{Config, Quotas, as_worker};
use rayon::prelude::*;

use crate::actions::{Action, FAULTS, MTUS, PATH_CHANGES, Run, WORK};
use crate::summary::Summary;
use crate::{Carrier, Climate, Setup, Sharing, Weather, World, heist, meeting, polls, strain};

/// A seed that broke a promise.
#[derive(Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What went wrong, earliest first.
    pub violations: Vec<String>,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Failure { seed, violations } = self;
        write!(
            f,
            "seed {seed}: {}\n  replay: cargo run --release --example simulate -- --replay {seed}",
            violations[0]
        )
    }
}

/// Runs `run` on each seed, on every core, and stops at the lowest that fails.
pub fn search(
    seeds: Range<u64>,
    run: impl Fn(u64) -> Result<Summary, Failure> + Sync,
) -> Result<Summary, Failure> {
    let (mut total, mut start, threads) =
        (Summary::default(), seeds.start, rayon::current_num_threads() as u64);
    while start < seeds.end {
        // The first steps are short, since a missing rule fails most seeds, and each of those waits out every limit.
        let end = seeds.end.min(start + (start - seeds.start).clamp(threads, 16 * threads));
        let results: Vec<_> = (start..end).into_par_iter().map(&run).collect();
        total = results.into_iter().try_fold(total, |total, result| Ok(total + result?))?;
        start = end;
    }
    Ok(total)
}

/// Runs one seed to its end. A panic in a vat counts as a failure. Every fourth also has membranes and roles,
/// another fourth long polls, another a heist and a chain of facets, and the last drains and first meetings.
pub fn run_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    let summary = judge(seed, || {
        let mut run = Run::new(seed, trace);
        run.play();
        (run.world.finish(), run.world.summary())
    })?;
    Ok(match seed % 4 {
        0 => summary + run_sharing_seed(seed, trace)? + run_narrowing_seed(seed, trace)?,
        1 => summary + judge(seed, || polls::play(seed, trace))? + judge(seed, || strain::play(seed, trace))?,
        2 => summary + run_heist_seed(seed, trace)? + run_forwards_seed(seed, trace)?,
        _ => summary + run_holds_seed(seed, trace)? + judge(seed, || meeting::play(seed, trace))?,
    })
}

fn run_holds_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let mut run = Run::new(seed, trace);
        run.play_holds();
        (run.world.finish(), run.world.summary())
    })
}

/// Runs only a seed's run of membranes.
pub fn run_sharing_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let mut sharing = Sharing::on(Run::new(seed, trace));
        sharing.play();
        (sharing.finish(), sharing.summary())
    })
}

/// Runs a world of several workers, in which threads are held up and each finds the others' links busy.
pub fn run_busy_links_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let mut run = Run::with_workers(seed, 2 + (seed % 2) as usize, trace);
        run.world.interleave();
        run.world.clog_links();
        run.play();
        (run.world.finish(), run.world.summary())
    })
}

/// Runs only a seed's world in which threads are held up at random. Every fourth has membranes.
pub fn run_threads_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let mut run = Run::with_workers(seed, 1 + (seed / 8 % 3) as usize, trace);
        run.world.interleave();
        if seed.is_multiple_of(4) {
            let mut sharing = Sharing::on(run);
            sharing.play();
            return (sharing.finish(), sharing.summary());
        }
        if seed % 8 == 7 {
            run.play_holds()
        } else {
            run.play()
        }
        (run.world.finish(), run.world.summary())
    })
}

/// Runs only a seed's heist, in which a hostile holder tries to outlast its revocation.
pub fn run_heist_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || heist::play(seed, trace))
}

/// Runs only a seed's search for a narrowed reference that comes to allow more.
pub fn run_narrowing_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || crate::narrowing::play(seed, false, trace))
}

/// Runs the same search with holders who keep a visitor's gates, and try to pass for her.
pub fn run_visitor_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || crate::narrowing::play(seed, true, trace))
}

/// Runs only a seed's chain of facets.
pub fn run_forwards_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || crate::forwards::play(seed, trace))
}

/// Runs one world of many nodes with default settings: 20 s with no fault, and then 30 s with every kind.
/// An odd seed has datagrams.
pub fn run_large_seed(seed: u64, nodes: usize, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let (config, delay) = (Config::default(), Duration::from_millis(20));
        let carrier = match seed % 2 {
            0 => {
                Carrier::Batches(Weather { stalls: 0.002, drops: 0.01, reorders: 0.02, ..Weather::default() })
            }
            _ => Carrier::Datagrams(Climate { loss: 0.01, jitter: delay / 4, ..Climate::default() }),
        };
        let mut world = World::new(Setup {
            seed,
            configs: vec![config; nodes],
            peers: 2,
            workers: 1,
            delay,
            carrier,
            trace,
        });
        (world.grain, world.laziness) = (delay / 4, 0.2);
        let mut run = Run::on(world, Rng::with_seed(seed ^ 0x5eed));
        // Until the first fault, the shadow accepts no failure that the programs did not ask for.
        run.play_everywhere(20, &WORK);
        let work = WORK.map(|(weight, action)| (weight * 8, action));
        run.play_everywhere(30, &[&work[..], &FAULTS.map(|fault| (1, fault))].concat());
        (run.world.finish(), run.world.summary())
    })
}

/// `play` returns the promises that were broken, and how much it judged.
fn judge(seed: u64, play: impl FnOnce() -> (Vec<String>, Summary) + UnwindSafe) -> Result<Summary, Failure> {
    match std::panic::catch_unwind(play) {
        Ok((violations, summary)) if violations.is_empty() => Ok(summary),
        Ok((violations, _)) => Err(Failure { seed, violations }),
        Err(_) => Err(Failure { seed, violations: vec!["a panic".into()] }),
    }
}

/// A third of the worlds have datagrams.
fn draw_carrier(rng: &mut Rng) -> Carrier {
    if rng.u8(..3) == 0 {
        let loss = [0.0, 0.001, 0.01, 0.03, 0.1][rng.usize(..5)];
        let (burst, jitter) =
            ([0, 0, 2, 15][rng.usize(..4)], Duration::from_millis([0, 0, 2, 20][rng.usize(..4)]));
        return Carrier::Datagrams(Climate {
            loss,
            burst,
            jitter,
            strain: 0.25,
            duplicates: [0.0, 0.05][rng.usize(..2)],
        });
    }
    let mut chance = |low, high| [0.0, 0.0, low, high][rng.usize(..4)];
    Carrier::Batches(Weather {
        stalls: chance(0.0, 0.02),
        drops: chance(0.02, 0.2),
        reorders: chance(0.05, 0.4),
        duplicates: chance(0.0, 0.1),
        rewinds: chance(0.0, 0.2),
        fills: chance(0.1, 0.7),
    })
}

impl Run {
    fn new(seed: u64, trace: bool) -> Run {
        Run::with_workers(seed, 1, trace)
    }

    fn with_workers(seed: u64, workers: usize, trace: bool) -> Run {
        let mut rng = Rng::with_seed(seed ^ 0x5eed);
        let carrier = draw_carrier(&mut rng);
        let (defaults, tight) = (rng.u8(..40) == 0, rng.u8(..12) == 0);
        let configs: Vec<Config> = (0..rng.usize(3..=4))
            .map(|_| {
                let mut config = Config::default();
                if !defaults {
                    config.lease = Duration::from_millis(rng.u64(2000..3000));
                    config.cert_ttl = Duration::from_millis(rng.u64(2500..4000));
                }
                // Without a draw, so that a seed keeps the rest of its world.
                if seed.is_multiple_of(3) {
                    config.idle_link = Duration::from_millis(seed % 7 * 50);
                }
                if seed % 4 == 1 {
                    config.credit_pool = 1 << (seed / 4 % 4);
                }
                if tight {
                    let (count, bytes) = (rng.usize(3..30), rng.usize(200..200_000));
                    config.memory_budget >>= rng.u32(..16);
                    config.quotas = Quotas {
                        exports: 2 * count,
                        exports_per_session: count,
                        questions: count,
                        sessions: count,
                        certificates: count,
                        running_methods: count,
                        inbox_bytes: bytes,
                        waiting_bytes: 20 * bytes,
                        waiting_bytes_per_session: 10 * bytes,
                        queue_delay: Duration::from_millis(100),
                        ..Quotas::default()
                    };
                }
                config
            })
            .collect();
        let nodes = configs.len();
        let mut world = World::new(Setup {
            seed,
            configs,
            peers: rng.usize(1..=3),
            workers,
            carrier,
            trace,
            ..Setup::default()
        });
        for (from, to) in (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to))) {
            world.set_delay(from, to, Duration::from_micros(100 << rng.u32(..10)));
            if let Carrier::Datagrams(_) = carrier {
                world.set_mtu(from, to, MTUS[rng.usize(..MTUS.len())]);
                if rng.u8(..4) == 0 {
                    world.set_bottleneck(from, to, 50e6, Duration::from_millis(1 << rng.u32(..6)));
                }
            }
        }
        world.shared.shadow.lock().tight = tight;
        world.shared.shadow.lock().as_peers = rng.u8(..4) > 0;
        world.laziness = [0.0, 0.2, 0.6][rng.usize(..3)];
        if let Carrier::Datagrams(_) = carrier {
            // A busy node reads its socket no more often.
            world.grain = Duration::from_micros(300);
        }
        Run::on(world, rng)
    }

    fn act(&mut self, actions: &[(u32, Action)]) {
        let mut draw = self.rng.u32(..actions.iter().map(|(weight, _)| weight).sum::<u32>());
        let chosen =
            actions.iter().find(|(weight, _)| draw.checked_sub(*weight).map(|rest| draw = rest).is_none());
        let worker = self.world.any_worker();
        as_worker(worker, || chosen.expect("the draw is below the total").1(self));
    }

    /// Each node acts twice a second on average, in flurries, so that its actions race each other.
    fn play_everywhere(&mut self, seconds: usize, actions: &[(u32, Action)]) {
        const FLURRY: usize = 4;
        let flurries_per_second = self.world.machines.len().div_ceil(2);
        for _ in 0..seconds * flurries_per_second {
            self.focus = Some(self.node());
            (0..FLURRY).for_each(|_| self.act(actions));
            if self.rng.f64() * (flurries_per_second as f64) < 100.0 {
                self.world.advance(Duration::from_secs(1) / flurries_per_second.min(100) as u32);
            }
        }
    }

    fn play(&mut self) {
        // Leaving whole kinds of action out of a run makes the others meet more often.
        let mut actions = WORK.map(|(weight, action)| (weight * self.rng.u32(..4), action)).to_vec();
        actions.extend([WORK[0], WORK[2]]);
        if let Carrier::Datagrams(_) = self.world.setup.carrier {
            actions.extend(PATH_CHANGES.map(|(weight, action)| (weight * self.rng.u32(..3), action)));
        }
        if self.rng.u8(..4) > 0 {
            actions.extend(FAULTS.map(|fault| (self.rng.u32(..5).saturating_sub(2), fault)));
            if self.world.interleaves {
                actions.push((self.rng.u32(..4), Run::stall_thread));
            }
        }
        for _ in 0..self.rng.usize(50..400) {
            self.act(&actions);
            let span = match self.rng.u8(..100) {
                0..50 => continue,
                50..90 => Duration::from_micros(self.rng.u64(..10_000)),
                90..99 => Duration::from_millis(self.rng.u64(..200)),
                _ => self.lease.mul_f64(self.rng.f64()),
            };
            self.world.advance(span);
        }
    }
}
