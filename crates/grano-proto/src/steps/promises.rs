//! Promises that cross a link, and the wait for a claimed identity to be confirmed.
//!
//! Messages on an imported promise wait at their sender until it resolves, so no node forwards one.

use grano_wire::{Error, ExportId, Frame, Identity, Malformed, Payload, Time, decode};

use crate::accounts::Resource;
use crate::claims::{Claim, HeldReply, Waiter, Waits};
use crate::config::MAX_HOPS;
use crate::endpoint::Endpoint;
use crate::errors::unconfirmed;
use crate::host::{Described, Host};
use crate::ids::{LinkId, PeerId};
use crate::link::lanes;
use crate::link::log::Urgency;
use crate::rules::{Rule, mark};
use crate::session::questions::ImportedPromise;
use crate::slab::Id;
use crate::steps::references::{Behind, Context, Received};

/// A promise with no hops waits only for its exporter's own messages to leave. Those may be large, but they may
/// also be stuck behind the message that waits for the promise.
const OWN_WAIT_LIFETIMES: u32 = 4;

/// The exporter's side.
impl<H: Host> Endpoint<H> {
    pub(crate) fn exported_promise(&self, link: LinkId, promise: ExportId) -> Option<(u32, u32, H::Cap)> {
        let l = self.links.find(link.0)?;
        let (s, cap) = self.links[l].export(promise)?;
        self.sessions[s].is_live().then_some((l, s, cap))
    }

    /// Says that an exported promise now waits through `hops` others. In a cycle that grows without end.
    pub fn lengthen(&mut self, link: LinkId, promise: ExportId, hops: u8) {
        if let Some((l, ..)) = self.exported_promise(link, promise) {
            self.tell(l, &Frame::Lengthen { promise, hops });
        }
    }

    /// Tells the other side what an exported promise has settled on.
    pub fn resolve(&mut self, link: LinkId, promise: ExportId) {
        let Some((_, s, cap)) = self.exported_promise(link, promise) else { return };
        if let Described::Import(import) = self.host.describe(&cap, &self.sessions[s].shared)
            && let Ok(lane) = self.lane_of(import)
            && self.queue(lane).is_some_and(|queue| queue.has_before(u64::MAX))
            && Rule::PassInTurn.holds()
        {
            self.queue_mut(lane).waiters.push_back(lanes::Waiter::Pass { link, promise });
        } else {
            self.write_resolve(link, promise);
        }
    }

    /// For a promise whose object has no earlier message waiting.
    pub(crate) fn write_resolve(&mut self, link: LinkId, promise: ExportId) {
        let Some((l, s, cap)) = self.exported_promise(link, promise) else { return };
        self.remove_export(l, promise);
        let described = self.describe(s, &[cap], Behind::Nothing);
        let urgency = if described.is_hand_off { Urgency::Urgent } else { Urgency::Normal };
        self.write(
            l,
            &Frame::Resolve { promise, reference: described.bytes[..].into() },
            false,
            Some(urgency),
        );
    }
}

/// The importer's side.
impl<H: Host> Endpoint<H> {
    /// Each is asked for by itself, since one message can bring thousands.
    pub(crate) fn admit_promise(&self, s: u32) -> Result<(), Error> {
        let session = &self.sessions[s];
        self.accounts.admit(session.peer, Resource::Promises, session.received_bytes())
    }

