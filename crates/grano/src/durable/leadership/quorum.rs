//! When a whole cluster stops, its idle members stay for those that still have work. Without a majority that work
//! could neither start nor be saved. Nor has a reference anywhere to follow to, so each member first asks who stays.

use std::time::Duration;

use futures_util::future::join_all;
use grano_ledger::Member;
use grano_vat::{Contact, PublicKey};
use tokio::time::{Instant, sleep, timeout};

use crate::data;
use crate::durable::{Durable, Services, contact, records};
use crate::tickets::requests::request;

/// From a member that is stopping to one that serves. Replies whether that is stopping too, unless it has no work.
pub(in crate::durable) const OUTLOOK: &str = "outlook";
/// From a member that is stopping to the others. Replies with a [`Plan`].
pub(in crate::durable) const PLAN: &str = "plan";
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

impl Services {
    pub(in crate::durable) fn plan(&self) -> Plan {
        match (self.core.is_stopping(), self.ledger.is_draining()) {
            (true, _) => Plan::Stopping,
            (false, true) => Plan::Draining,
            (false, false) => Plan::Staying,
        }
    }
}

impl Durable {
    /// Begins a stop. Returns whether references can follow, since others will serve each ledger that this node serves.
    ///
    /// A holder who is told so accepts messages until she finds that server, and would lose them if there were none.
    pub async fn announce_stop(&self) -> bool {
        let Services { core, ledger, key, .. } = &*self.services;
        core.announce_stop();
        let has_keepers = ledger.status().first().is_some_and(|own| own.members.len() > 1);
        if !has_keepers || !core.has_followers() {
            return false;
        }
        sleep(SKEW).await;
        let mut served = ledger.status();
        served.retain(|it| it.serving.is_some_and(|server| server.0 == key.0));
        let has_successor = async |members: Vec<Member>| {
            let (count, others) =
                (members.len(), members.into_iter().map(contact).filter(|it| it.key != *key));
            let plans = join_all(others.map(|member| self.plan_of(member))).await;
            plans.contains(&Plan::Staying)
                && 2 * plans.iter().filter(|it| **it != Plan::Stopping).count() > count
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
        while Instant::now() < end {
            let outlooks = join_all(self.other_servers().map(|server| self.outlook_of(server))).await;
            if outlooks.contains(&Some(true)) {
                // Their work may be waiting for calls here, which will never start.
                lingering.get_or_insert_with(|| core.linger(&self.system, self.members(), Vec::new()))();
            } else if !outlooks.contains(&Some(false)) || began.elapsed() >= SKEW {
                return;
            }
            sleep(ASK_EVERY).await;
        }
    }

    fn members(&self) -> Vec<PublicKey> {
        let ledgers = self.services.ledger.status().into_iter();
        ledgers.flat_map(|ledger| ledger.members).map(|member| contact(member).key).collect()
    }

    fn other_servers(&self) -> impl Iterator<Item = Contact> {
        let ledgers = self.services.ledger.status().into_iter().filter(|ledger| ledger.leader.is_some());
        let servers =
            ledgers.filter_map(|it| it.members.into_iter().find(|member| Some(member.id) == it.serving));
        servers.map(contact).filter(|server| server.key != self.services.key)
    }

    async fn outlook_of(&self, server: Contact) -> Option<bool> {
        let answer = self.system.root_of(&server, server.key).call(request(OUTLOOK, &[]));
        timeout(FOR_ANSWER, answer).await.ok()?.and_then(data::decode).ok()?
    }
}
