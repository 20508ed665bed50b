//! Telling the nodes that were silent during a retirement.
//!
//! A retired key can come back, so no [census](super::census) excuses one, and the news is only for the nodes that have
//! missed it. Any other that lists the key has been given it again, and goes on listing it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::bequests::{self, Retired};
use super::census::{Answer, Canvass, Need};
use super::membership::{hear_of_retirement, relieve};
use super::requests::Request;
use crate::durable::Services;
use crate::durable::leadership::group::Groups;
use crate::durable::leadership::sweep::tidy;

const TELL_EVERY: Duration = Duration::from_secs(5);
const FOR_ANSWER: Duration = Duration::from_secs(3);

/// What one node says of the fleet, and of itself.
#[derive(Serialize, Deserialize)]
pub(super) struct Roster {
    listed: Vec<PublicKey>,
    has_retired: bool,
}

fn listed(services: &Services) -> Vec<PublicKey> {
    services.directory.fleet.borrow().everyone().map(|node| node.key).collect()
}

pub(super) fn roster(groups: &Groups) -> Result<Answer<Roster>> {
    let roster = Roster { listed: listed(&groups.own.services), has_retired: groups.own.has_retired()? };
    Ok(Answer::new(groups, [(groups.own.home, roster)].into()))
}

/// A new node copies the list of the one that adds it, so it has missed the same retirements.
pub(super) async fn note_newcomer(groups: &Groups, new: PublicKey, adder: PublicKey) -> Result<()> {
    let is_unlisted = |node| groups.own.services.fleet_node(node).is_err();
    let Some(term) = groups.own.leased().filter(|_| is_unlisted(new)) else { return Ok(()) };
    for mut retired in term.retirements()? {
        let is_missed = retired.absent.contains(&adder) && !retired.absent.contains(&new);
        if is_missed && retired.node != new && is_unlisted(retired.node) {
            retired.absent.push(new);
            bequests::note_retirement(&groups.own, &retired).await?;
        }
    }
    Ok(())
}

/// It never returns.
pub(super) async fn keep_telling(groups: &Arc<Groups>) {
    let mut fleet = groups.own.services.directory.fleet.subscribe();
    loop {
        drop(fleet.wait_for(|fleet| fleet.everyone().next().is_some()).await);
        sleep(TELL_EVERY).await;
        tidy(tell(groups)).await;
    }
}

async fn tell(groups: &Arc<Groups>) -> Result<()> {
    let (services, Some(term)) = (&groups.own.services, groups.own.leased()) else { return Ok(()) };
    let mut all = term.retirements()?;
    all.retain(|it| services.fleet_node(it.node).is_err());
    let mut missed = BTreeMap::<_, Vec<_>>::new();
    for retired in &all {
        retired.absent.iter().for_each(|&node| missed.entry(node).or_default().push(retired.clone()));
    }
    let tell = |(key, missed)| async move {
        let Ok(node) = services.fleet_node(key) else { return Some(key) };
        groups.ask::<()>(&node, Request::Missed(missed)).await.ok().map(|()| key)
    };
    let told = join_all(missed.into_iter().map(tell)).await;
    // Until all have heard, each must know who else may still list that node.
    // They are read again, since a newcomer may have been noted meanwhile.
    for Retired { node, absent } in term.retirements()?.into_iter().filter(|it| all.contains(it)) {
        if !absent.is_empty() && absent.iter().all(|&it| told.contains(&Some(it))) {
            bequests::note_retirement(&groups.own, &Retired { node, absent: Vec::new() }).await?;
        }
    }
    Ok(())
}

/// At a node that was silent. Fails while one of these nodes may have come back.
pub(super) async fn catch_up(groups: &Arc<Groups>, mut missed: Vec<Retired>) -> Result<()> {
    let services = &groups.own.services;
    let _alone = services.directory.catching_up.try_lock().map_err(Error::failed)?;
    let is_missed = Vec::from_iter(missed.iter().map(|it| it.node));
    missed.retain(|it| services.fleet_node(it.node).is_ok());
    if missed.is_empty() || services.recorder.is_none() {
        return Ok(());
    }
    let need = |node: &PublicKey| if is_missed.contains(node) { Need::Nothing } else { Need::Answer };
    let census = Canvass::<Roster>::new(groups).round(|| Request::Roster, FOR_ANSWER, need).await;
    let (rosters, mut outcome) = (census.map_err(Error::failed)?.into_findings(), Ok(()));
    for Retired { node, absent } in missed {
        let says_it_is_back = |(key, roster): (&PublicKey, &Roster)| match *key == node {
            true => !roster.has_retired,
            false => roster.listed.contains(&node) && !absent.contains(key) && !roster.has_retired,
        };
        if rosters.iter().any(says_it_is_back) {
            outcome = Err(Error::failed(format!("node {node} may have come back")));
            continue;
        }
        relieve(groups, node, listed(services)).await?;
        hear_of_retirement(groups, Retired { node, absent: Vec::new() }).await?;
    }
    outcome
}
