//! Machines, a network and time, with the faults that can strike them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_core::{Cap, Config, Gate, Peer, Stats, TICK, Tenure, Time};

use crate::machine::{Machine, TrueClock, key};
use crate::network::Network;
use crate::shadow::{HandleId, Meaning, Shadow, Tenant};
use crate::thing::{Op, Shared, Thing};

/// The shape of a world.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Seeds clocks, identifiers and the network.
    pub seed: u64,
    /// Each node's settings.
    pub configs: Vec<Config>,
    /// Peers on each node.
    pub peers: usize,
    /// One-way delay between any two nodes, until changed.
    pub delay: Duration,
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
            delay: Duration::from_millis(5),
            trace: false,
        }
    }
}

/// A simulated federation. Nothing moves except in [`World::advance`].
pub struct World {
    pub(crate) setup: Setup,
    pub(crate) clock: TrueClock,
    pub(crate) machines: Vec<Machine>,
    pub(crate) network: Network,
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
}

impl World {
    /// Starts every node. No link exists yet.
    pub fn new(setup: Setup) -> World {
        let (nodes, clock, mut rng) =
            (setup.configs.len(), TrueClock::default(), fastrand::Rng::with_seed(setup.seed));
        let shadow = Shadow {
            clock: clock.clone(),
            disturbed: vec![false; nodes],
            in_hand: vec![Default::default(); nodes],
            trace: setup.trace,
            ..Shadow::default()
        };
        let mut world = World {
            machines: (0..nodes)
                .map(|n| Machine::start(n, setup.configs[n].clone(), &clock, &mut rng))
                .collect(),
            network: Network::new(nodes, setup.delay, rng.fork()),
            shared: Arc::new(Shared { shadow: shadow.into(), hands: Default::default() }),
            roots: vec![vec![0; setup.peers]; nodes],
            gates: Vec::new(),
            tenures: (0..nodes).map(|_| Tenure::new()).collect(),
            laziness: 0.0,
            grain: Duration::ZERO,
            setup,
            clock,
            rng,
        };
        (0..nodes).for_each(|node| world.add_peers(node));
        world
    }

