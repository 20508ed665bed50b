//! Ends a term's instances, so that none runs or writes beside those of the next node.
//!
//! A move waits for that as long as it takes, since it cannot go back. Only a stop goes ahead without.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano_vat::{PublicKey, Tenure};
use tokio::time::{Instant, sleep, sleep_until};

use crate::durable::Services;
use crate::durable::objects::instances::Old;
use crate::wait::until;

/// A `Drop` may write to a database, and nobody is served meanwhile.
const THREADS: usize = 32;
const REVIEW: Duration = Duration::from_millis(5);
const WARN_EVERY: Duration = Duration::from_secs(10);

impl Services {
    /// After the cut of `tenure`, which is these tenants'.
    pub(in crate::durable) async fn retire_instances(&self, tenure: &Tenure, tenants: &[PublicKey]) {
        let retiring = async {
            until(|| !tenure.has_instance_work()).await;
            self.drop_instances(self.instances.outside_ledger(tenants)).await;
        };
        let warning = async {
            loop {
                sleep(WARN_EVERY).await;
                tracing::warn!(
                    "leaving peers are served nowhere, until a method, a restore or a `Drop` stops blocking its thread"
                );
            }
        };
        let stopping = async {
            self.core.until_work_stopped().await;
            sleep_until(
                *self.instances.stop_deadline.get_or_init(|| Instant::now() + self.kinds.restore_timeout),
            )
            .await;
        };
        tokio::select! {
            biased;
            () = retiring => {}
            () = stopping => tracing::error!("the node is stopping, though a method, a restore or a `Drop` is blocking its thread"),
            () = warning => {}
        }
    }

    /// At the end of a term, before the next begins. Nobody waits for it, since another node may be serving already.
    pub(in crate::durable) fn drop_ended_instances(self: &Arc<Self>, tenants: &[PublicKey]) {
        let (services, old) = (self.clone(), self.instances.outside_ledger(tenants));
        if !old.is_empty() && !self.core.has_stopped_work() {
            self.runtime.spawn(async move { services.drop_instances(old).await });
        }
    }

    async fn drop_instances(&self, mut old: Vec<Old>) {
        let (share, mut shares) = (old.len().div_ceil(THREADS), Vec::new());
        while !old.is_empty() {
            shares.push(old.split_off(old.len().saturating_sub(share)));
        }
        let drop_all = async |mut left: Vec<Old>| {
            loop {
                let pass =
                    self.blocking(move || Ok(left.into_iter().filter(|it| !it.try_dropping()).collect()));
                left = pass.await.unwrap_or_default();
                if left.is_empty() {
                    return;
                }
                sleep(REVIEW).await;
            }
        };
        join_all(shares.into_iter().map(drop_all)).await;
    }
}
