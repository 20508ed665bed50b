//! What carries links between machines.
//!
//! `datagrams` runs the real transport. `batches` stands in for any transport, and is harder on the protocol:
//! it can hold back, repeat or swap one whole batch.

mod batches;
mod datagrams;
mod eavesdropper;
mod medium;
mod path;

use std::time::Duration;

use fastrand::Rng;
use grano_runtime::OutputRule;
use grano_transport::Path;
use grano_vat::{LinkId, Vat};

pub use self::medium::Climate;
pub use self::path::{Paths, Weather};
use crate::machine::Machine;

/// A kind of network, and the mishaps in it that must break nothing.
#[derive(Clone, Copy, Debug)]
pub enum Carrier {
    /// Whole batches, with no transport.
    Batches(Weather),
    /// The datagrams of `grano-transport`.
    Datagrams(Climate),
}

impl Carrier {
    pub(crate) fn build(self, nodes: usize, paths: Paths, rng: Rng, trace: bool) -> Box<dyn Network> {
        match self {
            Carrier::Batches(weather) => Box::new(batches::Batches::new(nodes, paths, weather, rng, trace)),
            Carrier::Datagrams(climate) => {
                Box::new(datagrams::Datagrams::new(nodes, paths, climate, rng, trace))
            }
        }
    }
}

pub trait Network {
    fn paths(&mut self) -> &mut Paths;
    /// The nodes that `node` has a connection with.
    fn neighbours(&self, node: usize) -> Vec<usize>;
    /// Makes what is on its way between two nodes, and whatever follows it the same way, go astray.
    fn reset(&mut self, node: usize, other: usize);
    /// Loses all that a node's process had of the network.
    fn unplug(&mut self, node: usize);
    /// When a machine that is awake next has something to receive or repair.
    fn next_event(&self, machines: &[Machine]) -> Option<Duration>;
    /// Hands `node` what has arrived. Returns whether it now has anything to do.
    fn receive(&mut self, node: usize, machines: &[Machine], now: Duration) -> bool;
    /// Whether `node` has output that waits for a tick or for room.
    fn has_output(&self, node: usize) -> bool;
    /// Sends what `node` has ready.
    fn flush(&mut self, node: usize, machines: &[Machine], now: Duration);
    /// On each tick, drops connections that serve nothing any more, and dials for links that need one.
    fn maintain(&mut self, node: usize, machines: &[Machine], now: Duration);
    /// Someone on the path sends `node` what no honest node did.
    fn meddle(&mut self, _node: usize, _now: Duration) {}
    /// She gets copies of its next datagrams there first.
    fn race(&mut self, _node: usize, _count: usize) {}
    /// What the network itself has seen go wrong.
    fn violation(&self) -> Option<String> {
        None
    }
}

/// The links that have something to say, as the runtime sorts them.
#[derive(Default)]
struct Ready {
    /// They have yet to be dialled, or have ended.
    unconnected: Vec<LinkId>,
    urgent: Vec<LinkId>,
    ordinary: Vec<LinkId>,
}

impl Ready {
    fn take(machine: &Machine, output: &mut OutputRule<LinkId>, path: impl Fn(LinkId) -> Path) -> Ready {
        let (vat, mut ready) = (&machine.vat, Ready::default());
        let next_at = |owner| grano_vat::as_worker(owner, || vat.links().next_ready_link());
        while let Some(link) = next_at(Default::default()).or_else(|| next_at(machine.reader)) {
            match { vat.links().status(link) }.filter(|status| status.is_bound && !status.is_closed) {
                Some(status) => {
                    status.urgency.into_iter().for_each(|it| output.offer(vat.now(), link, it, path(link)))
                }
                None => {
                    output.forget(link);
                    ready.unconnected.push(link);
                }
            }
        }
        ready.urgent.extend(std::iter::from_fn(|| output.next_urgent()));
        ready.ordinary.extend(std::iter::from_fn(|| output.next_ordinary(vat.now())));
        ready
    }
}

/// The machine that a link's hints lead to.
fn machine_of(vat: &Vat, link: LinkId, machines: &[Machine]) -> Option<usize> {
    let contact = vat.links().contact(link)?;
    let found = machines.iter().position(|machine| machine.contact.key == contact.key);
    found.filter(|&other| contact.hints.contains(&machines[other].contact.hints[0]))
}
