//! Which process a socket belongs to. All nodes share one address, so that is how a relay tells them apart.
//!
//! A flow carries nothing until this is known, and a stalled link makes more flows. So it must be quick.

use std::fs::{read_dir, read_link};
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, IPPROTO_TCP, IPPROTO_UDP, SockDiagMessage};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_SOCK_DIAG;

const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub struct Owner {
    /// An index into the process ids, or their number for the auditor itself.
    pub node: usize,
    descriptor: PathBuf,
    socket: PathBuf,
}

impl Owner {
    pub fn of_stream(sender: SocketAddr, relay: SocketAddr, pids: &[u32]) -> Result<Self> {
        Self::among(inode(IPPROTO_TCP, sender, relay)?, pids)
    }

    pub fn of_datagram(sender: SocketAddr, relay: SocketAddr, pids: &[u32]) -> Result<Self> {
        // For UDP the kernel gives the socket of the destination.
        Self::among(inode(IPPROTO_UDP, relay, sender)?, pids)
    }

    fn among(inode: u32, pids: &[u32]) -> Result<Self> {
        let socket = PathBuf::from(format!("socket:[{inode}]"));
        let search = |(node, pid): (usize, &u32)| {
            let files = read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
            files
                .map(|file| Self { node, descriptor: file.path(), socket: socket.clone() })
                .find(Self::has_socket)
        };
        pids.iter().chain([&std::process::id()]).enumerate().find_map(search).context("the sender has gone")
    }

    /// Once it has not, the port may be some other program's.
    pub fn has_socket(&self) -> bool {
        read_link(&self.descriptor).is_ok_and(|target| target == self.socket)
    }
}

fn inode(protocol: u8, source: SocketAddr, destination: SocketAddr) -> Result<u32> {
    let socket_id = SocketId {
        source_address: source.ip(),
        source_port: source.port(),
        destination_address: destination.ip(),
        destination_port: destination.port(),
        interface_id: 0,
        cookie: ANY_COOKIE,
    };
    let (extensions, states) = (ExtensionFlags::empty(), StateFlags::all());
    let request = InetRequest { family: AF_INET, protocol, extensions, states, socket_id };
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let (kernel, mut bytes) = (Socket::new(NETLINK_SOCK_DIAG)?, vec![0; request.buffer_len()]);
    request.serialize(&mut bytes);
    kernel.send(&bytes, 0)?;
    match NetlinkMessage::deserialize(&kernel.recv_from_full()?.0)?.payload {
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) => Ok(found.header.inode),
        _ => bail!("the sender has gone"),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn it_finds_the_senders_socket_and_notices_its_end() -> Result<()> {
        let (listener, relay) = (TcpListener::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?);
        let (stream, socket) = (TcpStream::connect(listener.local_addr()?)?, UdpSocket::bind("127.0.0.1:0")?);
        let of_stream = Owner::of_stream(stream.local_addr()?, listener.local_addr()?, &[])?;
        let of_datagram = Owner::of_datagram(socket.local_addr()?, relay.local_addr()?, &[])?;
        assert!(of_stream.descriptor.ends_with(stream.as_raw_fd().to_string()));
        assert!(of_datagram.descriptor.ends_with(socket.as_raw_fd().to_string()));
        drop(socket);
        assert!(of_stream.has_socket() && !of_datagram.has_socket());
        Ok(())
    }
}
