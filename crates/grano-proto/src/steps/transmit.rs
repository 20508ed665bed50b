//! Sealing batches for the transport, which pulls them when it has room.

use grano_wire::{
    Acknowledgement, Batch, CERTIFICATE_DOMAIN, ExportId, Frame, Packet, Record, Time, Tree, clip, encode,
    put,
};

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::log::{Cursor, Purpose, Transmit, Urgency};
use crate::link::state::Farewell;
use crate::link::uploads::{Large, Upload};

const SMALLEST_CHUNK: usize = 2 << 10;
const LARGEST_CHUNK: usize = 48 << 10;
/// No chunk is made while this much is unacknowledged.
const CHUNKS_IN_FLIGHT: usize = 8 << 20;
/// A batch of small frames may be as long as this many chunks.
const CHUNKS_IN_BATCH: usize = 4;
const RELEASES_PER_BATCH: usize = 4096;

impl<H: Host> Endpoint<H> {
    /// A link that is new, has new or more urgent output, or has ended. One may come twice.
    pub fn next_ready_link(&mut self) -> Option<LinkId> {
        self.ready.pop_front()
    }

    /// The next packet for a connection: an unacknowledged batch that it has not sent, or else a new one.
    pub fn transmit(&mut self, link: LinkId, cursor: &mut Cursor) -> Option<Transmit> {
        self.transmit_chunked(link, cursor, LARGEST_CHUNK)
    }

    /// The same, for a path on which other frames should not wait behind more than `chunk_bytes` of a large body.
    pub fn transmit_chunked(
        &mut self,
        link: LinkId,
        cursor: &mut Cursor,
        chunk_bytes: usize,
    ) -> Option<Transmit> {
        let l = self.served(link).filter(|&l| self.links[l].terms.is_some())?;
        let link = &self.links[l];
        let is_due = !link.is_parting && (link.urgency.is_some() || self.has_chunk(l));
        if link.is_open() && link.log.after(cursor.sent).is_none() && is_due {
            let now = self.host.now();
            // An echo after a lapse would revive the other side's lease.
            self.check_lease(l, now);
            if self.links[l].is_open() {
                self.seal_and_refill(l, now, chunk_bytes.clamp(SMALLEST_CHUNK, LARGEST_CHUNK));
            }
        }
        let link = &mut self.links[l];
        if let Some(ending) = &link.ending {
            link.urgency = None;
            let (reason, purpose) = match ending.farewell {
                Farewell::Reason => (clip(ending.error.message()), Purpose::Notice),
                Farewell::Agreement => ("", Purpose::Reply),
                Farewell::Nothing => return None,
            };
            let goodbye = || encode(&Packet::Goodbye { reason }).into();
            let is_first = !std::mem::replace(&mut cursor.said_goodbye, true);
            return is_first.then(|| Transmit { number: 0, bytes: goodbye(), purpose });
        }
        let batch = link.log.after(cursor.sent)?;
        cursor.sent = batch.number;
        Some(batch.clone())
    }

    fn seal_and_refill(&mut self, l: u32, now: Time, chunk_bytes: usize) {
        let log = &mut self.links[l].log;
        log.batch_bytes = CHUNKS_IN_BATCH * chunk_bytes;
        let (held_messages, held_calls) = (log.pace.is_full_of_messages, log.pace.is_full_of_replies);
        self.seal(l, now, chunk_bytes);
        if held_calls && !self.links[l].log.pace.is_full_of_replies {
            self.resume_choked(l);
        }
        if held_messages && !self.links[l].log.pace.is_full_of_messages {
            self.end_congestion(l);
        }
    }

