//! The verdict on what `==` and `Hash` say.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use grano_vat::Cap;

use super::{HandleId, Meaning, Message, MessageId, Shadow};

fn hash(cap: &Cap) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(cap)
}

impl Shadow {
    /// Whether two handles are for one object, or are copies of one promise or forgery.
    fn mean_the_same(&self, one: HandleId, other: HandleId) -> bool {
        let chain = |handle: HandleId| self.chain(&self.handles[handle.0].passed.meaning);
        chain(one).any(|one| {
            chain(other).any(|other| match (one, other) {
                (Meaning::Object(one, _), Meaning::Object(other, _)) => one == other,
                (Meaning::ResultOf(one), Meaning::ResultOf(other)) => one == other,
                (Meaning::Nothing(one), Meaning::Nothing(other)) => one == other,
                _ => false,
            })
        })
    }

    /// Compares a handle with each other that its holder has.
    pub fn compare(&mut self, id: HandleId, caps: &BTreeMap<HandleId, Cap>) {
        let (holder, hashed) = (self.handles[id.0].holder, self.handles[id.0].hash);
        self.require(
            hashed.is_none_or(|it| it == hash(&caps[&id])),
            "equality",
            format_args!("the hash of {id:?} changed"),
        );
        for other in self.in_hand[holder.0].clone() {
            if other != id && self.handles[other.0].holder == holder && caps[&id] == caps[&other] {
                self.require(
                    self.mean_the_same(id, other),
                    "equality",
                    format_args!("{id:?} equals {other:?}, which is something else"),
                );
                let agree = hashed.zip(self.handles[other.0].hash).is_none_or(|(one, other)| one == other);
                self.require(agree, "equality", format_args!("{id:?} equals {other:?}, with another hash"));
            }
        }
    }

    /// A reference has come in a message that asked for it to be comparable at once.
    pub fn on_comparable(&mut self, id: HandleId, message: MessageId, caps: &BTreeMap<HandleId, Cap>) {
        let (handle, Message { sent_at, handle: target, .. }) =
            (&self.handles[id.0], &self.messages[message.0]);
        // Hashing a promise that has no identity would keep it from ever equalling its object.
        if !handle.passed.has_identity {
            return;
        }
        // What a peer sends to itself is in the same hands as before.
        let object =
            self.object_of(id).filter(|_| self.as_peers && self.handles[target.0].holder != handle.holder);
        let unequal_to = self.in_hand[handle.holder.0].iter().copied().find(|&other| {
            let held = &self.handles[other.0];
            let was_held =
                held.holder == handle.holder && held.identified.is_some_and(|since| since < *sent_at);
            was_held
                && object.is_some()
                && self.object_of(other) == object
                && caps[&other].failure().is_none()
                && caps[&other] != caps[&id]
        });
        (self.handles[id.0].unequal_to, self.handles[id.0].hash) = (unequal_to, Some(hash(&caps[&id])));
    }
}
