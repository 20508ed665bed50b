//! The node's one UDP socket and QUIC endpoint.

use std::collections::BTreeSet;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use foldhash::HashMap;
use parking_lot::Mutex;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint,
    EndpointEvent, ServerConfig, Transmit, TransportConfig,
};
use quinn_udp::{RecvMeta, UdpSocketState};

use crate::poller::Token;
use crate::stats::Counters;
use crate::tls::Tls;

const BATCH: usize = 16;
const DATAGRAM: usize = 64 * 1024;
/// The probe timeout is a round trip plus this.
const MAX_ACK_DELAY: Duration = Duration::from_millis(5);

pub(crate) struct Hub {
    pub(crate) socket: UdpSocket,
    udp: UdpSocketState,
    client: ClientConfig,
    buffer: Mutex<Vec<u8>>,
    state: Mutex<State>,
}

struct State {
    endpoint: Endpoint,
    mail: HashMap<ConnectionHandle, (Token, Vec<ConnectionEvent>)>,
    deadlines: BTreeSet<(Instant, Token)>,
}

pub(crate) type Fresh = (ConnectionHandle, Connection);

impl Hub {
    pub(crate) fn new(socket: UdpSocket, tls: Tls) -> io::Result<Self> {
        let udp = UdpSocketState::new((&socket).into())?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
        let mut acks = AckFrequencyConfig::default();
        acks.max_ack_delay(Some(MAX_ACK_DELAY)).ack_eliciting_threshold(10u32.into());
        let mut transport = TransportConfig::default();
        transport
            .ack_frequency_config(Some(acks))
            .initial_rtt(Duration::from_millis(50))
            .max_idle_timeout(None);
        transport.max_concurrent_bidi_streams(1u32.into()).max_concurrent_uni_streams(0u32.into());
        let transport = Arc::new(transport);
        let crypto = QuicClientConfig::try_from(tls.client).map_err(io::Error::other)?;
        let mut client = ClientConfig::new(Arc::new(crypto));
        client.transport_config(transport.clone());
        let crypto = QuicServerConfig::try_from(tls.server).map_err(io::Error::other)?;
        let mut server = ServerConfig::with_crypto(Arc::new(crypto));
        server.transport_config(transport);
        let endpoint = Endpoint::new(Arc::default(), Some(Arc::new(server)), true, None);
        let state = Mutex::new(State { endpoint, mail: HashMap::default(), deadlines: BTreeSet::new() });
        Ok(Self { socket, udp, client, buffer: Mutex::new(vec![0; BATCH * DATAGRAM]), state })
    }

    pub(crate) fn connect(&self, address: SocketAddr) -> io::Result<Fresh> {
        let endpoint = &mut self.state.lock().endpoint;
        endpoint.connect(Instant::now(), self.client.clone(), address, "0.0.0.0").map_err(io::Error::other)
    }

    /// Sorts what has arrived into mailboxes. Returns their owners, and the new connections.
    pub(crate) fn receive(&self, counters: &Counters) -> (Vec<Token>, Vec<Fresh>) {
        let (mut owners, mut fresh, mut response) = (Vec::new(), Vec::new(), Vec::new());
        let mut buffer = self.buffer.lock();
        let mut slices: Vec<_> = buffer.chunks_mut(DATAGRAM).map(IoSliceMut::new).collect();
        let mut metas = [RecvMeta::default(); BATCH];
        while let Ok(count) = self.udp.recv((&self.socket).into(), &mut slices, &mut metas) {
            let (mut state, now) = (self.state.lock(), Instant::now());
            for (meta, slice) in metas.iter().zip(&slices).take(count) {
                counters.packets_received.add(1);
                counters.bytes_received.add(meta.len);
                for datagram in slice[..meta.len].chunks(meta.stride.max(1)).map(BytesMut::from) {
                    response.clear();
                    match state.endpoint.handle(now, meta.addr, None, None, datagram, &mut response) {
                        Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                            if let Some((token, mail)) = state.mail.get_mut(&handle) {
                                owners.extend(mail.is_empty().then_some(*token));
                                mail.push(event);
                            }
                        }
                        Some(DatagramEvent::NewConnection(incoming)) => {
                            fresh.extend(state.endpoint.accept(incoming, now, &mut response, None).ok());
                        }
                        Some(DatagramEvent::Response(transmit)) => self.send(&transmit, &response),
                        None => {}
                    }
                }
            }
            if count < BATCH {
                break;
            }
        }
        (owners, fresh)
    }

    /// A packet that cannot be sent counts as lost.
    pub(crate) fn send(&self, transmit: &Transmit, bytes: &[u8]) {
        let Transmit { destination, size, segment_size, .. } = *transmit;
        let contents = &bytes[..size];
        let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        let _ = self.udp.try_send((&self.socket).into(), &transmit);
    }

    pub(crate) fn register(&self, handle: ConnectionHandle, token: Token) {
        self.state.lock().mail.insert(handle, (token, Vec::new()));
    }

    pub(crate) fn take_mail(&self, handle: ConnectionHandle) -> Vec<ConnectionEvent> {
        self.state.lock().mail.get_mut(&handle).map(|(_, mail)| std::mem::take(mail)).unwrap_or_default()
    }

    pub(crate) fn report(&self, handle: ConnectionHandle, event: EndpointEvent) -> Option<ConnectionEvent> {
        let mut state = self.state.lock();
        if event.is_drained() {
            state.mail.remove(&handle);
        }
        state.endpoint.handle_event(handle, event)
    }

    pub(crate) fn move_deadline(&self, token: Token, from: Option<Instant>, to: Option<Instant>) {
        let deadlines = &mut self.state.lock().deadlines;
        from.map(|from| deadlines.remove(&(from, token)));
        deadlines.extend(to.map(|to| (to, token)));
    }

    pub(crate) fn pop_due(&self, now: Instant) -> Option<Token> {
        let deadlines = &mut self.state.lock().deadlines;
        deadlines.first().filter(|(at, _)| *at <= now)?;
        deadlines.pop_first().map(|(_, token)| token)
    }

    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.state.lock().deadlines.first().map(|(at, _)| *at)
    }
}
