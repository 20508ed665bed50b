//! Sending a large request a part at a time.
//!
//! A heartbeat then waits behind one part at most, a request that is given up stops using the path, and no
//! message is too large for a small memory budget. Time limits are for each part, so a slow path only delays.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;

use super::Group;
use crate::{
    Member, MemberId, codec,
    time::ms,
    wire::{MAX_PART, Part, Reply, Request, Response},
};

const MIN_PART: usize = 32 << 10;
/// Parts grow while one adds less than this to a round trip, and shrink if it adds three times as much.
const QUICK: Duration = ms(150);

#[derive(Default)]
pub(super) struct Parts {
    paces: Mutex<BTreeMap<MemberId, Pace>>,
    /// What has come of each member's latest transfer, and that transfer's number.
    arriving: Mutex<BTreeMap<MemberId, (u64, Vec<u8>)>>,
}

/// What is known of the path to one member, since the last call that failed.
#[derive(Clone, Copy)]
struct Pace {
    part: usize,
    round_trip: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { part: MIN_PART, round_trip: Duration::MAX }
    }
}

impl Pace {
    fn after_full_part(&mut self, took: Duration) {
        match took.saturating_sub(self.round_trip) {
            added if added < QUICK => self.part = MAX_PART.min(self.part * 2),
            added if added > 3 * QUICK => self.part = MIN_PART.max(self.part / 2),
            _ => {}
        }
    }
}

impl Group {
    pub(super) async fn send(&self, to: &Member, request: Vec<u8>, timeout: Duration) -> Reply {
        let whole = Bytes::from(request);
        if whole.len() <= self.part_size(to) {
            return self.exchange(to, whole.into(), timeout).await?;
        }
        let (transfer, mut offset) = (self.host.random(), 0);
        loop {
            let (end, sent) = (whole.len().min(offset + self.part_size(to)), self.host.now());
            let part =
                Part { transfer, offset, bytes: whole.slice(offset..end), is_last: end == whole.len() };
            match self.exchange(to, self.seal(None, Request::Part(part)), timeout).await {
                Ok(Ok(Response::Part)) if end < whole.len() => {
                    self.parts.paces.lock().entry(to.id).or_default().after_full_part(self.host.now() - sent);
                    offset = end;
                }
                // Tenants may have left no room for so much. The next try is as small as any.
                Err(_) if end - offset > MIN_PART => {}
                reply => return reply?,
            }
        }
    }

    fn part_size(&self, to: &Member) -> usize {
        self.parts.paces.lock().entry(to.id).or_default().part
    }

    /// A message gets a second more for every 256 KiB. The outer error is the transport's.
    async fn exchange(&self, to: &Member, bytes: Vec<u8>, timeout: Duration) -> Result<Reply, String> {
        let (timeout, sent) = (timeout + ms(bytes.len() as u64 / 256), self.host.now());
        let reply = tokio::time::timeout(timeout, self.host.transport.call(&self.locate(to), bytes)).await;
        let reply = reply.unwrap_or_else(|_| Err("it did not answer".into()));
        let mut paces = self.parts.paces.lock();
        let pace = paces.entry(to.id).or_default();
        match reply {
            Ok(_) => pace.round_trip = pace.round_trip.min(self.host.now() - sent),
            Err(_) => *pace = Pace::default(),
        }
        drop(paces);
        Ok(codec::decode(&reply?).unwrap_or_else(|error| Err(error.to_string())))
    }

    /// Returns the whole request with its last part.
    pub(crate) fn assemble(&self, from: MemberId, part: Part) -> Result<Option<Vec<u8>>, String> {
        self.admit(from)?;
        let mut arriving = self.parts.arriving.lock();
        let (transfer, whole) = arriving.entry(from).or_default();
        if part.offset == 0 && *transfer != part.transfer {
            (*transfer, *whole) = (part.transfer, Vec::new());
        }
        if (*transfer, whole.len()) != (part.transfer, part.offset) {
            return Err("the part of the request is out of order".into());
        }
        whole.extend_from_slice(&part.bytes);
        Ok(part.is_last.then(|| std::mem::take(whole)))
    }
}
