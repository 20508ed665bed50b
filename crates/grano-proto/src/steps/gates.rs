//! Gates that another node enforces: holding theirs, and lending ours.
//!
//! A held gate lives on the link's echoes, for one term. An echo renews it only behind every Close that was
//! known when it was sent. So a term after the maker has closed a gate, no holder has it open.

use std::time::Duration;

use grano_wire::{
    Error, ErrorKind, Frame, GateId, GateName, Lineage, MAX_VOUCHER, Malformed, NamedGate, PublicKey, Result,
    Time,
};

use crate::accounts::Resource;
use crate::config::drift;
use crate::host::Host;
use crate::ids::HoldId;
use crate::link::errands::{AskMaker, Errand};
use crate::link::gates::{GATE_BYTES, Gates, Hold, ROW_BYTES};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::rules::{Rule, mark};
use crate::slice::{Slice, Unfinished};
use crate::tab::Tab;

const CLOSES_PER_BATCH: usize = 1024;

fn unknown_gate() -> Error {
    mark("a gate was unknown to its maker");
    Error::not_delivered("the node that shared this reference no longer knows of that")
}

impl<H: Host> Link<H> {
    /// The shorter of a link's two leases, once both are known.
    fn term(&self) -> Option<Duration> {
        self.terms.map(|terms| terms.lease.min(self.node.config.lease))
    }

    /// The tab for one more of `sharer`'s gates on a link. Whoever has many there is refused before its neighbours.
    pub(crate) fn admit_gate(&mut self, sharer: PublicKey) -> Result<Tab> {
        let tab = self.gates.tabs.of(sharer);
        self.accounts.admit(self.charges.account(), Resource::LinkGates, tab.bytes()).map(|()| tab)
    }

    /// Ends the loans and keepings that have run out.
    pub(crate) fn expire_gates(&mut self, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        let Gates { loans, named, .. } = &mut self.gates;
        while loans.all_end <= now && !loans.rows.is_empty() {
            slice.waiter()?;
            loans.rows.pop_first();
        }
        while let Some(&(_, hold)) = loans.closing.front().filter(|(until, _)| *until <= now) {
            slice.row()?;
            loans.closing.pop_front();
            loans.rows.remove(&hold);
        }
        while named.pop_front_if(|(until, ..)| *until <= now).is_some() {
            slice.row()?;
        }
        while let Some(kept) = self.gates.kept.pop_front_if(|it| it.until <= now) {
            self.remove_row(kept.session, Resource::Crossings);
            slice.row()?;
        }
        Ok(())
    }

    pub(crate) fn check_term(&mut self, now: Time) {
        if self.gates.holds.term.as_ref().is_some_and(|term| H::has_lapsed(term, now)) {
            mark("held gates lapsed");
            self.end_term();
        }
    }

    /// For a link that has ended, and so renews nothing more in either direction.
    pub(crate) fn sever_gates(&mut self) {
        self.end_term();
        self.gates.loans.all_end = self.loans_end();
    }
}

/// The holder.
impl<H: Host> Link<H> {
    /// The gate that `sharer` has named on this link. Its maker is asked about it, unless that has been done.
    pub(crate) fn named_gate(
        &mut self,
        sharer: PublicKey,
        NamedGate { name, hints }: NamedGate<'_>,
    ) -> Result<H::Gate> {
        if name.maker == self.node.key {
            return self.host.find_gate(name).ok_or_else(unknown_gate);
        }
        // Finding and making are one step, or two givers could have it held twice, and restoring would fail.
        let directory = self.node.directory.lock();
        let found = self.host.find_gate(name).filter(|_| Rule::OneHold.holds());
        let (is_new, gate) = (found.is_none(), found.unwrap_or_else(|| self.host.expect_gate(name)));
        // While the maker has not been reached, this giver may know a better address than the first did.
        let is_dialling = directory.open_to(&name.maker).is_some_and(|it| !it.is_bound);
        drop(directory);
        if is_new {
            let (until, charge) =
                (self.host.now() + self.node.config.cert_ttl, self.gates.tabs.of(sharer).charge(GATE_BYTES));
            self.gates.named.push_back((until, gate.clone(), charge));
        }
        if is_new || is_dialling {
            let hints = if name.maker == self.remote { &self.hints } else { hints }.to_owned();
            let ask = AskMaker {
                name,
                hints,
                sharer,
                sponsor: (self.id, self.dial.reach),
                gate: is_new.then(|| gate.clone()),
            };
            self.errands.push_back(Errand::Hold(Box::new(ask)));
        }
        Ok(gate)
    }

