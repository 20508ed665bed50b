//! The state machine: a group's records, and who may change them.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use futures_util::{Stream, StreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};

use super::{Command, LogId, Membership, Outcome, Snapshot, SnapshotMeta, Types};
use crate::{
    MemberId,
    batch::{self, Change},
    codec, keys,
    rule::Rule,
    store::{self, Put, Read, Store, Until},
};

/// Entries are written out in steps of about this many records, to bound memory while catching up.
const APPLY_RECORDS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub id: MemberId,
    /// See [`Folder::site`](crate::Folder::site).
    pub site: u128,
    /// Whether it stops serving when its lease runs out. If not, no keeper may take its place.
    pub leased: bool,
}

/// The latest leadership.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// Its number, or 0 if there has been none. The bits above the low 20 hold its first term.
    pub epoch: u64,
    /// `None` once it has been released.
    pub holder: Option<Holder>,
    pub stale: bool,
    /// The number of its latest write.
    #[serde(default)]
    pub written: u64,
}

impl Tenure {
    fn execute(
        &mut self,
        term: u64,
        command: Command,
        prefix: &[u8],
        puts: &mut Vec<Put>,
    ) -> io::Result<Outcome> {
        match command {
            Command::Begin { term: waited_in, .. } if waited_in != term => return Ok(Outcome::Fenced),
            Command::Begin { holder, stale, .. } => {
                let epoch = (self.epoch + 1).max(term << 20);
                *self = Self { epoch, holder: Some(holder), stale: self.stale || stale, written: 0 };
                return Ok(Outcome::Begun { epoch });
            }
            Command::Write { epoch, .. } | Command::Release { epoch }
                if (epoch != self.epoch || self.holder.is_none()) && Rule::FenceLeadership.holds() =>
            {
                return Ok(Outcome::Fenced);
            }
            Command::MarkStale => self.stale = true,
            Command::Release { .. } => self.holder = None,
            Command::Write { number: number @ 1.., .. }
                if number != self.written + 1 && Rule::NumberWrites.holds() =>
            {
                return Ok(if number > self.written { Outcome::Early } else { Outcome::Done });
            }
            Command::Write { changes, number, .. } => {
                self.written = self.written.max(number);
                for change in batch::changes(&changes)? {
                    match change {
                        Change::Put(key, value) => puts.push(([prefix, key].concat(), Some(value.to_vec()))),
                        Change::Delete(key) => puts.push(([prefix, key].concat(), None)),
                        Change::ClearStale => self.stale = false,
                    }
                }
            }
        }
        Ok(Outcome::Done)
    }
}

/// Saved in the same write as the records that it describes.
#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    applied: Option<LogId>,
    membership: Arc<Membership>,
    tenure: Tenure,
    generation: u64,
}

/// The last entry that a group has applied, and the generation of its records.
pub(crate) fn position(view: &dyn Read, home: MemberId) -> io::Result<(Option<LogId>, u64)> {
    let state: State = store::load(view, &keys::machine(home))?.unwrap_or_default();
    Ok((state.applied, state.generation))
}

pub(crate) fn has_keepers(view: &dyn Read, home: MemberId) -> io::Result<bool> {
    let state: State = store::load(view, &keys::machine(home))?.unwrap_or_default();
    Ok(state.membership.voter_ids().any(|id| id != home))
}

/// A snapshot is never built ahead of time: it is the store as it stands when a member needs it.
pub(crate) struct Image {
    pub tenure: Tenure,
    pub generation: u64,
    /// Where to read the records, if the snapshot is to be sent.
    pub view: Option<Box<dyn Read>>,
}

#[derive(Clone)]
pub(crate) struct Machine {
    home: MemberId,
    store: Arc<dyn Store>,
    state: Arc<RwLock<State>>,
    /// Grows as each write to the store begins, and again once it has ended.
    version: Arc<AtomicU64>,
    /// Told of everything but plain writes.
    changed: Arc<Notify>,
    lender: Arc<Mutex<()>>,
    /// In the clones that Raft holds.
    loan: Option<Arc<OwnedMutexGuard<()>>>,
}

impl Machine {
    pub(crate) fn load(home: MemberId, store: Arc<dyn Store>, changed: Arc<Notify>) -> io::Result<Self> {
        let state = store::load(&*store, &keys::machine(home))?.unwrap_or_default();
        Ok(Self {
            home,
            store,
            state: Arc::new(RwLock::new(state)),
            version: Arc::default(),
            changed,
            lender: Arc::default(),
            loan: None,
        })
    }

