//! A session's open certificates, which a stop or a move waits for. See `steps::shutting_gifts`.
//!
//! They are counted by the period in which they expire. So both sides count the same ones, and one that is never
//! redeemed is forgotten.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use grano_wire::{ObjectId, Time};
use smallvec::SmallVec;

/// A period is about a second.
const PERIOD_SHIFT: u32 = 30;

#[derive(Default)]
pub struct Gifts {
    /// Those that we have made for its imports, with the time of each period's last.
    pub made: Periods,
    /// Those that the other side says it has made for its exports, with how long to wait for them.
    pub told: Periods,
    pub redeemed: Periods,
    /// How many hand-offs of each import wait behind our messages, and have no certificate yet.
    pub waiting: BTreeMap<ObjectId, u32>,
    /// What the other side has handed on since its last recount.
    pub on_their_way: Option<OnItsWay>,
}

/// An open hand-off that has reached its host, until its recipient has the object. See `steps::recounting`.
#[derive(Clone, Default)]
pub struct OnItsWay(Arc<()>);

impl OnItsWay {
    pub(crate) fn has_others(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

/// In rising order. Most sessions have one, and none has more than a certificate lasts.
#[derive(Default)]
pub struct Periods(SmallVec<[(u64, (u32, Time)); 1]>);

impl Periods {
    /// That of certificates with this expiry. The periods that are over go.
    pub fn of(&mut self, expiry: Time, now: Time) -> &mut (u32, Time) {
        let (current, period) = (now.0 >> PERIOD_SHIFT, expiry.0 >> PERIOD_SHIFT);
        if self.0.first().is_some_and(|it| it.0 < current) {
            self.0.retain(|it| it.0 >= current);
        }
        let place = self.find(period).unwrap_or_else(|place| {
            self.0.insert(place, (period, Default::default()));
            place
        });
        &mut self.0[place].1
    }

    fn find(&self, period: u64) -> Result<usize, usize> {
        self.0.binary_search_by_key(&period, |it| it.0)
    }

    pub fn count(&mut self, expiry: Time, now: Time) {
        let period = self.of(expiry, now);
        *period = (period.0.saturating_add(1), now);
    }

    /// The count of the periods that these expiries are in.
    pub fn sum(&self, expiries: &RangeInclusive<Time>) -> u64 {
        let periods = expiries.start().0 >> PERIOD_SHIFT..=expiries.end().0 >> PERIOD_SHIFT;
        self.0.iter().filter(|it| periods.contains(&it.0)).map(|&(_, (count, _))| u64::from(count)).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Time, u32, Time)> {
        self.0.iter().map(|&(period, (count, time))| (Time(period << PERIOD_SHIFT), count, time))
    }
}

impl Gifts {
    pub fn set_out(&mut self) -> OnItsWay {
        self.on_their_way.get_or_insert_default().clone()
    }

    /// Present if a recipient has yet to come.
    pub fn awaited_until(&self, now: Time) -> Option<Time> {
        let redeemed = |period| self.redeemed.find(period).map_or(0, |place| self.redeemed.0[place].1.0);
        let open = self
            .told
            .0
            .iter()
            .filter(|(period, it)| *period >= now.0 >> PERIOD_SHIFT && redeemed(*period) < it.0);
        open.map(|(_, it)| it.1).max().filter(|&until| now < until)
    }
}

/// Counts one less for `object`.
pub fn count_down(counts: &mut BTreeMap<ObjectId, u32>, object: ObjectId) {
    if let Some(count @ 2..) = counts.remove(&object) {
        counts.insert(object, count - 1);
    }
}
