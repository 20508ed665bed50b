//! A keeper goes on delivering what a peer had sent after that peer has left it, but not once the home has removed it.
//!
//! It does so under a lease from the member that serves. A removal tells each keeper, and outlasts the lease of one that
//! does not answer. When a whole cluster stops nobody serves, so the others' word that they have stopped renews the
//! lease for a while. A process that a keeper has yet to meet allows for that.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use grano_ledger::{Batch, GroupStatus};
use grano_vat::{Contact, LONGEST_LAPSE, Peer, PublicKey, Result, Time};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout_at};

use super::group::Group;
use super::node_bootstrap::{forget_call, renew_call};
use super::term::LeaderTerm;
use super::{Durable, contact, records};
use crate::data;

const RENEW_EVERY: Duration = Duration::from_millis(250);

/// How long the other members' word that they have stopped goes on renewing a lease.
const DESERTED: Duration = Duration::from_secs(52);

/// Stands for the keepers that a term does not know, since they were replaced or forced out.
pub(super) const DROPPED: PublicKey = PublicKey([0; 32]);

/// The peers among those asked about that have been removed. `None` from a member that does not serve.
type Renewal = Option<Vec<[u8; 32]>>;

/// `None` once its home has retired.
fn status(group: &Group) -> Option<GroupStatus> {
    group.services.ledger.status().into_iter().find(|status| status.home.0 == group.home.0)
}

fn members(group: &Group) -> impl Iterator<Item = Contact> {
    status(group).into_iter().flat_map(|status| status.members).map(contact)
}

fn other_members(group: &Group) -> Vec<Contact> {
    members(group).filter(|member| member.key != group.services.key).collect()
}

pub(super) fn is_member(group: &Group, node: PublicKey) -> bool {
    node == group.home || members(group).any(|member| member.key == node)
}

/// The members that may still go by an earlier process's word that it had stopped.
pub(super) fn unmet(group: &Group) -> Vec<PublicKey> {
    status(group).into_iter().flat_map(|status| status.unmet).map(|member| PublicKey(member.0)).collect()
}

/// The last renewal that such a word can give. It took at most a link's lease to arrive.
fn word_ends(group: &Group, term: &LeaderTerm) -> Instant {
    group.started + term.longest_lease(&term.core) + DESERTED
}

/// As a term begins: notes the last renewal that each unmet keeper can have had.
pub(super) fn allow_for_unmet(group: &Group, term: &LeaderTerm) {
    let last = word_ends(group, term);
    let keepers = unmet(group).into_iter().filter(|member| term.was_kept && *member != group.home);
    term.stays.lock().extend(keepers.map(|keeper| (keeper, last)));
    let last = term.began + term.longest_lease(&term.core) + DESERTED;
    term.stays.lock().extend(term.has_dropped.then_some((DROPPED, last)));
}

/// At a home that is about to replace this keeper. Later terms will not know it, so a mark has them allow for the word.
pub(super) async fn before_dropping(group: &Group, keeper: PublicKey) -> Result<()> {
    if !unmet(group).contains(&keeper) {
        return Ok(());
    }
    let term = group.serving().await?;
    if term.was_kept && Instant::now() < word_ends(group, &term) {
        let mut batch = Batch::new();
        batch.put(records::DROPPED, &[]);
        term.write(batch)?.await?;
    }
    Ok(())
}

