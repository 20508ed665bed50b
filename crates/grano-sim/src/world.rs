//! Machines, a network and time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::{Config, ErrorKind, Gate, Peer, Stats, TICK, Tenure, WorkerId, as_worker};

use crate::machine::{Machine, TrueClock, key};
use crate::network::{Carrier, Network, Paths, Weather};
use crate::shadow::{Meaning, Shadow, Tenant};
use crate::thing::{Shared, Thing};

/// The shape of a world.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Seeds clocks, identifiers and the network.
    pub seed: u64,
    /// Each node's settings.
    pub configs: Vec<Config>,
    /// Peers on each node.
    pub peers: usize,
    /// Workers on each node.
    pub workers: usize,
    /// One-way delay between any two nodes, until changed.
    pub delay: Duration,
    /// The kind of network.
    pub carrier: Carrier,
    /// Prints every event.
    pub trace: bool,
}

impl Default for Setup {
    /// Four nodes with default settings and two peers each, 5 ms apart.
    fn default() -> Setup {
        Setup {
            seed: 0,
            configs: vec![Config::default(); 4],
            peers: 2,
            workers: 1,
            delay: Duration::from_millis(5),
            carrier: Carrier::Batches(Weather::default()),
            trace: false,
        }
    }
}

/// A simulated federation. Nothing moves except in [`World::advance`].
pub struct World {
    pub(crate) setup: Setup,
    pub(crate) clock: TrueClock,
    pub(crate) machines: Vec<Machine>,
    pub(crate) network: Box<dyn Network>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) rng: fastrand::Rng,
    /// Each peer's current root object.
    pub(crate) roots: Vec<Vec<usize>>,
    pub(crate) gates: Vec<Arc<Gate>>,
    pub(crate) tenures: Vec<Arc<Tenure>>,
    /// The chance that a node stops between reading a packet and running what it holds.
    pub(crate) laziness: f64,
    /// The least that time moves. Every step visits every node, so a large world needs coarse ones.
    pub(crate) grain: Duration,
    /// See [`World::interleave`].
    pub(crate) interleaves: bool,
    /// See [`World::clog_links`].
    pub(crate) clogs_links: bool,
}

impl World {
    /// Starts every node. No link exists yet.
    pub fn new(setup: Setup) -> World {
        let (nodes, clock, mut rng) =
            (setup.configs.len(), TrueClock::default(), fastrand::Rng::with_seed(setup.seed));
        let shadow = Shadow {
            clock: clock.clone(),
            faults: vec![0; nodes],
            as_peers: true,
            in_hand: vec![Default::default(); nodes],
            trace: setup.trace,
            ..Shadow::default()
        };
        let mut world = World {
            machines: (0..nodes)
                .map(|n| Machine::start(n, setup.configs[n].clone(), setup.workers, &clock, &mut rng))
                .collect(),
            network: setup.carrier.build(nodes, Paths::new(setup.delay), rng.fork(), setup.trace),
            shared: Arc::new(Shared { shadow: shadow.into(), ..Shared::default() }),
            roots: vec![vec![0; setup.peers]; nodes],
            gates: Vec::new(),
            tenures: (0..nodes).map(|_| Tenure::new()).collect(),
            laziness: 0.0,
            grain: Duration::ZERO,
            interleaves: false,
            clogs_links: false,
            setup,
            clock,
            rng,
        };
        world.shared.shadow.lock().log(format_args!("the network is {:?}", world.setup.carrier));
        (0..nodes).for_each(|node| world.add_peers(node));
        world
    }

    /// Adds whichever of a node's peers are missing.
    pub fn add_peers(&mut self, node: usize) {
        // A removal ends only when the peer's last turns have started.
        self.release_threads(node);
        let machine = &mut self.machines[node];
        machine.peers.resize(self.setup.peers, None);
        for (index, place) in machine.peers.iter_mut().enumerate().filter(|(_, peer)| peer.is_none()) {
            let peer = place.insert(machine.vat.add_peer(key(node, Some(index))));
            let (object, root) = Thing::host(peer, Tenant(node, index), true, true, &self.shared);
            peer.set_root(root);
            // A root reference names the peer, whichever of its lives answers.
            let mut shadow = self.shared.shadow.lock();
            let old = std::mem::replace(&mut self.roots[node][index], object);
            if shadow.objects[old].host == Tenant(node, index) {
                for handle in &mut shadow.handles {
                    if let Meaning::Object(named, _) = &mut handle.passed.meaning
                        && *named == old
                    {
                        *named = object;
                    }
                }
            }
        }
    }

    /// The true time since the start.
    pub fn now(&self) -> Duration {
        self.clock.now()
    }

    /// A peer, if it exists and its node is running.
    pub fn peer(&self, tenant: Tenant) -> Option<Arc<Peer>> {
        self.machines[tenant.0].peers[tenant.1]
            .clone()
            .filter(|_| self.machines[tenant.0].is_running(self.now()))
    }

