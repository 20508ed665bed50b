//! Which grants a restore has closed, and which of them a reopening of all may open.
//!
//! A restore of a tenant, or of its ledger, begins that tenant's next *generation*. A grant is open if it was minted or
//! reopened in its host's present one. Neighbours count their generations apart, so only this module compares them.

use grano_ledger::Batch;
use grano_vat::{PublicKey, Result};
use serde::{Deserialize, Serialize};

use crate::durable::grants::record::GrantRecord;
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records::{self, Space};

/// The generation of its host in which a grant was minted, or last reopened.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::durable) struct Stamp(u64);

impl Stamp {
    /// For a salvage: the least generation from `known` on that this grant's host can be in.
    pub fn raise(self, known: u64) -> u64 {
        self.0.max(known)
    }
}

/// A grant's record with its host's verdict, and with its parents where they are now.
pub(in crate::durable) struct Judged {
    pub record: GrantRecord,
    /// If it is closed, the last generation in which it was open.
    last_open: Option<u64>,
}

impl std::ops::Deref for Judged {
    type Target = GrantRecord;

    fn deref(&self) -> &GrantRecord {
        &self.record
    }
}

impl Judged {
    /// Whatever its ancestors are.
    pub fn is_closed(&self) -> bool {
        self.last_open.is_some()
    }

    /// Nobody knows which logins were ended since a backup, and a user can log in again. So none is reopened.
    pub fn is_closed_login(&self) -> bool {
        self.is_closed() && self.is_login
    }
}

/// A tenant's latest closing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::durable) struct Closing {
    /// The generation that it began.
    pub generation: u64,
    /// Grants of earlier generations than this had been left closed before it.
    from: u64,
    /// A grant has been minted or reopened since, so those that are still closed may be meant to be.
    is_decided: bool,
    /// Up to format 5, a hidden grant under another tenant's was never closed, and so never stamped again. It counts
    /// as stamped no earlier than this.
    floor: u64,
}

impl Closing {
    /// One from before format 6, or none at all. Nothing says that it was undecided.
    pub fn unrecorded(generation: u64, from: u64) -> Self {
        Self { generation, from, is_decided: true, floor: generation }
    }

    /// In place of one that a salvage has lost. It lets no grant that was closed pass for open.
    pub fn lost(generation: u64) -> Self {
        Self { generation, from: generation, is_decided: true, floor: 0 }
    }

    /// After another restore. That takes in what this one closed, unless somebody has chosen among those.
    pub fn next(self) -> Self {
        let from = if self.is_decided { self.generation } else { self.from };
        Self { generation: self.generation + 1, from, is_decided: false, ..self }
    }

    /// After as many restores in a row as lead to that generation.
    pub fn until(self, generation: u64) -> Self {
        (self.generation..generation).fold(self, |closing, _| closing.next())
    }

    pub fn put(&self, tenant: &PublicKey, batch: &mut Batch) {
        batch.put(&Space::of(tenant).closing(), &records::to_bytes(self));
    }
}

/// A ledger's latest closing. It is decided for all the tenants that it closed at once, since an operator who reopens
/// one tenant's grants may mean to leave another's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::durable) struct LedgerClosing {
    /// For tenants with no [`Closing`] of their own, in the ledger's generations.
    from: u64,
    is_decided: bool,
}

impl LeaderTerm {
    /// In a tenant's term: for a grant that it mints or reopens.
    pub fn stamp(&self) -> Stamp {
        debug_assert!(self.tenancy.is_some(), "a ledger's generation is not its tenants'");
        Stamp(self.generation)
    }

    /// The same in whichever term it is asked.
    pub fn judge(&self, host: PublicKey, record: GrantRecord) -> Result<Judged> {
        let (generation, Stamp(stamp)) = (self.generation_of(host)?, record.stamp);
        let stamp = match &record.hidden {
            // Nobody can name it to reopen it. But only its host's own grants are closed whenever it should be.
            Some(_) if !record.own_parents.is_empty() => generation,
            Some(_) if !record.foreign_parents.is_empty() && stamp != generation => {
                stamp.max(self.closing_of(host)?.floor)
            }
            _ => stamp,
        };
        Ok(Judged { record: self.locate_parents(record)?, last_open: (stamp != generation).then_some(stamp) })
    }

    fn ledgers_generation(&self) -> u64 {
        self.tenancy.as_ref().map_or(self.generation, |it| it.ledgers.generation)
    }

