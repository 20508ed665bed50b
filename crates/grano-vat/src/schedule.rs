//! Choosing the next job, fairly between peers, and running it without the lock.

use std::time::Duration;

use grano_proto::{Check, PeerId, Resource, TICK};
use grano_wire::Time;

use crate::flat::contain_panic;
use crate::invoke::Started;
use crate::mailbox::Deliver;
use crate::model::{ALL, Command, Effect, Object, Queue, State, Tables, Tenant, URGENT, Vat};
use crate::queue::tenant_in;
use crate::vat::Links;

/// How long one peer keeps the front of the line.
const VISIT: Duration = Duration::from_micros(100);
const EFFECTS_PER_JOB: usize = 16;
const REMAINS_PER_JOB: usize = 64;
const COMMANDS_PER_STEP: usize = 256;
/// However busy a node is, slow work gets a job after this many others, and one for each [`SLOW_JOB_GAP`].
const STEPS_PER_SLOW_JOB: usize = 128;
const SLOW_JOB_GAP: Duration = Duration::from_millis(1);
/// How far those may be made up for after a long job.
const SLOW_JOB_ARREARS: Duration = Duration::from_millis(50);
/// What a signature or a slice counts as in a budget, so that a run of them does not keep output waiting.
const HEAVY_JOB: usize = 8;

/// A peer's kinds of work, which it takes in turn.
#[derive(Clone, Copy)]
enum Work {
    /// A message, and if possible one that a hand-off waits for.
    UrgentMail,
    Mail,
    Task,
    Dispose,
}

enum Job {
    Tenant(PeerId, Work),
    Node(NodeJob),
}

enum NodeJob {
    Effects,
    Check(Box<Check>),
    /// Something was done under the lock.
    Done,
    /// So was a slice of long work.
    Slice,
}

impl Vat {
    /// Runs about `max_jobs` deliveries, polls and chores, and returns how many. Fewer means that none is left
    /// which could start now. Any number of threads may do this at once.
    pub fn run(&self, max_jobs: usize) -> usize {
        self.run_jobs(max_jobs, next_job)
    }

    /// Like [`Vat::run`], but only for the steps of hand-offs.
    pub fn run_urgent(&self, max_jobs: usize) -> usize {
        self.run_jobs(max_jobs, next_urgent_job)
    }

    /// Whether [`Vat::run`] may have anything to do.
    pub fn has_jobs(&self) -> bool {
        if !self.commands.is_empty() {
            return true;
        }
        let state = self.state.lock();
        let Tables { runnable, effects, refused, next_wake, cores, .. } = &state.host;
        runnable.iter().any(|peers| !peers.is_empty())
            || !effects.is_empty()
            || !refused.is_empty()
            || state.has_checks()
            || state.has_chores()
            || state.has_slow_checks()
            || !cores.line.is_empty() && state.host.next_for_core(self.now()).is_some()
            || *next_wake != Time::NEVER && self.now() >= *next_wake
    }

    /// Whether [`Vat::run_urgent`] may.
    pub fn has_urgent_jobs(&self) -> bool {
        let state = self.state.lock();
        state.has_checks() || !state.host.runnable[URGENT].is_empty()
    }

    #[inline(always)]
    fn run_jobs(&self, max_jobs: usize, next: impl Fn(&mut State, Time) -> Option<Job>) -> usize {
        let (mut state, mut done, mut effects) = (self.lock(), 0, Vec::new());
        let mut now = state.host.read_clock();
        loop {
            let has_more = !self.commands.is_empty() && state.obey(self);
            if now >= state.host.next_wake {
                state.host.wake_sleepers(false);
            }
            if done >= max_jobs {
                return done;
            }
            let job = match next(&mut state, now) {
                Some(Job::Tenant(peer, work)) => {
                    (done, now) = (done + 1, state.run_for(self, peer, work, now));
                    continue;
                }
                Some(Job::Node(job)) => job,
                None if has_more => NodeJob::Done,
                None => return done,
            };
            done += state.run_for_node(job, &mut effects);
            now = state.host.read_clock();
        }
    }
}

