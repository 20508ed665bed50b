//! How long a notice may start if another node made one of its guard's gates.
//!
//! That node waits for this one only until the gate's term has run out. So a notice to a neighbour is judged by the
//! term, and any other listener's node is kept informed of it.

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
#[derive(Clone)]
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

    /// Gives it to the session's other node now, if there is one. The result renews it until that is dropped.
    pub fn pass_on(
        &self,
        vat: &Arc<Vat>,
        guard: GuardId,
        to: Option<SessionId>,
    ) -> impl Future<Output = ()> + Send + use<> {
        let renewal = to.filter(|_| guard.needs_warrant()).map(|to| {
            let (warrant, vat) = (self.clone(), vat.clone());
            let mut next = warrant.give(&vat, guard, to);
            async move {
                loop {
                    vat.timers.until(next).await;
                    next = warrant.give(&vat, guard, to);
                }
            }
        });
        async move { if let Some(renewal) = renewal { renewal.await } else { pending().await } }
    }

    /// Returns when to do so again.
    fn give(&self, vat: &Arc<Vat>, guard: GuardId, to: SessionId) -> Time {
        vat.expect_warrants();
        let (now, rest) = (vat.now(), vat.config.lease / 4);
        let until = self.0.iter().map(|term| term.awaited_until()).min().unwrap_or(now);
        let is_given = vat.lock().give_warrant(to, guard, until);
        // A term that is nearly over may be renewed at any moment.
        now + if is_given { rest.min((until - now) / 2).max(TICK) } else { TICK }
    }
}
