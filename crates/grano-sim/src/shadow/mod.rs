//! The shadow object graph: what every reference should mean, kept with no help from the vats.

mod identity;
mod judge;
mod starts;

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::time::Duration;

use grano_vat::probe::Fate;
use grano_vat::{Error, Identity, Time};

pub use self::judge::DEADLINE_SLACK;
use crate::machine::TrueClock;

/// A peer, by its node and its position there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenant(pub usize, pub usize);

/// One reference in one peer's hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HandleId(pub(crate) usize);

/// One message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MessageId(pub(crate) usize);

/// One revocable grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GateId(pub(crate) usize);

#[derive(Clone, Debug)]
pub enum Meaning {
    Object(usize, Vec<GateId>),
    ResultOf(MessageId),
    /// A forgery, which must reach nothing.
    Nothing,
}

/// A reference as it was passed on.
#[derive(Clone)]
pub struct Passed {
    pub meaning: Meaning,
    pub source: Option<HandleId>,
    /// Once it has got a message through, none of these may arrive.
    pub follows: Vec<MessageId>,
}

impl From<Meaning> for Passed {
    fn from(meaning: Meaning) -> Passed {
        Passed { meaning, source: None, follows: Vec::new() }
    }
}

pub struct Object {
    pub host: Tenant,
    /// Only while its process lives can it be freed too soon or too late.
    pub accountable: bool,
    pub is_root: bool,
    pub freed: bool,
    /// On the host's clock, the expiry of the last certificate known to name it.
    pub certified_until: Time,
    pub identity: Option<Identity>,
}

pub struct Gate {
    pub is_revoked: bool,
}

pub struct Handle {
    pub holder: Tenant,
    pub passed: Passed,
    pub held: bool,
    /// It has been seen to point at its object, or to have failed.
    pub settled: bool,
    /// Which object its holder has seen it to be.
    pub identity: Option<Identity>,
    /// It has been seen to fail, if only because its holder gave up on it.
    pub failed: bool,
    pub broken: bool,
    pub sent: Vec<MessageId>,
    /// How many of its messages have been delivered or passed over.
    next: usize,
}

pub struct Message {
    pub handle: HandleId,
    pub position: usize,
    pub sent_at: Duration,
    pub arguments: Vec<Passed>,
    pub awaited: bool,
    pub one_way: bool,
    /// Its handle was known to point at its object when it was sent.
    pub was_direct: bool,
    pub deadline: Option<Duration>,
    pub cancelled: bool,
    pub given_up: bool,
    /// Its sender has died.
    pub abandoned: bool,
    pub result: Option<Passed>,
    pub delivered: bool,
    /// Someone who was given its reference later has got a message through.
    overtaken_by: Option<MessageId>,
    pub outcome: Option<Result<(), Error>>,
}

#[derive(Default)]
pub struct Shadow {
    pub clock: TrueClock,
    pub objects: Vec<Object>,
    pub identities: BTreeMap<Identity, usize>,
    pub handles: Vec<Handle>,
    pub messages: Vec<Message>,
    pub gates: Vec<Gate>,
    /// The one-way messages that were accepted: those that are counted apart, and the rest. See `starts`.
    pub fates: BTreeMap<MessageId, Fate>,
    pub counted: Vec<MessageId>,
    /// For each node, the handles that its peers hold, oldest first.
    pub in_hand: Vec<Vec<HandleId>>,
    /// Messages that had neither been delivered nor failed when the latest was sent.
    pub queued: Vec<MessageId>,
    /// How many faults have touched each node.
    pub faults: Vec<usize>,
    /// Quotas are so tight that any call may be refused.
    pub tight: bool,
    /// Nodes begin drains, which may refuse messages as overloaded.
    pub has_drains: bool,
    /// Programs send as their peers, so each handle uses its holder's own sessions.
    pub as_peers: bool,
    /// A program sat on a certificate for so long that it may expire on the way.
    pub late_redemptions: bool,
    /// The most messages that have been undelivered at once.
    pub longest_queue: usize,
    pub violations: Vec<String>,
    pub trace: bool,
    /// A hash of everything that happened, to show that a seed replays.
    pub fingerprint: u64,
}

