//! What a method can learn of its object's name, and of the grant that its call came through.

use std::sync::Arc;

use grano_vat::{Cap, Proven, PublicKey, turn};

use crate::GrantId;
use crate::durable::records::{self, ObjectName};

#[derive(Clone)]
struct Name {
    key: Arc<str>,
    /// Present if the type is registered, so that the key is the object's identity and no mere label.
    type_name: Option<Arc<str>>,
}

/// Lets the object's methods learn their key, unless it has an identity already.
pub(in crate::durable) fn name(object: &Cap, name: &ObjectName, is_registered: bool) {
    if object.keepsake::<Name>().is_none_or(|old| old.type_name.is_none()) {
        if is_registered {
            object.set_lasting_name(&records::to_bytes(name));
        }
        let type_name = is_registered.then(|| name.type_name.as_str().into());
        object.keep_until_dropped(Name { key: name.key.as_str().into(), type_name });
    }
}

/// The name of a local object of a registered type.
pub(in crate::durable) fn name_of(object: &Cap) -> Option<ObjectName> {
    let Name { key, type_name } = object.keepsake()?;
    Some(ObjectName { type_name: type_name?.to_string(), key: key.to_string() })
}

/// The key of the object whose method is running, if it is saved, was restored, or has had a ticket minted for it.
///
/// With it an object can mint a ticket for itself, or for a facet that is restored from the same key.
pub fn key() -> Option<String> {
    turn::keepsake().map(|Name { key, .. }| key.to_string())
}

/// The grant that the running call came through, if any.
///
/// That is this peer's grant of the ticket from which its reference was opened, or through which the reference was
/// fetched. Of several, it is the last that the reference passed through. It says whose access is being used,
/// and not by whom, since a holder can pass a reference on. Only what this node saw counts: an object that another
/// node has handed out through a share of this peer's does not take on that share's grant.
///
/// For a [login](crate::Peer::log_in) it is the account.
/// It is the same for everybody behind another tenant's folder. [`Access::path`](crate::Access::path) tells those apart,
/// and [`Peer::revoke_under`](crate::Peer::revoke_under) knows whose shares a caller may revoke.
pub fn grant() -> Option<GrantId> {
    grant_among(turn::gates().proven(), turn::peer()?.key())
}

pub(in crate::durable) fn grant_among(gates: Proven<'_>, host: PublicKey) -> Option<GrantId> {
    gates
        .tags()
        .filter(|gate| !gate.is_of_another_than(&host))
        .find_map(|gate| GrantId::of_gate_tag(gate.lasting_tag()))
}
