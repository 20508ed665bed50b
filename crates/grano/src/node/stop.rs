//! Stopping a node in good order, and saying what that left undone.

use std::collections::BTreeMap;

use grano_vat::{Behind, PublicKey};

use super::{Node, Transport};
use crate::Unfinished;
use crate::wait::finish;

type Counts = BTreeMap<Option<PublicKey>, Unfinished>;

fn count_of(tenants: &mut Counts, key: Option<PublicKey>) -> &mut Unfinished {
    tenants.entry(key).or_insert(Unfinished { peer: key, name: None, messages: 0, unconfirmed: 0 })
}

impl Node {
    /// Stops the node, and tells the nodes that it has links with.
    ///
    /// It goes on serving until the one-way messages that it has accepted are done, for up to its
    /// [grace](crate::NodeBuilder::grace), and gives running calls a few seconds to end. It commits their saves, hands
    /// its peers to a keeper if it has any, and delivers what it has sent. Once this returns the port is free, and the
    /// objects that the program does not hold have been dropped.
    ///
    /// It logs and returns what it had to give up on, which is usually nothing.
    pub async fn shutdown(&self) -> Vec<Unfinished> {
        #[cfg(feature = "ledger")]
        let began = tokio::time::Instant::now();
        #[cfg(feature = "ledger")]
        let has_successor = self.durable().announce_stop().await;
        #[cfg(not(feature = "ledger"))]
        let has_successor = false;
        let tenants = self.finish_work(has_successor).await;
        #[cfg(feature = "ledger")]
        {
            self.durable().hand_over().await;
            self.durable().stay_for_others(began).await;
        }
        self.stop(tenants).await
    }

    /// Like [`shutdown`](Self::shutdown) with no hand-over, for when the keepers are stopping too.
    pub async fn close(&self) -> Vec<Unfinished> {
        #[cfg(feature = "ledger")]
        let began = tokio::time::Instant::now();
        #[cfg(feature = "ledger")]
        self.durable().await_followers().await;
        let tenants = self.finish_work(false).await;
        #[cfg(feature = "ledger")]
        self.durable().stay_for_others(began).await;
        self.stop(tenants).await
    }

    /// Returns the count of every tenant, whose name may be gone by the end.
    async fn finish_work(&self, has_successor: bool) -> Counts {
        let idle = || self.raw().peers().into_iter().map(|peer| Behind { peer: Some(peer), messages: 0 });
        let count = |behind: Behind| (behind.peer.as_ref().map(|peer| peer.key()), Unfinished::from(behind));
        let (mut tenants, mut drain) =
            (Counts::from_iter(idle().map(count)), self.raw().begin_stop_with(has_successor));
        finish(&mut drain, |_| false).await;
        tenants.extend(idle().chain(drain.behind()).map(count));
        tenants
    }

    async fn stop(&self, mut tenants: Counts) -> Vec<Unfinished> {
        #[cfg(feature = "ledger")]
        {
            self.0.durable.close_loans().await;
            let durable = self.0.durable.clone();
            let closing = async move {
                durable.leave().await;
                durable.see_guests_off().await;
                durable.shutdown().await;
            };
            // In a task, so that it ends even if its caller gives up.
            let _ = tokio::spawn(closing).await;
        }
        // A method that blocks its thread must not keep the node up for ever.
        let _ = tokio::time::timeout(self.raw().config().lease, self.raw().stop_turns()).await;
        if let Transport::Memory(port) = &self.0.transport {
            port.leave().await;
        }
        let running = self.0.clone();
        let stopped =
            crate::threads::spawn_own(&tokio::runtime::Handle::current(), move || match &running.transport {
                Transport::Sockets(driver) => driver.shutdown(),
                Transport::Memory(port) => port.shutdown(),
            });
        if let Err(error) = stopped.await {
            tracing::warn!(%error, "the node did not stop cleanly");
        }
        #[cfg(feature = "ledger")]
        self.0.lock.lock().take();
        let unconfirmed = self.raw().take_unconfirmed();
        for (key, unconfirmed) in unconfirmed {
            count_of(&mut tenants, Some(key)).unconfirmed = unconfirmed;
        }
        for (key, lost) in self.raw().take_lost() {
            count_of(&mut tenants, key).messages += lost;
        }
        let tenants: Vec<_> = tenants.into_values().filter(|it| it.messages + it.unconfirmed > 0).collect();
        for tenant in &tenants {
            tracing::warn!("the node has stopped before some one-way messages were done: {tenant}");
        }
        tenants
    }
}
