//! One leadership of a group's records, and the memory that is valid only within it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use grano_ledger::{Batch, Clock, Leadership, Lease};
use grano_vat::{Error, ErrorKind, Gate, GateSpec, PublicKey, Result, SecretKey, Tenure, Time, Vat};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::durable::counts::Counts;
use crate::durable::files;
use crate::durable::grants::Shares;
use crate::durable::grants::gates::GrantGates;
use crate::durable::leadership::admission::{Admission, Budget, Place};
use crate::durable::leadership::loans::Remainder;
use crate::durable::leadership::tenancy::Tenancy;
use crate::durable::ledger_error;
use crate::durable::moves::Moves;
use crate::durable::moves::passes::Passes;
use crate::durable::objects::finding::Loaded;
use crate::durable::objects::foundations::Facets;
use crate::durable::posts::{Office, Ringers};
use crate::durable::records::{self, Space};
use crate::durable::saved_refs::SavedRefs;
use crate::durable::slots::Slots;
use crate::durable::versions::load_check::Findings;
use crate::durable::versions::migration::Verdicts;
use crate::tickets::GrantId;

/// How many records a scan reads at a time.
pub(in crate::durable) const PAGE: usize = 1024;

/// A write that is queued in the ledger.
pub(in crate::durable) type Commit = BoxFuture<'static, Result<()>>;

/// Gates and loaded objects end with their leadership, because the next member to lead may
/// change what they stand for.
///
/// Each tenant works under a [term of its own](crate::durable::leadership::tenancy), which also ends if that tenant moves.
pub(in crate::durable) struct LeaderTerm {
    common: Arc<Common>,
    /// See [`crate::durable::recovery::closings`].
    pub generation: u64,
    pub tenure: Arc<Tenure>,
    /// Drawn at random for each tenant's term.
    pub mark: u64,
    /// Present in a tenant's term.
    pub tenancy: Option<Arc<Tenancy>>,
    /// Present in a [still](Self::still).
    pub still: Option<Still>,
}

impl std::ops::Deref for LeaderTerm {
    type Target = Common;

    fn deref(&self) -> &Common {
        &self.common
    }
}

/// What a ledger's term shares with those of its tenants.
pub(in crate::durable) struct Common {
    pub leadership: Leadership,
    pub core: Arc<Vat>,
    pub began: Instant,
    /// Present if other nodes may hold gates of an earlier leadership, over links with this lease.
    pub old_lease: Option<Duration>,
    /// The same for its notices that may be waiting at listeners.
    pub old_notices: Option<Duration>,
    pub remainder: Option<Remainder>,
    /// A keeper has led lately, or does now.
    pub was_kept: bool,
    /// The ledger has that mark now.
    pub is_marked_kept: AtomicBool,
    /// A keeper has lately been dropped that may take the other members for stopped. See [`crate::durable::leadership::stays`].
    pub has_dropped: bool,
    /// When each keeper last renewed its lease to deliver for peers that have left it.
    pub stays: Mutex<HashMap<PublicKey, Instant>>,
    pub gates: GrantGates,
    pub findings: Findings,
    pub verdicts: Verdicts,
    pub posts: Office,
    pub uploads: files::Pace,
    pub room: files::Room,
    /// Told when a listing has had to skip many grants that have ended.
    pub cluttered: Notify,
    budget: Budget,
    /// The peers whose removal has been queued. Nothing would sweep away a record that was written after that.
    removed: RwLock<HashSet<Space>>,
    pub moves: Moves,
    /// Empty after the end.
    pub tenancies: RwLock<HashMap<Space, Arc<LeaderTerm>>>,
    /// `None` after the end, because loaded objects hold their term.
    memories: RwLock<Option<Memories>>,
}

type Memories = HashMap<Space, Arc<Memory>>;

/// What has committed, while later writes wait for the keepers.
#[derive(Clone)]
pub(in crate::durable) struct Still {
    version: u64,
    /// Completes when those writes can be read.
    pub settled: Shared<Commit>,
}

/// What one peer has in memory. Nothing here keeps an object alive for long.
pub(in crate::durable) struct Memory {
    /// Held from reading one of its grants until acting on that, so that no revocation passes in between.
    /// It has the revocations under way.
    pub grants: Mutex<HashMap<GrantId, (records::ObjectName, Arc<Gate>)>>,
    pub objects: Slots<records::ObjectName, Option<Loaded>>,
    pub facets: Facets,
    pub shares: Shares,
    pub counts: Counts,
    pub saved_refs: SavedRefs,
    pub files: files::Quota,
    pub ringers: Ringers,
    pub passes: Passes,
    budget: Budget,
}

impl Default for Memory {
    fn default() -> Self {
        let (grants, objects, facets, shares, counts, saved_refs, files, ringers) = Default::default();
        Self {
            grants,
            objects,
            facets,
            shares,
            counts,
            saved_refs,
            files,
            ringers,
            passes: Passes::default(),
            budget: Budget::of_a_tenant(),
        }
    }
}

