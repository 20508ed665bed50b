//! Kernel timers.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

const ZERO: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// A one-shot timer. Unlike a wait's timeout it is precise, costs nothing on waits that end early, and
/// can be moved by any thread without waking the one that waits.
pub(crate) struct Alarm(OwnedFd);

impl Alarm {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    pub(crate) fn set(&self, after: Duration) {
        // Zero would clear it.
        let after = after.max(Duration::from_nanos(1));
        self.program(Timespec { tv_sec: after.as_secs() as _, tv_nsec: after.subsec_nanos() as _ });
    }

    pub(crate) fn clear(&self) {
        self.program(ZERO);
    }

    fn program(&self, it_value: Timespec) {
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &Itimerspec { it_interval: ZERO, it_value })
            .expect("the alarm is an open timerfd");
    }

    /// Blocks until the alarm goes off.
    pub(crate) fn wait(&self) {
        rustix::io::retry_on_intr(|| rustix::io::read(&self.0, &mut [0; 8]))
            .expect("the alarm is an open timerfd");
    }
}

impl AsRawFd for Alarm {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// Short sleeps that end at a steady rate.
///
/// Setting the earliest timer of a core reprograms its clock, which in a virtual machine costs as much as
/// ten messages. So each alarm is set a period ahead, behind one that is pending.
pub(crate) struct Interval {
    /// Each with the time that it is set for, the earlier first.
    alarms: [(Alarm, Instant); 2],
}

impl Interval {
    pub(crate) fn new() -> io::Result<Self> {
        let past = Instant::now();
        Ok(Self { alarms: [(Alarm::new()?, past), (Alarm::new()?, past)] })
    }

    /// Sleeps until the next alarm, and sets the one after it a `period` later. Returns false if it was too late to sleep.
    pub(crate) fn wait(&mut self, now: Instant, period: Duration) -> bool {
        let [(next, next_at), (after, after_at)] = &mut self.alarms;
        let is_early = now < *next_at;
        *after_at = now.max(*next_at) + period;
        after.set(*after_at - now);
        if is_early {
            next.wait();
        }
        self.alarms.swap(0, 1);
        is_early
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_end_no_more_often_than_the_period_even_after_missed_ones() {
        let period = Duration::from_millis(2);
        let mut interval = Interval::new().unwrap();
        for _ in 0..2 {
            let start = Instant::now();
            assert!(!interval.wait(start, period));
            (0..5).for_each(|_| _ = interval.wait(Instant::now(), period));
            assert!(start.elapsed() >= 5 * period);
            std::thread::sleep(3 * period);
        }
    }
}
