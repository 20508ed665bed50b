//! The promise that `shutdown()` first delivers what its node has accepted, and counts what it drops.

use super::history::{Handle, History, Holder, Message};
use super::{Rule, Verdict};
use crate::record::{Id, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, handle) in &history.handles {
        let Some(holder) = handle.holders.first() else { continue };
        let blame = |rule| history.blame(rule, handle, handle.issued, left(history, handle));
        let sends = owed_sends(history, handle, holder).unwrap_or_default();
        verdict.count("one-way messages before a shutdown", sends.len());
        if let Some(seq) = sends.iter().find(|&&seq| handle.messages[seq].deliveries.is_empty()) {
            verdict.breach(blame(Rule::Shutdown), format!("handle {id}: one-way message {seq} was lost"));
        }
        if let Some((unfinished, dropped)) = count_and_loss(history, handle, holder) {
            verdict.count("one-way messages that a stop dropped", dropped);
            // A sender that has not answered counts as one, however many she has sent.
            if dropped > 0 && unfinished == 0 {
                verdict.breach(
                    blame(Rule::Lost),
                    format!("handle {id}: a stop dropped {dropped}, and counted nothing"),
                );
            }
        }
        let replies = owed_replies(history, handle, holder).unwrap_or_default();
        verdict.count("replies before a shutdown", replies.len());
        if let Some((seq, why)) = replies.iter().find_map(|&seq| Some((seq, handle.messages[seq].failure()?)))
        {
            verdict
                .breach(blame(Rule::Shutdown), format!("handle {id}: the reply to {seq} was lost: {why:?}"));
        }
    }
}

/// When the visiting node that holds or hosts it had shut down.
fn left(history: &History, handle: &Handle) -> Time {
    history.first(&handle.authority, |gate| gate.left).unwrap_or(handle.issued)
}

/// When this node began to shut down, if it finished and no fault of the storm got in the way.
fn orderly_leave(history: &History, gate: Id, handle: &Handle, nodes: [usize; 2]) -> Option<Time> {
    let gate = history.gates.get(&gate)?;
    let is_disturbed = history.was_disturbed_between(&nodes, handle.issued, gate.left?);
    gate.closing.filter(|_| !is_disturbed)
}

/// The one-way messages that the holder's node had accepted when it shut down.
fn owed_sends(history: &History, handle: &Handle, holder: &Holder) -> Option<Vec<usize>> {
    let host = &history
        .objects
        .get(&handle.authority.object)
        .filter(|it| history.has_stayed(&it.host, left(history, handle)))?
        .host;
    let nodes = [holder.process.node, host.process.node];
    let began = orderly_leave(history, handle.authority.gates.first()?.id, handle, nodes)?;
    let is_owed = |message: &Message| message.is_accepted_send() && message.sent < began;
    Some((0..handle.messages.len()).filter(|&seq| is_owed(&handle.messages[seq])).collect())
}

/// The calls whose methods had returned when the host's node shut down, since the next had started.
fn owed_replies(history: &History, handle: &Handle, holder: &Holder) -> Option<Vec<usize>> {
    let host =
        handle.deliveries().next().filter(|_| history.has_stayed(holder, left(history, handle)))?.1.host;
    let began = orderly_leave(history, handle.authority.tenant, handle, [holder.process.node, host.node])?;
    let last = handle.deliveries().filter(|(_, delivery)| delivery.at < began).last()?.0;
    Some((0..last).filter(|&seq| !handle.messages[seq].deliveries.is_empty()).collect())
}

/// What its visiting host's stop counted, and how many one-way messages on this working reference never started.
fn count_and_loss(history: &History, handle: &Handle, holder: &Holder) -> Option<(usize, usize)> {
    let (tenant, proven) = (
        handle.authority.tenant,
        handle.proven().filter(|_| history.has_stayed(holder, left(history, handle)))?,
    );
    orderly_leave(history, tenant, handle, [holder.process.node, handle.deliveries().next()?.1.host.node])?;
    let is_dropped = |it: &&Message| it.is_accepted_send() && it.sent > proven && it.deliveries.is_empty();
    Some((history.gates[&tenant].unfinished, handle.messages.iter().filter(is_dropped).count()))
}
