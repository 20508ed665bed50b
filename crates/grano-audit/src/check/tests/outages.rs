//! Which faults excuse a break.

use grano::ErrorKind;

use super::{CLIENT, FIRST, HOST, OTHER, Rule, Story, Telling, Time, live};
use crate::record::{Event, Fault, Origin, Process};

/// With the client's node, it keeps the host's ledger.
const KEEPER: Process = Process { node: 2, life: 0 };

impl Story {
    fn suffer(&mut self, process: Process, fault: Fault, seconds: Time) -> &mut Self {
        let from = self.now;
        self.wait(seconds).add(Event::Fault { process, fault, from })
    }

    fn snap(&mut self) -> &mut Self {
        self.ask().fail(1, ErrorKind::NotDelivered)
    }

    /// Makes the reference a grant's, and begins the storm.
    fn granted(&mut self) -> &mut Self {
        self.mint().add(Event::Storm)
    }
}

#[test]
fn an_outage_of_up_to_four_seconds_excuses_no_break() {
    let brief: Telling = |s| s.add(Event::Storm).suffer(HOST, Fault::Pause, 3).snap();
    live(Rule::NeedlessFailure, |s| s.add(Event::Storm).suffer(HOST, Fault::Pause, 5).snap(), brief);
    live(Rule::NeedlessFailure, |s| s.add(Event::Storm).suffer(HOST, Fault::Kill, 0).snap(), brief);
}

#[test]
fn nor_does_it_excuse_a_loss() {
    live(
        Rule::Lost,
        |s| s.add(Event::Storm).send(FIRST).suffer(HOST, Fault::Mute, 5).wait(11),
        |s| s.add(Event::Storm).send(FIRST).suffer(HOST, Fault::Mute, 3).wait(11),
    );
}

#[test]
fn outages_that_come_close_together_add_up() {
    fn two(story: &mut Story, gap: Time) -> &mut Story {
        story.add(Event::Storm).suffer(HOST, Fault::Mute, 3).wait(gap).suffer(CLIENT, Fault::Pause, 3).snap()
    }
    live(Rule::NeedlessFailure, |s| two(s, 1), |s| two(s, 5));
}

#[test]
fn one_keepers_fault_ends_no_grants_gate_unless_it_serves() {
    let alone: Telling = |s| s.granted().suffer(KEEPER, Fault::Kill, 12).snap();
    let serving: Telling = |s| {
        s.granted().add(Event::Serving { home: HOST.node }).by(KEEPER).suffer(KEEPER, Fault::Kill, 12).snap()
    };
    live(Rule::NeedlessFailure, serving, alone);
    let with_the_other: Telling =
        |s| s.granted().suffer(KEEPER, Fault::Kill, 12).wait(10).suffer(CLIENT, Fault::Pause, 1).snap();
    live(Rule::NeedlessFailure, with_the_other, alone);
}

#[test]
fn a_reference_that_has_yet_to_work_breaks_only_after_some_node_s_fault() {
    fn break_new(story: &mut Story) -> &mut Story {
        let failure = super::failure(ErrorKind::NotDelivered);
        story.hold(OTHER, Origin::Made).add(Event::Broke { handle: OTHER, failure })
    }
    let honest: Telling = |s| break_new(s.add(Event::Storm).suffer(KEEPER, Fault::Kill, 0));
    live(Rule::NeedlessFailure, honest, |s| break_new(s.add(Event::Storm)));
    live(Rule::NeedlessFailure, honest, |s| break_new(s.add(Event::Storm).suffer(KEEPER, Fault::Pause, 3)));
}

#[test]
fn a_saved_objects_reference_breaks_only_after_a_fault_too() {
    let honest: Telling = |s| s.add(Event::Storm).suffer(HOST, Fault::Kill, 0).snap();
    super::saved(Rule::NeedlessFailure, honest, |s| {
        s.add(Event::Storm).suffer(KEEPER, Fault::Kill, 0).snap()
    });
}