/// At a keeper whose leadership has just ended: keeps the lease for as long as anything of these peers' may start.
pub(super) async fn keep_leased(group: Arc<Group>, mut peers: Vec<Weak<Peer>>, mut expiry: Time) {
    let core = &group.services.core;
    let (mut ticks, mut asked) = (interval(RENEW_EVERY), FuturesUnordered::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let answer: Option<(Time, Renewal)> = tokio::select! {
            biased;
            Some(answer) = asked.next() => Some(answer),
            _ = ticks.tick() => None,
        };
        peers.retain(|peer| peer.upgrade().is_some_and(|peer| peer.may_still_deliver()));
        if peers.is_empty() || core.peer(&group.services.key).is_none() {
            return;
        }
        let (now, peers) = (core.now(), peers.iter().filter_map(Weak::upgrade));
        if status(&group).and_then(|it| it.deserted_for).is_some_and(|span| span < DESERTED) {
            expiry = now + LONGEST_LAPSE;
        }
        match answer {
            _ if now >= expiry => {
                tracing::warn!(home = %group.home, "nobody serves the ledger, so what its peers had sent from here is dropped");
                return peers.for_each(|peer| group.end_stay(&peer));
            }
            Some((since, Some(removed))) => {
                expiry = expiry.max(since + LONGEST_LAPSE);
                peers.filter(|peer| removed.contains(&peer.key().0)).for_each(|peer| group.end_stay(&peer));
            }
            Some((_, None)) => {}
            None => {
                let keys: Arc<[_]> = peers.map(|peer| peer.key()).collect();
                for member in other_members(&group).into_iter().map(Some).chain([None]) {
                    let renewal = ask(&group, member, keys.clone());
                    asked.push(async move { (now, renewal.await) });
                }
            }
        }
    }
}

impl Durable {
    /// At a keeper that is stopping, and has left its ledgers: goes on renewing while its guests' messages start.
    pub async fn see_guests_off(&self) {
        let (mut members, mut guests) = (Vec::new(), Vec::new());
        for group in self.groups.values().filter(|group| !group.is_own()) {
            // In the order in which they pass from one to the other.
            let mut own: Vec<_> = group.peers().iter().map(|peer| peer.raw().clone()).collect();
            own.extend(group.moved_peers().into_iter().filter(|peer| peer.may_still_deliver()));
            if !own.is_empty() {
                members.extend(other_members(&group).iter().map(|member| member.key));
                guests.extend(own);
            }
        }
        if !guests.is_empty() {
            let mut is_over = self.services.core.linger(&self.system, members, guests);
            while !is_over() {
                sleep(Duration::from_millis(20)).await;
            }
        }
    }
}

/// With no member it asks this node, which may be serving again.
async fn ask(group: &Group, member: Option<Contact>, peers: Arc<[PublicKey]>) -> Renewal {
    let Some(member) = member else { return renew(group, group.services.key, &peers).ok()? };
    let node = group.services.core.peer(&group.services.key)?;
    let answer = node.root_of(&member, member.key).call(renew_call(group.home, &peers)).await;
    answer.and_then(data::decode::<Renewal>).ok()?
}

/// Answers a keeper. One that has since been replaced may keep a lease that it has.
pub(super) fn renew(group: &Group, keeper: PublicKey, peers: &[PublicKey]) -> Result<Renewal> {
    let Some(term) =
        group.leased().filter(|term| is_member(group, keeper) || term.stays.lock().contains_key(&keeper))
    else {
        return Ok(None);
    };
    // First, so that a removal is either seen below or sees this.
    let now = Instant::now();
    term.stays.lock().entry(keeper).and_modify(|last| *last = now.max(*last)).or_insert(now);
    let mut removed = Vec::new();
    for peer in peers {
        removed.extend(term.has_removed(peer)?.then_some(peer.0));
    }
    Ok(group.is_leased(&term).then_some(removed))
}

/// Once a removal has committed: returns when no other keeper can be delivering what that peer sent.
pub(super) async fn end_all(group: &Group, term: &LeaderTerm, removed: PublicKey) {
    let Some(node) = group.services.core.peer(&group.services.key) else { return };
    let mut keepers = other_members(group);
    keepers.retain(|member| member.key != group.home);
    let tell = async |keeper: &Contact| {
        let telling = async {
            while node.root_of(keeper, keeper.key).call(forget_call(group.home, removed)).await.is_err() {
                sleep(RENEW_EVERY).await;
            }
        };
        // If it never answers, its lease runs out.
        let _ = timeout_at(term.stays_end(|key| *key == keeper.key), telling).await;
    };
    // This term need not have heard of one that an earlier leader replaced.
    let is_replaced = |key: &PublicKey| *key != group.services.key && keepers.iter().all(|it| it.key != *key);
    tokio::join!(join_all(keepers.iter().map(tell)), sleep_until(term.stays_end(is_replaced)));
}
