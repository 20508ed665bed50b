//! The link's output as numbered batches, each kept until it is acknowledged.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{Link, Locked, State, Urgency};
use crate::certificate::Tree;
use crate::rules::Rule;
use crate::wire::{Batch, Field, Frame, Malformed, Mark, encode};

/// A batch is cut once it holds this much, so that a long burst is acknowledged as it goes.
const BATCH_BYTES: usize = 48 << 10;
const PLENTY_BYTES: usize = 12 << 10;
const RELEASES_PER_BATCH: usize = 1024;

/// How far one connection has got through a link's output. The default is at the oldest unacknowledged batch.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    pub(super) sent: u64,
    pub(super) said_goodbye: bool,
}

#[derive(Default)]
struct Draft {
    frames: Vec<u8>,
    certificates: Vec<u8>,
    /// What we had received when the last frame was written. Acknowledging more would let the other side
    /// forget answers that frames in later batches still name.
    acknowledged: Mark,
}

#[derive(Default)]
pub(super) struct Stream {
    open: Draft,
    cut: VecDeque<Draft>,
    /// A buffer from a sealed batch, for the next.
    spare: Vec<u8>,
    unacknowledged: VecDeque<(Bytes, Mark)>,
    pub acknowledged: Mark,
    pub sealed: Mark,
    pub received: Mark,
    /// The number of the last batch that was sealed as urgent.
    last_urgent: u64,
    cut_bytes: usize,
    pub in_flight: usize,
    pub bytes_to_acknowledge: usize,
    pub release_ticks: u8,
}

impl Stream {
    #[inline]
    pub fn write(&mut self, frame: &Frame<'_>) {
        frame.put(&mut self.open.frames);
        if self.open.frames.len() + self.open.certificates.len() >= BATCH_BYTES {
            self.cut();
        }
    }

    #[inline]
    pub fn has_plenty(&self) -> bool {
        self.cut_bytes + self.open.frames.len() >= PLENTY_BYTES
    }

    /// Certificates must be added just before the frame that holds their gifts, so that both are in one batch.
    pub fn add_certificates(&mut self, encoded: &[u8]) {
        self.open.certificates.extend_from_slice(encoded);
    }

    fn cut(&mut self) {
        let next = Draft { frames: std::mem::take(&mut self.spare), ..Draft::default() };
        let draft = Draft { acknowledged: self.received, ..std::mem::replace(&mut self.open, next) };
        self.cut_bytes += draft.frames.len();
        self.bytes_to_acknowledge = 0;
        self.cut.push_back(draft);
    }

    /// The number of the batch that the next frame goes in.
    pub fn next_number(&self) -> u64 {
        self.sealed.number + self.cut.len() as u64 + 1
    }

    pub fn backlog(&self) -> usize {
        self.in_flight + self.cut_bytes + self.open.frames.len()
    }

    /// Checks that the other side received exactly what we sent. A copy of either node would fail here.
    pub fn check_history(&self, previous: Mark, acknowledged: Mark) -> Result<(), Malformed> {
        let ours = match acknowledged.number.checked_sub(self.acknowledged.number) {
            Some(0) => Some(self.acknowledged),
            Some(ahead) => self.unacknowledged.get(ahead as usize - 1).map(|(_, mark)| *mark),
            None => None,
        };
        match previous == self.received && ours == Some(acknowledged) || !Rule::ChainedBatches.holds() {
            true => Ok(()),
            false => Err(Malformed("the two ends disagree about the link's history")),
        }
    }

    pub fn acknowledge(&mut self, number: u64) {
        while let Some((bytes, mark)) = self.unacknowledged.pop_front_if(|(_, mark)| mark.number <= number) {
            self.in_flight -= bytes.len();
            self.acknowledged = mark;
        }
    }

    pub fn discard_unsealed(&mut self) {
        (self.open, self.cut, self.cut_bytes, self.spare) = Default::default();
    }

    pub fn discard_sealed(&mut self) {
        self.acknowledge(u64::MAX);
    }

    fn after(&self, cursor: &mut Cursor) -> Option<Bytes> {
        let position = cursor.sent.saturating_sub(self.acknowledged.number);
        let (bytes, mark) = self.unacknowledged.get(position as usize)?;
        cursor.sent = mark.number;
        Some(bytes.clone())
    }
}

