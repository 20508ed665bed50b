//! A node with two workers, each of which owns one link. Neither may wait for the other.

mod busy_links;
mod clearance;

use std::cell::RefCell;
use std::thread::spawn;

use grano_vat::Progress;

use crate::*;

const NORTH: usize = 0;
const SOUTH: usize = 1;

thread_local! {
    /// Runs at this thread's next reading of the clock.
    static AT_READING: RefCell<Option<Box<dyn FnOnce()>>> = const { RefCell::new(None) };
}

pub fn note_reading() {
    AT_READING.take().into_iter().for_each(|it| it());
}

/// A node at the far end of one of the hub's links.
struct Spoke {
    vat: Arc<Vat>,
    peer: Arc<Peer>,
    /// The hub's worker that owns the link.
    owner: WorkerId,
    at_hub: (LinkId, Mutex<Cursor>),
    at_spoke: (LinkId, Mutex<Cursor>),
}

struct Star {
    clock: Arc<Clock>,
    hub: Arc<Vat>,
    tenant: Arc<Peer>,
    spokes: [Spoke; 2],
}

/// Every message that it has had, by number. It calls each reference that it is sent with the next number.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<u64>>>);

/// The one name that is no method of a [`Log`].
const UNKNOWN: &str = "unknown";

impl Servant for Log {
    fn method(&self, name: &str) -> Option<Method> {
        (name != UNKNOWN).then_some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, call: Call) {
        let number = u64::from_le_bytes(call.payload.split_call().unwrap().1.try_into().unwrap());
        self.0.lock().push(number);
        call.payload.caps.iter().for_each(|cap| drop(cap.call(note(number + 1, &[]))));
        call.responder.reply(Ok(Payload::default()));
    }
}

impl Log {
    fn read(&self) -> Vec<u64> {
        self.0.lock().clone()
    }
}

fn note(number: u64, caps: &[&Cap]) -> Payload {
    let mut payload = Payload::call("note");
    payload.bytes.extend(number.to_le_bytes());
    Payload { caps: caps.iter().copied().cloned().collect(), ..payload }
}

/// So many of these take several batches, and fit in a session's window.
const BATCHES_FULL: usize = 1500;

fn filler() -> Payload {
    let mut payload = Payload::call(&"x".repeat(200));
    payload.bytes.extend([0; 8]);
    payload
}

fn now_or_never<T>(future: impl Future<Output = T>) -> Option<T> {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}

impl Star {
    fn new() -> Arc<Star> {
        Star::with(&Config::default())
    }

    fn with(config: &Config) -> Arc<Star> {
        let clock = Arc::new(Clock(1.into()));
        let node = |seed| Vat::new(config.clone(), key(seed), vec!["here:1".into()], clock.clone());
        let hub = node(1);
        let (tenant, second) = (hub.add_peer(key(10)), hub.add_worker(clock.clone()).unwrap());
        let spokes = [(2, WorkerId(0)), (3, second)].map(|(seed, owner)| {
            let vat = node(seed);
            let peer = vat.add_peer(key(10 + seed));
            drop(peer.root_of(&hub.contact(), tenant.key()));
            let dialled = vat.links().open_link(&hub.key()).unwrap();
            let hello = vat.links().hello(dialled).unwrap();
            let accepted = hub.links().accept(vat.key(), &hello);
            let (answering, down) = accepted.link.unwrap();
            let up = vat.links().confirm(dialled, &accepted.reply).unwrap();
            as_worker(owner, || hub.links().carry(answering));
            Spoke { vat, peer, owner, at_hub: (answering, down.into()), at_spoke: (dialled, up.into()) }
        });
        Arc::new(Star { clock, hub, tenant, spokes })
    }

    fn as_owner<R>(&self, side: usize, work: impl FnOnce() -> R) -> R {
        as_worker(self.spokes[side].owner, work)
    }

    /// Has the hub read what one spoke has sent, and run nothing.
    fn read(&self, side: usize) {
        let Spoke { vat, at_hub, at_spoke, .. } = &self.spokes[side];
        self.as_owner(side, || carry((vat, at_spoke.0), &at_spoke.1, (&self.hub, at_hub.0)));
    }

