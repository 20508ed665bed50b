//! Hand-offs in all three roles: the gifter certifies, the recipient redeems, and the host honours.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;

use super::lease::Heard;
use super::outgoing::Outgoing;
use super::{Effect, Import, Link, Locked, Session, Urgency};
use crate::cap::Kind;
use crate::certificate::{Certificate, Digest, Redemption, Tree, verify};
use crate::config::{drift, heartbeat};
use crate::lanes::{SHARED, hurry};
use crate::promise::Promise;
use crate::rules::{Rule, mark};
use crate::scheduler::Job;
use crate::wire::{Field, Id, Target, encode};
use crate::{Cap, Core, Error, Payload, Peer, PublicKey, Resolver, Responder, Result, Time};

/// Spent certificates and waiting redemptions that one gifter's node may cause.
const MAX_REDEMPTIONS: usize = 1 << 25;
const MAX_UNCHECKED: usize = 16_384;
const VERIFIED_ROOTS: usize = 32;
/// Spent certificates are forgotten in buckets of about a quarter of a second.
const BUCKET_SHIFT: u32 = 28;

/// An import kept from being released while a certificate for it can be redeemed.
pub(super) struct Hold {
    until: Time,
    import: Arc<Import>,
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.import.session.local.usage.certificates.sub(1);
    }
}

/// The gifter's side of a link to a host.
#[derive(Default)]
pub(super) struct Giving {
    pub host_clock: Heard,
    pub holds: VecDeque<Hold>,
}

impl Giving {
    pub fn len(&self) -> usize {
        self.holds.len()
    }

    pub fn take_expired(&mut self, now: Time) -> Vec<Hold> {
        std::iter::from_fn(|| self.holds.pop_front_if(|hold| hold.until <= now)).collect()
    }
}

impl Import {
    pub fn certify(self: &Arc<Self>, recipient: PublicKey) -> Result<Certificate> {
        let Link { core, giving, terms, .. } = &*self.session.link;
        let mut giving = giving.lock();
        self.check_passable()?;
        let terms = terms.get().expect("a link with imports has shaken hands");
        let now = core.now();
        // The host's clock has run at least this far since its stamp. It allows for up to one heartbeat.
        let elapsed = (now - giving.host_clock.at).min(heartbeat(terms.lease));
        let expiry = giving.host_clock.stamp + (elapsed - drift(elapsed) + terms.cert_ttl);
        if Rule::HoldUntilExpiry.holds() {
            self.session.local.usage.certificates.add(1);
            giving.holds.push_back(Hold {
                until: now + terms.cert_ttl + drift(terms.cert_ttl),
                import: self.clone(),
            });
        }
        core.totals.certificates_issued.add(1);
        let (export, object, barrier) = (self.export, self.object, self.sent.load(Relaxed));
        if barrier > 0 && self.session.link.unsent.may_contain(export) {
            self.session.link.want_flush(Urgency::Urgent);
        }
        Ok(Certificate {
            link: terms.nonce,
            export,
            object,
            barrier,
            recipient,
            gift: core.random_u128(),
            expiry,
        })
    }
}

/// A certificate in its recipient's hands.
pub(crate) struct Gift {
    holder: Arc<Peer>,
    /// The link to the host, unless the host is on this node.
    link: Option<Result<Arc<Link>>>,
    host: PublicKey,
    redemption: Vec<u8>,
    resolver: Resolver,
}

impl Gift {
    pub fn new(
        holder: Arc<Peer>,
        node: PublicKey,
        hints: &str,
        host: PublicKey,
        redemption: Vec<u8>,
        resolver: Resolver,
    ) -> Gift {
        let core = holder.core();
        let link = (node != core.key()).then(|| core.link_to(node, hints.split_whitespace()));
        Gift { holder, link, host, redemption, resolver }
    }

    pub fn redeem(self) {
        let Gift { holder, link, host, redemption, resolver } = self;
        let responder = Responder::from(resolver);
        match link {
            None => {
                Claim { recipient: holder.key(), host, responder }.honour(holder.core(), &redemption, None)
            }
            Some(Err(error)) => responder.reply(Err(error)),
            Some(Ok(link)) => link.with(|link| match link.session(&holder, host) {
                Err(error) => link.effects.fail(responder, error),
                Ok(session) => {
                    let (asked, payload) =
                        (link.ask(&session, responder, true), Payload { bytes: redemption, caps: vec![] });
                    if let Some((question, _)) =
                        asked.and_then(|asked| link.state.questions.get(asked.question))
                    {
                        question.redeeming_since = Some(holder.core().now());
                    }
                    link.write_call(Outgoing::inline(&session, &payload), Target::Redeem, asked);
                }
            }),
        }
    }
}

