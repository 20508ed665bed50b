//! Who has been handed an object while messages waited for it, and by whom.
//!
//! A recipient never overtakes his giver's messages. So when one of those must wait, his wait too, and so do those of
//! whomever he has passed the object on to. Its other holders go on.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use grano_proto::rules::mark;
use grano_proto::{Hand, PeerId};
use grano_wire::ObjectId;

use crate::mailbox::{Delivery, Mailbox, Sender};
use crate::run::Tenant;
use crate::vat::Tables;

/// The latest times that a peer's objects were passed on behind messages that wait. See `handed`.
#[derive(Default)]
pub(crate) struct Handed {
    /// Each object, its giver and its recipient.
    pub latest: VecDeque<(ObjectId, Sender, Sender)>,
    /// How often each is a recipient among those.
    pub recipients: HashMap<(Sender, ObjectId), usize, foldhash::fast::FixedState>,
    /// Of all so far. It wraps.
    pub count: u32,
    /// The objects whose messages can be held for long. Other objects' hand-offs must not crowd theirs out.
    watched: BTreeMap<ObjectId, Watched>,
}

/// One object's hand-offs that are no longer among the latest.
struct Watched {
    /// None is missing from this count on.
    since: u32,
    /// Each giver and recipient, with the count before their last.
    steps: BTreeMap<(Sender, Sender), u32>,
    was_idle: bool,
}

/// How many are remembered of a peer, and how many givers and recipients of an object that is watched. A message that has
/// waited through more holds up everybody, since its followers are no longer known.
const REMEMBERED: usize = 1024;
/// When those run short, a giver with more recipients than this is taken to have given the object to anyone.
const MANY_RECIPIENTS: usize = 16;
/// An idle peer keeps room for this many, since every method that returns an object adds one.
const SPARE: usize = 4;

impl From<Hand> for Sender {
    #[inline]
    fn from(hand: Hand) -> Sender {
        match hand {
            Hand::Session(session) => Sender::Remote(session),
            Hand::ThisNode | Hand::Argument | Hand::Peer(_) => Sender::Here,
        }
    }
}

impl Handed {
    fn push(&mut self, object: ObjectId, giver: Sender, recipient: Sender) {
        if self.latest.len() == REMEMBERED {
            self.drop_oldest();
        }
        self.latest.push_back((object, giver, recipient));
        *self.recipients.entry((recipient, object)).or_default() += 1;
        self.count = self.count.wrapping_add(1);
    }

