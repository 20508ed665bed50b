//! One echo node: a single thread that issues its arrivals and passes on what it receives.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, ensure};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use super::Summary;
use super::frame::{CALL, Frame, SHARE};
use super::links::{LISTENER, Links};
use super::traffic::Traffic;
use crate::check::SharedHistogram;
use crate::clock::{self, Clock, Nanos, SECOND};
use crate::workload::Workload;

const TIMER: Token = Token(usize::MAX - 2);
/// What has not come back this long after the load counts as infinitely slow.
const GRACE: Nanos = 3 * SECOND;

#[derive(bytemuck::Zeroable)]
struct Timings {
    call: SharedHistogram,
    share: SharedHistogram,
    excess: SharedHistogram,
    first_contact_excess: SharedHistogram,
    /// Operations under way, by their value of `timed`.
    open: [u64; 3],
}

impl Timings {
    fn finish(&mut self, frame: &Frame, now: Nanos) {
        let elapsed = now - frame.scheduled;
        match frame.timed {
            CALL => self.call.record(Some(elapsed)),
            SHARE if frame.first_contact != 0 => {
                self.first_contact_excess.record(Some(elapsed - frame.travel))
            }
            SHARE => {
                self.share.record(Some(elapsed));
                self.excess.record(Some(elapsed - frame.travel));
            }
            _ => return,
        }
        self.open[frame.timed as usize] -= 1;
    }

    fn summary(&self, cpu: Nanos) -> Summary {
        for (kind, histogram) in [(CALL, &self.call), (SHARE, &self.share), (SHARE, &self.excess)] {
            (0..self.open[kind as usize]).for_each(|_| histogram.record(None));
        }
        Summary {
            call: self.call.snapshot(),
            share: self.share.snapshot(),
            excess: self.excess.snapshot(),
            first_contact_excess: self.first_contact_excess.snapshot(),
            cpu_s: clock::to_seconds(cpu),
        }
    }
}

pub fn run(workload: &Workload, node: usize, addresses: Vec<SocketAddr>, clock: &Clock) -> Result<Summary> {
    let mut poll = Poll::new()?;
    let own = addresses[node];
    let mut links = Links::new(node, addresses, poll.registry().try_clone()?)
        .with_context(|| format!("listening on {own}"))?;
    // The poll's own timeout counts whole milliseconds.
    let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK)?;
    poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
    let mut traffic = Traffic::new(workload, node);
    let mut timings: Timings = bytemuck::Zeroable::zeroed();
    let (mut events, mut frames) = (Events::with_capacity(1024), Vec::new());
    let load_end = Nanos::from(workload.duration_s) * SECOND;

    ensure!(clock.now() < 0, "the start time has already passed");
    std::thread::sleep(clock::duration(-clock.now()));
    let cpu_at_start = clock::cpu_time();
    for other in traffic.acquaintances().filter(|&other| other != node) {
        links.connect(other)?;
    }
    let mut armed = Nanos::MIN;
    loop {
        let now = clock.now();
        while traffic.next <= now && traffic.next < load_end {
            let (to, frame, copies) = traffic.take();
            timings.open[frame.timed as usize] += u64::from(copies);
            for _ in 0..copies {
                if to == node { frames.push(frame) } else { links.send(to, frame)? }
            }
        }
        for mut frame in frames.drain(..) {
            loop {
                match frame.onward() {
                    Some((to, next)) if to == node => frame = next,
                    Some((to, next)) => break links.send(to, next)?,
                    None => break timings.finish(&frame, now),
                }
            }
        }
        links.flush();
        if now >= load_end + GRACE {
            return Ok(timings.summary(clock::cpu_time() - cpu_at_start));
        }
        let wake = if traffic.next < load_end { traffic.next } else { load_end + GRACE };
        if std::mem::replace(&mut armed, wake) != wake {
            let it_value = Timespec::try_from(clock::duration((wake - clock.now()).max(1)))?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
        }
        match poll.poll(&mut events, None) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            result => result?,
        }
        for event in &events {
            match event.token() {
                TIMER => {}
                LISTENER => links.accept()?,
                _ => links.service(event, &mut frames),
            }
        }
    }
}
