//! Putting another node in a keeper's place.
//!
//! Only a home that leads its ledger says who keeps it. Its files and records may otherwise be of any age.
//!
//! No node joins a ledger behind the back of its own retirement. The home first invites it, and then asks for its
//! [`consent`]. A retirement first withholds that, and then asks the home, which waits for an invited node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use grano_ledger::{Keeping, Member, MemberId, Phase};
use grano_vat::{Contact, Error, PublicKey, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::requests::Request;
use super::{FleetChange, stand_ins};
use crate::durable::leadership::group::Groups;
use crate::durable::leadership::stays;
use crate::durable::{Services, contact, ledger_error, member};

/// For a node that has just started to lead its ledger, or for a change of keepers to end.
const FOR_SETTLING: Duration = Duration::from_secs(6);
const LOOK_AGAIN: Duration = Duration::from_millis(50);
const TEND_EVERY: Duration = Duration::from_secs(2);
const AFTER_FAILURE: Duration = Duration::from_secs(10);

/// A node that is retiring.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::durable) struct Leaver {
    pub key: PublicKey,
    /// Whether it has records of the ledger that is asked. Those may go only once the keepers have them all.
    pub has_copy: bool,
}

/// A home whose ledger a node has agreed to keep.
#[derive(Serialize, Deserialize)]
pub(super) struct Ward {
    pub key: PublicKey,
    pub hints: Vec<String>,
    pub has_copy: bool,
}

pub(super) fn wards(services: &Services) -> Vec<Ward> {
    let copies = services.ledger.status();
    let ward = |Contact { key, hints }| Ward {
        key,
        hints,
        has_copy: copies.iter().any(|it| it.home.0 == key.0 && it.applied > 0),
    };
    services.keeps_for().into_iter().map(ward).collect()
}

fn has(keeping: &Keeping, node: PublicKey) -> bool {
    keeping.keepers.iter().any(|keeper| keeper.id.0 == node.0)
}

/// Repeats `attempt` until it succeeds, for a few seconds.
async fn soon<T, Attempt: Future<Output = Result<T>>>(attempt: impl Fn() -> Attempt) -> Result<T> {
    let end = Instant::now() + FOR_SETTLING;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < end => sleep(LOOK_AGAIN).await,
            outcome => return outcome,
        }
    }
}

impl Services {
    /// The error is a break, since a node that does not know is as good as silent.
    fn keeping(&self) -> Result<Keeping> {
        self.ledger.keeping().ok_or_else(|| {
            let phase = self.ledger.status()[0].describe();
            Error::not_delivered(format_args!("it does not lead its own ledger ({phase})"))
        })
    }

    fn settled_keepers(&self) -> Result<Vec<Contact>> {
        match self.ledger.keeping().filter(|it| it.is_settled) {
            Some(keeping) => Ok(keeping.keepers.into_iter().map(contact).collect()),
            None => Err(Error::failed("its keepers are changing, or it does not lead its ledger: try again")),
        }
    }

    /// Has the program save the ledger's keepers, and returns them.
    async fn save_keepers(&self) -> Result<Vec<Contact>> {
        let keepers = soon(async || self.settled_keepers()).await?;
        self.record(FleetChange::Keepers(keepers.clone())).await.map(|()| keepers)
    }

    fn go_by(&self, keepers: Vec<Member>) {
        keepers.try_into().into_iter().for_each(|both| self.ledger.set_keepers(both));
    }

    /// Succeeds only if this node's ledger can do without that one.
    pub(super) fn check_can_spare(&self, leaver: Leaver) -> Result<()> {
        let keeping = self.keeping().map_err(|unknown| {
            let is_named = self.ledger.status()[0].members.iter().any(|it| it.id.0 == leaver.key.0);
            if is_named { Error::failed(unknown.message()) } else { unknown }
        })?;
        if has(&keeping, leaver.key) {
            Err(Error::failed("it is a keeper there, so run `grano keeper replace` on that node"))
        } else if leaver.has_copy && !keeping.are_copied {
            Err(Error::failed("one of its keepers has no full copy yet: see `grano status` there"))
        } else {
            Ok(())
        }
    }
}

/// Fails unless this node may become a keeper. A keeper that serves its ledger may be retiring it.
pub(super) fn consent(groups: &Groups) -> Result<()> {
    let own = &groups.own;
    let may_retire = own.services.directory.fleet.borrow().has(own.home);
    match own.leased() {
        _ if own.has_retired()? => Err(Error::failed("it has retired")),
        Some(term) => term.may_add_peer().map(drop).map_err(|_| Error::failed("it is retiring")),
        None if may_retire => Err(Error::failed("it does not serve its own ledger: see its status")),
        None => Ok(()),
    }
}

pub(in crate::durable) async fn ask_consent(groups: Arc<Groups>, keeper: Contact) -> Result<()> {
    let services = groups.own.services.clone();
    if services.has_left(keeper.key) {
        return Err(Error::failed("it has retired"));
    }
    // In a task, since the ledger's own thread renews every lease.
    services
        .spawn(async move { soon(|| groups.ask_within(FOR_SETTLING, &keeper, Request::Consent)).await })
        .await
}

