//! A sender's records. All of them lie under its tenant's prefix, and none names a node.
//!
//! | Key, after `d` peer | Value |
//! |---|---|
//! | `n` saved reference | [`Released`] |
//! | `n` saved reference, sender | [`Stream`] |
//! | `n` saved reference, sender, stream id | the [`Stream`] of an earlier generation |
//! | `n` saved reference, sender, stream id, `g` | [`Gap`] |
//! | `n` saved reference, sender, stream id, `gl` | [`Losses`](super::losses::Losses) |
//! | `w` saved reference, sender, position | [`Letter`] |
//! | `b` sender | [`Alarms`] |
//! | `a` sender, time, serial | [`Alarm`] |
//! | `v` sender, serial | that alarm's [`OldAccess`], if it is [`Under::Vouched`] |
//! | `v` grant | what a deletion has [spared](super::spared) of it |
//! | `t` time, sender, serial | the sender's name |
//! | `y` saved reference, sender, serial | nothing: that alarm will write a letter on it |
//! | `R` | when the tenant was last [restored](super::restored) |
//! | `f` time, a random number | a [failed post](super::failures) |
//!
//! A sender is the hash of an object's name.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use grano_ledger::Batch;
use grano_vat::Result;
use serde::{Deserialize, Serialize};

use super::lineage::Lineage;
use super::{Millis, millis};
use crate::durable::grants::record::absent_in_old_records;
use crate::durable::grants::{Guests, OldAccess, SavedAccess, SavedLimits};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::state::SavedId;

pub(super) type StreamId = [u8; 16];

/// The letters of a stream that one term has written.
///
/// A disk that is put back unnoticed uses its numbers again, but never its runs. So a letter is known by both.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Run {
    /// It tells a receiver which runs to forget first. A count would go back with the disk.
    pub began: Millis,
    /// Drawn at random by that term.
    pub mark: u64,
}

/// Tells the letters of a run apart where their numbers cannot: a machine that is resumed from a snapshot of its memory
/// uses those again. A stream's stamps rise, whatever its clock does.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Stamp(u128);

impl Stamp {
    pub fn next(self, now: SystemTime) -> Self {
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        Self(self.0.max(now) + rand::random_range(1..1024))
    }

    pub fn time(self) -> Millis {
        (self.0 / 1_000_000) as Millis
    }
}

/// What the program has posted.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Content {
    /// The method's name and its arguments.
    pub call: Bytes,
    /// The same, for its sender if this is undelivered.
    pub fallback: Option<Bytes>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stream {
    pub id: StreamId,
    /// A new generation takes a new id, so a restore depends on no clock.
    pub generation: u64,
    pub run: Run,
    /// The position of that id's number 0.
    pub start: u64,
    /// The position of the next letter.
    pub end: u64,
    /// That of the last one.
    pub stamp: Stamp,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Letter {
    pub sender: ObjectName,
    pub stream: StreamId,
    pub run: Run,
    pub number: u64,
    pub stamp: Stamp,
    /// That of the letter before it.
    pub follows: Stamp,
    pub source: Source,
    pub content: Content,
    /// The access of the alarm that it was. It follows the rest of the record, unless it is empty.
    #[serde(skip)]
    pub under: SavedAccess,
}

/// What a letter keeps of the turn that wrote it. Up to format 7 this was a `bool`.
#[derive(Serialize, Deserialize)]
pub(super) enum Source {
    Own,
    /// Up to format 7, which did not name the share.
    Share,
    Known {
        behalf: Behalf,
        lineage: Option<Lineage>,
    },
}

/// For whom a letter was written. Unless that is its sender's owner, its method can mint nothing under its access.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) enum Behalf {
    #[default]
    Own,
    Guests(Guests),
    /// For a share that its sender could not name. No alarm could end with that.
    Unknown,
}

impl Source {
    pub fn new(behalf: Behalf, lineage: Option<Lineage>) -> Self {
        match (behalf, lineage) {
            (Behalf::Own, None) => Self::Own,
            (behalf, lineage) => Self::Known { behalf, lineage },
        }
    }

    pub fn behalf(&self) -> Behalf {
        match self {
            Self::Own => Behalf::Own,
            Self::Share => Behalf::Unknown,
            Self::Known { behalf, .. } => behalf.clone(),
        }
    }

    pub fn lineage(&self) -> Option<Lineage> {
        if let Self::Known { lineage, .. } = self { *lineage } else { None }
    }
}

impl Letter {
    pub fn to_bytes(&self) -> Vec<u8> {
        if self.under == SavedAccess::default() {
            records::to_bytes(self)
        } else {
            records::to_bytes(&(self, &self.under))
        }
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        match postcard::take_from_bytes(bytes).map_err(records::unreadable)? {
            (letter, []) => Ok(letter),
            (letter, under) => Ok(Self { under: SavedAccess::from_end_of_record(under)?, ..letter }),
        }
    }

