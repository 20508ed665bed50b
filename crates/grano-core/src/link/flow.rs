//! Credit for each session, and the cutting up of large messages, so that no tenant holds up another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use std::time::Duration;

use super::outgoing::Outgoing;
use super::{Import, Locked, Session, Urgency};
use crate::config::JAM_DEPTH;
use crate::rules::{Rule, mark};
use crate::wire::{Asked, Body, Frame, LANES, MAX_MESSAGE, Malformed, Pair, Target};
use crate::{Error, Payload, Result, Time};

/// A session may start a call while less than this much of its calls is uncredited.
pub(crate) const WINDOW: usize = 1 << 20;
/// Credit goes back in lumps of this size, so a quiet session sends none.
const LUMP: usize = WINDOW / 8;
/// A larger message travels in chunks, between which other sessions pass.
const INLINE_BYTES: usize = 32 << 10;
const CHUNK_BYTES: usize = 60 << 10;
/// No chunk is sent while this much is unacknowledged.
const CHUNKS_IN_FLIGHT: usize = 8 << 20;

/// How long a host's word that it is behind stands.
const BEHIND: Duration = Duration::from_millis(200);

/// A session's balances. All but `owed` change only under the link's lock.
#[derive(Default)]
pub(super) struct Credit {
    /// Our calls that the other side has not credited.
    outstanding: AtomicU32,
    /// Their calls that we have not credited.
    uncredited: AtomicU32,
    /// The part of that which has left our queues.
    owed: AtomicU32,
    waiting: AtomicBool,
}

fn read(balance: &AtomicU32) -> usize {
    balance.load(Relaxed) as usize
}

impl Credit {
    #[inline]
    pub fn spend(&self, cost: usize) {
        self.outstanding.store((read(&self.outstanding) + cost) as u32, Relaxed);
    }

    /// Whether the other side had the credit for a call of this cost.
    #[inline]
    pub fn charge(&self, cost: usize) -> bool {
        let before = read(&self.uncredited);
        self.uncredited.store((before + cost) as u32, Relaxed);
        before < WINDOW
    }

    #[inline]
    pub fn allows(&self, payload: &Payload) -> bool {
        let in_turn = !self.has_waiters() || !Rule::WaitInOrder.holds();
        in_turn && read(&self.outstanding) < WINDOW && !is_large(payload)
    }

    /// Piped messages may wait at the host for a long time, so they leave room for the call that frees them.
    pub fn allows_piping(&self, payload: &Payload) -> bool {
        self.allows(payload) && read(&self.outstanding) + payload.cost() <= WINDOW / 2
    }

    pub fn has_waiters(&self) -> bool {
        self.waiting.load(Relaxed)
    }

    pub fn is_settled(&self) -> bool {
        read(&self.outstanding) == 0
    }
}

pub(super) fn not_keeping_up() -> Error {
    Error::overloaded("the host is not keeping up; `ready` waits until it does")
}

pub(super) fn is_large(payload: &Payload) -> bool {
    payload.bytes.len() > INLINE_BYTES
}

/// A call that owns its target and arguments, and is encoded only when it goes.
pub(super) struct Waiter {
    import: Arc<Import>,
    payload: Payload,
    asked: Option<Asked>,
    since: Time,
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.import.session.local.usage.waiting_bytes.sub(self.payload.cost());
    }
}

#[derive(Default)]
struct Queue {
    waiters: VecDeque<Waiter>,
    bytes: usize,
    /// The call before these is going out in chunks.
    behind_chunks: bool,
}

enum Large {
    Call(Waiter),
    Return(Arc<Session>, Asked, Payload),
}

impl Large {
    fn parts(&self) -> (&Arc<Session>, &Payload) {
        match self {
            Large::Call(call) => (&call.import.session, &call.payload),
            Large::Return(session, _, payload) => (session, payload),
        }
    }
}

#[derive(Default)]
pub(super) struct Flow {
    queues: BTreeMap<Pair, Queue>,
    /// Sessions whose host has said that it is behind, and until when.
    behind: BTreeMap<Pair, Time>,
    /// Sessions that we have told so since the last tick.
    warned: BTreeSet<Pair>,
    /// The first tick that found output waiting, since the other side last acknowledged any.
    awaited_since: Option<Time>,
    /// When the link last came back from an outage.
    resumed: Time,
    large: VecDeque<Large>,
    /// Each lane's message, and how much of it has gone.
    sending: [Option<(Large, usize)>; LANES],
    last_lane: usize,
    receiving: [Vec<u8>; LANES],
}

