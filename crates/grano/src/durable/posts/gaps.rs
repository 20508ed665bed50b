//! Lists the letters that a restored receiver has lost. A verdict and a [tally](super::tally) may both tell of one, so
//! its stream records that it has been listed.

use std::ops::Range;

use bytes::Bytes;
use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};

use super::failures;
use super::rows::{Gap, Reach};
use crate::durable::group::Tenant;
use crate::durable::records::{self, ObjectName};
use crate::durable::term::LeaderTerm;

/// How many runs of withdrawn letters a stream remembers.
const MOST_WITHDRAWN: usize = 1024;

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

impl Gap {
    pub fn count_unlisted(&self, lost: &Range<u64>) -> u64 {
        let size = |range: &Range<u64>| range.end.saturating_sub(range.start);
        let run =
            |range| size(range) - self.withdrawn.iter().map(|it| size(&overlap(range, it))).sum::<u64>();
        let both = overlap(lost, &self.listed);
        run(lost) - run(&both)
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
) -> Result<()> {
    let list = |gap: Gap, batch: &mut Batch| {
        let unlisted = Some(gap.count_unlisted(&lost)).filter(|it| *it > 0)?;
        // A gap that goes beyond those that were given up shows that the stream is in use again.
        let passed = gap.given_up.filter(|it| (lost.start..lost.end).contains(&it.count));
        let count = passed.map_or(unlisted, |it| gap.count_unlisted(&(lost.start..it.count)));
        if count > 0 {
            let why = format_args!("a receiver was restored, and has lost the effect of {count} posts");
            failures::list(tenant, sender, &Bytes::new(), &Error::new(ErrorKind::OutcomeUnknown, why), batch);
        }
        let (Range { start, end }, given_up) = (gap.listed, gap.given_up.filter(|_| passed.is_none()));
        let touches = lost.start <= end && start <= lost.end;
        Some(Gap {
            listed: if touches { start.min(lost.start)..end.max(lost.end) } else { lost },
            given_up,
            withdrawn: gap.withdrawn,
        })
    };
    change(tenant, term, key, list).await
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

pub(super) async fn note_withdrawn(
    tenant: &Tenant,
    term: &LeaderTerm,
    key: &[u8],
    number: u64,
) -> Result<()> {
    let note = |mut gap: Gap, _: &mut Batch| {
        match gap.withdrawn.last_mut() {
            Some(last) if last.end > number => return None,
            Some(last) if last.end == number => last.end += 1,
            _ => gap.withdrawn.push(number..number + 1),
        }
        gap.withdrawn.drain(..gap.withdrawn.len().saturating_sub(MOST_WITHDRAWN));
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
