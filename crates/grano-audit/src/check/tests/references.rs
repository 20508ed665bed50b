//! The rules for any reference.

use super::*;

#[test]
fn a_guess_that_works_or_a_message_to_the_wrong_object() {
    live(Rule::Authority, |s| s.hold(2, Origin::Forged).send(2), |s| s.hold(2, Origin::Forged).call(2, 1));
    live(Rule::Authority, |s| s, |s| s.deliver(3, 0));
    live(
        Rule::Authority,
        |s| s.send(FIRST).deliver(FIRST, 1),
        |s| {
            s.send(FIRST).add(Event::Delivered {
                stamp: Stamp { handle: FIRST, seq: 1 },
                object: 7,
                thread: 1,
            })
        },
    );
}

#[test]
fn a_repeated_message() {
    live(Rule::AtMostOnce, |s| s, |s| s.deliver(FIRST, 0));
    live(Rule::AtMostOnce, |s| s, |s| s.add(Event::Held { handle: FIRST, is_settled: true, lodging: None }));
}

#[test]
fn a_swap_or_a_gap() {
    let in_order: Telling = |s| s.send(FIRST).send(FIRST).deliver(FIRST, 1).deliver(FIRST, 2);
    live(Rule::Order, in_order, |s| s.send(FIRST).send(FIRST).deliver(FIRST, 2).deliver(FIRST, 1));
    live(Rule::Order, in_order, |s| s.send(FIRST).call(FIRST, 1));
}

#[test]
fn a_recipient_who_overtakes_the_giver() {
    const AFTER: Origin = Origin::Passed(Stamp { handle: FIRST, seq: 2 });
    live(
        Rule::HandOffOrder,
        |s| s.send(FIRST).hold(OTHER, AFTER).deliver(FIRST, 1).call(OTHER, 1),
        |s| s.send(FIRST).hold(OTHER, AFTER).call(OTHER, 1).deliver(FIRST, 1),
    );
    live(
        Rule::HandOffOrder,
        |s| s.send(FIRST).hold(OTHER, AFTER).storm(CLIENT, Fault::Mute).call(OTHER, 1),
        |s| s.send(FIRST).hold(OTHER, AFTER).call(OTHER, 1),
    );
}

#[test]
fn a_needless_break_is_one_violation_and_hides_no_other() {
    fn share(story: &mut Story) -> &mut Story {
        story.send(FIRST).hold(OTHER, Origin::Passed(Stamp { handle: FIRST, seq: 2 }))
    }
    fn snap(story: &mut Story) -> &mut Story {
        story.add(Event::Broke { handle: FIRST, failure: failure(ErrorKind::NotDelivered) })
    }
    let breaches = |telling: Telling| telling(&mut Story::new(false)).breaches();
    assert_eq!(breaches(|s| snap(share(s)).call(OTHER, 1)), [Rule::NeedlessFailure]);
    assert_eq!(breaches(|s| snap(s).free()), [Rule::NeedlessFailure]);

    let overtaken = [Rule::HandOffOrder, Rule::NeedlessFailure];
    assert_eq!(breaches(|s| snap(share(s).call(OTHER, 1))), overtaken);
    assert_eq!(breaches(|s| share(s).send(FIRST).fail(2, ErrorKind::Overloaded).call(OTHER, 1)), overtaken);
    assert!(breaches(|s| snap(share(s)).call(OTHER, 1).deliver(FIRST, 1)).contains(&Rule::HandOffOrder));
    assert_eq!(breaches(|s| snap(s.free())), [Rule::FreedEarly, Rule::NeedlessFailure]);
}

#[test]
fn an_error_that_denies_a_delivery() {
    live(
        Rule::Truth,
        |s| s.storm(HOST, Fault::Mute).send(FIRST).deliver(FIRST, 1).fail(1, ErrorKind::OutcomeUnknown),
        |s| s.storm(HOST, Fault::Mute).send(FIRST).deliver(FIRST, 1).fail(1, ErrorKind::NotDelivered),
    );
}

#[test]
fn a_delivery_after_the_break() {
    live(
        Rule::BrokenStaysBroken,
        |s| s.storm(HOST, Fault::Mute).send(FIRST).deliver(FIRST, 1).fail(1, ErrorKind::OutcomeUnknown),
        |s| s.storm(HOST, Fault::Mute).send(FIRST).fail(1, ErrorKind::OutcomeUnknown).deliver(FIRST, 1),
    );
}

#[test]
fn even_a_call_that_succeeds_must_start_before_the_break() {
    fn succeed(story: &mut Story) -> &mut Story {
        let stamp = Stamp { handle: FIRST, seq: 1 };
        story.deliver(FIRST, 1).add(Event::Answered { stamp, outcome: Ok(None) })
    }
    fn send_two(story: &mut Story) -> &mut Story {
        story.storm(HOST, Fault::Mute).send(FIRST).send(FIRST)
    }
    live(
        Rule::BrokenStaysBroken,
        |s| succeed(send_two(s)).fail(2, ErrorKind::NotDelivered),
        |s| succeed(send_two(s).fail(2, ErrorKind::NotDelivered)),
    );
}

