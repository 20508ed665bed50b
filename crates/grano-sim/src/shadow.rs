//! The shadow object graph: what every reference should mean, kept with no help from the core.

use std::time::Duration;

use grano_core::{Error, ErrorKind, Time};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GateId(pub(crate) usize);

#[derive(Clone, Debug)]
pub enum Meaning {
    Object(usize, Vec<GateId>),
    ResultOf(MessageId),
    /// A forgery, which must reach nothing.
    Nothing,
}

pub struct Object {
    pub host: Tenant,
    /// Only while its process lives can it be freed too soon or too late.
    pub accountable: bool,
    pub is_root: bool,
    pub freed: bool,
    /// On the host's clock, the expiry of the last certificate known to name it.
    pub certified_until: Time,
}

pub struct Handle {
    pub holder: Tenant,
    pub meaning: Meaning,
    pub held: bool,
    /// It has been seen to point at its object.
    pub settled: bool,
    pub broken: bool,
    pub sent: Vec<MessageId>,
    /// The handle that it was copied from, and how many messages had been sent on that one.
    pub source: Option<(HandleId, usize)>,
    /// How many of its messages have been delivered or passed over.
    next: usize,
    /// A copy has got a message through, so none of this handle's first so many may arrive now.
    overtaken: usize,
}

pub struct Message {
    pub handle: HandleId,
    pub position: usize,
    /// What each reference in it means, and where it came from.
    pub arguments: Vec<(Meaning, (HandleId, usize))>,
    pub awaited: bool,
    pub one_way: bool,
    /// Its sender has died.
    pub abandoned: bool,
    pub result: Option<Meaning>,
    pub delivered: bool,
    pub outcome: Option<Result<(), Error>>,
}

#[derive(Default)]
pub struct Shadow {
    pub clock: TrueClock,
    pub objects: Vec<Object>,
    pub handles: Vec<Handle>,
    pub messages: Vec<Message>,
    /// For each node, the handles that its peers hold, oldest first.
    pub in_hand: Vec<Vec<HandleId>>,
    /// Messages that had neither been delivered nor failed when the latest was sent.
    pub queued: Vec<MessageId>,
    pub revoked: Vec<bool>,
    /// Nodes that some fault has touched.
    pub disturbed: Vec<bool>,
    /// Quotas are so tight that any call may be refused.
    pub tight: bool,
    /// A program sat on a certificate for so long that it may expire on the way.
    pub late_redemptions: bool,
    /// A session's credit has been used up, so messages may have waited for longer than a certificate lasts.
    pub congested: bool,
    /// The most messages that have been undelivered at once.
    pub longest_queue: usize,
    pub violations: Vec<String>,
    pub trace: bool,
    /// A hash of everything that happened, to show that a seed replays.
    pub fingerprint: u64,
}

impl Shadow {
    pub fn log(&mut self, event: std::fmt::Arguments<'_>) {
        let now: Duration = self.clock.now();
        self.fingerprint =
            xxhash_rust::xxh3::xxh3_64_with_seed(&now.as_nanos().to_le_bytes(), self.fingerprint);
        if self.trace {
            println!("{:10.6} {event}", now.as_secs_f64());
        }
    }

    pub fn require(&mut self, holds: bool, promise: &str, what: std::fmt::Arguments<'_>) {
        if !holds {
            self.log(format_args!("VIOLATION {promise}: {what}"));
            self.violations.push(format!("{promise}: {what}"));
        }
    }

    pub fn new_object(&mut self, host: Tenant, is_root: bool) -> usize {
        self.objects.push(Object {
            host,
            accountable: true,
            is_root,
            freed: false,
            certified_until: Time(0),
        });
        self.objects.len() - 1
    }

    pub fn new_handle(
        &mut self,
        holder: Tenant,
        meaning: Meaning,
        source: Option<(HandleId, usize)>,
    ) -> HandleId {
        let id = HandleId(self.handles.len());
        self.log(format_args!("{holder:?} gets {id:?} = {meaning:?} from {source:?}"));
        let (settled, broken, sent) = (false, false, Vec::new());
        self.handles.push(Handle {
            holder,
            meaning,
            held: true,
            settled,
            broken,
            sent,
            source,
            next: 0,
            overtaken: 0,
        });
        self.in_hand[holder.0].push(id);
        id
    }

    pub fn let_go(&mut self, id: HandleId) {
        let handle = &mut self.handles[id.0];
        handle.held = false;
        self.in_hand[handle.holder.0].retain(|other| *other != id);
    }

    pub fn on_send(&mut self, message: Message) {
        let id = MessageId(self.messages.len());
        self.handles[message.handle.0].sent.push(id);
        self.messages.push(message);
        self.queued.push(id);
        self.queued.retain(|id| !self.messages[id.0].delivered && self.messages[id.0].outcome.is_none());
        self.longest_queue = self.longest_queue.max(self.queued.len());
    }

