//! What each reference should depend on, worked out from how it was passed and with no help from the vats.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use grano_vat::wire::ObjectId;
use grano_vat::{Env, Error, Time};

use super::ledger::Ledger;
use super::path::{Family, GateSet, Membrane, Path, Trip};
use crate::machine::SimEnv;
use crate::shadow::{GateId, HandleId, MessageId, Tenant};

pub struct Gate {
    pub peer: Tenant,
    /// Its maker's.
    pub clock: Arc<SimEnv>,
    pub ledger: Option<usize>,
    pub expires: Option<Time>,
    /// When its maker closed it.
    pub revoked_at: Option<Duration>,
    /// Its revocation, or its peer's removal, has been acknowledged.
    pub is_acknowledged: bool,
}

impl Gate {
    pub fn expires_within(&self, span: Duration) -> bool {
        self.expires.is_some_and(|expires| self.clock.now() + span >= expires)
    }

    pub fn is_dead(&self) -> bool {
        self.is_acknowledged || self.expires_within(Duration::ZERO)
    }
}

/// Where a handle came from.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Object(usize, Tenant),
    /// Another handle, and a gate that its holder put on it.
    Gated(HandleId, GateId),
    ResultOf(MessageId),
    /// A message, a place among its references, and whether the receiver kept that outright.
    Argument(MessageId, usize, bool),
    /// A request about another handle, which its host must refuse.
    Forged(HandleId),
}

/// A handle as it was passed on.
#[derive(Clone, Debug)]
pub struct Given {
    pub handle: HandleId,
    pub is_outright: bool,
    pub was_pending: bool,
    pub was_broken: bool,
    /// Once it has got a message through, none of these may arrive.
    pub follows: Vec<MessageId>,
}

pub struct Handle {
    pub holder: Tenant,
    pub origin: Origin,
    /// What it may be, once every promise on the way has been answered.
    paths: BTreeSet<Path>,
    pub sent: Vec<MessageId>,
    /// Its holder has seen it lead to its object.
    pub has_settled: bool,
    /// Its holder has seen it fail.
    pub has_failed: bool,
    /// Its holder has been told of a break.
    pub is_broken: bool,
}

/// What may become of a reply.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Reply {
    /// It was made in the method's synchronous part.
    #[default]
    AtOnce,
    Late,
    /// It was made while a gate was closing, or lacked its lease.
    InDoubt,
    /// It was made after a gate had died.
    TooLate,
}

#[derive(Default)]
pub struct Message {
    /// Its handle, or else the peer whose root it asks for a new object.
    pub on: Option<HandleId>,
    pub root: Option<Tenant>,
    /// The object that sent it, if any, and the one that it reached.
    pub from: Option<ObjectId>,
    pub to: Option<ObjectId>,
    pub was_target_pending: bool,
    pub arguments: Vec<Given>,
    pub result: Option<Given>,
    pub reply: Reply,
    /// The gates that had died when it was sent.
    pub dead: GateSet,
    /// For each ledger that lacked its lease then, how often that had been renewed.
    pub lapses: Vec<Option<usize>>,
    pub deadline: Option<Duration>,
    pub is_cancelled: bool,
    pub is_one_way: bool,
    pub is_awaited: bool,
    pub is_delivered: bool,
    pub outcome: Option<Result<(), Error>>,
    pub overtaken_by: Option<MessageId>,
}

#[derive(Default)]
pub struct Model {
    pub gates: Vec<Gate>,
    pub family: Family,
    pub ledgers: Vec<Ledger>,
    pub handles: Vec<Handle>,
    pub messages: Vec<Message>,
}

macro_rules! index {
    ($($id:ty => $table:ident: $row:ty),*) => {$(
        impl Index<$id> for Model {
            type Output = $row;
            fn index(&self, id: $id) -> &$row {
                &self.$table[id.0]
            }
        }

        impl IndexMut<$id> for Model {
            fn index_mut(&mut self, id: $id) -> &mut $row {
                &mut self.$table[id.0]
            }
        }
    )*};
}

