//! Starts a worker for each queue of posts that has something to deliver. All of them end with the term.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures_util::FutureExt;
use grano_ledger::Batch;
use grano_vat::Result;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::alarms::{Firsts, Ringer};
use super::courier::Courier;
use super::drafts::MAX_POST;
use super::receipts::{WINDOW, forget_released};
use super::rows::{self, AlarmId, Keys, Letter};
use super::{Millis, failures, keyed, millis, restored, tally};
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::sweep::{delete, tenants, tidy};
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::state::SavedId;

/// How late an alarm can be on an idle node, also after the wall clock has been set.
const TICK: Duration = Duration::from_millis(100);

/// How often the ledger is searched for posts whose save committed after their object had given up on it.
const SEARCH_EVERY: Duration = Duration::from_secs(60);

const FIRST_PAUSE: Duration = Duration::from_millis(50);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Where a term hears of new posts.
#[derive(Default)]
pub(in crate::durable) struct Office {
    /// A grant has been [spared](super::spared) in this term. Until then no such record can be waiting to be written.
    pub(super) has_spared: AtomicBool,
    news: Mutex<Vec<(Arc<Tenant>, News)>>,
    has_news: Notify,
}

pub(super) enum News {
    /// With the position of one that this term has written, or else `u64::MAX`.
    Letters(Queue, u64),
    /// That object has alarms to ring now, from this one on.
    Due(ObjectName, AlarmId),
    /// The timetable has an alarm for then.
    Alarm(Millis),
    Deleted(ObjectName),
    /// That object has had to refuse an alarm.
    Full(ObjectName),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Queue {
    pub sender: ObjectName,
    pub job: Job,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Job {
    /// The object's letters on this saved reference.
    Deliver(SavedId),
    Ring,
    /// See [`Ringer::prune`]. It is apart, so that it delays no alarm.
    Prune,
}

/// What the workers for one tenant's posts share.
pub(in crate::durable) struct Ringers {
    /// It never leaves the node, so no holder of a reference can ring an alarm.
    pub(super) password: u128,
    /// Many alarms may be due at once, and each loads its object.
    pub(super) loading: Semaphore,
    /// Held from reading a [gap](super::gaps) until its change has committed.
    pub(super) gaps: tokio::sync::Mutex<()>,
}

impl Default for Ringers {
    fn default() -> Self {
        Self { password: rand::random(), loading: Semaphore::new(16), gaps: Default::default() }
    }
}

impl Office {
    pub(super) fn tell(&self, tenant: &Arc<Tenant>, news: News) {
        self.news.lock().push((tenant.clone(), news));
        self.has_news.notify_one();
    }

    /// Adds to an object's deletion. Run the result once that has committed: it cancels the object's alarms.
    pub fn note_deletion<'a>(
        &'a self,
        tenant: &'a Arc<Tenant>,
        name: &'a ObjectName,
        batch: &mut Batch,
    ) -> impl FnOnce() + use<'a> {
        batch.delete(&Keys::of(tenant.space, name).alarm_counts());
        move || self.tell(tenant, News::Deleted(name.clone()))
    }
}

/// What a worker is told while it runs.
pub(super) struct Bell {
    pub rung: Notify,
    first_of_this_term: AtomicU64,
    is_for_deletion: AtomicBool,
    firsts: Mutex<Firsts>,
}

impl Bell {
    /// No earlier term can have sent the letters from this position on.
    pub fn first_of_this_term(&self) -> u64 {
        self.first_of_this_term.load(Relaxed)
    }

    pub fn take_firsts(&self) -> Firsts {
        std::mem::take(&mut *self.firsts.lock())
    }

    pub fn is_for_deletion(&self) -> bool {
        self.is_for_deletion.load(Relaxed)
    }
}

pub(super) struct Worker {
    pub tenant: Arc<Tenant>,
    pub term: Arc<LeaderTerm>,
    pub sender: ObjectName,
    pub keys: Keys,
    pub bell: Arc<Bell>,
    job: Job,
}

pub(super) enum Round {
    More,
    Idle,
}

