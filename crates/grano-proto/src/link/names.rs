//! Short names for the peers at both ends of a link. Each side makes its own, and forgets those it stops using.

use std::collections::VecDeque;
use std::time::Duration;

use grano_wire::{Frame, Malformed, Pair, PublicKey, Signature, Time, prefetch};

use crate::link::log::Log;
use crate::rules::Rule;
use crate::session::Parties;
use crate::slab::{Hasher, Id, Slab};
use crate::table::Table;

/// How long an unused name is kept for the next session, and how many are.
const IDLE_NAME: Duration = Duration::from_secs(30);
const IDLE_NAMES: usize = 4096;
/// The array of their names grows no further.
const LOW_NAMES: usize = 1 << 13;
/// About what a party and its names take.
const PARTY_BYTES: usize = 192;

struct Party {
    key: PublicKey,
    /// Its sessions, and whatever else needs our name for it.
    uses: u32,
    /// How many names the other side has for it.
    theirs: u32,
    ours: Option<OurName>,
    vouch: Vouch,
    /// It is in the queue of idle parties.
    is_listed: bool,
}

/// A remote peer's signed word that the other node speaks for it.
#[derive(Clone, Copy, PartialEq)]
pub enum Vouch {
    Absent,
    BeingChecked,
    Good,
}

struct OurName {
    name: u32,
    /// The first and the latest batch that define it.
    defined: u64,
    repeated: u64,
    has_vouch: bool,
}

/// The party that each of their names stands for. An honest node counts from zero, so its names index an array.
struct TheirNames {
    low: Vec<Option<u32>>,
    high: Table<u32, u32>,
    len: usize,
}

impl TheirNames {
    fn new(hasher: &Hasher) -> TheirNames {
        TheirNames { low: Vec::new(), high: Table::new(hasher), len: 0 }
    }

    #[inline(always)]
    fn get(&self, name: u32) -> Option<u32> {
        self.low.get(name as usize).copied().flatten().or_else(|| self.get_high(name))
    }

    #[cold]
    fn get_high(&self, name: u32) -> Option<u32> {
        self.high.get(&name).copied()
    }

    fn insert(&mut self, name: u32, party: u32) {
        self.len += 1;
        if (name as usize) < LOW_NAMES.min(2 * self.len + 64) {
            self.low.resize(self.low.len().max(name as usize + 1), None);
            self.low[name as usize] = Some(party);
        } else {
            self.high.insert(name, party);
        }
    }

    fn remove(&mut self, name: u32) -> Option<u32> {
        let party =
            self.low.get_mut(name as usize).and_then(Option::take).or_else(|| self.high.remove(&name));
        party.inspect(|_| self.len -= 1)
    }

    fn into_parties(self) -> impl Iterator<Item = u32> {
        self.low.into_iter().flatten().chain(self.high.into_rows().map(|(_, party)| party))
    }
}

pub struct Names {
    parties: Slab<Party, 4>,
    by_key: Table<PublicKey, u32>,
    theirs: TheirNames,
    idle: VecDeque<(Time, Id)>,
    next_name: u32,
    /// Definitions in earlier batches than this count for nothing.
    first_batch: u64,
    /// Forgotten names, each with the batch that must be acknowledged before it is used again.
    forgotten: VecDeque<(u64, u32)>,
}

