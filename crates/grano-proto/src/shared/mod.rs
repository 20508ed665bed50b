//! The little that all of a node's links share.
//!
//! A link may use any of it in the middle of a step. Each lock here is held for a moment, and no link is taken under it.

pub mod beacons;
pub mod closing;
pub mod directory;
pub mod load;
pub mod peers;
pub mod room;
pub mod rota;

use std::sync::atomic::AtomicBool;

use crossbeam_queue::SegQueue;
use crossbeam_utils::CachePadded;
use grano_wire::PublicKey;
use parking_lot::Mutex;

use self::beacons::Beacons;
use self::closing::Closing;
use self::directory::{Directory, usable_hints};
use self::load::Load;
use self::peers::Peers;
use self::rota::Rota;
use crate::broken_imports::BrokenImports;
use crate::config::Config;
use crate::ids::{LinkId, LinkKey};
use crate::permit::Disturbances;
use crate::slab::Hasher;
use crate::stats::Stats;

pub struct Shared {
    pub config: Config,
    pub key: PublicKey,
    pub hints: String,
    pub hasher: Hasher,
    pub peers: Peers,
    pub directory: CachePadded<Mutex<Directory>>,
    pub beacons: CachePadded<Mutex<Beacons>>,
    pub rota: CachePadded<Rota>,
    pub closing: Closing,
    pub load: CachePadded<Load>,
    pub disturbances: Disturbances,
    pub broken_imports: BrokenImports,
    /// The totals that belong to no link, or to one that has gone.
    pub totals: Mutex<Stats>,
    /// For each worker, the links that its transport should look at.
    pub ready: boxcar::Vec<SegQueue<LinkId>>,
    /// And those of its links for which others have left steps.
    pub trays: boxcar::Vec<SegQueue<LinkKey>>,
    pub has_several_workers: AtomicBool,
}

impl Shared {
    /// Whether a new link to `node` should be [patient](Config::eager_links).
    pub fn asks_patience_of(&self, node: &PublicKey) -> bool {
        let directory = self.directory.lock();
        directory.open_len() >= self.config.eager_links && !directory.room.neighbours.contains(node)
    }

    pub fn new(config: Config, key: PublicKey, hints: &[String], hasher: Hasher) -> Shared {
        let (closing, totals, ready, trays, has_several_workers) = Default::default();
        Shared {
            key,
            hints: usable_hints(hints.iter().map(String::as_str)).join(" "),
            peers: Peers::new(&hasher),
            directory: Mutex::new(Directory::new(config.memory_budget, &hasher)).into(),
            config,
            beacons: Mutex::new(Beacons::new(&hasher)).into(),
            hasher,
            rota: CachePadded::default(),
            closing,
            load: Load::default().into(),
            disturbances: Disturbances::default(),
            broken_imports: BrokenImports::default(),
            totals,
            ready,
            trays,
            has_several_workers,
        }
    }
}
