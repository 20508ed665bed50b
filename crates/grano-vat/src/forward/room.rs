//! Whether there is room for a forward.
//!
//! Its caller has a window of forwards that are unanswered, as she would have of messages that she sent herself. So
//! other senders cannot keep her out. Beyond that a forward goes only if its target has little waiting, or if that
//! is waiting for the facet.
//!
//! Each unanswered forward counts as a running method of the facet's peer, and a one-way message that finds no room
//! to run is lost. So as that room fills, the windows for one-way forwards shrink.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};

use grano_proto::{Resource, WINDOW};
use grano_wire::{Error, ObjectId, Result};

use crate::cap::Cap;
use crate::mailbox::Sender;
use crate::peer::Peer;
use crate::wait::{either, until};

/// One caller's forwards at one facet. See `forward::room`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Window {
    pub unanswered: usize,
    /// The bytes that may go whatever is unanswered, since its forwards were waiting in a ring.
    pub extra: usize,
}

/// Bytes of a peer's inbox, until this is dropped.
pub(crate) struct InboxRoom(pub Arc<Peer>, pub usize);

/// What a lane may forward each time that it is found in a ring. That makes room for as much at the facet before.
const FOR_RING: usize = 8 * WINDOW;

/// A lane's window for one-way forwards while its peer's running methods take half of their room.
const SHORT_WINDOW: usize = 16 << 10;

/// One sender's messages to one facet of this peer's.
#[derive(Clone)]
pub(super) struct Lane(pub Arc<Peer>, pub (Sender, ObjectId));

/// Bytes of a lane's window, until this is dropped.
pub(super) struct Unanswered(Lane, usize);

impl Lane {
    pub fn count(&self, bytes: usize) -> Unanswered {
        let mut all = self.0.forwarded.lock();
        let window = all.entry(self.1).or_default();
        (window.unanswered, window.extra) = (window.unanswered + bytes, window.extra.saturating_sub(bytes));
        Unanswered(self.clone(), bytes)
    }

    fn window(&self) -> Window {
        self.0.forwarded.lock().get(&self.1).copied().unwrap_or_default()
    }

    /// For a forward whose method is running.
    pub fn has_room(&self, route: &Cap) -> bool {
        // Each parking has all that waits at the facet set aside and put back, so a long backlog goes on in large
        // parts. It has been admitted, and takes little more memory at its target.
        let of_backlog =
            || self.0.vat.lock_at(self.1.1).host.tenant(self.0.id).mailbox.backlog_bytes(self.1.1) / 2;
        let Window { unanswered, extra } = self.window();
        (unanswered < WINDOW || extra > 0 || unanswered < of_backlog()) && route.has_memory()
            || route.is_clear(WINDOW)
            || self.would_close_ring(route)
    }

    /// What a one-way forward needs besides.
    pub fn leaves_room_to_run(&self, route: &Cap) -> bool {
        let Window { unanswered, extra } = self.window();
        let is_short = || {
            let (state, peer) = (self.0.vat.lock(), self.0.id);
            [Resource::RunningMethods, Resource::RunningBytes].into_iter().any(|it| {
                state.accounts.is_half_full(peer, it)
                    && (unanswered >= SHORT_WINDOW || state.accounts.is_three_quarters_full(peer, it))
            })
        };
        unanswered == 0
            || extra > 0
            || !is_short()
            || route.failure().is_some()
            || self.would_close_ring(route)
    }

    /// Whether holding this lane would keep the target from ever having room. What the lane brings is on this node
    /// already, and senders on other nodes are still held.
    fn would_close_ring(&self, route: &Cap) -> bool {
        let Lane(peer, (sender, facet)) = self;
        let target = route.object().filter(|_| *sender == Sender::Here);
        target.is_some_and(|target| peer.vat.waits_for(target.id(), *facet))
    }

    /// For one that is parked. Waking has every held message looked at again, so it waits until many can go.
    pub async fn room(&self, route: &Cap, is_one_way: bool) -> Result<()> {
        let has_room = async {
            until(&self.0.vat.ticked, || !is_one_way || self.leaves_room_to_run(route)).await;
            self.usual_room(route).await;
            Ok(())
        };
        let is_in_ring = async {
            self.0.find_ring(self.1, route).await;
            if !route.has_memory() {
                return Err(Error::overloaded(
                    "facets forward to each other in a ring, which has no more room",
                ));
            }
            self.0.forwarded.lock().entry(self.1).or_default().extra = FOR_RING;
            Ok(())
        };
        either(has_room, is_in_ring).await
    }

    async fn usual_room(&self, route: &Cap) {
        let has_window = async {
            loop {
                let tick = self.0.vat.ticked.listen();
                if self.window().unanswered < WINDOW / 2 && route.has_memory()
                    || route.failure().is_some()
                    || self.would_close_ring(route)
                {
                    return;
                }
                tick.await;
            }
        };
        let is_clear = async {
            let Some((_, host)) = route.hosted() else { return route.ready().await };
            loop {
                let room = host.room.listen();
                if route.is_clear(WINDOW / 2) {
                    return;
                }
                either(room, host.vat.ticked.listen()).await;
            }
        };
        either(has_window, is_clear).await;
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        let Lane(peer, lane) = &self.0;
        let mut forwarded = peer.forwarded.lock();
        let mut window = forwarded.remove(lane).unwrap_or_default();
        window.unanswered -= self.1;
        forwarded.extend((window.unanswered > 0).then_some((*lane, window)));
    }
}

impl Cap {
    /// Whether the place where its messages wait on this node can take more.
    fn has_memory(&self) -> bool {
        match self.hosted() {
            Some((_, host)) => host.vat.lock().accounts.admit(host.id, Resource::InboxBytes, 0).is_ok(),
            None => !self.is_pending() && self.bytes_ahead_if_half_full().is_none(),
        }
    }

    /// Whether a message would not join a long queue. At a local object, fewer than `limit` bytes may wait.
    fn is_clear(&self, limit: usize) -> bool {
        let Some((object, host)) = self.hosted() else {
            return pin!(self.ready()).poll(&mut Context::from_waker(Waker::noop())).is_ready();
        };
        // The inbox may be full of what waits behind this forward, so an idle object takes it all the same.
        let limit = if self.has_memory() { limit } else { 1 };
        let mut state = host.vat.lock_at(object.id());
        let mailbox = &mut state.host.tenant(host.id).mailbox;
        let is_clear = mailbox.has_room(object.id()) && mailbox.backlog_bytes(object.id()) < limit;
        mailbox.wants_room |= !is_clear;
        is_clear
    }
}