impl Links<'_> {
    /// Returns how many jobs it counts as.
    #[inline(never)]
    fn run_for_node(&mut self, job: NodeJob, effects: &mut Vec<Effect>) -> usize {
        match job {
            NodeJob::Done => self.unlocked(|| 1),
            NodeJob::Slice => self.unlocked(|| 1 + HEAVY_JOB),
            NodeJob::Effects => {
                let count = self.host.effects.len().min(EFFECTS_PER_JOB);
                effects.extend(self.host.effects.drain(..count));
                self.unlocked(|| effects.drain(..).for_each(Effect::run));
                count
            }
            NodeJob::Check(check) => {
                let is_signed =
                    self.unlocked(|| check.key.verify(check.domain(), &check.message, &check.signature));
                self.checked(*check, is_signed);
                1 + HEAVY_JOB
            }
        }
    }

    /// Returns the time at which it has the lock again.
    #[inline(always)]
    fn run_for(&mut self, vat: &Vat, peer: PeerId, work: Work, began: Time) -> Time {
        match work {
            Work::UrgentMail => self.run_turn(vat, peer, URGENT, began),
            Work::Mail => self.run_turn(vat, peer, ALL, began),
            Work::Task => {
                let task = self.host.tenant(peer).tasks.pop_front().expect("it was chosen");
                self.as_job(vat, peer, began, || contain_panic(|| vat.env.poll(task))).0
            }
            Work::Dispose => self.dispose(vat, peer, began),
        }
    }

    #[inline(never)]
    fn run_turn(&mut self, vat: &Vat, peer: PeerId, line: usize, began: Time) -> Time {
        let Some(cleared) = self.clear_next(peer, line, began) else {
            self.unlocked(|| ());
            return self.host.read_clock();
        };
        let (tenant, link) = (self.host.tenant(peer), cleared.link);
        tenant.starting += 1;
        tenant.mailbox.delivered += 1;
        if let Some((gap, due)) = &mut tenant.mailbox.throttle {
            *due = began + *gap;
        }
        let (now, Started { target, is_held }) = self.as_job(
            vat,
            peer,
            began,
            #[inline(always)]
            || cleared.start(),
        );
        let tenant = self.host.tenant(peer);
        tenant.starting -= 1;
        let is_ending = tenant.ending.is_some();
        if !is_held {
            let object = target.object().expect("only local objects have turns");
            self.host.release(peer, object, |queue| queue.is_busy = false);
        }
        if let Some(link) = link {
            self.end_start(link);
        }
        if is_ending {
            self.host.end_if_due(peer);
        }
        now
    }

    #[inline(never)]
    fn dispose(&mut self, vat: &Vat, peer: PeerId, began: Time) -> Time {
        let remains = &mut self.host.tenant(peer).remains;
        let remains = remains.split_off(remains.len().saturating_sub(REMAINS_PER_JOB));
        let dispose = || remains.into_iter().for_each(|remains| contain_panic(|| drop(remains)));
        self.as_job(vat, peer, began, dispose).0
    }

    /// Runs a peer's own code, on one of its threads.
    #[inline(always)]
    fn as_job<R>(&mut self, vat: &Vat, peer: PeerId, began: Time, job: impl FnOnce() -> R) -> (Time, R) {
        let Tables { tenants, cores, .. } = &mut self.host;
        let is_slow = cores.begin_job(tenant_in(tenants, peer));
        let result = self.unlocked(
            #[inline(always)]
            || {
                if is_slow {
                    vat.env.expect_slow_job();
                }
                job()
            },
        );
        let now = self.host.read_clock();
        let Tables { tenants, cores, .. } = &mut self.host;
        let tenant = tenant_in(tenants, peer);
        cores.end_job(tenant, began, now);
        // It is looked at once more even with no work, since it may have yielded or been dropped.
        if !tenant.is_listed[ALL] || !tenant.is_listed[URGENT] && tenant.mailbox.has_urgent_work() {
            self.host.list(peer);
        }
        (now, result)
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

#[inline]
fn next_urgent_job(state: &mut State, now: Time) -> Option<Job> {
    if state.has_checks() {
        return Some(Job::Node(state.next_check().map(Box::new).map_or(NodeJob::Done, NodeJob::Check)));
    }
    next_tenant_job(state, URGENT, now)
}

#[inline(always)]
fn next_job(state: &mut State, now: Time) -> Option<Job> {
    let Tables { runnable, effects, refused, .. } = &state.host;
    let has_rivals = !runnable[URGENT].is_empty() || !effects.is_empty() || !refused.is_empty();
    if has_rivals || state.has_checks() || state.has_chores() || state.has_slow_checks() {
        return next_of_any_kind(state, now);
    }
    state.host.slow_due = None;
    next_tenant_job(state, ALL, now)
}

/// Hand-offs go first, but every kind of work gets its share of the steps.
#[inline(never)]
fn next_of_any_kind(state: &mut State, now: Time) -> Option<Job> {
    state.host.step += 1;
    let step = state.host.step;
    let effects = |state: &mut State| {
        if let Some((peer, delivery, error)) = state.host.refused.pop_front() {
            state.refuse(peer, delivery, Some(error));
            return Some(Job::Node(NodeJob::Done));
        }
        (!state.host.effects.is_empty()).then_some(Job::Node(NodeJob::Effects))
    };
    let tenants = |state: &mut State| next_tenant_job(state, ALL, now);
    let urgent = |state: &mut State| next_urgent_job(state, now);
    let job = match step % 4 {
        0 if is_slow_job_due(state, now) => next_slow_job(state, now)
            .or_else(|| effects(state))
            .or_else(|| tenants(state))
            .or_else(|| urgent(state)),
        0 => effects(state).or_else(|| tenants(state)).or_else(|| urgent(state)),
        2 => tenants(state).or_else(|| urgent(state)).or_else(|| effects(state)),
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
        return Some(Job::Node(state.next_slow_check().map(Box::new).map_or(NodeJob::Slice, NodeJob::Check)));
    }
    state.has_chores().then(|| {
        state.host.did_chores_last = true;
        state.do_chores();
        Job::Node(NodeJob::Slice)
    })
}

#[inline(always)]
fn next_tenant_job(state: &mut State, line: usize, now: Time) -> Option<Job> {
    if line == ALL
        && !state.host.cores.line.is_empty()
        && let Some(peer) = state.host.take_for_core(now)
    {
        let work = state.host.tenant(peer).choose_work(ALL, now);
        return Some(work.map_or(Job::Node(NodeJob::Done), |work| Job::Tenant(peer, work)));
    }
    loop {
        let tables = &mut state.host;
        let peer = *tables.runnable[line].front()?;
        if now >= *tables.visit_ends[line].get_or_insert_with(|| now + VISIT) {
            tables.runnable[line].rotate_left(1);
            tables.visit_ends[line] = None;
            continue;
        }
        let tenant = tables.tenant(peer);
        let rotation = tenant.rotation;
        if let Some(work) = tenant.choose_work(line, now) {
            if tables.may_take_thread(peer, now) {
                return Some(Job::Tenant(peer, work));
            }
            tables.tenant(peer).rotation = rotation;
        } else if line == ALL && tenant.mailbox.has_yielded && tenant.running == 0 {
            tenant.mailbox.idles = tenant.mailbox.idles.wrapping_add(1);
            tenant.mailbox.put_back();
            continue;
        }
        unlist(state, line, peer, now);
    }
}

/// Takes out the peer at the front of a line, which can start nothing now.
fn unlist(state: &mut State, line: usize, peer: PeerId, now: Time) {
    let tables = &mut state.host;
    tables.runnable[line].pop_front();
    tables.visit_ends[line] = None;
    let tenant = tables.tenant(peer);
    tenant.is_listed[line] = false;
    if let Some((_, due)) = tenant.mailbox.throttle
        && now < due
        && tenant.ending.is_none()
        && tenant.mailbox.has_work()
    {
        tables.sleep(peer, due);
    }
    forget_if_done(state, peer);
}

impl Tenant {
    #[inline(always)]
    fn choose_work(&mut self, line: usize, now: Time) -> Option<Work> {
        let mailbox = &self.mailbox;
        let takes_mail = || self.ending.is_none() && mailbox.throttle.is_none_or(|(_, due)| now >= due);
        if line == URGENT {
            return (mailbox.has_urgent_work() && takes_mail()).then_some(Work::UrgentMail);
        }
        let mail = || (mailbox.has_work() && takes_mail()).then_some((Work::Mail, 0));
        let task = || (!self.tasks.is_empty()).then_some((Work::Task, 1));
        let remains = || (!self.remains.is_empty()).then_some((Work::Dispose, 2));
        let work;
        (work, self.rotation) = match self.rotation {
            0 => task().or_else(remains).or_else(mail),
            1 => remains().or_else(mail).or_else(task),
            _ => mail().or_else(task).or_else(remains),
        }?;
        Some(work)
    }
}

/// Frees the number of a dropped peer, once its last objects have been disposed of.
fn forget_if_done(state: &mut State, peer: PeerId) {
    let tenant = state.host.tenant(peer);
    if tenant.is_dropped
        && tenant.running == 0
        && tenant.is_listed == [false; 2]
        && !tenant.awaits_core
        && tenant.remains.is_empty()
    {
        while state.host.mail(peer).next(ALL).is_some() {}
        state.host.tenants[peer.0 as usize] = None;
        state.host.sleepers.remove(&peer);
        state.forget_peer(peer);
    }
}

impl Tables {
    #[inline]
    pub(crate) fn tenant(&mut self, peer: PeerId) -> &mut Tenant {
        tenant_in(&mut self.tenants, peer)
    }

    /// The present. It is read under the lock, so that no lease is judged by a time from before a wait for that.
    #[inline]
    fn read_clock(&mut self) -> Time {
        let now = self.env.now();
        const LONGEST_GAP: u64 = 2 * TICK.as_nanos() as u64;
        self.awake.0 += now.0.saturating_sub(std::mem::replace(&mut self.last_seen, now).0).min(LONGEST_GAP);
        now
    }

    /// Brings [`Tables::awake`] up to date.
    #[inline]
    pub(crate) fn refresh(&mut self) -> Time {
        self.read_clock();
        self.awake
    }

    #[inline]
    pub(crate) fn push(&mut self, effect: Effect) {
        self.effects.push_back(effect);
        if self.effects.len() == 1 {
            self.env.wake();
        }
    }

    /// Puts a peer in line. It stays there while its jobs run, in case one of them takes long.
    #[inline(always)]
    pub(crate) fn list(&mut self, peer: PeerId) {
        let tenant = self.tenant(peer);
        let (is_listed, is_urgent) = (tenant.is_listed, tenant.mailbox.has_urgent_work());
        if is_urgent && !is_listed[URGENT] {
            self.join(URGENT, peer);
        }
        if !is_listed[ALL] {
            self.join(ALL, peer);
        }
    }

    #[inline(never)]
    fn join(&mut self, line: usize, peer: PeerId) {
        self.tenant(peer).is_listed[line] = true;
        self.runnable[line].push_back(peer);
        self.env.wake();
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
            // Popping from an empty queue takes a fence.
            let Some(command) = (!vat.commands.is_empty()).then(|| vat.commands.pop()).flatten() else {
                return false;
            };
            match command {
                Command::DropImport(import) => self.drop_import(import),
                Command::Unwatch(watch) => self.unwatch(watch),
                Command::Chore(work) => self.host.push(Effect::Chore(work)),
                Command::Unhold(hold) => self.unhold(hold),
                Command::Task(None, task) => self.host.push(Effect::Chore(Box::new(move || _ = task.run()))),
                Command::Task(Some(peer), task) if vat.stopping.cancels_tasks() => {
                    self.host.tenant(peer).remains.push(Box::new(task));
                    self.host.list(peer);
                }
                Command::Task(Some(peer), task) => self.host.queue_task(peer, task),
                Command::Dispose(peer, remains) => {
                    self.host.tenant(peer).remains.push(remains);
                    self.host.list(peer);
                }
                Command::MethodEnded(peer, bytes, method) => {
                    self.accounts.sub(peer.id, Resource::RunningMethods, 1);
                    self.accounts.sub(peer.id, Resource::RunningBytes, bytes);
                    if let Some((object, method)) = method {
                        self.host.release(peer.id, &object, |queue| match method.exclusive {
                            true => queue.is_busy = false,
                            false => queue.readers -= 1,
                        });
                    }
                }
                Command::Charge(peer, resource, count) => self.accounts.add(peer.id, resource, count),
                Command::Refund(peer, resource, count) => self.accounts.sub(peer.id, resource, count),
                Command::Unpause(object) => {
                    let peer = object.owner().expect("only a hosted object is paused").id;
                    self.host.release(peer, &object, |queue| queue.pauses -= 1);
                }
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
    #[inline(always)]
    fn release(&mut self, peer: PeerId, object: &Object, end: impl FnOnce(&mut Queue)) {
        let mut mail = self.mail(peer);
        mail.release(object, end);
        if mail.mailbox.has_work() {
            self.list(peer);
        }
    }
}
