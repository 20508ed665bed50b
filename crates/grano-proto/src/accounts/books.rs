//! The counts themselves. Each worker writes only its own, so counting a message shares no cache line.
//!
//! What one worker takes, another may give back. So a part by itself means nothing, and only the sum does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};

use crossbeam_utils::CachePadded;
use crate::dep::Mutex;
use smallvec::SmallVec;

use super::resource::{KINDS, RESOURCES, Resource};
use crate::ids::PeerId;
use crate::rules::Rule;

/// It has one writer at a time.
#[derive(Default)]
struct Count(AtomicIsize);

impl Count {
    #[inline(always)]
    fn get(&self) -> isize {
        self.0.load(Relaxed)
    }

    #[inline(always)]
    fn change(&self, by: isize) {
        self.0.store(self.get().wrapping_add(by), Relaxed);
    }
}

/// One worker's part of one account.
type Part = [Count; RESOURCES];
/// Its part of all the accounts, in bytes.
type Totals = CachePadded<[Count; KINDS]>;

fn sum<'a, const N: usize>(parts: impl Iterator<Item = &'a [Count; N]>) -> [isize; N] {
    parts.fold([0; N], |sums, part| std::array::from_fn(|index| sums[index].wrapping_add(part[index].get())))
}

/// Something may be given back before it is counted.
fn at_least_zero(count: isize) -> usize {
    count.max(0) as usize
}

#[derive(Default)]
struct Account {
    parts: Mutex<SmallVec<[Arc<Part>; 1]>>,
    /// The quotas that were set for tenants bind it only where they are above the defaults.
    is_the_nodes: AtomicBool,
}

#[derive(Default)]
struct Everyone {
    accounts: boxcar::Vec<Account>,
    closed: Mutex<Vec<PeerId>>,
    totals: boxcar::Vec<Arc<Totals>>,
}

pub(super) struct Books {
    everyone: Arc<Everyone>,
    /// By [`PeerId`]. A part is made when it is first needed.
    parts: Vec<Option<Arc<Part>>>,
    totals: Arc<Totals>,
}

impl Books {
    pub fn new() -> Books {
        Books::join(Arc::default())
    }

    /// The same books, for another worker.
    pub fn another(&self) -> Books {
        Books::join(self.everyone.clone())
    }

    fn join(everyone: Arc<Everyone>) -> Books {
        let totals = Arc::<Totals>::default();
        everyone.totals.push(totals.clone());
        Books { everyone, parts: Vec::new(), totals }
    }

    fn account(&self, owner: PeerId) -> &Account {
        &self.everyone.accounts[owner.0 as usize]
    }

    pub fn open(&self) -> PeerId {
        let Everyone { accounts, closed, .. } = &*self.everyone;
        closed.lock().pop().unwrap_or_else(|| PeerId(accounts.push(Account::default()) as u32))
    }

    /// No worker may count for it any more.
    pub fn close(&mut self, owner: PeerId) {
        let account = self.account(owner);
        for part in account.parts.lock().iter() {
            for (count, (kind, price)) in part.iter().zip(Resource::ALL.map(Resource::price)) {
                self.totals[kind as usize].change(count.0.swap(0, Relaxed).wrapping_mul(-(price as isize)));
            }
        }
        account.is_the_nodes.store(false, Relaxed);
        self.everyone.closed.lock().push(owner);
    }

    pub fn set_the_nodes(&self, owner: PeerId) {
        self.account(owner).is_the_nodes.store(true, Relaxed);
    }

    pub fn is_the_nodes(&self, owner: PeerId) -> bool {
        self.account(owner).is_the_nodes.load(Relaxed)
    }

    #[inline(always)]
    fn part(&self, owner: PeerId) -> Option<&Part> {
        self.parts.get(owner.0 as usize)?.as_deref()
    }

    #[inline]
    pub fn prefetch(&self, owner: PeerId) {
        self.part(owner).into_iter().for_each(grano_wire::prefetch::value);
    }

    #[inline(always)]
    pub fn change(&mut self, owner: PeerId, resource: Resource, by: isize) {
        let (kind, price) = resource.price();
        self.totals[kind as usize].change(by * price as isize);
        match self.part(owner) {
            Some(part) => part[resource as usize].change(by),
            None => self.add_part(owner)[resource as usize].change(by),
        }
    }

    #[cold]
    fn add_part(&mut self, owner: PeerId) -> &Part {
        let part = Arc::<Part>::default();
        self.account(owner).parts.lock().push(part.clone());
        self.parts.resize(self.parts.len().max(owner.0 as usize + 1), None);
        self.parts[owner.0 as usize].insert(part)
    }

    pub fn count(&self, owner: PeerId, resource: Resource) -> usize {
        let parts = self.account(owner).parts.lock();
        at_least_zero(
            each_workers(&parts).fold(0, |sum, part| sum.wrapping_add(part[resource as usize].get())),
        )
    }

    /// How many of each resource an owner has.
    pub fn used(&self, owner: PeerId) -> [usize; RESOURCES] {
        sum(each_workers(&self.account(owner).parts.lock())).map(at_least_zero)
    }

    /// The bytes of each kind that everyone has.
    pub fn totals(&self) -> [usize; KINDS] {
        sum(self.everyone.totals.iter().map(|(_, totals)| &***totals)).map(at_least_zero)
    }
}

#[inline(always)]
fn each_workers(parts: &[Arc<Part>]) -> impl Iterator<Item = &Part> {
    parts.iter().take(if Rule::SumEveryWorker.holds() { usize::MAX } else { 1 }).map(|part| &**part)
}