    /// Asks the other node about a gate of its own, which `sharer` has named on any link.
    pub(crate) fn hold_gate(&mut self, gate: H::Gate, name: GateName, sharer: PublicKey) {
        let tab = match self.admit_gate(sharer) {
            Ok(tab) => tab,
            Err(error) => return self.host.refuse_gate(gate, error),
        };
        mark("a gate was held");
        let now = self.host.now();
        self.check_term(now);
        if self.gates.holds.term.is_none() {
            self.gates.holds.term = Some(self.host.begin_term());
            self.renew_holds(now);
        }
        let id = self.id;
        let (hold, holds) = (self.take_number(), &mut self.gates.holds);
        let held = self.host.hold_gate(&gate, holds.term.as_ref().expect("just begun"), HoldId(id, hold));
        holds.rows.insert(hold, Hold { gate: held, charge: None, tab });
        self.write(&Frame::Hold { hold, gate: name.id }, false, Some(Urgency::Urgent));
    }

    /// Keeps the link's held gates open for a term from `since`, when the maker had closed none unheard.
    pub(crate) fn renew_holds(&mut self, since: Time) {
        if let Some((term, length)) = self.gates.holds.term.as_ref().zip(self.term()) {
            self.host
                .renew_term(term, if Rule::HeldGatesLapse.holds() { since + length } else { Time::NEVER });
        }
    }

    #[inline]
    pub(crate) fn renew_holds_by(&mut self, renews_after: Option<u64>, echo: Time) {
        let has_arrived = |close| close <= self.arrivals.through || !Rule::RenewAfterCloses.holds();
        if renews_after.is_some_and(has_arrived) {
            self.renew_holds(echo);
        }
    }

    pub(crate) fn on_open(
        &mut self,
        hold: u64,
        until: Option<Time>,
        voucher: &[u8],
        lineage: &[u8],
    ) -> Result<(), Malformed> {
        if voucher.len() > MAX_VOUCHER {
            return Err(Malformed("a voucher that is too long"));
        }
        let lineage =
            Lineage::from_bytes(lineage).ok_or(Malformed("a gate's lineage of the wrong length"))?;
        if let Some(gate) = self.gates.opened(hold, voucher.len() + size_of_val(&*lineage.shares)) {
            let until = until.filter(|_| Rule::HeldGatesExpire.holds()).unwrap_or(Time::NEVER);
            self.host.open_gate(gate, until, voucher, lineage);
        }
        Ok(())
    }

    pub(crate) fn on_close(&mut self, hold: u64, why: Error) {
        if let Some(Hold { gate, .. }) = self.gates.holds.rows.get(&hold) {
            self.host.close_gate(gate, HoldId(self.id, hold), why);
        }
    }

    pub(crate) fn unhold(&mut self, HoldId(_, hold): HoldId) {
        let holds = &mut self.gates.holds;
        if holds.rows.remove(&hold).is_some() {
            if holds.rows.is_empty() {
                holds.term = None;
            }
            self.write(&Frame::Unhold { hold }, false, Some(Urgency::Plenty));
        }
    }

    /// The rows stay until their gates are dropped, or closed by their maker.
    fn end_term(&mut self) {
        if let Some(term) = self.gates.holds.term.take() {
            self.host.end_term(term);
        }
    }
}