impl Worker {
    async fn run(self) -> Self {
        let mut pause = FIRST_PAUSE;
        let (mut courier, mut ringer) = (None, Ringer::new(&self));
        while self.tenant.peer().is_ok() && !self.term.is_ended() {
            let round = match self.job {
                _ if !self.tenant.group.is_leased(&self.term) => Err(moved()),
                Job::Deliver(to) => {
                    courier.get_or_insert_with(|| Courier::new(&self, to)).round().boxed().await
                }
                Job::Ring => ringer.round().boxed().await,
                Job::Prune => ringer.prune().boxed().await,
            };
            match round {
                Ok(Round::Idle) => break,
                Ok(Round::More) => pause = FIRST_PAUSE,
                Err(error) => {
                    let (peer, object, next) =
                        (&self.tenant.name, &self.sender, LONGEST_PAUSE.min(2 * pause));
                    if pause < next && next == LONGEST_PAUSE {
                        tracing::warn!(peer, %object, %error, "posts are waiting, and will be tried again");
                    }
                    sleep(FIRST_PAUSE).await;
                    tokio::select! {
                        () = sleep(std::mem::replace(&mut pause, next) - FIRST_PAUSE) => {}
                        // It may be under another access than those that wait.
                        () = self.bell.rung.notified(), if courier.is_none() => {}
                    }
                }
            }
        }
        drop(courier);
        self
    }

    pub fn scan(&self, prefix: Vec<u8>, after: Option<&[u8]>) -> impl Iterator<Item = Result<Row>> + use<> {
        self.term.scan_after(prefix, after, 8)
    }

    /// With no time limit, since what it reads next must show whether this has committed.
    pub async fn write(&self, batch: Batch) -> Result<()> {
        self.term.write_in_turn(self.tenant.space, batch).await
    }
}

type Row = (Vec<u8>, Vec<u8>);

/// As many rows as one round takes.
pub(super) fn page(rows: impl Iterator<Item = Result<Row>>) -> impl Iterator<Item = Result<Row>> {
    rows.take(WINDOW).scan(0, |bytes, row| {
        let before = *bytes;
        *bytes += row.as_ref().map_or(0, |(_, value)| value.len());
        (before < MAX_POST).then_some(row)
    })
}

/// Never returns.
pub(in crate::durable) async fn run(group: &Arc<Group>, term: &Arc<LeaderTerm>) {
    let searching = async {
        loop {
            for tenant in tenants(group) {
                if let Ok(term) = tenant.term_in(term) {
                    take_up(&tenant, &term).await;
                    tidy(delete(&term, failures::outdated(&term, tenant.space))).await;
                    tidy(delete(&term, keyed::outdated(&term, tenant.space))).await;
                    tidy(forget_released(&term, &tenant)).await;
                }
            }
            sleep(SEARCH_EVERY).await;
        }
    };
    let (bells, workers, timetables, readers, is_being_read) = Default::default();
    let dispatcher = Dispatcher { term, bells, workers, timetables, readers, is_being_read };
    tokio::join!(searching, dispatcher.run(), tally::run(group, term).boxed());
}

/// Starts on the posts that a tenant has in its records.
pub(in crate::durable) async fn take_up(tenant: &Arc<Tenant>, term: &Arc<LeaderTerm>) {
    let (finder, reader) = (tenant.clone(), term.clone());
    tidy(tenant.services().blocking(move || search(&finder, &reader))).await;
}

/// Finds a tenant's queues of letters, and its first alarms. It blocks.
fn search(tenant: &Arc<Tenant>, term: &LeaderTerm) -> Result<()> {
    let mut after = None::<Vec<u8>>;
    while let Some(row) = term.scan_after(rows::letters(tenant.space), after.as_deref(), 1).next() {
        let (key, letter) = row?;
        let (queue, _) = key.split_last_chunk::<8>().ok_or_else(|| records::unreadable("a post's key"))?;
        let to = *queue.first_chunk().ok_or_else(|| records::unreadable("a post's key"))?;
        let Letter { sender, .. } = records::from_bytes(&letter)?;
        term.posts.tell(tenant, News::Letters(Queue { sender, job: Job::Deliver(to) }, u64::MAX));
        after = Some([queue, &[0xff; 8]].concat());
    }
    if let Some(first) = term.scan_after(rows::timetable(tenant.space), None, 1).next() {
        term.posts.tell(tenant, News::Alarm(rows::leading_number(&first?.0)?));
    }
    restored::note(term, tenant.space)
}