    pub fn earlier(&self) -> Reach {
        Reach { count: self.number, stamp: self.follows }
    }
}

/// The first so many letters of a stream, with the stamp of the last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Reach {
    pub count: u64,
    pub stamp: Stamp,
}

/// What is left of a saved reference that has had letters.
#[derive(Serialize, Deserialize)]
pub(super) struct Released {
    pub ticket: String,
    pub time: Millis,
}

/// What a stream's receiver is known to lack.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Gap {
    /// The numbers that 0.5.0 or earlier last listed as lost.
    pub listed: Range<u64>,
    /// The letters before the first that was given up because its saved reference or its receiver had ended.
    /// None has arrived since.
    pub given_up: Option<Reach>,
    /// The latest of the other letters that were undelivered, and so had no effect to lose. They are in order.
    pub withdrawn: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Alarms {
    pub set: u64,
    pub rung: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Alarm {
    pub to: Option<SavedId>,
    pub under: Under,
    pub content: Content,
    /// Its tenant's, when it may first have been set. It is 0 in records up to format 6.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub generation: u64,
    /// `None` up to format 7.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub setting: Option<Setting>,
}

/// What an alarm keeps of the turn that set it, though it may be outright.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Setting {
    pub setter: Setter,
    /// That turn could not mint for its caller, so neither can the alarm's.
    pub is_for_unknown_share: bool,
    /// It cannot have rung before this, also in a history that a [restore](super::restored) has lost.
    pub earliest: Millis,
    pub lineage: Option<Lineage>,
}

/// Stands for the grants that a call came through. Alarms keep their order with those that have the same.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Setter([u8; 8]);

impl Setter {
    pub fn of(access: &SavedAccess) -> Self {
        let remote = access.parents.remote.iter().map(|it| it.key());
        let grants =
            BTreeSet::from_iter(access.parents.local.iter().copied().chain(remote).map(|it| it.id.0));
        Self(*blake3::hash(&records::to_bytes(&grants)).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// The access with which an alarm ends.
#[derive(Serialize, Deserialize)]
pub(super) enum Under {
    /// Up to format 7.
    Old(OldAccess),
    /// Up to format 5: other ledgers had to name their grants. It has a record of its own, which is `None` if they did not.
    Vouched,
    /// In format 7.
    Limited(OldAccess, SavedLimits),
    Known(SavedAccess),
}

/// One of an object's alarms. They ring in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct AlarmId {
    /// Zero for at once.
    pub time: Millis,
    /// The count of [`Alarms::set`] before it, unless it is a fallback.
    pub serial: u128,
}

impl AlarmId {
    const FALLBACK: u128 = 1 << 127;

    /// A fallback is set outside its object's turns, and must not be refused, so it is not counted.
    pub const fn of_fallback(now: Millis, unique: u64) -> Self {
        Self { time: 0, serial: Self::FALLBACK | (now as u128) << 64 | unique as u128 }
    }

    /// The first of each band: posts for at once, fallbacks, and those with a time. New ones come at a band's end.
    pub const FIRSTS: [Self; 3] =
        [Self { time: 0, serial: 0 }, Self::of_fallback(0, 0), Self { time: 1, serial: 0 }];

    pub fn band(&self) -> usize {
        Self::FIRSTS.partition_point(|first| first <= self) - 1
    }

    pub fn is_counted(&self) -> bool {
        self.serial < Self::FALLBACK
    }

    /// Reads back what follows [`Keys::alarms`] or [`timetable`].
    pub fn from_key(suffix: &[u8]) -> Result<Self> {
        let serial = suffix.last_chunk().ok_or_else(|| records::unreadable("an alarm's key"))?;
        Ok(Self { time: leading_number(suffix)?, serial: u128::from_be_bytes(*serial) })
    }
}

pub(super) fn leading_number(key: &[u8]) -> Result<u64> {
    key.first_chunk().map(|it| u64::from_be_bytes(*it)).ok_or_else(|| records::unreadable("a post's key"))
}

/// Where one object's posts are.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Keys {
    space: Space,
    sender: [u8; 16],
}

impl Keys {
    pub fn of(space: Space, sender: &ObjectName) -> Self {
        Self { space, sender: sender.digest() }
    }

    pub fn stream(&self, to: &SavedId) -> Vec<u8> {
        [&streams_on(self.space, to)[..], &self.sender].concat()
    }

    pub fn earlier_stream(&self, to: &SavedId, id: &StreamId) -> Vec<u8> {
        [&self.stream(to)[..], id].concat()
    }

