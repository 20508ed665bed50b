//! On a full node the greedy wait or are refused, and nobody else.

#[expect(dead_code)]
#[path = "../short_steps/doc.rs"]
mod doc;
mod far;
mod fixed;
mod gaps;
mod guests;
mod heartbeats;
mod links;
mod memory;
#[expect(dead_code)]
#[path = "../short_steps/net.rs"]
mod net;
#[expect(dead_code)]
#[path = "../strangers/node.rs"]
mod node;
mod stage;

use std::iter::repeat;
use std::slice::from_ref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use grano_vat::{ErrorKind, Payload, Progress, Responder, Result, Tenure, Time};
use net::{GATEWAY, HOST, THIRD, ready};
use stage::{Callers, FITS, Manner, Stage, WORK};

#[track_caller]
fn assert_served(callers: &Callers, within_ms: u64) {
    assert_eq!(callers.refused(), 0, "some were refused");
    assert!(callers.p99() <= Duration::from_millis(within_ms), "the p99 was {:?}", callers.p99());
}

#[test]
fn shares_stay_quick_and_accepted_calls_are_soon_answered_however_much_is_offered() {
    // A sender who asks for just her share is not refused, and her backlog wanders.
    for (times, limit) in [(1.2, 600), (2., 600), (5., 500)] {
        let mut stage = Stage::new(10);
        let mut calls = stage.callers(GATEWAY, 40, 3, Manner::Call);
        let mut shares = stage.callers(GATEWAY, 1, 10, Manner::Share);
        stage.run(15., &mut [(&mut calls, times), (&mut shares, 0.01)]);
        calls.forget();
        stage.run(3., &mut [(&mut calls, times), (&mut shares, 0.01)]);
        assert_served(&shares, 50);
        assert!(
            calls.p99() < Duration::from_millis(limit),
            "at {times} times, the p99 was {:?}",
            calls.p99()
        );
        assert!(calls.served() as f64 > 0.85 * 3. * FITS, "at {times} times, it served {}", calls.served());

        stage.run(0.5, &mut [(&mut calls, 0.5)]);
        calls.forget();
        stage.run(1., &mut [(&mut calls, 0.5)]);
        assert_served(&calls, 50);
    }
}

#[test]
fn a_mild_overload_is_over_half_a_second_after_it_ends_and_a_short_one_refuses_nothing() {
    let mut stage = Stage::new(20);
    let mut calls = stage.callers(GATEWAY, 20, 2, Manner::Call);
    stage.run(2., &mut [(&mut calls, 1.5)]);
    stage.run(3., &mut [(&mut calls, 0.5)]);
    assert_eq!(calls.refused(), 0);

    stage.run(8., &mut [(&mut calls, 1.2)]);
    stage.run(0.5, &mut [(&mut calls, 0.5)]);
    calls.forget();
    stage.run(1., &mut [(&mut calls, 0.5)]);
    assert_served(&calls, 50);
}

/// The busiest tenant would take 8 s over its part, if the others' callers went on filling their turns.
#[test]
fn what_floods_got_in_before_their_first_refusal_is_worked_off_first_but_not_before_others_calls() {
    let mut stage = Stage::new(20);
    let mut floods = stage.callers(GATEWAY, 20, 2, Manner::Call);
    let mut others = stage.callers(THIRD, 5, 2, Manner::Call);
    stage.run(10., &mut [(&mut floods, 5.), (&mut others, 0.01)]);
    assert!(floods.p99() < Duration::from_secs(5), "the p99 was {:?}", floods.p99());
    assert_served(&others, 500);
}

#[test]
fn a_peer_that_floods_every_tenant_gets_no_bystander_refused() {
    for (node, manner) in [(GATEWAY, Manner::Call), (GATEWAY, Manner::Send), (HOST, Manner::Call)] {
        let mut stage = Stage::new(20);
        let mut greedy = stage.callers(node, 1, 20, manner);
        let mut others = stage.callers(node, 30, 2, Manner::Call);
        stage.run(6., &mut [(&mut greedy, 4.), (&mut others, 0.3)]);
        assert_served(&others, 100);
        assert!(greedy.refused() > greedy.served());
    }
}

#[test]
fn a_tenant_that_outgrows_its_core_refuses_only_its_heavy_senders_and_slows_no_neighbours_share() {
    let mut stage = Stage::new(20);
    let [mut heavy, mut light] = [5, 50].map(|peers| stage.callers(GATEWAY, peers, 2, Manner::Call));
    [&mut heavy, &mut light].into_iter().for_each(|it| it.objects.truncate(1));
    let mut shares = stage.callers(GATEWAY, 5, 2, Manner::Share);
    shares.objects.remove(0);
    stage.run(8., &mut [(&mut heavy, 2.), (&mut light, 0.3), (&mut shares, 0.1)]);
    assert!(heavy.refused() > heavy.served());
    assert_served(&light, 50);
    assert_served(&shares, 50);
}

