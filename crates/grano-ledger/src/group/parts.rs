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
    time::{Time, ms},
    wire::{MAX_PART, Part, Reply, Request, Response},
};

const MIN_PART: usize = 2 << 10;
const FIRST_PART: usize = 8 << 10;
/// How much a part should add to a round trip.
const AIM: Duration = ms(250);
/// A busy member is slow whatever it is sent, so parts this small shrink only when heartbeats are at risk.
const SMALL_PART: usize = 32 << 10;
const SMALL_AIM: Duration = ms(800);
/// How long a measure of the path is believed.
const FRESH: Duration = ms(1000);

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
    measured: Time,
    round_trip: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { part: FIRST_PART, measured: Time::ZERO, round_trip: Duration::MAX }
    }
}

impl Pace {
    fn part(&self, now: Time) -> usize {
        if now < self.measured + FRESH { self.part } else { self.part.min(FIRST_PART) }
    }

    /// Any but an inner part may have waited for the member's disk, so it can show only that the path is fast.
    fn measure(&mut self, size: usize, is_inner: bool, sent: Time, now: Time) {
        self.round_trip = self.round_trip.min(now - sent);
        let added = (now - sent - self.round_trip).max(AIM / 4);
        let fits = |time: Duration| (size as f64 * time.div_duration_f64(added)) as usize;
        let part = fits(AIM).max(fits(SMALL_AIM).min(SMALL_PART).min(4 * size)).clamp(MIN_PART, MAX_PART);
        if is_inner || part >= self.part(now) {
            (self.part, self.measured) = (part, now);
        }
    }
}

impl Group {
    pub(super) async fn send(&self, to: &Member, request: Vec<u8>, timeout: Duration) -> Reply {
        let whole = Bytes::from(request);
        if whole.len() <= self.part_size(to) {
            return self.exchange(to, whole.into(), false, timeout).await?;
        }
        let (transfer, mut offset) = (self.host.random(), 0);
        loop {
            let end = whole.len().min(offset + self.part_size(to));
            let part =
                Part { transfer, offset, bytes: whole.slice(offset..end), is_last: end == whole.len() };
            match self
                .exchange(to, self.seal(to, None, Request::Part(part)), end < whole.len(), timeout)
                .await
            {
                Ok(Ok(Response::Part)) if end < whole.len() => offset = end,
                // Tenants may have left no room for so much. The next try is small.
                Err(_) if end - offset > FIRST_PART => {}
                reply => return reply?,
            }
        }
    }

    fn part_size(&self, to: &Member) -> usize {
        self.parts.paces.lock().entry(to.id).or_default().part(self.host.now())
    }

    /// A message gets a second more for every 256 KiB. The outer error is the transport's.
    async fn exchange(
        &self,
        to: &Member,
        bytes: Vec<u8>,
        is_inner: bool,
        timeout: Duration,
    ) -> Result<Reply, String> {
        let (size, sent) = (bytes.len(), self.host.now());
        let timeout = timeout + ms(size as u64 / 256);
        let reply = tokio::time::timeout(timeout, self.host.transport.call(&self.locate(to), bytes)).await;
        let reply = reply.unwrap_or_else(|_| Err("it did not answer".into()));
        let mut paces = self.parts.paces.lock();
        let pace = paces.entry(to.id).or_default();
        match reply {
            Ok(_) => pace.measure(size, is_inner, sent, self.host.now()),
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
