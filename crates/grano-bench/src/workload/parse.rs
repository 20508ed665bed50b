//! Reading a workload file. Every error names the key at fault.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;

use super::{Community, Fault, FaultKind, HotNodes, LifetimeRow, MessageRow, Reshare, Saved, Workload};
use crate::conditions::Spec;

/// The keys not yet read.
struct Keys(toml::Table);

impl Keys {
    /// Each override is a `key = value` line that replaces the text's.
    fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        let mut keys = Self(text.parse()?);
        for line in overrides {
            keys.0.extend(line.parse::<toml::Table>().with_context(|| format!("--set {line:?}"))?);
        }
        Ok(keys)
    }

    fn optional<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>> {
        let read =
            |value: toml::Value| value.try_into().map_err(|error| anyhow!("`{key}`: {}", error.message()));
        self.0.remove(key).map(read).transpose()
    }

    fn or<T: DeserializeOwned>(&mut self, key: &str, default: T) -> Result<T> {
        Ok(self.optional(key)?.unwrap_or(default))
    }

    fn required<T: DeserializeOwned>(&mut self, key: &str) -> Result<T> {
        self.optional(key)?.with_context(|| format!("`{key}` is required"))
    }

    fn network(&mut self, nodes: usize, faults: &[Fault]) -> Result<Spec> {
        Ok(Spec {
            nodes,
            rtt_ms: self.or("rtt_ms", vec![vec![0.0]])?,
            loss_percent: self.or("loss_percent", 0.0)?,
            loss_bursts: self.optional("loss_bursts")?,
            jitter: self.optional("jitter")?,
            bottleneck: self.optional("bottleneck")?,
            nat: self.optional("nat")?,
            path_mtu: self.optional("path_mtu")?,
            tcp_only: self.or("tcp_only", vec![])?,
            path_change_s: self.optional("path_change_s")?,
            cuts: faults.iter().any(|fault| fault.kind.cuts()),
            seed: self.or("seed", 0i64)? as u64,
        })
    }

    fn finish(self) -> Result<()> {
        self.0.keys().next().map_or(Ok(()), |key| bail!("unknown key {key:?}"))
    }
}

/// Reads a text that has only `seed` and the keys that describe the network.
pub fn parse_network(text: &str, overrides: &[String], nodes: usize) -> Result<Spec> {
    let mut keys = Keys::parse(text, overrides)?;
    let network = keys.network(nodes, &[])?;
    keys.finish()?;
    network.check()?;
    Ok(network)
}