    /// The object and gates behind a meaning, once every promise on the way has been answered.
    pub fn resolve<'a>(&'a self, mut meaning: &'a Meaning) -> Option<(usize, &'a [GateId])> {
        loop {
            match meaning {
                Meaning::Object(object, gates) => return Some((*object, gates)),
                Meaning::ResultOf(message) => meaning = self.messages[message.0].result.as_ref()?,
                Meaning::Nothing => return None,
            }
        }
    }

    pub fn on_delivery(&mut self, id: MessageId, object: usize) {
        self.log(format_args!("{id:?} is delivered to object {object}"));
        let Message { handle, position, delivered, .. } = self.messages[id.0];
        let reached = self.resolve(&self.handles[handle.0].meaning);
        let revoked = reached.is_some_and(|(_, gates)| gates.iter().any(|gate| self.revoked[gate.0]));
        let right = reached.is_some_and(|(meant, _)| meant == object);
        self.require(
            right,
            "P1",
            format_args!("{id:?} on {handle:?} reached object {object}, which it does not name"),
        );
        self.require(!revoked, "P5", format_args!("{id:?} was delivered through a revoked gate"));
        self.require(!delivered, "P2", format_args!("{id:?} was delivered twice"));
        let reported = self.messages[id.0].outcome.is_some() || self.handles[handle.0].broken;
        self.require(!reported, "P2", format_args!("{id:?} was delivered after its sender saw a failure"));

        let Handle { next, overtaken, ref sent, .. } = self.handles[handle.0];
        let skipped = sent.get(next..position).unwrap_or_default().iter().map(|m| &self.messages[m.0]);
        // A refusal for overload may still be on its way to the caller.
        let lost = skipped.filter(|m| m.one_way && m.outcome.is_none()).count();
        self.require(
            position >= next || delivered,
            "P2",
            format_args!("{id:?} arrived after a later message"),
        );
        self.require(lost == 0 || self.tight, "P2", format_args!("{id:?} arrived after a silent gap"));
        self.require(position >= overtaken, "order", format_args!("a copy of {handle:?} overtook {id:?}"));
        self.messages[id.0].delivered = true;
        self.handles[handle.0].next = next.max(position + 1);
        let mut copy = handle;
        while let Some((source, sent)) = self.handles[copy.0].source {
            self.handles[source.0].overtaken = self.handles[source.0].overtaken.max(sent);
            copy = source;
        }
    }

    pub fn on_outcome(&mut self, id: MessageId, outcome: Result<(), Error>) {
        self.log(format_args!("{id:?} ends with {outcome:?}"));
        let Message { handle, delivered, abandoned, .. } = self.messages[id.0];
        if abandoned {
            return;
        }
        match &outcome {
            Ok(()) => self.require(delivered, "P2", format_args!("{id:?} was answered but not delivered")),
            Err(error) => {
                let maybe = matches!(error.kind(), ErrorKind::OutcomeUnknown | ErrorKind::Failed);
                self.require(
                    maybe || !delivered,
                    "P2",
                    format_args!("{id:?} was delivered, yet failed with {error}"),
                );
                self.on_failure(handle, error);
            }
        }
        self.messages[id.0].outcome = Some(outcome);
    }

    /// Whether the handle derives from a forgery, so that its failure is expected.
    fn is_forged(&self, mut handle: HandleId) -> bool {
        let mut meaning = &self.handles[handle.0].meaning;
        loop {
            match meaning {
                Meaning::Nothing => return true,
                Meaning::Object(..) => return false,
                Meaning::ResultOf(message) => {
                    let message = &self.messages[message.0];
                    handle = message.handle;
                    meaning = message.result.as_ref().unwrap_or(&self.handles[handle.0].meaning);
                }
            }
        }
    }

    pub fn on_failure(&mut self, handle: HandleId, error: &Error) {
        let excused = match error.kind() {
            ErrorKind::Revoked => self.revoked.contains(&true),
            _ if self.tight || self.is_forged(handle) => true,
            // Only expiry excuses a host that refuses an honest reference.
            ErrorKind::Refused
                if !error.message().contains("expired") && !error.message().contains("is over") =>
            {
                false
            }
            ErrorKind::Refused if self.late_redemptions => true,
            ErrorKind::Overloaded => self.longest_queue > 64,
            ErrorKind::NotDelivered if self.congested && error.message().contains("earlier messages") => true,
            _ => self.disturbed.contains(&true),
        };
        self.require(excused, "P3", format_args!("{handle:?} failed for no reason: {error}"));
        self.handles[handle.0].broken |= error.is_broken();
    }

    pub fn on_free(&mut self, id: usize, host_now: Time) {
        self.log(format_args!("object {id} is freed"));
        self.objects[id].freed = true;
        let Object { host, accountable, certified_until, .. } = self.objects[id];
        if !accountable {
            return;
        }
        self.require(
            host_now >= certified_until,
            "P4",
            format_args!("object {id} was freed under a certificate"),
        );
        let holder = self.handles.iter().position(|handle| {
            let undisturbed = !self.disturbed[handle.holder.0] && !self.disturbed[host.0] && !self.tight;
            let live = handle.held && handle.settled && !handle.broken && undisturbed;
            live && self.resolve(&handle.meaning).is_some_and(|(object, _)| object == id)
        });
        self.require(
            holder.is_none(),
            "P4",
            format_args!("object {id} was freed while handle {holder:?} held it"),
        );
    }
}
