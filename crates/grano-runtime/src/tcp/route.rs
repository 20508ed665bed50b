//! Decides which connections a link needs, and when to dial them.
//!
//! Every main connection of a link carries all of its batches, and repeats are ignored. So a connection can
//! be added or dropped at any moment without losing anything. While packets are being lost, a spare
//! connection carries hand-offs a second time, and whichever copy arrives first counts.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use grano_vat::{LinkStatus, PublicKey};
use mio::Token;
use smallvec::SmallVec;

use super::tls::Lane;
use crate::address_book::Addresses;

/// The head start of one address over the next, and of the end that dialled before over the other.
const HEAD_START: Duration = Duration::from_millis(250);
/// How long a new connection gets to prove itself before it is replaced or the back-off is forgotten.
const PROBATION: Duration = Duration::from_secs(1);
/// How long a node that was never reached may refuse connections, as one does while it starts.
const PATIENCE: Duration = Duration::from_secs(2);
/// A first meeting that TCP has not connected in this time is dialled again. The kernel would wait a second.
const HEDGE: Duration = Duration::from_millis(150);
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Dials under way to one address.
const MAX_ATTEMPTS: usize = 2;
/// Open connections that the end which does not choose among them will keep.
const MAX_OPEN: usize = 3;
/// Rounds of dialling for a spare. A node that cannot be dialled opens its own.
const SPARE_ROUNDS: u32 = 5;
/// A node that meets loss wants a spare on every link at once, and none of them is pressing.
const MAX_DIALLING_FOR_SPARE: usize = 16;

pub(super) type Tokens = SmallVec<[Token; 2]>;

pub(super) struct Route {
    pub(super) remote: PublicKey,
    /// The open connections, oldest first.
    pub(super) mains: Tokens,
    pub(super) spares: Tokens,
    /// Nothing needs doing until then, unless a connection ends.
    pub(super) healthy_until: Instant,
    attempts: Vec<Attempt>,
    created: Instant,
    last_opened: Instant,
    wants_spare: bool,
    /// What the current round dials for.
    lane: Lane,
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
    token: Token,
    address: SocketAddr,
    started: Instant,
}

pub(super) enum Step {
    /// Find the node's addresses, and pass them to [`Route::resolved`].
    Resolve,
    /// Dial, and call [`Route::dialled`] or [`Route::failed`].
    Dial(SocketAddr, Lane),
    GiveUp(String),
}

impl Route {
    pub(super) fn new(status: &LinkStatus, now: Instant) -> Self {
        Self {
            remote: status.remote,
            mains: Tokens::new(),
            spares: Tokens::new(),
            healthy_until: now,
            attempts: Vec::new(),
            created: now,
            last_opened: now,
            wants_spare: false,
            lane: Lane::Main,
            untried: VecDeque::new(),
            is_resolving: false,
            rounds: 0,
            next_dial: now,
            refusal: None,
            timed_out: false,
        }
    }

    pub(super) fn connections(self) -> impl Iterator<Item = Token> {
        self.mains
            .into_iter()
            .chain(self.spares)
            .chain(self.attempts.into_iter().map(|attempt| attempt.token))
    }

    /// Notes that a hand-off had no spare to be repeated on.
    pub(super) fn want_spare(&mut self) {
        (self.wants_spare, self.healthy_until) = (true, self.created);
    }

    /// Adds a connection that has just opened, and returns those that it makes needless.
    pub(super) fn attach(&mut self, token: Token, lane: Lane, own_key: PublicKey, now: Instant) -> Tokens {
        let mut surplus = Tokens::new();
        self.attempts.retain(|attempt| attempt.token != token);
        if lane == Lane::Main || self.lane == Lane::Spare {
            self.untried.clear();
            surplus.extend(self.attempts.iter().map(|attempt| attempt.token));
        }
        (self.last_opened, self.wants_spare) = (now, false);
        let same_lane = match lane {
            Lane::Main => {
                // Whatever made the main connection need replacing will have stalled the spare too.
                surplus.append(&mut self.spares);
                &mut self.mains
            }
            Lane::Spare => &mut self.spares,
        };
        same_lane.push(token);
        // After crossed dials the ends may disagree on which is newest, so only one of them chooses.
        let keep = if own_key.0 < self.remote.0 { 1 } else { MAX_OPEN };
        surplus.extend(same_lane.drain(..same_lane.len().saturating_sub(keep)));
        surplus
    }

    /// Removes a connection that has ended. If the other end dialled it, that end gets to redial first.
    pub(super) fn detach(&mut self, token: Token, was_accepted: bool, now: Instant) {
        self.attempts.retain(|attempt| attempt.token != token);
        self.mains.retain(|main| *main != token);
        self.spares.retain(|spare| *spare != token);
        if was_accepted {
            self.next_dial = now + HEAD_START;
        }
    }

    /// What to do now, given how many dials the node has and may have under way, and which of them TCP has connected.
    pub(super) fn next_step(
        &mut self,
        status: &LinkStatus,
        now: Instant,
        (dialling, max_dialling): (usize, usize),
        is_connected: impl Fn(Token) -> bool,
    ) -> Option<Step> {
        let lane = self.lane_needed(status, now)?;
        if lane != self.lane {
            (self.lane, self.rounds) = (lane, 0);
        }
        if self.is_resolving || now < self.next_dial {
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
        let limit = match lane {
            Lane::Spare => MAX_DIALLING_FOR_SPARE,
            // So unreachable nodes cannot keep a reachable one waiting.
            Lane::Main if self.rounds > 0 => max_dialling / 2,
            Lane::Main => max_dialling,
        };
        let address = self.untried.pop_front_if(|_| dialling < limit)?;
        self.next_dial = now + HEAD_START;
        if self.untried.is_empty() {
            self.end_round(now);
        }
        let mut under_way = self.attempts.iter().filter(|attempt| attempt.address == address);
        let is_slow = |attempt: &Attempt| {
            !status.is_bound && !is_connected(attempt.token) && now >= attempt.started + HEDGE
        };
        (under_way.clone().count() < MAX_ATTEMPTS && under_way.all(is_slow))
            .then_some(Step::Dial(address, lane))
    }

    fn lane_needed(&mut self, status: &LinkStatus, now: Instant) -> Option<Lane> {
        self.healthy_until = now;
        if self.mains.is_empty() {
            Some(Lane::Main)
        } else if now < self.last_opened + PROBATION {
            None
        } else if status.until_overdue.is_zero() {
            // After an outage TCP's back-off can outlast the lease. A new connection has none.
            Some(Lane::Main)
        } else if self.wants_spare {
            (self.lane == Lane::Main || self.rounds < SPARE_ROUNDS).then_some(Lane::Spare)
        } else {
            (self.rounds, self.healthy_until) = (0, now + status.until_overdue);
            None
        }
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

    pub(super) fn dialled(&mut self, token: Token, address: SocketAddr, is_bound: bool, now: Instant) {
        if !is_bound && self.untried.is_empty() && self.rounds == 1 {
            self.next_dial = now + HEDGE;
        }
        self.attempts.push(Attempt { token, address, started: now });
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
