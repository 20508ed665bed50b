//! A lock for each key, so that slow work on one name holds up no other.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

pub(super) struct Slots<K, V>(Mutex<HashMap<K, Arc<AsyncMutex<V>>>>);

impl<K, V> Default for Slots<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Hash + Eq, V: Default> Slots<K, V> {
    pub async fn lock(&self, key: K) -> OwnedMutexGuard<V> {
        let slot = self.0.lock().entry(key).or_default().clone();
        slot.lock_owned().await
    }

    /// What `look` finds in the slots that nobody holds.
    pub fn peek<T>(&self, look: impl Fn(&V) -> Option<T>) -> Vec<(K, T)>
    where
        K: Clone,
    {
        let slots = self.0.lock();
        slots.iter().filter_map(|(key, slot)| Some((key.clone(), look(&*slot.try_lock().ok()?)?))).collect()
    }

    /// Forgets the slots that nobody holds or waits for, and that `keep` rejects.
    pub fn sweep(&self, mut keep: impl FnMut(&mut V) -> bool) {
        let mut slots = self.0.lock();
        slots.retain(|_, slot| Arc::get_mut(slot).is_none_or(|idle| keep(idle.get_mut())));
        shrink(&mut slots);
    }
}

/// Gives back the room that a burst left behind.
pub(super) fn shrink<K: Hash + Eq, V>(map: &mut HashMap<K, V>) {
    map.shrink_to(map.len() * 2);
}
