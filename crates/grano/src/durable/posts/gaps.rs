//! Lists the letters that a restored receiver has lost. A verdict and a [tally](super::tally) may both tell of one, so
//! its stream records that it has been listed.

use std::ops::Range;

use bytes::Bytes;
use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};

use super::failures;
use super::losses::{Entry, Holdings, Losses, Runs};
use super::rows::{Gap, Reach};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName};

/// How many runs of withdrawn letters a stream remembers.
const MOST_WITHDRAWN: usize = 1024;

impl Gap {
    /// Those of these letters that had an effect, and that no earlier release has listed.
    fn effects_among(&self, letters: Runs) -> Runs {
        let given_up = self.given_up.map_or(0..0, |it| it.count..u64::MAX);
        letters.without(self.withdrawn.iter().chain([&given_up, &self.listed]))
    }

    fn add_withdrawn(&mut self, run: Range<u64>) {
        match self.withdrawn.last_mut() {
            Some(last) if last.end == run.start => last.end = run.end,
            _ => self.withdrawn.push(run),
        }
        self.withdrawn.drain(..self.withdrawn.len().saturating_sub(MOST_WITHDRAWN));
    }
}

/// How a sender knows of a gap.
#[derive(Clone, Copy)]
pub(super) enum Finding {
    /// Its receiver has said so.
    Exact,
    /// The same, of a saved reference so old that the counts of others may be forgotten.
    AtLeast,
    /// Its receiver's node was restored, and has no such tenant.
    NoTenant,
}

impl Finding {
    fn error(self, count: u64) -> Error {
        let what = match self {
            Self::Exact => "a receiver was restored, and has lost the effect of",
            Self::AtLeast => "a receiver was restored, and has lost the effect of at least",
            Self::NoTenant => {
                "a receiver's node was restored from a backup that lacks its tenant. Unless that is restored too, it \
                 has lost the effect of"
            }
        };
        Error::new(ErrorKind::OutcomeUnknown, format_args!("{what} {count} posts"))
    }
}

pub(super) fn read(term: &LeaderTerm, key: &[u8]) -> Result<Gap> {
    Ok(term.read(key)?.unwrap_or_default())
}

/// What a receiver has said of one stream.
#[derive(Clone)]
pub(super) enum Report {
    /// It lacked these as it took the next letter.
    Gap(Range<u64>),
    /// What it has, after the sender had delivered so many.
    Count { holdings: Holdings, delivered: u64 },
}

/// A stream's records, once they have taken in a report.
pub(super) struct Revision {
    losses: Losses,
    lost: Runs,
    /// The entries that stand for fewer letters than they did.
    shrunk: Vec<usize>,
}

fn losses_key(gap_key: &[u8]) -> Vec<u8> {
    [gap_key, b"l"].concat()
}

impl Revision {
    pub fn of(term: &LeaderTerm, key: &[u8], report: Report) -> Result<Revision> {
        let mut losses: Losses = term.read(&losses_key(key))?.unwrap_or_default();
        let mut shrunk = Vec::new();
        let lacking = match report {
            Report::Gap(gap) => Runs::of(gap),
            Report::Count { holdings, delivered } => {
                let lacking = holdings.lacking(u64::MAX);
                for (place, entry) in losses.entries.iter_mut().enumerate() {
                    let left = entry.letters.clone().within(&lacking);
                    if left.count() < entry.letters.count() {
                        entry.letters = left;
                        shrunk.push(place);
                    }
                }
                holdings.lacking(delivered)
            }
        };
        let lost = losses.unlisted(read(term, key)?.effects_among(lacking));
        Ok(Revision { losses, lost, shrunk })
    }

    pub fn changes_list(&self) -> bool {
        self.lost.count() > 0 || !self.shrunk.is_empty()
    }
}

/// Lists what the receiver has newly lost, and takes off the list what a later backup has brought back.
pub(super) async fn list(
    tenant: &Tenant,
    term: &LeaderTerm,
    sender: &ObjectName,
    key: &[u8],
    report: Report,
    finding: Finding,
) -> Result<()> {
    let (memory, mut batch) = (term.memory(tenant.space), Batch::new());
    let _alone = memory.ringers.gaps.lock().await;
    let Revision { mut losses, lost, shrunk } = Revision::of(term, key, report)?;
    for Entry { id, letters } in shrunk.into_iter().map(|place| &losses.entries[place]) {
        let left = letters.count();
        tracing::warn!(peer = tenant.name, object = %sender, left, "a restore has brought back posts that were listed as lost");
        failures::amend(tenant, sender, id, (left > 0).then(|| finding.error(left)), &mut batch);
    }
    losses.entries.retain(|it| it.letters.count() > 0);
    if lost.count() > 0 {
        let id = failures::list(tenant, sender, &Bytes::new(), &finding.error(lost.count()), &mut batch);
        losses.entries.push(Entry { id, letters: lost });
    }
    losses.trim();
    batch.put(&losses_key(key), &records::to_bytes(&losses));
    term.write_in_turn(tenant.space, batch).await
}

/// Notes that a letter has arrived after others were given up, as when a restore has undone a revocation.
pub(super) async fn resume_at(tenant: &Tenant, term: &LeaderTerm, key: &[u8], number: u64) -> Result<()> {
    let note = |mut gap: Gap| {
        let first = gap.given_up.take_if(|it| it.count <= number)?.count;
        gap.withdrawn.retain(|it| it.start < first);
        gap.add_withdrawn(gap.withdrawn.last().map_or(first, |it| it.end.max(first))..number);
        Some(gap)
    };
    change(tenant, term, key, note).await
}

/// Notes that the letters after these never reached a receiver, so that they do not count as lost by one.
pub(super) async fn give_up_after(
    tenant: &Tenant,
    term: &LeaderTerm,
    key: &[u8],
    delivered: Reach,
) -> Result<()> {
    let note = |gap: Gap| gap.given_up.is_none().then_some(Gap { given_up: Some(delivered), ..gap });
    change(tenant, term, key, note).await
}

/// Notes that a letter was undelivered, though later ones may arrive.
pub(super) async fn note_withdrawn(
    tenant: &Tenant,
    term: &LeaderTerm,
    key: &[u8],
    number: u64,
) -> Result<()> {
    let note = |mut gap: Gap| {
        if gap.withdrawn.last().is_some_and(|last| last.end > number) {
            return None;
        }
        gap.add_withdrawn(number..number + 1);
        Some(gap)
    };
    change(tenant, term, key, note).await
}

async fn change(
    tenant: &Tenant,
    term: &LeaderTerm,
    key: &[u8],
    change: impl FnOnce(Gap) -> Option<Gap>,
) -> Result<()> {
    let (memory, mut batch) = (term.memory(tenant.space), Batch::new());
    let _alone = memory.ringers.gaps.lock().await;
    let Some(gap) = change(read(term, key)?) else { return Ok(()) };
    batch.put(key, &records::to_bytes(&gap));
    term.write_in_turn(tenant.space, batch).await
}
