//! The promises about how long a revocation takes.

use super::history::{History, Outage, Revocation};
use super::{LONGEST_LAPSE, Rule, SLACK, Verdict, seconds};
use crate::record::{Id, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut quiet = Vec::new();
    for (&gate, revocations) in &history.revocations {
        // A visiting node's shutdown closes a gate that is neither.
        let tenant = tenant_of(history, gate);
        if tenant.is_none() && history.gates[&gate].lender.is_none() {
            continue;
        }
        for revocation @ &Revocation { by, began, ended } in revocations {
            let mut outages = history.outages.iter();
            let died = outages.find(|it| it.process == by && it.fault.ends_process()).map(|it| it.from);
            let Some(until) = ended.into_iter().chain(died).chain(history.ended).min() else { continue };
            let took = until.saturating_sub(began);
            let is_calm = history.storm.is_none_or(|storm| until < storm);
            // Short outages silence no holder for a lease, so nobody has to be waited out.
            if until > due(history, revocation, tenant, until) || is_calm && took > history.lease {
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

/// A grant's tenant, or a tenant itself.
fn tenant_of(history: &History, gate: Id) -> Option<Id> {
    Some(history.gates[&gate].tenant.unwrap_or(gate)).filter(|tenant| history.homes.contains_key(tenant))
}

/// A silent holder is waited for for a lease. A new leader or a new home also waits out the gates of the last.
fn due(
    history: &History,
    &Revocation { by, began, .. }: &Revocation,
    tenant: Option<Id>,
    until: Time,
) -> Time {
    let holders_end = began + history.lease * 101 / 100 + SLACK;
    let Some(tenant) = tenant else { return holders_end + history.time_paused(by, began, until) };
    let homes = history.homes_of(tenant, began, began);
    let is_its = |ledger| homes.contains(&ledger) && history.members(ledger).contains(&by.node);
    let moved = history.moves_of(tenant, began).filter(|&(to, _)| is_its(to)).map(|(_, end)| end).max();
    let serving =
        history.servings.iter().rfind(|&&(at, process, of)| at < until && process == by && is_its(of));
    let served_since = serving.map(|&(at, ..)| at).max(moved);
    let old_gates_end = served_since.map_or(0, |at| at + (history.lease + LONGEST_LAPSE) * 102 / 100 + SLACK);
    // The record has to be written, which takes two of three members.
    let is_member = |it: &Outage| homes.iter().any(|&home| history.members(home).contains(&it.process.node));
    old_gates_end.max(holders_end) + history.time_out(began, until, is_member)
}
