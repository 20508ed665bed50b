//! How many links a node has room for, who gets in regardless, and when the others should return.

use std::collections::BTreeSet;
use std::time::Duration;

use grano_wire::{PublicKey, Time};

use crate::slab::{Hasher, Map};

/// About what a quiet link takes with its connection, apart from a socket of its own.
pub const LINK_BYTES: usize = 16 << 10;
/// However small the budget, there is room for this many.
const FEWEST_LINKS: usize = 64;
/// With more links than this, releases wait for a heartbeat.
const FEW_LINKS: usize = 16;

/// Those who are refused are told to return this far apart, so that refusing them takes a small part of a core.
const RETURN_GAP: Duration = Duration::from_millis(1);
const SHORTEST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// On whose account a link is to be made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claimant {
    /// The other node, or a giver who has named it.
    Stranger,
    /// One of this node's peers.
    Own,
    /// A node that has shown this pass.
    Bearer(u64),
}

/// How many links a node has, as far as that bears on each.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Crowding {
    #[default]
    Few,
    Many,
    /// Idle ones must make room.
    NearlyFull,
}

pub struct Room {
    budget: usize,
    /// What the transports' sockets take.
    pub socket_bytes: usize,
    /// These always get a link, and so does whoever shows one of these passes.
    pub neighbours: BTreeSet<PublicKey>,
    pub passes: Vec<u64>,
    /// When the last node that was refused is to return.
    last_return: Time,
    /// What to show to other nodes.
    pub own_passes: Map<PublicKey, u64>,
    /// Nodes that have refused this one, and until when.
    refusals: Map<PublicKey, Time>,
}

impl Room {
    pub fn new(budget: usize, hasher: &Hasher) -> Room {
        Room {
            budget: budget.max(FEWEST_LINKS * LINK_BYTES),
            socket_bytes: 0,
            neighbours: BTreeSet::new(),
            passes: Vec::new(),
            last_return: Time(0),
            own_passes: Map::with_hasher(hasher.clone()),
            refusals: Map::with_hasher(hasher.clone()),
        }
    }

    /// How many more links fit in so many sixteenths of the budget, beside `links`.
    fn left(&self, links: usize, sixteenths: usize) -> usize {
        ((self.budget / 16 * sixteenths).saturating_sub(self.socket_bytes) / LINK_BYTES).saturating_sub(links)
    }

    /// The last sixteenth is not for them, so that a node which they have filled can still call others.
    pub fn left_for_strangers(&self, links: usize) -> usize {
        self.left(links, 15)
    }

    pub fn admits(&self, links: usize, node: &PublicKey, claimant: Claimant) -> bool {
        self.neighbours.contains(node)
            || match claimant {
                Claimant::Own => self.left(links, 16) > 0,
                Claimant::Bearer(pass) if self.passes.contains(&pass) => true,
                Claimant::Stranger | Claimant::Bearer(_) => self.left_for_strangers(links) > 0,
            }
    }

    pub fn crowding(&self, links: usize) -> Crowding {
        match links {
            _ if self.left(links, 14) == 0 => Crowding::NearlyFull,
            ..=FEW_LINKS => Crowding::Few,
            _ => Crowding::Many,
        }
    }

    /// How long the next node that is refused should stay away.
    pub fn next_wait(&mut self, now: Time) -> Duration {
        self.last_return = (self.last_return + RETURN_GAP).clamp(now + SHORTEST_WAIT, now + LONGEST_WAIT);
        self.last_return - now
    }

    /// Notes that `node` has refused this one.
    pub fn stay_away(&mut self, node: PublicKey, now: Time, wait: Duration) {
        self.refusals.insert(node, now + wait.min(LONGEST_WAIT));
    }

    /// For how much longer `node` is not to be dialled.
    pub fn wait_for(&self, node: &PublicKey, now: Time) -> Option<Duration> {
        self.refusals.get(node).filter(|&&until| now < until).map(|&until| until - now)
    }

    pub fn expire(&mut self, now: Time) {
        self.refusals.retain(|_, until| now < *until);
    }
}

pub fn is_full(node: &PublicKey, wait: Duration) -> String {
    format!("node {node:?} has no room for another link: try again in {} s", wait.as_millis().div_ceil(1000))
}
