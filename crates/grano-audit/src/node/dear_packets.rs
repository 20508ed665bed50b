//! Makes a node's packets dear when the auditor says so, until it falls behind and tells the others.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use grano::Node;
use grano::internals::set_packet_cost;
use tokio::signal::unix::Signal;

use super::{Spec, client};

/// A node with fewer connections never says that it is behind.
const ONLOOKERS: usize = 16;

/// The first signal makes packets dear, and the second ends that.
pub async fn obey(node: &Node, spec: &Spec, [mut dear, mut cheap]: [Signal; 2]) -> Result<()> {
    loop {
        dear.recv().await;
        let onlookers = try_join_all((0..ONLOOKERS).map(|_| async {
            let onlooker = Node::builder().cert_ttl(spec.cert_ttl).threads(1).start().await?;
            client::open_desk(&onlooker.transient_peer(), spec.process.node).await;
            anyhow::Ok(onlooker)
        }))
        .await?;
        set_packet_cost(node, Duration::from_micros(500 + client::roll(1500)));
        cheap.recv().await;
        set_packet_cost(node, Duration::ZERO);
        for onlooker in onlookers {
            tokio::spawn(async move { onlooker.shutdown().await });
        }
    }
}