/// The maker.
impl<H: Host> Link<H> {
    pub(crate) fn on_hold(&mut self, hold: u64, id: GateId) -> Result<(), Malformed> {
        let gate = self.host.find_gate(GateName { maker: self.node.key, id }).ok_or_else(unknown_gate);
        let id = HoldId(self.id, hold);
        if self.gates.loans.rows.contains_key(&hold) && Rule::DropDuplicateBatches.holds() {
            return Err(Malformed("a hold that was made twice"));
        }
        let admitted = self.admit_gate(gate.as_ref().ok().and_then(H::sharer).unwrap_or(self.node.key));
        self.gates.loans.first_term_ends = self.loans_end();
        match admitted.and_then(|tab| Ok((self.host.lend(gate?, id), tab.charge(ROW_BYTES)))) {
            Ok(loan) => _ = self.gates.loans.rows.insert(hold, loan),
            Err(error) => self.tell(&Frame::Close { hold, fault: (&error).into() }),
        }
        self.charge_link();
        Ok(())
    }

    pub(crate) fn on_unhold(&mut self, hold: u64) {
        self.gates.loans.rows.remove(&hold);
    }

    fn is_lent(&self, HoldId(_, hold): HoldId) -> bool {
        self.is_open() && self.gates.loans.rows.contains_key(&hold)
    }

    pub(crate) fn open_loan(&mut self, loan: HoldId, expires: Time, voucher: &[u8], lineage: Lineage) {
        if !self.is_lent(loan) {
            return;
        }
        let now = self.host.now();
        let is_shut = self.shut_new_loan(loan.1);
        let (theirs, left) = (self.lease.their_clock(now), expires - now);
        let until = (expires != Time::NEVER).then(|| theirs + (left - drift(left)));
        self.write(
            &Frame::Open {
                hold: loan.1,
                until,
                voucher: voucher.into(),
                lineage: lineage.to_bytes()[..].into(),
            },
            is_shut,
            Some(Urgency::Urgent),
        );
    }

    pub(crate) fn close_loan(&mut self, loan: HoldId, gate: H::Gate, why: Error) {
        if !self.is_lent(loan) {
            return;
        }
        let until = self.loans_end();
        // The holder may have named it to a node that has yet to ask, and that too should hear of a revocation.
        if why.kind() == ErrorKind::Revoked {
            let Gates { named, loans, .. } = &mut self.gates;
            let charge = loans.rows[&loan.1].1.tab().charge(GATE_BYTES);
            named.push_back((until + self.node.config.cert_ttl, gate, charge));
            self.charge_link();
        }
        let loans = &mut self.gates.loans;
        loans.unwritten.push_back((loan.1, why));
        loans.closing.push_back((until, loan.1));
        self.want_flush(Urgency::Urgent);
    }

    /// When the other side's gates will have lapsed, if nothing that is sealed from now on renews them.
    fn loans_end(&self) -> Time {
        let term = self.term().unwrap_or_default();
        self.host.now() + term + drift(term)
    }

    /// Puts waiting Closes in the batch that is about to be sealed. Returns its `renews_after`.
    #[inline]
    pub(crate) fn write_closes(&mut self, now: Time) -> Option<u64> {
        let loans = &mut self.gates.loans;
        for (hold, why) in std::iter::from_fn(|| loans.unwritten.pop_front()).take(CLOSES_PER_BATCH) {
            loans.last_close = self.log.write_first(&Frame::Close { hold, fault: (&why).into() });
        }
        self.renews_after(now)
    }

    /// The batch behind which an echo that is sent now renews the other side's gates, if it may.
    #[inline]
    pub(crate) fn renews_after(&mut self, now: Time) -> Option<u64> {
        let loans = &self.gates.loans;
        let is_current = !loans.rows.is_empty() && loans.unwritten.is_empty();
        (is_current && self.host.may_renew_loans(now)).then_some(loans.last_close)
    }
}
