//! The results that the other side may pipeline on.
//!
//! Endo releases one only when JavaScript next collects, which can be hundreds of large results later. So of the
//! plain data that it has already been sent, only the latest is kept.

use std::collections::{BTreeMap, HashMap, hash_map::Entry};

use grano_vat::{Cap, Resolver};

use super::Violation;
use crate::{budget::Charge, op::Position, value::invalid};

#[derive(Default)]
pub(super) struct Answers {
    all: HashMap<Position, (Cap, Charge)>,
    /// The sizes of those that may go. Peers count upwards, so the first is the oldest.
    told: BTreeMap<Position, usize>,
    told_bytes: usize,
    /// Those to which no one-way message has been sent, each with whether its call had a resolver.
    without_sends: HashMap<Position, bool>,
}

impl Answers {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Cap> {
        self.all.values().map(|(answer, _)| answer)
    }

    pub fn get(&self, position: Position) -> Result<&Cap, Violation> {
        Ok(&self.all.get(&position).ok_or("no such answer")?.0)
    }

    pub fn open(&mut self, position: Position, is_told: bool, charge: Charge) -> Result<Resolver, Violation> {
        let Entry::Vacant(entry) = self.all.entry(position) else {
            return Err("that answer position is in use");
        };
        let (promise, resolver) = Cap::promise();
        entry.insert((promise, charge));
        self.without_sends.insert(position, is_told);
        Ok(resolver)
    }

    /// For the first one-way message to an answer, whether the other side would hear of that answer's failure.
    pub fn note_send(&mut self, position: Position) -> Option<bool> {
        self.without_sends.remove(&position)
    }

    pub fn release(&mut self, position: Position) -> Result<(), Violation> {
        self.told_bytes -= self.told.remove(&position).unwrap_or_default();
        self.without_sends.remove(&position);
        self.all.remove(&position).map(drop).ok_or("no such answer")
    }

    pub fn bury_dead(&mut self) {
        for (answer, _) in self.all.values_mut() {
            answer.tombstone().into_iter().for_each(|tombstone| *answer = tombstone);
        }
    }

    /// Lets the oldest of those that were sent go, until they take no more than `room`.
    pub fn trim(&mut self, room: usize) {
        while self.told_bytes > room
            && let Some((oldest, bytes)) = self.told.pop_first()
        {
            self.told_bytes -= bytes;
            let gone = Cap::broken(invalid("that result was sent long ago, and is no longer kept"));
            self.all.entry(oldest).and_modify(|(answer, _)| *answer = gone);
        }
    }

    /// The other side is being sent `datum`, of that size. Older ones may take `room`.
    pub fn tell(&mut self, position: Position, datum: &Cap, bytes: usize, room: usize) {
        self.trim(room);
        // The position may have been released meanwhile, and used again.
        if self.get(position).is_ok_and(|answer| answer.address() == datum.address()) {
            self.told.insert(position, bytes);
            self.told_bytes += bytes;
        }
    }
}
