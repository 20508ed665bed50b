//! Where each lane's last message is, so that the next can say what it follows.

use grano_wire::After;

use crate::ids::Lane;
use crate::slab::{Hasher, Map, trim};

/// With more lanes unacknowledged than this, as in a long outage, they are no longer told apart.
const MAX_LANES: usize = 50_000;

/// An entry matters only until its batch is acknowledged.
pub struct Order {
    last: Map<Lane, After>,
    /// What a lane with no entry follows.
    floor: After,
}

impl Order {
    pub fn new(hasher: &Hasher) -> Order {
        Order { last: Map::with_hasher(hasher.clone()), floor: After::Nothing }
    }

    #[inline]
    pub fn last_in(&self, lane: Lane, acknowledged: u64) -> After {
        Some(*self.last.get(&lane).unwrap_or(&self.floor))
            .filter(|last| last.batch() > acknowledged)
            .unwrap_or_default()
    }

    #[inline]
    pub fn set_last(&mut self, lane: Lane, last: After, acknowledged: u64) {
        if self.last.len() == self.last.capacity() {
            self.make_room(acknowledged);
        }
        self.last.insert(lane, last);
    }

    #[cold]
    fn make_room(&mut self, acknowledged: u64) {
        self.last.retain(|_, last| last.batch() > acknowledged);
        if self.last.len() > MAX_LANES / 2 && self.last.capacity() >= MAX_LANES {
            let latest = self.last.values().map(|last| last.batch()).fold(self.floor.batch(), u64::max);
            self.floor = After::Through(latest);
            self.last.clear();
        } else {
            // Otherwise a table that is nearly all in use would be swept for every message.
            let len = self.last.len();
            self.last.reserve(len);
        }
    }

    pub fn trim(&mut self, acknowledged: u64) {
        self.last.retain(|_, last| last.batch() > acknowledged);
        trim(&mut self.last);
    }
}

#[cfg(test)]
mod tests {
    use grano_wire::ObjectId;

    use super::*;

    #[test]
    fn a_lane_that_is_forgotten_follows_at_least_its_last_message() {
        let (mut order, lane) = (Order::new(&Hasher::default()), |number| Lane {
            session: Default::default(),
            object: ObjectId(number),
        });
        let numbers = 1..=5 * MAX_LANES as u64;
        numbers.clone().for_each(|number| order.set_last(lane(number), After::Batch(number), 0));
        assert!(order.last.capacity() < 3 * MAX_LANES);
        for number in numbers {
            let last = order.last_in(lane(number), 0);
            assert!(last == After::Batch(number) || matches!(last, After::Through(floor) if floor >= number));
        }
    }
}
