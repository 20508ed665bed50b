mod spacing;
mod writes;

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, oneshot, watch};

use crate::{
    Batch, Error, MAX_KEY, Member, MemberId, Result, keys,
    raft::{Machine, Raft},
    time::{BUSY_TICK, Time},
};

/// The most that may wait to be written. Each batch counts for its size and its bookkeeping.
const QUEUE_BYTES: usize = 64 << 20;
const BATCH_OVERHEAD: usize = 128;
const SCAN_BYTES: usize = 4 << 20;

/// Until when a leadership may act on what it reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lease {
    /// No other leadership begins before this time, in nanoseconds of its [`Clock`](crate::Clock). Past it,
    /// wait: the lease may be renewed. It is `u64::MAX` when no keeper can take over.
    Until(u64),
    /// It is over for good. Start nothing more. In a planned hand-over, writes go on committing
    /// for a moment, until [`Leadership::ended`].
    Ended(Error),
}

/// One unbroken turn at serving a group.
///
/// It outlasts elections, pauses and cuts, so long as no other member has served in between.
#[derive(Clone)]
pub struct Leadership(Arc<Inner>);

type Observer = Box<dyn Fn(Lease) + Send + Sync>;

/// Who waits for a write, and what is kept until its outcome is known.
struct Waiter(oneshot::Sender<Result<()>>, Box<dyn Send>);

impl Waiter {
    fn tell(self, outcome: Result<()>) {
        drop(self.1);
        drop(self.0.send(outcome));
    }
}

struct Inner {
    home: MemberId,
    epoch: u64,
    machine: Machine,
    members: Mutex<Vec<Member>>,
    /// Locked while the observers run, so that they hear changes in order.
    lease: Mutex<LeaseState>,
    queue: Mutex<Queue>,
    queued: Notify,
    /// Set once reads and writes fail.
    error: OnceLock<Error>,
    /// Set after that, once the observers have been told.
    ended: SetOnce<Error>,
    /// Whether a hand-over is due. It waits for the receivers to be dropped.
    notice: watch::Sender<HandOver>,
}

/// A planned hand-over waits until this is dropped, and the lease goes on meanwhile.
pub struct Notice(watch::Receiver<HandOver>, watch::Sender<HandOver>);

#[derive(Clone, Copy, PartialEq)]
enum HandOver {
    NotDue,
    Due,
    PutOff,
}

impl Notice {
    /// Completes when one is due. Once this is dropped the leadership ends, even if no other member takes it.
    pub async fn given(&mut self) {
        let _ = self.0.wait_for(|&it| it == HandOver::Due).await;
    }

    /// Declines it. None is due again before [`Self::resume`], unless this member steps aside.
    pub fn put_off(&self) {
        self.1.send_replace(HandOver::PutOff);
    }

    /// Ends that.
    pub fn resume(&self) {
        self.1.send_modify(|it| *it = if *it == HandOver::Due { *it } else { HandOver::NotDue });
    }
}

struct LeaseState {
    until: Time,
    observers: Vec<Observer>,
    ended: Option<Error>,
}

impl LeaseState {
    fn end(&mut self, error: &Error) {
        self.ended.get_or_insert_with(|| error.clone());
        self.observers.drain(..).for_each(|observer| observer(Lease::Ended(error.clone())));
    }
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<(Vec<u8>, Waiter)>,
    bytes: usize,
}

/// The outcome of a [`Leadership::write`]. Dropping it does not cancel the write.
pub struct Commit(oneshot::Receiver<Result<()>>);

impl Future for Commit {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll(context).map(|outcome| outcome.unwrap_or_else(|_| Err(Error::shut_down())))
    }
}

impl Leadership {
    /// The node whose records these are.
    pub fn home(&self) -> MemberId {
        self.0.home
    }

    /// A number that grows from each leadership of a group to the next.
    pub fn term(&self) -> u64 {
        self.0.epoch
    }

    /// Whether it goes on serving while it cannot write, as a home with keepers does if they may not take over.
    pub fn outlasts_keepers(&self) -> bool {
        let has_keepers = self.0.members.lock().len() > 1;
        has_keepers && self.0.lease.lock().until == Time::MAX
    }

    /// The group's members, the home first.
    pub fn members(&self) -> Vec<Member> {
        self.0.members.lock().clone()
    }

