//! A sender that waits for `ready()` is slowed, and not refused.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Bytes, ErrorKind, Forward, Node, Promise, Quotas, Ref, Result};
use tokio::time::{sleep, timeout};

use crate::support::offer;

struct File;

#[grano::object]
impl File {
    pub fn write(&mut self, _content: Bytes) {}

    pub async fn print(&mut self) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ready_waits_for_the_room_that_many_objects_share() -> Result<()> {
    let tight = [
        Quotas { waiting_bytes_per_session: 1 << 20, ..Quotas::default() },
        Quotas { waiting_bytes: 1 << 20, ..Quotas::default() },
    ];
    for quotas in tight {
        let network = Network::new();
        let (node, carol) = (network.node(Node::builder().quotas(quotas)).await?, network.peer().await);
        let (alice, mut files, mut replies) = (node.transient_peer(), Vec::new(), Vec::new());
        for _ in 0..40 {
            files.push(offer(&carol, File, &alice).await);
        }
        network.pause(&node);
        let writing = async {
            for file in &files {
                file.ready().await;
                replies.push(file.write(Bytes::from(vec![7; 100_000])));
            }
        };
        tokio::join!(writing, async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            network.heal();
        });
        try_join_all(replies).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn ready_waits_before_a_slow_object_sheds_calls() -> Result<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    for file in [offer(&carol, File, &alice).await, carol.host(File)] {
        let mut replies = Vec::new();
        for _ in 0..400 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            file.ready().await;
            replies.push(file.print());
        }
        try_join_all(replies).await?;
    }
    Ok(())
}

/// Counts its lines.
struct Printer(Arc<AtomicUsize>);

#[grano::object]
impl Printer {
    pub async fn print(&mut self) {
        self.0.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(5)).await;
    }

    pub fn spare(&self, other: Ref<Printer>) -> Ref<Printer> {
        other
    }
}

#[derive(grano::Trace)]
struct Spooler(Ref<Printer>);

#[grano::object]
impl Spooler {
    pub fn print(&self) -> Forward<()> {
        self.0.forward().print()
    }
}

#[tokio::test(start_paused = true)]
async fn ready_waits_before_forwards_use_up_their_facet_s_room_to_run() -> Result<()> {
    for (is_of_methods, is_far) in [(true, false), (true, true), (false, false), (false, true)] {
        let builder = match is_of_methods {
            true => Node::builder().quotas(Quotas { running_methods: 400, ..Quotas::default() }),
            false => Node::builder().memory_budget(96 << 20),
        };
        let (network, lines) = (Network::new(), Arc::<AtomicUsize>::default());
        let (node, guests) = (network.node(builder).await?, network.node(Node::builder()).await?);
        let bob = node.transient_peer();
        let carol = if is_far { network.peer().await } else { bob.clone() };
        let each = if is_of_methods { 300 } else { 2000 };
        let write = async |_| {
            let printer = give(&carol, &carol.host(Printer(lines.clone())), &bob).await?;
            let alice = guests.transient_peer();
            let spooler = give(&bob, &bob.host(Spooler(printer)), &alice).await?;
            for _ in 0..each {
                spooler.ready().await;
                spooler.oneway().print()?;
            }
            Ref::flush(&spooler).await
        };
        try_join_all((0..10).map(write)).await?;
        assert_eq!(lines.load(Relaxed), 10 * each);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_ration_refuses_no_accepted_call_whose_promise_may_have_taken_messages() -> Result<()> {
    for is_far in [false, true] {
        let (network, lines) = (Network::new(), Arc::<AtomicUsize>::default());
        let node = network.node(Node::builder()).await?;
        let carol = node.transient_peer();
        let alice = if is_far { network.peer().await } else { node.transient_peer() };
        let busy = give(&carol, &carol.host(Printer(Arc::default())), &alice).await?;
        let idle = give(&carol, &carol.host(Printer(lines.clone())), &alice).await?;
        let (promise, resolver) = Promise::<Printer>::pending();
        let spares = Vec::from_iter((0..20).map(|_| promise.spare(&idle)));
        spares.iter().try_for_each(|spare| spare.oneway().print())?;

        for _ in 0..100 {
            sleep(Duration::from_millis(20)).await;
            (0..40).for_each(|_| drop(busy.print()));
        }
        let beyond_ration = busy.print();
        resolver.resolve(Ok(busy.clone()));
        assert_eq!(beyond_ration.await.unwrap_err().kind(), ErrorKind::Overloaded);
        try_join_all(spares.iter().map(|spare| Ref::flush(spare))).await?;
        assert_eq!(lines.load(Relaxed), 20);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_guest_s_forwards_leave_the_facet_s_owner_a_place() -> Result<()> {
    for (is_far, is_call) in [(false, false), (false, true), (true, false), (true, true)] {
        let network = Network::new();
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let carol = node.transient_peer();
        let bob = if is_far { network.peer().await } else { node.transient_peer() };
        let printer = give(&carol, &carol.host(Printer(Arc::default())), &bob).await?;
        let spooler = give(&bob, &bob.host(Spooler(printer.clone())), &alice).await?;
        let guest = tokio::spawn(async move {
            for _ in 0..10_000 {
                spooler.ready().await;
                if is_call { drop(spooler.print()) } else { spooler.oneway().print().unwrap() }
            }
        });
        sleep(Duration::from_secs(3)).await;
        assert!(timeout(Duration::from_secs(1), printer.ready()).await.is_ok(), "{is_far}, {is_call}");
        guest.abort();
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn ready_completes_once_a_neighbour_has_taken_its_last_large_message() -> Result<()> {
    let node = Network::new().node(Node::builder()).await?;
    let file = offer(&node.transient_peer(), File, &node.transient_peer()).await;
    [0, 0, 1 << 20].into_iter().try_for_each(|length| file.oneway().write(Bytes::from(vec![7; length])))?;
    // Messages that have waited for a moment are sorted into backlogs.
    let (ready, ()) = tokio::join!(
        biased;
        timeout(Duration::from_secs(20), file.ready()),
        tokio::time::advance(Duration::from_millis(20))
    );
    assert!(ready.is_ok(), "it waits for an idle tenant");
    Ok(())
}
