//! Where to look for a tenant, and its signed word for that.

use std::sync::Arc;

use grano_vat::{Contact, PublicKey, Reach};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const DOMAIN: &str = "grano/6/address";

/// These bound the dialling that a stranger's ticket can cause.
const MAX_NODES: usize = 8;
const MAX_SEEDS: usize = 2;

/// Addresses that have been made lately, by their home's key. A program may hold millions of tickets for a few homes.
static RECENT: [Mutex<Option<Address>>; 1024] = [const { Mutex::new(None) }; 1024];
/// One whose hints take more than this is not kept there.
const MOST_KEPT_BYTES: usize = 1024;

/// A contact as tickets, records and requests hold it.
pub(crate) type Written = ([u8; 32], Vec<String>);

pub(crate) fn written(contacts: &[Contact]) -> Vec<Written> {
    contacts.iter().map(|contact| (contact.key.0, contact.hints.clone())).collect()
}

pub(crate) fn contacts(written: Vec<Written>) -> impl Iterator<Item = Contact> {
    written.into_iter().map(|(key, hints)| Contact { key: PublicKey(key), hints })
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Address {
    /// The home, then its keepers. Never empty. Only these are shown a secret.
    pub nodes: Arc<[Contact]>,
    /// Other nodes, which know where the tenant has gone.
    pub seeds: Arc<[Contact]>,
}

impl Address {
    #[cfg(any(test, feature = "ledger"))]
    pub fn new(home: Contact, keepers: impl Iterator<Item = Contact>, seeds: Vec<Contact>) -> Self {
        let nodes: Arc<[_]> = std::iter::once(home).chain(keepers).take(MAX_NODES).collect();
        let seeds = seeds.into_iter().filter(|seed| nodes.iter().all(|node| node.key != seed.key));
        Self { seeds: seeds.take(MAX_SEEDS).collect(), nodes }.shared()
    }

    pub fn read(nodes: Vec<Written>, seeds: Vec<Written>) -> Option<Self> {
        let fits = (1..=MAX_NODES).contains(&nodes.len()) && seeds.len() <= MAX_SEEDS;
        fits.then(|| Self { nodes: contacts(nodes).collect(), seeds: contacts(seeds).collect() }.shared())
    }

    /// An equal one, which shares its memory with others if it can.
    fn shared(self) -> Self {
        let [low, high, ..] = self.nodes[0].key.0;
        let mut recent = RECENT[usize::from(u16::from_le_bytes([low, high])) % RECENT.len()].lock();
        if let Some(known) = recent.as_ref().filter(|known| **known == self) {
            return known.clone();
        }
        let hints = self.everyone().flat_map(|node| &node.hints);
        if hints.map(|hint| size_of::<String>() + hint.len()).sum::<usize>() <= MOST_KEPT_BYTES {
            *recent = Some(self.clone());
        }
        self
    }

    /// As it must be kept if it has come from a node with this reach.
    pub fn confined(&self, reach: Reach) -> Self {
        let confine = |contacts: &[Contact]| contacts.iter().map(|it| reach.confine(it)).collect();
        Self { nodes: confine(&self.nodes), seeds: confine(&self.seeds) }.shared()
    }

    /// Whether looking here tries all that looking at `other` would.
    pub fn covers(&self, other: &Self) -> bool {
        (self.nodes.len(), self.seeds.len()) == (other.nodes.len(), other.seeds.len())
            && self.everyone().zip(other.everyone()).all(|(own, other)| Reach::covers(own, other))
    }

    pub fn everyone(&self) -> impl Iterator<Item = &Contact> {
        self.nodes.iter().chain(&*self.seeds)
    }
}

impl Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (written(&self.nodes), written(&self.seeds)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (nodes, seeds) = Deserialize::deserialize(deserializer)?;
        Self::read(nodes, seeds)
            .ok_or_else(|| serde::de::Error::custom("an address has too few or too many nodes"))
    }
}

/// What a tenant signs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notice {
    pub host: [u8; 32],
    /// How many homes it has left. A seed keeps the notice with the most.
    pub moves: u64,
    pub address: Address,
}

impl Notice {
    #[cfg(any(test, feature = "ledger"))]
    pub fn sign(key: &grano_vat::SecretKey, moves: u64, address: Address) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&Self { host: key.public().0, moves, address })
            .expect("arrays and strings always encode");
        bytes.extend(key.sign(DOMAIN, &bytes));
        bytes
    }

    /// `None` unless the tenant that it names has signed it.
    pub fn check(signed: &[u8]) -> Option<Self> {
        let (body, signature) = signed.split_last_chunk()?;
        postcard::from_bytes(body).ok().filter(|it: &Self| PublicKey(it.host).verify(DOMAIN, body, signature))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_addresses_share_their_memory_and_others_stay_as_they_were_read() {
        let read = |hint: &str| Address::read(vec![([0xa7; 32], vec![hint.into()])], Vec::new()).unwrap();
        // Another test's address may take the place between two readings.
        assert!((0..10).any(|_| Arc::ptr_eq(&read("here:1").nodes, &read("here:1").nodes)));
        assert_eq!(read("there:2").nodes[0].hints, ["there:2"]);
        assert_eq!(Arc::strong_count(&read(&"x".repeat(MOST_KEPT_BYTES)).nodes), 1);
    }
}
