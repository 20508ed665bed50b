//! The receiver's side of a stream of letters: it takes only the next number, and remembers what it said of each.
//!
//! | Key, after `d` peer | Value |
//! |---|---|
//! | `m` hidden grant's id | [`Streams`] |
//! | `m` hidden grant's id, stream | [`Receipts`] |

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Payload, Result};
use serde::{Deserialize, Serialize};

use super::books::Pages;
use super::failures::brief;
use super::opening::{LETTER, sealed, unsealed};
use super::rows::{Run, StreamId};
use super::{DAY, Millis, invalid, millis};
use crate::data;
use crate::durable::grant_record::GrantKey;
use crate::durable::grants::{OneMethod, SavedAccess};
use crate::durable::group::Tenant;
use crate::durable::outbox::Outbox;
use crate::durable::records::{self, ObjectRecord};
use crate::durable::term::{LeaderTerm, moved};
use crate::tickets::Secret;

/// How many letters of a stream may be on their way.
pub(super) const WINDOW: usize = 256;

/// How many objects may post on one saved reference.
const MAX_STREAMS: u32 = 1_000_000;

/// How many of a stream's runs are remembered. Only a sender with an old disk asks about any but the last.
const MAX_RUNS: usize = 8;

/// How long receipts outlast their last letter, if their grant has ended. A sender that lost one can still ask.
const KEPT: Millis = 7 * DAY;

/// A letter on its way.
#[derive(Serialize, Deserialize)]
pub(super) struct Envelope {
    /// That of the saved reference, so that nobody else can use up its numbers.
    pub secret: [u8; 32],
    pub stream: StreamId,
    pub run: Run,
    /// The sender has a verdict on each letter before this one, and has saved all but the plain ones.
    pub first: u64,
    pub number: u64,
    /// `None` withdraws the letter, unless it has run.
    pub call: Option<Bytes>,
}

/// What has become of a letter. Nothing changes that.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Verdict {
    pub fate: Fate,
    /// How many letters before it the receiver had taken, and has lost in a restore.
    pub missing: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Fate {
    #[default]
    Ran,
    /// Its method returned this error.
    Failed(String),
    /// It fits no method.
    Invalid(String),
    Withdrawn,
    /// Only a restored sender asks again so late.
    Forgotten,
}

impl Fate {
    /// For a method's outcome. Any other error has kept it from starting, and may pass.
    pub fn of(outcome: Result<()>) -> Result<Self> {
        match outcome {
            Err(error) if error.kind() == ErrorKind::Failed => Ok(Self::Failed(brief(&error))),
            Err(error) if error.kind() == ErrorKind::Invalid => Ok(Self::Invalid(brief(&error))),
            outcome => outcome.map(|()| Self::Ran),
        }
    }
}

/// The answer to an envelope. It is `None` for one that has come before its turn.
pub(super) fn answer(verdict: Option<&Verdict>) -> Result<Payload> {
    data::encode(&Bytes::from(records::to_bytes(&verdict)))
}

pub(super) fn verdict_in(answer: Payload) -> Result<Option<Verdict>> {
    records::from_bytes(&data::decode::<Bytes>(answer)?)
}

#[derive(Default, Serialize, Deserialize)]
struct Streams {
    /// It may lack those that began within one commit of each other.
    count: u32,
    /// When a letter last ran, to within a day.
    used: Millis,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Receipts(BTreeMap<Run, Progress>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    next: u64,
    /// The verdicts that are not plain, until the sender has saved them.
    unusual: BTreeMap<u64, Verdict>,
    /// No verdict from this number on has been dropped from those.
    known_from: u64,
}

impl Progress {
    /// For verdicts that the sender has saved.
    fn forget_before(&mut self, first: u64) {
        let unsaved = self.unusual.split_off(&first);
        if let Some((number, _)) = std::mem::replace(&mut self.unusual, unsaved).pop_last() {
            self.known_from = number + 1;
        }
    }
}

impl Receipts {
    fn verdict_on(&self, run: Run, number: u64) -> Option<Verdict> {
        let Some(Progress { next, unusual, known_from }) = self.0.get(&run) else {
            let is_too_old = self.0.range(run..).count() == MAX_RUNS;
            return is_too_old.then_some(Verdict { fate: Fate::Forgotten, missing: 0 });
        };
        let fate = if number < *known_from { Fate::Forgotten } else { Fate::Ran };
        (number < *next).then(|| unusual.get(&number).cloned().unwrap_or(Verdict { fate, missing: 0 }))
    }