    /// Runs those spokes, and the hub's workers that own their links.
    fn settle(&self, sides: &[usize]) {
        for &side in sides.repeat(12).iter() {
            let Spoke { vat, at_hub, at_spoke, .. } = &self.spokes[side];
            self.read(side);
            self.as_owner(side, || {
                self.hub.run(1000);
                while self.hub.links().next_ready_link().is_some() {}
                carry((&self.hub, at_hub.0), &at_hub.1, (vat, at_spoke.0));
            });
            vat.run(1000);
        }
    }

    /// `holder`'s reference to an object of `host`'s.
    fn import(&self, holder: &Arc<Peer>, (node, host): (&Vat, &Arc<Peer>), object: &Cap) -> Cap {
        let (offers, offered) = mpsc::channel();
        offers.send(object.clone()).unwrap();
        host.set_root(host.host(Box::new(Door(Mutex::new(offered)))));
        let promise = holder.root_of(&node.contact(), host.key()).call_for_cap(Payload::call("next"));
        self.settle(&[NORTH, SOUTH]);
        now_or_never(promise.settled()).unwrap().unwrap()
    }

    /// The hub's reference to a new object at a spoke.
    fn far_log(&self, side: usize) -> (Cap, Log) {
        let (Spoke { vat, peer, .. }, log) = (&self.spokes[side], Log::default());
        (self.import(&self.tenant, (vat, peer), &peer.host(Box::new(log.clone()))), log)
    }

    /// A new object at the hub, and each spoke's reference to it.
    fn hub_log(&self) -> (Cap, [Cap; 2], Log) {
        let log = Log::default();
        let object = self.tenant.host(Box::new(log.clone()));
        let import = |spoke: &Spoke| self.import(&spoke.peer, (&self.hub, &self.tenant), &object);
        (object.clone(), self.spokes.each_ref().map(import), log)
    }

    /// Stops a thread of the link's owner in the middle of a batch, with that worker's lock and the link's, for as long
    /// as `work` takes. That fails if it waits for either.
    fn while_frozen(self: &Arc<Self>, side: usize, work: impl FnOnce(&Star) + Send + 'static) {
        let Spoke { vat, at_hub, at_spoke, .. } = &self.spokes[side];
        let batch = vat.links().transmit(at_spoke.0, &mut at_spoke.1.lock()).expect("it has sent something");
        let ((frozen, is_frozen), (thaw, thawed), (done, is_done)) =
            (mpsc::channel(), mpsc::channel::<()>(), mpsc::channel());
        scope(|threads| {
            threads.spawn(|| {
                self.as_owner(side, || {
                    let mut links = self.hub.links();
                    AT_READING.set(Some(Box::new(move || _ = (frozen.send(()), thawed.recv()))));
                    links.receive(at_hub.0, &batch.bytes).unwrap();
                })
            });
            is_frozen.recv().unwrap();
            let star = self.clone();
            spawn(move || {
                star.as_owner(1 - side, || work(&star));
                done.send(())
            });
            let outcome = is_done.recv_timeout(Duration::from_secs(30));
            drop(thaw);
            outcome.expect("the other worker does its work meanwhile");
        });
    }
}

