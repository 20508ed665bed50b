//! Follows the ledger's leaderships, and serves each as a term.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use grano_ledger::{Leadership, Ledger};
use grano_vat::{LONGEST_LAPSE, PublicKey, Result};
use tokio::task::JoinSet;

use crate::Peer;
use crate::durable::leadership::group::{Group, Groups};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::leadership::{hand_over, stays, sweep};
use crate::durable::versions::range::Versions;
use crate::durable::{fleet, grants, moves, records};

/// How long an outdated member lets opens search on, before it serves the types that it can.
const FOR_A_NEWER_MEMBER: Duration = Duration::from_secs(3);

/// How many of a keeper's guests leave between two rests.
const LEAVE_AT_ONCE: usize = 128;
/// How many times as long as they took it then rests.
const REST: u32 = 4;

pub(in crate::durable) async fn run(ledger: Ledger, groups: Arc<Groups>) {
    let mut serving = JoinSet::new();
    while let Some(leadership) = ledger.next_leadership().await {
        while serving.try_join_next().is_some() {}
        if let Some(group) = groups.get(&PublicKey(leadership.home().0)) {
            serving.spawn(serve(groups.clone(), group, leadership));
        }
    }
    serving.join_all().await;
}

async fn serve(groups: Arc<Groups>, group: Arc<Group>, leadership: Leadership) {
    let _one_at_a_time = group.term_lock.lock().await;
    let (home, number) = (group.home, leadership.term());
    tokio::select! {
        biased;
        reason = leadership.ended() => tracing::info!(%home, term = number, %reason, "stopped serving a ledger"),
        Err(error) = host_peers(&groups, &group, &leadership) => tracing::error!(%home, term = number, %error, "cannot serve a ledger"),
    }
    group.stop_serving();
    group.services.drop_ended_instances(&group.peer_keys());
    if !group.is_own() {
        see_off(&group).await;
    }
}

/// At home the peers stay, because their other objects need no ledger.
///
/// Removing them holds every worker, and leaves them more to do, so it mostly rests. It does not if a removal elsewhere may be about to
/// count on their having gone.
async fn see_off(group: &Arc<Group>) {
    let (core, peers) = (&group.services.core, group.peers());
    let outstayed = peers.iter().filter_map(|peer| peer.raw().outstays_at());
    let expiry = outstayed.fold(core.now() + LONGEST_LAPSE, Ord::min);
    for some in peers.chunks(LEAVE_AT_ONCE) {
        let (began, keys) = (core.now(), HashSet::<_>::from_iter(some.iter().map(Peer::key)));
        group.evict_moved(|peer| keys.contains(&peer.key()));
        stays::keep_leased(group, some.iter().map(|peer| Arc::downgrade(peer.raw())).collect(), expiry, None);
        if some.len() == LEAVE_AT_ONCE && core.now() + LONGEST_LAPSE / 2 < expiry {
            tokio::time::sleep(REST * (core.now() - began)).await;
        }
    }
}

/// A member with a newer program may have migrated a type while it served. Then that member should go on.
async fn make_way_if_outdated(group: &Group, term: &LeaderTerm) -> Result<()> {
    for kind in group.services.kinds.saved().filter(|_| term.leadership.members().len() > 1) {
        let stored: Versions = term.read(&records::versions_key(kind.name))?.unwrap_or_default();
        if let Some(&version) = stored.keys().next_back().filter(|&&version| version > kind.version) {
            tracing::error!(home = %group.home, r#type = kind.name, version, "a newer program has migrated this ledger, and serves it while it can: upgrade this node");
            group.services.ledger.step_aside(term.leadership.home());
            tokio::time::sleep(FOR_A_NEWER_MEMBER).await;
            break;
        }
    }
    Ok(())
}

/// Returns only if it cannot begin.
async fn host_peers(groups: &Arc<Groups>, group: &Arc<Group>, leadership: &Leadership) -> Result<()> {
    if leadership.may_be_stale() {
        tracing::warn!(
            home = %group.home,
            "the ledger is a copy or was forced, and may lack revocations, so every grant is closed. \
             Revoke again any that it lacks, then run `grano ticket reopen --all` (`Node::reopen_grants`)"
        );
    }
    let term = Arc::new(
        LeaderTerm::begin(leadership.clone(), &group.services.core, group.services.ledger.clock()).await?,
    );
    scopeguard::defer!(term.end());
    make_way_if_outdated(group, &term).await?;
    grants::bring_up_to_date(&group.services, &term).await?;
    moves::call_the_roll(groups, group, &term).await?;
    let notice = leadership.ask_for_notice();
    group.install(term.clone())?;
    tracing::info!(home = %group.home, term = leadership.term(), "serving a ledger");
    tokio::join!(
        sweep::run(group, &term),
        moves::attend(groups, group, &term),
        hand_over::prepare(group, &term, notice),
        fleet::seeds::announce(group, &term)
    );
    Ok(())
}
