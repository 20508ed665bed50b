//! After a restore a keyed call can run again, and nothing at its host tells that from a new key. So what it posts
//! carries an id that follows from its key, and each receiver takes such posts from one run only.

use bytes::Bytes;
use grano_vat::{PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::Millis;
use super::keyed::{self, Hash, KEPT};
use super::receipts::Fate;
use crate::durable::objects::outbox::Outbox;
use crate::durable::records;

/// Each letter in a row costs its receiver a record, so an endless chain must lose its lineage.
const LONGEST: u8 = 32;

/// What a post has of the keyed call that led to it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// The same in each run of that call. No receiver can work out another's.
    pub id: Hash,
    run: CallRun,
    /// How many letters have led to this one.
    length: u8,
    /// No turn on its way has sent a second post.
    is_only: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct CallRun {
    time: Millis,
    mark: u64,
}

/// What a receiver keeps of the posts with one id.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Taken {
    run: CallRun,
    /// The hash of its call, if it was the only one and has succeeded.
    only: Option<Hash>,
    /// When the latest was taken.
    pub time: Millis,
}

impl Lineage {
    /// For the turn of a call whose key has this hash.
    pub fn of_call(Outbox { term, tenant, .. }: &Outbox, key: Hash, time: Millis) -> Result<Self> {
        let secret = term.read_bytes(&records::peer_key(&tenant.name))?.unwrap_or_default();
        let run = CallRun { time, mark: rand::random() };
        Ok(Self { id: keyed::hash(&[&secret[..], &key].concat()), run, length: 0, is_only: true })
    }

    /// For each of a turn's `posts`. An alarm keeps the id, since another run may take more alarms to the same letter.
    pub fn among(self, posts: usize) -> Self {
        Self { is_only: self.is_only && posts == 1, ..self }
    }

    /// For a letter.
    pub fn sent(self) -> Option<Self> {
        let (id, length) = (keyed::hash(&self.id), self.length.saturating_add(1));
        (length <= LONGEST).then_some(Self { id, length, ..self })
    }

    pub fn shown_to(self, host: PublicKey) -> Self {
        Self { id: keyed::hash(&[&self.id[..], &host.0].concat()), ..self }
    }

    /// The fate of a post that must neither run nor be refunded, since its receiver has `taken` one from another run.
    pub fn repeat(&self, call: Option<&Bytes>, taken: &Taken) -> Option<Fate> {
        // By then its sender takes the key for a new one.
        let is_repeat = taken.run != self.run && taken.run.time.abs_diff(self.run.time) < KEPT;
        let is_same = self.is_only && call.is_some_and(|call| taken.only == Some(keyed::hash(call)));
        is_repeat.then_some(if is_same { Fate::Ran } else { Fate::Repeated })
    }

    /// `None` unless its method has run.
    pub fn taken(&self, call: &Bytes, fate: &Fate, time: Millis) -> Option<Taken> {
        let only = (self.is_only && *fate == Fate::Ran).then(|| keyed::hash(call));
        matches!(fate, Fate::Ran | Fate::Failed(_)).then_some(Taken { run: self.run, only, time })
    }
}
