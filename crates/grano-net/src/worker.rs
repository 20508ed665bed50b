//! The loop that every worker runs: wait, read, run the core's jobs, write.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use grano_core::{Link, TICK, Urgency};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tracing::warn;

use crate::crew::{Crew, Help, Member, Need, Rest};
use crate::demand::Effort;
use crate::nap::Naps;
use crate::network::Network;
use crate::pacing::{HOLD, NAP, Pacer};
use crate::poller::Events;
use crate::route::Route;
use crate::strain::Strain;

/// What one read may take from a socket before the others get their turn.
const READ_SIZE: usize = 64 * 1024;
/// How long jobs run before their output is sent and the sockets are read again. Sending early lets the
/// other end work at the same time, so the slice is only as long as keeps sending a small part of the work.
const SHORTEST_SLICE: Duration = Duration::from_micros(30);
const LONGEST_SLICE: Duration = Duration::from_micros(500);
const SLICE_PER_SEND: u32 = 3;
const JOBS_PER_CLOCK_CHECK: usize = 32;
/// How long a worker stays behind before it calls another.
const BEHIND: Duration = Duration::from_millis(1);
/// How often a worker that keeps up reports its CPU time.
const REVIEW: Duration = Duration::from_millis(4);
/// A shorter wait found its events already there.
const REAL_SLEEP: Duration = Duration::from_micros(10);

/// What a node's workers share.
pub(crate) struct Runtime {
    pub(crate) network: Arc<Network>,
    pub(crate) crew: Crew,
    tokio: Option<Handle>,
    schedule: Mutex<Schedule>,
    stopped: AtomicBool,
}

struct Schedule {
    next_tick: Instant,
    pacer: Pacer,
    strain: Strain,
    /// Routes whose output waits for company, by deadline. One that has been flushed since is skipped.
    held: VecDeque<(Instant, Arc<Route>)>,
}

impl Runtime {
    /// Starts the first worker and the standby.
    pub(crate) fn start(network: Network, threads: usize) -> io::Result<Arc<Self>> {
        let now = Instant::now();
        let runtime = Arc::new(Self {
            network: Arc::new(network),
            crew: Crew::new(threads)?,
            tokio: Handle::try_current().ok(),
            schedule: Mutex::new(Schedule {
                next_tick: now,
                pacer: Pacer::new(now),
                strain: Strain::default(),
                held: VecDeque::new(),
            }),
            stopped: false.into(),
        });
        runtime.spawn("grano-standby", Worker::stand_by)?;
        runtime.call_help(Need::Demand).inspect_err(|_| runtime.stop())?;
        Ok(runtime)
    }

    pub(crate) fn stop(&self) {
        self.stopped.store(true, Relaxed);
        self.crew.stop();
        self.network.machine.rouse();
    }

    fn spawn(self: &Arc<Self>, name: &str, role: fn(&mut Worker)) -> io::Result<()> {
        let (runtime, naps) = (self.clone(), Naps::new(NAP)?);
        let body = move || {
            let tokio = runtime.tokio.clone();
            let _context = tokio.as_ref().map(Handle::enter);
            role(&mut Worker {
                runtime,
                naps,
                events: Events::new(),
                scratch: vec![0; READ_SIZE],
                links: Vec::new(),
            });
        };
        std::thread::Builder::new().name(name.into()).spawn(body).map(drop)
    }

    /// Gets one more worker going. Returns false if no more are allowed.
    fn call_help(self: &Arc<Self>, need: Need) -> io::Result<bool> {
        match self.crew.call_help(need) {
            Help::RousePoller => {
                self.network.machine.rouse();
                return Ok(true);
            }
            Help::Unparked => {}
            Help::Spawn => {
                self.spawn("grano-worker", Worker::work).inspect_err(|_| self.crew.worker_left())?
            }
            Help::Unavailable => return Ok(false),
        }
        if let Need::Stall = need {
            self.network.counters.takeovers.add(1);
        }
        Ok(true)
    }
}

/// How a turn left the output.
struct Sent {
    holding: bool,
    least_slice: Duration,
    /// When the next turn is due, if nothing happens before.
    wake_by: Instant,
}

struct Worker {
    runtime: Arc<Runtime>,
    naps: Naps,
    events: Events,
    scratch: Vec<u8>,
    links: Vec<Arc<Link>>,
}

