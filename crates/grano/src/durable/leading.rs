//! Follows the ledger's leaderships, and serves each as a term.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use grano_ledger::{Leadership, Ledger, Notice};
use grano_vat::{PublicKey, Result};
use tokio::task::JoinSet;

use super::group::Group;
use super::term::LeaderTerm;
use super::{grants, sweep};
use crate::wait::{LAST_SAVES, until};

/// How long peers that a keeper has handed on stay for one-way messages that wait on promises.
const FOR_PROMISES: Duration = Duration::from_secs(30);

pub(super) async fn run(ledger: Ledger, groups: Arc<HashMap<PublicKey, Arc<Group>>>) {
    let mut serving = JoinSet::new();
    while let Some(leadership) = ledger.next_leadership().await {
        while serving.try_join_next().is_some() {}
        if let Some(group) = groups.get(&PublicKey(leadership.home().0)) {
            serving.spawn(serve(group.clone(), leadership));
        }
    }
    serving.join_all().await;
}

async fn serve(group: Arc<Group>, leadership: Leadership) {
    let _one_at_a_time = group.term_lock.lock().await;
    let (home, number) = (group.home, leadership.term());
    tokio::select! {
        biased;
        reason = leadership.ended() => tracing::info!(%home, term = number, %reason, "stopped serving a ledger"),
        Err(error) = host_peers(&group, &leadership) => tracing::error!(%home, term = number, %error, "cannot serve a ledger"),
    }
    group.stop_serving();
    if !group.is_own() {
        see_off(&group).await;
    }
}

/// At home the peers stay, because their other objects need no ledger.
async fn see_off(group: &Group) {
    let peers = group.peers();
    let has_unsent = |peer: &crate::Peer| peer.raw().has_unsent() && peer.raw().was_handed_on();
    group.evict_moved(|peer| !has_unsent(peer));
    peers.iter().filter(|peer| has_unsent(peer)).for_each(|peer| peer.raw().stop_serving());
    let _ = tokio::time::timeout(FOR_PROMISES, until(|| !peers.iter().any(has_unsent))).await;
    group.evict_moved(|_| true);
}

/// Lets the term's objects finish their work before a planned hand-over.
async fn finish_in_time(group: &Group, term: &LeaderTerm, mut notice: Notice) {
    notice.given().await;
    let peers = group.peers().iter().map(|peer| peer.raw().clone()).collect();
    until(group.services.core.finish_work_under(term.tenure.clone(), peers)).await;
    if !group.services.core.has_stopped_work() {
        let _ = tokio::time::timeout(LAST_SAVES, until(|| !term.tenure.has_errands())).await;
        until(group.services.core.finish_gated_sends_for_move()).await;
    }
}

/// Returns only if it cannot begin.
async fn host_peers(group: &Arc<Group>, leadership: &Leadership) -> Result<()> {
    if leadership.may_be_stale() {
        tracing::warn!(
            home = %group.home,
            "the ledger is a copy or was forced, and may lack revocations, so every grant is closed. \
             Revoke again any that it lacks, then run `grano ticket reopen --all` (`Node::reopen_grants`)"
        );
    }
    let term = Arc::new(LeaderTerm::begin(leadership.clone(), &group.services.core).await?);
    grants::bring_up_to_date(&group.services, &term).await?;
    let notice = leadership.ask_for_notice();
    group.install(term.clone())?;
    tracing::info!(home = %group.home, term = leadership.term(), "serving a ledger");
    tokio::join!(sweep::run(group, &term), finish_in_time(group, &term, notice));
    Ok(())
}
