//! Holds back methods that have started, while the replies of those before them fill the node's memory.
//!
//! A call is admitted before its method runs, but nothing then says how large the reply will be. A method that has
//! run should not lose its reply, so those that are still waiting for something wait a little longer.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use event_listener::EventListener;
use grano_proto::rules::mark;

use crate::cap::Session;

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
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Brake { session, tick } = self;
        while session.vat.is_short_of_reply_room.load(Relaxed)
            && session.vat.lock().must_hold_replies(session.id)
        {
            mark("a running method waited for replies to leave");
            ready!(Pin::new(tick.get_or_insert_with(|| session.vat.ticked.listen())).poll(cx));
            *tick = None;
        }
        Poll::Ready(())
    }
}
