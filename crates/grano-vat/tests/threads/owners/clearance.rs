//! The northern worker has an object, and starts what comes for it on the southern link without going there.

use super::*;

/// An object that the northern worker has claimed, with message 0 waiting. The south's reference to it, and its log.
pub fn claimed(star: &Star) -> (Cap, Log) {
    let (_, [north, south], log) = star.hub_log();
    north.send(note(0, &[])).unwrap();
    star.read(NORTH);
    (south, log)
}

pub fn run_north(star: &Star) {
    star.as_owner(NORTH, || star.hub.run(1000));
}

#[test]
fn messages_start_while_their_links_owner_is_in_the_middle_of_a_batch() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    let reply = south.call(note(1, &[]));
    south.send(note(2, &[])).unwrap();
    star.read(SOUTH);
    south.send(note(3, &[])).unwrap();
    let early = log.clone();
    star.while_frozen(SOUTH, move |star| {
        run_north(star);
        assert_eq!(early.read(), [0, 1, 2]);
    });
    star.settle(&[NORTH, SOUTH]);
    now_or_never(reply).unwrap().unwrap();
    assert_eq!(log.read(), [0, 1, 2, 3]);
}

#[test]
fn a_message_with_no_clearance_waits_for_its_links_frozen_owner_and_then_starts() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    let reply = south.call(note(1, &[]));
    let (_cancelled, calls) = turn::with_options(Default::default(), || south.call(note(9, &[])));
    star.read(SOUTH);
    // This withdraws the clearance, and the next covers only later arrivals.
    calls[0].cancel();
    star.read(SOUTH);
    south.send(note(2, &[])).unwrap();
    let early = log.clone();
    star.while_frozen(SOUTH, move |star| {
        run_north(star);
        assert_eq!(early.read(), [0]);
    });
    star.settle(&[NORTH, SOUTH]);
    now_or_never(reply).unwrap().unwrap();
    assert_eq!(log.read(), [0, 1, 2]);
}

#[test]
fn a_call_is_either_cancelled_or_starts() {
    for starts_first in [false, true] {
        let star = Star::new();
        let (south, log) = claimed(&star);
        let (reply, calls) = turn::with_options(Default::default(), || south.call(note(1, &[])));
        star.read(SOUTH);
        calls[0].cancel();
        star.while_frozen(SOUTH, move |star| _ = starts_first.then(|| run_north(star)));
        run_north(&star);
        star.settle(&[NORTH, SOUTH]);
        let outcome = now_or_never(reply).unwrap().map(drop).map_err(|error| error.kind());
        let expected = if starts_first { (Ok(()), vec![0, 1]) } else { (Err(ErrorKind::Cancelled), vec![0]) };
        assert_eq!((outcome, log.read()), expected);
    }
}

#[test]
fn a_break_counts_no_message_that_started_as_lost_and_none_starts_after_it() {
    for starts_first in [false, true] {
        let star = Star::new();
        let ((south, log), Spoke { vat, peer, .. }) = (claimed(&star), &star.spokes[SOUTH]);
        south.send(note(1, &[])).unwrap();
        star.read(SOUTH);
        let mut report = pin!(south.report_break());
        vat.remove_peer(peer);
        vat.run(1000);
        star.while_frozen(SOUTH, move |star| _ = starts_first.then(|| run_north(star)));
        run_north(&star);
        star.settle(&[SOUTH, NORTH]);
        let lost = now_or_never(report.as_mut()).unwrap().lost();
        let expected = if starts_first { (0, vec![0, 1]) } else { (1, vec![0]) };
        assert_eq!((lost.not_started, log.read()), expected);
    }
}

#[test]
fn nothing_starts_behind_a_refusal_until_its_sender_has_heard_of_that() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    let refused = south.call(Payload::call(UNKNOWN));
    south.send(note(1, &[])).unwrap();
    star.read(SOUTH);
    run_north(&star);
    assert_eq!(log.read(), [0]);
    star.settle(&[SOUTH, NORTH]);
    assert_eq!(now_or_never(refused).unwrap().unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(log.read(), [0, 1]);
}

