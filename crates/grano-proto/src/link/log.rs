//! A link's output: frames gather in batches, and each batch is kept until it is acknowledged.

use std::collections::VecDeque;
use std::time::Duration;

use grano_wire::{
    Acknowledgement, After, Batch, Bytes, ExportId, Frame, Malformed, Packet, Record, Run, Target, Time,
    decode, each, encode,
};

use crate::effort::Sorted;
use crate::rules::Rule;

/// A batch takes no further frame once it is this long.
const BATCH_BYTES: usize = 60 << 10;
/// Or once it has this many frames and references. One more message keeps it within [`grano_wire::MAX_WEIGHT`].
const BATCH_WEIGHT: usize = 4096;
/// A prompt acknowledgement is asked for each time this much has been sealed.
const PROMPT_BYTES: usize = 256 << 10;
/// The most output that is kept before messages wait, sealed or not.
const MOST_BYTES: usize = 16 << 20;
/// What may wait to be sealed, besides what the path has lately taken in this many ticks.
const SPARE_BYTES: usize = 512 << 10;
const RECENT_TICKS: usize = 8;
/// A path that takes nothing for this long is out, and not slow.
const STALL_TICKS: usize = 15;

/// How soon a link's output should leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// It is only a heartbeat, or what can wait for one.
    Upkeep,
    /// It may wait a moment for company.
    Normal,
    /// There is enough to fill a packet.
    Plenty,
    /// It holds a step of a hand-off, or the link has ended.
    Urgent,
}

/// What a batch is for. One that serves several has the last of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// A heartbeat, with any releases and credit. Nobody waits for it.
    #[default]
    Upkeep,
    OneWay,
    /// Any other step of the protocol, such as a cancellation.
    Notice,
    Reply,
    Call,
    /// A hand-off waits for it, so it is worth repeating.
    HandOff,
}

/// How far one connection has got through a link's batches. The default starts at the first that is
/// unacknowledged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    /// The last batch that it has sent.
    pub sent: u64,
    pub(crate) said_goodbye: bool,
}

/// A packet to send. Sending the same bytes again, on any connection, does no harm.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The batch's number, or zero for a goodbye.
    pub number: u64,
    pub bytes: bytes::Bytes,
    pub purpose: Purpose,
    /// The period of the link's heartbeats. The other side echoes a batch within half of it.
    pub heartbeat: Duration,
}

/// A batch that has its number and frames, but no header yet.
#[derive(Default)]
pub struct Draft {
    pub frames: Vec<u8>,
    pub ordered: Vec<u8>,
    pub certificates: Vec<u8>,
    pub certificate_count: u32,
    pub weight: usize,
    pub purpose: Purpose,
    /// The imports that it has put in [`Log::uses`].
    uses: Vec<ExportId>,
}

impl Draft {
    fn buffers(&mut self) -> [&mut Vec<u8>; 3] {
        [&mut self.frames, &mut self.ordered, &mut self.certificates]
    }

    pub fn len(&self) -> usize {
        self.frames.len() + self.ordered.len() + self.certificates.len()
    }
}

#[derive(Default)]
pub struct Log {
    open: Draft,
    /// Full batches before the open one.
    full: VecDeque<Draft>,
    /// Each with the XOR of the hashes of every batch up to it.
    unacknowledged: VecDeque<(Transmit, u64)>,
    pub acknowledged: u64,
    acknowledged_digest: u64,
    pub sealed: u64,
    /// The last sealed batch that has a frame.
    pub last_frame: u64,
    /// The bytes in `full` and `unacknowledged`.
    pub backlog: usize,
    /// The part of those that is in `full`.
    unsealed: usize,
    /// About what has been sealed in the last [`RECENT_TICKS`].
    recent: usize,
    /// Ticks since a batch was sealed, and since that last took as long as a stall.
    idle_ticks: usize,
    pub flowing_ticks: u32,
    unprompted: usize,
    /// The last batch that names each import, where that was written behind a full one.
    uses: Sorted<ExportId, u64>,
}

impl Log {
    /// The number of the batch that takes the next frame.
    #[inline]
    pub fn open_number(&self) -> u64 {
        self.sealed + self.full.len() as u64 + 1
    }

    pub fn open_len(&self) -> usize {
        self.open.len()
    }

    pub fn has_full(&self) -> bool {
        !self.full.is_empty()
    }

    pub fn has_unsealed(&self) -> bool {
        !self.full.is_empty() || self.open.len() > 0
    }

    /// Whether it holds `loads` times what the path should be asked to take. All that is written waits behind
    /// that, so it is measured in the path's time.
    #[inline]
    pub fn holds(&self, loads: usize) -> bool {
        self.unsealed >= loads * (SPARE_BYTES + self.recent) || self.backlog >= MOST_BYTES
    }

    pub fn tick(&mut self) {
        self.recent -= self.recent.div_ceil(RECENT_TICKS);
        if self.recent < BATCH_BYTES {
            // A thousand quiet links must not each keep the room for a full batch.
            self.open.buffers().into_iter().for_each(|buffer| buffer.shrink_to(8 << 10));
        }
        self.idle_ticks += 1;
        self.flowing_ticks =
            if self.idle_ticks < STALL_TICKS { self.flowing_ticks.saturating_add(1) } else { 0 };
    }