#[test]
fn a_frozen_worker_delays_only_its_own_links_and_objects() {
    for (cold, warm) in [(SOUTH, NORTH), (NORTH, SOUTH)] {
        let star = Star::new();
        let [(cold_far, cold_log), (warm_far, warm_log)] = [cold, warm].map(|side| star.far_log(side));
        let [(theirs, to_theirs, their_log), (_, to_ours, our_log), (_, to_free, free_log)] =
            [(); 3].map(|()| star.hub_log());
        // Each worker has claimed an object, and has been left a message for it that came on the other's link.
        for (first, target) in [(cold, &to_theirs), (warm, &to_ours)] {
            target[first].send(note(0, &[])).unwrap();
            star.read(first);
        }
        let across = [to_theirs[warm].call(note(1, &[])), to_ours[cold].call(note(1, &[]))];
        [warm, cold].into_iter().for_each(|side| star.read(side));
        to_ours[cold].send(note(2, &[])).unwrap();

        let (replies, got_replies) = mpsc::channel();
        star.while_frozen(cold, {
            let (warm_log, free_log, our_log) = (warm_log.clone(), free_log.clone(), our_log.clone());
            let (cold_far, warm_far, to_free) = (cold_far.clone(), warm_far.clone(), to_free.clone());
            move |star| {
                cold_far.send(note(0, &[])).unwrap();
                theirs.send(note(2, &[])).unwrap();
                let late = [cold_far.call(note(1, &[])), theirs.call(note(3, &[]))];
                replies.send(late).unwrap();
                star.hub.tick();
                let own = [warm_far.call(note(0, &[])), to_free[warm].call(note(0, &[]))];
                star.settle(&[warm]);
                assert!(own.map(now_or_never).iter().all(|it| matches!(it, Some(Ok(_)))));
                assert_eq!([&warm_log, &free_log, &our_log].map(Log::read), [&[0][..], &[0], &[0, 1]]);
            }
        });

        star.settle(&[NORTH, SOUTH]);
        let late = got_replies.recv().unwrap().into_iter().chain(across);
        late.for_each(|reply| _ = now_or_never(reply).expect("it has been answered").unwrap());
        assert_eq!(
            [cold_log.read(), our_log.read(), their_log.read()],
            [&[0, 1][..], &[0, 1, 2], &[0, 1, 2, 3]]
        );
    }
}

#[test]
fn a_share_that_needs_a_frozen_link_holds_up_only_the_object_that_it_is_sent_to() {
    for (cold, warm) in [(SOUTH, NORTH), (NORTH, SOUTH)] {
        let star = Star::new();
        let [(given, _), (recipient, recipient_log), (other, other_log)] =
            [cold, warm, warm].map(|side| star.far_log(side));
        star.hub_log().1[cold].send(note(0, &[])).unwrap();
        let log = recipient_log.clone();
        star.while_frozen(cold, move |star| {
            recipient.send(note(0, &[&given])).unwrap();
            recipient.send(note(1, &[])).unwrap();
            other.send(note(0, &[])).unwrap();
            star.settle(&[warm]);
            assert_eq!([log.read(), other_log.read()], [vec![], vec![0]]);
        });
        star.settle(&[NORTH, SOUTH]);
        assert_eq!(recipient_log.read(), [0, 1]);
    }
}

#[test]
fn one_revoked_reference_does_not_make_the_messages_on_its_neighbours_wait_for_their_link() {
    let (star, gate) = (Star::new(), membrane(None));
    let ((far, log), Spoke { vat, peer, .. }) = (star.far_log(SOUTH), &star.spokes[SOUTH]);
    let gated = peer.host(Box::new(Log::default())).through(&gate).unwrap();
    let revoked = star.import(&star.tenant, (vat, peer), &gated);
    let mut broken = pin!(revoked.when_broken());
    drop(revoke(&gate));
    star.settle(&[NORTH, SOUTH]);
    assert!(now_or_never(broken.as_mut()).is_some());
    assert!(star.as_owner(NORTH, || revoked.send(note(0, &[]))).is_err());

    star.hub_log().1[SOUTH].send(note(0, &[])).unwrap();
    let kept = far.clone();
    star.while_frozen(SOUTH, move |_| kept.failure().map_or_else(|| kept.send(note(0, &[])), Err).unwrap());
    star.settle(&[NORTH, SOUTH]);
    assert_eq!(log.read(), [0]);
}

#[test]
fn the_owners_own_message_stays_behind_one_that_was_left_for_it() {
    let star = Star::new();
    let (far, log) = star.far_log(NORTH);
    star.as_owner(SOUTH, || far.send(note(0, &[]))).unwrap();
    star.as_owner(NORTH, || far.send(note(1, &[]))).unwrap();
    star.settle(&[NORTH]);
    assert_eq!(log.read(), [0, 1]);
}