impl LeaderTerm {
    pub async fn begin(leadership: Leadership, core: &Arc<Vat>, clock: Arc<dyn Clock>) -> Result<Self> {
        let tenure = Tenure::new();
        leadership.on_lease({
            let (tenure, core) = (tenure.clone(), core.clone());
            move |lease| match lease {
                Lease::Until(until) => tenure.extend(on_the_clock_of(&core, &*clock, until)),
                Lease::Ended(_) => tenure.end(moved()),
            }
        });
        let common = Common {
            leadership,
            core: core.clone(),
            began: Instant::now(),
            old_lease: None,
            old_notices: None,
            remainder: None,
            was_kept: false,
            is_marked_kept: false.into(),
            has_dropped: false,
            stays: Mutex::default(),
            gates: GrantGates::default(),
            findings: Findings::default(),
            verdicts: Verdicts::default(),
            posts: Office::default(),
            uploads: files::Pace::default(),
            room: files::Room::default(),
            cluttered: Notify::new(),
            budget: Budget::of_a_ledger(),
            removed: RwLock::default(),
            moves: Moves::default(),
            tenancies: RwLock::default(),
            memories: RwLock::new(Some(HashMap::new())),
        };
        let mut term =
            Self { common: Arc::new(common), generation: 0, tenure, mark: 0, tenancy: None, still: None };
        crate::durable::recovery::salvage::settle(&term).await?;
        term.generation = term.read(records::GENERATION)?.unwrap_or(0);
        let mut old_lease = term.read(records::LENT)?;
        let mut was_kept = term.read::<()>(records::KEPT)?.is_some();
        // A force may have dropped both keepers.
        let has_dropped =
            term.read::<()>(records::DROPPED)?.is_some() || was_kept && term.leadership.may_be_stale();
        if !term.is_at_home(core) && !std::mem::replace(&mut was_kept, true) {
            let mut batch = Batch::new();
            batch.put(records::KEPT, &[]);
            term.write(batch)?.await?;
        }
        if term.leadership.may_be_stale() {
            let mut batch = term.close_grants().await?;
            // The records may be from before the mark was made.
            batch.put(records::LENT, &records::to_bytes(old_lease.get_or_insert(core.config().lease)));
            if has_dropped {
                batch.put(records::DROPPED, &[]);
            }
            batch.put(records::UNASKED, &[]);
            batch.clear_stale();
            term.write(batch)?.await?;
        }
        let (old_notices, remainder) = (term.read(records::NOTIFIED)?, term.read(records::REMAINDER)?);
        term.tenure.hold_notices();
        let it = Arc::get_mut(&mut term.common).expect("it has no tenant yet");
        (it.old_notices, it.remainder) = (old_notices, remainder);
        (it.old_lease, it.was_kept, it.has_dropped) = (old_lease, was_kept, has_dropped);
        it.is_marked_kept = was_kept.into();
        Ok(term)
    }

    /// The same term, for making one that differs in part.
    pub fn copy(&self) -> Self {
        let Self { common, tenure, tenancy, .. } = self;
        Self {
            common: common.clone(),
            tenure: tenure.clone(),
            tenancy: tenancy.clone(),
            still: None,
            ..*self
        }
    }

    /// This term for an object that may still have a save in the queue. It writes nothing, and reads only until
    /// the records change. `None` if they are changing now.
    pub fn still(&self, settled: Shared<Commit>) -> Option<Arc<Self>> {
        let still = Some(Still { version: self.leadership.version()?, settled });
        Some(Arc::new(Self { still, ..self.copy() }))
    }

    pub fn is_ended(&self) -> bool {
        self.tenure.failure().is_some()
    }

    pub fn end(&self) {
        self.tenure.end(moved());
        let memories = self.memories.write().take();
        let tenancies = std::mem::take(&mut *self.tenancies.write());
        drop((memories, tenancies));
    }

    /// A gate that is open only while this term holds the lease.
    pub fn gate(&self, tag: u128) -> Arc<Gate> {
        debug_assert!(self.tenancy.is_some(), "a gate must end when its tenant moves");
        Gate::new(GateSpec { tenure: Some(self.tenure.clone()), tag, ..GateSpec::default() })
    }

    pub fn memory_in_use(&self, space: Space) -> Option<Arc<Memory>> {
        self.memories.read().as_ref()?.get(&space).filter(|_| !self.is_over()).cloned()
    }

    pub fn memory(&self, space: Space) -> Arc<Memory> {
        let new = || {
            let mut memories = self.memories.write();
            Some(memories.as_mut().filter(|_| !self.is_over())?.entry(space).or_default().clone())
        };
        self.memory_in_use(space).or_else(new).unwrap_or_default()
    }

    pub fn forget(&self, space: Space) {
        let own = self.tenancies.write().remove(&space);
        own.iter().flat_map(|own| &own.tenancy).for_each(|it| it.is_sealed.store(true, SeqCst));
        self.forget_memory(space);
    }

