//! Lists the letters that a restored receiver has lost. A verdict and a [tally](super::tally) may both tell of one, so
//! its stream records that it has been listed.

use std::ops::Range;

use bytes::Bytes;
use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};

use super::failures;
use super::rows::{Gap, Reach};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName};

/// How many runs of withdrawn letters a stream remembers.
const MOST_WITHDRAWN: usize = 1024;

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

impl Gap {
    /// How many of these letters had an effect, and have not been listed.
    pub fn count_unlisted(&self, lost: &Range<u64>) -> u64 {
        let size = |range: &Range<u64>| range.end.saturating_sub(range.start);
        let run =
            |range| size(range) - self.withdrawn.iter().map(|it| size(&overlap(range, it))).sum::<u64>();
        let lost = overlap(lost, &(0..self.given_up.map_or(u64::MAX, |it| it.count)));
        let both = overlap(&lost, &self.listed);
        run(&lost) - run(&both)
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

pub(super) async fn list(
    tenant: &Tenant,
    term: &LeaderTerm,
    sender: &ObjectName,
    key: &[u8],
    lost: Range<u64>,
    finding: Finding,
) -> Result<()> {
    let list = |gap: Gap, batch: &mut Batch| {
        let count = Some(gap.count_unlisted(&lost)).filter(|it| *it > 0)?;
        failures::list(tenant, sender, &Bytes::new(), &finding.error(count), batch);
        let Range { start, end } = gap.listed;
        let touches = lost.start <= end && start <= lost.end;
        Some(Gap { listed: if touches { start.min(lost.start)..end.max(lost.end) } else { lost }, ..gap })
    };
    change(tenant, term, key, list).await
}

/// Notes that a letter has arrived after others were given up, as when a restore has undone a revocation.
pub(super) async fn resume_at(tenant: &Tenant, term: &LeaderTerm, key: &[u8], number: u64) -> Result<()> {
    let note = |mut gap: Gap, _: &mut Batch| {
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
    let note =
        |gap: Gap, _: &mut Batch| gap.given_up.is_none().then_some(Gap { given_up: Some(delivered), ..gap });
    change(tenant, term, key, note).await
}

/// Notes that a letter was undelivered, though later ones may arrive.
pub(super) async fn note_withdrawn(
    tenant: &Tenant,
    term: &LeaderTerm,
    key: &[u8],
    number: u64,
) -> Result<()> {
    let note = |mut gap: Gap, _: &mut Batch| {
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
    change: impl FnOnce(Gap, &mut Batch) -> Option<Gap>,
) -> Result<()> {
    let (memory, mut batch) = (term.memory(tenant.space), Batch::new());
    let _alone = memory.ringers.gaps.lock().await;
    let Some(gap) = change(read(term, key)?, &mut batch) else { return Ok(()) };
    batch.put(key, &records::to_bytes(&gap));
    term.write_in_turn(tenant.space, batch).await
}