    /// Calls `observer` now and at each change of the lease. A hand-over waits for it to return,
    /// so it must be quick, and it must not add another observer.
    pub fn on_lease(&self, observer: impl Fn(Lease) + Send + Sync + 'static) {
        let mut lease = self.0.lease.lock();
        match &lease.ended {
            Some(error) => observer(Lease::Ended(error.clone())),
            None => {
                observer(until(lease.until));
                lease.observers.push(Box::new(observer));
            }
        }
    }

    /// Asks for time to finish work before a planned hand-over.
    pub fn ask_for_notice(&self) -> Notice {
        Notice(self.0.notice.subscribe(), self.0.notice.clone())
    }

    /// Waits for the leadership to end, and says why it did.
    pub async fn ended(&self) -> Error {
        self.0.ended.wait().await.clone()
    }

    /// Whether it has ended.
    pub fn is_ended(&self) -> bool {
        self.0.error.get().is_some()
    }

    /// Whether the records came from a backup or a force with no member to vouch for them, so
    /// that acknowledged writes may be missing. It stays true until [`Batch::clear_stale`].
    pub fn may_be_stale(&self) -> bool {
        self.0.machine.tenure().stale
    }

    /// Queues a batch at once. Batches commit in the order of the calls, and wait through outages.
    ///
    /// `Ok` means synced on a majority and visible to reads. After [`Error::Ended`] or
    /// [`Error::Storage`] the outcome is unknown and every later write fails too.
    pub fn write(&self, batch: Batch) -> Commit {
        self.queue(batch, QUEUE_BYTES, ())
    }

    /// Like [`Self::write`], but never [`Error::Busy`]. The caller bounds how much of this may wait.
    pub fn write_admitted(&self, batch: Batch) -> Commit {
        self.write_holding(batch, ())
    }

    /// The same, and keeps `held` until the outcome is known, whether or not anybody waits for that.
    /// Dropping it must be quick, and must not use the ledger.
    pub fn write_holding(&self, batch: Batch, held: impl Send + 'static) -> Commit {
        self.queue(batch, usize::MAX, held)
    }

    fn queue(&self, batch: Batch, room: usize, held: impl Send + 'static) -> Commit {
        let (sender, outcome) = oneshot::channel();
        let waiter = Waiter(sender, Box::new(held));
        let mut queue = self.0.queue.lock();
        match self.check().and_then(|()| batch.into_bytes()) {
            Ok(bytes) if queue.bytes + bytes.len() > room => waiter.tell(Err(Error::Busy)),
            Ok(bytes) => {
                let (before, after) = (queue.bytes, queue.bytes + bytes.len() + BATCH_OVERHEAD);
                queue.bytes = after;
                queue.batches.push_back((bytes, waiter));
                drop(queue);
                if spacing::is_news(before, after) {
                    self.0.queued.notify_one();
                }
            }
            Err(error) => waiter.tell(Err(error)),
        }
        Commit(outcome)
    }

    /// Reads saw one state of the records if this is the same before and after them. It is `None` during a change.
    pub fn version(&self) -> Option<u64> {
        self.0.machine.version()
    }

