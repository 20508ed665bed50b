//! Lending a caller's mandate to the node that her forwards go to. There she is a party (`relayed`) with a term.

use grano_wire::{Behalf, Frame, PartyId, Time};

use crate::config::drift;
use crate::duty::Stake;
use crate::host::Host;
use crate::ids::{SessionId, SessionSlot};
use crate::link::mandates::{Loan, LoanKey, Stage};
use crate::link::state::Link;
use crate::mandate::{Phase, Unstarted};

/// A term is renewed once it would grow by this part of a lease.
const RENEWALS_PER_LEASE: u32 = 20;

impl<H: Host> Link<H> {
    /// For a call that has just been numbered, and may be a forward.
    #[inline(never)]
    pub(crate) fn name_caller(&mut self, s: SessionSlot, caller: &H::Caller, stake: Stake) -> Option<Behalf> {
        H::with_forward(caller, |forward| self.lend(self.sessions.id(s), forward))
            .map(|it| stake.behalf_of(it))
    }

    fn move_to_loan(&mut self, session: SessionId, forward: &mut Unstarted, is_late: bool) -> PartyId {
        let key = LoanKey { session, mandate: forward.mandate.key, is_late };
        let party = self.loans.parties.get(&key).copied().unwrap_or_else(|| {
            let (party, mandate) = (self.loans.free_party(), forward.mandate.clone());
            self.loans.parties.insert(key, party);
            self.loans.rows.insert(party, Loan { mandate, key, below: 0, told: Time(0), stage: Stage::Open });
            self.renew_term(party);
            party
        });
        forward.move_to(Some((self.id.key, party)));
        party
    }

    fn lend(&mut self, session: SessionId, forward: &mut Unstarted) -> PartyId {
        let mut party = self.move_to_loan(session, forward, false);
        // After it has been counted, since her break may have been told just before.
        if forward.mandate.is_withdrawn() {
            party = self.move_to_loan(session, forward, true);
        }
        let below = self.next_number();
        let loan = self.loans.rows.get_mut(&party).expect("it is listed");
        loan.below = below;
        loan.stage = match loan.stage {
            Stage::Open | Stage::Done => Stage::Open,
            Stage::Awaited { .. } => Stage::Awaited { is_stale: true },
            Stage::Cut => Stage::Cut,
        };
        party
    }

    fn renew_term(&mut self, party: PartyId) {
        // The frame may go on a new link, to a process with another clock.
        if self.terms.is_none() || self.idleness.is_parting() {
            return;
        }
        let (now, loan) = (self.host.now(), self.loans.rows.get_mut(&party).expect("it is listed"));
        let end = if loan.key.is_late { now } else { loan.mandate.state.lock().until };
        if end > now
            && (loan.told == Time(0) || end - loan.told >= self.node.config.lease / RENEWALS_PER_LEASE)
        {
            loan.told = end;
            let until = self.lease.their_clock(now) + (end - now - drift(end - now));
            self.tell(&Frame::Term { party, until });
        }
    }

    /// Call it every tick.
    pub(crate) fn review_loans(&mut self) {
        for party in Vec::from_iter(self.loans.rows.keys().copied()) {
            let loan = self.loans.rows.get_mut(&party).expect("it is listed");
            let state = loan.mandate.state.lock();
            let is_used = state.away.contains_key(&(self.id.key, party)) || state.unheard > 0;
            let phase = state.phase;
            drop(state);
            if !is_used {
                self.loans.parties.remove(&loan.key);
                self.loans.rows.remove(&party);
                self.write(&Frame::Cut { party, is_last: true }, false, None);
            } else if phase != Phase::Withdrawn {
                let is_unasked = phase == Phase::Finishing && loan.stage == Stage::Open;
                self.renew_term(party);
                if is_unasked {
                    self.await_starts(party);
                }
            } else if std::mem::replace(&mut loan.stage, Stage::Cut) != Stage::Cut {
                self.tell(&Frame::Cut { party, is_last: false });
            }
        }
    }

    /// Sends Await, once the party's forwards have been written and cannot be declined.
    fn await_starts(&mut self, party: PartyId) {
        let loan = self.loans.rows.get_mut(&party).expect("it is listed");
        let Some(s) = self.sessions.live(loan.key.session) else { return };
        let below = loan.below;
        let numbers = self.questions.numbers(s, &mut self.sessions).into_iter().filter(|&it| it < below);
        let is_unanswered = |number| self.questions.get(number).is_some();
        let mut earlier = numbers.filter_map(|it| self.questions.get(it));
        if earlier.all(|it| it.batch > 0 && !it.parent.is_some_and(is_unanswered)) {
            loan.stage = Stage::Awaited { is_stale: false };
            self.tell(&Frame::Await { party });
        }
    }

    pub(crate) fn on_done(&mut self, party: PartyId, is_cut: bool) {
        let Some(loan) = self.loans.rows.get_mut(&party) else { return };
        match (loan.stage, is_cut) {
            (Stage::Cut, true) => {}
            (Stage::Awaited { is_stale: false }, false) => loan.stage = Stage::Done,
            (Stage::Awaited { is_stale: true }, false) => return loan.stage = Stage::Open,
            _ => return,
        }
        if let Some(away) = loan.mandate.state.lock().away.get_mut(&(self.id.key, party)) {
            away.is_settled = true;
        }
    }
}