/// An equal share would be a 21st of the node, and the light tenant's one caller asks for half of that.
#[test]
fn a_crowd_that_floods_other_tenants_gets_no_call_to_a_light_one_refused() {
    let mut stage = Stage::new(21);
    let [mut crowd, mut light] =
        [(GATEWAY, 30), (THIRD, 1)].map(|(node, peers)| stage.callers(node, peers, 1, Manner::Call));
    crowd.objects.remove(0);
    light.objects.truncate(1);
    stage.run(10., &mut [(&mut crowd, 4.), (&mut light, 0.5 / 21.)]);
    assert!(crowd.refused() > crowd.served());
    assert_served(&light, 200);
}

/// Each of their methods overruns its turn. A plain turn would be 2% of the node, and she asks for 3%.
#[test]
fn nor_do_other_tenants_longer_methods() {
    let mut stage = Stage::new(21);
    let mut flood = stage.callers(GATEWAY, 1, 1, Manner::Call);
    let mut light = stage.callers(THIRD, 1, 1, Manner::Quick);
    flood.objects.remove(0);
    light.objects.truncate(1);
    stage.run(10., &mut [(&mut flood, 4.), (&mut light, 0.3)]);
    assert!(flood.refused() > flood.served());
    assert_served(&light, 200);
}

#[test]
fn a_flood_of_one_object_gets_none_of_its_other_callers_refused() {
    let mut stage = Stage::new(1);
    let roots = |stage: &mut Stage, peers| {
        let (peers, host) = (stage.net.peers(GATEWAY, peers), &stage.tenants[0]);
        let roots = peers.iter().map(|it| it.root_of(&host.vat().contact(), host.key()));
        Callers::of(vec![roots.collect()], Manner::Call)
    };
    stage.callers(GATEWAY, 1, 1, Manner::Call);
    let (mut greedy, mut others) = (roots(&mut stage, 1), roots(&mut stage, 5));
    stage.run(6., &mut [(&mut greedy, 3.), (&mut others, 0.2)]);
    assert!(others.refused() == 0 && greedy.refused() > 0);
    others.forget();
    stage.run(2., &mut [(&mut greedy, 3.), (&mut others, 0.2)]);
    assert_served(&others, 300);
}

#[test]
fn a_flood_of_shares_starves_no_call_and_is_refused_in_the_end() {
    let mut stage = Stage::new(1);
    let mut greedy = stage.callers(GATEWAY, 1, 200, Manner::Share);
    let mut others = stage.callers(GATEWAY, 10, 2, Manner::Call);
    stage.run(8., &mut [(&mut greedy, 1.5), (&mut others, 0.3)]);
    assert_served(&others, 100);
    assert!(greedy.refused() > 0);
}

#[test]
fn nothing_is_refused_at_nine_tenths_of_what_fits() {
    let mut stage = Stage::new(10);
    let mut calls = stage.callers(GATEWAY, 20, 3, Manner::Call);
    stage.run(10., &mut [(&mut calls, 0.9)]);
    assert_served(&calls, 50);
}

#[test]
fn a_burst_gets_neither_its_own_sender_refused_nor_a_steady_one() {
    let mut stage = Stage::new(1);
    let mut bursting = stage.callers(GATEWAY, 10, 10, Manner::Call);
    let mut steady = stage.callers(THIRD, 1, 10, Manner::Call);
    (0..100_000).for_each(|_| stage.issue(&bursting));
    stage.run(45., &mut [(&mut bursting, 0.05), (&mut steady, 0.3)]);
    assert_eq!((bursting.refused(), steady.refused()), (0, 0));
    assert!(bursting.served() > 100_000);
}

#[test]
fn the_backlog_after_an_outage_of_four_seconds_is_no_overload() {
    let mut stage = Stage::new(10);
    let mut calls = stage.callers(GATEWAY, 20, 3, Manner::Call);
    for (seconds, cut_off) in [(1., None), (4., Some(HOST)), (6., None)] {
        stage.cut_off = cut_off;
        stage.run(seconds, &mut [(&mut calls, 0.5)]);
    }
    assert_served(&calls, 8000);
}

