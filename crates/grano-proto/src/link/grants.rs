//! The host's side of a link's [space](super::space): what it has promised to admit, and who has asked for more.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::FIRST_SPACE;
use crate::ids::{Lane, SessionId, SessionSlot};

/// About what a want takes in all these tables.
const ROW_BYTES: usize = 128;
/// Space goes back once this part of it is owed, and sooner with a batch that is going anyway.
const LUMPS: usize = 4;
const RIDES: usize = 16;

/// Why an arriving message has a place in its peer's inbox.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cover {
    /// The peer has plenty of room, or the message's sender had no space for it. Its space goes back at once.
    Room,
    /// Only its link's space, which is kept until the peer has room.
    Space,
    Reservation,
}

#[derive(Clone, Copy)]
pub struct Want {
    pub lane: Lane,
    pub bytes: usize,
    pub is_refusable: bool,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Waiting,
    /// Its bytes are charged to its session's peer.
    Reserved,
    /// Its session has ended since. Its message may still come, and has taken none of the link's space.
    Void,
}

pub struct Grants {
    /// The link's whole space, wherever that is now, and the part that has been lent from the node's pool.
    size: usize,
    loan: usize,
    /// It has had its equal part.
    is_settled: bool,
    /// What has yet to be given back, and the part of that which is a new loan.
    owed: usize,
    new_loan: usize,
    /// What is kept until these sessions' peers have room, and its sum.
    kept: BTreeMap<SessionId, usize>,
    kept_bytes: usize,
    /// By the messages' numbers.
    wants: BTreeMap<u64, Want>,
    /// Those that wait, and those that are reserved.
    waiting: BTreeSet<(Lane, u64)>,
    reserved: BTreeSet<(Lane, u64)>,
    reserved_bytes: usize,
    /// The lane that had the last turn.
    last: Option<Lane>,
}

impl Default for Grants {
    fn default() -> Grants {
        let (kept, wants, waiting, reserved) = Default::default();
        Grants {
            size: FIRST_SPACE,
            loan: 0,
            is_settled: false,
            owed: 0,
            new_loan: 0,
            kept,
            kept_bytes: 0,
            wants,
            waiting,
            reserved,
            reserved_bytes: 0,
            last: None,
        }
    }
}

/// The link's own space.
impl Grants {
    pub fn bytes(&self) -> usize {
        (self.wants.len() + self.kept.len()) * ROW_BYTES
    }

    pub fn is_at_rest(&self) -> bool {
        self.kept.is_empty() && self.waiting.is_empty()
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn loan(&self) -> usize {
        self.loan
    }

    /// The most that a sender who keeps to her space can have on its way, beside her reservations.
    pub fn free(&self) -> usize {
        self.size.saturating_sub(self.kept_bytes)
    }

    /// The same with those.
    pub fn promised(&self) -> usize {
        self.free() + self.reserved_bytes
    }

    #[inline]
    pub fn owe(&mut self, bytes: usize) {
        self.owed += bytes;
    }

    pub fn keep(&mut self, session: SessionId, bytes: usize) {
        *self.kept.entry(session).or_default() += bytes;
        self.kept_bytes += bytes;
    }

    pub fn release_kept(&mut self, mut may_go: impl FnMut(SessionId) -> bool) {
        let bytes: usize = self.kept.extract_if(.., |&session, _| may_go(session)).map(|it| it.1).sum();
        (self.kept_bytes, self.owed) = (self.kept_bytes - bytes, self.owed + bytes);
    }

    #[inline]
    pub fn is_due(&self) -> bool {
        self.owed >= self.size / LUMPS
    }

    /// The same for a batch that is going anyway.
    #[inline]
    pub fn may_ride(&self) -> bool {
        self.owed >= if self.is_settled { self.size / RIDES } else { 1 }
    }

    /// Returns what a Space says. The first raises the link's space to its `part`.
    pub fn take_owed(&mut self, part: impl FnOnce() -> usize) -> (u32, u32) {
        if !std::mem::replace(&mut self.is_settled, true) {
            let more = part().saturating_sub(FIRST_SPACE);
            (self.size, self.owed) = (self.size + more, self.owed + more);
        }
        let [bytes, loan] = [&mut self.owed, &mut self.new_loan].map(std::mem::take);
        (bytes.try_into().unwrap_or(u32::MAX), loan as u32)
    }

    pub fn lend(&mut self, bytes: usize) {
        for sum in [&mut self.size, &mut self.loan, &mut self.owed, &mut self.new_loan] {
            *sum += bytes;
        }
    }

    /// Returns how many of those bytes were lent.
    pub fn take_back(&mut self, bytes: usize) -> usize {
        let bytes = bytes.min(self.loan);
        (self.size, self.loan) = (self.size - bytes, self.loan - bytes);
        bytes
    }
}

/// Single messages' space.
impl Grants {
    /// Returns false if that message has asked already.
    pub fn add_want(&mut self, number: u64, want: Want) -> bool {
        let is_new = !self.wants.contains_key(&number);
        if is_new {
            self.wants.insert(number, want);
            self.waiting.insert((want.lane, number));
        }
        is_new
    }

    #[inline]
    pub fn has_any_want(&self) -> bool {
        !self.wants.is_empty()
    }

    #[inline]
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a message of this cost comes on a reservation.
    #[inline]
    pub fn has_reserved(&self, number: u64, bytes: usize) -> bool {
        self.has_any_want()
            && self.wants.get(&number).is_some_and(|it| it.stage == Stage::Reserved && bytes <= it.bytes)
    }

    pub fn first_waiting(&self, lane: Lane) -> Option<(u64, Want)> {
        self.waiting.range((lane, 0)..=(lane, u64::MAX)).next().map(|&(_, it)| (it, self.wants[&it]))
    }

    /// The next lane that has one, going round.
    pub fn next_lane(&mut self) -> Option<Lane> {
        let later = self.last.and_then(|last| self.waiting.range((last, u64::MAX)..).find(|it| it.0 != last));
        self.last = later.or(self.waiting.first()).map(|it| it.0);
        self.last
    }

    /// Whether at least so much is reserved for a lane.
    pub fn has_reserved_in(&self, lane: Lane, bytes: usize) -> bool {
        let own = self.reserved.range((lane, 0)..=(lane, u64::MAX));
        let mut sums = own.scan(0, |sum, (_, number)| {
            *sum += self.wants[number].bytes;
            Some(*sum)
        });
        sums.any(|sum| sum >= bytes)
    }

    pub fn reserve(&mut self, number: u64) {
        let want = self.wants.get_mut(&number).expect("it is waiting");
        want.stage = Stage::Reserved;
        self.waiting.remove(&(want.lane, number));
        self.reserved.insert((want.lane, number));
        self.reserved_bytes += want.bytes;
    }

    pub fn remove_want(&mut self, number: u64) -> Option<Want> {
        let want = self.wants.remove(&number)?;
        self.waiting.remove(&(want.lane, number));
        if self.reserved.remove(&(want.lane, number)) {
            self.reserved_bytes -= want.bytes;
        }
        Some(want)
    }

    /// The number of any of a session's that is not void.
    pub fn any_of(&self, s: SessionSlot) -> Option<u64> {
        let (first, last) = Lane::of(s).into_inner();
        let of_session = || (first, 0)..=(last, u64::MAX);
        self.waiting.range(of_session()).chain(self.reserved.range(of_session())).next().map(|it| it.1)
    }

    pub fn add_void(&mut self, number: u64, want: Want) {
        self.wants.insert(number, Want { stage: Stage::Void, ..want });
    }
}