impl Names {
    pub fn new(hasher: &Hasher) -> Names {
        Names {
            parties: Slab::default(),
            by_key: Table::new(hasher),
            theirs: TheirNames::new(hasher),
            idle: VecDeque::new(),
            next_name: 0,
            first_batch: 0,
            forgotten: VecDeque::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.parties.len()
    }

    pub fn bytes(&self) -> usize {
        self.parties.len().max(self.theirs.len) * PARTY_BYTES
    }

    pub fn key(&self, party: u32) -> &PublicKey {
        &self.parties[party].key
    }

    #[inline]
    pub fn prefetch(&self, party: u32) {
        self.parties.prefetch(party);
    }

    #[inline]
    pub fn prefetch_pair(&self, Pair { from, to }: Pair) {
        let place = |name: u32| self.theirs.low.as_ptr().wrapping_add(name as usize);
        [from, to].into_iter().for_each(|name| prefetch::line(place(name)));
    }

    pub fn is_vouched(&self, party: u32) -> bool {
        self.parties[party].vouch == Vouch::Good
    }

    /// The party with this key. Unless it is then held or named, [`Self::let_go`] must follow.
    pub fn intern(&mut self, key: PublicKey) -> u32 {
        self.find(&key).unwrap_or_else(|| {
            let party = Party { key, uses: 0, theirs: 0, ours: None, vouch: Vouch::Absent, is_listed: false };
            let slot = self.parties.insert(party).slot;
            self.by_key.insert(key, slot);
            slot
        })
    }

    pub fn hold(&mut self, Parties { local, remote }: Parties) {
        self.parties[local].uses += 1;
        self.parties[remote].uses += 1;
    }

    pub fn let_go(&mut self, Parties { local, remote }: Parties, now: Time) {
        for slot in [local, remote] {
            self.parties[slot].uses -= 1;
            self.review(slot, now);
        }
    }

    fn review(&mut self, slot: u32, now: Time) {
        let party = &mut self.parties[slot];
        if party.uses > 0 {
            return;
        }
        if party.ours.is_some() {
            if !std::mem::replace(&mut party.is_listed, true) {
                self.idle.push_back((now, self.parties.id(slot)));
            }
        } else if party.theirs == 0 {
            self.by_key.remove(&self.parties.remove(slot).key);
        }
    }

    /// Our names for a session's peers, defined in the open batch unless the other side is known to have them.
    #[inline]
    pub fn pair(&mut self, parties: Parties, log: &mut Log, vouch: Option<&dyn Fn() -> Signature>) -> Pair {
        Pair { from: self.name(parties.local, log, vouch), to: self.name(parties.remote, log, None) }
    }

    #[inline]
    fn name(&mut self, slot: u32, log: &mut Log, vouch: Option<&dyn Fn() -> Signature>) -> u32 {
        let (party, open) = (&mut self.parties[slot], log.open_number());
        let ours = party.ours.get_or_insert_with(|| {
            let reusable = self.forgotten.pop_front_if(|(batch, _)| *batch <= log.acknowledged);
            let name = reusable.map_or(self.next_name, |(_, name)| name);
            self.next_name += u32::from(reusable.is_none());
            OurName { name, defined: open, repeated: 0, has_vouch: false }
        });
        if vouch.is_some() && !ours.has_vouch || ours.defined < self.first_batch {
            (ours.defined, ours.repeated, ours.has_vouch) = (open, 0, vouch.is_some());
        }
        let is_due = ours.repeated < open && (ours.repeated == 0 || Rule::RepeatNames.holds());
        if ours.defined > log.acknowledged && is_due {
            // A definition without the vouch does not stand in for one with it.
            if vouch.is_some() || !ours.has_vouch {
                ours.repeated = open;
            }
            let vouch = vouch.map(|vouch| vouch().into());
            log.prepare(&Frame::Name { name: ours.name, key: party.key, vouch });
        }
        ours.name
    }

    /// Makes the batches from this one on need no name from an earlier one.
    pub fn define_again_from(&mut self, batch: u64) {
        self.first_batch = batch;
    }

    /// Whether our names for a session's peers need no more repeating.
    pub fn is_known(&self, Parties { local, remote }: Parties, log: &Log) -> bool {
        let is_known =
            |slot: u32| self.parties[slot].ours.as_ref().is_some_and(|it| it.defined <= log.acknowledged);
        is_known(local) && is_known(remote)
    }

    /// When [`Self::next_to_forget`] may next have one.
    pub fn next_forgetting(&self) -> Option<Time> {
        self.idle
            .front()
            .map(|&(since, _)| if self.idle.len() > IDLE_NAMES { since } else { since + IDLE_NAME })
    }

    /// The next of our names that has been idle for long enough. The caller sends Forget in the open batch.
    pub fn next_to_forget(&mut self, now: Time, open: u64) -> Option<u32> {
        loop {
            let is_crowded = self.idle.len() > IDLE_NAMES;
            let (_, id) = self.idle.pop_front_if(|(since, _)| is_crowded || now - *since >= IDLE_NAME)?;
            let party = &mut self.parties[id.slot];
            party.is_listed = false;
            if let Some(ours) = party.ours.take_if(|_| party.uses == 0) {
                self.forgotten.push_back((open, ours.name));
                self.review(id.slot, now);
                return Some(ours.name);
            }
        }
    }

    /// Takes a Name, which may be a repeat. Returns the party.
    pub fn learn(&mut self, name: u32, key: PublicKey) -> Result<u32, Malformed> {
        match self.theirs.get(name) {
            Some(party) if self.parties[party].key == key => Ok(party),
            Some(_) => Err(Malformed("a name that is in use for another key")),
            None => {
                let party = self.intern(key);
                self.parties[party].theirs += 1;
                self.theirs.insert(name, party);
                Ok(party)
            }
        }
    }

    pub fn vouch_mut(&mut self, party: u32) -> &mut Vouch {
        &mut self.parties[party].vouch
    }

    pub fn find(&self, key: &PublicKey) -> Option<u32> {
        self.by_key.get(key).copied()
    }

    pub fn unlearn(&mut self, name: u32, now: Time) {
        if let Some(party) = self.theirs.remove(name) {
            self.parties[party].theirs -= 1;
            self.review(party, now);
        }
    }

    /// Drops all the other side's names.
    pub fn unlearn_all(&mut self, hasher: &Hasher, now: Time) {
        for party in std::mem::replace(&mut self.theirs, TheirNames::new(hasher)).into_parties() {
            self.parties[party].theirs -= 1;
            self.review(party, now);
        }
    }

    /// The peers that one of their frames names.
    #[inline(always)]
    pub fn parties(&self, pair: Pair) -> Result<Parties, Malformed> {
        let party = |name| self.theirs.get(name).ok_or(Malformed("an unknown name"));
        Ok(Parties { local: party(pair.to)?, remote: party(pair.from)? })
    }
}
