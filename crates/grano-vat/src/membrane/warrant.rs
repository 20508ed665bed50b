//! How long a notice may start if another node made one of its guard's gates, or if that guard expires.
//!
//! That node waits for this one only until the gate's term has run out. So a notice to a neighbour is judged by the
//! term, and any other listener's node is kept informed of it. An expiry goes the same way, since nobody may be left
//! to recall the notice when it comes.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::{SessionId, TICK};
use grano_wire::{Error, GuardId, Time};

use crate::gate::Gates;
use crate::gate::term::Term;
use crate::vat::Vat;

/// The terms of a guard's held gates.
pub(super) struct Warrant(Box<[Arc<Term>]>);

/// When all the warrants that this node has given will have run out.
#[derive(Default)]
pub(crate) struct Warrants(AtomicU64);

impl Warrants {
    pub fn may_be_out(&self, now: Time) -> bool {
        now.0 < self.0.load(SeqCst)
    }
}

impl Vat {
    /// Call it before looking at the gate. A Goodbye then either tells its maker to wait, or has ended it.
    pub(super) fn expect_warrants(&self) {
        self.common.warrants.0.fetch_max((self.now() + self.config.lease).0, SeqCst);
    }
}

impl Warrant {
    pub fn of(guard: &Gates) -> Warrant {
        Warrant(guard.terms().into())
    }

    /// Why it has run out.
    #[inline]
    pub fn lapse(&self, now: Time) -> Option<Error> {
        self.0.iter().find_map(|term| term.failure(now).filter(|_| now >= term.awaited_until()))
    }

    /// Whether the notices that pass this guard need one at another node.
    pub fn is_needed(guard: &Gates) -> bool {
        guard.has_held() || guard.expiry() != Time::NEVER
    }

    /// Gives a guard's to the session's other node now, if there is one. The result renews it until that is dropped.
    pub fn pass_on(
        gates: &Gates,
        vat: &Arc<Vat>,
        guard: GuardId,
        to: Option<SessionId>,
    ) -> impl Future<Output = ()> + Send + use<> {
        let renewal = to.filter(|_| guard.needs_warrant()).map(|to| {
            let (gates, vat) = (gates.clone(), vat.clone());
            let mut next = Self::give(&gates, &vat, guard, to);
            async move {
                loop {
                    vat.timers.until(next).await;
                    next = Self::give(&gates, &vat, guard, to);
                }
            }
        });
        async move { if let Some(renewal) = renewal { renewal.await } else { pending().await } }
    }

    /// Returns when to do so again.
    fn give(gates: &Gates, vat: &Arc<Vat>, guard: GuardId, to: SessionId) -> Time {
        if gates.has_held() {
            vat.expect_warrants();
        }
        let (now, rest) = (vat.now(), vat.config.lease / 4);
        let term =
            gates.terms().iter().map(|term| term.awaited_until()).min().unwrap_or(now + vat.config.lease);
        // As after a revocation, they have a quarter of a lease. A held gate that has broken no longer knows its expiry.
        let expiry = Some(gates.expiry())
            .filter(|_| !gates.has_held() || !gates.failure(now).is_some_and(|it| it.is_broken()));
        let until = expiry.map_or(term, |expiry| term.min(expiry.min(term) + rest));
        let is_given = vat.lock().give_warrant(to, guard, until);
        // A term that is nearly over may be renewed at any moment.
        now + if is_given { rest.min((until - now) / 2).max(TICK) } else { TICK }
    }
}
