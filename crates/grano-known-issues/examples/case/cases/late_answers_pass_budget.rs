//! A node stays within its memory budget, also with large replies that methods await from another node.

use futures_util::future::join_all;
use grano::testing::Network;
use grano::{Bytes, Fallible, Node, Ref, Result, Trace};

use crate::stage::{check, offer, pause};

const BUDGET: usize = 64 << 20;

struct File;

#[grano::object]
impl File {
    pub async fn read(&self) -> Bytes {
        pause(2000).await;
        vec![7; 1 << 20].into()
    }
}

#[derive(Trace)]
struct Reader(Ref<File>);

#[grano::object]
impl Reader {
    pub async fn read(&self) -> Result<Bytes> {
        self.0.read().await
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let c = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let (alice, carol, dave) = (network.peer().await, c.transient_peer(), network.peer().await);
    let reader = offer(&carol, Reader(offer(&dave, File, &carol).await?), &alice).await?;

    let reads: Vec<_> = (0..200).map(|_| reader.read()).collect();
    pause(1900).await;
    network.mute(&carol, &alice);
    pause(3000).await;
    let taken_in = c.stats().bytes_received.saturating_sub(c.stats().bytes_sent);
    network.heal();
    // What had come in and not left, and was delivered in the end, was in the node's memory.
    let delivered: usize = join_all(reads).await.iter().flatten().map(Bytes::len).sum();
    let held = taken_in.min(delivered);
    check!(held <= BUDGET, "the node held {} MiB of replies, with a budget of 64", held >> 20);
    Ok(())
}
