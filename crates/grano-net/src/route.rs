//! Keeps a link supplied with a connection.
//!
//! Every main connection of a link carries all of its batches, and the core ignores duplicates. So a
//! connection can be added or dropped at any moment without losing anything. While packets are being lost,
//! a spare connection carries urgent batches a second time, and whichever copy arrives first counts.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use grano_core::{Link, PublicKey, Urgency};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tracing::debug;

use crate::connection::Connection;
use crate::dial;
use crate::jam::Jam;
use crate::network::Network;
use crate::tls::Lane;

/// The head start of one address over the next, and of the end that dialled before over the other.
const HEAD_START: Duration = Duration::from_millis(250);
/// How long a new connection gets to prove itself before it is replaced or the back-off is forgotten.
const PROBATION: Duration = Duration::from_secs(1);
/// How long a node that was never reached may refuse connections, as one does while it starts.
const PATIENCE: Duration = Duration::from_secs(2);
/// A first meeting that TCP has not connected in this time is dialled again. The kernel would wait a second.
const HEDGE: Duration = Duration::from_millis(150);
/// Dials under way to one address.
const MAX_ATTEMPTS: usize = 2;
/// Open connections that the end which does not choose among them will keep.
const MAX_OPEN: usize = 3;
/// Rounds of dialling for a spare. A node that cannot be dialled opens its own.
const SPARE_ROUNDS: u32 = 5;

pub(crate) type Connections = SmallVec<[Arc<Connection>; 2]>;

pub(crate) struct Route {
    pub(crate) link: Arc<Link>,
    pub(crate) remote: PublicKey,
    created: Instant,
    /// The age in milliseconds until which it needs no maintenance. Written under the lock.
    healthy_until: AtomicU64,
    state: Mutex<State>,
}

struct State {
    /// The main connections, oldest first.
    open: Connections,
    spares: Connections,
    /// An urgent batch had no spare to be repeated on.
    wants_spare: bool,
    /// What the current round dials for.
    lane: Lane,
    last_opened: Instant,
    /// Dials under way.
    attempts: Connections,
    /// The addresses that this round has yet to try.
    untried: VecDeque<SocketAddr>,
    resolving: bool,
    rounds: u32,
    next_dial: Instant,
    /// Why the last attempt failed, unless one in this round merely timed out.
    refusal: Option<String>,
    timed_out: bool,
    /// When output that is waiting for company must leave.
    held_until: Option<Instant>,
    jam: Jam,
}

impl Route {
    pub(crate) fn new(link: Arc<Link>) -> Self {
        let now = Instant::now();
        let state = State {
            open: Connections::new(),
            spares: Connections::new(),
            wants_spare: false,
            lane: Lane::Main,
            last_opened: now,
            attempts: Connections::new(),
            untried: VecDeque::new(),
            resolving: false,
            rounds: 0,
            // A link that is born bound was accepted, and its connection is about to be attached.
            next_dial: if link.is_bound() { now + HEAD_START } else { now },
            refusal: None,
            timed_out: false,
            held_until: None,
            jam: Jam::default(),
        };
        Self {
            remote: link.contact().key,
            link,
            created: now,
            healthy_until: 0.into(),
            state: Mutex::new(state),
        }
    }

    pub(crate) fn note_queueing(&self, queueing: Duration) {
        self.state.lock().jam.note(queueing);
    }

    /// Sends the link's output now, or at a later tick if it is ordinary and the path is jammed.
    pub(crate) fn flush(self: &Arc<Self>, network: &Arc<Network>, urgency: Option<Urgency>) {
        let mut state = self.state.lock();
        state.held_until = None;
        if state.jam.defers(urgency == Some(Urgency::Normal) && !self.link.is_closed(), Instant::now) {
            return self.healthy_until.store(0, Relaxed);
        }
        let open = state.open.clone();
        let has_room = !state.jam.is_on() && !network.is_swamped.load(Relaxed);
        let at_risk =
            network.loss.is_lossy() && has_room && !open.iter().any(|connection| connection.is_clean());
        // Output can turn urgent before it is sealed, so the core decides what is worth repeating.
        let spare = state.spares.last().filter(|_| at_risk).cloned();
        if at_risk && spare.is_none() && urgency == Some(Urgency::Urgent) {
            state.wants_spare = true;
            self.healthy_until.store(0, Relaxed);
        }
        drop(state);
        if open.is_empty() || self.link.is_closed() {
            return self.maintain(network, Instant::now());
        }
        open.iter().for_each(|connection| connection.flush(network));
        spare.inspect(|spare| spare.repeat(network));
    }

