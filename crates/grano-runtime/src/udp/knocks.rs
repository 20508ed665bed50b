//! Finds out whether an address that refuses TCP refuses datagrams too.
//!
//! If it does not, a firewall may be refusing for a node that is only slow to answer. The shared sockets hear of
//! no refusals, so this sends one byte from a connected socket. No node answers that.

use std::collections::hash_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use grano_vat::Time;
use socket2::{Domain, Socket, Type};

use crate::socket;

const MAX_SOCKETS: usize = 256;
/// How long a refusal counts, and an unused socket stays. A host may send only one refusal a second.
const MEMORY: Duration = Duration::from_secs(3);

struct Knock {
    socket: Socket,
    used: Time,
    refused_until: Time,
}

#[derive(Default)]
pub(crate) struct Knocks(HashMap<SocketAddr, Knock>);

fn connect(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.connect(&address.into()).map(|()| socket)
}

impl Knocks {
    /// Knocks, and says whether recent knocks have all gone unrefused. Without a socket for it, it says no.
    pub(crate) fn may_listen(&mut self, now: Time, address: SocketAddr) -> bool {
        let has_room = self.0.len() < MAX_SOCKETS.min(socket::descriptors() / 16);
        let knock = match self.0.entry(address) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let Some(Ok(socket)) = has_room.then(|| connect(address)) else { return false };
                new.insert(Knock { socket, used: now, refused_until: Time(0) })
            }
        };
        // The send reports the last knock's refusal. On loopback this one's has come already.
        if knock.socket.send(&[0]).is_err() || !matches!(knock.socket.take_error(), Ok(None)) {
            knock.refused_until = now + MEMORY;
        }
        knock.used = now;
        now >= knock.refused_until
    }

    pub(crate) fn tidy(&mut self, now: Time) {
        self.0.retain(|_, knock| now < knock.used + MEMORY);
    }
}
