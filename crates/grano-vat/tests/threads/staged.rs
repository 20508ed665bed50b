//! Each race between a node's two workers, staged by one thread.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano_vat::{Call, Cap, Method, Payload, Progress, Servant, WorkerId, as_worker};

use crate::{Diary, Nodes, Rig, assert_counted_to, finish, key};

const FIRST: WorkerId = WorkerId(0);
const SECOND: WorkerId = WorkerId(1);

struct Stage {
    nodes: Nodes,
    rig: Rig,
}

impl Stage {
    fn new() -> Stage {
        let (nodes, [rig, ..]) = Nodes::new(2);
        Stage { nodes, rig }
    }

    fn settle(&self) {
        for _ in 0..8 {
            [FIRST, SECOND].into_iter().for_each(|it| as_worker(it, || while self.nodes.drive() {}));
        }
    }

    /// Alice's reference to an object of Carol's.
    fn import(&self, object: &Cap) -> Cap {
        let promise = self.rig.share(object.clone());
        self.settle();
        finish(promise.settled()).unwrap()
    }

    fn counter(&self) -> (Cap, Cap, Arc<Diary>) {
        let (object, diary) = self.rig.counter(0);
        (self.import(&object), object, diary)
    }

    /// Sends a one-way message, and has that worker of Carol's node read it.
    fn bring(&self, worker: WorkerId, import: &Cap, method: &str, number: u64) {
        import.send(numbered(method, number)).unwrap();
        as_worker(worker, || self.nodes.carry());
    }

    fn run(&self, worker: WorkerId, jobs: usize) {
        as_worker(worker, || self.nodes.host.run(jobs));
    }

    fn pass(&self, span: Duration) {
        self.nodes.clock.0.fetch_add(span.as_nanos() as u64, SeqCst);
    }
}

fn numbered(method: &str, number: u64) -> Payload {
    let mut payload = Payload::call(method);
    payload.bytes.extend(number.to_le_bytes());
    payload
}

/// Its every method runs a closure.
struct Does<F>(F);

impl<F: Fn() + Send + Sync + 'static> Servant for Does<F> {
    fn method(&self, _: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, _: Call) {
        self.0();
    }
}

#[test]
fn an_idle_object_runs_wherever_its_message_was_read() {
    let stage = Stage::new();
    let (import, _object, diary) = stage.counter();
    for (number, worker) in (0..).zip([FIRST, SECOND, FIRST, SECOND]) {
        stage.bring(worker, &import, crate::METHODS[3 - number as usize], number);
        stage.run(worker, 100);
        assert_counted_to(&diary, number + 1);
    }
}

#[test]
fn a_message_does_not_pass_one_that_waits_at_another_worker() {
    let stage = Stage::new();
    let (import, _object, diary) = stage.counter();
    stage.bring(FIRST, &import, "write", 0);
    stage.bring(SECOND, &import, "write", 1);
    stage.run(SECOND, 100);
    assert_counted_to(&diary, 0);
    stage.run(FIRST, 100);
    assert_counted_to(&diary, 2);
}

#[test]
fn nor_one_that_is_still_in_the_inbox_of_its_own() {
    let stage = Stage::new();
    let (import, object, diary) = stage.counter();
    for (number, worker) in (0..).zip([FIRST, SECOND, FIRST, SECOND]) {
        stage.bring(worker, &import, "write", number);
    }
    as_worker(SECOND, || object.send(numbered("write", 4))).unwrap();
    stage.settle();
    assert_counted_to(&diary, 5);
}

#[test]
fn a_message_that_meets_a_pause_or_a_waiting_method_starts_when_that_ends() {
    let stage = Stage::new();
    let (import, object, diary) = stage.counter();
    let pause = as_worker(FIRST, || object.pause());
    stage.bring(SECOND, &import, "write", 0);
    stage.settle();
    assert_counted_to(&diary, 0);
    drop(pause);
    stage.settle();
    assert_counted_to(&diary, 1);

    for (number, method) in [(1, "read_slowly"), (3, "write_slowly")] {
        stage.bring(FIRST, &import, method, number);
        stage.run(FIRST, 1);
        stage.bring(SECOND, &import, "write", number + 1);
        stage.run(SECOND, 100);
        assert_counted_to(&diary, number + 1);
        stage.settle();
        assert_counted_to(&diary, number + 2);
    }
}

#[test]
fn a_refused_message_leaves_its_object_free() {
    let (stage, gate) = (Stage::new(), crate::membrane(None));
    let (import, object, diary) = stage.counter();
    let gated = object.through(&gate).unwrap();
    stage.bring(FIRST, &stage.import(&gated), "write", 7);
    drop(crate::revoke(&gate));
    assert!(gated.send(numbered("write", 8)).is_err());
    stage.settle();
    stage.bring(SECOND, &import, "write", 0);
    stage.run(SECOND, 100);
    assert_counted_to(&diary, 1);
}

#[test]
fn a_removal_waits_for_a_turn_at_another_worker() {
    let (stage, has_waited) = (Stage::new(), Arc::new(AtomicBool::new(false)));
    let (carol, waited) = (stage.rig.carol.clone(), has_waited.clone());
    let object = stage.rig.carol.host(Box::new(Does(move || {
        as_worker(FIRST, || {
            carol.vat().remove_peer(&carol);
            carol.vat().run(100);
        });
        waited.store(!carol.is_removed(), SeqCst);
    })));
    stage.bring(SECOND, &stage.import(&object), "leave", 0);
    stage.run(SECOND, 100);
    assert!(has_waited.load(SeqCst) && stage.rig.carol.is_removed());
}

