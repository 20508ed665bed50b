//! Hand-offs in all three roles: the giver certifies, the recipient redeems, and the host honours.

use grano_wire::{
    After, Barrier, Beacon, CERTIFICATE_DOMAIN, Certificate, Crossing, Digest, Error, ExportId, Identity,
    Malformed, Marks, ObjectId, Payload, PublicKey, Record, Redemption, Result, Target, Time, Tree, decode,
    encode,
};

use crate::accounts::Resource;
use crate::config::{drift, heartbeat};
use crate::duty::Stake;
use crate::endpoint::Endpoint;
use crate::errors::absent;
use crate::gatekeeper::{Arrival, Change, Named};
use crate::host::{Hand, Host, Promised};
use crate::ids::{Import, Lane, PeerId};
use crate::link::lanes::{HandOver, Waiter};
use crate::link::lines::{Passing, Recipient};
use crate::link::log::Urgency;
use crate::redeeming::{GiftRefusal, GiftRequest};
use crate::rules::{Rule, mark};
use crate::session::questions::{Gift, Pipe};
use crate::steps::checks::{Check, Subject};
use crate::steps::chores::{Slice, Unfinished};
use crate::steps::crossing::MAX_REDEMPTION_BYTES;
use crate::steps::references::Context;
use crate::steps::send::plain;

/// A node, where to find it, and one of its peers.
type Place<'a> = (PublicKey, &'a str, PublicKey);

fn refuse(why: &'static str) -> Error {
    mark(why);
    Error::refused(why)
}

/// The giver.
impl<H: Host> Endpoint<H> {
    /// Covers everything that has been written in the lane.
    pub(crate) fn barrier(&self, lane: Lane) -> Barrier {
        let link = &self.links[self.sessions[lane.session].link];
        if Rule::Barrier.holds() {
            Barrier { after: link.last_in(lane), number: link.next_number }
        } else {
            Barrier::OPEN
        }
    }