    /// Notes that the frame which is written next names an import.
    #[inline]
    pub fn note_use(&mut self, export: ExportId) {
        if self.has_full() {
            let number = self.open_number();
            if self.uses.insert(export, number) != Some(number) {
                self.open.uses.push(export);
            }
        }
    }

    /// A Release goes in the next batch to be sealed, unless a later one names its import.
    pub fn write_release(&mut self, export: ExportId, count: u32) {
        let frame = Frame::Release { export, count };
        let is_used_later = Rule::ReleaseFollowsUse.holds()
            && self.uses.get(&export).is_some_and(|&batch| batch > self.sealed + 1);
        if !self.has_full() || is_used_later {
            self.write(&frame, true);
        } else {
            self.write_first(&frame);
        }
    }

    pub fn has_unsealed_hand_off(&self) -> bool {
        self.full.iter().chain([&self.open]).any(|draft| draft.purpose == Purpose::HandOff)
    }

    /// All that is unsealed, if that is one batch with nothing but unordered frames.
    pub fn plain_frames(&self) -> Option<&[u8]> {
        let Draft { frames, .. } = &self.open;
        (self.full.is_empty() && !frames.is_empty() && frames.len() == self.open.len()).then_some(frames)
    }

    /// Writes a frame that the next one depends on, so that both are in one batch.
    #[inline]
    pub fn prepare(&mut self, frame: &Frame<'_>) {
        frame.put(&mut self.open.frames);
        self.weigh(1);
    }

    /// Counts the references of the frame that is written next.
    #[inline]
    pub fn weigh(&mut self, count: usize) {
        self.open.weight += count;
    }

    /// Writes a frame into the next batch to be sealed, and returns that batch's number.
    pub fn write_first(&mut self, frame: &Frame<'_>) -> u64 {
        let Some(first) = self.full.front_mut() else {
            self.prepare(frame);
            return self.sealed + 1;
        };
        let before = first.len();
        frame.put(if frame.is_ordered() { &mut first.ordered } else { &mut first.frames });
        self.backlog += first.len() - before;
        self.unsealed += first.len() - before;
        self.sealed + 1
    }

    /// Returns its index in the open batch.
    pub fn add_certificate(&mut self, certificate: &[u8]) -> u32 {
        Bytes::from(certificate).put(&mut self.open.certificates);
        self.open.certificate_count += 1;
        self.open.certificate_count - 1
    }

    /// Returns where the frame is.
    #[inline(always)]
    pub fn write(&mut self, frame: &Frame<'_>, is_ordered: bool) -> After {
        if let Frame::Call { target: Target::Export(export), .. } | Frame::Watch { export } = *frame {
            self.note_use(export);
        }
        match frame {
            Frame::Call { asked: Some(_), .. } => self.serve(Purpose::Call),
            Frame::Return { .. } | Frame::Fail { .. } => self.serve(Purpose::Reply),
            Frame::Call { .. } | Frame::Chunk { .. } => self.serve(Purpose::OneWay),
            _ => {}
        }
        let number = self.open_number();
        frame.put(if is_ordered { &mut self.open.ordered } else { &mut self.open.frames });
        self.weigh(1);
        if self.open.len() >= BATCH_BYTES || self.open.weight >= BATCH_WEIGHT {
            self.close_open();
        }
        if is_ordered { After::Through(number) } else { After::Batch(number) }
    }

    /// The next batch is likely to be like this one, so it starts with that much room.
    #[cold]
    fn close_open(&mut self) {
        let mut full = std::mem::take(&mut self.open);
        for (next, last) in self.open.buffers().into_iter().zip(full.buffers()) {
            next.reserve_exact(last.len().min(BATCH_BYTES) * 9 / 8);
        }
        self.backlog += full.len();
        self.unsealed += full.len();
        self.full.push_back(full);
    }

    /// Notes one thing that the open batch is for.
    #[inline]
    pub fn serve(&mut self, purpose: Purpose) {
        self.open.purpose = self.open.purpose.max(purpose);
    }

    /// Notes that something waits for the open batch, if it has no message to say so.
    pub fn serve_notice(&mut self) {
        self.serve(if self.open.purpose == Purpose::Upkeep { Purpose::Notice } else { Purpose::Upkeep });
    }

    /// Notes that a hand-off waits for a batch. Returns whether that has yet to leave, or may need repeating.
    pub fn mark_hand_off(&mut self, number: u64) -> bool {
        let Some(index) = number.checked_sub(self.sealed + 1) else {
            let sent =
                number.checked_sub(self.acknowledged + 1).map(|it| &mut self.unacknowledged[it as usize].0);
            return sent.is_some_and(|sent| {
                std::mem::replace(&mut sent.purpose, Purpose::HandOff) < Purpose::HandOff
            });
        };
        self.full.get_mut(index as usize).unwrap_or(&mut self.open).purpose = Purpose::HandOff;
        true
    }

