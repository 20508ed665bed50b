//! A stop does not hold the call that it is waiting for.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use grano::testing::Network;
use grano::{Fallible, Node, Ref, Result, Trace};
use tokio::time::Instant;

use crate::stage::{check, is_control, offer, pause, secs};

static TAKINGS: AtomicU32 = AtomicU32::new(0);

struct Prices;

#[grano::object]
impl Prices {
    pub fn read(&self) {}
}

#[derive(Trace)]
struct Shop(Ref<Prices>);

#[grano::object]
impl Shop {
    pub async fn till(&self) -> Result<Ref<Shop>> {
        pause(300).await;
        if !is_control() {
            self.0.read().await?;
        }
        Ok(grano::this())
    }

    pub fn credit(&self) {
        TAKINGS.fetch_add(1, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, owner) = (network.node(Node::builder()).await?, network.peer().await);
    let carol = node.transient_peer();
    let shop = offer(&owner, Shop(offer(&carol, Prices, &owner).await?), &carol).await?;
    shop.till().oneway().credit()?;
    let began = Instant::now();
    node.shutdown().await;
    let (took, takings) = (began.elapsed(), TAKINGS.load(SeqCst));
    check!(
        took < secs(10) && takings == 1,
        "the stop held its own call back for {took:.0?}: {takings} credits"
    );
    Ok(())
}
