//! Who has claimed a gate. It tells an honest partner's claim from a stranger's claim of the same gate.
//!
//! A giver sends a *token* with the gates that it cannot prove. No other peer can make that, and it differs with the
//! host, with the grants, and with the routes of the giver's own claims. The host makes a [`Route`] of it.

use std::collections::BTreeSet;

use grano_wire::{PublicKey, encode};

use super::model::Gates;
use crate::peer::Peer;

/// Stands for the peers through whom a claim has come. It is no secret, and no restart or move between other nodes changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Route(pub u64);

impl Route {
    /// That of a claim which no other node has made.
    pub const NONE: Route = Route(0);

    /// All others are odd.
    fn of(hash: blake3::Hash) -> Route {
        Route(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")) | 1)
    }
}

impl Gates {
    /// One route for those of its claims that no proven gate has brought along.
    pub fn route(&self) -> Route {
        if !self.has_claim() {
            return Route::NONE;
        }
        let routes = self.outline().into_iter().filter_map(|(_, proof)| Some(proof.route()?.0));
        match &Vec::from_iter(BTreeSet::from_iter(routes))[..] {
            [] => Route::NONE,
            [only] => Route(*only),
            several => Route::of(blake3::hash(&encode(&several))),
        }
    }

    /// That route, if its grants alone do not say whose access this is.
    pub fn telling_route(&self) -> Option<Route> {
        (!self.proven().answer_for_all()).then(|| self.route())
    }
}

impl Peer {
    /// What it sends to `host` with these gates. Its own proven shares need none.
    pub(crate) fn token_for(&self, gates: &Gates, host: Option<PublicKey>) -> u64 {
        if !gates.has_held() && !gates.has_claim() && !gates.iter().any(|gate| gate.is_first_contact()) {
            return 0;
        }
        let said = encode(&(host, gates.shares(), gates.telling_route().map(|it| it.0)));
        Route::of(blake3::keyed_hash(&self.derive_secret("grano/9/token"), &said)).0
    }

    /// The route of the claims that came to this peer with `token`. Nobody else can work the token out from it.
    pub(crate) fn route_of(&self, token: u64) -> Route {
        Route::of(blake3::keyed_hash(&self.derive_secret("grano/9/route"), &token.to_le_bytes()))
    }
}
