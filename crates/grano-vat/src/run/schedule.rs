//! Choosing the next job, fairly between peers.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_task::Runnable;
use grano_proto::{Check, PeerId, TICK};
use grano_wire::Time;

use crate::cap::Cap;
use crate::cap::object::BUSY;
use crate::mailbox::Mailbox;
use crate::peer::Peer;
use crate::run::Effect;
use crate::run::ending::Ending;
use crate::run::throttle::Throttle;
use crate::vat::{State, Tables};

/// One worker's part of a peer.
#[derive(Default)]
pub(crate) struct Tenant {
    pub peer: Weak<Peer>,
    pub mailbox: Mailbox,
    pub tasks: VecDeque<Runnable>,
    /// What freed objects have left to drop.
    pub remains: Vec<Box<dyn Send>>,
    /// Whether it is in each of [`Tables::runnable`].
    pub is_listed: [bool; 3],
    /// It is in [`Tables::stirred`].
    pub is_stirred: bool,
    /// See [`shifts`](super::shifts).
    pub is_guest: bool,
    /// Takes its kinds of work in turn.
    pub rotation: u8,
    /// How many more polls come before its next message.
    pub polls_due: usize,
    /// Threads that are running its jobs, and how many of those jobs are turns.
    pub running: usize,
    pub starting: usize,
    /// Its methods that have started here, and go on after their turn.
    pub methods: usize,
    /// Since when a message has [waited](crate::overload::running) for one of those to end.
    pub lacks_room_since: Option<Duration>,
    /// A slow job raises it, and each quick one lowers it.
    pub slowness: u8,
    /// It is in [`Cores::line`](super::Cores::line).
    pub awaits_core: bool,
    pub throttle: Option<Arc<Throttle>>,
    pub spent: crate::timing::Spent,
    /// Set when no more turns are cleared.
    pub ending: Option<Ending>,
    /// Set when the peer has been freed. This goes once it has no work left.
    pub dropped: Option<Arc<PeerId>>,
}

pub(crate) const URGENT: usize = 0;
pub(crate) const ALL: usize = 1;
const FREEING: usize = 2;
/// The node's own peer waits behind no more peers than this. It carries the ledger's heartbeats, and a round of
/// hundreds of busy tenants can outlast those. Strangers can call it too, so it does not go first.
const AHEAD_OF_OWN_PEER: usize = 4;
/// Work that nobody is waiting for does not join a line that is this long.
const CROWD: usize = 64;
pub(crate) const REMAINS_PER_JOB: usize = 64;
/// However busy a node is, slow work gets a job after this many others, and one for each [`SLOW_JOB_GAP`].
const STEPS_PER_SLOW_JOB: usize = 128;
const SLOW_JOB_GAP: Duration = Duration::from_millis(1);
/// How far those may be made up for after a long job.
const SLOW_JOB_ARREARS: Duration = Duration::from_millis(50);

/// A kind of work that a peer has. It is taken from the peer only as it starts, since a message is dear to move.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    Turn { is_urgent: bool },
    Task,
    Dispose,
}

pub(crate) enum Job {
    Tenant(PeerId, Work),
    Effects,
    Check(Box<Check>),
    /// Something was done under the lock.
    Done,
    /// So was a slice of long work.
    Slice,
}

pub(crate) fn has_protocol_jobs(state: &State) -> bool {
    state.has_checks() || state.has_trays() || state.has_chores() || state.has_slow_checks()
}

#[inline(always)]
pub(crate) fn next_check(state: &mut State) -> Option<Job> {
    #[inline(never)]
    fn take(state: &mut State) -> Job {
        state.next_check().map(Box::new).map_or(Job::Done, Job::Check)
    }
    state.has_checks().then(|| take(state))
}

#[inline(always)]
pub(crate) fn next_urgent_job(state: &mut State, now: Time) -> Option<Job> {
    next_check(state).or_else(|| next_tenant_job::<URGENT>(state, now))
}

/// Hand-offs go first, but every kind of work gets its share of the steps.
#[inline(always)]
pub(crate) fn next_job(state: &mut State, now: Time) -> Option<Job> {
    state.host.step += 1;
    let step = state.host.step;
    // On a slow machine one is due every time, so it takes a step from the kind that has two.
    if step % 4 == 1 && is_slow_job_due(state, now) {
        return next_slow_job(state, now);
    }
    let tables = &state.host;
    let has_others = !tables.effects.is_empty()
        || !tables.runnable[URGENT].is_empty()
        || !tables.runnable[FREEING].is_empty();
    if !has_others
        && !state.has_checks()
        && let Some(job) = next_tenant_job::<ALL>(state, now)
    {
        return Some(job);
    }
    next_of_any_kind(state, now)
}

