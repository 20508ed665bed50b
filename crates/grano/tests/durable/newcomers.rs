//! A stop or a move waits for all who may have accepted a message, and for nobody who comes later.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, ErrorKind, Node, Ref, Result};
use grano_vat::Progress;
use grano_vat::untyped::Raw;
use tokio::time::{sleep, timeout};

use crate::drains::Worker;
use crate::stopping::guest_of;

const SECOND: Duration = Duration::from_secs(1);

struct Bot;

#[grano::object]
impl Bot {
    pub fn review(&self, worker: Ref<Worker>) -> Result<()> {
        worker.oneway().work(0, Bytes::new())
    }

    pub fn review_later(&self, worker: Ref<Worker>) -> Result<()> {
        worker.find(0, &worker).oneway().work(0, Bytes::new())
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_waits_for_a_recipient_who_has_yet_to_reach_it() -> Result<()> {
    for giver in ["stays", "leaves", "has a backlog"] {
        let (network, worker) = (Network::new(), Worker::default());
        let (node, hers) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
        let (carol, alice, bob) = (node.transient_peer(), hers.transient_peer(), network.peer().await);
        let held = give(&carol, &carol.host(worker.clone()), &alice).await?;
        let bot = give(&bob, &bob.host(Bot), &alice).await?;
        let backlog = if giver == "has a backlog" { 200 } else { 0 };
        (0..backlog).try_for_each(|_| held.oneway().work(5, Bytes::from(vec![0; 30_000])))?;

        network.cut(&bob, &carol);
        bot.review(&held).await?;
        if giver == "leaves" {
            hers.shutdown().await;
        }
        let (unfinished, ()) = tokio::join!(node.shutdown(), async {
            sleep(4 * SECOND).await;
            network.heal();
        });
        assert_eq!((unfinished.len(), worker.done()), (0, backlog + 1), "the giver {giver}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_recipient_who_never_comes_delays_a_move_by_four_seconds_and_has_nobody_refused() -> Result<()> {
    let network = Network::new();
    let (node, alice, bob) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let (carol, finish_work) = guest_of(&node);
    let held = give(&carol, &carol.host(Worker::default()), &alice).await?;
    network.cut(&bob, &carol);
    give(&bob, &bob.host(Bot), &alice).await?.review(&held).await?;
    let sending = async {
        for _ in 0..38 {
            held.oneway().work(0, Bytes::new())?;
            sleep(SECOND / 10).await;
        }
        Result::<_>::Ok(())
    };
    assert_eq!(tokio::join!(timeout(9 * SECOND / 2, finish_work()), sending), (Ok(()), Ok(())));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_is_given_during_a_hold_takes_no_one_way_message() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let ((carol, finish_work), erin) = (guest_of(&node), node.transient_peer());
    let own = carol.host(Worker::default());
    let mut givers = Vec::new();
    for giver in [&alice, &alice, &erin, &erin] {
        let bob = network.peer().await;
        givers.push((give(&carol, &own, giver).await?, give(&bob, &bob.host(Bot), giver).await?));
    }
    let _keeps_hold = givers[0].0.find(3000, &givers[0].0);
    sleep(SECOND / 10).await;
    tokio::join!(finish_work(), async {
        sleep(SECOND / 2).await;
        for (index, (held, bot)) in givers.iter().enumerate() {
            let sent = if index % 2 == 0 { bot.review(held).await } else { bot.review_later(held).await };
            assert_eq!(sent.map_err(|it| it.kind()), Err(ErrorKind::Failed), "{index}");
        }
    });
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn holders_that_keep_dying_delay_a_stop_by_two_leases() -> Result<()> {
    for by_ticket in [true, false] {
        let network = Network::new();
        let (node, alice) = (network.node(Node::builder().temporary()).await?, network.peer().await);
        let carol = node.peer("carol").await?;
        let own = carol.host(Worker::default());
        let hers = give(&carol, &own, &alice).await?;
        let (grant, mut held) = (carol.mint_for(&own, "jobs").outright().await?, Vec::new());
        let visits = async {
            loop {
                let visitor = network.peer().await;
                held.push(match by_ticket {
                    true => (*visitor.open::<Worker>(grant.ticket())).clone(),
                    false => give(&alice, &hers, &visitor).await.unwrap(),
                });
                sleep(SECOND).await;
                network.isolate(&visitor);
                sleep(2 * SECOND).await;
            }
        };
        let moving = async {
            sleep(5 * SECOND).await;
            timeout(22 * SECOND, async {
                let mut stop = carol.raw().vat().begin_stop();
                while stop.poll() == Progress::Working {
                    sleep(SECOND / 50).await;
                }
                stop.behind().len()
            })
            .await
        };
        tokio::select! {
            biased;
            moved = moving => assert_eq!(moved, Ok(0), "{by_ticket}"),
            () = visits => {}
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_ends_though_its_object_is_handed_to_new_peers_faster_than_they_answer() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (carol, finish_work) = guest_of(&node);
    let hers = give(&carol, &carol.host(Worker::default()), &alice).await?;
    let (mut far, mut held) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let node = network.node(Node::builder()).await?;
        let first = node.transient_peer();
        far.push((give(&alice, &hers, &first).await?.resolved().await?, first, node));
    }
    // The two nodes take turns at not hearing Carol's, which stands for a round trip of 0.4 s.
    let hand_offs = async {
        for (.., node) in far.iter().cycle() {
            network.mute(&carol, node);
            let (alice, hers, peer) = (alice.clone(), hers.clone(), node.transient_peer());
            held.push(tokio::spawn(async move { give(&alice, &hers, &peer).await?.resolved().await }));
            sleep(SECOND / 10).await;
            network.heal();
            network.mute(&carol, node);
            sleep(SECOND / 5).await;
        }
    };
    let moving = async {
        sleep(SECOND).await;
        timeout(10 * SECOND, finish_work()).await
    };
    tokio::select! {
        biased;
        moved = moving => assert_eq!(moved, Ok(())),
        () = hand_offs => {}
    }
    Ok(())
}
