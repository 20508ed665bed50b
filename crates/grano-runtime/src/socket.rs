//! Sockets, set up for small packets that must not wait.

use std::io;
use std::net::{IpAddr, SocketAddr};

use mio::event::Event;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};

/// Unsent bytes that the kernel may hold. Beyond this, output waits in the vat, where small frames can
/// pass large ones.
const UNSENT_LIMIT: usize = 32 * 1024;
const BBR: &[u8] = b"bbr";
const BACKLOG: i32 = 4096;
/// The kernel gives as much of this as its limits allow. One buffer serves all links.
pub(crate) const BUFFER_BYTES: usize = 4 << 20;

/// The process's limit on open files.
pub(crate) fn descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

pub(crate) fn has_hung_up(event: &Event) -> bool {
    event.is_read_closed() || event.is_error()
}

pub(crate) fn address_of(socket: &Socket) -> io::Result<SocketAddr> {
    Ok(socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidData)?)
}

pub(crate) fn for_datagrams(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    Ok(socket)
}

/// Another UDP socket at the port of `first`, with buffers of the same size. Only `first` keeps others out.
///
/// UDP sockets share a port by `SO_REUSEPORT`, which admits only this user's. `SO_REUSEADDR` would admit anyone's.
pub(crate) fn beside(first: &Socket, address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Linux reports twice what was asked for.
    socket.set_recv_buffer_size(first.recv_buffer_size()? / 2)?;
    socket.set_send_buffer_size(first.send_buffer_size()? / 2)?;
    socket.set_reuse_port(true)?;
    first.set_reuse_port(true)?;
    let bound = socket.bind(&address.into());
    first.set_reuse_port(false).and(bound).map(|()| socket)
}

fn for_stream(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    // The others take random loss for congestion, and a busy link then collapses. A kernel may not offer it.
    let _ = socket.set_tcp_congestion(BBR);
    Ok(socket)
}

/// Has BBR forget what it has learnt, if the socket uses it. The window stays.
pub(crate) fn restart_bbr(socket: &Socket) {
    if socket.tcp_congestion().is_ok_and(|name| name.split(|&byte| byte == 0).next() == Some(BBR)) {
        let _ = socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_congestion(BBR));
    }
}

/// The socket reports room only while it holds fewer unsent bytes than this.
pub(crate) fn limit_unsent(socket: &Socket, bytes: usize) -> io::Result<()> {
    socket.set_tcp_notsent_lowat(bytes.min(UNSENT_LIMIT) as u32)
}

/// Accepted sockets inherit the listener's options.
pub(crate) fn listen(address: SocketAddr) -> io::Result<Socket> {
    let listener = for_stream(address)?;
    listener.set_reuse_address(true)?;
    listener.bind(&address.into())?;
    listener.listen(BACKLOG)?;
    Ok(listener)
}

pub(crate) fn accept(listener: &Socket) -> io::Result<(Socket, SocketAddr)> {
    let (socket, address) = listener.accept4(libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK)?;
    Ok((socket, address.as_socket().ok_or(io::ErrorKind::InvalidData)?))
}

/// Starts to connect. Writes would block until that succeeds, and fail if it does not.
pub(crate) fn connect(address: SocketAddr, from: Option<IpAddr>) -> io::Result<Socket> {
    let socket = for_stream(address)?;
    // Or the port that the kernel picks could keep a restarting node on this machine from listening.
    socket.set_reuse_address(true)?;
    from.map(|ip| socket.bind(&SocketAddr::new(ip, 0).into())).transpose()?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}
