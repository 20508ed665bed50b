//! Choosing the next job, fairly between peers, and running it without the lock.

use std::sync::Arc;
use std::time::Duration;

use async_task::Runnable;
use grano_proto::{Check, PeerId, Resource, Start, TICK};
use grano_wire::Time;

use crate::flat::contain_panic;
use crate::mailbox::{Cleared, Deliver};
use crate::model::{Command, Effect, Object, State, Tables, Tenant, Vat};
use crate::object::{BUSY, PAUSED, READ};
use crate::sweep::sweep;
use crate::vat::Links;

const URGENT: usize = 0;
const ALL: usize = 1;
const FREEING: usize = 2;
/// How long one peer keeps the front of the line.
const VISIT: Duration = Duration::from_micros(100);
/// It has a visit for each sender who waits, up to this many. Otherwise one who floods every peer would get most of
/// the node, and the callers of a popular peer would be refused.
const MOST_VISITS: usize = 8;
/// The node's own peer waits behind no more peers than this. It carries the ledger's heartbeats, and a round of
/// hundreds of busy tenants can outlast those. Strangers can call it too, so it does not go first.
const AHEAD_OF_OWN_PEER: usize = 4;
/// After a job this long, the peer's next one is expected to be slow too.
const SLOW: Duration = Duration::from_millis(2);
const EFFECTS_PER_JOB: usize = 16;
const REMAINS_PER_JOB: usize = 64;
/// Each method that can go on does so before the next begins, or under overload none would end. This bounds that.
const POLLS_PER_MESSAGE: usize = 256;
const COMMANDS_PER_STEP: usize = 256;
/// However busy a node is, slow work gets a job after this many others, and one for each [`SLOW_JOB_GAP`].
const STEPS_PER_SLOW_JOB: usize = 128;
const SLOW_JOB_GAP: Duration = Duration::from_millis(1);
/// How far those may be made up for after a long job.
const SLOW_JOB_ARREARS: Duration = Duration::from_millis(50);
/// What a signature or a slice counts as in a budget, so that a run of them does not keep output waiting.
const HEAVY_JOB: usize = 8;

#[expect(clippy::large_enum_variant, reason = "a box would cost each message an allocation")]
enum Work {
    Turn(Cleared),
    Task(Runnable),
    Dispose(Box<dyn Send>),
}

#[allow(clippy::large_enum_variant, reason = "nearly every job is a turn, and a box would cost each one")]
enum Job {
    Tenant(PeerId, Work),
    Effects,
    Check(Box<Check>),
    /// Something was done under the lock.
    Done,
    /// So was a slice of long work.
    Slice,
}

/// What a job leaves for the next hold of the lock.
enum Finished {
    /// For a turn, with its object unless an async method goes on holding it.
    Tenant {
        peer: PeerId,
        began: Time,
        turn: Option<Option<Arc<Object>>>,
        start: Option<Start>,
    },
    Check(Box<Check>, bool),
}

impl Vat {
    /// Runs about `max_jobs` deliveries, polls and chores, and returns how many. Fewer means that none is left
    /// which could start now. Any number of threads may do this at once.
    pub fn run(&self, max_jobs: usize) -> usize {
        self.run_jobs(|done, _| done < max_jobs, next_job)
    }

    /// The same until `end`. A thread that is short of CPU still runs one.
    pub fn run_until(&self, end: Time) -> usize {
        self.run_jobs(|done, now| done == 0 || now < end, next_job)
    }

    /// Like [`Vat::run`], but only for the protocol's own work, which keeps links alive and cannot block.
    pub fn run_protocol(&self, max_jobs: usize) -> usize {
        self.run_jobs(
            |done, _| done < max_jobs,
            |state, now| next_check(state).or_else(|| next_slow_job(state, now)),
        )
    }

    /// Whether it may have anything to do.
    pub fn has_protocol_jobs(&self) -> bool {
        has_protocol_jobs(&self.state.lock())
    }

    /// Like [`Vat::run`], but only for the steps of hand-offs.
    pub fn run_urgent(&self, max_jobs: usize) -> usize {
        self.run_jobs(|done, _| done < max_jobs, next_urgent_job)
    }

    /// Whether [`Vat::run`] may have anything to do.
    pub fn has_jobs(&self) -> bool {
        if !self.commands.is_empty() {
            return true;
        }
        let state = self.state.lock();
        let Tables { runnable, effects, next_wake, .. } = &state.host;
        runnable.iter().any(|peers| !peers.is_empty())
            || !effects.is_empty()
            || has_protocol_jobs(&state)
            || *next_wake != Time::NEVER && self.now() >= *next_wake
    }