    /// Notes that output may wait until `deadline`. Returns false if some is waiting already.
    pub(crate) fn hold(&self, deadline: Instant) -> bool {
        let held_until = &mut self.state.lock().held_until;
        held_until.is_none() && held_until.replace(deadline).is_none()
    }

    pub(crate) fn is_held_until(&self, deadline: Instant) -> bool {
        self.state.lock().held_until == Some(deadline)
    }

    /// Adds a connection that has just opened, and returns those that it makes needless.
    pub(crate) fn attach(&self, network: &Network, connection: &Arc<Connection>, lane: Lane) -> Connections {
        let mut state = self.state.lock();
        let mut surplus = Connections::new();
        state.attempts.retain(|attempt| attempt.token != connection.token);
        if lane == Lane::Main || state.lane == Lane::Spare {
            state.untried.clear();
            surplus.extend(state.attempts.iter().cloned());
        }
        state.last_opened = Instant::now();
        state.wants_spare = false;
        let same_lane = match lane {
            Lane::Main => {
                // Whatever made the main connection need replacing will have stalled the spare too.
                surplus.append(&mut state.spares);
                &mut state.open
            }
            Lane::Spare => &mut state.spares,
        };
        same_lane.push(connection.clone());
        // After crossed dials the ends may disagree on which is newest, so only one of them chooses.
        let keep = if network.key.0 < self.remote.0 { 1 } else { MAX_OPEN };
        surplus.extend(same_lane.drain(..same_lane.len().saturating_sub(keep)));
        surplus
    }

