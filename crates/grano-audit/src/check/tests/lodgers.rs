//! A move, a removal or a hand-back excuses only what it can have caused.

use grano::ErrorKind;

use super::{CLIENT, FIRST, HOST, OTHER, Rule, Story, TENANT, Telling, failure, live};
use crate::record::{Event, Id, Lodging, Origin};

const NOMAD: Id = 600;

impl Story {
    /// A nomad on the client's node gets a reference that works.
    fn lodge(&mut self) -> &mut Self {
        let (authority, lodging) =
            (self.authority.clone(), Some(Lodging { home: CLIENT.node, tenant: Some(NOMAD) }));
        self.add(Event::Storm).add(Event::Tenant { tenant: NOMAD }).by(CLIENT);
        self.add(Event::Issued { handle: OTHER, authority, origin: Origin::Made });
        self.add(Event::Held { handle: OTHER, is_settled: false, lodging }).call(OTHER, 1)
    }

    fn relocate(&mut self, tenant: Id) -> &mut Self {
        self.add(Event::Moving { tenant, to: 4 }).add(Event::Moved { tenant, outcome: Ok(()) })
    }

    fn break_other(&mut self) -> &mut Self {
        self.add(Event::Broke { handle: OTHER, failure: failure(ErrorKind::NotDelivered) })
    }
}

#[test]
fn a_holder_who_can_move_is_excused_a_break_only_if_she_has() {
    let stayed: Telling = |s| s.lodge().relocate(NOMAD + 1).break_other();
    live(Rule::NeedlessFailure, |s| s.lodge().relocate(NOMAD).break_other(), stayed);
    live(Rule::NeedlessFailure, |s| s.lodge().add(Event::Closing { gate: NOMAD }).break_other(), stayed);
}

#[test]
fn and_so_a_loss() {
    live(Rule::Lost, |s| s.lodge().send(OTHER).relocate(NOMAD).wait(11), |s| s.lodge().send(OTHER).wait(11));
}

#[test]
fn a_strangers_move_breaks_no_new_reference() {
    fn break_new(story: &mut Story, mover: Id) -> &mut Story {
        story.add(Event::Storm).relocate(mover).hold(OTHER, Origin::Made).break_other()
    }
    live(Rule::NeedlessFailure, |s| break_new(s, TENANT), |s| break_new(s, NOMAD));
}

#[test]
fn a_keeper_refuses_a_one_way_message_only_in_a_try_at_handing_back() {
    const HOME: usize = HOST.node;
    fn refuse(story: &mut Story, meanwhile: Telling) -> &mut Story {
        meanwhile(story.mint().add(Event::Storm).add(Event::Serving { home: HOME }));
        story.send(FIRST).fail(1, ErrorKind::Overloaded)
    }
    let trying: Telling = |s| refuse(s, |s| s.add(Event::HandingOver { home: HOME }).wait(11));
    live(Rule::NeedlessFailure, trying, |s| refuse(s, |s| s));
    let long_after: Telling =
        |s| refuse(s, |s| s.add(Event::HandingOver { home: HOME }).add(Event::Kept { home: HOME }).wait(11));
    live(Rule::NeedlessFailure, trying, long_after);
}
