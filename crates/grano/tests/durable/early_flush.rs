//! A flush that fails counts the messages behind it as they are, however soon its caller looks.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use grano::testing::Network;
use grano::{Bytes, Error, Lost, Node, Promise, Ref, Result};
use tokio::time::sleep;

use crate::drains::Worker;

/// Polls as it is woken, which is the soonest that a task on another thread could.
struct Eager {
    flush: Mutex<Pin<Box<dyn Future<Output = Result<()>> + Send>>>,
    lost: Mutex<Option<Lost>>,
}

impl Wake for Eager {
    fn wake(self: Arc<Self>) {
        let (waker, mut lost) = (Waker::from(self.clone()), self.lost.lock().unwrap());
        if lost.is_none()
            && let Poll::Ready(outcome) =
                self.flush.lock().unwrap().as_mut().poll(&mut Context::from_waker(&waker))
        {
            *lost = Some(outcome.expect_err("it has broken").lost());
        }
    }
}

/// Sends once, flushes, and sends three times more.
fn flush_early(worker: &Ref<Worker>) -> Result<Arc<Eager>> {
    let send = || worker.oneway().work(0, Bytes::new());
    send()?;
    let eager = Arc::new(Eager { flush: Mutex::new(Box::pin(Ref::flush(worker))), lost: Mutex::default() });
    eager.wake_by_ref();
    (0..3).try_for_each(|_| send()).map(|()| eager)
}

const ALL: Option<Lost> = Some(Lost { not_started: 4, unconfirmed: 0 });

#[tokio::test(start_paused = true)]
async fn messages_behind_a_flush_on_a_promise_that_breaks_have_not_started() -> Result<()> {
    let (promise, resolver) = Promise::<Worker>::pending();
    let eager = flush_early(&promise.into_ref())?;
    resolver.resolve(Err(Error::not_delivered("it has gone")));
    assert_eq!(*eager.lost.lock().unwrap(), ALL);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn messages_behind_a_flush_on_a_ticket_whose_node_has_stopped_have_not_started() -> Result<()> {
    let (network, folder) = (Network::new(), tempfile::TempDir::new().unwrap());
    let (node, bob) = (network.node(Node::builder().data_dir(folder.path())).await?, network.peer().await);
    let alice = node.peer("alice").await?;
    let grant = alice.mint_for(&alice.host(Worker::default()), "worker").outright().await?;
    assert!(node.shutdown().await.is_empty());
    let eager = flush_early(&bob.open::<Worker>(grant.ticket()).into_ref())?;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(*eager.lost.lock().unwrap(), ALL);
    Ok(())
}
