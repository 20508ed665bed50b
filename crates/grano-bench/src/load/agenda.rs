//! Chores that are due later. Millions may wait, so they are rows in a heap and not tasks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use grano::Task;
use parking_lot::Mutex;

use super::Run;
use super::tenant::Tenant;
use crate::clock::{MILLISECOND, Nanos};

/// Chores in one job. Arrivals and replies wait for a whole job.
const BATCH: usize = 64;
/// While no chore is due, one repairer after another looks this often.
const LOOK: Nanos = 5 * MILLISECOND;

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

#[derive(Default)]
pub struct Agenda(Mutex<BinaryHeap<Reverse<Row>>>);

impl Agenda {
    fn pop_due(&self, now: Nanos) -> Option<Row> {
        let mut rows = self.0.lock();
        let first = rows.peek_mut().filter(|first| Nanos::from(first.0.due_ms) * MILLISECOND <= now)?;
        Some(PeekMut::pop(first).0)
    }
}

impl Run {
    /// What would fall due after the load is left to the drain.
    pub(super) fn schedule_chore(&self, at: Nanos, tenant: &Tenant, place: usize, chore: Chore) {
        if !self.is_draining(at) {
            let row =
                Row { due_ms: (at / MILLISECOND) as i32, peer: tenant.index, place: place as u32, chore };
            self.agenda.0.lock().push(Reverse(row));
        }
    }

    /// Starts the tasks that do all chores of the load, each when it is due.
    pub(super) fn start_chores(&'static self) -> Vec<Task<()>> {
        let members = &self.repairers.members;
        let round = LOOK * members.len() as Nanos;
        let keep_up = move |offset: Nanos| async move {
            loop {
                let now = self.now();
                if !self.do_chores(now) {
                    futures_lite::future::yield_now().await;
                } else if self.is_draining(now) {
                    return;
                } else {
                    self.sleep_until(now + round - (now - offset).rem_euclid(round)).await;
                }
            }
        };
        (0..).zip(members).map(|(turn, peer)| peer.spawn(keep_up(turn * LOOK))).collect()
    }

    /// Does a batch of the chores that are due, and says whether that was all of them.
    fn do_chores(&'static self, now: Nanos) -> bool {
        for _ in 0..BATCH {
            let Some(Row { peer, place, chore, .. }) = self.agenda.pop_due(now) else { return true };
            let (tenant, place) = (self.tenant(peer), place as usize);
            let mut holdings = tenant.holdings.lock();
            let label = holdings.get(place).map(|held| held.label);
            let holds = |serial| label.filter(|label| label.object().serial == serial);
            match chore {
                Chore::Refill => self.refill(tenant, &holdings, place),
                Chore::Expire(serial) if holds(serial).is_some() => {
                    holdings.take(place).into_iter().for_each(|held| self.release(peer, held));
                }
                Chore::Repair(serial) if holds(serial).is_some_and(|label| label.is_condemned()) => {
                    self.repair(tenant, &mut holdings, place);
                }
                Chore::Expire(_) | Chore::Repair(_) => {}
            }
        }
        false
    }
}
