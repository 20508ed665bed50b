//! Who has been handed an object while messages waited for it, and by whom.
//!
//! A recipient never overtakes his giver's messages. So when one of those must wait, his wait too, and so do those of
//! whomever he has passed the object on to. Its other holders go on.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, VecDeque};

use grano_proto::rules::mark;
use grano_proto::{Hand, PeerId};
use grano_wire::ObjectId;

use crate::mailbox::{Mailbox, Sender};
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
}

/// A message that has waited through more than this holds up everybody, since its followers are no longer known.
const REMEMBERED: usize = 1024;
/// An idle peer keeps room for this many, since every method that returns an object adds one.
const SPARE: usize = 4;

impl From<Hand> for Sender {
    #[inline]
    fn from(hand: Hand) -> Sender {
        match hand {
            Hand::Session(session) => Sender::Remote(session),
            Hand::ThisNode | Hand::Argument => Sender::Here,
        }
    }
}

impl Handed {
    fn push(&mut self, object: ObjectId, giver: Sender, recipient: Sender) {
        if self.latest.len() == REMEMBERED
            && let Some((object, _, recipient)) = self.latest.pop_front()
            && let Entry::Occupied(mut count) = self.recipients.entry((recipient, object))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        self.latest.push_back((object, giver, recipient));
        *self.recipients.entry((recipient, object)).or_default() += 1;
        self.count = self.count.wrapping_add(1);
    }

    fn forget(&mut self) {
        if self.latest.len() > SPARE {
            (self.latest, self.recipients) = Default::default();
        }
        self.latest.clear();
        self.recipients.clear();
    }

    /// Those who have got the object from `giver`, through any hands, since the count was `since`.
    fn followers(&self, giver: Sender, object: ObjectId, since: u32) -> Vec<Sender> {
        let Some(first) = self.latest.len().checked_sub(self.count.wrapping_sub(since) as usize) else {
            mark("a message held up all its object's holders");
            return vec![Sender::Anyone];
        };
        let of_object = self.latest.range(first..).filter(|it| it.0 == object);
        let mut steps: BTreeSet<_> = of_object.map(|&(_, giver, recipient)| (giver, recipient)).collect();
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

    /// Whether such a message would have any.
    pub fn has_followers(&self, (giver, object): (Sender, ObjectId), since: u32) -> bool {
        !self.handed.followers(giver, object, since).is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.backlogs.len == 0 && self.aside.is_empty() && self.parked.is_empty()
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
        let [is_held, was_held] = [giver, recipient].map(|it| mailbox.aside_lanes.contains(&(it, object)));
        // Nothing counts this node's own messages, and lanes are not held while they are being put back.
        let may_wait =
            has_sent || giver == Sender::Here || *starting > 0 || is_held || mailbox.is_putting_back;
        let follows = may_wait || mailbox.handed.recipients.contains_key(&(giver, object));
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
