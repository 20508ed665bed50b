//! One connection's life: the handshake with the hellos inside it, a link's batches, and the end.
//!
//! | Flight | Carries |
//! |---|---|
//! | 1, from the dialler | Its claim, as the server name |
//! | 2 | The host's hello, as 0.5-RTT data |
//! | 3 | The proof of the dialler's key, its hello and its first batches |
//!
//! An error from any method means that the connection must be dropped.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use grano_vat::{Cursor, LinkId, PublicKey, Transmit, Urgency, Vat};
use quinn_proto::crypto::rustls::HandshakeData;
use quinn_proto::{Connection as Quic, Event, StreamEvent};
use smallvec::SmallVec;

use super::congestion::Path;
use super::inbound::Inbound;
use super::outbound::{Outbound, Wire};
use super::{claim, tls};

/// A fresh dial follows sooner than QUIC's own back-off would try again.
const DIAL_DEADLINE: Duration = Duration::from_secs(2);
const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(5);
/// How long a connection that has said its last may wait for the answer.
const CLOSE_DEADLINE: Duration = Duration::from_secs(2);
/// What is taken from a link at a time, and what one connection may write before the others get their turn.
const WRITE_SIZE: usize = 32 * 1024;
const WRITE_SHARE: usize = 128 * 1024;
/// A link that speaks this long after a batch left, and does not acknowledge it, has turned it away.
const STALL: Duration = Duration::from_millis(500);

pub(super) struct Connection {
    pub(super) quic: Quic,
    pub(super) dialled: bool,
    /// Whether it has ever carried a link.
    pub(super) has_opened: bool,
    /// When the transport will next look at its timers, and whether it is listed to write.
    pub(super) armed: Option<Instant>,
    pub(super) is_listed: bool,
    started: Instant,
    phase: Phase,
    inbound: Inbound,
    pub(super) outbound: Outbound,
    /// Its link may have output that should leave.
    pub(super) has_output: bool,
    /// A batch that the link has yet to acknowledge, and since when that has been known.
    awaited: Option<(u64, Instant)>,
}

enum Phase {
    /// We dialled, and wait for the other end to prove this key and send its hello.
    Dialling(LinkId, PublicKey),
    /// They dialled, and we wait for their proof and their hello.
    Answering,
    Open(LinkId, Cursor),
    /// The link has ended, and its goodbyes are on their way.
    Closing(LinkId, Instant),
}

impl Connection {
    /// A connection that was dialled for a link to a node, or else accepted.
    pub(super) fn new(
        mut quic: Quic,
        path: Path,
        dialled_for: Option<(LinkId, PublicKey)>,
        now: Instant,
    ) -> Self {
        Self {
            outbound: Outbound::new(&mut quic, path, now),
            quic,
            dialled: dialled_for.is_some(),
            has_opened: false,
            armed: None,
            is_listed: false,
            started: now,
            phase: dialled_for.map_or(Phase::Answering, |(link, remote)| Phase::Dialling(link, remote)),
            inbound: Inbound::default(),
            has_output: false,
            awaited: None,
        }
    }

    pub(super) fn link(&self) -> Option<LinkId> {
        match self.phase {
            Phase::Dialling(link, _) | Phase::Open(link, _) => Some(link),
            Phase::Answering | Phase::Closing(..) => None,
        }
    }

    pub(super) fn deadline(&mut self) -> Option<Instant> {
        self.quic.poll_timeout().into_iter().chain(self.outbound.deadline()).min()
    }

    /// Acts on what quinn has to tell. Returns whether a batch came.
    pub(super) fn read(&mut self, vat: &Vat) -> io::Result<bool> {
        let mut outcome = Ok(false);
        while let Some(event) = self.quic.poll() {
            match event {
                Event::HandshakeDataReady if !self.dialled => self.offer(vat)?,
                Event::Stream(StreamEvent::Opened { .. }) => self.inbound.opened(&mut self.quic),
                Event::Stream(StreamEvent::Readable { id }) => self.inbound.readable(id),
                Event::ConnectionLost { reason } => outcome = Err(io::Error::other(reason)),
                _ => {}
            }
        }
        if !self.has_opened && outcome.is_ok() {
            self.open(vat)?;
        }
        if let Phase::Open(link, _) | Phase::Closing(link, _) = self.phase {
            self.inbound.batches(&mut self.quic, |batch| {
                if let Err(error) = vat.links().receive(link, batch) {
                    outcome = Err(io::Error::other(error));
                } else if let Ok(has_heard) = &mut outcome {
                    *has_heard = true;
                }
            })?;
        }
        outcome
    }

    /// Whether a packet that brought a batch needs no answer but the acknowledgement that rides with output.
    pub(super) fn can_wait(&mut self) -> bool {
        matches!(self.phase, Phase::Open(..))
            && !self.has_output
            && !self.inbound.has_streams()
            && self.outbound.can_wait()
    }

    /// Returns when to look at its timers, if that is sooner than was planned.
    pub(super) fn rearm(&mut self) -> Option<Instant> {
        let sooner = self.deadline().filter(|at| self.armed.is_none_or(|armed| *at < armed));
        sooner.inspect(|at| self.armed = Some(*at))
    }

    fn offer(&mut self, vat: &Vat) -> io::Result<()> {
        let data = self.quic.crypto_session().handshake_data();
        let name = data.and_then(|data| data.downcast::<HandshakeData>().ok()?.server_name);
        let claim = name.and_then(|name| claim::from_name(&name, vat.key()));
        let (node, hello) = claim.ok_or_else(|| io::Error::other("the dialler made no claim"))?;
        self.outbound.push_stream(vat.links().offer(node, &hello).into());
        Ok(())
    }