/// Tells of the alarms from `from` on, up to the first that is not due. It blocks.
fn read_timetable(tenant: &Arc<Tenant>, term: &LeaderTerm, from: Millis) -> Result<()> {
    let now = millis(term.core.date());
    for row in term.scan_after(rows::timetable(tenant.space), Some(&from.to_be_bytes()), 2) {
        let (key, sender) = row?;
        let time = rows::leading_number(&key)?;
        if time > now {
            term.posts.tell(tenant, News::Alarm(time));
            break;
        }
        term.posts.tell(tenant, News::Due(records::from_bytes(&sender)?, AlarmId::from_key(&key)?));
    }
    Ok(())
}

struct Dispatcher<'a> {
    term: &'a Arc<LeaderTerm>,
    /// By the mark of their tenant's term.
    bells: HashMap<(u64, Queue), Arc<Bell>>,
    workers: JoinSet<Worker>,
    /// When each tenant's timetable is to be read, and from where.
    timetables: HashMap<Space, (Arc<Tenant>, Millis)>,
    readers: JoinSet<Space>,
    /// For each timetable that has been read in this term. One reader at a time keeps its alarms in order.
    is_being_read: HashMap<Space, bool>,
}

impl Dispatcher<'_> {
    async fn run(mut self) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = self.term.posts.has_news.notified() => {
                    let news = std::mem::take(&mut *self.term.posts.news.lock());
                    news.into_iter().for_each(|(tenant, news)| self.hear(tenant, news));
                }
                Some(Ok(worker)) = self.workers.join_next() => self.dismiss(worker),
                Some(Ok(space)) = self.readers.join_next() => {
                    self.is_being_read.insert(space, false);
                }
                _ = ticks.tick(), if !self.timetables.is_empty() => self.read_timetables(),
            }
        }
    }

    fn hear(&mut self, tenant: Arc<Tenant>, news: News) {
        let alarms = |sender| Queue { sender, job: Job::Ring };
        match news {
            News::Letters(queue, position) => {
                self.wake(tenant, queue, |bell| _ = bell.first_of_this_term.fetch_min(position, Relaxed));
            }
            News::Deleted(sender) => {
                self.wake(tenant, alarms(sender), |bell| bell.is_for_deletion.store(true, Relaxed));
            }
            News::Full(sender) => self.wake(tenant, Queue { sender, job: Job::Prune }, |_| {}),
            News::Due(sender, id) => self.wake(tenant, alarms(sender), |bell| bell.firsts.lock().add(id)),
            News::Alarm(time) => {
                let first = self.timetables.get(&tenant.space).map_or(time, |(_, first)| time.min(*first));
                self.timetables.insert(tenant.space, (tenant, first));
            }
        }
    }

    fn wake(&mut self, tenant: Arc<Tenant>, queue: Queue, tell: impl FnOnce(&Bell)) {
        let Ok(term) = tenant.term_in(self.term) else { return };
        match self.bells.entry((term.mark, queue)) {
            Entry::Occupied(bell) => {
                tell(bell.get());
                bell.get().rung.notify_one();
            }
            Entry::Vacant(place) => {
                let (rung, is_for_deletion, firsts) = Default::default();
                let bell =
                    Arc::new(Bell { rung, first_of_this_term: u64::MAX.into(), is_for_deletion, firsts });
                tell(&bell);
                let Queue { sender, job } = place.key().1.clone();
                let (keys, bell) = (Keys::of(tenant.space, &sender), place.insert(bell).clone());
                self.workers.spawn(Worker { tenant, term, sender, keys, bell, job }.run());
            }
        }
    }

    fn dismiss(&mut self, worker: Worker) {
        if tokio::task::unconstrained(worker.bell.rung.notified()).now_or_never().is_some() {
            self.workers.spawn(worker.run());
        } else {
            self.bells.remove(&(worker.term.mark, Queue { sender: worker.sender, job: worker.job }));
        }
    }

    fn read_timetables(&mut self) {
        let now = millis(self.term.core.date());
        let is_free = |space: &Space| self.is_being_read.get(space) != Some(&true);
        let due =
            Vec::from_iter(self.timetables.extract_if(|space, (_, first)| *first <= now && is_free(space)));
        for (space, (tenant, from)) in due {
            let from = self.is_being_read.insert(space, true).map_or(0, |_| from);
            let (term, services) = (self.term.clone(), tenant.group.services.clone());
            let reading = move || read_timetable(&tenant, &term, from);
            self.readers.spawn(async move {
                tidy(services.blocking(reading)).await;
                space
            });
        }
    }
}
