//! The promise that a saved object's method which panics is undone.

use std::collections::HashSet;

use super::history::History;
use super::{Rule, Verdict};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut seen: HashSet<_> = history.survivors.iter().copied().collect();
    seen.extend(history.audited.iter().flat_map(|audited| audited.outcome.iter().flatten()));
    for (id, handle) in &history.handles {
        seen.extend(handle.messages.iter().filter_map(|message| message.seen()?.1.last));
        for (seq, message) in handle.messages.iter().enumerate().filter(|(_, message)| message.has_panicked) {
            verdict.count("methods that panicked", 1);
            if message.succeeded().is_some() {
                verdict.breach(Rule::Rollback, format!("handle {id}: message {seq} panicked and succeeded"));
            }
        }
    }
    for stamp in seen.into_iter().filter(|&stamp| history.message(stamp).is_some_and(|it| it.has_panicked)) {
        verdict.breach(Rule::Rollback, format!("{stamp:?} panicked and left a trace"));
    }
}
