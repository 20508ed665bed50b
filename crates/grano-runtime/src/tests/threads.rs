//! Slow jobs, backlogs and timers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use grano_vat::Payload;

use super::support::{Latch, Node, echo, eventually, new_key, object};
use crate::NetConfig;
use crate::pool::STAND_INS;
use crate::timers::Sleep;

#[tokio::test]
async fn blocked_jobs_hold_up_no_others_even_with_one_thread() {
    let (alice, carol) = (Node::start(), Node::with(NetConfig { threads: 1, ..NetConfig::default() }));
    let (cap, latch) = (alice.reach(&carol), Arc::new(Latch::default()));
    for blocked in 1..=3 {
        let entering = latch.clone();
        carol.peer.spawn(async move { entering.enter() }).detach();
        eventually("the job began", || latch.entered.load(SeqCst) == blocked).await;
        assert_eq!(echo(&cap, b"").await.unwrap(), blocked - 1);
    }
    latch.open();
    assert!(carol.driver.stats().takeovers >= 3);
}

#[tokio::test]
async fn blocking_methods_of_one_tenant_do_not_freeze_another() {
    for methods in [32, 1000] {
        let (alice, carol) = (Node::start(), Node::with(NetConfig { threads: 1, ..NetConfig::default() }));
        let (blocker, latch) = (carol.driver.vat().add_peer(new_key()), Arc::new(Latch::default()));
        let block = |_| {
            let latch = latch.clone();
            blocker.host(object(move || latch.enter())).call(Payload::call("block"))
        };
        let blocked: Vec<_> = (0..methods).map(block).collect();
        let cap = alice.reach(&carol);
        assert_eq!(echo(&cap, b"").await.unwrap(), 0);
        eventually("the methods ran in parallel", || latch.entered.load(SeqCst) >= 32).await;
        for number in 1..100 {
            assert_eq!(echo(&cap, b"").await.unwrap(), number);
            tokio::time::sleep(Duration::from_millis(3)).await;
        }
        assert!(latch.entered.load(SeqCst) < STAND_INS as u64, "threads are left for the others");
        latch.open();
        for reply in blocked {
            reply.await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_job_that_is_expected_to_be_slow_loses_the_sockets_before_it_starts() {
    let node = Arc::new(Node::start());
    for _ in 0..5 {
        node.peer.spawn(async { std::thread::sleep(Duration::from_millis(20)) }).await;
        let same = node.clone();
        let owns_sockets = node.peer.spawn(async move { same.driver.runtime.env.pool.is_owner() });
        // Another thread may start it before the first has been seen to end.
        if !owns_sockets.await {
            return;
        }
    }
    panic!("the owner ran every job");
}

#[tokio::test]
async fn a_backlog_of_quick_jobs_brings_in_a_helper() {
    let node = Node::with(NetConfig { threads: 2, ..NetConfig::default() });
    let most_helpers = Arc::new(AtomicU64::new(0));
    for _ in 0..200 {
        let (runtime, most_helpers) = (node.driver.runtime.clone(), most_helpers.clone());
        let task = std::future::poll_fn(move |context| {
            let start = Instant::now();
            while start.elapsed() < Duration::from_micros(15) {}
            most_helpers.fetch_max(runtime.env.pool.helpers() as u64, SeqCst);
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        });
        node.peer.spawn(task).detach();
    }
    eventually("a helper came", || most_helpers.load(SeqCst) > 0).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(most_helpers.load(SeqCst), 1, "the owner is the other thread");
}

#[tokio::test]
async fn links_outlive_the_lease_while_every_worker_is_blocked() {
    let lease = Duration::from_secs(4);
    let start = |threads| Node::configured(NetConfig { threads, ..NetConfig::default() }, lease);
    let (alice, carol) = (start(1), start(1));
    let (cap, latch) = (alice.reach(&carol), Arc::new(Latch::default()));
    assert_eq!(echo(&cap, b"").await.unwrap(), 0);
    let tenants = [(); 2 * STAND_INS].map(|()| carol.driver.vat().add_peer(new_key()));
    for tenant in &tenants {
        let entering = latch.clone();
        tenant.spawn(async move { entering.enter() }).detach();
    }
    eventually("every thread was blocked", || latch.entered.load(SeqCst) > STAND_INS as u64).await;
    // Its signature has to be checked before any later batch counts.
    let newcomer = alice.driver.vat().add_peer(new_key());
    let first = echo(&newcomer.root_of(&carol.contact(), carol.peer.key()), b"");
    tokio::time::sleep(lease * 3 / 2).await;
    assert_eq!(latch.entered.load(SeqCst), 1 + STAND_INS as u64, "the stand-ins are bounded");
    latch.open();
    assert_eq!(first.await.unwrap(), 1);
    assert_eq!(echo(&cap, b"").await.unwrap(), 2);
}

#[tokio::test]
async fn a_slice_of_jobs_ends_on_time() {
    let node = Node::start();
    let (vat, peer) = (node.driver.vat(), node.peer.clone());
    node.driver.runtime.stop();
    eventually("its threads ended", || node.driver.runtime.env.pool.threads() == 0).await;
    for _ in 0..64 {
        peer.spawn(async { std::thread::sleep(Duration::from_millis(1)) }).detach();
    }
    // More would look like a blocked thread, and bring in another.
    assert_eq!(crate::slice::run_jobs(vat, Duration::from_micros(500)), (1, true));
    vat.halt();
}

/// A timer's waker runs outside any job, and stands for a turn's packets.
#[tokio::test]
async fn a_backlog_of_jobs_gets_as_long_as_the_rest_of_a_slow_turn() {
    #[derive(Default)]
    struct Turns {
        jobs: AtomicU64,
        most_jobs: AtomicU64,
    }
    impl Wake for Turns {
        fn wake(self: Arc<Self>) {
            self.most_jobs.fetch_max(self.jobs.swap(0, SeqCst), SeqCst);
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    let (node, turns) =
        (Node::with(NetConfig { threads: 1, ..NetConfig::default() }), Arc::<Turns>::default());
    let (timers, counts) = (node.driver.runtime.env.timers.clone(), turns.clone());
    let mut timer = None;
    let _backlog = node.peer.spawn(std::future::poll_fn(move |context| {
        let deadline = Instant::now() + Duration::from_micros(200);
        let timer = timer.insert(Box::pin(Sleep::new(timers.clone(), deadline)));
        if timer.as_mut().poll(&mut Context::from_waker(&counts.clone().into())).is_pending() {
            counts.jobs.fetch_add(1, SeqCst);
        }
        std::thread::sleep(Duration::from_micros(200));
        context.waker().wake_by_ref();
        std::task::Poll::<()>::Pending
    }));
    eventually("twenty jobs ran in one turn", || turns.most_jobs.load(SeqCst) >= 20).await;
}

#[tokio::test]
async fn a_task_that_always_has_work_gives_way() {
    let node = Node::start();
    let task = node.peer.spawn(async {
        let work = async {
            for _ in 0..100_000 {
                tokio::task::coop::consume_budget().await;
            }
        };
        tokio::select! { biased; () = work => false, () = async {} => true }
    });
    assert!(task.await);
}

/// Stands for a library with a blocking interface. Returns how many of 1,000 ready messages its own executor got.
fn use_blocking_library() -> usize {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    (0..=1000).for_each(|_| sender.send(()).unwrap());
    receiver.blocking_recv().unwrap();
    (0..1000).filter(|_| receiver.poll_recv(&mut Context::from_waker(Waker::noop())).is_ready()).count()
}

#[tokio::test]
async fn a_task_may_block_in_place_and_a_synchronous_method_anywhere() {
    let node = Node::start();
    assert_eq!(node.peer.spawn(async { tokio::task::block_in_place(use_blocking_library) }).await, 1000);
    let method = node.peer.host(object(|| assert_eq!(use_blocking_library(), 1000)));
    method.call(Payload::call("work")).await.unwrap();
}

#[tokio::test]
async fn a_slow_drop_holds_up_no_other() {
    let (node, latch) = (Node::start(), Arc::new(Latch::default()));
    let host = |_| {
        let slow = scopeguard::guard(latch.clone(), |latch| latch.enter());
        node.peer.host(object(move || _ = &slow))
    };
    let objects: Vec<_> = (0..8).map(host).collect();
    // Under the lock, so that one job finds them all.
    let links = node.driver.vat().links();
    drop(objects);
    drop(links);
    eventually("all are being dropped", || latch.entered.load(SeqCst) == 8).await;
    latch.open();
}

#[tokio::test]
async fn sleeps_never_end_early() {
    let (node, start) = (Node::start(), Instant::now());
    let sleepers = [30_000, 200, 9_000, 0].map(|micros| {
        let deadline = start + Duration::from_micros(micros);
        let sleep = node.driver.sleep_until(deadline);
        node.peer.spawn(async move {
            sleep.await;
            Instant::now() >= deadline
        })
    });
    for on_time in sleepers {
        assert!(on_time.await);
    }
}

#[tokio::test]
async fn tasks_can_use_tokio() {
    let node = Node::start();
    let task =
        node.peer.spawn(async { tokio::time::timeout(Duration::ZERO, std::future::pending::<()>()).await });
    assert!(task.await.is_err());
}

/// A timer's waker runs on the worker, outside any job.
#[test]
fn a_worker_that_dies_ends_its_process() {
    use std::os::unix::process::ExitStatusExt;

    struct Fatal;
    impl Wake for Fatal {
        fn wake(self: Arc<Self>) {
            panic!("as the test asked");
        }
    }

    if std::env::var_os("IS_DOOMED").is_some() {
        let node = Node::start();
        let deadline = Instant::now() + Duration::from_millis(10);
        let mut timer = std::pin::pin!(Sleep::new(node.driver.runtime.env.timers.clone(), deadline));
        if timer.as_mut().poll(&mut Context::from_waker(&Waker::from(Arc::new(Fatal)))).is_ready() {
            return a_worker_that_dies_ends_its_process();
        }
        return std::thread::sleep(Duration::from_secs(20));
    }
    let mut copy = std::process::Command::new(std::env::current_exe().unwrap());
    let copy = copy.args(["--exact", std::thread::current().name().unwrap()]).env("IS_DOOMED", "");
    assert_eq!(copy.output().unwrap().status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
}

/// The most of 24 methods that ran at once, each for 20 ms, spread over some tenants that have each run one.
async fn most_at_once(threads: usize, tenants: usize, work: fn(Duration)) -> u64 {
    let node = Node::with(NetConfig { threads, ..NetConfig::default() });
    let (running, most) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(0)));
    let tenants: Vec<_> = (0..tenants).map(|_| node.driver.vat().add_peer(new_key())).collect();
    let call = |tenant: &Arc<grano_vat::Peer>| {
        let (running, most) = (running.clone(), most.clone());
        let method = move || {
            most.fetch_max(running.fetch_add(1, SeqCst) + 1, SeqCst);
            work(Duration::from_millis(20));
            running.fetch_sub(1, SeqCst);
        };
        tenant.host(object(method)).call(Payload::call("work"))
    };
    for tenant in &tenants {
        call(tenant).await.unwrap();
    }
    for reply in tenants.iter().cycle().take(24).map(call).collect::<Vec<_>>() {
        reply.await.unwrap();
    }
    most.load(SeqCst)
}

fn compute(time: Duration) {
    let began = Instant::now();
    while began.elapsed() < time {}
}

#[tokio::test]
async fn methods_that_compute_keep_to_the_threads_and_those_that_block_do_not() {
    for (threads, tenants) in [(1, 1), (2, 1), (1, 6), (2, 6)] {
        let most = most_at_once(threads, tenants, compute).await;
        assert!(most <= threads as u64, "{most} methods of {tenants} tenants computed on {threads} threads");
    }
    assert!(most_at_once(1, 1, std::thread::sleep).await > 1);
}

#[tokio::test]
async fn a_computation_that_never_ends_does_not_keep_a_tenant_from_its_slow_methods() {
    let node = Node::with(NetConfig { threads: 1, ..NetConfig::default() });
    let (hog, stop) = (node.driver.vat().add_peer(new_key()), Arc::new(AtomicU64::new(0)));
    let slow = node.peer.host(object(|| compute(Duration::from_millis(5))));
    slow.call(Payload::call("work")).await.unwrap();
    let stopped = stop.clone();
    let hogging = hog.spawn(async move { while stopped.load(SeqCst) == 0 {} });
    for _ in 0..2 {
        slow.call(Payload::call("work")).await.unwrap();
    }
    stop.store(1, SeqCst);
    hogging.await;
}
