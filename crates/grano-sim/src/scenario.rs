//! Random runs. Each seed draws its own world, mix of actions and kinds of fault.

use std::fmt;
use std::ops::Range;
use std::panic::UnwindSafe;
use std::time::Duration;

use fastrand::Rng;
use grano_core::{Config, Quotas, probe};
use rayon::prelude::*;

use crate::mallory::Mallory;
use crate::shadow::{GateId, HandleId, Meaning, MessageId, Tenant};
use crate::{Fraud, Note, Op, Setup, World};

type Action = fn(&mut Run) -> Option<()>;

const WORK: [(u32, Action); 11] = [
    (8, Run::open),
    (2, Run::host),
    (40, Run::message),
    (4, Run::burst),
    (10, Run::release),
    (8, Run::answer),
    (4, Run::gates),
    (3, Run::forge),
    (6, Run::certificates),
    (3, Run::attack),
    (1, Run::reset),
];

const FAULTS: [Action; 6] =
    [Run::cut, Run::pause, Run::kill, Run::remove_peer, Run::throttle, Run::impersonate];

struct Run {
    world: World,
    rng: Rng,
    lease: Duration,
    notes: Vec<Note>,
    /// The identifiers of dropped handles.
    seen_ids: Vec<(HandleId, u64)>,
    mallory: Option<(usize, Mallory)>,
    /// In a large world, the node whose handles and connections the next action picks from.
    focus: Option<usize>,
}

/// How much a run judged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Messages delivered.
    pub deliveries: u64,
    /// Calls that failed.
    pub errors: u64,
    /// Objects freed.
    pub frees: u64,
    /// Equal for equal runs.
    pub fingerprint: u64,
}

impl std::ops::Add for Summary {
    type Output = Summary;
    fn add(self, other: Summary) -> Summary {
        Summary {
            deliveries: self.deliveries + other.deliveries,
            errors: self.errors + other.errors,
            frees: self.frees + other.frees,
            fingerprint: self.fingerprint ^ other.fingerprint,
        }
    }
}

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
    let mut total = Summary::default();
    let step = 16 * rayon::current_num_threads();
    for start in seeds.clone().step_by(step) {
        let results: Vec<_> = (start..seeds.end.min(start + step as u64)).into_par_iter().map(&run).collect();
        total = results.into_iter().try_fold(total, |total, result| Ok(total + result?))?;
    }
    Ok(total)
}

/// Runs one seed to its end. A panic in the core counts as a failure.
pub fn run_seed(seed: u64, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let mut run = Run::new(seed, trace);
        run.play();
        run
    })
}

/// Runs one world of many nodes with default settings: 20 s with no fault, and then 30 s with every kind.
pub fn run_large_seed(seed: u64, nodes: usize, trace: bool) -> Result<Summary, Failure> {
    judge(seed, || {
        let (config, delay) = (Config::default(), Duration::from_millis(20));
        let mut world = World::new(Setup { seed, configs: vec![config; nodes], peers: 2, delay, trace });
        (world.grain, world.laziness, world.network.loss) = (delay / 4, 0.2, 0.01);
        let mut run = Run::on(world, Rng::with_seed(seed ^ 0x5eed));
        // Until the first fault, the shadow accepts no failure that the programs did not ask for.
        run.play_everywhere(20, &WORK);
        let work = WORK.map(|(weight, action)| (weight * 8, action));
        run.play_everywhere(30, &[&work[..], &FAULTS.map(|fault| (1, fault))].concat());
        run
    })
}

