//! How long a worker's threads wait for cores.
//!
//! By the clock, a thread that has lost its core looks just like one with too much to do, or one in a slow method. The
//! cure for both of those is another thread, which makes this worse: it waits for a core too, and for the locks that the
//! first one holds. So the kernel is asked. See `journal/short-of-cores.md`.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::desk::SPAN;
use crate::stride::ramp;

/// A worker is not short while it waits for the first part of its time, and fully short at the second.
const WAITING: [f32; 2] = [0.1, 0.25];
/// A wait counts 1/e as much after this long. It is several of the kernel's time slices.
const MEMORY: Duration = Duration::from_millis(100);

thread_local! {
    static METER: RefCell<Meter> = RefCell::new(Meter::new());
}

/// One thread's.
struct Meter {
    /// Absent if the kernel does not count waits. There is then never a shortage.
    schedstat: Option<File>,
    /// Its waits in all: at the last reading, and as far as a [`Shortage`] has them.
    read: Duration,
    noted: Duration,
    noted_at: Instant,
    cpu: Duration,
}

impl Meter {
    fn new() -> Self {
        let (schedstat, (read, noted)) = (File::open("/proc/thread-self/schedstat").ok(), Default::default());
        Self { schedstat, read, noted, noted_at: Instant::now(), cpu: Duration::ZERO }
    }

    fn read(&mut self) -> Duration {
        let (mut line, Some(file)) = ([0; 64], &self.schedstat) else { return self.read };
        let line = file.read_at(&mut line, 0).ok().and_then(|length| str::from_utf8(&line[..length]).ok());
        self.read = line.and_then(|it| it.split(' ').nth(1)?.parse().ok()).map_or(self.read, Duration::from_nanos);
        self.read
    }
}

/// How long this thread has been ready to run with no core, in all.
pub(crate) fn waited() -> Duration {
    METER.with_borrow_mut(Meter::read)
}

/// The same since the last reading, which a worker's thread takes at least once in a [`SPAN`] of work.
pub(crate) fn waited_lately() -> Duration {
    METER.with_borrow_mut(|meter| {
        let before = meter.read;
        meter.read() - before
    })
}

/// One worker's: the part of its time that its threads have lately waited, and when that was.
#[derive(Default)]
pub(crate) struct Shortage(Mutex<Option<(f32, Instant)>>, Mutex<Option<(f32, Instant)>>, pub(crate) std::sync::atomic::AtomicBool);

fn decayed(last: Option<(f32, Instant)>, now: Instant) -> f32 {
    last.map_or(0., |(waiting, then)| waiting * (-(now - then).div_duration_f32(MEMORY)).exp())
}

impl Shortage {
    /// Each of its threads calls this between jobs.
    pub(crate) fn note(&self, now: Instant) {
        METER.with_borrow_mut(|meter| {
            if now >= meter.noted_at + SPAN {
                let waited = meter.read();
                self.add(now, waited - std::mem::replace(&mut meter.noted, waited));
                meter.noted_at = now;
                let cpu = crate::census::thread_cpu_time();
                let mut last = self.1.lock();
                *last = Some((decayed(*last, now) + (cpu - std::mem::replace(&mut meter.cpu, cpu)).div_duration_f32(MEMORY), now));
            }
        });
    }

    pub(crate) fn add(&self, now: Instant, waited: Duration) {
        let mut last = self.0.lock();
        *last = Some(((decayed(*last, now) + waited.div_duration_f32(MEMORY)).min(1.), now));
    }

    pub(crate) fn usage(&self, now: Instant) -> (f32, f32) {
        (decayed(*self.1.lock(), now), decayed(*self.0.lock(), now))
    }

    /// From zero, for a worker that gets a core when it wants one, to one.
    pub(crate) fn part(&self, now: Instant) -> f32 {
        let _ = WAITING;
        let low = grano_vat::spin::knob!("K_LOW", 10) as f32 / 100.;
        ramp(decayed(*self.0.lock(), now), [low, 2.5 * low])
    }
}
