//! One operator's nodes: where they are now, and where their tenants are.

mod absentees;
mod bequests;
pub(super) mod census;
mod directory;
pub(super) mod greetings;
pub(super) mod membership;
pub(super) mod requests;
mod retirement;
pub(super) mod seeds;

use grano_vat::{Contact, PublicKey};

pub(super) use self::directory::Directory;
pub use self::membership::FleetChange;

/// A ticket names two seeds that are not among its three nodes.
const ENOUGH_SEEDS: usize = 5;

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

    /// Another node takes a seed's place.
    fn remove(&mut self, key: PublicKey) {
        self.nodes.retain(|node| node.key != key);
        if self.seeds.extract_if(.., |seed| seed.key == key).count() > 0 && !self.nodes.is_empty() {
            self.seeds.push(self.nodes.remove(0));
        }
    }

    fn is_seed(&self, key: PublicKey) -> bool {
        self.seeds.iter().any(|seed| seed.key == key)
    }

    fn has(&self, key: PublicKey) -> bool {
        self.everyone().any(|node| node.key == key)
    }
}