impl Shadow {
    pub fn log(&mut self, event: Arguments<'_>) {
        let now: Duration = self.clock.now();
        let moment = now.as_nanos() << 64 | (self.handles.len() << 32 | self.objects.len()) as u128;
        self.fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&moment.to_le_bytes(), self.fingerprint);
        if self.trace {
            println!("{:10.6} {event}", now.as_secs_f64());
        }
    }

    pub fn require(&mut self, holds: bool, promise: &str, what: Arguments<'_>) {
        if !holds {
            self.log(format_args!("VIOLATION {promise}: {what}"));
            self.violations.push(format!("{promise}: {what}"));
        }
    }

    pub fn is_undisturbed(&self) -> bool {
        self.faults.iter().all(|&faults| faults == 0)
    }

    pub fn new_object(&mut self, host: Tenant, is_root: bool) -> usize {
        self.objects.push(Object {
            host,
            accountable: true,
            is_root,
            freed: false,
            certified_until: Time(0),
            identity: None,
        });
        self.objects.len() - 1
    }

    pub fn new_handle(&mut self, holder: Tenant, passed: Passed) -> HandleId {
        let id = HandleId(self.handles.len());
        self.log(format_args!("{holder:?} gets {id:?} = {:?} from {:?}", passed.meaning, passed.source));
        let (settled, identity, failed, broken, sent, next) = Default::default();
        self.handles.push(Handle {
            holder,
            passed,
            held: true,
            settled,
            identity,
            failed,
            broken,
            sent,
            next,
        });
        self.in_hand[holder.0].push(id);
        id
    }

    pub fn let_go(&mut self, id: HandleId) {
        let handle = &mut self.handles[id.0];
        handle.held = false;
        self.in_hand[handle.holder.0].retain(|other| *other != id);
    }

    /// A call that nobody awaits. The sender fills in the rest.
    pub fn new_message(&mut self, on: HandleId, with: &[HandleId]) -> MessageId {
        let id = MessageId(self.messages.len());
        let arguments = with.iter().map(|&handle| self.pass(handle)).collect();
        let (awaited, one_way, deadline, cancelled, given_up, abandoned) = Default::default();
        let (result, delivered, overtaken_by, outcome) = Default::default();
        let handle = &mut self.handles[on.0];
        let (position, sent_at, was_direct) = (handle.sent.len(), self.clock.now(), handle.settled);
        handle.sent.push(id);
        self.messages.push(Message {
            handle: on,
            position,
            sent_at,
            arguments,
            awaited,
            one_way,
            was_direct,
            deadline,
            cancelled,
            given_up,
            abandoned,
            result,
            delivered,
            overtaken_by,
            outcome,
        });
        self.queued.push(id);
        self.queued.retain(|id| !self.messages[id.0].delivered && self.messages[id.0].outcome.is_none());
        self.longest_queue = self.longest_queue.max(self.queued.len());
        id
    }

    /// What a copy of a handle means. It follows what was sent on that handle, or on a settled one to its object.
    pub fn pass(&self, id: HandleId) -> Passed {
        let Handle { holder, passed, sent, identity, .. } = &self.handles[id.0];
        let is_to_its_object = |message: &&MessageId| {
            let other = &self.handles[self.messages[message.0].handle.0];
            self.as_peers && other.holder == *holder && identity.is_some() && other.identity == *identity
        };
        let all = passed.follows.iter().chain(sent).chain(self.queued.iter().filter(is_to_its_object));
        let mut follows: Vec<_> =
            all.copied().filter(|message| !self.messages[message.0].delivered).collect();
        follows.sort_unstable();
        follows.dedup();
        Passed { meaning: passed.meaning.clone(), source: Some(id), follows }
    }

    /// A meaning, and each that it has been answered with. A cycle is cut off once it has been gone round.
    fn chain<'a>(&'a self, meaning: &'a Meaning) -> impl Iterator<Item = &'a Meaning> {
        let next = |meaning: &&'a Meaning| match meaning {
            Meaning::ResultOf(message) => self.messages[message.0].result.as_ref().map(|it| &it.meaning),
            _ => None,
        };
        std::iter::successors(Some(meaning), next).take(self.messages.len() + 2)
    }

    /// The same, going on from a call that has no result to the handle that it was sent on.
    pub fn lineage(&self, handle: HandleId) -> impl Iterator<Item = &Meaning> {
        let next = |meaning: &&Meaning| {
            let Meaning::ResultOf(message) = meaning else { return None };
            let Message { result, handle, .. } = &self.messages[message.0];
            Some(&result.as_ref().unwrap_or(&self.handles[handle.0].passed).meaning)
        };
        std::iter::successors(Some(&self.handles[handle.0].passed.meaning), next)
            .take(self.messages.len() + 2)
    }

    /// The object and gates behind a meaning, once every promise on the way has been answered.
    pub fn resolve<'a>(&'a self, meaning: &'a Meaning) -> Option<(usize, &'a [GateId])> {
        match self.chain(meaning).last()? {
            Meaning::Object(object, gates) => Some((*object, gates)),
            _ => None,
        }
    }

    pub fn object_of(&self, handle: HandleId) -> Option<usize> {
        self.resolve(&self.handles[handle.0].passed.meaning).map(|(object, _)| object)
    }

    pub fn is_forged(&self, handle: HandleId) -> bool {
        self.lineage(handle).any(|meaning| matches!(meaning, Meaning::Nothing))
    }

    pub fn is_revoked(&self, handle: HandleId) -> bool {
        let reached = self.resolve(&self.handles[handle.0].passed.meaning);
        reached.is_some_and(|(_, gates)| gates.iter().any(|gate| self.gates[gate.0].is_revoked))
    }

    /// Whether answering `message` with `handle` would make it wait for a call that waits for it.
    pub fn would_deadlock(&self, message: MessageId, handle: HandleId) -> bool {
        let mut calls = self.lineage(handle).map_while(|meaning| match meaning {
            Meaning::ResultOf(call) => Some((*call, &self.messages[call.0])),
            _ => None,
        });
        calls.any(|(_, call)| !call.delivered) && calls.any(|(call, _)| call == message)
    }
}
