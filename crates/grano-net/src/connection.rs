//! One connection's life: the TLS handshake, the exchange of hellos, a link's batches, and the end.
//!
//! A connection's lock is taken before its route's, never after.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use grano_core::{BatchMutex, Cursor, PublicKey};
use smallvec::SmallVec;
use tracing::{debug, warn};

use crate::loss::Meter;
use crate::network::Network;
use crate::poller::Token;
use crate::route::Route;
use crate::stream::Stream;
use crate::tcp;
use crate::tls::Lane;

/// A fresh socket follows sooner than TCP's own back-off would try a third time.
const CONNECT_DEADLINE: Duration = Duration::from_secs(2);
const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(5);
/// How long a connection that has said its last may wait for the other end to close.
const CLOSE_DEADLINE: Duration = Duration::from_secs(2);
/// What a connection may make us keep before it has a link.
const MAX_HELLO: usize = 8 * 1024;
/// What one connection may write before the others get their turn.
const WRITE_SHARE: usize = 128 * 1024;
/// The most that one repeat may copy. More is bulk, which doubling would only slow down.
const REPEAT_LIMIT: usize = 16 * 1024;

pub(crate) struct Connection {
    pub(crate) token: Token,
    pub(crate) address: SocketAddr,
    pub(crate) dialled: bool,
    started: Instant,
    has_connected: AtomicBool,
    has_opened: AtomicBool,
    is_clean: AtomicBool,
    /// `None` once closed.
    live: BatchMutex<Option<Live>>,
}

struct Live {
    stream: Stream,
    phase: Phase,
    /// Output is waiting for the socket to report room.
    backlogged: bool,
    meter: Meter,
    lane: Lane,
}

enum Phase {
    /// We dialled, and wait for the other end to prove its key.
    Dialling(Arc<Route>),
    /// We dialled and sent our hello.
    Greeted(Arc<Route>),
    /// They dialled, and we wait for their hello.
    Answering,
    Open(Arc<Route>, Cursor),
    /// We have said our last. Closing with input unread would reset the connection and could lose it.
    /// It may hold the answer to the link's goodbye.
    Closing(Instant, Option<Arc<Route>>),
}

impl Connection {
    /// A connection that was dialled for `route`, or else accepted.
    pub(crate) fn new(token: Token, address: SocketAddr, stream: Stream, route: Option<Arc<Route>>) -> Self {
        let dialled = route.is_some();
        let live = Live {
            stream,
            phase: route.map_or(Phase::Answering, Phase::Dialling),
            backlogged: true,
            meter: Meter::default(),
            lane: Lane::Main,
        };
        let (started, live) = (Instant::now(), BatchMutex::new(Some(live)));
        Self {
            token,
            address,
            dialled,
            started,
            has_connected: false.into(),
            has_opened: false.into(),
            is_clean: false.into(),
            live,
        }
    }

    /// Whether the costly part, the handshake, is behind it.
    pub(crate) fn has_opened(&self) -> bool {
        self.has_opened.load(Relaxed)
    }

    /// How long a dial has waited for TCP's answer, or zero once that has come.
    pub(crate) fn unanswered_for(&self, now: Instant) -> Duration {
        if self.has_connected.load(Relaxed) { Duration::ZERO } else { now - self.started }
    }

    /// Whether it has lately sent many packets and lost none.
    pub(crate) fn is_clean(&self) -> bool {
        self.is_clean.load(Relaxed)
    }

    /// Starts to report the socket's events.
    pub(crate) fn watch(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(network, |live| network.machine.poller.watch(live.stream.socket(), self.token));
    }

