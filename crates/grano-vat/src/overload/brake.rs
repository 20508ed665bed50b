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

/// Its call has been charged about this much.
const SMALL_ANSWER: usize = 1024;

/// For one call from another node.
pub(crate) struct Brake {
    session: Arc<Session>,
    tick: Option<EventListener>,
}

impl Brake {
    pub fn new(session: &Arc<Session>) -> Brake {
        Brake { session: session.clone(), tick: None }
    }

    #[inline]
    fn holds(&self) -> bool {
        let Session { vat, id, .. } = &*self.session;
        vat.is_short_of_reply_room.load(Relaxed) && vat.lock().must_hold_replies(*id)
    }

    /// Holds back an answer that exists already. Nothing can slow whoever makes those, so a large one for which the
    /// budget has no room is lost.
    pub async fn keep(mut self, answer: Payload) -> Result<Payload> {
        if !self.holds() {
            return Ok(answer);
        }
        let (vat, bytes) = (self.session.vat.clone(), answer.cost());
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
            let Brake { session, tick } = self;
            mark("a running method waited for replies to leave");
            ready!(Pin::new(tick.get_or_insert_with(|| session.vat.ticked.listen())).poll(cx));
            *tick = None;
        }
        Poll::Ready(())
    }
}
