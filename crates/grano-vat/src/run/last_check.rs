//! The check that comes between a method's arguments and its first line.
//!
//! A thread can be held up for any time after its message has been cleared: by a lock, by the program's own
//! `Deserialize`, or by the machine. The message's reference may have broken meanwhile, and its holder been told.

use std::task::Poll;
use std::time::Duration;

use grano_proto::rules::Rule;
use grano_proto::{caller_cut_off, peer_removed};
use grano_wire::{Result, Time};

use crate::turn::{self, Origin, Turn};

/// A ledger's lease may have lapsed by this much, which is far less than a successor waits beyond it. So only a
/// thread that has been held up has to wait here.
const SLACK: Duration = Duration::from_millis(20);

/// Whether the running turn may call its method. It is pending while that depends on a ledger's lease.
///
/// After an error the method must not be called: a one-way message has been counted as not started.
#[inline]
pub fn last_check() -> Poll<Result<()>> {
    let check =
        |turn: &Turn| turn.last_check().map(|verdict| verdict.inspect_err(|why| turn.refuse_start(why)));
    turn::with_turn(|turn| Rule::LastCheck.holds().then(|| check(turn))).unwrap_or(Poll::Ready(Ok(())))
}

impl Turn {
    #[inline]
    fn last_check(&self) -> Poll<Result<()>> {
        let (gates, (_, host)) = (self.target.gates(), self.target.hosted().expect("it is hosted"));
        if self.tally.came.stake.is_forward() && self.has_lost_facet() {
            return Poll::Ready(Err(peer_removed()));
        } else if gates.is_empty()
            && host.kept_for.get().is_none()
            && matches!(self.origin, Origin::Local(_, None, _))
        {
            return Poll::Ready(Ok(()));
        }
        let (now, has_broken) = match &self.origin {
            Origin::Remote(session, ..)
                if let now = session.vat.now()
                    && session.vat.disturbances.have_spared(self.permit, now) =>
            {
                (now, false)
            }
            Origin::Remote(session, ..) => {
                let mut state = session.vat.lock_for(session.id);
                let now = session.vat.now();
                (now, !state.still_delivers(session.id, self.party(), now))
            }
            Origin::Local(_, control, _) => {
                let (now, commission) = (host.vat.now(), control.as_ref().and_then(|it| it.commission.get()));
                (now, commission.is_some_and(|it| !it.mandate.admits(now)))
            }
        };
        let lately = Time(now.0.saturating_sub(SLACK.as_nanos() as u64));
        let has_outstayed = host.has_outstayed(lately);
        if has_broken {
            Poll::Ready(Err(caller_cut_off()))
        } else if let Some(error) = gates.failure(now).filter(|_| Rule::GateAtDelivery.holds()) {
            Poll::Ready(Err(self.target.refusal_for(error)))
        } else if has_outstayed && host.kept_for.get().is_some_and(|tenure| tenure.is_ended()) {
            Poll::Ready(Err(peer_removed()))
        } else if has_outstayed || gates.awaits_lease(lately) {
            Poll::Pending
        } else {
            Poll::Ready(Ok(()))
        }
    }
}
