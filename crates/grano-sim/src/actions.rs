//! The random things that programs do, and the random faults.

use std::time::Duration;

use fastrand::Rng;
use grano_vat::wire::GateName;
use grano_vat::{LinkId, probe};

use crate::mallory::Mallory;
use crate::shadow::{GateId, HandleId, MessageId, Tenant};
use crate::{Carrier, Fraud, Manner, Note, Op, Wants, World};

pub type Action = fn(&mut Run) -> Option<()>;

pub const WORK: [(u32, Action); 15] = [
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
    (4, Run::cancel),
    (3, Run::promises),
    (2, Run::circulate),
    (2, Run::watch),
];

/// What only datagrams meet.
pub const PATH_CHANGES: [(u32, Action); 2] = [(8, Run::meddle), (1, Run::change_mtu)];

pub const FAULTS: [Action; 8] = [
    Run::cut,
    Run::pause,
    Run::kill,
    Run::remove_peer,
    Run::throttle,
    Run::impersonate,
    Run::withhold,
    Run::leave,
];

pub const MTUS: [usize; 6] = [1280, 1280, 1400, 1500, 9000, 65_535];

pub struct Run {
    pub world: World,
    pub rng: Rng,
    pub lease: Duration,
    notes: Vec<Note>,
    /// The identifiers of dropped handles, each with its link.
    seen_ids: Vec<(HandleId, u64, LinkId)>,
    mallory: Option<(usize, Mallory)>,
    /// The real gates that a hostile node has heard of.
    pub gate_names: Vec<GateName>,
    /// In a large world, the node whose handles and connections the next action picks from.
    pub focus: Option<usize>,
}

impl Run {
    pub fn on(world: World, rng: Rng) -> Run {
        let lease = world.setup.configs[0].lease;
        let (notes, seen_ids, mallory, gate_names, focus) = Default::default();
        Run { world, rng, lease, notes, seen_ids, mallory, gate_names, focus }
    }

