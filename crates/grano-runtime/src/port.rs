//! The node's port, for TCP and UDP. Any thread may free it, so that it is free as soon as the node stops.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;
use socket2::Socket;

use crate::address::may_reach;
use crate::socket;
use crate::wakeup::WAKE;

/// The listening UDP socket, and then those that dial over IPv4 and IPv6.
pub(crate) const UDP_SOCKETS: usize = 3;
pub(crate) const FIRST_UDP_TOKEN: usize = WAKE.0 + 1;
/// TCP connections get the tokens after this.
pub(crate) const LISTENER: Token = Token(FIRST_UDP_TOKEN + UDP_SOCKETS);
/// TCP connections never get this far.
pub(crate) const FIRST_CROWD_TOKEN: Token = Token(usize::MAX / 2);
/// How many ports the kernel may pick for TCP before one is free for UDP too.
const PICKS: usize = 64;

pub(crate) struct Port {
    /// The TCP listener and the UDP socket.
    sockets: Mutex<Option<(Socket, Socket)>>,
    pub(crate) address: SocketAddr,
}

impl Port {
    pub(crate) fn bind(wanted: SocketAddr, registry: &Registry) -> io::Result<Self> {
        let mut picks = if wanted.port() == 0 { 1..PICKS } else { 0..0 };
        loop {
            let listener = socket::listen(wanted)?;
            let address = socket::address_of(&listener)?;
            // A socket shares its port only if both allow it, so this displaces none but one that was freed.
            let datagrams = socket::for_datagrams(address)?;
            datagrams.set_reuse_port(wanted.port() != 0)?;
            match datagrams.bind(&address.into()) {
                Err(error) if error.kind() == ErrorKind::AddrInUse && picks.next().is_some() => continue,
                result => {
                    result.map_err(|error| io::Error::new(error.kind(), format!("for UDP: {error}")))?
                }
            }
            datagrams.set_reuse_port(false)?;
            registry.register(&mut SourceFd(&listener.as_raw_fd()), LISTENER, Interest::READABLE)?;
            return Ok(Self { sockets: Mutex::new(Some((listener, datagrams))), address });
        }
    }

    pub(crate) fn datagrams(&self) -> io::Result<Socket> {
        self.sockets.lock().as_ref().ok_or(ErrorKind::NotConnected)?.1.try_clone()
    }

    /// A socket at `address`, whose port `shared` has. Once the port is free, that would take it from its next owner.
    pub(crate) fn beside(&self, shared: &Socket, address: SocketAddr) -> io::Result<Socket> {
        self.sockets
            .lock()
            .as_ref()
            .map_or(Err(ErrorKind::NotConnected.into()), |_| socket::beside(shared, address))
    }

    /// Makes a socket that takes over from `old`, which is this port's or a dialler's, if `adopt` succeeds.
    pub(crate) fn succeed<T>(
        &self,
        old: &Socket,
        adopt: impl FnOnce(Socket) -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut sockets, address) = (self.sockets.lock(), socket::address_of(old)?);
        let (_, datagrams) = sockets.as_mut().ok_or(ErrorKind::NotConnected)?;
        let new = socket::beside(old, address)?;
        new.set_reuse_port(false)?;
        let adopted = adopt(new.try_clone()?)?;
        if address == self.address {
            *datagrams = new;
        }
        old.set_reuse_port(true).map(|()| adopted)
    }

    /// Whether the listening socket is the one to dial from. The network may pass nothing from the machine's other
    /// addresses.
    pub(crate) fn can_dial(&self, remote: SocketAddr) -> bool {
        let (ours, theirs) = (self.address.ip(), remote.ip());
        may_reach(ours, theirs) || ours.is_unspecified() && ours.is_ipv4() == theirs.is_ipv4()
    }

    pub(crate) fn is_free(&self) -> bool {
        self.sockets.lock().is_none()
    }

    pub(crate) fn accept(&self) -> io::Result<(Socket, SocketAddr)> {
        socket::accept(&self.sockets.lock().as_ref().ok_or(ErrorKind::WouldBlock)?.0)
    }

    /// The UDP socket still has goodbyes to carry, so it only lets another take the port over.
    pub(crate) fn free(&self) {
        self.sockets.lock().take().map(|(_, datagrams)| datagrams.set_reuse_port(true));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_by_which_any_user_could_share_the_port_never_gets_it() -> io::Result<()> {
        let port = Port::bind(([127, 0, 0, 1], 0).into(), mio::Poll::new()?.registry())?;
        let is_taken = || {
            let other = socket::for_datagrams(port.address).unwrap();
            other.set_reuse_address(true).unwrap();
            other.bind(&port.address.into()).is_ok()
        };
        let mut shared = port.datagrams()?;
        std::thread::scope(|scope| {
            let sharing = scope.spawn(|| {
                for _ in 0..2000 {
                    port.beside(&shared, port.address).unwrap();
                    shared = port.succeed(&shared, Ok).unwrap();
                }
            });
            while !sharing.is_finished() {
                assert!(!is_taken());
            }
        });
        port.free();
        assert!(!is_taken(), "nor while it carries its goodbyes");
        Ok(())
    }
}
