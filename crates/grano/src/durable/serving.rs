//! What a method can learn of its object's name, and of the grant that its call came through.

use std::sync::Arc;

use grano_vat::{Cap, turn};

use crate::GrantId;

#[derive(Clone)]
struct Key(Arc<str>);

/// Lets the object's methods learn this as their key.
pub(super) fn name(object: &Cap, key: &str) {
    object.keep_until_dropped(Key(key.into()));
}

/// The key of the object whose method is running, if it is saved, was restored, or has had a ticket minted for it.
///
/// With it an object can mint a ticket for itself, or for a facet that is restored from the same key.
pub fn key() -> Option<String> {
    turn::keepsake().map(|Key(key)| key.to_string())
}

/// The grant that the running call came through, if any.
///
/// That is this peer's grant of the ticket from which its reference was opened, or through which the reference was
/// fetched. Of several, it is the last that the reference passed through. It says whose access is being used,
/// and not by whom, since a holder can pass a reference on. Only what this node saw counts: an object that another
/// node has handed out through a share of this peer's does not take on that share's grant.
pub fn grant() -> Option<GrantId> {
    let (gates, host) = (turn::gates(), turn::peer()?.key());
    gates
        .tags()
        .filter(|gate| !gate.is_of_another_than(&host))
        .find_map(|gate| GrantId::of_gate_tag(gate.spec().tag))
}
