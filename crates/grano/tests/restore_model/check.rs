//! Comparing the fleet with the model.

use std::time::Duration;

use futures_util::future::join_all;
use grano::{ErrorKind, Result};
use tokio::time::{Instant, sleep};

use crate::estate::{Drawer, OWN, Paper};
use crate::model::{GrantId, Verdict};
use crate::steps::{Run, Way};

/// For the news that a live reference has broken, because its host has stopped or moved.
const FOR_NEWS: Duration = Duration::from_secs(45);

impl Run {
    pub async fn check(&self) -> Result<()> {
        let mut served = Vec::new();
        for index in 0..self.estate.nodes.len() {
            served.extend(self.estate.tenants(index).await?);
        }
        served.sort();
        assert_eq!(served, Vec::from_iter(self.model.living.keys().copied()), "each tenant has one home");

        for (&tenant, records) in &self.model.living {
            let (_, peer) = self.estate.find(tenant).await?;
            assert_eq!(
                peer.load::<Paper>(OWN).await?.edits().await?,
                records.edits,
                "tenant {tenant}'s paper"
            );
            let places = peer.load::<Drawer>(OWN).await?.places().await?;
            assert!(places.iter().copied().eq(records.saved.iter().map(|&it| it as u64)), "{places:?}");
        }
        join_all((0..self.ways.len()).map(|grant| self.check_grant(grant))).await;
        Ok(())
    }

    /// The edits of the paper that it leads to. `None` if nobody holds it.
    async fn try_grant(&self, grant: GrantId) -> Option<Result<Option<u32>>> {
        Some(match &self.ways[grant] {
            Way::Paper(ticket) => self.user.open::<Paper>(ticket).edits().await.map(Some),
            Way::Drawer(ticket) => self.user.open::<Drawer>(ticket).places().await.map(|_| None),
            Way::SavedBy(holder)
                if self.model.living.get(holder).is_some_and(|it| it.saved.contains(&grant)) =>
            {
                let drawer = self.estate.find(*holder).await.unwrap().1.load::<Drawer>(OWN).await.unwrap();
                drawer.get(grant as u64).edits().await.map(Some)
            }
            Way::SavedBy(_) => return None,
        })
    }

    async fn check_grant(&self, grant: GrantId) {
        let (verdict, end) = (self.model.verdict(grant), Instant::now() + FOR_NEWS);
        let outcome = loop {
            match self.try_grant(grant).await {
                Some(Err(error))
                    if error.is_broken() && verdict != Verdict::Fails && Instant::now() < end =>
                {
                    sleep(Duration::from_millis(20)).await
                }
                outcome => break outcome,
            }
        };
        let Some(outcome) = outcome else { return };
        let is_right = match (&outcome, &verdict) {
            (Ok(edits), Verdict::Works | Verdict::WorksOrRefused) => {
                edits.is_none_or(|it| it == self.model.living[&self.model.grants[grant].host].edits)
            }
            (Err(error), Verdict::Refused | Verdict::WorksOrRefused) => {
                matches!(error.kind(), ErrorKind::Refused | ErrorKind::Revoked)
            }
            (Err(_), Verdict::Fails) => true,
            _ => false,
        };
        assert!(is_right, "expected {verdict:?}, since {}, but got {outcome:?}", self.model.explain(grant));
    }
}
