//! Carrying what one link has left for another.

use std::mem::{replace, take};

use grano_wire::{PublicKey, Result};

use crate::accounts::Resource;
use crate::errors::link_ended;
use crate::host::{Described, Host};
use crate::ids::LinkKey;
use crate::link::errands::{AskMaker, Awaiting, Errand, Redeem, Unwritten};
use crate::link::references::Reference;
use crate::node::endpoint::Endpoint;

impl<H: Host> Endpoint<H> {
    /// Carries them all, and those that they lead to.
    #[inline(never)]
    pub(super) fn carry_errands(&mut self) {
        if !replace(&mut self.defers_errands, true) {
            while let Some(errand) = self.errands.pop_front() {
                let errand = if self.has_company() { self.leave_errand(errand) } else { Some(errand) };
                errand.into_iter().for_each(|errand| self.carry_one(errand));
            }
            self.defers_errands = false;
        }
    }

    fn carry_one(&mut self, errand: Errand<H>) {
        match errand {
            Errand::Certify(mut unwritten) => {
                let Unwritten { session, recipient, references, frame } = &mut *unwritten;
                // The first is this worker's to do. From another's link on, the rest are a new errand.
                let mut links = references
                    .iter()
                    .enumerate()
                    .filter_map(|(at, it)| Some((at, it.certifier(session.link)?)));
                let rest = links.next().and_then(|_| links.find(|it| self.is_anothers(it.1))).map(|it| it.0);
                let (end, has_waited) =
                    (rest.unwrap_or(references.len()), matches!(frame, Awaiting::Resolution(_)));
                self.certify(session.link, *recipient, &mut references[..end], has_waited);
                self.errands.push_front(if rest.is_some() {
                    Errand::Certify(unwritten)
                } else {
                    Errand::Write(unwritten)
                });
            }
            Errand::Write(unwritten) => {
                _ = self.on(unwritten.session.link, |link| link.write_certified(*unwritten))
            }
            Errand::Pass { import, link, promise } => {
                if self.on(import.session.link, |host| host.pass(import, link, promise)).is_none() {
                    self.errands.push_back(Errand::Resolve { link, promise });
                }
            }
            Errand::Resolve { link, promise } => _ = self.on(link, |link| link.write_resolve(promise)),
            Errand::Redeem(gift) => {
                self.accounts.sub(gift.holder, Resource::Questions, 1);
                if self.present(gift).is_err() {
                    self.node.totals.lock().shares_failed += 1;
                }
            }
            Errand::Redeemed(giver) => _ = self.on(giver.link, |link| link.end_gift(giver)),
            Errand::Examine(claim, body) => {
                self.agenda.presented.push_back((claim, body));
                let worker = self.worker();
                self.host.wake(worker);
            }
            Errand::Give { session, question, result, on_its_way } => {
                _ = self
                    .on(session.link, |link| link.answer_redemption(session, question, result, on_its_way))
            }
            Errand::Hold(ask) => self.ask_maker(*ask),
        }
    }

    /// Has other links certify their imports among the references of a frame on `link`.
    pub(super) fn certify(
        &mut self,
        link: LinkKey,
        recipient: PublicKey,
        references: &mut [Reference<H>],
        has_waited: bool,
    ) {
        for reference in references {
            let Some(certifier) = reference.certifier(link) else { continue };
            let certified = self.on(certifier, |link| link.certify_for(recipient, reference, has_waited));
            if let Err(error) = certified.unwrap_or_else(|| Err(link_ended())) {
                *reference = Reference::Described(Described::Broken(error));
            }
        }
    }

    /// After an error, its promise has been broken.
    pub(super) fn present(&mut self, mut gift: Box<Redeem<H>>) -> Result<()> {
        let hints = take(&mut gift.hints);
        let sponsor =
            gift.giver.as_ref().map_or((None, crate::Reach::Loopback), |it| (Some(it.link), it.reach));
        let failed = self.with_node(gift.node, &hints, sponsor, |link| {
            match link.and_then(|link| Ok((link.session_with(gift.holder, gift.host)?, link))) {
                Ok((s, link)) => {
                    link.present(s, *gift);
                    None
                }
                Err(error) => Some((gift.giver, gift.resolver, error)),
            }
        });
        let Some((giver, resolver, error)) = failed else { return Ok(()) };
        self.errands.extend(giver.map(|giver| Errand::Redeemed(giver.session)));
        self.host.complete(resolver, Err(error.clone()), None);
        Err(error)
    }

    fn ask_maker(&mut self, AskMaker { name, hints, sharer, sponsor, mut gate }: AskMaker<H::Gate>) {
        let asked = self.with_node(name.maker, &hints, (Some(sponsor.0), sponsor.1), |link| {
            link.map(|link| gate.take().into_iter().for_each(|gate| link.hold_gate(gate, name, sharer)))
        });
        if let Some((gate, error)) = gate.zip(asked.err()) {
            self.host.refuse_gate(gate, error);
        }
    }
}

/// For a simulator, which stands for threads that are held up between two links.
impl<H: Host> Endpoint<H> {
    /// Has errands kept from now on, or else carries those that have been.
    #[doc(hidden)]
    pub fn hold_errands(&mut self, holds: bool) {
        self.defers_errands = holds;
        self.carry_errands();
    }

    /// The kinds of those that are being kept, oldest first.
    #[doc(hidden)]
    pub fn held_errands(&self) -> Vec<&'static str> {
        self.errands.iter().map(Errand::kind).collect()
    }

    /// Carries one of those. Any that it leads to are kept.
    #[doc(hidden)]
    pub fn carry_errand(&mut self, index: usize) {
        let errand = self.errands.remove(index).expect("that errand is held");
        self.carry_one(errand);
    }
}
