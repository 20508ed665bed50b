//! The promises about messages: who gets them, how often, in what order, and what errors mean.

use std::iter::successors;

use grano::ErrorKind;

use super::history::{Delivery, Handle, History, Message};
use super::{Rule, SLACK, Verdict, seconds};
use crate::record::{Failure, Id, Mercy, Origin, Process, Stamp, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (&id, handle) in &history.handles {
        let mut breach = |rule, what: String| verdict.breach(rule, format!("handle {id}: {what}"));
        each_message(history, id, handle, &mut breach);
        order(history, handle, &mut breach);
        after_a_break(handle, &mut breach);
        // Slowness can break a reference or fill a queue, but makes no other error true.
        let needs_cores = |&(at, failure): &(Time, &Failure)| {
            (failure.is_break() || failure.kind == ErrorKind::Overloaded) && history.was_starved(at)
        };
        let needless = handle.failures().filter(|(at, failure)| is_needless(history, handle, *at, failure));
        if let Some(worst @ (at, failure)) = needless.min_by_key(needs_cores) {
            let (way, origin) = (handle.authority.way, handle.origin);
            let evidence = format!("handle {id}: {way:?}, {origin:?}, at {at}: {failure:?}");
            verdict.needless_failure(needs_cores(&worst), evidence);
        }
        count(history, handle, verdict);
    }
    verdict.count("deliveries beside another worker's", history.side_by_side);
    verdict.count("large messages and replies", history.weighed.len());
    for (stamp, _) in history.weighed.iter().filter(|(_, is_intact)| !is_intact) {
        verdict.breach(Rule::Truth, format!("{stamp:?} or its reply was damaged"));
    }
    for stamp in &history.phantoms {
        verdict.breach(Rule::Authority, format!("{stamp:?} was delivered and never sent"));
    }
    for (at, trouble) in history.troubles.iter().filter(|(at, _)| is_calm(history, *at)) {
        verdict.breach(Rule::NeedlessFailure, format!("at {at}: {trouble}"));
    }
}

fn count(history: &History, handle: &Handle, verdict: &mut Verdict) {
    let delivered = handle.deliveries().count();
    verdict.count("messages sent", handle.messages.len());
    verdict.count("messages delivered", delivered);
    for (_, failure) in handle.messages.iter().filter_map(Message::failure) {
        verdict.count(&format!("messages that failed: {:?}", failure.kind), 1);
    }
    if was_shed_and_killed(history, handle) {
        verdict.count("references that went on after a shed call, until their host's death", 1);
    }
    if handle.follows.is_some() && delivered > 0 {
        verdict.count("references shared after writes through an equal one", 1);
    }
    let giver_left = handle.relayed_by.and_then(|tenant| history.gates.get(&tenant)?.closed);
    if giver_left.is_some_and(|left| handle.deliveries().any(|(_, delivery)| delivery.at > left)) {
        verdict.count("references that outlived a giver on their node", 1);
    }
    match handle.origin {
        Origin::Forged => verdict.count("guesses", 1),
        Origin::Passed(_) if delivered > 0 => verdict.count("references passed on and used", 1),
        Origin::Opened if delivered > 0 => verdict.count("tickets opened and used", 1),
        _ => {}
    }
}

/// Here a break could hide a refusal, and so a gap.
fn was_shed_and_killed(history: &History, handle: &Handle) -> bool {
    let failed_as =
        |kind| move |it: &Message| it.wants_reply && it.failure().is_some_and(|(_, why)| why.kind == kind);
    let Some(shed) = handle.messages.iter().position(failed_as(ErrorKind::Overloaded)) else { return false };
    handle.deliveries().any(|(seq, delivery)| seq > shed && history.death(delivery.host).is_some())
        && handle.messages.iter().any(failed_as(ErrorKind::OutcomeUnknown))
}

