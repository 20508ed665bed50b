//! The rules for what comes out of a share.

use super::*;

const TARGETS_TENANT: Id = 401;

/// Each way out of the share that `FIRST` is, as the load describes it.
fn ways_out() -> [Authority; 8] {
    let share = Authority::of(OBJECT + 1, TENANT).through(GATE);
    let listener = share.passed_in(&Authority::of(OBJECT, TARGETS_TENANT), false);
    let fetched = share.fetched(OBJECT, TARGETS_TENANT);
    [
        share.returned(OBJECT + 2).returned(OBJECT),
        share.minted(OBJECT, false).through(GATE + 1),
        fetched.minted(OBJECT, false).through(GATE + 1),
        listener.sent_out(OBJECT, TENANT),
        fetched.through(GATE + 1).fetched(OBJECT, TARGETS_TENANT + 1),
        fetched.passed_in(&Authority::of(OBJECT, TARGETS_TENANT + 1), false),
        fetched,
        listener,
    ]
}

/// `OTHER` has that authority and has worked, and its giver has let go.
fn out_of_a_share(authority: Authority) -> Story {
    let mut story = Story::new(false);
    story.authority = authority;
    story.hold(OTHER, Origin::Passed(SECOND_MESSAGE)).call(OTHER, 1).release();
    story
}

fn refuse_as_revoked(story: &mut Story) -> &mut Story {
    let stamp = story.next(OTHER);
    story.send(OTHER).add(Event::Answered { stamp, outcome: Err(failure(ErrorKind::Revoked)) })
}

#[test]
fn a_leak_by_any_way_out_of_a_share() {
    for authority in ways_out() {
        let story = out_of_a_share(authority);
        assert_eq!(refuse_as_revoked(story.clone().revoke()).breaches(), []);
        assert_eq!(story.clone().revoke().call(OTHER, 1).breaches(), [Rule::Revocation]);
        // No fault excuses it.
        let mut late = story.clone();
        late.revoke().storm(Process { node: 2, life: 0 }, Fault::OldDisk).call(OTHER, 1);
        assert_eq!(late.breaches(), [Rule::Revocation]);
    }
}

#[test]
fn only_a_message_that_has_passed_a_guard_may_start_after_the_revocation() {
    for authority in ways_out() {
        let expected = if authority.guards.is_empty() { &[Rule::Revocation][..] } else { &[] };
        assert_eq!(out_of_a_share(authority).send(OTHER).revoke().deliver(OTHER, 1).breaches(), expected);
    }
}

#[test]
fn a_ticket_that_outlasts_the_share_that_it_was_minted_through() {
    let share = Authority::of(OBJECT, TENANT).through(GATE);
    for authority in [share.minted(OBJECT, false), share.reshared()] {
        let mut story = Story::new(true);
        story.authority = authority.through(GATE + 1);
        story.revoke().storm(HOST, Fault::Mute);
        assert_eq!(story.clone().audit(Err(failure(ErrorKind::Refused))).breaches(), []);
        assert_eq!(story.audit(Ok(vec![note(1)])).breaches(), [Rule::Revocation]);
    }
}

#[test]
fn a_revocation_that_ends_a_gift_or_what_a_first_contact_led_to() {
    let (share, listener) =
        (Authority::of(OBJECT + 1, TENANT).through(GATE), Authority::of(OBJECT, TARGETS_TENANT));
    let contact = Authority::of(OBJECT + 1, TENANT).granted(GATE, true);
    for authority in [
        share.given(OBJECT),
        share.fetched(OBJECT + 2, TARGETS_TENANT).given(OBJECT),
        share.minted(OBJECT, true),
        share.passed_in(&listener, true),
        contact.returned(OBJECT),
        contact.minted(OBJECT, false),
        contact.passed_in(&listener, false),
    ] {
        let mut story = out_of_a_share(authority);
        story.storm(HOST, Fault::Mute).revoke();
        assert_eq!(story.clone().call(OTHER, 1).breaches(), []);
        assert_eq!(refuse_as_revoked(&mut story).breaches(), [Rule::NeedlessFailure]);
    }
}

