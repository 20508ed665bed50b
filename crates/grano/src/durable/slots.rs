//! A lock for each key, so that slow work on one name holds up no other.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, Hash};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

/// How many slots a sweep looks at before it lets others in.
const SWEEP_STEP: usize = 256;

/// It is a tree, so that it never grows all at once, and a sweep can go on where it stopped.
pub(super) struct Slots<K, V>(Mutex<BTreeMap<Hashed<K>, Arc<AsyncMutex<V>>>>);

/// A key behind its hash, so that a search need not load the text of each key that it passes.
type Hashed<K> = (u64, K);

impl<K, V> Default for Slots<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Hash + Clone, V: Default> Slots<K, V> {
    pub async fn lock(&self, key: K) -> OwnedMutexGuard<V> {
        let key = (foldhash::fast::FixedState::default().hash_one(&key), key);
        let slot = self.0.lock().entry(key).or_default().clone();
        slot.lock_owned().await
    }

    /// What `look` finds in the slots that nobody holds, in the order of their keys.
    pub fn peek<T>(&self, look: impl Fn(&V) -> Option<T>) -> Vec<(K, T)> {
        let slots = self.0.lock();
        let found =
            slots.iter().filter_map(|((_, key), slot)| Some((key.clone(), look(&*slot.try_lock().ok()?)?)));
        let mut found = Vec::from_iter(found);
        drop(slots);
        found.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found
    }

    /// Forgets the slots that nobody holds or waits for, and that `keep` rejects.
    pub async fn sweep(&self, mut keep: impl FnMut(&mut V) -> bool) {
        let mut last = None;
        while let Some(key) = self.sweep_after(last, &mut keep) {
            last = Some(key);
            tokio::task::yield_now().await;
        }
    }

    /// Returns the last key that it looked at, if there may be more.
    fn sweep_after(
        &self,
        last: Option<Hashed<K>>,
        mut keep: impl FnMut(&mut V) -> bool,
    ) -> Option<Hashed<K>> {
        let (mut slots, start) = (self.0.lock(), last.map_or(Unbounded, Excluded));
        let end = slots.range((start.clone(), Unbounded)).nth(SWEEP_STEP - 1).map(|(key, _)| key.clone());
        let step = (start, end.clone().map_or(Unbounded, Included));
        slots
            .extract_if(step, |_, slot| Arc::get_mut(slot).is_some_and(|idle| !keep(idle.get_mut())))
            .for_each(drop);
        end
    }
}

/// Gives back the room that a burst left behind.
pub(super) fn shrink<K: Hash + Eq, V>(map: &mut HashMap<K, V>) {
    map.shrink_to(map.len() * 2);
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_sweep_lets_others_in_and_looks_at_each_slot_once() {
        let (slots, seen) = (Slots::<usize, usize>::default(), Cell::new(0));
        for key in 0..10_000 {
            *slots.lock(key).await = key;
        }
        let mut sweep = Box::pin(slots.sweep(|value| {
            seen.set(seen.get() + 1);
            *value % 2 == 0
        }));
        assert!((&mut sweep).now_or_never().is_none() && seen.get() <= SWEEP_STEP);
        let _held = slots.lock(9999).await;
        sweep.await;
        assert_eq!((seen.get(), slots.0.lock().len()), (9999, 5001));
    }
}