index!(GateId => gates: Gate, HandleId => handles: Handle, MessageId => messages: Message);

impl Model {
    pub fn new_handle(&mut self, holder: Tenant, origin: Origin) -> HandleId {
        let (paths, sent, has_settled, has_failed, is_broken) = Default::default();
        self.handles.push(Handle { holder, origin, paths, sent, has_settled, has_failed, is_broken });
        HandleId(self.handles.len() - 1)
    }

    /// Empty until that is known.
    pub fn paths(&mut self, handle: HandleId) -> Vec<Path> {
        if self[handle].paths.is_empty() {
            let paths = match self[handle].origin {
                Origin::Object(object, host) => vec![Path::to(object, host)],
                Origin::Gated(inner, gate) => {
                    self.paths(inner).into_iter().map(|path| self.family.share(path, gate)).collect()
                }
                Origin::ResultOf(message) => self.result_paths(message),
                Origin::Argument(message, place, is_kept) => self.argument_paths(message, place, is_kept),
                Origin::Forged(_) => Vec::new(),
            };
            self[handle].paths = paths.into_iter().collect();
        }
        self[handle].paths.iter().cloned().collect()
    }

    /// The paths that a message may have taken.
    pub fn targets(&mut self, message: MessageId) -> Vec<Path> {
        let Message { on, was_target_pending, .. } = self[message];
        let paths = on.map(|on| self.paths(on)).unwrap_or_default();
        paths.into_iter().flat_map(|path| path.routes(was_target_pending)).collect()
    }

    /// Each path of a message that has been delivered, with each of a handle that it carries.
    fn pairs(&mut self, message: MessageId, given: &Given) -> Vec<(Path, Path)> {
        let (targets, paths) = (self.targets(message), self.paths(given.handle));
        targets.iter().flat_map(|target| paths.iter().map(|path| (target.clone(), path.clone()))).collect()
    }

    fn argument_paths(&mut self, message: MessageId, place: usize, is_kept: bool) -> Vec<Path> {
        let (given, mut arrived) = (self[message].arguments[place].clone(), Vec::new());
        let (from, was_target_pending) = (self[given.handle].holder, self[message].was_target_pending);
        let (sender, receiver) = (self[message].from, self[message].to);
        for (target, mut path) in self.pairs(message, &given) {
            if !path.may_be_passed(from, target.host) {
                continue;
            }
            let trip = Trip { from, to: target.host, was_pending: given.was_pending, was_target_pending };
            let guards = if given.is_outright { &[] } else { &target.guards[..] };
            if from != target.host {
                // What is guarded goes home as an echo, which breaks if the guard ends first.
                path.shed = &path.shed | &path.guard();
            }
            let membrane = Membrane { gates: self.family.membranes_of(&target), object: receiver };
            for path in self.family.go_out_through(path, guards, sender, trip) {
                arrived.extend(self.family.come_in(path.travel(trip), trip.to, &membrane, is_kept));
            }
        }
        arrived
    }

    /// Whether a message may fail for a guarded argument.
    pub fn may_be_refused(&mut self, message: MessageId) -> bool {
        (0..self[message].arguments.len()).any(|place| self.may_be_kept_back(message, place))
    }

    /// Whether that argument may be the cause, or arrive broken.
    fn may_be_kept_back(&mut self, message: MessageId, place: usize) -> bool {
        !self.paths_kept_back(message, place).is_empty()
    }

    /// Those of an argument's paths that cannot go with its message.
    pub fn paths_kept_back(&mut self, message: MessageId, place: usize) -> Vec<Path> {
        let given = self[message].arguments[place].clone();
        let (from, pairs) = (self[given.handle].holder, self.pairs(message, &given).into_iter());
        pairs.filter(|(target, path)| !path.may_be_passed(from, target.host)).map(|(_, path)| path).collect()
    }

