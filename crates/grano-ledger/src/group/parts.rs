//! Sending a large request in parts, as many at once as the path has room for.
//!
//! No message is then too large for a small memory budget. Time limits are for each part, so a slow path only delays.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use super::{
    Group,
    pace::{FIRST_WINDOW, Flight, Path},
};
use crate::{
    Member, MemberId, codec,
    time::{HUNG, Time, ms},
    wire::{Part, Reply, Request, Response},
};

pub(super) struct Parts {
    /// Each path numbers its transfers from this. It is random, so that no earlier process's parts are taken for them.
    first_transfer: u64,
    paths: Mutex<BTreeMap<MemberId, Arc<Path>>>,
    /// By sender and transfer.
    arriving: Mutex<BTreeMap<(MemberId, u64), Arriving>>,
}

impl Parts {
    pub(super) fn new(first_transfer: u64) -> Self {
        Self { first_transfer, paths: Mutex::default(), arriving: Mutex::default() }
    }
}

/// Parts may come in any order, and overlap.
#[derive(Default)]
struct Arriving {
    start: Vec<u8>,
    /// By the range that each covers.
    early: BTreeMap<(usize, usize), Bytes>,
    latest: Time,
}

impl Arriving {
    fn add(&mut self, offset: usize, bytes: Bytes) {
        self.early.insert((offset, bytes.len()), bytes);
        while let Some(next) = self.early.first_entry().filter(|it| it.key().0 <= self.start.len()) {
            let ((offset, _), bytes) = next.remove_entry();
            self.start.extend_from_slice(bytes.get(self.start.len() - offset..).unwrap_or_default());
        }
    }
}

impl Group {
    /// Requests with a `term` leave in the order in which they are first polled.
    ///
    /// They are given up once it has ended. The next term's first entry waits behind them, and the lease for that.
    pub(super) async fn send(
        &self,
        to: &Member,
        request: Vec<u8>,
        term: Option<u64>,
        timeout: Duration,
    ) -> Reply {
        let path = self.parts.paths.lock().entry(to.id).or_default().clone();
        let Some(term) = term else {
            return self.exchange(to, request, path.pass(self.host.now()), timeout).await?;
        };
        let turn = path.queue();
        let transfer = self.parts.first_transfer.wrapping_add(turn.number);
        let (total, whole) = (request.len(), Bytes::from(request));
        let (mut unsent, mut answers) = (VecDeque::from_iter(Some(0..total)), FuturesUnordered::new());
        while !unsent.is_empty() || !answers.is_empty() {
            if self.log.term() > term {
                return Err("its term has ended".into());
            }
            let landed = path.landed.notified();
            while let Some(rest) = unsent.front_mut()
                && turn.has_come()
                && let Some(flight) = path.room(rest.len(), self.host.now())
            {
                let range = rest.start..rest.start + flight.size;
                rest.start = range.end;
                unsent.pop_front_if(|rest| rest.start == rest.end);
                let message = if range.len() == total {
                    whole.to_vec()
                } else {
                    let part =
                        Part { transfer, offset: range.start, bytes: whole.slice(range.clone()), total };
                    self.seal(to, None, Request::Part(part))
                };
                answers.push(async move { (range, self.exchange(to, message, flight, timeout).await) });
            }
            if unsent.is_empty() {
                turn.pass_on();
            }
            tokio::select! {
                biased;
                Some((range, answer)) = answers.next() => match answer {
                    Ok(Ok(Response::Part)) => {}
                    // Tenants may have left no room for so much. The next try is small.
                    Err(_) if range.len() > FIRST_WINDOW => { unsent.push_front(range); turn.queue(); }
                    reply => return reply?,
                },
                () = landed, if !unsent.is_empty() => {}
            }
        }
        Err("a part of the request was lost".into())
    }

    /// A message gets a second more for every 256 KiB. The outer error is the transport's.
    async fn exchange(
        &self,
        to: &Member,
        bytes: Vec<u8>,
        flight: Flight,
        timeout: Duration,
    ) -> Result<Reply, String> {
        let timeout = timeout + ms(bytes.len() as u64 / 256);
        let reply = tokio::time::timeout(timeout, self.host.transport.call(&self.locate(to), bytes)).await;
        let reply = reply.unwrap_or_else(|_| Err("it did not answer".into()));
        let reply = reply.map(|bytes| codec::decode(&bytes).unwrap_or_else(|error| Err(error.to_string())));
        match &reply {
            Ok(reply) => flight.answered(matches!(reply, Ok(Response::Part)), self.host.now()),
            Err(_) => flight.failed(),
        }
        reply
    }

    /// Returns the whole request with the part that completes it.
    pub(crate) fn assemble(&self, from: MemberId, part: Part) -> Result<Option<Vec<u8>>, String> {
        self.admit(from)?;
        let (now, mut transfers) = (self.host.now(), self.parts.arriving.lock());
        transfers.retain(|_, it| now < it.latest + HUNG);
        let mut arriving =
            Arriving { latest: now, ..transfers.remove(&(from, part.transfer)).unwrap_or_default() };
        arriving.add(part.offset, part.bytes);
        if arriving.start.len() >= part.total {
            return Ok(Some(arriving.start));
        }
        transfers.insert((from, part.transfer), arriving);
        Ok(None)
    }
}
