//! The promise that a holder hears of its host's death without calling.

use super::history::{Handle, History, Message};
use super::{Rule, Verdict};
use crate::record::{Fault, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let Some(ended) = history.ended else { return };
    for (id, handle) in &history.handles {
        let ends_silence =
            |pair: &&[Message]| pair[1].sent - pair[0].sent > history.lease && !pair[1].deliveries.is_empty();
        let after_silence = handle.messages.windows(2).filter(ends_silence).count();
        verdict.count("messages delivered after a lease of silence", after_silence);

        if let Some(due) = break_due(history, handle).filter(|&due| due < ended) {
            verdict.count("references held through their host's death", 1);
            if handle.broke.as_ref().is_none_or(|(at, _)| *at > due) {
                verdict.breach(Rule::Late, format!("handle {id}: no word of its host's death by {due}"));
            }
        }
    }
}

/// When the holder must know that the host has died, if it ran and kept the reference until then.
fn break_due(history: &History, handle: &Handle) -> Option<Time> {
    let (host, holder) = (handle.deliveries().next()?.1.host, handle.holders.first()?.process);
    let mut outages = history.outages.iter();
    let death = outages.find(|outage| outage.process == host && outage.fault.ends_process())?;
    // A node that is told to stop goes on serving while it catches up.
    let due = death.from.max(history.last_deliveries[&host]) + history.lease * 5 / 2;
    let was_absent = history.outages.iter().any(|outage| {
        let is_pause = outage.fault == Fault::Pause && outage.until > death.from;
        outage.process == holder && outage.from < due && (is_pause || outage.fault.ends_process())
    });
    (!was_absent && handle.dropped.is_none_or(|dropped| dropped > due)).then_some(due)
}