#[test]
fn an_object_that_came_through_a_share_has_no_extra_minute() {
    let mut story =
        out_of_a_share(Authority::of(OBJECT + 1, TENANT).through(GATE).fetched(OBJECT, TARGETS_TENANT));
    story.wait(30).add(Event::Dropped { handle: OTHER });
    assert_eq!(story.clone().wait(59).free().breaches(), []);
    assert_eq!(story.wait(61).free().breaches(), [Rule::FreedLate]);
}

#[test]
fn a_listener_that_says_revoked_when_its_ledger_moves() {
    let share = Authority::of(OBJECT + 1, TENANT).through(GATE);
    let mut story = out_of_a_share(share.passed_in(&Authority::of(OBJECT, TARGETS_TENANT), false));
    story.add(Event::Minted { authority: share, ticket: String::new() }).audit(Ok(Vec::new()));
    story.storm(HOST, Fault::CutFromKeepers);
    let broke = Event::Broke { handle: OTHER, failure: failure(ErrorKind::NotDelivered) };
    assert_eq!(story.clone().add(broke).breaches(), []);
    assert_eq!(refuse_as_revoked(&mut story).breaches(), [Rule::NeedlessFailure]);
}

fn fetched() -> Story {
    out_of_a_share(Authority::of(OBJECT + 1, TENANT).through(GATE).fetched(OBJECT, TARGETS_TENANT))
}

const ON_OTHER: Stamp = Stamp { handle: OTHER, seq: 1 };

#[test]
fn another_tenants_object_that_starts_a_method_after_a_break_or_a_deadline() {
    let broke = Event::Broke { handle: OTHER, failure: failure(ErrorKind::NotDelivered) };
    let mut story = fetched();
    story.storm(HOST, Fault::Mute).send(OTHER);
    assert_eq!(story.clone().deliver(OTHER, 1).add(broke.clone()).breaches(), []);
    assert_eq!(story.clone().add(broke).deliver(OTHER, 1).breaches(), [Rule::BrokenStaysBroken]);
    let due = story.now;
    story.add(Event::Deadline { stamp: ON_OTHER, due });
    assert_eq!(story.wait(2).deliver(OTHER, 1).breaches(), [Rule::Deadline]);
}

#[test]
fn another_tenants_object_that_outlasts_the_removal_of_its_sharer() {
    let mut story = fetched();
    story.add(Event::Closing { gate: TENANT }).send(OTHER);
    assert_eq!(story.clone().deliver(OTHER, 1).add(Event::Closed { gate: TENANT }).breaches(), []);
    assert_eq!(story.add(Event::Closed { gate: TENANT }).deliver(OTHER, 1).breaches(), [Rule::Revocation]);
}

#[test]
fn a_break_that_only_a_stranger_to_the_gate_explains() {
    let share = Authority::of(OBJECT + 1, TENANT + 5).through(GATE + 5);
    let after_a_fault_of = |node| {
        let mut story = out_of_a_share(share.fetched(OBJECT, TENANT));
        for event in [Event::Tenant { tenant: TENANT + 5 }, Event::Lent { gate: GATE + 5 }] {
            story.add(event).entries.last_mut().expect("it was added").by.node = 2;
        }
        story.storm(Process { node, life: 0 }, Fault::Isolate);
        story.add(Event::Broke { handle: OTHER, failure: failure(ErrorKind::NotDelivered) }).breaches()
    };
    assert_eq!(after_a_fault_of(2), []);
    assert_eq!(after_a_fault_of(3), [Rule::NeedlessFailure]);
}

