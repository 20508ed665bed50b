//! Holds back methods that have started, while the replies of those before them fill the node's memory.
//!
//! A call is admitted before its method runs, but nothing then says how large the reply will be. A method that has
//! run should not lose its reply, so those that are still waiting for something wait a little longer.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use event_listener::EventListener;
use grano_proto::rules::mark;
use grano_wire::{Error, Result};

use crate::call::Payload;
use crate::cap::Session;
use crate::peer::Peer;
use crate::vat::Vat;

/// Its call has been charged about this much.
const SMALL_ANSWER: usize = 1024;

/// For one message's method.
pub(crate) struct Brake {
    cause: Cause,
    tick: Option<EventListener>,
}

enum Cause {
    Replies(Arc<Session>),
    Overdraft(Arc<Peer>),
}

impl Cause {
    fn vat(&self) -> &Arc<Vat> {
        match self {
            Cause::Replies(session) => &session.vat,
            Cause::Overdraft(peer) => &peer.vat,
        }
    }
}

impl Brake {
    /// For a call from another node.
    pub fn new(session: &Arc<Session>) -> Brake {
        Brake { cause: Cause::Replies(session.clone()), tick: None }
    }

    /// For a one-way message from this node. See `overdraft`.
    pub fn for_own_send(peer: &Arc<Peer>) -> Brake {
        Brake { cause: Cause::Overdraft(peer.clone()), tick: None }
    }

    #[inline]
    fn holds(&self) -> bool {
        match &self.cause {
            Cause::Replies(session) => {
                let Session { vat, id, .. } = &**session;
                vat.is_short_of_reply_room.load(Relaxed) && vat.lock().must_hold_replies(*id)
            }
            Cause::Overdraft(peer) => peer.overdraft.lasts(),
        }
    }

    /// Holds back an answer that exists already. Nothing can slow whoever makes those, so a large one for which the
    /// budget has no room is lost.
    pub async fn keep(mut self, answer: Payload) -> Result<Payload> {
        if !self.holds() {
            return Ok(answer);
        }
        let (vat, bytes) = (self.cause.vat().clone(), answer.cost());
        let kept = vat.kept_answers.fetch_add(bytes, Relaxed) + bytes;
        scopeguard::defer!(_ = vat.kept_answers.fetch_sub(bytes, Relaxed));
        if bytes > SMALL_ANSWER && kept + vat.lock().accounts.total() > vat.config.memory_budget {
            return Err(Error::failed(
                "its method has run, but a facet's node has no room for the reply in its memory budget",
            ));
        }
        poll_fn(|cx| self.poll(cx)).await;
        Ok(answer)
    }

    #[inline]
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        while self.holds() {
            let Brake { cause, tick } = self;
            mark("a running method waited for replies to leave");
            ready!(Pin::new(tick.get_or_insert_with(|| cause.vat().ticked.listen())).poll(cx));
            *tick = None;
        }
        Poll::Ready(())
    }
}
