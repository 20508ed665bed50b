//! Bringing a node's peers to the state in which the load starts, and back to it after a restart.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use grano::{Error, Ref};

use super::objects::mint_desk;
use super::repair::RETRY;
use super::tenant::{Held, Label, Tenant};
use super::{Plant, Run, Work};
use crate::check::Count;
use crate::clock::{MILLISECOND, SECOND, from_seconds};

/// How many steps of setup a node has under way at once.
const WINDOW: usize = 256;
const CREATE_BATCH: usize = 256;
/// For one contact. A large tenant can have 400,000 slots at one far host.
const BATCHES_AT_ONCE: usize = 8;
/// How long a node waits in setup for others to start.
const PATIENCE_S: i64 = 300;

impl Run {
    /// Runs `step` on the node's workers for every item, a window at a time.
    async fn for_each<T, F>(
        &'static self,
        items: impl IntoIterator<Item = T>,
        step: impl Fn(T) -> F,
    ) -> grano::Result<()>
    where
        F: Future<Output = grano::Result<()>> + Send + 'static,
    {
        let tasks = stream::iter(items).map(|item| self.spawn(step(item)));
        tasks.buffer_unordered(WINDOW).map(|result| result?).try_collect().await
    }

    /// Repeats a step that fails, as it does while other nodes have yet to start.
    pub(super) async fn patiently<T, F: Future<Output = grano::Result<T>>>(
        &self,
        step: impl Fn() -> F,
    ) -> grano::Result<T> {
        let give_up = crate::clock::monotonic() + PATIENCE_S * SECOND;
        loop {
            match step().await {
                Err(_) if crate::clock::monotonic() < give_up => self.sleep(RETRY / 4).await,
                result => return result,
            }
        }
    }

