use std::{
    collections::VecDeque,
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
    time::Duration,
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::{Command, Entry, LogId, Membership, Pledge, Types, Vote};
use crate::{
    MemberId, codec, keys,
    rule::Rule,
    store::{self, Put, Store, Until},
    time::ms,
};

/// One message carries entries up to this size, or a single larger one.
const MESSAGE_BYTES: usize = 1 << 20;
/// How much of the synced log stays in memory, since it is about to be applied or sent.
const RECENT_BYTES: usize = 32 << 10;
/// How finely it knows the size of its parts.
const MARK_BYTES: u64 = 1 << 20;
/// A vote that takes longer than this to save is slow.
const QUICK_VOTE: Duration = ms(100);

/// A group's Raft log and vote.
#[derive(Clone)]
pub(crate) struct Log {
    home: MemberId,
    store: Arc<dyn Store>,
    state: Arc<Mutex<State>>,
    pub pledge: Arc<Pledge>,
    appended: Arc<Notify>,
}

#[derive(Default)]
struct State {
    vote: Option<Vote>,
    saving_vote_since: Option<Instant>,
    slow_vote_saved: Option<Instant>,
    purged: Option<LogId>,
    last: Option<LogId>,
    last_synced: Option<LogId>,
    /// The latest entries. They include all that are on their way to the disk, so that those can
    /// be sent meanwhile.
    tail: VecDeque<Entry>,
    /// How many of the tail's entries are synced, and their size.
    synced: usize,
    synced_bytes: usize,
    memberships: Vec<Arc<Membership>>,
    /// The entries that begin a leadership.
    beginnings: Vec<LogId>,
    appended: Size,
    /// For an entry in about each [`MARK_BYTES`], from the last that is purged: its index, and all that came before it.
    marks: VecDeque<(u64, Size)>,
}

#[derive(Clone, Copy, Default)]
struct Size {
    bytes: u64,
    /// An upload stays in its journal, and no merge copies it, so it counts for a quarter.
    weight: u64,
}

impl State {
    fn push(&mut self, entry: &Entry) {
        self.last = Some(entry.log_id);
        if self.marks.back().is_none_or(|(_, before)| self.appended.bytes >= before.bytes + MARK_BYTES) {
            self.marks.push_back((entry.log_id.index, self.appended));
        }
        let bytes = size_of_entry(entry) as u64;
        let is_upload = matches!(&entry.payload, EntryPayload::Normal(Command::Write { changes, .. }) if store::is_large(changes));
        self.appended.bytes += bytes;
        self.appended.weight += if is_upload { bytes / 4 } else { bytes };
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.push(Membership::new(self.last, membership.clone()).into());
        } else if let EntryPayload::Normal(Command::Begin { .. }) = entry.payload {
            self.beginnings.push(entry.log_id);
        }
    }

    fn mark_synced(&mut self, count: usize) {
        self.synced_bytes += self.tail.range(self.synced..).take(count).map(size_of_entry).sum::<usize>();
        self.synced += count;
        if let Some(entry) = self.tail.range(..self.synced).next_back() {
            self.last_synced = Some(entry.log_id);
        }
        self.trim_tail(RECENT_BYTES);
    }

    fn truncate_after(&mut self, last: Option<LogId>) {
        self.last = self.last.min(last).max(self.purged);
        self.last_synced = self.last_synced.min(self.last);
        self.memberships.retain(|membership| *membership.log_id() <= last);
        self.beginnings.retain(|&entry| Some(entry) <= last);
        self.marks.retain(|&(index, _)| index < last.next_index());
    }

    fn trim_tail(&mut self, keep_bytes: usize) {
        while let Some(entry) = self.tail.pop_front_if(|_| self.synced_bytes > keep_bytes) {
            self.synced -= 1;
            self.synced_bytes -= size_of_entry(&entry);
        }
    }
}

pub(crate) fn size_of_entry(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(Command::Write { changes, .. }) => 64 + changes.len(),
        _ => 256,
    }
}

impl Log {
    pub(crate) fn load(home: MemberId, store: Arc<dyn Store>) -> io::Result<Self> {
        let purged: Option<LogId> = store::load(&*store, &keys::purged(home))?;
        let vote = store::load(&*store, &keys::vote(home))?;
        let mut state = State { vote, purged, last: purged, ..State::default() };
        let log = Self {
            home,
            store,
            state: Arc::default(),
            pledge: Arc::new(Pledge::new(None)),
            appended: Arc::default(),
        };
        log.visit_stored(purged.next_index()..u64::MAX, |entry| {
            state.push(&entry);
            true
        })?;
        *log.state.lock() = State { last_synced: state.last, ..state };
        Ok(log)
    }

