//! What a node reports of itself. `grano status --json` prints exactly this.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Status {
    pub id: String,
    pub version: String,
    pub uptime_s: f64,
    /// Why the node is not ready, if it is not.
    pub trouble: Option<String>,
    pub counters: Counters,
    /// Nodes for which this one is a relay.
    pub relay_guests: u64,
    /// From a certificate's arrival on this node to its host's answer.
    pub share_wait: Histogram,
    /// Open links to nodes that are neither in its fleet nor members of its ledgers.
    pub clients: u64,
    pub budget_used_bytes: u64,
    pub budget_bytes: u64,
    pub methods: Vec<super::calls::MethodStatus>,
    /// See [`grano::CallStats::refused`].
    pub refusals: Vec<(String, u64)>,
    pub tenants: Vec<TenantStatus>,
    pub links: Vec<LinkStatus>,
    pub ledgers: Vec<LedgerStatus>,
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Counters {
    pub handoffs_given: u64,
    pub handoffs_redeemed: u64,
    pub handoffs_failed: u64,
    pub releases_sent: u64,
    pub packets_sent: u64,
    /// The same, by the name of each [`grano::PacketCause`].
    pub packets_by_cause: Vec<(String, u64)>,
    /// See [`grano::NetStats::ticks_behind`].
    pub ticks_behind: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub handshakes_failed: u64,
    pub meetings_fast: u64,
    pub meetings_slow: u64,
    pub links_broken: u64,
    pub sessions_broken: u64,
    /// See [`grano::Stats::one_way_lost`].
    pub one_way_not_started: u64,
    pub one_way_unconfirmed: u64,
    pub one_way_invalid: u64,
    pub relay_bytes: u64,
    pub relay_drops: u64,
}

#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct TenantStatus {
    pub name: String,
    pub key: String,
    pub delivered: u64,
    pub bytes_saved: u64,
    pub objects: u64,
    pub exports: u64,
    pub sessions: u64,
    pub calls_outstanding: u64,
    pub inbox_messages: u64,
    pub inbox_bytes: u64,
    pub bytes_awaiting_credit: u64,
}

#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct LinkStatus {
    pub node: String,
    pub address: String,
    pub state: LinkState,
    pub silent_s: f64,
    pub sessions: u64,
    pub exports: u64,
    pub calls_outstanding: u64,
    pub unacknowledged_bytes: u64,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, grano::Data, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
#[data(ignore_serde)]
pub(crate) enum LinkState {
    /// Quiet for longer than heartbeats explain.
    Overdue,
    Dialling,
    #[default]
    Up,
    /// Ended, and kept until its certificates have expired.
    Closed,
}

impl LinkState {
    pub(crate) const ALL: [Self; 4] = [Self::Overdue, Self::Dialling, Self::Up, Self::Closed];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Overdue => "overdue",
            Self::Dialling => "dialling",
            Self::Up => "up",
            Self::Closed => "closed",
        }
    }
}

/// The node's own ledger, or one that it keeps.
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct LedgerStatus {
    pub home: String,
    pub own: bool,
    pub phase: String,
    pub serving_here: bool,
    pub served_by: Option<String>,
    pub term: u64,
    pub applied: u64,
    pub members: Vec<MemberStatus>,
    /// The keys of configured keepers that have yet to become members.
    pub unjoined: Vec<String>,
    /// The tenants that wait here for the word of the node that they are leaving.
    pub arriving: Vec<String>,
}

/// A member of a ledger other than this node.
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct MemberStatus {
    pub key: String,
    pub address: String,
    /// `None` if this node has nothing to say to it, and so cannot tell. Their leader can.
    pub reachable: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Histogram {
    /// Each bucket's upper bound in seconds, and how many samples were no longer than that.
    pub buckets: Vec<(f64, u64)>,
    pub count: u64,
    pub sum_s: f64,
}

impl Histogram {
    /// The samples taken after `earlier`.
    pub(crate) fn since(&self, earlier: &Self) -> Self {
        let before = earlier.buckets.iter().map(|(_, count)| *count).chain(std::iter::repeat(0));
        let buckets = self
            .buckets
            .iter()
            .zip(before)
            .map(|(&(bound, count), before)| (bound, count.saturating_sub(before)));
        Self {
            buckets: buckets.collect(),
            count: self.count.saturating_sub(earlier.count),
            sum_s: self.sum_s - earlier.sum_s,
        }
    }

    /// Adds the samples of one with the same bounds.
    pub(crate) fn add(&mut self, other: &Self) {
        let own = self.buckets.iter().map(|(_, count)| *count).chain(std::iter::repeat(0));
        self.buckets =
            other.buckets.iter().zip(own).map(|(&(bound, count), own)| (bound, count + own)).collect();
        (self.count, self.sum_s) = (self.count + other.count, self.sum_s + other.sum_s);
    }

    pub(crate) fn mean_s(&self) -> f64 {
        (self.sum_s / self.count.max(1) as f64).max(0.0)
    }

    /// The bound under which this share of the samples lie, or `None` with no samples.
    pub(crate) fn quantile(&self, share: f64) -> Option<f64> {
        let rank = (self.count as f64 * share).ceil() as u64;
        let bucket = self.buckets.iter().find(|(_, count)| *count >= rank);
        (self.count > 0).then(|| bucket.map_or(f64::INFINITY, |(bound, _)| *bound))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_cover_only_the_samples_since_the_last_look() {
        let histogram =
            |fast, slow, count| Histogram { buckets: vec![(0.001, fast), (0.01, slow)], count, sum_s: 0.0 };
        let (earlier, later) = (histogram(1000, 1000, 1000), histogram(1001, 1099, 1100));
        assert_eq!(later.quantile(0.5), Some(0.001));
        assert_eq!(later.since(&earlier).quantile(0.5), Some(0.01));
        assert_eq!(later.since(&earlier).quantile(0.999), Some(f64::INFINITY));
        assert_eq!(later.since(&later).quantile(0.5), None);
    }
}