    /// Takes a run's progress out. A new run goes on from the one before it, or from `first` if its sender has gone back.
    fn take(&mut self, run: Run, first: u64) -> Progress {
        self.0.remove(&run).unwrap_or_else(|| {
            let next = self.0.range(..run).next_back().map_or(0, |(_, before)| before.next.min(first));
            self.0.values_mut().for_each(|other| other.forget_before(u64::MAX));
            if self.0.len() == MAX_RUNS {
                self.0.pop_first();
            }
            Progress { next, ..Progress::default() }
        })
    }
}

/// What a letter's turn will write. Nothing is changed until then, since the turn may be undone.
pub(super) struct Receipt {
    key: Vec<u8>,
    /// Those of the other runs.
    receipts: Receipts,
    run: Run,
    progress: Progress,
    missing: u64,
    streams: Option<(Vec<u8>, Streams)>,
}

pub(super) enum Arrival {
    Next(Receipt, SavedAccess),
    Repeat(Verdict),
    Early,
}

impl Envelope {
    pub fn arrive(&self, Outbox { term, tenant, name, .. }: &Outbox, pages: &Pages) -> Result<Arrival> {
        let secret = Secret(self.secret);
        let all = tenant.space.receipts(secret.digest().0);
        let key = [&all[..], &self.stream].concat();
        let known = pages.receipts.get(&key).cloned().map_or_else(|| term.read(&key), |it| Ok(Some(it)))?;
        // Only now: the receipts go after their grant, and a late copy of a letter must not pass for a new one.
        let (_, grant) = tenant.check_hidden(term, &secret)?;
        if grant.object != *name || self.number.wrapping_sub(self.first) >= WINDOW as u64 {
            return Err(invalid("this post is not one of a saved reference to this object"));
        }
        let (is_new, mut receipts) = (known.is_none(), known.unwrap_or_default());
        if let Some(verdict) = receipts.verdict_on(self.run, self.number) {
            return Ok(Arrival::Repeat(verdict));
        }
        let mut progress = receipts.take(self.run, self.first);
        if self.number > progress.next.max(self.first) {
            return Ok(Arrival::Early);
        }
        let missing = self.number - progress.next;
        progress.forget_before(self.first);
        progress.next = self.number.checked_add(1).ok_or_else(|| invalid("the post's number is too high"))?;

        let before: Streams = term.read(&all)?.unwrap_or_default();
        if is_new && before.count >= MAX_STREAMS {
            return Err(Error::overloaded(format_args!(
                "{MAX_STREAMS} objects post on this saved reference"
            )));
        }
        let used =
            if self.call.is_some() { millis(term.core.date()).next_multiple_of(DAY) } else { before.used };
        let after = Streams { count: before.count + u32::from(is_new), used };
        let streams = (is_new || used != before.used).then_some((all, after));
        let receipt = Receipt { key, receipts, run: self.run, progress, missing, streams };
        Ok(Arrival::Next(receipt, grant.access(tenant.key)))
    }
}

impl Receipt {
    pub fn give(&mut self, fate: Fate) -> Verdict {
        let verdict = Verdict { fate, missing: self.missing };
        if verdict != Verdict::default() {
            self.progress.unusual.insert(self.progress.next - 1, verdict.clone());
        }
        verdict
    }

    pub fn write(mut self, pages: &mut Pages, batch: &mut Batch) {
        self.receipts.0.insert(self.run, self.progress);
        batch.put(&self.key, &records::to_bytes(&self.receipts));
        self.streams.inspect(|(key, streams)| batch.put(key, &records::to_bytes(streams)));
        pages.receipts.insert(self.key, self.receipts);
    }
}

/// Whether a hidden grant that has ended must be kept for its receipts.
pub(in crate::durable) fn has_recent_receipts(term: &LeaderTerm, grant: GrantKey) -> Result<bool> {
    let streams: Option<Streams> = term.read(&grant.space().receipts(grant.id))?;
    Ok(streams.is_some_and(|it| millis(term.core.date()) < it.used + KEPT))
}

impl Tenant {
    /// An object that takes a saved reference's withdrawals, also after its revocation. It runs none of the program's
    /// methods, and tells only what became of that holder's own letters.
    pub async fn withdrawer(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (grant, record) = self.check_hidden(term, secret)?;
        // In the object's own turn, so that a copy of the letter that is still on its way comes before or after.
        let object = match term.read(&self.space.object(&record.object))? {
            Some(ObjectRecord::Saved { .. }) => {
                Some(self.object(term, &record.object).await.map_err(|error| error.for_started())?)
            }
            Some(ObjectRecord::Deleted) | None => None,
        };
        let (tenant, term, secret) = (self.clone(), term.clone(), secret.0);
        let read = move |Envelope { stream, run, number, .. }| {
            let receipts =
                term.read::<Receipts>(&[&tenant.space.receipts(grant.id)[..], &stream].concat())?;
            tenant.check_hidden(&term, &Secret(secret))?;
            let withdrawn = Verdict { fate: Fate::Withdrawn, missing: 0 };
            let verdict = receipts.and_then(|it| it.verdict_on(run, number)).unwrap_or(withdrawn);
            if tenant.group.is_leased(&term) { answer(Some(&verdict)) } else { Err(moved()) }
        };
        let withdraw = move |call: Payload| {
            let envelope = unsealed(&call).map(|it| Envelope { secret, call: None, ..it });
            match (envelope, &object) {
                (Ok(envelope), Some(object)) => object.call(sealed(LETTER, &envelope)).boxed(),
                (envelope, _) => std::future::ready(envelope.and_then(&read)).boxed(),
            }
        };
        Ok(self.peer()?.raw().host(Box::new(OneMethod(LETTER, withdraw))))
    }
}