impl Link {
    /// The next batch for the connection that `cursor` belongs to. Call until it returns `None`.
    pub fn transmit(self: &Arc<Self>, cursor: &mut Cursor) -> Option<Bytes> {
        self.with(|link| {
            if let Some(batch) = link.state.stream.after(cursor) {
                return Some(batch);
            }
            if let Some(reason) = link.state.phase.reason() {
                self.urgency.store(0, SeqCst);
                let first = !std::mem::replace(&mut cursor.said_goodbye, true);
                return first.then(|| encode(&Batch::Goodbye { reason }).into());
            }
            self.urgency().filter(|_| self.is_bound())?;
            link.seal();
            link.state.stream.after(cursor)
        })
    }

    /// Like [`Link::transmit`], but only for sealed batches, up to the last urgent one.
    pub fn retransmit(&self, cursor: &mut Cursor) -> Option<Bytes> {
        let stream = &self.state.lock().stream;
        (cursor.sent.max(stream.acknowledged.number) < stream.last_urgent).then(|| stream.after(cursor))?
    }
}

impl Locked<'_> {
    /// Seals everything that has been written.
    pub(super) fn seal_all(&mut self) {
        // Exports that are not released linger after the link has ended.
        self.write_releases();
        self.state.stream.cut();
        while !self.state.stream.cut.is_empty() {
            self.seal();
        }
    }

    fn seal(&mut self) {
        let core = &self.link.core;
        if self.state.stream.cut.is_empty() {
            self.send_chunk();
            self.write_releases();
        }
        let State { stream, lease, .. } = &mut *self.state;
        if stream.cut.is_empty() {
            stream.cut();
        }
        let Draft { mut frames, certificates, acknowledged } = stream.cut.pop_front().expect("just cut");
        let signature = Tree::new(&certificates).sign(&core.secret);
        let stamp = core.now();
        let (previous, echo) = (stream.sealed, lease.echo(stamp));
        let mut bytes = Vec::with_capacity(frames.len() + certificates.len() + 128);
        Batch::Frames {
            previous,
            acknowledged,
            stamp,
            echo,
            certificates: &certificates,
            signature,
            frames: &frames,
        }
        .put(&mut bytes);

        stream.sealed = Mark { number: previous.number + 1, hash: xxh3_64(&bytes) };
        if self.link.urgency() == Some(Urgency::Urgent) {
            stream.last_urgent = stream.sealed.number;
        }
        stream.cut_bytes -= frames.len();
        stream.in_flight += bytes.len();
        core.totals.batches_sent.add(1);
        core.totals.bytes_sent.add(bytes.len());
        core.totals.signatures_made.add(signature.is_some().into());
        stream.unacknowledged.push_back((bytes.into(), stream.sealed));
        if frames.capacity() <= 4 * BATCH_BYTES {
            frames.clear();
            stream.spare = frames;
        }
        if stream.cut.is_empty() && stream.open.frames.is_empty() {
            self.link.unsent.clear();
            let more = self.has_chunk() || self.link.releases.lock().len() >= RELEASES_PER_BATCH;
            self.link.urgency.store(if more { Urgency::Plenty as u8 } else { 0 }, SeqCst);
        }
    }

    fn write_releases(&mut self) {
        let mut releases = self.link.releases.lock();
        let rest = releases.len().saturating_sub(RELEASES_PER_BATCH);
        let mut exports = Vec::with_capacity(8 * (releases.len() - rest));
        for id in releases.drain(rest..) {
            id.put(&mut exports);
            self.state.watching.remove(&id);
        }
        if rest == 0 {
            releases.shrink_to(RELEASES_PER_BATCH);
            self.state.stream.release_ticks = 0;
        }
        drop(releases);
        if !exports.is_empty() {
            let (stream, totals) = (&mut self.state.stream, &self.link.core.totals);
            totals.releases_sent.add(exports.len() / 8);
            totals.release_batches.add((stream.open.frames.is_empty() && stream.cut.is_empty()).into());
            stream.write(&Frame::Release { exports: &exports });
        }
    }
}

impl Link {
    /// Queues a release, which rides in the next batch.
    pub(super) fn release(self: &Arc<Self>, export: crate::wire::Id) {
        let mut releases = self.releases.lock();
        releases.push(export);
        self.rest.end();
        if releases.len().is_multiple_of(RELEASES_PER_BATCH) {
            self.want_flush(Urgency::Normal);
        }
    }
}
