//! The UDP sockets under the datagram transport.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use grano_transport::Address;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::Socket;

use crate::port::{FIRST_UDP_TOKEN, Port, UDP_SOCKETS};
use crate::socket;
use crate::stats::Counters;

/// What one read may return. The kernel merges datagrams up to this size.
const READS: usize = 16;
const READ_BYTES: usize = 1 << 16;

struct Bound {
    socket: Socket,
    state: UdpSocketState,
    may_have_input: bool,
}

pub(crate) struct UdpSockets {
    sockets: [Option<Bound>; UDP_SOCKETS],
    listening: SocketAddr,
    registry: Registry,
    counters: Arc<Counters>,
}

/// Room for what one read returns.
pub(crate) struct Inbox {
    bytes: Vec<u8>,
    reads: [RecvMeta; READS],
}

impl Default for Inbox {
    fn default() -> Self {
        Self { bytes: vec![0; READS * READ_BYTES], reads: [RecvMeta::default(); READS] }
    }
}

impl UdpSockets {
    pub(crate) fn new(port: &Port, registry: &Registry, counters: Arc<Counters>) -> io::Result<Self> {
        let (sockets, registry) = (Default::default(), registry.try_clone()?);
        let mut this = Self { sockets, listening: port.address, registry, counters };
        this.add(0, port.datagrams()?)?;
        Ok(this)
    }

    fn add(&mut self, index: usize, socket: Socket) -> io::Result<()> {
        let state = UdpSocketState::new((&socket).into())?;
        let token = Token(FIRST_UDP_TOKEN + index);
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        self.sockets[index] = Some(Bound { socket, state, may_have_input: true });
        Ok(())
    }

    /// Notes an event. Returns whether it was for one of these sockets.
    pub(crate) fn notice(&mut self, token: Token) -> bool {
        let bound = self.sockets.get_mut(token.0 - FIRST_UDP_TOKEN).and_then(Option::as_mut);
        bound.map(|bound| bound.may_have_input = true).is_some()
    }

    pub(crate) fn has_input(&self) -> bool {
        self.sockets.iter().flatten().any(|bound| bound.may_have_input)
    }

    /// Reads each socket once. `take` gets the sockets back, so that it can reply.
    pub(crate) fn read(&mut self, inbox: &mut Inbox, mut take: impl FnMut(&mut Self, Address, &mut [u8])) {
        for index in 0..UDP_SOCKETS {
            let Some(bound) = self.sockets[index].as_mut().filter(|bound| bound.may_have_input) else {
                continue;
            };
            let mut chunks = inbox.bytes.chunks_mut(READ_BYTES).map(IoSliceMut::new);
            let mut buffers: [_; READS] = std::array::from_fn(|_| chunks.next().expect("it was made so"));
            let result = bound.state.recv((&bound.socket).into(), &mut buffers, &mut inbox.reads);
            let count = *result.as_ref().unwrap_or(&0);
            bound.may_have_input =
                result.map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |_| count == READS);
            for (buffer, read) in buffers.iter_mut().zip(&inbox.reads[..count]) {
                let address = Address { remote: read.addr, local: read.dst_ip.filter(|_| index == 0) };
                self.counters.bytes_received.add(read.len);
                for datagram in buffer[..read.len].chunks_mut(read.stride.max(1)) {
                    self.counters.packets_received.add(1);
                    take(self, address, datagram);
                }
            }
        }
    }

    /// The socket to dial from. A listening socket that is bound to one address may have no route elsewhere.
    fn dialler(&mut self, remote: SocketAddr) -> io::Result<usize> {
        let (ours, theirs) = (self.listening.ip(), remote.ip());
        if ours == theirs || ours.is_unspecified() && ours.is_ipv4() == theirs.is_ipv4() {
            return Ok(0);
        }
        let (index, any) = match theirs {
            IpAddr::V4(_) => (1, SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0))),
            IpAddr::V6(_) => (2, SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0))),
        };
        if self.sockets[index].is_none() {
            let socket = socket::for_datagrams(any)?;
            socket.bind(&any.into())?;
            self.add(index, socket)?;
        }
        Ok(index)
    }
}

impl grano_transport::Socket for UdpSockets {
    /// Whatever the kernel refuses is lost, and the transport finds that out as it does any loss.
    fn send(&mut self, Address { remote, local }: Address, bytes: &[u8], size: usize) {
        let Ok(index) = local.map_or_else(|| self.dialler(remote), |_| Ok(0)) else { return };
        let Bound { socket, state, .. } = self.sockets[index].as_ref().expect("it has been bound");
        let src_ip = local.filter(|_| self.listening.ip().is_unspecified());
        for contents in bytes.chunks(size * state.max_gso_segments()) {
            let transmit =
                Transmit { destination: remote, ecn: None, contents, segment_size: Some(size), src_ip };
            if state.try_send(socket.into(), &transmit).is_ok() {
                self.counters.packets_sent.add(contents.len().div_ceil(size));
                self.counters.bytes_sent.add(contents.len());
            }
        }
    }
}