impl Flow {
    pub fn forget(&mut self, session: &Session) {
        self.queues.remove(&session.pair);
    }

    #[inline]
    pub fn is_behind(&self, session: &Session) -> bool {
        !self.behind.is_empty() && self.behind.contains_key(&session.pair)
    }

    pub fn has_warnings(&self) -> bool {
        !self.behind.is_empty()
    }

    pub fn on_chunk(&mut self, lane: u8, first: bool, bytes: &[u8]) -> Result<(), Malformed> {
        let buffer = self.receiving.get_mut(usize::from(lane)).ok_or(Malformed("no such lane"))?;
        if first {
            buffer.clear();
        }
        if buffer.len() + bytes.len() > MAX_MESSAGE {
            return Err(Malformed("a message beyond the size limit"));
        }
        buffer.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    pub fn bytes_of(&mut self, body: Body<'_>) -> Result<Vec<u8>, Malformed> {
        match body {
            Body::Inline { bytes } => Ok(bytes.to_vec()),
            Body::Chunked { lane } => {
                self.receiving.get_mut(usize::from(lane)).map(std::mem::take).ok_or(Malformed("no such lane"))
            }
        }
    }
}

impl Session {
    /// A call of this cost has left our queues. Not to be called under the link's lock.
    #[inline]
    pub fn consumed(&self, cost: usize) {
        if self.owe(cost) {
            self.link.with(|link| link.pay(self));
        }
    }

    #[inline]
    fn owe(&self, cost: usize) -> bool {
        self.credit.owed.fetch_add(cost as u32, Relaxed) as usize + cost >= LUMP
    }

    /// Tells the sender to hold off. Credit alone admits thousands of small one-way messages, which a host
    /// cannot shed, as nobody would hear of it.
    pub fn warn_behind(&self) {
        self.link.with(|link| {
            if self.is_live() && link.state.flow.warned.insert(self.pair) {
                mark("a host said that it was behind");
                link.write(Frame::Behind { session: self.pair }, Urgency::Normal);
            }
        });
    }

    pub async fn ready(&self) {
        let flows = || !self.credit.has_waiters() && !self.link.state.lock().flow.is_behind(self);
        let has_room = || self.is_live() && flows() || self.failure().is_some();
        while !has_room() {
            let room = self.link.room.listen();
            if !has_room() {
                room.await;
            }
        }
    }
}

impl Locked<'_> {
    pub(super) fn consumed(&mut self, session: &Session, cost: usize) {
        if session.owe(cost) {
            self.pay(session);
        }
    }

    pub(super) fn pay(&mut self, session: &Session) {
        let amount = session.credit.owed.swap(0, Relaxed);
        if amount > 0 && session.is_live() {
            session.credit.uncredited.fetch_sub(amount, Relaxed);
            self.write(Frame::Credit { session: session.pair, amount }, Urgency::Normal);
        }
    }

    pub(super) fn on_credit(&mut self, pair: Pair, amount: u32) {
        let sessions = &self.state.sessions;
        if let Some(session) = sessions.rows.get(&pair).filter(|_| !sessions.is_stale(pair)).cloned() {
            let outstanding = &session.credit.outstanding;
            outstanding.store(outstanding.load(Relaxed).saturating_sub(amount), Relaxed);
            self.send_waiting(&session);
        }
    }

    pub(super) fn on_behind(&mut self, pair: Pair, now: Time) {
        if self.state.sessions.rows.contains_key(&pair) {
            self.state.flow.behind.insert(pair, now + BEHIND);
        }
    }

    pub(super) fn expire_warnings(&mut self, now: Time) {
        self.state.flow.warned.clear();
        if self.state.flow.behind.extract_if(.., |_, until| *until <= now).count() > 0 {
            self.link.room.notify(usize::MAX);
        }
    }

    /// A node that is merely slow still acknowledges, within half a heartbeat and a tick.
    fn is_in_outage(&self, now: Time) -> bool {
        self.state.flow.awaited_since.is_some_and(|since| now - since > self.link.heartbeat() * 3 / 5)
    }

    pub(super) fn note_backlog(&mut self, now: Time) {
        if self.state.stream.backlog() > 0 {
            self.state.flow.awaited_since.get_or_insert(now);
        }
    }

    /// The other side has acknowledged more.
    pub(super) fn note_progress(&mut self, now: Time) {
        if self.is_in_outage(now) {
            self.state.flow.resumed = now;
        }
        self.state.flow.awaited_since = None;
    }

