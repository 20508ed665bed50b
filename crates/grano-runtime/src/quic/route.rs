//! Decides which connections a link needs, and when to dial them.
//!
//! Every connection of a link carries all of its batches, and repeats are ignored. So a connection can
//! be added or dropped at any moment without losing anything.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use grano_vat::{LinkStatus, PublicKey};
use quinn_proto::ConnectionHandle as Handle;
use smallvec::SmallVec;

use crate::address_book::Addresses;

/// The head start of one address over the next, and of the end that dialled before over the other.
const HEAD_START: Duration = Duration::from_millis(250);
/// How long a new connection gets to prove itself before it is replaced or the back-off is forgotten.
const PROBATION: Duration = Duration::from_secs(1);
/// How long a node that was never reached may refuse connections, as one does while it starts.
const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Open connections that the end which does not choose among them will keep.
const MAX_OPEN: usize = 3;

pub(super) type Handles = SmallVec<[Handle; 2]>;

pub(super) struct Route {
    pub(super) remote: PublicKey,
    /// The open connections, oldest first.
    pub(super) open: Handles,
    /// Nothing needs doing until then, unless a connection ends.
    pub(super) healthy_until: Instant,
    attempts: Vec<Attempt>,
    created: Instant,
    last_opened: Instant,
    /// The addresses that this round has yet to try.
    untried: VecDeque<SocketAddr>,
    is_resolving: bool,
    rounds: u32,
    next_dial: Instant,
    /// Why the last attempt failed.
    refusal: Option<String>,
    /// An attempt in this round had no answer.
    timed_out: bool,
}

/// A dial under way.
struct Attempt {
    handle: Handle,
    address: SocketAddr,
}

pub(super) enum Step {
    /// Find the node's addresses, and pass them to [`Route::resolved`].
    Resolve,
    /// Dial, and call [`Route::dialled`] or [`Route::failed`].
    Dial(SocketAddr),
    GiveUp(String),
}

impl Route {
    pub(super) fn new(status: &LinkStatus, now: Instant) -> Self {
        Self {
            remote: status.remote,
            open: Handles::new(),
            healthy_until: now,
            attempts: Vec::new(),
            created: now,
            last_opened: now,
            untried: VecDeque::new(),
            is_resolving: false,
            rounds: 0,
            next_dial: now,
            refusal: None,
            timed_out: false,
        }
    }

    pub(super) fn connections(self) -> impl Iterator<Item = Handle> {
        self.open.into_iter().chain(self.attempts.into_iter().map(|attempt| attempt.handle))
    }

    /// Adds a connection that has just opened, and returns those that it makes needless.
    pub(super) fn attach(&mut self, handle: Handle, own_key: PublicKey, now: Instant) -> Handles {
        let attempts = self.attempts.drain(..).map(|attempt| attempt.handle);
        let mut surplus: Handles = attempts.filter(|attempt| *attempt != handle).collect();
        self.untried.clear();
        self.last_opened = now;
        self.open.push(handle);
        // After crossed dials the ends may disagree on which is newest, so only one of them chooses.
        let keep = if own_key.0 < self.remote.0 { 1 } else { MAX_OPEN };
        surplus.extend(self.open.drain(..self.open.len().saturating_sub(keep)));
        surplus
    }

    /// Removes a connection that has ended. If the other end dialled it, that end gets to redial first.
    pub(super) fn detach(&mut self, handle: Handle, was_accepted: bool, now: Instant) {
        self.attempts.retain(|attempt| attempt.handle != handle);
        self.open.retain(|open| *open != handle);
        self.healthy_until = now;
        if was_accepted {
            self.next_dial = now + HEAD_START;
        }
    }

    /// What to do now, given how many dials the node has and may have under way.
    pub(super) fn next_step(
        &mut self,
        status: &LinkStatus,
        now: Instant,
        (dialling, max_dialling): (usize, usize),
    ) -> Option<Step> {
        if !self.needs_connection(status, now) || self.is_resolving || now < self.next_dial {
            return None;
        }
        if self.untried.is_empty() {
            let is_hopeless = !status.is_bound
                && !self.timed_out
                && self.attempts.is_empty()
                && now > self.created + PATIENCE;
            if let Some(refusal) = self.refusal.take().filter(|_| is_hopeless) {
                return Some(Step::GiveUp(refusal));
            }
            (self.is_resolving, self.timed_out) = (true, false);
            return Some(Step::Resolve);
        }
        // So unreachable nodes cannot keep a reachable one waiting.
        let limit = if self.rounds > 0 { max_dialling / 2 } else { max_dialling };
        let address = self.untried.pop_front_if(|_| dialling < limit)?;
        self.next_dial = now + HEAD_START;
        if self.untried.is_empty() {
            self.end_round(now);
        }
        self.attempts.iter().all(|attempt| attempt.address != address).then_some(Step::Dial(address))
    }

    fn needs_connection(&mut self, status: &LinkStatus, now: Instant) -> bool {
        self.healthy_until = now;
        if self.open.is_empty() || now < self.last_opened + PROBATION {
            return self.open.is_empty();
        } else if !status.until_overdue.is_zero() {
            (self.rounds, self.healthy_until) = (0, now + status.until_overdue);
        }
        // After an outage QUIC's back-off can outlast the lease. A new connection has none.
        status.until_overdue.is_zero()
    }

    pub(super) fn resolved(&mut self, addresses: Addresses, now: Instant) {
        self.is_resolving = false;
        match addresses {
            Ok(addresses) if addresses.is_empty() => self.next_dial = now + FIRST_BACKOFF,
            Ok(addresses) => self.untried = addresses.into(),
            Err(problem) => {
                self.refusal = Some(problem);
                self.end_round(now);
            }
        }
    }

    pub(super) fn dialled(&mut self, handle: Handle, address: SocketAddr) {
        self.attempts.push(Attempt { handle, address });
    }

    pub(super) fn failed(&mut self, address: SocketAddr, error: &io::Error, now: Instant) {
        self.timed_out |= error.kind() == ErrorKind::TimedOut;
        self.refusal = Some(format!("{address}: {error}"));
        if !self.untried.is_empty() {
            self.next_dial = now;
        }
    }

    /// The jitter keeps a crowd of nodes out of step.
    fn end_round(&mut self, now: Instant) {
        let backoff = (FIRST_BACKOFF * (1 << self.rounds.min(8))).min(MAX_BACKOFF);
        self.next_dial = now + backoff.mul_f64(rand::random_range(0.5..1.0));
        self.rounds += 1;
    }
}
