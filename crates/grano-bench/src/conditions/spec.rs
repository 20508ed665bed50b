//! What a workload asks of the network. The crate's README gives the keys' meanings.

use anyhow::{Result, ensure};
use serde::Deserialize;

/// The MTU of every node's device.
pub const DEVICE_MTU: usize = 1500;
/// No wait in the network is longer.
const LONGEST_MS: f64 = 3_600_000.0;

#[derive(Clone, Debug, Default)]
pub struct Spec {
    pub nodes: usize,
    /// Round trips between sites. Node n is in site n mod the number of rows.
    pub rtt_ms: Vec<Vec<f64>>,
    pub loss_percent: f64,
    pub loss_bursts: Option<LossBursts>,
    pub jitter: Option<Jitter>,
    pub bottleneck: Option<Bottleneck>,
    pub nat: Option<Nat>,
    pub path_mtu: Option<usize>,
    /// The nodes whose firewall drops UDP.
    pub tcp_only: Vec<usize>,
    /// The second of load from which `path_mtu` and `tcp_only` apply, if not from the beginning.
    pub path_change_s: Option<f64>,
    /// Whether the run has a `partition` or `mute` fault.
    pub cuts: bool,
    pub seed: u64,
}

/// Spans in which one direction between two nodes loses everything.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct LossBursts {
    pub percent_of_time: f64,
    pub mean_ms: f64,
}

/// A further delay, drawn for each packet, so that others pass it.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Jitter {
    pub percent_of_packets: f64,
    pub max_ms: f64,
}

/// Each node's uplink, behind a drop-tail queue.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Bottleneck {
    pub mbit_per_s: f64,
    /// How long the link takes to empty a full queue.
    pub queue_ms: f64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Nat {
    pub nodes: Vec<usize>,
    /// How often each NAT forgets its mappings.
    pub every_s: f64,
}

impl Spec {
    /// Every error names the key at fault.
    pub fn check(&self) -> Result<()> {
        let is_percent = |value| (0.0..=100.0).contains(&value);
        let is_span = |ms| (0.0..=LONGEST_MS).contains(&ms);
        let exist = |nodes: &[usize]| nodes.iter().all(|&node| node < self.nodes);
        let sites = self.rtt_ms.len();
        ensure!(sites > 0 && self.rtt_ms.iter().all(|row| row.len() == sites), "`rtt_ms` must be square");
        for (i, row) in self.rtt_ms.iter().enumerate() {
            let usable = row.iter().enumerate().all(|(j, &rtt)| is_span(rtt) && rtt == self.rtt_ms[j][i]);
            ensure!(usable, "`rtt_ms` must be symmetric, and from 0 to an hour");
        }
        ensure!(is_percent(self.loss_percent), "`loss_percent` must be from 0 to 100");
        if let Some(LossBursts { percent_of_time, mean_ms }) = self.loss_bursts {
            ensure!((0.0..100.0).contains(&percent_of_time), "`loss_bursts` needs a percentage below 100");
            ensure!(mean_ms > 0.0 && is_span(mean_ms), "`loss_bursts` needs a mean above 0, up to an hour");
        }
        if let Some(Jitter { percent_of_packets, max_ms }) = self.jitter {
            ensure!(is_percent(percent_of_packets), "`jitter` needs a percentage from 0 to 100");
            ensure!(is_span(max_ms), "`jitter` needs a delay from 0 to an hour");
        }
        if let Some(Bottleneck { mbit_per_s, queue_ms }) = self.bottleneck {
            ensure!((0.01..=1e5).contains(&mbit_per_s), "`bottleneck` needs from 0.01 to 100,000 Mbit/s");
            ensure!(is_span(queue_ms), "`bottleneck` needs a queue from 0 to an hour");
        }
        if let Some(Nat { nodes, every_s }) = &self.nat {
            ensure!(exist(nodes), "`nat` names a node that does not exist");
            ensure!(*every_s >= 0.001, "`nat` needs a period of at least 0.001");
        }
        ensure!(
            self.path_mtu.is_none_or(|mtu| (576..=DEVICE_MTU).contains(&mtu)),
            "`path_mtu` must be from 576 to 1,500"
        );
        ensure!(exist(&self.tcp_only), "`tcp_only` names a node that does not exist");
        if let Some(at_s) = self.path_change_s {
            ensure!(at_s >= 0.0, "`path_change_s` must not be negative");
            let changes = self.path_mtu.is_some() || !self.tcp_only.is_empty();
            ensure!(changes, "`path_change_s` needs `path_mtu` or `tcp_only`");
        }
        Ok(())
    }

    /// The keys in use that plain loopback cannot honour.
    pub(super) fn keys(&self) -> Vec<&'static str> {
        let others = [
            (self.rtt_ms.iter().flatten().any(|&rtt| rtt > 0.0), "`rtt_ms`"),
            (self.nat.is_some(), "`nat`"),
            (!self.tcp_only.is_empty(), "`tcp_only`"),
            (self.cuts, "`faults`"),
        ];
        let keys = others.into_iter().chain(self.single_packet_keys());
        keys.filter_map(|(used, key)| used.then_some(key)).collect()
    }

    /// Whether a train of segments may cross as one packet of up to 64 KiB.
    pub(super) fn carries_trains(&self) -> bool {
        self.single_packet_keys().iter().all(|(used, _)| !used)
    }

    fn single_packet_keys(&self) -> [(bool, &'static str); 5] {
        [
            (self.loss_percent > 0.0, "`loss_percent`"),
            (self.loss_bursts.is_some(), "`loss_bursts`"),
            (self.jitter.is_some(), "`jitter`"),
            (self.bottleneck.is_some(), "`bottleneck`"),
            (self.path_mtu.is_some(), "`path_mtu`"),
        ]
    }
}
