//! The mark that tells a ledger's next leader that other nodes may hold its gates.
//!
//! Such gates outlive their leadership by a little. The next leader serves at once, but acknowledges no revocation
//! until they must have closed. If another node lent them, its facets' forwards wait too.
//! The mark is cleared when nothing has been lent for a while, so most never wait. A planned hand-over clears it too.
//! A second mark does the same for notices, which may be waiting at a busy listener. It holds up no forward.
//! A third does it for the peers that a keeper hosted, since their ungated objects need no lease.

use std::future::pending;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{
    Error, ErrorKind, LONGEST_HOLD, LONGEST_LAPSE, PublicKey, Result, Time, Vat, host_leaving, turn,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use crate::durable::leadership::tenancy::Tenancy;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::{PATIENCE, records};
use crate::wait::until;

/// How often a mark that may no longer be needed is looked at.
const REVIEW: Duration = Duration::from_secs(5);

/// How long a keeper that has given up may take to notice, and remove its peers.
const EVICTION: Duration = Duration::from_secs(2);

/// How long a hand-over waits for other nodes to close the gates that they hold. Nobody is served meanwhile.
const FOR_HOLDERS: Duration = Duration::from_millis(500);

/// `span`, however two clocks differ.
fn with_margin(span: Duration) -> Duration {
    span + span / 50
}

/// For how long a gate may stay open at a holder with this lease, once it is no longer renewed.
pub(in crate::durable) fn longest_loan(lease: Duration) -> Duration {
    with_margin(lease + LONGEST_LAPSE)
}

/// What was left of a term's wait for earlier ones, when its own gates had all been closed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::durable) struct Remainder {
    /// The longest that those had.
    lease: Duration,
    for_gates: Duration,
    /// For notices too.
    for_all: Duration,
}

impl LeaderTerm {
    /// When the gates that the ledger's earlier terms have lent must have closed.
    fn old_gates_end(&self) -> Option<Instant> {
        let left = self.remainder.map(|it| with_margin(it.for_gates));
        self.old_lease.map(longest_loan).max(left).map(|wait| self.began + wait)
    }

    fn old_loans_end(&self) -> Option<Instant> {
        let brought = self.tenancy.as_ref().and_then(|it| it.old_loans_end());
        let left = self.remainder.map(|it| with_margin(it.for_all));
        self.old_lease
            .max(self.old_notices)
            .map(longest_loan)
            .max(left)
            .map(|wait| self.began + wait)
            .max(brought)
    }

    /// Completes if the running method would keep a move's hold waiting for those until the cut interrupted it.
    pub async fn until_old_loans_stall_move(&self) -> Error {
        let outlasts_hold = || self.old_loans_end().is_some_and(|end| end > Instant::now() + LONGEST_HOLD);
        if outlasts_hold() && turn::is_in_call() {
            host_leaving().await;
            if outlasts_hold() {
                let why = "the peer is moving, and other nodes may still hold its gates: try again";
                return Error::new(ErrorKind::OutcomeUnknown, why);
            }
        }
        pending().await
    }

    /// Whether an earlier leader or home may still run anything for a peer, or another node through its gates.
    pub fn has_old_loans(&self) -> bool {
        self.old_loans_end().max(Some(self.keeping_ends())) > Some(Instant::now())
    }

    /// Waits until no gate of an earlier leadership can be open on any node.
    pub async fn outlast_old_loans(&self) {
        if let Some(old) = self.old_loans_end() {
            sleep_until(old).await;
        }
    }

    /// In a tenant's term: holds its forwards while gates that were lent from another node may be open.
    pub fn hold_forwards(&self, tenancy: &Tenancy, core: &Vat) {
        let of_member = self.old_gates_end().filter(|_| self.was_kept);
        for (tenure, end) in [(&tenancy.ledgers.tenure, of_member), (&self.tenure, tenancy.old_loans_end())] {
            if let Some(left) = end.and_then(|end| end.checked_duration_since(Instant::now())) {
                tenure.hold_forwards_until(core.now() + left);
            }
        }
    }

    pub fn is_at_home(&self, core: &Vat) -> bool {
        self.leadership.home().0 == core.key().0
    }

    fn keeping_ends(&self) -> Instant {
        self.began + if self.was_kept { with_margin(LONGEST_LAPSE) + EVICTION } else { Duration::ZERO }
    }

    /// When these keepers' [leases](crate::durable::leadership::stays) have run out, and the links that they delivered over have ended.
    pub fn stays_end(&self, is_meant: impl Fn(&PublicKey) -> bool) -> Instant {
        let stays = self.stays.lock();
        let renewals = stays.iter().filter(|(keeper, _)| is_meant(keeper)).map(|(_, renewal)| *renewal);
        // An earlier leader may have granted one.
        let last = renewals.chain(self.was_kept.then_some(self.began)).max();
        last.map_or(self.began, |last| last + longest_loan(self.longest_lease(&self.core)))
    }

    /// Waits until no earlier leader runs anything for a peer, on its own node or through a gate on another.
    pub async fn outlast_old_peers(&self) {
        sleep_until(self.keeping_ends()).await;
        self.outlast_old_loans().await;
    }

