//! Asking the fleet what it knows of a tenant, when no source can say that the tenant has left it.
//!
//! A removal speaks only for its own [line](super::lines) of the tenant's history. It ends the copies that the removed
//! tenant descended from, and whatever serves another copy first has every record of it deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::{Attempt, Offer};
use crate::durable::fleet::census::{Answer, Canvass, Census, Need};
use crate::durable::fleet::requests::Request;
use crate::durable::fleet::seeds;
use crate::durable::leadership::group::Groups;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::Space;
use crate::durable::{PATIENCE, Services};

/// What one ledger knows of a tenant.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Trace {
    pub moves: u64,
    pub is_home: bool,
    pub is_removed: bool,
    /// See [`LeaderTerm::removals`].
    pub removals: Vec<u64>,
    pub is_coming: bool,
    /// Its copy there may be being forced.
    pub is_forced: bool,
    /// The move whose whole copy waits there.
    ready: Option<Attempt>,
    /// The move by which it has left.
    word: Option<Attempt>,
}

pub(super) type Traces = BTreeMap<PublicKey, Trace>;

impl LeaderTerm {
    /// The counts of moves at which this ledger, and a node that has retired, have removed that tenant.
    pub(super) fn removals(&self, tenant: &PublicKey) -> Result<Vec<u64>> {
        let own = self.has_removed(tenant)?.then_some(self.arrival(tenant)?.moves);
        Ok(own.into_iter().chain(self.inherited_removal(tenant)?).collect())
    }
}

/// The ledger that will serve the tenant once it hears the word that its source has given.
pub(super) fn destination(traces: &Traces) -> Option<PublicKey> {
    let has_word = |attempt| traces.values().any(|it| it.word == Some(attempt));
    traces.iter().find(|(_, it)| it.ready.is_some_and(has_word)).map(|(home, _)| *home)
}

/// By the homes of the ledgers that this node serves.
pub(in crate::durable) fn traces(groups: &Groups, tenant: PublicKey) -> Result<Answer<Trace>> {
    let trace = |(home, term): (PublicKey, Arc<LeaderTerm>)| {
        // In the order in which a tenant passes from one to the next.
        let is_coming = term.moves.coming.lock().contains_key(&tenant);
        let ready = term.ready_copies()?.iter().map(|it| it.attempt).find(|it| it.tenant == tenant);
        let is_coming = is_coming || ready.is_some();
        let is_forced = is_coming && term.moves.forcing.try_read().is_err();
        let (is_home, is_removed) = (term.of(Space::of(&tenant)).is_some(), term.has_removed(&tenant)?);
        let arrived = term.arrival(&tenant)?.moves;
        let away = term.away(&tenant)?;
        let word = away.as_ref().and_then(|away| away.word).map(|(attempt, _)| attempt);
        let moves = away.map_or(Ok(arrived), |away| away.notice().map(|it| it.moves))?;
        let (is_home, removals) = (is_home || arrived > 0 && !is_removed, term.removals(&tenant)?);
        let others = seeds::announced_moves(&term, &tenant)?.into_iter().chain(removals.iter().copied());
        let moves = others.filter(|_| !is_home).fold(moves, u64::max);
        Ok((home, Trace { moves, is_home, is_removed, removals, is_coming, is_forced, ready, word }))
    };
    let traces = groups.values().filter_map(|group| Some((group.home, group.leased()?))).map(trace);
    Ok(Answer::new(groups, traces.collect::<Result<_>>()?))
}

/// The same, once those ledgers have forgotten the tenant's removals. That of `home` forgets its own as it serves it.
pub(in crate::durable) async fn revive(
    groups: &Groups,
    tenant: PublicKey,
    home: PublicKey,
) -> Result<Answer<Trace>> {
    for group in groups.values() {
        let Some(term) = group.leased() else { continue };
        term.forget_inherited_removal(&tenant).await?;
        let _deciding = term.moves.deciding.lock().await;
        if group.home != home && term.has_removed(&tenant)? {
            term.forget_removal(&tenant).await?;
        }
    }
    traces(groups, tenant)
}

/// Before the tenant is served here, or some node would go on saying that it is gone.
pub(super) async fn undo_removals(groups: &Arc<Groups>, offer: &Offer, traces: &Traces) -> Result<()> {
    let (tenant, home) = (offer.tenant, groups.own.home);
    let holders = |traces: &Traces| {
        let holds =
            |(node, it): &(&PublicKey, &Trace)| it.removals.len() > (**node == home && it.is_removed).into();
        Vec::from_iter(traces.iter().filter(holds).map(|(node, _)| *node))
    };
    let asked = holders(traces);
    if asked.is_empty() {
        return Ok(());
    }
    let need = |node: &PublicKey| if asked.contains(node) { Need::Answer } else { Need::Nothing };
    let census = Canvass::new(groups).round(|| Request::Revive { tenant, home }, PATIENCE / 3, need).await;
    let is_undone = census.is_ok_and(|census| holders(&census.into_findings()).is_empty());
    let stands = || Error::not_delivered(format_args!("some node still has the removal of {:?}", offer.name));
    is_undone.then_some(()).ok_or_else(stands)
}

/// Fails unless every ledger of the fleet answers, but for that of the node `lost`.
pub(super) async fn gather(groups: &Arc<Groups>, offer: &Offer, lost: Option<PublicKey>) -> Result<Traces> {
    let (Offer { name, tenant, .. }, mut earlier_words) = (offer, Vec::new());
    let need = |node: &PublicKey| if Some(*node) == lost { Need::AnswerIfItRuns } else { Need::Answer };
    loop {
        let census = Canvass::new(groups).round(|| Request::Trace(*tenant), PATIENCE / 3, need).await;
        let traces: Traces = census.map(Census::into_findings).map_err(|gaps| {
            let cure = ". Start each, or take one that is lost for good out of every fleet file";
            let advice = gaps.only_silent().map_or("", |_| cure);
            Error::not_delivered(format_args!("{gaps} has not said whether it has {name:?}{advice}"))
        })?;
        // It may have slipped through, from a ledger that answered late to one that answered early.
        let words = Vec::from_iter(traces.values().filter_map(|it| it.word));
        if traces.values().any(|it| it.is_home) || words == earlier_words {
            return Ok(traces);
        }
        earlier_words = words;
    }
}

/// Whether a ledger of the fleet has removed the tenant, and none that answers has it now.
pub(in crate::durable) async fn is_removed_in_fleet(services: &Services, tenant: PublicKey) -> bool {
    let Some(mut canvass) = Canvass::<Trace>::of(services) else { return false };
    let asking = async move {
        let census = canvass.round(|| Request::Trace(tenant), PATIENCE / 10, |_| Need::Nothing).await;
        Ok(census.map(Census::into_findings).unwrap_or_default())
    };
    let traces = services.spawn(asking).await.unwrap_or_default();
    traces.values().any(|it| !it.removals.is_empty()) && traces.values().all(|it| !it.is_home)
}
