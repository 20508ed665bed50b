//! Filling places, and replacing references that broke.

use std::ops::Range;

use grano::{Ref, Result};

use super::agenda::Chore;
use super::objects::{Desk, Thing};
use super::places::Place;
use super::tenant::{Held, Label, Tenant};
use super::{Run, Work};
use crate::check::{Kind, ObjectId};
use crate::clock::{Nanos, SECOND};

/// A peer waits up to this long before it repairs a reference.
const REPAIR_SPREAD: Nanos = 10 * SECOND;
/// The wait between tries of a repair step.
pub const RETRY: Nanos = SECOND;
/// Every place that a peer has.
pub const ALL: Range<usize> = 0..usize::MAX;

impl Run {
    fn repair_time(&self) -> Nanos {
        self.now() + fastrand::i64(0..REPAIR_SPREAD)
    }

    fn condemn(&self, tenant: &Tenant, place: usize, held: &mut Held) {
        self.count_broken_handle(tenant.index, &held.label, self.now());
        held.label.condemn();
        self.note_break(held);
        self.schedule_chore(self.repair_time(), tenant, place, Chore::Repair(held.label.object().serial));
    }

    pub(super) fn condemn_if_broken(&self, tenant: &Tenant, place: usize, held: &mut Held) {
        if !held.label.is_condemned() && Ref::failure(&held.reference).is_some() {
            self.condemn(tenant, place, held);
        }
    }

    /// Looks for broken references in those places.
    pub(super) async fn inspect(&self, tenant: &Tenant, places: Range<usize>) {
        self.visit_places(tenant, places, |mut place| {
            let number = place.number;
            place.get().into_iter().for_each(|held| self.condemn_if_broken(tenant, number, held));
        })
        .await;
    }

    /// `node` has announced that it restarted. Only objects of its new life can still be reached.
    pub(super) async fn condemn_earlier_lives(&'static self, node: usize, life: usize) {
        let first_serial = life as u32 * self.plan.numbers_per_life(node);
        let is_lost = |label: &Label| {
            let object = label.object();
            let of_new_life = object.node as usize == node && object.serial >= first_serial;
            self.plan.workload.node_of(label.host) == node && !of_new_life && !label.is_condemned()
        };
        for tenant in self.all_tenants() {
            self.visit_places(tenant, ALL, |mut place| {
                let number = place.number;
                if let Some(held) = place.get().filter(|held| is_lost(&held.label)) {
                    self.condemn(tenant, number, held);
                }
            })
            .await;
            futures_lite::future::yield_now().await;
        }
    }

    /// Visits a peer's places, a slice at a time, so that the node's other work goes on.
    pub(super) async fn visit_places(
        &self,
        tenant: &Tenant,
        places: Range<usize>,
        mut visit: impl FnMut(Place<Held>),
    ) {
        const SLICE: usize = 128;
        let end = places.end.min(tenant.places.len());
        for start in (places.start..end).step_by(SLICE) {
            if start > places.start {
                futures_lite::future::yield_now().await;
            }
            (start..end.min(start + SLICE)).for_each(|place| visit(tenant.places.lock(place)));
        }
    }

    pub(super) fn repair(&'static self, tenant: &'static Tenant, mut place: Place<Held>) {
        let Some(mut old) = tenant.take(&mut place) else { return };
        let peers = [tenant.index, old.label.host, old.label.host];
        let operation = self.begin(Kind::Upkeep, self.now(), peers, true);
        let reply = self.small_call(tenant.index, &mut old, None);
        self.release(tenant.index, old);
        self.work(Work::Repair, async move {
            let result = reply.await;
            self.end(&operation, Kind::Upkeep, result.as_ref().err(), self.now());
        });
        if !place.is_for_received() {
            self.refill(tenant, place.number);
        }
    }

    /// After a restart, each of the peer's slots and hot references is refilled at its own time.
    pub(super) async fn schedule_rebuild(&self, tenant: &Tenant) {
        self.visit_places(tenant, 0..tenant.places.slots.end, |place| {
            if place.is_slot() || place.number != tenant.index as usize {
                self.schedule_chore(self.repair_time(), tenant, place.number, Chore::Refill);
            }
        })
        .await;
    }

