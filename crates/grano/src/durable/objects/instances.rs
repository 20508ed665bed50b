//! Sees to it that a name's last instance has been dropped before its next is made.
//!
//! This belongs to the node rather than to a term, because an instance can outlast its term.

use std::collections::{BTreeMap, HashMap};
use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use grano_vat::{Cap, Gate, Pause, PublicKey, Result, Tenure, WeakCap};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::{ObjectName, Space};
use crate::durable::slots::shrink;
use crate::durable::{Services, within};

/// An instance whose methods run on for longer than this, once it is to be dropped, is *late*.
const FOR_METHODS: Duration = Duration::from_secs(5);
const REVIEW: Duration = Duration::from_millis(1);

/// Hashes of a peer's space, and of a name in it. Every loaded or minted object has a row, so neither itself is kept.
type Key = ([u8; 8], [u8; 16]);
/// With an instance's serial.
type Row = (Key, u64);

fn hash<const BYTES: usize>(bytes: &[u8]) -> [u8; BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

fn key(space: Space, name: &ObjectName) -> Key {
    (hash(space.all()), hash(&space.object(name)))
}

/// The instances of saved and restored objects whose `Drop` has not returned.
#[derive(Default)]
pub(in crate::durable) struct Instances {
    named: Arc<Register>,
    /// The objects that nothing can rebuild, by the numbers that their grants bear.
    unique: Mutex<HashMap<u128, Unique>>,
    /// When a stop waits no longer for those of its terms.
    pub(super) stop_deadline: OnceLock<Instant>,
}

#[derive(Default)]
struct Register {
    rows: Mutex<BTreeMap<Row, Instance>>,
    serial: AtomicU64,
    /// Notified whenever an instance has been dropped, or is late.
    changed: Notify,
    /// The many threads that drop instances take turns at the workers' locks, or they would crowd the workers out.
    pausing: Mutex<()>,
}

impl Register {
    fn under(&self, key: Key) -> Vec<(Row, Instance)> {
        self.rows.lock().range((key, 0)..=(key, u64::MAX)).map(|(row, it)| (*row, it.clone())).collect()
    }

    async fn until(&self, is_so: impl Fn(&BTreeMap<Row, Instance>) -> bool) {
        loop {
            let changed = self.changed.notified();
            if is_so(&self.rows.lock()) {
                return;
            }
            changed.await;
        }
    }

    async fn until_dropped(&self, row: Row) {
        self.until(|rows| !rows.contains_key(&row)).await
    }

    /// The mark lasts until the result is dropped.
    fn mark_late(&self, row: Row) -> impl Send {
        let mark = move |is_late| _ = self.rows.lock().entry(row).and_modify(|it| it.is_late = is_late);
        mark(true);
        self.changed.notify_waiters();
        scopeguard::guard(false, mark)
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
    /// See [`FOR_METHODS`]. Its successor is waiting.
    is_late: bool,
    /// That of the term in which it was made.
    tenure: Weak<Tenure>,
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::durable) enum Maker {
    /// It was loaded. Every reference to it has broken by the time that its name needs another instance.
    Ledger,
    /// The same for one that was restored, whose state lives outside the ledger.
    Restore,
    /// It was minted in hand, and the program may go on using it until its tenant has been away, or for good once
    /// another peer has it.
    Program,
    /// The same, for a type that allows copies. It is dropped only when its name is next opened here.
    ProgramsCopy,
}

impl Maker {
    fn is_program(self) -> bool {
        matches!(self, Maker::Program | Maker::ProgramsCopy)
    }
}

/// An instance whose term is over.
pub(super) struct Old {
    tenant: PublicKey,
    row: Row,
    object: WeakCap,
    register: Arc<Register>,
}

impl Old {
    /// Returns whether its `Drop` has returned, or it is to stay. This blocks.
    pub fn try_dropping(&self) -> bool {
        let Some(object) = self.object.upgrade() else {
            return !self.register.rows.lock().contains_key(&self.row);
        };
        // A restore function may have returned a neighbour's object.
        let is_own = object.local_peer().is_some_and(|it| it.key() == self.tenant);
        let turn = self.register.pausing.lock();
        let Some(pause) = object.pause().filter(|_| is_own) else { return true };
        // First, since its last method may hand it out.
        let is_idle = pause.is_idle();
        drop(turn);
        object.may_be_held() || is_idle && pause.empty() || {
            // The program may have called it before it was minted.
            pause.end_reading_calls();
            false
        }
    }
}

impl Instances {
    pub fn enrol(&self, term: &LeaderTerm, space: Space, name: &ObjectName, object: &Cap, maker: Maker) {
        let row = (key(space, name), self.named.serial.fetch_add(1, Relaxed));
        self.named.rows.lock().insert(
            row,
            Instance {
                object: object.downgrade().unwrap_or_default(),
                maker,
                is_late: false,
                tenure: Arc::downgrade(&term.tenure),
            },
        );
        object.keep_until_dropped(scopeguard::guard(self.named.clone(), move |named| {
            named.rows.lock().remove(&row);
            named.changed.notify_waiters();
        }));
    }

    /// Completes once a method of the name's last instance has kept the next one waiting for long.
    pub async fn until_late(&self, space: Space, name: &ObjectName) {
        let key = key(space, name);
        self.named.until(|rows| rows.range((key, 0)..=(key, u64::MAX)).any(|(_, it)| it.is_late)).await
    }

    /// These tenants' instances that have state outside the ledger.
    pub(super) fn outside_ledger(&self, tenants: &[PublicKey]) -> Vec<Old> {
        let of_tenant = |&tenant: &PublicKey| {
            let (space, rows) = (hash(Space::of(&tenant).all()), self.named.rows.lock());
            let all = rows.range(((space, [0; 16]), 0)..=((space, [u8::MAX; 16]), u64::MAX));
            let old = |(row, it): (&Row, &Instance)| Old {
                tenant,
                row: *row,
                object: it.object.clone(),
                register: self.named.clone(),
            };
            Vec::from_iter(all.filter(|(_, it)| matches!(it.maker, Maker::Restore | Maker::Program)).map(old))
        };
        tenants.iter().flat_map(of_tenant).collect()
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
                Some(object) if !instance.maker.is_program() || has_left => {
                    // A call that is deleting its facet's object needs some time to answer after that has returned.
                    let for_readers = if has_left { FOR_METHODS } else { 2 * FOR_METHODS };
                    self.drop_once_idle(&object, instance.maker, row, for_readers).await?;
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    async fn drop_once_idle(
        &self,
        object: &Cap,
        maker: Maker,
        row: Row,
        for_readers: Duration,
    ) -> Result<()> {
        let Some(pause) = object.pause().map(Arc::new) else { return Ok(()) };
        let (began, mut lateness) = (self.core.now(), None);
        loop {
            // First, since its last method may hand it out.
            let (is_idle, paused) = (pause.is_idle(), pause.clone());
            if maker.is_program() && object.may_be_held()
                || is_idle && self.blocking(move || Ok(paused.empty())).await?
            {
                return Ok(());
            }
            let waited = self.core.now() - began;
            if waited >= FOR_METHODS {
                lateness.get_or_insert_with(|| self.instances.named.mark_late(row));
            }
            if waited >= for_readers {
                // A long poll may be waiting for this very instance, which takes no more calls.
                pause.end_reading_calls();
            }
            within(&self.runtime, REVIEW, pending::<()>()).await;
        }
    }
}

/// Drops an object's state, unless a method keeps hold of it. This blocks.
pub(in crate::durable) fn evict(object: &Pause) -> bool {
    (0..FOR_METHODS.as_millis() / REVIEW.as_millis()).any(|_| {
        object.empty() || {
            std::thread::sleep(REVIEW);
            false
        }
    })
}
