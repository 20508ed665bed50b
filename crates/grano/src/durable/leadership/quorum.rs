//! When a whole cluster stops, its idle members stay for those that still have work. Without a majority that work
//! could neither start nor be saved.

use std::time::Duration;

use futures_util::future::join_all;
use grano_vat::{Contact, PublicKey};
use tokio::time::{Instant, sleep, timeout};

use crate::data;
use crate::durable::{Durable, contact};
use crate::tickets::requests::request;

/// From a member that is stopping to one that serves. Replies whether that is stopping too, unless it has no work.
pub(in crate::durable) const OUTLOOK: &str = "outlook";
/// How much later another member's stop may begin.
const SKEW: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_millis(50);
const FOR_ANSWER: Duration = Duration::from_secs(2);
/// Beyond its grace, a stop needs this for its hold and its last saves.
const FOR_THE_END: Duration = Duration::from_secs(6);

impl Durable {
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
