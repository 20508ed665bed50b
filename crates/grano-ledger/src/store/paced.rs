//! A store that takes its time by a test's clock, however long the real disk takes.

use std::{io, sync::Arc, time::Duration};

use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

use super::{Done, Put, Read, Store, Until, Visit, closed};
use crate::tasks;

/// Unlike `Duration::MAX`, it can be added to an instant.
const FOR_EVER: Duration = Duration::from_secs(1 << 30);

/// It blocks the runtime while the real store works, so no other thread decides what happens next.
pub(crate) struct Paced {
    store: Arc<dyn Store>,
    sync_time: watch::Receiver<Duration>,
    unsynced: mpsc::UnboundedSender<Done>,
}

impl Paced {
    pub(crate) fn start(store: Arc<dyn Store>, sync_time: watch::Receiver<Duration>) -> Self {
        let (unsynced, queue) = mpsc::unbounded_channel();
        tasks::spawn(sync(store.clone(), sync_time.clone(), queue));
        Self { store, sync_time, unsynced }
    }
}

/// Everything that queued up during one sync shares the next.
async fn sync(
    store: Arc<dyn Store>,
    mut sync_time: watch::Receiver<Duration>,
    mut queue: mpsc::UnboundedReceiver<Done>,
) {
    let mut waiting = Vec::new();
    while queue.recv_many(&mut waiting, usize::MAX).await > 0 {
        let began = Instant::now();
        // A change also applies to the sync that is under way, so that a test can end a hang.
        loop {
            let time = *sync_time.borrow_and_update();
            tokio::select! {
                biased;
                () = sleep_until(began + time.min(FOR_EVER)) => break,
                Ok(()) = sync_time.changed() => {}
            }
        }
        let failure = store.write_blocking(Vec::new()).err().map(|error| error.to_string());
        waiting
            .drain(..)
            .for_each(|done| done(failure.clone().map_or(Ok(()), |why| Err(io::Error::other(why)))));
    }
}

impl Read for Paced {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.store.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.store.scan(from, to, visit)
    }

    fn scan_keys(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.store.scan_keys(from, to, visit)
    }
}

impl Store for Paced {
    fn submit(&self, puts: Vec<Put>, until: Until, done: Done) {
        let is_slow = until == Until::Synced && !self.sync_time.borrow().is_zero();
        match self.store.block_until(puts, if is_slow { Until::Visible } else { until }) {
            Ok(()) if is_slow => self.unsynced.send(done).unwrap_or_else(|refused| refused.0(Err(closed()))),
            outcome => done(outcome),
        }
    }

    fn view(&self) -> io::Result<Box<dyn Read>> {
        self.store.view()
    }

    fn bytes_between(&self, from: &[u8], to: &[u8]) -> u64 {
        self.store.bytes_between(from, to)
    }

    fn failure(&self) -> Option<String> {
        self.store.failure()
    }

    fn is_damaged(&self) -> bool {
        self.store.is_damaged()
    }

    fn set_kept(&self, is_kept: bool) -> io::Result<()> {
        self.store.set_kept(is_kept)
    }

    fn close(&self) {
        self.store.close();
    }
}
