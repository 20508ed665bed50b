//! OCapN's references as rows of the protocol's export and import tables. A position is an export's identifier.

use std::cell::Cell;

use grano_proto::{Exports, Hasher, Imports};
use grano_vat::{Cap, wire::ExportId};
use tokio_util::sync::CancellationToken;

use super::{Session, Violation};
use crate::{
    budget::Charge,
    dynamic::ResolverObject,
    op::{BOOTSTRAP, Position, Target},
    origin::Origin,
};

/// The tables can serve many sessions and holders. Here each session has its own.
const ONLY: u32 = 0;

pub(super) enum Exported {
    Object(Cap),
    Promise(Cap, Listen),
    /// Waits for the outcome of one of our calls or listens. It may also have the call's answer to release.
    Resolver {
        resolver: ResolverObject,
        has_answer: Cell<bool>,
    },
}

/// Cancelled once the other side has asked what a promise settles on, or never will.
#[derive(Default)]
pub(super) struct Listen(pub CancellationToken);

impl Drop for Listen {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl Exported {
    pub fn promise(cap: Cap) -> Self {
        Self::Promise(cap, Listen::default())
    }

    pub fn cap(&self) -> Option<&Cap> {
        match self {
            Self::Object(cap) | Self::Promise(cap, _) => Some(cap),
            Self::Resolver { .. } => None,
        }
    }

    pub fn resolver(&self) -> Option<&ResolverObject> {
        if let Self::Resolver { resolver, .. } = self { Some(resolver) } else { None }
    }

    fn tombstone(&self) -> Option<Self> {
        match self {
            Self::Object(cap) => cap.tombstone().map(Self::Object),
            Self::Promise(cap, _) => cap.tombstone().map(Self::promise),
            Self::Resolver { .. } => None,
        }
    }

    /// Equal references that came through different gates must not share a position. Revoking one would then
    /// cut both, or neither.
    fn has_same_path(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Object(one), Self::Object(other)) | (Self::Promise(one, _), Self::Promise(other, _)) => {
                one.has_same_path(other)
            }
            _ => false,
        }
    }

    /// A position is an identity, so one object behind the same gates has one, whoever has handed it out.
    fn joined(&self, other: &Self) -> Option<Self> {
        let (Self::Object(one), Self::Object(other)) = (self, other) else { return None };
        one.joined(other).map(Self::Object)
    }

    fn path_hash(&self) -> u64 {
        match self {
            Self::Object(cap) => cap.hash_without_past(),
            Self::Promise(cap, _) => cap.path_hash(),
            Self::Resolver { resolver, .. } => resolver.address() as u64,
        }
    }
}

pub(super) fn new_tables() -> (Exports<(Exported, Charge)>, Imports) {
    let hasher = Hasher::with_seed(getrandom::u64().expect("the system has randomness"));
    (Exports::new(hasher.clone()), Imports::new(hasher))
}

impl Session {
    /// Counts one more mention of one of our references.
    pub(super) fn export(&mut self, exported: Exported) -> Position {
        let (path, row) = (exported.path_hash(), (exported, self.handle.budget.charge(0)));
        let joined = Cell::new(None);
        let is_same = |(known, _): &(Exported, _), (new, _): &(Exported, _)| {
            known.has_same_path(new) || known.joined(new).map(|it| joined.set(Some(it))).is_some()
        };
        let (id, _) = self.exports.send(ONLY, path, row, is_same);
        if let Some(joined) = joined.into_inner() {
            self.exports.replace(id, (joined, self.handle.budget.charge(0)));
        }
        id.0
    }

    pub(super) fn exported(&self, position: Position) -> Result<&Exported, Violation> {
        Ok(&self.exports.get(ExportId(position)).ok_or("no such export")?.target().0)
    }

    pub(super) fn all_exported(&self) -> impl Iterator<Item = &Exported> {
        self.exports.scan(0, u32::MAX).0.map(|(_, export)| &export.target().0)
    }

    /// A dead reference stays for as long as the peer likes, but must not keep its object.
    pub(super) fn bury_dead(&mut self) {
        let rows = self.exports.scan(0, u32::MAX).0;
        let dead: Vec<_> = rows.filter_map(|(id, row)| Some((id, row.target().0.tombstone()?))).collect();
        for (id, tombstone) in dead {
            self.exports.replace(id, (tombstone, self.handle.budget.charge(0)));
        }
        self.answers.bury_dead();
    }

    /// They have given up `mentions` of an export.
    pub(super) fn released(&mut self, position: Position, mentions: u64) -> Result<(), Violation> {
        let (id, mentions) =
            (ExportId(position), mentions.try_into().or(Err("released more than was sent"))?);
        if position != BOOTSTRAP && self.exports.release(id, mentions).map_err(|malformed| malformed.0)? {
            self.watches.released(position);
            match self.exports.remove(id) {
                // A resolver that is let go unused fails its call as it drops.
                Some((Exported::Resolver { has_answer, .. }, _)) if has_answer.get() => {
                    self.releases.answer(position)
                }
                Some((Exported::Object(object), _)) => self.streams.forget(&object),
                _ => {}
            }
        }
        Ok(())
    }

    /// Counts one more mention of one of their exports, which is kept until a matching [`Self::let_go`].
    pub(super) fn hold(&mut self, position: Position) {
        self.imports.receive(ONLY, ExportId(position), 1);
    }

    pub(super) fn let_go(&mut self, position: Position) {
        let row = self.imports.find(ONLY, ExportId(position));
        self.imports.drop_handle(row.expect("it was held"));
        // `releases` decides how long it waits.
        self.imports.ripen();
    }

    /// Counts one more mention of an object, and returns its one live proxy.
    pub(super) fn import_object(&mut self, position: Position) -> Cap {
        self.hold(position);
        if let Some((proxy, origin, _)) = self.proxies.get(&position)
            && !origin.gate.is_closed()
            && let Some(proxy) = proxy.upgrade()
        {
            let proxy = origin.behind_gate(proxy);
            self.let_go(position);
            return proxy;
        }
        let origin = Origin::new(self.handle.clone(), Target::Export(position));
        let proxy = self.endpoint.objects.proxy(&origin);
        let weak = proxy.downgrade().expect("a proxy is local");
        self.proxies.insert(position, (weak, origin, self.handle.budget.charge(0)));
        proxy
    }

    pub(super) fn proxy_dropped(&mut self, position: Position) {
        self.let_go(position);
        // It may have been replaced while this news was queued.
        if self.proxies.get(&position).is_some_and(|(proxy, ..)| !proxy.is_alive()) {
            self.proxies.remove(&position);
        }
    }
}
