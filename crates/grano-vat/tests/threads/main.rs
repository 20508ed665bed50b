//! Races that the single-threaded simulator cannot reach: several threads run two nodes and carry their
//! batches, while others send, resolve, revoke and let ledger leases lapse.
//!
//! The clock moves only when a test moves it, so a slow machine changes nothing but the interleaving.

mod owners;
mod staged;

use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Barrier, mpsc};
use std::task::{Context, Poll, Waker};
use std::thread::{scope, yield_now};
use std::time::{Duration, Instant};

use grano_vat::{
    BoxFuture, Call, Cap, Config, Cursor, Env, Error, ErrorKind, Gate, GateSpec, LONGEST_LAPSE, LinkId,
    Method, Payload, Peer, SecretKey, Servant, Tenure, Time, Vat, WorkerId, as_worker, turn,
};
use parking_lot::Mutex;

const ROUNDS: usize = 300;
const MESSAGES: u64 = 30;
const DRIVERS: usize = 4;

struct Clock(AtomicU64);

impl Env for Clock {
    fn now(&self) -> Time {
        owners::note_reading();
        Time(self.0.load(SeqCst))
    }

    fn instant(&self) -> Instant {
        Instant::now()
    }

    fn random(&self) -> u64 {
        std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0)
    }

    fn wake(&self) {}

    fn max_workers(&self) -> usize {
        DRIVERS
    }

    fn max_threads(&self) -> usize {
        DRIVERS
    }
}

/// What has happened to one object. A panic in a method is contained, so the tests look here instead.
#[derive(Default)]
struct Diary {
    numbers: Mutex<Vec<u64>>,
    readers: AtomicU64,
    overlapped: AtomicBool,
}

struct Counter(Arc<Diary>);

impl Counter {
    fn note(&self, call: &Call, is_exclusive: bool) {
        let (_, number) = call.payload.split_call().unwrap();
        self.0.numbers.lock().push(u64::from_le_bytes(number.try_into().unwrap()));
        self.0.overlapped.fetch_or(is_exclusive && self.0.readers.load(SeqCst) > 0, SeqCst);
    }
}

const METHODS: [&str; 4] = ["read", "write", "read_slowly", "write_slowly"];

impl Servant for Counter {
    fn method(&self, name: &str) -> Option<Method> {
        // This runs between the check of the gates and the method, which is the gap to widen.
        yield_now();
        let index = METHODS.iter().position(|method| *method == name)? as u32;
        Some(Method { index, exclusive: index % 2 == 1, is_async: index >= 2 })
    }

    fn call(&self, call: Call) {
        self.note(&call, call.method == 1);
        call.responder.reply(Ok(Payload::default()));
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        Box::pin(async move {
            self.note(&call, call.method == 3);
            self.0.readers.fetch_add(1, SeqCst);
            turn::peer().unwrap().spawn(async {}).await;
            self.0.readers.fetch_sub(1, SeqCst);
            call.responder.reply(Ok(Payload::default()));
        })
    }
}

/// Answers each call with the next reference that the test has put out.
struct Door(Mutex<mpsc::Receiver<Cap>>);

impl Servant for Door {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, call: Call) {
        call.responder.reply(Ok(Payload::of_cap(self.0.lock().recv().unwrap())));
    }
}

/// Puts out the reference that it is sent.
struct Tray(mpsc::Sender<Cap>);

impl Servant for Tray {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, mut call: Call) {
        self.0.send(call.payload.caps.remove(0)).unwrap();
    }
}

