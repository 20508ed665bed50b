use grano::ErrorKind;

use super::{CLIENT, OBJECT, Rule, Story, failure, saved};
use crate::record::{Event, Fault, Id, Outlet, Tape, TillEvent};

impl Story {
    fn show(&mut self, length: usize, last: Id) -> &mut Self {
        let tape = Tape { length, last: Some(last) };
        self.add(Event::Till(OBJECT, TillEvent::Shown { tape, outlet: Outlet::LateAnswer }))
    }

    fn read(&mut self, entries: &[Id]) -> &mut Self {
        let asked = self.wait(1).now;
        self.add(Event::Till(OBJECT, TillEvent::Read { asked, entries: entries.to_vec() }))
    }

    fn undo(&mut self, entry: Id) -> &mut Self {
        self.add(Event::Till(OBJECT, TillEvent::Undone { entry }))
    }

    fn stop(&mut self, saved: usize, heard: usize) -> &mut Self {
        self.add(Event::Till(OBJECT, TillEvent::Stopped { began: self.now, saved, heard }))
    }
}

#[test]
fn what_a_till_has_shown_stays() {
    saved(Rule::SaveLost, |it| it.read(&[7]).show(2, 8).read(&[7, 8, 9]), |it| it.show(2, 8).read(&[7]));
    saved(Rule::SaveLost, |it| it.show(2, 8).read(&[7, 8]), |it| it.show(2, 8).read(&[7, 8]).read(&[7, 9]));
}

#[test]
fn what_was_called_undone_is_gone() {
    saved(Rule::Truth, |it| it.undo(8).read(&[7]), |it| it.undo(8).read(&[7, 8]));
}

#[test]
fn a_till_answers_nothing_after_a_break() {
    fn after(story: &mut Story, kind: ErrorKind) -> &mut Story {
        story.add(Event::Till(OBJECT, TillEvent::AnsweredAfter(failure(kind))))
    }
    saved(
        Rule::BrokenStaysBroken,
        |it| after(it, ErrorKind::Failed),
        |it| after(it, ErrorKind::OutcomeUnknown),
    );
}

#[test]
fn a_shutdown_keeps_no_change_without_its_message() {
    saved(Rule::Shutdown, |it| it.stop(5, 5), |it| it.stop(5, 4));
    saved(Rule::Shutdown, |it| it.storm(CLIENT, Fault::Pause).stop(5, 4), |it| it.stop(5, 4));
}