    fn open(&mut self, vat: &Vat) -> io::Result<()> {
        let Some(remote) = tls::proven_key(&self.quic) else { return Ok(()) };
        if matches!(self.phase, Phase::Dialling(_, wanted) if wanted != remote) {
            return Err(io::Error::other(format!("another node answered, with the key {remote}")));
        }
        let Some(hello) = self.inbound.hello(&mut self.quic)? else { return Ok(()) };
        let mut links = vat.links();
        let (link, cursor) = match self.phase {
            Phase::Dialling(link, _) => {
                let cursor = links.confirm(link, &hello).map_err(io::Error::other)?;
                self.outbound.push_stream(links.hello(link).ok_or_else(not_needed)?.into());
                (link, cursor)
            }
            _ => {
                links.accept(remote, &hello).link.ok_or_else(|| io::Error::other("its hello was refused"))?
            }
        };
        (self.phase, self.has_opened, self.has_output) = (Phase::Open(link, cursor), true, true);
        Ok(())
    }

    /// Sends what there is, as far as the window allows. Returns whether it stopped only to let others go.
    pub(super) fn write(&mut self, vat: &Vat, wire: &mut Wire, now: Instant) -> io::Result<bool> {
        let is_handshake = now < self.started + HANDSHAKE_DEADLINE && self.is_in_handshake();
        let mut written = 0;
        loop {
            written += self.take_batches(vat, now);
            self.outbound.send(&mut self.quic, wire, now, is_handshake);
            if let Phase::Closing(link, _) = self.phase
                && self.outbound.is_done(&mut self.quic)
                && vat.links().status(link).is_none_or(|status| status.is_fenced)
            {
                return Err(not_needed());
            } else if !self.has_output || self.outbound.is_blocked() {
                return Ok(false);
            } else if written >= WRITE_SHARE {
                return Ok(true);
            }
        }
    }

    /// Whether it may still send a packet that the other end cannot do without.
    fn is_in_handshake(&self) -> bool {
        !self.has_opened || self.dialled && self.quic.stats().frame_rx.handshake_done == 0
    }

    fn take_batches(&mut self, vat: &Vat, now: Instant) -> usize {
        let (true, Phase::Open(link, cursor)) = (self.has_output, &mut self.phase) else {
            self.has_output = false;
            return 0;
        };
        let (mut links, is_blocked) = (vat.links(), self.outbound.is_blocked());
        if is_blocked {
            let is_urgent = links.status(*link).is_some_and(|status| status.urgency == Some(Urgency::Urgent));
            if !is_urgent || !self.outbound.has_allowance(&self.quic, now) {
                return 0;
            }
        }
        let (mut batches, mut taken) = (SmallVec::<[Transmit; 2]>::new(), 0);
        while taken < WRITE_SIZE
            && let Some(batch) = links.transmit(*link, cursor)
        {
            taken += batch.bytes.len();
            batches.push(batch);
        }
        drop(links);
        self.has_output = taken >= WRITE_SIZE;
        if is_blocked {
            // Datagrams pass streams, so without a limit they would starve them.
            self.outbound.spend_allowance(taken);
        }
        for batch in batches {
            self.outbound.push_batch(&mut self.quic, batch.bytes, batch.is_hand_off);
        }
        taken
    }

    /// Queues the last words of a link that has ended.
    pub(super) fn finish(&mut self, vat: &Vat, now: Instant) -> io::Result<()> {
        let Phase::Open(link, cursor) = &mut self.phase else { return Err(not_needed()) };
        if let Some(goodbye) = vat.links().transmit(*link, cursor) {
            self.outbound.push_batch(&mut self.quic, goodbye.bytes, true);
        }
        self.phase = Phase::Closing(*link, now);
        Ok(())
    }

    /// Fails if it has taken too long to open or to close.
    pub(super) fn check(&mut self, vat: &Vat, now: Instant) -> io::Result<()> {
        let deadline = match self.phase {
            Phase::Open(..) => {
                self.repeat_if_stalled(vat, now);
                return Ok(());
            }
            Phase::Closing(_, since) => since + CLOSE_DEADLINE,
            Phase::Dialling(..) => self.started + DIAL_DEADLINE,
            Phase::Answering => self.started + HANDSHAKE_DEADLINE,
        };
        if now < deadline { Ok(()) } else { Err(ErrorKind::TimedOut.into()) }
    }

    /// A link may ignore an early batch that QUIC has acknowledged. Only its own acknowledgements show that.
    fn repeat_if_stalled(&mut self, vat: &Vat, now: Instant) {
        let (Phase::Open(link, cursor), links) = (&mut self.phase, vat.links()) else { return };
        let Some(((acknowledged, _), status)) = links.progress(*link).zip(links.status(*link)) else {
            return;
        };
        match self.awaited.filter(|(batch, _)| *batch > acknowledged && !self.outbound.is_blocked()) {
            Some((_, since)) if since + STALL + 4 * self.quic.rtt() + status.silence < now => {
                (cursor.sent, self.awaited, self.has_output) = (acknowledged, None, true);
            }
            Some(_) => {}
            None => self.awaited = (cursor.sent > acknowledged).then_some((acknowledged + 1, now)),
        }
    }
}

pub(super) fn not_needed() -> io::Error {
    io::Error::new(ErrorKind::Interrupted, "no longer needed")
}
