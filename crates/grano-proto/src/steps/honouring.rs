//! The host in a hand-off. A redemption comes on the recipient's link, and is judged on the giver's.

use grano_wire::{
    Barrier, Certificate, Crossing, Digest, Error, ExportId, Payload, PublicKey, Redemption, Result, Time,
};

use crate::accounts::Resource;
use crate::config::heartbeat;
use crate::errors::{absent, moved};
use crate::gatekeeper::Arrival;
use crate::host::{Hand, Host, Promised};
use crate::ids::{SessionId, SessionSlot};
use crate::link::errands::{Errand, Presented};
use crate::link::lines::{Passing, Recipient};
use crate::link::state::Link;
use crate::redeeming::{GiftRefusal, GiftRequest};
use crate::rules::{Rule, mark};
use crate::session::gifts::OnItsWay;

pub(crate) fn refuse(why: &'static str) -> Error {
    mark(why);
    Error::refused(why)
}

fn keep_back(why: GiftRefusal) -> Error {
    refuse(match why {
        GiftRefusal::NotRecipient => "the certificate names another recipient",
        GiftRefusal::Expired => "the certificate has expired",
        GiftRefusal::Spent => "the certificate is already spent",
    })
}

pub(crate) fn link_is_over() -> Error {
    refuse("the certificate's link is over")
}

/// On the recipient's link.
impl<H: Host> Link<H> {
    pub(crate) fn claim(&self, question: u64) -> Result<Presented> {
        let answer =
            self.answers.get(question).filter(|it| self.sessions[it.session].is_live() && self.is_open());
        let s = answer.ok_or_else(|| refuse("the recipient's session is over"))?.session;
        let claimant = *self.names.key(self.sessions[s].parties.remote);
        Ok(Presented { session: self.sessions.id(s), question, claimant, host: self.sessions[s].peer })
    }

    /// Ends a recipient's wait, or leaves it to wait for the makers of the object's new gates.
    pub(crate) fn answer_redemption(
        &mut self,
        session: SessionId,
        question: u64,
        result: Result<H::Cap>,
        on_its_way: Option<OnItsWay>,
    ) {
        let Some(s) = self.sessions.live(session) else { return };
        if let Some(answer) = self.answers.get_mut(question) {
            answer.on_its_way = on_its_way;
        }
        match result {
            // Answering with a promise would decline what is piped on the redemption.
            Ok(promise) if H::object_id(&promise).is_none() => {
                self.host.answer_later(promise, &self.sessions[s].shared, question)
            }
            result => self.reply(question, result.map(Payload::of_cap)),
        }
    }
}

/// On the giver's link.
impl<H: Host> Link<H> {
    /// Honours a claim, unless this key must first be found to have signed this root.
    pub(crate) fn examine(
        &mut self,
        claim: Presented,
        redemption: &Redemption<'_>,
        certificate: &Certificate<'_>,
    ) -> Result<Option<(PublicKey, Digest)>> {
        let request = self.request(claim, certificate)?;
        match self.certificates.verified.unchecked_root(redemption)? {
            Some(root) if claim.session.link != self.id.key && Rule::CheckSignature.holds() => {
                Ok(Some((self.remote, root)))
            }
            _ => self.honour(claim, certificate, request).map(|()| None),
        }
    }

    /// Goes on with a claim whose signature is good. `root` is present if that covers others too.
    pub(crate) fn honour_signed(
        &mut self,
        claim: Result<Presented>,
        certificate: &Certificate<'_>,
        root: Option<Digest>,
    ) -> Result<()> {
        root.into_iter().for_each(|root| self.certificates.verified.insert(root));
        // Anything may have changed during the check.
        let claim = claim?;
        self.honour(claim, certificate, self.request(claim, certificate)?)
    }

    /// Fails unless the certificate would be good for this claim once its signature is.
    fn request(&self, claim: Presented, certificate: &Certificate<'_>) -> Result<GiftRequest> {
        if certificate.link != self.nonce {
            return Err(link_is_over());
        }
        let lane = self.exported_object(certificate.export).map(|(lane, _)| lane);
        let host = lane
            .filter(|lane| lane.object == certificate.object)
            .map(|lane| self.sessions[lane.session].peer);
        let request = GiftRequest {
            is_by_recipient: certificate.recipient == claim.claimant,
            expiry: certificate.expiry,
        };
        // Spending reads the clock. This only saves checking the signature of what has long expired.
        request.check(self.last_tick).map_err(keep_back)?;
        if certificate.expiry > self.latest_expiry() {
            Err(refuse("the certificate lasts too long"))
        } else if host.is_some_and(|host| self.node.peers.key(host).is_none()) {
            // The export lingers, and a new peer has taken its host's key.
            Err(absent())
        } else if host != Some(claim.host) {
            Err(refuse("the certificate names no export"))
        } else {
            Ok(request)
        }
    }

