//! The promise that a revocation ends all that came out of a share, and nothing else.

use super::history::{Handle, History};
use super::{Rule, Verdict, seconds};
use crate::record::{Id, Time, Way};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, handle) in &history.handles {
        let authority = &handle.authority;
        let at_host = closed(history, authority.closers_at_host());
        // A message that has passed a guard may start later, as may one that passed before an expiry.
        let on_the_way = history.first(authority, |gate| gate.closed.into_iter().chain(gate.expired).min());
        for (seq, delivery) in handle.deliveries() {
            let sent = handle.messages[seq].sent;
            let too_late = at_host.filter(|&at| delivery.cleared.max(sent) > at);
            if let Some(at) = too_late.or(on_the_way.filter(|&at| sent > at)) {
                let (way, late) = (authority.way, seconds(delivery.at - at));
                verdict.breach(
                    Rule::Revocation,
                    format!("handle {id}: {way:?}, message {seq} came {late} s too late"),
                );
            }
        }
        count(history, handle, verdict);
    }
}

fn closed(history: &History, gates: impl IntoIterator<Item = Id>) -> Option<Time> {
    gates.into_iter().filter_map(|gate| history.gates.get(&gate)?.closed).min()
}

/// Only a reference that worked before a revocation, and was tried after it, shows anything.
fn count(history: &History, handle: &Handle, verdict: &mut Verdict) {
    let authority = &handle.authority;
    let mut inherited: Vec<Id> = authority.closers().filter(|&gate| gate != authority.tenant).collect();
    if matches!(authority.way, Way::Minted | Way::Reshared) {
        inherited.retain(|gate| Some(*gate) != authority.gates.last().map(|grant| grant.id));
    }
    let was_tried = |at: &Time| handle.messages.last().is_some_and(|last| last.sent > *at);
    if let Some(at) =
        closed(history, inherited.clone()).filter(was_tried).filter(|_| handle.deliveries().next().is_some())
    {
        verdict.count(&format!("references that a revocation ended: {:?}", authority.way), 1);
        let closers = inherited.iter().filter_map(|gate| history.gates.get(gate));
        if closers.into_iter().any(|gate| gate.closed == Some(at) && gate.was_closed_by_a_successor()) {
            verdict.count("references that a revocation ended after a restart or takeover", 1);
        }
    }
    for &(gate, mercy) in &authority.spared {
        if closed(history, [gate])
            .is_some_and(|at| handle.deliveries().any(|(seq, _)| handle.messages[seq].sent > at))
        {
            verdict.count(&format!("references that outlasted a revocation: {mercy:?}"), 1);
        }
    }
}
