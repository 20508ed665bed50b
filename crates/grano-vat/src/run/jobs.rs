//! Running jobs, with the lock held only between them.

use std::time::Duration;

use async_task::Runnable;
use grano_proto::{Declined, PeerId, Permit, prefetch};
use grano_wire::{Result, Time};

use crate::call::slot::Notice;
use crate::call::{Payload, Responder};
use crate::cap::Call;
use crate::flat::contain_panic;
use crate::gate::Entered;
use crate::mailbox::plain::clear_if_plain;
use crate::mailbox::queue::Deliver;
use crate::mailbox::sweep::sweep;
use crate::mailbox::{Delivery, Source};
use crate::run::invoke::{self, Underway};
use crate::run::schedule::{
    ALL, Job, REMAINS_PER_JOB, URGENT, Work, has_protocol_jobs, next_check, next_job, next_slow_job,
    next_urgent_job,
};
use crate::turn::Context;
use crate::vat::{Links, State, Tables, Vat};
use crate::workers::Worker;

/// Work that may run user code, and so waits until the lock is released.
pub(crate) enum Effect {
    Complete(Responder, Result<Payload>, Option<Vec<Declined<Tables>>>),
    /// A result is in its slot already.
    Tell(Notice<Payload>),
    Chore(Box<dyn FnOnce() + Send>),
}

const OVERRUN: Duration = Duration::from_micros(250);
/// Each later peer in line is taken to have one job.
const PEERS_COUNTED: usize = 8;
const EFFECTS_PER_JOB: usize = 16;
/// Each method that can go on does so before the next begins, or under overload none would end. This bounds that.
const POLLS_PER_MESSAGE: usize = 256;
/// What a signature or a slice counts as in a budget, so that a run of them does not keep output waiting.
const HEAVY_JOB: usize = 8;

impl Vat {
    /// Runs about `max_jobs` deliveries, polls and chores, and returns how many. Fewer means that none is left
    /// which could start now. Any number of threads may do this at once.
    pub fn run(&self, max_jobs: usize) -> usize {
        self.run_jobs(|done, _| done < max_jobs, next_job)
    }

    /// The same until `end`, or a little longer if it has yet to run `wanted`. A thread that is short of CPU still runs one.
    pub fn run_until(&self, end: Time, wanted: usize) -> usize {
        let latest = end + OVERRUN;
        self.run_jobs(|done, now| done == 0 || now < end || done < wanted && now < latest, next_job)
    }

    /// About how many jobs are waiting at this thread's worker.
    pub fn waiting_jobs(&self) -> usize {
        let state = self.workers.current().lock();
        let Tables { runnable, tenants, effects, .. } = &*state.host;
        let first =
            runnable[ALL].iter().take(PEERS_COUNTED).filter_map(|peer| tenants[peer.0 as usize].as_ref());
        let theirs: usize = first.map(|tenant| tenant.mailbox.len() + tenant.tasks.len()).sum();
        effects.len() + theirs + runnable[ALL].len().saturating_sub(PEERS_COUNTED)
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
        has_protocol_jobs(&self.workers.current().lock())
    }

    /// Like [`Vat::run`], but only for the steps of hand-offs.
    pub fn run_urgent(&self, max_jobs: usize) -> usize {
        self.run_jobs(|done, _| done < max_jobs, next_urgent_job)
    }

    /// Whether [`Vat::run`] may have anything to do.
    pub fn has_jobs(&self) -> bool {
        self.has_jobs_at(self.workers.current())
    }

    /// Whether results that this worker's links have brought have yet to reach their callers. Another worker may not
    /// carry those links until then, or a later result could pass them.
    pub fn has_results(&self) -> bool {
        self.lock().host.effects.iter().any(|effect| matches!(effect, Effect::Complete(..)))
    }

    pub(crate) fn has_jobs_at(&self, worker: &Worker) -> bool {
        if !worker.inbox.is_empty() {
            return true;
        }
        let state = worker.lock();
        let Tables { runnable, effects, next_wake, cores, .. } = &*state.host;
        runnable.iter().any(|peers| !peers.is_empty())
            || !effects.is_empty()
            || has_protocol_jobs(&state)
            || !cores.line.is_empty() && state.host.next_for_core(self.now()).is_some()
            || *next_wake != Time::NEVER && self.now() >= *next_wake
    }

    /// Whether [`Vat::run_urgent`] may.
    pub fn has_urgent_jobs(&self) -> bool {
        let state = self.workers.current().lock();
        state.has_checks() || state.has_trays() || !state.host.runnable[URGENT].is_empty()
    }

    fn run_jobs(
        &self,
        goes_on: impl Fn(usize, Time) -> bool,
        next: impl Fn(&mut State, Time) -> Option<Job>,
    ) -> usize {
        let (mut done, mut effects, mut state) = (0, Vec::new(), self.links());
        // Once for a run of jobs, so that each link's lock is taken for many steps.
        if state.has_trays() {
            state.empty_trays();
        }
        loop {
            let (now, has_more) = (state.host.last_seen, state.obey());
            if now >= state.host.next_wake {
                state.host.wake_sleepers(false);
            }
            let job = if goes_on(done, now) { next(&mut state, now) } else { return done };
            let mut is_more =
                || has_more || state.has_trays() && state.empty_trays() || state.host.inbox.has_mail();
            let Some(job) = job.or_else(|| is_more().then_some(Job::Done)) else { return done };
            done += if matches!(job, Job::Slice | Job::Check(_)) { 1 + HEAVY_JOB } else { 1 };
            match job {
                Job::Done | Job::Slice => state.unlocked(|| ()),
                Job::Tenant(peer, Work::Turn { is_urgent }) => self.run_turn(&mut state, peer, is_urgent),
                Job::Tenant(peer, Work::Task) => self.run_task(&mut state, peer),
                Job::Tenant(peer, Work::Dispose) => self.dispose(&mut state, peer),
                Job::Effects => {
                    let count = state.host.effects.len().min(EFFECTS_PER_JOB);
                    effects.extend(state.host.effects.drain(..count));
                    if let Some(task) = state.host.crowd.pop_front() {
                        state.host.effects.push_back(task);
                    }
                    done += count - 1;
                    state.unlocked(|| effects.drain(..).for_each(Effect::run));
                }
                Job::Check(check) => {
                    let is_signed =
                        state.unlocked(|| check.key.verify(check.domain(), &check.message, &check.signature));
                    state.checked(*check, is_signed);
                }
            }
        }
    }

