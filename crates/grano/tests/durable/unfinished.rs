//! A stop serves while it catches up, and says what it has had to drop.

use std::time::Duration;

use futures_util::FutureExt;
use grano::testing::{Network, give};
use grano::{Bytes, Node, PublicKey, Ref, Reply, Result, Trace};
use grano_vat::untyped::Raw;
use tokio::time::{Instant, sleep};

use crate::drains::Worker;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Trace)]
struct Shop(Ref<Worker>);

#[grano::object]
impl Shop {
    /// It needs an object that the call did not carry.
    pub async fn till(&self) -> Result<Ref<Worker>> {
        sleep(SECOND / 3).await;
        self.0.find(0, &self.0).await
    }

    pub async fn closed_till(&self) -> Result<Ref<Worker>> {
        sleep(SECOND / 3).await;
        Err(grano::Error::failed("the till is closed"))
    }

    pub async fn take_stock(&self, shelves: u32) -> Result<()> {
        for _ in 0..shelves {
            self.0.work(100, Bytes::new()).await?;
        }
        Ok(())
    }

    pub fn poll(&self) -> Reply<()> {
        Reply::later(grano::host_leaving().map(Ok))
    }

    pub fn order_and_forget(&self) {
        drop(self.0.work(1000, Bytes::new()));
    }