    pub(crate) fn seal(&mut self, l: u32, now: Time, chunk_bytes: usize) {
        let link = &mut self.links[l];
        let (is_lazy, was_empty) = (link.lazy_ticks > 1, !link.log.has_unsealed());
        // Chunks and other frames take turns, so that neither waits long for the other. A hand-off stays small.
        link.uploads.is_due = !link.uploads.is_due;
        let joins_hand_off = link.urgency == Some(Urgency::Urgent) && !link.log.has_full();
        if (was_empty || link.uploads.is_due && !joins_hand_off) && self.has_chunk(l) {
            let next_load = self.links[l].log.first_full_load();
            self.write_chunk(l, next_load.clamp(chunk_bytes, LARGEST_CHUNK));
        }
        let released = self.write_releases(l);
        let renews_after = self.write_closes(l, now);
        self.write_beacon(l, now);
        self.break_before_acknowledging_doubts(l);

        let (link, totals) = (&mut self.links[l], &mut self.totals);
        let echo = link.lease.echo(now);
        let wants_prompt = std::mem::take(&mut link.wants_prompt) || !link.refusals.is_empty();
        let mut beyond = Vec::new();
        link.arrivals.beyond.iter().for_each(|run| put(run, &mut beyond));
        let (through, digest) = (link.arrivals.through, link.arrivals.digest);
        let (history, earlier) = (link.log.digest_through(link.log.sealed), link.log.latest_histories());
        if link.urgency > Some(Urgency::Upkeep) && link.log.next_purpose() == Purpose::Upkeep {
            link.log.serve(link.log.sealed + 1, Purpose::Notice);
        }
        let batch = link.log.seal(|number, draft, is_time| {
            let tree = Tree::new(&draft.certificates).expect("a batch's own certificates parse");
            let signature = tree.root().map(|root| self.host.sign(CERTIFICATE_DOMAIN, &root).into());
            totals.signatures_made += usize::from(signature.is_some());
            let batch = Batch {
                number,
                history,
                earlier: earlier[..].into(),
                acknowledgement: Acknowledgement { through, beyond: beyond[..].into(), digest },
                prompt: wants_prompt || is_time,
                stamp: now,
                echo,
                renews_after,
                certificates: draft.certificates[..].into(),
                signature,
                frames: draft.frames[..].into(),
                ordered: draft.ordered[..].into(),
            };
            let mut packet = Vec::with_capacity(draft.len() + beyond.len() + 160);
            Packet::Batch(batch).put(&mut packet);
            packet
        });
        totals.batches_sent += 1;
        totals.bytes_sent += batch.bytes.len();
        totals.release_batches += usize::from(is_lazy && was_empty && released > 0);
        link.lazy_ticks = 0;
        if !link.log.has_unsealed() && released < RELEASES_PER_BATCH && link.gates.loans.unwritten.is_empty()
        {
            link.urgency = None;
        }
    }

    /// Returns how many dropped imports it dealt with.
    pub(crate) fn write_releases(&mut self, l: u32) -> usize {
        for done in 0..RELEASES_PER_BATCH {
            let link = &mut self.links[l];
            let Some((s, export, count, is_gone)) = link.imports.next_release() else { return done };
            if self.sessions[s].is_live() && export != ExportId::ROOT {
                link.log.write(&Frame::Release { export, count }, true);
                self.totals.releases_sent += 1;
            }
            if is_gone {
                if !link.notes.is_empty() {
                    link.notes.remove(&export);
                }
                self.remove_row(s, Resource::Imports);
            }
        }
        RELEASES_PER_BATCH
    }

    pub(crate) fn upload(&mut self, l: u32, upload: Upload<H>) {
        self.hold(upload.lane.session);
        self.sessions[upload.lane.session].uploads += 1;
        self.links[l].uploads.push(upload);
        self.want_flush(l, Urgency::Plenty);
    }

    pub(crate) fn has_chunk(&self, l: u32) -> bool {
        let link = &self.links[l];
        link.log.backlog < CHUNKS_IN_FLIGHT && !link.uploads.is_empty()
    }

    /// Writes a chunk of the next upload in turn, and the frame that uses it if it was the last.
    fn write_chunk(&mut self, l: u32, most: usize) {
        let link = &mut self.links[l];
        let Some((index, mut upload)) = link.uploads.next() else { return };
        let s = upload.lane.session;
        if !self.sessions[s].is_live() {
            link.uploads.put_back(upload);
            return self.drop_upload(l, s);
        }
        let (bytes, sent) = (&upload.payload().bytes, upload.sent);
        let end = bytes.len().min(sent + most);
        link.log
            .write(&Frame::Chunk { upload: index, first: sent == 0, bytes: bytes[sent..end].into() }, true);
        link.last_message = link.log.open_number();
        if end < bytes.len() {
            upload.sent = end;
            return link.uploads.put_back(upload);
        }
        let lane = upload.lane;
        match &upload.large {
            Large::Message(message, _) => {
                self.write_to_lane(l, lane, message, Some(index));
                self.queue_mut(lane).uploading = None;
                self.review(lane);
            }
            Large::Reply { question, payload } => {
                self.write_return(lane.session, *question, payload, None, Some(index), Urgency::Normal);
            }
        }
        self.end_upload(upload);
        self.pump(lane.session);
        self.go_on_leaving(l);
    }

    /// Drops one upload of a session that has ended.
    pub(crate) fn drop_upload(&mut self, l: u32, s: u32) {
        let (index, upload) = self.links[l].uploads.take_of(s).expect("a session's uploads are counted");
        if let Some(upload) = index {
            // The other side would otherwise keep the part that it has.
            self.write(l, &Frame::Chunk { upload, first: true, bytes: Default::default() }, true, None);
        }
        self.end_upload(upload);
    }

    fn end_upload(&mut self, Upload { lane, large, .. }: Upload<H>) {
        match large {
            Large::Message(message, _) => self.end_wait(lane.session, &message.payload),
            Large::Reply { payload, .. } => self.end_reply(lane, payload.cost()),
        }
        self.sessions[lane.session].uploads -= 1;
        self.let_go(lane.session);
    }
}
