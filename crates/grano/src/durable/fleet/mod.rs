//! One operator's nodes: where they are now, and where their tenants are.

mod directory;
pub(super) mod greetings;
pub(super) mod seeds;

use grano_vat::{Contact, PublicKey};

pub(super) use self::directory::Directory;

/// The nodes of one operator, for [`NodeBuilder::fleet`](crate::NodeBuilder::fleet).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    /// The nodes that are told where each tenant is. A ticket names two, and follows its host while one answers.
    pub seeds: Vec<Contact>,
    /// The other nodes. A seed takes addresses only from its fleet.
    pub nodes: Vec<Contact>,
}

impl Fleet {
    fn everyone(&self) -> impl Iterator<Item = &Contact> {
        self.seeds.iter().chain(&self.nodes)
    }

    fn is_seed(&self, key: PublicKey) -> bool {
        self.seeds.iter().any(|seed| seed.key == key)
    }

    fn has(&self, key: PublicKey) -> bool {
        self.everyone().any(|node| node.key == key)
    }
}
