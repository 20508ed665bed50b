//! A workload file, and everything that follows from it before any node starts.

mod graph;
mod parse;
mod schedule;
#[cfg(test)]
mod tests;

pub use graph::{Graph, Weighted};
pub use parse::parse_network;
pub use schedule::{Era, Schedule};
use serde::{Deserialize, Serialize};

use crate::conditions::Spec;

/// The keys of a workload file. The crate's README gives their meanings.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The keys as TOML, with overrides applied and comments gone.
    pub source: String,
    pub seed: u64,
    pub duration_s: u32,
    pub peers: u32,
    pub nodes: usize,
    /// This, `msg_rate` and `share_rate` leave out the part that is `saved`.
    pub objects: u64,
    pub saved: Saved,
    pub tenant_skew: f64,
    pub community: Community,
    pub contacts: u32,
    pub hot_objects: HotObjects,
    pub hot_nodes: Option<HotNodes>,
    pub msg_rate: f64,
    pub msg_mix: Vec<MessageRow>,
    pub share_rate: f64,
    pub give_away_prob: f64,
    pub write_first_prob: f64,
    pub narrow_prob: f64,
    pub desk_membranes: bool,
    pub reshare: Reshare,
    pub cascades: Vec<Cascade>,
    pub lifetime_mix: Vec<LifetimeRow>,
    pub reexport_rate: f64,
    pub cert_ttl_s: f64,
    pub persistent: Persistent,
    pub probe_rate: f64,
    pub bursts: Vec<Burst>,
    pub slow_peers: Vec<SlowPeer>,
    pub dear_packets: Vec<DearPackets>,
    pub network: Spec,
    pub faults: Vec<Fault>,
}

/// The part of the load that goes to saved objects.
#[derive(Clone, Copy, Debug)]
pub struct Saved {
    pub objects: u64,
    pub msg_rate: f64,
    pub share_rate: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Community {
    pub size: u32,
    pub locality: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct HotObjects {
    pub count: u32,
    pub prob: f64,
}

/// The first nodes, which are made busier than the rest.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct HotNodes {
    pub count: usize,
    /// Their peers' part of all the weight.
    pub weight: f64,
    /// The probability that a contact of any other peer is on them.
    pub prob: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct MessageRow {
    pub weight: f64,
    pub request_bytes: u32,
    /// -1 makes the message one-way.
    pub reply_bytes: i32,
    pub train: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Reshare {
    pub prob: f64,
    pub fanout: u32,
    pub max_depth: u16,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Cascade {
    pub at_s: f64,
    pub host: u32,
    pub fanout: u32,
    pub depth: u16,
    pub gap_ms: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct LifetimeRow {
    pub weight: f64,
    /// 0 drops the reference at its first reply, and -1 on arrival.
    pub mean_s: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Persistent {
    pub initial: u64,
    pub mint: f64,
    pub enliven: f64,
    pub revoke: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Burst {
    pub at_s: f64,
    pub for_s: f64,
    pub msg_factor: f64,
    pub share_factor: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct SlowPeer {
    pub peer: u32,
    pub at_s: f64,
    pub for_s: f64,
    pub calls_per_s: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct DearPackets {
    pub node: usize,
    pub micros: u16,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Fault {
    pub at_s: f64,
    pub kind: FaultKind,
    pub nodes: Vec<usize>,
    pub for_s: f64,
    pub age_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    Mute,
    Restore,
    Wipe,
    Restart,
    Move,
}

impl FaultKind {
    /// Whether the node's process ends.
    pub fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::Restore | Self::Wipe | Self::Restart)
    }

    /// Whether it does no work meanwhile.
    pub fn stops(self) -> bool {
        self.kills() || self == Self::Pause
    }

    pub fn is_planned(self) -> bool {
        matches!(self, Self::Restart | Self::Move)
    }

    pub fn cuts(self) -> bool {
        matches!(self, Self::Partition | Self::Mute)
    }
}

impl Fault {
    pub fn end_s(&self) -> f64 {
        self.at_s + self.for_s
    }

    /// Whether, on its own, it is meant to break nothing.
    pub fn is_brief(&self) -> bool {
        (self.kind.cuts() || self.kind == FaultKind::Pause) && self.for_s <= BRIEF_S
    }
}

/// A pause or a cut no longer than this may cost time, but nothing else.
const BRIEF_S: f64 = 4.0;

/// The load phase's first seconds count for correctness but not for latency.
pub const WARM_UP_S: usize = 10;

impl Workload {
    pub fn node_of(&self, peer: u32) -> usize {
        peer as usize % self.nodes
    }

    pub fn is_on_hot_node(&self, peer: u32) -> bool {
        self.hot_nodes.is_some_and(|hot| self.node_of(peer) < hot.count)
    }

    pub fn peers_on(&self, node: usize) -> impl Iterator<Item = u32> + use<> {
        (node as u32..self.peers).step_by(self.nodes)
    }

    pub fn site_of(&self, node: usize) -> usize {
        node % self.network.rtt_ms.len()
    }

    /// The round trip that the workload adds between two nodes.
    pub fn added_rtt_ms(&self, from: usize, to: usize) -> f64 {
        if from == to { 0.0 } else { self.network.rtt_ms[self.site_of(from)][self.site_of(to)] }
    }

    /// When the drain ends at the latest.
    pub fn deadline_s(&self) -> f64 {
        f64::from(self.duration_s) + self.cert_ttl_s + 65.0
    }

    /// The two nodes that keep this node's ledger: the next ones in sites not yet used, if there
    /// are such sites. Fewer than three nodes run without keepers.
    pub fn keepers_of(&self, node: usize) -> Option<[usize; 2]> {
        let next = |members: &[usize]| {
            let others = (1..self.nodes).map(|step| (node + step) % self.nodes);
            let shares_site = |other| members.iter().any(|&m| self.site_of(m) == self.site_of(other));
            others.filter(|other| !members.contains(other)).min_by_key(|&other| shares_site(other))
        };
        let first = next(&[node])?;
        Some([first, next(&[node, first])?])
    }

    /// Equal for workloads with the same keys and values.
    pub fn digest(&self) -> u64 {
        self.random(&self.source, 0).u64(..)
    }

    /// A generator for one purpose, independent of every other purpose and index.
    pub fn random(&self, purpose: &str, index: u64) -> fastrand::Rng {
        let hash = blake3::hash(format!("{} {purpose} {index}", self.seed).as_bytes());
        fastrand::Rng::with_seed(bytemuck::pod_read_unaligned(&hash.as_bytes()[..8]))
    }
}