    pub fn node(&mut self) -> usize {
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
    pub fn handle(&mut self, holder: Option<Tenant>) -> Option<HandleId> {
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
        let op = if op == Op::Fetch && self.rng.u8(..8) > 0 { Op::Later } else { op };
        let wants = match self.rng.u8(..4) {
            0 => Wants::Nothing,
            1 | 2 if op.returns_reference() => Wants::Promise,
            _ => Wants::Reply,
        };
        let padding = [40_000, 40_000, 30_000, 1_100_000].get(self.rng.usize(..100)).copied().unwrap_or(0);
        let manner = self.manner(wants, padding);
        self.world.post(on, op, &with, manner);
        // Giving away races the release against the certificate.
        with.last().filter(|_| self.rng.u8(..3) == 0).map(|given| self.world.release(*given))
    }

    pub fn manner(&mut self, wants: Wants, padding: usize) -> Manner {
        let within = (self.rng.u8(..16) == 0).then(|| Duration::from_micros(100 << self.rng.u32(..15)));
        Manner { wants, padding, cancellable: self.rng.u8(..6) == 0, within }
    }

    /// Enough to use up a session's credit, to need chunks, or to leave replies unsent.
    fn burst(&mut self) -> Option<()> {
        let on = self.handle(None)?;
        let (count, op, padding) = match self.rng.u8(..32) {
            0 => (6, Op::Fetch, 0),
            1..3 => (40, Op::Echo, 30_000),
            3..7 => (1, Op::Echo, 1_100_000),
            7..18 => (self.rng.usize(1..3), Op::Echo, self.rng.usize(32_000..100_000)),
            18 => (150, Op::Echo, 0),
            _ => (6, Op::Create, 0),
        };
        if self.rng.u8(..4) == 0 {
            self.world.call(on, Op::Write, &[]);
        }
        for _ in 0..count {
            let wants = if op == Op::Fetch || self.rng.u8(..4) == 0 { Wants::Reply } else { Wants::Nothing };
            let manner = self.manner(wants, padding);
            self.world.post(on, op, &[], manner);
        }
        Some(())
    }

    fn cancel(&mut self) -> Option<()> {
        let recent: Vec<_> = self.world.shared.hands.lock().controls.keys().rev().take(2).copied().collect();
        self.rng.choice(recent).map(|call| self.world.cancel(call, self.rng.u8(..4) == 0))
    }

    pub fn promises(&mut self) -> Option<()> {
        let open: Vec<_> = self.world.shared.hands.lock().promises.keys().copied().collect();
        if let Some(promise) = self.rng.choice(open).filter(|_| self.rng.u8(..3) > 0) {
            self.world.keep_word(promise);
            return Some(());
        }
        let handle = self.handle(None)?;
        self.world.promise(handle);
        Some(())
    }

    /// Passes a promise for an object from hand to hand, while holders write through it. The last sends it to that
    /// object.
    fn circulate(&mut self) -> Option<()> {
        // A large world cannot stand still for one node.
        let object = self.handle(None).filter(|_| self.focus.is_none())?;
        let (first, mut copy) = (self.world.holder(object), self.world.promise(object));
        let hops = self.rng.usize(2..5);
        for hop in 1..=hops {
            let (holder, next) = (self.world.holder(copy), if hop < hops { self.tenant()? } else { first });
            self.world.peer(holder)?;
            let way = self.world.open(holder, next);
            if self.rng.u8(..4) == 0 {
                self.world.call(copy, Op::Echo, &[]);
            }
            let sent = self.world.send(way, Op::Echo, &[copy], 0);
            self.world.release(way);
            for _ in 0..10 {
                if !self.world.delivered(sent) {
                    self.world.advance(Duration::from_millis(10));
                }
            }
            copy = self.world.copy_of(copy).filter(|copy| self.world.handles_on(next.0).contains(copy))?;
        }
        self.world.peer(first).filter(|_| self.world.handles_on(first.0).contains(&object))?;
        self.world.call(object, Op::Echo, &[copy]);
        Some(())
    }

    fn watch(&mut self) -> Option<()> {
        self.handle(None).map(|handle| self.world.watch(handle))
    }

    fn release(&mut self) -> Option<()> {
        let handle = self.handle(None)?;
        let name = |cap| Some((handle, probe::export_id(&cap)?, probe::link_id(&cap)?));
        self.seen_ids.extend(name(self.world.cap(handle)));
        self.world.release(handle);
        Some(())
    }

    pub fn answer(&mut self) -> Option<()> {
        self.world.wake_methods();
        let unanswered: Vec<(MessageId, Tenant)> =
            self.world.shared.hands.lock().unanswered.iter().map(|(id, (host, _))| (*id, *host)).collect();
        let (message, host) = self.rng.choice(unanswered)?;
        let with = self.handle(Some(host));
        let with = with.filter(|&handle| !self.world.shared.shadow.lock().would_deadlock(message, handle));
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
        let link = probe::link_id(&cap)?;
        let is_alike = |run: &Run, other: HandleId| {
            let shadow = run.world.shared.shadow.lock();
            let host = |handle: HandleId| shadow.object_of(handle).map(|object| shadow.objects[object].host);
            host(other) == host(sibling) && shadow.handles[other.0].holder.0 == holder.0
        };
        let undisturbed = self.world.shared.shadow.lock().is_undisturbed();
        // A node with no room for early batches can lose a link with no fault.
        let undisturbed = undisturbed && !self.world.shared.shadow.lock().tight;
        let id = if self.rng.bool() {
            // Its object is gone, so the host has surely processed the release.
            let gone = self
                .seen_ids
                .iter()
                .filter(|(other, ..)| is_alike(self, *other) && self.world.is_freed(*other));
            // A link also ends with no fault, when it is idle.
            gone.filter(|(.., seen_on)| *seen_on == link).map(|(_, id, _)| *id).next_back()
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

    pub fn attack(&mut self) -> Option<()> {
        if self.mallory.as_ref().is_none_or(|(_, mallory)| mallory.is_cut_off()) {
            let node = self.tenant()?.0;
            self.mallory = Mallory::connect(&self.world.machines[node].vat, &mut self.rng).map(|m| (node, m));
        }
        let (node, mallory) = self.mallory.as_mut()?;
        self.world.machines[*node]
            .is_running(self.world.now())
            .then(|| mallory.attack(&self.gate_names, &mut self.rng))
    }

    fn reset(&mut self) -> Option<()> {
        self.two_nodes().map(|(one, other)| self.world.reset(one, other))
    }

    fn meddle(&mut self) -> Option<()> {
        let node = self.focus.unwrap_or_else(|| self.node());
        self.world.meddle(node);
        Some(())
    }

    fn change_mtu(&mut self) -> Option<()> {
        let ((from, to), mtu) = (self.two_nodes()?, self.rng.choice(MTUS)?);
        self.world.set_mtu(from, to, mtu);
        Some(())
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

    pub fn stall_thread(&mut self) -> Option<()> {
        let (node, span) = (self.node(), self.outage());
        self.world.stall_thread(node, span);
        Some(())
    }

    fn kill(&mut self) -> Option<()> {
        let node = self.node();
        if self.world.machines[node].alive && self.rng.bool() {
            self.world.kill(node)
        } else if node.is_multiple_of(2) {
            self.world.restart_in_place(node)
        } else {
            self.world.restart(node)
        }
        Some(())
    }

    fn remove_peer(&mut self) -> Option<()> {
        let tenant = self.tenant()?;
        self.world.remove_peer(tenant);
        (self.rng.u8(..4) > 0).then(|| self.world.add_peers(tenant.0))?;
        // A new session races the end of the old one.
        let host = self.tenant()?;
        self.world.open(tenant, host);
        Some(())
    }

    fn throttle(&mut self) -> Option<()> {
        let (tenant, rate) = (self.tenant()?, [None, None, Some(0.0), Some(3.0)][self.rng.usize(..4)]);
        self.world.throttle(tenant, rate);
        Some(())
    }

    fn withhold(&mut self) -> Option<()> {
        const FOR_GOOD: Duration = Duration::from_secs(86_400);
        let ((from, to), span) = (self.two_nodes()?, self.outage() / (1 << self.rng.u32(..6)));
        let span = if self.rng.u8(..4) == 0 { FOR_GOOD } else { span };
        match self.world.setup.carrier {
            Carrier::Batches(weather) => weather.is_disorderly().then(|| self.world.withhold(from, to, span)),
            // Datagrams cannot single out a batch.
            Carrier::Datagrams(_) => {
                let queue = Duration::from_millis(2 << self.rng.u32(..7));
                self.world.squeeze(from, to, [250e3, 1.25e6][self.rng.usize(..2)], queue);
                Some(())
            }
        }
    }

    fn leave(&mut self) -> Option<()> {
        self.tenant().map(|tenant| self.world.leave(tenant.0))
    }

    fn impersonate(&mut self) -> Option<()> {
        // A batch that comes early is read before anything can show whose batches it follows.
        matches!(self.world.setup.carrier, Carrier::Batches(weather) if !weather.is_disorderly())
            .then_some(())?;
        self.two_nodes().map(|(from, to)| self.world.impersonate(from, to))
    }
}
