//! Requests that no honest program makes, for testing that a host refuses them.
//!
//! They grant nothing: any node could put the same bytes on its own links.

use std::sync::Arc;

use crate::cap::Kind;
use crate::certificate::Tree;
use crate::link::{Gift, Import};
use crate::promise::Promise;
use crate::wire::{Field, Id, Malformed, encode};
use crate::{Cap, Error, ErrorKind, Peer, PublicKey, Result};

fn import(cap: &Cap) -> Result<&Arc<Import>> {
    match &cap.shortest().0 {
        Kind::Import(import) => Ok(import),
        _ => Err(Error::new(ErrorKind::Invalid, "not a settled reference to another node")),
    }
}

/// The number by which this reference is known on the wire.
pub fn export_id(cap: &Cap) -> Option<u64> {
    import(cap).ok().map(|import| import.export.0)
}

/// Whether two references to another node use one session.
pub fn same_session(one: &Cap, other: &Cap) -> bool {
    import(one).is_ok_and(|one| import(other).is_ok_and(|other| Arc::ptr_eq(&one.session, &other.session)))
}

/// A reference that claims export `id` in the session of `sibling`. Dropping it releases nothing.
pub fn forge(sibling: &Cap, id: u64) -> Cap {
    import(sibling).map_or_else(Cap::broken, |sibling| Import::unowned(sibling.session.clone(), Id(id)))
}

/// A signed certificate for `recipient`, as bytes that [`redeem`] takes.
pub fn certify(cap: &Cap, recipient: PublicKey) -> Result<Vec<u8>> {
    let import = import(cap)?;
    let link = &import.session.link;
    let certificate = encode(&import.certify(recipient)?);
    let tree = Tree::new(&certificate);
    let mut out = encode(&link.remote);
    (&*link.hints()).put(&mut out);
    import.session.remote.put(&mut out);
    out.extend(tree.redemption(0, tree.sign(&link.core.secret)));
    Ok(out)
}

/// Presents a certificate from [`certify`] as `holder`, whoever it names.
pub fn redeem(holder: &Arc<Peer>, mut bytes: &[u8]) -> Cap {
    let mut header =
        || Ok::<_, Malformed>((Field::take(&mut bytes)?, Field::take(&mut bytes)?, Field::take(&mut bytes)?));
    let Ok((node, hints, host)) = header() else { return Cap::broken(Error::refused("not a certificate")) };
    let (cap, resolver) = Promise::open(None);
    Gift::new(holder.clone(), node, hints, host, bytes.to_vec(), resolver).redeem();
    cap
}
