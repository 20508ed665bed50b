//! A node's status as text, for `grano status` and `grano top`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use indicatif::BinaryBytes;

use super::calls::Activity;
use super::status::{Counters, Histogram, LedgerStatus, LinkStatus, Status, TenantStatus};
use crate::output::{cell, short, table};

/// The lines of a view other than the rows of ledgers, tenants and links.
const FIXED_LINES: usize = 12;

/// Rates cover the time since `earlier`, or since the node started. With a `height`, the busiest rows are kept.
pub(crate) fn render(now: &Status, earlier: Option<&Status>, height: Option<usize>) -> String {
    let start = Status::default();
    let span =
        Span { now, earlier: earlier.filter(|earlier| earlier.uptime_s < now.uptime_s).unwrap_or(&start) };
    let room =
        height.map_or(usize::MAX, |height| height.saturating_sub(FIXED_LINES + now.ledgers.len()).max(2));
    let mut methods = Activity::default();
    let address = now.id.split_once('@').map_or("", |(_, address)| address);
    methods.add(address, &now.methods, &span.earlier.methods, now.uptime_s - span.earlier.uptime_s);
    let method_table = (methods.len() > 0).then(|| methods.table((room / 4).max(1)));
    let room = room.saturating_sub(method_table.as_ref().map_or(0, |it| it.lines().count() + 1)).max(2);
    let links = now.links.len().min((room / 2).max(room.saturating_sub(now.tenants.len())));
    let tenants = span.tenants();
    let messages = tenants.iter().map(|(load, _)| load.messages).sum();
    let upper = [span.summary(messages), ledgers(&now.ledgers)].into_iter().chain(method_table);
    Vec::from_iter(upper.chain([tenant_table(&tenants, room - links), link_table(&now.links, links)]))
        .join("\n")
}

/// The bound under which that share of the times lie.
pub(super) fn quantile(times: &Histogram, share: f64) -> String {
    let show = |bound: f64| Duration::from_micros((bound * 1e6).round() as u64);
    match (times.quantile(share), times.buckets.last()) {
        (Some(bound), _) if bound.is_finite() => format!("<= {:?}", show(bound)),
        (Some(_), Some(&(highest, _))) => format!("over {:?}", show(highest)),
        _ => "-".to_owned(),
    }
}

struct Span<'a> {
    now: &'a Status,
    earlier: &'a Status,
}

/// What a tenant does in a second.
#[derive(Clone, Copy)]
struct Load {
    messages: u64,
    bytes_saved: u64,
}

impl Load {
    /// To save a kilobyte costs about as much as a message does.
    fn weight(self) -> u64 {
        self.messages + self.bytes_saved / 1024
    }
}

impl Span<'_> {
    fn rate(&self, now: u64, earlier: u64) -> u64 {
        (now.saturating_sub(earlier) as f64 / (self.now.uptime_s - self.earlier.uptime_s)).round() as u64
    }

    /// Each tenant with its load, the busiest first.
    fn tenants(&self) -> Vec<(Load, &TenantStatus)> {
        let before: HashMap<_, _> = self.earlier.tenants.iter().map(|tenant| (&tenant.key, tenant)).collect();
        let load = |tenant: &TenantStatus| {
            let rate = |total: fn(&TenantStatus) -> u64| {
                self.rate(total(tenant), before.get(&tenant.key).copied().map_or(0, total))
            };
            Load { messages: rate(|it| it.delivered), bytes_saved: rate(|it| it.bytes_saved) }
        };
        let mut tenants: Vec<_> = self.now.tenants.iter().map(|tenant| (load(tenant), tenant)).collect();
        tenants.sort_by_key(|(load, tenant)| Reverse((tenant.inbox_messages, load.weight())));
        tenants
    }

    fn summary(&self, messages: u64) -> String {
        let Status { id, version, uptime_s, trouble, counters, .. } = self.now;
        let rate =
            |counter: fn(&Counters) -> u64| self.rate(counter(counters), counter(&self.earlier.counters));
        let waits = self.now.share_wait.since(&self.earlier.share_wait);
        let wait = |share| quantile(&waits, share);
        format!(
            "node {} at {}, grano {version}, up {}: {}\n\
             per second: {messages} messages, {} packets, {} out, {} in\n\
             hand-offs per second: {} given, {} redeemed, {} failed; share wait p50 {}, p99 {}\n",
            short(id),
            id.split_once('@').map_or("", |(_, address)| address),
            humantime::format_duration(Duration::from_secs(*uptime_s as u64)),
            trouble.as_deref().map_or("ready".to_owned(), |trouble| format!(
                "NOT READY: {}",
                cell(&with_short_keys(trouble))
            )),
            rate(|counters| counters.packets_sent),
            BinaryBytes(rate(|counters| counters.bytes_sent)),
            BinaryBytes(rate(|counters| counters.bytes_received)),
            rate(|counters| counters.handoffs_given),
            rate(|counters| counters.handoffs_redeemed),
            rate(|counters| counters.handoffs_failed),
            wait(0.5),
            wait(0.99),
        )
    }
}

