//! Asking the fleet what it knows of a tenant, when no source can say that the tenant has left it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join_all;
use grano_vat::{PublicKey, Result};
use serde::{Deserialize, Serialize};

use crate::durable::fleet::requests::Request;
use crate::durable::group::Groups;
use crate::durable::records::Space;
use crate::durable::term::LeaderTerm;

/// What one ledger knows of a tenant.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Trace {
    pub moves: u64,
    pub is_home: bool,
    pub is_removed: bool,
    pub is_coming: bool,
}

/// By the homes of the ledgers that this node serves.
pub(in crate::durable) fn traces(groups: &Groups, tenant: PublicKey) -> Result<Vec<(PublicKey, Trace)>> {
    let trace = |(home, term): (PublicKey, Arc<LeaderTerm>)| {
        // In the order in which a tenant passes from one to the next.
        let is_coming = term.moves.coming.lock().contains_key(&tenant) || term.is_ready(&tenant)?;
        let (is_home, is_removed) = (term.of(Space::of(&tenant)).is_some(), term.has_removed(&tenant)?);
        let arrived = term.arrival(&tenant)?.moves;
        let moves = term.away(&tenant)?.map_or(Ok(arrived), |away| away.notice().map(|it| it.moves))?;
        Ok((home, Trace { moves, is_home: is_home || arrived > 0 && !is_removed, is_removed, is_coming }))
    };
    groups.values().filter_map(|group| Some((group.home, group.leased()?))).map(trace).collect()
}

/// Each node of the fleet, with its ledger's answer if anybody has given that.
pub(super) async fn gather(groups: &Arc<Groups>, tenant: PublicKey) -> Vec<(PublicKey, Option<Trace>)> {
    let services = &groups.own.services;
    let mut nodes = BTreeMap::from([(services.key, services.core.contact())]);
    nodes.extend(services.directory.fleet.borrow().everyone().map(|node| (node.key, node.clone())));
    let asks = nodes.values().map(|node| groups.ask::<Vec<(PublicKey, Trace)>>(node, Request::Trace(tenant)));
    let mut traces = BTreeMap::from_iter(join_all(asks).await.into_iter().flatten().flatten());
    let mut all = Vec::from_iter(nodes.keys().map(|&home| (home, traces.remove(&home))));
    // A keeper may serve the ledger of a node that is no longer listed.
    all.extend(traces.into_iter().map(|(home, trace)| (home, Some(trace))));
    all
}
