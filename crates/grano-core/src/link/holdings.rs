//! Who keeps this node's objects alive.

use std::sync::Arc;

use super::Link;
use crate::{Cap, PublicKey};

/// Exports examined under one hold of the link's lock.
const SLICE: u32 = 1024;

/// One reference that a peer on another node holds to an object here.
#[derive(Clone, Debug)]
pub struct Holding {
    /// The peer here that gave it out.
    pub host: PublicKey,
    /// The peer that holds it, or has handed it off with a certificate that has yet to expire.
    pub holder: PublicKey,
    /// [`Cap::object_id`].
    pub object: u64,
    /// The object's type, unless a method has the object to itself just now.
    pub type_name: Option<&'static str>,
    /// The tag of the last gate that the reference came through.
    pub gate: Option<u128>,
    /// Its session broke, and it stays only until certificates for it have expired.
    pub lingering: bool,
}

impl Link {
    /// Visits what the other node holds. Traffic goes on meanwhile, so this is not of one instant.
    pub fn holdings(self: &Arc<Self>, mut visit: impl FnMut(Holding)) {
        let mut next = Some(0);
        while let Some(from) = next {
            let state = self.state.lock();
            let (exports, rest) = state.exports.scan(from, SLICE);
            let slice: Vec<_> =
                exports.map(|(_, export)| (export.target.clone(), export.session.clone())).collect();
            drop(state);
            next = rest;
            for (target, session) in slice {
                let Some(object) = target.object() else { continue };
                visit(Holding {
                    host: session.local.key(),
                    holder: session.remote,
                    object: object.id(),
                    type_name: object
                        .servant
                        .try_read()
                        .and_then(|servant| Some(servant.as_ref()?.type_name())),
                    gate: target.gates().last().map(|gate| gate.spec().tag),
                    lingering: !session.is_live(),
                });
            }
        }
    }
}

impl Cap {
    /// The number by which reports name a local object. It grants nothing.
    pub fn object_id(&self) -> Option<u64> {
        self.object().map(|object| object.id())
    }
}
