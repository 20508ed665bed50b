//! How a link is found, and what other links may know of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use grano_wire::{PublicKey, Time};

use crate::effort::{Sorted, SortedSet};
use crate::ids::LinkKey;
use crate::shared::room::{Claimant, Crowding, Room};
use crate::slab::{Hasher, Id, Map};

/// One node's certificates may cause unanswered dials up to this part of the room that is left.
const DIAL_SHARE: usize = 8;
/// More than a transport can make in a lease.
const MAX_OFFERS: usize = 65_536;
pub const MAX_HINTS: usize = 8;

const MAX_HINT_BYTES: usize = 120;

/// The hints that are kept. They fit a hello into one datagram.
pub fn usable_hints<'a>(hints: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    let mut seen = BTreeSet::new();
    hints.filter(|hint| hint.len() <= MAX_HINT_BYTES && seen.insert(*hint)).take(MAX_HINTS).collect()
}

/// An open link.
pub struct Listing {
    pub link: LinkKey,
    pub hints: Arc<str>,
    /// The other node has answered.
    pub is_bound: bool,
}

pub struct Directory {
    /// Ended links too, each with its other node.
    all: Sorted<LinkKey, PublicKey>,
    of_nodes: SortedSet<(PublicKey, LinkKey)>,
    open: Map<PublicKey, Listing>,
    by_nonce: Map<u128, LinkKey>,
    /// The nonce that the next link to a node will have, because its dial was answered so, and until when.
    offers: Map<PublicKey, (u128, Time)>,
    /// How many dials that each link's certificates have caused are unanswered.
    dials: Sorted<LinkKey, usize>,
    pub room: Room,
}

impl Directory {
    pub fn new(budget: usize, hasher: &Hasher) -> Directory {
        Directory {
            all: Sorted::default(),
            open: Map::with_hasher(hasher.clone()),
            by_nonce: Map::with_hasher(hasher.clone()),
            offers: Map::with_hasher(hasher.clone()),
            of_nodes: SortedSet::default(),
            dials: Sorted::default(),
            room: Room::new(budget, hasher),
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn open_len(&self) -> usize {
        self.open.len()
    }

    /// The links, open or not, to the nodes that `is_meant` says.
    pub fn links(&self, is_meant: impl Fn(&PublicKey) -> bool) -> Vec<LinkKey> {
        self.all.iter().filter(|(_, node)| is_meant(node)).map(|(&link, _)| link).collect()
    }

    /// The same for one node.
    pub fn links_to(&self, node: PublicKey) -> Vec<LinkKey> {
        let from = self.of_nodes.range((node, LinkKey(Id { slot: 0, generation: 0 }))..);
        from.take_while(|it| it.0 == node).map(|it| it.1).collect()
    }

    pub fn admits(&self, node: &PublicKey, claimant: Claimant) -> bool {
        self.room.admits(self.len(), node, claimant)
    }

    pub fn crowding(&self) -> Crowding {
        self.room.crowding(self.len())
    }

    pub fn open_to(&self, node: &PublicKey) -> Option<&Listing> {
        self.open.get(node)
    }

    pub fn with_nonce(&self, nonce: u128) -> Option<LinkKey> {
        self.by_nonce.get(&nonce).copied()
    }

    /// Adds an open link, or brings it up to date.
    pub fn list(&mut self, node: PublicKey, nonce: u128, listing: Listing) {
        self.all.insert(listing.link, node);
        self.of_nodes.insert((node, listing.link));
        self.by_nonce.insert(nonce, listing.link);
        self.open.insert(node, listing);
    }

    pub fn close(&mut self, node: &PublicKey) {
        self.open.remove(node);
    }

    /// No certificate that names it is honoured from now on.
    pub fn forget_nonce(&mut self, nonce: u128) {
        self.by_nonce.remove(&nonce);
    }

    pub fn forget(&mut self, link: LinkKey) {
        self.all.remove(&link).map(|node| self.of_nodes.remove(&(node, link)));
        self.dials.remove(&link);
    }

    pub fn may_sponsor(&self, link: LinkKey) -> bool {
        self.dials.get(&link).unwrap_or(&0) * DIAL_SHARE < self.room.left_for_strangers(self.len())
    }

    pub fn begin_dial(&mut self, sponsor: LinkKey) {
        if self.all.contains_key(&sponsor) {
            *self.dials.entry(sponsor).or_default() += 1;
        }
    }

    pub fn end_dial(&mut self, sponsor: LinkKey) {
        if let Some(dials) = self.dials.get_mut(&sponsor) {
            *dials -= 1;
        }
    }

    /// Promises a node the nonce that it has been promised already, or else a new one. `None` if there is no room.
    pub fn offer(&mut self, node: PublicKey, until: Time, new: impl FnOnce() -> u128) -> Option<u128> {
        let has_room = self.offers.len() < MAX_OFFERS || self.room.neighbours.contains(&node);
        let nonce = has_room.then(|| self.offered(&node).unwrap_or_else(new))?;
        self.offers.insert(node, (nonce, until));
        Some(nonce)
    }

    pub fn offered(&self, node: &PublicKey) -> Option<u128> {
        self.offers.get(node).map(|&(nonce, _)| nonce)
    }

    pub fn take_offer(&mut self, node: &PublicKey) -> Option<u128> {
        self.offers.remove(node).map(|(nonce, _)| nonce)
    }

    pub fn expire_offers(&mut self, now: Time) {
        self.offers.retain(|_, (_, until)| now < *until);
        self.room.expire(now);
    }
}
