//! The promises about tickets and saved state.

use std::collections::{HashMap, HashSet};

use grano::ErrorKind;

use super::history::History;
use super::{Rule, Verdict};
use crate::record::{Id, Origin, Seen, Stamp, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut final_notes = HashMap::new();
    for audited in &history.audited {
        let authority = &audited.authority;
        let ended = history.first(authority, |gate| gate.closed.or(gate.expired));
        match &audited.outcome {
            // An expiry may fall between the last look and its record, so that gets a second's grace.
            Ok(_) if ended.is_some_and(|ended| ended + crate::record::SECOND < audited.at) => {
                verdict.breach(Rule::Revocation, format!("{authority:?} opens again"));
            }
            Ok(notes) => {
                verdict.count("tickets that stand at the end", 1);
                final_notes.insert(authority.object, notes);
            }
            Err(_) if history.may_be_closed(authority, audited.at) => {
                verdict.count("tickets that stay dead", 1)
            }
            Err(failure) => verdict.breach(Rule::TicketLost, format!("{authority:?}: {failure:?}")),
        }
    }
    if history.ended.is_some() && history.audited.len() < history.minted {
        verdict.breach(Rule::Progress, "some tickets were not tried at the end".into());
    }

    let mut sightings = HashMap::<Id, Vec<Sighting>>::new();
    for (id, handle) in &history.handles {
        let is_refused = |(at, failure): &(Time, &crate::record::Failure)| {
            failure.kind == ErrorKind::Refused && !history.may_be_closed(&handle.authority, *at)
        };
        if let Some((at, failure)) =
            handle.failures().find(is_refused).filter(|_| handle.origin == Origin::Opened)
        {
            verdict.breach(Rule::TicketLost, format!("handle {id}, at {at}: {failure:?}"));
        }
        if handle.authority.is_saved {
            let seen = handle.messages.iter().filter_map(|message| {
                message.seen().map(|(answered, seen)| Sighting { sent: message.sent, answered, seen })
            });
            sightings.entry(handle.authority.object).or_default().extend(seen);
        }
    }
    for (object, sightings) in &mut sightings {
        verdict.count("replies from saved objects", sightings.len());
        let notes = final_notes.get(object).map(|notes| notes.as_slice());
        if let Some(what) = went_back(sightings).or_else(|| forked(sightings, notes)) {
            verdict.breach(Rule::SaveLost, format!("object {object}: {what}"));
        }
    }
}

/// What one reply revealed of a saved object.
struct Sighting {
    sent: Time,
    answered: Time,
    seen: Seen,
}

/// A call that saw less than some reply had shown before the call was sent.
fn went_back(sightings: &mut [Sighting]) -> Option<String> {
    sightings.sort_by_key(|sighting| sighting.answered);
    let mut most = 0;
    let known: Vec<u64> = sightings
        .iter()
        .map(|sighting| sighting.seen.notes)
        .map(|notes| {
            most = notes.max(most);
            most
        })
        .collect();
    sightings.iter().find_map(|Sighting { sent, seen, .. }| {
        let earlier = sightings.partition_point(|other| other.answered < *sent);
        let known = *known[..earlier].last()?;
        (seen.notes < known).then(|| format!("{seen:?} after it had shown {known} notes"))
    })
}

/// Two accounts of the object's notes that cannot both be true.
fn forked(sightings: &[Sighting], final_notes: Option<&[Stamp]>) -> Option<String> {
    let mut notes: HashMap<u64, Stamp> = (1..).zip(final_notes.unwrap_or_default().iter().copied()).collect();
    if notes.values().collect::<HashSet<_>>().len() < notes.len() {
        return Some("a note was saved twice".into());
    }
    sightings.iter().find_map(|Sighting { seen, .. }| {
        let last = seen.last?;
        let is_gone = final_notes.is_some_and(|notes| seen.notes > notes.len() as u64);
        (is_gone || *notes.entry(seen.notes).or_insert(last) != last)
            .then(|| format!("{seen:?} did not last"))
    })
}