    /// A node's tables and totals.
    pub fn stats(&self, node: usize) -> Stats {
        self.machines[node].vat.stats()
    }

    /// Lets `span` pass.
    pub fn advance(&mut self, span: Duration) {
        let end = self.now() + span;
        loop {
            (0..self.machines.len()).for_each(|node| as_worker(WorkerId(0), || self.step(node)));
            let wakes = self.machines.iter().enumerate().filter(|(_, machine)| machine.alive).map(
                |(node, machine)| {
                    let busy = machine.env.woken.load(Relaxed)
                        || self.has_jobs(node)
                        || self.network.has_output(node);
                    let soon = self.now() + Duration::from_micros(200);
                    let held_up = machine.held_up.next_wake().map_or(Duration::MAX, |wake| wake.max(soon));
                    machine.paused_until.max(if busy { soon } else { machine.next_tick.min(held_up) })
                },
            );
            let next = wakes
                .chain(self.network.next_event(&self.machines))
                .min()
                .unwrap_or(end)
                .max(self.now() + self.grain);
            self.clock.set(next.clamp(self.now(), end));
            if next >= end {
                return;
            }
        }
    }

    fn step(&mut self, node: usize) {
        let now = self.now();
        if !self.machines[node].is_running(now) {
            return;
        }
        if self.interleaves {
            self.step_threads(node);
        }
        // After a pause, what was already queued may run before anything notices the time.
        let mut active = self.run_until_idle(node) > 0;
        active |= self.receive(node);
        if self.interleaves && active {
            self.step_threads(node);
        }
        let machine = &mut self.machines[node];
        let is_tick = now >= machine.next_tick;
        if is_tick {
            machine.next_tick = now + TICK;
            machine.vat.tick();
            // The check's own ticks could hide what it does not compare, so some machines go without.
            if machine.env.offset.is_multiple_of(2) {
                let late = machine.vat.links().oversleepers();
                assert!(late.is_empty(), "node {node} has forgotten a deadline of its link with {late:?}");
            }
            self.network.maintain(node, &self.machines, now);
        }
        let machine = &self.machines[node];
        if machine.env.woken.swap(false, Relaxed) || active || is_tick {
            match self.rng.f64() < self.laziness {
                true => {
                    let jobs = self.rng.usize(..3);
                    self.run(node, jobs)
                }
                false => self.run_until_idle(node),
            };
            machine.env.woken.store(false, Relaxed);
            if self.interleaves {
                self.step_threads(node);
            }
            self.network.flush(node, &self.machines, now);
            self.observe(node);
            self.go_on_leaving(node);
        } else if self.network.has_output(node) {
            self.network.flush(node, &self.machines, now);
        }
    }

    /// Returns whether the node now has anything to do.
    pub(crate) fn receive(&mut self, node: usize) -> bool {
        as_worker(self.machines[node].reader, || self.network.receive(node, &self.machines, self.clock.now()))
    }

    /// Looks at a node's references as their holders could.
    pub(crate) fn observe(&self, node: usize) {
        let mut shadow = self.shared.shadow.lock();
        let hands = self.shared.hands.lock();
        for id in &shadow.in_hand[node].clone() {
            let cap = &hands.handles[id];
            shadow.on_identity(*id, cap.identity());
            let handle = &mut shadow.handles[id.0];
            if !handle.failed {
                handle.settled = !cap.is_pending();
                if let Some(error) = cap.failure() {
                    shadow.log(format_args!("{id:?} is seen broken: {error}"));
                    shadow.on_failure(*id, &error);
                    let handle = &mut shadow.handles[id.0];
                    // Giving up on a promise does not stop what was already piped on it.
                    (handle.failed, handle.broken) =
                        (true, handle.broken || error.kind() != ErrorKind::TimedOut);
                }
            }
        }
    }

    pub(crate) fn empty_hands(&mut self, whose: impl Fn(Tenant) -> bool) {
        let (mut shadow, mut hands) = (self.shared.shadow.lock(), self.shared.hands.lock());
        let handles: Vec<_> =
            hands.handles.extract_if(.., |id, _| whose(shadow.handles[id.0].holder)).collect();
        handles.iter().for_each(|(id, _)| shadow.let_go(*id));
        let watches: Vec<_> = hands.watches.extract_if(.., |id, _| !shadow.handles[id.0].held).collect();
        let unanswered: Vec<_> = hands.unanswered.extract_if(.., |_, (host, _)| whose(*host)).collect();
        let controls: Vec<_> = hands.controls.extract_if(.., |_, (caller, _)| whose(*caller)).collect();
        let promises: Vec<_> = hands.promises.extract_if(.., |_, (maker, ..)| whose(*maker)).collect();
        drop((shadow, hands));
        drop((handles, watches, unanswered, controls, promises));
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.shared.shadow.lock().trace = false;
        if !std::thread::panicking() {
            (0..self.machines.len()).for_each(|node| self.kill(node));
            self.wake_methods();
            self.machines.iter().for_each(|machine| machine.vat.halt());
        }
    }
}
