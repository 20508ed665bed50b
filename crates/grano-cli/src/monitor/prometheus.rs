//! A node's status in the Prometheus text format.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::calls::MethodStatus;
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
    ("ticks_behind_total", "Tenths of a second with more packets than the machine could carry.", |node| {
        node.counters.ticks_behind
    }),
    ("meetings_fast_total", "New links whose hand-off went with the handshake.", |node| {
        node.counters.meetings_fast
    }),
    ("meetings_slow_total", "New links whose hand-off waited for it.", |node| node.counters.meetings_slow),
    ("links_closed_total", "Links that ended, cleanly or not.", |node| node.counters.links_broken),
    ("sessions_broken_total", "Sessions that broke on a healthy link.", |node| node.counters.sessions_broken),
    ("one_way_not_started_total", "One-way messages sent and lost, with nobody left to tell.", |node| {
        node.counters.one_way_not_started
    }),
    ("one_way_unconfirmed_total", "The same for those that may have started.", |node| {
        node.counters.one_way_unconfirmed
    }),
    ("one_way_invalid_total", "One-way messages received that fitted no method.", |node| {
        node.counters.one_way_invalid
    }),
    ("clients", "Open links to nodes outside the fleet.", |node| node.clients),
    ("budget_bytes", "The memory budget.", |node| node.budget_bytes),
    ("budget_used_bytes", "What counts against it.", |node| node.budget_used_bytes),
    ("relay_guests", "Nodes for which this one is a relay.", |node| node.relay_guests),
    ("relay_bytes_total", "Bytes forwarded for them.", |node| node.counters.relay_bytes),
    ("relay_drops_total", "Datagrams not forwarded, as for a quota.", |node| node.counters.relay_drops),
    ("unacknowledged_bytes", "Output that other nodes have yet to acknowledge.", |node| {
        node.links.iter().map(|link| link.unacknowledged_bytes).sum()
    }),
];

const CAUSE: &[Measure<(String, u64)>] =
    &[("packets_by_cause_total", "Packets sent, by why they were.", |(_, packets)| *packets)];

const REFUSAL: &[Measure<(String, u64)>] =
    &[("calls_refused_total", "Messages that were queued, and reached no method.", |(_, count)| *count)];

const METHOD: &[Measure<MethodStatus>] =
    &[("calls_total", "Calls and one-way messages that have started.", |method| method.waiting.count)];

const ERROR: &[Measure<(String, &str, u64)>] =
    &[("call_errors_total", "Those that have not ended well.", |(.., count)| *count)];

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
    (
        "ledger_members_unreachable",
        "Other members or configured keepers that are out of reach or hold no current copy.",
        |ledger| {
            (ledger.members.iter().filter(|member| member.reachable == Some(false)).count()
                + ledger.unjoined.len()) as u64
        },
    ),
];

/// The program's `own` metrics come last.
pub(super) fn render(status: Status, own: &Registry) -> String {
    let (mut registry, mut page) = (Registry::with_prefix("grano"), String::new());
    registry.register_collector(Box::new(status));
    prometheus_text::encode(&mut page, &registry).expect("writing to memory cannot fail");
    if prometheus_text::encode(&mut page, own).is_err() {
        tracing::warn!("one of the program's own metrics cannot be written");
    }
    page
}

impl Collector for Status {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        encode_rows(&mut page, NODE, std::slice::from_ref(self), |_| vec![])?;
        let causes = &self.counters.packets_by_cause;
        encode_rows(&mut page, CAUSE, causes, |(cause, _)| vec![("cause", cause.clone())])?;
        // Tenants taken over from another node can share a name with ours.
        encode_rows(&mut page, TENANT, &self.tenants, |tenant| {
            vec![("tenant", tenant.name.clone()), ("key", short(&tenant.key))]
        })?;
        encode_rows(&mut page, LEDGER, &self.ledgers, |ledger| {
            vec![("home", short(&ledger.home)), ("own", ledger.own.to_string())]
        })?;
        let mut links = page.encode_descriptor("links", "Links to other nodes.", None, MetricType::Gauge)?;
        for state in LinkState::ALL {
            let count = self.links.iter().filter(|link| link.state == state).count();
            links.encode_family(&[("state", state.name())])?.encode_gauge(&count)?;
        }
        let help = "From a certificate's arrival to its host's answer.";
        let share_waits = page.encode_descriptor("share_wait_seconds", help, None, MetricType::Histogram)?;
        encode_histogram(share_waits, &self.share_wait)?;
        encode_rows(&mut page, REFUSAL, &self.refusals, |(why, _)| vec![("why", why.clone())])?;
        encode_methods(&mut page, &self.methods)
    }
}

