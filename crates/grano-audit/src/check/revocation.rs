//! The promise that a revocation ends all that came out of a share, and nothing else.

use std::collections::HashSet;

use grano::ErrorKind;

use super::history::{Delivery, Handle, History, Message};
use super::{Rule, SLACK, Verdict, seconds};
use crate::record::{Id, Time, Way};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, handle) in &history.handles {
        let authority = &handle.authority;
        let revoked = history.first_at_host(authority, |gate| gate.closed);
        let expired = history.first_at_host(authority, |gate| gate.expired);
        // A guard is checked when a message is sent.
        let ended = history.first(authority, |gate| gate.closed.into_iter().chain(gate.expired).min());
        for (seq, delivery @ &Delivery { cleared, previous, .. }) in handle.deliveries() {
            let too_late = [
                revoked.filter(|&at| cleared > at),
                // Nothing waits at an expiry for the one method that each thread may be starting.
                expired.filter(|&at| previous > at || cleared > at + SLACK),
                ended.filter(|&at| handle.messages[seq].sent > at),
            ];
            if let Some(at) = too_late.into_iter().flatten().min() {
                let (way, late) = (authority.way, seconds(delivery.at - at));
                verdict.breach(
                    Rule::Revocation,
                    format!("handle {id}: {way:?}, message {seq} came {late} s too late"),
                );
            } else if history.first(authority, |gate| gate.closed).is_some_and(|at| cleared > at) {
                verdict.count("messages that passed a guard before a revocation, and started after it", 1);
            }
        }
        count(history, handle, verdict);
        count_held(history, handle, verdict);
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
    let has_worked = handle.deliveries().next().is_some();
    let was_tried = |at: &Time| handle.messages.last().is_some_and(|last| last.sent > *at);
    if let Some(at) = closed(history, inherited.clone()).filter(was_tried).filter(|_| has_worked) {
        verdict.count(&format!("references that a revocation ended: {:?}", authority.way), 1);
        let closers = inherited.iter().filter_map(|gate| history.gates.get(gate));
        if closers.into_iter().any(|gate| gate.closed == Some(at) && gate.was_closed_by_a_successor()) {
            verdict.count("references that a revocation ended after a restart or takeover", 1);
        }
    }
    if history.first(authority, |gate| gate.expired).is_some_and(|at| was_tried(&at) && has_worked) {
        verdict.count(&format!("references that an expiry ended: {:?}", authority.way), 1);
    }
    for &(gate, mercy) in &authority.spared {
        if closed(history, [gate])
            .is_some_and(|at| handle.deliveries().any(|(seq, _)| handle.messages[seq].sent > at))
        {
            verdict.count(&format!("references that outlasted a revocation: {mercy:?}"), 1);
        }
    }
}

/// The cases in which one node had to stop for another's revocation.
fn count_held(history: &History, handle: &Handle, verdict: &mut Verdict) {
    let Some(host) = handle.deliveries().next().map(|(_, delivery)| delivery.host) else { return };
    let fates = || handle.authority.gates.iter().filter_map(|gate| history.gates.get(&gate.id));
    let Some((at, fate)) = fates().filter_map(|fate| Some((fate.closed?, fate))).min_by_key(|(at, _)| *at)
    else {
        return;
    };
    let Some(maker) = fate.minter.or(fate.lender).filter(|maker| maker.node != host.node) else { return };
    let mut nodes: HashSet<_> = fates().filter_map(|fate| Some(fate.minter.or(fate.lender)?.node)).collect();
    nodes.insert(host.node);
    verdict.count("shares across three or more hosts that were revoked", usize::from(nodes.len() >= 3));
    let is_cut = |message: &&Message| {
        fate.closing.is_some_and(|closing| message.sent < closing)
            && message.failure().is_some_and(|(_, failure)| failure.kind == ErrorKind::Revoked)
    };
    verdict.count("calls under way that another node revoked", handle.messages.iter().filter(is_cut).count());
    let runs = |process| {
        history.outages.iter().all(|it| it.process != process || !it.fault.ends_process() || it.from > at)
    };
    let is_deposed = fate.was_closed_by_a_successor() && runs(maker) && runs(host);
    verdict.count("held gates that were revoked while a deposed maker ran", usize::from(is_deposed));
}
