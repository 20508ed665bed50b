//! The end of a session that grano chooses, while the connection works. Accepted messages go first, both ways.

use std::{sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::FutureExt;
use grano_vat::relay::ShutSenders;
use tokio::time::{Instant, sleep, timeout};

use super::{Party, Session, Violation};
use crate::{
    handle::{CALL_WINDOW, Command, Handle},
    proxy::{after_all_earlier_messages, refuse_sends},
};

/// A sender that never catches up is then refused, and an object that takes nothing is no longer waited for.
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);
/// Another node sends more of its backlog only once it has heard that there is room.
const REFILL: Duration = Duration::from_millis(500);
const REVIEW: Duration = Duration::from_millis(20);
/// New holders could keep coming.
const MOST_SHUTTINGS: usize = 4;

impl Session {
    /// Ends the session in good order. A stop refuses and breaks much by itself, and ends it when its time has come.
    pub(super) fn close_for(&mut self, reason: String) -> Result<(), Violation> {
        if !self.endpoint.flushing.is_cancelled() && self.handle.parting.set(reason.clone()).is_ok() {
            let (handle, party) = (self.handle.clone(), self.calls.party.clone());
            let lease = self.endpoint.peer.vat().config().lease;
            let shut = ShutSenders::new(self.endpoint.peer.clone());
            let mut senders = Senders { shut, patience: 2 * lease, has_given_up: false };
            self.endpoint.spawn(async move {
                _ = timeout(LONGEST_BACKLOG, await_lull(&handle, &party)).await;
                finish_our_sends(&handle, &mut senders).await;
                finish_their_sends(&handle, &party).await;
                // Those may have brought further objects.
                finish_our_sends(&handle, &mut senders).await;
                // So that their senders' counts are exact at the break.
                handle.catch_up().await;
                handle.command(Command::Close(reason));
                drop((handle, party));
                // Each hears of the break before it is opened.
                sleep(lease).await;
            });
        }
        Ok(())
    }
}

/// Nobody is refused yet, since a method that has been started one way may have more to send.
async fn await_lull(session: &Handle, party: &Arc<Party>) {
    loop {
        let before = session.bytes_called.load(Relaxed);
        finish_their_sends(session, party).await;
        // Behind a gap, the peer loses all that it sends until it is told.
        let is_idle = || party.first_send_to_start().is_none();
        if party.gap().now_or_never().is_some() || session.proxies().await.is_empty() && is_idle() {
            return;
        }
        sleep(REFILL).await;
        after_all_earlier_messages(session.proxies().await).await;
        if session.bytes_called.load(Relaxed).wrapping_sub(before) < CALL_WINDOW / 16 && is_idle() {
            return;
        }
    }
}

/// The other nodes that hold the peer's objects.
struct Senders {
    shut: ShutSenders,
    /// It outlasts a dead one's session.
    patience: Duration,
    has_given_up: bool,
}

impl Senders {
    /// One that has room and sends nothing may be waiting for an answer, which only the session's end will bring.
    async fn await_their_word(&mut self, session: &Handle) {
        loop {
            let before = session.bytes_called.load(Relaxed);
            let word = async {
                while !self.shut.have_sent_all() && !session.is_ending() {
                    sleep(REVIEW).await;
                }
            };
            let stall = async {
                sleep(self.patience / 2).await;
                after_all_earlier_messages(session.proxies().await).await;
                sleep(self.patience / 2).await;
            };
            tokio::select! {
                () = word => return,
                () = stall => {}
            }
            if session.bytes_called.load(Relaxed).wrapping_sub(before) < CALL_WINDOW / 16 {
                self.has_given_up = true;
                return tracing::warn!(peer = %session.locator, "an OCapN session ends, though another node has yet to send it all");
            }
        }
    }
}

/// It takes as long as the peer needs to read what every node has accepted.
async fn finish_our_sends(session: &Handle, senders: &mut Senders) {
    for _ in 0..MOST_SHUTTINGS {
        let proxies = session.proxies().await;
        proxies.iter().for_each(refuse_sends);
        let has_new = senders.shut.shut(&proxies);
        if has_new || !senders.has_given_up {
            senders.await_their_word(session).await;
        }
        if !has_new {
            session.flushing.cancel();
            return after_all_earlier_messages(proxies).await;
        }
        after_all_earlier_messages(proxies).await;
    }
}

/// Waits for those that the peer has sent so far, also if they are still on its line.
async fn finish_their_sends(session: &Handle, party: &Party) {
    session.catch_up().await;
    let (end, mut stuck) = (party.next_number(), None);
    while let Some(first) = party.first_send_to_start().filter(|&first| first < end) {
        stuck.take_if(|(number, _)| *number != first);
        if stuck.get_or_insert((first, Instant::now())).1.elapsed() > LONGEST_BACKLOG {
            return tracing::warn!(peer = %session.locator, "an OCapN session ends, though its one-way messages wait");
        }
        sleep(REVIEW).await;
    }
}
