//! After a revocation no method starts at a listener that came in through the share, also if its host has moved.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::testing::Network;
use grano::{Fallible, Fleet, Node, Ref, Result, Trace};

use crate::stage::{check, pause};

static HAS_HEARD: AtomicBool = AtomicBool::new(false);

struct Listener;

#[grano::object]
impl Listener {
    pub async fn stay_busy(&mut self) {
        pause(50_000).await;
    }

    pub fn hear(&mut self) {
        HAS_HEARD.store(true, SeqCst);
    }
}

#[derive(Default, Trace)]
struct Feed(Vec<Ref<Listener>>);

#[grano::object]
impl Feed {
    pub fn subscribe(&mut self, listener: Ref<Listener>) {
        self.0.push(listener);
    }

    pub fn publish(&self) -> Result<()> {
        self.0.iter().try_for_each(|listener| listener.oneway().hear())
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = || network.node(Node::builder().temporary().restore(|_| Ok(Feed::default())));
    let (nodes, alice) = ([start().await?, start().await?], network.peer().await);
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let carol = nodes[0].peer("carol").await?;
    let grant = carol.mint::<Feed>("news").outright().await?;
    let (feed, listener) = (alice.open::<Feed>(grant.ticket()).await?, alice.host(Listener));
    feed.subscribe(&listener).await?;
    listener.oneway().stay_busy()?;
    feed.publish().await?;

    nodes[0].move_peer(&carol, nodes[1].key()).await?;
    nodes[1].peer("carol").await?.revoke(grant.id()).await?;
    let had_heard = HAS_HEARD.load(SeqCst);
    pause(60_000).await;
    check!(HAS_HEARD.load(SeqCst) == had_heard, "the listener's method started after the revocation");
    Ok(())
}
