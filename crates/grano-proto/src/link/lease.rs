//! Leases: how long we may deliver, and how long the other side still might.

use std::num::NonZeroU64;
use std::time::Duration;

use grano_wire::{Process, Time};

use crate::config::{TICK, drift};

/// For how long a path is distrusted once its echoes have been late.
const WARY_LEASES: u32 = 6;

/// What the other side announced when the link was made.
#[derive(Clone, Copy)]
pub struct Terms {
    pub nonce: u128,
    pub lease: Duration,
    pub cert_ttl: Duration,
    pub process: Option<Process>,
}

/// A reading of the other side's clock, and when it reached us.
#[derive(Clone, Copy, Default)]
pub struct Heard {
    pub stamp: Time,
    pub at: Time,
}

impl Heard {
    /// The least that their clock can show once ours has run on for `elapsed`.
    pub fn plus(&self, elapsed: Duration) -> Time {
        self.stamp + (elapsed - drift(elapsed))
    }
}

#[derive(Default)]
pub struct Lease {
    /// The end of the lease. Before the first echo it is only a deadline for that echo.
    pub deliver_until: Time,
    has_echo: bool,
    /// The latest stamp that counts.
    pub latest: Heard,
    /// The stamp to echo: that one, or a later pulse's. A pulse may have passed a Break, so it dates no certificate.
    earned: Heard,
    /// The latest pulse. It is echoed only once the batches have got further, so a link that is stuck still lapses.
    pulse: Heard,
    /// The furthest that they have got: a batch, and bytes of it.
    progress: (u64, usize),
    /// The stamp that was least delayed, which says most about their clock.
    quickest: Option<Heard>,
    pub last_heard: Time,
    /// When a batch that may have been full last arrived, or more of one. Others may have been waiting behind it.
    pub last_bulk: Time,
    /// The latest of our stamps that can have left.
    pub last_stamp: Time,
    last_batch: Time,
    echoed: Option<Heard>,
    unechoed_since: Option<Time>,
    /// Until then the path is not trusted, since our lease has lately been stale.
    wary_until: Time,
    /// The end of the last lease that grew stale.
    last_stale: Option<Time>,
    /// The least age at which an echo has come, in nanoseconds. An answer to a prompt makes it the round trip.
    quickest_echo: Option<NonZeroU64>,
}

impl Lease {
    pub fn new(now: Time, lease: Duration) -> Lease {
        Lease { last_heard: now, deliver_until: now + lease, ..Lease::default() }
    }

    /// A time before which the lease surely lasts. The first echo can shorten it.
    #[inline]
    pub fn assured_until(&self) -> Option<Time> {
        self.has_echo.then_some(self.deliver_until)
    }

    /// Any sign of life.
    #[inline]
    pub fn hear(&mut self, stamp: Time, now: Time) {
        self.last_heard = now;
        if stamp > self.their_clock(now) {
            self.quickest = Some(Heard { stamp, at: now });
        }
    }

    pub fn has_heard_clock(&self) -> bool {
        self.quickest.is_some()
    }

    /// The least that their clock can show.
    #[inline]
    pub fn their_clock(&self, now: Time) -> Time {
        self.quickest.map_or(Time(0), |heard| heard.plus(now - heard.at))
    }

    /// What their clock shows at least when ours reaches `time`, if they have been heard from.
    ///
    /// The latest stamp is taken to be free of drift, or a short deadline on an idle link would be over at once.
    pub fn their_time(&self, time: Time, now: Time) -> Option<Time> {
        self.quickest?;
        if time <= now {
            return Some(Time(0));
        }
        Some(self.their_clock(now).max(self.latest.stamp + (now - self.latest.at)) + (time - now))
    }

    /// A stamp with nothing missing before it, which we will echo.
    #[inline]
    pub fn count(&mut self, heard: Heard) {
        if heard.stamp > self.latest.stamp {
            self.latest = heard;
            self.earn(if self.pulse.stamp > heard.stamp { self.pulse } else { heard });
        }
    }

    /// A stamp to echo, since the batches have got further. It dates no certificate.
    #[inline]
    pub fn earn(&mut self, heard: Heard) {
        if heard.stamp > self.earned.stamp {
            self.earned = heard;
            self.unechoed_since.get_or_insert(heard.at);
        }
    }