    /// Makes a certificate, and keeps the import until that has expired.
    pub(crate) fn certify<'a>(
        &mut self,
        import: Import,
        recipient: PublicKey,
        crossing: Crossing<'a>,
    ) -> Result<Certificate<'a>> {
        let lane = self.lane_of(import)?;
        let (l, now, barrier) = (self.sessions[lane.session].link, self.host.now(), self.barrier(lane));
        let row = self.import_row(lane.session, import).filter(|_| import.export != ExportId::ROOT);
        let (link, unknown) =
            (&mut self.links[l], || Error::refused("the host did not export this reference"));
        let (row, terms) = row.zip(link.terms).ok_or_else(unknown)?;
        // The host allows for its clock having run on by up to one heartbeat since its stamp.
        let latest = link.lease.latest;
        let expiry = latest.plus((now - latest.at).min(heartbeat(terms.lease))) + terms.cert_ttl;
        if Rule::HoldUntilExpiry.holds() {
            link.imports.add_handle(row);
            link.holds.push_back((now + terms.cert_ttl + drift(terms.cert_ttl), row));
            self.accounts.add(self.sessions[lane.session].peer, Resource::Certificates, 1);
        }
        if link.log.mark_hand_off(barrier.after.batch()) {
            self.want_flush(l, Urgency::Urgent);
        }
        self.totals.certificates_issued += 1;
        let Import { export, object, .. } = import;
        Ok(Certificate {
            link: terms.nonce,
            export,
            object,
            barrier,
            recipient,
            gift: self.host.random(),
            expiry,
            crossing,
        })
    }

    /// Lets go of the imports whose certificates have expired by `now`.
    pub(crate) fn end_holds(&mut self, l: u32, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        let link = &mut self.links[l];
        while let Some(&(_, row)) = link.holds.front().filter(|(until, _)| *until <= now) {
            slice.row()?;
            link.holds.pop_front();
            self.accounts.sub(self.sessions[link.imports.session(row)].peer, Resource::Certificates, 1);
            link.imports.drop_handle(row);
        }
        Ok(())
    }

    /// Hands an import to a peer on this node, so that it uses that peer's session and outlives the giver. `cap`
    /// is a handle to it. It fails if its session has ended, which its holder may not be told before the fence.
    pub fn hand_over(
        &mut self,
        import: Import,
        cap: &H::Cap,
        change: Option<Change<H::Gate>>,
        guards: Named<H::Gate>,
        to: PeerId,
    ) -> Result<H::Cap> {
        let lane = self.lane_of(import)?;
        mark("a hand-off within a node");
        let giver = &self.sessions[lane.session];
        let link = &self.links[giver.link];
        let (identity, host) = (Identity { node: link.remote, object: import.object }, giver.parties.remote);
        let admitted = self.accounts.admit(giver.peer, Resource::Certificates, 0);
        let (l, host) = (giver.link, *link.names.key(host));
        let s = admitted.and_then(|()| self.session_with(l, to, host)).and_then(|s| match &change {
            Some(Change::Out(outward)) => self.admit_crossings(s, outward.gates.len()).map(|()| s),
            _ => Ok(s),
        });
        let s = match s {
            Ok(s) => s,
            Err(error) => return Ok(H::broken(error)),
        };
        let note = self.note_after(import, change.as_ref()).map(|note| (identity, note));
        let may_pipe = guards.is_empty();
        let (promise, resolver) = self.promise_gift(s, s, Promised::Gift(note), guards);
        self.hold(s);
        let hand_over = HandOver { import, _target: cap.clone(), change, to: self.session_id(s), resolver };
        if self.queue(lane).is_some_and(|queue| queue.has_before(u64::MAX)) && Rule::PassInTurn.holds() {
            self.pass_in_turn(lane, Waiter::HandOver(Box::new(hand_over)));
        } else if let Some(question) = self.finish_hand_over(hand_over).filter(|_| may_pipe) {
            self.host.route(&promise, &self.sessions[s].shared, question);
        }
        Ok(promise)
    }

    /// Returns the redemption's question.
    pub(crate) fn finish_hand_over(&mut self, hand_over: HandOver<H>) -> Option<u64> {
        let HandOver { import, change, to, resolver, .. } = hand_over;
        let s = self.sessions.find(to.0).expect("a hand-over holds its session");
        self.let_go(s);
        let (session, mut gates) = (&self.sessions[s], Vec::new());
        let (l, failure) = (session.link, session.failure().cloned());
        let recipient = *self.links[l].names.key(session.parties.local);
        let crossing = self.write_crossing(s, change.as_ref(), &mut gates);
        match failure.map_or_else(|| self.certify(import, recipient, crossing), Err) {
            Err(error) => {
                self.host.complete(resolver, Err(error), None);
                None
            }
            Ok(certificate) => {
                let (certificate, path) = (&certificate.encode()[..], Default::default());
                let redemption = Redemption { certificate: certificate.into(), signature: None, path };
                Some(self.redeem(s, s, redemption.encode(), resolver))
            }
        }
    }

    /// A signed certificate for anyone, as the body of a redemption, with where to present it. For testing
    /// that a host refuses what no honest program sends.
    pub fn sign_certificate(&mut self, import: Import, recipient: PublicKey) -> Result<Vec<u8>> {
        if self.queue(self.lane_of(import)?).is_some_and(|queue| queue.has_before(u64::MAX)) {
            return Err(Error::overloaded("a barrier cannot cover messages that are still waiting"));
        }
        let certificate = encode(&self.certify(import, recipient, Crossing::None)?);
        let run = encode(&grano_wire::Bytes::from(&certificate[..]));
        let tree = Tree::new(&run)?;
        let signature = tree.root().map(|root| self.host.sign(CERTIFICATE_DOMAIN, &root).into());
        let session = &self.sessions[self.lane_of(import)?.session];
        let link = &self.links[session.link];
        let place: Place<'_> = (link.remote, &link.hints, *link.names.key(session.parties.remote));
        Ok(encode(&(place, tree.redemption(0, signature))))
    }
}

