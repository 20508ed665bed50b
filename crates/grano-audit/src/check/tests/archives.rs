//! Call keys, logs and files.

use grano::ErrorKind;

use super::{OBJECT, Rule, Story, failure, saved};
use crate::record::{ArchiveEvent, Event, Id};

impl Story {
    fn archive(&mut self, event: ArchiveEvent) -> &mut Self {
        self.add(Event::Archive(OBJECT, event))
    }

    fn added(&mut self, entry: Id, number: u64) -> &mut Self {
        self.archive(ArchiveEvent::Added { entry, number, is_repeat: false })
    }

    fn heard(&mut self, entry: Id, number: u64) -> &mut Self {
        self.archive(ArchiveEvent::Heard { entry, number })
    }

    fn read_back(&mut self, version: u64, is_whole: bool) -> &mut Self {
        let asked = self.archive(ArchiveEvent::Uploaded { version: 2 }).wait(1).now;
        self.archive(ArchiveEvent::Downloaded { asked, version, is_whole })
    }
}

#[test]
fn a_call_with_a_key_runs_once() {
    saved(Rule::AtMostOnce, |s| s.added(7, 1).added(7, 1), |s| s.added(7, 1).added(7, 2));
    saved(Rule::AtMostOnce, |s| s.heard(7, 1).added(7, 1), |s| s.heard(7, 1).added(7, 2));
}

#[test]
fn a_logs_reader_gets_only_saved_items_with_no_gap_or_repeat() {
    saved(Rule::Order, |s| s.heard(7, 1).heard(8, 2), |s| s.heard(7, 1).heard(9, 3));
    saved(Rule::Order, |s| s.heard(7, 1), |s| s.heard(7, 1).heard(7, 1));
    saved(Rule::SaveLost, |s| s.heard(7, 1).added(8, 2), |s| s.heard(7, 1).added(8, 1));
    saved(Rule::NeedlessFailure, |s| s, |s| s.archive(ArchiveEvent::GaveUp(failure(ErrorKind::Invalid))));
}

#[test]
fn a_file_comes_back_whole_and_is_no_older_than_the_last_confirmed() {
    saved(Rule::Truth, |s| s.read_back(2, true), |s| s.read_back(2, false));
    saved(Rule::SaveLost, |s| s.read_back(3, true), |s| s.read_back(1, true));
}
