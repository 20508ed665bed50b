//! A node's status in the Prometheus text format.

use std::fmt::Display;

use super::status::{Histogram, LedgerStatus, LinkState, Status, TenantStatus};
use crate::output::short;

type Measure<T> = (&'static str, &'static str, fn(&T) -> u64);

const NODE: &[Measure<Status>] = &[
    ("ready", "1 if /readyz succeeds.", |node| node.trouble.is_none().into()),
    ("uptime_seconds", "Time since the node started.", |node| node.uptime_s as u64),
    ("handoffs_given_total", "Certificates issued.", |node| node.counters.handoffs_given),
    ("handoffs_redeemed_total", "Certificates redeemed for objects here.", |node| {
        node.counters.handoffs_redeemed
    }),
    ("handoffs_failed_total", "Certificates received here that gave no reference.", |node| {
        node.counters.handoffs_failed
    }),
    ("releases_sent_total", "References to other nodes' objects released.", |node| {
        node.counters.releases_sent
    }),
    ("packets_sent_total", "Writes to sockets.", |node| node.counters.packets_sent),
    ("sent_bytes_total", "Bytes written to sockets.", |node| node.counters.bytes_sent),
    ("received_bytes_total", "Bytes read from sockets.", |node| node.counters.bytes_received),
    ("handshakes_failed_total", "Connections that never carried a link.", |node| {
        node.counters.handshakes_failed
    }),
    ("links_closed_total", "Links that ended, cleanly or not.", |node| node.counters.links_broken),
    ("sessions_broken_total", "Sessions that broke on a healthy link.", |node| node.counters.sessions_broken),
    ("unacknowledged_bytes", "Output that other nodes have yet to acknowledge.", |node| {
        node.links.iter().map(|link| link.unacknowledged_bytes).sum()
    }),
];

const TENANT: &[Measure<TenantStatus>] = &[
    ("tenant_delivered_total", "Messages delivered.", |tenant| tenant.delivered),
    ("tenant_objects", "Objects in memory.", |tenant| tenant.objects),
    ("tenant_exports", "References to them that other nodes hold.", |tenant| tenant.exports),
    ("tenant_sessions", "Sessions with peers on other nodes.", |tenant| tenant.sessions),
    ("tenant_calls_outstanding", "Calls that await a reply.", |tenant| tenant.calls_outstanding),
    ("tenant_inbox_messages", "Messages that await delivery.", |tenant| tenant.inbox_messages),
    ("tenant_inbox_bytes", "Their size.", |tenant| tenant.inbox_bytes),
    ("tenant_awaiting_credit_bytes", "Messages that a slow receiver holds up.", |tenant| {
        tenant.bytes_awaiting_credit
    }),
];

const LEDGER: &[Measure<LedgerStatus>] = &[
    ("ledger_serving", "1 if this node serves the ledger's tenants.", |ledger| ledger.serving_here.into()),
    ("ledger_term", "Grows with each election.", |ledger| ledger.term),
    ("ledger_applied", "Log entries applied.", |ledger| ledger.applied),
    ("ledger_members_unreachable", "Other members with no working link.", |ledger| {
        ledger.members.iter().filter(|member| !member.reachable).count() as u64
    }),
];

pub(super) fn render(status: &Status) -> String {
    let mut page = Page::default();
    page.measures(NODE, std::slice::from_ref(status), |_| vec![]);
    // Tenants taken over from another node can share a name with ours.
    page.measures(TENANT, &status.tenants, |tenant| {
        vec![("tenant", tenant.name.clone()), ("key", short(&tenant.key))]
    });
    page.measures(LEDGER, &status.ledgers, |ledger| {
        vec![("home", short(&ledger.home)), ("own", ledger.own.to_string())]
    });
    page.family("links", "gauge", "Links to other nodes.");
    for state in LinkState::ALL {
        let count = status.links.iter().filter(|link| link.state == state).count();
        page.sample("links", &[("state", state.name().to_owned())], count);
    }
    page.histogram(
        "share_wait_seconds",
        "From a certificate's arrival to its host's answer.",
        &status.share_wait,
    );
    page.0
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn measures<T>(
        &mut self,
        measures: &[Measure<T>],
        rows: &[T],
        labels: fn(&T) -> Vec<(&'static str, String)>,
    ) {
        for (name, help, value) in measures {
            self.family(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
            rows.iter().for_each(|row| self.sample(name, &labels(row), value(row)));
        }
    }

    fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.family(name, "histogram", help);
        let buckets = histogram.buckets.iter().map(|(bound, count)| (bound.to_string(), *count));
        for (bound, count) in buckets.chain([("+Inf".to_owned(), histogram.count)]) {
            self.sample(&format!("{name}_bucket"), &[("le", bound)], count);
        }
        self.sample(&format!("{name}_sum"), &[], histogram.sum_s);
        self.sample(&format!("{name}_count"), &[], histogram.count);
    }

    fn family(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP grano_{name} {help}\n# TYPE grano_{name} {kind}\n");
    }

    fn sample(&mut self, name: &str, labels: &[(&str, String)], value: impl Display) {
        let escape = |text: &str| text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
        let labels: Vec<_> =
            labels.iter().map(|(label, text)| format!("{label}=\"{}\"", escape(text))).collect();
        let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        self.0 += &format!("grano_{name}{labels} {value}\n");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_name_stays_inside_its_label() {
        let tenant =
            TenantStatus { name: "a\"} 1\n\\".into(), key: "ab".into(), objects: 7, ..Default::default() };
        let page = render(&Status { tenants: vec![tenant], ..Default::default() });
        assert!(
            page.lines().any(|line| line == r#"grano_tenant_objects{tenant="a\"} 1\n\\",key="ab"} 7"#),
            "{page}"
        );
    }
}
