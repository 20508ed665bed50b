//! The lease that a ledger's gates depend on.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, fence};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use event_listener::Event;
use grano_proto::rules::Rule;
use grano_proto::{LinkId, PeerId};
use grano_wire::{Error, Result, Time, prefetch};
use parking_lot::Mutex;

use crate::Peer;
use crate::forward::Succession;
use crate::wait::{notify_all, until};

/// For this long after a lease has lapsed, the gates that other nodes hold of it are still renewed.
pub const LONGEST_LAPSE: Duration = Duration::from_secs(8);

/// Work that a stop or a move lets finish after its cut. It lasts until this is dropped.
#[derive(Clone)]
pub struct Errand(#[expect(dead_code, reason = "it is counted")] pub(crate) Arc<()>);

/// The lease of one leadership of a ledger, or one tenant's [part](Self::part) of that.
///
/// While it has lapsed, messages through its gates wait. Once it has ended, they fail.
#[derive(Debug, Default)]
pub struct Tenure {
    until: Arc<AtomicU64>,
    /// Present in a part.
    part_of: Option<(Arc<Tenure>, PeerId)>,
    parts: Mutex<Vec<Weak<Tenure>>>,
    pub(crate) succession: Succession,
    ended: AtomicBool,
    reason: OnceLock<Error>,
    pub(crate) changed: Event,
    loans: Mutex<Loans>,
    pub(crate) loans_changed: Event,
    /// Notices wait until the ledger has recorded that there may be some, and one has asked for that.
    holds_notices: AtomicBool,
    has_notices: AtomicBool,
    /// It is told under a worker's lock, so no task of the vat's may listen.
    notices_wanted: Event,
    /// Other nodes may have been told of one of its gates.
    has_named_gates: AtomicBool,
    /// Another tenant's object has been exported behind one of its gates, and this many moves have shut those.
    pub(crate) guards_neighbours: AtomicBool,
    pub(crate) shutters: AtomicU32,
    /// A move has made its cut.
    has_stopped_work: AtomicBool,
    /// See [`Tenure::end_following`].
    pub(crate) has_made_passes: AtomicBool,
    /// Each [`Errand`] is a copy.
    errands: Arc<()>,
    /// And each method or restore of one of its tenant's instances. See `moving::methods`.
    instance_work: Arc<()>,
    /// So is each loan, until its holder can start nothing through it, and each flow of notices until none can start.
    pub(crate) holders: Arc<()>,
    /// Without one, nothing that is saved can depend on its gates.
    pub notary: OnceLock<Box<dyn Notary>>,
}

/// Makes the [vouchers](crate::Gate::voucher) of a tenure's gates.
pub trait Notary: fmt::Debug + Send + Sync {
    /// For one of its gates that has a tag, in [`MAX_VOUCHER`](grano_wire::MAX_VOUCHER) bytes at most.
    fn voucher(&self, gate: &crate::Gate) -> Result<Vec<u8>>;
}

/// Its gates that other nodes hold.
#[derive(Debug, Default)]
struct Loans {
    is_wanted: bool,
    is_allowed: bool,
    /// How many each link has.
    open: BTreeMap<LinkId, usize>,
    last_closed: Time,
}

impl Tenure {
    /// A tenure whose lease has not begun.
    pub fn new() -> Arc<Tenure> {
        Arc::default()
    }

    /// A tenure for one tenant's gates. It has this one's lease and ends with it, and can also end alone.
    pub fn part(self: &Arc<Self>, tenant: &Peer) -> Arc<Tenure> {
        let part_of = Some((self.clone(), tenant.id));
        let part = Arc::new(Tenure { until: self.until.clone(), part_of, ..Tenure::default() });
        let mut parts = self.parts.lock();
        if parts.len() == parts.capacity() {
            parts.retain(|part| part.strong_count() > 0);
        }
        parts.push(Arc::downgrade(&part));
        drop(parts);
        self.failure().into_iter().for_each(|why| part.end(why));
        part
    }

    /// That of its whole ledger.
    #[inline]
    pub(crate) fn whole(self: &Arc<Self>) -> &Arc<Tenure> {
        self.part_of.as_ref().map_or(self, |(whole, _)| whole)
    }

    /// The fields that every message through its gates reads.
    #[inline]
    pub(crate) fn prefetch(&self) {
        prefetch::line(&self.until);
        prefetch::line(&self.ended);
    }

    /// Whose part it is.
    #[inline]
    pub(crate) fn tenant(&self) -> Option<PeerId> {
        self.part_of.as_ref().map(|&(_, tenant)| tenant)
    }

    fn parts(&self) -> Vec<Arc<Tenure>> {
        self.parts.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Lets messages through until `until`.
    pub fn extend(&self, until: Time) {
        self.until.fetch_max(until.0, SeqCst);
    }

    /// Breaks every reference through this tenure's gates.
    pub fn end(&self, why: Error) {
        let why = self.reason.get_or_init(|| why);
        self.ended.store(true, SeqCst);
        notify_all(&self.changed);
        self.parts().iter().for_each(|part| part.end(why.clone()));
    }

    /// Why the tenure ended, if it has.
    pub fn failure(&self) -> Option<Error> {
        self.ended.load(SeqCst).then(|| self.reason.get().cloned())?
    }

    #[inline]
    pub(crate) fn is_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    /// See [`Errand`].
    pub fn errand(&self) -> Errand {
        Errand(self.errands.clone())
    }

    pub(crate) fn has_errands(&self) -> bool {
        // Either this sees a new errand, or its owner sees that the work has stopped.
        fence(SeqCst);
        Arc::strong_count(&self.errands) > 1 || self.parts().iter().any(|part| part.has_errands())
    }

    /// For an instance's method or restore. No other node may serve until the result is dropped.
    pub fn instance_work(&self) -> Errand {
        Errand(self.instance_work.clone())
    }

    /// Whether there is any.
    pub fn has_instance_work(&self) -> bool {
        fence(SeqCst);
        Arc::strong_count(&self.instance_work) > 1 || self.parts().iter().any(|part| part.has_instance_work())
    }

    /// Whether a move has made its cut. An errand that is taken after this has been seen is not waited for.
    pub fn has_stopped_work(&self) -> bool {
        fence(SeqCst);
        let has_stopped = |tenure: &Tenure| tenure.has_stopped_work.load(SeqCst);
        has_stopped(self) || self.part_of.as_ref().is_some_and(|(whole, _)| has_stopped(whole))
    }

    /// Makes that cut. Only a drain may, unless a stop has made its own.
    pub fn stop_work(&self) {
        self.has_stopped_work.store(true, SeqCst);
        notify_all(&self.changed);
        self.parts().iter().for_each(|part| notify_all(&part.changed));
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
        loans.is_allowed &= !loans.open.is_empty() || loans.last_closed > time;
        !loans.is_allowed
    }

    /// Counts a loan if that is allowed, and otherwise asks for it to be.
    pub(crate) fn open_loan(&self, link: LinkId) -> bool {
        let mut loans = self.loans.lock();
        let is_allowed = match &self.part_of {
            Some((whole, _)) => whole.open_loan(link),
            None => loans.is_allowed || !Rule::MarkBeforeLending.holds(),
        };
        if is_allowed {
            *loans.open.entry(link).or_default() += 1;
            return true;
        } else if !std::mem::replace(&mut loans.is_wanted, true) {
            drop(loans);
            notify_all(&self.loans_changed);
        }
        false
    }

    pub(crate) fn close_loan(&self, link: LinkId, now: Time) {
        let mut loans = self.loans.lock();
        loans.open.entry(link).and_modify(|open| *open -= 1);
        loans.open.extract_if(link..=link, |_, open| *open == 0).for_each(drop);
        loans.last_closed = now;
        self.part_of.iter().for_each(|(whole, _)| whole.close_loan(link, now));
    }

    /// Whether another node, or a listener, may start anything through one of its gates, open or closed.
    pub fn has_holders(&self) -> bool {
        self.has_loans()
            || Arc::strong_count(&self.holders) > 1
            || self.parts().iter().any(|it| it.has_holders())
    }

    /// Whether another node has yet to be sent the closing of one of its gates.
    pub fn has_loans(&self) -> bool {
        !self.loans.lock().open.is_empty()
    }

    pub(crate) fn note_named_gate(self: &Arc<Self>) {
        [self, self.whole()].iter().for_each(|it| it.has_named_gates.store(true, SeqCst));
    }

    /// Whether another node holds one of its gates, or may be about to.
    pub(crate) fn has_named_gates(&self) -> bool {
        self.has_named_gates.load(SeqCst)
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

/// So do notices that have yet to start. See `membrane::recall`.
impl Tenure {
    /// Has messages on the references that it guards, and those that bring one in, wait for
    /// [`allow_notices`](Self::allow_notices).
    pub fn hold_notices(&self) {
        self.holds_notices.store(true, SeqCst);
    }

    /// Completes once such a message has waited.
    pub async fn wants_notices(&self) {
        until(&self.notices_wanted, || self.has_notices.load(SeqCst)).await;
    }

    /// Lets those go. Those in a mailbox are looked at on a tick, or by [`Vat::resume_parties`](crate::Vat::resume_parties).
    pub fn allow_notices(&self) {
        self.holds_notices.store(false, SeqCst);
        notify_all(&self.loans_changed);
    }

    /// Whether a notice must wait for that. If so, this asks for it.
    #[inline]
    pub(crate) fn keeps_notice_waiting(self: &Arc<Self>) -> bool {
        let whole = self.whole();
        let is_held = whole.holds_notices.load(SeqCst);
        if is_held && !whole.has_notices.swap(true, SeqCst) {
            notify_all(&whole.notices_wanted);
        }
        is_held
    }
}