/// Two nodes and the link between them.
struct Nodes {
    clock: Arc<Clock>,
    client: Arc<Vat>,
    host: Arc<Vat>,
    links: [(LinkId, Mutex<Cursor>); 2],
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

impl Nodes {
    /// With so many workers each, and three sets of peers.
    fn new(workers: usize) -> (Nodes, [Rig; 3]) {
        let clock = Arc::new(Clock(1.into()));
        let node = |seed| Vat::new(Config::default(), key(seed), vec!["here:1".into()], clock.clone());
        let (client, host) = (node(1), node(2));
        let rigs = [1, 2, 3].map(|n| {
            let ([carol, dave], alice) =
                ([10, 20].map(|base| host.add_peer(key(base + n))), client.add_peer(key(30 + n)));
            let (offers, offered) = mpsc::channel();
            carol.set_root(carol.host(Box::new(Door(Mutex::new(offered)))));
            let door = alice.root_of(&host.contact(), carol.key());
            Rig { clock: clock.clone(), alice, carol, dave, door, offers }
        });
        for node in [&client, &host] {
            (1..workers).for_each(|_| _ = node.add_worker(clock.clone()).unwrap());
        }
        let dialled = client.links().open_link(&host.key()).unwrap();
        let hello = client.links().hello(dialled).unwrap();
        let accepted = host.links().accept(client.key(), &hello);
        let (answering, down) = accepted.link.unwrap();
        let up = client.links().confirm(dialled, &accepted.reply).unwrap();
        (Nodes { clock, client, host, links: [(dialled, up.into()), (answering, down.into())] }, rigs)
    }

    fn carry(&self) {
        let [(dialled, up), (answering, down)] = &self.links;
        carry((&self.client, *dialled), up, (&self.host, *answering));
        carry((&self.host, *answering), down, (&self.client, *dialled));
    }

    /// Returns whether there were jobs.
    fn drive(&self) -> bool {
        self.carry();
        let is_busy = self.host.run(8) + self.client.run(8) > 0;
        // Each tick puts back what has been set aside, so ticks with no time between them would starve a busy worker.
        let is_idle = |node: &&Arc<Vat>| {
            !is_busy && (0..DRIVERS as u8).all(|it| !as_worker(WorkerId(it), || node.has_jobs()))
        };
        for node in [&self.host, &self.client].into_iter().filter(is_idle) {
            node.tick();
            while node.links().next_ready_link().is_some() {}
        }
        is_busy
    }
}

struct Rig {
    clock: Arc<Clock>,
    alice: Arc<Peer>,
    carol: Arc<Peer>,
    /// Carol's neighbour. Calls piped towards his objects through her door are declined and sent afresh.
    dave: Arc<Peer>,
    /// Alice's reference to Carol's door.
    door: Cap,
    offers: mpsc::Sender<Cap>,
}

impl Rig {
    /// Runs `round` over and over on three threads, while four others drive the nodes: first as one worker, and then
    /// as each of four in turn. Any of them may read the next batch.
    fn race(round: impl Fn(&Rig, usize) + Sync) {
        [1, DRIVERS].into_iter().for_each(|workers| Rig::race_on(workers, &round));
    }

    fn race_on(workers: usize, round: &(impl Fn(&Rig, usize) + Sync)) {
        let ((nodes, rigs), done) = (Nodes::new(workers), AtomicBool::new(false));
        let worker = |n: usize| WorkerId((n % workers) as u8);
        let drive = |first: usize| {
            for pass in (first..).take_while(|_| !done.load(SeqCst)) {
                if !as_worker(worker(pass), || nodes.drive()) {
                    std::thread::sleep(Duration::from_micros(20));
                }
            }
        };
        scope(|threads| {
            for n in 0..DRIVERS {
                threads.spawn(move || drive(n));
            }
            let racers: Vec<_> = rigs
                .iter()
                .map(|rig| {
                    threads
                        .spawn(move || (0..ROUNDS).for_each(|n| as_worker(worker(n / 3), || round(rig, n))))
                })
                .collect();
            let outcomes: Vec<_> = racers.into_iter().map(|racer| racer.join()).collect();
            done.store(true, SeqCst);
            assert!(outcomes.iter().all(Result::is_ok));
        });
    }

