//! An orderly stop, which delivers the messages that the endpoint has accepted.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use tokio::{sync::oneshot, time::timeout};

use crate::{endpoint::Endpoint, handle::Command, proxy::after_earlier_messages};

/// For peers that keep answering, but do not take in what they were sent.
const LONGEST_STEP: Duration = Duration::from_secs(30);
/// A call that leaves may have messages piped on its result, which then need another pass.
const FLUSH_PASSES: usize = 8;
const BARRIERS_AT_ONCE: usize = 256;

impl Endpoint {
    pub async fn shutdown(&self) {
        self.flush().await;
        self.close().await;
    }

    /// Hands what waits at proxies and on promises to the sessions, whether or not their connections have room.
    async fn flush(&self) {
        self.flushing.cancel();
        self.unsent.close();
        let passes = async {
            for _ in 0..FLUSH_PASSES {
                self.unsent.wait().await;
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
        let _ = timeout(LONGEST_STEP, passes).await;
    }

    /// Ends each session once its peer has read all that it was sent.
    async fn close(&self) {
        self.closing.cancel();
        self.sessions.close();
        if timeout(LONGEST_STEP, self.sessions.wait()).await.is_err() {
            tracing::warn!("an OCapN peer has not read all its messages, and is cut off");
        }
        self.stop.cancel();
        self.tasks.close();
        tokio::join!(self.sessions.wait(), self.tasks.wait());
        drop(std::mem::take(&mut *self.published.lock()));
    }
}
