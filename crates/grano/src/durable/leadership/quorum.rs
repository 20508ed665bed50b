//! When a whole cluster stops, its idle members stay for those that still have work. Without a majority that work
//! could neither start nor be saved. Nor has a reference anywhere to follow to, so each member first asks who stays.
//!
//! A member whose stop takes the majority from a server that stays has that pause first.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano_ledger::{GroupStatus, Member};
use grano_vat::{Contact, PublicKey, Result};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::data;
use crate::durable::leadership::group::{Group, Groups, Tenant};
use crate::durable::leadership::term::moved;
use crate::durable::{Durable, Services, contact, records};
use crate::tickets::requests::request;
use crate::wait::{finish, until};

/// From a member that is stopping to one that serves. Replies whether that is stopping too, unless it has no work.
pub(in crate::durable) const OUTLOOK: &str = "outlook";
/// From a member that is stopping to the others. Replies with a [`Plan`].
pub(in crate::durable) const PLAN: &str = "plan";
/// From a member that is stopping to the server of a ledger that needs its vote. Replies once that has paused.
pub(in crate::durable) const PAUSE: &str = "pause";
/// A pause ends after this long if its ledger has kept a majority after all.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Calls go on in a pause, so there may always be a save.
const FOR_SAVES: Duration = Duration::from_secs(2);
/// How much later another member's stop may begin.
const SKEW: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_millis(50);
const FOR_ANSWER: Duration = Duration::from_secs(2);
/// Beyond its grace, a stop needs this for its hold and its last saves.
const FOR_THE_END: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(in crate::durable) enum Plan {
    Stopping,
    /// It votes, but takes no ledger.
    Draining,
    Staying,
}

fn has_majority(plans: &[Plan], members: usize) -> bool {
    2 * plans.iter().filter(|it| **it != Plan::Stopping).count() > members
}

impl Services {
    pub(in crate::durable) fn plan(&self) -> Plan {
        match (self.core.is_stopping(), self.ledger.is_draining()) {
            (true, _) => Plan::Stopping,
            (false, true) => Plan::Draining,
            (false, false) => Plan::Staying,
        }
    }
}

/// Before the last node that can serve these tenants stops taking one-way messages.
async fn await_followers(mut tenants: Vec<Arc<Tenant>>) {
    while !tenants.is_empty() {
        tenants.retain(|it| it.awaits_followers());
        // After the last too, so that her references are ahead of the word that shuts them.
        sleep(ASK_EVERY).await;
    }
}

impl Group {
    /// Those of its tenants that [await followers](Tenant::awaits_followers).
    fn followed(&self) -> impl Iterator<Item = Arc<Tenant>> + use<> {
        self.peers()
            .into_iter()
            .filter_map(|peer| Tenant::find(&peer).cloned())
            .filter(|it| it.awaits_followers())
    }

    /// Finishes the one-way messages that have been accepted for its tenants, and has new ones refused until its term ends.
    pub(in crate::durable) async fn pause(self: Arc<Self>) -> Result<()> {
        let term = self.leased().ok_or_else(moved)?;
        await_followers(self.followed().collect()).await;
        tracing::info!(home = %self.home, "a member is stopping, without which this ledger has no majority");
        let tenants = Vec::from_iter(self.peers().iter().map(|peer| peer.raw().clone()));
        let mut drain = self.services.core.begin_pause(term.tenure.clone(), &tenants);
        finish(&mut drain, |_| term.is_ended()).await;
        let _ = timeout(FOR_SAVES, until(|| !drain.is_saving())).await;
        tokio::spawn(async move {
            let end = Instant::now() + LONGEST_PAUSE;
            until(|| term.is_ended() || Instant::now() >= end && self.is_leased(&term)).await;
            drop(drain);
        });
        Ok(())
    }
}

impl Groups {
    /// See [`grano_vat::Vat::outlook`].
    pub(in crate::durable) fn outlook(&self) -> Option<bool> {
        let core = &self.own.services.core;
        core.outlook()
            .or_else(|| (!core.has_stopped_work() && self.followed().next().is_some()).then_some(false))
    }

    fn followed(&self) -> impl Iterator<Item = Arc<Tenant>> {
        self.values().flat_map(|group| group.followed())
    }
}