    pub fn gap(&self, to: &SavedId, id: &StreamId) -> Vec<u8> {
        [&self.earlier_stream(to, id)[..], b"g"].concat()
    }

    /// Reads back what follows [`streams_on`], unless that is a gap's.
    pub fn of_stream(space: Space, suffix: &[u8]) -> Option<Self> {
        let (&sender, rest) = suffix.split_first_chunk()?;
        (rest.len() <= size_of::<StreamId>()).then_some(Self { space, sender })
    }

    pub fn letters(&self, to: &SavedId) -> Vec<u8> {
        [&letters(self.space)[..], to, &self.sender].concat()
    }

    pub fn letter(&self, to: &SavedId, position: u64) -> Vec<u8> {
        [&self.letters(to)[..], &position.to_be_bytes()].concat()
    }

    pub fn alarm_counts(&self) -> Vec<u8> {
        [self.space.all(), b"b", &self.sender].concat()
    }

    pub fn alarms(&self) -> Vec<u8> {
        [&alarms(self.space)[..], &self.sender].concat()
    }

    pub fn alarm(&self, id: AlarmId) -> Vec<u8> {
        [&self.alarms()[..], &id.time.to_be_bytes(), &id.serial.to_be_bytes()].concat()
    }

    /// The prefix of an alarm's band, and what to scan after for that alarm to come first.
    pub fn band_from(&self, id: AlarmId) -> (Vec<u8>, Vec<u8>) {
        let mut prefix = self.alarm(id);
        let last = prefix.pop().and_then(|last| last.checked_sub(1));
        prefix.extend(last);
        let after =
            prefix.split_off(self.alarms().len() + if id.time == 0 { size_of::<Millis>() + 1 } else { 0 });
        (prefix, after)
    }

    pub fn access(&self, id: AlarmId) -> Vec<u8> {
        [self.space.all(), b"v", &self.sender, &id.serial.to_be_bytes()].concat()
    }

    fn in_timetable(&self, id: AlarmId) -> Vec<u8> {
        [&timetable(self.space)[..], &id.time.to_be_bytes(), &self.sender, &id.serial.to_be_bytes()].concat()
    }

    fn use_of(&self, to: &SavedId, id: AlarmId) -> Vec<u8> {
        [&alarms_on(self.space, to)[..], &self.sender, &id.serial.to_be_bytes()].concat()
    }
}

pub(super) fn letters(space: Space) -> Vec<u8> {
    [space.all(), b"w"].concat()
}

pub(super) fn alarms(space: Space) -> Vec<u8> {
    [space.all(), b"a"].concat()
}

pub(super) fn timetable(space: Space) -> Vec<u8> {
    [space.all(), b"t"].concat()
}

pub(super) fn failures(space: Space) -> Vec<u8> {
    [space.all(), b"f"].concat()
}

pub(super) fn streams(space: Space) -> Vec<u8> {
    [space.all(), b"n"].concat()
}

pub(super) fn streams_on(space: Space, to: &SavedId) -> Vec<u8> {
    [&streams(space)[..], to].concat()
}

fn alarms_on(space: Space, to: &SavedId) -> Vec<u8> {
    [space.all(), b"y", to].concat()
}

impl Alarm {
    pub fn put(&self, space: Space, sender: &ObjectName, id: AlarmId, batch: &mut Batch) {
        let keys = Keys::of(space, sender);
        batch.put(&keys.alarm(id), &records::to_bytes(self));
        batch.put(&keys.in_timetable(id), &records::to_bytes(sender));
        self.to.inspect(|to| batch.put(&keys.use_of(to, id), &[]));
    }

    pub fn delete(&self, keys: Keys, id: AlarmId, batch: &mut Batch) {
        batch.delete(&keys.alarm(id));
        batch.delete(&keys.in_timetable(id));
        self.to.inspect(|to| batch.delete(&keys.use_of(to, id)));
        if let Under::Vouched = self.under {
            batch.delete(&keys.access(id));
        }
    }
}

/// Whether a post has yet to go on this saved reference.
pub(in crate::durable) fn uses_saved_ref(term: &LeaderTerm, space: Space, id: &SavedId) -> Result<bool> {
    // In this order, since an alarm becomes a letter.
    Ok(term.has_any(alarms_on(space, id))? || term.has_any([&letters(space)[..], id].concat())?)
}

/// Keeps a saved reference's streams for a [tally](super::tally), if it has any.
pub(in crate::durable) fn note_release(
    term: &LeaderTerm,
    space: Space,
    id: &SavedId,
    ticket: String,
    batch: &mut Batch,
) -> Result<()> {
    if term.has_any(streams_on(space, id))? {
        batch.put(
            &streams_on(space, id),
            &records::to_bytes(&Released { ticket, time: millis(term.core.date()) }),
        );
    }
    Ok(())
}