impl Peer {
    /// Takes over the references in a payload from another peer on this node. Each import is handed off, so
    /// that it uses this peer's session and credit, and outlives the sender.
    pub(crate) fn receive_references(self: &Arc<Self>, payload: &mut Payload, sender: Option<&Arc<Peer>>) {
        for cap in &mut payload.caps {
            match &cap.shortest().0 {
                Kind::Import(import) if !Arc::ptr_eq(&import.session.local, self) => {
                    let link = &import.session.link;
                    // One that cannot be certified is about to break, and must not say so before its fence.
                    let ours = Arc::ptr_eq(&link.core, self.core());
                    let Some(Ok(certificate)) = ours.then(|| import.certify(self.key())) else { continue };
                    mark("a hand-off within a node");
                    let redemption = Tree::new(&encode(&certificate)).redemption(0, None);
                    let (promise, resolver) = Promise::open(cap.identity());
                    let (holder, link, host) = (self.clone(), Some(Ok(link.clone())), import.session.remote);
                    Gift { holder, link, host, redemption, resolver }.redeem();
                    *cap = promise;
                }
                Kind::Promise(_) if sender.is_none_or(|sender| !Arc::ptr_eq(sender, self)) => {
                    *cap = self.receive_promise(cap.clone());
                }
                _ => drop(cap.object().map(|object| object.adopt(sender.unwrap_or(self)))),
            }
        }
    }

    /// A promise may settle on an import of its sender's, which is then handed off like any other.
    fn receive_promise(self: &Arc<Self>, theirs: Cap) -> Cap {
        let (ours, resolver) = Promise::open(theirs.identity());
        let holder = self.clone();
        let take_over = async move {
            let mut settled = Payload::of_cap(theirs.settled().await.unwrap_or_else(Cap::broken));
            holder.receive_references(&mut settled, None);
            resolver.resolve(settled.caps.remove(0));
        };
        self.spawn(take_over).detach();
        ours
    }
}

/// A recipient's request for the object that a certificate names.
pub(super) struct Claim {
    pub recipient: PublicKey,
    pub host: PublicKey,
    pub responder: Responder,
}

impl Session {
    /// Checking a signature costs as much as a hundred messages, so it is a job that any thread can take.
    pub(super) fn honour(self: Arc<Self>, redemption: Vec<u8>, responder: Responder) {
        let link = self.link.clone();
        link.unchecked.add(1);
        let check = move || {
            self.link.unchecked.sub(1);
            let claim = Claim { recipient: self.remote, host: self.local.key(), responder };
            claim.honour(&self.link.core, &redemption, Some(&self.link));
        };
        // Redemptions need no credit, so a flood of them is slowed by making its reader do the work.
        if link.unchecked.get() > MAX_UNCHECKED {
            check()
        } else {
            hurry(true, || link.core.scheduler.lanes.push(SHARED, Job::Check(Box::new(check))))
        }
    }
}

impl Claim {
    fn honour(self, core: &Core, mut redemption: &[u8], via: Option<&Arc<Link>>) {
        let checked = Redemption::take(&mut redemption).map_err(Error::from).and_then(|redemption| {
            let certificate = redemption.certificate();
            let gifter =
                core.link_named(certificate.link).ok_or_else(|| refuse("the certificate's link is over"))?;
            let first_hand = via.is_some_and(|via| Arc::ptr_eq(via, &gifter));
            if !first_hand && Rule::CheckSignature.holds() && !gifter.signed(&redemption)? {
                return Err(refuse("the certificate is not signed by its gifter"));
            }
            if certificate.recipient != self.recipient && Rule::CheckRecipient.holds() {
                return Err(refuse("the certificate names another recipient"));
            }
            Ok((gifter, certificate))
        });
        match checked {
            Err(error) => self.responder.reply(Err(error)),
            Ok((gifter, certificate)) => gifter.with(|link| match link.spend(&certificate, self.host) {
                Err(error) => link.effects.fail(self.responder, error),
                Ok(()) => link.await_barrier(
                    certificate.export,
                    certificate.barrier,
                    certificate.expiry,
                    self.responder,
                ),
            }),
        }
    }
}

fn refuse(why: &'static str) -> Error {
    mark(why);
    Error::refused(why)
}

impl Link {
    fn signed(&self, redemption: &Redemption<'_>) -> Result<bool> {
        let (root, shared) = (redemption.root()?, !redemption.path.is_empty());
        if shared && self.state.lock().redemptions.verified.contains(&root) {
            return Ok(true);
        }
        let signed = redemption.signature.is_some_and(|signature| verify(&self.remote, &root, &signature));
        if signed && shared {
            let verified = &mut self.state.lock().redemptions.verified;
            verified.truncate(VERIFIED_ROOTS - 1);
            verified.push_front(root);
        }
        Ok(signed)
    }
}

struct Barred {
    needed: u32,
    expiry: Time,
    responder: Responder,
}

