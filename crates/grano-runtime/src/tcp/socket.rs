//! Non-blocking TCP sockets, set up for small packets that must not wait.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use socket2::{Domain, Socket, Type};

use super::loss::{Congestion, Tally};

/// Unsent bytes that the kernel may hold. Beyond this, output waits in the vat, where small frames can
/// pass large ones.
const UNSENT_LIMIT: u32 = 32 * 1024;
const BACKLOG: i32 = 4096;

pub(crate) fn set_congestion(socket: &Socket, congestion: Congestion) -> io::Result<()> {
    socket.set_tcp_congestion(match congestion {
        Congestion::Reno => b"reno",
        Congestion::Bbr => b"bbr",
    })
}

fn socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    set_congestion(&socket, Congestion::Reno)?;
    socket.set_tcp_notsent_lowat(UNSENT_LIMIT)?;
    Ok(socket)
}

/// Accepted sockets inherit the listener's options.
pub(crate) fn listen(address: SocketAddr) -> io::Result<Socket> {
    let listener = socket(address)?;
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
pub(crate) fn connect(address: SocketAddr) -> io::Result<Socket> {
    let socket = socket(address)?;
    // Or the port that the kernel picks could keep a restarting node on this machine from listening.
    socket.set_reuse_address(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// A connection's running totals of packets, or `None` while a retransmission is waiting for its verdict.
pub(crate) fn tally(socket: &Socket) -> io::Result<Option<Tally>> {
    // SAFETY: `tcp_info` is plain integers, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut length = size_of_val(&info) as libc::socklen_t;
        let target = (&raw mut info).cast();
        if libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, target, &mut length) < 0 {
            return Err(io::Error::last_os_error());
        }
        info
    };
    // A duplicate that the other end reports was late, not lost.
    let lost = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
    let tally = Tally { sent: info.tcpi_data_segs_out, lost, queued: info.tcpi_notsent_bytes };
    Ok((info.tcpi_retransmits == 0 && info.tcpi_retrans == 0).then_some(tally))
}
