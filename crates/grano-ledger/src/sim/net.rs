use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{HOME, NODES, Process, app::Checker, id, index};
use crate::{
    BoxFuture, Member, Transport, codec,
    time::ms,
    wire::{Envelope, Reply, Request, Response},
};

type Caller = oneshot::Sender<Result<Vec<u8>, String>>;
type Outbox = Arc<Mutex<Vec<Packet>>>;
/// Takes the sender, the receiver and the request, which is `None` for a reply.
type Filter = Box<dyn Fn(usize, usize, Option<&Request>) -> bool>;

pub(super) struct Packet {
    from: usize,
    to: usize,
    is_reply: bool,
    bytes: Vec<u8>,
    caller: Caller,
}

pub(super) struct Port {
    pub from: usize,
    pub outbox: Outbox,
}

impl Transport for Port {
    fn call(&self, to: &Member, bytes: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
        let (caller, reply) = oneshot::channel();
        self.outbox.lock().push(Packet { from: self.from, to: index(to.id), is_reply: false, bytes, caller });
        Box::pin(async {
            match reply.await {
                Ok(reply) => reply,
                Err(_lost) => std::future::pending().await,
            }
        })
    }
}

pub(super) struct Net {
    seed: u64,
    outbox: Outbox,
    /// For each node, by time of arrival.
    inboxes: [BTreeMap<(Duration, u64, u64), Packet>; NODES],
    blocks: Vec<Filter>,
    sent: u64,
    pub longest_delay: u64,
    /// What every packet takes on top, and what those to and from the home do.
    pub least_delay: u64,
    pub home_delay: u64,
    /// The share of packets that are lost, and likewise repeated and delayed by seconds.
    pub trouble_percent: u64,
    /// What each piece of a snapshot takes on top.
    pub snapshot_delay: Duration,
    /// A hash of every packet so far and when it was sent.
    pub trace: u64,
    /// How fast each node's packets leave, one after another.
    pub uplink_bytes_per_ms: Option<u64>,
    uplinks_free_at: [Duration; NODES],
}

impl Net {
    pub(super) fn new(seed: u64) -> Self {
        let (outbox, inboxes, blocks, uplinks_free_at) = Default::default();
        Self {
            seed,
            outbox,
            inboxes,
            blocks,
            sent: 0,
            longest_delay: 20,
            least_delay: 0,
            home_delay: 0,
            trouble_percent: 0,
            snapshot_delay: Duration::ZERO,
            trace: 0,
            uplink_bytes_per_ms: None,
            uplinks_free_at,
        }
    }

    pub(super) fn outbox(&self) -> Outbox {
        self.outbox.clone()
    }

    pub(super) fn sent(&self) -> u64 {
        self.sent
    }

    /// Loses the packets that `filter` picks.
    pub(super) fn block(&mut self, filter: impl Fn(usize, usize, Option<&Request>) -> bool + 'static) {
        self.blocks.push(Box::new(filter));
    }

    pub(super) fn isolate(&mut self, node: usize) {
        self.block(move |from, to, _| from == node || to == node);
    }

    pub(super) fn separate(&mut self, a: usize, b: usize) {
        self.block(move |from, to, _| (from, to) == (a, b) || (from, to) == (b, a));
    }

    /// Lets the node hear the others' reports and nothing else.
    pub(super) fn allow_only_reports_to(&mut self, node: usize) {
        self.block(move |_, to, request| {
            to == node && request.is_some_and(|it| !matches!(it, Request::Report))
        });
    }

    pub(super) fn heal(&mut self) {
        self.blocks.clear();
        self.trouble_percent = 0;
    }

    /// A packet's fate comes from its own contents, so it does not depend on the order in which
    /// one step's tasks happened to run.
    pub(super) fn post(&mut self, now: Duration, checker: &mut Checker) {
        for packet in std::mem::take(&mut *self.outbox.lock()) {
            let Packet { from, to, is_reply, ref bytes, .. } = packet;
            let identity =
                [xxh3_64(bytes), from as u64, to as u64, now.as_millis() as u64].map(u64::to_be_bytes);
            let hash = xxh3_64_with_seed(identity.as_flattened(), self.seed);
            self.trace = self.trace.wrapping_add(hash);
            self.sent += 1;
            let request = (!is_reply).then(|| codec::decode::<Envelope>(bytes).unwrap().request);
            if is_reply
                && let Ok(Response::Vote(response)) = codec::decode::<Reply>(bytes).unwrap()
                && response.vote_granted
            {
                checker.voted(from, response.vote.leader_id.term, to);
            }
            let mut rng = fastrand::Rng::with_seed(hash);
            let mut is_unlucky = || rng.u64(0..100) < self.trouble_percent;
            let (lost, repeated, late) = (is_unlucky(), is_unlucky(), is_unlucky());
            if lost || self.blocks.iter().any(|blocks| blocks(from, to, request.as_ref())) {
                continue;
            }
            if repeated && !is_reply {
                let copy = Packet { from, to, is_reply, bytes: bytes.clone(), caller: oneshot::channel().0 };
                self.inboxes[to].insert((now + ms(rng.u64(0..8000)), !hash, self.sent), copy);
            }
            let delay = ms(rng.u64(0..=if late { 4000 } else { self.longest_delay }));
            let delay =
                delay + ms(self.least_delay + if [from, to].contains(&HOME) { self.home_delay } else { 0 });
            let delay = if matches!(request, Some(Request::Snapshot(_))) {
                delay + self.snapshot_delay
            } else {
                delay
            };
            let left = self.uplink_bytes_per_ms.map_or(now, |rate| {
                let free_at = &mut self.uplinks_free_at[from];
                *free_at = now.max(*free_at) + Duration::from_micros(bytes.len() as u64 * 1000 / rate);
                *free_at
            });
            self.inboxes[to].insert((left + delay, hash, self.sent), packet);
        }
    }

    fn take_due(&mut self, node: usize, now: Duration) -> impl Iterator<Item = Packet> {
        self.inboxes[node].extract_if(..=(now, u64::MAX, u64::MAX), |_, _| true).map(|(_, packet)| packet)
    }

    pub(super) fn deliver(&mut self, node: usize, now: Duration, process: &Process) {
        let outbox = self.outbox();
        for Packet { from, to, is_reply, bytes, caller } in self.take_due(node, now) {
            if is_reply {
                let _ = caller.send(Ok(bytes));
                continue;
            }
            let (node, outbox) = (process.node.clone(), outbox.clone());
            process.runtime.spawn(async move {
                let bytes = node.handle(id(from), bytes).await;
                outbox.lock().push(Packet { from: to, to: from, is_reply: true, bytes, caller });
            });
        }
    }

    /// A node that is down refuses a call or says nothing, by turns of a second.
    pub(super) fn refuse(&mut self, node: usize, now: Duration) {
        for packet in self.take_due(node, now) {
            if now.as_secs().is_multiple_of(2) {
                let _ = packet.caller.send(Err("connection refused".into()));
            }
        }
    }
}
