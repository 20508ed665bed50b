//! An object that several workers keep sending mail for stays with one.
//!
//! Otherwise it goes to whichever reads its next message, each time that its queue empties. So it comes to rest at a
//! worker that has no time for it, since that is where its queue does not empty. One that stays has a steady load, from
//! which the worker's links can be moved away. See `journal/hot-objects.md`.

use grano_wire::ObjectId;

use super::Claims;
use crate::WorkerId;

/// One mailed message in this many is looked at.
const SAMPLE: u32 = 64;
/// An object is kept from this many of those in a tick, which is 10,000 messages a second, until it has under half.
const HOT: u32 = 16;
/// How many objects are counted in a tick.
const PLACES: usize = 16;

struct Place {
    object: ObjectId,
    samples: u32,
    /// It has a claim for this.
    is_kept: bool,
}

#[derive(Default)]
pub(crate) struct Favourites {
    mailed: u32,
    places: Vec<Place>,
    /// The mail of the last tick came from several workers. With one, the object is better off there.
    has_crowd: bool,
}

impl Favourites {
    /// Counts a mailed message, which has claimed its object for `worker`.
    #[inline]
    pub fn count(&mut self, object: impl FnOnce() -> ObjectId, worker: WorkerId, claims: &Claims) {
        self.mailed = self.mailed.wrapping_add(1);
        if self.has_crowd && self.mailed.is_multiple_of(SAMPLE) {
            self.sample(object(), worker, claims);
        }
    }

    fn sample(&mut self, object: ObjectId, worker: WorkerId, claims: &Claims) {
        if let Some(place) = self.places.iter_mut().find(|it| it.object == object) {
            place.samples += 1;
            if place.samples >= HOT && !std::mem::replace(&mut place.is_kept, true) {
                claims.take(object, worker);
            }
        } else if self.places.len() < PLACES {
            self.places.push(Place { object, samples: 1, is_kept: false });
        } else {
            self.places.retain(|it| it.is_kept || it.samples > 1);
        }
    }

    /// Call it every tick, with how many other workers have left mail since the last.
    pub fn tick(&mut self, senders: u32, claims: &Claims) {
        self.has_crowd = senders > 1;
        self.places.retain_mut(|place| {
            let stays = std::mem::take(&mut place.samples) >= HOT / 2 && self.has_crowd;
            if place.is_kept && !stays {
                claims.release(place.object);
            }
            place.is_kept && stays
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_object_stays_with_its_worker_while_several_others_send_it_mail() {
        let (claims, mut favourites, worker) = (Claims::new(4), Favourites::default(), WorkerId(2));
        claims.spread();
        let object = |number: u32| ObjectId(u64::from(number) << 32);
        // Two messages in three are for one object. Says who then has that, and the last of the others.
        let mut tick = |messages: u32, senders| {
            for object in (0..messages).map(|it| object(if it % 3 == 0 { it + 1 } else { 0 })) {
                claims.take(object, worker);
                favourites.count(|| object, worker, &claims);
                claims.release(object);
            }
            favourites.tick(senders, &claims);
            assert!((1..=messages).all(|it| claims.holder(object(it)).is_none()));
            claims.holder(object(0))
        };
        assert_eq!([tick(1200, 3), tick(1200, 3)], [None; 2]);
        assert_eq!([tick(6000, 3), tick(1200, 3), tick(300, 3)], [Some(worker), Some(worker), None]);
        assert_eq!([tick(6000, 3), tick(6000, 1), tick(6000, 1)], [Some(worker), None, None]);
    }
}