#[test]
fn a_promise_that_was_shared_first_settles_behind_a_write_that_was_left() {
    let star = Star::new();
    let [(reader, _), (document, log)] = [(); 2].map(|()| star.far_log(NORTH));
    star.as_owner(SOUTH, || {
        let (promise, resolver) = Cap::promised_gift();
        reader.send(note(1, &[&promise])).unwrap();
        // These push the write into a later batch.
        (0..BATCHES_FULL).for_each(|_| reader.send(filler()).unwrap());
        document.send(note(1, &[])).unwrap();
        resolver.resolve(document.clone());
    });
    let Spoke { vat, at_hub, at_spoke, .. } = &star.spokes[NORTH];
    // The reader runs as soon as its batch is there.
    while let Some(batch) = { star.hub.links().transmit(at_hub.0, &mut at_hub.1.lock()) } {
        vat.links().receive(at_spoke.0, &batch.bytes).unwrap();
        vat.run(100_000);
    }
    star.settle(&[NORTH, SOUTH]);
    assert_eq!(log.read(), [1, 2]);
}

/// Its links have credit for only a few messages at a time.
fn short_of_credit() -> Arc<Star> {
    Star::with(&Config { credit_pool: 8, ..Config::default() })
}

#[test]
fn a_share_stays_behind_writes_that_were_left_and_then_wait_for_the_links_credit() {
    const WRITES: u64 = 3000;
    for sharer in [NORTH, SOUTH] {
        let star = short_of_credit();
        let [(reader, _), (document, log)] = [(); 2].map(|()| star.far_log(NORTH));
        star.as_owner(SOUTH, || (0..WRITES).for_each(|number| document.send(note(number, &[])).unwrap()));
        let shared = star.as_owner(sharer, || reader.call(note(WRITES - 1, &[&document])));
        star.settle(&[NORTH]);
        assert!(log.read().len() < WRITES as usize, "some are to wait");
        (0..WRITES / 10).for_each(|_| star.settle(&[NORTH, SOUTH]));
        now_or_never(shared).unwrap().unwrap();
        assert_eq!(log.read(), Vec::from_iter(0..=WRITES));
    }
}

#[test]
fn no_notice_that_was_left_starts_once_its_guard_has_drained() {
    const WRITES: u64 = 3000;
    for (revoker, rounds) in [(NORTH, 0), (SOUTH, 0), (NORTH, 1), (SOUTH, 1)] {
        let (star, gate) = (short_of_credit(), membrane(None));
        let (far, log) = star.far_log(NORTH);
        let (tray, sent) = mpsc::channel();
        let tray = star.tenant.host(Box::new(Tray(tray))).through(&gate).unwrap();
        tray.send(Payload { caps: vec![far], ..Payload::call("take") }).unwrap();
        star.settle(&[NORTH, SOUTH]);
        let shared = sent.try_recv().unwrap();
        let write = |numbers: std::ops::Range<u64>| {
            star.as_owner(SOUTH, || numbers.for_each(|number| shared.send(note(number, &[])).unwrap()));
        };
        write(0..WRITES);
        (0..rounds).for_each(|_| star.settle(&[NORTH, SOUTH]));
        let mut revoked = star.as_owner(revoker, || revoke(&gate));
        let has_returned = (0..WRITES).any(|_| {
            let has_returned = star.as_owner(revoker, || !is_pending(&mut revoked));
            if !has_returned {
                star.hub.tick();
                star.settle(&[NORTH, SOUTH]);
            }
            has_returned
        });
        let started = log.read().len() as u64;
        (0..WRITES / 10).for_each(|_| star.settle(&[NORTH, SOUTH]));
        assert!(has_returned && started > 0);
        assert_eq!(log.read(), Vec::from_iter(0..started));
    }
}