#[test]
fn a_gift_that_ends_with_a_sharer_who_is_not_its_holder() {
    let broken_when_shared_from = |sharer| {
        let mut story = Story::new(false);
        story.add(Event::Tenant { tenant: TENANT + 5 }).entries.last_mut().expect("it was added").by = sharer;
        story.authority = Authority::of(OBJECT, TENANT + 5);
        story.hold(3, Origin::Made).send(3).deliver(3, 0).entries.last_mut().expect("it came").by = sharer;
        story.authority = Authority::of(OBJECT, TENANT);
        story.hold(OTHER, Origin::Returned(Stamp { handle: 3, seq: 0 })).call(OTHER, 1);
        story.add(Event::Storm).add(Event::Closing { gate: TENANT + 5 });
        story.add(Event::Broke { handle: OTHER, failure: failure(ErrorKind::NotDelivered) }).breaches()
    };
    assert_eq!(broken_when_shared_from(CLIENT), [Rule::NeedlessFailure]);
    assert_eq!(broken_when_shared_from(Process { node: 2, life: 0 }), [Rule::NeedlessFailure]);
}

#[test]
fn a_delivery_after_an_expiry() {
    let mut story = fetched();
    let latest = story.send(OTHER).send(OTHER).now;
    story.add(Event::Expires { gate: GATE, earliest: latest, latest });
    assert_eq!(story.clone().deliver(OTHER, 1).breaches(), []);
    assert_eq!(story.clone().deliver(OTHER, 1).deliver(OTHER, 2).breaches(), [Rule::Revocation]);
    assert_eq!(story.wait(2).deliver(OTHER, 1).breaches(), [Rule::Revocation]);
}

#[test]
fn an_expiry_that_comes_early() {
    let refused_before = |mut story: Story, millis: Time| {
        let earliest = story.now + millis * SECOND / 1000;
        refuse_as_revoked(story.add(Event::Expires { gate: GATE, earliest, latest: earliest })).breaches()
    };
    assert_eq!(refused_before(fetched(), 290), []);
    assert_eq!(refused_before(fetched(), 310), [Rule::NeedlessFailure]);
    let own = out_of_a_share(Authority::of(OBJECT, TENANT).through(GATE));
    assert_eq!(refused_before(own, 1), [Rule::NeedlessFailure]);
}

#[test]
fn a_document_that_ends_with_its_mover() {
    let taken = Authority::of(OBJECT + 1, TENANT).through(GATE).returned(OBJECT);
    let mut story = Story::new(false);
    story.authority = taken.moved_back();
    story.hold(OTHER, Origin::Passed(SECOND_MESSAGE)).revoke();
    assert_eq!(story.clone().call(OTHER, 1).breaches(), []);
    assert_eq!(refuse_as_revoked(&mut story).breaches(), [Rule::NeedlessFailure]);
}

fn poll(story: &mut Story) -> &mut Story {
    story.ask().deliver(FIRST, 1)
}

fn reply(story: &mut Story) -> &mut Story {
    story.add(Event::Replying { stamp: SECOND_MESSAGE })
}

#[test]
fn a_long_poll_that_tells_of_what_came_after_the_revocation() {
    let leaked: Telling = |s| reply(poll(s).revoke()).answer(1);
    live(Rule::LateReply, |s| reply(poll(s)).revoke().answer(1), leaked);
    live(Rule::LateReply, |s| reply(poll(s).revoke()).fail(1, ErrorKind::Failed), leaked);
}

#[test]
fn a_long_poll_that_outlasts_its_hosts_removal() {
    let answered = |authority, caller| {
        let mut story = Story::new(false);
        story.authority = authority;
        story.hold(OTHER, Origin::Made).entries.last_mut().expect("it is held").by = caller;
        story.call(OTHER, 1).send(OTHER).deliver(OTHER, 1);
        story.add(Event::Closing { gate: TENANT }).add(Event::Closed { gate: TENANT });
        story.add(Event::Replying { stamp: ON_OTHER });
        story.add(Event::Answered { stamp: ON_OTHER, outcome: Ok(None) }).breaches()
    };
    let plain = Authority::of(OBJECT, TENANT);
    assert_eq!(answered(plain.clone(), HOST), [Rule::LateReply]);
    assert_eq!(answered(plain.through(GATE), HOST), [Rule::LateReply]);
    assert_eq!(answered(plain, CLIENT), [Rule::LateReply]);
}