    /// How long a caller waits for a revocation. A long lease makes it longer than for other writes.
    pub fn patience_for_revoking(&self, core: &Vat) -> Duration {
        PATIENCE.max(longest_loan(self.longest_lease(core)) + PATIENCE / 3)
    }

    pub fn longest_lease(&self, core: &Vat) -> Duration {
        let brought = self.tenancy.as_ref().and_then(|it| it.arrival.lent);
        let old = [self.old_lease, self.old_notices, self.remainder.map(|it| it.lease), brought];
        old.into_iter().flatten().fold(core.config().lease, Ord::max)
    }

    /// Ends the term's gates before a hand-over or a stop. If their holders confirm that at once, the next leader waits
    /// only for what this one still had to.
    pub async fn close_loans(&self) {
        let marks = [records::LENT, records::NOTIFIED];
        let is_marked = marks.iter().any(|it| matches!(self.read::<Duration>(it), Ok(Some(_))));
        if is_marked || self.remainder.is_some() {
            self.tenure.end(moved());
            if timeout(FOR_HOLDERS, until(|| !self.tenure.has_holders())).await.is_ok() {
                let mut batch = Batch::new();
                marks.iter().for_each(|it| batch.delete(it));
                match self.remainder_now() {
                    Some(left) => batch.put(records::REMAINDER, &records::to_bytes(&left)),
                    None => batch.delete(records::REMAINDER),
                }
                // If it is lost, the mark only costs time.
                let _ = timeout(FOR_HOLDERS, async { self.write(batch)?.await }).await;
            }
        }
    }

    fn remainder_now(&self) -> Option<Remainder> {
        let now = Instant::now();
        let left =
            |end: Option<Instant>| end.map_or(Duration::ZERO, |end| end.saturating_duration_since(now));
        let (for_gates, for_all) = (left(self.old_gates_end()), left(self.old_loans_end()));
        (!for_all.is_zero()).then(|| Remainder { lease: self.longest_lease(&self.core), for_gates, for_all })
    }

    /// Clears it once no keeper has a lease, and makes it again when one asks for a lease.
    async fn review_kept_mark(&self, core: &Vat) -> Result<()> {
        let is_needed = || self.keeping_ends().max(self.stays_end(|key| *key != core.key())) > Instant::now();
        let (is_marked, mut batch) = (self.is_marked_kept.load(SeqCst), Batch::new());
        if is_marked == is_needed() {
            return Ok(());
        }
        // First, so that a renewal is either seen below or refused.
        self.is_marked_kept.store(false, SeqCst);
        let is_needed = is_needed();
        if is_needed {
            batch.put(records::KEPT, &[]);
        } else {
            batch.delete(records::KEPT);
            batch.delete(records::DROPPED);
        }
        self.write(batch)?.await?;
        self.is_marked_kept.store(is_needed, SeqCst);
        Ok(())
    }

    /// Makes the mark before the term's first notice, and leaves it until the term's end.
    pub async fn mark_notices(&self, core: &Vat) -> Result<()> {
        // One that serves without its keepers may be unable to write by then.
        if !self.leadership.outlasts_keepers() {
            self.await_need_of_notices().await?;
        }
        let mut batch = Batch::new();
        batch.put(records::NOTIFIED, &records::to_bytes(&self.longest_lease(core)));
        self.write(batch)?.await?;
        self.tenure.allow_notices();
        core.resume_parties();
        Ok(())
    }

    /// Meanwhile it clears an earlier term's mark, once that has been outlasted.
    async fn await_need_of_notices(&self) -> Result<()> {
        if self.old_notices.is_some() {
            tokio::select! {
                biased;
                () = self.tenure.wants_notices() => return Ok(()),
                () = self.outlast_old_loans() => {}
            }
            let mut batch = Batch::new();
            batch.delete(records::NOTIFIED);
            self.write(batch)?.await?;
        }
        self.tenure.wants_notices().await;
        Ok(())
    }

    /// Keeps the other marks in the ledger for as long as they are needed. It returns only if a write fails.
    pub async fn mark_loans(&self, core: &Vat) -> Result<()> {
        let lease = self.longest_lease(core);
        let (mut is_marked, mut has_remainder) = (self.old_lease.is_some(), self.remainder.is_some());
        loop {
            if has_remainder && self.remainder_now().is_none() {
                let mut batch = Batch::new();
                batch.delete(records::REMAINDER);
                self.write(batch)?.await?;
                has_remainder = false;
            }
            if self.is_at_home(core) {
                self.review_kept_mark(core).await?;
            }
            let mut batch = Batch::new();
            if timeout(REVIEW, self.tenure.wants_to_lend()).await.is_ok() {
                batch.put(records::LENT, &records::to_bytes(&lease));
                self.write(batch)?.await?;
                self.tenure.allow_lending();
                is_marked = true;
            } else if is_marked && self.old_loans_end().is_none_or(|end| end <= Instant::now()) {
                let a_lease_ago = Time(core.now().0.saturating_sub(with_margin(lease).as_nanos() as u64));
                if self.tenure.stop_lending_if_unused_since(a_lease_ago) {
                    batch.delete(records::LENT);
                    self.write(batch)?.await?;
                    is_marked = false;
                }
            }
        }
    }
}