    pub(crate) fn vote(&self) -> Option<Vote> {
        self.state.lock().vote
    }

    /// Whether a vote is slow to save, or was within the last `span`.
    pub(crate) fn has_slow_vote(&self, span: Duration) -> bool {
        let state = self.state.lock();
        state.saving_vote_since.is_some_and(|since| since.elapsed() > QUICK_VOTE)
            || state.slow_vote_saved.is_some_and(|time| time.elapsed() < span)
    }

    pub(crate) fn term(&self) -> u64 {
        self.vote().map_or(0, |vote| vote.leader_id.term)
    }

    /// Includes entries that are not synced yet, since others may already have acknowledged them.
    pub(crate) fn last(&self) -> Option<LogId> {
        self.state.lock().last
    }

    /// Waits for that entry, or a later one.
    pub(crate) async fn reaches(&self, entry: Option<LogId>) {
        loop {
            let appended = self.appended.notified();
            if self.last() >= entry {
                return;
            }
            appended.await;
        }
    }

    pub(crate) fn is_synced(&self) -> bool {
        let state = self.state.lock();
        state.last <= state.last_synced.max(state.purged)
    }

    /// Once Raft has stopped for good, these entries can never count towards a commit. Reporting
    /// them would make the others wait for a log that nobody can send.
    pub(crate) fn forget_unsynced(&self) {
        let mut state = self.state.lock();
        let last_synced = state.last_synced;
        state.truncate_after(last_synced);
    }

    /// Saves a vote, entries and `puts` in one write, while Raft is not running.
    pub(crate) async fn begin(&self, vote: Vote, entries: Vec<Entry>, mut puts: Vec<Put>) -> io::Result<()> {
        puts.push(self.vote_record(&vote));
        puts.extend(entries.iter().map(|entry| self.entry_record(entry)));
        self.store.write(puts, Until::Synced).await?;
        let mut state = self.state.lock();
        state.trim_tail(0);
        entries.iter().for_each(|entry| state.push(entry));
        (state.vote, state.last_synced) = (Some(vote), state.last);
        Ok(())
    }

    fn vote_record(&self, vote: &Vote) -> Put {
        (keys::vote(self.home), Some(codec::encode(vote)))
    }

    fn purge_record(&self, upto: LogId) -> Put {
        (keys::purged(self.home), Some(codec::encode(&upto)))
    }

    fn entry_record(&self, entry: &Entry) -> Put {
        (keys::entry(self.home, entry.log_id.index), Some(codec::encode(entry)))
    }

    /// What removes the log and the vote from the store.
    pub(crate) fn erasure(&self) -> Vec<Put> {
        let mut puts = self.removals(self.purged().next_index()..self.last().next_index());
        puts.extend([(keys::purged(self.home), None), (keys::vote(self.home), None)]);
        puts
    }

    /// Call this once the erasure is synced.
    pub(crate) fn forget_all(&self) {
        *self.state.lock() = State::default();
    }

    pub(crate) fn purged(&self) -> Option<LogId> {
        self.state.lock().purged
    }

    pub(crate) fn membership(&self) -> Option<Arc<Membership>> {
        self.state.lock().memberships.last().cloned()
    }

    /// Whether an entry after that one would begin a leadership.
    pub(crate) fn has_beginning_after(&self, applied: Option<LogId>) -> bool {
        self.state.lock().beginnings.last().is_some_and(|entry| entry.index >= applied.next_index())
    }

    pub(crate) fn bytes_appended(&self) -> u64 {
        self.state.lock().appended.bytes
    }

    /// About what it holds, where an upload counts for a quarter.
    pub(crate) fn weight(&self) -> u64 {
        let state = self.state.lock();
        state.marks.front().map_or(0, |(_, before)| state.appended.weight - before.weight)
    }

    /// From which entry on it holds at least so many bytes, and not many more.
    pub(crate) fn start_of_last(&self, bytes: u64) -> u64 {
        let state = self.state.lock();
        let start = state.marks.iter().rfind(|(_, before)| before.bytes + bytes <= state.appended.bytes);
        start.map_or(0, |&(index, _)| index).max(state.purged.next_index())
    }

