//! How far a receiver has forgotten its receipts. A later letter that it does not know was lost in a restore.
//!
//! The key is `d` peer `l`, and then the complement of a letter's time, so that the latest comes first.

use grano_ledger::Batch;
use grano_vat::Result;

use super::receipts::{KEPT, Receipts};
use super::{DAY, Millis, millis, rows};
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::sweep::delete;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space};

fn all(space: Space) -> Vec<u8> {
    [space.all(), b"l"].concat()
}

/// Notes that receipts of letters from before `time` may be gone. A new tenant has 0.
pub(in crate::durable) fn put(space: Space, time: Millis, batch: &mut Batch) {
    batch.put(&[&all(space)[..], &(!time).to_be_bytes()].concat(), &[]);
}

/// `None` for a tenant of an earlier release, until it is [tidied](tidy).
pub(super) fn read(term: &LeaderTerm, space: Space) -> Result<Option<Millis>> {
    term.scan_after(all(space), None, 1).next().map(|row| Ok(!rows::leading_number(&row?.0)?)).transpose()
}

/// What follows from the time for which receipts are kept. The day allows for the two clocks.
pub(super) fn by_age(term: &LeaderTerm) -> Millis {
    millis(term.core.date()).saturating_sub(KEPT - DAY)
}

/// For the write that deletes a hidden grant's receipts.
pub(in crate::durable) fn pass(term: &LeaderTerm, grant: GrantKey, batch: &mut Batch) -> Result<()> {
    let mut latest = None;
    for row in term.scan(grant.space().receipts(grant.id)) {
        let (stream, receipts) = row?;
        if !stream.is_empty() {
            latest = latest.max(records::from_bytes::<Receipts>(&receipts)?.latest());
        }
    }
    if let Some(latest) = latest {
        let known = read(term, grant.space())?.unwrap_or(by_age(term));
        put(grant.space(), known.max(latest.time().saturating_add(1)), batch);
    }
    Ok(())
}

/// Leaves one row.
pub(super) async fn tidy(term: &LeaderTerm, space: Space) -> Result<()> {
    if read(term, space)?.is_some() {
        return delete(term, term.keys_under(all(space)).skip(1)).await;
    }
    let mut batch = Batch::new();
    put(space, by_age(term), &mut batch);
    term.write(batch).map(drop)
}
