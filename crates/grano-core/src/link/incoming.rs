//! Reading a batch.

use std::sync::Arc;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::answers::Arrival;
use super::descriptors::Certificates;
use super::session::Row;
use super::{Effect, Link, Locked, Urgency};
use crate::certificate::Tree;
use crate::rules::{Rule, mark};
use crate::wire::{self, Asked, Batch, Body, Field, Frame, Id, MAX_BATCH, Malformed, Mark, Pair, Target};
use crate::{Payload, Result, Time, prefetch};

/// Receiving this much is acknowledged at once, so that the sender can free it and send more.
const ACKNOWLEDGE_BYTES: usize = 512 << 10;

/// A link with fewer exports than this finds them in the cache.
const CACHED_EXPORTS: usize = 1024;

impl Link {
    /// Takes a batch from any of this link's connections. Repeats, and batches after a gap, are ignored.
    ///
    /// An error has ended the link.
    pub fn receive(self: &Arc<Self>, bytes: &[u8]) -> Result<()> {
        let _in_order = self.receiving.lock();
        self.read(bytes).map_err(|malformed| {
            mark("a malformed batch ended a link");
            self.abandon(&malformed.to_string());
            malformed.into()
        })
    }

    fn read(self: &Arc<Self>, bytes: &[u8]) -> Result<(), Malformed> {
        if bytes.len() > MAX_BATCH || !self.is_bound() {
            return Err(Malformed("a batch that is too large, or before the hellos"));
        }
        match Batch::take(&mut &*bytes)? {
            Batch::Goodbye { reason } => {
                // As a job, so that the messages which came just before it get their turn first.
                let (link, reason) = (self.clone(), format!("the other node closed the link: {reason}"));
                self.core.scheduler.chore(move || link.with(|link| link.on_goodbye(&reason)));
                Ok(())
            }
            Batch::Frames { previous, acknowledged, stamp, echo, certificates, signature, frames } => self
                .with(|link| {
                    let now = self.core.now();
                    link.check_lease(now);
                    let expected = link.state.stream.received.number;
                    let replay = previous.number < expected && !Rule::DropDuplicateBatches.holds();
                    if self.is_closed() || previous.number != expected && !replay {
                        mark("a batch was ignored");
                        return Ok(());
                    }
                    let mut certificates =
                        Certificates { tree: Tree::new(certificates), signature, taken: 0 };
                    if replay {
                        return link.on_frames(frames, &mut certificates, now);
                    }
                    link.state.stream.check_history(previous, acknowledged)?;
                    if echo > link.state.lease.last_stamp && Rule::ChainedBatches.holds() {
                        return Err(Malformed("an echo of a stamp that was never sent"));
                    }
                    self.renew(echo, expected == 0);
                    link.hear(stamp, now);
                    if acknowledged.number > link.state.stream.acknowledged.number {
                        link.note_progress(now);
                    }
                    link.on_frames(frames, &mut certificates, now)?;
                    link.accept(
                        Mark { number: expected + 1, hash: xxh3_64(bytes) },
                        bytes.len(),
                        acknowledged.number,
                    );
                    Ok(())
                }),
        }
    }
}