    #[inline(never)]
    fn run_turn(&self, state: &mut Links<'_>, peer: PeerId, is_urgent: bool) {
        let mut next = None;
        let Some((entered, permit)) =
            clear_if_plain(state, peer, &mut next).or_else(|| clear_any(state, peer, is_urgent, &mut next))
        else {
            return state.unlocked(|| ());
        };
        let cleared = next.as_ref().expect("it has been cleared");
        let (object, arrived, began) = (cleared.object().id(), cleared.arrived, state.host.last_seen);
        // Nothing can panic once it has been moved, or it would be copied for the sake of that.
        let Some(delivery) = next else { return };
        invoke::open(
            state,
            peer,
            (delivery, permit),
            #[inline(always)]
            |state, context, call, underway| {
                self.start_turn(state, peer, context, call, (&mut Some(entered), underway));
            },
        );
        state.host.time_turn(peer, object, arrived, began);
        state.host.common.claims.release(object);
    }

    /// Its parts are borrowed, or they would be copied from closure to closure on the way out of the lock.
    #[inline(always)]
    fn start_turn(
        &self,
        state: &mut Links<'_>,
        peer: PeerId,
        context: &mut Option<Context>,
        call: &mut Option<Call>,
        (entered, underway): (&mut Option<Entered>, &mut Underway),
    ) {
        let now = state.host.last_seen;
        state.host.started += 1;
        let tenant = state.host.tenant(peer);
        tenant.polls_due = tenant.tasks.len().min(tenant.methods).min(POLLS_PER_MESSAGE);
        tenant.starting += 1;
        tenant.mailbox.delivered += 1;
        tenant.throttle.iter().for_each(|throttle| throttle.count(now));
        let target = self.as_job(
            state,
            peer,
            #[inline(always)]
            || {
                let target = underway.start(context, call);
                drop(entered.take());
                underway.end_if_local();
                target
            },
        );
        state.host.finish(peer, now, Some(target));
        if let Underway::Remote(start) = underway {
            state.end_start(*start);
        }
    }

    #[inline(never)]
    fn run_task(&self, state: &mut Links<'_>, peer: PeerId) {
        let (now, tenant) = (state.host.last_seen, state.host.tenant(peer));
        let task = tenant.tasks.pop_front().expect("it has one");
        tenant.tasks.front().into_iter().for_each(prefetch_task);
        tenant.polls_due = tenant.polls_due.saturating_sub(1);
        crate::timing::set_method(None);
        self.as_job(state, peer, || contain_panic(|| self.env.poll(task)));
        state.host.time_poll(peer, now);
        state.host.finish(peer, now, None);
    }

    #[inline(never)]
    fn dispose(&self, state: &mut Links<'_>, peer: PeerId) {
        let (now, first) = (state.host.last_seen, state.host.tenant(peer).remains.pop());
        // One at a time, so that other threads can take the rest if one is slow.
        let rest = std::iter::from_fn(|| self.lock().host.tenant(peer).remains.pop());
        let some = first.into_iter().chain(rest).take(REMAINS_PER_JOB);
        self.as_job(state, peer, || some.for_each(|it| contain_panic(|| drop(it))));
        state.host.finish(peer, now, None);
    }

    /// Runs a peer's code. [`Tables::finish`] must follow.
    #[inline(always)]
    fn as_job<R>(&self, state: &mut Links<'_>, peer: PeerId, job: impl FnOnce() -> R) -> R {
        let is_slow = state.host.begin_job(peer);
        state.unlocked(
            #[inline(always)]
            || {
                if is_slow {
                    self.workers.current().inbox.env.expect_slow_job();
                }
                job()
            },
        )
    }
}

/// A task that has waited for a reply has left the cache. Its header ends with its metadata, and its future follows.
#[inline]
fn prefetch_task(task: &Runnable) {
    const HEADER: usize = 40;
    const USUAL_TASK: usize = 448;
    prefetch::lines(std::ptr::from_ref(task.metadata()).cast::<u8>().wrapping_sub(HEADER), USUAL_TASK);
}

#[inline(never)]
fn clear_any(
    state: &mut State,
    peer: PeerId,
    is_urgent: bool,
    next: &mut Option<Delivery>,
) -> Option<(Entered, Permit)> {
    let now = state.host.last_seen;
    // As a job by itself it could take every visit, once a round of the peers lasts for a tick.
    if state.host.tenant(peer).mailbox.is_sweep_due {
        sweep(state, peer, now);
    }
    let entered = state.clear_next(peer, is_urgent, now, next)?;
    let permit = match &next.as_ref()?.source {
        Source::Remote(_, receipt) => {
            state.start_from_afar(receipt, now).unwrap_or_else(|| state.start(receipt))
        }
        Source::Local { .. } => Permit::default(),
    };
    Some((entered, permit))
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
