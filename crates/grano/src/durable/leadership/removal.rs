//! Removing a named peer. While a keeper serves it, its home asks that keeper, whose hand-back may be waiting for
//! that very peer's messages.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result, SecretKey};
use tokio::time::{Instant, sleep, sleep_until};

use crate::data;
use crate::durable::leadership::admission::Place;
use crate::durable::leadership::group::Group;
use crate::durable::leadership::node_bootstrap::remove_call;
use crate::durable::leadership::stays;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::moves::Away;
use crate::durable::records::{self, Space};
use crate::durable::{Durable, PATIENCE, posts, task_error, within};

/// How long a home waits for its ledger before it asks a keeper, and before it asks again.
const FOR_HAND_BACK: Duration = Duration::from_secs(2);

/// How long a removal waits for the peer's posts. In that time each is tried again, and deleted if it has run.
const FOR_POSTS: Duration = Duration::from_secs(12);

/// Each kind first tries to deliver the peer's posts.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Removal {
    UnlessPostsWait,
    DroppingPosts,
    /// It drops them too, but tells nobody that the peer has ended.
    ForRestore,
}

/// How many posts it has dropped, if there was such a peer.
pub(in crate::durable) type Removed = Option<u64>;

impl Durable {
    pub async fn remove_peer(&self, name: &str, choice: Removal) -> Result<Removed> {
        records::check_name("the peer's name", name)?;
        let (group, runtime) = (&self.own, &self.services.runtime);
        let (mut serving, mut is_unsure) = (pin!(group.serving()), false);
        let outcome = loop {
            if let Some(term) = within(runtime, FOR_HAND_BACK, &mut serving).await {
                break async { remove(group.clone(), term?, name.to_owned(), choice).await }.await;
            }
            // In a task, so that it is the node's own call, and ends even if its caller gives up.
            match runtime
                .spawn(ask_keeper(group.clone(), name.to_owned(), choice))
                .await
                .map_err(task_error)?
            {
                Ok(Some(found)) => break Ok(found),
                Ok(None) => {}
                Err(error) if error.kind() == ErrorKind::NotDelivered => {}
                Err(error) if error.kind() == ErrorKind::Refused => break Err(error),
                Err(_) => is_unsure = true,
            }
        };
        match outcome {
            Ok(None) | Err(_) if is_unsure => {
                let why = outcome.err().map_or("its answer was lost".into(), |it| it.message().to_owned());
                Err(Error::new(ErrorKind::OutcomeUnknown, format!("a keeper may have removed it: {why}")))
            }
            outcome => outcome,
        }
    }
}

/// `None` if no keeper serves.
async fn ask_keeper(group: Arc<Group>, name: String, choice: Removal) -> Result<Option<Removed>> {
    let node = group.services.core.peer(&group.services.key);
    let Some((keeper, node)) = group.stand_in().zip(node) else { return Ok(None) };
    let at_home = group.peer(&name);
    let answer = node.root_of(&keeper, keeper.key).call(remove_call(&name, choice)).await?;
    let found: Option<Removed> = records::from_bytes(&data::decode::<bytes::Bytes>(answer)?)?;
    if let Some(peer) = found.and(at_home) {
        group.evict(|_, other| other.key() == peer.key());
        peer.raw().removed().await;
        peer.raw().drained().await;
    }
    Ok(found)
}

