//! The promises of call keys, logs and files.

use std::collections::HashMap;

use super::history::History;
use super::{Rule, Verdict};
use crate::record::ArchiveEvent;

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, record) in &history.archives {
        let (mut numbers, mut entries, mut last_heard) = (HashMap::new(), HashMap::new(), 0);
        for (_, event) in record {
            let mut breach = |rule, what| verdict.breach(rule, format!("archive {id}: {what}: {event:?}"));
            if let ArchiveEvent::Added { entry, number, .. } | ArchiveEvent::Heard { entry, number } = *event
            {
                if *entries.entry(number).or_insert(entry) != entry {
                    breach(Rule::SaveLost, "another entry had been shown there");
                } else if *numbers.entry(entry).or_insert(number) != number {
                    breach(Rule::AtMostOnce, "a call with a key ran twice");
                }
            }
            match *event {
                ArchiveEvent::Added { is_repeat, .. } => {
                    verdict.count("calls with a key that were repeated", is_repeat.into())
                }
                ArchiveEvent::Heard { number, .. } => {
                    if number != std::mem::replace(&mut last_heard, number) + 1 {
                        breach(Rule::Order, "its reader had a gap or a repeat");
                    }
                    verdict.count("items that a log's reader got", 1);
                }
                ArchiveEvent::GaveUp(_) => breach(Rule::NeedlessFailure, "a retry or a reader gave up"),
                ArchiveEvent::Uploaded { .. } => {}
                ArchiveEvent::Downloaded { asked, version, is_whole } => {
                    let is_stale = record.iter().any(|(at, event)| {
                        matches!(*event, ArchiveEvent::Uploaded { version: newer } if *at < asked && newer > version)
                    });
                    if is_stale {
                        breach(Rule::SaveLost, "a later file had been confirmed");
                    } else if !is_whole {
                        breach(Rule::Truth, "a file was cut or damaged");
                    }
                    verdict.count("files that were read back", (version > 0).into());
                }
            }
        }
    }
}