#[test]
fn a_pause_excuses_only_the_one_method_that_a_thread_was_starting() {
    fn revoked_during_a_pause(story: &mut Story) -> &mut Story {
        let from = story.send(FIRST).send(FIRST).now;
        story
            .revoke()
            .wait(12)
            .add(Event::Fault { process: HOST, fault: Fault::Pause, from })
            .deliver(FIRST, 1)
    }
    live(Rule::Revocation, revoked_during_a_pause, |s| revoked_during_a_pause(s).deliver(FIRST, 2));
}

#[test]
fn a_certificate_replayed_stolen_or_late() {
    let rightful: Telling = |s| s.certify().wait(29).redeem(2, true);
    live(Rule::Certificate, rightful, |s| s.certify().redeem(2, true).redeem(3, true));
    live(Rule::Certificate, rightful, |s| s.certify().redeem(2, false));
    live(Rule::Certificate, rightful, |s| s.certify().wait(31).redeem(2, true));
}

#[test]
fn an_object_freed_under_a_holder_or_a_certificate() {
    live(Rule::FreedEarly, |s| s.release().free(), |s| s.free().release());
    live(
        Rule::FreedEarly,
        |s| s.certify().release().wait(30).free(),
        |s| s.certify().release().wait(5).free(),
    );
}

#[test]
fn an_object_freed_late_or_never() {
    live(Rule::FreedLate, |s| s.release().wait(59).free(), |s| s.release().wait(61).free());
    live(Rule::FreedLate, |s| s.wait(61), |s| s.storm(CLIENT, Fault::Kill).wait(61));
}

#[test]
fn a_delivery_after_a_revocation_or_a_ticket_that_revives() {
    live(
        Rule::Revocation,
        |s| s.send(FIRST).deliver(FIRST, 1).revoke(),
        |s| s.send(FIRST).revoke().deliver(FIRST, 1),
    );
    saved(
        Rule::Revocation,
        |s| s.revoke().audit(Err(failure(ErrorKind::Refused))),
        |s| s.revoke().audit(Ok(vec![note(1)])),
    );
}

#[test]
fn a_lost_ticket() {
    saved(Rule::TicketLost, |s| s.audit(Ok(vec![note(1)])), |s| s.audit(Err(failure(ErrorKind::Refused))));
    saved(
        Rule::TicketLost,
        |s| s.storm(HOST, Fault::EmptyDisk).send(FIRST).fail(1, ErrorKind::NotDelivered),
        |s| s.storm(HOST, Fault::EmptyDisk).send(FIRST).fail(1, ErrorKind::Refused),
    );
}

#[test]
fn a_save_that_is_lost_replaced_or_read_stale() {
    let kept: Telling = |s| s.call(FIRST, 2).audit(Ok(vec![note(1), note(2)]));
    saved(Rule::SaveLost, kept, |s| s.call(FIRST, 2).audit(Ok(vec![note(1)])));
    saved(Rule::SaveLost, kept, |s| s.call(FIRST, 2).audit(Ok(vec![note(1), note(3)])));
    saved(Rule::SaveLost, kept, |s| s.call(FIRST, 2).call(FIRST, 1));
}

#[test]
fn a_break_with_no_cause() {
    let excused: Telling = |s| s.storm(HOST, Fault::Isolate).send(FIRST).fail(1, ErrorKind::NotDelivered);
    live(Rule::NeedlessFailure, excused, |s| s.send(FIRST).fail(1, ErrorKind::NotDelivered));
    live(Rule::NeedlessFailure, excused, |s| {
        s.storm(Process { node: 2, life: 0 }, Fault::Kill).send(FIRST).fail(1, ErrorKind::NotDelivered)
    });
}

#[test]
fn a_call_that_never_ends() {
    live(
        Rule::Progress,
        |s| s,
        |s| s.add(Event::Sent { stamp: Stamp { handle: FIRST, seq: 1 }, wants_reply: true }),
    );
}

#[test]
fn a_one_way_message_that_a_sound_link_loses() {
    live(Rule::Lost, |s| s.send(FIRST).deliver(FIRST, 1).wait(11), |s| s.send(FIRST).wait(11));
    live(Rule::Lost, |s| s.send(FIRST).storm(HOST, Fault::Mute), |s| s.send(FIRST).wait(11));
}

