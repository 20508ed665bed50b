//! An orderly stop, which delivers the messages that the endpoint has accepted.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{endpoint::Endpoint, handle::Command, proxy::after_earlier_messages};

/// For peers that keep answering, but do not take in what they were sent.
const LONGEST_STEP: Duration = Duration::from_secs(30);
/// A call that leaves may have messages piped on its result, which then need another pass.
const FLUSH_PASSES: usize = 8;
const PARKED_RETRY: Duration = Duration::from_millis(5);
const BARRIERS_AT_ONCE: usize = 256;

impl Endpoint {
    pub async fn shutdown(&self) {
        self.flush().await;
        self.close().await;
    }

    /// Stops in step with the node, whose methods may send until its work is over. A peer that is slow to read
    /// then holds up the node's end, but not the hand-over of its ledger.
    pub fn stop_with_node(self: Arc<Self>) -> impl Future<Output = ()> {
        let vat = self.peer.vat().clone();
        let (flush, wire) = (vat.owe(), vat.other_wire());
        async move {
            vat.until_stopping().await;
            self.flush().await;
            drop(flush);
            vat.until_work_stopped().await;
            self.close().await;
            drop(wire);
        }
    }

    /// Hands what waits at proxies and on promises to the sessions, whether or not their connections have room.
    async fn flush(&self) {
        self.flushing.cancel();
        self.unsent.close();
        let passes = async {
            for _ in 0..FLUSH_PASSES {
                self.unsent.wait().await;
                while self.peer.vat().has_parked_sends() {
                    sleep(PARKED_RETRY).await;
                }
                let sessions: Vec<Arc<_>> = self.directory.lock().sessions.values().cloned().collect();
                for session in sessions {
                    let (asker, proxies) = oneshot::channel();
                    session.command(Command::ListProxies(asker));
                    let flush = async |proxy| drop(after_earlier_messages(&proxy).await);
                    let proxies = stream::iter(proxies.await.unwrap_or_default());
                    proxies.for_each_concurrent(BARRIERS_AT_ONCE, flush).await;
                }
            }
        };
        if timeout(LONGEST_STEP, passes).await.is_err() {
            tracing::warn!(
                "messages still wait on promises that have not settled, and OCapN stops without them"
            );
        }
    }

    /// Ends each session once its peer has read all that it was sent.
    async fn close(&self) {
        self.closing.cancel();
        self.sessions.close();
        if timeout(LONGEST_STEP, self.sessions.wait()).await.is_err() {
            tracing::warn!("an OCapN peer has not read all its messages, and is cut off");
        }
        drop(std::mem::take(&mut *self.published.lock()));
        self.stop.cancel();
        self.tasks.close();
        tokio::join!(self.sessions.wait(), self.tasks.wait());
    }
}