    /// Removes a connection that has ended.
    pub(crate) fn detach(
        self: &Arc<Self>,
        network: &Arc<Network>,
        connection: &Connection,
        error: &io::Error,
    ) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.attempts.retain(|attempt| attempt.token != connection.token);
        state.open.retain(|open| open.token != connection.token);
        state.spares.retain(|spare| spare.token != connection.token);
        if !connection.has_opened() {
            state.note_failure(connection.address, error, now);
        } else if !connection.dialled {
            state.next_dial = now + HEAD_START;
        }
        drop(state);
        self.maintain(network, now);
    }

    pub(crate) fn is_due(&self, now: Instant) -> bool {
        (now - self.created).as_millis() as u64 >= self.healthy_until.load(Relaxed)
    }

    pub(crate) fn tick(self: &Arc<Self>, network: &Arc<Network>, now: Instant) {
        self.maintain(network, now);
        if self.state.lock().jam.has_deferred() {
            self.flush(network, self.link.urgency());
        }
    }

    /// Does whatever the link needs next: a dial, giving up, or closing.
    fn maintain(self: &Arc<Self>, network: &Arc<Network>, now: Instant) {
        if self.link.is_closed() {
            return self.close(network);
        }
        let (bound, until_overdue) = (self.link.is_bound(), self.link.until_overdue());
        let mut state = self.state.lock();
        self.healthy_until.store(0, Relaxed);
        let lane = if state.open.is_empty() {
            Some(Lane::Main)
        } else if now < state.last_opened + PROBATION {
            None
        } else if until_overdue.is_zero() {
            // After an outage TCP's back-off can outlast the lease. A new connection has none.
            Some(Lane::Main)
        } else if state.wants_spare {
            (state.lane == Lane::Main || state.rounds < SPARE_ROUNDS).then_some(Lane::Spare)
        } else {
            state.rounds = 0;
            if !state.jam.has_deferred() {
                self.healthy_until.store((now - self.created + until_overdue).as_millis() as u64, Relaxed);
            }
            None
        };
        let Some(lane) = lane else { return };
        if lane != state.lane {
            (state.lane, state.rounds) = (lane, 0);
        }
        if state.resolving || now < state.next_dial {
            return;
        }
        if !state.untried.is_empty() {
            return self.dial_next(network, state, now);
        }
        let hopeless =
            !bound && !state.timed_out && state.attempts.is_empty() && now > self.created + PATIENCE;
        match state.refusal.take() {
            Some(refusal) if hopeless => {
                drop(state);
                debug!(node = %self.remote, refusal, "cannot reach a node");
                self.link.abandon(&format!("cannot reach node {}: {refusal}", self.remote));
            }
            _ => self.start_round(network, state),
        }
    }

    fn start_round(self: &Arc<Self>, network: &Arc<Network>, mut state: MutexGuard<'_, State>) {
        state.resolving = true;
        state.timed_out = false;
        drop(state);
        let hints = network.addresses.hints(self.link.contact());
        if !hints.iter().any(dial::Hint::needs_lookup) {
            return self.resolved(network, network.addresses.resolve(&hints, &network.counters));
        }
        let lookup = network.addresses.lookup_permit().and_then(|permit| {
            let (route, network) = (self.clone(), network.clone());
            let look_up = move || {
                let addresses = network.addresses.resolve(&hints, &network.counters);
                drop(permit);
                route.resolved(&network, addresses);
            };
            std::thread::Builder::new().name("grano-lookup".into()).spawn(look_up).ok()
        });
        if lookup.is_none() {
            // The next tick tries again.
            self.state.lock().resolving = false;
        }
    }

    fn resolved(self: &Arc<Self>, network: &Arc<Network>, addresses: Result<Vec<SocketAddr>, String>) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.resolving = false;
        match addresses {
            Ok(addresses) => {
                state.untried = addresses.into();
                self.dial_next(network, state, now);
            }
            Err(problem) => {
                state.refusal = Some(problem);
                state.end_round(now);
            }
        }
    }

    fn dial_next(self: &Arc<Self>, network: &Arc<Network>, mut state: MutexGuard<'_, State>, now: Instant) {
        if !network.may_dial(state.lane, state.rounds > 0) {
            return;
        }
        let Some(address) = state.untried.pop_front() else { return };
        if state.untried.is_empty() {
            state.end_round(now);
        } else {
            state.next_dial = now + HEAD_START;
        }
        let is_new = !self.link.is_bound();
        let mut under_way = state.attempts.iter().filter(|attempt| attempt.address == address);
        let is_slow = |attempt: &Arc<Connection>| is_new && attempt.unanswered_for(now) >= HEDGE;
        if under_way.clone().count() >= MAX_ATTEMPTS || !under_way.all(is_slow) {
            return;
        }
        match network.dial(address, self, state.lane) {
            Ok(connection) => {
                if is_new && state.untried.is_empty() && state.rounds == 1 {
                    state.next_dial = Instant::now() + HEDGE;
                }
                state.attempts.push(connection.clone());
                drop(state);
                connection.watch(network);
            }
            Err(error) => state.note_failure(address, &error, now),
        }
    }

    fn close(&self, network: &Arc<Network>) {
        network.forget_route(self);
        let mut state = self.state.lock();
        let State { open, spares, attempts, .. } = &mut *state;
        let connections = [open, spares, attempts].map(std::mem::take);
        drop(state);
        connections.iter().flatten().for_each(|connection| connection.finish(network));
    }
}

impl State {
    fn end_round(&mut self, now: Instant) {
        self.next_dial = now + dial::backoff(self.rounds);
        self.rounds += 1;
    }

    fn note_failure(&mut self, address: SocketAddr, error: &io::Error, now: Instant) {
        self.timed_out |= error.kind() == ErrorKind::TimedOut;
        self.refusal = Some(format!("{address}: {error}"));
        if !self.untried.is_empty() {
            self.next_dial = now;
        }
    }
}
