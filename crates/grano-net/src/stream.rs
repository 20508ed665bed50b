//! Records over one stream of one QUIC connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use grano_core::PublicKey;
use quinn_proto::{Connection, ConnectionHandle, Dir, EndpointEvent, Event, ReadError, StreamId, WriteError};
use rustls::pki_types::CertificateDer;

use crate::framing::{self, Deframer};
use crate::poller::Token;
use crate::quic::{Fresh, Hub};
use crate::stats::Counters;
use crate::tls;

const SEGMENTS: usize = 10;

pub(crate) struct Stream {
    hub: Arc<Hub>,
    token: Token,
    handle: ConnectionHandle,
    quic: Connection,
    id: Option<StreamId>,
    unsent: VecDeque<Bytes>,
    packet: Vec<u8>,
    deadline: Option<Instant>,
    deframer: Deframer,
    remote: Option<PublicKey>,
    drained: bool,
}

impl Stream {
    pub(crate) fn new(hub: Arc<Hub>, token: Token, (handle, quic): Fresh) -> Self {
        hub.register(handle, token);
        let (unsent, packet, deframer) = Default::default();
        Self {
            hub,
            token,
            handle,
            quic,
            id: None,
            unsent,
            packet,
            deadline: None,
            deframer,
            remote: None,
            drained: false,
        }
    }

    /// The key that the other end has proved, once the handshake is over.
    pub(crate) fn remote(&self) -> Option<PublicKey> {
        self.remote
    }

    /// Handles packets and timeouts, and passes on the records, with their sender.
    pub(crate) fn read(
        &mut self,
        mut on_record: impl FnMut(PublicKey, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.hub.take_mail(self.handle).into_iter().for_each(|event| self.quic.handle_event(event));
        let now = Instant::now();
        if self.deadline.is_some_and(|deadline| deadline <= now) {
            self.hub.move_deadline(self.token, self.deadline.take(), None);
            self.quic.handle_timeout(now);
        }
        let mut lost = Ok(());
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Connected => {
                    let keys = self.quic.crypto_session().peer_identity();
                    let keys = keys.and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
                    self.remote = keys.and_then(|keys| tls::parse_key(keys.first()?).ok());
                    if self.quic.side().is_client() {
                        self.id = self.quic.streams().open(Dir::Bi);
                    }
                }
                Event::ConnectionLost { reason } => lost = Err(io::Error::other(reason)),
                _ => {}
            }
        }
        self.id = self.id.or_else(|| self.quic.streams().accept(Dir::Bi));
        let (Some(id), Some(remote)) = (self.id, self.remote) else { return lost };
        let mut stream = self.quic.recv_stream(id);
        let mut chunks = stream.read(true).map_err(io::Error::other)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => self.deframer.feed(&chunk.bytes, |record| on_record(remote, record))?,
                Ok(None) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(ReadError::Blocked) => return lost,
                Err(error) => return Err(io::Error::other(error)),
            }
        }
    }

    pub(crate) fn queue(&mut self, record: &[u8]) -> io::Result<()> {
        self.unsent.push_back([&framing::prefix(record), record].concat().into());
        Ok(())
    }

    /// Sends what is queued, and any acknowledgements and probes. Returns whether QUIC took it all.
    pub(crate) fn write(&mut self, counters: &Counters) -> io::Result<bool> {
        while let (Some(id), Some(record)) = (self.id, self.unsent.front_mut()) {
            match self.quic.send_stream(id).write_chunks(std::slice::from_mut(record)) {
                Ok(written) if written.chunks == 1 => drop(self.unsent.pop_front()),
                Ok(_) | Err(WriteError::Blocked) => break,
                Err(error) => return Err(io::Error::other(error)),
            }
        }
        self.transmit(counters);
        let deadline = self.quic.poll_timeout();
        if deadline != self.deadline {
            self.hub.move_deadline(self.token, std::mem::replace(&mut self.deadline, deadline), deadline);
        }
        Ok(self.unsent.is_empty())
    }

    fn transmit(&mut self, counters: &Counters) {
        while let Some(event) = self.quic.poll_endpoint_events() {
            self.drained |= event.is_drained();
            self.hub.report(self.handle, event).into_iter().for_each(|event| self.quic.handle_event(event));
        }
        let now = Instant::now();
        while let Some(transmit) = self.quic.poll_transmit(now, SEGMENTS, &mut self.packet) {
            self.hub.send(&transmit, &self.packet);
            counters.packets_sent.add(1);
            counters.bytes_sent.add(transmit.size);
            self.packet.clear();
        }
    }

    /// Tells the other end that nothing follows.
    pub(crate) fn finish(&mut self, counters: &Counters) -> io::Result<()> {
        self.id.map(|id| self.quic.send_stream(id).finish());
        self.write(counters).map(drop)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.quic.close(Instant::now(), 0u32.into(), Bytes::new());
        self.transmit(&Counters::default());
        self.hub.move_deadline(self.token, self.deadline, None);
        if !self.drained {
            self.hub.report(self.handle, EndpointEvent::drained());
        }
    }
}