impl Worker {
    fn work(&mut self) {
        let runtime = self.runtime.clone();
        let Runtime { network, crew, .. } = &*runtime;
        let Network { core, machine, counters, .. } = &**network;
        machine.enrol_thread();
        let member = crew.join();
        let mut now = Instant::now();
        let mut caught_up = now;
        let mut effort = Effort::start(now);
        let (mut slice, mut strained_slice) = (SHORTEST_SLICE, Duration::ZERO);
        let mut last_sleep = Duration::ZERO;
        while !runtime.stopped.load(Relaxed) {
            let more_handshakes = self.receive(now);
            let received = now.elapsed();
            if core.has_urgent_jobs() {
                let jobs = crew.watched(now + received, || core.run_urgent(2 * JOBS_PER_CLOCK_CHECK));
                if !core.has_urgent_jobs() {
                    self.send(Instant::now(), jobs);
                }
            }
            // Reading faster than the jobs can follow would only lengthen the queues.
            let jobs = self.run_jobs(slice.max(2 * received).min(LONGEST_SLICE).max(strained_slice));
            let jobs_ended = Instant::now();
            let Sent { holding, least_slice, wake_by } = self.send(jobs_ended, jobs);
            strained_slice = least_slice;
            let turn_ended = Instant::now();
            slice = (SLICE_PER_SEND * (turn_ended - jobs_ended)).clamp(SHORTEST_SLICE, LONGEST_SLICE);
            let behind = more_handshakes || core.queued_jobs() > 0;
            // Short turns can each end with no job left, while the sockets never run dry.
            let overdue = (behind || self.events.any_sockets()) && turn_ended > caught_up + BEHIND;
            if overdue || turn_ended > effort.since + REVIEW {
                self.review(&member, effort.read(turn_ended), overdue);
            }
            if overdue {
                caught_up = Instant::now();
            }
            let more = behind || machine.has_news();
            // What arrived during a turn should not wait for the end of a nap.
            if more || holding {
                machine.poller.wait(&mut self.events, false);
                now = Instant::now();
                if more || !self.events.is_empty() || machine.timers.any_due(now) {
                    continue;
                }
            }
            let rest = crew.rest(&member, holding, last_sleep, |rest| {
                counters.wakeups.add(1);
                if let Rest::Nap(beats) = rest {
                    self.naps.take(beats);
                } else {
                    machine.timers.wake_by(wake_by);
                    machine.sleep(&mut self.events);
                }
            });
            if rest == Rest::Parked {
                // The worker on the poller may be waiting for an alarm that this one has used up.
                machine.timers.wake_by(wake_by);
                crew.park(&member);
            }
            if rest != Rest::OnPoller {
                machine.poller.wait(&mut self.events, false);
            }
            now = Instant::now();
            last_sleep = now - turn_ended;
            if last_sleep > REAL_SLEEP {
                (caught_up, effort.rested) = (now, true);
                self.events.take_all();
            }
        }
        crew.worker_left();
    }

    /// Adjusts the crew to the load, given what this worker has `worked` and whether it is `overdue` for a rest.
    fn review(&mut self, member: &Arc<Member>, (worked, share): (Duration, Option<f64>), overdue: bool) {
        let Runtime { network, crew, .. } = &*self.runtime;
        let now = Instant::now();
        if crew.record_work(now, worked) {
            self.call_help(Need::Demand);
        }
        if !overdue {
            return;
        }
        crew.step_aside(member);
        // A worker that mostly waits, for locks or for a core, shows that there are too many already.
        crew.park_if_surplus(member, now, share.is_some_and(|share| share < 0.5), || {
            network.core.share_jobs();
            network.machine.rouse();
        });
        if share.is_some_and(|share| share >= 0.9) && self.call_help(Need::Backlog) || crew.has_company() {
            self.events.take_few();
        }
    }

