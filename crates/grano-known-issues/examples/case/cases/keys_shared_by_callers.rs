//! One caller's key does not keep another's call from running.
//!
//! Alice and Bob each have a ticket to a counter, which tells a till with a one-way message. Both choose the key "rent".

use grano::testing::Network;
use grano::{Fallible, Node, Ref, Result};

use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Till {
    total: u64,
}

#[grano::object]
impl Till {
    pub fn add(&mut self, #[once] key: String, amount: u64) {
        self.total += amount;
    }

    pub fn total(&self) -> u64 {
        self.total
    }
}

#[derive(grano::Trace)]
struct Counter(Ref<Till>);

#[grano::object]
impl Counter {
    pub fn pay(&self, key: String) -> Result<()> {
        self.0.oneway().add(key, 5)
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Till>()).await?;
    let carol = node.peer("carol").await?;
    let till = carol.create("till", Till { total: 0 }).await?;
    let counter = carol.host(Counter(till.clone()));
    for name in ["alice", "bob"] {
        let grant = carol.mint_for(&counter, "counter").outright().await?;
        let key = if is_control() { name } else { "rent" };
        node.peer(name).await?.open::<Counter>(grant.ticket()).pay(key).await?;
    }
    check!(till.total().await? == 10, "his payment was taken for a repeat of hers");
    Ok(())
}