    fn counter(&self, round: usize) -> (Cap, Arc<Diary>) {
        let (host, diary) = ([&self.carol, &self.dave][round % 2], Arc::<Diary>::default());
        (host.host(Box::new(Counter(diary.clone()))), diary)
    }

    /// Alice's promise for a reference of Carol's node.
    fn share(&self, cap: Cap) -> Cap {
        self.offers.send(cap).unwrap();
        self.door.call_for_cap(Payload::call("next"))
    }

    /// Lets news that is on its way arrive.
    fn round_trip(&self) {
        self.import(self.counter(0).0);
    }

    /// An object of Alice's behind a membrane, and what it is sent.
    fn tray(&self, gate: &Arc<Gate>) -> (Cap, mpsc::Receiver<Cap>) {
        let (tray, sent) = mpsc::channel();
        (self.alice.host(Box::new(Tray(tray))).through(gate).unwrap(), sent)
    }

    /// An import of Alice's, as it goes out through her membrane. Its host will hold the gate.
    fn let_out(&self, import: Cap, gate: &Arc<Gate>) -> Cap {
        let mut result = Payload::of_cap(import);
        self.tray(gate).0.as_if_returned(&mut result);
        result.caps.remove(0)
    }

    /// The same, once it has come in through one.
    fn let_in(&self, import: Cap, gate: &Arc<Gate>) -> Cap {
        let (tray, sent) = self.tray(gate);
        tray.send(Payload { caps: vec![import], ..Payload::call("take") }).unwrap();
        sent.recv().unwrap()
    }

    fn import(&self, cap: Cap) -> Cap {
        finish(self.share(cap).settled()).unwrap()
    }
}

fn membrane(tenure: Option<&Arc<Tenure>>) -> Arc<Gate> {
    Gate::new(GateSpec { is_membrane: true, tenure: tenure.cloned(), ..GateSpec::default() })
}

fn tenure_until(end: Time) -> Arc<Tenure> {
    let tenure = Tenure::new();
    tenure.extend(end);
    tenure.allow_lending();
    tenure
}

fn revoke(gate: &Gate) -> impl Future<Output = ()> + Unpin {
    gate.close(Error::new(ErrorKind::Revoked, "revoked"));
    Box::pin(gate.drained())
}

/// Several threads carry at once, so batches pass each other.
fn carry(from: (&Vat, LinkId), cursor: &Mutex<Cursor>, to: (&Vat, LinkId)) {
    let next = || from.0.links().transmit(from.1, &mut cursor.lock());
    while let Some(batch) = next() {
        yield_now();
        to.0.links().receive(to.1, &batch.bytes).unwrap();
    }
}

fn finish<T>(future: impl Future<Output = T>) -> T {
    let (mut future, began) = (pin!(future), Instant::now());
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return output;
        }
        assert!(began.elapsed() < Duration::from_secs(120), "a wake-up was lost");
        std::thread::sleep(Duration::from_micros(20));
    }
}

fn message(number: u64, round: usize) -> Payload {
    let mut payload = Payload::call(METHODS[(number * number / 3) as usize * (round + 1) % 4]);
    payload.bytes.extend(number.to_le_bytes());
    payload
}

/// Sends the numbers in order, with `between` after each, and returns the last one's reply.
fn count(cap: &Cap, round: usize, mut between: impl FnMut(u64)) -> grano_vat::Reply {
    for number in 0..MESSAGES {
        drop(cap.call(message(number, round)));
        between(number);
        yield_now();
    }
    cap.call(message(MESSAGES, round))
}

#[track_caller]
fn assert_counted_to(diary: &Diary, end: u64) {
    assert_eq!(*diary.numbers.lock(), Vec::from_iter(0..end));
    assert!(!diary.overlapped.load(SeqCst), "a `&mut self` method ran beside another");
}

