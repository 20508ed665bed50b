//! Noticing a disk that has stopped answering. It reports no error, so only the clock can tell.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

use super::{Done, Put, Read, Store, Until, Visit};
use crate::time::{Clock, HUNG, Time};

/// A store whose writes are timed.
pub(crate) struct Timed {
    store: Arc<dyn Store>,
    writes: Arc<Writes>,
}

struct Writes {
    clock: Arc<dyn Clock>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    count: u64,
    /// When each unfinished write was queued.
    waiting: BTreeMap<u64, Time>,
    last_sync_hung: bool,
}

impl Timed {
    pub(crate) fn new(store: Arc<dyn Store>, clock: Arc<dyn Clock>) -> Self {
        Self { store, writes: Arc::new(Writes { clock, state: Mutex::default() }) }
    }

    pub(crate) fn is_hung(&self) -> bool {
        let oldest = self.writes.state.lock().waiting.values().next().copied();
        oldest.is_some_and(|queued| self.writes.clock.now() > queued + HUNG)
    }

    /// Whether it may be relied on: after a hang, not until a sync has been quicker.
    pub(crate) fn is_sound(&self) -> bool {
        !self.is_hung() && !self.writes.state.lock().last_sync_hung
    }

    /// Gives an idle disk that has hung the chance to show that it works.
    pub(crate) fn probe(&self) {
        if !self.is_sound() && self.writes.state.lock().waiting.is_empty() {
            self.submit(Vec::new(), Until::Synced, Box::new(drop));
        }
    }
}

impl Read for Timed {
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

impl Store for Timed {
    fn submit(&self, puts: Vec<Put>, until: Until, done: Done) {
        let (writes, queued) = (self.writes.clone(), self.writes.clock.now());
        let mut state = self.writes.state.lock();
        state.count += 1;
        let number = state.count;
        state.waiting.insert(number, queued);
        drop(state);
        let done = move |outcome| {
            let mut state = writes.state.lock();
            state.waiting.remove(&number);
            if until == Until::Synced {
                state.last_sync_hung = writes.clock.now() > queued + HUNG;
            }
            drop(state);
            done(outcome);
        };
        self.store.submit(puts, until, Box::new(done));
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
