//! The latest change to each node's membership, as far as this node has heard.
//!
//! Changes to different nodes commute, and of two to one node the higher stands. So nodes that have heard the same
//! changes list the same fleet, in whatever order they heard them, and none has to be the master.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use data_encoding::HEXLOWER;
use grano_vat::{Contact, Error, PublicKey};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::durable::{records, write_line};

/// It is true only beside the list that its changes were made to, which no backup holds.
const FILE: &str = "fleet-changes";

/// Histories are compared in parts, so that two which differ trade only those parts.
const PARTS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::durable) struct Change {
    /// One more than in the change that it follows.
    serial: u64,
    pub event: Event,
}

/// At equal serials the later kind wins. A node that is listed wrongly delays a restore, but one that is left out
/// wrongly could let a tenant have two homes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::durable) enum Event {
    Retired { next_seed: Option<PublicKey> },
    Joined { is_seed: bool, hints: Vec<String> },
}

pub(in crate::durable) type Changes = BTreeMap<PublicKey, Change>;
pub(in crate::durable) type Digest = [u8; 16];
pub(in crate::durable) type Digests = [Digest; PARTS];

/// A bit for each part.
pub(in crate::durable) type Parts = u32;

pub(super) fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

fn part_of(node: &PublicKey) -> usize {
    usize::from(node.0[0]) % PARTS
}

fn digests(changes: &Changes) -> Digests {
    let mut parts: [Vec<u8>; PARTS] = Default::default();
    changes.iter().for_each(|change| parts[part_of(change.0)].extend(records::to_bytes(&change)));
    parts.map(|part| digest(&part))
}

impl Change {
    pub fn is_joining(&self) -> bool {
        matches!(self.event, Event::Joined { .. })
    }

    pub(super) fn apply(&self, key: PublicKey, fleet: &mut Fleet) {
        match &self.event {
            Event::Joined { .. } if fleet.has(key) => {}
            Event::Joined { is_seed, hints } => {
                let list = if *is_seed { &mut fleet.seeds } else { &mut fleet.nodes };
                list.push(Contact { key, hints: hints.clone() });
            }
            Event::Retired { next_seed } => {
                fleet.seeds.extend(fleet.nodes.extract_if(.., |node| Some(node.key) == *next_seed));
                [&mut fleet.seeds, &mut fleet.nodes].into_iter().for_each(|it| it.retain(|it| it.key != key));
                // Its successor may have retired at the same time.
                if fleet.seeds.is_empty() {
                    let lowest = fleet.nodes.iter().map(|node| node.key).min();
                    fleet.seeds.extend(fleet.nodes.extract_if(.., |node| Some(node.key) == lowest));
                }
            }
        }
    }
}

/// The changes that this node has made to its list. If the file is lost, it hears of them again.
pub(in crate::durable) struct History {
    known: RwLock<(Changes, Digests)>,
    file: Option<PathBuf>,
    /// Held from judging that a change is news until it is noted.
    pub(super) applying: tokio::sync::Mutex<()>,
    /// The last changes that the program could not save, and why.
    pub(super) unsaved: Mutex<Option<(Changes, Error)>>,
}

/// For a data folder that has just been restored.
pub(in crate::durable) fn forget_history(data_dir: &Path) -> io::Result<()> {
    match std::fs::remove_file(data_dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| std::fs::File::open(data_dir)?.sync_all()),
    }
}

impl History {
    pub fn load(data_dir: Option<&Path>) -> Self {
        let file = data_dir.map(|folder| folder.join(FILE));
        let read = |file| {
            let bytes = HEXLOWER.decode(std::fs::read(file).ok()?.trim_ascii()).ok()?;
            records::from_bytes(&bytes).ok()
        };
        let changes: Changes = file.as_ref().and_then(read).unwrap_or_default();
        let digests = digests(&changes);
        Self {
            known: (changes, digests).into(),
            file,
            applying: Default::default(),
            unsaved: Mutex::default(),
        }
    }

    pub(super) fn latest(&self, node: &PublicKey) -> Option<Change> {
        self.known.read().0.get(node).cloned()
    }

