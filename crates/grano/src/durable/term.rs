//! One leadership of a group's records, and the memory that is valid only within it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use grano_ledger::{Batch, Leadership, Lease};
use grano_vat::{Error, ErrorKind, Gate, GateSpec, PublicKey, Result, Tenure, Time, Vat};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::admission::{Admission, Budget, Place};
use super::counts::Counts;
use super::foundations::Facets;
use super::grant_gates::GrantGates;
use super::grants::Shares;
use super::ledger_error;
use super::load_check::Findings;
use super::migration::Verdicts;
use super::objects::Loaded;
use super::posts::{Office, Ringers};
use super::records::{self, Closing, Space};
use super::saved_refs::SavedRefs;
use super::slots::Slots;
use crate::tickets::GrantId;

/// How many records a scan reads at a time.
pub(super) const PAGE: usize = 1024;

/// A write that is queued in the ledger.
pub(super) type Commit = BoxFuture<'static, Result<()>>;

/// Gates and loaded objects end with their leadership, because the next member to lead may
/// change what they stand for.
pub(super) struct LeaderTerm {
    pub leadership: Leadership,
    pub core: Arc<Vat>,
    /// Grants of any other generation are closed.
    pub generation: u64,
    /// As it was when this term began.
    pub closing: Option<Closing>,
    pub tenure: Arc<Tenure>,
    pub began: Instant,
    /// Present if other nodes may hold gates of an earlier leadership, over links with this lease.
    pub old_lease: Option<Duration>,
    /// A keeper has led lately, or does now.
    pub was_kept: bool,
    /// A keeper has lately been dropped that may take the other members for stopped. See [`super::stays`].
    pub has_dropped: bool,
    /// When each keeper last renewed its lease to deliver for peers that have left it.
    pub stays: Mutex<HashMap<PublicKey, Instant>>,
    pub gates: GrantGates,
    pub findings: Findings,
    pub verdicts: Verdicts,
    pub posts: Office,
    /// Told when a listing has had to skip many grants that have ended.
    pub cluttered: Notify,
    budget: Budget,
    /// The peers whose removal has been queued. Nothing would sweep away a record that was written after that.
    removed: RwLock<HashSet<Space>>,
    /// Present in a [still](Self::still).
    pub still: Option<Still>,
    /// `None` after the end, because loaded objects hold their term.
    memories: Arc<RwLock<Option<Memories>>>,
}

type Memories = HashMap<Space, Arc<Memory>>;

/// What has committed, while later writes wait for the keepers.
pub(super) struct Still {
    version: u64,
    /// Completes when those writes can be read.
    pub settled: Shared<Commit>,
}

/// What one peer has in memory. Nothing here keeps an object alive for long.
pub(super) struct Memory {
    /// Held from reading one of its grants until acting on that, so that no revocation passes in between.
    /// It has the revocations under way.
    pub grants: Mutex<HashMap<GrantId, (records::ObjectName, Arc<Gate>)>>,
    pub objects: Slots<records::ObjectName, Option<Loaded>>,
    pub facets: Facets,
    pub shares: Shares,
    pub counts: Counts,
    pub saved_refs: SavedRefs,
    pub ringers: Ringers,
    budget: Budget,
}

impl Default for Memory {
    fn default() -> Self {
        let (grants, objects, facets, shares, counts, saved_refs, ringers) = Default::default();
        Self { grants, objects, facets, shares, counts, saved_refs, ringers, budget: Budget::of_a_tenant() }
    }
}

impl LeaderTerm {
    pub async fn begin(leadership: Leadership, core: &Arc<Vat>) -> Result<Self> {
        let tenure = Tenure::new();
        leadership.on_lease({
            let (tenure, core) = (tenure.clone(), core.clone());
            move |lease| match lease {
                Lease::Until(until) => tenure.extend(on_the_clock_of(&core, until)),
                Lease::Ended(_) => tenure.end(moved()),
            }
        });
        let mut term = Self {
            leadership,
            core: core.clone(),
            generation: 0,
            closing: None,
            tenure,
            began: Instant::now(),
            old_lease: None,
            was_kept: false,
            has_dropped: false,
            stays: Mutex::default(),
            gates: GrantGates::default(),
            findings: Findings::default(),
            verdicts: Verdicts::default(),
            posts: Office::default(),
            cluttered: Notify::new(),
            budget: Budget::of_a_ledger(),
            removed: RwLock::default(),
            still: None,
            memories: Arc::new(RwLock::new(Some(HashMap::new()))),
        };
        super::salvage::settle(&term).await?;
        term.generation = term.read(records::GENERATION)?.unwrap_or(0);
        term.closing = term.read(records::CLOSING)?;
        term.old_lease = term.read(records::LENT)?;
        term.was_kept = term.read::<()>(records::KEPT)?.is_some();
        // A force may have dropped both keepers.
        term.has_dropped =
            term.read::<()>(records::DROPPED)?.is_some() || term.was_kept && term.leadership.may_be_stale();
        if !term.is_at_home(core) && !std::mem::replace(&mut term.was_kept, true) {
            let mut batch = Batch::new();
            batch.put(records::KEPT, &[]);
            term.write(batch)?.await?;
        }
        if term.leadership.may_be_stale() {
            let untouched = term.closing.filter(|closing| !closing.has_granted);
            let closing = untouched.unwrap_or(Closing { from: term.generation, has_granted: false });
            term.closing = Some(closing);
            term.generation += 1;
            let mut batch = term.generation_record();
            batch.put(records::CLOSING, &records::to_bytes(&closing));
            // The records may be from before the mark was made.
            let lease = *term.old_lease.get_or_insert(core.config().lease);
            batch.put(records::LENT, &records::to_bytes(&lease));
            if term.has_dropped {
                batch.put(records::DROPPED, &[]);
            }
            batch.clear_stale();
            term.write(batch)?.await?;
        }
        Ok(term)
    }