impl Locked<'_> {
    pub(super) fn hear(&mut self, stamp: Time, now: Time) {
        self.state.lease.hear(stamp, now);
        self.link.giving.lock().host_clock = self.state.lease.latest;
    }

    /// After the frames, because they may still name answers that this acknowledgement retires.
    fn accept(&mut self, batch: Mark, size: usize, acknowledged: u64) {
        self.link.core.totals.bytes_received.add(size);
        let stream = &mut self.state.stream;
        stream.received = batch;
        stream.bytes_to_acknowledge += size;
        stream.acknowledge(acknowledged);
        let owes_acknowledgement = stream.bytes_to_acknowledge >= ACKNOWLEDGE_BYTES;
        self.state.answers.retire(acknowledged);
        if owes_acknowledgement || self.has_chunk() {
            self.link.want_flush(Urgency::Plenty);
        } else if self.state.lease.echo_overdue(self.link.heartbeat()) {
            self.link.want_flush(Urgency::Normal);
        }
    }

    fn on_frames(
        &mut self,
        frames: &[u8],
        certificates: &mut Certificates<'_>,
        now: Time,
    ) -> Result<(), Malformed> {
        self.look_ahead(frames);
        let result = wire::run(frames).try_for_each(|frame| self.on_frame(frame?, certificates, now));
        self.post_arrivals();
        self.fail_broken_sessions();
        result
    }

    /// Loads what the frames will need a level at a time, so that the cache misses of each level overlap.
    fn look_ahead(&mut self, frames: &[u8]) {
        let exports = &mut self.state.exports;
        if exports.len() < CACHED_EXPORTS {
            return;
        }
        let mut ids = SmallVec::<[Id; 64]>::new();
        for frame in wire::run(frames).flatten() {
            match frame {
                Frame::Call { target: Target::Export { id }, .. } => ids.push(id),
                Frame::Release { exports } => ids.extend(wire::run::<Id>(exports).flatten()),
                _ => {}
            }
        }
        ids.iter().for_each(|id| exports.prefetch(*id));
        for &id in &ids {
            if let Some((export, _)) = exports.get(id) {
                export.prefetch();
            }
        }
        for &id in &ids {
            if let Some((export, _)) = exports.get(id) {
                prefetch::value(&export.session.local.inbox);
            }
        }
    }

    #[inline]
    fn on_frame(
        &mut self,
        frame: Frame<'_>,
        certificates: &mut Certificates<'_>,
        now: Time,
    ) -> Result<(), Malformed> {
        match frame {
            Frame::Call { session, target, asked, references, body } => {
                let pair = self.state.names.translate(session)?;
                self.arrive(pair, target, asked, (references, body), certificates, now)?;
            }
            Frame::Return { question, adopted, references, body } => {
                let session = self.asker(question);
                let caps = self.references(references, session.as_ref(), certificates)?;
                let bytes = self.state.flow.bytes_of(body)?;
                if session.is_some() {
                    self.on_result(question, adopted, Ok(Payload { bytes, caps }));
                }
            }
            Frame::Fail { question, error } => {
                if self.asker(question).is_some() {
                    self.on_result(question, false, Err(error));
                }
            }
            Frame::Resolve { promise, references } => {
                let session = self.state.promises.get(&promise).map(|(session, _)| session.clone());
                let session = session.filter(|session| session.is_live());
                let cap = self.references(references, session.as_ref(), certificates)?.pop();
                let cap = cap.ok_or(Malformed("a resolution with no reference"))?;
                if let Some((_, resolver)) = session.and_then(|_| self.state.promises.remove(&promise)) {
                    self.effects.push(Effect::Resolve(resolver, cap));
                }
            }
            Frame::Release { exports } => {
                wire::run(exports).try_for_each(|id| id.map(|id| self.on_release(id)))?
            }
            Frame::Credit { session, amount } => self.on_credit(self.state.names.translate(session)?, amount),
            Frame::Behind { session } => self.on_behind(self.state.names.translate(session)?, now),
            Frame::Chunk { lane, first, bytes } => self.state.flow.on_chunk(lane, first, bytes)?,
            Frame::Name { key } => self.on_name(key)?,
            Frame::Vouch { name, signature } => self.on_vouch(name, &signature)?,
            Frame::Break { session, reason } => self.on_break(self.state.names.translate(session)?, reason),
            Frame::Broken { session } => self.on_broken(self.state.names.translate(session)?)?,
            Frame::Watch { export } => self.on_watch(export),
            Frame::Gone { export, error } => {
                if let Some(fate) = self.state.watching.get(&export) {
                    fate.learn(error);
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn arrive(
        &mut self,
        pair: Pair,
        target: Target,
        asked: Option<Asked>,
        (references, body): (&[u8], Body<'_>),
        certificates: &mut Certificates<'_>,
        now: Time,
    ) -> Result<(), Malformed> {
        let row = self.row_of_call(pair, target)?;
        let session = if let Row::Live(session) = &row { Some(session) } else { None };
        let caps = self.references(references, session, certificates)?;
        let payload = Payload { bytes: self.state.flow.bytes_of(body)?, caps };
        let cost = if target == Target::Redeem { 0 } else { payload.cost() };
        match row {
            Row::Live(session) if cost == 0 || session.credit.charge(cost) => {
                self.on_call(target, Arrival { session, payload, asked, cost, at: now })?;
            }
            Row::Live(session) => self.break_session(&session, "a call was sent without credit"),
            Row::Stale => {}
            Row::Unavailable(error) => {
                mark("a call found no peer");
                self.write(Frame::Credit { session: pair, amount: cost as u32 }, Urgency::Normal);
                self.turn_away(target, asked, error);
            }
        }
        Ok(())
    }

    /// A lingering export stays: a release that crossed its session's break must not void certificates.
    fn on_release(&mut self, id: Id) {
        if self.state.exports.get(id).is_some_and(|(export, _)| export.session.is_live())
            && self.state.exports.remove(id).is_some_and(|export| !export.gates().is_empty())
        {
            self.state.watched.exports.remove(&id);
        }
    }
}