    pub(super) fn nodes(&self) -> Vec<PublicKey> {
        self.known.read().0.keys().copied().collect()
    }

    /// The change that follows all that it knows of that node.
    pub(super) fn next(&self, node: &PublicKey, event: Event) -> Change {
        Change { serial: self.latest(node).map_or(0, |it| it.serial).saturating_add(1), event }
    }

    pub(super) fn is_news(&self, node: &PublicKey, change: &Change) -> bool {
        self.known.read().0.get(node).is_none_or(|known| known < change)
    }

    pub(super) fn digests(&self) -> Digests {
        self.known.read().1
    }

    pub(super) fn digest(&self) -> Digest {
        digest(self.digests().as_flattened())
    }

    pub(super) fn differences(&self, theirs: &Digests) -> Parts {
        let own = self.digests();
        (0..PARTS).filter(|&part| own[part] != theirs[part]).map(|part| 1 << part).sum()
    }

    /// Leaves out each change that the operator has undone in this node's list. So once she has edited every list,
    /// nobody makes that change again.
    pub(super) fn to_tell(&self, parts: Parts, fleet: &Fleet) -> Changes {
        let listed = fleet.keys();
        let is_told = |(node, change): &(&PublicKey, &Change)| {
            parts & 1 << part_of(node) != 0 && listed.contains(node) == change.is_joining()
        };
        self.known.read().0.iter().filter(is_told).map(|(node, change)| (*node, change.clone())).collect()
    }

    /// It blocks.
    pub(super) fn note(&self, news: Changes) -> io::Result<()> {
        let mut changes = self.known.read().0.clone();
        changes.extend(news);
        if let Some(file) = &self.file {
            write_line(file, HEXLOWER.encode(&records::to_bytes(&changes)))?;
        }
        let digests = digests(&changes);
        *self.known.write() = (changes, digests);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn fleet(seeds: &[u8], nodes: &[u8]) -> Fleet {
        let contacts = |all: &[u8]| all.iter().map(|&it| Contact { key: key(it), hints: vec![] }).collect();
        Fleet { seeds: contacts(seeds), nodes: contacts(nodes) }
    }

    fn joined() -> Event {
        Event::Joined { is_seed: false, hints: Vec::new() }
    }

    fn retired(next_seed: u8) -> Event {
        Event::Retired { next_seed: Some(key(next_seed)) }
    }

    #[test]
    fn seeds_that_retire_at_once_leave_the_same_seed_in_any_order() {
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let (changes, mut list) = (
                [(1, retired(3)), (2, retired(3)), (3, Event::Retired { next_seed: None })],
                fleet(&[1, 2], &[3, 5, 4]),
            );
            for (node, event) in order.map(|index| changes[index].clone()) {
                Change { serial: 1, event }.apply(key(node), &mut list);
            }
            assert_eq!(list, fleet(&[4], &[5]), "{order:?}");
        }
    }

    #[test]
    fn a_joining_wins_over_a_retirement_that_it_does_not_know_of() {
        let history = History::load(None);
        let [joining, retirement] = [joined(), retired(9)].map(|event| history.next(&key(1), event));
        history.note([(key(1), joining)].into()).unwrap();
        assert!(!history.is_news(&key(1), &retirement));
        assert!(history.is_news(&key(1), &history.next(&key(1), retired(9))));
    }

    #[test]
    fn it_outlasts_a_restart_and_tells_only_the_parts_that_differ() {
        let folder = tempfile::tempdir().unwrap();
        let (ahead, behind) = (History::load(Some(folder.path())), History::load(None));
        let joinings =
            |last| Changes::from_iter((0..=last).map(|it| (key(it), ahead.next(&key(it), joined()))));
        behind.note(joinings(99)).unwrap();
        ahead.note(joinings(100)).unwrap();
        let (ahead, all) = (History::load(Some(folder.path())), Vec::from_iter(0..=100));
        let told = ahead.to_tell(behind.differences(&ahead.digests()), &fleet(&[], &all));
        assert_eq!(Vec::from_iter(told.keys().map(|it| it.0[0])), [4, 36, 68, 100]);
        behind.note(told).unwrap();
        assert_eq!(behind.digest(), ahead.digest());
    }
}
