//! The node's UDP socket, and one for each address family that it cannot dial from there.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::BytesMut;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_proto::Transmit;
use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::net::sockopt::{ip_mtu, ipv6_mtu};

use crate::stats::Counters;
use crate::wakeup::WAKE;

/// The kernel may allow less.
const BUFFER_BYTES: usize = 4 << 20;
/// Datagrams in one read. Each may be several that the kernel has merged.
const READS: usize = 16;
const READ_SIZE: usize = 64 << 10;
const WRITE_SIZE: usize = 64_000;

pub(crate) struct Socket {
    /// The first listens. The others only dial.
    ports: Vec<Port>,
    registry: Registry,
    pub(crate) address: SocketAddr,
    counters: Arc<Counters>,
    input: Vec<u8>,
    /// Packets for one address, of which all but the last have one size, so that they can leave in one write.
    output: Vec<u8>,
    run: Option<Run>,
}

struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
    ip: IpAddr,
}

#[derive(Clone, Copy)]
struct Run {
    destination: SocketAddr,
    source: Option<IpAddr>,
    segment: usize,
}

/// A packet, who sent it, and which of our addresses it came to if that one listens.
pub(super) type Arrival = (BytesMut, SocketAddr, Option<IpAddr>);

impl Port {
    fn bind(address: SocketAddr, registry: &Registry) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), BUFFER_BYTES)?;
        // quinn-udp asks for these with every packet, and nothing here reads them.
        switch_off(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
        switch_off(&socket, libc::IPPROTO_IP, libc::IP_RECVTOS);
        if !address.ip().is_unspecified() {
            switch_off(&socket, libc::IPPROTO_IP, libc::IP_PKTINFO);
        }
        registry.register(&mut SourceFd(&socket.as_raw_fd()), Token(WAKE.0 + 1), Interest::READABLE)?;
        Ok(Self { socket, state, ip: address.ip() })
    }

    fn can_dial(&self, remote: IpAddr) -> bool {
        let is_local = self.ip == Ipv4Addr::LOCALHOST || self.ip == Ipv6Addr::LOCALHOST;
        self.ip.is_ipv4() == remote.is_ipv4() && (!is_local || self.ip == remote)
    }
}

impl Socket {
    pub(crate) fn bind(
        address: SocketAddr,
        registry: &Registry,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let port = Port::bind(address, registry)?;
        Ok(Self {
            address: port.socket.local_addr()?,
            ports: vec![port],
            registry: registry.try_clone()?,
            counters,
            input: vec![0; READS * READ_SIZE],
            output: Vec::new(),
            run: None,
        })
    }

    /// Makes sure that `remote` can be dialled.
    pub(super) fn prepare(&mut self, remote: SocketAddr) -> io::Result<()> {
        if !self.ports.iter().any(|port| port.can_dial(remote.ip())) {
            self.ports.push(Port::bind(any_port(remote), &self.registry)?);
        }
        Ok(())
    }

    /// Reads each socket once. Returns whether there may be more.
    pub(super) fn read(&mut self, arrivals: &mut Vec<Arrival>) -> bool {
        let mut chunks = self.input.chunks_mut(READ_SIZE);
        let mut buffers: [_; READS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().expect("one for each read")));
        let (mut metas, mut has_more) = ([RecvMeta::default(); READS], false);
        for (index, Port { socket, state, ip }) in self.ports.iter().enumerate() {
            let read = state.recv(socket.into(), &mut buffers, &mut metas);
            has_more |= read
                .as_ref()
                .map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |count| *count == READS);
            for (meta, buffer) in metas.iter().zip(&buffers).take(read.unwrap_or(0)) {
                let local = (index == 0).then(|| meta.dst_ip.unwrap_or(*ip));
                let packets = buffer[..meta.len].chunks(meta.stride.max(1));
                arrivals.extend(packets.map(|packet| (packet.into(), meta.addr, local)));
                self.counters.packets_received.add(1);
                self.counters.bytes_received.add(meta.len);
            }
        }
        has_more
    }

    /// How many packets of this size one write may hold.
    pub(super) fn max_segments(&self, size: usize) -> usize {
        (WRITE_SIZE / size).clamp(1, self.ports[0].state.max_gso_segments())
    }

    /// Takes packets, which leave by [`Self::flush`] at the latest.
    pub(super) fn queue(&mut self, transmit: &Transmit, bytes: &[u8]) {
        let (segment, queued) = (transmit.segment_size.unwrap_or(bytes.len()), self.output.len());
        let joins = self.run.is_some_and(|run| {
            (run.destination, run.source) == (transmit.destination, transmit.src_ip)
                && queued.is_multiple_of(run.segment)
                && (segment == run.segment || bytes.len() < run.segment)
                && queued + bytes.len() <= run.segment * self.max_segments(run.segment)
        });
        if !joins {
            self.flush();
            self.run = Some(Run { destination: transmit.destination, source: transmit.src_ip, segment });
        }
        self.output.extend_from_slice(bytes);
    }

    /// A packet that the kernel will not take is lost, and is repaired like any other.
    pub(super) fn flush(&mut self) {
        let Some(Run { destination, source, segment }) = self.run.take() else { return };
        // Only a connection that was accepted has a source.
        let port = self.ports.iter().find(|port| source.is_some() || port.can_dial(destination.ip()));
        let Some(Port { socket, state, ip }) = port else { return self.output.clear() };
        let (contents, source) = (&self.output[..], source.filter(|_| ip.is_unspecified()));
        let _ = if contents.len() == segment && source.is_none() {
            socket.send_to(contents, destination).map(drop)
        } else {
            let (segment_size, src_ip) = (Some(segment), source);
            let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip };
            state.try_send(socket.into(), &transmit)
        };
        self.counters.packets_sent.add(1);
        self.counters.bytes_sent.add(contents.len());
        self.output.clear();
    }
}

/// The largest payload that the first hop towards `remote` takes. It fails if there is no route.
pub(super) fn payload_limit(remote: SocketAddr) -> io::Result<u16> {
    let probe = UdpSocket::bind(any_port(remote))?;
    probe.connect(remote)?;
    let (mtu, headers) = if remote.is_ipv4() { (ip_mtu(&probe)?, 28) } else { (ipv6_mtu(&probe)?, 48) };
    Ok(mtu.saturating_sub(headers).try_into().unwrap_or(u16::MAX))
}

fn any_port(remote: SocketAddr) -> SocketAddr {
    if remote.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() }
}

fn switch_off(socket: &UdpSocket, level: libc::c_int, option: libc::c_int) {
    let (off, length): (libc::c_int, _) = (0, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `off`, which outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const off).cast(), length) };
}
