//! Telling a node whom to keep room for.

use grano_wire::PublicKey;

use crate::host::Host;
use crate::node::endpoint::Endpoint;

impl<H: Host> Endpoint<H> {
    /// Gives `node` a link however full this one is, and never ends that early to make room.
    pub fn keep_room_for(&mut self, node: PublicKey) {
        self.node.directory.lock().room.neighbours.insert(node);
    }

    /// Gives a link to any node that [shows](Self::show_pass) this secret, however full this one is.
    pub fn honour_pass(&mut self, pass: u64) {
        self.node.directory.lock().room.passes.push(pass);
    }

    /// Puts a pass in the hellos that go to `node`.
    pub fn show_pass(&mut self, node: PublicKey, pass: u64) {
        self.node.directory.lock().room.own_passes.insert(node, pass);
    }

    /// Whether this node keeps room for `node`, or has a pass for it. It then does not wait behind that one's crowd.
    pub fn is_close_to(&self, node: &PublicKey) -> bool {
        let room = &self.node.directory.lock().room;
        room.neighbours.contains(node) || room.own_passes.contains_key(node)
    }

    /// Whether the node has begun to shut down, so that its links are ending.
    pub fn is_closing(&self) -> bool {
        self.node.closing.has_begun()
    }

    /// Says what the links' sockets and their buffers take just now.
    pub fn set_socket_bytes(&mut self, bytes: usize) {
        self.node.directory.lock().room.socket_bytes = bytes;
    }
}
