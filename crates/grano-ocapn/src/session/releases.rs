//! Releases that wait to be sent, and the pings that pace them.
//!
//! If Endo reads a message to one of its exports and the release of that export in one turn of its event
//! loop, it exports the object afresh, to nobody, and keeps it until the session ends. So an import is
//! released only once a ping, sent after everything addressed to it, has been answered.

use std::{
    collections::{HashMap, hash_map::Entry},
    iter::from_fn,
    mem::take,
    time::Duration,
};

use grano_vat::{Gates, Passage, relay::Undecided};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use crate::{
    budget::Charge,
    handle::CALL_WINDOW,
    netlayer::Frame,
    op::{BOOTSTRAP, Op, Position},
};

/// How long releases wait for company.
const DELAY: Duration = Duration::from_millis(20);
/// How often an idle session asks for a sign of life.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PER_MESSAGE: usize = 1024;
/// So many go out even if no pong has come.
const MOST_HELD: usize = 1 << 16;
/// So many unread one-way messages take as much memory as one entry of a table.
const SENDS_PER_CHARGE: usize = 8;

#[derive(Default)]
pub(super) struct Releases {
    answers: Vec<Position>,
    /// Imports that go once the outstanding ping is answered.
    behind_ping: Option<Vec<(Position, u64)>>,
    /// The numbers of the latest ping, of the latest that was answered, and of the one behind our last message.
    pinged: u64,
    ponged: u64,
    behind_sent: u64,
    /// The gates of the messages before the outstanding ping, and of those after it.
    unread: [HashMap<Gates, (AbortOnDropHandle<()>, Charge)>; 2],
    /// How many of each are one-way.
    unread_sends: [usize; 2],
    /// Those that their senders are counting. If the session ends first, they are unconfirmed.
    undecided: [Vec<(Undecided, Option<Charge>)>; 2],
    last_keep_alive: Option<Instant>,
    /// Each is dropped once its ping has been answered.
    catching_up: Vec<(u64, oneshot::Sender<()>)>,
}

impl Releases {
    pub fn answer(&mut self, position: Position) {
        self.answers.push(position);
    }

    /// Returns the ping that will follow what has been written.
    pub fn note_sent(&mut self) -> u64 {
        self.behind_sent = self.pinged + 1;
        self.behind_sent
    }

    pub fn note_one_way(&mut self) {
        self.unread_sends[1] += 1;
    }

    pub fn is_answered(&self, ping: u64) -> bool {
        self.ponged >= ping
    }
}

impl Session {
    /// Whether the peer has read all our messages. Closing sooner could destroy them in its socket.
    ///
    /// If that is not known, it is asked.
    pub(super) fn confirm_sent(&mut self) -> bool {
        if !self.has_pings {
            return self.handle.window.available_permits() == CALL_WINDOW && self.writer.unwritten() == 0;
        } else if self.releases.behind_sent > self.releases.pinged && self.releases.behind_ping.is_none() {
            self.flush_releases();
        }
        self.releases.is_answered(self.releases.behind_sent)
    }

    /// A pong comes behind all that the peer had queued.
    pub(super) fn tell_of_next_pong(&mut self, asker: oneshot::Sender<()>) {
        if self.has_pings {
            let ping = self.releases.note_sent();
            self.releases.catching_up.retain(|(_, it)| !it.is_closed());
            self.releases.catching_up.push((ping, asker));
            self.flush_releases();
        }
    }

    /// How many of our one-way messages the peer is not known to have read. Without pings, writing them must do.
    pub(super) fn unconfirmed_sends(&self) -> usize {
        let unread = self.releases.unread_sends.iter().sum();
        if self.has_pings { unread } else { self.writer.unwritten().min(unread) }
    }

    /// Has a revocation wait until the peer has read the message that was just written, or for half a lease.
    pub(super) fn keep_until_read(&mut self, passage: Passage) {
        if self.has_pings
            && let Entry::Vacant(entry) = self.releases.unread[1].entry(passage.gates().clone())
        {
            let patience = self.endpoint.peer.vat().config().lease / 2;
            let task = self.endpoint.runtime.spawn(async move {
                passage.closed().await;
                sleep(patience).await;
            });
            entry.insert((AbortOnDropHandle::new(task), self.handle.budget.charge(0)));
        }
    }

    /// Tells its sender of the one-way message that was just written, once the peer has read it.
    pub(super) fn decide_once_read(&mut self, message: Undecided) {
        if !self.has_pings {
            return message.arrived();
        }
        let unread = &mut self.releases.undecided[1];
        let charge = unread.len().is_multiple_of(SENDS_PER_CHARGE).then(|| self.handle.budget.charge(0));
        unread.push((message, charge));
    }

    /// How soon [`Self::flush_releases`] should run.
    pub(super) fn patience(&self) -> Duration {
        let is_quiet = self.imports.ripe() == 0 && self.releases.answers.is_empty() && self.closing.is_none();
        let needs_pong = self.refusals.is_holding() || !self.releases.catching_up.is_empty();
        let has_unread = !self.releases.unread[1].is_empty() || !self.releases.undecided[1].is_empty();
        if is_quiet && !has_unread && !needs_pong { PING_INTERVAL } else { DELAY }
    }

    pub(super) fn flush_releases(&mut self) {
        for batch in take(&mut self.releases.answers).chunks(PER_MESSAGE) {
            self.send(Op::GcAnswers(batch.into()));
        }
        let is_old = |then: Instant| then.elapsed() >= PING_INTERVAL;
        if !self.has_pings || self.imports.ripe() >= MOST_HELD {
            let imports = self.take_dropped();
            self.release_now(&imports);
        } else if self.releases.behind_ping.is_none() {
            self.releases.behind_ping = Some(self.take_dropped());
            self.releases.pinged += 1;
            self.releases.unread.swap(0, 1);
            self.releases.unread_sends.swap(0, 1);
            self.releases.undecided.swap(0, 1);
            self.writer.ping(Frame::Ping);
        } else if self.pressure.is_paused() && self.releases.last_keep_alive.is_none_or(is_old) {
            // We are reading neither its pings nor its pong, and must not seem silent.
            self.releases.last_keep_alive = Some(Instant::now());
            self.writer.ping(Frame::KeepAlive);
        }
    }

    pub(super) fn ponged(&mut self) {
        self.releases.ponged = self.releases.pinged;
        self.releases.unread[0].clear();
        self.releases.unread_sends[0] = 0;
        take(&mut self.releases.undecided[0]).into_iter().for_each(|(message, _)| message.arrived());
        let imports = self.releases.behind_ping.take().unwrap_or_default();
        self.release_now(&imports);
    }

    /// What is held behind a refusal has yet to reach its objects.
    pub(super) fn tell_if_caught_up(&mut self) {
        let ponged = self.releases.ponged;
        self.releases.catching_up.retain(|(ping, _)| ponged < *ping || self.refusals.holds_sends());
    }

    /// The imports that have not been revived, each with its mentions.
    fn take_dropped(&mut self) -> Vec<(Position, u64)> {
        let dropped = from_fn(|| self.imports.next_release()).map(|(_, id, count, _)| (id.0, count.into()));
        dropped.filter(|(position, _)| *position != BOOTSTRAP).collect()
    }

    fn release_now(&mut self, imports: &[(Position, u64)]) {
        for batch in imports.chunks(PER_MESSAGE) {
            self.send(Op::GcExports(batch.into()));
        }
    }
}