impl Workload {
    /// Reads a file. Each override is a `key = value` line that replaces the file's.
    pub fn read(path: &Path, overrides: &[String]) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        text.and_then(|text| Self::parse(&text, overrides)).with_context(|| format!("workload {path:?}"))
    }

    pub fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        let mut keys = Keys::parse(text, overrides)?;
        let source = keys.0.to_string();
        let (objects, share_rate): (u64, f64) = (keys.required("objects")?, keys.required("share_rate")?);
        let small_calls = MessageRow { weight: 1.0, request_bytes: 64, reply_bytes: 64, train: 1 };
        let steady_state = LifetimeRow { weight: 1.0, mean_s: objects.max(1) as f64 / share_rate };
        let (nodes, faults) = (keys.or("nodes", 10)?, keys.or("faults", vec![])?);
        let network = keys.network(nodes, &faults)?;
        let (part, msg_rate): (f64, f64) = (keys.or("saved_part", 0.0)?, keys.required("msg_rate")?);
        ensure!((0.0..1.0).contains(&part), "`saved_part` must be at least 0, and less than 1");
        let saved = Saved {
            objects: (objects as f64 * part) as u64,
            msg_rate: msg_rate * part,
            share_rate: share_rate * part,
        };
        let workload = Self {
            source,
            seed: network.seed,
            duration_s: keys.or("duration_s", 60)?,
            peers: keys.required("peers")?,
            nodes,
            objects: objects - saved.objects,
            saved,
            tenant_skew: keys.or("tenant_skew", 0.0)?,
            community: keys.or("community", Community { size: 1, locality: 0.0 })?,
            contacts: keys.or("contacts", 100)?,
            hot_objects: keys.or("hot_objects", Default::default())?,
            hot_nodes: keys.optional("hot_nodes")?,
            msg_rate: msg_rate * (1.0 - part),
            msg_mix: keys.or("msg_mix", vec![small_calls])?,
            share_rate: share_rate * (1.0 - part),
            give_away_prob: keys.or("give_away_prob", 0.0)?,
            write_first_prob: keys.or("write_first_prob", 0.0)?,
            narrow_prob: keys.or("narrow_prob", 0.0)?,
            desk_membranes: keys.or("desk_membranes", false)?,
            reshare: keys.or("reshare", Reshare { prob: 0.0, fanout: 0, max_depth: 1 })?,
            cascades: keys.or("cascades", vec![])?,
            lifetime_mix: keys.or("lifetime_mix", vec![steady_state])?,
            reexport_rate: keys.or("reexport_rate", 0.0)?,
            cert_ttl_s: keys.or("cert_ttl_s", 30.0)?,
            persistent: keys.or("persistent", Default::default())?,
            probe_rate: keys.or("probe_rate", 0.0)?,
            bursts: keys.or("bursts", vec![])?,
            slow_peers: keys.or("slow_peers", vec![])?,
            dear_packets: keys.or("dear_packets", vec![])?,
            network,
            faults,
        };
        keys.finish()?;
        workload.check_sizes()?;
        workload.check_mixes()?;
        workload.check_conditions()?;
        Ok(workload)
    }

    fn check_sizes(&self) -> Result<()> {
        ensure!((1..=86_400).contains(&self.duration_s), "`duration_s` must be from 1 to 86,400");
        ensure!((2..=10_000_000).contains(&self.peers), "`peers` must be from 2 to 10,000,000");
        ensure!((1..=10_000).contains(&self.nodes), "`nodes` must be from 1 to 10,000");
        ensure!(self.objects <= 1_000_000_000, "`objects` must be at most 1,000,000,000");
        ensure!((-30.0..=30.0).contains(&self.tenant_skew), "`tenant_skew` must be from -30 to 30");
        ensure!(self.contacts > 0, "`contacts` must be at least 1");
        ensure!(self.community.size > 0, "`community` needs a size of at least 1");
        ensure!(self.hot_objects.count <= self.peers, "`hot_objects` has more objects than there are peers");
        if let Some(HotNodes { count, weight, prob }) = self.hot_nodes {
            let used_nodes = self.nodes.min(self.peers as usize);
            ensure!((1..used_nodes).contains(&count), "`hot_nodes` must be some of the nodes, but not all");
            let is_part = |part| 0.0 < part && part < 1.0;
            ensure!(is_part(weight) && is_part(prob), "`hot_nodes` needs two parts between 0 and 1");
        }
        ensure!(self.cert_ttl_s > 0.0 && self.cert_ttl_s <= 3600.0, "`cert_ttl_s` must be from 0 to 3,600");
        let cert_ttl = std::time::Duration::from_secs_f64(self.cert_ttl_s);
        crate::load::check_cert_ttl(cert_ttl).context("cannot honour `cert_ttl_s`")?;
        for (key, rate) in [
            ("msg_rate", self.msg_rate),
            ("share_rate", self.share_rate),
            ("reexport_rate", self.reexport_rate),
            ("probe_rate", self.probe_rate),
            ("persistent", self.persistent.mint),
            ("persistent", self.persistent.enliven),
            ("persistent", self.persistent.revoke),
        ] {
            ensure!((0.0..=1e9).contains(&rate), "`{key}` needs a rate from 0 to 1e9, not {rate}");
        }
        for (key, prob) in [
            ("community", self.community.locality),
            ("hot_objects", self.hot_objects.prob),
            ("give_away_prob", self.give_away_prob),
            ("write_first_prob", self.write_first_prob),
            ("narrow_prob", self.narrow_prob),
            ("reshare", self.reshare.prob),
        ] {
            ensure!((0.0..=1.0).contains(&prob), "`{key}` needs a probability from 0 to 1, not {prob}");
        }
        Ok(())
    }

    fn check_mixes(&self) -> Result<()> {
        let weights: [(_, Vec<f64>); 2] = [
            ("msg_mix", self.msg_mix.iter().map(|row| row.weight).collect()),
            ("lifetime_mix", self.lifetime_mix.iter().map(|row| row.weight).collect()),
        ];
        for (key, weights) in weights {
            let usable = weights.iter().copied().all(is_amount) && weights.iter().sum::<f64>() > 0.0;
            ensure!(usable, "`{key}` needs weights that are not negative and not all 0");
        }
        for row in &self.msg_mix {
            ensure!(row.train > 0, "`msg_mix` needs trains of at least 1");
            ensure!(row.reply_bytes >= -1, "`msg_mix` needs a reply size of at least 0, or -1 for one-way");
        }
        for row in &self.lifetime_mix {
            ensure!(
                row.mean_s >= 0.0 || row.mean_s == -1.0,
                "`lifetime_mix` needs a mean of at least 0, or -1"
            );
        }
        ensure!(self.cascades.len() <= 1000, "`cascades` has more than 1,000 rows");
        for cascade in &self.cascades {
            ensure!(self.is_in_load(cascade.at_s), "`cascades` must start within the load phase");
            ensure!(
                cascade.host < self.peers,
                "`cascades` names peer {}, which does not exist",
                cascade.host
            );
            ensure!(is_amount(cascade.gap_ms), "`cascades` needs a gap of at least 0");
        }
        for (index, burst) in self.bursts.iter().enumerate() {
            let amounts = [burst.at_s, burst.msg_factor, burst.share_factor];
            ensure!(
                amounts.into_iter().all(is_amount) && burst.for_s >= 0.0,
                "`bursts` has a negative number"
            );
            let apart = |other: &super::Burst| {
                other.at_s + other.for_s <= burst.at_s || burst.at_s + burst.for_s <= other.at_s
            };
            ensure!(self.bursts[..index].iter().all(apart), "`bursts` has rows that overlap");
        }
        Ok(())
    }

    fn check_conditions(&self) -> Result<()> {
        self.network.check()?;
        let changes_in_load = self.network.path_change_s.is_none_or(|at_s| self.is_in_load(at_s));
        ensure!(changes_in_load, "`path_change_s` must be within the load phase");
        for slow in &self.slow_peers {
            ensure!(slow.peer < self.peers, "`slow_peers` names peer {}, which does not exist", slow.peer);
            ensure!(self.is_in_load(slow.at_s), "`slow_peers` must start within the load phase");
            ensure!(slow.for_s >= 0.0 && is_amount(slow.calls_per_s), "`slow_peers` has a negative number");
        }
        let are_nodes = self.dear_packets.iter().all(|dear| dear.node < self.nodes);
        ensure!(are_nodes, "`dear_packets` must list nodes from 0 to {}", self.nodes - 1);
        ensure!(self.faults.len() <= 1000, "`faults` has more than 1,000 rows");
        for (index, fault) in self.faults.iter().enumerate() {
            ensure!(self.is_in_load(fault.at_s), "`faults` must start within the load phase");
            ensure!(fault.for_s >= 0.0, "`faults` has a negative length");
            let named = !fault.nodes.is_empty() && fault.nodes.iter().all(|&node| node < self.nodes);
            ensure!(named, "`faults` must list nodes from 0 to {}", self.nodes - 1);
            let aged = is_amount(fault.age_s) && (fault.kind == FaultKind::Restore || fault.age_s == 0.0);
            ensure!(aged, "`faults` takes an age above 0 only for `restore`");
            ensure!(fault.age_s <= fault.at_s, "`faults` restores a copy from before the load phase");
            // One process cannot be stopped twice at once. Cuts may overlap anything.
            ensure!(
                self.saved.objects == 0 || fault.kind.is_planned() || fault.is_brief(),
                "`saved_part` excuses no break, so `faults` may have only `restart`, `move` and brief outages"
            );
            let is_movable = self.nodes >= 3 && self.is_in_load(fault.end_s());
            ensure!(
                fault.kind != FaultKind::Move || is_movable,
                "`faults` needs three nodes for a `move`, which must end within the load phase"
            );
            let clashes = |other: &Fault| {
                !(fault.kind.cuts() || other.kind.cuts())
                    && other.nodes.iter().any(|node| fault.nodes.contains(node))
                    && other.at_s <= fault.end_s()
                    && fault.at_s <= other.end_s()
            };
            ensure!(
                !self.faults[..index].iter().any(clashes),
                "`faults` stops a node that is already stopped"
            );
        }
        Ok(())
    }

    fn is_in_load(&self, at_s: f64) -> bool {
        (0.0..f64::from(self.duration_s)).contains(&at_s)
    }
}

fn is_amount(value: f64) -> bool {
    value.is_finite() && value >= 0.0
}