impl Groups {
    pub async fn replace_keeper(self: &Arc<Self>, old: PublicKey, new: Contact) -> Result<()> {
        let services = &self.own.services;
        let _one_at_a_time = services.relieving.lock().await;
        if services.fleet_node(new.key).is_ok() {
            // Its own settings may name this node, and if not the ledger says so.
            let _ = self.ask_to_keep(&new).await;
        }
        self.change_keeper(old, new).await
    }

    /// If it fails and takes effect all the same, [`tend_keepers`] saves that.
    async fn change_keeper(&self, old: PublicKey, new: Contact) -> Result<()> {
        let services = &self.own.services;
        stays::before_dropping(&self.own, old).await?;
        services.ledger.replace_keeper(MemberId(old.0), member(new)).await.map_err(ledger_error)?;
        if services.recorder.is_some() {
            services.save_keepers().await?;
        }
        Ok(())
    }
}

/// Returns once this node's ledger can do without `leaver`.
pub(super) async fn relieve(groups: &Arc<Groups>, leaver: Leaver, heirs: Vec<PublicKey>) -> Result<()> {
    let services = &groups.own.services;
    if soon(async || services.keeping()).await.is_err() {
        return services.check_can_spare(leaver);
    }
    replace_if_keeper(groups, leaver.key, heirs).await?;
    soon(async || services.check_can_spare(leaver)).await
}

/// If this node knows `leaving` to be its keeper, puts the first of `heirs` that agrees in its place.
pub(super) async fn replace_if_keeper(
    groups: &Arc<Groups>,
    leaving: PublicKey,
    heirs: Vec<PublicKey>,
) -> Result<()> {
    let services = &groups.own.services;
    let is_keeper = || services.keeping().is_ok_and(|keeping| has(&keeping, leaving));
    // Any other node's retirement must not wait behind a replacement.
    if !is_keeper() {
        return Ok(());
    }
    let _one_at_a_time = services.relieving.lock().await;
    if !is_keeper() {
        return Ok(());
    }
    // Finds out now whether the change can be saved.
    let keepers = BTreeSet::from_iter(services.save_keepers().await?.iter().map(|it| it.key));
    let mut failure = Error::failed("no other node is left to keep its ledger, so add one first");
    for heir in heirs.into_iter().filter(|it| *it != services.key && !keepers.contains(it)) {
        let Ok(heir) = services.fleet_node(heir).map(|it| services.directory.locate(it)) else { continue };
        let asking = async {
            groups.ask::<()>(&heir, Request::Consent).await?;
            groups.ask_to_keep(&heir).await
        };
        match asking.await {
            _ if !is_keeper() => return Ok(()),
            Ok(()) => return groups.change_keeper(leaving, heir).await,
            // Not as a break, which would pass for this node's own silence.
            Err(why) => {
                failure = Error::failed(format!("node {} cannot keep it: {}", heir.key, why.message()))
            }
        }
    }
    Err(failure)
}

/// A home that is rebuilt from an old folder may wait for keepers that have retired. It then calls the two that the fleet
/// names, and saves them once it leads. Returns whether it has asked in vain.
async fn find_successors(groups: &Arc<Groups>) -> bool {
    let services = &groups.own.services;
    let is_starting = || matches!(services.ledger.status()[0].phase, Phase::Starting(_));
    if !(is_starting() && services.ledger.keepers().iter().any(|it| services.has_left(PublicKey(it.id.0)))) {
        return false;
    }
    let found = stand_ins::find_keepers(groups).await.ok().filter(|found| found.len() == 2 && is_starting());
    found.map(|keepers| services.go_by(keepers)).is_none()
}

/// While this node leads its ledger: replaces each keeper that has retired, and has the program save keepers that it
/// does not know of. It never returns.
pub(super) async fn tend_keepers(groups: &Arc<Groups>, mut saved: Vec<Contact>, spares: &[Contact]) {
    let services = &groups.own.services;
    if services.recorder.is_none() {
        return std::future::pending().await;
    }
    let keys = |nodes: &[Contact]| BTreeSet::from_iter(nodes.iter().map(|it| it.key));
    let mut has_warned = false;
    loop {
        sleep(if has_warned { AFTER_FAILURE } else { TEND_EVERY }).await;
        let Ok(keepers) = services.settled_keepers() else {
            if find_successors(groups).await {
                sleep(AFTER_FAILURE).await;
            }
            continue;
        };
        let tending = async {
            if !keys(&keepers).is_subset(&(&keys(&saved) | &keys(spares))) {
                let _one_at_a_time = services.relieving.lock().await;
                saved = services.save_keepers().await?;
                services.go_by(saved.iter().cloned().map(member).collect());
            }
            for keeper in keepers.iter().filter(|it| services.has_left(it.key)) {
                if !groups.own.has_retired()? {
                    let heirs = Vec::from_iter(services.directory.fleet.borrow().keys());
                    replace_if_keeper(groups, keeper.key, heirs).await?;
                }
            }
            Ok::<_, Error>(())
        };
        match tending.await {
            Ok(()) => has_warned = false,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => {
                tracing::warn!(why = error.message(), "cannot bring this node's keepers up to date")
            }
        }
    }
}