#[test]
fn a_death_that_the_holder_never_hears_of() {
    fn hear(story: &mut Story) -> &mut Story {
        story.add(Event::Broke { handle: FIRST, failure: failure(ErrorKind::NotDelivered) })
    }
    let in_time: Telling = |s| hear(s.storm(HOST, Fault::Kill)).wait(14);
    live(Rule::Late, in_time, |s| s.storm(HOST, Fault::Kill).wait(14));
    live(Rule::Late, in_time, |s| hear(s.storm(HOST, Fault::Kill).wait(14)));

    fn stop_slowly(story: &mut Story) -> &mut Story {
        let from = story.add(Event::Storm).now;
        story.wait(30).call(FIRST, 1).wait(20).add(Event::Fault { process: HOST, fault: Fault::Stop, from })
    }
    live(Rule::Late, |s| hear(stop_slowly(s).wait(4)).wait(2), |s| hear(stop_slowly(s).wait(6)));
}

#[test]
fn one_object_with_two_identities() {
    fn twice(story: &mut Story, second: u64) -> &mut Story {
        story.identify(FIRST, 7).hold(OTHER, Origin::Made).identify(OTHER, second)
    }
    live(Rule::Identity, |s| twice(s, 7), |s| twice(s, 8));
    // A saved one may have been restored in between, unless both references still work.
    saved(Rule::Identity, |s| twice(s, 8).call(OTHER, 1), |s| twice(s, 8).call(OTHER, 1).call(FIRST, 1));
}

#[test]
fn two_objects_with_one_identity() {
    fn stranger(story: &mut Story) -> &mut Story {
        story.identify(FIRST, 7).authority.object += 1;
        story.hold(OTHER, Origin::Made)
    }
    live(Rule::Identity, |s| stranger(s).identify(OTHER, 8), |s| stranger(s).identify(OTHER, 7));
}

#[test]
fn an_identity_that_changes() {
    live(
        Rule::Identity,
        |s| s.identify(FIRST, 7).identify(FIRST, 7),
        |s| s.identify(FIRST, 7).identify(FIRST, 8),
    );
}

#[test]
fn a_recipient_who_overtakes_a_write_through_an_equal_handle() {
    fn share(story: &mut Story) -> &mut Story {
        let after = story.hold(OTHER, Origin::Made).send(OTHER).next(OTHER);
        story.hold(3, Origin::Passed(SECOND_MESSAGE)).add(Event::Follows { handle: 3, after })
    }
    let in_order: Telling = |s| share(s).deliver(OTHER, 0).call(3, 1);
    live(Rule::HandOffOrder, in_order, |s| share(s).call(3, 1).deliver(OTHER, 0));
    live(Rule::HandOffOrder, in_order, |s| share(s).call(3, 1));
}

#[test]
fn a_damaged_message() {
    live(
        Rule::Truth,
        |s| s.add(Event::Weighed { stamp: SECOND_MESSAGE, is_intact: true }),
        |s| s.add(Event::Weighed { stamp: SECOND_MESSAGE, is_intact: false }),
    );
}

#[test]
fn a_panic_that_leaves_a_trace() {
    fn undone(story: &mut Story) -> &mut Story {
        story.panic().fail(1, ErrorKind::Failed)
    }
    saved(Rule::Rollback, undone, |s| s.panic().answer(1));
    saved(Rule::Rollback, undone, |s| undone(s).add(Event::Survived { stamp: SECOND_MESSAGE }));
    saved(Rule::Rollback, undone, |s| undone(s).audit(Ok(vec![note(1), SECOND_MESSAGE])));
    saved(Rule::Rollback, undone, |s| {
        let seen =
            Seen { stamp: undone(s).next(FIRST), object: OBJECT, notes: 2, last: Some(SECOND_MESSAGE) };
        s.send(FIRST).deliver(FIRST, 2).add(Event::Answered { stamp: seen.stamp, outcome: Ok(Some(seen)) })
    });
    saved(Rule::NeedlessFailure, undone, |s| undone(s).send(FIRST).fail(2, ErrorKind::Failed));
}

#[test]
fn a_shutdown_that_loses_a_send() {
    let lost: Telling = |s| s.send(FIRST).leave(GATE);
    live(Rule::Shutdown, |s| s.send(FIRST).deliver(FIRST, 1).leave(GATE), lost);
    live(Rule::Shutdown, |s| s.send(FIRST).storm(HOST, Fault::Mute).leave(GATE), lost);
}

#[test]
fn a_shutdown_that_loses_a_reply() {
    fn leave_after_two(story: &mut Story) -> &mut Story {
        story.ask().ask().deliver(FIRST, 1).deliver(FIRST, 2).leave(TENANT)
    }
    live(
        Rule::Shutdown,
        |s| leave_after_two(s).answer(1).fail(2, ErrorKind::OutcomeUnknown),
        |s| leave_after_two(s).fail(1, ErrorKind::OutcomeUnknown).fail(2, ErrorKind::OutcomeUnknown),
    );
}

