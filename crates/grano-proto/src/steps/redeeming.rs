//! The recipient in a hand-off. A gift comes on the giver's link, and is redeemed on the host's.

use grano_wire::{After, Beacon, Certificate, Identity, Malformed, Marks, ObjectId, Record, Result, Target};

use crate::accounts::Resource;
use crate::duty::Stake;
use crate::gatekeeper::Named;
use crate::host::{Host, Promised};
use crate::ids::{SessionId, SessionSlot};
use crate::link::errands::{Errand, Giver, Redeem};
use crate::link::incoming::Context;
use crate::link::state::Link;
use crate::session::questions::{Gift, Pipe};
use crate::steps::crossing::MAX_REDEMPTION_BYTES;
use crate::steps::giving::Place;
use crate::steps::send::{Aim, plain};

/// On the giver's link.
impl<H: Host> Link<H> {
    /// Has a certificate redeemed on receipt, so that the recipient's first call can go in the same packet.
    pub(crate) fn receive_gift(
        &mut self,
        context: &Context<'_>,
        s: SessionSlot,
        index: usize,
        (node, hints, host): Place<'_>,
        beacon: Option<Beacon>,
        marks: Option<Marks<'_>>,
    ) -> Result<H::Cap, Malformed> {
        let certificate = context.certificates.certificate(index).ok_or(Malformed("no such certificate"))?;
        let Certificate { object, is_shut, .. } = Certificate::decode(certificate)?;
        let redemption = context.certificates.redemption(index, context.signature.map(Into::into));
        if redemption.len() > MAX_REDEMPTION_BYTES {
            return Err(Malformed("a certificate that no host would read"));
        }
        let Marks { note, guards } = marks.unwrap_or_default();
        let guards = match self.admit_promise(s).and_then(|()| self.read_guards(s, guards)) {
            Ok(guards) => guards,
            Err(error) => {
                self.totals.shares_failed += 1;
                return Ok(H::broken(error));
            }
        };
        let may_pipe = guards.is_empty();
        let note = note.map(|note| (Identity { node, object }, note.advice()));
        let (cap, resolver) = self.promise_gift(s, Promised::Gift { note, is_shut }, guards);
        self.add_row(s, Resource::Promises);
        let session = &self.sessions[s];
        // The next gift of this batch must find this one's question counted.
        self.accounts.add(session.peer, Resource::Questions, 1);
        self.errands.push_back(Errand::Redeem(Box::new(Redeem {
            node,
            hints: hints.to_owned(),
            host,
            beacon,
            redemption,
            holder: session.peer,
            giver: Some(Giver {
                link: self.id,
                reach: self.dial.reach,
                session: self.sessions.id(s),
                _shared: session.shared.clone(),
            }),
            resolver,
            promise: may_pipe.then(|| cap.clone()),
        })));
        Ok(cap)
    }

    /// The guards that the remote peer of session `s` hands on. Their makers are asked about them meanwhile.
    #[inline]
    fn read_guards(&mut self, s: SessionSlot, run: &[u8]) -> Result<Named<H::Gate>> {
        if run.is_empty() {
            return Ok(Named::new());
        }
        self.read_gates(*self.names.key(self.sessions[s].parties.remote), run)
    }

    /// A promise for a gift to the local peer of session `s`. With `guards` it must get no route, since a piped message
    /// would pass them by.
    #[inline]
    pub(crate) fn promise_gift(
        &mut self,
        s: SessionSlot,
        gift: Promised,
        guards: Named<H::Gate>,
    ) -> (H::Cap, H::Caller) {
        let (promise, resolver) = self.host.promise(gift);
        if guards.is_empty() {
            return (promise, resolver);
        }
        let tab = self.gates.tabs.of(*self.names.key(self.sessions[s].parties.remote));
        (promise, self.host.inherit(resolver, guards, &tab, &self.sessions[s].shared))
    }

    /// A gift that came in this session has been honoured or refused.
    pub(crate) fn end_gift(&mut self, giver: SessionId) {
        if let Some(s) = self.sessions.find(giver) {
            self.remove_row(s, Resource::Promises);
        }
    }
}

/// On the host's link.
impl<H: Host> Link<H> {
    #[inline(always)]
    pub(crate) fn present(&mut self, s: SessionSlot, gift: Redeem<H>) {
        let Redeem { beacon, redemption, giver, resolver, promise, .. } = gift;
        self.prepare_flight(beacon);
        if giver.is_none() {
            self.add_row(s, Resource::Promises);
        }
        let giver = giver.map_or(self.sessions.id(s), |giver| giver.session);
        let question = self.redeem(s, giver, redemption, resolver);
        if let Some(promise) = promise {
            self.host.route(&promise, &self.sessions[s].shared, question);
        }
    }

    /// The session `giver` has a row for it.
    pub(crate) fn redeem(
        &mut self,
        s: SessionSlot,
        giver: SessionId,
        redemption: Vec<u8>,
        resolver: H::Caller,
    ) -> u64 {
        let (number, mut pipe) = (self.take_number(), Pipe::new(true));
        pipe.gift = Some(Gift { giver, since: self.host.now() });
        self.ask(s, number, resolver, Stake::Call, ObjectId::ROOT, Some(pipe));
        let aim = Aim { target: Target::Redeem, last: After::Nothing, is_urgent: true };
        self.write_call(s, &plain(number, redemption), Vec::new(), aim, None);
        number
    }

    /// For any pipelined question that has ended.
    pub(crate) fn end_redemption(&mut self, pipe: &Pipe<H>, was_honoured: bool) {
        let Some(Gift { giver, since }) = pipe.gift else { return };
        self.errands.push_back(Errand::Redeemed(giver));
        if was_honoured {
            self.totals.share_waits.record(self.host.now() - since);
        } else {
            self.totals.shares_failed += 1;
        }
    }
}
