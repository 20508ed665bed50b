//! However long a move takes, it refuses no tenant that stays for the sake of another's messages.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Node, Ref, Result};
use grano_vat::untyped::AsCap;
use tokio::time::{sleep, timeout};

use crate::drains::Worker;
use crate::stopping::{Bank, guest_of};

const GAP: Duration = Duration::from_millis(100);

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_goes_on_sending_on_slow_promises_is_not_refused_and_holds_up_no_move() -> Result<()>
{
    for millis in [3000, 6000] {
        let (network, own, moving) = (Network::new(), Worker::default(), Worker::default());
        let (node, carol) = (network.node(Node::builder()).await?, network.peer().await);
        let ((guest, finish_work), dave) = (guest_of(&node), node.transient_peer());
        let directory = give(&carol, &carol.host(Worker::default()), &dave).await?;
        let guests = give(&guest, &guest.host(moving.clone()), &dave).await?;
        let (daves, mut sent) = (dave.host(own.clone()), 0);
        let send = |to: &Ref<Worker>| directory.find(millis, to).oneway().work(0, Bytes::new());
        send(&guests)?;
        let sending = async {
            sleep(5 * GAP).await;
            send(&guests)?;
            loop {
                send(&daves)?;
                sent += 1;
                sleep(GAP).await;
            }
        };
        tokio::select! { biased; refused = sending => return refused, () = finish_work() => {} }
        assert_eq!(moving.done(), 2);
        sleep(Duration::from_millis(millis) + GAP).await;
        assert_eq!(own.done(), sent);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_that_waits_for_a_third_node_refuses_no_other_nodes_sends_on_promises() -> Result<()> {
    let (network, jobs) = (Network::new(), Worker::default());
    let (node, alice, bob) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let (guest, finish_work) = guest_of(&node);
    let own = guest.host(jobs.clone());
    let (worker, directory) = (give(&guest, &own, &alice).await?, alice.host(Worker::default()));
    give(&bob, &bob.host(Worker::default()), &guest)
        .await?
        .find(20_000, &own)
        .oneway()
        .work(0, Bytes::new())?;
    let sending = async {
        for _ in 0..190 {
            directory.find(10, &worker).oneway().work(0, Bytes::new())?;
            sleep(GAP).await;
        }
        Ok(())
    };
    let (sent, ()): (Result<()>, ()) = tokio::join!(sending, finish_work());
    assert_eq!((sent, jobs.done()), (Ok(()), 191));
    Ok(())
}

#[tokio::test]
async fn a_long_move_refuses_no_neighbour_whose_session_is_slow_for_a_moment() -> Result<()> {
    let (bank, jobs) = (Bank::new().await?, Worker::default());
    let (carol, alice) = (bank.nodes[0].peer("carol").await?, bank.network.peer().await);
    let (own, alices, dave) =
        (carol.host(Worker::default()), alice.host(jobs.clone()), bank.nodes[0].transient_peer());
    let (carols, direct) = (give(&alice, &alices, &carol).await?, give(&alice, &alices, &dave).await?);
    let shelf = carol.host(Shelf(carols));
    let gated = dave.open::<Shelf>(carol.mint_for(&shelf, "shelf").outright().await?.ticket()).take().await?;
    own.oneway().work(16_000, Bytes::new())?;
    let sending = async {
        sleep(140 * GAP).await;
        let stuck = alices.as_cap().pause();
        for _ in 0..30 {
            [&gated, &direct].into_iter().try_for_each(|it| it.oneway().work(0, Bytes::new()))?;
            sleep(2 * GAP).await;
        }
        drop(stuck);
        Ok(())
    };
    tokio::try_join!(bank.nodes[0].drain(), sending)?;
    direct.find(0, &direct).await?;
    assert_eq!(jobs.done(), 60);
    Ok(())
}

/// Nothing but a hold stops those, so no round of catching up is ever quick.
#[tokio::test(start_paused = true)]
async fn a_move_ends_though_calls_that_pass_sends_on_keep_two_seconds_of_work_queued() -> Result<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let ((guest, finish_work), relay) = (guest_of(&node), alice.host(Worker::default()));
    let worker = give(&guest, &guest.host(Worker::default()), &alice).await?;
    (0..100).try_for_each(|_| relay.oneway().pass_on(&worker))?;
    let sending = async {
        loop {
            relay.oneway().pass_on(&worker)?;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let moving = async {
        sleep(GAP).await;
        timeout(Duration::from_secs(15), finish_work()).await.expect("the move ends");
    };
    tokio::select! { biased; refused = sending => refused, () = moving => Ok(()) }
}

#[derive(grano::Trace)]
struct Shelf(Ref<Worker>);

#[grano::object]
impl Shelf {
    pub fn take(&self) -> Ref<Worker> {
        self.0.clone()
    }
}