fn each_message(history: &History, id: Id, handle: &Handle, breach: &mut impl FnMut(Rule, String)) {
    if handle.holders.len() > 1 {
        breach(Rule::AtMostOnce, "the call that passed it arrived twice".into());
    }
    for (seq, delivery) in handle.deliveries() {
        if handle.origin == Origin::Forged || delivery.object != handle.authority.object {
            breach(
                Rule::Authority,
                format!("{:?}, message {seq} reached {}", handle.origin, delivery.object),
            );
        }
    }
    let holder_lives = handle.holders.iter().all(|holder| history.death(holder.process).is_none());
    for (message, seq) in handle.messages.iter().zip(0..) {
        let is_delivered = !message.deliveries.is_empty();
        if message.deliveries.len() > 1 {
            breach(Rule::AtMostOnce, format!("message {seq} arrived {} times", message.deliveries.len()));
        }
        if let Some(deadline) = message.deadline
            && let Some(late) = message.deliveries.iter().find(|it| it.cleared > deadline + SLACK)
        {
            breach(Rule::Deadline, format!("message {seq} started {} s late", seconds(late.at - deadline)));
        }
        match &message.answer {
            Some((_, Err(failure))) if is_delivered && failure.rules_out_delivery() => {
                breach(Rule::Truth, format!("message {seq} ran, but failed with {failure:?}"));
            }
            Some((_, Ok(_))) if !is_delivered => {
                breach(Rule::Truth, format!("message {seq} succeeded unrun"))
            }
            Some((_, Ok(Some(seen))))
                if (seen.stamp, seen.object) != (Stamp { handle: id, seq }, handle.authority.object) =>
            {
                breach(Rule::Truth, format!("message {seq} was answered with {seen:?}"));
            }
            None if message.wants_reply && holder_lives && history.ended.is_some() => {
                breach(Rule::Progress, format!("{:?}, message {seq} was never answered", handle.origin));
            }
            _ => {}
        }
    }
}

/// Whether later messages may pass this one, since its sender was told that there was no room for it, or had
/// withdrawn it by `at` and it never ran.
fn may_be_passed(history: &History, handle: &Handle, message: &Message, at: Time) -> bool {
    // A host that must never be late with another node's deadline is a little early, and its caller is then told so.
    let may_be_early = match &message.answer {
        Some((_, answer)) => {
            answer.as_ref().is_err_and(|it| matches!(it.kind, ErrorKind::Cancelled | ErrorKind::TimedOut))
        }
        None => message.deadline.is_some_and(|deadline| was_ending_by(history, handle, deadline + SLACK)),
    };
    let is_late =
        message.deadline.is_some_and(|deadline| deadline <= at + if may_be_early { SLACK } else { 0 });
    let was_withdrawn = is_late || message.cancelled.is_some_and(|time| time <= at);
    message.failure().is_some_and(|(_, failure)| failure.kind == ErrorKind::Overloaded)
        || was_withdrawn && message.deliveries.is_empty()
}

/// Whether its holder's kill or stop had begun.
fn was_ending_by(history: &History, handle: &Handle, at: Time) -> bool {
    let mut ends = history.outages.iter().filter(|it| it.fault.ends_process() && it.from <= at);
    ends.any(|end| handle.holders.iter().any(|holder| holder.process == end.process))
}

/// The first of its messages before `end` that should have arrived by `at`, and had not.
fn missing(history: &History, handle: &Handle, end: usize, at: Time) -> Option<usize> {
    let arrived = |message: &Message| message.deliveries.iter().any(|delivery| delivery.at <= at);
    handle.messages[..end]
        .iter()
        .position(|message| !arrived(message) && !may_be_passed(history, handle, message, at))
}

