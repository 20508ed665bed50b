//! Puts batches into a connection's datagrams and streams, and its packets on the socket.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection as Quic, Dir, StreamId};

use super::congestion::Path;
use super::pieces::{Encoder, MAX_PIECES, OVERHEAD, Piece};
use super::settings::{MIN_MTU, PACKETS_PER_ACK};
use super::socket::Socket;

/// Left free in each packet, so that an acknowledgement can ride along.
const ACK_ROOM: usize = 24;
/// Beyond this a stream is cheaper, since it leaves in one write and repairs only what was lost.
const MAX_SMALL_BATCH: usize = 16 << 10;
/// What hand-offs may send in one round trip, outside the window and the pacer.
const ALLOWANCE: usize = 32 << 10;

/// The socket, and what all connections need to write to it.
pub(super) struct Wire {
    pub(super) socket: Socket,
    pub(super) scratch: Vec<u8>,
    pub(super) may_repeat: bool,
    /// Packets of parity alone, and of repeated handshakes.
    pub(super) repeats: usize,
}

pub(super) struct Outbound {
    pub(super) path: Path,
    encoder: Encoder,
    pieces: VecDeque<Piece>,
    /// The one datagram that quinn holds.
    staged: Option<Staged>,
    /// quinn's room for datagrams while it holds none.
    empty_space: usize,
    /// What waits for a stream, or for room in the one that it has.
    records: VecDeque<(Option<StreamId>, Bytes)>,
    /// quinn has something that the window or the pacer holds back.
    is_held: bool,
    /// The path is clean and quinn has only datagrams to send, so it need not be asked for more.
    is_plain: bool,
    /// Packets with batches since the last that was sent.
    unanswered: u32,
    /// The time that quinn was last told, so that no two packets get the same.
    clock: Instant,
    handshake_bytes: usize,
    allowance: usize,
    allowance_since: Instant,
}

struct Staged {
    /// The batch that it has a piece of.
    batch: Option<Bytes>,
    is_hand_off: bool,
}

impl Outbound {
    pub(super) fn new(quic: &mut Quic, path: Path, now: Instant) -> Self {
        Self {
            path,
            encoder: Encoder::new(now),
            pieces: VecDeque::new(),
            staged: None,
            empty_space: quic.datagrams().send_buffer_space(),
            records: VecDeque::new(),
            is_held: false,
            is_plain: false,
            unanswered: 0,
            clock: now,
            handshake_bytes: 0,
            allowance: ALLOWANCE,
            allowance_since: now,
        }
    }

    /// Whether new output had better wait in its link, where it can merge.
    pub(super) fn is_blocked(&self) -> bool {
        self.is_held || self.staged.is_some() || !self.records.is_empty()
    }

    /// Notes a packet that brought a batch. Returns whether [`Self::send`] can wait for output or a timer.
    pub(super) fn can_wait(&mut self) -> bool {
        self.unanswered += 1;
        self.unanswered < PACKETS_PER_ACK
            && !self.is_blocked()
            && self.is_plain
            && self.path.state().lost.is_empty()
    }

    /// Whether all that it was given has been acknowledged.
    pub(super) fn is_done(&self, quic: &mut Quic) -> bool {
        !self.is_blocked() && quic.streams().send_streams() == 0 && self.path.state().flight.is_empty()
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.encoder.parity_due().filter(|_| self.staged.is_none())
    }

    pub(super) fn has_allowance(&mut self, quic: &Quic, now: Instant) -> bool {
        if now >= self.allowance_since + quic.rtt() {
            (self.allowance, self.allowance_since) = (ALLOWANCE, now);
        }
        self.allowance > 0
    }

    pub(super) fn spend_allowance(&mut self, bytes: usize) {
        self.allowance = self.allowance.saturating_sub(bytes);
    }

    pub(super) fn push_stream(&mut self, record: Bytes) {
        self.records.push_back((None, record));
    }

    pub(super) fn push_batch(&mut self, quic: &mut Quic, batch: Bytes, is_hand_off: bool) {
        let size = room(quic).saturating_sub(OVERHEAD);
        if batch.len() > MAX_SMALL_BATCH.min(MAX_PIECES * size) {
            return self.push_stream(batch);
        }
        let last = ((batch.len() - 1) / size) as u8;
        self.pieces.extend((0..=last).map(|index| Piece {
            batch: batch.clone(),
            index,
            last,
            size,
            is_hand_off,
        }));
    }

