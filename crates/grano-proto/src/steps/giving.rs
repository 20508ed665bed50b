//! The giver in a hand-off. It certifies an import on the link to its host.

use grano_wire::{
    Barrier, CERTIFICATE_DOMAIN, Certificate, Crossing, Error, ExportId, Identity, PublicKey, Record,
    Redemption, Result, Time, Tree, encode,
};

use crate::accounts::Resource;
use crate::config::{drift, heartbeat};
use crate::gatekeeper::{Change, Named};
use crate::host::{Described, Host, Promised};
use crate::ids::{Import, Lane, PeerId};
use crate::link::lanes::{HandOver, Waiter};
use crate::link::log::Urgency;
use crate::link::references::{Certified, Reference};
use crate::link::state::Link;
use crate::rules::{Rule, mark};
use crate::slice::{Slice, Unfinished};

/// A node, where to find it, and one of its peers.
pub(crate) type Place<'a> = (PublicKey, &'a str, PublicKey);

impl<H: Host> Link<H> {
    /// Covers everything that has been written in the lane.
    pub(crate) fn barrier(&self, lane: Lane) -> Barrier {
        if Rule::Barrier.holds() {
            Barrier { after: self.last_in(lane), number: self.next_number() }
        } else {
            Barrier::OPEN
        }
    }

    /// Whether a reference must wait for messages with lower numbers. A barrier cannot name those that have no batch yet.
    pub(crate) fn must_pass_in_turn(&self, lane: Lane, number: u64) -> bool {
        self.lanes.get(lane).is_some_and(|queue| queue.has_before(number)) && Rule::PassInTurn.holds()
    }

    /// Certifies an import that another link gives to `recipient`. One that `has_waited` for its turn waits no more.
    pub(crate) fn certify_for(
        &mut self,
        recipient: PublicKey,
        reference: &mut Reference<H>,
        has_waited: bool,
    ) -> Result<()> {
        let Reference::Described(Described::Import { import, ref mut outward, ref mut guards, .. }) =
            *reference
        else {
            return Ok(());
        };
        let (lane, change) = (self.lane_of(import)?, outward.take().map(Change::Out));
        self.clear_lane_for_share(lane);
        if !has_waited && self.must_pass_in_turn(lane, u64::MAX) {
            self.keep_gained_gates(lane.session, change.as_ref());
            *reference = Reference::Behind(import);
            return Ok(());
        }
        let (mut gates, note) = (Vec::new(), self.note_after(import, change.as_ref()));
        let crossing = self.write_crossing(lane.session, change.as_ref(), &mut gates);
        *reference = Reference::Certified(Certified {
            certificate: self.certify(import, recipient, crossing, has_waited)?.encode(),
            node: self.remote,
            hints: self.hints.clone(),
            host: *self.names.key(self.sessions[lane.session].parties.remote),
            beacon: self.beacon_of(),
            note,
            guards: std::mem::take(guards),
        });
        Ok(())
    }

