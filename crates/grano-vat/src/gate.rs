//! Gates: conditions that every message through a reference must meet at delivery.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use event_listener::{Event, EventListener};
use grano_wire::{Error, ErrorKind, Time};

use crate::wait::{notify_all, until};

/// The lease of one leadership of a ledger.
///
/// While it has lapsed, messages through its gates wait. Once it has ended, they fail.
#[derive(Debug, Default)]
pub struct Tenure {
    until: AtomicU64,
    ended: AtomicBool,
    reason: OnceLock<Error>,
    changed: Event,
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

    /// Whether the lease covers `now`.
    pub fn holds_at(&self, now: Time) -> bool {
        now.0 < self.until.load(SeqCst) && !self.ended.load(SeqCst)
    }
}

/// What a gate depends on besides being open.
#[derive(Clone, Debug, Default)]
pub struct GateSpec {
    /// The leadership under which it was opened.
    pub tenure: Option<Arc<Tenure>>,
    /// When it closes by itself.
    pub expires: Option<Time>,
    /// The creator's name for it, such as a grant's identifier.
    pub tag: u128,
}

/// The revocable part of a reference. Every copy of the reference shares it.
#[derive(Debug)]
pub struct Gate {
    spec: GateSpec,
    closed: AtomicBool,
    reason: OnceLock<Error>,
    /// Turns that were cleared through this gate and have not yet run their synchronous part.
    starting: AtomicU32,
    /// It is shut, and no such turn is left.
    quiet: AtomicBool,
    changed: Event,
}

impl Gate {
    /// An open gate.
    pub fn new(spec: GateSpec) -> Arc<Gate> {
        Arc::new(Gate {
            spec,
            closed: false.into(),
            reason: OnceLock::new(),
            starting: 0.into(),
            quiet: false.into(),
            changed: Event::new(),
        })
    }

    /// What it was made with.
    pub fn spec(&self) -> &GateSpec {
        &self.spec
    }

    /// Clears no more turns. Await [`Gate::drained`] before telling anyone so.
    pub fn close(&self, why: Error) {
        let _ = self.reason.set(why);
        self.closed.store(true, SeqCst);
        notify_all(&self.changed);
    }

    /// Whether [`Gate::close`] was called.
    pub fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    /// Waits until every turn that was cleared before the gate closed has started.
    pub async fn drained(&self) {
        until(&self.changed, || self.starting.load(SeqCst) == 0 || self.is_quiet()).await;
    }

    pub(crate) fn failure(&self, now: Time) -> Option<Error> {
        if self.is_closed() {
            self.reason.get().cloned()
        } else if self.spec.expires.is_some_and(|expiry| now >= expiry) {
            Some(Error::new(ErrorKind::Revoked, "the grant has expired"))
        } else {
            self.spec.tenure.as_ref()?.failure()
        }
    }

    pub(crate) fn awaits_lease(&self, now: Time) -> bool {
        self.spec.tenure.as_ref().is_some_and(|tenure| !tenure.holds_at(now)) && self.failure(now).is_none()
    }

    /// The failure that holders may be told of. A break waits for the turns that are starting, because
    /// nothing may begin after it. Meanwhile new messages queue behind those turns, and fail there.
    pub(crate) fn visible_failure(&self, now: Time) -> Option<Error> {
        self.failure(now).filter(|error| !error.is_broken() || self.is_quiet())
    }

    /// Once true it stays so, although refused turns go on entering and leaving.
    fn is_quiet(&self) -> bool {
        let is_shut =
            self.is_closed() || self.spec.tenure.as_ref().is_some_and(|tenure| tenure.ended.load(SeqCst));
        if is_shut && self.starting.load(SeqCst) == 0 {
            self.quiet.store(true, SeqCst);
        }
        is_shut && self.quiet.load(SeqCst)
    }

    pub(crate) fn changes(&self) -> impl Iterator<Item = EventListener> {
        let tenure = self.spec.tenure.as_ref().map(|tenure| &tenure.changed);
        [Some(&self.changed), tenure].into_iter().flatten().map(Event::listen)
    }
}

/// A turn's place in its target's gates, from before they are checked until its synchronous part has run.
/// So either the turn sees a closing, or the closer sees the turn.
pub(crate) struct Entered(Vec<Arc<Gate>>);

impl Entered {
    #[inline]
    pub fn new(gates: &[Arc<Gate>]) -> Entered {
        gates.iter().for_each(|gate| _ = gate.starting.fetch_add(1, SeqCst));
        Entered(gates.to_vec())
    }
}

impl Drop for Entered {
    #[inline]
    fn drop(&mut self) {
        for gate in &self.0 {
            if gate.starting.fetch_sub(1, SeqCst) == 1 && gate.is_quiet() {
                notify_all(&gate.changed);
            }
        }
    }
}
