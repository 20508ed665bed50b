//! The lease that a ledger's gates depend on.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use event_listener::Event;
use grano_proto::rules::Rule;
use grano_wire::{Error, Time};
use parking_lot::Mutex;

use crate::errands::Errands;
use crate::wait::{notify_all, until};

/// For this long after a lease has lapsed, the gates that other nodes hold of it are still renewed.
pub const LONGEST_LAPSE: Duration = Duration::from_secs(8);

/// The lease of one leadership of a ledger.
///
/// While it has lapsed, messages through its gates wait. Once it has ended, they fail.
#[derive(Debug, Default)]
pub struct Tenure {
    until: AtomicU64,
    ended: AtomicBool,
    reason: OnceLock<Error>,
    pub(crate) changed: Event,
    loans: Mutex<Loans>,
    pub(crate) loans_changed: Event,
    /// See `moving`.
    intake: SharedIntake,
    /// Its move has been put off for sends on promises, and new ones would put it off again.
    pub(crate) refuses_promises: AtomicBool,
    pub(crate) errands: Arc<()>,
    /// Like `errands`, for the other methods that have started and not ended.
    pub(crate) methods: Arc<()>,
    /// And for the messages to its objects that are held for another ledger's save.
    pub(crate) held: Errands,
    pub(crate) local_starts: AtomicU64,
}

/// Which messages a node still takes as it stops, or a ledger's objects before it moves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Intake {
    Open,
    FromThisNode,
    /// Or the program could keep the node busy until its time is up.
    FromMethods,
    /// What saved objects and promises still hold, and what methods pass on. Or a loop could.
    Accepted,
    /// Only what they still hold, so that a circle ends at a sender who is told, and not in a queue.
    Last,
    Nothing,
}

/// An [`Intake`] that is read under no lock.
#[derive(Debug, Default)]
pub(crate) struct SharedIntake(AtomicU8);

impl SharedIntake {
    #[inline]
    pub fn get(&self) -> Intake {
        use Intake::*;
        [Open, FromThisNode, FromMethods, Accepted, Last, Nothing][usize::from(self.0.load(SeqCst))]
    }

    pub fn set(&self, intake: Intake) {
        self.0.store(intake as u8, SeqCst);
    }
}

/// Each promise that waits for an answer and has a one-way message has a copy of one of these.
#[derive(Debug, Default)]
pub(crate) struct Unsent {
    /// That of a stop.
    pub intake: SharedIntake,
    /// The answer comes from this node, so it may well be an object that is about to move.
    pub is_local: bool,
    /// Those that any move gives a little time: the local ones, and those whose sender is not known.
    pub for_any_move: Errands,
}

/// Its gates that other nodes hold.
#[derive(Debug, Default)]
struct Loans {
    is_wanted: bool,
    is_allowed: bool,
    open: usize,
    last_closed: Time,
}

impl Tenure {
    /// A tenure whose lease has not begun.
    pub fn new() -> Arc<Tenure> {
        Arc::default()
    }

    /// Lets messages through until `until`.
    pub fn extend(&self, until: Time) {
        self.until.fetch_max(until.0, SeqCst);
    }

    /// Breaks every reference through this tenure's gates.
    pub fn end(&self, why: Error) {
        let _ = self.reason.set(why);
        self.ended.store(true, SeqCst);
        notify_all(&self.changed);
    }

    /// Why the tenure ended, if it has.
    pub fn failure(&self) -> Option<Error> {
        self.ended.load(SeqCst).then(|| self.reason.get().cloned())?
    }

    #[inline]
    pub(crate) fn is_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    #[inline]
    pub(crate) fn intake(&self) -> Intake {
        self.intake.get()
    }

    pub(crate) fn set_intake(&self, intake: Intake) {
        self.intake.set(intake);
    }

    /// Whether the lease covers `now`.
    #[inline]
    pub fn holds_at(&self, now: Time) -> bool {
        now.0 < self.until.load(SeqCst) && !self.ended.load(SeqCst)
    }
}

/// Held gates outlive their leadership by up to [`LONGEST_LAPSE`] and a link's lease. Its successor must know to
/// wait for that, so no gate is lent until the ledger's owner allows it.
impl Tenure {
    /// Completes when another node waits to hold one of its gates.
    pub async fn wants_to_lend(&self) {
        until(&self.loans_changed, || self.loans.lock().is_wanted).await;
    }

    /// Lets other nodes hold its gates.
    pub fn allow_lending(&self) {
        let mut loans = self.loans.lock();
        (loans.is_wanted, loans.is_allowed) = (false, true);
        drop(loans);
        notify_all(&self.loans_changed);
    }

    /// Takes that back, if no loan has been open since `time`. Returns whether it did.
    pub fn stop_lending_if_unused_since(&self, time: Time) -> bool {
        let mut loans = self.loans.lock();
        loans.is_allowed &= loans.open > 0 || loans.last_closed > time;
        !loans.is_allowed
    }

    /// Counts a loan if that is allowed, and otherwise asks for it to be.
    pub(crate) fn open_loan(&self) -> bool {
        let mut loans = self.loans.lock();
        if loans.is_allowed || !Rule::MarkBeforeLending.holds() {
            loans.open += 1;
            return true;
        } else if !std::mem::replace(&mut loans.is_wanted, true) {
            drop(loans);
            notify_all(&self.loans_changed);
        }
        false
    }

    pub(crate) fn close_loan(&self, now: Time) {
        let mut loans = self.loans.lock();
        (loans.open, loans.last_closed) = (loans.open - 1, now);
    }

    pub(crate) fn has_loans(&self) -> bool {
        self.loans.lock().open > 0
    }

    /// Whether a successor may already be counting on its loans to run out.
    pub(crate) fn may_be_replaced(&self, now: Time) -> bool {
        self.is_ended() || self.has_long_lapsed(now)
    }

    pub(crate) fn has_long_lapsed(&self, now: Time) -> bool {
        now >= self.long_lapse()
    }

    /// When it will have lapsed for too long, unless it is extended.
    pub(crate) fn long_lapse(&self) -> Time {
        Time(self.until.load(SeqCst)) + LONGEST_LAPSE
    }
}