/// A third worker, such as an earlier owner, finds the tray empty and is then held up on its way to the link's lock.
#[test]
#[cfg(debug_assertions)]
fn nor_behind_one_that_is_left_while_two_workers_read_its_link() {
    use grano_vat::interlude::{self, Interlude};
    thread_local!(static BEFORE_LINK: RefCell<Option<Box<dyn FnOnce()>>> = const { RefCell::new(None) });

    let star = Star::new();
    let third = star.hub.add_worker(star.clock.clone()).unwrap();
    let (_, [_, other], _) = star.hub_log();
    let ((south, log), Spoke { vat, at_hub, at_spoke, .. }) = (claimed(&star), &star.spokes[SOUTH]);
    let refused = south.call(Payload::call(UNKNOWN));
    star.read(SOUTH);
    let [first, second] = [&other, &south].map(|target| {
        target.send(note(1, &[])).unwrap();
        vat.links().transmit(at_spoke.0, &mut at_spoke.1.lock()).unwrap()
    });

    // The north refuses the call while the owner is in the middle of the first batch.
    let (owners, norths, link) = (star.clone(), star.clone(), at_hub.0);
    let read_first = move || {
        owners.as_owner(SOUTH, || {
            let mut links = owners.hub.links();
            AT_READING.set(Some(Box::new(|| spawn(move || run_north(&norths)).join().unwrap())));
            links.receive(link, &first.bytes).unwrap();
        })
    };
    as_worker(third, || {
        let mut links = star.hub.links();
        BEFORE_LINK.set(Some(Box::new(|| spawn(read_first).join().unwrap())));
        interlude::set(|place| {
            if place == Interlude::BeforeLink {
                BEFORE_LINK.take().into_iter().for_each(|it| it());
            }
        });
        links.receive(link, &second.bytes).unwrap();
    });
    assert_eq!(log.read(), [0]);
    as_worker(third, || star.hub.run(1000));
    run_north(&star);
    assert_eq!(log.read(), [0], "its sender has not heard of the refusal");

    for _ in 0..2 {
        star.settle(&[SOUTH, NORTH]);
        as_worker(third, || star.hub.run(1000));
    }
    assert_eq!(now_or_never(refused).unwrap().unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(log.read(), [0, 1]);
}

#[test]
fn nothing_starts_once_its_link_has_ended() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    south.send(note(1, &[])).unwrap();
    star.read(SOUTH);
    star.as_owner(SOUTH, || star.hub.links().abandon(star.spokes[SOUTH].at_hub.0, "it is a test"));
    run_north(&star);
    assert_eq!(log.read(), [0]);
}

#[test]
fn nothing_starts_once_its_links_lease_has_lapsed() {
    let star = Star::new();
    let (south, log) = claimed(&star);
    south.send(note(1, &[])).unwrap();
    star.read(SOUTH);
    star.clock.0.fetch_add(star.hub.config().lease.as_nanos() as u64, SeqCst);
    run_north(&star);
    assert_eq!(log.read(), []);
}

/// The south's reference to an object behind `gate`. The worker on `side` has claimed that, with message 0 waiting.
fn claimed_behind(star: &Star, object: &Cap, gate: &Arc<Gate>, side: usize) -> Cap {
    let import = |side: usize, cap| star.import(&star.spokes[side].peer, (&star.hub, &star.tenant), cap);
    let gated = object.through(gate).unwrap();
    let (plain, south) = (import(side, object), import(SOUTH, &gated));
    plain.send(note(0, &[])).unwrap();
    star.read(side);
    south
}

#[test]
fn nothing_starts_once_a_revocation_has_returned() {
    let (star, log, gate) = (Star::new(), Log::default(), membrane(None));
    let south = claimed_behind(&star, &star.tenant.host(Box::new(log.clone())), &gate, NORTH);
    let reply = south.call(note(1, &[]));
    south.send(note(2, &[])).unwrap();
    star.read(SOUTH);
    assert!(!is_pending(&mut revoke(&gate)));
    star.settle(&[NORTH, SOUTH]);
    assert_eq!((now_or_never(reply).unwrap().unwrap_err().kind(), log.read()), (ErrorKind::Revoked, vec![0]));
}