#[inline(never)]
fn next_of_any_kind(state: &mut State, now: Time) -> Option<Job> {
    let effects = |state: &mut State| (!state.host.effects.is_empty()).then_some(Job::Effects);
    let tenants = |state: &mut State| next_tenant_job::<ALL>(state, now);
    let urgent = |state: &mut State| next_urgent_job(state, now);
    let job = match state.host.step % 4 {
        0 => effects(state).or_else(|| tenants(state)).or_else(|| urgent(state)),
        2 => tenants(state).or_else(|| urgent(state)).or_else(|| effects(state)),
        3 if !state.host.runnable[FREEING].is_empty() => next_tenant_job::<FREEING>(state, now)
            .or_else(|| urgent(state))
            .or_else(|| tenants(state))
            .or_else(|| effects(state)),
        _ => urgent(state).or_else(|| tenants(state)).or_else(|| effects(state)),
    };
    job.or_else(|| next_tenant_job::<FREEING>(state, now)).or_else(|| next_slow_job(state, now))
}

#[inline]
fn is_slow_job_due(state: &mut State, now: Time) -> bool {
    if !state.has_chores() && !state.has_slow_checks() {
        state.host.slow_due = None;
        return false;
    }
    now >= *state.host.slow_due.get_or_insert(now + SLOW_JOB_GAP) || state.host.step >= STEPS_PER_SLOW_JOB
}

/// Work that grows with the data. It is done when there is no other, and now and then even if there is.
pub(crate) fn next_slow_job(state: &mut State, now: Time) -> Option<Job> {
    state.host.step %= 4;
    let owed_since = |due: Time| Time(now.0 - (now - due).min(SLOW_JOB_ARREARS).as_nanos() as u64);
    let has_any = state.has_chores() || state.has_slow_checks();
    state.host.slow_due = state.host.slow_due.filter(|_| has_any).map(|due| owed_since(due) + SLOW_JOB_GAP);
    if state.has_slow_checks() && (state.host.did_chores_last || !state.has_chores()) {
        state.host.did_chores_last = false;
        return Some(state.next_slow_check().map(Box::new).map_or(Job::Slice, Job::Check));
    }
    state.has_chores().then(|| {
        state.host.did_chores_last = true;
        state.do_chores();
        Job::Slice
    })
}

#[inline(always)]
fn next_tenant_job<const LINE: usize>(state: &mut State, now: Time) -> Option<Job> {
    if LINE == ALL
        && !state.host.cores.line.is_empty()
        && let Some(job) = next_for_core(&mut state.host, now)
    {
        return Some(job);
    }
    if state.host.runnable[LINE].is_empty() { None } else { next_in_line::<LINE>(state, now) }
}

#[cold]
fn next_for_core(tables: &mut Tables, now: Time) -> Option<Job> {
    let peer = tables.take_for_core(now)?;
    let tenant = tables.tenant(peer);
    Some(
        tenant
            .choose_work::<ALL>(now)
            .map_or(Job::Done, |kind| Job::Tenant(peer, tenant.take_up::<ALL>(kind))),
    )
}

fn next_in_line<const LINE: usize>(state: &mut State, now: Time) -> Option<Job> {
    loop {
        let tables = &mut state.host;
        let peer = *tables.runnable[LINE].front()?;
        if !tables.visits[LINE].has_begun() {
            let senders = if LINE == ALL { tables.tenant(peer).mailbox.backlogs.rotation.len() } else { 1 };
            tables.visits[LINE].begin(senders, now);
        } else if tables.visits[LINE].is_over(now) {
            tables.runnable[LINE].pop_front();
            tables.line_up(LINE, peer);
            tables.end_visit::<LINE>();
            continue;
        }
        if let Some(kind) = tables.tenant(peer).choose_work::<LINE>(now)
            && tables.may_take_thread(peer, now)
        {
            return Some(Job::Tenant(peer, tables.tenant(peer).take_up::<LINE>(kind)));
        }
        let tenant = tables.tenant(peer);
        if LINE == ALL && tenant.mailbox.has_yielded && tenant.running == 0 && !tenant.awaits_core {
            tenant.mailbox.idles = tenant.mailbox.idles.wrapping_add(1);
            tenant.mailbox.put_back();
            continue;
        }
        tenant.is_listed[LINE] = false;
        let throttled = tenant.throttled_until(now).filter(|_| tenant.has_mail());
        tables.runnable[LINE].pop_front();
        tables.end_visit::<LINE>();
        throttled.into_iter().for_each(|due| tables.sleep(peer, due));
        forget_if_done(state, peer);
    }
}

