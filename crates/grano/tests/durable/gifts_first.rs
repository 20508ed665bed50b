//! A move shuts hand-offs ahead of direct senders. So it waits once for recipients who never come, and serves meanwhile.

use std::cell::Cell;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Node, Peer, Ref, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::drains::Worker;
use crate::stopping::guest_of;

const SECOND: Duration = Duration::from_secs(1);
const BEAT: Duration = Duration::from_millis(50);

struct Bot;

#[grano::object]
impl Bot {
    /// Whether its message was accepted.
    pub fn review(&self, worker: Ref<Worker>) -> bool {
        worker.oneway().work(0, Bytes::new()).is_ok()
    }

    pub fn ignore(&self, _worker: Ref<Worker>) {}
}

/// One that never reaches `host`, as `giver` holds it.
async fn lost_bot(network: &Network, host: &Peer, giver: &Peer) -> Result<(Ref<Bot>, Peer)> {
    let bob = network.peer().await;
    network.cut(&bob, host);
    Ok((give(&bob, &bob.host(Bot), giver).await?, bob))
}

#[tokio::test(start_paused = true)]
async fn hand_offs_that_are_never_redeemed_delay_a_move_once_and_have_no_direct_sender_refused_meanwhile()
-> Result<()> {
    for givers_are_new in [false, true] {
        let (network, worker) = (Network::new(), Worker::default());
        let (node, hers) = (network.node(Node::builder()).await?, network.node(Node::builder()).await?);
        let ((carol, finish_work), alice) = (guest_of(&node), hers.transient_peer());
        let own = carol.host(worker.clone());
        let (held, bob) = (give(&carol, &own, &alice).await?, network.peer().await);
        network.cut(&bob, &carol);
        let (bot, mut kept) = (bob.host(Bot), Vec::new());
        let giving = async {
            loop {
                let giver = if givers_are_new { hers.transient_peer() } else { alice.clone() };
                let (gift, bot) = (give(&carol, &own, &giver).await?, give(&bob, &bot, &giver).await?);
                bot.ignore(&gift).await?;
                kept.push(giver);
                sleep(SECOND / 2).await;
            }
        };
        let (accepted, refused) = (Cell::new(0), Cell::new(0));
        let sending = async {
            loop {
                let outcome = if held.oneway().work(0, Bytes::new()).is_ok() { &accepted } else { &refused };
                outcome.set(outcome.get() + 1);
                sleep(BEAT).await;
            }
        };
        let moving = async {
            sleep(2 * SECOND).await;
            let began = Instant::now();
            finish_work().await;
            began.elapsed()
        };
        let took = tokio::select! {
            biased;
            took = moving => took,
            failure = giving => return failure,
            () = sending => unreachable!(),
        };
        assert!(refused.get() * BEAT < SECOND / 2, "{} refused, {givers_are_new}", refused.get());
        assert!((3 * SECOND..5 * SECOND).contains(&took), "{took:?}, {givers_are_new}");
        assert_eq!(worker.done(), accepted.get());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_recipient_who_is_late_loses_nothing_whenever_he_is_given_the_object() -> Result<()> {
    for tenths in 0..45 {
        let (network, worker) = (Network::new(), Worker::default());
        let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
        let (carol, finish_work) = guest_of(&node);
        let held = give(&carol, &carol.host(worker.clone()), &alice).await?;
        let (first, _never) = lost_bot(&network, &carol, &alice).await?;
        let (second, late) = lost_bot(&network, &carol, &alice).await?;
        first.ignore(&held).await?;
        let moving = async {
            sleep(SECOND / 4).await;
            finish_work().await;
        };
        let giving = async {
            sleep(tenths * SECOND / 10).await;
            let is_accepted = second.review(&held).await == Ok(true);
            sleep(2 * SECOND).await;
            network.heal();
            is_accepted
        };
        let ((), is_accepted) = tokio::join!(moving, giving);
        sleep(5 * SECOND).await;
        assert_eq!(worker.done(), u32::from(is_accepted), "{tenths}");
        assert!(is_accepted || tenths > 2, "{tenths}");
        drop(late);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_that_is_called_off_opens_the_gifts_of_old_and_new_holders() -> Result<()> {
    let network = Network::new();
    let (node, bob) = (network.node(Node::builder()).await?, network.peer().await);
    let (carol, finish_work) = guest_of(&node);
    let (own, bot) = (carol.host(Worker::default()), bob.host(Bot));
    let equip = async || {
        let giver = network.peer().await;
        Result::<_>::Ok((give(&carol, &own, &giver).await?, give(&bob, &bot, &giver).await?, giver))
    };
    let old = equip().await?;
    let (lost, _never) = lost_bot(&network, &carol, &old.2).await?;
    lost.ignore(&old.0).await?;
    let meanwhile = async {
        sleep(SECOND).await;
        let new = equip().await?;
        for (held, bot, _) in [&old, &new] {
            held.oneway().work(0, Bytes::new())?;
            assert!(!bot.review(held).await?);
        }
        Result::<_>::Ok(new)
    };
    let (moved, new) = tokio::join!(timeout(2 * SECOND, finish_work()), meanwhile);
    assert!(moved.is_err());
    sleep(SECOND / 2).await;
    for (held, bot, _) in [old, new?] {
        assert!(bot.review(&held).await?);
    }
    Ok(())
}