#[test]
fn a_long_poll_that_never_hears_of_the_revocation() {
    fn listen(story: &mut Story) -> &mut Story {
        poll(story).add(Event::Listening { stamp: SECOND_MESSAGE }).revoke()
    }
    fn cut(story: &mut Story) -> &mut Story {
        reply(story).fail(1, ErrorKind::Failed)
    }
    let told: Telling = |s| cut(listen(s).add(Event::Deserted { stamp: SECOND_MESSAGE }).wait(2));
    live(Rule::Late, told, |s| cut(listen(s).wait(2)));
    // Here the host has been deposed.
    live(Rule::Late, |s| cut(listen(s.mint()).wait(8)), |s| cut(listen(s.mint()).wait(10)));
}

fn revoke_in(story: &mut Story, seconds: Time) -> &mut Story {
    story.add(Event::Closing { gate: GATE }).wait(seconds).add(Event::Closed { gate: GATE })
}

#[test]
fn a_revocation_that_is_slow_or_never_ends() {
    fn lend(story: &mut Story) -> &mut Story {
        story.add(Event::Lent { gate: GATE })
    }
    let waited_out: Telling = |s| revoke_in(lend(s).add(Event::Storm), 11);
    live(Rule::SlowRevocation, waited_out, |s| revoke_in(lend(s).add(Event::Storm), 12));
    live(Rule::SlowRevocation, waited_out, |s| revoke_in(lend(s), 11));
    live(Rule::SlowRevocation, waited_out, |s| {
        lend(s).add(Event::Storm).add(Event::Closing { gate: GATE }).wait(12)
    });
}

#[test]
fn only_a_new_leader_may_wait_longer() {
    fn take_over(story: &mut Story) -> &mut Story {
        story.mint().add(Event::Storm).add(Event::Serving { home: HOST.node })
    }
    let in_time: Telling = |s| revoke_in(take_over(s), 19);
    live(Rule::SlowRevocation, in_time, |s| revoke_in(take_over(s), 20));
    live(Rule::SlowRevocation, in_time, |s| revoke_in(take_over(s).wait(10), 12));
}

fn move_tenant(story: &mut Story, tenant: Id) -> &mut Story {
    story
        .add(Event::Storm)
        .add(Event::Moving { tenant, to: CLIENT.node })
        .add(Event::Moved { tenant, outcome: Ok(()) })
}

#[test]
fn a_new_home_may_wait_as_long_as_a_new_leader() {
    let in_time: Telling = |s| revoke_in(move_tenant(s.mint(), TENANT), 19);
    live(Rule::SlowRevocation, in_time, |s| revoke_in(move_tenant(s.mint(), TENANT), 20));
    live(Rule::SlowRevocation, in_time, |s| revoke_in(move_tenant(s.mint(), TENANT).wait(10), 12));
    live(Rule::SlowRevocation, in_time, |s| revoke_in(move_tenant(s.mint(), TENANT + 5), 12));
}

#[test]
fn a_move_explains_only_a_break_of_that_tenants_gate_that_comes_soon() {
    let broken_after = |tenant, seconds| {
        let mut story = fetched();
        move_tenant(&mut story, tenant).wait(seconds);
        story.add(Event::Broke { handle: OTHER, failure: failure(ErrorKind::NotDelivered) }).breaches()
    };
    assert_eq!(broken_after(TENANT, 24), []);
    assert_eq!(broken_after(TENANT, 26), [Rule::NeedlessFailure]);
    assert_eq!(broken_after(TENANT + 5, 0), [Rule::NeedlessFailure]);
}