/// Frees the number of a dropped peer, once its last objects have been disposed of.
pub(crate) fn forget_if_done(state: &mut State, peer: PeerId) {
    let tenant = state.host.tenant(peer);
    if tenant.dropped.is_some()
        && tenant.running == 0
        && tenant.is_listed == [false; 3]
        && !tenant.awaits_core
        && tenant.remains.is_empty()
    {
        let is_last = tenant.dropped.take().and_then(Arc::into_inner).is_some();
        state.host.tenants[peer.0 as usize] = None;
        state.host.sleepers.remove(&peer);
        state.host.own_peer.take_if(|own| *own == peer);
        if is_last && let Some(vat) = state.host.vat.upgrade() {
            vat.forget(peer);
        }
    }
}

impl Tenant {
    pub fn for_new_worker(&self) -> Option<Box<Tenant>> {
        let (peer, throttle, ending) = (self.peer.clone(), self.throttle.clone(), self.ending.clone());
        let tenant = Tenant { peer, throttle, ending, is_guest: self.is_guest, ..Tenant::default() };
        (tenant.peer.strong_count() > 0).then(|| Box::new(tenant))
    }

    #[inline]
    fn has_mail(&self) -> bool {
        self.ending.is_none() && self.mailbox.has_work()
    }

    #[inline]
    fn throttled_until(&self, now: Time) -> Option<Time> {
        self.throttle.as_ref().map(|throttle| throttle.due()).filter(|&due| now < due)
    }

    /// Its next kind of work in that line. The kinds take turns.
    #[inline(always)]
    fn choose_work<const LINE: usize>(&self, now: Time) -> Option<u8> {
        let has_mail = self.has_mail() && self.throttled_until(now).is_none();
        let is_ready = match LINE {
            URGENT => [has_mail && self.mailbox.has_urgent_work(), false, false],
            FREEING => [false, false, !self.remains.is_empty()],
            _ => {
                let has_tasks = !self.tasks.is_empty();
                let must_poll = has_tasks && self.polls_due > 0;
                [has_mail && !must_poll, has_tasks, !self.remains.is_empty()]
            }
        };
        let ready = u8::from(is_ready[0]) | u8::from(is_ready[1]) << 1 | u8::from(is_ready[2]) << 2;
        let after_last = ready >> (self.rotation + 1) << (self.rotation + 1);
        (ready != 0).then(|| if after_last != 0 { after_last } else { ready }.trailing_zeros() as u8)
    }

    #[inline(always)]
    fn take_up<const LINE: usize>(&mut self, kind: u8) -> Work {
        if LINE != FREEING {
            self.rotation = kind;
        }
        [Work::Turn { is_urgent: LINE == URGENT }, Work::Task, Work::Dispose][usize::from(kind)]
    }

    #[inline(always)]
    fn is_in_its_lines(&self) -> bool {
        self.is_listed[ALL]
            && (self.is_listed[URGENT] || !self.mailbox.has_urgent_work())
            && (self.is_listed[FREEING] || self.remains.len() <= REMAINS_PER_JOB)
    }
}

impl Tables {
    #[inline]
    pub(crate) fn tenant(&mut self, peer: PeerId) -> &mut Tenant {
        self.tenants[peer.0 as usize].as_mut().expect("a peer's work keeps it")
    }

    /// False once the peer has been freed, and this worker has done with it.
    pub(crate) fn has_tenant(&self, peer: PeerId) -> bool {
        matches!(self.tenants.get(peer.0 as usize), Some(Some(_)))
    }

    pub(crate) fn live_peer(&self, peer: PeerId) -> Option<Arc<Peer>> {
        self.tenants.get(peer.0 as usize)?.as_ref()?.peer.upgrade()
    }

    #[inline]
    pub(crate) fn advance(&mut self, now: Time) {
        let passed = now.0.saturating_sub(std::mem::replace(&mut self.last_seen, now).0);
        self.awake += Duration::from_nanos(passed.min(2 * TICK.as_nanos() as u64));
    }

    /// Brings [`Tables::awake`] up to date.
    #[inline]
    pub(crate) fn refresh(&mut self) -> Duration {
        self.advance(self.env.now());
        self.awake
    }

    #[inline]
    pub(crate) fn push(&mut self, effect: Effect) {
        if self.is_halted {
            return crate::flat::run(move || effect.run());
        }
        self.effects.push_back(effect);
        if self.effects.len() == 1 {
            self.env.wake();
        }
    }