    /// This term for an object that may still have a save in the queue. It writes nothing, and reads only until
    /// the records change. `None` if they are changing now.
    pub fn still(&self, settled: Shared<Commit>) -> Option<Arc<Self>> {
        Some(Arc::new(Self {
            still: Some(Still { version: self.leadership.version()?, settled }),
            leadership: self.leadership.clone(),
            core: self.core.clone(),
            tenure: self.tenure.clone(),
            stays: Mutex::default(),
            gates: GrantGates::default(),
            findings: Findings::default(),
            verdicts: Verdicts::default(),
            posts: Office::default(),
            cluttered: Notify::new(),
            budget: self.budget.clone(),
            removed: RwLock::default(),
            memories: self.memories.clone(),
            ..*self
        }))
    }

    /// An earlier release did not record its closings, nor what was granted between them.
    pub fn latest_closing(&self) -> Option<Closing> {
        self.closing.or(self.generation.checked_sub(1).map(|from| Closing { from, has_granted: false }))
    }

    /// For a batch that mints or reopens a grant.
    pub fn note_granting(&self, batch: &mut Batch) {
        if let Some(closing) = self.latest_closing().filter(|closing| !closing.has_granted) {
            batch.put(records::CLOSING, &records::to_bytes(&Closing { has_granted: true, ..closing }));
        }
    }

    fn generation_record(&self) -> Batch {
        let mut batch = Batch::new();
        batch.put(records::GENERATION, &records::to_bytes(&self.generation));
        batch
    }

    pub fn is_ended(&self) -> bool {
        self.tenure.failure().is_some()
    }

    pub fn end(&self) {
        self.tenure.end(moved());
        let memories = self.memories.write().take();
        drop(memories);
    }

    /// A gate that is open only while this term holds the lease.
    pub fn gate(&self, tag: u128) -> Arc<Gate> {
        Gate::new(GateSpec { tenure: Some(self.tenure.clone()), tag, ..GateSpec::default() })
    }

    pub fn memory_in_use(&self, space: Space) -> Option<Arc<Memory>> {
        self.memories.read().as_ref()?.get(&space).cloned()
    }

    pub fn memory(&self, space: Space) -> Arc<Memory> {
        self.memory_in_use(space)
            .or_else(|| Some(self.memories.write().as_mut()?.entry(space).or_default().clone()))
            .unwrap_or_default()
    }

    pub fn forget(&self, space: Space) {
        let memory = self.memories.write().as_mut().and_then(|memories| memories.remove(&space));
        drop(memory);
        self.findings.forget(space);
    }

    /// Drops the entries of gates and objects that have been freed.
    pub async fn sweep_memory(&self) {
        let memories: Vec<_> = self.memories.read().iter().flat_map(HashMap::values).cloned().collect();
        for memory in memories {
            memory.objects.sweep(Loaded::age).await;
            memory.facets.sweep();
            memory.shares.sweep().await;
            memory.counts.sweep().await;
            memory.saved_refs.sweep();
        }
        self.gates.sweep();
    }

    /// Queues a write behind all earlier ones. After an error here, nothing will be written.
    pub fn write(&self, batch: Batch) -> Result<Commit> {
        self.queue(batch, Leadership::write)
    }

    fn queue(
        &self,
        batch: Batch,
        write: impl FnOnce(&Leadership, Batch) -> grano_ledger::Commit,
    ) -> Result<Commit> {
        if self.still.is_some() {
            return Err(Error::failed("an earlier save still waits for the ledger: are its keepers up?"));
        }
        // The locks that order writes live in the memories, so none may be made without them.
        let commit =
            self.memories.read().as_ref().map(|_| write(&self.leadership, batch)).ok_or_else(moved)?;
        let hold = self.core.hold_clock();
        let commit = commit.map(|outcome| outcome.map_err(ledger_error)).inspect(move |_| drop(hold));
        // Unconstrained, or tokio could hide a refusal that is ready.
        let mut commit = tokio::task::unconstrained(commit).boxed();
        match (&mut commit).now_or_never() {
            Some(at_once) => at_once.map(|()| std::future::ready(Ok(())).boxed()),
            None => Ok(commit),
        }
    }