    /// Each of its calls leaves more work than the time between them.
    pub fn order(&self) {
        let ((), saved) = grano_vat::turn::hold_output(|| drop(self.0.work(150, Bytes::new())));
        saved.release(&grano_vat::turn::peer().expect("it is a method"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_serves_the_call_that_it_is_waiting_for() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, owner) = (network.node(Node::builder()).await?, network.peer().await);
    let carol = node.transient_peer();
    let shop = owner.host(Shop(give(&carol, &carol.host(jobs.clone()), &owner).await?));
    give(&owner, &shop, &carol).await?.till().oneway().work(0, Bytes::new())?;
    let began = Instant::now();
    node.shutdown().await;
    assert_eq!((jobs.done(), began.elapsed().as_secs()), (1, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_what_it_drops_and_its_sender_hears_of_it() -> Result<()> {
    let (network, stuck, sound) = (Network::new(), Worker::default(), Worker::default());
    let (node, alice) = (network.node(Node::builder().grace(20 * SECOND)).await?, network.peer().await);
    let (mallory, carol) = (node.transient_peer(), node.transient_peer());
    let slow = give(&mallory, &mallory.host(stuck.clone()), &alice).await?;
    let quick = give(&carol, &carol.host(sound.clone()), &alice).await?;
    (0..7).try_for_each(|_| slow.oneway().work(8000, Bytes::new()))?;
    (0..7).try_for_each(|_| quick.oneway().work(2000, Bytes::new()))?;
    let flushes = (Ref::flush(&slow), Ref::flush(&quick));
    sleep(SECOND / 10).await;
    let (unfinished, served) = tokio::join!(node.shutdown(), async {
        sleep(18 * SECOND).await;
        (slow.oneway().work(0, Bytes::new()).is_ok(), quick.oneway().work(0, Bytes::new()).is_ok())
    });
    let counts: Vec<_> = unfinished.iter().map(|it| (it.peer, it.messages, it.unconfirmed)).collect();
    assert_eq!((counts, stuck.done()), (vec![(Some(mallory.key()), 5, 0)], 2));
    assert_eq!((served, sound.done()), ((false, true), 8));
    assert_eq!((flushes.0.await.map_err(|it| it.is_broken()), flushes.1.await), (Err(true), Ok(())));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_the_sends_that_another_node_has_not_confirmed() -> Result<()> {
    for is_cut_off in [false, true] {
        let (network, jobs) = (Network::new(), Worker::default());
        let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
        let alice = node.transient_peer();
        let worker = give(&carol, &carol.host(jobs.clone()), &alice).await?;
        if is_cut_off {
            network.isolate(&carol);
        }
        (0..3).try_for_each(|_| worker.oneway().work(1000, Bytes::new()))?;
        let counts: Vec<_> = node.shutdown().await.iter().map(|it| (it.peer, it.unconfirmed)).collect();
        assert_eq!(counts, Vec::from_iter(is_cut_off.then_some((Some(alice.key()), 3))));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_that_heeds_its_host_does_not_prolong_the_hold() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let carol = node.transient_peer();
    let poll = give(&carol, &carol.host(Shop(carol.host(Worker::default()))), &alice).await?.poll();
    sleep(10 * SECOND).await;
    let began = Instant::now();
    node.shutdown().await;
    assert_eq!((poll.await, began.elapsed().as_secs()), (Ok(()), 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn calls_that_make_work_faster_than_it_ends_do_not_make_a_stop_drop_it() -> Result<()> {
    for head_start in [1, 10, 60] {
        let (network, jobs) = (Network::new(), Worker::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let carol = node.transient_peer();
        let shop = give(&carol, &carol.host(Shop(carol.host(jobs.clone()))), &alice).await?;
        let mut orders = Vec::new();
        let ordering = async {
            loop {
                orders.push(shop.order());
                sleep(SECOND / 10).await;
            }
        };
        let stopping = async {
            sleep(head_start * SECOND).await;
            node.shutdown().await
        };
        let unfinished = tokio::select! { biased; () = ordering => unreachable!(), it = stopping => it };
        let taken = futures_util::future::join_all(orders).await.iter().flatten().count();
        assert_eq!((unfinished, jobs.done() as usize), (vec![], taken), "after {head_start} s");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_lets_a_long_job_make_all_its_calls() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let node = network.node(Node::builder()).await?;
    let carol = node.transient_peer();
    carol.host(Shop(carol.host(jobs.clone()))).oneway().take_stock(350u32)?;
    assert_eq!((node.shutdown().await, jobs.done()), (vec![], 350));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_steady_sender_is_refused_before_the_cut_and_loses_nothing() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let carol = node.transient_peer();
    let (worker, mut accepted) = (give(&carol, &carol.host(jobs.clone()), &alice).await?, 0);
    let sending = async {
        loop {
            accepted += u32::from(worker.oneway().work(0, Bytes::new()).is_ok());
            sleep(SECOND / 300).await;
        }
    };
    let stopping = async {
        sleep(SECOND).await;
        node.shutdown().await
    };
    let unfinished = tokio::select! { biased; () = sending => unreachable!(), it = stopping => it };
    assert_eq!((unfinished, jobs.done()), (vec![], accepted));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_passes_messages_on_to_a_slow_neighbour_is_refused_with_it() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (carol, dave) = (node.transient_peer(), node.transient_peer());
    let relay = give(&carol, &carol.host(Worker::default()), &alice).await?;
    let (worker, mut accepted) = (give(&dave, &dave.host(jobs.clone()), &alice).await?, 0);
    let sending = async {
        loop {
            accepted += 2 * u32::from(relay.oneway().notify(&worker, 100).is_ok());
            sleep(SECOND / 10).await;
        }
    };
    let stopping = async {
        sleep(3 * SECOND).await;
        node.shutdown().await
    };
    let unfinished = tokio::select! { biased; () = sending => unreachable!(), it = stopping => it };
    assert_eq!((unfinished, jobs.done()), (vec![], accepted));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_that_waits_for_a_stuck_tenant_lets_no_other_fall_behind() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (mallory, carol) = (node.transient_peer(), node.transient_peer());
    mallory.host(Worker::default()).oneway().work(1_000_000, Bytes::new())?;
    let (worker, mut accepted) = (give(&carol, &carol.host(jobs.clone()), &alice).await?, 0);
    let sending = async {
        loop {
            sleep(SECOND / 10).await;
            accepted += u32::from(worker.oneway().work(150, Bytes::new()).is_ok());
        }
    };
    let unfinished = tokio::select! { biased; () = sending => unreachable!(), it = node.shutdown() => it };
    let counts: Vec<_> = unfinished.iter().map(|it| (it.peer, it.messages)).collect();
    assert_eq!((counts, jobs.done()), (vec![(Some(mallory.key()), 1)], accepted));
    assert!(accepted > 200, "she is refused only while she is behind: {accepted}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_the_unconfirmed_calls_that_pass_one_way_messages_on() -> Result<()> {
    for is_cut_off in [false, true] {
        let (network, jobs) = (Network::new(), Worker::default());
        let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
        let alice = node.transient_peer();
        let shop = alice.host(Shop(give(&carol, &carol.host(jobs.clone()), &alice).await?));
        if is_cut_off {
            network.isolate(&carol);
        }
        (0..3).try_for_each(|_| shop.oneway().order_and_forget())?;
        let counts: Vec<_> = node.shutdown().await.iter().map(|it| (it.peer, it.unconfirmed)).collect();
        assert_eq!(counts, Vec::from_iter(is_cut_off.then_some((Some(alice.key()), 3))));
    }
    Ok(())
}

/// What a stop returns: each tenant with its unfinished and its unconfirmed messages.
async fn counts_of(node: &Node) -> Vec<(Option<PublicKey>, usize, usize)> {
    node.shutdown().await.iter().map(|it| (it.peer, it.messages, it.unconfirmed)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_the_sends_on_a_promise_that_breaks_meanwhile() -> Result<()> {
    for is_piped in [false, true] {
        let network = Network::new();
        let node = network.node(Node::builder()).await?;
        let alice = node.transient_peer();
        let carol = if is_piped { network.peer().await } else { alice.clone() };
        let shop = give(&carol, &carol.host(Shop(carol.host(Worker::default()))), &alice).await?;
        let till = shop.closed_till();
        (0..3).try_for_each(|_| till.oneway().work(0, Bytes::new()))?;
        till.find(0, &till).oneway().work(0, Bytes::new())?;
        assert_eq!(counts_of(&node).await, [(Some(alice.key()), 4, 0)], "piped: {is_piped}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_the_sends_on_a_promise_whose_host_it_loses() -> Result<()> {
    let network = Network::new();
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let alice = node.transient_peer();
    let directory = give(&carol, &carol.host(Worker::default()), &alice).await?;
    network.isolate(&carol);
    let worker = directory.find(0, &directory);
    // Only the small one is piped.
    [0, 1 << 20, 1 << 20]
        .into_iter()
        .try_for_each(|size| worker.oneway().work(0, Bytes::from(vec![7; size])))?;
    assert_eq!(counts_of(&node).await, [(Some(alice.key()), 2, 1)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_a_send_whose_reference_breaks_while_it_waits_for_a_save() -> Result<()> {
    let network = Network::new();
    let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
    let alice = node.transient_peer();
    let worker = give(&carol, &carol.host(Worker::default()), &alice).await?;
    let (sent, output) = grano_vat::turn::hold_output(|| worker.oneway().work(0, Bytes::new()));
    sent?;
    network.isolate(&carol);
    let (counts, ()) = tokio::join!(counts_of(&node), async {
        Ref::broken(&worker).await;
        output.release(Raw::raw(&alice));
    });
    assert_eq!(counts, [(Some(alice.key()), 1, 0)]);
    Ok(())
}