    fn drop_oldest(&mut self) {
        let (now, then) = (self.count, self.oldest());
        let Some((object, giver, recipient)) = self.latest.pop_front() else { return };
        if let Entry::Occupied(mut count) = self.recipients.entry((recipient, object)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        let Some(Watched { since, steps, .. }) = self.watched.get_mut(&object) else { return };
        let is_to_anyone = steps.contains_key(&(giver, Sender::Anyone));
        steps.insert((giver, if is_to_anyone { Sender::Anyone } else { recipient }), then);
        // One giver's many recipients must not make everybody a follower of the other givers.
        let hers = (giver, Sender::Here)..=(giver, Sender::Anyone);
        if steps.len() > REMEMBERED / 2 && steps.range(hers.clone()).nth(MANY_RECIPIENTS).is_some() {
            steps.extract_if(hers, |_, _| true).for_each(drop);
            steps.insert((giver, Sender::Anyone), then);
        }
        if steps.len() > REMEMBERED
            && let Some((&oldest, &count)) = steps.iter().max_by_key(|&(_, &count)| now.wrapping_sub(count))
        {
            steps.remove(&oldest);
            *since = count.wrapping_add(1);
        }
    }

    fn oldest(&self) -> u32 {
        self.count.wrapping_sub(self.latest.len() as u32)
    }

    /// Keeps this object's hand-offs for as long as its messages wait.
    pub fn watch(&mut self, object: ObjectId) {
        let new = Watched { since: self.oldest(), steps: BTreeMap::new(), was_idle: false };
        self.watched.entry(object).or_insert(new).was_idle = false;
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    fn may_be_recipient(&self, sender: Sender, object: ObjectId) -> bool {
        self.recipients.contains_key(&(sender, object))
            || self.watched.get(&object).is_some_and(|it| !it.steps.is_empty())
    }

    fn forget(&mut self) {
        if self.latest.len() > SPARE {
            (self.latest, self.recipients) = Default::default();
        }
        self.latest.clear();
        self.recipients.clear();
    }

    /// Those who have got the object from `giver`, through any hands, since the count was `since`.
    pub fn followers(&self, giver: Sender, object: ObjectId, since: u32) -> Vec<Sender> {
        let age = |count: u32| self.count.wrapping_sub(count) as usize;
        let watched = self.watched.get(&object);
        if age(since) > age(watched.map_or(self.oldest(), |it| it.since)) {
            mark("a message held up all its object's holders");
            return vec![Sender::Anyone];
        }
        let of_object = self.latest.iter().rev().take(age(since)).filter(|it| it.0 == object);
        let mut steps: BTreeSet<_> = of_object.map(|&(_, giver, recipient)| (giver, recipient)).collect();
        let older = watched.into_iter().flat_map(|it| &it.steps);
        steps.extend(older.filter(|&(_, &count)| age(count) <= age(since)).map(|(&step, _)| step));
        let (mut found, mut givers) = (Vec::new(), vec![giver]);
        while let Some(giver) = givers.pop() {
            let from_her = (giver, Sender::Here)..=(giver, Sender::Anyone);
            for (_, recipient) in steps.extract_if(from_her, |_| true) {
                found.push(recipient);
                givers.push(recipient);
            }
        }
        found
    }
}

impl Mailbox {
    /// For a message of this lane that is being set aside, and that came when the count was `since`.
    /// Returns whether it has any.
    pub fn hold_followers(&mut self, (giver, object): (Sender, ObjectId), since: u32) -> bool {
        let followers = self.handed.followers(giver, object, since);
        self.aside_lanes.extend(followers.iter().map(|&follower| (follower, object)));
        !followers.is_empty()
    }

    /// The same for a message from this node, whose senders pass references on unseen.
    pub fn hold_this_node(&mut self, delivery: &Delivery) {
        let lane = (Sender::Here, delivery.object().id());
        if self.aside_lanes.insert(lane) {
            self.hold_followers(lane, delivery.handed);
        }
    }

    /// Whether such a message would have any.
    pub fn has_followers(&self, (giver, object): (Sender, ObjectId), since: u32) -> bool {
        !self.handed.followers(giver, object, since).is_empty()
    }

    /// Call it every tick. An object seems idle while its last message is starting, so that takes two.
    pub fn review_watched(&mut self) {
        let mut watched = std::mem::take(&mut self.handed.watched);
        let in_sidings = BTreeSet::from_iter(self.sidings.objects());
        watched.retain(|object, it| {
            let is_idle = !self.backlogs.objects.contains_key(object)
                && !self.has_parked(*object)
                && !in_sidings.contains(object);
            !(std::mem::replace(&mut it.was_idle, is_idle) && is_idle)
        });
        self.handed.watched = watched;
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0 && self.parked.is_empty()
    }
}

impl Tables {
    /// Returns whether the recipient may be behind messages that wait.
    #[inline]
    pub(crate) fn note_handed(
        &mut self,
        host: PeerId,
        object: ObjectId,
        [giver, recipient]: [Sender; 2],
        has_sent: bool,
    ) -> bool {
        // A method that is starting may be about to park her message.
        let Tenant { mailbox, starting, .. } = self.tenant(host);
        if mailbox.is_empty() && *starting == 0 {
            mailbox.handed.forget();
            return false;
        }
        let is_held = mailbox.aside_lanes.contains(&(giver, object)) || mailbox.holds_itself((giver, object));
        let was_held = recipient == giver || mailbox.aside_lanes.contains(&(recipient, object));
        // Nothing counts this node's own messages, and lanes are not held while they are being put back.
        let may_wait =
            has_sent || giver == Sender::Here || *starting > 0 || is_held || mailbox.is_putting_back;
        let follows = may_wait || mailbox.handed.may_be_recipient(giver, object);
        if follows {
            mailbox.handed.push(object, giver, recipient);
        }
        let may_have_forgotten = mailbox.handed.latest.len() == REMEMBERED;
        if is_held && !was_held {
            self.wake_tenant(host);
        }
        follows || may_have_forgotten
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_that_fetches_an_object_follows_no_other_giver() {
        let (mut handed, object, [alice, bob]) = (Handed::default(), ObjectId(1), [0, 1].map(Sender::Party));
        handed.watch(object);
        handed.push(object, alice, bob);
        (2..5000).for_each(|guest| handed.push(object, Sender::Here, Sender::Party(guest)));
        assert!(handed.followers(alice, object, 0) == [bob]);
        assert!(handed.followers(Sender::Here, object, 0).contains(&Sender::Anyone));
    }
}
