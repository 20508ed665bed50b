//! The state of the network between the nodes, which the relays in front of them obey.

use std::collections::{BTreeMap, HashMap};
use std::mem::discriminant;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};

use super::weather::{Arrival, Condition, Path};
use crate::node::Folder;
use crate::record::{Event, log};

/// Bytes from the first node to the second.
pub type Direction = (usize, usize);

pub struct Network {
    folder: Folder,
    cuts: watch::Sender<Vec<Direction>>,
    resets: broadcast::Sender<usize>,
    /// The process id of each node.
    pub pids: Mutex<Vec<u32>>,
    addresses: Mutex<Vec<Option<SocketAddr>>>,
    weather: Mutex<HashMap<usize, Vec<Condition>>>,
    paths: Mutex<HashMap<(Direction, bool), Path>>,
    counts: Mutex<BTreeMap<&'static str, usize>>,
}

impl Network {
    pub fn new(nodes: usize, folder: Folder) -> Arc<Self> {
        Arc::new(Self {
            folder,
            cuts: watch::Sender::default(),
            resets: broadcast::Sender::new(64),
            pids: Mutex::new(vec![0; nodes]),
            addresses: Mutex::new(vec![None; nodes]),
            weather: Mutex::default(),
            paths: Mutex::default(),
            counts: Mutex::default(),
        })
    }

    /// Where the node really listens, while it does.
    pub fn address(&self, node: usize) -> Option<SocketAddr> {
        let address = &mut self.addresses.lock()[node];
        *address = address.or_else(|| std::fs::read_to_string(self.folder.address(node)).ok()?.parse().ok());
        *address
    }

    /// Call this once its process has ended, since its port may go to some other program.
    pub fn forget_address(&self, node: usize) {
        let _ = std::fs::remove_file(self.folder.address(node));
        self.addresses.lock()[node] = None;
    }

    pub fn cut(&self, directions: &[Direction]) {
        self.cuts.send_modify(|cuts| cuts.extend(directions));
    }

    pub fn heal(&self, directions: &[Direction]) {
        self.cuts.send_modify(|cuts| {
            for direction in directions {
                let cut = cuts.iter().position(|cut| cut == direction).expect("it was cut");
                cuts.swap_remove(cut);
            }
        });
    }

    pub fn is_cut(&self, direction: Direction) -> bool {
        self.cuts.borrow().contains(&direction)
    }

    pub async fn healed(&self, direction: Direction) {
        let _ = self.cuts.subscribe().wait_for(|cuts| !cuts.contains(&direction)).await;
    }

    /// Drops every TCP connection of this node, with whatever is in flight, and gives its datagrams new ports.
    pub fn reset(&self, node: usize) {
        let _ = self.resets.send(node);
    }

    pub fn resets(&self) -> broadcast::Receiver<usize> {
        self.resets.subscribe()
    }

    pub fn set_weather(&self, node: usize, conditions: Vec<Condition>) {
        log(Event::Weather { node, conditions: format!("{conditions:?}") });
        self.weather.lock().insert(node, conditions);
    }

    /// Those at both ends, and one of each kind, so that two rates of loss do not add up.
    pub fn conditions(&self, (from, to): Direction) -> Vec<Condition> {
        let (weather, mut conditions) = (self.weather.lock(), Vec::new());
        for condition in [from, to].iter().filter_map(|node| weather.get(node)).flatten() {
            if conditions.iter().all(|other| discriminant(other) != discriminant(condition)) {
                conditions.push(*condition);
            }
        }
        conditions
    }

    /// What the weather makes of a datagram.
    pub fn carry(
        &self,
        direction: Direction,
        is_request: bool,
        bytes: &[u8],
        is_opening: bool,
    ) -> Vec<Arrival> {
        self.count("in all");
        let (conditions, mut paths) = (self.conditions(direction), self.paths.lock());
        let path = paths.entry((direction, is_request)).or_insert_with(|| Path::new(is_request));
        path.carry(&conditions, bytes, is_opening, |what| self.count(what))
    }

    pub fn count(&self, what: &'static str) {
        *self.counts.lock().entry(what).or_default() += 1;
    }

    pub fn log_counts(&self) {
        for (what, &times) in self.counts.lock().iter() {
            log(Event::Counted { what: format!("datagrams {what}"), times });
        }
    }
}
