use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use parking_lot::Mutex;

use super::STEP;
use crate::{
    MemberId, backup, codec,
    history::Fork,
    keys,
    raft::LogId,
    store::{self, Done, MemoryStore, Put, Read, Store, Until, Visit},
};

/// The contents of a disk.
#[derive(Clone, Default)]
pub(super) struct Image(MemoryStore);

impl Image {
    /// What the real store leaves after it has set a damaged one aside.
    pub(super) fn replacing_damage() -> Self {
        let image = Self::default();
        image.0.apply(vec![(keys::REPLACED.to_vec(), Some(Vec::new()))]);
        image
    }

    /// The same contents, as a release from before histories had names would have left them.
    pub(super) fn unnamed(self, home: MemberId) -> Self {
        self.0.apply(vec![(keys::history(home), None)]);
        self
    }

    /// The same contents, as format 4 has them: a start alone began no history.
    pub(super) fn of_format_4(self, home: MemberId) -> Self {
        type Label = (u64, Vec<(u64, LogId, Fork)>, Option<(MemberId, LogId)>, bool);
        let Some((root, branches, ..)) = store::load::<Label>(&self.0, &keys::history(home)).unwrap() else {
            return self;
        };
        let losses: Vec<_> =
            branches.iter().filter(|it| it.2 != Fork::Start).map(|it| (it.0, it.1)).collect();
        // The true start is gone with the later histories' labels, and this is no later.
        let start = Some((home, losses.last().map_or(LogId::new(1.into(), 0), |it| it.1)));
        self.0.apply(vec![(keys::history(home), Some(codec::encode(&(root, losses, start))))]);
        self
    }

    /// The same records, as another member would hold them.
    pub(super) fn owned_by(self, member: MemberId) -> Self {
        self.0.apply(vec![(keys::OWNER.to_vec(), Some(codec::encode(&member)))]);
        self
    }

    /// The same contents, put back by the restore command and not by hand.
    pub(super) fn restored(self) -> Self {
        self.0.apply(backup::doubt_every_group(&self.0).unwrap());
        self
    }
}

/// Writes wait in a queue, then become visible, and are synced only when one asks for it.
pub(super) struct Disk {
    visible: MemoryStore,
    synced: MemoryStore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<(Vec<Put>, Until, Done)>,
    unsynced: Vec<Vec<Put>>,
    awaiting_sync: Vec<Done>,
    writes: u64,
    stalled_steps: u32,
    /// What each sync takes on top.
    sync_steps: u32,
    doomed: bool,
    failure: Option<String>,
}

impl Disk {
    pub(super) fn holding(image: Image) -> Arc<Self> {
        Arc::new(Self { visible: image.0.clone(), synced: image.0, state: Mutex::default() })
    }

    pub(super) fn copy(&self) -> Image {
        Image(self.visible.clone())
    }

    pub(super) fn after_power_cut(&self, rng: &mut fastrand::Rng) -> Image {
        let (image, state) = (self.synced.clone(), self.state.lock());
        let kept = if rng.bool() { 0 } else { rng.usize(..=state.unsynced.len()) };
        state.unsynced[..kept].iter().for_each(|puts| image.apply(puts.clone()));
        Image(image)
    }

    /// What the process had handed to the kernel stays, still unsynced.
    pub(super) fn forget_process(&self) {
        let mut state = self.state.lock();
        *state = State {
            unsynced: std::mem::take(&mut state.unsynced),
            sync_steps: state.sync_steps,
            ..State::default()
        };
    }

    /// The next write or sync fails, as on a full or dying disk.
    pub(super) fn doom(&self) {
        self.state.lock().doomed = true;
    }

    pub(super) fn cure(&self) {
        self.state.lock().doomed = false;
    }

    pub(super) fn stall(&self, steps: u32) {
        self.state.lock().stalled_steps = steps;
    }

    /// A sync that is under way takes no longer either.
    pub(super) fn set_sync_time(&self, time: Duration) {
        let mut state = self.state.lock();
        state.sync_steps = time.div_duration_f64(STEP) as u32;
        state.stalled_steps = state.stalled_steps.min(state.sync_steps);
    }

    /// How many of this process's writes have become visible.
    pub(super) fn writes(&self) -> u64 {
        self.state.lock().writes
    }

    pub(super) fn is_syncing(&self) -> bool {
        let state = self.state.lock();
        !state.queue.is_empty() || !state.awaiting_sync.is_empty()
    }

    pub(super) fn step(&self, rng: &mut fastrand::Rng) {
        let mut state = self.state.lock();
        if state.stalled_steps > 0 {
            state.stalled_steps -= 1;
            return;
        }
        if state.doomed && !(state.queue.is_empty() && state.awaiting_sync.is_empty()) {
            state.failure = Some("no space left on the simulated disk".into());
        }
        let mut finished = std::mem::take(&mut state.awaiting_sync);
        if let Some(why) = state.failure.clone() {
            finished.extend(state.queue.drain(..).map(|(.., done)| done));
            return finished.into_iter().for_each(|done| done(Err(io::Error::other(why.clone()))));
        }
        if !finished.is_empty() {
            state.unsynced.drain(..).for_each(|puts| self.synced.apply(puts));
        }
        while let Some((puts, until, done)) = state.queue.pop_front() {
            self.visible.apply(puts.clone());
            state.unsynced.push(puts);
            state.writes += 1;
            if until == Until::Synced { state.awaiting_sync.push(done) } else { finished.push(done) }
        }
        if !state.awaiting_sync.is_empty() {
            state.stalled_steps = state.sync_steps + rng.u32(0..3);
        }
        drop(state);
        finished.into_iter().for_each(|done| done(Ok(())));
    }

    /// The keys of a group's log entries, in order.
    pub(super) fn log(&self, home: MemberId) -> Vec<Vec<u8>> {
        let mut entries = Vec::new();
        let scanned = self.scan(&keys::entry(home, 0), &keys::entry(home, u64::MAX), &mut |key, _| {
            entries.push(key.to_vec());
            true
        });
        scanned.map(|()| entries).unwrap()
    }

    /// The records of every generation of a group, without their prefixes.
    pub(super) fn records(&self, home: MemberId) -> Vec<(Vec<u8>, Vec<u8>)> {
        let (prefix, skip, mut rows) = (keys::generations(home), keys::records(home, 0).len(), Vec::new());
        let scanned = self.scan(&prefix, &keys::end_of(&prefix), &mut |key, value| {
            rows.push((key[skip..].to_vec(), value.to_vec()));
            true
        });
        scanned.map(|()| rows).unwrap()
    }
}

impl Read for Disk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.visible.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.visible.scan(from, to, visit)
    }
}

impl Store for Disk {
    fn submit(&self, puts: Vec<Put>, until: Until, done: Done) {
        self.state.lock().queue.push_back((puts, until, done));
    }

    fn view(&self) -> io::Result<Box<dyn Read>> {
        self.visible.view()
    }

    fn failure(&self) -> Option<String> {
        self.state.lock().failure.clone()
    }
}
