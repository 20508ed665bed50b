//! The end of a session that grano chooses, while the connection works. What has been accepted for the peer goes first.

use std::{sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::{sleep, timeout};

use super::{Session, Violation};
use crate::{
    handle::{CALL_WINDOW, Command, Handle},
    proxy::{after_all_earlier_messages, refuse_sends},
};

/// A sender that never catches up must not keep the peer from hearing of a break.
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);
/// Another node sends more of its backlog only once it has heard that there is room.
const REFILL: Duration = Duration::from_millis(500);

impl Session {
    /// Ends the session in good order. A stop refuses and breaks much by itself, and ends it when its time has come.
    pub(super) fn close_for(&mut self, reason: String) -> Result<(), Violation> {
        if self.parting.is_none() && !self.endpoint.flushing.is_cancelled() {
            self.parting = Some(reason.clone());
            let handle = self.handle.clone();
            if self.proxies.is_empty() {
                handle.command(Command::Close(reason));
            } else {
                self.endpoint.spawn(async move {
                    empty_proxies(&handle).await;
                    handle.command(Command::Close(reason));
                });
            }
        }
        Ok(())
    }
}

async fn empty_proxies(session: &Arc<Handle>) {
    let backlogs = async {
        loop {
            let before = session.bytes_called.load(Relaxed);
            sleep(REFILL).await;
            after_all_earlier_messages(session.proxies().await).await;
            if session.bytes_called.load(Relaxed).wrapping_sub(before) < CALL_WINDOW / 16 {
                break;
            }
        }
    };
    if timeout(LONGEST_BACKLOG, backlogs).await.is_err() {
        tracing::warn!(peer = %session.locator, "an OCapN session must end, though messages for it keep coming");
    }
    let proxies = session.proxies().await;
    proxies.iter().for_each(refuse_sends);
    session.flushing.cancel();
    after_all_earlier_messages(proxies).await;
}