/// A host that has been paused has its own work to catch up on, so the backlog grows for a while longer.
#[test]
fn after_an_outage_only_a_backlog_that_goes_on_growing_is_an_overload() {
    for (times, is_refused) in [(0.7, false), (2., true)] {
        let mut stage = Stage::new(10);
        let mut calls = stage.callers(GATEWAY, 20, 3, Manner::Call);
        for (seconds, cut_off, stolen) in [(1., None, 0.), (4., Some(HOST), 0.), (1., None, 0.8)] {
            (stage.cut_off, stage.stolen) = (cut_off, stolen);
            stage.run(seconds, &mut [(&mut calls, 0.7)]);
        }
        stage.stolen = 0.;
        stage.run(if is_refused { 5. } else { 15. }, &mut [(&mut calls, times)]);
        assert_eq!(calls.refused() > 0, is_refused, "{} were refused", calls.refused());
    }
}

#[test]
fn a_fixed_number_of_calls_in_flight_is_no_overload() {
    let mut stage = Stage::new(3);
    let (calls, mut issued) = (stage.callers(GATEWAY, 5, 10, Manner::Call), 0);
    while calls.served() < 80_000 {
        while issued < calls.served() + 12_000 {
            stage.issue(&calls);
            issued += 1;
        }
        stage.run(0.01, &mut []);
        assert_eq!(calls.refused(), 0);
    }
}

#[test]
fn a_caller_who_awaits_ready_is_never_refused_even_in_a_greedy_session() {
    for node in [GATEWAY, HOST] {
        let mut stage = Stage::new(1);
        let mut greedy = stage.callers(node, 1, 10, Manner::Call);
        let mut polite = Callers::of(greedy.objects.clone(), Manner::Polite);
        stage.run(8., &mut [(&mut greedy, 3.), (&mut polite, 3.)]);
        assert!(polite.refused() == 0 && greedy.refused() > 0);
        polite.forget();
        stage.run(2., &mut [(&mut greedy, 3.), (&mut polite, 3.)]);
        assert_served(&polite, 500);
        assert!(polite.served() as f64 > FITS / 2., "it got only {} calls in", polite.served());
    }
}

#[test]
fn callers_who_await_ready_keep_the_host_busy_and_their_waits_short() {
    let mut stage = Stage::new(1);
    let mut polite = stage.callers(GATEWAY, 2, 10, Manner::Polite);
    stage.run(3., &mut [(&mut polite, 5.)]);
    polite.forget();
    stage.run(5., &mut [(&mut polite, 5.)]);
    assert_served(&polite, 300);
    assert!(polite.served() as f64 > 0.95 * 5. * FITS, "it served {}", polite.served());
}

/// One peer's tasks. Three send all that they may, two of them to one object. The last two send every 0.2 s.
#[test]
fn tasks_that_await_ready_share_their_peers_ration() {
    for node in [GATEWAY, HOST] {
        let mut stage = Stage::new(1);
        let alice = stage.net.peer(node);
        let objects = stage.net.ask_each(&vec![alice.clone(); 3], &stage.tenants[0], "new");
        let tasks = [(0, 0), (1, 0), (1, 0), (2, 200), (0, 200)].map(|(object, pause)| {
            let (object, vat, sent) =
                (objects[object].clone(), alice.vat().clone(), Arc::new(AtomicUsize::new(0)));
            let count = sent.clone();
            let task = alice.spawn(async move {
                loop {
                    object.ready().await;
                    object.send(Payload::call("work")).unwrap();
                    count.fetch_add(1, Relaxed);
                    if pause > 0 {
                        vat.sleep_until(vat.now() + Duration::from_millis(pause)).await;
                    }
                }
            });
            (sent, task)
        });
        stage.run(10., &mut []);
        tasks.iter().for_each(|(sent, _)| sent.store(0, Relaxed));
        stage.run(5., &mut []);
        let sent = tasks.each_ref().map(|(sent, _)| sent.load(Relaxed));
        assert!(sent[..3].iter().all(|&it| it as f64 > 0.3 * 5. * FITS), "{sent:?}");
        assert!(sent[3..].iter().all(|&it| it >= 15), "{sent:?}");
    }
}

#[test]
fn a_sender_who_has_used_up_her_ration_can_flush() {
    for node in [GATEWAY, HOST] {
        let mut stage = Stage::new(1);
        let mut greedy = stage.callers(node, 1, 1, Manner::Call);
        stage.run(2., &mut [(&mut greedy, 3.)]);
        let object = &greedy.objects[0][0];
        let mut last_call =
            (0..1000).map(|_| object.call(Payload::call("work"))).collect::<Vec<_>>().remove(999);
        let mut flush = object.flush();
        stage.run(3., &mut []);
        assert_eq!(
            ready(&mut last_call).unwrap().unwrap_err().kind(),
            ErrorKind::Overloaded,
            "from node {node}"
        );
        ready(&mut flush).expect("the backlog has gone").unwrap();
    }
}

