//! Errors say what is known, and a break is final.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use grano::testing::Network;
use grano::{Error, ErrorKind, Fallible, Node, NodeBuilder, Peer, Ref, Reply, Result, SecretKey};
use grano_vat::untyped::Raw;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::support::{Doc, PATIENCE, Site, eventually, offer, pair};

#[derive(Default)]
struct Shaky {
    calls: Arc<AtomicUsize>,
}

#[grano::object]
impl Shaky {
    pub fn parse(&self, bytes: &[u8]) -> Fallible<u32> {
        Ok(std::str::from_utf8(bytes)?.parse()?)
    }

    pub fn with_cause(&self) -> anyhow::Result<Ref<Doc>> {
        Err(std::io::Error::other("the disk is full")).context("cannot save")
    }

    pub fn typed(&self) -> Result<Result<u32, String>> {
        Ok(Err("no such page".into()))
    }

    pub fn inner_call_was_lost(&self) -> Result<()> {
        Err(Error::new(ErrorKind::NotDelivered, "the archive is down"))
    }

    pub fn forwarded_call_was_lost(&self) -> Reply<()> {
        Reply::failed(Error::new(ErrorKind::NotDelivered, "the archive is down"))
    }

    pub fn panic(&mut self) {
        panic!("on purpose");
    }

    pub async fn panic_later(&mut self) {
        sleep(Duration::from_millis(1)).await;
        panic!("on purpose");
    }

    pub fn panic_in_reply(&self) -> Reply<()> {
        Reply::later(async { panic!("on purpose") })
    }

    pub fn hang(&self) -> Reply<()> {
        self.touch();
        Reply::later(async {
            sleep(PATIENCE).await;
            Ok(())
        })
    }

    pub fn touch(&self) {
        self.calls.fetch_add(1, SeqCst);
    }

    pub fn spawn(&self, count: usize) -> Vec<Ref<Shaky>> {
        (0..count).map(|_| Ref::new(Shaky { calls: self.calls.clone() })).collect()
    }
}

#[tokio::test]
async fn any_error_from_a_method_arrives_as_failed_with_its_text() {
    let (alice, carol) = pair().await;
    let shaky = carol.offer(Shaky::default(), &alice).await;
    assert_eq!(shaky.parse(b"12").await.unwrap(), 12);
    assert_eq!(shaky.typed().await.unwrap(), Err("no such page".into()));
    for (error, text) in [
        (shaky.parse(b"twelve").await.unwrap_err(), "invalid digit"),
        (shaky.parse([0xff]).await.unwrap_err(), "invalid utf-8"),
        (shaky.with_cause().await.unwrap_err(), "cannot save: the disk is full"),
        (shaky.with_cause().fork().read().await.unwrap_err(), "cannot save: the disk is full"),
        (shaky.inner_call_was_lost().await.unwrap_err(), "the archive is down"),
        (shaky.forwarded_call_was_lost().await.unwrap_err(), "the archive is down"),
    ] {
        assert_eq!(error.kind(), ErrorKind::Failed, "{error}");
        assert!(error.message().contains(text), "{error}");
    }
}

#[tokio::test]
async fn a_panic_fails_only_its_own_call() {
    let (alice, carol) = pair().await;
    let (shaky, doc) =
        (carol.offer(Shaky::default(), &alice).await, carol.offer(Doc::default(), &alice).await);
    // More rounds than the node has threads.
    for round in 1..=4 {
        for call in [shaky.panic(), shaky.panic_later(), shaky.panic_in_reply()] {
            assert_eq!(call.await.unwrap_err().kind(), ErrorKind::Failed);
        }
        assert!(carol.peer.spawn(async { panic!("on purpose") }).await.is_err());
        shaky.touch().await.unwrap();
        assert_eq!(doc.append("unharmed").await.unwrap(), round);
    }
}

