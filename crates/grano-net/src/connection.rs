//! One connection's life: the TLS handshake, the exchange of hellos, a link's batches, and the end.
//!
//! A connection's lock is taken before its route's, never after.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use grano_core::{Cursor, PublicKey};
use parking_lot::Mutex;
use tracing::debug;

use crate::network::Network;
use crate::poller::Token;
use crate::route::Route;
use crate::stream::Stream;

const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(5);
/// How long a connection that has said its last may wait for the other end to close.
const CLOSE_DEADLINE: Duration = Duration::from_secs(2);

pub(crate) struct Connection {
    pub(crate) token: Token,
    pub(crate) address: SocketAddr,
    pub(crate) dialled: bool,
    started: Instant,
    has_opened: AtomicBool,
    /// `None` once closed.
    live: Mutex<Option<Live>>,
}

struct Live {
    stream: Stream,
    phase: Phase,
    /// Output is waiting for the socket to report room.
    backlogged: bool,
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
        let live = Live { stream, phase: route.map_or(Phase::Answering, Phase::Dialling), backlogged: true };
        let (started, live) = (Instant::now(), Mutex::new(Some(live)));
        Self { token, address, dialled, started, has_opened: false.into(), live }
    }

    /// Whether the costly part, the handshake, is behind it.
    pub(crate) fn has_opened(&self) -> bool {
        self.has_opened.load(Relaxed)
    }

    /// Sends the first packet.
    pub(crate) fn watch(self: &Arc<Self>, network: &Arc<Network>) {
        self.serve(network);
    }

    /// Handles whatever packets and timeouts it has.
    pub(crate) fn serve(self: &Arc<Self>, network: &Arc<Network>) {
        let mut opened = None;
        self.step(network, |live| {
            let Live { stream, phase, .. } = live;
            let mut reply = None;
            stream.read(|remote, record| {
                let was_open = matches!(phase, Phase::Open(..));
                phase.receive(network, remote, record, &mut reply)?;
                if let (false, Phase::Open(route, _)) = (was_open, &phase) {
                    self.has_opened.store(true, Relaxed);
                    opened = Some((route.clone(), route.attach(network, self)));
                }
                Ok(())
            })?;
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
                return self.write(network, live);
            }
            live.stream.write(&network.counters).map(drop)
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
        let Live { stream, phase, backlogged } = live;
        loop {
            *backlogged = !stream.write(&network.counters)?;
            if *backlogged {
                return Ok(());
            }
            let (route, cursor) = match phase {
                Phase::Open(route, cursor) => (route, cursor),
                Phase::Closing(_, route) if route.as_ref().is_none_or(|route| route.link.is_fenced()) => {
                    return stream.finish(&network.counters);
                }
                _ => return Ok(()),
            };
            let Some(batch) = route.link.transmit(cursor) else { return Ok(()) };
            stream.queue(&batch)?;
        }
    }

    /// Sends the last words of a link that has closed, then ends.
    pub(crate) fn finish(self: &Arc<Self>, network: &Arc<Network>) {
        self.step(network, |live| {
            let Phase::Open(route, cursor) = &mut live.phase else { return Err(not_needed()) };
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