    pub fn forget_memory(&self, space: Space) {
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

    /// Like [`Self::write`], for a small write that a full queue must not refuse.
    pub fn write_regardless(&self, batch: Batch) -> Result<Commit> {
        self.queue(batch, Leadership::write_admitted)
    }

    fn queue(
        &self,
        batch: Batch,
        write: impl FnOnce(&Leadership, Batch) -> grano_ledger::Commit,
    ) -> Result<Commit> {
        if self.still.is_some() {
            return Err(Error::failed(crate::waiting_home::SAVE_WAITS));
        }
        let noted = self.moves.note(self, &batch)?;
        self.tenancy.iter().for_each(|it| _ = it.bytes_saved.fetch_add(batch.size() as u64, Relaxed));
        // The locks that order writes live in the memories, so none may be made without them.
        let commit =
            self.memories.read().as_ref().map(|_| write(&self.leadership, batch)).ok_or_else(moved)?;
        drop(noted);
        let commit = commit.map(|outcome| outcome.map_err(ledger_error));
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

    /// For a peer that is being restored. The term that it had before writes nothing.
    pub fn undo_removal(&self, space: Space) {
        self.removed.write().remove(&space);
    }

    /// Like [`Self::write`], for a peer's write that has been admitted. A full queue does not refuse it.
    pub fn write_in(&self, space: Space, place: Place, batch: Batch) -> Result<Commit> {
        Ok(self.write_holding(space, (), batch)?.inspect(move |_| drop(place)).boxed())
    }

    /// The same, but the ledger keeps `held`, which has the write's place, until the outcome is known. So nobody need poll.
    pub fn write_holding(&self, space: Space, held: impl Send + 'static, batch: Batch) -> Result<Commit> {
        let removed = self.removed.read();
        if removed.contains(&space) {
            return Err(Error::not_delivered("the peer has been removed"));
        }
        self.queue(batch, |leadership, batch| leadership.write_holding(batch, held))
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
        self.write(Batch::new())
    }

    pub fn read<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.read_bytes(key)?.map(|bytes| records::from_bytes(&bytes)).transpose()
    }

    pub fn read_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.checked(self.leadership.get(key))
    }

    /// Every whole key under a prefix. It reads no value.
    pub fn keys_under(&self, prefix: Vec<u8>) -> impl Iterator<Item = Result<Vec<u8>>> + use<> {
        let (term, mut after) = (Self { still: self.still.clone(), ..self.copy() }, Some(None::<Vec<u8>>));
        let pages = std::iter::from_fn(move || {
            let page = term.checked(term.leadership.keys(&prefix, after.take()?.as_deref(), PAGE));
            after = page.iter().flatten().next_back().cloned().map(Some);
            Some(page.map_or_else(|error| vec![Err(error)], |keys| keys.into_iter().map(Ok).collect()))
        });
        pages.flatten()
    }

    /// What a read found, unless the records may no longer be those of this term.
    fn checked<T>(&self, found: grano_ledger::Result<T>) -> Result<T> {
        if self.still.as_ref().is_some_and(|still| self.leadership.version() != Some(still.version)) {
            return Err(Error::failed(crate::waiting_home::LEDGER_CHANGED));
        }
        if self.is_over() { Err(moved()) } else { found.map_err(ledger_error) }
    }

    /// The ledger's peers, by name.
    pub fn peer_keys(&self) -> Result<HashMap<String, SecretKey>> {
        let read = |(name, seed): (_, Vec<u8>)| {
            let name = String::from_utf8(name).map_err(records::unreadable)?;
            Ok((name, SecretKey::from_seed(records::from_bytes(&seed)?)))
        };
        self.scan(records::PEERS.to_vec()).map(|record| record.and_then(read)).collect()
    }

    /// Whether the ledger has recorded the removal of this peer.
    pub fn has_removed(&self, peer: &PublicKey) -> Result<bool> {
        Ok(self.read::<()>(&records::tombstone_key(peer))?.is_some())
    }

    /// Whether it has, and not just for a restore. Only then has all that rests on the peer's grants ended.
    pub fn has_removed_for_good(&self, peer: &PublicKey) -> Result<bool> {
        Ok(self.read_bytes(&records::tombstone_key(peer))?.is_some_and(|it| it.is_empty()))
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
        let term = Self { still: self.still.clone(), ..self.copy() };
        let mut page = Vec::new().into_iter();
        let (mut last, mut more) = (after.map(|after| [&prefix, after].concat()), true);
        let mut size = wanted.clamp(1, PAGE);
        std::iter::from_fn(move || {
            if page.len() == 0 && std::mem::take(&mut more) {
                let records = match term.checked(term.leadership.scan(&prefix, last.as_deref(), size)) {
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

/// The error of a call that met the end of a term before it started.
pub(in crate::durable) fn moved() -> Error {
    Error::new(
        ErrorKind::NotDelivered,
        "this node is not serving the peer's ledger now: open the ticket again",
    )
}

/// The node's clock is read first, so that a pause between the two readings only shortens the lease.
fn on_the_clock_of(core: &Vat, ledgers: &dyn Clock, until: u64) -> Time {
    let now = core.now();
    Time(until.saturating_add(now.0).saturating_sub(ledgers.now().as_nanos() as u64))
}
