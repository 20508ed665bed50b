//! Leases: how long we may deliver, and how long the other side still might.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::Link;
use crate::config::{drift, heartbeat};
use crate::wire::Nonce;
use crate::{TICK, Time};

/// What the other side announced when the link was made.
pub(super) struct Terms {
    pub nonce: Nonce,
    pub lease: Duration,
    pub cert_ttl: Duration,
}

/// A reading of the other side's clock, and when it reached us.
#[derive(Clone, Copy, Default)]
pub(super) struct Heard {
    pub stamp: Time,
    pub at: Time,
}

#[derive(Default)]
pub(super) struct Lease {
    pub latest: Heard,
    pub last_heard: Time,
    /// The latest of our stamps that can have left.
    pub last_stamp: Time,
    last_batch: Time,
    echoed: Option<Heard>,
    unechoed_since: Option<Time>,
}

impl Lease {
    pub fn new(now: Time) -> Lease {
        Lease { last_heard: now, ..Lease::default() }
    }

    pub fn hear(&mut self, stamp: Time, now: Time) {
        self.last_heard = now;
        if stamp > self.latest.stamp {
            self.latest = Heard { stamp, at: now };
            self.unechoed_since.get_or_insert(now);
        }
    }

    /// The echo for a batch that is sealed `now`. It lets the other side deliver for one more lease.
    pub fn echo(&mut self, now: Time) -> Time {
        (self.last_stamp, self.last_batch) = (now, now);
        (self.echoed, self.unechoed_since) = (Some(self.latest), None);
        self.latest.stamp
    }

    /// Echoing half a period after each heartbeat makes the two sides alternate, which keeps both leases fresh.
    pub fn next_heartbeat(&self, period: Duration) -> Time {
        let own = self.last_batch + period.saturating_sub(TICK);
        self.unechoed_since.map_or(own, |since| own.min(since + period / 2))
    }

    /// Whether the other side has gone unusually long without an echo, as after an outage.
    pub fn echo_overdue(&self, period: Duration) -> bool {
        self.echoed.is_none_or(|echoed| self.latest.stamp - echoed.stamp > period * 5 / 4)
    }

    /// When the other side can deliver no more, if we echo nothing further.
    pub fn fence(&self, their_lease: Duration) -> Time {
        self.echoed.map_or(Time(0), |echoed| echoed.at + their_lease + drift(their_lease))
    }
}

impl Link {
    pub(super) fn heartbeat(&self) -> Duration {
        let ours = self.core.config.lease;
        heartbeat(self.terms.get().map_or(ours, |terms| terms.lease.min(ours)))
    }

    /// How much longer the link may stay silent before it [is overdue](Link::is_overdue).
    pub fn until_overdue(&self) -> Duration {
        (self.heartbeat() * 7 / 5).saturating_sub(self.silence())
    }

    /// A lapse is final: whoever sees one first makes sure that no late echo revives the lease.
    #[inline]
    pub(super) fn has_lapsed(&self, now: Time) -> bool {
        self.deliver_until.fetch_update(SeqCst, SeqCst, |until| (now.0 >= until).then_some(0)).is_ok()
    }

    /// Until the `first` echo the lease is only a deadline for that echo, so it is replaced and not extended.
    pub(super) fn renew(&self, echo: Time, first: bool) {
        let renewed = (echo + self.core.config.lease).0;
        let renew = |until: u64| (until != 0).then_some(if first { renewed } else { until.max(renewed) });
        let _ = self.deliver_until.fetch_update(SeqCst, SeqCst, renew);
    }

    /// Gives a new address its own time to answer, so that a stranger's bad hint cannot use up the
    /// deadline of an honest one.
    pub(crate) fn try_hints<'a>(&self, hints: impl Iterator<Item = &'a str>) {
        if self.learn_hints(hints) {
            // Under the lock, so that no batch arrives in between.
            let state = self.state.lock();
            if !self.is_bound() {
                self.renew(self.core.now().min(state.lease.last_heard + 2 * self.core.config.lease), false);
            }
        }
    }
}
