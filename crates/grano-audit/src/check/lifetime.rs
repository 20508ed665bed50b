//! The promises about certificates, and about when objects are freed.

use std::collections::HashMap;

use super::delivery::{had_broken_needlessly, is_undisturbed};
use super::history::{Handle, History, Object};
use super::{Rule, Verdict, seconds};
use crate::record::{Id, Origin, SECOND, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let (mut of_object, mut of_certificate) = (HashMap::<Id, Vec<_>>::new(), HashMap::<Id, Vec<_>>::new());
    for handle in history.handles.values() {
        match handle.origin {
            Origin::Forged => {}
            Origin::Redeemed { certificate, by_recipient } => {
                of_certificate.entry(certificate).or_default().push((handle, by_recipient));
                if handle.deliveries().next().is_some() {
                    of_object.entry(handle.authority.object).or_default().push(handle);
                }
            }
            _ => of_object.entry(handle.authority.object).or_default().push(handle),
        }
    }
    let signed = certificates(history, &of_certificate, verdict);
    let mut slowest = 0;
    for (id, object) in &history.objects {
        let handles = of_object.get(id).map_or(&[][..], Vec::as_slice);
        if let Some(freed) = object.freed {
            verdict.count("objects freed", 1);
            let holds = |handle: &&Handle| {
                handle.dropped.is_none_or(|dropped| dropped > freed)
                    && handle
                        .holders
                        .iter()
                        .all(|holder| history.death(holder.process).is_none_or(|at| at > freed))
                    && !history.may_be_closed(&handle.authority, freed)
                    && is_undisturbed(history, handle, freed)
                    && !had_broken_needlessly(history, handle, freed)
            };
            let blame = |handle: &&Handle| history.blame(Rule::FreedEarly, handle, handle.issued, freed);
            if let Some(rule) = handles.iter().filter(|it| holds(it)).map(blame).min() {
                verdict.breach(rule, format!("object {id} was freed at {freed} while held"));
            }
        }
        let last_certificate = signed.get(id).map_or(0, |signed| signed + history.cert_ttl);
        let unwanted = handles.iter().map(|handle| wanted_until(history, handle));
        let wait =
            time_kept(history, object, unwanted.fold(object.host.since.max(last_certificate), Time::max));
        slowest = slowest.max(wait);
        if wait > 60 * SECOND {
            verdict.breach(Rule::FreedLate, format!("object {id} was kept {} s", seconds(wait)));
        }
    }
    verdict.count("seconds that the slowest free took", slowest.div_ceil(SECOND) as usize);
}

/// When the handle was let go, and the certificate that carried it had expired.
fn wanted_until(history: &History, handle: &Handle) -> Time {
    let handed_off = match handle.origin {
        Origin::Passed(_) => Some(handle.issued),
        // Another tenant's object is handed off, once the call has started and the object exists.
        Origin::Returned(call)
            if history.handles[&call.handle].authority.tenant != handle.authority.tenant =>
        {
            let started = history.message(call).and_then(|call| call.deliveries.first()).map(|it| it.at);
            let made = history.objects.get(&handle.authority.object).map(|object| object.host.since);
            started.max(made).max(Some(handle.issued))
        }
        _ => None,
    };
    let held = |holder: &super::history::Holder| handle.dropped.or(history.death(holder.process));
    handle
        .holders
        .iter()
        .map(|holder| held(holder).unwrap_or(Time::MAX))
        .fold(handed_off.map_or(handle.issued, |at| at + history.cert_ttl), Time::max)
}

/// How long a running host is known to have kept the object after `unwanted`.
fn time_kept(history: &History, object: &Object, unwanted: Time) -> Time {
    let mut own = history.outages.iter().filter(|outage| outage.process == object.host.process);
    let died = own.find(|outage| outage.fault.ends_process()).map(|outage| outage.from);
    let Some(end) = object.freed.into_iter().chain(died).chain(history.ended).min() else { return 0 };
    end.saturating_sub(unwanted) - history.time_paused(object.host.process, unwanted, end)
}

/// Checks each certificate, and returns when each object's last was signed.
fn certificates(
    history: &History,
    attempts: &HashMap<Id, Vec<(&Handle, bool)>>,
    verdict: &mut Verdict,
) -> HashMap<Id, Time> {
    let mut signed = HashMap::new();
    for (id, certificate) in &history.certificates {
        let giver = &history.handles[&certificate.after.handle];
        let last = signed.entry(giver.authority.object).or_default();
        *last = certificate.signed.max(*last);
        let attempts = attempts.get(id).map_or(&[][..], Vec::as_slice);
        let is_late = |handle: &Handle| handle.issued > certificate.signed + history.cert_ttl;
        let honoured: Vec<_> =
            attempts.iter().filter(|(handle, _)| handle.deliveries().next().is_some()).collect();
        verdict.count("certificates redeemed", honoured.len());
        verdict.count("certificates replayed, stolen or late", attempts.len() - honoured.len());
        let mut breach = |rule, what: &str| verdict.breach(rule, format!("certificate {id} {what}"));
        match honoured[..] {
            [_, _, ..] => breach(Rule::Certificate, "was redeemed twice"),
            [(_, false)] => breach(Rule::Certificate, "was redeemed by a thief"),
            [(handle, _)] if is_late(handle) => breach(Rule::Certificate, "was redeemed after it expired"),
            _ => {}
        }

        // A call after the signing succeeded, so the giver had heard from the host within a lease.
        let was_live =
            history.message(certificate.after).is_some_and(|message| message.succeeded().is_some());
        let good_until = (certificate.began + history.cert_ttl).saturating_sub(history.lease);
        if !was_live || history.may_be_closed(&giver.authority, good_until) {
            continue;
        }
        let object = history
            .objects
            .get(&giver.authority.object)
            .filter(|object| history.has_stayed(&object.host, good_until));
        let Some(Object { host, freed }) = object else { continue };
        let host_stops = history.death(host.process).is_some();
        if freed.is_some_and(|freed| freed < good_until) && !host_stops {
            breach(Rule::FreedEarly, "outlived its object");
        }
        let failed_in_time = |handle: &Handle| {
            let holder = &handle.holders[0];
            handle.messages.first().and_then(|message| message.failure()).is_some_and(|(at, _)| {
                let nodes = [holder.process.node, host.process.node];
                // On its host's node a reference comes home by its export's number, and needs no certificate.
                at < good_until
                    && holder.process != host.process
                    && history.has_stayed(holder, at)
                    && !history.was_disturbed(&nodes, at)
                    && !history.may_have_lost_a_gate(&giver.authority, at)
            })
        };
        let mut rightful =
            attempts.iter().filter(|(handle, by_recipient)| *by_recipient && !handle.holders.is_empty());
        if honoured.is_empty()
            && rightful.clone().count() == 2
            && rightful.all(|(handle, _)| failed_in_time(handle))
        {
            breach(Rule::NeedlessFailure, "was refused to its recipient");
        }
    }
    signed
}
