//! Where datagrams go.

use std::net::{IpAddr, SocketAddr};

use grano_vat::wire::put;

use crate::datagram::{Datagram, HEADER, Header, Seal, TAG};
use crate::noise::Key;

/// The most bytes and datagrams that Linux takes in one write.
const TRAIN_BYTES: usize = 65_000;
const TRAIN_LENGTH: usize = 64;

/// The two ends of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    /// The other node's.
    pub remote: SocketAddr,
    /// Where it reached the listening socket, so that replies come from there. `None` where this node dials.
    pub local: Option<IpAddr>,
}

/// What sends datagrams. It may lose them.
pub trait Socket {
    /// Sends `bytes` as datagrams of `size`, of which the last may be shorter.
    fn send(&mut self, address: Address, bytes: &[u8], size: usize);
}

/// Sends a datagram that is not sealed.
pub fn send_plain(socket: &mut dyn Socket, address: Address, datagram: &Datagram<'_>, at_least: usize) {
    let mut bytes = Vec::with_capacity(at_least);
    put(datagram, &mut bytes);
    bytes.resize(bytes.len().max(at_least), 0);
    socket.send(address, &bytes, bytes.len());
}

/// Sealed datagrams on their way to one address. Those of equal size leave in one write.
pub struct Train<'a> {
    socket: &'a mut dyn Socket,
    pub address: Address,
    /// Finished datagrams, and then the one that is being written.
    pub bytes: &'a mut Vec<u8>,
    finished: usize,
    size: usize,
}

impl<'a> Train<'a> {
    pub fn new(socket: &'a mut dyn Socket, address: Address, bytes: &'a mut Vec<u8>) -> Self {
        Self { socket, address, bytes, finished: 0, size: 0 }
    }

    /// Starts a datagram. The caller appends its body to `bytes`.
    pub fn begin(&mut self, header: Header) {
        put(&Datagram::Sealed(header), self.bytes);
    }

    pub fn body(&self) -> &[u8] {
        &self.bytes[self.finished + HEADER..]
    }

    /// The size of the datagram that is being written, if it ended now.
    pub fn len(&self) -> usize {
        self.bytes.len() - self.finished + TAG
    }

    /// Pads the datagram, seals it, and returns its size and seal.
    pub fn finish(&mut self, key: &Key, at_least: usize) -> (usize, Seal) {
        let size = self.len().max(at_least);
        self.bytes.resize(self.finished + size, 0);
        key.seal(&mut self.bytes[self.finished..]);
        let seal = Seal::of(&self.bytes[self.finished..]).expect("it is the size of a datagram");
        if size > self.size {
            self.depart();
            self.size = size;
        }
        self.finished += size;
        if size < self.size || self.finished + size > TRAIN_BYTES.min(TRAIN_LENGTH * size) {
            self.depart();
        }
        (size, seal)
    }

    /// Sends the finished datagrams.
    pub fn depart(&mut self) {
        if self.finished > 0 {
            self.socket.send(self.address, &self.bytes[..self.finished], self.size);
            self.bytes.drain(..self.finished);
        }
        (self.finished, self.size) = (0, 0);
    }
}
