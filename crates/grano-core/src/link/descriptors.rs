//! References as they cross a link, in each direction.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::export::Export;
use super::session::Row;
use super::{Effect, Gift, Import, Locked, Session, Urgency};
use crate::cap::Kind;
use crate::certificate::{Certificate, Tree};
use crate::promise::{Promise, Route};
use crate::rules::mark;
use crate::wire::{self, Descriptor, Field, Frame, Id, MAX_REFERENCES, Malformed, Pair};
use crate::{Cap, Error, Identity, Payload, Result, Signature, Time};

const MAX_PROMISES: usize = 1 << 20;

pub(super) struct Described {
    pub encoded: Vec<u8>,
    pub urgency: Urgency,
    /// The last export of one of the sending peer's own objects.
    pub own_export: Option<Id>,
}

/// The certificates of the batch being read, which its gifts take in order.
pub(super) struct Certificates<'a> {
    pub tree: Tree<'a>,
    pub signature: Option<Signature>,
    pub taken: usize,
}

impl Session {
    /// Checks the quotas that sending these references would use, and gives new objects their host.
    #[inline]
    pub(super) fn admit_references(&self, payload: &Payload) -> Result<()> {
        let quotas = &self.link.core.config.quotas;
        payload.caps.iter().try_for_each(|cap| match (&cap.shortest().0, cap.object()) {
            (_, Some(object)) => {
                object.adopt(&self.local).usage.exports.check(quotas.exports, "exports")?;
                match self.exports.load(Relaxed) as usize {
                    held if held < quotas.exports_per_session => Ok(()),
                    held => Err(Error::overloaded(format_args!(
                        "the other peer holds its quota of {held} exports"
                    ))),
                }
            }
            (Kind::Import(import), _) if !Arc::ptr_eq(&import.session.link, &self.link) => {
                import.session.local.usage.certificates.check(quotas.certificates, "certificates")
            }
            _ => Ok(()),
        })
    }

    /// Tells the other side what a promise that we exported has settled on.
    pub fn resolve(self: &Arc<Self>, promise: Id, cap: &Cap) {
        self.link.with(|link| {
            if self.is_live() {
                let Described { encoded, urgency, .. } =
                    link.describe(self, std::slice::from_ref(cap), false);
                link.write(Frame::Resolve { promise, references: &encoded }, urgency);
            }
        });
    }
}

