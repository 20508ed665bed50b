//! Chores that are due later. Millions may wait, so they are rows in a heap and not tasks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use futures_lite::future::{or, yield_now};
use grano::Task;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Run;
use super::tenant::Tenant;
use crate::clock::{MILLISECOND, NEVER, Nanos};

/// Chores in one job. Arrivals and replies wait for a whole job.
const BATCH: usize = 16;
/// Chores are done at multiples of this, so that those which fall due together share a wake-up.
const STEP: Nanos = 5 * MILLISECOND;

/// Each names the serial of the object that it is meant for, since the place may have been reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// Drop a received reference at the end of its lifetime.
    Expire(u32),
    /// Call a broken reference once, drop it, and refill its place.
    Repair(u32),
    Refill,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    due_ms: i32,
    peer: u32,
    place: u32,
    chore: Chore,
}

impl Row {
    fn due(&self) -> Nanos {
        Nanos::from(self.due_ms) * MILLISECOND
    }
}

#[derive(Default)]
pub struct Agenda {
    rows: Mutex<BinaryHeap<Reverse<Row>>>,
    /// Held by the one repairer that waits for the next chore.
    watch: tokio::sync::Mutex<()>,
    has_new_first: Notify,
}

impl Agenda {
    fn push(&self, row: Row) {
        let mut rows = self.rows.lock();
        let is_first = rows.peek().is_none_or(|first| row.due_ms < first.0.due_ms);
        rows.push(Reverse(row));
        drop(rows);
        if is_first {
            self.has_new_first.notify_one();
        }
    }

    fn first_due(&self) -> Nanos {
        self.rows.lock().peek().map_or(NEVER, |first| first.0.due())
    }

    fn pop_due(&self, now: Nanos) -> Option<Row> {
        let mut rows = self.rows.lock();
        let first = rows.peek_mut().filter(|first| first.0.due() <= now)?;
        Some(PeekMut::pop(first).0)
    }
}

impl Run {
    /// What would fall due after the load is left to the drain.
    pub(super) fn schedule_chore(&self, at: Nanos, tenant: &Tenant, place: usize, chore: Chore) {
        if !self.is_draining(at) {
            let row =
                Row { due_ms: (at / MILLISECOND) as i32, peer: tenant.index, place: place as u32, chore };
            self.agenda.push(row);
        }
    }

    /// Starts the tasks that do all chores of the load, each when it is due.
    pub(super) fn start_chores(&'static self) -> Vec<Task<()>> {
        self.repairers.members.iter().map(|peer| peer.spawn(self.keep_up())).collect()
    }

    /// A repairer that falls behind leaves the watch to the next, so one more joins in at each step.
    async fn keep_up(&'static self) {
        loop {
            let watch = self.agenda.watch.lock().await;
            let mut now = self.next_step().await;
            while self.do_chores(now) {
                if self.is_draining(now) {
                    return;
                }
                now = self.next_step().await;
            }
            drop(watch);
            yield_now().await;
            while !self.do_chores(self.now()) {
                yield_now().await;
            }
        }
    }

    /// Sleeps until the next step at which a chore is due or the load is over, and returns the time.
    async fn next_step(&self) -> Nanos {
        let soonest = self.now() + 1;
        loop {
            let due = self.agenda.first_due().min(self.plan.load_end()).max(soonest);
            let step = due + (-due).rem_euclid(STEP);
            or(self.sleep_until(step), self.agenda.has_new_first.notified()).await;
            let now = self.now();
            if now >= step {
                return now;
            }
        }
    }

    /// Does a batch of the chores that are due, and says whether that was all of them.
    fn do_chores(&'static self, now: Nanos) -> bool {
        for _ in 0..BATCH {
            let Some(Row { peer, place, chore, .. }) = self.agenda.pop_due(now) else { return true };
            let tenant = self.tenant(peer);
            let mut place = tenant.places.lock(place as usize);
            let label = place.get().map(|held| held.label);
            let holds = |serial| label.filter(|label| label.object().serial == serial);
            match chore {
                Chore::Refill => self.refill(tenant, place.number),
                Chore::Expire(serial) if holds(serial).is_some() => {
                    tenant.take(&mut place).into_iter().for_each(|held| self.release(peer, held));
                }
                Chore::Repair(serial) if holds(serial).is_some_and(|label| label.is_condemned()) => {
                    self.repair(tenant, place);
                }
                Chore::Expire(_) | Chore::Repair(_) => {}
            }
        }
        false
    }
}
