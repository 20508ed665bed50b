//! Slowing down a peer whose messages come faster than their objects take them.
//!
//! Replies share the stream with calls, and the object may be waiting for one. So reading stops only while the
//! object makes progress, and not again for a while if it made none. The session then pays for what piles up.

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

use crate::budget::Charge;

const LONGEST_STALL: Duration = Duration::from_secs(2);
const HOLIDAY: Duration = Duration::from_secs(10);

pub(super) struct Pressure {
    /// Ends with whether there is room again.
    pause: Fuse<BoxFuture<'static, bool>>,
    no_pause_until: Instant,
    /// The one-way messages that wait in long queues, by the address of their target.
    backlogs: HashMap<usize, Charge>,
    cleared: FuturesUnordered<BoxFuture<'static, usize>>,
}

async fn has_room_in_time(target: Cap) -> bool {
    let mut ahead = target.bytes_ahead();
    while timeout(LONGEST_STALL, target.ready()).await.is_err() {
        let before = std::mem::replace(&mut ahead, target.bytes_ahead());
        if ahead >= before {
            return false;
        }
    }
    true
}

impl Pressure {
    pub fn new() -> Self {
        Self {
            pause: Fuse::terminated(),
            no_pause_until: Instant::now(),
            backlogs: HashMap::new(),
            cleared: FuturesUnordered::new(),
        }
    }

    pub fn is_paused(&self) -> bool {
        !self.pause.is_terminated()
    }

    /// After a message to `target`. A call keeps its own charge, and a one-way message's is given here.
    pub fn delivered(&mut self, target: Cap, one_way: Option<Charge>) {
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
        if is_full && Instant::now() >= self.no_pause_until {
            self.pause = has_room_in_time(target).boxed().fuse();
        }
    }

    /// Completes when a pause or a backlog has ended.
    pub async fn eased(&mut self) {
        tokio::select! {
            has_room = &mut self.pause => if !has_room {
                self.no_pause_until = Instant::now() + HOLIDAY;
            },
            Some(address) = self.cleared.next() => drop(self.backlogs.remove(&address)),
        }
    }
}