#[test]
fn order_holds_while_other_threads_resolve_a_chain_of_promises() {
    Rig::race(|rig, round| {
        let (counter, diary) = rig.counter(round);
        let ((far, far_resolver), (near, near_resolver)) = (Cap::promise(), Cap::promise());
        let shared = rig.share(if round % 4 < 2 { far } else { counter.clone() });
        scope(|threads| {
            threads.spawn(|| near_resolver.resolve(shared));
            threads.spawn(|| far_resolver.resolve(counter));
            finish(count(&near, round, |_| {})).unwrap();
        });
        assert_counted_to(&diary, MESSAGES + 1);
    });
}

/// Revokes in the middle of a stream. `behind` gives the gate, and a reference to the counter through it.
fn revoke_under_a_stream(behind: impl Fn(&Rig, Cap) -> (Arc<Gate>, Cap) + Sync) {
    Rig::race(|rig, round| {
        let (counter, diary) = rig.counter(round);
        let (gate, cap) = behind(rig, counter);
        let mut started = 0;
        let last = count(&cap, round, |number| {
            if number == MESSAGES / 2 {
                finish(std::future::poll_fn(|_| match diary.numbers.lock().len() {
                    0 => Poll::Pending,
                    _ => Poll::Ready(()),
                }));
                finish(revoke(&gate));
                started = diary.numbers.lock().len() as u64;
            }
        });
        assert_eq!(finish(last).err().map(|error| error.kind()), Some(ErrorKind::Revoked));
        assert_counted_to(&diary, started);
    });
}

#[test]
fn no_method_starts_once_a_gate_has_drained() {
    revoke_under_a_stream(|rig, counter| {
        let gate = Gate::new(GateSpec::default());
        (gate.clone(), rig.share(counter.through(&gate).unwrap()))
    });
}

#[test]
fn nor_on_a_node_that_holds_the_gate() {
    revoke_under_a_stream(|rig, counter| {
        let gate = membrane(None);
        (gate.clone(), rig.let_out(rig.import(counter), &gate))
    });
}

#[test]
fn order_holds_while_several_threads_take_one_offer() {
    Rig::race(|rig, round| {
        let (counter, diary) = rig.counter(round);
        let (offer, start) = (rig.let_out(rig.import(counter), &membrane(None)), Barrier::new(3));
        let take = || {
            start.wait();
            finish(offer.settled()).unwrap()
        };
        scope(|threads| {
            let takers = [threads.spawn(take), threads.spawn(take)];
            start.wait();
            finish(count(&offer, round, |_| {})).unwrap();
            let [one, other] = takers.map(|taker| taker.join().unwrap());
            assert_eq!(one.address(), other.address(), "it was redeemed twice");
        });
        assert_counted_to(&diary, MESSAGES + 1);
    });
}

#[test]
fn nothing_is_delivered_after_a_guard_has_been_seen_to_break() {
    Rig::race(|rig, round| {
        let ((counter, diary), tenure) = (rig.counter(round), tenure_until(Time::NEVER));
        let import = rig.import(counter);
        let (guarded, midway) = (rig.let_in(import.clone(), &membrane(Some(&tenure))), Barrier::new(2));
        let started = |error: Error| {
            assert_eq!(error.kind(), ErrorKind::NotDelivered);
            diary.numbers.lock().len() as u64
        };
        let seen = scope(|threads| {
            let watcher = threads.spawn(|| {
                midway.wait();
                tenure.end(Error::new(ErrorKind::NotDelivered, "moved"));
                started(finish(guarded.when_broken()))
            });
            drop(count(&guarded, round, |number| _ = (number == MESSAGES / 2).then(|| midway.wait())));
            let by_watcher = watcher.join().unwrap();
            [by_watcher, started(finish(guarded.call(message(0, 0))).unwrap_err())]
        });
        finish(import.call(Payload::call("absent"))).unwrap_err();
        assert!(seen[0] > MESSAGES / 2);
        seen.into_iter().for_each(|started| assert_counted_to(&diary, started));
    });
}

