//! Precise timers, served by the workers.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::env::Machine;
use crate::poller::{Alarm, Poller, WAKE};

/// A deadline, and a serial number that tells the sleepers for one deadline apart.
type Key = (Instant, u64);

pub(crate) struct Timers {
    alarm: Alarm,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sleepers: BTreeMap<Key, Waker>,
    serial: u64,
    /// When the alarm will go off, unless it already has.
    alarm_at: Option<Instant>,
}

impl Timers {
    pub(crate) fn new(poller: &Poller) -> io::Result<Self> {
        let alarm = Alarm::new()?;
        poller.watch_reads(&alarm, WAKE)?;
        Ok(Self { alarm, state: Mutex::default() })
    }

    /// Wakes the sleepers that are due. [`Self::wake_by`] must follow before the worker sleeps.
    pub(crate) fn fire(&self, now: Instant) {
        let mut due = SmallVec::<[Waker; 8]>::new();
        let mut state = self.state.lock();
        while let Some(first) = state.sleepers.first_entry().filter(|first| first.key().0 <= now) {
            due.push(first.remove());
        }
        state.alarm_at.take_if(|at| *at <= now);
        drop(state);
        due.into_iter().for_each(Waker::wake);
    }

    pub(crate) fn any_due(&self, now: Instant) -> bool {
        self.state.lock().sleepers.first_key_value().is_some_and(|(key, _)| key.0 <= now)
    }

    /// Makes sure that a worker wakes by `deadline`, and for the first sleeper.
    pub(crate) fn wake_by(&self, deadline: Instant) {
        let mut state = self.state.lock();
        let first = state.sleepers.first_key_value().map_or(deadline, |(key, _)| key.0.min(deadline));
        self.advance_alarm(&mut state, first);
    }

    /// Makes sure that a worker takes a turn at `deadline`, whatever else is due before it.
    pub(crate) fn add_turn(&self, deadline: Instant) {
        let mut state = self.state.lock();
        state.sleepers.insert((deadline, 0), Waker::noop().clone());
        self.advance_alarm(&mut state, deadline);
    }

    fn advance_alarm(&self, state: &mut State, deadline: Instant) {
        if state.alarm_at.is_none_or(|at| deadline < at) {
            state.alarm_at = Some(deadline);
            self.alarm.set(deadline.saturating_duration_since(Instant::now()));
        }
    }

    /// Lets go of the sleeping tasks, which may own the node.
    pub(crate) fn clear(&self) {
        let sleepers = std::mem::take(&mut self.state.lock().sleepers);
        drop(sleepers);
    }
}

/// A future that ends at a deadline, to within microseconds, or one nap on a busy node. It never ends once its node has shut down.
#[must_use = "a sleep does nothing unless it is awaited"]
pub struct Sleep {
    machine: Arc<Machine>,
    deadline: Instant,
    serial: Option<u64>,
}

impl Sleep {
    pub(crate) fn new(machine: Arc<Machine>, deadline: Instant) -> Self {
        Self { machine, deadline, serial: None }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { machine, deadline, serial } = self.get_mut();
        if *deadline <= Instant::now() {
            return Poll::Ready(());
        }
        let mut state = machine.timers.state.lock();
        let serial = *serial.get_or_insert_with(|| {
            state.serial += 1;
            state.serial
        });
        let replaced = state.sleepers.insert((*deadline, serial), context.waker().clone());
        // A worker sets the alarm once, at the end of its turn.
        if !machine.on_worker() {
            machine.timers.advance_alarm(&mut state, *deadline);
        }
        // Dropping a waker can drop a task, and with it another `Sleep`.
        drop(state);
        drop(replaced);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(serial) = self.serial {
            let waker = self.machine.timers.state.lock().sleepers.remove(&(self.deadline, serial));
            drop(waker);
        }
    }
}
