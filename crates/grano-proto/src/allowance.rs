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
    /// Those who have found no place, oldest first. Each flag says that its claim has been granted one.
    line: VecDeque<Weak<AtomicBool>>,
    /// Several waited for this ration, so they take its places in turn. Otherwise the first to wake would take all.
    is_contested: bool,
}

/// One wait for `ready`. Once it has found no place it stands in line, until it is dropped.
#[derive(Default)]
pub struct Claim {
    is_granted: Option<Arc<AtomicBool>>,
    has_given_way: bool,
}

/// What `ready` gets of a ration.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// A place is kept for its message.
    Promised,
    /// It is to ask again once other tasks have run.
    AfterOthers,
    /// It is to ask again when the next ration comes.
    InLine,
}

pub(crate) fn not_keeping_up() -> Error {
    Error::overloaded("the host is not keeping up; `ready` waits until it does")
}

impl Allowance {
    /// The first ration refuses nothing, since `ready` may just have found room without one.
    pub fn new(ration: Ration) -> Allowance {
        let left = Ration { is_firm: false, ..ration };
        let (promised, line, is_contested) = Default::default();
        Allowance { left, left_for_ready: ration.messages, promised, line, is_contested }
    }

    /// Takes the next ration in place of the last. Those in line get its first places, one each.
    pub fn renew(&mut self, ration: Ration) {
        self.line.retain(|claim| claim.strong_count() > 0);
        self.is_contested = self.line.len() > 1;
        let granted = self.line.len().min(ration.messages as usize);
        (self.left, self.left_for_ready) = (ration, ration.messages - granted as u32);
        self.line.drain(..granted).filter_map(|it| it.upgrade()).for_each(|it| it.store(true, Relaxed));
    }

    /// Promises a place to the next message for this object, if it is the turn of `claim`.
    pub fn promise(&mut self, object: ObjectId, claim: &mut Claim) -> Room {
        let room = self.take_place(claim);
        if room == Room::Promised {
            let promised = self.promised.entry(object).or_default();
            *promised = promised.saturating_add(1);
        }
        room
    }

    /// The same, for one who keeps count of the promises herself.
    pub(crate) fn take_place(&mut self, claim: &mut Claim) -> Room {
        if !claim.is_granted.as_ref().is_some_and(|it| it.load(Relaxed)) {
            if self.left_for_ready == 0 {
                self.join_line(claim);
                return Room::InLine;
            } else if self.is_contested && !std::mem::replace(&mut claim.has_given_way, true) {
                return Room::AfterOthers;
            }
            self.left_for_ready -= 1;
        }
        Room::Promised
    }

    pub(crate) fn is_contested(&self) -> bool {
        self.is_contested
    }

    fn join_line(&mut self, claim: &mut Claim) {
        let claim = claim.is_granted.get_or_insert_default();
        if Arc::weak_count(claim) == 0 {
            // Some only look whether there is room, again and again.
            self.line.pop_back_if(|last| last.strong_count() == 0);
            self.line.push_back(Arc::downgrade(claim));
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