/// At the member that serves.
pub(in crate::durable) async fn remove(
    group: Arc<Group>,
    term: Arc<LeaderTerm>,
    name: String,
    choice: Removal,
) -> Result<Removed> {
    let services = group.services.clone();
    // A tenant's own term also knows of the gates that it has lent from its last home.
    let own = group.peer(&name).and_then(|peer| term.of(Space::of(&peer.key())));
    let patience = own.as_ref().unwrap_or(&term).patience_for_revoking(&services.core);
    let earlier_hosts = match own.as_ref().and_then(|own| own.tenancy.as_ref()) {
        Some(tenancy) => tenancy.old_stays_end(),
        None => term.removed_arrivals_end()?,
    };
    let patience = patience
        .max(term.stays_end(|_| true).max(earlier_hosts).duration_since(Instant::now()) + PATIENCE / 3);
    let removing = async move {
        let _name = group.names.lock(name.clone()).await;
        let key = records::peer_key(&name);
        let Some(seed) = term.read(&key)? else {
            let withdrawn = term.withdrawn_as(&name)?;
            match withdrawn {
                None => term.check_unclaimed(&name)?,
                Some(_) if choice == Removal::ForRestore => {}
                Some(peer) => {
                    let mut batch = Batch::new();
                    batch.put(&records::tombstone_key(&peer), &[]);
                    term.write(batch)?.await?;
                }
            }
            // An earlier leader may have died in the middle of removing it.
            let unmet = [stays::unmet(&group), vec![stays::DROPPED]].concat();
            let stays_end = term.stays_end(|key| unmet.contains(key)).max(earlier_hosts);
            tokio::join!(term.outlast_old_peers(), sleep_until(stays_end));
            return Ok(Ok(withdrawn.map(|_| 0)));
        };
        let public = SecretKey::from_seed(seed).public();
        let space = Space::of(&public);
        let own = term.of(space).unwrap_or_else(|| term.clone());
        let (waiting, no_writes) = await_posts(&group, &term, space).await?;
        if waiting > 0 && choice == Removal::UnlessPostsWait {
            return Ok(Err(Error::refused(format_args!(
                "`{name}` has posts waiting ({waiting}), which its removal would lose"
            ))));
        }
        let mut batch = Batch::new();
        batch.delete(&key);
        batch.put(&records::tombstone_key(&public), &[]);
        batch.put(&records::trash_key(space.all()), &[]);
        let (here, moves) = (group.services.address(&term)?, term.arrival(&public)?.moves);
        let last = Away::at(here, &SecretKey::from_seed(seed), moves);
        // Nobody can sign for it later, and its older tickets must still find the ledger that refuses them.
        batch.put(&records::notice_key(&public), &last.notice);
        if choice == Removal::ForRestore {
            last.withdrawing(&name, &public, &mut batch);
        }
        let peer = group.peer(&name);
        let commit = term.write_removal(space, batch)?;
        drop(no_writes);
        commit.await?;
        term.moves.newly_removed.lock().push(public);
        if waiting > 0 {
            tracing::warn!(peer = name, posts = waiting, "a forced removal has dropped posts");
        }
        let peer = group.peer(&name).or(peer);
        group.evict(|other, _| other == name);
        term.forget(space);
        // At a keeper, earlier stays may still be delivering.
        group.forget_moved(public).await;
        if let Some(peer) = peer {
            peer.raw().removed().await;
            peer.raw().drained().await;
        }
        term.close_grants_of(public).await;
        tokio::join!(stays::end_all(&group, &term, public), own.outlast_old_peers());
        if let Some(tenancy) = &own.tenancy {
            sleep_until(tenancy.old_stays_end()).await;
        }
        Ok(Ok(Some(waiting)))
    };
    services.finish_within(patience + FOR_POSTS, removing).await?
}

/// Returns how many of a peer's posts still wait. It can save no more until the place is dropped.
async fn await_posts(group: &Group, term: &Arc<LeaderTerm>, space: Space) -> Result<(u64, Place)> {
    let count = |most| {
        let term = term.clone();
        group.services.blocking(move || posts::owed(term, space, most))
    };
    let end = Instant::now() + FOR_POSTS;
    loop {
        let is_last = Instant::now() >= end;
        if is_last || count(1).await? == 0 {
            let no_writes = term.admission(space).monopolize().await;
            // An object that has given up on a save has given up its place too.
            term.settle().await?;
            let waiting = count(usize::MAX).await?;
            if is_last || waiting == 0 {
                return Ok((waiting, no_writes));
            }
        }
        sleep(Duration::from_millis(100)).await;
    }
}