    /// How long the host has kept a call waiting. An outage is no sign that it is behind, and should cost only time.
    fn host_delay(&self, since: Time, now: Time) -> Duration {
        if self.is_in_outage(now) { Duration::ZERO } else { now - since.max(self.state.flow.resumed) }
    }

    pub(super) fn check_room(&self, session: &Session, now: Time) -> Result<()> {
        let quotas = &self.link.core.config.quotas;
        session.local.usage.waiting_bytes.check(quotas.waiting_bytes, "bytes waiting for credit")?;
        match self.state.flow.queues.get(&session.pair) {
            Some(queue)
                if queue.bytes >= quotas.waiting_bytes_per_session
                    || queue
                        .waiters
                        .get(JAM_DEPTH)
                        .is_some_and(|old| self.host_delay(old.since, now) > quotas.queue_delay) =>
            {
                Err(not_keeping_up())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn wait(
        &mut self,
        import: &Arc<Import>,
        mut payload: Payload,
        asked: Option<Asked>,
        since: Time,
    ) {
        payload.caps.iter_mut().for_each(|cap| *cap = cap.shortest().clone());
        mark("a call waited for credit");
        let session = &import.session;
        session.local.usage.waiting_bytes.add(payload.cost());
        session.credit.waiting.store(true, Relaxed);
        let queue = self.state.flow.queues.entry(session.pair).or_default();
        queue.bytes += payload.cost();
        queue.waiters.push_back(Waiter { import: import.clone(), payload, asked, since });
        self.send_waiting(session);
    }

    fn send_waiting(&mut self, session: &Session) {
        while let Some(queue) =
            self.state.flow.queues.get_mut(&session.pair).filter(|queue| !queue.behind_chunks)
        {
            if !queue.waiters.is_empty() && read(&session.credit.outstanding) >= WINDOW {
                return;
            }
            let Some(waiter) = queue.waiters.pop_front() else {
                self.state.flow.queues.remove(&session.pair);
                session.credit.waiting.store(false, Relaxed);
                self.link.room.notify(usize::MAX);
                return;
            };
            queue.bytes -= waiter.payload.cost();
            if is_large(&waiter.payload) {
                queue.behind_chunks = true;
                self.send_large(Large::Call(waiter));
            } else {
                self.write_waiter(&waiter, Body::Inline { bytes: &waiter.payload.bytes });
            }
        }
    }

    fn write_waiter(&mut self, waiter: &Waiter, body: Body<'_>) {
        let Waiter { import, payload, asked, .. } = waiter;
        let call = Outgoing { session: &import.session, payload, body };
        self.write_call(call, Target::Export { id: import.export }, *asked);
    }

    pub(super) fn return_in_chunks(&mut self, session: &Arc<Session>, asked: Asked, payload: Payload) {
        self.send_large(Large::Return(session.clone(), asked, payload));
    }

    fn send_large(&mut self, message: Large) {
        self.state.flow.large.push_back(message);
        self.link.want_flush(Urgency::Plenty);
    }

    pub(super) fn has_chunk(&self) -> bool {
        let Flow { large, sending, .. } = &self.state.flow;
        (!large.is_empty() || sending.iter().any(Option::is_some))
            && self.state.stream.in_flight < CHUNKS_IN_FLIGHT
    }

    /// Writes one chunk from the next lane in turn, and the frame that uses it if it was the last.
    pub(super) fn send_chunk(&mut self) {
        while self.has_chunk() {
            let flow = &mut self.state.flow;
            flow.last_lane = (flow.last_lane + 1) % LANES;
            let lane = flow.last_lane;
            let next = flow.sending[lane].take().or_else(|| Some((flow.large.pop_front()?, 0)));
            let Some((message, sent)) = next.filter(|(message, _)| message.parts().0.is_live()) else {
                continue;
            };
            let (session, payload) = message.parts();
            let end = payload.bytes.len().min(sent + CHUNK_BYTES);
            let chunk = Frame::Chunk { lane: lane as u8, first: sent == 0, bytes: &payload.bytes[sent..end] };
            self.write(chunk, Urgency::Normal);
            if end < payload.bytes.len() {
                self.state.flow.sending[lane] = Some((message, end));
                return;
            }
            let body = Body::Chunked { lane: lane as u8 };
            match &message {
                Large::Return(_, asked, _) => self.write_return(Outgoing { session, payload, body }, *asked),
                Large::Call(waiter) => {
                    self.write_waiter(waiter, body);
                    self.state.flow.queues.entry(session.pair).or_default().behind_chunks = false;
                    self.send_waiting(session);
                }
            }
            return;
        }
    }
}