#[test]
fn nor_after_its_holder_has_been_seen_to_be_removed() {
    Rig::race(|rig, round| {
        let (vat, (tray, sent), midway) = (rig.carol.vat(), mpsc::channel(), Barrier::new(2));
        let guest = vat.add_peer(SecretKey::from_seed(rig.carol.derive_secret(&round.to_string())));
        let (tray, (counter, diary)) = (guest.host(Box::new(Tray(tray))), rig.counter(round));
        let taken = Payload { caps: vec![counter.clone()], ..Payload::call("take") };
        tray.through(&membrane(None)).unwrap().send(taken).unwrap();
        let guarded = sent.recv().unwrap();
        let seen = scope(|threads| {
            let watcher = threads.spawn(|| {
                midway.wait();
                vat.remove_peer(&guest);
                assert!(finish(guarded.when_broken()).is_broken());
                diary.numbers.lock().len()
            });
            for number in 0..MESSAGES {
                // Many references keep the sender between the guard and the queue for longer.
                let mut payload = message(number, 0);
                payload.caps = vec![tray.clone(); if number == MESSAGES / 2 { 10_000 } else { 0 }];
                _ = (number == MESSAGES / 2).then(|| midway.wait());
                drop(guarded.call(payload));
            }
            watcher.join().unwrap()
        });
        finish(counter.call(Payload::call("absent"))).unwrap_err();
        assert_counted_to(&diary, seen as u64);
    });
}

#[test]
fn order_holds_while_a_ledgers_lease_lapses_and_returns() {
    Rig::race(|rig, round| {
        let ((counter, diary), tenure) = (rig.counter(round), Tenure::new());
        let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
        let last = count(&rig.share(counter.through(&gate).unwrap()), round, |number| {
            // An ungated call claims the object, so that stalled messages return to a backlog too.
            drop(counter.call(Payload::call("absent")));
            let now = rig.clock.0.fetch_add(1, SeqCst);
            tenure.extend(Time(now + number % 3 * 3));
        });
        tenure.extend(Time::NEVER);
        finish(last).unwrap();
        assert_counted_to(&diary, MESSAGES + 1);
    });
}

/// Holds its first turn up between the runtime's check and the method, as a descheduled thread would.
struct Hesitant(Arc<Barrier>, Counter);

impl Servant for Hesitant {
    fn method(&self, name: &str) -> Option<Method> {
        self.0.wait();
        self.0.wait();
        self.1.method(name)
    }

    fn call(&self, call: Call) {
        self.1.call(call);
    }
}

/// Cuts a reference off while a turn on it is cleared and has not begun. No holder may hear of it yet.
fn break_under_a_cleared_turn(cut_off: impl Fn(&Arc<Peer>, &Tenure) + Sync) {
    Rig::race(|rig, round| {
        let vat = rig.carol.vat();
        let guest = vat.add_peer(SecretKey::from_seed(rig.carol.derive_secret(&round.to_string())));
        let (pause, diary, tenure) = (Arc::new(Barrier::new(2)), Arc::<Diary>::default(), Tenure::new());
        tenure.extend(Time::NEVER);
        let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
        let near = guest.host(Box::new(Hesitant(pause.clone(), Counter(diary.clone()))));
        let near = near.through(&gate).unwrap();
        let far = rig.import(near.clone());
        let cap = if round % 2 == 0 { near } else { far };
        let mut broken = Box::pin(cap.when_broken());
        assert!(is_pending(&mut broken));

        drop(cap.call(message(0, 0)));
        pause.wait();
        cut_off(&guest, &tenure);
        let mut second = cap.call(message(1, 0));
        rig.round_trip();
        let unheard = is_pending(&mut second) && is_pending(&mut broken) && cap.failure().is_none();
        pause.wait();
        assert!(unheard, "the break was reported before the method began");
        assert!(finish(second).err().is_some_and(|error| error.is_broken()));
        assert!(finish(broken).is_broken());
        assert_counted_to(&diary, 1);
    });
}

