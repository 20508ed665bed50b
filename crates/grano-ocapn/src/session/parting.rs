//! The end of a session that grano chooses, while the connection works. Accepted messages go first, both ways.

use std::{sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::FutureExt;
use tokio::time::{sleep, timeout};

use super::{Party, Session, Violation};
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
            let (handle, party) = (self.handle.clone(), self.calls.party.clone());
            if self.proxies.is_empty() && !has_sends_to_start(&party) {
                handle.command(Command::Close(reason));
            } else {
                self.endpoint.spawn(async move {
                    finish_sends(&handle, &party).await;
                    handle.command(Command::Close(reason));
                });
            }
        }
        Ok(())
    }
}

/// None starts behind a gap.
fn has_sends_to_start(party: &Arc<Party>) -> bool {
    party.has_waiting_sends() && party.gap().now_or_never().is_none()
}

async fn finish_sends(session: &Handle, party: &Arc<Party>) {
    let backlogs = async {
        loop {
            let before = session.bytes_called.load(Relaxed);
            sleep(REFILL).await;
            after_all_earlier_messages(session.proxies().await).await;
            let is_trickle = session.bytes_called.load(Relaxed).wrapping_sub(before) < CALL_WINDOW / 16;
            if is_trickle && !has_sends_to_start(party) {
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