fn order(history: &History, handle: &Handle, breach: &mut impl FnMut(Rule, String)) {
    let overtaking =
        |(seq, delivery): (usize, &Delivery)| Some((seq, missing(history, handle, seq, delivery.at)?));
    if let Some((seq, earlier)) = handle.deliveries().find_map(overtaking) {
        let answer = &handle.messages[earlier].answer;
        breach(Rule::Order, format!("{:?}, message {seq} came before {earlier}: {answer:?}", handle.origin));
    }
    let given_after = match handle.origin {
        Origin::Passed(after) => after,
        Origin::Redeemed { certificate, .. } => history.certificates[&certificate].after,
        _ => return,
    };
    for after in [given_after].into_iter().chain(handle.follows) {
        hand_off_order(history, handle, after, breach);
    }
}

fn hand_off_order(
    history: &History,
    handle: &Handle,
    given_after: Stamp,
    breach: &mut impl FnMut(Rule, String),
) {
    let Some(first) = handle.deliveries().map(|(_, delivery)| delivery.at).min() else { return };
    let giver = &history.handles[&given_after.handle];
    // Messages that were still queued when the giver's own session broke must never be delivered.
    let was_purged = |seq: &usize| {
        let lost = &giver.messages[*seq..given_after.seq as usize];
        let holder = &giver.holders[0];
        let is_cut_off = |host: Process| history.was_disturbed(&[holder.process.node, host.node], first);
        let may_have_broken = !is_calm(history, first)
            && (!history.has_stayed(holder, first)
                || handle.deliveries().any(|(_, delivery)| is_cut_off(delivery.host)));
        // Another handle to the object may be a hand-off that was never completed.
        let is_another = handle.follows == Some(given_after);
        let never_worked = is_another && !is_calm(history, first) && giver.deliveries().next().is_none();
        let has_own_gates = giver
            .authority
            .gates
            .iter()
            .any(|gate| handle.authority.gates.iter().all(|kept| kept.id != gate.id));
        let ended_alone = never_worked
            || (is_another || has_own_gates)
                && (history.may_be_closed(&giver.authority, first)
                    || history.may_have_lost_a_gate(&giver.authority, first));
        lost.iter().all(|message| message.deliveries.is_empty())
            && (may_have_broken || ended_alone || had_broken_needlessly(history, giver, first))
    };
    let overtaken = missing(history, giver, given_after.seq as usize, first);
    if let Some(seq) = overtaken.filter(|seq| !was_purged(seq)) {
        let lost = &giver.messages[seq..given_after.seq as usize];
        let rule = match lost.iter().all(|message| message.deliveries.is_empty()) {
            true => history.blame(Rule::HandOffOrder, giver, lost[0].sent.saturating_sub(SLACK), first),
            false => Rule::HandOffOrder,
        };
        breach(rule, format!("it came before message {seq} of its giver {}", given_after.handle));
    }
}

fn after_a_break(handle: &Handle, breach: &mut impl FnMut(Rule, String)) {
    let broke = handle.failures().filter(|(_, failure)| failure.is_break()).min_by_key(|(at, _)| *at);
    for (seq, delivery) in handle.deliveries() {
        let cleared = delivery.cleared.max(handle.messages[seq].sent);
        if let Some((at, failure)) = broke.filter(|(at, _)| cleared > *at) {
            let late = seconds(delivery.at - at);
            breach(Rule::BrokenStaysBroken, format!("message {seq} came {late} s after {failure:?}"));
        }
    }
}

fn is_calm(history: &History, at: Time) -> bool {
    history.storm.is_none_or(|storm| at < storm)
}

/// Whether the handle, or the one that it was still waiting on, may have been cut off on purpose.
fn may_be_closed(history: &History, handle: &Handle, at: Time) -> bool {
    let awaited = successors(Some(handle), |handle| match handle.origin {
        Origin::Passed(parent) | Origin::Returned(parent) if handle.deliveries().next().is_none() => {
            Some(&history.handles[&parent.handle])
        }
        _ => None,
    });
    let mut closing = awaited.flat_map(|handle| history.closing(&handle.authority, at));
    // A document that was put back must not end with its mover's access, however soon that comes.
    closing.any(|gate| !handle.authority.spared.contains(&(gate, Mercy::Moved)))
}

