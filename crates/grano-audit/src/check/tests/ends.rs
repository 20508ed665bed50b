//! What went with a link or a term that ended, and what a want of cores explains.

use grano::ErrorKind;

use super::{CLIENT, FIRST, GATE, HOST, OTHER, Rule, SECOND, Story, Telling, judge};
use crate::record::{Event, Fault, Origin};

const LINK: Event = Event::LinkEnded { with: HOST.node };
const STARVED: Event = Event::Starved { wait: SECOND };

/// Whether it passes where deadlines are not judged.
fn passes_starved(story: &mut Story) -> bool {
    judge(story.add(Event::Ended).entries.clone()).is_only_starved()
}

fn breaches(telling: Telling) -> Vec<Rule> {
    telling(&mut Story::new(false)).breaches()
}

#[test]
fn a_message_that_went_with_its_link_or_term_still_fails_the_run() {
    let needless = [Rule::NeedlessFailure];
    assert_eq!(breaches(|s| s.send(FIRST).wait(20).add(LINK)), needless);
    assert_eq!(
        breaches(|s| s.send(FIRST).wait(20).add(Event::LinkEnded { with: CLIENT.node }).by(HOST)),
        needless
    );
    assert_eq!(breaches(|s| s.send(FIRST).wait(20).add(Event::TermEnded { home: HOST.node })), needless);
}

#[test]
fn no_other_end_explains_a_loss() {
    let others: [Telling; 6] = [
        |s| s.send(FIRST).wait(20).add(Event::LinkEnded { with: 3 }),
        |s| s.send(FIRST).wait(20).add(Event::TermEnded { home: 3 }),
        |s| s.send(FIRST).wait(26).add(LINK),
        |s| s.add(LINK).wait(2).send(FIRST).wait(20),
        |s| s.send(FIRST).wait(11).storm(HOST, Fault::Mute).add(LINK),
        |s| s.send(FIRST).send(FIRST).deliver(FIRST, 2).wait(20).add(LINK),
    ];
    for telling in others {
        assert!(breaches(telling).contains(&Rule::Lost));
    }
}

#[test]
fn a_recipient_passes_only_what_the_givers_link_had_lost_for_good() {
    fn pass(story: &mut Story) -> &mut Story {
        let after = story.next(FIRST);
        story.hold(OTHER, Origin::Passed(after)).call(OTHER, 1)
    }
    assert_eq!(breaches(|s| pass(s.send(FIRST).add(LINK))), [Rule::NeedlessFailure]);
    assert_eq!(breaches(|s| pass(s.send(FIRST)).add(LINK)), [Rule::HandOffOrder]);
    assert_eq!(breaches(|s| pass(s.send(FIRST).add(LINK)).deliver(FIRST, 1)), [Rule::HandOffOrder]);
}

#[test]
fn an_object_is_freed_early_only_while_its_holders_link_lives() {
    assert_eq!(breaches(|s| s.add(LINK).free()), [Rule::NeedlessFailure]);
    assert_eq!(breaches(|s| s.free().add(LINK)), [Rule::FreedEarly]);
}

#[test]
fn a_run_that_was_cut_short_is_judged_once_it_has_drained() {
    let rules = |telling: Telling| {
        let mut story = Story::new(false);
        telling(&mut story).add(Event::Mishap { what: String::new() }).wait(20).add(Event::Drained);
        judge(story.entries).violations.iter().map(|it| it.rule).find(|&rule| rule != Rule::Progress)
    };
    assert_eq!(rules(|s| s.send(FIRST).deliver(FIRST, 1)), None);
    assert_eq!(rules(|s| s.send(FIRST)), Some(Rule::Lost));
    let move_gave_up: Telling = |s| {
        s.add(Event::Storm).add(Event::Moving { tenant: super::TENANT, to: 4 }).ask().send(FIRST);
        s.add(Event::Moved { tenant: super::TENANT, outcome: Err(super::failure(ErrorKind::OutcomeUnknown)) })
    };
    assert_eq!(rules(move_gave_up), Some(Rule::Late));
}

#[test]
fn a_want_of_cores_explains_a_needless_break_but_no_loss_and_no_hang() {
    let passes = |telling: Telling| passes_starved(telling(&mut Story::new(false)));
    assert!(passes(|s| s.send(FIRST).wait(20).add(LINK).add(STARVED)));
    assert!(!passes(|s| s.send(FIRST).wait(20).add(LINK)));
    assert!(!passes(|s| s.send(FIRST).wait(20).add(STARVED)));
    assert!(!passes(|s| s.ask().add(STARVED)));
}

#[test]
fn an_end_that_the_reference_outlived_explains_nothing() {
    fn outlive(story: &mut Story) -> &mut Story {
        story.add(LINK).call(FIRST, 1)
    }
    assert_eq!(breaches(|s| outlive(s).wait(60).free()), [Rule::FreedEarly]);
    assert_eq!(breaches(|s| outlive(s).wait(60).send(FIRST).leave(GATE)), [Rule::Shutdown]);
    assert_eq!(breaches(|s| outlive(s).send(FIRST).wait(20)), [Rule::Lost]);
    let overtaken: Telling = |s| {
        let after = outlive(s).send(FIRST).next(FIRST);
        s.hold(OTHER, Origin::Passed(after)).call(OTHER, 1)
    };
    assert_eq!(breaches(overtaken), [Rule::HandOffOrder]);
}

#[test]
fn a_want_of_cores_explains_no_untrue_error() {
    let passes = |kind| passes_starved(Story::new(false).add(STARVED).ask().fail(1, kind));
    assert_eq!([ErrorKind::NotDelivered, ErrorKind::Overloaded].map(passes), [true; 2]);
    assert_eq!([ErrorKind::Revoked, ErrorKind::Cancelled, ErrorKind::Failed].map(passes), [false; 3]);
}

#[test]
fn a_want_of_cores_explains_only_a_break_that_comes_soon() {
    let passes = |seconds| {
        passes_starved(Story::new(false).add(STARVED).wait(seconds).ask().fail(1, ErrorKind::NotDelivered))
    };
    assert_eq!([24, 26].map(passes), [true, false]);
}
