//! Turns, threads and tenants.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::task::Poll;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Trace};
use grano_vat::untyped::Raw;
use tokio::time::{sleep, timeout};

use crate::support::{Census, Doc, PATIENCE, Site, eventually, offer, pair};

#[derive(Trace)]
struct Room {
    #[trace(skip)]
    meeting: tokio::sync::Barrier,
    log: Vec<u32>,
}

#[grano::object]
impl Room {
    pub async fn meet(&self) {
        self.meeting.wait().await;
    }

    pub async fn enter_and_leave(&mut self, guest: u32) {
        self.log.push(guest);
        sleep(Duration::from_millis(5)).await;
        self.log.push(guest);
    }

    /// Returns how many were under way at its end.
    pub async fn stroll(&self) -> usize {
        static STROLLING: AtomicUsize = AtomicUsize::new(0);
        STROLLING.fetch_add(1, SeqCst);
        for _ in 0..10 {
            let mut has_waited = false;
            std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
        }
        STROLLING.fetch_sub(1, SeqCst)
    }

    pub fn log(&self) -> &[u32] {
        &self.log
    }
}

#[tokio::test]
async fn shared_async_methods_overlap_and_exclusive_ones_do_not() {
    let (alice, carol) = pair().await;
    let room = carol.offer(Room { meeting: tokio::sync::Barrier::new(2), log: Vec::new() }, &alice).await;
    timeout(PATIENCE, async { tokio::try_join!(room.meet(), room.meet()) }).await.unwrap().unwrap();

    (1..=3).for_each(|guest| room.oneway().enter_and_leave(guest).unwrap());
    assert_eq!(room.log().await.unwrap(), [1, 1, 2, 2, 3, 3]);
}

struct Worker {
    together: Arc<Barrier>,
    is_busy: Arc<AtomicBool>,
}

#[grano::object]
impl Worker {
    pub fn meet(&mut self) {
        self.together.wait();
    }

    pub fn spin(&mut self) {
        self.is_busy.store(true, SeqCst);
        while self.is_busy.load(SeqCst) {
            std::thread::yield_now();
        }
    }
}

#[tokio::test]
async fn objects_of_one_peer_run_on_several_threads_at_once() {
    let (alice, node) = (Site::new().await, Node::builder().threads(4).start().await.unwrap());
    let (carol, together) = (node.transient_peer(), Arc::new(Barrier::new(4)));
    let mut workers = Vec::new();
    for _ in 0..4 {
        workers.push(
            offer(&carol, Worker { together: together.clone(), is_busy: Arc::default() }, &alice.peer).await,
        );
    }
    let meeting = futures_util::future::try_join_all(workers.iter().map(|worker| worker.meet()));
    timeout(PATIENCE, meeting).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_busy_object_holds_up_no_other() {
    let ((alice, carol), is_busy) = (pair().await, Arc::new(AtomicBool::new(false)));
    let worker =
        carol.offer(Worker { together: Arc::new(Barrier::new(1)), is_busy: is_busy.clone() }, &alice).await;
    let doc = carol.offer(Doc::default(), &alice).await;
    let spinning = worker.spin();
    (0..100).for_each(|_| worker.oneway().meet().unwrap());
    eventually("the worker got busy", || is_busy.load(SeqCst)).await;

    let answered = timeout(PATIENCE, doc.append("meanwhile")).await;
    is_busy.store(false, SeqCst);
    assert_eq!(answered.unwrap().unwrap(), 1);
    spinning.await.unwrap();
}

#[tokio::test]
async fn a_slow_tenant_stalls_only_its_own_senders() {
    let (alice, carol) = pair().await;
    let slow_peer = carol.node.transient_peer();
    let (slow, quick) =
        (offer(&slow_peer, Doc::default(), &alice.peer).await, carol.offer(Doc::default(), &alice).await);
    slow_peer.throttle(Some(1.0));
    let line = "x".repeat(10_000);
    let accepted = (0..100_000).take_while(|_| slow.oneway().append(&line).is_ok()).count();
    assert_eq!(slow.oneway().append(&line).unwrap_err().kind(), ErrorKind::Overloaded);

    for count in 1..=100 {
        assert_eq!(timeout(PATIENCE, quick.append("quick")).await.unwrap().unwrap(), count);
    }
    slow_peer.throttle(None);
    slow.ready().await;
    assert_eq!(slow.append("last").await.unwrap(), accepted + 1);
}

#[tokio::test]
async fn removing_a_peer_breaks_and_frees_only_its_objects() {
    let brief = Node::builder().cert_ttl(Duration::from_secs(1));
    let (alice, carol, census) = (Site::new().await, Site::with(brief).await, Census::default());
    let staying = carol.offer(Doc::default(), &alice).await;
    for count in 1..=3 {
        let guest = carol.node.transient_peer();
        let doc = offer(&guest, Doc::counted(&census), &alice.peer).await;
        doc.append("hello").await.unwrap();

        carol.node.raw().remove_peer(guest.raw());
        assert!(doc.broken().await.is_broken());
        assert!(doc.read().await.unwrap_err().is_broken());
        assert_eq!(staying.append("unmoved").await.unwrap(), count);
    }
    eventually("the guests' objects were freed", || census.alive() == 0).await;
}

#[tokio::test(start_paused = true)]
async fn other_work_goes_on_while_the_watchers_of_a_break_are_told() {
    const WATCHERS: usize = 2000;
    let (network, told) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = offer(&carol, Doc::default(), &alice).await;
    let watch = |_| {
        let (broken, alice, told) = (doc.broken(), alice.clone(), told.clone());
        alice.clone().spawn(async move {
            broken.await;
            let earlier = told.fetch_add(1, SeqCst);
            alice.spawn(async move { told.load(SeqCst) - earlier }).await.unwrap()
        })
    };
    let watchers: Vec<_> = (0..WATCHERS).map(watch).collect();
    network.cut(&alice, &carol);
    for watcher in watchers {
        let went_first = watcher.await.unwrap();
        assert!(went_first < 50, "a task waited for {went_first} watchers");
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_wakes_only_its_own_watchers() {
    let (network, polls) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = carol.host(Doc::default());
    let ((lent, revoker), (kept, _never)) = (doc.revocable().unwrap(), doc.revocable().unwrap());
    let (lent, kept) =
        (give(&carol, &lent, &alice).await.unwrap(), give(&carol, &kept, &alice).await.unwrap());
    let (mut other, counted) = (Box::pin(kept.broken()), polls.clone());
    let _other = alice.spawn(std::future::poll_fn(move |cx| {
        counted.fetch_add(1, SeqCst);
        other.as_mut().poll(cx)
    }));
    let watcher = alice.spawn(lent.broken());
    sleep(Duration::from_secs(1)).await;
    revoker.revoke().await;
    assert_eq!(watcher.await.unwrap().kind(), ErrorKind::Revoked);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(polls.load(SeqCst), 1);
}

#[tokio::test(start_paused = true)]
async fn started_methods_go_on_before_new_ones_pile_up() {
    let network = Network::new();
    let room = network.peer().await.host(Room { meeting: tokio::sync::Barrier::new(1), log: Vec::new() });
    for stroll in Vec::from_iter((0..1000).map(|_| room.stroll())) {
        assert!(stroll.await.unwrap() < 50);
    }
}