fn is_needless(history: &History, handle: &Handle, at: Time, failure: &Failure) -> bool {
    if handle.origin == Origin::Forged || may_be_closed(history, handle, at) {
        return false;
    } else if matches!(handle.origin, Origin::Redeemed { .. }) {
        // Most of these are meant to fail. `lifetime` checks the certificates that are not.
        return failure.kind == ErrorKind::Revoked;
    }
    let needs_a_cause =
        matches!(failure.kind, ErrorKind::Revoked | ErrorKind::Cancelled | ErrorKind::TimedOut);
    let is_refused_send = |it: &Message| {
        failure.kind == ErrorKind::Overloaded
            && !it.wants_reply
            && it.failure().is_some_and(|(seen, _)| seen == at)
    };
    let is_shut = || {
        handle.messages.iter().any(is_refused_send)
            && history.may_be_shut(&handle.authority, handle.holders.first(), at)
    };
    let has_no_excuse = || is_undisturbed(history, handle, at) || should_have_worked(history, handle, at);
    is_calm(history, at) || needs_a_cause || has_no_excuse() && !is_shut()
}

/// Whether nothing can have kept a new reference from working. Its way to its holder may have led through any node.
fn should_have_worked(history: &History, handle: &Handle, at: Time) -> bool {
    let mut sources = successors(Some(handle), |it| match it.origin {
        Origin::Passed(source) | Origin::Returned(source) => Some(&history.handles[&source.handle]),
        _ => None,
    });
    let first_failure = handle.failures().map(|(at, _)| at).fold(at, Time::min);
    let is_sound = |it: &Handle| {
        let has_stayed = |peer| history.has_stayed(peer, first_failure);
        let mut tenants = it.authority.makers().chain([it.authority.tenant]).chain(it.relayed_by);
        // A source that had failed is judged by itself.
        let has_failed = !std::ptr::eq(it, handle) && it.failures().any(|(seen, _)| seen <= at + SLACK);
        history.objects.get(&it.authority.object).is_some_and(|object| has_stayed(&object.host))
            && it.holders.first().is_some_and(has_stayed)
            && tenants.all(|tenant| history.is_in_place(tenant, first_failure))
            && !matches!(it.origin, Origin::Redeemed { .. } | Origin::Forged)
            && !has_failed
    };
    let nodes = Vec::from_iter(0..history.nodes);
    handle.proven().is_none() && !history.was_disturbed(&nodes, first_failure) && sources.all(is_sound)
}

/// Whether its holder had seen a break by `at` that is itself a violation. What follows from that is no further one.
pub fn had_broken_needlessly(history: &History, handle: &Handle, at: Time) -> bool {
    let mut breaks = handle.failures().filter(|(seen, failure)| *seen < at && failure.is_break());
    breaks.any(|(seen, failure)| is_needless(history, handle, seen, failure))
}

/// Whether this is a working reference that no takeover or move can break, between nodes that have had no fault lately.
pub fn is_undisturbed(history: &History, handle: &Handle, at: Time) -> bool {
    let (Some((_, delivery)), Some(holder)) = (handle.deliveries().next(), handle.holders.first()) else {
        return false;
    };
    // A reference goes on working after `Overloaded`.
    let ends = handle.failures().filter(|(_, failure)| failure.kind != ErrorKind::Overloaded);
    let first_failure = ends.map(|(at, _)| at).fold(at, Time::min);
    let has_host_stayed = match history.objects.get(&handle.authority.object) {
        Some(object) => history.has_stayed(&object.host, first_failure),
        None => {
            handle.authority.is_saved && history.has_kept_its_term(handle.authority.tenant, first_failure)
        }
    };
    handle.proven().is_some_and(|proven| proven < first_failure)
        && has_host_stayed
        && history.has_stayed(holder, first_failure)
        && !history.was_disturbed(&[holder.process.node, delivery.host.node], first_failure)
        && !history.may_have_lost_a_gate(&handle.authority, first_failure)
}
