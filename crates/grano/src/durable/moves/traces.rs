//! Asking the fleet what it knows of a tenant, when no source can say that the tenant has left it.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::Offer;
use crate::durable::PATIENCE;
use crate::durable::fleet::census::{Answer, Canvass, Census, Need};
use crate::durable::fleet::requests::Request;
use crate::durable::fleet::seeds;
use crate::durable::group::Groups;
use crate::durable::records::Space;
use crate::durable::term::LeaderTerm;

/// What one ledger knows of a tenant.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Trace {
    pub moves: u64,
    pub is_home: bool,
    pub is_removed: bool,
    /// A node that has retired had removed it.
    pub is_bequeathed: bool,
    pub is_coming: bool,
    /// Its copy there may be being forced.
    pub is_forced: bool,
}

/// By the homes of the ledgers that this node serves.
pub(in crate::durable) fn traces(groups: &Groups, tenant: PublicKey) -> Result<Answer<Trace>> {
    let trace = |(home, term): (PublicKey, Arc<LeaderTerm>)| {
        // In the order in which a tenant passes from one to the next.
        let is_coming = term.moves.coming.lock().contains_key(&tenant) || term.is_ready(&tenant)?;
        let is_forced = is_coming && term.moves.forcing.try_read().is_err();
        let (is_home, is_removed) = (term.of(Space::of(&tenant)).is_some(), term.has_removed(&tenant)?);
        let arrived = term.arrival(&tenant)?.moves;
        let moves = term.away(&tenant)?.map_or(Ok(arrived), |away| away.notice().map(|it| it.moves))?;
        let is_home = is_home || arrived > 0 && !is_removed;
        let is_bequeathed = term.inherited_removal(&tenant)?.is_some();
        let announced = seeds::announced_moves(&term, &tenant)?.filter(|_| !is_home);
        Ok((
            home,
            Trace {
                moves: moves.max(announced.unwrap_or(0)),
                is_home,
                is_removed,
                is_bequeathed,
                is_coming,
                is_forced,
            },
        ))
    };
    let traces = groups.values().filter_map(|group| Some((group.home, group.leased()?))).map(trace);
    Answer::new(groups, traces.collect::<Result<_>>()?)
}

/// The same, once those ledgers have forgotten that a retired node had removed the tenant.
pub(in crate::durable) async fn revive(groups: &Groups, tenant: PublicKey) -> Result<Answer<Trace>> {
    for term in groups.values().filter_map(|group| group.leased()) {
        term.forget_inherited_removal(&tenant).await?;
    }
    traces(groups, tenant)
}

/// Before the tenant is served, or some node would go on saying that it is gone for good.
pub(super) async fn undo_bequests(
    groups: &Arc<Groups>,
    offer: &Offer,
    traces: &BTreeMap<PublicKey, Trace>,
) -> Result<()> {
    let holders = Vec::from_iter(traces.iter().filter(|(_, it)| it.is_bequeathed).map(|(home, _)| *home));
    if holders.is_empty() {
        return Ok(());
    }
    let need = |node: &PublicKey| if holders.contains(node) { Need::Answer } else { Need::Nothing };
    let census =
        Canvass::<Trace>::new(groups).round(|| Request::Revive(offer.tenant), PATIENCE / 3, need).await;
    let is_undone = census.is_ok_and(|census| census.into_findings().values().all(|it| !it.is_bequeathed));
    let stands = || Error::not_delivered(format_args!("some node still has the removal of {:?}", offer.name));
    is_undone.then_some(()).ok_or_else(stands)
}

/// Fails unless every ledger of the fleet answers, but for that of the node `lost`.
pub(super) async fn gather(
    groups: &Arc<Groups>,
    offer: &Offer,
    lost: Option<PublicKey>,
) -> Result<Census<Trace>> {
    let (Offer { name, tenant, .. }, mut canvass) = (offer, Canvass::new(groups));
    let need = |node: &PublicKey| if Some(*node) == lost { Need::AnswerIfItRuns } else { Need::Answer };
    canvass.round(|| Request::Trace(*tenant), PATIENCE / 3, need).await.map_err(|gaps| {
        let cure = ". Start each, or take one that is lost for good out of every fleet file";
        let advice = gaps.only_silent().map_or("", |_| cure);
        Error::not_delivered(format_args!("{gaps} has not said whether it has {name:?}{advice}"))
    })
}
