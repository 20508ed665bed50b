//! Drives one core from a tokio task, and hands its batches straight to the cores at the other ends.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use grano_core::{Config, Core, Cursor, Env, Link, PublicKey, SecretKey, TICK, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior};

use super::Medium;
use crate::Result;

/// How many jobs a node runs before the other tasks get their turn.
const JOBS_PER_ROUND: usize = 256;

/// A node's place on a test network. Dropping it stops the node.
pub(crate) struct Port {
    station: Arc<Station>,
    task: AbortHandle,
}

pub(super) struct Station {
    key: PublicKey,
    core: Arc<Core>,
    clock: Arc<Clock>,
    medium: Arc<Medium>,
    /// This node's links, by id.
    ends: Mutex<HashMap<u64, End>>,
    /// Links that other nodes have dialled, on their way into `ends`.
    accepted: Mutex<Vec<End>>,
}

struct End {
    link: Arc<Link>,
    /// The same link as the other node sees it, once they have shaken hands.
    connection: Option<(Arc<Link>, Cursor)>,
}

struct Clock {
    start: Instant,
    /// Blocking threads ask for the time too, and only the runtime knows whether it is paused.
    runtime: tokio::runtime::Handle,
    news: Arc<Notify>,
}

impl Env for Clock {
    fn now(&self) -> Time {
        let _entered = self.runtime.enter();
        Time(1 + self.start.elapsed().as_nanos() as u64)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn wake(&self) {
        self.news.notify_one();
    }

    fn wake_at(&self, time: Time) {
        if let Some(due) = self.start.checked_add(Duration::from_nanos(time.0 - 1)) {
            let news = self.news.clone();
            self.runtime.spawn(async move {
                tokio::time::sleep_until(due).await;
                news.notify_one();
            });
        }
    }
}

impl Port {
    pub(super) fn open(medium: Arc<Medium>, config: Config, secret: SecretKey) -> Result<Self> {
        config.validate()?;
        let runtime = tokio::runtime::Handle::current();
        let clock = Arc::new(Clock { start: Instant::now(), runtime, news: Arc::default() });
        let key = secret.public();
        let core = Core::new(config, secret, vec!["test.invalid:1".into()], clock.clone());
        let (ends, accepted) = Default::default();
        let station = Arc::new(Station { key, core, clock, medium, ends, accepted });
        station.medium.stations.lock().insert(key, Arc::downgrade(&station));
        Ok(Self { task: tokio::spawn(station.clone().run()).abort_handle(), station })
    }

    pub fn core(&self) -> &Arc<Core> {
        &self.station.core
    }

    pub fn shutdown(&self) {
        let Station { key, core, medium, .. } = &*self.station;
        self.task.abort();
        medium.stations.lock().retain(|other, station| other != key || station.as_ptr() != &*self.station);
        core.close();
        self.station.exchange();
        core.halt();
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.shutdown();
    }
}

impl Station {
    pub(super) fn wake(&self) {
        self.clock.wake();
    }

    async fn run(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_tick = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                () = self.clock.news.notified() => false,
            };
            if self.medium.is_paused(self.key) {
                continue;
            }
            if is_tick {
                self.core.tick();
            }
            self.core.run(JOBS_PER_ROUND);
            self.exchange();
            if self.core.queued_jobs() > 0 {
                self.wake();
                tokio::task::yield_now().await;
            }
        }
    }

    /// Dials new links, and sends all that the network lets through.
    fn exchange(&self) {
        let mut ends = self.ends.lock();
        ends.extend(self.accepted.lock().drain(..).map(|end| (end.link.id(), end)));
        let mut ready = Vec::new();
        self.core.take_ready_links(&mut ready);
        for link in ready {
            ends.entry(link.id()).or_insert(End { link, connection: None });
        }
        ends.retain(|_, End { link, connection }| {
            let remote = link.contact().key;
            let is_closed = link.is_closed();
            if self.medium.carries(self.key, remote) {
                if connection.is_none() && !is_closed {
                    *connection = self.dial(link, remote);
                }
                if let Some((far, cursor)) = connection
                    && std::iter::from_fn(|| link.transmit(cursor)).any(|batch| far.receive(&batch).is_err())
                {
                    *connection = None;
                }
            }
            !is_closed
        });
    }

    fn dial(&self, link: &Arc<Link>, remote: PublicKey) -> Option<(Arc<Link>, Cursor)> {
        let other = self.medium.station(&remote).filter(|_| self.medium.carries(remote, self.key))?;
        let answer = other.core.accept(self.key, &link.hello());
        let cursor = link.confirm(&answer.reply).ok()?;
        let (far, far_cursor) = answer.link?;
        other.accepted.lock().push(End { link: far.clone(), connection: Some((link.clone(), far_cursor)) });
        other.wake();
        Some((far, cursor))
    }
}
