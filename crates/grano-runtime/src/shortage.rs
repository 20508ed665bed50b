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
pub(crate) const WAITING: [f32; 2] = [0.1, 0.22];
/// A reading counts 1/e as much after this long. It is many of the kernel's time slices.
const MEMORY: Duration = Duration::from_millis(100);

thread_local! {
    static METER: RefCell<Meter> = RefCell::new(Meter::new());
}

/// One thread's.
struct Meter {
    /// Absent if the kernel does not count waits. There is then never a shortage.
    schedstat: Option<File>,
    /// Its CPU time and its waits, in all: at the last reading, and as far as a [`Shortage`] has them.
    read: [Duration; 2],
    noted: [Duration; 2],
    noted_at: Instant,
}

impl Meter {
    fn new() -> Self {
        let (schedstat, (read, noted)) = (File::open("/proc/thread-self/schedstat").ok().filter(|_| std::env::var("K").as_deref() != Ok("off")), Default::default());
        Self { schedstat, read, noted, noted_at: Instant::now() }
    }

    fn read(&mut self) -> [Duration; 2] {
        let read = |file: &File| {
            let mut line = [0; 64];
            let length = file.read_at(&mut line, 0).ok()?;
            let mut counts = str::from_utf8(&line[..length]).ok()?.split(' ');
            let mut next = || counts.next()?.parse().ok().map(Duration::from_nanos);
            Some([next()?, next()?])
        };
        self.read = self.schedstat.as_ref().and_then(read).unwrap_or(self.read);
        self.read
    }
}

/// How long this thread has been ready to run with no core, in all.
pub(crate) fn waited() -> Duration {
    METER.with_borrow_mut(|meter| meter.read()[1])
}

/// The same since the last reading. That was at most about a [`SPAN`] before a worker's present job began.
pub(crate) fn waited_lately() -> Duration {
    let before = METER.with_borrow(|meter| meter.read[1]);
    waited().saturating_sub(before)
}

/// What some threads have lately done, in cores.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) running: f32,
    pub(crate) waiting: f32,
}

impl Usage {
    pub(crate) fn plus(self, other: Self) -> Self {
        Self { running: self.running + other.running, waiting: self.waiting + other.waiting }
    }
}

/// One worker's usage, and when that was.
#[derive(Default)]
pub(crate) struct Shortage(Mutex<Option<(Usage, Instant)>>);

fn decayed(last: Option<(Usage, Instant)>, now: Instant) -> Usage {
    let Some((Usage { running, waiting }, then)) = last else { return Usage::default() };
    let kept = (-(now - then).div_duration_f32(MEMORY)).exp();
    Usage { running: kept * running, waiting: kept * waiting }
}

impl Shortage {
    /// Each of its threads calls this between jobs.
    #[inline]
    pub(crate) fn note(&self, now: Instant) {
        METER.with_borrow_mut(|meter| {
            if now >= meter.noted_at + SPAN {
                self.add(meter, now);
            }
        });
    }

    #[cold]
    fn add(&self, meter: &mut Meter, now: Instant) {
        let read = meter.read();
        let [running, waiting] =
            [0, 1].map(|it| read[it].saturating_sub(meter.noted[it]).div_duration_f32(MEMORY).min(1.));
        (meter.noted, meter.noted_at) = (read, now);
        let mut last = self.0.lock();
        *last = Some((decayed(*last, now).plus(Usage { running, waiting }), now));
    }

    pub(crate) fn usage(&self, now: Instant) -> Usage {
        decayed(*self.0.lock(), now)
    }

    /// From zero, for a worker that gets a core when it wants one, to one.
    pub(crate) fn part(&self, now: Instant) -> f32 {
        ramp(self.usage(now).waiting, WAITING)
    }
}
