//! One connection's life: the TLS handshake, the exchange of hellos, a link's batches, and the end.
//!
//! An error from any method means that the connection must be dropped.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use grano_transport::KEY_LIFETIME;
use grano_vat::{Cursor, LinkId, PublicKey, Transmit, Vat};
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use smallvec::SmallVec;

use super::flight::Flight;
use super::framing;
use super::portion::Portion;
use super::stream::Stream;
use super::vigil::{self, VIGIL};
use crate::socket;
use crate::stats::Counters;
use crate::websocket::Upgrade;

/// A fresh socket follows sooner than TCP's own back-off would try a third time.
const CONNECT_DEADLINE: Duration = Duration::from_secs(2);
const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(5);
/// How long a connection that has said its last may wait for the other end to close.
const CLOSE_DEADLINE: Duration = Duration::from_secs(2);
/// What a connection may make us keep before it has a link.
const MAX_HELLO: usize = 8 * 1024;
/// What one read may take from a socket before the others get their turn.
pub(super) const READ_SIZE: usize = 64 * 1024;
/// The most that is taken from a link for one write.
const WRITE_SIZE: usize = 32 * 1024;
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

type Batches = SmallVec<[Transmit; 2]>;

/// What all connections use.
pub(super) struct Context {
    pub(super) vat: Arc<Vat>,
    pub(super) registry: Registry,
    pub(super) counters: Arc<Counters>,
}

pub(super) struct Connection {
    pub(super) token: Token,
    pub(super) address: SocketAddr,
    pub(super) dialled: bool,
    /// Whether it has ever carried a link.
    pub(super) has_opened: bool,
    /// It was accepted, and its first byte has yet to say whether it speaks TLS or HTTP.
    is_undecided: bool,
    started: Instant,
    keyed: Instant,
    stream: Stream,
    phase: Phase,
    /// Output is waiting for the socket to report room.
    backlogged: bool,
    portion: Portion,
    flight: Flight,
    /// What was last reported of [`Self::is_unheard`].
    was_unheard: bool,
}

enum Phase {
    /// We dialled, and wait for the other end to prove this key.
    Dialling(LinkId, PublicKey),
    /// We dialled and sent our hello.
    Greeted(LinkId),
    /// They dialled, and we wait for their hello.
    Answering,
    Open(LinkId, Cursor),
    /// They dialled to keep a [`vigil`].
    Watched(PublicKey),
    /// We have said our last. Closing with input unread would reset the connection and could lose it.
    /// It may hold the answer to the link's goodbye.
    Closing(Instant, Option<LinkId>),
}

impl Connection {
    /// A connection that was dialled for a link to a node, or else accepted.
    pub(super) fn new(
        context: &Context,
        token: Token,
        address: SocketAddr,
        stream: Stream,
        dialled_for: Option<(LinkId, PublicKey)>,
    ) -> io::Result<Self> {
        let portion = Portion::default();
        socket::limit_unsent(stream.socket(), portion.bytes())?;
        let connection = Self {
            portion,
            token,
            address,
            dialled: dialled_for.is_some(),
            has_opened: false,
            is_undecided: dialled_for.is_none(),
            started: Instant::now(),
            keyed: Instant::now(),
            stream,
            phase: dialled_for.map_or(Phase::Answering, |(link, remote)| Phase::Dialling(link, remote)),
            backlogged: true,
            flight: Flight::default(),
            was_unheard: false,
        };
        connection.register(context).map(|()| connection)
    }

    /// Has a worker watch its socket. That reports any input and room that it has now.
    pub(super) fn register(&self, context: &Context) -> io::Result<()> {
        context.registry.register(&mut SourceFd(&self.stream.socket().as_raw_fd()), self.token, INTEREST)
    }

    pub(super) fn deregister(&self, context: &Context) {
        let _ = context.registry.deregister(&mut SourceFd(&self.stream.socket().as_raw_fd()));
    }

    pub(super) fn link(&self) -> Option<LinkId> {
        match self.phase {
            Phase::Dialling(link, _) | Phase::Greeted(link) | Phase::Open(link, _) => Some(link),
            Phase::Answering | Phase::Watched(_) | Phase::Closing(..) => None,
        }
    }

    /// Whether it begins with a capital letter, as an HTTP request does and TLS never. `None` until its first byte has come.
    pub(super) fn is_http(&mut self) -> Option<bool> {
        let mut first = [0];
        if self.is_undecided && recv(self.stream.socket(), &mut first, RecvFlags::PEEK) == Err(Errno::AGAIN) {
            return None;
        }
        self.is_undecided = false;
        Some(first[0].is_ascii_uppercase())
    }

