//! Forwards that are parked may fill their peer's room for waiting messages, and must not then wait for that.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Forward, Node, Quotas, Ref, Result, Trace};
use tokio::time::{sleep, timeout};

struct Store;

#[grano::object]
impl Store {
    pub async fn put(&mut self, _load: Bytes) {
        sleep(Duration::from_millis(50)).await;
    }
}

#[derive(Trace)]
struct Hatch(Ref<Store>);

#[grano::object]
impl Hatch {
    pub fn put(&self, load: Bytes) -> Forward<()> {
        self.0.forward().put(load)
    }
}

#[tokio::test(start_paused = true)]
async fn polite_senders_of_large_messages_through_many_facets_all_get_through() -> Result<()> {
    let (network, quotas) = (Network::new(), Quotas { waiting_bytes: 8 << 20, ..Quotas::default() });
    let node = network.node(Node::builder().quotas(quotas)).await?;
    let (alice, carol, dave) = (network.peer().await, network.peer().await, node.transient_peer());
    let mut hatches = Vec::new();
    for _ in 0..16 {
        let store = give(&carol, &carol.host(Store), &dave).await?;
        hatches.push(give(&dave, &dave.host(Hatch(store)), &alice).await?);
    }
    let send = async |hatch: &Ref<Hatch>| {
        for _ in 0..6 {
            hatch.ready().await;
            hatch.oneway().put(Bytes::from(vec![0; 1 << 20]))?;
        }
        Ref::flush(hatch).await
    };
    let all = try_join_all(hatches.iter().map(send));
    timeout(Duration::from_secs(10), all).await.expect("the forwards go on").map(drop)
}