    pub fn admission(&self, space: Space) -> Admission {
        Admission { tenant: self.memory(space).budget.clone(), ledger: self.budget.clone() }
    }

    /// Like [`Self::write`], for a peer's removal. It is the last of that peer's writes.
    pub fn write_removal(&self, space: Space, batch: Batch) -> Result<Commit> {
        let mut removed = self.removed.write();
        self.write(batch).inspect(|_| _ = removed.insert(space))
    }

    /// Like [`Self::write`], for a peer's write that has been admitted. A full queue does not refuse it.
    pub fn write_in(&self, space: Space, place: Place, batch: Batch) -> Result<Commit> {
        self.write_holding(space, place, (), batch)
    }

    /// The same. The ledger keeps `place` and `held` until the write has ended, so its commit need not be polled.
    pub fn write_holding(
        &self,
        space: Space,
        place: Place,
        held: impl Send + 'static,
        batch: Batch,
    ) -> Result<Commit> {
        let removed = self.removed.read();
        if removed.contains(&space) {
            return Err(Error::not_delivered("the peer has been removed"));
        }
        self.queue(batch, |leadership, batch| leadership.write_admitted(batch, (place, held)))
    }

    /// Waits for a tenant's turn, and then for its write to commit. Run it in a task of its own: a
    /// future that its owner stopped polling would keep its place for ever.
    pub async fn write_in_turn(&self, space: Space, batch: Batch) -> Result<()> {
        let place = self.admission(space).admit(&batch).await;
        self.write_in(space, place, batch)?.await
    }

    /// Waits until every write queued so far can be read.
    pub async fn settle(&self) -> Result<()> {
        self.settling()?.await
    }

    pub fn settling(&self) -> Result<Commit> {
        self.write(self.generation_record())
    }

    pub fn read<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        let value = checked(&self.leadership, self.version(), self.leadership.get(key))?;
        value.map(|bytes| records::from_bytes(&bytes)).transpose()
    }

    fn version(&self) -> Option<u64> {
        self.still.as_ref().map(|still| still.version)
    }

    /// Whether the ledger has recorded the removal of this peer.
    pub fn has_removed(&self, peer: &PublicKey) -> Result<bool> {
        Ok(self.read::<()>(&records::tombstone_key(peer))?.is_some())
    }

    /// Whether any key has this prefix.
    pub fn has_any(&self, prefix: Vec<u8>) -> Result<bool> {
        Ok(self.scan_after(prefix, None, 1).next().transpose()?.is_some())
    }

    /// Every record under a prefix, as the rest of its key and its value.
    pub fn scan(&self, prefix: Vec<u8>) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + use<> {
        self.scan_after(prefix, None, PAGE)
    }

    /// Like [`Self::scan`], from after the key that ends in `after`, for a caller that may want only a few.
    pub fn scan_after(
        &self,
        prefix: Vec<u8>,
        after: Option<&[u8]>,
        wanted: usize,
    ) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + use<> {
        let (leadership, version) = (self.leadership.clone(), self.version());
        let mut page = Vec::new().into_iter();
        let (mut last, mut more) = (after.map(|after| [&prefix, after].concat()), true);
        let mut size = wanted.clamp(1, PAGE);
        std::iter::from_fn(move || {
            if page.len() == 0 && std::mem::take(&mut more) {
                let records =
                    match checked(&leadership, version, leadership.scan(&prefix, last.as_deref(), size)) {
                        Ok(records) => records,
                        Err(error) => return Some(Err(error)),
                    };
                more = !records.is_empty();
                size = PAGE.min(2 * size);
                last = records.last().map(|(key, _)| key.clone());
                page = records.into_iter();
            }
            page.next().map(|(key, value)| Ok((key[prefix.len()..].to_vec(), value)))
        })
    }
}

/// What a read found, unless it was for a `version` of the records that has passed.
fn checked<T>(leadership: &Leadership, version: Option<u64>, found: grano_ledger::Result<T>) -> Result<T> {
    if version.is_some() && leadership.version() != version {
        return Err(Error::failed("the ledger changed while it was being read"));
    }
    found.map_err(ledger_error)
}

/// The error of a call that met the end of a term before it started.
pub(super) fn moved() -> Error {
    Error::new(
        ErrorKind::NotDelivered,
        "this node is not serving the peer's ledger now: open the ticket again",
    )
}

/// Leases are in `CLOCK_BOOTTIME`, which a node on a test network does not follow. The node's
/// clock is read first, so that a pause between the two readings only shortens the lease.
fn on_the_clock_of(core: &Vat, since_boot: u64) -> Time {
    let now = core.now();
    let boot = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    let boot = boot.tv_sec as u64 * 1_000_000_000 + boot.tv_nsec as u64;
    Time(since_boot.saturating_add(now.0).saturating_sub(boot))
}
