//! A stop or a move loses nothing that a sender on another node has accepted.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Forward, Node, Ref, Result, Trace};
use grano_vat::untyped::Raw;
use tokio::time::sleep;

use crate::drains::Worker;
use crate::stopping::{Account, Bank, guest_of};

#[tokio::test(start_paused = true)]
async fn a_stop_waits_for_a_send_that_is_held_for_its_senders_save() -> Result<()> {
    let (network, worker) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let carol = node.transient_peer();
    let hers = give(&carol, &carol.host(worker.clone()), &alice).await?;
    let send = || grano_vat::turn::hold_output(|| hers.oneway().work(0, Bytes::new()));
    let (sent, output) = send();
    sent?;
    let (unfinished, ()) = tokio::join!(node.shutdown(), async {
        sleep(Duration::from_secs(7)).await;
        assert!(send().0.is_err());
        output.release(alice.raw());
    });
    assert_eq!((unfinished.len(), worker.done()), (0, 1));
    Ok(())
}

/// The tenant stays on a drained node, so its sessions do not break.
#[tokio::test]
async fn a_sender_accepts_nothing_for_a_reference_that_a_drain_has_ended() -> Result<()> {
    let bank = Bank::new().await?;
    let alice = bank.network.peer().await;
    let (account, mut accepted) = (alice.open::<Account>(&bank.ticket).await?, 0);
    let sending = async {
        while Ref::failure(&account).is_none() {
            accepted += u32::from(account.oneway().count().is_ok());
            sleep(Duration::from_millis(400)).await;
        }
    };
    tokio::join!(sending, bank.nodes[0].drain()).1?;
    assert_eq!(bank.paid().await?, accepted);
    Ok(())
}

#[derive(Trace)]
struct Facet(Ref<Worker>);

#[grano::object]
impl Facet {
    pub async fn tidy(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis)).await;
    }

    pub fn work(&self, millis: u64) -> Forward<()> {
        self.0.forward().work(millis, Bytes::new())
    }

    pub fn work_once_found(&self, directory: Ref<Worker>) -> Forward<()> {
        directory.find(8000, &self.0).forward().work(0, Bytes::new())
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_a_send_at_a_neighbours_facet() -> Result<()> {
    // Behind a gate, a forward on a promise is parked at its facet.
    for (is_busy, is_gated) in [(true, false), (false, false), (false, true)] {
        let (network, worker) = (Network::new(), Worker::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let ((carol, finish_work), dave) = (guest_of(&node), node.transient_peer());
        let facet = dave.host(Facet(give(&carol, &carol.host(worker.clone()), &dave).await?));
        let (gated, _revoker) = Ref::revocable(&facet)?;
        let facet = give(&dave, if is_gated { &gated } else { &facet }, &alice).await?;
        carol.host(Worker::default()).oneway().work(500, Bytes::new())?;
        let (_tidying, directory) = (is_busy.then(|| facet.tidy(8000)), alice.host(Worker::default()));
        let moving = async {
            finish_work().await;
            assert_eq!(worker.done(), 1, "{is_busy} {is_gated}");
        };
        let sending = async {
            sleep(Duration::from_millis(100)).await;
            if is_busy { facet.oneway().work(0) } else { facet.oneway().work_once_found(&directory) }
        };
        tokio::join!(moving, sending).1?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_hold_runs_the_sends_that_a_facet_on_another_node_forwards() -> Result<()> {
    let (network, worker) = (Network::new(), Worker::default());
    let (node, alice, dave) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let carol = node.transient_peer();
    let facet = dave.host(Facet(give(&carol, &carol.host(worker.clone()), &dave).await?));
    let facet = give(&dave, &facet, &alice).await?;
    let _keeps_hold = give(&carol, &carol.host(Worker::default()), &alice).await?.work(3000, Bytes::new());
    sleep(Duration::from_millis(100)).await;
    let (unfinished, sent) = tokio::join!(node.shutdown(), async {
        sleep(Duration::from_secs(1)).await;
        facet.oneway().work(6000)
    });
    assert_eq!((sent, unfinished.len(), worker.done()), (Ok(()), 0, 1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_has_the_senders_refused_whose_messages_a_facet_forwards_to_it() -> Result<()> {
    for is_own in [false, true] {
        let (network, worker) = (Network::new(), Worker::default());
        let (node, alice, dave) =
            (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
        let carol = node.transient_peer();
        let target = give(&carol, &carol.host(worker.clone()), &dave).await?;
        let facet = dave.host(Facet(target.clone()));
        let facet = if is_own { facet } else { give(&dave, &facet, &alice).await? };
        let other = give(&dave, &dave.host(Worker::default()), &alice).await?;
        let mut accepted = 0;
        let sending = async {
            while Ref::failure(&target).is_none() {
                // So a backlog grows at the facet.
                _ = facet.oneway().tidy(30);
                accepted += u32::from(facet.oneway().work(5).is_ok());
                other.oneway().work(0, Bytes::new())?;
                sleep(Duration::from_millis(20)).await;
            }
            Result::<_>::Ok(())
        };
        let stopping = async {
            sleep(Duration::from_millis(500)).await;
            node.shutdown().await
        };
        let (sent, unfinished) = tokio::join!(sending, stopping);
        assert_eq!((sent, unfinished.len(), worker.done()), (Ok(()), 0, accepted));
        sleep(Duration::from_secs(1)).await;
        facet.oneway().tidy(0)?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_facets_stop_counts_the_forwards_that_it_loses() -> Result<()> {
    let network = Network::new();
    let (node, alice, carol) =
        (network.node(Node::builder()).await?, network.peer().await, network.peer().await);
    let dave = node.transient_peer();
    let (worker, revoker) = Ref::revocable(&carol.host(Worker::default()))?;
    let facet = dave.host(Facet(give(&carol, &worker, &dave).await?));
    let facet = give(&dave, &facet, &alice).await?;
    revoker.revoke().await;
    // Three are answered with an error, and two then find their reference broken.
    for count in [3, 2] {
        facet.oneway().tidy(1000)?;
        (0..count).try_for_each(|_| facet.oneway().work(0))?;
    }
    assert_eq!(node.shutdown().await.iter().map(|it| it.messages).sum::<usize>(), 5);
    Ok(())
}