    /// Sends what the window allows, and every packet twice if `is_handshake`.
    pub(super) fn send(&mut self, quic: &mut Quic, wire: &mut Wire, now: Instant, is_handshake: bool) {
        let mut path = self.path.state();
        self.records.extend(path.lost.drain(..).map(|batch| (None, batch)));
        let (is_clean, wants_cover) = (path.unproved == 0, path.unproved > 0 && wire.may_repeat);
        drop(path);
        self.write_streams(quic);
        self.is_plain = is_clean && !is_handshake && quic.streams().send_streams() == 0;
        let (mut is_exempt, mut has_sent_datagram) = (false, false);
        loop {
            if self.staged.is_none() {
                self.stage(quic, wire, wants_cover, now);
            }
            if self.staged.is_none() && has_sent_datagram && self.is_plain {
                self.is_held = false;
                break;
            }
            self.clock = now.max(self.clock + Duration::from_nanos(1));
            let mtu = quic.current_mtu().into();
            let is_single = self.staged.is_some() || is_handshake;
            let segments = if is_single { 1 } else { wire.socket.max_segments(mtu) };
            let mut path = self.path.state();
            (path.was_asked, path.is_exempt) = (false, is_exempt);
            drop(path);
            wire.scratch.clear();
            let Some(transmit) = quic.poll_transmit(self.clock, segments, &mut wire.scratch) else {
                self.is_held = self.path.state().was_asked;
                if is_exempt || !self.is_held || !self.has_hand_off() || !self.has_allowance(quic, now) {
                    break;
                }
                is_exempt = true;
                continue;
            };
            if std::mem::take(&mut is_exempt) {
                self.spend_allowance(transmit.size);
                self.path.state().exempt(transmit.size);
            }
            self.unanswered = 0;
            let packets = &wire.scratch[..transmit.size];
            if !is_handshake || self.may_amplify(quic, packets.len()) {
                wire.socket.queue(&transmit, packets);
            }
            // A larger packet only probes the MTU.
            let is_vital = is_handshake && packets.len() <= mtu;
            if is_vital && wants_cover && self.may_amplify(quic, packets.len()) {
                wire.socket.queue(&transmit, packets);
                wire.repeats += 1;
            }
            let has_left = |_: &mut Staged| quic.datagrams().send_buffer_space() == self.empty_space;
            if let Some(Staged { batch: batch @ Some(_), .. }) = self.staged.take_if(has_left) {
                self.path.state().flight.push_back((self.clock, batch));
                has_sent_datagram = true;
            }
        }
        // quinn drops a datagram that a smaller MTU has no room for.
        if let Some(dropped) =
            self.staged.take_if(|_| quic.datagrams().send_buffer_space() == self.empty_space)
        {
            self.records.extend(dropped.batch.map(|batch| (None, batch)));
        }
        wire.socket.flush();
    }

    /// An unproven address gets at most three times what it sent. quinn's own count misses the copies.
    fn may_amplify(&mut self, quic: &Quic, bytes: usize) -> bool {
        // Nor do its statistics have the first packet.
        let limit = 3 * (quic.stats().udp_rx.bytes as usize + usize::from(MIN_MTU));
        let may = quic.side().is_client() || !quic.is_handshaking() || self.handshake_bytes + bytes <= limit;
        self.handshake_bytes += if may { bytes } else { 0 };
        may
    }

    fn has_hand_off(&self) -> bool {
        self.staged.as_ref().is_some_and(|it| it.is_hand_off) || self.pieces.iter().any(|it| it.is_hand_off)
    }

    /// Gives quinn the next datagram, if there is one.
    fn stage(&mut self, quic: &mut Quic, wire: &mut Wire, wants_cover: bool, now: Instant) {
        while self.staged.is_none() {
            let (datagram, staged) =
                if let Some(piece) = self.pieces.pop_front_if(|_| !self.encoder.is_full()) {
                    let datagram = self.encoder.piece(&piece, room(quic), wants_cover, now);
                    (datagram, Staged { batch: Some(piece.batch), is_hand_off: piece.is_hand_off })
                } else if self.encoder.is_full() || self.encoder.parity_due().is_some_and(|due| due <= now) {
                    wire.repeats += 1;
                    (self.encoder.parity(), Staged { batch: None, is_hand_off: false })
                } else {
                    return;
                };
            match quic.datagrams().send(datagram, false) {
                Ok(()) => self.staged = Some(staged),
                Err(_) => {
                    self.records.extend(staged.batch.map(|batch| (None, batch)));
                    self.write_streams(quic);
                    self.is_plain = false;
                }
            }
        }
    }

    fn write_streams(&mut self, quic: &mut Quic) {
        while let Some((stream, record)) = self.records.front_mut() {
            *stream = stream.or_else(|| quic.streams().open(Dir::Uni));
            let Some(mut stream) = stream.map(|id| quic.send_stream(id)) else { return };
            let written = stream.write_chunks(std::slice::from_mut(record));
            if !written.is_ok_and(|written| written.chunks == 1) || stream.finish().is_err() {
                return;
            }
            self.records.pop_front();
        }
    }
}

fn room(quic: &mut Quic) -> usize {
    quic.datagrams().max_size().unwrap_or(0).saturating_sub(ACK_ROOM)
}