    /// Whether [`Vat::run_urgent`] may.
    pub fn has_urgent_jobs(&self) -> bool {
        let state = self.state.lock();
        state.has_checks() || !state.host.runnable[URGENT].is_empty()
    }

    fn run_jobs(
        &self,
        goes_on: impl Fn(usize, Time) -> bool,
        next: impl Fn(&mut State, Time) -> Option<Job>,
    ) -> usize {
        let (mut done, mut finished, mut effects) = (0, None, Vec::new());
        loop {
            let mut state = self.lock();
            // Read under the lock, so that no lease is judged by a time from before a wait for it.
            let now = self.now();
            state.host.advance(now);
            match finished.take() {
                Some(Finished::Tenant { peer, began, turn, start }) => {
                    state.host.finish(peer, now - began, turn);
                    start.into_iter().for_each(|start| state.end_start(start));
                }
                Some(Finished::Check(check, is_signed)) => state.checked(*check, is_signed),
                None => {}
            }
            let has_more = state.obey(self);
            if now >= state.host.next_wake {
                state.host.wake_sleepers(false);
            }
            let job = if goes_on(done, now) { next(&mut state, now) } else { return done };
            let Some(job) = job.or(has_more.then_some(Job::Done)) else { return done };
            done += 1;
            match job {
                Job::Done => {}
                Job::Slice => done += HEAVY_JOB,
                Job::Tenant(peer, work) => {
                    let was_slow = state.host.tenant(peer).was_slow;
                    drop(state);
                    if was_slow {
                        self.env.expect_slow_job();
                    }
                    let start = if let Work::Turn(cleared) = &work { cleared.start } else { None };
                    finished = Some(Finished::Tenant { peer, began: now, turn: work.run(self, peer), start });
                }
                Job::Effects => {
                    let count = state.host.effects.len().min(EFFECTS_PER_JOB);
                    effects.extend(state.host.effects.drain(..count));
                    drop(state);
                    done += count - 1;
                    effects.drain(..).for_each(Effect::run);
                }
                Job::Check(check) => {
                    drop(state);
                    let is_signed = check.key.verify(check.domain(), &check.message, &check.signature);
                    (done, finished) = (done + HEAVY_JOB, Some(Finished::Check(check, is_signed)));
                }
            }
        }
    }
}

impl Work {
    #[inline]
    fn run(self, vat: &Vat, peer: PeerId) -> Option<Option<Arc<Object>>> {
        match self {
            Work::Turn(cleared) => return Some(cleared.start()),
            Work::Task(task) => contain_panic(|| vat.env.poll(task)),
            // One at a time, so that other threads can take the rest if one is slow.
            Work::Dispose(first) => {
                let rest = std::iter::from_fn(|| vat.lock().host.tenant(peer).remains.pop());
                std::iter::once(first)
                    .chain(rest)
                    .take(REMAINS_PER_JOB)
                    .for_each(|it| contain_panic(|| drop(it)));
            }
        }
        None
    }
}

impl Effect {
    #[inline]
    pub(crate) fn run(self) {
        contain_panic(|| match self {
            Effect::Complete(responder, result, declined) => responder.complete(result, declined),
            Effect::Tell(notice) => notice.run(),
            Effect::Chore(work) => work(),
        });
    }
}

fn has_protocol_jobs(state: &State) -> bool {
    state.has_checks() || state.has_chores() || state.has_slow_checks()
}

#[inline]
fn next_check(state: &mut State) -> Option<Job> {
    state.has_checks().then(|| state.next_check().map(Box::new).map_or(Job::Done, Job::Check))
}

#[inline]
fn next_urgent_job(state: &mut State, now: Time) -> Option<Job> {
    next_check(state).or_else(|| next_tenant_job(state, URGENT, now))
}

