//! Gates that another node enforces: holding theirs, and lending ours.
//!
//! A held gate lives on the link's echoes, for one term. An echo renews it only behind every Close that was
//! known when it was sent. So a term after the maker has closed a gate, no holder has it open.

use std::time::Duration;

use grano_wire::{Error, ErrorKind, Frame, GateId, GateName, Malformed, NamedGate, PublicKey, Result, Time};

use crate::accounts::Resource;
use crate::config::drift;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::HoldId;
use crate::link::gates::{GATE_BYTES, Gates, Hold, ROW_BYTES};
use crate::link::log::Urgency;
use crate::rules::{Rule, mark};
use crate::steps::chores::{Slice, Unfinished};
use crate::tab::Tab;

const CLOSES_PER_BATCH: usize = 1024;

fn unknown_gate() -> Error {
    mark("a gate was unknown to its maker");
    Error::not_delivered("the node that shared this reference no longer knows of that")
}

impl<H: Host> Endpoint<H> {
    /// The shorter of a link's two leases, once both are known.
    fn term(&self, l: u32) -> Option<Duration> {
        self.links[l].terms.map(|terms| terms.lease.min(self.config.lease))
    }

    /// The tab for one more of `sharer`'s gates on a link. Whoever has many there is refused before its neighbours.
    pub(crate) fn admit_gate(&mut self, l: u32, sharer: PublicKey) -> Result<Tab> {
        let link = &mut self.links[l];
        let tab = link.gates.tabs.of(sharer);
        self.accounts.admit(link.account, Resource::LinkGates, tab.bytes()).map(|()| tab)
    }

    /// Ends the loans and keepings that have run out.
    pub(crate) fn expire_gates(&mut self, l: u32, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        let Gates { loans, named, .. } = &mut self.links[l].gates;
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
        while let Some((.., s)) = self.links[l].gates.kept.pop_front_if(|(until, ..)| *until <= now) {
            self.remove_row(s, Resource::Crossings);
            slice.row()?;
        }
        Ok(())
    }

    pub(crate) fn check_term(&mut self, l: u32, now: Time) {
        if self.links[l].gates.holds.term.as_ref().is_some_and(|term| H::has_lapsed(term, now)) {
            mark("held gates lapsed");
            self.end_term(l);
        }
    }

    /// For a link that has ended, and so renews nothing more in either direction.
    pub(crate) fn sever_gates(&mut self, l: u32) {
        self.end_term(l);
        self.links[l].gates.loans.all_end = self.loans_end(l);
    }
}

/// The holder.
impl<H: Host> Endpoint<H> {
    /// The gate that `sharer` has named on link `giver`. Its maker is asked about it, unless that has been done.
    pub(crate) fn named_gate(
        &mut self,
        giver: u32,
        sharer: PublicKey,
        NamedGate { name, hints }: NamedGate<'_>,
    ) -> Result<H::Gate> {
        let found = self.host.find_gate(name);
        // While the maker has not been reached, this giver may know a better address than the first did.
        let is_dialling = || self.current.get(&name.maker).is_some_and(|&l| self.links[l].terms.is_none());
        if name.maker == self.key || found.is_some() && !is_dialling() {
            return found.ok_or_else(unknown_gate);
        }
        let known = &self.links[giver];
        let hints = if name.maker == known.remote { &known.hints } else { hints }.to_owned();
        let l = self.link_to(name.maker, &hints, Some(giver))?;
        if let Some(gate) = found {
            return Ok(gate);
        }
        let tab = self.admit_gate(l, sharer)?;
        let (gate, until) = (self.hold_gate(l, name, tab), self.host.now() + self.config.cert_ttl);
        let Gates { named, tabs, .. } = &mut self.links[giver].gates;
        named.push_back((until, gate.clone(), tabs.of(sharer).charge(GATE_BYTES)));
        Ok(gate)
    }

    fn hold_gate(&mut self, l: u32, name: GateName, tab: Tab) -> H::Gate {
        mark("a gate was held");
        let now = self.host.now();
        self.check_term(l, now);
        if self.links[l].gates.holds.term.is_none() {
            self.links[l].gates.holds.term = Some(self.host.begin_term());
            self.renew_holds(l, now);
        }
        let (id, link) = (self.link_id(l), &mut self.links[l]);
        let (hold, holds) = (link.take_number(), &mut link.gates.holds);
        let (gate, held) =
            self.host.hold_gate(name, holds.term.as_ref().expect("just begun"), HoldId(id, hold));
        holds.rows.insert(hold, Hold { gate: held, charge: None, tab });
        self.write(l, &Frame::Hold { hold, gate: name.id }, false, Some(Urgency::Urgent));
        gate
    }

    /// Keeps the link's held gates open for a term from `since`, when the maker had closed none unheard.
    pub(crate) fn renew_holds(&mut self, l: u32, since: Time) {
        if let Some((term, length)) = self.links[l].gates.holds.term.as_ref().zip(self.term(l)) {
            self.host
                .renew_term(term, if Rule::HeldGatesLapse.holds() { since + length } else { Time::NEVER });
        }
    }

    #[inline]
    pub(crate) fn renew_holds_by(&mut self, l: u32, renews_after: Option<u64>, echo: Time) {
        let has_arrived = |close| close <= self.links[l].arrivals.through || !Rule::RenewAfterCloses.holds();
        if renews_after.is_some_and(has_arrived) {
            self.renew_holds(l, echo);
        }
    }

