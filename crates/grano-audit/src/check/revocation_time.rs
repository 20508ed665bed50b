//! The promises about how long a revocation takes.

use super::history::{History, Outage, Revocation};
use super::{LONGEST_LAPSE, Rule, SLACK, Verdict, seconds};
use crate::record::{Id, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut quiet = Vec::new();
    for (&gate, revocations) in &history.revocations {
        // A visiting node's shutdown closes a gate that is neither.
        let home = home_of(history, gate);
        if home.is_none() && history.gates[&gate].lender.is_none() {
            continue;
        }
        for revocation @ &Revocation { by, began, ended } in revocations {
            let mut outages = history.outages.iter();
            let died = outages.find(|it| it.process == by && it.fault.ends_process()).map(|it| it.from);
            let Some(until) = ended.into_iter().chain(died).chain(history.ended).min() else { continue };
            let took = until.saturating_sub(began);
            let is_calm = history.storm.is_none_or(|storm| until < storm);
            let due = match history.gates[&gate].tenant.filter(|&tenant| history.is_nomad(tenant, until)) {
                // Its ledger may be any, and may have only just begun to serve it.
                Some(_) => began + old_gates_last(history) + history.time_out(began, until, |_| true),
                None => due(history, revocation, home, until),
            };
            // Short outages silence no holder for a lease, so nobody has to be waited out.
            if until > due || is_calm && took > history.lease {
                let what = format!("gate {gate}: {by:?} took {} s from {began}", seconds(took));
                verdict.breach(Rule::SlowRevocation, what);
            }
            verdict.count("revocations", 1);
            verdict.count("revocations that took over a lease", usize::from(took > history.lease));
            if is_calm && history.time_out(began, until, |_| true) == 0 {
                quiet.push(took);
            }
        }
    }
    quiet.sort_unstable();
    for percent in [50, 99] {
        let Some(took) = quiet.get(quiet.len() * percent / 100) else { continue };
        let what = format!("microseconds that a revocation took between outages: p{percent}");
        verdict.count(&what, (took / 1000) as usize);
    }
}

/// Whose ledger a grant or a tenant is in.
fn home_of(history: &History, gate: Id) -> Option<usize> {
    history.homes.get(&history.gates[&gate].tenant.unwrap_or(gate)).copied()
}

fn old_gates_last(history: &History) -> Time {
    (history.lease + LONGEST_LAPSE) * 102 / 100 + SLACK
}

/// A silent holder is waited for for a lease. A ledger's new leader also waits out the gates of the last.
fn due(
    history: &History,
    &Revocation { by, began, .. }: &Revocation,
    home: Option<usize>,
    until: Time,
) -> Time {
    let holders_end = began + history.lease * 101 / 100 + SLACK;
    let Some(home) = home else { return holders_end + history.time_paused(by, began, until) };
    let serving =
        history.servings.iter().rfind(|&&(at, process, of)| at < until && (process, of) == (by, home));
    let old_gates_end = serving.map_or(0, |(at, ..)| at + old_gates_last(history));
    // The record has to be written, which takes two of three members.
    let members = history.members(home);
    let is_member = |outage: &Outage| members.contains(&outage.process.node);
    old_gates_end.max(holders_end) + history.time_out(began, until, is_member)
}
