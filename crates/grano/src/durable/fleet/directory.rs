//! The addresses that a node's neighbours advertise now, which its configuration and its ledgers may not have.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use data_encoding::HEXLOWER;
use grano_vat::{Contact, PublicKey};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Fleet;
use super::history::History;
use super::questions::Answerer;
use super::room::Waits;
use crate::durable::settings::Trust;
use crate::durable::{Settings, write_line};

const FILE: &str = "addresses";
const MAX_HINTS: usize = 8;
const MAX_HINT_BYTES: usize = 260;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The higher is the later. Only the node that it is about raises it.
    serial: u64,
    /// Empty if the node advertises none.
    hints: Vec<String>,
}

pub(super) type Entries = BTreeMap<PublicKey, Entry>;

pub(in crate::durable) struct Directory {
    own: PublicKey,
    pub fleet: watch::Sender<Fleet>,
    pub(super) history: History,
    /// The seed that has last answered this node. It has links to the whole fleet, since each node asks it.
    pub live_seed: Mutex<Option<Contact>>,
    /// For each [`Channel`](super::Channel).
    pub answerers: Mutex<[Option<Answerer>; 2]>,
    pub(super) waits: Waits,
    /// How often each seed has greeted this node, as it does whenever it starts.
    pub(super) greetings: Mutex<BTreeMap<PublicKey, u64>>,
    expects_fleet: bool,
    entries: RwLock<Entries>,
    /// Locked while it is written.
    file: Option<Mutex<PathBuf>>,
    trust: Option<Trust>,
}

/// The hints that a link would dial. The others must not make a node's neighbours ignore these.
fn usable(hints: &[String]) -> Vec<String> {
    let fits = |hint: &&String| {
        (1..=MAX_HINT_BYTES).contains(&hint.len()) && hint.bytes().all(|it| it.is_ascii_graphic())
    };
    hints.iter().filter(fits).take(MAX_HINTS).cloned().collect()
}

fn parse(line: &str) -> Option<(PublicKey, Entry)> {
    let mut words = line.split_whitespace();
    let key = PublicKey(HEXLOWER.decode(words.next()?.as_bytes()).ok()?.try_into().ok()?);
    Some((key, Entry { serial: words.next()?.parse().ok()?, hints: words.map(String::from).collect() }))
}

impl Settings {
    /// The nodes that it names, also at the addresses that they last told this one of.
    pub(crate) fn neighbours(&self, own: PublicKey) -> Vec<Contact> {
        let mut named: Vec<_> = self.keepers.iter().chain(&self.keeps_for).chain(&self.fleet.seeds).collect();
        named.sort_by_key(|neighbour| neighbour.key);
        named.dedup();
        let directory = Directory::load(self, own);
        named.into_iter().map(|neighbour| directory.to_dial(neighbour.clone())).collect()
    }
}

impl Directory {
    /// What the file lacks, the neighbours tell again.
    pub fn load(settings: &Settings, own: PublicKey) -> Self {
        let file = settings.data_dir().map(|folder| folder.join(FILE));
        let text = file.as_ref().and_then(|file| std::fs::read_to_string(file).ok()).unwrap_or_default();
        let mut entries: Entries = text.lines().filter_map(parse).collect();
        let serial = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let hints = usable(&settings.advertised);
        if entries.get(&own).is_none_or(|entry| entry.hints != hints) {
            entries.insert(own, Entry { serial, hints });
        }
        let fleet = watch::Sender::new(settings.fleet.clone());
        let this = Self {
            own,
            fleet,
            history: History::load(settings.data_dir()),
            live_seed: Mutex::default(),
            answerers: Mutex::default(),
            waits: Waits::default(),
            greetings: Mutex::default(),
            expects_fleet: settings.expects_fleet,
            entries: entries.into(),
            file: file.map(Mutex::new),
            trust: settings.trust.clone(),
        };
        let keepers = settings.keepers.iter().chain(&settings.spares).chain(&settings.keeps_for);
        keepers.chain(settings.fleet.everyone()).for_each(|node| this.welcome(node));
        this
    }

    /// Keeps room for a neighbour's link, and lets its addresses pass the dial policy.
    pub fn welcome(&self, node: &Contact) {
        self.to_dial(node.clone());
    }

    pub fn set_fleet(&self, fleet: Fleet) {
        if fleet != *self.fleet.borrow() {
            fleet.everyone().for_each(|node| self.welcome(node));
            self.fleet.send_replace(fleet);
        }
    }

    /// Whether it has a fleet that it has yet to be given.
    pub fn lacks_fleet(&self) -> bool {
        self.expects_fleet && self.fleet.borrow().everyone().next().is_none()
    }

    /// The node with the addresses that it advertises, if those are known.
    pub fn locate(&self, node: Contact) -> Contact {
        match self.entries.read().get(&node.key).filter(|entry| !entry.hints.is_empty()) {
            Some(entry) => Contact { key: node.key, hints: entry.hints.clone() },
            None => node,
        }
    }

    /// The same after its given addresses, which may lead over a private network.
    pub(super) fn with_advertised(&self, mut node: Contact) -> Contact {
        for hint in self.entries.read().get(&node.key).iter().flat_map(|entry| &entry.hints) {
            if !node.hints.contains(hint) {
                node.hints.push(hint.clone());
            }
        }
        node
    }

    /// The same, for dialling. A neighbour is no stranger, so the dial policy lets them all pass.
    pub fn to_dial(&self, node: Contact) -> Contact {
        let node = self.with_advertised(node);
        self.trust.iter().for_each(|trust| trust(node.clone()));
        node
    }

    pub fn seeds(&self) -> Vec<Contact> {
        self.fleet.borrow().seeds.iter().map(|seed| self.locate(seed.clone())).collect()
    }

    /// The nodes of the fleet that advertise an address which its list lacks.
    pub(super) fn readdressed(&self) -> Vec<PublicKey> {
        let has_moved = |node: &&Contact| self.with_advertised((*node).clone()).hints != node.hints;
        self.fleet.borrow().everyone().filter(has_moved).map(|node| node.key).collect()
    }

    pub(super) fn about(&self, nodes: &[PublicKey]) -> Entries {
        let entries = self.entries.read();
        nodes.iter().filter_map(|key| Some((*key, entries.get(key)?.clone()))).collect()
    }

    /// Returns whether any of it was news.
    pub(super) fn learn(&self, told: Entries) -> bool {
        let (mut entries, mut has_changed) = (self.entries.write(), false);
        for (key, mut entry) in told {
            entry.hints = usable(&entry.hints);
            match entries.get_mut(&key) {
                Some(known) if known.serial >= entry.serial => continue,
                // Its clock has been set back since it last moved.
                Some(known) if key == self.own => known.serial = entry.serial.saturating_add(1),
                _ => drop(entries.insert(key, entry)),
            }
            has_changed = true;
        }
        has_changed
    }

    /// It blocks.
    pub(super) fn save(&self) {
        let Some(file) = self.file.as_ref().map(Mutex::lock) else { return };
        let line =
            |(key, entry): (&PublicKey, &Entry)| format!("{key} {} {}", entry.serial, entry.hints.join(" "));
        let lines: Vec<_> = self.entries.read().iter().map(line).collect();
        if let Err(error) = write_line(&file, lines.join("\n")) {
            tracing::warn!(%error, file = ?*file, "cannot save the other nodes' addresses");
        }
    }
}
