//! What callers are told when the ledger moves under them.

use grano::{ErrorKind, Reply, Result};

use crate::sites::Cluster;

struct Queue;

#[grano::object]
impl Queue {
    pub fn wait(&self) -> Reply<()> {
        Reply::later(std::future::pending())
    }

    pub fn ping(&self) {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_answer_that_a_move_cuts_off_is_a_break() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let carol = cluster.carol().await;
    let own = carol.host(Queue);
    let queue = cluster.alice.open::<Queue>(carol.mint_for(&own, "queue").await?.ticket()).await?;
    let waiting = queue.wait();
    queue.ping().await?;
    cluster.node(0).drain().await?;
    assert_eq!(waiting.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    assert_eq!(queue.ping().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    Ok(())
}
