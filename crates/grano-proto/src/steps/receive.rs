//! Taking packets in, in any order and any number of times.

use std::ops::ControlFlow;

use grano_wire::{
    Batch, Body, Error, Frame, MAX_MESSAGE, MAX_REFERENCES, Malformed, Packet, PublicKey, Result, Time, Tree,
    VOUCH_DOMAIN, buffer, clip, decode, each,
};
use smallvec::SmallVec;

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::arrivals::Early;
use crate::link::lease::Heard;
use crate::link::log::{Urgency, hash};
use crate::link::uploads::Download;
use crate::rules::{Rule, mark};
use crate::steps::credit::INLINE_BYTES;
use crate::steps::delivery::Call;
use crate::steps::look_ahead::LOOK_AHEAD;
use crate::steps::references::Context;

/// Each is checked at once. A batch holds a few hundred, and those of the one message that filled it.
const MAX_VOUCHES: usize = MAX_REFERENCES + 1000;

impl<H: Host> Endpoint<H> {
    /// Takes a packet from the node at the other end of a link. An error means that it has ended the link.
    pub fn receive(&mut self, link: LinkId, packet: &[u8]) -> Result<()> {
        let l = self.links.find(link.0).ok_or_else(|| Error::not_delivered("the link is over"))?;
        let outcome = decode(packet).and_then(|decoded| match decoded {
            Packet::Batch(batch) => self.on_batch(l, &batch, packet),
            Packet::Goodbye { reason } => {
                self.on_goodbye(l, clip(reason));
                Ok(())
            }
        });
        if let Err(violation) = &outcome {
            mark("a violation ended a link");
            tracing::warn!(node = ?self.links[l].remote, %violation, "ending a link");
            self.sever(l, &violation.to_string());
        }
        self.settle();
        Ok(outcome?)
    }

    fn on_batch(&mut self, l: u32, batch: &Batch<'_>, packet: &[u8]) -> Result<(), Malformed> {
        let now = self.host.now();
        self.check_lease(l, now);
        let link = &mut self.links[l];
        if !link.is_open() {
            return Ok(());
        } else if link.terms.is_none() || batch.echo > link.lease.last_stamp {
            return Err(Malformed("an echo of a stamp that was never sent"));
        } else if link.arrivals.has(batch.number) {
            mark("a repeated batch was dropped");
            return if Rule::DropDuplicateBatches.holds() {
                Ok(())
            } else {
                self.run_unordered(l, batch, 0).map(drop)
            };
        }
        let is_early = batch.number - 1 > link.arrivals.through;
        if is_early {
            mark("a batch came early");
            let has_room = self.accounts.admit(link.account, Resource::LinkBytes, 0).is_ok();
            // It will be sent again, as if it had been lost.
            if !has_room || !link.arrivals.has_room_for(batch.number) {
                return Ok(());
            }
        } else if link.arrivals.beyond.is_empty()
            && batch.history != link.arrivals.digest
            && Rule::CheckDigest.holds()
        {
            return Err(Malformed("a batch that follows others than those that arrived"));
        }

        let (was_congested, had_chunk) = (link.is_congested(), self.has_chunk(l));
        let link = &mut self.links[l];
        link.log.acknowledge(&batch.acknowledgement)?;
        link.vouches = 0;
        link.lease.hear(batch.stamp, now);
        link.lease.renew(batch.echo, self.config.lease);
        self.totals.bytes_received += packet.len();
        self.check_lease(l, now);
        let resume = self.run_unordered(l, batch, 0)?;
        self.record(l, batch, packet, is_early, resume, now)?;
        self.renew_holds_by(l, batch);

        let link = &self.links[l];
        if batch.prompt || link.lease.is_echo_overdue(link.heartbeat(self.config.lease)) {
            self.want_flush(l, Urgency::Normal);
        }
        if !had_chunk && self.has_chunk(l) {
            self.want_flush(l, Urgency::Plenty);
        }
        if was_congested && !self.links[l].is_congested() {
            self.resume_choked(l);
            let sessions: Vec<_> = self.links[l].rotations.keys().copied().collect();
            sessions.into_iter().for_each(|s| self.pump(s));
        }
        self.go_on_leaving(l);
        self.charge_link(l);
        Ok(())
    }