/// The host's side of a link to a gifter.
#[derive(Default)]
pub(super) struct Redemptions {
    spent: BTreeMap<u64, HashSet<u128>>,
    verified: VecDeque<Digest>,
    /// Recipients who wait for the gifter's earlier messages on an export, those who need fewest first.
    barred: BTreeMap<Id, VecDeque<Barred>>,
    len: usize,
}

impl Redemptions {
    pub fn len(&self) -> usize {
        self.len
    }
}

/// Counts wrap, and a sender is never two billion messages ahead.
pub(super) fn has_passed(arrived: u32, needed: u32) -> bool {
    arrived.wrapping_sub(needed) as i32 >= 0 || !Rule::Barrier.holds()
}

impl Locked<'_> {
    /// No certificate that names an export of this link can last longer.
    pub(super) fn latest_expiry(&self) -> Time {
        let config = &self.link.core.config;
        self.state.lease.last_stamp + heartbeat(config.lease) + config.cert_ttl
    }

    /// Checks the expiry and spends in one step, by the clock that evicts.
    fn spend(&mut self, certificate: &Certificate, host: PublicKey) -> Result<()> {
        if self.link.core.now() >= certificate.expiry && Rule::CheckExpiry.holds() {
            return Err(refuse("the certificate has expired"));
        } else if certificate.expiry > self.latest_expiry() {
            return Err(refuse("the certificate lasts too long"));
        }
        let named = self.state.exports.get(certificate.export).filter(|(export, _)| {
            let local = &export.session.local;
            local.key() == host && export.object_id() == Some(certificate.object)
        });
        named.ok_or_else(|| refuse("the certificate names no export"))?;
        let redemptions = &mut self.state.redemptions;
        if redemptions.len >= MAX_REDEMPTIONS {
            return Err(Error::overloaded("the gifter's node has too many unexpired certificates"));
        }
        let fresh = redemptions
            .spent
            .entry(certificate.expiry.0 >> BUCKET_SHIFT)
            .or_default()
            .insert(certificate.gift);
        redemptions.len += usize::from(fresh);
        if fresh || !Rule::SpendOnce.holds() {
            self.link.core.totals.certificates_redeemed.add(1);
            Ok(())
        } else {
            Err(refuse("the certificate is already spent"))
        }
    }

    /// The export's object if `needed` messages have arrived on it, or an error if they never will.
    fn pass_barrier(&mut self, id: Id, needed: u32, expired: bool) -> Option<Result<Cap>> {
        match self.state.exports.get(id) {
            Some((export, arrived)) if has_passed(*arrived, needed) => Some(Ok(export.target())),
            Some((export, _)) if export.session.is_live() && !expired => None,
            _ => {
                mark("a barrier failed");
                Some(Err(Error::not_delivered(
                    "the gifter's earlier messages on this reference never arrived",
                )))
            }
        }
    }

    pub(super) fn await_barrier(&mut self, id: Id, needed: u32, expiry: Time, responder: Responder) {
        match self.pass_barrier(id, needed, self.state.redemptions.len > MAX_REDEMPTIONS) {
            Some(result) => self.effects.push(Effect::Reply(responder, result.map(Payload::of_cap))),
            None => {
                mark("a recipient waited at a barrier");
                self.state.redemptions.len += 1;
                let waiting = self.state.redemptions.barred.entry(id).or_default();
                let place = waiting.partition_point(|other| has_passed(needed, other.needed));
                waiting.insert(place, Barred { needed, expiry, responder });
            }
        }
    }

    #[inline]
    pub(super) fn open_barriers(&mut self, id: Id) {
        while let Some(first) = self.state.redemptions.barred.get(&id).and_then(VecDeque::front)
            && let Some(result) = self.pass_barrier(id, first.needed, false)
            && let Some(barred) = self.state.redemptions.barred.get_mut(&id).and_then(VecDeque::pop_front)
        {
            self.let_through(barred, result);
        }
    }

    fn let_through(&mut self, barred: Barred, result: Result<Cap>) {
        self.state.redemptions.len -= 1;
        self.effects.push(Effect::Reply(barred.responder, result.map(Payload::of_cap)));
    }

    fn review_barriers(&mut self, id: Id, now: Time) {
        let Some(waiting) = self.state.redemptions.barred.remove(&id) else { return };
        let mut still = VecDeque::new();
        for barred in waiting {
            match self.pass_barrier(id, barred.needed, now >= barred.expiry) {
                None => still.push_back(barred),
                Some(result) => self.let_through(barred, result),
            }
        }
        if !still.is_empty() {
            self.state.redemptions.barred.insert(id, still);
        }
    }

    pub(super) fn expire_redemptions(&mut self, now: Time) {
        let Redemptions { spent, len, barred, .. } = &mut self.state.redemptions;
        while let Some(bucket) = spent.first_entry().filter(|bucket| *bucket.key() < now.0 >> BUCKET_SHIFT) {
            *len -= bucket.remove().len();
        }
        for id in barred.keys().copied().collect::<Vec<_>>() {
            self.review_barriers(id, now);
        }
    }
}
