//! Stopping a node in good order, and saying what that left undone.

use std::collections::HashSet;

use grano_vat::{Behind, Progress};

use super::{Node, Transport};
use crate::Unfinished;
use crate::wait::until;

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
        let tenants = self.finish_work().await;
        #[cfg(feature = "ledger")]
        self.durable().hand_over().await;
        self.stop(tenants).await
    }

    /// Like [`shutdown`](Self::shutdown) with no hand-over, for when the keepers are stopping too.
    pub async fn close(&self) -> Vec<Unfinished> {
        self.stop(self.finish_work().await).await
    }

    /// Returns the count of every tenant, whose name may be gone by the end.
    async fn finish_work(&self) -> Vec<Unfinished> {
        let mut drain = self.raw().begin_stop();
        until(|| drain.poll() != Progress::Working).await;
        let mut all = drain.behind();
        let behind: HashSet<_> = all.iter().filter_map(|it| Some(it.peer.as_ref()?.key())).collect();
        let others = self.raw().peers().into_iter().filter(|peer| !behind.contains(&peer.key()));
        all.extend(others.map(|peer| Behind { peer: Some(peer), messages: 0 }));
        all.into_iter().map(Unfinished::from).collect()
    }

    async fn stop(&self, mut tenants: Vec<Unfinished>) -> Vec<Unfinished> {
        #[cfg(feature = "ledger")]
        {
            // As blocking work, so that a test's paused clock does not use up the time for the steps after it.
            let (durable, runtime) = (self.0.durable.clone(), tokio::runtime::Handle::current());
            let closing = async move {
                durable.leave().await;
                durable.see_guests_off().await;
                durable.shutdown().await;
            };
            let _ = tokio::task::spawn_blocking(move || runtime.block_on(closing)).await;
        }
        // A method that blocks its thread must not keep the node up for ever.
        let _ = tokio::time::timeout(self.raw().config().lease, self.raw().stop_turns()).await;
        if let Transport::Memory(port) = &self.0.transport {
            port.leave().await;
        }
        let running = self.0.clone();
        let stopped = tokio::task::spawn_blocking(move || match &running.transport {
            Transport::Sockets(driver) => driver.shutdown(),
            Transport::Memory(port) => port.shutdown(),
        });
        if let Err(error) = stopped.await {
            tracing::warn!(%error, "the node did not stop cleanly");
        }
        let unconfirmed = self.raw().links().take_unconfirmed();
        for (key, unconfirmed) in unconfirmed {
            match tenants.iter_mut().find(|tenant| tenant.peer == Some(key)) {
                Some(tenant) => tenant.unconfirmed = unconfirmed,
                None => tenants.push(Unfinished { peer: Some(key), name: None, messages: 0, unconfirmed }),
            }
        }
        tenants.retain(|tenant| tenant.messages + tenant.unconfirmed > 0);
        for tenant in &tenants {
            tracing::warn!("the node has stopped before some one-way messages were done: {tenant}");
        }
        tenants
    }
}