    /// Notes a batch whose unordered frames have run up to `resume`, and runs whatever was waiting for it.
    fn record(
        &mut self,
        l: u32,
        batch: &Batch<'_>,
        packet: &[u8],
        is_early: bool,
        resume: Option<usize>,
        now: Time,
    ) -> Result<(), Malformed> {
        let heard = Heard { stamp: batch.stamp, at: now };
        let defers = resume.is_some() || is_early && !batch.ordered.is_empty() && Rule::OrderedFrames.holds();
        let early = is_early.then(|| Early {
            stamp: heard,
            packet: if defers { packet.to_vec() } else { Vec::new() },
            resume,
        });
        let link = &mut self.links[l];
        self.accounts.add(link.account, Resource::LinkBytes, early.as_ref().map_or(0, Early::cost));
        link.arrivals.insert(batch.number, hash(packet), early);
        if !is_early || !Rule::StampsInOrder.holds() {
            link.lease.count(heard);
        }
        if !defers {
            self.run_ordered(l, batch)?;
        }
        if !is_early {
            self.links[l].arrivals.advance();
        }
        while let Some(early) = self.links[l].arrivals.take_next() {
            self.accounts.sub(self.links[l].account, Resource::LinkBytes, early.cost());
            self.links[l].lease.count(early.stamp);
            if let Ok(Packet::Batch(batch)) = decode(&early.packet) {
                mark("ordered frames waited for an earlier batch");
                if let Some(resume) = early.resume {
                    self.unblock(l);
                    self.run_unordered(l, &batch, resume)?;
                    self.links[l].arrivals.unfinished.remove(&batch.number);
                }
                self.run_ordered(l, &batch)?;
            }
            self.links[l].arrivals.advance();
        }
        self.unblock(l);
        Ok(())
    }

    fn run_ordered(&mut self, l: u32, batch: &Batch<'_>) -> Result<(), Malformed> {
        if !batch.ordered.is_empty() {
            // Messages that were waiting for an earlier batch come before these frames.
            self.unblock(l);
        }
        self.run_section(l, batch, batch.ordered, 0, true).map(drop)
    }

    /// Starts at frame `from`. Returns where it stopped, if the rest must wait for every earlier batch.
    fn run_unordered(&mut self, l: u32, batch: &Batch<'_>, from: usize) -> Result<Option<usize>, Malformed> {
        self.run_section(l, batch, batch.frames, from, false)
    }

