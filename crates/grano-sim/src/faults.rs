//! What can go wrong in a world.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::wire::Process;
use grano_vat::{Config, Tenure, Time};

use crate::machine::{Machine, Stage};
use crate::shadow::{Shadow, Tenant};
use crate::world::World;

impl World {
    pub(crate) fn disturb(&mut self, nodes: &[usize], fault: std::fmt::Arguments<'_>) {
        let mut shadow = self.shared.shadow.lock();
        shadow.log(format_args!("FAULT {fault} on {nodes:?}"));
        nodes.iter().for_each(|node| shadow.faults[*node] += 1);
    }

    /// Says that its quotas are so tight that any call may be refused.
    pub fn expect_refusals(&mut self) {
        self.shared.shadow.lock().tight = true;
    }

    /// Sets the delay from one node to another.
    pub fn set_delay(&mut self, from: usize, to: usize, delay: Duration) {
        self.network.paths().change(from, to).delay = delay;
    }

    /// Sets the largest packet from one node to another, which only datagrams notice.
    pub fn set_mtu(&mut self, from: usize, to: usize, mtu: usize) {
        self.shared.shadow.lock().log(format_args!("the MTU from {from} to {to} is {mtu}"));
        self.network.paths().change(from, to).mtu = mtu;
    }

    /// Loses one datagram from one node to another, after `count` more have left.
    pub fn lose_datagram(&mut self, from: usize, to: usize, count: usize) {
        self.network.paths().change(from, to).loses_after = Some(count);
    }

    /// Limits datagrams from one node to another to `rate` bytes a second, and drops those that would wait
    /// longer than `queue`.
    pub fn set_bottleneck(&mut self, from: usize, to: usize, rate: f64, queue: Duration) {
        self.network.paths().change(from, to).bottleneck = Some((rate, queue));
    }

    /// A bottleneck so narrow that a large message may outlast a certificate or a deadline.
    pub fn squeeze(&mut self, from: usize, to: usize, rate: f64, queue: Duration) {
        self.disturb(&[from, to], format_args!("squeeze to {rate} bytes a second"));
        self.set_bottleneck(from, to, rate, queue);
    }

    /// Someone on the path forges, damages or replays a datagram to a node. That must break nothing.
    pub fn meddle(&mut self, node: usize) {
        self.shared.shadow.lock().log(format_args!("someone meddles with the datagrams to {node}"));
        self.network.meddle(node, self.clock.now());
    }

    /// She gets a copy of each of the next `count` datagrams to a node there first, from an address of her own.
    pub fn race_datagrams(&mut self, node: usize, count: usize) {
        self.network.race(node, count);
    }

    /// Lets nothing through from one node to another for `span`.
    pub fn cut(&mut self, from: usize, to: usize, span: Duration) {
        self.disturb(&[from, to], format_args!("cut for {span:?}"));
        self.network.paths().change(from, to).cut_until = self.now() + span;
    }

    /// Cuts two nodes off from each other, or pauses one that is given twice. That must break nothing.
    pub fn harmless_outage(&mut self, one: usize, other: usize, span: Duration) {
        self.disturb(&[], format_args!("an outage of {span:?} between {one} and {other}"));
        let (end, paths) = (self.now() + span, self.network.paths());
        let until = match one == other {
            true => &mut self.machines[one].paused_until,
            false => {
                let back = &mut paths.change(other, one).cut_until;
                *back = end.max(*back);
                &mut paths.change(one, other).cut_until
            }
        };
        *until = end.max(*until);
    }

    /// Loses the connections between two nodes, or has a NAT change the first one's port. That alone must break nothing.
    pub fn reset(&mut self, one: usize, other: usize) {
        self.shared.shadow.lock().log(format_args!("connections between {one} and {other} are lost"));
        self.network.reset(one, other);
    }

    /// Has a node end its link with another, as when its transport gives up.
    pub fn abandon_link(&mut self, node: usize, other: usize) {
        self.disturb(&[node, other], format_args!("a link is abandoned"));
        let mut links = self.machines[node].vat.links();
        if let Some(link) = links.open_link(&self.machines[other].contact.key) {
            links.abandon(link, "the transport gave up");
        }
    }

    /// Swaps the next batch from one node to another for one that a copy of the sender might have sealed.
    pub fn impersonate(&mut self, from: usize, to: usize) {
        self.disturb(&[from, to], format_args!("a copy speaks"));
        self.network.paths().change(from, to).impersonate = true;
    }

    /// Delays the next batch with frames from one node to another by `span`, while later ones pass it.
    pub fn withhold(&mut self, from: usize, to: usize, span: Duration) {
        self.disturb(&[from, to], format_args!("a batch is withheld for {span:?}"));
        self.network.paths().change(from, to).withhold = Some(span);
    }

    /// Begins a node's orderly shutdown. Its process ends once that is done.
    pub fn leave(&mut self, node: usize) {
        if self.machines[node].is_running(self.now()) && self.machines[node].stage == Stage::Serving {
            self.disturb(&[node], format_args!("leave"));
            self.machines[node].stage = Stage::Leaving { since: self.now() };
            self.machines[node].vat.leave();
        }
    }

    pub(crate) fn go_on_leaving(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        match machine.stage {
            Stage::Leaving { since } if machine.vat.has_left() => {
                machine.stage = Stage::Closing;
                self.shared.shadow.lock().on_left(node, since);
                // A real node awaits `stop_turns` first.
                self.release_threads(node);
                self.machines[node].vat.close();
            }
            Stage::Closing if machine.vat.is_fenced() => self.kill(node),
            _ => {}
        }
    }

    /// Stops a node for `span`, just after it has read what was waiting.
    pub fn pause(&mut self, node: usize, span: Duration) {
        self.disturb(&[node], format_args!("pause for {span:?}"));
        if self.machines[node].is_running(self.now()) {
            self.receive(node);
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
        self.machines[tenant.0].vat.remove_peer(&peer);
        self.observe(tenant.0);
        self.empty_hands(|holder| holder == tenant);
    }

    /// Kills a node's process.
    pub fn kill(&mut self, node: usize) {
        self.disturb(&[node], format_args!("kill"));
        self.machines[node].alive = false;
        self.machines[node].env.is_killed.store(true, Relaxed);
        self.network.unplug(node);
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
        self.kill_threads(node);
        self.machines[node].vat.halt();
        self.empty_hands(|holder| holder.0 == node);
    }

    /// Starts a node afresh with the same keys. Live state is never stored, so any disk is as good as another.
    pub fn restart(&mut self, node: usize) {
        self.restart_at(node, self.process(node).site + 1);
    }

    /// The same in the old process's folder, so that the new one can say Goodbye for it.
    pub fn restart_in_place(&mut self, node: usize) {
        self.restart_at(node, self.process(node).site);
    }

    fn process(&self, node: usize) -> Process {
        self.machines[node].vat.config().process.expect("every machine has one")
    }

    fn restart_at(&mut self, node: usize, site: u64) {
        self.kill(node);
        let process = Some(Process { site, since: Time(self.process(node).since.0 + 1) });
        let config = Config { process, ..self.setup.configs[node].clone() };
        self.machines[node] = Machine::start(node, config, self.setup.workers, &self.clock, &mut self.rng);
        self.tenures[node] = Tenure::new();
        self.add_peers(node);
        if self.interleaves {
            self.keep_errands(node, true);
        }
    }
}
