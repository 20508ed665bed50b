//! The export and import tables, counted as OCapN counts: by each mention on the wire.

use std::{collections::HashMap, sync::Arc};

use grano_vat::{Cap, WeakCap};

use super::Violation;
use crate::{
    budget::{Budget, Charge},
    dynamic::ResolverObject,
    op::{BOOTSTRAP, Position},
};

#[derive(Clone)]
pub(super) enum Exported {
    Object(Cap),
    Promise(Cap),
    /// Waits for the outcome of one of our calls or listens. A call also has an answer to release.
    Resolver {
        resolver: ResolverObject,
        has_answer: bool,
    },
}

/// An object and the way to it. Equal references may have come through different gates, perhaps on another
/// node, and must not share a position: revoking one would then cut both, or neither.
#[derive(PartialEq, Eq, Hash)]
struct Path(usize, Vec<usize>);

impl Path {
    fn of(cap: &Cap) -> Self {
        Self(cap.address().addr(), cap.gates().iter().map(|gate| Arc::as_ptr(gate).addr()).collect())
    }
}

struct Export {
    exported: Exported,
    /// Mentions that they have not released.
    sends: u64,
    _charge: Charge,
}

/// Positions are never used twice, so a stale one can only be refused.
#[derive(Default)]
pub(super) struct Exports {
    entries: HashMap<Position, Export>,
    /// An object keeps its position while they hold it, which is how they compare references.
    positions: HashMap<Path, Position>,
    last: Position,
}

impl Exports {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, position: Position) -> Result<&Exported, Violation> {
        Ok(&self.entries.get(&position).ok_or("no such export")?.exported)
    }

    /// Counts one more mention.
    pub fn send(&mut self, exported: Exported, budget: &Arc<Budget>) -> Position {
        let fresh = self.last + 1;
        let position = match &exported {
            Exported::Object(cap) => *self.positions.entry(Path::of(cap)).or_insert(fresh),
            _ => fresh,
        };
        self.last = self.last.max(position);
        let new = || Export { exported, sends: 0, _charge: budget.charge(0) };
        self.entries.entry(position).or_insert_with(new).sends += 1;
        position
    }

    /// Returns the export if that was the last of it.
    pub fn release(&mut self, position: Position, delta: u64) -> Result<Option<Exported>, Violation> {
        if position == BOOTSTRAP {
            return Ok(None);
        }
        let export = self.entries.get_mut(&position).ok_or("released something that is not exported")?;
        export.sends = export.sends.checked_sub(delta).ok_or("released more than was sent")?;
        if export.sends > 0 {
            return Ok(None);
        }
        let exported = self.entries.remove(&position).map(|export| export.exported);
        if let Some(Exported::Object(cap)) = &exported {
            self.positions.remove(&Path::of(cap));
        }
        Ok(exported)
    }

    /// Whether this was the first time of asking for a call's answer, which must be released exactly once.
    pub fn take_answer(&mut self, position: Position) -> bool {
        match self.entries.get_mut(&position) {
            Some(Export { exported: Exported::Resolver { has_answer, .. }, .. }) => {
                std::mem::take(has_answer)
            }
            _ => false,
        }
    }

    pub fn references(&self) -> impl Iterator<Item = &Cap> {
        self.entries.values().filter_map(|export| match &export.exported {
            Exported::Object(cap) | Exported::Promise(cap) => Some(cap),
            Exported::Resolver { .. } => None,
        })
    }

    pub fn resolvers(&self) -> impl Iterator<Item = &ResolverObject> {
        self.entries.values().filter_map(|export| match &export.exported {
            Exported::Resolver { resolver, .. } => Some(resolver),
            _ => None,
        })
    }
}

struct Import {
    proxy: Option<WeakCap>,
    /// Proxies whose end the session has not heard of. A second exists while news of the first is queued.
    proxies: u32,
    /// Mentions that we have not released.
    received: u64,
    _charge: Charge,
}

#[derive(Default)]
pub(super) struct Imports(HashMap<Position, Import>);

impl Imports {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Counts one more mention, and returns the import's one live proxy.
    pub fn receive(&mut self, position: Position, budget: &Arc<Budget>, host: impl FnOnce() -> Cap) -> Cap {
        let new = || Import { proxy: None, proxies: 0, received: 0, _charge: budget.charge(0) };
        let import = self.0.entry(position).or_insert_with(new);
        import.received += 1;
        import.proxy.as_ref().and_then(WeakCap::upgrade).unwrap_or_else(|| {
            let proxy = host();
            import.proxy = proxy.downgrade();
            import.proxies += 1;
            proxy
        })
    }

    /// How many mentions to release, if that was the last proxy.
    pub fn proxy_dropped(&mut self, position: Position) -> Option<u64> {
        let import = self.0.get_mut(&position)?;
        import.proxies -= 1;
        if import.proxies > 0 { None } else { self.0.remove(&position).map(|import| import.received) }
    }
}
