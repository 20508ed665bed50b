//! How changes to the fleet spread.
//!
//! The node that makes one tells all that run. Each node also compares its [history](super::history) with a seed's
//! every few seconds, and the two trade what either lacks. So one that was down catches up by itself.

use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use grano_vat::{Contact, Error, PublicKey, Result};
use tokio::time::sleep;

use super::history::{Change, Changes, Digest, Digests, Parts};
use super::membership::forget;
use super::relief::replace_if_keeper;
use super::requests::{Request, says_retired};
use crate::durable::leadership::group::Groups;
use crate::durable::{Durable, Services};

const COMPARE_EVERY: Duration = Duration::from_secs(3);
/// A node that is slower is asked again in its turn.
const FOR_ANSWER: Duration = Duration::from_millis(1500);
const FOR_TRADE: Duration = Duration::from_secs(30);
/// Every seed that a node knows may have retired while it was down.
const OTHERS_TRIED: usize = 2;

/// It never returns.
pub(in crate::durable) async fn keep_up(groups: &Arc<Groups>) {
    let services = &groups.own.services;
    let (mut fleet, mut has_warned) = (services.directory.fleet.subscribe(), false);
    // Each node starts elsewhere, so that the seeds share the work.
    for round in usize::from(services.key.0[0]).. {
        drop(fleet.wait_for(|fleet| services.recorder.is_some() && fleet.has(services.key)).await);
        for node in whom_to_ask(services, round) {
            let outcome = compare_with(groups, &node).await;
            let is_live_seed = outcome.is_ok() && fleet.borrow().is_seed(node.key);
            *services.directory.live_seed.lock() = is_live_seed.then_some(node);
            match outcome {
                Ok(Ok(())) => has_warned = false,
                Ok(Err(_)) if std::mem::replace(&mut has_warned, true) => {}
                Ok(Err(error)) => {
                    tracing::warn!(why = error.message(), "cannot take a change to the fleet yet")
                }
                Err(error) if says_retired(&error) => {}
                Err(_) => continue,
            }
            break;
        }
        sleep(COMPARE_EVERY).await;
    }
}

fn whom_to_ask(services: &Services, round: usize) -> Vec<Contact> {
    let some = |nodes: &[Contact], skipped: usize, most: usize| {
        let others = Vec::from_iter(nodes.iter().filter(|node| node.key != services.key));
        let in_turn = others.iter().cycle().skip(skipped % others.len().max(1));
        Vec::from_iter(in_turn.take(most.min(others.len())).map(|&node| node.clone()))
    };
    let fleet = services.directory.fleet.borrow();
    [some(&fleet.seeds, round, usize::MAX), some(&fleet.nodes, round * OTHERS_TRIED, OTHERS_TRIED)].concat()
}

/// The outer error is that node's, and the inner is this one's.
async fn compare_with(groups: &Arc<Groups>, node: &Contact) -> Result<Result<()>> {
    let services = &groups.own.services;
    let history = &services.directory.history;
    let theirs: Option<Box<Digests>> =
        groups.ask_within(FOR_ANSWER, node, Request::Compare(history.digest())).await?;
    let Some(parts) = theirs.map(|theirs| history.differences(&theirs)) else { return Ok(Ok(())) };
    let told = groups.ask_within(FOR_TRADE, node, Request::Trade(parts, to_tell(services, parts))).await?;
    Ok(take(groups, told).await)
}

fn to_tell(services: &Services, parts: Parts) -> Changes {
    services.directory.history.to_tell(parts, &services.directory.fleet.borrow())
}

/// `None` if the two have heard the same.
pub(super) fn compare(services: &Services, theirs: Digest) -> Result<Option<Box<Digests>>> {
    // Its history stays empty, which must not pass for the fleet's.
    services.recorder()?;
    let history = &services.directory.history;
    Ok((history.digest() != theirs).then(|| history.digests().into()))
}