#[test]
fn a_call_to_a_quiet_object_passes_its_own_senders_burst_of_short_calls() {
    for node in [GATEWAY, HOST] {
        let mut stage = Stage::new(1);
        let mut quiet = stage.callers(node, 1, 2, Manner::Call);
        let (busy, (answer, answered)) = (quiet.objects[0].remove(0), mpsc::channel());
        for (number, answer) in (0..3000).zip(repeat(answer)) {
            let note = move |result: Result<Payload>| answer.send(result.map(|_| number)).unwrap();
            busy.deliver(Payload::call("work"), Responder::callback(note));
        }
        stage.issue(&quiet);
        while quiet.served() == 0 {
            stage.run(0.001, &mut []);
        }
        let mut order = Vec::from_iter(answered.try_iter());
        assert!(order.len() < 100, "it waited for {}", order.len());
        stage.run(1., &mut []);
        order.extend(answered.try_iter());
        assert_eq!(order, Vec::from_iter((0..3000).map(Ok)));
    }
}

/// The ledger takes a quarter of what fits.
#[test]
fn a_slow_ledger_gets_no_burst_of_saves_refused_but_only_a_load_that_would_keep_objects_too_long() {
    for objects in [1, 20] {
        let mut stage = Stage::new(1);
        let mut saves = stage.callers(GATEWAY, 1, objects, Manner::Save);
        stage.run(3., &mut [(&mut saves, 1.25)]);
        stage.run(16., &mut [(&mut saves, 0.02)]);
        assert_served(&saves, 16_000);

        stage.run(40., &mut [(&mut saves, 1.25)]);
        stage.run(25., &mut []);
        assert!(saves.refused() > 0 && saves.p99() < Duration::from_secs(20), "{:?}", saves.p99());
    }
}

#[test]
fn a_host_that_is_short_of_its_core_refuses_its_usual_load_only_if_that_lasts() {
    for (seconds, is_refused) in [(4., false), (10., true)] {
        let mut stage = Stage::new(2);
        let mut calls = stage.callers(GATEWAY, 5, 10, Manner::Call);
        for (seconds, stolen) in [(2., 0.), (seconds, 0.75), (5., 0.)] {
            stage.stolen = stolen;
            stage.run(seconds, &mut [(&mut calls, 0.5)]);
        }
        assert_eq!(calls.refused() > 0, is_refused, "{} were refused", calls.refused());
    }
}

/// Bob stays on a keeper whose guest is too busy to leave at once. Alice shares one of the guest's objects with him.
#[test]
fn a_slow_move_breaks_no_reference_to_a_neighbour_who_uses_a_share() {
    let (mut stage, tenure) = (Stage::new(2), Tenure::new());
    let (alice, [guest, bob]) = (stage.net.peer(GATEWAY), [0, 1].map(|it| stage.tenants[it].clone()));
    tenure.extend(Time(u64::MAX / 2));
    guest.keep_for(tenure.clone());
    let [gift, desk] = [&guest, &bob].map(|it| stage.net.ask_each(from_ref(&alice), it, "new").remove(0));
    let mut drain = guest.vat().begin_move(tenure, from_ref(&guest));
    drain.skip_to_hold();
    stage.run(1.5, &mut []);

    let began = guest.vat().now();
    desk.send(Payload { caps: [gift].into_iter().collect(), ..Payload::call("try") }).unwrap();
    stage.net.flow();
    assert_eq!(desk.failure(), None);
    assert_eq!((guest.vat().now() - began).as_micros(), WORK.as_micros(), "his call did not run");
    assert_eq!(drain.poll(), Progress::Done);
}

/// Alice shares the result of a call that the host's ration has refused.
#[test]
fn a_share_of_a_refused_promise_breaks_no_reference_to_its_recipient() {
    let mut stage = Stage::new(2);
    let alice = stage.net.peer(GATEWAY);
    let [busy, desk] =
        [0, 1].map(|it| stage.net.ask_each(from_ref(&alice), &stage.tenants[it], "new").remove(0));
    let mut greedy = Callers::of(vec![vec![busy.clone()]], Manner::Call);
    stage.run(1., &mut [(&mut greedy, 3.)]);

    let gift = busy.call_for_cap(Payload::call("new"));
    assert_eq!(gift.failure().map(|it| it.kind()), Some(ErrorKind::Overloaded));
    desk.send(Payload { caps: [gift].into_iter().collect(), ..Payload::call("try") }).unwrap();
    stage.run(1., &mut []);
    assert_eq!(desk.failure(), None);
}