fn ledgers(ledgers: &[LedgerStatus]) -> String {
    let row = |ledger: &LedgerStatus| {
        let state = |reachable| match reachable {
            Some(true) => "up",
            Some(false) => "DOWN",
            None => "-",
        };
        let members: Vec<_> = ledger
            .members
            .iter()
            .map(|member| format!("{} {}", short(&member.key), state(member.reachable)))
            .chain(ledger.unjoined.iter().map(|key| format!("{} NOT JOINED", short(key))))
            .collect();
        [
            if ledger.own { "this node".to_owned() } else { short(&ledger.home) },
            if ledger.serving_here {
                "this node".to_owned()
            } else {
                ledger.served_by.as_deref().map_or("-".to_owned(), short)
            },
            match &members[..] {
                [] if ledger.serving_here => "no keepers".to_owned(),
                // A ledger that is starting does not know its members yet.
                [] => "-".to_owned(),
                members => members.join(", "),
            },
            ledger
                .arriving
                .iter()
                .fold(with_short_keys(&ledger.phase), |text, name| text + "; " + name + " is arriving"),
            ledger.term.to_string(),
            ledger.applied.to_string(),
        ]
    };
    table(["LEDGER OF", "SERVED BY", "OTHER MEMBERS", "STATE", "TERM", "APPLIED"], ledgers.iter().map(row))
}

pub(super) fn with_short_keys(text: &str) -> String {
    let shorten = |word: &str| match crate::config::parse_public_key(word) {
        Ok(_) => short(word),
        Err(_) => word.to_owned(),
    };
    text.split(' ').map(shorten).collect::<Vec<_>>().join(" ")
}

fn tenant_table(tenants: &[(Load, &TenantStatus)], rows: usize) -> String {
    let row = |&(load, tenant): &(Load, &TenantStatus)| {
        let counts = [
            load.messages,
            tenant.objects,
            tenant.exports,
            tenant.sessions,
            tenant.inbox_messages,
            tenant.calls_outstanding,
        ];
        let [rate, objects, exports, sessions, inbox, calls] = counts.map(|count| count.to_string());
        [
            tenant.name.clone(),
            rate,
            BinaryBytes(load.bytes_saved).to_string(),
            objects,
            exports,
            sessions,
            inbox,
            calls,
            BinaryBytes(tenant.bytes_awaiting_credit).to_string(),
        ]
    };
    let heading =
        ["TENANT", "MSG/S", "SAVED/S", "OBJECTS", "EXPORTS", "SESSIONS", "INBOX", "CALLS OUT", "HELD UP"];
    table(heading, tenants.iter().take(rows).map(row)) + &left_out(tenants.len(), rows)
}

fn link_table(links: &[LinkStatus], rows: usize) -> String {
    let mut sorted: Vec<_> = links.iter().collect();
    sorted.sort_by_key(|link| (link.state, Reverse(link.exports), &link.node));
    let row = |link: &LinkStatus| {
        [
            short(&link.node),
            link.address.clone(),
            link.state.name().to_owned(),
            format!("{:.1}s", link.silent_s),
            link.sessions.to_string(),
            link.exports.to_string(),
            BinaryBytes(link.unacknowledged_bytes).to_string(),
        ]
    };
    let heading = ["LINK TO", "ADDRESS", "STATE", "SILENT", "SESSIONS", "EXPORTS", "UNACKED"];
    table(heading, sorted.into_iter().take(rows).map(row)) + &left_out(links.len(), rows)
}

pub(super) fn left_out(all: usize, shown: usize) -> String {
    if all > shown { format!("and {} more\n", all - shown) } else { String::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_screen_keeps_the_busiest_tenants_with_their_recent_rates() {
        let status = |uptime_s: f64, delivered: fn(u64) -> u64| {
            let tenant = |n: u64| TenantStatus {
                name: format!("t{n}"),
                key: n.to_string(),
                delivered: delivered(n),
                ..Default::default()
            };
            let links = vec![LinkStatus::default(); 50];
            Status { uptime_s, tenants: (0..100u64).map(tenant).collect(), links, ..Default::default() }
        };
        let view = render(&status(12.0, |n| 1000 + 2 * n), Some(&status(10.0, |_| 1000)), Some(24));
        assert!(view.lines().count() <= 24, "{view}");
        assert!(view.contains("4950 messages") && view.contains("and 94 more"), "{view}");
        let busiest = view.lines().skip_while(|line| !line.starts_with("TENANT")).nth(1).unwrap();
        assert_eq!(busiest.split_whitespace().take(2).collect::<Vec<_>>(), ["t99", "99"]);
    }
}
