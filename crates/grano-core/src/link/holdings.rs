//! Who keeps this node's objects alive.

use std::sync::Arc;

use super::Link;
use crate::{Cap, PublicKey};

/// Exports examined under one hold of the link's lock.
const SLICE: u32 = 1024;

/// One reference that a peer on another node holds to an object here.
#[derive(Clone, Debug)]
pub struct Holding {
    /// The peer that holds it, or has handed it off with a certificate that has yet to expire.
    pub holder: PublicKey,
    /// The local object, behind the gates that the reference came through.
    pub target: Cap,
    /// Its session broke, and it stays only until certificates for it have expired.
    pub lingering: bool,
}

/// What a local object is, and what it keeps alive.
#[derive(Clone, Debug)]
pub struct Inspection {
    /// [`Servant::type_name`](crate::Servant::type_name).
    pub type_name: &'static str,
    /// Its references to local objects.
    pub holds: Vec<Cap>,
}

impl Link {
    /// Visits what the other node holds. Traffic goes on meanwhile, so this is not of one instant.
    pub fn holdings(self: &Arc<Self>, mut visit: impl FnMut(Holding)) {
        let mut next = Some(0);
        while let Some(from) = next {
            let state = self.state.lock();
            let (exports, rest) = state.exports.scan(from, SLICE);
            let slice: Vec<_> =
                exports.map(|(_, export)| (export.target(), export.session.clone())).collect();
            drop(state);
            next = rest;
            for (target, session) in slice.into_iter().filter(|(target, _)| target.object().is_some()) {
                visit(Holding { holder: session.remote, target, lingering: !session.is_live() });
            }
        }
    }
}

impl Cap {
    /// The number by which reports name a local object. It grants nothing.
    pub fn object_id(&self) -> Option<u64> {
        self.object().map(|object| object.id())
    }

    /// Looks inside a hosted local object, unless a method has it to itself just now.
    pub fn inspect(&self) -> Option<Inspection> {
        let (object, mut holds) = (self.object()?, Vec::new());
        let type_name = self.trace_object(&mut |cap| {
            // The cycle collector counts on a touch whenever a reference leaves an object.
            if cap.object().is_some() && object.touch() {
                holds.push(cap.clone());
            }
        })?;
        Some(Inspection { type_name, holds })
    }

    /// Whether a hosted local object holds a reference that works, or is too busy to tell.
    pub fn may_hold_working_references(&self) -> bool {
        let mut found = false;
        self.trace_object(&mut |cap| found = found || cap.failure().is_none()).is_none() || found
    }

    /// Returns the name of the object's type, unless it could not look.
    fn trace_object(&self, visit: &mut dyn FnMut(&Cap)) -> Option<&'static str> {
        let object = self.object()?;
        let host = object.owner()?;
        let guard = object.servant.try_read()?;
        // A write that met this lock is waiting, and nothing else would wake it.
        let guard = scopeguard::guard(guard, |guard| {
            drop(guard);
            host.reader_left(object);
        });
        let servant = guard.as_ref()?;
        servant.trace(visit);
        Some(servant.type_name())
    }
}