    pub(super) fn watcher(&self) -> Option<PublicKey> {
        if let Phase::Watched(node) = self.phase { Some(node) } else { None }
    }

    pub(super) fn into_upgrade(self) -> Upgrade {
        Upgrade { token: self.token, socket: self.stream.into_socket(), remote: self.address }
    }

    /// Whether it is a dial that has sent its hello, so that the other end may have chosen it.
    pub(super) fn awaits_hello(&self) -> bool {
        matches!(self.phase, Phase::Greeted(_))
    }

    /// Whether it may have something to write though its link reports nothing new.
    fn wants_write(&self) -> bool {
        self.backlogged && !self.portion.is_leaving() || !matches!(self.phase, Phase::Open(..))
    }

    /// Handles an event of one that has opened. Returns the link that was heard, and the bytes that came.
    pub(super) fn serve(
        &mut self,
        context: &Context,
        event: &Event,
        scratch: &mut [u8],
    ) -> io::Result<Option<(LinkId, usize)>> {
        if event.is_writable()
            && let Some(bytes) = self.portion.has_left()
        {
            socket::limit_unsent(self.stream.socket(), bytes)?;
        }
        self.read_and_write(context, socket::has_hung_up(event), scratch)
    }

    /// Returns what [`Self::serve`] does.
    pub(super) fn read_and_write(
        &mut self,
        context: &Context,
        hung_up: bool,
        scratch: &mut [u8],
    ) -> io::Result<Option<(LinkId, usize)>> {
        let length = self.read(context, hung_up, scratch)?;
        if self.wants_write() {
            self.write(context)?;
        }
        Ok(self.link().filter(|_| length > 0).map(|link| (link, length)))
    }

    /// Reads once. Returns the bytes that came.
    fn read(&mut self, context: &Context, hung_up: bool, scratch: &mut [u8]) -> io::Result<usize> {
        let Self { stream, phase, address, .. } = self;
        let mut reply = None;
        let length = stream.read(scratch, &context.counters, |remote, record| {
            let was_open = matches!(phase, Phase::Open(..));
            phase.receive(&context.vat, remote, record, &mut reply)?;
            if let (false, Phase::Open(link, _)) = (was_open, &*phase) {
                context.vat.links().locate(*link, grano_transport::Scope::reach(address.ip()));
            }
            Ok(())
        })?;
        if let (Phase::Dialling(link, wanted), Some(remote)) = (&*phase, stream.remote()) {
            if remote != *wanted {
                return Err(io::Error::other(format!("another node answered, with the key {remote}")));
            }
            reply = Some(context.vat.links().hello(*link).ok_or_else(not_needed)?);
            *phase = Phase::Greeted(*link);
        }
        if let Phase::Watched(_) = phase {
            reply = Some(vigil::answer(self.address));
        }
        if let Some(reply) = &reply {
            stream.queue_hello(reply)?;
        }
        if let (false, Phase::Open(..)) = (self.has_opened, phase) {
            (self.has_opened, self.backlogged) = (true, true);
        } else if !self.has_opened && stream.buffered() > MAX_HELLO {
            return Err(io::Error::other("the hello is too long"));
        }
        // A short read emptied the socket, so the next data will be a new edge. A hang-up will not.
        if length == scratch.len() || (hung_up && length > 0) {
            self.requeue(context)?;
        }
        Ok(length)
    }

    /// Reports the socket again if it is still ready, behind the others that are.
    fn requeue(&self, context: &Context) -> io::Result<()> {
        context.registry.reregister(&mut SourceFd(&self.stream.socket().as_raw_fd()), self.token, INTEREST)
    }

    /// Sends what its link has for it, unless it is waiting for room.
    pub(super) fn flush(&mut self, context: &Context) -> io::Result<()> {
        if self.backlogged { Ok(()) } else { self.write(context) }
    }

