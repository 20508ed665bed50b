//! Where everything lives in a node's one store. Keys that start with 0 belong to the store itself.

use crate::MemberId;

/// The bounds of every key below.
pub(crate) const FIRST: &[u8] = &[1];
pub(crate) const END: &[u8] = &[0xff];

/// The id of the node that the store belongs to.
pub(crate) const OWNER: &[u8] = b"o";
/// Present if this store replaced a damaged one, until each group has its [`doubt`].
pub(crate) const REPLACED: &[u8] = b"x";
/// The prefix of [`vote`] keys. Every group that has ever started has one.
pub(crate) const VOTES: &[u8] = b"v";
/// The prefix of [`history`] keys.
pub(crate) const HISTORIES: &[u8] = b"h";
/// The prefix of the [`records`] of every group.
pub(crate) const RECORDS: &[u8] = b"r";

pub(crate) fn vote(home: MemberId) -> Vec<u8> {
    [VOTES, &home.0].concat()
}

pub(crate) fn history(home: MemberId) -> Vec<u8> {
    [HISTORIES, &home.0].concat()
}

/// Present while a member cannot vouch for its records of a group.
pub(crate) fn doubt(home: MemberId) -> Vec<u8> {
    [b"d", &home.0[..]].concat()
}

/// Present if a group's records came from a backup that may lack values which the other members have.
pub(crate) fn holes(home: MemberId) -> Vec<u8> {
    [b"b", &home.0[..]].concat()
}

/// The members of a group, as of when this node last heard that it is none.
pub(crate) fn replaced_by(home: MemberId) -> Vec<u8> {
    [b"s", &home.0[..]].concat()
}

/// The id of the last log entry that was compacted away.
pub(crate) fn purged(home: MemberId) -> Vec<u8> {
    [b"p", &home.0[..]].concat()
}

pub(crate) fn machine(home: MemberId) -> Vec<u8> {
    [b"m", &home.0[..]].concat()
}

pub(crate) fn entry(home: MemberId, index: u64) -> Vec<u8> {
    [b"l", &home.0[..], &index.to_be_bytes()].concat()
}

/// The prefix of a group's records in every generation. Half of the home's key tells groups apart.
pub(crate) fn generations(home: MemberId) -> Vec<u8> {
    [RECORDS, &home.0[..16]].concat()
}

/// The prefix of one full copy of a group's records. A snapshot arrives as a new generation.
pub(crate) fn records(home: MemberId, generation: u64) -> Vec<u8> {
    [RECORDS, &home.0[..16], &generation.to_be_bytes()].concat()
}

/// The first key after all that start with `prefix`.
pub(crate) fn end_of(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff).expect("every prefix starts with a letter");
    [&prefix[..last], &[prefix[last] + 1]].concat()
}

/// The first key after `key`.
pub(crate) fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