#[tokio::test]
async fn a_stopped_host_leaves_a_running_call_unknown_and_later_ones_undelivered() {
    let ((alice, carol), calls) = (pair().await, Arc::new(AtomicUsize::new(0)));
    let shaky = carol.offer(Shaky { calls: calls.clone() }, &alice).await;
    let (running, watcher) = (shaky.hang(), tokio::spawn(shaky.broken()));
    eventually("the call started", || calls.load(SeqCst) == 1).await;

    carol.node.shutdown().await;
    assert_eq!(running.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    assert!(watcher.await.unwrap().is_broken());
    assert_eq!(shaky.touch().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    assert_eq!(shaky.oneway().touch().unwrap_err().kind(), ErrorKind::NotDelivered);
    assert!(Ref::failure(&shaky).is_some());
}

#[tokio::test(start_paused = true)]
async fn four_seconds_of_any_outage_break_nothing() {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let doc = offer(&carol, Doc::default(), &alice).await;
    let outages: [&dyn Fn(); 5] = [
        &|| network.cut(&alice, &carol),
        &|| network.mute(&alice, &carol),
        &|| network.mute(&carol, &alice),
        &|| network.pause(&alice),
        &|| network.pause(&carol),
    ];
    for (earlier, begin) in outages.into_iter().enumerate() {
        sleep(Duration::from_millis(7_300)).await;
        begin();
        let reply = doc.append("during");
        sleep(Duration::from_secs(4)).await;
        network.heal();
        assert_eq!(reply.await.unwrap(), earlier + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn four_seconds_of_outage_refuse_no_call_of_a_busy_sender() {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let outages: [&dyn Fn(); 4] = [
        &|| network.cut(&alice, &carol),
        &|| network.mute(&alice, &carol),
        &|| network.mute(&carol, &alice),
        &|| network.pause(&carol),
    ];
    for begin in outages {
        let doc = offer(&carol, Doc::default(), &alice).await;
        sleep(Duration::from_millis(7_300)).await;
        begin();
        // The first few use up the session's credit.
        let mut replies: Vec<_> = (0..150).map(|_| doc.append("x".repeat(16 << 10))).collect();
        for tenth in 1..=50 {
            sleep(Duration::from_millis(100)).await;
            if tenth == 40 {
                network.heal();
            }
            replies.push(doc.append("more"));
        }
        for (earlier, reply) in replies.into_iter().enumerate() {
            assert_eq!(reply.await.unwrap(), earlier + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_reported_broken_is_not_delivered_when_its_host_wakes() {
    let (network, calls) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (alice, carol) = (network.peer().await, network.peer().await);
    let shaky = offer(&carol, Shaky { calls: calls.clone() }, &alice).await;
    network.pause(&carol);
    assert!(shaky.touch().await.unwrap_err().is_broken());

    network.heal();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(calls.load(SeqCst), 0);
    assert!(shaky.touch().await.unwrap_err().is_broken());
    offer(&carol, Shaky::default(), &alice).await.touch().await.unwrap();
}

const IMPORTS: usize = 50_000;

fn same_host() -> NodeBuilder {
    Node::builder().key(SecretKey::from_seed([1; 32]))
}

async fn import_all(host: &Node, calls: &Arc<AtomicUsize>, holder: &Peer) -> Vec<Ref<Shaky>> {
    let host = Peer::from_raw(host.raw().add_peer(SecretKey::from_seed([2; 32])));
    let source = offer(&host, Shaky { calls: calls.clone() }, holder).await;
    let mut imports = Vec::new();
    while imports.len() < IMPORTS {
        imports.extend(source.spawn(1000).await.unwrap());
    }
    imports
}

/// The holder must still believe in every stale import.
async fn assert_only_fresh_imports_work(stale: &[Ref<Shaky>], fresh: &[Ref<Shaky>], calls: &AtomicUsize) {
    assert!(stale.iter().all(|import| Ref::failure(import).is_none()));
    let replies: Vec<_> = stale.iter().map(|import| import.touch()).collect();
    for reply in replies {
        let error = reply.await.unwrap_err();
        assert!(error.is_broken(), "{error}");
    }
    assert_eq!(calls.load(SeqCst), 0);
    fresh[IMPORTS - 1].touch().await.unwrap();
    assert_eq!(calls.load(SeqCst), 1);
}

#[tokio::test(start_paused = true)]
async fn a_holder_paused_through_its_hosts_restart_reaches_nothing() {
    let (network, calls) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (holder, newcomer) = (network.peer().await, network.peer().await);
    let host = network.node(same_host()).await.unwrap();
    let stale = import_all(&host, &calls, &holder).await;
    network.pause(&holder);
    drop(host);
    let host = network.node(same_host()).await.unwrap();
    let fresh = import_all(&host, &calls, &newcomer).await;

    // The holder wakes well within its lease.
    network.heal();
    assert_only_fresh_imports_work(&stale, &fresh, &calls).await;
}

/// Passes each connection on to `target`, until the future is dropped.
async fn relay(listener: &TcpListener, target: &Node) {
    let mut connections = FuturesUnordered::new();
    loop {
        tokio::select! {
            Ok((mut from, _)) = listener.accept() => connections.push(async move {
                let mut to = TcpStream::connect(target.local_addr()).await?;
                tokio::io::copy_bidirectional(&mut from, &mut to).await
            }),
            Some(_) = connections.next() => {}
        }
    }
}

#[tokio::test]
async fn a_holder_that_slept_through_its_hosts_restart_reaches_nothing_over_sockets() {
    // The holder reaches either life of the host only through `door`, and neither can dial it back.
    let (door, unanswered) = (TcpListener::bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0"));
    let (door, unanswered) = (door.await.unwrap(), unanswered.await.unwrap());
    let holder = Site::with(Node::builder().advertise(unanswered.local_addr().unwrap())).await;
    let old = Site::with(same_host().advertise(door.local_addr().unwrap())).await.node;
    let (new, newcomer, calls) = (Site::with(same_host()).await.node, Site::new().await, Arc::default());
    let fresh = import_all(&new, &calls, &newcomer.peer).await;
    let stale = tokio::select! {
        stale = import_all(&old, &calls, &holder.peer) => stale,
        () = relay(&door, &old) => unreachable!(),
    };
    tokio::select! {
        () = assert_only_fresh_imports_work(&stale, &fresh, &calls) => {}
        () = relay(&door, &new) => unreachable!(),
    }
    let why = Ref::failure(&stale[0]).unwrap();
    assert!(why.message().contains("restarted"), "the holder never reached the new host: {why}");
}
