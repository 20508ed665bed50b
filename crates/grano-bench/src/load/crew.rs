//! Peers that run one sort of the load's own work.
//!
//! A node is fair between peers, and a peer runs its tasks in order. So work that must not wait for other
//! work needs a peer of its own, and work that must keep up with busy tenants needs several.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano::{Node, Peer};

const SIZE: usize = 16;

pub struct Crew {
    pub members: [Peer; SIZE],
    turns: AtomicUsize,
}

impl Crew {
    pub fn new(node: &Node) -> Self {
        Self { members: std::array::from_fn(|_| node.transient_peer()), turns: AtomicUsize::new(0) }
    }

    /// Each member in turn.
    pub fn next(&self) -> &Peer {
        &self.members[self.turns.fetch_add(1, Relaxed) % SIZE]
    }
}