    /// What a frame that is written now must say, to follow one that was written at `last`. If it must
    /// itself be ordered, it need say nothing.
    #[inline]
    pub fn follow(&self, last: After) -> (After, bool) {
        match last {
            _ if last.batch() <= self.acknowledged => (After::Nothing, false),
            _ if last.batch() < self.open_number() => (last, false),
            _ => (After::Nothing, matches!(last, After::Through(_))),
        }
    }

    /// Seals the next batch. `header` is given its number, and whether it is time to ask for an acknowledgement.
    pub fn seal(
        &mut self,
        heartbeat: Duration,
        header: impl FnOnce(u64, &Draft, bool) -> Vec<u8>,
    ) -> Transmit {
        let mut full = self.full.pop_front();
        for export in std::mem::take(&mut full.as_mut().unwrap_or(&mut self.open).uses) {
            if self.uses.get(&export) == Some(&(self.sealed + 1)) {
                self.uses.remove(&export);
            }
        }
        let was_counted = full.as_ref().map_or(0, Draft::len);
        (self.backlog, self.unsealed) = (self.backlog - was_counted, self.unsealed - was_counted);
        let draft = full.as_ref().unwrap_or(&self.open);
        self.sealed += 1;
        self.last_frame = if draft.len() > 0 { self.sealed } else { self.last_frame };
        self.unprompted += draft.len();
        (self.recent, self.idle_ticks) = (self.recent + draft.len(), 0);
        let prompt = self.unprompted >= PROMPT_BYTES;
        let bytes = header(self.sealed, draft, prompt);
        let digest = self.digest_through(self.sealed - 1) ^ hash(&bytes);
        let batch = Transmit { number: self.sealed, bytes: bytes.into(), purpose: draft.purpose, heartbeat };
        if prompt {
            self.unprompted = 0;
        }
        if full.is_none() {
            self.open.buffers().into_iter().for_each(Vec::clear);
            (self.open.certificate_count, self.open.weight, self.open.purpose) = (0, 0, Purpose::Upkeep);
        }
        self.backlog += batch.bytes.len();
        self.unacknowledged.push_back((batch.clone(), digest));
        batch
    }

    /// The first unacknowledged batch after `sent`.
    pub fn after(&self, sent: u64) -> Option<&Transmit> {
        let index = usize::try_from(sent.saturating_sub(self.acknowledged)).ok()?;
        self.unacknowledged.get(index).map(|(batch, _)| batch)
    }

    pub fn digest_through(&self, number: u64) -> u64 {
        match number - self.acknowledged {
            0 => self.acknowledged_digest,
            later => self.unacknowledged[later as usize - 1].1,
        }
    }

    /// Forgets the batches that the other side has taken in, after checking that they are the ones we sent.
    pub fn acknowledge(&mut self, ack: &Acknowledgement<'_>) -> Result<(), Malformed> {
        const DIVERGED: Malformed = Malformed("it has accepted batches that this process did not send");
        // An older acknowledgement covers less than one that has been checked.
        if ack.through < self.acknowledged {
            return Ok(());
        } else if ack.through > self.sealed {
            return Err(DIVERGED);
        }
        let (mut digest, mut highest) = (self.digest_through(ack.through), ack.through);
        for run in each(ack.beyond) {
            let Run { first, last } = run?;
            if first <= highest || last < first || last > self.sealed {
                return Err(DIVERGED);
            }
            digest ^= self.digest_through(first - 1) ^ self.digest_through(last);
            highest = last;
        }
        if digest != ack.digest && Rule::CheckDigest.holds() {
            return Err(DIVERGED);
        }
        for (batch, digest) in self.unacknowledged.drain(..(ack.through - self.acknowledged) as usize) {
            self.backlog -= batch.bytes.len();
            self.acknowledged_digest = digest;
        }
        self.acknowledged = ack.through;
        Ok(())
    }

    /// Seals the batches of a first flight again, with an echo, for a link that has none of them.
    pub fn add_echo(&mut self, echo: Time) {
        let mut history = 0;
        for (Transmit { bytes, .. }, digest) in &mut self.unacknowledged {
            let Ok(Packet::Batch(batch)) = decode(bytes) else { unreachable!("it was sealed as a batch") };
            let again = encode(&Packet::Batch(Batch { history, echo, ..batch }));
            self.backlog = self.backlog - bytes.len() + again.len();
            history ^= hash(&again);
            (*bytes, *digest) = (again.into(), history);
        }
    }

    /// Makes the unsealed batches the first of a new link. They keep their numbers, which other tables name.
    pub fn begin_again(&mut self) {
        self.unacknowledged.clear();
        (self.acknowledged, self.acknowledged_digest) = (self.sealed, 0);
        self.full.front_mut().unwrap_or(&mut self.open).frames.splice(..0, encode(&Frame::Start));
        self.unsealed = self.full.iter().map(Draft::len).sum();
        self.backlog = self.unsealed;
    }

    /// Frees the output of a link that has ended.
    pub fn discard(&mut self) {
        *self = Log { sealed: self.sealed, acknowledged: self.sealed, ..Log::default() };
    }
}

/// What a packet adds to a digest. It guards against accidents, since its sender could send anything.
pub fn hash(packet: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(packet)
}