fn judge(seed: u64, play: impl FnOnce() -> Run + UnwindSafe) -> Result<Summary, Failure> {
    let outcome = std::panic::catch_unwind(|| {
        let mut run = play();
        let violations = run.world.finish();
        let shadow = run.world.shared.shadow.lock();
        let summary = Summary {
            deliveries: shadow.messages.iter().filter(|message| message.delivered).count() as u64,
            errors: shadow.messages.iter().filter(|message| matches!(message.outcome, Some(Err(_)))).count()
                as u64,
            frees: shadow.objects.iter().filter(|object| object.freed).count() as u64,
            fingerprint: shadow.fingerprint,
        };
        (summary, violations)
    });
    match outcome {
        Ok((summary, violations)) if violations.is_empty() => Ok(summary),
        Ok((_, violations)) => Err(Failure { seed, violations }),
        Err(_) => Err(Failure { seed, violations: vec!["a panic".into()] }),
    }
}

impl Run {
    fn new(seed: u64, trace: bool) -> Run {
        let mut rng = Rng::with_seed(seed ^ 0x5eed);
        let (defaults, tight) = (rng.u8(..40) == 0, rng.u8(..12) == 0);
        let configs: Vec<Config> = (0..rng.usize(3..=4))
            .map(|_| {
                let mut config = Config::default();
                if !defaults {
                    config.lease = Duration::from_millis(rng.u64(2000..3000));
                    config.cert_ttl = Duration::from_millis(rng.u64(2500..4000));
                }
                if tight {
                    let (count, bytes) = (rng.usize(3..30), rng.usize(200..200_000));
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
                    };
                }
                config
            })
            .collect();
        let nodes = configs.len();
        let mut world =
            World::new(Setup { seed, configs, peers: rng.usize(1..=3), trace, ..Setup::default() });
        for (from, to) in (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to))) {
            world.set_delay(from, to, Duration::from_micros(100 << rng.u32(..10)));
        }
        world.shared.shadow.lock().tight = tight;
        world.laziness = [0.0, 0.2, 0.6][rng.usize(..3)];
        world.network.loss = [0.0, 0.0, 0.02][rng.usize(..3)];
        world.network.repeats = [0.0, 0.0, 0.2][rng.usize(..3)];
        Run::on(world, rng)
    }

    fn on(world: World, rng: Rng) -> Run {
        let lease = world.setup.configs[0].lease;
        Run { world, rng, lease, notes: Vec::new(), seen_ids: Vec::new(), mallory: None, focus: None }
    }

    fn act(&mut self, actions: &[(u32, Action)]) {
        let mut draw = self.rng.u32(..actions.iter().map(|(weight, _)| weight).sum::<u32>());
        let chosen =
            actions.iter().find(|(weight, _)| draw.checked_sub(*weight).map(|rest| draw = rest).is_none());
        chosen.expect("the draw is below the total").1(self);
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
        if self.rng.u8(..4) > 0 {
            actions.extend(FAULTS.map(|fault| (self.rng.u32(..5).saturating_sub(2), fault)));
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

    fn node(&mut self) -> usize {
        self.rng.usize(..self.world.machines.len())
    }

    fn two_nodes(&mut self) -> Option<(usize, usize)> {
        match self.focus {
            Some(node) => Some((node, self.rng.choice(self.world.network.neighbours(node))?)),
            None => Some((self.node(), self.node())).filter(|(one, other)| one != other),
        }
    }

    fn tenant(&mut self) -> Option<Tenant> {
        Some(Tenant(self.node(), self.rng.usize(..self.world.setup.peers)))
            .filter(|t| self.world.peer(*t).is_some())
    }

    /// Prefers new handles, which are the ones still in races.
    fn handle(&mut self, holder: Option<Tenant>) -> Option<HandleId> {
        let node = holder.map(|holder| holder.0).or(self.focus);
        let mut handles = node.map_or_else(|| self.world.handles(), |node| self.world.handles_on(node));
        handles.retain(|handle| {
            let held_by = self.world.holder(*handle);
            holder.is_none_or(|holder| holder == held_by) && self.world.peer(held_by).is_some()
        });
        let window = if self.rng.bool() { 4 } else { usize::MAX };
        self.rng.choice(handles.into_iter().rev().take(window))
    }

    fn outage(&mut self) -> Duration {
        self.lease.mul_f64(self.rng.f64() * 2.5)
    }

    fn open(&mut self) -> Option<()> {
        let (holder, host) = (self.tenant()?, Tenant(self.node(), self.rng.usize(..self.world.setup.peers)));
        self.world.open(holder, host);
        Some(())
    }

    fn host(&mut self) -> Option<()> {
        self.tenant().map(|tenant| _ = self.world.host(tenant))
    }

    fn message(&mut self) -> Option<()> {
        let on = self.handle(None)?;
        let holder = Some(self.world.holder(on));
        let with: Vec<_> = (0..self.rng.usize(..3)).filter_map(|_| self.handle(holder)).collect();
        let op = Op::ALL[self.rng.usize(..Op::ALL.len() + 3).saturating_sub(3)];
        match self.rng.u8(..4) {
            0 => _ = self.world.send(on, op, &with, 0),
            1 | 2 if op.returns_reference() => _ = self.world.pipeline(on, op, &with),
            _ => _ = self.world.call(on, op, &with),
        }
        // Giving away races the release against the certificate.
        with.last().filter(|_| self.rng.u8(..3) == 0).map(|given| self.world.release(*given))
    }

    /// Enough to use up a session's credit, or to need chunks.
    fn burst(&mut self) -> Option<()> {
        let on = self.handle(None)?;
        let (count, padding) =
            [(1, 40_000), (2, 70_000), (6, 0), (6, 0), (1, 1_100_000)][self.rng.usize(..5)];
        for _ in 0..count {
            match self.rng.u8(..4) {
                0 => self.world.call_padded(on, Op::Echo, &[], padding.min(100_000)),
                _ => self.world.send(on, Op::Create, &[], padding),
            };
        }
        Some(())
    }

    fn release(&mut self) -> Option<()> {
        let handle = self.handle(None)?;
        self.seen_ids.extend(probe::export_id(&self.world.cap(handle)).map(|id| (handle, id)));
        self.world.release(handle);
        Some(())
    }

    fn answer(&mut self) -> Option<()> {
        self.world.wake_methods();
        let unanswered: Vec<(MessageId, Tenant)> =
            self.world.shared.hands.lock().unanswered.iter().map(|(id, (host, _))| (*id, *host)).collect();
        let (message, host) = self.rng.choice(unanswered)?;
        // A promise that waited on a younger one could close a cycle across peers, which never settles.
        let with = self.handle(Some(host)).filter(|handle| {
            match self.world.shared.shadow.lock().handles[handle.0].meaning {
                Meaning::ResultOf(other) => other < message,
                _ => true,
            }
        });
        self.world.answer(message, with);
        Some(())
    }

    fn gates(&mut self) -> Option<()> {
        match self.rng.u8(..5) {
            0 => self.rng.choice(0..self.world.gates.len()).map(|gate| self.world.revoke(GateId(gate))),
            1 => {
                let (node, span) = (self.node(), self.outage());
                self.world.extend_tenure(node, span);
                Some(())
            }
            kind => {
                let tenant = self.tenant()?;
                let handle =
                    self.handle(Some(tenant)).filter(|handle| self.world.cap(*handle).local_peer().is_some());
                let handle = handle.unwrap_or_else(|| self.world.host(tenant));
                self.world.gate(handle, kind == 2 && self.rng.bool()).map(drop)
            }
        }
    }

    /// Calls an identifier that belongs to another session on the same link, or that was released long ago.
    fn forge(&mut self) -> Option<()> {
        let sibling = self.handle(None)?;
        let (holder, cap) = (self.world.holder(sibling), self.world.cap(sibling));
        probe::export_id(&cap)?;
        let is_alike = |run: &Run, other: HandleId| {
            let shadow = run.world.shared.shadow.lock();
            let host = |handle: HandleId| {
                shadow.resolve(&shadow.handles[handle.0].meaning).map(|(o, _)| shadow.objects[o].host)
            };
            host(other) == host(sibling) && shadow.handles[other.0].holder.0 == holder.0
        };
        let undisturbed = !self.world.shared.shadow.lock().disturbed.contains(&true);
        let id = if self.rng.bool() {
            // Its object is gone, so the host has surely processed the release.
            let gone = self
                .seen_ids
                .iter()
                .filter(|(other, _)| is_alike(self, *other) && self.world.is_freed(*other));
            gone.map(|(_, id)| *id).next_back()
        } else {
            let others = self.world.handles_on(holder.0).into_iter().filter(|other| is_alike(self, *other));
            let others =
                others.filter(|other| self.world.holder(*other) != holder).map(|other| self.world.cap(other));
            others
                .filter(|other| !probe::same_session(other, &cap))
                .find_map(|other| probe::export_id(&other))
        };
        // A new link numbers its exports afresh, so an old identifier may be a real one again.
        let forged = self.world.forge(sibling, id.filter(|_| undisturbed)?);
        self.world.call(forged, Op::Echo, &[]);
        self.world.release(forged);
        Some(())
    }

    fn certificates(&mut self) -> Option<()> {
        if self.rng.u8(..3) == 0 {
            let (handle, recipient) = (self.handle(None)?, self.tenant()?);
            self.notes.extend(self.world.certify(handle, recipient));
            return self.rng.bool().then(|| self.world.release(handle));
        }
        let index = self.rng.choice(0..self.notes.len())?;
        let fraud = match self.rng.u8(..6) {
            0 => Some(Fraud::Steal(self.tenant()?)),
            // The gifter's own node needs no signature, so altering one there is no fraud.
            1 if !self.notes[index].stays_on_node() => Some(Fraud::Alter),
            _ => None,
        };
        let handle = self.world.redeem(&mut self.notes[index], fraud)?;
        self.world.call(handle, Op::Echo, &[]);
        Some(())
    }

    fn attack(&mut self) -> Option<()> {
        if self.mallory.as_ref().is_none_or(|(_, mallory)| mallory.is_cut_off()) {
            let node = self.tenant()?.0;
            self.mallory =
                Mallory::connect(&self.world.machines[node].core, &mut self.rng).map(|m| (node, m));
        }
        let (node, mallory) = self.mallory.as_mut()?;
        self.world.machines[*node].is_running(self.world.now()).then(|| mallory.attack(&mut self.rng))
    }

    fn reset(&mut self) -> Option<()> {
        self.two_nodes().map(|(one, other)| self.world.reset(one, other))
    }

    fn cut(&mut self) -> Option<()> {
        let ((from, to), span) = (self.two_nodes()?, self.outage());
        self.world.cut(from, to, span);
        self.rng.bool().then(|| self.world.cut(to, from, span))
    }

    fn pause(&mut self) -> Option<()> {
        let (node, span) = (self.node(), self.outage());
        self.world.pause(node, span);
        Some(())
    }

    fn kill(&mut self) -> Option<()> {
        let node = self.node();
        if self.world.machines[node].alive && self.rng.bool() {
            self.world.kill(node)
        } else {
            self.world.restart(node)
        }
        Some(())
    }

    fn remove_peer(&mut self) -> Option<()> {
        let tenant = self.tenant()?;
        self.world.remove_peer(tenant);
        (self.rng.u8(..4) > 0).then(|| self.world.add_peers(tenant.0))
    }

    fn throttle(&mut self) -> Option<()> {
        let (tenant, rate) = (self.tenant()?, [None, None, Some(0.0), Some(3.0)][self.rng.usize(..4)]);
        self.world.throttle(tenant, rate);
        Some(())
    }

    fn impersonate(&mut self) -> Option<()> {
        self.two_nodes().map(|(from, to)| self.world.impersonate(from, to))
    }
}