    /// For a task of the node's own. The end of a ledger's term wakes one for each of its gates, and no reply must wait
    /// behind those. So a crowd joins the effects one at a time.
    pub(crate) fn push_task(&mut self, task: Runnable) {
        let run = Effect::Chore(Box::new(move || _ = task.run()));
        if self.effects.len() < CROWD && self.crowd.is_empty() {
            self.push(run)
        } else {
            self.crowd.push_back(run)
        }
    }

    /// A dead holder may leave some to each of thousands of peers, and no message must wait for a round of those.
    #[inline]
    pub(crate) fn queue_remains(&mut self, peer: PeerId, remains: Box<dyn Send>) {
        self.tenant(peer).remains.push(remains);
        if self.runnable[ALL].len() + self.shifts.resting.len() < CROWD
            && self.runnable[FREEING].len() < CROWD
        {
            self.list(peer);
        } else if !std::mem::replace(&mut self.tenant(peer).is_listed[FREEING], true) {
            self.line_up(FREEING, peer);
        }
    }

    /// Puts a peer in line. It stays there while its jobs run, in case one of them takes long.
    #[inline]
    pub(crate) fn list(&mut self, peer: PeerId) {
        if !self.tenant(peer).is_in_its_lines() {
            self.add_to_lines(peer);
        }
    }

    #[inline(never)]
    fn add_to_lines(&mut self, peer: PeerId) {
        self.stir(peer);
        let Tenant { mailbox, remains, .. } = self.tenant(peer);
        // One job in each round of a busy node would take minutes over what a dead holder leaves.
        let last = if remains.len() > REMAINS_PER_JOB { FREEING } else { ALL };
        for line in (if mailbox.has_urgent_work() { URGENT } else { ALL })..=last {
            if !std::mem::replace(&mut self.tenant(peer).is_listed[line], true) {
                self.line_up(line, peer);
                self.env.wake();
            }
        }
    }

    #[inline]
    fn line_up(&mut self, line: usize, peer: PeerId) {
        let rests = line == ALL && self.tenant(peer).is_guest != self.shifts.is_for_guests;
        let peers = if rests { &mut self.shifts.resting } else { &mut self.runnable[line] };
        if self.own_peer == Some(peer) {
            peers.insert(peers.len().min(AHEAD_OF_OWN_PEER), peer);
        } else {
            peers.push_back(peer);
        }
        if rests && self.runnable[ALL].is_empty() {
            self.change_shift_if_due();
        }
    }

    #[inline(always)]
    fn end_visit<const LINE: usize>(&mut self) {
        self.visits[LINE].finish();
        if LINE == ALL {
            self.change_shift_if_due();
        }
    }

    #[inline(always)]
    pub(crate) fn finish(&mut self, peer: PeerId, began: Time, turn: Option<Option<Cap>>) {
        let tenant = self.end_job(peer, began);
        let ending = tenant.ending.as_ref().filter(|_| turn.is_some()).cloned();
        if let Some(target) = turn {
            tenant.starting -= 1;
            target
                .as_ref()
                .and_then(Cap::object)
                .into_iter()
                .for_each(|object| tenant.mailbox.release(object, BUSY));
        }
        let has_work = || tenant.mailbox.has_work() || !tenant.tasks.is_empty() || !tenant.remains.is_empty();
        if !tenant.is_in_its_lines() && (has_work() || tenant.dropped.is_some() || tenant.mailbox.has_yielded)
        {
            self.add_to_lines(peer);
        }
        if let Some(ending) = ending {
            self.count_last_turn(&ending);
        }
    }

    fn sleep(&mut self, peer: PeerId, until: Time) {
        self.sleepers.insert(peer);
        if until < self.next_wake {
            self.next_wake = until;
            self.env.wake_at(until);
        }
    }

    /// Gives a peer's throttled and set-aside messages another chance.
    pub(crate) fn wake_tenant(&mut self, peer: PeerId) {
        if let Some(Some(tenant)) = self.tenants.get_mut(peer.0 as usize) {
            tenant.mailbox.put_back();
            self.list(peer);
        }
    }

    /// Messages that wait for a lease are looked at only on a tick.
    pub(crate) fn wake_sleepers(&mut self, is_tick: bool) {
        self.next_wake = Time::NEVER;
        for peer in std::mem::take(&mut self.sleepers) {
            if is_tick || !self.tenant(peer).mailbox.awaits_lease {
                self.wake_tenant(peer);
            } else {
                self.sleepers.insert(peer);
                self.list(peer);
            }
        }
    }
}
