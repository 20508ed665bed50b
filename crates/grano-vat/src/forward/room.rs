//! Whether there is room for a forward.
//!
//! Its caller has a window of forwards that are unanswered, as she would have of messages that she sent herself. So
//! other senders cannot keep her out. Beyond that a forward goes only if its target has little waiting, or if that
//! is waiting for the facet.
//!
//! Each unanswered forward counts as a running method of the facet's peer, and a one-way message that finds no room
//! to run is lost. So as that room fills, the windows for one-way forwards shrink.
//!
//! A target that answers nothing may be waiting for one of the messages that are held, by a way that no node sees. So
//! more go on now and then, while there is memory.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use grano_proto::{Resource, WINDOW};
use grano_wire::{Error, ObjectId, Result};

use super::pace::Pace;
use crate::cap::Cap;
use crate::flat::Section;
use crate::mailbox::Sender;
use crate::peer::Peer;
use crate::wait::{either, until};

/// One caller's forwards at one facet. See `forward::room`.
#[derive(Default)]
pub(crate) struct Window {
    pub unanswered: usize,
    /// The bytes that may go whatever is unanswered, since its forwards were waiting in a ring.
    pub extra: usize,
    /// The same while there is room to run, since they had stood still for so long.
    pub spare: usize,
    pub pace: Pace,
}

/// Bytes of a peer's inbox, until this is dropped.
pub(crate) struct InboxRoom(pub Arc<Peer>, pub usize);

/// What a lane may forward each time that it is found in a ring. That makes room for as much at the facet before.
const FOR_RING: usize = 8 * WINDOW;

/// How long a lane's forwards may stand still before that much more goes, and before one that cannot go is refused.
const STANDSTILL: Duration = Duration::from_secs(15);
const LONGEST_STANDSTILL: Duration = Duration::from_secs(600);

/// A lane's window for one-way forwards while its peer's running methods take half of their room.
const SHORT_WINDOW: usize = 16 << 10;

/// One sender's messages to one facet of this peer's.
#[derive(Clone)]
pub(super) struct Lane(pub Arc<Peer>, pub (Sender, ObjectId));

/// Bytes of a lane's window, until this is dropped. With whether it is a one-way message.
pub(super) struct Unanswered(Lane, usize, bool);

impl Lane {
    pub fn count(&self, bytes: usize, one_way_on: Option<&Cap>) -> Unanswered {
        let _section = Section::locked();
        let mut all = self.0.forwarded.lock();
        let window = all.entry(self.1).or_default();
        (window.unanswered, window.extra) = (window.unanswered + bytes, window.extra.saturating_sub(bytes));
        window.spare = window.spare.saturating_sub(bytes);
        let is_behind = one_way_on.is_some_and(|route| window.pace.enter(route, self.clock()));
        drop(all);
        if is_behind {
            self.0.vat.spawn(self.clone().give_rations()).detach();
        }
        Unanswered(self.clone(), bytes, one_way_on.is_some())
    }

    /// Its unanswered, extra and spare bytes.
    fn window(&self) -> (usize, usize, usize) {
        self.0.forwarded.lock().get(&self.1).map(|it| (it.unanswered, it.extra, it.spare)).unwrap_or_default()
    }

    /// For a forward whose method is running.
    pub fn has_room(&self, route: &Cap) -> bool {
        // Each parking has all that waits at the facet set aside and put back, so a long backlog goes on in large
        // parts. It has been admitted, and takes little more memory at its target.
        let of_backlog =
            || self.0.vat.lock_at(self.1.1).host.tenant(self.0.id).mailbox.backlog_bytes(self.1.1) / 2;
        let (unanswered, extra, spare) = self.window();
        (unanswered < WINDOW || extra + spare > 0 || unanswered < of_backlog()) && route.has_memory()
            || route.is_clear(WINDOW)
            || self.would_close_ring(route)
    }

    /// What a one-way forward needs besides.
    pub fn leaves_room_to_run(&self, route: &Cap) -> bool {
        let (unanswered, extra, _) = self.window();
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
        either(has_room, either(is_in_ring, self.end_standstill(route))).await
    }

    async fn end_standstill(&self, route: &Cap) -> Result<()> {
        let (Lane(peer, lane), mut still_for) = (self, Duration::ZERO);
        while still_for < LONGEST_STANDSTILL {
            let before = self.window().0;
            peer.vat.sleep_until(peer.vat.now() + STANDSTILL).await;
            let holds_any = peer.vat.lock_at(lane.1).host.tenant(peer.id).mailbox.holds_any(*lane);
            let is_still = holds_any && self.window().0 == before;
            still_for = if is_still { still_for + STANDSTILL } else { Duration::ZERO };
            if is_still && route.has_memory_to_spare() && self.leaves_room_to_run(route) {
                peer.forwarded.lock().entry(*lane).or_default().spare = FOR_RING;
                return Ok(());
            }
        }
        Err(Error::overloaded(format_args!(
            "a facet's target has answered none of this caller's forwards for {LONGEST_STANDSTILL:?}, and has no room \
             for more: it may be waiting for one of her later messages"
        )))
    }

    async fn usual_room(&self, route: &Cap) {
        let has_window = async {
            loop {
                let tick = self.0.vat.ticked.listen();
                if self.window().0 < WINDOW / 2 && route.has_memory()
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
        let window = forwarded.get_mut(lane).expect("this keeps it");
        window.unanswered -= self.1;
        if self.2 {
            window.pace.leave(self.0.clock());
        }
        if window.unanswered == 0 && window.pace.is_unused() {
            forwarded.remove(lane);
        }
    }
}

impl Cap {
    /// Whether the place where its messages wait on this node can take more.
    fn has_memory(&self) -> bool {
        match self.hosted() {
            Some((_, host)) => host.vat.lock().accounts.admit(host.id, Resource::InboxBytes, 0).is_ok(),
            // Parked forwards may have filled their peer's account, so a session where nothing waits takes one regardless.
            None => !self.is_pending() && self.bytes_ahead_if_half_full().is_none_or(|ahead| ahead == 0),
        }
    }

    /// The same, with as much again left for other senders.
    fn has_memory_to_spare(&self) -> bool {
        let is_half_full =
            |(_, host): (_, &Arc<Peer>)| host.vat.lock().accounts.is_half_full(host.id, Resource::InboxBytes);
        self.has_memory() && !self.hosted().is_some_and(is_half_full)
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
        state.host.stir(host.id);
        is_clear
    }
}