    /// Writes what is queued, and then more for as long as the socket has room.
    fn write(&mut self, context: &Context) -> io::Result<()> {
        self.portion.limit(self.flight.largest_portion());
        let (mut written, mut has_more, portion) = (0, true, self.portion.bytes());
        loop {
            self.backlogged = !self.stream.write(&context.counters)?;
            if self.backlogged || !has_more {
                if self.backlogged && written > 0 {
                    self.portion.give();
                }
                return Ok(());
            }
            let (link, cursor) = match &mut self.phase {
                Phase::Open(link, cursor) => (*link, cursor),
                Phase::Closing(_, link) => {
                    let status = link.and_then(|link| context.vat.links().status(link));
                    let is_done = status.is_none_or(|status| status.is_fenced);
                    return if is_done { self.stream.finish() } else { Ok(()) };
                }
                _ => return Ok(()),
            };
            if written >= portion {
                self.backlogged = true;
                self.portion.give();
                return self.requeue(context);
            }
            if !self.flight.admit(self.stream.socket()) {
                return Ok(());
            }
            let (mut batches, mut links, limit) =
                (Batches::new(), context.vat.links(), portion.min(written + WRITE_SIZE));
            while written < limit
                && let Some(batch) = links.transmit_chunked(link, cursor, portion)
            {
                written += batch.bytes.len();
                batches.push(batch);
            }
            drop(links);
            has_more = written >= limit;
            batches.iter().try_for_each(|batch| self.stream.queue_batch(&batch.bytes))?;
        }
    }

    /// Sends the last words of a link that has ended.
    pub(super) fn finish(&mut self, context: &Context) -> io::Result<()> {
        let Phase::Open(link, cursor) = &mut self.phase else {
            return Err(not_needed());
        };
        loop {
            let Some(batch) = context.vat.links().transmit(*link, cursor) else { break };
            self.stream.queue_batch(&batch.bytes)?;
        }
        self.phase = Phase::Closing(Instant::now(), Some(*link));
        self.write(context)
    }

    /// Changes keys that are old, sends what has waited for the path, and fails if it is late.
    pub(super) fn tick(&mut self, context: &Context, now: Instant) -> io::Result<()> {
        if self.is_late(now) {
            return Err(ErrorKind::TimedOut.into());
        } else if !matches!(self.phase, Phase::Open(..)) {
            return Ok(());
        } else if now >= self.keyed + KEY_LIFETIME {
            self.keyed = now;
            self.stream.change_keys()?;
        }
        if self.flight.tick(self.stream.socket(), now) { self.flush(context) } else { Ok(()) }
    }

    /// Whether it was dialled, and has long gone unacknowledged. After an outage the kernel's own back-off could outlast
    /// the lease, so a new connection is then tried too.
    pub(super) fn is_unheard(&self, context: &Context, now: Instant) -> bool {
        let patience = context.vat.config().lease / 4;
        self.dialled && self.flight.retrying_since.is_some_and(|since| now >= since + patience)
    }

    /// The same, each time that the answer changes.
    pub(super) fn check_if_unheard(&mut self, context: &Context, now: Instant) -> Option<bool> {
        let is_unheard = self.is_unheard(context, now);
        (std::mem::replace(&mut self.was_unheard, is_unheard) != is_unheard).then_some(is_unheard)
    }

    /// Whether it has taken too long to open or to close.
    fn is_late(&self, now: Instant) -> bool {
        let deadline = match self.phase {
            Phase::Open(..) => return false,
            Phase::Closing(since, _) => since + CLOSE_DEADLINE,
            Phase::Dialling(..) if !self.stream.is_connected() => self.started + CONNECT_DEADLINE,
            _ => self.started + HANDSHAKE_DEADLINE,
        };
        now >= deadline
    }
}

pub(super) fn not_needed() -> io::Error {
    io::Error::new(ErrorKind::Interrupted, "no longer needed")
}

impl Phase {
    fn receive(
        &mut self,
        vat: &Vat,
        remote: PublicKey,
        record: &[u8],
        reply: &mut Option<Vec<u8>>,
    ) -> io::Result<()> {
        match *self {
            Self::Open(link, _) | Self::Closing(_, Some(link)) => {
                let batch = framing::batch_in(record)?;
                vat.links().receive(link, batch).map_err(io::Error::other)?;
            }
            Self::Greeted(link) => {
                *self = Self::Open(link, vat.links().confirm(link, record).map_err(io::Error::other)?);
            }
            Self::Answering if record == VIGIL => {
                vat.links().open_link(&remote).ok_or_else(|| io::Error::other("a vigil needs a link"))?;
                *self = Self::Watched(remote);
            }
            Self::Answering => {
                let accepted = vat.links().accept(remote, record);
                *reply = Some(accepted.reply);
                *self = match accepted.link {
                    Some((link, cursor)) => Self::Open(link, cursor),
                    None => Self::Closing(Instant::now(), None),
                };
            }
            Self::Dialling(..) => return Err(io::Error::other("the other end spoke before our hello")),
            Self::Watched(_) | Self::Closing(_, None) => {}
        }
        Ok(())
    }
}