/// Hand-offs go first, but every kind of work gets its share of the steps.
#[inline]
fn next_job(state: &mut State, now: Time) -> Option<Job> {
    state.host.step += 1;
    let step = state.host.step;
    let effects = |state: &mut State| (!state.host.effects.is_empty()).then_some(Job::Effects);
    let tenants = |state: &mut State| next_tenant_job(state, ALL, now);
    let urgent = |state: &mut State| next_urgent_job(state, now);
    let job = match step % 4 {
        0 => effects(state).or_else(|| tenants(state)).or_else(|| urgent(state)),
        // On a slow machine one is due every time, so it takes a step from the kind that has two.
        1 if is_slow_job_due(state, now) => next_slow_job(state, now),
        2 => tenants(state).or_else(|| urgent(state)).or_else(|| effects(state)),
        3 if !state.host.runnable[FREEING].is_empty() => next_tenant_job(state, FREEING, now)
            .or_else(|| urgent(state))
            .or_else(|| tenants(state))
            .or_else(|| effects(state)),
        _ => urgent(state).or_else(|| tenants(state)).or_else(|| effects(state)),
    };
    job.or_else(|| next_slow_job(state, now))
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
fn next_slow_job(state: &mut State, now: Time) -> Option<Job> {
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

#[inline]
fn next_tenant_job(state: &mut State, line: usize, now: Time) -> Option<Job> {
    loop {
        let tables = &mut state.host;
        let peer = *tables.runnable[line].front()?;
        let visit_end = tables.visit_ends[line].unwrap_or_else(|| {
            let senders = if line == ALL { tables.tenant(peer).mailbox.backlogs.rotation.len() } else { 1 };
            now + VISIT * senders.clamp(1, MOST_VISITS) as u32
        });
        if now >= *tables.visit_ends[line].insert(visit_end) {
            tables.runnable[line].pop_front();
            tables.line_up(line, peer);
            tables.visit_ends[line] = None;
            continue;
        }
        let spare_threads = tables.env.max_threads().saturating_sub(tables.running);
        let tenant = tables.tenant(peer);
        let throttled = tenant.mailbox.throttle.map(|(_, due)| due).filter(|&due| now < due);
        let has_mail = tenant.ending.is_none() && tenant.mailbox.has_work();
        let is_ready = match line {
            URGENT => [has_mail && throttled.is_none() && tenant.mailbox.has_urgent_work(), false, false],
            FREEING => [false, false, tenant.remains.len() > REMAINS_PER_JOB],
            _ => {
                let has_tasks = !tenant.tasks.is_empty();
                let must_poll = has_tasks && tenant.polls_due > 0;
                [has_mail && throttled.is_none() && !must_poll, has_tasks, !tenant.remains.is_empty()]
            }
        };
        // A peer takes a thread only while it has fewer than are spare. Its next job to end lists it again.
        let may_run = tenant.running == 0 || tenant.running < spare_threads;
        let kind = (1..=3).map(|next| (tenant.rotation + next) % 3).find(|&kind| is_ready[usize::from(kind)]);
        let Some(kind) = kind.filter(|_| may_run) else {
            if line == ALL && tenant.mailbox.has_yielded && tenant.running == 0 {
                tenant.mailbox.idles = tenant.mailbox.idles.wrapping_add(1);
                tenant.mailbox.put_back();
                continue;
            }
            tenant.is_listed[line] = false;
            tables.runnable[line].pop_front();
            tables.visit_ends[line] = None;
            throttled.filter(|_| has_mail).into_iter().for_each(|due| tables.sleep(peer, due));
            forget_if_done(state, peer);
            continue;
        };
        if line != FREEING {
            tenant.rotation = kind;
        }
        let work = match kind {
            0 => {
                // As a job by itself it could take every visit, once a round of the peers lasts for a tick.
                if tenant.mailbox.is_sweep_due {
                    sweep(state, peer, now);
                }
                let Some(cleared) = state.clear_next(peer, line == URGENT, now) else {
                    return Some(Job::Done);
                };
                let methods = state.accounts.used(peer, Resource::RunningMethods);
                let tenant = state.host.tenant(peer);
                tenant.polls_due = tenant.tasks.len().min(methods).min(POLLS_PER_MESSAGE);
                tenant.starting += 1;
                tenant.mailbox.delivered += 1;
                tenant.mailbox.throttle.iter_mut().for_each(|(gap, due)| *due = now + *gap);
                Work::Turn(cleared)
            }
            1 => {
                tenant.polls_due = tenant.polls_due.saturating_sub(1);
                Work::Task(tenant.tasks.pop_front().expect("just seen"))
            }
            _ => Work::Dispose(tenant.remains.pop().expect("just seen")),
        };
        state.host.tenant(peer).running += 1;
        state.host.running += 1;
        return Some(Job::Tenant(peer, work));
    }
}

/// Frees the number of a dropped peer, once its last objects have been disposed of.
fn forget_if_done(state: &mut State, peer: PeerId) {
    let tenant = state.host.tenant(peer);
    if tenant.is_dropped && tenant.running == 0 && tenant.is_listed == [false; 3] && tenant.remains.is_empty()
    {
        state.host.tenants[peer.0 as usize] = None;
        state.host.sleepers.remove(&peer);
        state.host.own_peer.take_if(|own| *own == peer);
        state.forget_peer(peer);
    }
}

impl Tables {
    #[inline]
    pub(crate) fn tenant(&mut self, peer: PeerId) -> &mut Tenant {
        self.tenants[peer.0 as usize].as_mut().expect("a peer's work keeps it")
    }

    #[inline]
    fn advance(&mut self, now: Time) {
        self.awake += (now - std::mem::replace(&mut self.last_seen, now)).min(2 * TICK);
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

    /// Puts a peer in line. It stays there while its jobs run, in case one of them takes long.
    #[inline]
    pub(crate) fn list(&mut self, peer: PeerId) {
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
        let peers = &mut self.runnable[line];
        if self.own_peer == Some(peer) {
            peers.insert(peers.len().min(AHEAD_OF_OWN_PEER), peer);
        } else {
            peers.push_back(peer);
        }
    }

    #[inline]
    fn finish(&mut self, peer: PeerId, took: Duration, turn: Option<Option<Arc<Object>>>) {
        self.running -= 1;
        let tenant = self.tenant(peer);
        (tenant.running, tenant.was_slow) = (tenant.running - 1, took >= SLOW);
        if let Some(object) = turn {
            tenant.starting -= 1;
            object.into_iter().for_each(|object| tenant.mailbox.release(&object, BUSY));
        }
        let has_work = tenant.mailbox.has_work() || !tenant.tasks.is_empty() || !tenant.remains.is_empty();
        if has_work || tenant.is_dropped || tenant.mailbox.has_yielded {
            self.list(peer);
        }
        self.end_if_due(peer);
    }

    #[inline]
    pub(crate) fn end_if_due(&mut self, peer: PeerId) {
        let tenant = self.tenant(peer);
        if let Some(ending) = tenant.ending.as_mut().filter(|_| tenant.starting == 0).map(std::mem::take) {
            ending.into_iter().for_each(|then| self.push(Effect::Chore(then)));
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

impl Links<'_> {
    /// Carries out some of the commands that wait. Returns whether there are more.
    #[inline]
    pub(crate) fn obey(&mut self, vat: &Vat) -> bool {
        for _ in 0..COMMANDS_PER_STEP {
            let Some(command) = vat.commands.pop() else { return false };
            match command {
                Command::DropImport(import) => self.drop_import(import),
                Command::Unwatch(watch) => self.unwatch(watch),
                Command::Chore(work) => self.host.push(Effect::Chore(work)),
                Command::Unhold(hold) => self.unhold(hold),
                Command::Task(None, task) => self.host.push(Effect::Chore(Box::new(move || _ = task.run()))),
                Command::Task(Some(peer), task) if vat.tasks.are_cancelled() => {
                    self.host.tenant(peer).remains.push(Box::new(task));
                    self.host.list(peer);
                }
                Command::Task(Some(peer), task) => {
                    self.host.tenant(peer).tasks.push_back(task);
                    self.host.list(peer);
                }
                Command::Dispose(peer, remains) => {
                    self.host.tenant(peer).remains.push(remains);
                    self.host.list(peer);
                }
                Command::MethodEnded(peer, bytes, method) => {
                    self.accounts.sub(peer.id, Resource::RunningMethods, 1);
                    self.accounts.sub(peer.id, Resource::RunningBytes, bytes);
                    if let Some((object, method)) = method {
                        self.host.release(&object, if method.exclusive { BUSY } else { READ });
                    }
                }
                Command::Charge(peer, resource, count) => self.accounts.add(peer.id, resource, count),
                Command::Refund(peer, resource, count) => self.accounts.sub(peer.id, resource, count),
                Command::Unpause(object) => self.host.release(&object, PAUSED),
                Command::ForgetPeer(peer) => {
                    self.unlist_peer(peer);
                    self.host.tenant(peer).is_dropped = true;
                    forget_if_done(self, peer);
                }
            }
        }
        true
    }
}

impl Tables {
    fn release(&mut self, object: &Object, flag: u64) {
        let peer = object.owner().expect("only a hosted object has flags").id;
        let mailbox = &mut self.tenant(peer).mailbox;
        mailbox.release(object, flag);
        if mailbox.has_work() {
            self.list(peer);
        }
    }
}