    /// Reads and writes whatever the socket is ready for.
    pub(crate) fn serve(self: &Arc<Self>, network: &Arc<Network>, hung_up: bool, scratch: &mut [u8]) {
        let mut opened = None;
        self.step(network, |live| {
            let Live { stream, phase, lane, meter, .. } = live;
            let mut reply = None;
            let length = stream.read(scratch, &network.counters, |remote, record| {
                phase.receive(network, remote, record, &mut reply)
            })?;
            if let (false, Phase::Open(route, _)) = (self.has_opened(), &phase) {
                self.has_opened.store(true, Relaxed);
                *lane = stream.lane();
                // A dial that began in an outage was retransmitted, which says nothing about the path now.
                tcp::reading(stream.socket())?.tally.map(|so_far| meter.advance(so_far));
                opened = Some((route.clone(), route.attach(network, self, *lane)));
            }
            if !self.has_opened() && stream.buffered() > MAX_HELLO {
                return Err(io::Error::other("the hello is too long"));
            }
            // A short read emptied the socket, so the next data will be a new edge. A hang-up will not.
            if length == scratch.len() || (hung_up && length > 0) {
                network.machine.poller.requeue(stream.socket(), self.token)?;
            }
            if let (Phase::Dialling(route), Some(remote)) = (&phase, stream.remote()) {
                if remote != route.remote {
                    return Err(io::Error::other(format!("another node answered, with the key {remote}")));
                }
                reply = Some(route.link.hello());
                *phase = Phase::Greeted(route.clone());
            }
            if let Some(reply) = &reply {
                stream.queue(reply)?;
            }
            if live.backlogged || opened.is_some() || !matches!(live.phase, Phase::Open(..)) {
                self.write(network, live)?;
                self.has_connected.store(live.stream.is_connected(), Relaxed);
            }
            Ok(())
        });
        if let Some((route, surplus)) = opened {
            debug!(node = %route.remote, address = %self.address, dialled = self.dialled, "connected");
            network.counters.handshakes.add(1);
            network.settle(self);
            surplus.iter().for_each(|connection| connection.retire(network));
        }
    }

    /// Sends what its link has for it.
    pub(crate) fn flush(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(network, |live| if live.backlogged { Ok(()) } else { self.write(network, live) });
    }

    fn write(&self, network: &Network, live: &mut Live) -> io::Result<()> {
        let Live { stream, phase, backlogged, lane, .. } = live;
        let mut share = WRITE_SHARE;
        loop {
            *backlogged = !stream.write(&network.counters)?;
            if *backlogged {
                return Ok(());
            }
            let (route, cursor) = match phase {
                Phase::Open(route, cursor) if *lane == Lane::Main => (route, cursor),
                Phase::Closing(_, route) if route.as_ref().is_none_or(|route| route.link.is_fenced()) => {
                    return stream.finish();
                }
                _ => return Ok(()),
            };
            if share == 0 {
                *backlogged = true;
                return network.machine.poller.requeue(stream.socket(), self.token);
            }
            let Some(batch) = route.link.transmit(cursor) else { return Ok(()) };
            share = share.saturating_sub(batch.len());
            stream.queue(&batch)?;
        }
    }

    /// Sends second copies of the unacknowledged batches that this connection has not carried. A batch is
    /// of no use without those before it, so ordinary ones go along with the urgent.
    pub(crate) fn repeat(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(network, |live| {
            let (Phase::Open(route, cursor), false) = (&mut live.phase, live.backlogged) else {
                return Ok(());
            };
            let batches: SmallVec<[_; 4]> = std::iter::from_fn(|| route.link.retransmit(cursor)).collect();
            if batches.is_empty() || batches.iter().map(|batch| batch.len()).sum::<usize>() > REPEAT_LIMIT {
                return Ok(());
            }
            batches.iter().try_for_each(|batch| live.stream.queue(batch))?;
            network.counters.repeats.add(1);
            self.write(network, live)
        });
    }

    /// Adds this connection's latest packets to the node's view of loss, and its route's view of congestion.
    pub(crate) fn measure(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(network, |live| {
            let Phase::Open(route, _) = &live.phase else { return Ok(()) };
            if !live.stream.take_activity() && !live.meter.has_suspicion() {
                return Ok(());
            }
            let reading = tcp::reading(live.stream.socket())?;
            if live.lane == Lane::Main {
                route.note_queueing(reading.queueing);
            }
            let Some(total) = reading.tally.and_then(|total| live.meter.confirm(total)) else { return Ok(()) };
            let before = live.meter.congestion;
            let news = live.meter.advance(total);
            if live.meter.congestion != before && let Err(error) = live.meter.congestion.apply(live.stream.socket()) {
                warn!(node = %route.remote, %error, "packet loss is slowing a link, and the kernel does not offer BBR");
            }
            self.is_clean.store(live.meter.is_clean(), Relaxed);
            // Neither an outage nor a busy clean link says anything about the node's other paths.
            if !news.is_outage() && !route.link.is_overdue() && !live.meter.is_clean() {
                network.counters.packets_lost.add(news.lost as usize);
                network.loss.record(news);
            }
            Ok(())
        });
    }