    /// Starts the node's peers, and gives out fresh tickets to their desks.
    async fn start_peers(&'static self) -> Result<()> {
        let start = |tenant: &'static Tenant| async move {
            let name = format!("peer-{}", tenant.index);
            tenant.set_peer(self.patiently(|| self.node.peer(&name)).await?);
            self.patiently(|| mint_desk(tenant.peer(), tenant.index)).await
        };
        let tickets = stream::iter(self.residents()).map(start).buffered(WINDOW).try_collect().await;
        self.harness.learn_desks(self.index, tickets.context("starting the peers")?);
        Ok(())
    }

    fn all_contacts(&'static self) -> impl Iterator<Item = (&'static Tenant, usize)> {
        self.residents().flat_map(|tenant| (0..tenant.contacts.len()).map(move |contact| (tenant, contact)))
    }

    pub async fn set_up(&'static self) -> Result<()> {
        let (workload, graph) = (&self.plan.workload, &self.plan.graph);
        self.start_peers().await?;
        self.for_each(self.all_contacts(), |(tenant, contact)| {
            self.patiently(move || self.set_up_contact(tenant, contact))
        })
        .await
        .context("filling the slots")?;

        let hot_places = self.residents().flat_map(|tenant| {
            (0..workload.hot_objects.count)
                .filter(|&host| host != tenant.index)
                .map(move |host| (tenant, host))
        });
        let fetch = |(tenant, host): (&'static Tenant, u32)| async move {
            let (reference, object) = self.patiently(|| self.fetch_hot(tenant, host)).await?;
            self.fill(tenant, host as usize, Held { reference, label: Label::new(host, object, 0) });
            Ok(())
        };
        self.for_each(hot_places, fetch).await.context("fetching the hot objects")?;

        let mints = self.residents().flat_map(|tenant| {
            let count = workload.persistent.initial as f64 * graph.weights[tenant.index as usize];
            std::iter::repeat_n(tenant, count.round() as usize)
        });
        let mint = move |tenant| async move {
            let Some((listed, ..)) = self.start_mint(tenant, self.now()) else { return Ok(()) };
            listed.await.inspect_err(|_| self.records.count(Count::BystanderErrors))
        };
        self.for_each(mints, |tenant| self.patiently(move || mint(tenant)))
            .await
            .context("minting the initial tokens")?;

        self.fetch_pages().await.context("making the saved objects")?;
        self.tend_desks();
        self.measure_round_trips().await.context("measuring round trips")
    }

    /// If a try fails, the next replaces its references, and its error is reported like any other.
    async fn set_up_contact(&'static self, tenant: &'static Tenant, contact: usize) -> grano::Result<()> {
        self.open_desk(tenant, contact).await?;
        let contact = &tenant.contacts[contact];
        let (host, slots, desk) = (contact.peer, &contact.slots, contact.desk().expect("just opened").0);
        let create = |start: usize| {
            desk.create_many(CREATE_BATCH.min(slots.end - start) as u32).map(move |created| (start, created))
        };
        let mut batches =
            stream::iter(slots.clone().step_by(CREATE_BATCH)).map(create).buffered(BATCHES_AT_ONCE);
        while let Some((start, mut created)) = batches.next().await {
            if start > slots.start && self.strikes(Plant::RoughSetup) {
                created = Err(Error::overloaded("planted"));
            }
            let created =
                created.inspect_err(|error| match error.is_broken() || Ref::failure(&desk).is_some() {
                    true => self.count_broken([tenant.index, host], 0, self.now()),
                    false => self.records.count(Count::BystanderErrors),
                })?;
            for (place, (reference, object)) in (start..).zip(created) {
                let place = &mut tenant.places.lock(place);
                tenant.take(place).into_iter().for_each(|old| self.release(tenant.index, old));
                tenant.put(place, Held { reference, label: Label::new(host, object, 0) });
            }
        }
        Ok(())
    }

    fn tend_desks(&'static self) {
        for (tenant, contact) in self.all_contacts() {
            self.repairers.next().spawn(self.tend_desk(tenant, contact));
        }
    }

    /// Times calls to the next node of each site.
    async fn measure_round_trips(&self) -> grano::Result<()> {
        let workload = &self.plan.workload;
        let others = (1..workload.nodes).map(|step| (self.index + step) % workload.nodes);
        for (site, record) in self.records.round_trips.iter().enumerate() {
            let Some(node) = others.clone().find(|&node| workload.site_of(node) == site) else { continue };
            let mut lowest = i64::MAX;
            for _ in 0..3 {
                lowest = lowest.min(self.patiently(|| self.harness.ping(node)).await?.round_trip);
                self.sleep(5 * MILLISECOND).await;
            }
            record.store((lowest / 1000).max(1) as u64, Relaxed);
        }
        Ok(())
    }

    /// After a restart: the peers come back, say so, and rebuild what they held.
    pub async fn recover(&'static self) -> Result<()> {
        self.relist_tokens().context("reading the token lists")?;
        self.start_peers().await?;
        self.harness.announce_restart();
        self.spawn(async move { self.must("fetching the saved objects", self.fetch_pages().await) });
        self.tend_desks();
        for tenant in self.residents() {
            self.schedule_rebuild(tenant).await;
        }
        Ok(())
    }

    /// Starts what the load phase needs besides arrivals.
    pub fn begin_load(&'static self) {
        self.linked_nodes()
            .iter()
            .filter_map(|key| self.harness.index_of(key))
            .for_each(|node| self.note_link(node));
        self.start_diaries();
        self.start_drills();
        self.start_pages();
        let workload = &self.plan.workload;
        for slow in workload.slow_peers.iter().filter(|slow| workload.node_of(slow.peer) == self.index) {
            let (peer, start) = (self.tenant(slow.peer).peer(), from_seconds(slow.at_s));
            let end = from_seconds(slow.at_s + slow.for_s);
            self.spawn(async move {
                // An interval that starts as another ends must come second.
                self.sleep_until(start + MILLISECOND).await;
                if self.now() < end {
                    peer.throttle(Some(slow.calls_per_s));
                    self.sleep_until(end).await;
                    peer.throttle(None);
                }
            });
        }
        if self.rig.plant.is_some() {
            self.work(Work::Call, self.plant_violation());
        }
    }
}