#[test]
fn a_certificate_that_its_recipient_cannot_redeem() {
    fn refuse(story: &mut Story, recipient: Process) -> &mut Story {
        let start = story.certify().entries.len();
        for handle in [2, 3] {
            let (stamp, outcome) = (story.next(handle), Err(failure(ErrorKind::Refused)));
            story.hold(handle, Origin::Redeemed { certificate: CERTIFICATE, by_recipient: true });
            story.send(handle).add(Event::Answered { stamp, outcome });
        }
        story.entries[start..].iter_mut().for_each(|entry| entry.by = recipient);
        story
    }
    live(Rule::NeedlessFailure, |s| refuse(s, HOST), |s| refuse(s, CLIENT));

    // Only an object behind a grant needs the keeper that serves its host's ledger.
    fn without_a_keeper(story: &mut Story) -> &mut Story {
        let keeper = Process { node: 2, life: 0 };
        story.add(Event::Serving { home: HOST.node }).by(keeper);
        refuse(story.storm(keeper, Fault::Kill), CLIENT)
    }
    live(Rule::NeedlessFailure, |s| without_a_keeper(s.mint()), without_a_keeper);
    live(
        Rule::NeedlessFailure,
        |s| without_a_keeper(s.mint()),
        |s| refuse(s.mint().storm(Process { node: 3, life: 0 }, Fault::Kill), CLIENT),
    );
}

#[test]
fn a_cancelled_call_that_runs() {
    let cancelled: Telling = |s| s.cancel().fail(1, ErrorKind::Cancelled).call(FIRST, 1);
    live(Rule::Truth, cancelled, |s| s.cancel().fail(1, ErrorKind::Cancelled).deliver(FIRST, 1));
}

#[test]
fn a_call_that_timed_out_may_run_or_not_but_in_its_turn() {
    fn time_out(story: &mut Story) -> &mut Story {
        story.hurry().wait(2).fail(1, ErrorKind::TimedOut)
    }
    let late: Telling = |s| time_out(s).call(FIRST, 1).deliver(FIRST, 1);
    live(Rule::Order, |s| time_out(s).call(FIRST, 1), late);
    live(Rule::Order, |s| time_out(s).deliver(FIRST, 1).call(FIRST, 1), late);
    live(Rule::Order, time_out, |s| s.hurry().call(FIRST, 1).wait(2).fail(1, ErrorKind::TimedOut));
}

#[test]
fn a_killed_callers_call_may_be_passed_only_near_its_deadline() {
    fn pass_and_die(story: &mut Story) -> &mut Story {
        story.send(FIRST).deliver(FIRST, 2).storm(CLIENT, Fault::Kill)
    }
    let near: Telling = |s| pass_and_die(s.hurry().wait(1));
    live(Rule::Order, near, |s| pass_and_die(s.hurry()));
    live(Rule::Order, near, |s| pass_and_die(s.hurry().wait(1)).fail(1, ErrorKind::OutcomeUnknown));
    live(Rule::Order, near, |s| {
        s.hurry().wait(1).send(FIRST).deliver(FIRST, 2).wait(3).storm(CLIENT, Fault::Kill)
    });
}

#[test]
fn a_call_that_starts_after_its_deadline() {
    live(
        Rule::Deadline,
        |s| s.hurry().wait(1).deliver(FIRST, 1).wait(1).fail(1, ErrorKind::TimedOut),
        |s| s.hurry().wait(2).fail(1, ErrorKind::TimedOut).wait(2).deliver(FIRST, 1),
    );
}

#[test]
fn a_call_that_is_given_up_too_soon_or_unasked() {
    let on_time: Telling = |s| s.hurry().wait(2).fail(1, ErrorKind::Cancelled);
    live(Rule::NeedlessFailure, on_time, |s| s.hurry().wait(1).fail(1, ErrorKind::TimedOut));
    live(Rule::NeedlessFailure, on_time, |s| s.storm(HOST, Fault::Mute).ask().fail(1, ErrorKind::Cancelled));
}

#[test]
fn bad_weather_excuses_no_break() {
    live(
        Rule::NeedlessFailure,
        |s| s.storm(HOST, Fault::Isolate).send(FIRST).fail(1, ErrorKind::NotDelivered),
        |s| {
            s.add(Event::Storm).add(Event::Weather { node: HOST.node, conditions: "all of it".into() });
            s.add(Event::Starved { wait: SECOND }).send(FIRST).fail(1, ErrorKind::NotDelivered)
        },
    );
}

#[test]
fn a_run_that_never_left_tcp() {
    live(
        Rule::Progress,
        |s| s.add(Event::Traffic(Traffic { over_udp: 1, ..Traffic::default() })),
        |s| s.add(Event::Traffic(Traffic { over_tcp: 1, ..Traffic::default() })),
    );
}
