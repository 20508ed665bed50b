//! One-way messages that never came.

use grano::ErrorKind;

use super::{CLIENT, FIRST, HOST, OTHER, Rule, Story, TENANT, Telling, failure, live, saved};
use crate::record::{Event, Fault, Gate, Origin, Process};

impl Story {
    fn broken(&mut self, handle: u64) -> &mut Self {
        self.add(Event::Broke { handle, failure: failure(ErrorKind::NotDelivered) })
    }

    fn move_away(&mut self) -> &mut Self {
        self.add(Event::Moving { tenant: TENANT, to: 4 })
            .add(Event::Moved { tenant: TENANT, outcome: Ok(()) });
        self.broken(FIRST).wait(11)
    }

    fn stop_host(&mut self, unfinished: usize) -> &mut Self {
        let from = self.add(Event::Storm).now;
        self.add(Event::Stopped { unfinished }).by(HOST);
        self.add(Event::Fault { process: HOST, fault: Fault::Stop, from }).broken(FIRST).wait(11)
    }
}

#[test]
fn one_that_waited_until_a_fault_was_late_and_not_lost() {
    fn fault(story: &mut Story) -> &mut Story {
        story.storm(HOST, Fault::Mute).broken(FIRST)
    }
    let breaches = |telling: Telling| telling(Story::new(false).send(FIRST).send(FIRST)).breaches();
    assert_eq!(breaches(|s| fault(s.wait(11).deliver(FIRST, 1))), [Rule::Late]);
    assert_eq!(breaches(|s| fault(s.deliver(FIRST, 1).wait(11))), [Rule::Lost]);
    assert_eq!(breaches(|s| s.wait(11).deliver(FIRST, 1).wait(11)), [Rule::Lost]);
}

#[test]
fn one_whose_object_was_freed_first_was_lost_and_not_late() {
    let breaches = |telling: Telling| telling(Story::new(false).send(FIRST).release().wait(11)).breaches();
    assert_eq!(breaches(|s| s.storm(HOST, Fault::Mute).free()), [Rule::Late]);
    assert_eq!(breaches(|s| s.free().storm(HOST, Fault::Mute)), [Rule::Lost]);
}

#[test]
fn one_that_was_on_its_way_when_the_audit_was_cut_short_is_not_lost() {
    let mut story = Story::new(false);
    story.send(FIRST).add(Event::Mishap { what: String::new() }).wait(20).add(Event::Starved { wait: 0 });
    assert!(super::judge(story.entries).violations.iter().all(|it| it.rule == Rule::Progress));
}

#[test]
fn one_that_went_with_a_needless_break_is_reported_as_that() {
    let mut story = Story::new(false);
    story.hold(OTHER, Origin::Made).call(OTHER, 1).send(FIRST).release();
    assert_eq!(story.clone().broken(OTHER).wait(11).breaches(), [Rule::NeedlessFailure]);
    assert_eq!(story.wait(26).broken(OTHER).breaches(), [Rule::Lost, Rule::NeedlessFailure]);
}

#[test]
fn a_move_drops_none() {
    let dropped: Telling = |s| s.add(Event::Storm).send(FIRST).move_away();
    saved(Rule::Lost, |s| s.add(Event::Storm).send(FIRST).deliver(FIRST, 1).move_away(), dropped);
    saved(
        Rule::Lost,
        |s| s.storm(Process { node: 2, life: 0 }, Fault::Mute).send(FIRST).move_away(),
        dropped,
    );
}

#[test]
fn a_hand_back_drops_none() {
    fn hand_back(story: &mut Story) -> &mut Story {
        for server in [CLIENT, HOST] {
            story.add(Event::Serving { home: HOST.node }).by(server);
        }
        story.add(Event::Storm).broken(FIRST).wait(11)
    }
    saved(Rule::Lost, |s| hand_back(s.send(FIRST).deliver(FIRST, 1)), |s| hand_back(s.send(FIRST)));
}

#[test]
fn a_stop_counts_what_it_drops() {
    live(Rule::Lost, |s| s.send(FIRST).stop_host(1), |s| s.send(FIRST).stop_host(0));

    fn leave(story: &mut Story, unfinished: usize) -> &mut Story {
        story.add(Event::Closing { gate: TENANT }).send(FIRST).add(Event::Left { gate: TENANT, unfinished })
    }
    live(Rule::Lost, |s| leave(s, 1), |s| leave(s, 0));
}

#[test]
fn no_fault_excuses_a_loss_that_its_sender_was_not_told_of() {
    fn lose_two(story: &mut Story, lost: u64) -> &mut Story {
        story.send(FIRST).send(FIRST).storm(HOST, Fault::Mute).add(Event::Tallied { handle: FIRST, lost });
        story.broken(FIRST).wait(11)
    }
    live(Rule::Lost, |s| lose_two(s, 2), |s| lose_two(s, 1));
}

#[test]
fn nor_does_the_move_of_a_tenant_whose_grant_it_passes() {
    const SHARER: u64 = 500;
    fn share_and_move(story: &mut Story, is_delivered: bool) -> &mut Story {
        story.authority.gates.push(Gate { id: 501, maker: SHARER, is_membrane: true, is_held: true });
        story.add(Event::Tenant { tenant: SHARER }).by(Process { node: 2, life: 0 });
        story.mint().add(Event::Storm).hold(OTHER, Origin::Opened).call(OTHER, 1).send(OTHER);
        if is_delivered {
            story.deliver(OTHER, 1);
        }
        story
            .add(Event::Moving { tenant: SHARER, to: 4 })
            .add(Event::Moved { tenant: SHARER, outcome: Ok(()) });
        story.broken(OTHER).wait(11)
    }
    live(Rule::Lost, |s| share_and_move(s, true), |s| share_and_move(s, false));
}