    /// Finds a stand-in whenever a worker is held up. If there is none, it keeps the links alive itself.
    fn stand_by(&mut self) {
        let mut last_tick = Instant::now();
        while self.runtime.crew.await_stall() {
            // On a strained machine a worker is mostly held up for want of a core, which a stand-in lacks too.
            let patience = 4 * self.runtime.schedule.lock().strain.slice();
            if !patience.is_zero() && !self.runtime.crew.is_held_up_for(patience) {
                continue;
            }
            if !self.call_help(Need::Stall) {
                self.runtime.network.machine.poller.wait(&mut self.events, false);
                while self.receive(Instant::now()) {
                    self.runtime.network.machine.poller.wait(&mut self.events, false);
                }
                if last_tick.elapsed() >= TICK {
                    last_tick = Instant::now();
                    self.runtime.network.core.keep_links_alive();
                    self.runtime.network.tick(last_tick);
                }
                self.send(Instant::now(), 0);
            }
        }
    }

    fn call_help(&self, need: Need) -> bool {
        self.runtime
            .call_help(need)
            .inspect_err(|error| warn!(%error, "cannot start a worker"))
            .unwrap_or(false)
    }

    /// Handles the events of the last wait, and whatever is due. Returns whether handshakes are left over.
    fn receive(&mut self, now: Instant) -> bool {
        let Runtime { network, schedule, .. } = &*self.runtime;
        self.events.iter().for_each(|event| network.serve(event, &mut self.scratch));
        network.machine.timers.fire(now);
        let mut schedule = schedule.lock();
        if schedule.next_tick <= now {
            let due = std::mem::replace(&mut schedule.next_tick, now + TICK);
            schedule.strain.tick(now - due);
            network.is_swamped.store(schedule.strain.is_swamped(), Relaxed);
            drop(schedule);
            network.core.tick();
            network.tick(now);
        } else {
            drop(schedule);
        }
        network.advance_handshakes(&mut self.scratch)
    }

    /// Jobs run before anything is sent, so that all they say in answer to one packet shares one packet.
    fn run_jobs(&self, slice: Duration) -> usize {
        let core = &self.runtime.network.core;
        if core.queued_jobs() == 0 {
            // This starts no job, but queues those whose time has come.
            core.run(0);
        }
        if core.queued_jobs() == 0 {
            return 0;
        }
        let (mut start, mut total) = (Instant::now(), 0);
        let end = start + slice;
        loop {
            // A long slice is watched in parts, or it would pass for a stall.
            let pause = end.min(start + LONGEST_SLICE);
            let paused_at = self.runtime.crew.watched(start, || {
                loop {
                    total += core.run(JOBS_PER_CLOCK_CHECK);
                    let now = (core.queued_jobs() > 0).then(Instant::now);
                    if now.is_none_or(|now| now >= pause) {
                        return now;
                    }
                }
            });
            match paused_at {
                Some(now) if now < end => start = now,
                _ => return total,
            }
        }
    }

    /// Flushes the links whose output should not wait, urgent ones first.
    fn send(&mut self, now: Instant, jobs: usize) -> Sent {
        let Runtime { network, schedule, .. } = &*self.runtime;
        network.machine.clear_news();
        network.core.take_ready_links(&mut self.links);
        let ready = self.links.len();
        let mut ordinary = SmallVec::<[Arc<Route>; 16]>::new();
        for link in self.links.drain(..) {
            match link.urgency() {
                Some(Urgency::Normal) if link.is_bound() => ordinary.push(network.route(&link)),
                urgency => network.route(&link).flush(network, urgency),
            }
        }

        let mut schedule = schedule.lock();
        let holding = schedule.pacer.should_hold(now, jobs, ready);
        let least_slice = schedule.strain.slice();
        if let Some(hold) = schedule.strain.hold().max(holding.then_some(HOLD)) {
            let newly_held = ordinary.drain(..).filter(|route| route.hold(now + hold));
            schedule.held.extend(newly_held.map(|route| (now + hold, route)));
        }
        while let Some((deadline, route)) = schedule
            .held
            .pop_front_if(|(deadline, route)| *deadline <= now || !route.is_held_until(*deadline))
        {
            if route.is_held_until(deadline) {
                ordinary.push(route);
            }
        }
        ordinary.iter().for_each(|route| schedule.strain.sent(route.link.id()));
        // Something else usually wakes a busy node first, so the alarm for held output is set late.
        let release = schedule.held.front().map(|(deadline, _)| *deadline + HOLD / 2);
        let wake_by = release.map_or(schedule.next_tick, |release| release.min(schedule.next_tick));
        drop(schedule);
        ordinary.iter().for_each(|route| route.flush(network, Some(Urgency::Normal)));
        Sent { holding, least_slice, wake_by }
    }
}