    /// `part` is how much of the next batch has arrived, if any has.
    pub fn take_pulse(&mut self, stamp: Time, now: Time, part: Option<(u64, usize)>) {
        self.hear(stamp, now);
        if stamp > self.pulse.stamp {
            self.pulse = Heard { stamp, at: now };
        }
        if let Some(part) = part.filter(|part| *part > self.progress) {
            (self.progress, self.last_bulk) = (part, now);
            self.earn(self.pulse);
        }
    }

    #[inline]
    pub fn renew(&mut self, echo: Time, lease: Duration) {
        // The batches of a first flight echo nothing.
        if self.has_echo && echo == Time(0) {
            return;
        }
        let floor = if std::mem::replace(&mut self.has_echo, true) { self.deliver_until } else { Time(0) };
        self.deliver_until = floor.max(echo + lease);
    }

    #[inline]
    pub fn time_echo(&mut self, echo: Time, now: Time) {
        let age = NonZeroU64::MIN.saturating_add(now.0.saturating_sub(echo.0));
        self.quickest_echo = Some(self.quickest_echo.map_or(age, |it| it.min(age)));
    }

    /// Until when the lease is kept fresher. On a long path it always is, since a repair takes so much of it.
    fn end_of_wariness(&self, period: Duration) -> Time {
        let is_long = self.quickest_echo.is_some_and(|it| u128::from(it.get()) * 10 > period.as_nanos());
        if is_long { Time::NEVER } else { self.wary_until }
    }

    /// The echo for a batch that is sealed `now`. It lets the other side deliver for one more lease.
    pub fn echo(&mut self, now: Time) -> Time {
        (self.last_batch, self.unechoed_since) = (now, None);
        self.pulse(now)
    }

    /// The same for a pulse, which takes the place of no heartbeat.
    pub fn pulse(&mut self, now: Time) -> Time {
        (self.last_stamp, self.echoed) = (now, Some(self.earned));
        self.earned.stamp
    }

    /// Echoing half a period after each heartbeat makes the two sides alternate, which keeps both leases fresh.
    pub fn next_heartbeat(&self, period: Duration) -> Time {
        let own = self.last_batch + period.saturating_sub(TICK);
        self.unechoed_since.map_or(own, |since| own.min(since + period / 2))
    }

    /// Whether our own lease is older than heartbeats explain. At their pace it might not be renewed before the next outage.
    ///
    /// If that recurs, or shows an outage, the lease is kept fresher for a while. At the usual age, the next
    /// outage leaves little time for repairs. One lost heartbeat is no sign of a bad path.
    pub fn should_ask_for_echo(&mut self, now: Time, lease: Duration, period: Duration) -> bool {
        let is_older_than = |age| self.has_echo && now + lease > self.deliver_until + age;
        let is_stale = is_older_than(period * 8 / 5);
        if is_stale {
            let earlier = self.last_stale.replace(self.deliver_until).filter(|&it| it < self.deliver_until);
            let has_recurred = earlier.is_some_and(|it| self.deliver_until < it + lease);
            let is_outage = now > self.last_heard + period * 7 / 5 || is_older_than(period * 17 / 10);
            if has_recurred || is_outage {
                self.wary_until = now + lease * WARY_LEASES;
            }
        }
        let is_wanted = is_stale || now < self.end_of_wariness(period) && is_older_than(period * 3 / 4);
        is_wanted && now >= self.last_batch + period / 5
    }

    /// When that may next be so, or may change anything.
    pub fn next_question(&self, lease: Duration, period: Duration) -> Option<Time> {
        let at_age = |age| Time((self.deliver_until + age).0.saturating_sub(lease.as_nanos() as u64));
        let if_wary = at_age(period * 3 / 4).max(self.last_batch + period / 5);
        let stale = at_age(period * 8 / 5);
        self.has_echo.then(|| if if_wary < self.end_of_wariness(period) { if_wary.min(stale) } else { stale })
    }

    /// Whether the other side has gone unusually long without an echo, as after an outage.
    #[inline]
    pub fn is_echo_overdue(&self, period: Duration) -> bool {
        self.echoed.is_none_or(|echoed| self.earned.stamp - echoed.stamp > period * 5 / 4)
    }

    /// When the other side can deliver no more, if we echo nothing further.
    pub fn fence(&self, their_lease: Duration) -> Time {
        self.echoed.map_or(Time(0), |echoed| echoed.at + their_lease + drift(their_lease))
    }
}
