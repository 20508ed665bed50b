//! The promise that a one-way message arrives unless its reference breaks or is revoked, that its sender's count
//! then includes it, and that no move drops one.

use std::collections::{HashMap, HashSet};

use super::delivery::{had_broken_needlessly, is_undisturbed};
use super::history::{Handle, History, Message, Outage};
use super::{Rule, SLACK, Verdict};
use crate::record::{Authority, Fault, Gate, Id, Origin, Process, Stamp, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let (mut between, mut calls) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
    let mut last_drops = HashMap::<Id, Time>::new();
    for handle in history.handles.values() {
        let last_drop = last_drops.entry(handle.authority.object).or_default();
        *last_drop = handle.dropped.unwrap_or(Time::MAX).max(*last_drop);
        between.entry(ends(handle)).or_default().push(handle);
        if let Origin::Returned(call) = handle.origin {
            calls.insert(call);
        }
    }
    for (&id, handle) in &history.handles {
        check_tally(history, id, handle, &calls, verdict);
        for (message, seq) in handle.messages.iter().zip(0..) {
            let due = message.sent + history.lease;
            if !message.is_accepted_send()
                || due >= history.last
                || history.may_be_closed(&handle.authority, due)
            {
                continue;
            }
            // A cut may fail a call whose result is another handle, and which is therefore recorded as one-way.
            let cut = planned_cut(history, handle, message.sent, due)
                .filter(|_| !calls.contains(&Stamp { handle: id, seq }));
            if let Some(cut @ (Cut::Move | Cut::Stop)) = cut {
                verdict.count(&format!("one-way messages that had to come before a cut: {cut:?}"), 1);
            }
            if message.deliveries.is_empty()
                && (cut.is_some()
                    || [message.sent, due].iter().all(|&at| is_undisturbed(history, handle, at)))
            {
                let last_drop = last_drops[&handle.authority.object];
                let (rule, fate) = fate(history, handle, message, &between[&ends(handle)], last_drop, cut);
                verdict.breach(rule, format!("handle {id}: one-way message {seq} {fate}"));
                break;
            }
        }
    }
}

/// No fault, move or revocation excuses a loss that its sender was not told of.
fn check_tally(history: &History, id: Id, handle: &Handle, calls: &HashSet<Stamp>, verdict: &mut Verdict) {
    let Some((told, counted)) = handle.tally else { return };
    // A kill may have come between the last one's record and that of its refusal.
    let has_died = handle.holders.iter().any(|holder| history.death(holder.process).is_some());
    let judged = handle.messages.iter().zip(0..).take(handle.messages.len().saturating_sub(has_died.into()));
    let is_missing = |&(it, seq): &(&Message, u32)| {
        it.is_accepted_send()
            && it.sent < told
            && it.deliveries.is_empty()
            && !calls.contains(&Stamp { handle: id, seq })
    };
    let missing = judged.filter(is_missing).count();
    verdict.count("one-way messages that had to be in a count", missing);
    if missing as u64 > counted {
        let what = format!(
            "handle {id}: {missing} one-way messages never came, and its holder was told of {counted}"
        );
        verdict.breach(Rule::Lost, what);
    }
}

/// Its holder's process, and its object's tenant.
fn ends(handle: &Handle) -> (Option<Process>, Id) {
    (handle.holders.first().map(|holder| holder.process), handle.authority.tenant)
}

/// What has ended a reference on purpose, and had to finish its one-way messages first.
#[derive(Clone, Copy, Debug)]
enum Cut {
    None,
    /// Or a hand-back.
    Move,
    /// One that says that it left nothing unfinished.
    Stop,
}

/// All that can have broken the reference in that time. Nothing, if it had yet to work, or if a fault can have.
fn planned_cut(history: &History, handle: &Handle, sent: Time, due: Time) -> Option<Cut> {
    let (authority, host) = (&handle.authority, handle.deliveries().next()?.1.host);
    let holder = handle.holders.first().filter(|holder| history.has_stayed(holder, due))?.process;
    handle.proven().filter(|&proven| proven < sent && history.homes.contains_key(&authority.tenant))?;

    // A move finishes the messages for its own tenant, and those through its grants. Its other gates just break.
    let is_others = |gate: &Gate| gate.maker != authority.tenant;
    let is_grant = |gate: &Gate| history.gates.get(&gate.id).is_some_and(|it| it.minter.is_some());
    let (grants, gates): (Vec<_>, _) = authority.gates.iter().copied().filter(is_others).partition(is_grant);
    let guards = authority.guards.iter().copied().filter(is_others).collect();
    let of_others = Authority { gates, guards, ..Authority::default() };
    let tenants: Vec<_> = grants.iter().map(|grant| grant.maker).chain([authority.tenant]).collect();
    if [sent, due].into_iter().any(|at| history.may_have_lost_a_gate(&of_others, at)) {
        return None;
    }
    let since = sent.saturating_sub(history.time_to_break());
    let homes: Vec<_> = tenants.iter().flat_map(|&tenant| history.homes_of(tenant, since, due)).collect();
    let mut nodes = vec![holder.node, host.node];
    nodes.extend(homes.iter().flat_map(|&home| history.members(home)));
    let is_clean_stop = |it: &Outage| {
        it.fault == Fault::Stop && it.process == host && history.unfinished.get(&host) == Some(&0)
    };
    let faults: Vec<_> = history.breaking_faults(&nodes, sent, due).collect();
    if !faults.is_empty() {
        return faults.into_iter().all(is_clean_stop).then_some(Cut::Stop);
    }
    // One that was still waiting when the audit was cut short has dropped nothing.
    let was_cut = |&tenant: &Id| {
        history.may_have_been_cut(tenant, sent, due)
            && history.tries(tenant, sent, due).any(|it| it.ended.is_some())
    };
    let has_moved =
        tenants.iter().any(was_cut) || homes.iter().any(|&home| history.was_handed_back(home, due));
    Some(if has_moved { Cut::Move } else { Cut::None })
}