    #[inline]
    fn run_section(
        &mut self,
        l: u32,
        batch: &Batch<'_>,
        frames: &[u8],
        from: usize,
        is_ordered: bool,
    ) -> Result<Option<usize>, Malformed> {
        if frames.is_empty() {
            return Ok(None);
        }
        let (certificates, signature) =
            (Tree::new(batch.certificates)?, batch.signature.map(|it| it.into_array()));
        let context = Context { link: l, batch: batch.number, certificates, signature };
        let (mut frames, mut index) = (each::<Frame<'_>>(frames).skip(from), from);
        let mut group = SmallVec::<[Frame<'_>; LOOK_AHEAD]>::new();
        loop {
            frames.by_ref().take(LOOK_AHEAD).try_for_each(|frame| frame.map(|frame| group.push(frame)))?;
            if group.is_empty() {
                return Ok(None);
            }
            self.look_ahead(l, &group);
            for frame in group.drain(..) {
                if !self.links[l].is_open() {
                    return Ok(None);
                } else if frame.is_ordered() && !is_ordered {
                    return Err(Malformed("an ordered frame among the unordered"));
                } else if self.on_frame(&context, frame)?.is_break() {
                    return Ok(Some(index));
                }
                self.settle();
                index += 1;
            }
        }
    }

    #[inline]
    fn on_frame(&mut self, context: &Context<'_>, frame: Frame<'_>) -> Result<ControlFlow<()>, Malformed> {
        let l = context.link;
        let parties = |pair| self.links[l].names.parties(pair);
        match frame {
            Frame::Call { session, number, after, target, asked, options, content } => {
                return self.on_call(
                    context,
                    Call { session, number, after, target, asked, options },
                    content,
                );
            }
            Frame::Return { question, adopted, content } => {
                self.on_return(context, question, adopted, content)?
            }
            Frame::Fail { question, fault } => self.on_fail(l, question, fault),
            Frame::Cancel { question } => self.on_cancel(l, question),
            Frame::Finish { question } => self.on_finish(l, question),
            Frame::Resolve { promise, reference } => self.on_resolve(context, promise, reference)?,
            Frame::Relabel { promise, label } => self.on_relabel(l, promise, label),
            Frame::Release { export, count } => self.on_release(l, export, count)?,
            Frame::Credit { session, amount } => self.on_credit(l, parties(session)?, amount),
            Frame::Backlog { session, object, change } => {
                self.on_backlog(l, parties(session)?, object, change)
            }
            Frame::Behind { session, object } => self.on_behind(l, parties(session)?, object),
            Frame::Chunk { upload, first, bytes } => self.on_chunk(l, upload, first, bytes)?,
            Frame::Watch { export } => self.on_watch(l, export),
            Frame::Gone { export, fault } => self.on_gone(l, export, &fault.into()),
            Frame::Name { name, key, vouch } => self.on_name(l, name, key, vouch.as_deref())?,
            Frame::Forget { name } => self.links[l].names.unlearn(name, self.last_tick),
            Frame::Break { session, reason } => self.on_break(l, parties(session)?, clip(reason)),
            Frame::Broken { session } => self.on_broken(l, parties(session)?)?,
            Frame::Leaving => self.note_drained(l),
            Frame::Drained => self.on_drained(l),
            Frame::Hold { hold, gate } => self.on_hold(l, hold, gate)?,
            Frame::Open { hold, until } => self.on_open(l, hold, until),
            Frame::Close { hold, fault } => self.on_close(l, hold, fault.into()),
            Frame::Unhold { hold } => self.on_unhold(l, hold),
        }
        Ok(ControlFlow::Continue(()))
    }

    fn on_name(
        &mut self,
        l: u32,
        name: u32,
        key: PublicKey,
        vouch: Option<&[u8; 64]>,
    ) -> Result<(), Malformed> {
        let link = &mut self.links[l];
        let party = link.names.learn(name, key)?;
        if let Some(vouch) = vouch.filter(|_| !link.names.is_vouched(party)) {
            link.vouches += 1;
            if link.vouches > MAX_VOUCHES {
                return Err(Malformed("more new peers than one batch can name"));
            } else if !self.host.verify(&key, VOUCH_DOMAIN, &link.remote.0, vouch) {
                return Err(Malformed("a peer's word that a node speaks for it is not signed"));
            }
            link.names.set_vouched(party);
        }
        Ok(())
    }

    fn on_chunk(&mut self, l: u32, upload: u8, first: bool, bytes: &[u8]) -> Result<(), Malformed> {
        let mut download = self.take_body(l, Body::Uploaded(upload))?;
        if first {
            download = Download::default();
        }
        let (link, is_whole) = (&mut self.links[l], download.bytes.len() == download.len);
        download.len += bytes.len();
        if download.len > MAX_MESSAGE {
            return Err(Malformed("a message beyond the size limit"));
        } else if is_whole && self.accounts.admit(link.account, Resource::LinkBytes, 2 * download.len).is_ok()
        {
            download.bytes.extend_from_slice(bytes);
        } else {
            mark("an upload was dropped for want of room");
            download.bytes = Vec::new();
        }
        self.accounts.add(link.account, Resource::LinkBytes, download.bytes.len());
        link.uploads.receiving[usize::from(upload)] = download;
        Ok(())
    }

    #[inline]
    pub(crate) fn take_body(&mut self, l: u32, body: Body<'_>) -> Result<Download, Malformed> {
        match body {
            Body::Inline(bytes) if bytes.len() > INLINE_BYTES => {
                Err(Malformed("a large body that is not in chunks"))
            }
            Body::Inline(inline) => {
                let mut bytes = buffer(inline.len());
                bytes.extend_from_slice(inline);
                Ok(Download { len: bytes.len(), bytes })
            }
            Body::Uploaded(upload) => {
                let link = &mut self.links[l];
                let download = link.uploads.receiving.get_mut(usize::from(upload)).map(std::mem::take);
                let download = download.ok_or(Malformed("no such upload"))?;
                self.accounts.sub(link.account, Resource::LinkBytes, download.bytes.len());
                Ok(download)
            }
        }
    }
}
