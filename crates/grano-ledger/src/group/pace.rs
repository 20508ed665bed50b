//! How much may be on its way to one member: what its path carries in about a quarter of a second.
//!
//! A heartbeat then waits little, and a request that is given up soon stops using the path.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    time::{Time, ms},
    wire::{MAX_PART, MAX_WINDOW},
};

const MIN_WINDOW: usize = 2 << 10;
pub(super) const FIRST_WINDOW: usize = 8 << 10;
/// How much a full window should add to a round trip.
const AIM: Duration = ms(250);
/// A busy member is slow whatever it is sent, so a window this small shrinks only when heartbeats are at risk.
const SMALL_WINDOW: usize = 32 << 10;
const SMALL_AIM: Duration = ms(800);
/// How long a measure of the path is believed.
const FRESH: Duration = ms(1000);

#[derive(Default)]
pub(super) struct Path {
    line: Mutex<Line>,
    /// Also when a request has left the line.
    pub landed: Notify,
    in_flight: Mutex<usize>,
    pace: Mutex<Pace>,
}

#[derive(Default)]
struct Line {
    latest: u64,
    /// The requests that have something to send.
    waiting: BTreeSet<u64>,
}

/// A request's rank on its path. It keeps that for a second try, since later requests may fill the window while
/// their receiver holds them for this one.
pub(super) struct Turn {
    path: Arc<Path>,
    pub number: u64,
}

impl Turn {
    pub(super) fn has_come(&self) -> bool {
        self.path.line.lock().waiting.first() == Some(&self.number)
    }

    pub(super) fn queue(&self) {
        self.path.line.lock().waiting.insert(self.number);
    }

    pub(super) fn pass_on(&self) {
        if self.path.line.lock().waiting.remove(&self.number) {
            self.path.landed.notify_waiters();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.pass_on();
    }
}

/// A message's place in the window.
pub(super) struct Flight {
    path: Arc<Path>,
    pub size: usize,
    /// What was in flight once it had left.
    load: usize,
    sent: Time,
}

impl Path {
    pub(super) fn queue(self: &Arc<Self>) -> Turn {
        let mut line = self.line.lock();
        line.latest += 1;
        let number = line.latest;
        line.waiting.insert(number);
        Turn { path: self.clone(), number }
    }

    /// Room for up to `wanted` bytes, unless something must land first.
    pub(super) fn room(self: &Arc<Self>, wanted: usize, now: Time) -> Option<Flight> {
        let window = self.pace.lock().window(now);
        let size = wanted.min(window).min(MAX_PART);
        let fits = *self.in_flight.lock() + size <= window;
        fits.then(|| {
            let mut in_flight = self.in_flight.lock();
            *in_flight += size;
            Flight { path: self.clone(), size, load: *in_flight, sent: now }
        })
    }

    /// For a small message that waits for nothing.
    pub(super) fn pass(self: &Arc<Self>, now: Time) -> Flight {
        Flight { path: self.clone(), size: 0, load: 0, sent: now }
    }
}

impl Flight {
    pub(super) fn answered(self, is_inner: bool, now: Time) {
        self.path.pace.lock().measure(self.load, is_inner, self.sent, now);
    }

    pub(super) fn failed(self) {
        let mut pace = self.path.pace.lock();
        // A heartbeat may time out long after its outage. A fresh start would then take our own queue for the path.
        if self.size > 0 || self.sent >= pace.answered {
            *pace = Pace::default();
        }
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        *self.path.in_flight.lock() -= self.size;
        self.path.landed.notify_waiters();
    }
}

/// What is known of the path, since the last call that failed.
struct Pace {
    window: usize,
    measured: Time,
    /// What the latest answer has shown, and when. A steady flow falls back on that, and does not start again.
    latest: (usize, Time),
    round_trip: Duration,
    /// When the latest message that has been answered was sent.
    answered: Time,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            window: FIRST_WINDOW,
            measured: Time::ZERO,
            latest: (0, Time::ZERO),
            round_trip: Duration::MAX,
            answered: Time::ZERO,
        }
    }
}

impl Pace {
    fn window(&self, now: Time) -> usize {
        let fresh = |(window, time): (usize, Time)| if now < time + FRESH { window } else { 0 };
        fresh((self.window, self.measured)).max(fresh(self.latest)).max(FIRST_WINDOW).min(self.window)
    }

    /// Any but an inner part may have waited for the member's disk, so it can show only that the path is fast.
    fn measure(&mut self, load: usize, is_inner: bool, sent: Time, now: Time) {
        self.round_trip = self.round_trip.min(now - sent);
        self.answered = self.answered.max(sent);
        let added = now - sent - self.round_trip;
        let fits = |time: Duration| (load as f64 * time.div_duration_f64(added.max(AIM / 4))) as usize;
        let window =
            fits(AIM).max(fits(SMALL_AIM).min(SMALL_WINDOW).min(4 * load)).clamp(MIN_WINDOW, MAX_WINDOW);
        if (is_inner && added > AIM / 4) || window >= self.window(now) {
            (self.window, self.measured) = (window, now);
        }
        if load > 0 {
            self.latest = (window, now);
        }
    }
}