    fn generation_of(&self, tenant: PublicKey) -> Result<u64> {
        if self.is_of(tenant) {
            return Ok(self.generation);
        }
        Ok(self.arrival(&tenant)?.generation_at(self.ledgers_generation()))
    }

    /// Whether a tenant's latest closing is this ledger's, and not one that it arrived with.
    pub fn has_closed(&self, tenant: PublicKey) -> Result<bool> {
        let generation = self.ledgers_generation();
        Ok(generation > 0 && generation > self.arrival(&tenant)?.ledgers_generation)
    }

    pub fn closing_of(&self, tenant: PublicKey) -> Result<Closing> {
        let (arrival, generation) = (self.arrival(&tenant)?, self.generation_of(tenant)?);
        let recorded = self.read::<Closing>(&Space::of(&tenant).closing())?.map(|it| it.until(generation));
        if !self.has_closed(tenant)? {
            return Ok(recorded.unwrap_or(arrival.unrecorded_closing()));
        }
        let unrecorded = LedgerClosing { from: self.ledgers_generation() - 1, is_decided: true };
        let LedgerClosing { from, is_decided } = self.read(records::CLOSING)?.unwrap_or(unrecorded);
        let closing = recorded.unwrap_or(Closing::unrecorded(generation, arrival.generation_at(from)));
        Ok(Closing { is_decided, ..closing })
    }

    /// Tells whether a grant of that tenant's is among those that its latest closing closed.
    pub fn lately_closed(&self, tenant: PublicKey) -> Result<impl Fn(&Judged) -> bool + use<>> {
        let from = self.closing_of(tenant)?.from;
        Ok(move |grant: &Judged| grant.last_open >= Some(from))
    }

    /// For a closed grant: whether another has been reopened or minted since it was closed.
    pub fn is_left_closed(&self, tenant: PublicKey, grant: &Judged) -> Result<bool> {
        Ok(self.closing_of(tenant)?.is_decided || !self.lately_closed(tenant)?(grant))
    }

    /// Whether reopening the whole ledger takes in this tenant. It overrules no choice about another restore.
    pub fn may_reopen(&self, tenant: PublicKey) -> Result<bool> {
        Ok(self.has_closed(tenant)? || !self.closing_of(tenant)?.is_decided)
    }

    /// Whether the ledger has closed its tenants' grants, and none of them has minted or reopened one since.
    pub fn is_undecided(&self) -> Result<bool> {
        Ok(self.undecided_closing()?.is_some())
    }

    /// An earlier release did not record its closings, nor what was granted between them.
    fn undecided_closing(&self) -> Result<Option<LedgerClosing>> {
        let Some(from) = self.ledgers_generation().checked_sub(1) else { return Ok(None) };
        let closing = self.read(records::CLOSING)?.unwrap_or(LedgerClosing { from, is_decided: false });
        Ok(Some(closing).filter(|it| !it.is_decided))
    }

    /// For a batch that mints or reopens a grant of that tenant's.
    pub fn note_granting(&self, tenant: PublicKey, batch: &mut Batch) -> Result<()> {
        if self.has_closed(tenant)? {
            if let Some(closing) = self.undecided_closing()? {
                batch.put(
                    records::CLOSING,
                    &records::to_bytes(&LedgerClosing { is_decided: true, ..closing }),
                );
            }
        } else if self.generation_of(tenant)? > 0
            && let closing @ Closing { is_decided: false, .. } = self.closing_of(tenant)?
        {
            Closing { is_decided: true, ..closing }.put(&tenant, batch);
        }
        Ok(())
    }

    /// Before a restored ledger has tenants. Returns the write that closes every grant, which must come next.
    pub async fn close_grants(&mut self) -> Result<Batch> {
        // That write forgets whether the last closing was decided. These only say what is so already.
        for tenants in Vec::from_iter(self.peer_keys()?.values().map(|key| key.public())).chunks(PAGE) {
            let mut batch = Batch::new();
            for tenant in tenants {
                self.closing_of(*tenant)?.put(tenant, &mut batch);
            }
            self.write(batch)?.await?;
        }
        let (closing, mut batch) = (LedgerClosing { from: self.generation, is_decided: false }, Batch::new());
        self.generation += 1;
        batch.put(records::GENERATION, &records::to_bytes(&self.generation));
        batch.put(records::CLOSING, &records::to_bytes(&closing));
        Ok(batch)
    }
}