fn method_labels(name: &str) -> Vec<(&'static str, String)> {
    let (type_name, method) = name.split_once('.').unwrap_or((name, ""));
    vec![("type", type_name.into()), ("method", method.into())]
}

fn encode_methods(page: &mut DescriptorEncoder, methods: &[MethodStatus]) -> fmt::Result {
    encode_rows(page, METHOD, methods, |method| method_labels(&method.name))?;
    let errors = Vec::from_iter(methods.iter().flat_map(|it| {
        let counts = [("failed", it.failed), ("invalid", it.invalid), ("panicked", it.panicked)];
        counts.map(|(outcome, count)| (it.name.clone(), outcome, count))
    }));
    encode_rows(page, ERROR, &errors, |(name, outcome, _)| {
        [method_labels(name), vec![("outcome", outcome.to_string())]].concat()
    })?;
    let mut encode_times = |name, help, times: fn(&MethodStatus) -> &Histogram| {
        let mut family = page.encode_descriptor(name, help, None, MetricType::Histogram)?;
        methods
            .iter()
            .try_for_each(|it| encode_histogram(family.encode_family(&method_labels(&it.name))?, times(it)))
    };
    encode_times("call_wait_seconds", "From a message's arrival to its start.", |it| &it.waiting)?;
    encode_times("call_run_seconds", "From there until its method returned.", |it| &it.running)
}

fn encode_histogram(
    mut sample: MetricEncoder,
    Histogram { buckets, count, sum_s }: &Histogram,
) -> fmt::Result {
    // The encoder adds the buckets up itself.
    let mut below = 0;
    let each = |&(bound, count): &(f64, u64)| (bound, count - std::mem::replace(&mut below, count));
    sample.encode_histogram::<NoLabelSet>(*sum_s, *count, &Vec::from_iter(buckets.iter().map(each)), None)
}

fn encode_rows<T>(
    page: &mut DescriptorEncoder,
    measures: &[Measure<T>],
    rows: &[T],
    labels: fn(&T) -> Vec<(&'static str, String)>,
) -> fmt::Result {
    for &(name, help, value) in measures {
        let counter = name.strip_suffix("_total");
        let kind = if counter.is_some() { MetricType::Counter } else { MetricType::Gauge };
        let mut family = page.encode_descriptor(counter.unwrap_or(name), help, None, kind)?;
        for row in rows {
            let labels = labels(row);
            let mut sample = family.encode_family(&labels)?;
            match counter {
                Some(_) => sample.encode_counter::<NoLabelSet, _, u64>(&value(row), None)?,
                None => sample.encode_gauge(&value(row))?,
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_name_stays_inside_its_label() {
        let tenant =
            TenantStatus { name: "a\"} 1\n\\".into(), key: "ab".into(), objects: 7, ..Default::default() };
        let page = render(Status { tenants: vec![tenant], ..Default::default() }, &Registry::default());
        assert!(
            page.lines().any(|line| line == r#"grano_tenant_objects{tenant="a\"} 1\n\\",key="ab"} 7"#),
            "{page}"
        );
    }

    #[test]
    fn counters_and_buckets_keep_their_names_and_sums() {
        let share_wait = Histogram { buckets: vec![(0.001, 2), (1.0, 5)], count: 6, sum_s: 3.5 };
        let page = render(Status { share_wait, ..Default::default() }, &Registry::default());
        for line in [
            "# TYPE grano_packets_sent_total counter",
            "grano_packets_sent_total 0",
            r#"grano_links{state="up"} 0"#,
            r#"grano_share_wait_seconds_bucket{le="0.001"} 2"#,
            r#"grano_share_wait_seconds_bucket{le="1"} 5"#,
            r#"grano_share_wait_seconds_bucket{le="+Inf"} 6"#,
            "grano_share_wait_seconds_sum 3.5",
        ] {
            assert!(page.lines().any(|found| found == line), "no {line} in {page}");
        }
    }
}