    pub(crate) fn import_promise(
        &mut self,
        s: u32,
        batch: u64,
        promise: ExportId,
        identity: Option<Identity>,
        hops: u8,
    ) -> Result<Received<H>, Malformed> {
        let l = self.sessions[s].link;
        if let Some(known) = self.links[l].promises.get_mut(&promise) {
            if known.session != s {
                return Err(Malformed("a promise of another session"));
            }
            known.received = known.received.saturating_add(1);
            return Ok(Received { cap: known.cap.clone(), identity: known.identity, claim: known.claim });
        }
        if let Err(error) = self.admit_promise(s) {
            self.write(l, &Frame::Release { export: promise, count: 1 }, false, None);
            return Ok(Received::broken(error));
        }
        let (cap, resolver) = self.host.promise(identity);
        self.host.lengthen(&cap, hops);
        let claim = identity.map(|identity| self.claim(s, &cap, identity, Some((s, batch))));
        let row = ImportedPromise {
            session: s,
            cap: cap.clone(),
            resolver,
            received: 1,
            identity,
            claim,
            examiner: None,
            confirm_by: self.host.now()
                + self.config.cert_ttl * if hops == 0 { OWN_WAIT_LIFETIMES } else { 1 },
        };
        self.links[l].promises.insert(promise, row);
        self.add_row(s, Resource::Promises);
        Ok(Received { cap, identity, claim })
    }

    /// Unless its session has ended.
    pub(crate) fn imported_promise(&self, l: u32, promise: ExportId) -> Option<&ImportedPromise<H>> {
        self.links[l].promises.get(&promise).filter(|row| self.sessions[row.session].is_live())
    }

    pub(crate) fn on_lengthen(&mut self, l: u32, promise: ExportId, hops: u8) {
        let Some(row) = self.links[l].promises.get(&promise) else { return };
        if hops < MAX_HOPS || !Rule::BreakPromiseCycles.holds() {
            self.host.lengthen(&row.cap, hops);
        } else {
            mark("a cycle of promises was broken");
            self.end_promise(l, promise, Error::failed("promises were resolved to each other"));
        }
    }

    pub(crate) fn on_resolve(
        &mut self,
        context: &Context<'_>,
        promise: ExportId,
        reference: &[u8],
    ) -> Result<(), Malformed> {
        let l = context.link;
        let Some(&ImportedPromise { session: s, .. }) = self.imported_promise(l, promise) else {
            return self.discard(l, reference);
        };
        let received = self.read_one(context, s, decode(reference)?)?;
        let ImportedPromise { resolver, identity: claimed, claim, .. } =
            self.links[l].promises.remove(&promise).expect("just found");
        self.remove_row(s, Resource::Promises);

        let mut waits = Waits::new();
        match claim {
            None if claimed.is_some() => {}
            None => self.note_waits(s, context.batch, &received, &mut waits),
            Some(outer) => {
                let inner = received.claim.filter(|&inner| inner != outer && received.identity == claimed);
                match inner.and_then(|inner| self.claims.get_mut(inner)) {
                    Some(inner) => inner.waiters.push(Waiter::Claim(outer)),
                    None => self.settle_claim(outer, received.identity.filter(|_| received.claim.is_none())),
                }
            }
        }
        let result = Ok(Payload::of_cap(received.cap));
        self.hold_reply(Box::new(HeldReply { caller: resolver, result, declined: None, waits }));
        Ok(())
    }

    /// Ends the imported promises that `is_over` gives a reason for.
    pub(crate) fn end_promises(
        &mut self,
        l: u32,
        is_over: impl Fn(&Self, &ImportedPromise<H>) -> Option<Error>,
    ) {
        let over = self.links[l].promises.iter().filter_map(|(&id, row)| Some((id, is_over(self, row)?)));
        over.collect::<Vec<_>>().into_iter().for_each(|(promise, error)| self.end_promise(l, promise, error));
    }

    fn end_promise(&mut self, l: u32, export: ExportId, error: Error) {
        let row = self.links[l].promises.remove(&export).expect("the promise is imported");
        if self.sessions[row.session].is_live() {
            self.write(l, &Frame::Release { export, count: row.received }, false, None);
        }
        self.remove_row(row.session, Resource::Promises);
        row.claim.into_iter().for_each(|claim| self.settle_claim(claim, None));
        self.host.complete(row.resolver, Err(error), None);
    }

