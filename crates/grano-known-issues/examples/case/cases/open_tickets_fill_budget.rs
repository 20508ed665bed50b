//! The default budget has room for a million open tickets that are watched. Both are a 128th of that here.

use futures_util::future::try_join_all;
use grano::testing::Network;
use grano::{Config, Data, Fallible, Node};

use crate::stage::{check, is_control};

const TICKETS: usize = 1_000_000 / 128;
const TENANTS: usize = 16;

#[derive(Data)]
struct Empty;

#[grano::object]
impl Empty {}

pub async fn run() -> Fallible<()> {
    let budget = Config::default().memory_budget / if is_control() { 32 } else { 128 };
    let network = Network::new();
    let node = network.node(Node::builder().temporary().memory_budget(budget).saved::<Empty>()).await?;
    let (alice, mut held) = (network.peer().await, Vec::new());
    let mint = async |number: usize| {
        let (owner, key) = (node.peer(&(number % TENANTS).to_string()).await?, number.to_string());
        owner.create(&key, Empty).await?;
        owner.mint::<Empty>(&key).outright().await
    };
    for some in Vec::from_iter(0..TICKETS).chunks(256) {
        for grant in try_join_all(some.iter().copied().map(&mint)).await? {
            let opened = alice.open::<Empty>(grant.ticket()).await;
            check!(opened.is_ok(), "after {} tickets an open gave {:?}", held.len(), opened.as_ref().err());
            held.push(opened.map(|object| (object.broken(), object)));
        }
    }
    Ok(())
}
