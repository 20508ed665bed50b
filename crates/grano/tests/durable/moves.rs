//! What callers are told when the ledger moves under them.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use grano::{ErrorKind, Reply, Result};

use crate::objects::{Shelf, builder};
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
    let queue = cluster.alice.open::<Queue>(carol.mint_for(&own, "queue").outright().await?.ticket()).await?;
    let waiting = queue.wait();
    queue.ping().await?;
    cluster.node(0).drain().await?;
    assert_eq!(waiting.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    assert_eq!(queue.ping().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    Ok(())
}

#[tokio::test]
async fn a_creation_that_has_committed_when_its_term_ends_is_not_denied() -> Result<()> {
    let node = builder().temporary().start().await?;
    let carol = node.peer("carol").await?;
    let mut creating = pin!(carol.create("shelf", Shelf::default()));
    assert!((&mut creating).now_or_never().is_none());
    // Its task queues the write, and cannot go on while this thread is blocked.
    tokio::task::yield_now().await;
    std::thread::sleep(Duration::from_millis(300));
    drop(node);
    let kind = creating.await.err().map(|error| error.kind());
    assert!(matches!(kind, None | Some(ErrorKind::OutcomeUnknown)), "{kind:?}");
    Ok(())
}
