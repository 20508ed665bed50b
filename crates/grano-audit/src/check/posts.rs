//! The promises of posts and saved references, judged by what their two ends have saved.

use super::history::History;
use super::{Rule, SLACK, Verdict};
use crate::record::{Fault, Letter, Mail, Manner, PostEvent, Tie, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, record) in &history.posts {
        let time_of =
            |is_it: fn(&PostEvent) -> bool| record.iter().find(|(_, it)| is_it(it)).map(|(at, _)| *at);
        let revoked = time_of(|it| matches!(it, PostEvent::Revoked));
        let (Some((_, PostEvent::Tied { tie, .. })), Some((read_at, sender, receiver))) = (
            record.first(),
            record.iter().find_map(|(_, event)| match event {
                PostEvent::Read { asked, sender, receiver } => Some((*asked, sender, receiver)),
                _ => None,
            }),
        ) else {
            // An audit that was cut short has a violation for that, and never tried.
            if history.ended.is_some() {
                verdict.breach(Rule::Progress, format!("trays {id} could not be read at the end"));
            }
            continue;
        };
        let mut breach =
            |rule, letter: &Letter, what| verdict.breach(rule, format!("trays {id}: {letter:?} {what}"));
        let arrivals = |letter: &Letter| receiver.received.iter().filter(|(it, _)| it == letter).count();
        let returns = |letter: &Letter| sender.returned.iter().filter(|it| *it == letter).count();

        for (at, event) in record {
            if let PostEvent::Confirmed(letter) = event
                && *at < read_at
                && !if letter.is_post() { sender.posted.contains(letter) } else { arrivals(letter) > 0 }
            {
                breach(Rule::SaveLost, letter, "was confirmed, and is gone");
            }
        }
        for letter in &sender.posted {
            if arrivals(letter) + returns(letter) != 1 {
                breach(Rule::ExactlyOnce, letter, "did not either arrive or come back, once");
            } else if returns(letter) > 0 && time_of(|it| matches!(it, PostEvent::Revoking)).is_none() {
                breach(Rule::NeedlessFailure, letter, "came back with nothing revoked");
            }
        }
        let mut in_order = sender.posted.iter();
        for (letter, at) in &receiver.received {
            if arrivals(letter) > 1 {
                breach(Rule::AtMostOnce, letter, "arrived twice");
            } else if letter.is_post() && !sender.posted.contains(letter) {
                breach(Rule::SaveLost, letter, "arrived, and its sender's change is gone");
            } else if letter.manner == Manner::Post && !in_order.any(|it| it == letter) {
                breach(Rule::Order, letter, "was overtaken");
            }
            // A guard is checked at the sending.
            let is_late = |end| *tie != Tie::Guard && cleared(history, receiver, letter, *at) > end;
            if revoked.is_some_and(|end| letter.written > end || is_late(end)) {
                breach(Rule::Revocation, letter, "arrived after the revocation");
            }
        }
        for (letter, _) in &receiver.received {
            verdict.count(&format!("messages on saved references: {:?}", letter.manner), 1);
        }
        verdict.count(&format!("posts that a revocation sent back: {tie:?}"), sender.returned.len());
    }
}

/// The earliest that a letter can have passed its gates. A pause of its own process can fall between that and its
/// method's first line, but only for the tray's first letter after that pause.
fn cleared(history: &History, receiver: &Mail, letter: &Letter, at: Time) -> Time {
    let process = history.receivers.get(&(letter.id, at));
    let mut pauses =
        history.outages.iter().filter(|it| it.fault == Fault::Pause && Some(&it.process) == process);
    let pause = pauses.rfind(|pause| (pause.until..pause.until + SLACK).contains(&at));
    let is_first_since = |time| receiver.received.iter().all(|(_, other)| !(time..at).contains(other));
    pause.filter(|pause| is_first_since(pause.until)).map_or(at, |pause| pause.from)
}
