//! How long a gate that another node made stays open here.

use std::iter::{once, once_with};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use event_listener::Event;
use grano_wire::{Error, Time};

const LAPSED: u64 = 0;
const NOT_BEGUN: u64 = u64::MAX;

/// A time that can be put off until it has come. Unlike a ledger's lease, it then stays over.
pub struct Term {
    until: AtomicU64,
    /// The latest that it was renewed to. Once it has been cut short, that of [`Self::within`] at that moment.
    granted: AtomicU64,
    lapse: fn() -> Error,
    reason: OnceLock<Error>,
    /// It ends no later than this one.
    within: OnceLock<Arc<Term>>,
    pub(crate) changed: Event,
}

impl Term {
    /// It has no end until it is first renewed.
    pub(crate) fn new(lapse: fn() -> Error) -> Arc<Term> {
        Arc::new(Term {
            until: NOT_BEGUN.into(),
            granted: 0.into(),
            lapse,
            reason: OnceLock::new(),
            within: OnceLock::new(),
            changed: Event::new(),
        })
    }

    pub(crate) fn confine_to(&self, outer: &Arc<Term>) {
        self.within.get_or_init(|| outer.clone());
    }

    /// What tells of its beginning and its end. Listen in this order, since the first also tells that there is a second.
    pub(crate) fn events(&self) -> impl Iterator<Item = &Event> {
        once(&self.changed).chain(once_with(|| self.within.get().map(|outer| &outer.changed)).flatten())
    }

    /// Returns whether that began it.
    pub(crate) fn renew(&self, until: Time, now: Time) -> bool {
        let until = until.0.min(NOT_BEGUN - 1);
        let renewed = self.until.fetch_update(SeqCst, SeqCst, |old| match old {
            NOT_BEGUN => Some(until),
            old => (now.0 < old).then_some(old.max(until)),
        });
        if renewed.is_ok() && self.within.get().is_none() {
            self.granted.fetch_max(until, SeqCst);
        }
        renewed == Ok(NOT_BEGUN)
    }

    /// For a held gate's: its maker acknowledges no revocation before then, unless it has had an Unhold.
    pub(crate) fn awaited_until(&self) -> Time {
        // First, since the link's term is renewed again once this one has been cut short.
        let of_link = self.within.get().map_or(0, |outer| outer.granted.load(SeqCst));
        Time(if self.reason.get().is_some() { self.granted.load(SeqCst) } else { of_link })
    }

    pub(crate) fn until(&self) -> Time {
        Time(self.until.load(SeqCst))
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.until.load(SeqCst) != NOT_BEGUN
    }

    pub(crate) fn end(&self) {
        self.until.store(LAPSED, SeqCst);
    }

    /// Ends it for another reason than a lapse. Returns false if it has been given one already.
    pub(crate) fn cut_short(&self, why: &Error) -> bool {
        self.granted.store(self.awaited_until().0, SeqCst);
        let is_first = self.reason.set(why.clone()).is_ok();
        self.end();
        is_first
    }

    /// Whether it has been ended, or seen to lapse.
    #[inline]
    pub(crate) fn is_over(&self) -> bool {
        self.until.load(SeqCst) == LAPSED
            || self.within.get().is_some_and(|outer| outer.until() == Time(LAPSED))
    }

    #[inline]
    pub(crate) fn failure(&self, now: Time) -> Option<Error> {
        self.within.get().and_then(|outer| outer.own_failure(now)).or_else(|| self.own_failure(now))
    }

    /// Whoever sees a lapse records it, so that a renewal under way cannot undo what they saw.
    #[inline]
    fn own_failure(&self, now: Time) -> Option<Error> {
        let lapsed = self.until.fetch_update(SeqCst, SeqCst, |until| (now.0 >= until).then_some(LAPSED));
        lapsed.is_ok().then(|| self.reason.get().cloned().unwrap_or_else(self.lapse))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewal_that_read_the_clock_before_a_lapse_was_seen_does_not_undo_it() {
        let term = Term::new(|| Error::not_delivered("lapsed"));
        assert!(term.failure(Time(99)).is_none() && term.renew(Time(10), Time(1)));
        assert!(!term.renew(Time(20), Time(9)) && term.failure(Time(19)).is_none());
        assert!(term.failure(Time(20)).is_some());
        term.renew(Time(30), Time(19));
        assert!(term.failure(Time(21)).is_some() && term.is_over());
    }
}
