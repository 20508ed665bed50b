//! A keeper goes on delivering what a peer had sent after that peer has left it, but not once the home has removed it.
//!
//! It does so under a lease from the member that serves. A removal tells each keeper, and outlasts the lease of one that
//! does not answer.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use grano_vat::{Contact, ErrorKind, LONGEST_LAPSE, Peer, PublicKey, Result, Time};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout_at};

use super::group::Group;
use super::node_bootstrap::{forget_call, renew_call};
use super::term::LeaderTerm;
use super::{Durable, contact};
use crate::codec;

const RENEW_EVERY: Duration = Duration::from_millis(250);

/// How long a removal waits for a keeper that holds no lease. Release 0.2.0 delivers without one.
const FOR_KEEPERS: Duration = Duration::from_secs(2);

/// The peers among those asked about that have been removed. `None` from a member that does not serve.
type Renewal = Option<Vec<[u8; 32]>>;

fn other_members(group: &Group) -> Vec<Contact> {
    let status = group.services.ledger.status().into_iter().filter(|status| status.home.0 == group.home.0);
    let members = status.flat_map(|status| status.members).map(contact);
    members.filter(|member| member.key != group.services.key).collect()
}

fn serves(group: &Group, member: PublicKey) -> bool {
    let mut status = group.services.ledger.status().into_iter();
    status.any(|it| it.home.0 == group.home.0 && it.serving.is_some_and(|server| server.0 == member.0))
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
        match answer {
            // The other members may be stopping too, and a stop must not drop what it has accepted.
            _ if now >= expiry && !core.has_stopped_work() => {
                tracing::warn!(home = %group.home, "nobody serves the ledger, so what its peers had sent from here is dropped");
                return peers.for_each(|peer| peer.end_flushes());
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
                members.extend(other_members(group).iter().map(|member| member.key));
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
    match node.root_of(&member, member.key).call(renew_call(group.home, &peers)).await {
        // Release 0.2.0 has no such method. Its home waits for no lease, and no peer is removed while it serves.
        Err(error)
            if error.kind() == ErrorKind::Invalid
                && (member.key == group.home || serves(group, member.key)) =>
        {
            Some(Vec::new())
        }
        answer => answer.and_then(codec::decode::<Renewal>).ok()?,
    }
}

/// Answers a keeper. One that has since been replaced may keep a lease that it has.
pub(super) fn renew(group: &Group, keeper: PublicKey, peers: &[PublicKey]) -> Result<Renewal> {
    let is_member = keeper == group.services.key || other_members(group).iter().any(|it| it.key == keeper);
    let Some(term) = group.leased().filter(|term| is_member || term.stays.lock().contains_key(&keeper))
    else {
        return Ok(None);
    };
    // First, so that a removal is either seen below or sees this.
    term.stays.lock().insert(keeper, Instant::now());
    let mut removed = Vec::new();
    for peer in peers {
        removed.extend(term.has_removed(peer)?.then_some(peer.0));
    }
    Ok(group.is_leased(&term).then_some(removed))
}

/// Once a removal has committed: returns when no other keeper can be delivering what that peer sent. Only the home can
/// tell them, so a keeper outlasts their leases.
pub(super) async fn end_all(group: &Group, term: &LeaderTerm, removed: PublicKey) {
    let Some(node) = group.services.core.peer(&group.services.key) else { return };
    let keepers = other_members(group);
    let tell = async |keeper: &Contact| {
        let end = term.stays_end(|key| *key == keeper.key);
        let call = node.root_of(keeper, keeper.key).call(forget_call(removed));
        if !matches!(timeout_at(end.max(Instant::now() + FOR_KEEPERS), call).await, Ok(Ok(_))) {
            sleep_until(end).await;
        }
    };
    let is_replaced = |key: &PublicKey| keepers.iter().all(|keeper| keeper.key != *key);
    let has_replaced = term.stays.lock().keys().any(is_replaced);
    let replaced_end = if has_replaced { term.stays_end(is_replaced) } else { Instant::now() };
    tokio::join!(join_all(keepers.iter().map(tell)), sleep_until(replaced_end));
}
