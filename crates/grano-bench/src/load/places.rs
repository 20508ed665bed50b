//! Where one peer keeps its handles. Over all peers there are millions.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crossbeam_utils::CachePadded;
use fastrand::Rng;
use grano_vat::wire::prefetch;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

const PLACES_PER_LOCK: usize = 1024;
const MOST_LOCKS: usize = 256;

/// A row of places, each empty or filled: the hot references, then the slots, then received references.
///
/// A place stays locked while a message is sent on it. A large peer sends on several cores, so it has many locks.
pub struct Places<T> {
    stripes: Box<[CachePadded<Mutex<Stripe<T>>>]>,
    pub slots: Range<usize>,
    counts: CachePadded<Counts>,
    /// Empty places after the slots.
    vacant: Mutex<Vec<u32>>,
}

#[derive(Default)]
struct Counts {
    added: AtomicUsize,
    filled_slots: AtomicUsize,
    received: AtomicUsize,
}

/// Every nth place. Only the end of the row grows, so the rest needs no spare room, which huge pages would make resident.
struct Stripe<T> {
    fixed: Box<[Option<T>]>,
    added: Vec<Option<T>>,
}

/// One place, locked. Nobody may hold two.
pub struct Place<'a, T> {
    pub number: usize,
    content: MappedMutexGuard<'a, Option<T>>,
    all: &'a Places<T>,
}

impl<T> Stripe<T> {
    fn at(&mut self, index: usize) -> &mut Option<T> {
        let Some(added) = index.checked_sub(self.fixed.len()) else { return &mut self.fixed[index] };
        self.added.resize_with(self.added.len().max(added + 1), || None);
        &mut self.added[added]
    }
}

impl<T> Places<T> {
    pub fn new(slots: Range<usize>) -> Self {
        let count = (slots.end / PLACES_PER_LOCK).clamp(1, MOST_LOCKS);
        let fixed = || std::iter::repeat_with(|| None).take(slots.end.div_ceil(count)).collect();
        let stripes = (0..count).map(|_| Mutex::new(Stripe { fixed: fixed(), added: Vec::new() }).into());
        Self { stripes: stripes.collect(), slots, counts: Default::default(), vacant: Default::default() }
    }

    pub fn len(&self) -> usize {
        self.slots.end + self.counts.added.load(SeqCst)
    }

    pub fn lock(&self, number: usize) -> Place<'_, T> {
        let count = self.stripes.len();
        let content = MutexGuard::map(self.stripes[number % count].lock(), |it| it.at(number / count));
        Place { number, content, all: self }
    }

    pub fn filled(&self, number: usize) -> Option<Place<'_, T>> {
        Some(self.lock(number)).filter(|place| place.content.is_some())
    }

    /// An empty place for a received reference.
    pub fn spare(&self) -> Place<'_, T> {
        let vacant = self.vacant.lock().pop().map(|number| number as usize);
        self.lock(vacant.unwrap_or_else(|| self.slots.end + self.counts.added.fetch_add(1, SeqCst)))
    }

    pub fn pick_slot(&self, random: &mut Rng) -> Option<Place<'_, T>> {
        pick(random, self.to_share(), |number| self.filled(number))
    }

    /// A filled slot or a received reference.
    pub fn pick_target(&self, random: &mut Rng) -> Option<Place<'_, T>> {
        pick(random, self.to_call(), |number| self.filled(number))
    }

    /// The places among which each of those picks.
    pub fn to_share(&self) -> Range<usize> {
        if self.counts.filled_slots.load(Relaxed) > 0 { self.slots.clone() } else { 0..0 }
    }

    pub fn to_call(&self) -> Range<usize> {
        let has_any = self.counts.filled_slots.load(Relaxed) + self.counts.received.load(Relaxed) > 0;
        if has_any { self.slots.start..self.len() } else { 0..0 }
    }

    /// Hints that a place will be picked. Each of these three reads what the one before has loaded.
    pub fn prefetch(&self) {
        prefetch::line(&self.stripes);
        prefetch::line(&self.slots);
        prefetch::line(&self.counts);
    }

    pub fn prefetch_lock(&self, number: usize) {
        prefetch::line(&self.stripes[number % self.stripes.len()]);
    }

    pub fn prefetch_place(&self, number: usize) {
        let count = self.stripes.len();
        if let Some(mut stripe) = self.stripes[number % count].try_lock() {
            prefetch::value(stripe.at(number / count));
        }
    }
}

impl<T> Place<'_, T> {
    pub fn is_slot(&self) -> bool {
        self.all.slots.contains(&self.number)
    }

    pub fn is_for_received(&self) -> bool {
        self.number >= self.all.slots.end
    }

    fn count(&self) -> Option<&AtomicUsize> {
        let Counts { filled_slots, received, .. } = &*self.all.counts;
        self.is_slot().then_some(filled_slots).or(self.is_for_received().then_some(received))
    }

    pub fn get(&mut self) -> Option<&mut T> {
        self.content.as_mut()
    }

    pub fn take(&mut self) -> Option<T> {
        let content = self.content.take()?;
        self.count().inspect(|count| _ = count.fetch_sub(1, Relaxed));
        if self.is_for_received() {
            self.all.vacant.lock().push(self.number as u32);
        }
        Some(content)
    }

    pub fn put(&mut self, content: T) {
        if self.content.replace(content).is_none() {
            self.count().inspect(|count| _ = count.fetch_add(1, Relaxed));
        }
    }
}

/// A uniform pick among those for which `find` has something. Where they are rare, it is the next after a random point.
pub fn pick<T>(random: &mut Rng, range: Range<usize>, find: impl Fn(usize) -> Option<T>) -> Option<T> {
    if range.is_empty() {
        return None;
    }
    (0..32).find_map(|_| find(random.usize(range.clone()))).or_else(|| {
        let start = random.usize(range.clone());
        (start..range.end).chain(range.start..start).find_map(find)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_place_keeps_its_own_content_and_only_filled_ones_are_picked() {
        let (places, random) = (Places::new(3..5000), &mut Rng::with_seed(1));
        assert!(places.pick_target(random).is_none());
        (0..5000).for_each(|number| places.lock(number).put(number));
        (5000..5020).for_each(|number| places.spare().put(number));
        for number in (3..places.len()).filter(|&it| it != 5007) {
            assert_eq!(places.lock(number).take(), Some(number));
        }
        assert!(places.pick_slot(random).is_none());
        assert_eq!(places.pick_target(random).unwrap().number, 5007);
        assert_eq!((places.spare().number, places.len()), (5019, 5020));
    }
}