    /// The committed value of `key`. It is current if the lease still holds after the read.
    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let value = match key.len() {
            0..=MAX_KEY => self.0.machine.read(|store, records| store.get(&[records, key].concat())),
            _ => Ok(None),
        };
        self.check()?;
        Ok(value?)
    }

    /// Up to `limit` committed records whose keys start with `prefix` and come after `after`.
    /// It stops early once it has 4 MiB, so only an empty result shows that there are no more.
    pub fn scan(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        // No key is longer than the limit, so cutting a bound just past it changes no result.
        let bound = |records: &[u8], key: &[u8]| [records, &key[..key.len().min(MAX_KEY + 1)]].concat();
        let rows = self.0.machine.read(|store, records| {
            let start = bound(records, prefix);
            let end = keys::end_of(&start);
            let from = after.map(|key| keys::after(&bound(records, key))).unwrap_or_default().max(start);
            let (mut rows, mut bytes) = (Vec::new(), 0);
            store.scan(&from, &end, &mut |key, value| {
                rows.push((key[records.len()..].to_vec(), value.to_vec()));
                bytes += value.len();
                rows.len() < limit && bytes < SCAN_BYTES
            })?;
            rows.truncate(limit);
            Ok(rows)
        });
        self.check()?;
        Ok(rows?)
    }

    /// The first `limit` committed keys that start with `prefix` and come after `after`, which is one of them.
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>> {
        let keys = self.0.machine.read(|store, records| {
            let (start, mut found) = ([records, prefix].concat(), Vec::new());
            let from = after.map(|key| keys::after(&[records, key].concat()));
            store.scan_keys(from.as_ref().unwrap_or(&start), &keys::end_of(&start), &mut |key, _| {
                found.push(key[records.len()..].to_vec());
                found.len() < limit
            })?;
            Ok(found)
        });
        self.check()?;
        Ok(keys?)
    }

    /// Every committed record under these prefixes, as of now. Reading it blocks.
    pub fn snapshot(
        &self,
        prefixes: Vec<Vec<u8>>,
    ) -> Result<impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + Send + use<>> {
        let (view, records) = self.0.machine.view()?;
        self.check()?;
        let starts = prefixes.into_iter().map(|prefix| [&records[..], &prefix].concat());
        let mut ranges = VecDeque::from_iter(starts.map(|start| (keys::end_of(&start), start)));
        let mut page = VecDeque::new();
        Ok(std::iter::from_fn(move || {
            while page.is_empty() {
                let ((end, from), mut bytes) = (ranges.pop_front()?, 0);
                let scanned = view.scan(&from, &end, &mut |key, value| {
                    page.push_back(Ok((key[records.len()..].to_vec(), value.to_vec())));
                    bytes += key.len() + value.len();
                    if bytes >= SCAN_BYTES {
                        ranges.push_front((end.clone(), keys::after(key)));
                    }
                    bytes < SCAN_BYTES
                });
                page.extend(scanned.err().map(|error| Err(error.into())));
            }
            page.pop_front()
        }))
    }

    fn check(&self) -> Result<()> {
        self.0.error.get().map_or(Ok(()), |error| Err(error.clone()))
    }

    pub(crate) fn begin(home: MemberId, epoch: u64, machine: Machine, raft: Raft, lease: Time) -> Self {
        let leadership = Self(Arc::new(Inner {
            home,
            epoch,
            machine,
            members: Mutex::default(),
            lease: Mutex::new(LeaseState { until: lease, observers: Vec::new(), ended: None }),
            queue: Mutex::default(),
            queued: Notify::new(),
            error: OnceLock::new(),
            ended: SetOnce::new(),
            notice: watch::Sender::new(HandOver::NotDue),
        }));
        crate::tasks::spawn(leadership.clone().commit_writes(raft));
        leadership
    }

    pub(crate) fn set_members(&self, members: Vec<Member>) {
        *self.0.members.lock() = members;
    }

    pub(crate) fn lease(&self) -> Time {
        self.0.lease.lock().until
    }

    pub(crate) fn extend(&self, time: Time) {
        let mut lease = self.0.lease.lock();
        if time > lease.until {
            lease.until = time;
            lease.observers.iter().for_each(|observer| observer(until(time)));
        }
    }

    pub(crate) fn give_notice(&self) {
        self.0.notice.send_replace(HandOver::Due);
    }

    pub(crate) fn has_notice(&self) -> bool {
        *self.0.notice.borrow() == HandOver::Due
    }

    pub(crate) fn is_put_off(&self) -> bool {
        *self.0.notice.borrow() == HandOver::PutOff && self.wants_notice()
    }

    /// Whether a [`Notice`] has yet to be dropped.
    pub(crate) fn wants_notice(&self) -> bool {
        !self.0.notice.is_closed()
    }

    /// Whether a hand-over waits for a [`Notice`].
    pub(crate) fn is_finishing(&self) -> bool {
        self.has_notice() && self.wants_notice()
    }

    /// Ends the lease, then lets the work that began under it finish its writes.
    pub(crate) async fn wind_down(&self, error: &Error) {
        self.0.lease.lock().end(error);
        loop {
            tokio::time::sleep(BUSY_TICK).await;
            if self.write(Batch::new()).await.is_err() || self.0.queue.lock().batches.is_empty() {
                return;
            }
        }
    }

    pub(crate) fn end(&self, error: Error) {
        let mut lease = self.0.lease.lock();
        if self.0.error.set(error.clone()).is_err() {
            return;
        }
        lease.end(&error);
        drop(lease);
        let waiting = std::mem::take(&mut *self.0.queue.lock());
        waiting.batches.into_iter().for_each(|(_, waiter)| waiter.tell(Err(error.clone())));
        let _ = self.0.ended.set(error);
    }
}

pub(crate) fn superseded() -> Error {
    Error::Ended("another member has taken over".into())
}

fn until(time: Time) -> Lease {
    Lease::Until(time.as_nanos().try_into().unwrap_or(u64::MAX))
}
