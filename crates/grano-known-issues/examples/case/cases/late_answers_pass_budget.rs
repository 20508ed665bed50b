//! Large replies that a facet passes on only wait for a slow reader, as its host's own replies do.

use futures_util::future::join_all;
use grano::{Bytes, Fallible, Node, Ref, Reply, Trace};

use crate::stage::{check, is_control, offer, shell, site, site_with};

struct File;

#[grano::object]
impl File {
    pub fn read(&self) -> Bytes {
        vec![7; 1 << 20].into()
    }
}

#[derive(Trace)]
struct Reader(Ref<File>);

#[grano::object]
impl Reader {
    pub fn read(&self) -> Reply<Bytes> {
        self.0.read()
    }
}

pub async fn run() -> Fallible<()> {
    shell("tc qdisc add dev lo root tbf rate 200mbit burst 200k latency 20ms");
    let ((_a, alice), (c, carol)) =
        (site().await?, site_with(Node::builder().memory_budget(64 << 20)).await?);
    let owner = if is_control() { carol.clone() } else { c.transient_peer() };
    let reader = offer(&carol, Reader(owner.host(File)), &alice).await?;
    for answer in join_all((0..200).map(|_| reader.read())).await {
        let answer = answer.map(drop);
        check!(answer.is_ok(), "a read ran, and its answer was dropped: {answer:?}");
    }
    Ok(())
}