    /// A promise need never resolve, so it holds messages up only for a while.
    pub(crate) fn end_unconfirmed_promises(&mut self, l: u32, now: Time) {
        self.end_promises(l, |endpoint, row| {
            let is_awaited = row.claim.is_some_and(|claim| endpoint.claims.is_awaited(claim));
            (is_awaited && now > row.confirm_by).then(unconfirmed)
        });
    }

    pub(crate) fn release_forgotten_promises(&mut self, l: u32) {
        let error = Error::not_delivered("nobody holds the promise");
        let is_forgotten =
            |row: &ImportedPromise<H>| H::is_forgotten(&row.cap, 1 + usize::from(row.claim.is_some()));
        self.end_promises(l, |_, row| is_forgotten(row).then(|| error.clone()));
    }
}

/// Claims.
impl<H: Host> Endpoint<H> {
    pub(crate) fn claim(
        &mut self,
        s: u32,
        cap: &H::Cap,
        identity: Identity,
        promised_by: Option<(u32, u64)>,
    ) -> Id {
        let holder = self.sessions[s].peer;
        self.claims.insert(Claim { cap: cap.clone(), holder, identity, promised_by, waiters: Vec::new() })
    }

    /// Whether a peer may have a reference to this object.
    pub fn holds(&self, holder: PeerId, identity: Identity) -> bool {
        let is_imported = |&l: &u32| self.links[l].imports.holds(holder.0, identity.object);
        identity.node == self.key
            || self.current.get(&identity.node).is_some_and(is_imported)
            || self.unfenced.get(&identity.node).is_some_and(|links| links.iter().any(is_imported))
            || self.host.has_confirmed(holder, identity)
    }

    /// Adds the claims that must settle before the receiver can be trusted to compare this reference.
    pub(crate) fn note_waits(&self, s: u32, batch: u64, received: &Received<H>, waits: &mut Waits) {
        let Some(identity) = received.identity.filter(|_| Rule::AwaitConfirmation.holds()) else { return };
        let (holder, link) = (self.sessions[s].peer, self.sessions[s].link);
        let rivals =
            |batch| self.claims.rivals(holder, identity, s, batch).filter(|&it| Some(it) != received.claim);
        waits.extend(rivals(batch));
        // A batch that is missing may bring a rival, which will wait for its own claim but not for a later promise.
        let may_have_rival = |own| {
            let is_early = batch - 1 > self.links[link].arrivals.through;
            rivals(u64::MAX).next().is_some() || is_early && self.claims.is_promised(own)
        };
        if let Some(own) = received.claim.filter(|&own| may_have_rival(own) || self.holds(holder, identity)) {
            mark("a message waited for a confirmation");
            waits.push(own);
        }
    }

    /// Completes a call once the claims that its result waits for have settled.
    pub(crate) fn hold_reply(&mut self, mut reply: Box<HeldReply<H>>) {
        match self.claims.awaited(&mut reply.waits) {
            Some(claim) => claim.waiters.push(Waiter::Reply(reply)),
            None => self.host.complete(reply.caller, reply.result, reply.declined),
        }
    }

    /// `truth` is what the reference turned out to be, if anything.
    pub(crate) fn settle_claim(&mut self, claim: Id, truth: Option<Identity>) {
        let mut settled = smallvec::SmallVec::<[Id; 2]>::from_iter([claim]);
        while let Some(claim) = settled.pop() {
            let Some(Claim { cap, holder, identity, waiters, .. }) = self.claims.remove(claim) else {
                continue;
            };
            if truth == Some(identity) {
                self.host.confirm(&cap, holder);
            }
            for waiter in waiters {
                match waiter {
                    Waiter::Line(link, line) => self.lines.push_back((link, line)),
                    Waiter::Reply(reply) => self.hold_reply(reply),
                    Waiter::Claim(outer) => settled.push(outer),
                }
            }
        }
    }
}