    /// A clone for Raft, once an earlier Raft has dropped its own. That one's worker outlives its shutdown.
    pub(crate) async fn lend(&self) -> Self {
        let mut lent = self.clone();
        lent.loan.replace(Arc::new(self.lender.clone().lock_owned().await));
        lent
    }

    /// Goes on in an empty generation, in one write with `puts`.
    pub(crate) async fn start_afresh(&self, generation: u64, puts: Vec<Put>) -> io::Result<()> {
        self.save(State { generation, ..State::default() }, puts, Until::Synced).await
    }

    pub(crate) fn applied(&self) -> Option<LogId> {
        self.state.read().applied
    }

    pub(crate) fn tenure(&self) -> Tenure {
        self.state.read().tenure
    }

    pub(crate) fn membership(&self) -> Arc<Membership> {
        self.state.read().membership.clone()
    }

    pub(crate) fn is_joint(&self) -> bool {
        self.state.read().membership.get_joint_config().len() > 1
    }

    pub(crate) fn generation(&self) -> u64 {
        self.state.read().generation
    }

    pub(crate) fn version(&self) -> Option<u64> {
        Some(self.version.load(SeqCst)).filter(|version| version % 2 == 0)
    }

    /// Runs `read` on the records' prefix, again if a snapshot replaced them meanwhile.
    pub(crate) fn read<T>(&self, read: impl Fn(&dyn Read, &[u8]) -> io::Result<T>) -> io::Result<T> {
        loop {
            let generation = self.generation();
            let result = read(&*self.store, &keys::records(self.home, generation));
            if generation == self.generation() {
                return result;
            }
        }
    }

    /// The store as it is now, and the prefix of the records in it.
    pub(crate) fn view(&self) -> io::Result<(Box<dyn Read>, Vec<u8>)> {
        self.read(|_, records| Ok((self.store.view()?, records.to_vec())))
    }

    async fn save(&self, state: State, mut puts: Vec<Put>, until: Until) -> io::Result<()> {
        puts.push((keys::machine(self.home), Some(codec::encode(&state))));
        self.version.fetch_add(1, SeqCst);
        self.store.write(puts, until).await?;
        self.version.fetch_add(1, SeqCst);
        *self.state.write() = state;
        Ok(())
    }
}

impl State {
    fn into_snapshot(self, view: Option<Box<dyn Read>>) -> Snapshot {
        Snapshot {
            meta: SnapshotMeta {
                last_log_id: self.applied,
                last_membership: Arc::unwrap_or_clone(self.membership),
            },
            snapshot: Image { tenure: self.tenure, generation: self.generation, view },
        }
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(self.state.read().clone().into_snapshot(None))
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.applied(), Arc::unwrap_or_clone(self.membership())))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        loop {
            let mut state = self.state.read().clone();
            let prefix = keys::records(self.home, state.generation);
            let (mut puts, mut replies, mut only_writes) = (Vec::new(), Vec::new(), true);
            while puts.len() < APPLY_RECORDS
                && let Some(next) = entries.next().await
            {
                let (entry, responder) = next?;
                state.applied = Some(entry.log_id);
                only_writes &= matches!(entry.payload, EntryPayload::Normal(Command::Write { .. }));
                let outcome = match entry.payload {
                    EntryPayload::Blank => Outcome::Done,
                    EntryPayload::Normal(command) => {
                        state.tenure.execute(entry.log_id.leader_id.term, command, &prefix, &mut puts)?
                    }
                    EntryPayload::Membership(membership) => {
                        state.membership = Membership::new(state.applied, membership).into();
                        Outcome::Done
                    }
                };
                replies.push((responder, outcome));
            }
            if replies.is_empty() {
                return Ok(());
            }
            let finished = puts.len() < APPLY_RECORDS;
            // No sync: after a crash the log, which is synced, is applied again.
            self.save(state, puts, Until::Visible).await?;
            for (responder, outcome) in replies {
                responder.into_iter().for_each(|responder| responder.send(outcome));
            }
            if !only_writes {
                self.changed.notify_one();
            }
            if finished {
                return Ok(());
            }
        }
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let Image { tenure, generation, .. } = image;
        let state = State {
            applied: meta.last_log_id,
            membership: meta.last_membership.clone().into(),
            tenure,
            generation,
        };
        self.save(state, Vec::new(), Until::Synced).await?;
        self.changed.notify_one();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let view = self.store.view()?;
        let state: Option<State> = store::load(&*view, &keys::machine(self.home))?;
        Ok(state.filter(|state| state.applied.is_some()).map(|state| state.into_snapshot(Some(view))))
    }
}
