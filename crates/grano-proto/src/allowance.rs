//! What a sender may still send to a host that is behind with its messages.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use grano_wire::{Error, ObjectId, Ration, Result};

/// What is left of a [`Ration`].
pub struct Allowance {
    left: Ration,
    /// `ready` has a count of its own, so that a sender who never waits cannot keep it waiting for ever.
    left_for_ready: u32,
    /// How many messages `ready` has promised a place, for each object.
    promised: BTreeMap<ObjectId, u32>,
    /// Those who have found no place, oldest first. Otherwise the first of them to wake would take each whole ration.
    line: VecDeque<(ObjectId, Weak<AtomicBool>)>,
    /// For the objects of those who waited for this ration.
    portions: BTreeMap<ObjectId, Portion>,
}

/// How many of a ration's places are kept for one object, and how many `ready` has taken for it.
#[derive(Default)]
struct Portion {
    kept: u32,
    taken: u32,
}

/// One wait for `ready`. Once it has found no place it stands in line, until it is dropped.
#[derive(Default)]
pub struct Claim(Option<Arc<AtomicBool>>);

impl Claim {
    fn is_granted(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.load(Relaxed))
    }
}

pub(crate) fn not_keeping_up() -> Error {
    Error::overloaded("the host is not keeping up; `ready` waits until it does")
}

impl Allowance {
    /// The first ration refuses nothing, since `ready` may just have found room without one.
    pub fn new(ration: Ration) -> Allowance {
        let left = Ration { is_firm: false, ..ration };
        let (promised, line, portions) = Default::default();
        Allowance { left, left_for_ready: ration.messages, promised, line, portions }
    }

    /// Takes the next ration in place of the last.
    ///
    /// Each in line gets one place. Its object gets up to an equal part of the rest, but only twice what it took last
    /// time, so that light senders leave little unused.
    pub fn renew(&mut self, ration: Ration) {
        self.line.retain(|(_, claim)| claim.strong_count() > 0);
        let granted = self.line.len().min(ration.messages as usize);
        let (rest, last) = (ration.messages - granted as u32, std::mem::take(&mut self.portions));
        (self.left, self.left_for_ready) = (ration, rest);
        for (object, claim) in self.line.drain(..granted) {
            claim.upgrade().into_iter().for_each(|claim| claim.store(true, Relaxed));
            self.portions.entry(object).or_insert_with(|| {
                let wanted = last.get(&object).map_or(0, |it| it.taken.saturating_mul(2));
                let kept = wanted.min(rest / granted as u32);
                self.left_for_ready -= kept;
                Portion { kept, taken: 0 }
            });
        }
    }

    /// Promises a place to the next message for this object, or else puts `claim` in line.
    pub fn promise(&mut self, object: ObjectId, claim: &mut Claim) -> bool {
        let none = &mut Portion::default();
        let Portion { kept, taken } = self.portions.get_mut(&object).unwrap_or(none);
        if !claim.is_granted() {
            let Some(left) = [kept, &mut self.left_for_ready].into_iter().find(|left| **left > 0) else {
                self.join_line(object, claim);
                return false;
            };
            *left -= 1;
        }
        *taken = taken.saturating_add(1);
        let promised = self.promised.entry(object).or_default();
        *promised = promised.saturating_add(1);
        true
    }

    fn join_line(&mut self, object: ObjectId, claim: &mut Claim) {
        let claim = claim.0.get_or_insert_default();
        if Arc::weak_count(claim) == 0 {
            // Some only look whether there is room, again and again.
            self.line.pop_back_if(|(_, last)| last.strong_count() == 0);
            self.line.push_back((object, Arc::downgrade(claim)));
        }
    }

    /// Counts a new message, or refuses it.
    pub fn take(&mut self, object: ObjectId, is_share: impl FnOnce() -> bool) -> Result<()> {
        let Ration { messages, shares, is_firm } = &mut self.left;
        if let Some(promised) = self.promised.remove(&object) {
            self.promised.extend((promised > 1).then_some((object, promised - 1)));
        } else if !*is_firm {
            self.left_for_ready = self.left_for_ready.saturating_sub(1);
        } else if *messages == 0 {
            *shares = shares.checked_sub(1).filter(|_| is_share()).ok_or_else(not_keeping_up)?;
        }
        *messages = messages.saturating_sub(1);
        Ok(())
    }
}
