//! Slowing down a peer whose messages come faster than their objects take them.
//!
//! Replies share the stream with calls, and the object may be waiting for one. So reading stops only while the
//! object makes progress, and not again for a while if it made none. The session then pays for what piles up.
//! Before that can cost the peer its session, the object is given longer.

use std::{
    collections::{HashMap, hash_map::Entry},
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, FusedFuture},
    stream::FuturesUnordered,
};
use grano_vat::Cap;
use tokio::time::{Instant, timeout};

use crate::budget::{Budget, Charge};

const LONGEST_STALL: Duration = Duration::from_secs(2);
/// For a session or a queue that is short of room. It outlasts a short outage of the object's ledger or node.
const LAST_STALL: Duration = Duration::from_secs(6);
const HOLIDAY: Duration = Duration::from_secs(10);

pub(super) struct Pressure {
    /// Ends with how long the object has stalled, unless there is room again.
    pause: Fuse<BoxFuture<'static, Option<Duration>>>,
    /// Until then, only a longer stall than this is waited for.
    holiday: (Instant, Duration),
    /// The one-way messages that wait in long queues, by the address of their target.
    backlogs: HashMap<usize, Charge>,
    cleared: FuturesUnordered<BoxFuture<'static, usize>>,
}

async fn has_room_in_time(target: Cap, stall: Duration) -> bool {
    // Another node's progress shows in lumps, so it is waited for only where reading on would soon be fatal.
    let look = || target.bytes_ahead().or_else(|| target.bytes_ahead_if_half_full());
    let mut ahead = look();
    while timeout(stall, target.ready()).await.is_err() {
        let before = std::mem::replace(&mut ahead, look());
        if ahead.is_none() && before.is_some() {
            break;
        } else if ahead >= before {
            return false;
        }
    }
    true
}

impl Pressure {
    pub fn new() -> Self {
        Self {
            pause: Fuse::terminated(),
            holiday: (Instant::now(), Duration::ZERO),
            backlogs: HashMap::new(),
            cleared: FuturesUnordered::new(),
        }
    }

    pub fn is_paused(&self) -> bool {
        !self.pause.is_terminated()
    }

    /// After a message to `target`. A call keeps its own charge, and a one-way message's is given here.
    pub fn delivered(&mut self, target: Cap, one_way: Option<Charge>, budget: &Budget) {
        let is_full = target.ready().now_or_never().is_none();
        if let Some(charge) = one_way.filter(|_| is_full || target.is_pending()) {
            let (address, target) = (target.address().addr(), target.clone());
            match self.backlogs.entry(address) {
                Entry::Occupied(mut backlog) => backlog.get_mut().absorb(charge),
                Entry::Vacant(backlog) => {
                    backlog.insert(charge);
                    self.cleared.push(Box::pin(async move {
                        let _ = target.settled().await;
                        target.ready().await;
                        address
                    }));
                }
            }
        }
        let is_short = is_full && (budget.is_half_used() || target.bytes_ahead_if_half_full().is_some());
        let stall = if is_short { LAST_STALL } else { LONGEST_STALL };
        let (holiday_ends, stalled) = self.holiday;
        if is_full && (Instant::now() >= holiday_ends || stall > stalled) {
            let pause = has_room_in_time(target, stall).map(move |has_room| (!has_room).then_some(stall));
            self.pause = pause.boxed().fuse();
        }
    }

    /// Completes when a pause or a backlog has ended.
    pub async fn eased(&mut self) {
        tokio::select! {
            stalled = &mut self.pause => if let Some(stalled) = stalled {
                self.holiday = (Instant::now() + HOLIDAY, stalled);
            },
            Some(address) = self.cleared.next() => drop(self.backlogs.remove(&address)),
        }
    }
}