impl Durable {
    /// Begins a stop. Returns whether references can follow, since others will serve each ledger that this node serves.
    ///
    /// A holder who is told so accepts messages until she finds that server, and would lose them if there were none.
    pub async fn announce_stop(&self) -> bool {
        self.services.core.announce_stop();
        let has_successor = self.has_successor().await;
        if !has_successor {
            self.await_followers().await;
        }
        has_successor
    }

    /// For a stop after which nobody serves this node's tenants.
    pub async fn await_followers(&self) {
        await_followers(self.groups.followed().collect()).await;
    }

    async fn has_successor(&self) -> bool {
        let Services { core, ledger, key, .. } = &*self.services;
        let has_keepers = ledger.status().first().is_some_and(|own| own.members.len() > 1);
        if !has_keepers || !core.has_followers() && self.groups.followed().next().is_none() {
            return false;
        }
        sleep(SKEW).await;
        let mut served = ledger.status();
        served.retain(|it| it.serving.is_some_and(|server| server.0 == key.0));
        let has_successor = async |members: Vec<Member>| {
            let (count, others) =
                (members.len(), members.into_iter().map(contact).filter(|it| it.key != *key));
            let plans = join_all(others.map(|member| self.plan_of(member))).await;
            plans.contains(&Plan::Staying) && has_majority(&plans, count)
        };
        !join_all(served.into_iter().map(|it| has_successor(it.members))).await.contains(&false)
    }

    async fn plan_of(&self, member: Contact) -> Plan {
        let answer = timeout(FOR_ANSWER, self.services.call_node(&member, request(PLAN, &[]))).await;
        answer
            .ok()
            .and_then(|it| records::from_bytes(&data::decode::<bytes::Bytes>(it.ok()?).ok()?).ok())
            .unwrap_or(Plan::Stopping)
    }

    /// For a stop that began then and has made its cut: waits while the server of one of its ledgers is finishing.
    pub async fn stay_for_others(&self, began: Instant) {
        let core = &self.services.core;
        let (end, mut lingering) = (began + core.config().grace + FOR_THE_END, None);
        // Their work may be waiting for calls here, which will never start.
        let mut linger =
            || lingering.get_or_insert_with(|| core.linger(&self.system, self.members(), Vec::new()))();
        let mut has_asked_for_pauses = false;
        while Instant::now() < end {
            let outlooks = join_all(self.other_servers().map(|(_, server)| self.outlook_of(server))).await;
            if outlooks.contains(&Some(true)) {
                linger();
            } else if !outlooks.contains(&Some(false)) || has_asked_for_pauses {
                return;
            } else if began.elapsed() >= SKEW {
                has_asked_for_pauses = true;
                let needy = join_all(self.other_servers().map(|it| self.if_needed_by(it))).await;
                let pauses = needy.into_iter().flatten().map(async |(home, server)| {
                    let _ =
                        timeout_at(end, self.services.call_node(&server, request(PAUSE, &[&home.0]))).await;
                });
                let mut pauses = std::pin::pin!(join_all(pauses));
                while timeout(ASK_EVERY, &mut pauses).await.is_err() {
                    linger();
                }
                continue;
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// The home and the server of a ledger, if that would have no majority without this node.
    async fn if_needed_by(&self, (ledger, server): (GroupStatus, Contact)) -> Option<(PublicKey, Contact)> {
        let count = ledger.members.len();
        let others = ledger.members.into_iter().map(contact).filter(|it| it.key != self.services.key);
        let plans = join_all(others.map(|member| self.plan_of(member))).await;
        (!has_majority(&plans, count)).then_some((PublicKey(ledger.home.0), server))
    }

    fn members(&self) -> Vec<PublicKey> {
        let ledgers = self.services.ledger.status().into_iter();
        ledgers.flat_map(|ledger| ledger.members).map(|member| contact(member).key).collect()
    }

    fn other_servers(&self) -> impl Iterator<Item = (GroupStatus, Contact)> {
        let ledgers = self.services.ledger.status().into_iter().filter(|ledger| ledger.leader.is_some());
        let with_server = |it: GroupStatus| {
            let server = contact(it.members.iter().find(|member| Some(member.id) == it.serving)?.clone());
            (server.key != self.services.key).then_some((it, server))
        };
        ledgers.filter_map(with_server)
    }

    async fn outlook_of(&self, server: Contact) -> Option<bool> {
        let answer = self.system.root_of(&server, server.key).call(request(OUTLOOK, &[]));
        timeout(FOR_ANSWER, answer).await.ok()?.and_then(data::decode).ok()?
    }
}