#[test]
fn a_call_that_is_cancelled_while_it_waits_for_a_ledgers_lease_never_starts() {
    for side in [SOUTH, NORTH] {
        let (star, log, tenure) = (Star::new(), Log::default(), Tenure::new());
        let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
        let south = claimed_behind(&star, &star.tenant.host(Box::new(log.clone())), &gate, side);
        let (reply, calls) = turn::with_options(Default::default(), || south.call(note(1, &[])));
        star.settle(&[SOUTH, NORTH]);
        calls[0].cancel();
        star.settle(&[SOUTH, NORTH]);
        tenure.extend(Time::NEVER);
        star.hub.tick();
        star.settle(&[NORTH, SOUTH]);
        let outcome = now_or_never(reply).unwrap().map(drop).map_err(|error| error.kind());
        assert_eq!((outcome, log.read()), (Err(ErrorKind::Cancelled), vec![0]), "at worker {side}");
    }
}

#[test]
fn nor_does_one_that_is_given_up_with_a_message_piped_on_it() {
    for side in [SOUTH, NORTH] {
        let (star, log, tenure) = (Star::new(), Log::default(), Tenure::new());
        let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
        let south = claimed_behind(&star, &star.tenant.host(Box::new(log.clone())), &gate, side);
        let (promise, calls) = turn::with_options(Default::default(), || south.call_for_cap(note(1, &[])));
        let piped = promise.call(note(2, &[]));
        star.settle(&[SOUTH, NORTH]);
        calls[0].give_up();
        star.settle(&[SOUTH, NORTH]);
        tenure.extend(Time::NEVER);
        star.hub.tick();
        star.settle(&[NORTH, SOUTH]);
        assert!(now_or_never(piped).unwrap().is_err());
        assert_eq!(log.read(), [0], "at worker {side}");
    }
}

/// Answers no call.
struct Mute(Arc<Mutex<Vec<Call>>>);

impl Servant for Mute {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, call: Call) {
        self.0.lock().push(call);
    }
}

#[test]
fn a_piped_call_that_is_running_at_a_move_is_not_sent_to_the_next_home() {
    for side in [SOUTH, NORTH] {
        let (star, started) = (Star::new(), Arc::<Mutex<Vec<Call>>>::default());
        let Spoke { vat, peer, .. } = &star.spokes[SOUTH];
        // The next home answers whatever reaches it.
        vat.follow_moves_with(|holder, _, _, lanes| {
            lanes.into_iter().for_each(|lane| lane.resolve(vec![holder.host(Box::new(Log::default()))]));
        });
        let object = star.tenant.host(Box::new(Mute(started.clone())));
        object.set_lasting_name(b"mute");
        object.let_follow();
        let tenure = Some(tenure_until(Time::NEVER).part(&star.tenant));
        let gate = Gate::new(GateSpec { tenure, ..GateSpec::default() });
        let _held = claimed_behind(&star, &object, &gate, side);

        let (offers, offered) = mpsc::channel();
        offers.send(object.through(&gate).unwrap()).unwrap();
        star.tenant.set_root(star.tenant.host(Box::new(Door(Mutex::new(offered)))));
        let promise =
            peer.root_of(&star.hub.contact(), star.tenant.key()).call_for_cap(Payload::call("next"));
        let reply = promise.call(note(1, &[]));
        star.settle(&[SOUTH]);
        star.settle(&[NORTH, SOUTH]);
        assert_eq!(started.lock().len(), 2);

        let mut holders = star.tenant.make_passes(Vec::new(), |_, _| Some(vec![0]));
        holders.tell(b"elsewhere");
        assert!(holders.is_empty());
        star.settle(&[SOUTH, NORTH]);
        let outcome = now_or_never(reply).unwrap().map(drop).map_err(|error| error.kind());
        assert_eq!(outcome, Err(ErrorKind::Interrupted), "at worker {side}");
    }
}