#[test]
fn a_removal_refuses_what_waits_at_every_worker() {
    let stage = Stage::new();
    let (object, diary) = stage.rig.counter(0);
    let reply = as_worker(SECOND, || object.call(numbered("write", 0)));
    stage.nodes.host.remove_peer(&stage.rig.carol);
    assert_eq!(stage.rig.carol.stats().inbox_messages, 0);
    stage.settle();
    assert!(finish(reply).is_err_and(|error| error.is_broken()));
    assert_counted_to(&diary, 0);
}

#[test]
fn a_stop_waits_for_a_local_call_at_another_worker() {
    let stage = Stage::new();
    let (object, diary) = stage.rig.counter(0);
    let _reply = as_worker(SECOND, || object.call(numbered("write", 0)));
    let mut stop = stage.nodes.host.begin_stop();
    stage.run(FIRST, 100);
    assert_eq!(stop.poll(), Progress::Working);
    stage.settle();
    assert_eq!(stop.poll(), Progress::Done);
    assert_counted_to(&diary, 1);
}

#[test]
fn a_hold_binds_every_worker_even_a_new_one_until_it_is_called_off() {
    let stage = Stage::new();
    let counters = [stage.counter(), stage.counter()];
    let mut stop = stage.nodes.host.begin_stop();
    stop.skip_to_hold();
    let workers = [SECOND, stage.nodes.host.add_worker(stage.nodes.clock.clone()).unwrap()];
    let mut replies = Vec::new();
    for (worker, (import, _, diary)) in workers.into_iter().zip(&counters) {
        replies.push(import.call(numbered("write", 0)));
        as_worker(worker, || stage.nodes.carry());
        stage.run(worker, 100);
        assert_counted_to(diary, 0);
    }
    drop(stop);
    stage.nodes.host.tick();
    workers.into_iter().for_each(|worker| stage.run(worker, 100));
    counters.iter().for_each(|(.., diary)| assert_counted_to(diary, 1));
}

#[test]
fn a_gift_does_not_pass_its_givers_call_that_another_worker_holds() {
    let stage = Stage::new();
    let (import, object, diary) = stage.counter();
    let uses = Does(move || object.send(numbered("write", 1)).unwrap());
    let user = stage.import(&stage.rig.carol.host(Box::new(uses)));
    // So that the two workers' own counts of messages are far apart.
    let (other, ..) = stage.counter();
    let mut stop = stage.nodes.host.begin_stop();
    stop.skip_to_hold();
    let _others: Vec<_> = (0..10).map(|number| other.call(numbered("write", number))).collect();
    let _reply = import.call(numbered("write", 0));
    as_worker(SECOND, || stage.nodes.carry());
    stage.run(SECOND, 100);
    user.send(Payload { caps: vec![import], ..Payload::call("use") }).unwrap();
    as_worker(FIRST, || stage.nodes.carry());
    stage.settle();
    assert_counted_to(&diary, 2);
}

#[test]
fn a_throttle_is_for_all_workers_together() {
    let stage = Stage::new();
    let counters = [stage.counter(), stage.counter()];
    stage.rig.carol.throttle(Some(10.));
    stage.bring(FIRST, &counters[0].0, "write", 0);
    stage.bring(SECOND, &counters[1].0, "write", 0);
    for started in [1, 2] {
        stage.settle();
        assert_eq!(counters.iter().map(|it| it.2.numbers.lock().len()).sum::<usize>(), started);
        stage.pass(Duration::from_millis(100));
    }
}

#[test]
fn a_freed_peers_number_is_not_reused_while_a_worker_has_its_remains() {
    let (stage, state) = (Stage::new(), Arc::new(()));
    let kept = state.clone();
    let object = stage.nodes.host.add_peer(key(99)).host(Box::new(Does(move || _ = kept.clone())));
    as_worker(SECOND, || drop(object));
    stage.run(FIRST, 100);
    let newcomers = [100, 101, 102, 103, 104, 105].map(|seed| stage.nodes.host.add_peer(key(seed)));
    stage.settle();
    assert_eq!(Arc::strong_count(&state), 1);
    assert!(newcomers.iter().all(|peer| stage.nodes.host.peer(&peer.key()).is_some()));
}

#[test]
fn a_worker_joins_while_a_peer_is_being_freed() {
    let stage = Stage::new();
    let host = &stage.nodes.host;
    // Its last reference has gone, and its thread has yet to drop it.
    let peer = Arc::into_inner(host.add_peer(key(99))).unwrap();
    let third = host.add_worker(stage.nodes.clock.clone()).unwrap();
    drop(peer);
    [third, SECOND, FIRST].into_iter().for_each(|worker| stage.run(worker, 100));
    let newcomer = host.add_peer(key(100));
    assert!(as_worker(third, || host.peer(&newcomer.key())).is_some());
}

#[test]
fn a_worker_of_another_node_sends_to_a_local_object() {
    let stage = Stage::new();
    let (import, object, diary) = stage.counter();
    let foreign = stage.nodes.client.add_worker(stage.nodes.clock.clone()).unwrap();
    as_worker(foreign, || object.send(numbered("write", 0))).unwrap();
    stage.bring(FIRST, &import, "write", 1);
    stage.settle();
    assert_counted_to(&diary, 2);
}
