//! A stop or a move loses nothing that a sender on another node has accepted.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Node, Ref, Result};
use grano_vat::untyped::Raw;
use tokio::time::sleep;

use crate::drains::Worker;
use crate::stopping::{Account, Bank};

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