    /// Makes a certificate, and keeps the import until that has expired.
    pub(crate) fn certify<'a>(
        &mut self,
        import: Import,
        recipient: PublicKey,
        crossing: Crossing<'a>,
        has_waited: bool,
    ) -> Result<Certificate<'a>> {
        let lane = self.lane_of(import)?;
        let (now, barrier) = (self.host.now(), self.barrier(lane));
        let row = self.import_row(lane.session, import).filter(|_| import.export != ExportId::ROOT);
        let unknown = || Error::refused("the host did not export this reference");
        let (row, terms) = row.zip(self.terms).ok_or_else(unknown)?;
        // The host allows for its clock having run on by up to one heartbeat since its stamp.
        let latest = self.lease.latest;
        let expiry = latest.plus((now - latest.at).min(heartbeat(terms.lease))) + terms.cert_ttl;
        if Rule::HoldUntilExpiry.holds() {
            self.imports.add_handle(row);
            self.certificates.pins.add(row, now + terms.cert_ttl + drift(terms.cert_ttl));
            self.accounts.add(self.sessions[lane.session].peer, Resource::Certificates, 1);
        }
        if self.log.mark_hand_off(barrier.after.batch()) {
            self.want_flush(Urgency::Urgent);
        }
        self.totals.certificates_issued += 1;
        let Import { export, object, .. } = import;
        let is_gated =
            matches!(crossing, Crossing::Out { is_shut: true, .. }) || self.is_gated_shut(lane, export);
        Ok(Certificate {
            link: terms.nonce,
            export,
            object,
            barrier,
            recipient,
            gift: self.host.random(),
            expiry,
            is_shut: self.count_certificate(lane.session, expiry, is_gated, has_waited, now),
            crossing,
        })
    }

    /// Lets go of the imports whose certificates have expired by `now`.
    pub(crate) fn end_pins(&mut self, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(row) = self.certificates.pins.take_expired(now) {
            self.accounts.sub(self.sessions[self.imports.session(row)].peer, Resource::Certificates, 1);
            self.imports.drop_handle(row);
            slice.row()?;
        }
        Ok(())
    }

    pub(crate) fn hand_over(
        &mut self,
        import: Import,
        cap: &H::Cap,
        change: Option<Change<H::Gate>>,
        guards: Named<H::Gate>,
        to: PeerId,
    ) -> Result<H::Cap> {
        let lane = self.lane_of(import)?;
        mark("a hand-off within a node");
        self.clear_lane_for_share(lane);
        let giver = &self.sessions[lane.session];
        let (identity, host) = (Identity { node: self.remote, object: import.object }, giver.parties.remote);
        let admitted = self.accounts.admit(giver.peer, Resource::Certificates, 0);
        let host = *self.names.key(host);
        let s = admitted.and_then(|()| self.session_with(to, host)).and_then(|s| match &change {
            Some(Change::Out(outward)) => self.admit_crossings(lane.session, outward.gates.len()).map(|()| s),
            _ => Ok(s),
        });
        let s = match s {
            Ok(s) => s,
            Err(error) => return Ok(H::broken(error)),
        };
        let note = self.note_after(import, change.as_ref()).map(|note| (identity, note));
        let may_pipe = guards.is_empty();
        let is_shut = self.are_gifts_shut(lane.session)
            || self.is_gated_shut(lane, import.export)
            || self.gains_shut_gate(change.as_ref());
        let (promise, resolver) = self.promise_gift(s, Promised::Gift { note, is_shut }, guards);
        self.sessions.hold(s);
        let hand_over = HandOver { import, _target: cap.clone(), change, to: self.sessions.id(s), resolver };
        if self.must_pass_in_turn(lane, u64::MAX) {
            self.keep_gained_gates(lane.session, hand_over.change.as_ref());
            self.pass_in_turn(lane, Waiter::HandOver(Box::new(hand_over)));
        } else if let Some(question) = self.finish_hand_over(hand_over, false).filter(|_| may_pipe) {
            self.host.route(&promise, &self.sessions[s].shared, question);
        }
        Ok(promise)
    }

    /// Returns the redemption's question.
    pub(crate) fn finish_hand_over(&mut self, hand_over: HandOver<H>, has_waited: bool) -> Option<u64> {
        let HandOver { import, change, to, resolver, .. } = hand_over;
        let s = self.sessions.find(to).expect("a hand-over holds its session");
        self.sessions.let_go(s);
        let (session, mut gates) = (&self.sessions[s], Vec::new());
        let failure = session.failure().cloned();
        let recipient = *self.names.key(session.parties.local);
        let giver = self.sessions.find(import.session).unwrap_or(s);
        let crossing = self.write_crossing(giver, change.as_ref(), &mut gates);
        match failure.map_or_else(|| self.certify(import, recipient, crossing, has_waited), Err) {
            Err(error) => {
                self.host.complete(resolver, Err(error), None);
                None
            }
            Ok(certificate) => {
                let (certificate, path) = (&certificate.encode()[..], Default::default());
                let redemption = Redemption { certificate: certificate.into(), signature: None, path };
                self.add_row(s, Resource::Promises);
                Some(self.redeem(s, to, redemption.encode(), resolver))
            }
        }
    }

    pub(crate) fn sign_certificate(&mut self, import: Import, recipient: PublicKey) -> Result<Vec<u8>> {
        if self.lanes.get(self.lane_of(import)?).is_some_and(|queue| queue.has_before(u64::MAX)) {
            return Err(Error::overloaded("a barrier cannot cover messages that are still waiting"));
        }
        let certificate = encode(&self.certify(import, recipient, Crossing::None, false)?);
        let run = encode(&grano_wire::Bytes::from(&certificate[..]));
        let tree = Tree::new(&run)?;
        let signature = tree.root().map(|root| self.host.sign(CERTIFICATE_DOMAIN, &root).into());
        let session = &self.sessions[self.lane_of(import)?.session];
        let place: Place<'_> = (self.remote, &self.hints, *self.names.key(session.parties.remote));
        Ok(encode(&(place, tree.redemption(0, signature))))
    }
}