    fn visit_stored(&self, range: Range<u64>, mut visit: impl FnMut(Entry) -> bool) -> io::Result<()> {
        let mut decoded = Ok(true);
        if !range.is_empty() {
            let (from, to) = (keys::entry(self.home, range.start), keys::entry(self.home, range.end));
            self.store.scan(&from, &to, &mut |_, bytes| {
                decoded = codec::decode(bytes).map(&mut visit);
                matches!(decoded, Ok(true))
            })?;
        }
        decoded.map(drop)
    }

    fn read(&self, range: Range<u64>, byte_limit: usize) -> io::Result<Vec<Entry>> {
        let state = self.state.lock();
        let stored_end = state.tail.front().map_or(state.last.next_index(), |entry| entry.log_id.index);
        let place = |index: u64| index.saturating_sub(stored_end).min(state.tail.len() as u64) as usize;
        let tail: Vec<_> =
            state.tail.range(place(range.start.min(range.end))..place(range.end)).cloned().collect();
        drop(state);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let mut take = |entry: Entry| {
            bytes += size_of_entry(&entry);
            let fits = entries.is_empty() || bytes <= byte_limit;
            entries.extend(fits.then_some(entry));
            fits
        };
        self.visit_stored(range.start..range.end.min(stored_end), &mut take)?;
        tail.into_iter().all(take);
        Ok(entries)
    }

    fn removals(&self, range: Range<u64>) -> Vec<Put> {
        range.map(|index| (keys::entry(self.home, index), None)).collect()
    }

    /// Earlier appends finish first, so the whole tail is synced by then and can be forgotten.
    async fn remove(&self, puts: Vec<Put>) -> io::Result<()> {
        self.store.write(puts, Until::Synced).await?;
        self.state.lock().trim_tail(0);
        Ok(())
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index + 1,
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, usize::MAX)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start..end, MESSAGE_BYTES)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState { last_purged_log_id: self.purged(), last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let since = Instant::now();
        {
            let mut state = self.state.lock();
            (state.vote, state.saving_vote_since) = (Some(*vote), Some(since));
        }
        let saved = self.store.write(vec![self.vote_record(vote)], Until::Synced).await;
        saved.iter().for_each(|()| self.pledge.add_vote(vote));
        let mut state = self.state.lock();
        state.saving_vote_since = None;
        state.slow_vote_saved = (since.elapsed() > QUICK_VOTE).then(Instant::now);
        saved
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let mut puts = Vec::new();
        for entry in entries {
            puts.push(self.entry_record(&entry));
            let mut state = self.state.lock();
            state.push(&entry);
            state.tail.push_back(entry);
        }
        self.appended.notify_waiters();
        let (state, count) = (self.state.clone(), puts.len());
        let (pledge, last) = (self.pledge.clone(), self.last());
        let done = move |result: io::Result<()>| {
            if result.is_ok() {
                state.lock().mark_synced(count);
                pledge.add_entries(last);
            }
            flushed.io_completed(result);
        };
        self.store.submit(
            puts,
            if Rule::SyncLog.holds() { Until::Synced } else { Until::Visible },
            Box::new(done),
        );
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let removals = {
            let mut state = self.state.lock();
            let removals = self.removals(last.next_index()..state.last.next_index());
            state.truncate_after(last);
            removals
        };
        self.remove(removals).await
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        let keeps_some = self.last().index() > Some(upto.index);
        let mut puts = {
            let mut state = self.state.lock();
            let removals =
                self.removals(state.purged.next_index()..state.last.next_index().min(upto.index + 1));
            state.purged = Some(upto);
            state.last = state.last.max(state.purged);
            state.memberships.retain(|membership| membership.log_id().index() > Some(upto.index));
            state.beginnings.retain(|entry| entry.index > upto.index);
            let purged = state.marks.partition_point(|&(index, _)| index <= upto.index);
            state.marks.drain(..purged.saturating_sub(usize::from(keeps_some)));
            removals
        };
        puts.push(self.purge_record(upto));
        if keeps_some {
            // Raft sends and answers no heartbeat while it waits here. A crash only brings the entries back.
            drop(self.store.write(puts, Until::Visible));
            return Ok(());
        }
        self.remove(puts).await
    }
}