    pub(crate) fn on_open(&mut self, l: u32, hold: u64, until: Option<Time>) {
        if let Some(gate) = self.links[l].gates.opened(hold) {
            self.host.open_gate(gate, until.filter(|_| Rule::HeldGatesExpire.holds()).unwrap_or(Time::NEVER));
        }
    }

    pub(crate) fn on_close(&mut self, l: u32, hold: u64, why: Error) {
        if let Some(Hold { gate, .. }) = self.links[l].gates.holds.rows.get(&hold) {
            self.host.close_gate(gate, HoldId(self.link_id(l), hold), why);
        }
    }

    /// Nothing more can start through a held gate.
    pub fn unhold(&mut self, HoldId(link, hold): HoldId) {
        let Some(l) = self.links.find(link.0) else { return };
        let holds = &mut self.links[l].gates.holds;
        if holds.rows.remove(&hold).is_some() {
            if holds.rows.is_empty() {
                holds.term = None;
            }
            self.write(l, &Frame::Unhold { hold }, false, Some(Urgency::Plenty));
        }
    }

    /// The rows stay until their gates are dropped, or closed by their maker.
    fn end_term(&mut self, l: u32) {
        if let Some(term) = self.links[l].gates.holds.term.take() {
            self.host.end_term(term);
        }
    }
}

/// The maker.
impl<H: Host> Endpoint<H> {
    pub(crate) fn on_hold(&mut self, l: u32, hold: u64, id: GateId) -> Result<(), Malformed> {
        let gate = self.host.find_gate(GateName { maker: self.key, id }).ok_or_else(unknown_gate);
        let (link, id) = (&self.links[l], HoldId(self.link_id(l), hold));
        if link.gates.loans.rows.contains_key(&hold) && Rule::DropDuplicateBatches.holds() {
            return Err(Malformed("a hold that was made twice"));
        }
        let admitted = self.admit_gate(l, gate.as_ref().ok().and_then(H::sharer).unwrap_or(self.key));
        self.links[l].gates.loans.first_term_ends = self.loans_end(l);
        match admitted.and_then(|tab| Ok((self.host.lend(gate?, id), tab.charge(ROW_BYTES)))) {
            Ok(loan) => _ = self.links[l].gates.loans.rows.insert(hold, loan),
            Err(error) => self.tell(l, &Frame::Close { hold, fault: (&error).into() }),
        }
        self.charge_link(l);
        Ok(())
    }

    pub(crate) fn on_unhold(&mut self, l: u32, hold: u64) {
        self.links[l].gates.loans.rows.remove(&hold);
    }

    fn lent_on(&self, HoldId(link, hold): HoldId) -> Option<u32> {
        let is_lent =
            |&l: &u32| self.links[l].is_open() && self.links[l].gates.loans.rows.contains_key(&hold);
        self.links.find(link.0).filter(is_lent)
    }

    /// Tells the holder that the gate is open, until it `expires`.
    ///
    /// The holder's clock may run slow, so it is told of a time a little too soon. Repeat this as that nears.
    pub fn open_loan(&mut self, loan: HoldId, expires: Time) {
        let Some(l) = self.lent_on(loan) else { return };
        let now = self.host.now();
        let (theirs, left) = (self.links[l].lease.their_clock(now), expires - now);
        let until = (expires != Time::NEVER).then(|| theirs + (left - drift(left)));
        self.write(l, &Frame::Open { hold: loan.1, until }, false, Some(Urgency::Urgent));
    }

    /// Tells the holder that the gate has closed. The loan is dropped when it answers, or else after a term.
    pub fn close_loan(&mut self, loan: HoldId, gate: H::Gate, why: Error) {
        let Some(l) = self.lent_on(loan) else { return };
        let until = self.loans_end(l);
        // The holder may have named it to a node that has yet to ask, and that too should hear of a revocation.
        if why.kind() == ErrorKind::Revoked {
            let Gates { named, loans, .. } = &mut self.links[l].gates;
            let charge = loans.rows[&loan.1].1.tab().charge(GATE_BYTES);
            named.push_back((until + self.config.cert_ttl, gate, charge));
            self.charge_link(l);
        }
        let loans = &mut self.links[l].gates.loans;
        loans.unwritten.push_back((loan.1, why));
        loans.closing.push_back((until, loan.1));
        self.want_flush(l, Urgency::Urgent);
    }

    /// When the other side's gates will have lapsed, if nothing that is sealed from now on renews them.
    fn loans_end(&self, l: u32) -> Time {
        let term = self.term(l).unwrap_or_default();
        self.host.now() + term + drift(term)
    }

    /// Puts waiting Closes in the batch that is about to be sealed. Returns its `renews_after`.
    #[inline]
    pub(crate) fn write_closes(&mut self, l: u32, now: Time) -> Option<u64> {
        let link = &mut self.links[l];
        let loans = &mut link.gates.loans;
        for (hold, why) in std::iter::from_fn(|| loans.unwritten.pop_front()).take(CLOSES_PER_BATCH) {
            loans.last_close = link.log.write_first(&Frame::Close { hold, fault: (&why).into() });
        }
        self.renews_after(l, now)
    }

    /// The batch behind which an echo that is sent now renews the other side's gates, if it may.
    #[inline]
    pub(crate) fn renews_after(&mut self, l: u32, now: Time) -> Option<u64> {
        let loans = &self.links[l].gates.loans;
        let is_current = !loans.rows.is_empty() && loans.unwritten.is_empty();
        (is_current && self.host.may_renew_loans(now)).then_some(loans.last_close)
    }
}
