//! A sender that waits for `ready()` is slowed, and not refused.

use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::Network;
use grano::{Bytes, Node, Quotas, Result};

use crate::support::offer;

struct File;

#[grano::object]
impl File {
    pub fn write(&mut self, _content: Bytes) {}

    pub async fn print(&mut self) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ready_waits_for_the_room_that_many_objects_share() -> Result<()> {
    let tight = [
        Quotas { waiting_bytes_per_session: 1 << 20, ..Quotas::default() },
        Quotas { waiting_bytes: 1 << 20, ..Quotas::default() },
    ];
    for quotas in tight {
        let network = Network::new();
        let (node, carol) = (network.node(Node::builder().quotas(quotas)).await?, network.peer().await);
        let (alice, mut files, mut replies) = (node.transient_peer(), Vec::new(), Vec::new());
        for _ in 0..40 {
            files.push(offer(&carol, File, &alice).await);
        }
        network.pause(&node);
        let writing = async {
            for file in &files {
                file.ready().await;
                replies.push(file.write(Bytes::from(vec![7; 100_000])));
            }
        };
        tokio::join!(writing, async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            network.heal();
        });
        try_join_all(replies).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn ready_waits_before_a_slow_object_sheds_calls() -> Result<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    for file in [offer(&carol, File, &alice).await, carol.host(File)] {
        let mut replies = Vec::new();
        for _ in 0..400 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            file.ready().await;
            replies.push(file.print());
        }
        try_join_all(replies).await?;
    }
    Ok(())
}
