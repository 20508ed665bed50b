//! Sees to it that a name's last instance has been dropped before its next is made.
//!
//! This belongs to the node rather than to a term, because an instance can outlast its term.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Cap, Gate, Pause, Result, WeakCap};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Services;
use super::records::{ObjectName, Space};
use super::slots::shrink;
use super::term::{LeaderTerm, moved};

/// How many milliseconds an eviction waits for running methods.
const EVICTION_TRIES: usize = 5000;

type Key = (Space, ObjectName);

/// The instances of saved and restored objects whose `Drop` has not returned.
#[derive(Default)]
pub(super) struct Instances {
    named: Arc<Mutex<BTreeMap<Arc<Key>, Vec<Instance>>>>,
    /// The objects that nothing can rebuild, by the numbers that their grants bear.
    unique: Mutex<HashMap<u128, Unique>>,
}

/// With the gates of its own that it has.
struct Unique(WeakCap, Vec<Arc<Gate>>);

/// Whether an object is alive, and none of its own gates has ended.
pub(super) fn is_fit(object: &WeakCap, gates: &[Arc<Gate>]) -> bool {
    let has_ended = |gate: &Arc<Gate>| {
        gate.is_closed() || gate.spec().tenure.as_ref().is_some_and(|it| it.failure().is_some())
    };
    object.is_alive() && !gates.iter().any(has_ended)
}

#[derive(Clone)]
struct Instance {
    object: WeakCap,
    maker: Maker,
    /// It has no permits, and closes once the instance has been dropped. A `watch` channel is six times as large.
    dropped: Arc<Semaphore>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Maker {
    /// Every reference to it has broken by the time that its name needs another instance.
    Node,
    /// It was minted in hand, and the program may go on using it.
    Program,
}

impl Instances {
    pub fn enrol(&self, space: Space, name: &ObjectName, object: &Cap, maker: Maker) {
        let (key, alive) = (Arc::new((space, name.clone())), Arc::new(Semaphore::new(0)));
        let instance =
            Instance { object: object.downgrade().unwrap_or_default(), maker, dropped: alive.clone() };
        self.named.lock().entry(key.clone()).or_insert_with(|| Vec::with_capacity(1)).push(instance);
        let all = self.named.clone();
        object.keep_until_dropped(scopeguard::guard(alive, move |alive| {
            alive.close();
            let mut all = all.lock();
            if let Some(instances) = all.get_mut(&key) {
                instances.retain(|instance| !instance.dropped.is_closed());
                if instances.is_empty() {
                    all.remove(&key);
                }
            }
        }));
    }

    /// Returns the number for its grants.
    pub fn enrol_unique(&self, object: &Cap, gates: Vec<Arc<Gate>>) -> u128 {
        let number = rand::random();
        self.unique.lock().insert(number, Unique(object.downgrade().unwrap_or_default(), gates));
        number
    }

    /// Whether the object with this number is here.
    pub fn has(&self, number: u128) -> bool {
        self.unique.lock().get(&number).is_some_and(|Unique(object, gates)| is_fit(object, gates))
    }

    pub fn shrink(&self) {
        let mut unique = self.unique.lock();
        unique.retain(|_, Unique(object, _)| object.is_alive());
        shrink(&mut unique);
    }
}

impl Services {
    /// Waits for the earlier instances of a name to be dropped. Its slot must be held.
    pub(super) async fn make_way(&self, term: &LeaderTerm, space: Space, name: &ObjectName) -> Result<()> {
        let earlier = self.instances.named.lock().get(&(space, name.clone())).cloned();
        // The list could hold a later term's instance, which is in use.
        if term.is_ended() {
            return Err(moved());
        }
        for instance in earlier.into_iter().flatten() {
            match instance.object.upgrade() {
                None => _ = instance.dropped.acquire().await,
                // Whoever keeps a broken reference must not keep the state, to be dropped at any time.
                Some(object) if instance.maker == Maker::Node => {
                    self.blocking(move || Ok(object.pause().is_some_and(|pause| evict(&pause)))).await?;
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}

/// Drops an object's state, unless a method keeps hold of it. This blocks.
pub(super) fn evict(object: &Pause) -> bool {
    (0..EVICTION_TRIES).any(|_| {
        object.empty() || {
            std::thread::sleep(Duration::from_millis(1));
            false
        }
    })
}
