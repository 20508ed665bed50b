//! The whole fleet as text, for `grano fleet status` and `grano top --fleet`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::calls::Activity;
use super::summary::{NodeReport, Summary};
use super::view::{left_out, quantile, with_short_keys};
use crate::output::{short, table};

/// The lines of `top` other than the rows of methods and nodes.
const FIXED_LINES: usize = 7;

/// Every node, with the troubled last, where a terminal leaves them in sight.
pub(crate) fn status(nodes: &[NodeReport]) -> String {
    let usual = usual_list(nodes);
    let mut sorted = Vec::from_iter(nodes.iter().map(|node| (state(node, usual), node)));
    sorted.sort_by_key(|(state, _)| state.is_some());
    let row = |(state, node): (Option<String>, &NodeReport)| {
        let show = |cell: fn(&Summary) -> String| node.summary.as_ref().map_or("-".to_owned(), cell);
        [
            short(&node.key),
            node.address.clone(),
            show(|it| it.version.clone()),
            show(|it| humantime::format_duration(Duration::from_secs(it.uptime_s as u64)).to_string()),
            show(|it| it.tenants.to_string()),
            show(|it| it.links.to_string()),
            show(budget),
            state.unwrap_or_else(|| "ready".to_owned()),
        ]
    };
    let heading = ["NODE", "ADDRESS", "VERSION", "UP", "TENANTS", "LINKS", "BUDGET", "STATE"];
    table(heading, sorted.into_iter().map(row)) + &totals(nodes)
}

/// Rates cover the time since `earlier`, or since each node started. With a `height`, the busiest rows are kept.
pub(crate) fn top(nodes: &[NodeReport], earlier: &[NodeReport], height: Option<usize>) -> String {
    let earlier =
        HashMap::<_, _>::from_iter(earlier.iter().filter_map(|it| Some((&it.key, it.summary.as_ref()?))));
    let (usual, start, mut all, mut rows) =
        (usual_list(nodes), Summary::default(), Activity::default(), Vec::new());
    for node in nodes {
        let (mut own, mut seconds) = (Activity::default(), 1.0);
        if let Some(now) = &node.summary {
            let before = earlier.get(&node.key).copied().filter(|it| it.run == now.run).unwrap_or(&start);
            seconds = now.uptime_s - before.uptime_s;
            for activity in [&mut own, &mut all] {
                activity.add(&node.address, &now.methods, &before.methods, seconds);
            }
        }
        let (waiting, state) = (own.waiting(), state(node, usual));
        let show = |cell: fn(&Summary) -> String| node.summary.as_ref().map_or("-".to_owned(), cell);
        let rank = (state.is_some(), (waiting.mean_s() * 1e6) as u64);
        let cells = [
            short(&node.key),
            node.address.clone(),
            format!("{:.0}", waiting.count as f64 / seconds),
            format!("{:.1}", own.errors()),
            quantile(&waiting, 0.99),
            show(|it| it.inbox_messages.to_string()),
            show(|it| it.tenants.to_string()),
            show(budget),
            state.unwrap_or_else(|| "ready".to_owned()),
        ];
        rows.push((rank, cells));
    }
    rows.sort_by_key(|(rank, _)| Reverse(*rank));
    let room = height.map_or(usize::MAX, |height| height.saturating_sub(FIXED_LINES).max(2));
    let methods = all.len().min((room / 2).max(room.saturating_sub(nodes.len())));
    let heading =
        ["NODE", "ADDRESS", "CALLS/S", "ERRORS/S", "WAIT P99", "INBOX", "TENANTS", "BUDGET", "STATE"];
    let shown = rows.into_iter().take(room - methods).map(|(_, cells)| cells);
    [totals(nodes), all.table(methods), table(heading, shown) + &left_out(nodes.len(), room - methods)]
        .join("\n")
}

fn budget(node: &Summary) -> String {
    format!("{}%", 100 * node.budget_used_bytes / node.budget_bytes.max(1))
}

/// The fingerprint of the list that most nodes have.
fn usual_list(nodes: &[NodeReport]) -> Option<&str> {
    let mut counts = BTreeMap::<&str, usize>::new();
    nodes.iter().flat_map(|node| &node.summary).for_each(|it| *counts.entry(&it.fleet).or_default() += 1);
    counts.into_iter().max_by_key(|(_, count)| *count).map(|(list, _)| list)
}

/// `None` if all is well.
fn state(node: &NodeReport, usual_list: Option<&str>) -> Option<String> {
    let why = with_short_keys(node.trouble().unwrap_or_default());
    match &node.summary {
        None => Some(format!("NO ANSWER: {why}")),
        Some(it) if it.trouble.is_some() => Some(format!("NOT READY: {why}")),
        Some(it) if Some(&*it.fleet) != usual_list => Some("ready, but its list of the fleet differs".into()),
        Some(it) => it.absent.first().map(|key| format!("ready, but {} lacks its writes", short(key))),
    }
}

fn totals(nodes: &[NodeReport]) -> String {
    let answers = Vec::from_iter(nodes.iter().flat_map(|node| &node.summary));
    let (ready, usual) = (answers.iter().filter(|it| it.trouble.is_none()).count(), usual_list(nodes));
    let differing = match answers.iter().filter(|it| Some(&*it.fleet) != usual).count() {
        0 => String::new(),
        count => format!("; {count} with another list of the fleet"),
    };
    format!(
        "{} nodes: {ready} ready, {} not ready, {} with no answer{differing}. {} tenants are served.\n",
        nodes.len(),
        answers.len() - ready,
        nodes.len() - answers.len(),
        answers.iter().map(|it| it.tenants).sum::<u64>(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::calls::MethodStatus;
    use crate::monitor::status::Histogram;

    /// After `seconds` seconds, in each of which node 7 has stalled for 0.4 s.
    fn fleet(seconds: u64) -> Vec<NodeReport> {
        let method = |name: &str, count, mean: f64| {
            let times = Histogram { buckets: vec![(0.5, count)], count, sum_s: mean * count as f64 };
            MethodStatus { name: name.into(), waiting: times.clone(), running: times, ..Default::default() }
        };
        let node = |number: usize| {
            let mut methods = vec![method("Doc.read", 100 * seconds, 1e-6)];
            methods.extend((number == 7).then(|| method("Doc.stall", seconds, 0.4)));
            let summary = Summary { uptime_s: seconds as f64, methods, ..Default::default() };
            let (key, address) = (number.to_string(), format!("host{number}"));
            NodeReport { key, address, summary: (number != 900).then_some(summary), silence: None }
        };
        (0..1000).map(node).collect()
    }

    #[test]
    fn a_small_screen_has_the_slow_method_the_silent_node_and_then_the_node_that_waits() {
        let view = top(&fleet(12), &fleet(10), Some(24));
        assert!(view.lines().count() <= 24, "{view}");
        let after = |heading, skipped| {
            let line = view.lines().skip_while(|line| !line.starts_with(heading)).nth(skipped).unwrap();
            Vec::from_iter(line.split_whitespace())
        };
        assert_eq!(after("METHOD", 1)[..5], ["Doc.stall", "1.0", "0.0", "40.0%", "400.0ms"]);
        assert_eq!((after("METHOD", 1).last(), after("METHOD", 2)[1]), (Some(&"host7"), "99900.0"));
        assert_eq!([after("NODE", 1)[1], after("NODE", 2)[1]], ["host900", "host7"]);
    }
}