    /// Whether that may have befallen a message that had a part in making a handle.
    pub fn may_rest_on_refusal(&mut self, handle: HandleId) -> bool {
        self.makers(handle, |_, _| false).into_iter().any(|maker| match self[maker].origin {
            Origin::Argument(message, place, _) => self.may_be_kept_back(message, place),
            Origin::ResultOf(message) => self.may_be_refused(message) && !self[message].is_delivered,
            Origin::Object(..) | Origin::Gated(..) | Origin::Forged(_) => false,
        })
    }

    fn result_paths(&mut self, message: MessageId) -> Vec<Path> {
        let Message { on, ref result, reply, from: sender, to: receiver, .. } = self[message];
        let Some(given) = result.clone().filter(|_| reply != Reply::TooLate) else { return Vec::new() };
        let Some(on) = on else { return self.paths(given.handle) };
        let (to, was_pending, mut arrived) = (self[on].holder, given.was_pending, Vec::new());
        for (target, path) in self.pairs(message, &given) {
            let trip = Trip { from: target.host, to, was_pending, was_target_pending: false };
            // A method that gives out its own object adds every gate, if it can tell.
            let is_itself = reply == Reply::AtOnce && path.object == target.object && !given.is_outright;
            let mut made = Vec::from_iter(is_itself.then(|| path.clone().gain(&target.gates)));
            made.extend((!is_itself || was_pending).then_some(path));
            let gates = if given.is_outright { GateSet::new() } else { self.family.membranes_of(&target) };
            let membrane = Membrane { gates, object: receiver };
            let out = made.into_iter().flat_map(|path| self.family.return_through(path, &membrane, trip));
            let guard = Membrane { gates: target.guard(), object: sender };
            for mut path in out {
                path.may_stay |= path.host == target.host && !target.guards.is_empty();
                let taken = self.family.come_in(path.travel(trip), to, &guard, false);
                arrived.extend(taken.into_iter().map(|path| path.returned_through(&target.guards)));
            }
        }
        arrived
    }

    /// The object that uses a handle: the one that it was passed to, or that asked for it.
    pub fn user(&self, handle: HandleId) -> Option<ObjectId> {
        match self[handle].origin {
            Origin::Argument(message, ..) => self[message].to,
            Origin::ResultOf(message) => self[message].from,
            Origin::Object(..) | Origin::Gated(..) | Origin::Forged(_) => None,
        }
    }

    /// The handle that this is a copy of, and the message that brought it.
    pub fn source(&self, handle: HandleId) -> (Option<&Given>, Option<&Message>) {
        match self[handle].origin {
            Origin::Argument(message, place, _) => {
                (Some(&self[message].arguments[place]), Some(&self[message]))
            }
            Origin::ResultOf(message) => (self[message].result.as_ref(), Some(&self[message])),
            Origin::Object(..) | Origin::Gated(..) | Origin::Forged(_) => (None, None),
        }
    }

    /// A handle and those that had a part in making it, looking no further back than one that `is_last`.
    pub fn makers(
        &mut self,
        handle: HandleId,
        is_last: impl Fn(&mut Model, HandleId) -> bool,
    ) -> BTreeSet<HandleId> {
        let (mut seen, mut open) = (BTreeSet::new(), vec![handle]);
        while let Some(handle) = open.pop() {
            if seen.insert(handle) && !is_last(self, handle) {
                let (given, message) = self.source(handle);
                open.extend(given.map(|given| given.handle).into_iter().chain(message.and_then(|it| it.on)));
                if let Origin::Gated(inner, _) | Origin::Forged(inner) = self[handle].origin {
                    open.push(inner);
                }
            }
        }
        seen
    }

    /// What a handle must not overtake.
    pub fn follows(&self, handle: HandleId) -> &[MessageId] {
        self.source(handle).0.map_or(&[], |given| &given.follows)
    }

    pub fn give(&self, handle: HandleId, is_outright: bool, was_pending: bool) -> Given {
        let earlier = self.follows(handle).iter().chain(&self[handle].sent).copied();
        let follows = earlier.filter(|&it| !self[it].is_delivered).collect();
        Given { handle, is_outright, was_pending, was_broken: self[handle].is_broken, follows }
    }
}
