//! Sees to it that a name's last instance has been dropped before its next is made.
//!
//! This belongs to the node rather than to a term, because an instance can outlast its term.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::{Cap, Pause, Result, WeakCap};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Services;
use super::records::{ObjectName, Space};
use super::slots::shrink;
use super::term::{LeaderTerm, moved};

/// How many milliseconds an eviction waits for running methods.
const EVICTION_TRIES: usize = 5000;

/// A hash of a peer's space and a name. Every minted object has a row, so the name itself is not kept.
type Key = [u8; 24];

fn key(space: Space, name: &ObjectName) -> Key {
    let hash = blake3::hash(&space.object(name));
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// The instances of saved and restored objects whose `Drop` has not returned.
#[derive(Default)]
pub(super) struct Instances(Arc<Register>);

#[derive(Default)]
struct Register {
    rows: Mutex<HashMap<Key, Vec<Instance>>>,
    serial: AtomicU64,
    /// Notified whenever an instance has been dropped.
    dropped: Notify,
}

#[derive(Clone)]
struct Instance {
    object: WeakCap,
    maker: Maker,
    serial: u64,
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
        let (register, key, serial) = (self.0.clone(), key(space, name), self.0.serial.fetch_add(1, Relaxed));
        let instance = Instance { object: object.downgrade().unwrap_or_default(), maker, serial };
        register.rows.lock().entry(key).or_insert_with(|| Vec::with_capacity(1)).push(instance);
        object.keep_until_dropped(scopeguard::guard(register, move |register| register.remove(key, serial)));
    }

    pub fn shrink(&self) {
        shrink(&mut self.0.rows.lock());
    }
}

impl Register {
    fn remove(&self, key: Key, serial: u64) {
        if let Entry::Occupied(mut row) = self.rows.lock().entry(key) {
            row.get_mut().retain(|instance| instance.serial != serial);
            if row.get().is_empty() {
                row.remove();
            }
        }
        self.dropped.notify_waiters();
    }

    async fn until_dropped(&self, key: Key, serial: u64) {
        loop {
            let dropped = self.dropped.notified();
            if !self.rows.lock().get(&key).is_some_and(|row| row.iter().any(|it| it.serial == serial)) {
                return;
            }
            dropped.await;
        }
    }
}

impl Services {
    /// Waits for the earlier instances of a name to be dropped. Its slot must be held.
    pub(super) async fn make_way(&self, term: &LeaderTerm, space: Space, name: &ObjectName) -> Result<()> {
        let (register, key) = (&self.instances.0, key(space, name));
        let earlier = register.rows.lock().get(&key).cloned();
        // The list could hold a later term's instance, which is in use.
        if term.is_ended() {
            return Err(moved());
        }
        for instance in earlier.into_iter().flatten() {
            match instance.object.upgrade() {
                None => register.until_dropped(key, instance.serial).await,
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
