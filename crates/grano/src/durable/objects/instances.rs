//! Sees to it that a name's last instance has been dropped before its next is made.
//!
//! This belongs to the node rather than to a term, because an instance can outlast its term.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_vat::{Cap, Gate, Pause, Result, Tenure, WeakCap};
use grano_vat::dep::Mutex;
use tokio::sync::Notify;

use crate::durable::Services;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::{ObjectName, Space};
use crate::durable::slots::shrink;

/// How many milliseconds an eviction waits for running methods.
const EVICTION_TRIES: usize = 5000;

/// A hash of a peer's space and a name. Every loaded or minted object has a row, so the name itself is not kept.
type Key = [u8; 24];

fn key(space: Space, name: &ObjectName) -> Key {
    let hash = blake3::hash(&space.object(name));
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// The instances of saved and restored objects whose `Drop` has not returned.
#[derive(Default)]
pub(in crate::durable) struct Instances {
    named: Arc<Register>,
    /// The objects that nothing can rebuild, by the numbers that their grants bear.
    unique: Mutex<HashMap<u128, Unique>>,
}

#[derive(Default)]
struct Register {
    /// By name and serial.
    rows: Mutex<BTreeMap<(Key, u64), Instance>>,
    serial: AtomicU64,
    /// Notified whenever an instance has been dropped.
    dropped: Notify,
}

impl Register {
    fn under(&self, key: Key) -> Vec<((Key, u64), Instance)> {
        self.rows.lock().range((key, 0)..=(key, u64::MAX)).map(|(row, it)| (*row, it.clone())).collect()
    }

    async fn until_dropped(&self, row: (Key, u64)) {
        loop {
            let dropped = self.dropped.notified();
            if !self.rows.lock().contains_key(&row) {
                return;
            }
            dropped.await;
        }
    }
}

/// With the gates of its own that it has.
struct Unique(WeakCap, Vec<Arc<Gate>>);

/// Whether an object is alive, and none of its own gates has ended.
pub(in crate::durable) fn is_fit(object: &WeakCap, gates: &[Arc<Gate>]) -> bool {
    let has_ended = |gate: &Arc<Gate>| {
        gate.is_closed() || gate.spec().tenure.as_ref().is_some_and(|it| it.failure().is_some())
    };
    object.is_alive() && !gates.iter().any(has_ended)
}

#[derive(Clone)]
struct Instance {
    object: WeakCap,
    maker: Maker,
    /// That of the term in which it was made.
    tenure: Weak<Tenure>,
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::durable) enum Maker {
    /// Every reference to it has broken by the time that its name needs another instance.
    Node,
    /// It was minted in hand, and the program may go on using it until its tenant has been away, or for good once
    /// another peer has it.
    Program,
}

impl Instances {
    pub fn enrol(&self, term: &LeaderTerm, space: Space, name: &ObjectName, object: &Cap, maker: Maker) {
        let row = (key(space, name), self.named.serial.fetch_add(1, Relaxed));
        self.named.rows.lock().insert(
            row,
            Instance {
                object: object.downgrade().unwrap_or_default(),
                maker,
                tenure: Arc::downgrade(&term.tenure),
            },
        );
        object.keep_until_dropped(scopeguard::guard(self.named.clone(), move |named| {
            named.rows.lock().remove(&row);
            named.dropped.notify_waiters();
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
    pub(in crate::durable) async fn make_way(
        &self,
        term: &LeaderTerm,
        space: Space,
        name: &ObjectName,
    ) -> Result<()> {
        let earlier = self.instances.named.under(key(space, name));
        // The list could hold a later term's instance, which is in use.
        if term.is_ended() {
            return Err(moved());
        }
        for (row, instance) in earlier {
            let has_left = instance.tenure.as_ptr() != Arc::as_ptr(&term.tenure);
            match instance.object.upgrade() {
                None => self.instances.named.until_dropped(row).await,
                // Whoever keeps a broken reference must not keep the state, to be dropped at any time.
                Some(object) if instance.maker == Maker::Node || has_left => {
                    let Some(pause) = object.pause().map(Arc::new) else { continue };
                    let try_evicting = |pause: Arc<Pause>| {
                        let (object, is_in_hand) = (object.clone(), instance.maker == Maker::Program);
                        self.blocking(move || Ok(evict_unless(&pause, || is_in_hand && may_be_held(&object))))
                    };
                    // A facet's own method may be what needs the next instance, as when it deletes its object.
                    while !try_evicting(pause.clone()).await? && has_left {
                        // A long poll may be waiting for this very instance, which takes no more calls.
                        pause.end_reading_calls();
                    }
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}

/// Whether another peer may have a reference to it that still works. No object is dropped under one.
fn may_be_held(object: &Cap) -> bool {
    object.was_given_for_good() && object.local_peer().is_some_and(|host| !host.is_removed())
}

/// Drops an object's state, unless a method keeps hold of it. This blocks.
pub(in crate::durable) fn evict(object: &Pause) -> bool {
    evict_unless(object, || false)
}

/// The same, but an object that `is_spared` is left as it is.
fn evict_unless(object: &Pause, is_spared: impl Fn() -> bool) -> bool {
    (0..EVICTION_TRIES).any(|_| {
        // First, since its last method may hand it out.
        let is_idle = object.is_idle();
        is_spared() || is_idle && object.empty() || {
            std::thread::sleep(Duration::from_millis(1));
            false
        }
    })
}
