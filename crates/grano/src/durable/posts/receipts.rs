//! The receiver's side of a stream of letters: it takes only the next number, and remembers what it said of each.
//!
//! | Key, after `d` peer | Value |
//! |---|---|
//! | `m` hidden grant's id | [`Streams`] |
//! | `m` hidden grant's id, stream | [`Receipts`] |
//! | `j` time, hidden grant's id | nothing: it was released then, and those are left |

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::FutureExt;
use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Payload, Result};
use serde::{Deserialize, Deserializer, Serialize};

use super::books::Pages;
use super::failures::brief;
use super::keyed::Hash;
use super::lineage::{Lineage, Taken};
use super::losses::{Holdings, Skipped};
use super::opening::{LETTER, sealed, unsealed};
use super::rows::{self, Behalf, Run, Stamp, StreamId};
use super::{DAY, Millis, horizon, invalid, millis};
use crate::data;
use crate::durable::grants::OneMethod;
use crate::durable::grants::record::{GrantKey, GrantRecord};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, PAGE, moved};
use crate::durable::objects::outbox::Outbox;
use crate::durable::records::{self, ObjectRecord, Space};
use crate::tickets::Secret;

/// How many letters of a stream may be on their way.
pub(super) const WINDOW: usize = 256;

/// How many objects may post on one saved reference.
const MAX_STREAMS: u32 = 1_000_000;

/// How many of a stream's runs are remembered. Only a sender with an old disk asks about any but the last.
const MAX_RUNS: usize = 8;

/// How long a hidden grant outlasts its end, so that a sender who was away can still withdraw its letters.
pub(super) const KEPT: Millis = 30 * DAY;

/// How many a tenant keeps so that have never had a letter. They count against no quota.
const MOST_KEPT_UNUSED: usize = 100_000;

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
    pub stamp: Stamp,
    pub follows: Stamp,
    /// `None` withdraws the letter, unless it has run.
    pub call: Option<Bytes>,
    pub lineage: Option<Lineage>,
    pub may_be_repeat: bool,
    pub behalf: Behalf,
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
    /// It is withdrawn with no receipt, since the object is deleted or was never saved.
    Unreceived,
    /// It does not run, since the object has had another post from an earlier run of the same keyed call.
    Repeated,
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

/// Names a letter within its run.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct LetterId {
    pub number: u64,
    pub stamp: Stamp,
}

/// With the run's latest letter. If its sender does not hold that one, the verdict may be another letter's.
pub(super) type Answer = (Verdict, LetterId);

/// It is `None` for an envelope that has come before its turn.
pub(super) fn answer(verdict: Option<Answer>) -> Result<Payload> {
    data::encode(&Bytes::from(records::to_bytes(&verdict)))
}

pub(super) fn verdict_in(answer: Payload) -> Result<Option<Answer>> {
    records::from_bytes(&data::decode::<Bytes>(answer)?)
}