pub(super) fn trade(groups: &Arc<Groups>, parts: Parts, told: Changes) -> Changes {
    let (services, taker) = (&groups.own.services, groups.clone());
    let mut own = to_tell(services, parts);
    own.retain(|node, change| told.get(node).is_none_or(|theirs| theirs < change));
    // The asker does not wait for that. It tells again whatever this node has not taken.
    services.runtime.spawn(async move { take(&taker, told).await });
    own
}

/// From the node that has made the change. It succeeds only if this node's list then agrees.
pub(super) async fn hear(groups: &Arc<Groups>, node: PublicKey, change: Change) -> Result<()> {
    let services = &groups.own.services;
    let (history, is_joining) = (&services.directory.history, change.is_joining());
    let agrees = || services.directory.fleet.borrow().has(node) == is_joining;
    take(groups, [(node, change.clone())].into()).await?;
    if agrees() {
        return Ok(());
    } else if is_joining && services.knows_retired(&node) {
        return Err(Error::failed(format!("it has heard that node {node} has retired")));
    }
    // The maker has not heard of an earlier change, as of one that the operator has undone by hand.
    take(groups, [(node, history.next(&node, change.event))].into()).await?;
    if agrees() {
        Ok(())
    } else {
        Err(Error::failed(format!("it has heard of a later change to node {node}")))
    }
}

/// Makes each change that is news. One that fails holds up no other, and stays news.
async fn take(groups: &Arc<Groups>, mut told: Changes) -> Result<()> {
    let services = &groups.own.services;
    let history = &services.directory.history;
    // A node goes on listing itself, so that its retirement can be repeated.
    let is_news = |node: &PublicKey, change: &mut Change| {
        history.is_news(node, change) && (change.is_joining() || *node != services.key)
    };
    told.retain(is_news);
    if told.is_empty() {
        return Ok(());
    }
    let _alone = history.applying.lock().await;
    told.retain(is_news);
    // A newcomer may take a retired node's place, as a keeper or as a seed.
    let (joinings, retirements): (Changes, Changes) = told.into_iter().partition(|it| it.1.is_joining());
    make(services, joinings).await?;
    let (mut done, mut outcome) = (Changes::new(), Ok(()));
    for (node, change) in retirements {
        let heirs = Vec::from_iter(services.directory.fleet.borrow().keys());
        match replace_if_keeper(groups, node, heirs).and_then(|()| forget(groups, node)).await {
            Ok(()) => _ = done.insert(node, change),
            Err(error) => outcome = Err(error),
        }
    }
    make(services, done).await.and(outcome)
}

/// The list first, so that after a crash in between the changes are still news.
async fn make(services: &Services, changes: Changes) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let apply = |fleet: &mut _| changes.iter().for_each(|(node, change)| change.apply(*node, fleet));
    if let Err(error) = services.change_fleet(apply).await {
        *services.directory.history.unsaved.lock() = Some((changes, error.clone()));
        return Err(error);
    }
    let directory = services.directory.clone();
    let unsaved = |error| Error::failed(format!("cannot note the change in its data folder: {error}"));
    services.blocking(move || directory.history.note(changes).map_err(unsaved)).await
}

impl Durable {
    /// Why this node's list lacks a change that it has heard of.
    pub fn fleet_trouble(&self) -> Option<Error> {
        let directory = &self.services.directory;
        let (changes, why) = directory.history.unsaved.lock().clone()?;
        let is_lacking = |(node, change): (&PublicKey, &Change)| {
            directory.history.is_news(node, change)
                && directory.fleet.borrow().has(*node) != change.is_joining()
        };
        changes.iter().any(is_lacking).then_some(why)
    }

    pub fn retired_nodes(&self) -> Vec<PublicKey> {
        let mut nodes = self.services.directory.history.nodes();
        nodes.retain(|node| self.services.has_left(*node));
        nodes
    }
}

impl Services {
    pub(super) fn knows_retired(&self, node: &PublicKey) -> bool {
        self.directory.history.latest(node).is_some_and(|latest| !latest.is_joining())
    }

    /// Whether it has retired, and the operator has not listed it again.
    pub fn has_left(&self, node: PublicKey) -> bool {
        self.knows_retired(&node) && !self.directory.fleet.borrow().has(node)
    }
}
