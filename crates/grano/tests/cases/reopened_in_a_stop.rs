//! A facet takes one-way messages again once its target's stop is over.
//!
//! During Carol's stop, Bob has Alice send nothing to his facet. She drops her reference and opens its ticket again.
//! By then his node has dropped their empty session, and hers has not. No packet is lost.
//! The test tries 15 moments for her second open.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Forward, Node, Ref, Result, Trace};
use tokio::time::{sleep, timeout};

#[derive(Trace)]
struct Doc;

#[grano::object]
impl Doc {
    pub fn append(&self) {}

    pub async fn linger(&mut self) {
        sleep(Duration::from_millis(3800)).await;
    }
}

#[derive(Trace)]
struct Facet(Ref<Doc>);

#[grano::object]
impl Facet {
    pub fn append(&self) -> Forward<()> {
        self.0.forward().append()
    }

    pub fn ping(&self) {}
}

async fn is_open_afterwards(pause: Duration) -> Result<bool> {
    let network = Network::new();
    let (bobs, carols) =
        (network.node(Node::builder().temporary()).await?, network.node(Node::builder()).await?);
    let (alice, bob, carol) = (network.peer().await, bobs.peer("bob").await?, carols.transient_peer());
    let doc = give(&carol, &carol.host(Doc), &bob).await?;
    let facet = bob.host(Facet(doc.clone()));
    let grant = bob.mint_for(&facet, "facet").outright().await?;
    let first = alice.open::<Facet>(grant.ticket()).await?;
    first.oneway().append()?;
    Ref::flush(&first).await?;
    let _keeps_the_hold = doc.linger();
    sleep(Duration::from_millis(100)).await;
    let (_, second) = tokio::join!(carols.shutdown(), async {
        sleep(Duration::from_millis(500)).await;
        drop(first);
        sleep(pause).await;
        alice.open::<Facet>(grant.ticket()).await
    });
    let second = second?;
    sleep(Duration::from_secs(60)).await;
    Ok(timeout(Duration::from_secs(20), second.ready()).await.is_ok() && second.oneway().ping().is_ok())
}

#[tokio::test(start_paused = true)]
async fn a_facet_takes_messages_after_a_stop_whenever_she_opens_it_again() -> Result<()> {
    let mut stuck = Vec::new();
    for pause in (0..1500).step_by(100).map(Duration::from_millis) {
        if !is_open_afterwards(pause).await? {
            stuck.push(pause);
        }
    }
    assert!(stuck.is_empty(), "a minute after the stop it is still shut, with these pauses: {stuck:?}");
    Ok(())
}