/// The recipient.
impl<H: Host> Endpoint<H> {
    /// Redeems a certificate on receipt, so that the recipient's first call can go in the same packet.
    pub(crate) fn receive_gift(
        &mut self,
        context: &Context<'_>,
        s: u32,
        index: usize,
        place: Place<'_>,
        beacon: Option<Beacon>,
        marks: Option<Marks<'_>>,
    ) -> Result<H::Cap, Malformed> {
        let certificate = context.certificates.certificate(index).ok_or(Malformed("no such certificate"))?;
        let identity = Identity { node: place.0, object: Certificate::decode(certificate)?.object };
        let redemption = context.certificates.redemption(index, context.signature.map(Into::into));
        if redemption.len() > MAX_REDEMPTION_BYTES {
            return Err(Malformed("a certificate that no host would read"));
        }
        let Marks { note, guards } = marks.unwrap_or_default();
        let gift = Promised::Gift(note.map(|note| (identity, note.advice())));
        let received = self.admit_promise(s).and_then(|()| {
            let guards = self.read_guards(s, guards)?;
            self.present(self.sessions[s].peer, (place, beacon), Some(s), redemption, gift, guards)
        });
        Ok(received.inspect_err(|_| self.totals.shares_failed += 1).unwrap_or_else(H::broken))
    }

    /// The guards that the remote peer of session `s` hands on. Their makers are asked about them meanwhile.
    #[inline]
    fn read_guards(&mut self, s: u32, run: &[u8]) -> Result<Named<H::Gate>> {
        if run.is_empty() {
            return Ok(Named::new());
        }
        let session = &self.sessions[s];
        self.read_gates(session.link, *self.links[session.link].names.key(session.parties.remote), run)
    }

    /// A promise for a redemption in session `s`. With `guards` it must get no route, since a piped message would
    /// pass them by.
    #[inline]
    fn promise_gift(
        &mut self,
        s: u32,
        giver: u32,
        gift: Promised,
        guards: Named<H::Gate>,
    ) -> (H::Cap, H::Caller) {
        let (promise, resolver) = self.host.promise(gift);
        if guards.is_empty() {
            return (promise, resolver);
        }
        let link = &mut self.links[self.sessions[giver].link];
        let tab = link.gates.tabs.of(*link.names.key(self.sessions[giver].parties.remote));
        (promise, self.host.inherit(resolver, guards, &tab, &self.sessions[s].shared))
    }

