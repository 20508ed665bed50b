//! A node's sockets and their schedule: everything that only one thread at a time may touch.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use grano_vat::{LinkId, TICK, Time, Vat};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll};

use crate::alarm::{Alarm, Interval};
use crate::env::SystemEnv;
use crate::network::Network;
use crate::output::OutputRule;
use crate::pool::PATIENCE;
use crate::spin::Spin;
use crate::stats::Counters;
use crate::wakeup::WAKE;

const EVENTS_PER_TURN: usize = 64;
/// Hand-offs that arrive meanwhile need not wait for more packets than this.
const ORDINARY_LINKS_PER_TURN: usize = 32;

pub(crate) struct Shard {
    vat: Arc<Vat>,
    env: Arc<SystemEnv>,
    counters: Arc<Counters>,
    network: Network,
    output: OutputRule<LinkId>,
    poll: Poll,
    events: Events,
    alarm: Alarm,
    alarm_at: Instant,
    interval: Interval,
    next_upkeep: Instant,
    last_sleep: Duration,
    spin: Spin,
}

/// What a turn at the sockets says about the jobs that follow it.
pub(crate) struct Turn {
    /// The time that it took, apart from waiting.
    pub(crate) worked: Duration,
    /// See [`OutputRule::stretch`].
    pub(crate) stretch: Duration,
}

impl Shard {
    pub(crate) fn new(
        vat: Arc<Vat>,
        env: Arc<SystemEnv>,
        counters: Arc<Counters>,
        poll: Poll,
        network: Network,
    ) -> io::Result<Self> {
        let (alarm, now) = (Alarm::new()?, Instant::now());
        poll.registry().register(&mut SourceFd(&alarm.as_raw_fd()), WAKE, Interest::READABLE)?;
        Ok(Self {
            vat,
            env,
            counters,
            network,
            output: OutputRule::default(),
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            alarm,
            alarm_at: now,
            interval: Interval::new()?,
            next_upkeep: now,
            last_sleep: Duration::ZERO,
            spin: Spin::default(),
        })
    }

    /// Sends what the last jobs said, waits if there is nothing to do, and reads.
    pub(crate) fn turn(&mut self) -> Turn {
        let start = Instant::now();
        self.env.wakeup.clear();
        self.send();
        self.network.finish_turn();
        let sent = Instant::now();
        self.wait(sent);
        let woken = Instant::now();
        self.receive(woken);
        Turn { worked: (sent - start) + woken.elapsed(), stretch: self.output.stretch() }
    }

    /// Flushes the links whose output should not wait.
    pub(crate) fn send(&mut self) {
        let now = self.vat.now();
        let (mut links, mut unconnected) = (self.vat.links(), Vec::new());
        while let Some(link) = links.next_ready_link() {
            match links.status(link).filter(|status| status.is_bound && !status.is_closed) {
                Some(status) => _ = status.urgency.map(|urgency| self.output.offer(now, link, urgency)),
                None => unconnected.push(link),
            }
        }
        drop(links);
        while let Some(link) = self.output.next_urgent() {
            self.network.flush(link, true);
        }
        for link in unconnected {
            self.output.forget(link);
            self.network.maintain(link);
        }
        for link in std::iter::from_fn(|| self.output.next_ordinary(now)).take(ORDINARY_LINKS_PER_TURN) {
            self.network.flush(link, false);
        }
    }

    fn wait(&mut self, now: Instant) {
        let Self { vat, env, poll, events, output, network, .. } = self;
        let mut poll = |events: &mut Events, block: bool| match poll
            .poll(events, (!block).then_some(Duration::ZERO))
        {
            Err(error) if error.kind() != ErrorKind::Interrupted => panic!("cannot poll sockets: {error}"),
            _ => {}
        };
        let time = vat.now();
        let due = network.deadline().min(output.deadline().unwrap_or(Time::NEVER));
        let deadlines = [env.timers.first_deadline(), Some(now + (due - time).min(TICK))];
        let deadline = deadlines.into_iter().flatten().fold(self.next_upkeep, Instant::min);
        let has_jobs = || if env.pool.has_room() { vat.has_jobs() } else { vat.has_protocol_jobs() };
        if deadline <= now || network.has_work() || has_jobs() {
            return poll(events, false);
        }
        if let Some(period) = output.poll_interval(time) {
            // What arrived during a turn should not wait for the end of a sleep.
            poll(events, false);
            if events.is_empty() && !env.wakeup.is_pending() {
                self.counters.wakeups.add(1);
                self.interval.wait(period);
                poll(events, false);
            }
            return;
        }
        let spin_until = deadline.min(now + self.spin.limit());
        while spin_until > now && Instant::now() < spin_until {
            poll(events, false);
            if !events.is_empty() || env.wakeup.is_pending() {
                return self.spin.record(now.elapsed());
            }
        }
        if deadline < self.alarm_at || self.alarm_at <= now {
            self.alarm.set(deadline - now);
            self.alarm_at = deadline;
        }
        if self.last_sleep > PATIENCE {
            env.pool.clear_watchdog();
        }
        env.wakeup.sleep(|block| {
            self.counters.wakeups.add(block.into());
            poll(events, block && !env.pool.has_stopped());
        });
        self.last_sleep = now.elapsed();
        self.spin.record(self.last_sleep);
    }

    fn receive(&mut self, now: Instant) {
        let events = self.events.iter().filter(|event| event.token() != WAKE);
        self.network.receive(events, |link| self.output.heard(link));
        if self.next_upkeep <= now {
            self.output.review(now - std::mem::replace(&mut self.next_upkeep, now + TICK));
            self.vat.tick();
            self.network.tick(now, self.output.protection());
        }
    }
}