#[derive(Default, Serialize, Deserialize)]
struct Streams {
    /// It may lack those that began within one commit of each other.
    count: u32,
    /// When the grant was found to have ended.
    ended: Option<Millis>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub(super) struct Receipts {
    runs: BTreeMap<Run, Progress>,
    skipped: Skipped,
}

/// A record from before version 0.6.0 ends after its runs.
#[derive(Deserialize)]
struct Stored(BTreeMap<Run, Progress>, #[serde(deserialize_with = "if_present")] Option<Skipped>);

fn if_present<'de, D: Deserializer<'de>>(rest: D) -> std::result::Result<Option<Skipped>, D::Error> {
    Ok(Skipped::deserialize(rest).ok())
}

impl From<Stored> for Receipts {
    fn from(Stored(runs, skipped): Stored) -> Self {
        // Its sender has listed the gaps whose verdicts it has saved, and they stay listed.
        let unsaved = || {
            let (mut skipped, verdicts) = (Skipped::default(), runs.values().flat_map(|it| &it.unusual));
            verdicts.for_each(|(&number, verdict)| skipped.note(number, verdict.missing));
            skipped
        };
        Self { skipped: skipped.unwrap_or_else(unsaved), runs }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    next: u64,
    latest: Stamp,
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
    pub fn holdings(self) -> Holdings {
        Holdings { taken: self.runs.values().map(|run| run.next).max().unwrap_or(0), skipped: self.skipped }
    }

    pub fn latest(&self) -> Option<Stamp> {
        self.runs.values().map(|run| run.latest).max()
    }

    fn answer_to(&self, envelope: &Envelope) -> Option<Answer> {
        let Envelope { run, number, stamp, .. } = *envelope;
        let Some(Progress { next, latest, unusual, known_from }) = self.runs.get(&run) else {
            let is_too_old = self.runs.range(run..).count() == MAX_RUNS;
            return is_too_old.then_some((Verdict { fate: Fate::Forgotten, missing: 0 }, envelope.id()));
        };
        let fate = if (*known_from..*next).contains(&number) { Fate::Ran } else { Fate::Forgotten };
        let verdict = || unusual.get(&number).cloned().unwrap_or(Verdict { fate, missing: 0 });
        (stamp <= *latest).then(|| (verdict(), LetterId { number: next - 1, stamp: *latest }))
    }

    /// Takes a run's progress out. A new run goes on from the one before it, or from `first` if its sender has gone back.
    fn take(&mut self, run: Run, first: u64) -> Progress {
        self.runs.remove(&run).unwrap_or_else(|| {
            let before = self.runs.range(..run).next_back();
            let (next, latest) = before.map(|(_, it)| (it.next.min(first), it.latest)).unwrap_or_default();
            self.runs.values_mut().for_each(|other| other.forget_before(u64::MAX));
            if self.runs.len() == MAX_RUNS {
                self.runs.pop_first();
            }
            Progress { next, latest, known_from: next, ..Progress::default() }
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
    /// By the id of the letter's lineage.
    pub taken: Option<(Hash, Taken)>,
}

pub(super) enum Arrival {
    Next(Box<Receipt>),
    Repeat(Answer),
    Early,
}

impl Envelope {
    pub fn id(&self) -> LetterId {
        LetterId { number: self.number, stamp: self.stamp }
    }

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
        if let Some(known) = receipts.answer_to(self) {
            return Ok(Arrival::Repeat(known));
        }
        let mut progress = receipts.take(self.run, self.first);
        if self.number > self.first && self.follows != progress.latest {
            return Ok(Arrival::Early);
        }
        let missing =
            if self.follows > progress.latest { self.number.saturating_sub(progress.next) } else { 0 };
        if self.follows != progress.latest {
            // One of the two has gone back, so what is known of earlier numbers is of other letters.
            progress = Progress { known_from: self.number, ..Progress::default() };
        }
        receipts.skipped.note(self.number, missing);
        progress.forget_before(self.first);
        progress.latest = self.stamp;
        progress.next = self.number.checked_add(1).ok_or_else(|| invalid("the post's number is too high"))?;

        let before: Streams = term.read(&all)?.unwrap_or_default();
        if is_new && before.count >= MAX_STREAMS {
            return Err(Error::overloaded(format_args!(
                "{MAX_STREAMS} objects post on this saved reference"
            )));
        }
        let streams = is_new.then_some((all, Streams { count: before.count + 1, ..before }));
        let receipt = Receipt { key, receipts, run: self.run, progress, missing, streams, taken: None };
        Ok(Arrival::Next(Box::new(receipt)))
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

    pub fn has_failed(&self) -> bool {
        self.progress
            .unusual
            .get(&(self.progress.next - 1))
            .is_some_and(|it| matches!(it.fate, Fate::Failed(_)))
    }

    pub fn write(mut self, pages: &mut Pages, outbox: &Outbox, batch: &mut Batch) {
        self.taken.into_iter().for_each(|(id, taken)| pages.keyed.write_taken(id, taken, outbox, batch));
        self.receipts.runs.insert(self.run, self.progress);
        batch.put(&self.key, &records::to_bytes(&self.receipts));
        self.streams.inspect(|(key, streams)| batch.put(key, &records::to_bytes(streams)));
        pages.receipts.insert(self.key, self.receipts);
    }
}

/// Whether a grant that has ended is kept for its holder's withdrawals. `unused` counts for one sweep of a tenant.
pub(in crate::durable) fn outlasts_its_end(
    term: &LeaderTerm,
    (grant, record): (GrantKey, &GrantRecord),
    unused: &AtomicUsize,
    batch: &mut Batch,
) -> Result<bool> {
    if record.hidden.is_none() {
        return Ok(false);
    }
    let (key, now) = (grant.space().receipts(grant.id), millis(term.core.date()));
    let Streams { count, ended } = term.read(&key)?.unwrap_or_default();
    if ended.is_some_and(|ended| ended + KEPT < now)
        || count == 0 && unused.fetch_add(1, Relaxed) >= MOST_KEPT_UNUSED
    {
        return Ok(false);
    } else if ended.is_none() {
        batch.put(&key, &records::to_bytes(&Streams { count, ended: Some(now) }));
        record.unindex(grant, batch);
    }
    Ok(true)
}

/// Whether a hidden grant is kept only for its receipts. No listing has it then, so it must not open.
pub(in crate::durable) fn has_ended(term: &LeaderTerm, grant: GrantKey) -> Result<bool> {
    Ok(term.read::<Streams>(&grant.space().receipts(grant.id))?.is_some_and(|it| it.ended.is_some()))
}

/// Deletes a hidden grant that its holder has dropped. Its receipts stay for a while, to show her that no restore has
/// lost her letters.
pub(in crate::durable) fn release(
    term: &LeaderTerm,
    (grant, record): (GrantKey, &GrantRecord),
    batch: &mut Batch,
) -> Result<()> {
    if term.read::<Streams>(&grant.space().receipts(grant.id))?.is_none_or(|it| it.count == 0) {
        record.delete(grant, batch);
    } else {
        batch.delete(&grant.record());
        record.unindex(grant, batch);
        batch.put(
            &[&released(grant.space())[..], &millis(term.core.date()).to_be_bytes(), &grant.id.0].concat(),
            &[],
        );
    }
    Ok(())
}

fn released(space: Space) -> Vec<u8> {
    [space.all(), b"j"].concat()
}

/// Has those swept away that have been kept for long enough.
pub(super) async fn forget_released(term: &LeaderTerm, tenant: &Tenant) -> Result<()> {
    let space = tenant.space;
    horizon::tidy(term, space).await?;
    let (oldest, mut all) =
        (millis(term.core.date()).saturating_sub(KEPT), term.scan_after(released(space), None, 1));
    loop {
        let mut batch = Batch::new();
        for row in all.by_ref().take(PAGE) {
            let (key, _) = row?;
            if rows::leading_number(&key)? >= oldest {
                break;
            }
            let id = records::grant_id(&key[size_of::<Millis>()..])?;
            horizon::pass(term, tenant.grant_key(id), &mut batch)?;
            batch.put(&records::trash_key(&space.receipts(id)), &[]);
            batch.delete(&[released(space), key].concat());
        }
        if batch.is_empty() {
            return Ok(());
        }
        term.write(batch)?.await?;
    }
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
        let read = move |envelope: Envelope| {
            let receipts =
                term.read::<Receipts>(&[&tenant.space.receipts(grant.id)[..], &envelope.stream].concat())?;
            tenant.check_hidden(&term, &Secret(secret))?;
            let withdrawn = Verdict { fate: Fate::Unreceived, missing: 0 };
            let verdict =
                receipts.and_then(|it| it.answer_to(&envelope)).unwrap_or((withdrawn, envelope.id()));
            if tenant.group.is_leased(&term) { answer(Some(verdict)) } else { Err(moved()) }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durable::posts::losses::Runs;

    #[test]
    fn the_gap_behind_an_earlier_release_s_unsaved_verdict_is_kept() -> Result<()> {
        let unusual = BTreeMap::from([(5, Verdict { fate: Fate::Ran, missing: 3 })]);
        let runs = BTreeMap::from([(Run::default(), Progress { next: 7, unusual, ..Progress::default() })]);
        let mut receipts: Receipts = records::from_bytes(&records::to_bytes(&runs))?;
        receipts.runs.values_mut().for_each(|run| run.forget_before(7));
        let again: Receipts = records::from_bytes(&records::to_bytes(&receipts))?;
        assert_eq!(again.holdings().lacking(7), Runs::of(2..5));
        Ok(())
    }
}