#[test]
fn a_one_way_message_is_refused_at_once_when_its_host_has_shut_the_session() {
    let star = Star::new();
    let ((far, log), Spoke { vat, .. }) = (star.far_log(NORTH), &star.spokes[NORTH]);
    let (mut accepted, mut drain) = (0, vat.begin_stop());
    let refusal = (0..100).find_map(|_| {
        drain.poll();
        vat.tick();
        star.settle(&[NORTH]);
        star.as_owner(SOUTH, || far.send(note(accepted, &[]))).inspect(|()| accepted += 1).err()
    });
    assert!(refusal.is_some());
    assert_eq!(log.read(), Vec::from_iter(0..accepted));
}

#[test]
fn a_stop_waits_for_the_messages_that_were_left_while_its_shut_was_being_read() {
    (0..3).for_each(stop_with_a_flood_in_batch);
}

fn stop_with_a_flood_in_batch(place: usize) {
    let star = Star::new();
    let ((far, log), Spoke { vat, at_hub, at_spoke, .. }) = (star.far_log(NORTH), &star.spokes[NORTH]);
    let (mut drain, mut accepted, mut places) = (vat.begin_stop(), 0, 0..);
    for _ in 0..100 {
        if drain.poll() == Progress::Done {
            break;
        }
        vat.tick();
        while let Some(batch) = { vat.links().transmit(at_spoke.0, &mut at_spoke.1.lock()) } {
            // Once the session is shut, the other worker would wait for the link.
            let is_open = places.next() == Some(place) && star.as_owner(SOUTH, || far.send(filler())).is_ok();
            let (mut links, sender, far) = (star.hub.links(), star.clone(), far.clone());
            if is_open {
                accepted += 1 + BATCHES_FULL;
                let flood = move || (0..BATCHES_FULL).for_each(|_| far.send(filler()).unwrap());
                let elsewhere = move || sender.as_owner(SOUTH, flood);
                AT_READING.set(Some(Box::new(move || spawn(elsewhere).join().unwrap())));
            }
            links.receive(at_hub.0, &batch.bytes).unwrap();
        }
        // One at a time, so that the host could stop between two.
        let batch = star.hub.links().transmit(at_hub.0, &mut at_hub.1.lock());
        batch.into_iter().for_each(|batch| vat.links().receive(at_spoke.0, &batch.bytes).unwrap());
        vat.run(100_000);
    }
    assert_eq!(drain.poll(), Progress::Done);
    assert!(accepted > 0 || place > 0);
    assert_eq!(log.read().len(), accepted);
}

/// Is held up, as by its arguments, while something else happens. Then it tells whether its method could be called.
struct HeldUp(Mutex<Option<Box<dyn FnOnce() + Send>>>, mpsc::Sender<bool>);

impl Servant for HeldUp {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, _: Call) {
        spawn(self.0.lock().take().unwrap()).join().unwrap();
        self.1.send(matches!(grano_vat::last_check(), Poll::Ready(Ok(())))).unwrap();
    }
}

/// The clock stands still, so the lease that the message was cleared under still holds.
#[test]
fn the_last_check_sees_what_has_ended_before_its_lease() {
    let may_start = |meanwhile: fn(&Star, &Spoke)| {
        let (star, (verdicts, verdict)) = (Star::new(), mpsc::channel());
        let (spoke, elsewhere) = (&star.spokes[NORTH], star.clone());
        let meanwhile = move || {
            meanwhile(&elsewhere, &elsewhere.spokes[NORTH]);
            elsewhere.read(NORTH);
        };
        let object = star.tenant.host(Box::new(HeldUp(Mutex::new(Some(Box::new(meanwhile))), verdicts)));
        let _reply = star.import(&spoke.peer, (&star.hub, &star.tenant), &object).call(note(0, &[]));
        star.settle(&[NORTH]);
        verdict.try_recv().unwrap()
    };
    assert!(may_start(|_, _| ()));
    assert!(may_start(|star, _| star.hub.links().abandon(star.spokes[SOUTH].at_hub.0, "another link")));
    assert!(!may_start(|star, spoke| star.hub.links().abandon(spoke.at_hub.0, "its link")));
    assert!(!may_start(|_, spoke| spoke.vat.remove_peer(&spoke.peer)));
}
