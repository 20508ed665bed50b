//! Telling a tenant's new host of the one-way messages that her old one has lost.
//!
//! Her old host delivers those only under a [lease](crate::durable::leadership::stays), so it may have to give some up. The code that
//! sent them has ended, and the operator who looks after her now is the one who needs to know.

use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_vat::{Contact, Error, ErrorKind, LaterLosses, Lost, Payload, Peer, PublicKey, Result, Vat};
use tokio::time::{sleep, timeout};

use crate::data;
use crate::durable::leadership::group::Group;
use crate::durable::leadership::node_bootstrap::{arguments, fixed};
use crate::durable::leadership::stays::other_members;
use crate::tickets::address::Notice;
use crate::tickets::requests::request;

pub(in crate::durable) const LOST: &str = "lost";

const REVIEW: Duration = Duration::from_secs(1);
/// How long it goes on trying to reach her.
const PATIENCE: Duration = Duration::from_secs(3600);

/// Only a node that has hosted her has this, so no stranger can raise the alarm.
fn proof(peer: &Peer) -> [u8; 32] {
    peer.derive_secret("grano 0.6 word of lost one-way messages")
}

struct Leaver {
    peer: Weak<Peer>,
    key: PublicKey,
    proof: [u8; 32],
    losses: LaterLosses,
}

/// For peers that have just left this node.
pub(in crate::durable) fn report_losses(group: &Arc<Group>, peers: &[Weak<Peer>]) {
    let leaver = |peer: Arc<Peer>| Leaver {
        peer: Arc::downgrade(&peer),
        key: peer.key(),
        proof: proof(&peer),
        losses: peer.later_losses(),
    };
    let leavers = peers.iter().filter_map(Weak::upgrade).map(leaver).collect();
    group.services.runtime.spawn(watch(Arc::downgrade(group), leavers));
}

async fn watch(group: Weak<Group>, mut leavers: Vec<Leaver>) {
    while !leavers.is_empty() {
        let is_done = |it: &mut Leaver| it.peer.upgrade().is_none_or(|peer| !peer.may_still_deliver());
        let done = Vec::from_iter(leavers.extract_if(.., is_done));
        // A long session is counted in slices.
        sleep(REVIEW).await;
        let Some(running) = group.upgrade().filter(|it| own_peer(it).is_some()) else { return };
        for leaver in done.into_iter().filter(|it| it.losses.count().total() > 0) {
            running.services.runtime.spawn(timeout(PATIENCE, tell(group.clone(), leaver)));
        }
    }
}

fn own_peer(group: &Group) -> Option<Arc<Peer>> {
    group.services.core.peer(&group.services.key)
}

/// Where she may be now.
fn hosts(group: &Group, tenant: &PublicKey) -> Vec<Contact> {
    let notice = group.forwarding_notice(tenant).and_then(|signed| Notice::check(&signed));
    notice.map_or_else(|| other_members(group), |notice| notice.address.nodes.to_vec())
}

async fn tell(group: Weak<Group>, Leaver { key, proof, losses, .. }: Leaver) {
    let lost = losses.count();
    tracing::warn!(peer = %key, "of what a tenant had sent before she left this node, {lost}");
    let call =
        || request(LOST, &[&key.0, &proof, &lost.not_started.to_le_bytes(), &lost.unconfirmed.to_le_bytes()]);
    while let Some((own, hosts)) = group.upgrade().and_then(|it| Some((own_peer(&it)?, hosts(&it, &key)))) {
        // She may have come back.
        if let Some(peer) = own.vat().peer(&key) {
            return peer.note_lost_elsewhere(lost);
        }
        for host in hosts {
            // After any other error she may have been told, and must not be again.
            if !own.root_of(&host, host.key).call(call()).await.is_err_and(|error| error.did_not_run()) {
                return;
            }
        }
        sleep(REVIEW).await;
    }
}

/// At the node that may be her host.
pub(in crate::durable) fn hear_of_losses(
    core: &Vat,
    from: Option<PublicKey>,
    call: &Payload,
) -> Result<Payload> {
    let [key, shown, not_started, unconfirmed] = arguments(call)?;
    let (key, shown) = (PublicKey(fixed(key)?), blake3::Hash::from_bytes(fixed(shown)?));
    let lost = Lost {
        not_started: u64::from_le_bytes(fixed(not_started)?),
        unconfirmed: u64::from_le_bytes(fixed(unconfirmed)?),
    };
    let found = core.peer(&key).filter(|peer| shown == proof(peer)).zip(from);
    let (peer, from) = found.ok_or_else(|| Error::new(ErrorKind::Refused, "that tenant is not here"))?;
    tracing::warn!(peer = %key, node = %from, "of what a tenant had sent from an earlier host, {lost}");
    peer.note_lost_elsewhere(lost);
    data::encode(&())
}