/// What became of a message that never came. It was lost, unless the records show something else.
fn fate(
    history: &History,
    handle: &Handle,
    &Message { sent, .. }: &Message,
    neighbours: &[&Handle],
    last_drop: Time,
    cut: Option<Cut>,
) -> (Rule, &'static str) {
    // A holder who has dropped her reference hears of no break, but its neighbours in her session do.
    let broke_meanwhile = |it: &&Handle| {
        had_broken_needlessly(history, it, sent + history.time_to_break())
            && !had_broken_needlessly(history, it, sent.saturating_sub(SLACK))
    };
    let is_stuck_ahead =
        |it: &Message| it.sent < sent && it.wants_reply && it.deliveries.is_empty() && it.answer.is_none();
    // It may have waited for as long as the call before it did.
    let call_ahead = handle.messages.iter().rfind(|it| it.sent < sent && it.wants_reply);
    let answered = call_ahead.and_then(|it| it.answer.as_ref()).map_or(sent, |(at, _)| sent.max(*at));
    let waited_until = answered + history.time_to_break();
    if handle.messages.iter().any(|it| it.sent > sent && !it.deliveries.is_empty()) {
        (Rule::Lost, "was lost, and later ones came")
    } else if neighbours.iter().any(broke_meanwhile) {
        (Rule::NeedlessFailure, "went with a needless break")
    } else if history.ended_needlessly(handle, sent.saturating_sub(SLACK), waited_until) {
        (Rule::NeedlessFailure, "went with a link or a term that ended with no fault")
    } else if history.ended.is_none() && handle.messages.iter().any(is_stuck_ahead) {
        (Rule::Late, "was late: a call before it still waited when the audit was cut short")
    } else if let Some(Cut::Move) = cut {
        (Rule::Lost, "was lost in a move, or in a takeover that no fault explains")
    } else if let Some(Cut::Stop) = cut {
        (Rule::Lost, "was lost in a stop that counted nothing")
    } else if was_late(history, handle, sent, last_drop) {
        (Rule::Late, "was late: it still waited after a lease, and then its reference ended")
    } else {
        (Rule::Lost, "was lost")
    }
}

/// Whether something shows that it was still on its way after a lease, and something later can have ended its reference.
fn was_late(history: &History, handle: &Handle, sent: Time, last_drop: Time) -> bool {
    let due = sent + history.lease;
    let Some(end) = first_end(history, handle, due) else { return false };
    // It waits for the messages before it, and for those of whoever gave the reference. Later ones wait for it.
    let givers = std::iter::successors(Some(handle), |it| match it.origin {
        Origin::Passed(after) | Origin::Returned(after) => Some(&history.handles[&after.handle]),
        _ => None,
    });
    let ahead = givers.flat_map(|it| &it.messages).filter(|it| it.sent < sent);
    let behind = handle.messages.iter().filter(|it| (sent..due).contains(&it.sent));
    let was_waiting = |it: &Message| match (it.deliveries.first(), &it.answer) {
        (Some(delivery), _) => delivery.at > due,
        (None, Some((at, _))) => *at > due,
        (None, None) => it.wants_reply,
    };
    // A message that waits keeps its object, which nobody else held any more.
    let object = history.objects.get(&handle.authority.object).filter(|_| last_drop < due);
    ahead.chain(behind).any(was_waiting) || object.is_some_and(|it| it.freed.is_none_or(|freed| freed > end))
}

/// The first break, revocation or fault of either end after `since`, or the end of an audit that was cut short.
fn first_end(history: &History, handle: &Handle, since: Time) -> Option<Time> {
    let hosts = handle.deliveries().map(|(_, delivery)| delivery.host).take(1);
    let nodes: Vec<_> = hosts.chain(ends(handle).0).map(|process| process.node).collect();
    let faults = history.disturbances(since, Time::MAX).filter(|it| nodes.contains(&it.process.node));
    let breaks = handle.failures().filter(|(_, failure)| failure.is_break()).map(|(at, _)| at);
    let closing = history.first(&handle.authority, |gate| gate.closing.or(gate.expiring));
    let cut_short = history.ended.is_none().then_some(history.last);
    faults.map(|it| it.from).chain(breaks).chain(closing).chain(cut_short).min()
}
