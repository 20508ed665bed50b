//! An orderly stop, which delivers the messages that the endpoint has accepted.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, future::join_all};
use grano_proto::LONGEST_LEAVE;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    endpoint::Endpoint,
    handle::{Command, Handle},
    proxy::after_all_earlier_messages,
};

/// For promises that do not settle.
const LONGEST_FLUSH: Duration = Duration::from_secs(30);
/// Sessions end this long before their node must, which then knows what they have not delivered.
const FOR_COUNTING: Duration = Duration::from_secs(2);
/// A call that leaves may have messages piped on its result, which then need another pass.
const FLUSH_PASSES: usize = 8;
const PARKED_RETRY: Duration = Duration::from_millis(5);

impl Endpoint {
    pub async fn shutdown(&self) {
        self.flush().await;
        self.close(LONGEST_LEAVE).await;
    }

    /// Has a move wait until it has read what the holders of its objects have sent so far.
    pub fn join_moves(self: &Arc<Self>) {
        let endpoint = Arc::downgrade(self);
        self.peer.set_foreign_senders(move |leaving| {
            let sessions =
                endpoint.upgrade().map(|it| Vec::from_iter(it.directory.lock().sessions.values().cloned()));
            let ask = |session: Arc<Handle>| {
                let (asker, word) = oneshot::channel();
                session.command(Command::CatchUpIfHolding(leaving.clone(), asker));
                word
            };
            join_all(sessions.into_iter().flatten().map(ask)).map(drop)
        });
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
            self.close(vat.time_to_leave().saturating_sub(FOR_COUNTING)).await;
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
                    after_all_earlier_messages(session.proxies().await).await;
                }
            }
        };
        if timeout(LONGEST_FLUSH, passes).await.is_err() {
            tracing::warn!(
                "messages still wait on promises that have not settled, and OCapN stops without them"
            );
        }
    }

    /// Ends each session once its peer has read all that it was sent. One that is cut off counts what it has left.
    async fn close(&self, patience: Duration) {
        self.closing.cancel();
        self.sessions.close();
        if timeout(patience, self.sessions.wait()).await.is_err() {
            tracing::warn!("an OCapN peer has not read all its messages, and is cut off");
        }
        drop(std::mem::take(&mut *self.published.lock()));
        self.stop.cancel();
        self.tasks.close();
        tokio::join!(self.sessions.wait(), self.tasks.wait());
    }
}