    /// Starts to fill an empty slot or hot place, and keeps trying.
    pub(super) fn refill(&'static self, tenant: &'static Tenant, place: usize) {
        let now = self.now();
        if self.is_draining(now) {
            return;
        }
        if place < tenant.places.slots.start {
            let host = place as u32;
            return self.await_refill(tenant, place, host, false, self.fetch_hot(tenant, host));
        }
        let contact = &tenant.contacts[tenant.contacts.partition_point(|it| it.slots.end <= place)];
        let host = contact.peer;
        match contact.desk().filter(|(desk, _)| Ref::failure(desk).is_none()) {
            Some((desk, era)) => {
                self.await_refill(tenant, place, host, self.is_stale_desk(host, era, now), desk.create());
            }
            None => self.schedule_chore(now + RETRY, tenant, place, Chore::Refill),
        }
    }

    fn await_refill(
        &'static self,
        tenant: &'static Tenant,
        place: usize,
        host: u32,
        stale: bool,
        reply: impl Future<Output = Result<(Ref<Thing>, ObjectId)>> + Send + 'static,
    ) {
        let operation = self.begin(Kind::Upkeep, self.now(), [tenant.index, host, host], stale);
        self.work(Work::Repair, async move {
            let result = reply.await;
            let now = self.now();
            self.end(&operation, Kind::Upkeep, result.as_ref().err(), now);
            match result {
                Ok((reference, object)) => {
                    let label = Label::new(host, object, self.plan.schedule.era(operation.scheduled));
                    self.fill(tenant, place, Held { reference, label });
                }
                Err(_) => self.schedule_chore(now + RETRY, tenant, place, Chore::Refill),
            }
        });
    }

    pub(super) fn fill(&self, tenant: &Tenant, place: usize, held: Held) {
        let mut place = tenant.places.lock(place);
        // The drain empties it under this lock, so the clock must be read under it too.
        if self.is_draining(self.now()) {
            self.release(tenant.index, held);
        } else {
            tenant.put(&mut place, held);
        }
    }

    pub(super) async fn fetch_hot(&self, tenant: &Tenant, host: u32) -> Result<(Ref<Thing>, ObjectId)> {
        let ticket = self.harness.desk_ticket(host).await?;
        tenant.peer().open::<Desk>(&ticket).hot().await
    }

    /// Opens the desk of one of the peer's contacts, in place of any that it held.
    pub(super) async fn open_desk(&self, tenant: &Tenant, contact: usize) -> Result<()> {
        let host = tenant.contacts[contact].peer;
        let era = self.plan.schedule.era(self.now());
        let ticket = self.harness.desk_ticket(host).await?;
        let desk = tenant.peer().open::<Desk>(&ticket).await?;
        let _old = tenant.contacts[contact].desk.lock().replace((desk, era));
        Ok(())
    }

    /// Opens the desk again whenever it breaks or its node restarts, until the load ends.
    pub(super) async fn tend_desk(&'static self, tenant: &'static Tenant, contact: usize) {
        let (host, slots) = (tenant.contacts[contact].peer, &tenant.contacts[contact].slots);
        let mut restarts = self.harness.restarts_of(self.plan.workload.node_of(host));
        loop {
            let watch = tenant.contacts[contact].desk().map(|(desk, era)| (Box::pin(desk.broken()), era));
            if let Some((broken, era)) = watch {
                let is_suspect =
                    || self.plan.schedule.blame(&[tenant.index, host], era, self.now()).is_some();
                tokio::select! {
                    // The slots are searched beside the reopening, which must not wait for that.
                    _ = broken => drop(self.repairers.next().spawn(self.inspect(tenant, slots.clone()))),
                    // Under overload the word can come long after the desk has been opened again.
                    _ = restarts.changed() => if !is_suspect() {
                        continue;
                    },
                }
                if self.is_draining(self.now()) {
                    return;
                }
                self.count_broken([tenant.index, host], era, self.now());
            }
            // Boxed, because most of these tasks only ever wait.
            Box::pin(self.reopen_desk(tenant, contact, host)).await;
            if self.is_draining(self.now()) {
                return;
            }
        }
    }

    async fn reopen_desk(&'static self, tenant: &Tenant, contact: usize, host: u32) {
        while !self.is_draining(self.now()) {
            let _pending = self.pending(Work::Repair);
            let operation = self.begin(Kind::Upkeep, self.now(), [tenant.index, host, host], false);
            let result = self.open_desk(tenant, contact).await;
            self.end(&operation, Kind::Upkeep, result.as_ref().err(), self.now());
            if result.is_ok() {
                return;
            }
            self.sleep(RETRY).await;
        }
    }
}
