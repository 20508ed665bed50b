//! What a node tells the rest of its fleet of itself. It does not grow with its tenants, its links or the fleet.

use serde::{Deserialize, Serialize};

use super::calls::{self, MethodStatus};
use super::{Monitor, tenant};

#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
// Nodes may run different releases, in the middle of an upgrade.
#[serde(default)]
pub(crate) struct Summary {
    pub version: String,
    /// It is new at each start.
    pub run: String,
    pub uptime_s: f64,
    /// Why the node is not ready, if it is not.
    pub trouble: Option<String>,
    /// Whether its ledgers are sound, and its program cannot load what they hold.
    pub is_unfit: bool,
    /// Whether it is about to restart, unless one of its partners hinders that.
    pub is_restarting: bool,
    /// Nodes that list the same fleet have the same one.
    pub fleet: String,
    /// The other members of its ledgers.
    pub partners: Vec<String>,
    /// Those of them that have no current copy of a ledger that it leads. Such a node may take itself for ready.
    pub absent: Vec<String>,
    pub tenants: u64,
    pub links: u64,
    pub inbox_messages: u64,
    pub budget_used_bytes: u64,
    pub budget_bytes: u64,
    /// Empty unless they were asked for.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub methods: Vec<MethodStatus>,
}

/// One node of the fleet. `grano fleet status --json` prints a list of these.
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct NodeReport {
    pub key: String,
    pub address: String,
    pub summary: Option<Summary>,
    /// Why it has given none.
    pub silence: Option<String>,
}

impl NodeReport {
    pub(crate) fn trouble(&self) -> Option<&str> {
        self.summary.as_ref().map_or(self.silence.as_deref(), |summary| summary.trouble.as_deref())
    }
}

impl Monitor {
    pub(crate) fn summary(&self, with_methods: bool) -> Summary {
        let (node, stats, tenants) = (&self.node, self.node.stats(), self.served_tenants());
        let ledgers = Vec::from_iter(node.ledger_status().into_iter().filter(|ledger| ledger.is_member));
        let members = ledgers.iter().flat_map(|ledger| &ledger.members).map(|member| member.key);
        let partners = std::collections::BTreeSet::from_iter(members.filter(|key| *key != node.key()));
        let absent = ledgers.iter().flat_map(|ledger| &ledger.absent).filter(|key| partners.contains(key));
        let absent = std::collections::BTreeSet::from_iter(absent);
        Summary {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            run: self.run.clone(),
            uptime_s: self.started.elapsed().as_secs_f64(),
            trouble: self.trouble(),
            is_unfit: self.is_unfit(),
            is_restarting: self.restarting.load(std::sync::atomic::Ordering::SeqCst),
            fleet: format!("{:032x}", node.fleet().fingerprint()),
            partners: partners.iter().map(ToString::to_string).collect(),
            absent: absent.iter().map(ToString::to_string).collect(),
            tenants: tenants.len() as u64,
            links: stats.links as u64,
            inbox_messages: tenants.iter().map(|peer| tenant(peer).inbox_messages).sum(),
            budget_used_bytes: stats.budget_bytes as u64,
            budget_bytes: self.budget_bytes(),
            methods: if with_methods { calls::methods(&node.call_stats()) } else { Vec::new() },
        }
    }
}