    /// Sends the last words of a link that has closed, then ends.
    pub(crate) fn finish(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(network, |live| {
            // On a spare the goodbye could overtake the last batches.
            let (Phase::Open(route, cursor), Lane::Main) = (&mut live.phase, live.lane) else {
                return Err(not_needed());
            };
            while let Some(batch) = route.link.transmit(cursor) {
                live.stream.queue(&batch)?;
            }
            live.phase = Phase::Closing(Instant::now(), Some(route.clone()));
            self.write(network, live)
        });
    }

    /// Ends a connection that another has replaced. A dial that has sent its hello goes on, because the
    /// other end may have chosen it.
    fn retire(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(
            network,
            |live| if let Phase::Greeted(_) = live.phase { Ok(()) } else { Err(not_needed()) },
        );
    }

    pub(crate) fn close(self: &Arc<Self>, network: &Arc<Network>, reason: &str) {
        self.step(network, |_| Err(io::Error::other(reason)));
    }

    /// Ends a connection that has taken too long to open or to close.
    pub(crate) fn enforce_deadline(self: &Arc<Self>, network: &Arc<Network>, now: Instant) {
        self.step(network, |live| {
            let deadline = match live.phase {
                Phase::Open(..) => return Ok(()),
                Phase::Closing(since, _) => since + CLOSE_DEADLINE,
                Phase::Dialling(_) if !live.stream.is_connected() => self.started + CONNECT_DEADLINE,
                _ => self.started + HANDSHAKE_DEADLINE,
            };
            if now < deadline { Ok(()) } else { Err(ErrorKind::TimedOut.into()) }
        });
    }

    /// Runs `action` unless the connection has closed, and closes it if that fails.
    fn step(self: &Arc<Self>, network: &Arc<Network>, action: impl FnOnce(&mut Live) -> io::Result<()>) {
        let mut guard = self.live.lock();
        let Some(Err(error)) = guard.as_mut().map(action) else { return };
        let phase = guard.take().map(|live| live.phase);
        drop(guard);
        debug!(address = %self.address, dialled = self.dialled, %error, "connection ended");
        network.forget(self);
        if !self.has_opened() && error.kind() != ErrorKind::Interrupted {
            network.counters.handshakes_failed.add(1);
        }
        if let Some(Phase::Dialling(route) | Phase::Greeted(route) | Phase::Open(route, _)) = phase {
            route.detach(network, self, &error);
        }
    }
}

fn not_needed() -> io::Error {
    io::Error::new(ErrorKind::Interrupted, "no longer needed")
}

impl Phase {
    fn receive(
        &mut self,
        network: &Network,
        remote: PublicKey,
        record: &[u8],
        reply: &mut Option<Vec<u8>>,
    ) -> io::Result<()> {
        match self {
            Self::Open(route, _) | Self::Closing(_, Some(route)) => {
                route.link.receive(record).map_err(io::Error::other)?
            }
            Self::Greeted(route) => {
                let cursor = route.link.confirm(record).map_err(io::Error::other)?;
                *self = Self::Open(route.clone(), cursor);
            }
            Self::Answering => {
                let accepted = network.core.accept(remote, record);
                *reply = Some(accepted.reply);
                *self = match accepted.link {
                    Some((link, cursor)) => Self::Open(network.route(&link), cursor),
                    None => Self::Closing(Instant::now(), None),
                };
            }
            Self::Dialling(_) => return Err(io::Error::other("the other end spoke before our hello")),
            Self::Closing(_, None) => {}
        }
        Ok(())
    }
}