    /// Checks the expiry, spends and takes the object in one step, by the clock that evicts.
    fn honour(
        &mut self,
        claim: Presented,
        certificate: &Certificate<'_>,
        request: GiftRequest,
    ) -> Result<()> {
        let Certificate { export, barrier, gift, expiry, is_shut, ref crossing, .. } = *certificate;
        self.accounts.admit(self.charges.account(), Resource::LinkRows, 0)?;
        let now = if Rule::ExpiryAtSpending.holds() { self.host.now() } else { self.last_tick };
        request.redeem(now, || self.certificates.spent.spend(gift, expiry)).map_err(keep_back)?;
        self.totals.certificates_redeemed += 1;
        let (lane, cap) = self.exported_object(export).expect("just found");
        let on_its_way = (!is_shut).then(|| {
            let gifts = self.sessions[lane.session].gifts.get_or_insert_default();
            gifts.redeemed.count(expiry, now);
            gifts.set_out()
        });
        let arrival = self.read_crossing(lane.session, crossing.clone(), false)?;
        let recipient =
            Recipient::Redemption { session: claim.session, question: claim.question, on_its_way };
        if self.pass_barrier(lane, barrier, recipient.hand())? {
            let result = self.cross_barrier(lane.session, cap, arrival, recipient.hand());
            self.give(recipient, result);
        } else {
            let expiry = self.barrier_expiry(self.host.now());
            self.await_barrier(lane, barrier, Passing { cap, arrival, recipient, expiry });
        }
        Ok(())
    }

    /// No certificate that names an export of this link can last longer.
    pub(crate) fn latest_expiry(&self) -> Time {
        self.lease.last_stamp + heartbeat(self.node.config.lease) + self.node.config.cert_ttl
    }

    /// An honest message may wait for a lost batch for as long as the link lasts, however little of its certificate's
    /// life is left.
    pub(crate) fn barrier_expiry(&self, since: Time) -> Time {
        since + self.node.config.lease + self.node.config.cert_ttl
    }

    /// One of our objects has been passed back to the local peer of session `s`.
    pub(crate) fn come_home(
        &mut self,
        s: SessionSlot,
        export: ExportId,
        barrier: Barrier,
        crossing: Crossing<'_>,
        recipient: Hand,
    ) -> Result<H::Cap> {
        let exported = self.exported_object(export);
        let (lane, cap) =
            exported.ok_or_else(|| refuse("a reference that was passed back names no export"))?;
        let is_for_host = self.sessions[lane.session].peer == self.sessions[s].peer;
        let mut arrival = self.read_crossing(lane.session, crossing, is_for_host)?;
        let is_shut = arrival.as_ref().is_some_and(|it| it.is_shut);
        if let Some(arrival) = arrival.as_mut().filter(|_| !is_shut) {
            arrival.on_its_way = Some(self.sessions[lane.session].gifts.get_or_insert_default().set_out());
        }
        // An object that gains gates may arrive as a promise, in which the host could not see it.
        let recipient = if arrival.is_some() { Hand::ThisNode } else { recipient };
        let cap = if self.pass_barrier(lane, barrier, recipient)? {
            self.cross_barrier(lane.session, cap, arrival, recipient)?
        } else {
            self.admit_promise(lane.session)?;
            let (promise, resolver) = self.host.promise(Promised::Barrier { is_shut });
            let (recipient, expiry) = (Recipient::Home(resolver), self.barrier_expiry(self.host.now()));
            self.await_barrier(lane, barrier, Passing { cap, arrival, recipient, expiry });
            promise
        };
        Ok(if is_for_host {
            H::pass_home(cap)
        } else {
            self.host.pass_to_neighbour(cap, &self.sessions[s].shared)
        })
    }

    /// What a recipient gets of an export of the session `giver`, whose earlier messages have been queued.
    #[inline]
    pub(crate) fn cross_barrier(
        &mut self,
        giver: SessionSlot,
        cap: H::Cap,
        arrival: Option<Box<Arrival<H::Gate>>>,
        recipient: Hand,
    ) -> Result<H::Cap> {
        let session = &self.sessions[giver];
        // A recipient on this node does not follow, and has the giver's messages let in ahead of its own.
        let may_overtake = session.unstarted > 0 && matches!(recipient, Hand::Session(_));
        if session.following > 0 && self.host.is_too_late_for(&cap, may_overtake) {
            mark("a hand-off came too late for a move");
            return Err(moved());
        }
        match arrival {
            Some(arrival) => self.host.cross(cap, *arrival),
            None => Ok(cap),
        }
    }

    pub(crate) fn give(&mut self, recipient: Recipient<H>, result: Result<H::Cap>) {
        match recipient {
            Recipient::Home(resolver) => self.host.complete(resolver, result.map(Payload::of_cap), None),
            Recipient::Redemption { session, question, on_its_way } => {
                self.errands.push_back(Errand::Give { session, question, result, on_its_way })
            }
        }
    }
}