impl Locked<'_> {
    /// Encodes `caps` for the frame that is written next. `in_turn` says that the frame goes behind
    /// every call that was made in this session before it.
    #[inline]
    pub(super) fn describe(&mut self, session: &Arc<Session>, caps: &[Cap], in_turn: bool) -> Described {
        let mut described = Described { encoded: Vec::new(), urgency: Urgency::Normal, own_export: None };
        if caps.is_empty() {
            return described;
        }
        described.encoded.reserve(96);
        let mut certificates = Vec::new();
        for cap in caps {
            // A promise that resolved while this call waited for credit has its messages behind the call.
            let in_turn = in_turn && !(matches!(cap.0, Kind::Promise(_)) && session.credit.has_waiters());
            if let Err(error) =
                self.describe_one(session, cap.shortest(), in_turn, &mut described, &mut certificates)
            {
                Descriptor::Broken { error }.put(&mut described.encoded);
            }
        }
        self.state.stream.add_certificates(&certificates);
        described
    }

    fn describe_one(
        &mut self,
        session: &Arc<Session>,
        cap: &Cap,
        in_turn: bool,
        described: &mut Described,
        certificates: &mut Vec<u8>,
    ) -> Result<()> {
        let out = &mut described.encoded;
        match &cap.0 {
            Kind::Object(_) | Kind::Gated(_) => {
                let object = cap.object().expect("a local object");
                let host = object.adopt(&session.local);
                if !Arc::ptr_eq(host.core(), &self.link.core) {
                    return Err(foreign());
                }
                let own = Arc::ptr_eq(host, &session.local);
                let row = if own { session.clone() } else { self.session(host, session.remote)? };
                let pair = row.pair;
                let id = self.state.exports.insert(Export::new(cap, row));
                described.own_export = own.then_some(id);
                Descriptor::Export { session: pair, id, object: object.id() }.put(out);
            }
            Kind::Import(import) if Arc::ptr_eq(&import.session.link, self.link) => {
                import.check_passable()?;
                let ordered = in_turn && Arc::ptr_eq(&import.session, session);
                let barrier = (!ordered).then(|| import.sent.load(Relaxed));
                Descriptor::Home { session: import.session.pair, id: import.export, barrier }.put(out);
            }
            Kind::Import(import) => {
                let Session { link, remote: host, .. } = &*import.session;
                if !Arc::ptr_eq(&link.core, &self.link.core) {
                    return Err(foreign());
                }
                import.certify(session.remote)?.put(certificates);
                described.urgency = Urgency::Urgent;
                Descriptor::Gift { node: link.remote, hints: &link.hints(), host: *host }.put(out);
            }
            Kind::Promise(promise) => {
                mark("a promise was exported");
                self.state.promises_exported += 1;
                let id = Id(self.state.promises_exported);
                self.effects.push(Effect::Announce(cap.clone(), Route { session: session.clone(), id }));
                Descriptor::Promise { id, identity: promise.identity.map(|identity| identity.0) }.put(out);
            }
            Kind::Broken(error) => return Err(error.clone()),
        }
        Ok(())
    }

    /// The references in a frame. With no `session` the frame is being dropped, and they are only released.
    #[inline]
    pub(super) fn references(
        &mut self,
        encoded: &[u8],
        session: Option<&Arc<Session>>,
        certificates: &mut Certificates<'_>,
    ) -> Result<Vec<Cap>, Malformed> {
        let mut caps = Vec::new();
        for descriptor in wire::run(encoded) {
            if caps.len() == MAX_REFERENCES {
                return Err(Malformed("too many references in one message"));
            }
            caps.push(self.reference(descriptor?, session, certificates)?);
        }
        Ok(caps)
    }

    fn reference(
        &mut self,
        descriptor: Descriptor<'_>,
        session: Option<&Arc<Session>>,
        certificates: &mut Certificates<'_>,
    ) -> Result<Cap, Malformed> {
        let broken = || Cap::broken(Error::not_delivered("the session broke"));
        Ok(match descriptor {
            Descriptor::Export { session: pair, id, object } => {
                let pair = self.state.names.translate(pair)?;
                let row = match session {
                    Some(session) if session.pair == pair => Row::Live(session.clone()),
                    Some(session) if session.pair.local != pair.local => {
                        return Err(Malformed("an export to a peer other than the recipient"));
                    }
                    _ => self.row(pair)?,
                };
                match row {
                    Row::Live(row) => Import::received(row, id, object),
                    Row::Stale => broken(),
                    Row::Unavailable(error) => {
                        self.link.release(id);
                        Cap::broken(error)
                    }
                }
            }
            Descriptor::Home { session: pair, id, barrier } => {
                self.home(self.state.names.translate(pair)?, id, barrier)
            }
            Descriptor::Gift { node, hints, host } => {
                let index = certificates.taken;
                let encoded = certificates
                    .tree
                    .certificates
                    .get(index)
                    .ok_or(Malformed("a gift with no certificate"))?;
                certificates.taken += 1;
                let Some(session) = session else { return Ok(broken()) };
                let (cap, resolver) =
                    Promise::open(Some(Identity::new(&node, Certificate::take(&mut &encoded[..])?.object)));
                let redemption = certificates.tree.redemption(index, certificates.signature);
                let gift = Gift::new(session.local.clone(), node, hints, host, redemption, resolver);
                self.effects.push(Effect::Redeem(Box::new(gift)));
                cap
            }
            Descriptor::Promise { id, identity } => {
                let Some(session) = session else { return Ok(broken()) };
                if self.state.promises.len() >= MAX_PROMISES || self.state.promises.contains_key(&id) {
                    return Err(Malformed("a repeated promise, or too many"));
                }
                let (cap, resolver) = Promise::open(identity.map(Identity));
                self.state.promises.insert(id, (session.clone(), resolver));
                cap
            }
            Descriptor::Broken { error } => Cap::broken(error),
        })
    }

    /// One of our own objects, passed back. Like a certificate, this may cross the break of its session.
    fn home(&mut self, pair: Pair, id: Id, barrier: Option<u32>) -> Cap {
        let found = self.state.exports.get(id).filter(|(export, _)| export.session.pair == pair);
        let Some((export, &mut arrived)) = found else {
            return Cap::broken(Error::refused("no such export in this session"));
        };
        match barrier.filter(|&needed| !super::gifts::has_passed(arrived, needed)) {
            None => export.target(),
            Some(needed) => {
                let (cap, resolver) = Promise::open(export.target().identity());
                self.await_barrier(id, needed, Time::NEVER, resolver.into());
                cap
            }
        }
    }
}

/// Two nodes in one process share no tables, any more than two on different machines.
fn foreign() -> Error {
    Error::new(
        crate::ErrorKind::Invalid,
        "the reference belongs to another node; it must arrive in a message",
    )
}
