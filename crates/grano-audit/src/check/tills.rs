//! The promise that nothing which a saved object sends leaves before its save, or is dropped after it.

use super::history::History;
use super::{Rule, Verdict};
use crate::record::TillEvent;

pub fn check(history: &History, verdict: &mut Verdict) {
    for (till, record) in &history.tills {
        let readings_after = |time| {
            record.iter().filter_map(move |(.., event)| match event {
                TillEvent::Read { asked, entries } if *asked > time => Some(entries),
                _ => None,
            })
        };
        for &(at, by, ref event) in record {
            match *event {
                TillEvent::Shown { tape, outlet } => {
                    let is_kept = |entries: &Vec<_>| {
                        entries.get(..tape.length).is_some_and(|start| start.last() == tape.last.as_ref())
                    };
                    verdict.count(
                        &format!("saved states that were shown and read again: {outlet:?}"),
                        readings_after(at).take(1).count(),
                    );
                    if !readings_after(at).all(is_kept) {
                        verdict.breach(
                            Rule::SaveLost,
                            format!("till {till}: {outlet:?} showed {tape:?}, which is gone"),
                        );
                    }
                }
                TillEvent::Undone { entry } if readings_after(at).any(|entries| entries.contains(&entry)) => {
                    verdict
                        .breach(Rule::Truth, format!("till {till}: {entry} was called undone, and is there"));
                }
                TillEvent::AnsweredAfter(ref failure) if failure.is_break() => {
                    verdict
                        .breach(Rule::BrokenStaysBroken, format!("till {till} answered after {failure:?}"));
                }
                TillEvent::Stopped { began, saved, heard }
                    if !history.was_disturbed_between(&[by.node], began, at) =>
                {
                    verdict.count("saved changes before a shutdown", saved);
                    if heard != saved {
                        verdict.breach(
                            Rule::Shutdown,
                            format!(
                                "till {till}: {saved} changes were saved, and {heard} of their messages came"
                            ),
                        );
                    }
                }
                _ => {}
            }
        }
    }
}
