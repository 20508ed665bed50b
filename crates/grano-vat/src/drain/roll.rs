//! Asking the senders of many tenants, a slice at a time, so that no worker waits for long.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use grano_proto::{AwaitedSender, PeerId, Standing, Wait};
use grano_wire::Shutting;

use crate::vat::State;

pub(super) const TENANTS_AT_ONCE: usize = 128;
/// A review looks at this many senders at most. Any slice ends once it has found `STILL_AWAITED` that have yet to finish.
const SENDERS_AT_ONCE: usize = 1024;
const STILL_AWAITED: usize = 512;

pub(super) struct Roll {
    tenants: Vec<PeerId>,
    /// Those of this pass that have yet to be asked.
    unasked: Vec<PeerId>,
    /// What the pass shuts of their senders.
    shuts: Shutting,
    /// Those whose senders may have handed an open reference on. A look that finds no holder closes a tenant for good.
    unclosed: BTreeSet<PeerId>,
    /// The place of the next tenant to be looked at for newcomers.
    turn: usize,
    pub senders: VecDeque<AwaitedSender>,
    /// The last review has had no time for some that may have finished.
    is_behind: bool,
    /// Some were shut and had more to send, when the others were opened.
    has_stragglers: bool,
    /// Present if it waits only until then for [earlier](Wait::Earlier) messages.
    earlier_until: Option<Duration>,
    /// How long it waits for hand-offs. A stop with no successor has no limit.
    patience: Option<Duration>,
    /// When the first pass of its kind began, and the time of the last look.
    since: Duration,
    now: Duration,
}

impl Roll {
    pub fn new(tenants: Vec<PeerId>, patience: Option<Duration>, now: Duration) -> Roll {
        let (unclosed, senders) = Default::default();
        let unasked = tenants.iter().rev().copied().collect();
        let (shuts, turn, is_behind, has_stragglers) = (Shutting::Nothing, 0, false, false);
        Roll {
            tenants,
            unasked,
            shuts,
            unclosed,
            turn,
            senders,
            is_behind,
            has_stragglers,
            earlier_until: None,
            patience,
            since: now,
            now,
        }
    }

    /// Begins a pass that `shuts` the senders of all these.
    pub fn shut(&mut self, tenants: Vec<PeerId>, shuts: Shutting, now: Duration) {
        *self = Roll { shuts, earlier_until: self.earlier_until, ..Roll::new(tenants, self.patience, now) };
    }

    /// Has the next pass ask every tenant.
    pub fn recheck_all(&mut self) {
        self.unclosed.extend(&self.tenants);
    }

    /// For senders that are being opened.
    pub fn end_pass(&mut self) {
        self.unasked.clear();
        self.has_stragglers = !self.senders.is_empty();
    }

    /// Whether the last of those who stayed shut then has finished. It says so once.
    pub fn has_just_finished(&mut self) -> bool {
        self.senders.is_empty() && std::mem::take(&mut self.has_stragglers)
    }

    /// Whether a pass or a review has more to do at once.
    pub fn is_under_way(&self) -> bool {
        !self.unasked.is_empty() || self.is_behind
    }

    /// Begins another pass, unless one is under way. With few tenants it has them all.
    pub fn ask_again(&mut self) {
        if !self.unasked.is_empty() {
            return;
        }
        let mut again = std::mem::take(&mut self.unclosed);
        again.extend(self.senders.drain(..).map(|it| it.host));
        for _ in 0..self.tenants.len() {
            if again.len() >= TENANTS_AT_ONCE {
                break;
            }
            self.turn = (self.turn + 1) % self.tenants.len();
            again.insert(self.tenants[self.turn]);
        }
        (self.unasked, self.is_behind) = (again.into_iter().rev().collect(), false);
    }

    /// Asks one slice. Returns whether the pass is over.
    pub fn ask_some(&mut self, state: &mut State, is_stop: bool) -> bool {
        self.now = self.now.max(state.host.awake);
        let (mut tenants, most) = (0..TENANTS_AT_ONCE, self.senders.len() + STILL_AWAITED);
        while self.senders.len() < most
            && let Some(peer) = tenants.next().and_then(|_| self.unasked.pop())
        {
            let Some(tenant) = state.host.live_peer(peer) else { continue };
            // Otherwise each client that closes would have its server ask all the others.
            let asks_facets = self.shuts == Shutting::Nothing && (!is_stop || tenant.root.lock().is_some());
            for sender in state.ask_senders(peer, self.shuts, asks_facets) {
                if self.is_awaited(&sender) {
                    self.unclosed.extend(
                        (self.shuts == Shutting::All && sender.standing == Standing::Holder).then_some(peer),
                    );
                    self.senders.push_back(sender);
                }
            }
        }
        self.unasked.is_empty()
    }

    /// Keeps those that are still awaited, with what they have said.
    pub fn review(&mut self, state: &mut State) {
        self.now = self.now.max(state.host.awake);
        let (count, mut kept) = (self.senders.len(), 0);
        for _ in 0..count.min(SENDERS_AT_ONCE) {
            let last = self.senders.pop_front().expect("they have been counted");
            if let Some(sender) = state.review_sender(&last).filter(|it| self.is_awaited(it)) {
                self.senders.push_back(sender);
                kept += 1;
            }
            if kept == STILL_AWAITED {
                break;
            }
        }
        self.is_behind = count > SENDERS_AT_ONCE && kept < STILL_AWAITED;
    }

    /// Takes the next slice of whatever [is under way](Self::is_under_way).
    pub fn go_on(&mut self, state: &mut State, is_stop: bool) {
        match self.unasked.is_empty() {
            true => self.review(state),
            false => _ = self.ask_some(state, is_stop),
        }
    }

    /// Whether every tenant has been asked, and no sender of this standing or more is awaited.
    pub fn has_none_from(&self, least: Standing) -> bool {
        self.unasked.is_empty() && self.senders.iter().all(|it| it.standing < least)
    }

    pub fn limit_earlier(&mut self, until: Duration) {
        self.earlier_until = Some(until);
    }

    pub fn has_time_for_earlier(&self, now: Duration) -> bool {
        self.earlier_until.is_none_or(|until| now < until)
    }

    pub fn awaits_earlier(&self) -> bool {
        self.senders.iter().any(|it| matches!(it.wait, Wait::Earlier))
    }

    fn is_awaited(&self, sender: &AwaitedSender) -> bool {
        let is_patient = |waited| self.patience.is_none_or(|limit| waited < limit);
        match sender.wait {
            // The next pass waits for her in any case.
            Wait::Direct => self.shuts != Shutting::Gifts || is_patient(self.now - self.since),
            Wait::Earlier => self.has_time_for_earlier(self.now),
            // A move waits for those once, when no more can be made.
            Wait::Recipients(_) if self.shuts == Shutting::Nothing => self.patience.is_none(),
            Wait::Recipients(age) => is_patient(age),
            Wait::Redemption => is_patient(self.now - self.since),
        }
    }
}