    /// Adds whichever of a node's peers are missing.
    pub fn add_peers(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        machine.peers.resize(self.setup.peers, None);
        for (index, place) in machine.peers.iter_mut().enumerate().filter(|(_, peer)| peer.is_none()) {
            let peer = place.insert(machine.core.add_peer(key(node, Some(index))));
            let (object, root) = Thing::host(peer, Tenant(node, index), true, true, &self.shared);
            peer.set_root(root);
            // A root reference names the peer, whichever of its lives answers.
            let mut shadow = self.shared.shadow.lock();
            let old = std::mem::replace(&mut self.roots[node][index], object);
            if shadow.objects[old].host == Tenant(node, index) {
                for handle in &mut shadow.handles {
                    if let Meaning::Object(named, _) = &mut handle.meaning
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
        self.machines[node].core.stats()
    }

    /// Lets `span` pass.
    pub fn advance(&mut self, span: Duration) {
        let end = self.now() + span;
        loop {
            (0..self.machines.len()).for_each(|node| self.step(node));
            let wakes = self.machines.iter().filter(|machine| machine.alive).map(|machine| {
                let busy = machine.env.woken.load(Relaxed) || machine.core.queued_jobs() > 0;
                let soon = self.now() + Duration::from_micros(200);
                machine.paused_until.max(if busy { soon } else { machine.next_tick })
            });
            let next = wakes
                .chain(self.network.next_arrival(&self.machines))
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
        // After a pause, what was already queued may run before anything notices the time.
        let mut active = self.machines[node].core.run(usize::MAX) > 0;
        active |= self.network.receive(node, &self.machines, now);
        let machine = &mut self.machines[node];
        if now >= machine.next_tick {
            machine.next_tick = now + TICK;
            machine.core.tick();
            self.network.maintain(node, &self.machines, now);
        }
        let machine = &self.machines[node];
        if machine.env.woken.swap(false, Relaxed) || active {
            machine.core.run(if self.rng.f64() < self.laziness { self.rng.usize(..3) } else { usize::MAX });
            machine.env.woken.store(false, Relaxed);
            self.network.flush(node, &self.machines, now);
            self.observe(node);
        }
    }

    /// Looks at a node's references as their holders could.
    fn observe(&self, node: usize) {
        let mut shadow = self.shared.shadow.lock();
        let hands = self.shared.hands.lock();
        for id in &shadow.in_hand[node].clone() {
            let (handle, cap) = (&mut shadow.handles[id.0], &hands.handles[id]);
            if !handle.broken {
                handle.settled = !cap.is_pending();
                if let Some(error) = cap.failure() {
                    shadow.log(format_args!("{id:?} is seen broken: {error}"));
                    shadow.on_failure(*id, &error);
                    shadow.handles[id.0].broken = true;
                }
            }
        }
    }

    fn disturb(&mut self, nodes: &[usize], fault: std::fmt::Arguments<'_>) {
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("FAULT {fault} on {nodes:?}"));
        nodes.iter().for_each(|node| shadow.disturbed[*node] = true);
    }

    /// Sets the delay from one node to another.
    pub fn set_delay(&mut self, from: usize, to: usize, delay: Duration) {
        self.network.path_mut(from, to).delay = delay;
    }

    /// Holds back everything from one node to another for `span`.
    pub fn cut(&mut self, from: usize, to: usize, span: Duration) {
        self.disturb(&[from, to], format_args!("cut for {span:?}"));
        self.network.path_mut(from, to).cut_until = self.now() + span;
    }

    /// Loses the connections between two nodes. That alone must break nothing.
    pub fn reset(&mut self, one: usize, other: usize) {
        self.shared.shadow.lock().log(format_args!("connections between {one} and {other} are lost"));
        self.network.reset(one, Some(other));
    }

    /// Swaps the next batch from one node to another for one that a copy of the sender might have sealed.
    pub fn impersonate(&mut self, from: usize, to: usize) {
        self.disturb(&[from, to], format_args!("a copy speaks"));
        self.network.path_mut(from, to).impersonate = true;
    }

    /// Stops a node for `span`, just after it has read what was waiting.
    pub fn pause(&mut self, node: usize, span: Duration) {
        self.disturb(&[node], format_args!("pause for {span:?}"));
        if self.machines[node].is_running(self.now()) {
            self.network.receive(node, &self.machines, self.clock.now());
            self.observe(node);
        }
        self.machines[node].paused_until = self.now() + span;
    }

    /// Limits a peer's deliveries, so that messages stay in its inbox.
    pub fn throttle(&mut self, tenant: Tenant, per_second: Option<f64>) {
        self.disturb(&[tenant.0], format_args!("throttle {tenant:?} to {per_second:?}"));
        self.peer(tenant).inspect(|peer| peer.throttle(per_second));
    }

    /// Removes a peer, which breaks its sessions and no link.
    pub fn remove_peer(&mut self, tenant: Tenant) {
        let Some(peer) = self.peer(tenant) else { return };
        self.disturb(&[tenant.0], format_args!("remove {tenant:?}"));
        self.machines[tenant.0].peers[tenant.1] = None;
        self.machines[tenant.0].core.remove_peer(&peer);
        self.observe(tenant.0);
        self.empty_hands(|holder| holder == tenant);
    }

    /// Kills a node's process.
    pub fn kill(&mut self, node: usize) {
        self.disturb(&[node], format_args!("kill"));
        self.machines[node].alive = false;
        self.network.reset(node, None);
        let mut shadow = self.shared.shadow.lock();
        shadow
            .objects
            .iter_mut()
            .filter(|object| object.host.0 == node)
            .for_each(|object| object.accountable = false);
        // Nobody is left to see how its calls end.
        let Shadow { messages, handles, .. } = &mut *shadow;
        messages.iter_mut().filter(|m| handles[m.handle.0].holder.0 == node).for_each(|m| m.abandoned = true);
        drop(shadow);
        self.machines[node].core.halt();
        self.empty_hands(|holder| holder.0 == node);
    }

    /// Starts a node afresh with the same keys. Live state is never stored, so any disk is as good as another.
    pub fn restart(&mut self, node: usize) {
        self.kill(node);
        self.machines[node] =
            Machine::start(node, self.setup.configs[node].clone(), &self.clock, &mut self.rng);
        self.tenures[node] = Tenure::new();
        self.add_peers(node);
    }

    pub(crate) fn empty_hands(&mut self, whose: impl Fn(Tenant) -> bool) {
        let (mut shadow, mut hands) = (self.shared.shadow.lock(), self.shared.hands.lock());
        let handles: Vec<(HandleId, Cap)> =
            hands.handles.extract_if(.., |id, _| whose(shadow.handles[id.0].holder)).collect();
        handles.iter().for_each(|(id, _)| shadow.let_go(*id));
        let unanswered: Vec<_> = hands.unanswered.extract_if(.., |_, (host, _)| whose(*host)).collect();
        drop((shadow, hands));
        drop((handles, unanswered));
    }

    /// Lets `span` pass while programs finish whatever they are asked.
    fn cooperate(&mut self, span: Duration) {
        let end = self.now() + span;
        while self.now() < end {
            self.wake_methods();
            let unanswered: Vec<_> = self.shared.hands.lock().unanswered.keys().copied().collect();
            unanswered.into_iter().for_each(|message| self.answer(message, None));
            self.advance(TICK / 2);
        }
    }

    fn cooperate_until(&mut self, limit: Duration, done: impl Fn(&World) -> bool) {
        let end = self.now() + limit;
        while self.now() < end && !done(self) {
            self.cooperate(TICK * 3);
        }
    }

    fn unfinished(&self) -> Option<String> {
        let (shadow, hands) = (self.shared.shadow.lock(), self.shared.hands.lock());
        let open = shadow.messages.iter().position(|m| m.awaited && m.outcome.is_none() && !m.abandoned);
        let pending = hands.handles.iter().find(|(_, cap)| cap.is_pending()).map(|(id, _)| format!("{id:?}"));
        let living = self.machines.iter().filter(|machine| machine.alive);
        let queued = living.flat_map(|machine| machine.core.peers()).any(|peer| {
            let stats = peer.stats();
            stats.inbox_messages + stats.running_methods + stats.waiting_bytes + stats.questions > 0
        });
        open.map(|index| format!("message {index}")).or(pending).or(queued.then(|| "a queue".into()))
    }

    fn leak(&self) -> Option<String> {
        let object =
            self.shared.shadow.lock().objects.iter().position(|o| o.accountable && !o.freed && !o.is_root);
        object.map(|id| format!("object {id}"))
    }

    fn leftover_rows(&self) -> Option<String> {
        let living = self.machines.iter().filter(|machine| machine.alive).map(|machine| machine.core.stats());
        living.filter(|stats| stats.table_entries > 0).map(|stats| format!("{stats:?}")).next()
    }

    /// Heals everything, demands an end to every call and then the freeing of every object, and returns the
    /// promises that were broken at any time.
    pub fn finish(&mut self) -> Vec<String> {
        self.shared.shadow.lock().log(format_args!("HEAL"));
        self.network.heal();
        self.tenures.iter().for_each(|tenure| tenure.extend(Time::NEVER));
        for machine in &mut self.machines {
            machine.paused_until = Duration::ZERO;
            machine.peers.iter().flatten().for_each(|peer| peer.throttle(None));
        }
        let longest =
            |of: fn(&Config) -> Duration| self.setup.configs.iter().map(of).max().unwrap_or_default();
        let (lease, ttl) = (longest(|config| config.lease), longest(|config| config.cert_ttl));

        // A last call on each reference shows any one-way message that was lost before it.
        self.handles().into_iter().for_each(|handle| _ = self.call(handle, Op::Echo, &[]));
        self.cooperate_until(Duration::from_secs(300), |world| world.unfinished().is_none());
        let stuck = self.unfinished();
        self.shared.shadow.lock().require(stuck.is_none(), "P3", format_args!("{stuck:?} never ended"));

        // One-way messages may still be travelling, and bring more references.
        let end = self.now() + lease * 5 / 4 + ttl + Duration::from_secs(2);
        let mut deadline = end;
        while self.now() < deadline && (self.now() < end - ttl || self.leak().is_some()) {
            if !self.handles().is_empty() {
                deadline = self.now() + lease * 5 / 4 + ttl + Duration::from_secs(2);
            }
            self.empty_hands(|_| true);
            self.cooperate(TICK * 3);
        }
        let leak = self.leak();
        self.shared.shadow.lock().require(
            leak.is_none(),
            "P4",
            format_args!("{leak:?} was not freed in time"),
        );
        // A hostile node may have announced the longest lease there is.
        self.cooperate_until(Duration::from_secs(60), |world| world.leftover_rows().is_none());
        let rows = self.leftover_rows();
        let mut shadow = self.shared.shadow.lock();
        shadow.require(rows.is_none(), "P4", format_args!("tables never emptied: {rows:?}"));
        std::mem::take(&mut shadow.violations)
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.shared.shadow.lock().trace = false;
        if !std::thread::panicking() {
            (0..self.machines.len()).for_each(|node| self.kill(node));
            self.wake_methods();
            self.machines.iter().for_each(|machine| machine.core.halt());
        }
    }
}
