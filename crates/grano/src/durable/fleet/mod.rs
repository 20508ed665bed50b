//! One operator's nodes: where they are now, and where their tenants are.
//!
//! # On the wire
//!
//! These are calls on the root of a node's own peer, with `bin` arguments in postcard:
//!
//! - `fleet`, from a node of the same fleet, moves a tenant or changes the fleet. `requests` has its argument.
//! - `announce` gives a seed up to 64 signed addresses. It saves each, unless it has one with more moves. A server
//!   announces at each change, and hourly.
//! - `greet`, from a member of the same ledger or a node of the fleet, takes and replies a map from a node's key to
//!   a serial number and its hints. For the two nodes and the members of their shared ledgers, each keeps the entry
//!   with the higher number. A seed adds its whole fleet's.
//!
//! At a keeper, a peer's own root also takes `revoke` with a grant's id, from that peer's home alone.

mod bequests;
pub(super) mod census;
pub(super) mod claims;
mod directory;
pub(super) mod greetings;
mod history;
pub(super) mod membership;
pub(super) mod news;
pub(super) mod placement;
mod questions;
pub(super) mod relief;
pub(super) mod requests;
mod retirement;
mod room;
pub(super) mod seeds;
pub(super) mod stand_ins;
mod trial;

use std::collections::BTreeSet;

use grano_vat::{Contact, PublicKey};

pub(super) use self::directory::Directory;
pub(super) use self::history::forget_history;
pub use self::membership::FleetChange;
pub use self::placement::Placement;
pub(crate) use self::questions::Channel;

/// A ticket names two seeds that are not among its three nodes.
const ENOUGH_SEEDS: usize = 5;

/// Of keys that are in order.
fn fingerprint(keys: impl IntoIterator<Item = PublicKey>) -> history::Digest {
    history::digest(&Vec::from_iter(keys.into_iter().flat_map(|key| key.0)))
}

/// The nodes of one operator, for [`NodeBuilder::fleet`](crate::NodeBuilder::fleet).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    /// The nodes that are told where each tenant is. A ticket names two, and follows its host while one answers.
    pub seeds: Vec<Contact>,
    /// The other nodes. Any node of a fleet can move peers to the others, so list only your own.
    pub nodes: Vec<Contact>,
}

impl Fleet {
    /// The seeds, and then the other nodes.
    pub fn everyone(&self) -> impl Iterator<Item = &Contact> {
        self.seeds.iter().chain(&self.nodes)
    }

    /// Adds a node that it lacks. The first five are seeds.
    pub fn add(&mut self, node: Contact) {
        if !self.has(node.key) {
            if self.seeds.len() < ENOUGH_SEEDS { &mut self.seeds } else { &mut self.nodes }.push(node);
        }
    }

    /// Nodes that have the same one list the same nodes, whichever are seeds and in whatever order.
    pub fn fingerprint(&self) -> u128 {
        u128::from_le_bytes(fingerprint(self.keys()))
    }

    fn keys(&self) -> BTreeSet<PublicKey> {
        self.everyone().map(|node| node.key).collect()
    }

    pub(super) fn is_seed(&self, key: PublicKey) -> bool {
        self.seeds.iter().any(|seed| seed.key == key)
    }

    fn has(&self, key: PublicKey) -> bool {
        self.everyone().any(|node| node.key == key)
    }
}