    /// Presents what [`Self::sign_certificate`] made, as `holder`, whoever it names.
    pub fn present_certificate(&mut self, holder: PeerId, bytes: &[u8]) -> Result<H::Cap> {
        let (place, redemption): (Place<'_>, _) = decode(bytes)?;
        if place.0 == self.key {
            // No refusal, since nobody has judged it. A real hand-off to the host's node needs no certificate.
            return Err(Error::failed("the certificate's host is on this node"));
        }
        self.present(holder, (place, None), None, redemption, Promised::Gift(None), Named::new())
    }

    fn present(
        &mut self,
        holder: PeerId,
        ((node, hints, host), beacon): (Place<'_>, Option<Beacon>),
        giver: Option<u32>,
        redemption: Vec<u8>,
        gift: Promised,
        guards: Named<H::Gate>,
    ) -> Result<H::Cap> {
        let l = self.link_to(node, hints, giver.map(|giver| self.sessions[giver].link))?;
        let s = self.session_with(l, holder, host)?;
        self.prepare_flight(l, beacon);
        let (giver, may_pipe) = (giver.unwrap_or(s), guards.is_empty());
        let (cap, resolver) = self.promise_gift(s, giver, gift, guards);
        let question = self.redeem(s, giver, redemption, resolver);
        if may_pipe {
            self.host.route(&cap, &self.sessions[s].shared, question);
        }
        Ok(cap)
    }

    fn redeem(&mut self, s: u32, giver: u32, redemption: Vec<u8>, resolver: H::Caller) -> u64 {
        let (number, mut pipe) = (self.links[self.sessions[s].link].take_number(), Pipe::new(true));
        pipe.gift = Some(Gift { giver: self.session_id(giver), since: self.host.now() });
        self.add_row(giver, Resource::Promises);
        self.ask(s, number, resolver, Stake::Call, ObjectId::ROOT, Some(pipe));
        self.write_call(s, &plain(number, redemption), Target::Redeem, After::Nothing, None, true);
        number
    }

    /// For any pipelined question that has ended.
    pub(crate) fn end_redemption(&mut self, pipe: &Pipe<H>, was_honoured: bool) {
        let Some(Gift { giver, since }) = pipe.gift else { return };
        if let Some(giver) = self.sessions.find(giver.0) {
            self.remove_row(giver, Resource::Promises);
        }
        if was_honoured {
            self.totals.share_waits.record(self.host.now() - since);
        } else {
            self.totals.shares_failed += 1;
        }
    }
}

/// The host.
impl<H: Host> Endpoint<H> {
    /// Looks at the next redemption. If its signature must be checked, that is left to the host.
    pub(crate) fn next_redemption(&mut self) -> Option<Check> {
        let (link, question, bytes) = self.redemptions.pop_front()?;
        let l = self.links.find(link.0)?;
        self.accounts.sub(self.links[l].account, Resource::LinkBytes, bytes.len());
        self.examine(l, question, bytes).unwrap_or_else(|error| {
            self.reply(l, question, Err(error));
            None
        })
    }

    fn examine(&mut self, l: u32, question: u64, body: Vec<u8>) -> Result<Option<Check>> {
        let (redemption, certificate) = read_redemption(&body)?;
        let checked @ (giver, _) = self.giver(l, question, &certificate)?;
        let (root, is_shared) = (self.roots.of(&redemption)?, !redemption.path.is_empty());
        if giver == l
            || is_shared && self.links[giver].verified.contains(&root)
            || !Rule::CheckSignature.holds()
        {
            return self.honour(l, question, &certificate, checked).map(|()| None);
        }
        let signature = redemption.signature.ok_or_else(unsigned)?.into_array();
        let key = self.links[giver].remote;
        let subject = Subject::Redemption { question, body, is_shared };
        Ok(Some(Check { key, message: root, signature, link: self.link_id(l), subject }))
    }

    /// Goes on with a redemption whose signature has been checked. `root` is present if it covers others too.
    pub(crate) fn redemption_checked(
        &mut self,
        l: u32,
        question: u64,
        body: &[u8],
        root: Option<Digest>,
        is_signed: bool,
    ) {
        let (_, certificate) = read_redemption(body).expect("it has been examined");
        if let Some((root, &giver)) = root.filter(|_| is_signed).zip(self.by_nonce.get(&certificate.link)) {
            self.links[giver].verified.insert(root);
        }
        // Anything may have changed during the check.
        let checked = if is_signed { self.giver(l, question, &certificate) } else { Err(unsigned()) };
        if let Err(error) = checked.and_then(|checked| self.honour(l, question, &certificate, checked)) {
            self.reply(l, question, Err(error));
        }
    }

    /// The giver's link, if the certificate would be good for this redemption once its signature is.
    fn giver(&self, l: u32, question: u64, certificate: &Certificate<'_>) -> Result<(u32, GiftRequest)> {
        let link = &self.links[l];
        let answer =
            link.answers.get(question).filter(|it| self.sessions[it.session].is_live() && link.is_open());
        let answer = answer.ok_or_else(|| refuse("the recipient's session is over"))?;
        let session = &self.sessions[answer.session];
        let giver =
            *self.by_nonce.get(&certificate.link).ok_or_else(|| refuse("the certificate's link is over"))?;
        let lane = self.links[giver].exported_object(certificate.export).map(|(lane, _)| lane);
        let host = lane
            .filter(|lane| lane.object == certificate.object)
            .map(|lane| self.sessions[lane.session].peer);
        let is_by_recipient = certificate.recipient == *link.names.key(session.parties.remote);
        let request = GiftRequest { is_by_recipient, expiry: certificate.expiry };
        // Spending reads the clock. This only saves checking the signature of what has long expired.
        request.check(self.last_tick).map_err(keep_back)?;
        if certificate.expiry > self.latest_expiry(giver) {
            Err(refuse("the certificate lasts too long"))
        } else if host.is_some_and(|host| !self.peer_keys.contains_key(&host)) {
            // The export lingers, and a new peer has taken its host's key.
            Err(absent())
        } else if host != Some(session.peer) {
            Err(refuse("the certificate names no export"))
        } else {
            Ok((giver, request))
        }
    }

    /// No certificate that names an export of this link can last longer.
    pub(crate) fn latest_expiry(&self, l: u32) -> Time {
        self.links[l].lease.last_stamp + heartbeat(self.config.lease) + self.config.cert_ttl
    }

    /// Checks the expiry and spends in one step, by the clock that evicts.
    fn honour(
        &mut self,
        l: u32,
        question: u64,
        certificate: &Certificate<'_>,
        (giver, request): (u32, GiftRequest),
    ) -> Result<()> {
        let Certificate { export, barrier, gift, expiry, ref crossing, .. } = *certificate;
        self.accounts.admit(self.links[giver].account, Resource::LinkRows, 0)?;
        request.redeem(self.host.now(), || self.links[giver].spent.spend(gift, expiry)).map_err(keep_back)?;
        self.totals.certificates_redeemed += 1;
        let (lane, cap) = self.links[giver].exported_object(export).expect("just found");
        let arrival = self.read_crossing(lane.session, crossing.clone(), false)?;
        let recipient = Recipient::Redemption { link: self.link_id(l), question };
        if self.pass_barrier(lane, barrier, self.hand_of(&recipient))? {
            let result = self.cross(cap, arrival);
            self.give(recipient, result);
        } else {
            let expiry = self.barrier_expiry(self.host.now());
            self.await_barrier(lane, barrier, Passing { cap, arrival, recipient, expiry });
        }
        Ok(())
    }

    /// An honest message may wait for a lost batch for as long as the link lasts, however little of its certificate's
    /// life is left.
    pub(crate) fn barrier_expiry(&self, since: Time) -> Time {
        since + self.config.lease + self.config.cert_ttl
    }

    /// One of our objects has been passed back to the local peer of session `s`.
    pub(crate) fn come_home(
        &mut self,
        s: u32,
        export: ExportId,
        barrier: Barrier,
        crossing: Crossing<'_>,
        recipient: Hand,
    ) -> Result<H::Cap> {
        let exported = self.links[self.sessions[s].link].exported_object(export);
        let (lane, cap) =
            exported.ok_or_else(|| refuse("a reference that was passed back names no export"))?;
        let is_for_host = self.sessions[lane.session].peer == self.sessions[s].peer;
        let arrival = self.read_crossing(lane.session, crossing, is_for_host)?;
        // An object that gains gates may arrive as a promise, in which the host could not see it.
        let recipient = if arrival.is_some() { Hand::ThisNode } else { recipient };
        let cap = if self.pass_barrier(lane, barrier, Some(recipient))? {
            self.cross(cap, arrival)?
        } else {
            self.admit_promise(lane.session)?;
            let (promise, resolver) = self.host.promise(Promised::Barrier);
            let (recipient, expiry) = (Recipient::Home(resolver), self.barrier_expiry(self.host.now()));
            self.await_barrier(lane, barrier, Passing { cap, arrival, recipient, expiry });
            promise
        };
        Ok(if is_for_host { cap } else { self.host.pass_to_neighbour(cap, &self.sessions[s].shared) })
    }

    #[inline]
    pub(crate) fn cross(&mut self, cap: H::Cap, arrival: Option<Box<Arrival<H::Gate>>>) -> Result<H::Cap> {
        match arrival {
            Some(arrival) => self.host.cross(cap, *arrival),
            None => Ok(cap),
        }
    }

    /// Ends a recipient's wait, or leaves it to wait for the makers of the object's new gates.
    pub(crate) fn give(&mut self, recipient: Recipient<H>, result: Result<H::Cap>) {
        let (link, question) = match recipient {
            Recipient::Home(resolver) => {
                return self.host.complete(resolver, result.map(Payload::of_cap), None);
            }
            Recipient::Redemption { link, question } => (link, question),
        };
        let Some(l) = self.links.find(link.0) else { return };
        match result {
            // Answering with a promise would decline what is piped on the redemption.
            Ok(promise) if H::object_id(&promise).is_none() => {
                if let Some(answer) = self.links[l].answers.get(question) {
                    self.host.answer_later(promise, &self.sessions[answer.session].shared, question);
                }
            }
            result => self.reply(l, question, result.map(Payload::of_cap)),
        }
    }
}

fn read_redemption(body: &[u8]) -> Result<(Redemption<'_>, Certificate<'_>), Malformed> {
    let redemption = Redemption::decode(body)?;
    let certificate = Certificate::decode(redemption.certificate)?;
    Ok((redemption, certificate))
}

fn keep_back(why: GiftRefusal) -> Error {
    refuse(match why {
        GiftRefusal::NotRecipient => "the certificate names another recipient",
        GiftRefusal::Expired => "the certificate has expired",
        GiftRefusal::Spent => "the certificate is already spent",
    })
}

fn unsigned() -> Error {
    refuse("the certificate is not signed by its giver")
}
