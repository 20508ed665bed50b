//! How long each method's messages wait and run, and how they end.
//!
//! A worker reads the clock after every job anyway, so timing reads none. It counts every turn that is long, and the
//! first of each tick. Of the rest it counts a [sample]. Names come from the program's code, and never from a message.

mod endings;
mod report;
mod sample;
mod slow;
mod spans;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use grano_proto::PeerId;
use grano_wire::{ObjectId, Time};

pub(crate) use self::endings::{Endings, noting_panic};
pub use self::endings::{note_error, note_panic};
pub use self::report::{CallStats, MethodStats, Times};
use self::sample::Sampler;
use self::slow::{Hold, Holds, Logged};
pub(crate) use self::spans::OpenSpan;
pub use self::spans::{Span, Spans};
use crate::cap::Method;
use crate::vat::Tables;

/// Gives `Type.method` for a [`Method::index`].
pub type Namer = fn(u32) -> Option<String>;

/// A job of this many nanoseconds is always counted, and may be blamed for another's wait.
const LONG: u64 = 1_000_000;

/// A method, as cheaply as it can be told from others.
#[derive(Clone, Copy)]
pub(crate) struct Named {
    pub namer: Namer,
    pub method: Method,
}

impl Named {
    fn key(&self) -> (usize, u32) {
        (self.namer as usize, self.method.index)
    }

    fn name(&self) -> Option<String> {
        (self.namer)(self.method.index)
    }
}

thread_local! {
    /// The method that this thread's latest job has run.
    static LATEST: Cell<Option<Named>> = const { Cell::new(None) };
}

/// Every job says this, before it runs any of the program's code.
#[inline(always)]
pub(crate) fn set_method(method: Option<Named>) {
    LATEST.with(|latest| latest.set(method));
}

/// An async method that has started.
#[derive(Clone, Copy)]
pub(crate) struct Lasting {
    pub named: Named,
    pub object: ObjectId,
    pub began: Time,
}

/// The nanoseconds for which one peer's messages have waited, and its turns and long polls have held a thread.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spent {
    pub waited: u64,
    pub ran: u64,
}

struct Row {
    /// `None` for the node's own methods.
    name: Option<String>,
    waiting: Times,
    running: Times,
    logged: Logged,
}

/// One worker's counts.
#[derive(Default)]
pub(crate) struct Timing {
    sampler: Sampler,
    /// One function may have several addresses, so several rows may have one name.
    rows: BTreeMap<(usize, u32), Row>,
    holds: Holds,
}

impl Timing {
    fn row(&mut self, named: Named) -> &mut Row {
        self.rows.entry(named.key()).or_insert_with(|| {
            let (waiting, running, logged) = Default::default();
            Row { name: named.name(), waiting, running, logged }
        })
    }
}

impl Tables {
    /// After a turn. Its message had `arrived` by [`Tables::awake`].
    #[inline(always)]
    pub(crate) fn time_turn(&mut self, peer: PeerId, object: ObjectId, arrived: Duration, began: Time) {
        if self.last_seen.0 >= began.0 + LONG || self.timing.sampler.is_due() {
            self.count_turn(peer, object, arrived, began);
        }
    }

    #[inline(never)]
    fn count_turn(&mut self, peer: PeerId, object: ObjectId, arrived: Duration, began: Time) {
        let (ended, named) = (self.last_seen, LATEST.get());
        let (ran, is_long) = (ended - began, ended.0 >= began.0 + LONG);
        let weight = if is_long { 1 } else { self.timing.sampler.take(ended) };
        let waited = self.awake.saturating_sub(arrived + ran);
        self.tenant(peer).mailbox.patience.note_turn(ran);
        let turn = Hold { named, peer, object: Some(object), began, ended };
        self.spend(peer, waited, ran, weight);
        if let Some(named) = named {
            let row = self.timing.row(named);
            row.waiting.add(waited, weight);
            if !named.method.is_async {
                row.running.add(ran, weight);
            }
            self.log_if_slow(&turn, waited);
        }
        if is_long {
            self.timing.holds.note(turn);
        }
    }

    fn spend(&mut self, peer: PeerId, waited: Duration, ran: Duration, weight: u64) {
        if let Some(Some(tenant)) = self.tenants.get_mut(peer.0 as usize) {
            tenant.spent.waited = tenant.spent.waited.wrapping_add(waited.as_nanos() as u64 * weight);
            tenant.spent.ran += ran.as_nanos() as u64 * weight;
        }
    }

    /// After a poll of a task, which may be the rest of a method.
    #[inline(always)]
    pub(crate) fn time_poll(&mut self, peer: PeerId, began: Time) {
        if self.last_seen.0 >= began.0 + LONG {
            self.count_poll(peer, began);
        }
    }

    #[cold]
    fn count_poll(&mut self, peer: PeerId, began: Time) {
        self.spend(peer, Duration::ZERO, self.last_seen - began, 1);
        self.note_hold(Hold { named: LATEST.get(), peer, object: None, began, ended: self.last_seen });
    }

    pub(crate) fn time_ending(
        &mut self,
        peer: PeerId,
        Lasting { named, object, began }: Lasting,
        has_object: bool,
    ) {
        let ended = self.last_seen;
        self.timing.row(named).running.add(ended - began, 1);
        // One that waits with its object free may be a long poll, and holds up nobody.
        if has_object && named.method.exclusive && ended.0 >= began.0 + LONG {
            self.note_hold(Hold { named: Some(named), peer, object: Some(object), began, ended });
        }
    }

    #[cold]
    fn note_hold(&mut self, hold: Hold) {
        self.log_if_slow(&hold, Duration::ZERO);
        self.timing.holds.note(hold);
    }
}