fn is_pending(future: &mut (impl Future + Unpin)) -> bool {
    pin!(future).poll(&mut Context::from_waker(Waker::noop())).is_pending()
}

#[test]
fn no_method_starts_after_the_break_of_a_removed_peer() {
    break_under_a_cleared_turn(|guest, _| guest.vat().remove_peer(guest));
}

#[test]
fn no_method_starts_after_the_break_of_an_ended_tenure() {
    break_under_a_cleared_turn(|_, tenure| tenure.end(Error::new(ErrorKind::NotDelivered, "moved")));
}

#[test]
fn a_revocation_waits_for_a_turn_that_its_holder_has_cleared() {
    Rig::race(|rig, _| {
        let (pause, diary, gate) = (Arc::new(Barrier::new(2)), Arc::<Diary>::default(), membrane(None));
        let hesitant = rig.dave.host(Box::new(Hesitant(pause.clone(), Counter(diary.clone()))));
        let cap = rig.let_out(rig.import(hesitant), &gate);
        let first = cap.call(message(0, 0));
        pause.wait();
        let mut revoked = revoke(&gate);
        (0..2).for_each(|_| rig.round_trip());
        let waits = is_pending(&mut revoked);
        pause.wait();
        assert!(waits, "the revocation returned before the method began");
        finish(revoked);
        finish(first).unwrap();
        assert_counted_to(&diary, 1);
    });
}

#[test]
fn a_held_gate_s_lapse_is_not_reported_under_a_cleared_turn() {
    let (nodes, [rig, ..]) = Nodes::new(1);
    let settle = || (0..4).for_each(|_| while nodes.drive() {});
    let (pause, diary) = (Arc::new(Barrier::new(2)), Arc::<Diary>::default());
    let import = rig.share(rig.dave.host(Box::new(Hesitant(pause.clone(), Counter(diary.clone())))));
    settle();
    // The ledger's lease runs out, so the link lives on and renews nothing.
    let cap = rig.let_out(import, &membrane(Some(&tenure_until(Time(2)))));
    let mut broken = Box::pin(cap.when_broken());
    for _ in 0..2 {
        assert!(is_pending(&mut broken));
        settle();
    }
    drop(cap.call(message(0, 0)));
    nodes.carry();
    let second = scope(|threads| {
        threads.spawn(|| nodes.host.run(8));
        pause.wait();
        for _ in 0..(LONGEST_LAPSE + nodes.host.config().lease).as_secs() + 1 {
            nodes.clock.0.fetch_add(1_000_000_000, SeqCst);
            settle();
        }
        let mut second = cap.call(message(1, 0));
        settle();
        let unheard = is_pending(&mut second) && is_pending(&mut broken);
        pause.wait();
        assert!(unheard, "the break was reported before the method began");
        second
    });
    settle();
    assert_eq!(finish(second).unwrap_err().kind(), ErrorKind::NotDelivered);
    assert!(finish(broken).message().contains("lost touch"));
    assert_counted_to(&diary, 1);
}

#[test]
fn no_method_starts_after_a_node_has_stopped_its_turns() {
    let vat = Vat::new(Config::default(), key(1), Vec::new(), Arc::new(Clock(1.into())));
    let (pause, diary) = (Arc::new(Barrier::new(2)), Arc::<Diary>::default());
    let cap = vat.add_peer(key(2)).host(Box::new(Hesitant(pause.clone(), Counter(diary.clone()))));
    let _calls = [0, 1].map(|number| cap.call(message(number, 0)));
    scope(|threads| {
        threads.spawn(|| vat.run(8));
        pause.wait();
        let mut stopped = Box::pin(vat.stop_turns());
        let waits = is_pending(&mut stopped);
        pause.wait();
        assert!(waits);
        finish(stopped);
        assert_counted_to(&diary, 1);
    });
    vat.run(8);
    assert_counted_to(&diary, 1);
}