#[test]
fn a_move_that_gives_up_explains_no_break_and_only_the_refusal_of_a_one_way_message() {
    let tried = || {
        let mut story = Story::new(false);
        story.add(Event::Storm).add(Event::Moving { tenant: TENANT, to: 4 });
        story.add(Event::Moved { tenant: TENANT, outcome: Err(failure(ErrorKind::Overloaded)) });
        story
    };
    let broke = Event::Broke { handle: FIRST, failure: failure(ErrorKind::NotDelivered) };
    assert_eq!(tried().add(broke).breaches(), [Rule::NeedlessFailure]);
    assert_eq!(tried().send(FIRST).fail(1, ErrorKind::Overloaded).breaches(), []);
    assert_eq!(tried().ask().fail(1, ErrorKind::Overloaded).breaches(), [Rule::NeedlessFailure]);
    assert_eq!(
        tried().wait(11).send(FIRST).fail(1, ErrorKind::Overloaded).breaches(),
        [Rule::NeedlessFailure]
    );
}

#[test]
fn a_hand_back_that_is_under_way_explains_only_the_refusal_of_a_one_way_message() {
    let served_by = |server| {
        let mut story = Story::new(false);
        story.mint().add(Event::Storm).add(Event::Serving { home: HOST.node });
        story.entries.last_mut().expect("it was added").by = server;
        if server != HOST {
            story.add(Event::HandingOver { home: HOST.node }).by(server);
        }
        story
    };
    assert_eq!(served_by(CLIENT).send(FIRST).fail(1, ErrorKind::Overloaded).breaches(), []);
    assert_eq!(served_by(CLIENT).ask().fail(1, ErrorKind::Overloaded).breaches(), [Rule::NeedlessFailure]);
    assert_eq!(
        served_by(HOST).send(FIRST).fail(1, ErrorKind::Overloaded).breaches(),
        [Rule::NeedlessFailure]
    );
}

#[test]
fn a_tenant_that_has_moved_depends_only_on_its_new_ledger() {
    let after_a_fault_of = |node, outcome| {
        let mut story = Story::new(false);
        story
            .mint()
            .add(Event::Moving { tenant: TENANT, to: 4 })
            .add(Event::Moved { tenant: TENANT, outcome });
        story.add(Event::Serving { home: HOST.node }).by(Process { node: 2, life: 0 });
        story.wait(26).storm(Process { node, life: 0 }, Fault::Isolate);
        story.add(Event::Broke { handle: FIRST, failure: failure(ErrorKind::NotDelivered) }).breaches()
    };
    assert_eq!(after_a_fault_of(4, Ok(())), []);
    assert_eq!(after_a_fault_of(2, Ok(())), [Rule::NeedlessFailure]);
    let unsure = || Err(failure(ErrorKind::OutcomeUnknown));
    assert_eq!([2, 4].map(|node| after_a_fault_of(node, unsure())), [[]; 2]);
    assert_eq!(after_a_fault_of(3, unsure()), [Rule::NeedlessFailure]);
}

#[test]
fn a_late_hand_back_explains_only_a_break_of_that_ledgers_gate_at_that_time() {
    let broken_after = |servers: [Process; 2], home, seconds| {
        let mut story = Story::new(false);
        story.mint().add(Event::Storm);
        for server in servers {
            story.wait(40).add(Event::Serving { home }).entries.last_mut().expect("it was added").by = server;
        }
        story
            .wait(seconds)
            .add(Event::Broke { handle: FIRST, failure: failure(ErrorKind::NotDelivered) })
            .breaches()
    };
    assert_eq!(broken_after([CLIENT, HOST], HOST.node, 24), []);
    assert_eq!(broken_after([CLIENT, HOST], HOST.node, 26), [Rule::NeedlessFailure]);
    assert_eq!(broken_after([HOST, CLIENT], CLIENT.node, 0), [Rule::NeedlessFailure]);
    assert_eq!(broken_after([HOST, CLIENT], HOST.node, 0), [Rule::NeedlessFailure]);
    assert_eq!(broken_after([HOST, HOST], HOST.node, 0), [Rule::NeedlessFailure]);
}
