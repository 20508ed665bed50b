//! What each reference should depend on, worked out from how it was passed and with no help from the vats.

use std::collections::BTreeSet;

use crate::shadow::Tenant;

/// Gates, by their numbers.
pub type GateSet = BTreeSet<usize>;

pub struct Gate {
    pub peer: Tenant,
    /// Itself and its ancestors.
    pub lineage: GateSet,
    pub is_membrane: bool,
    pub is_leased: bool,
    /// How many messages had been sent when it was revoked.
    pub revoked_at: Option<usize>,
}

/// Where a handle came from.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Object(usize, Tenant),
    /// Another handle, and a gate that its holder put on it.
    Gated(usize, usize),
    ResultOf(usize),
    /// A message, a place among its references, and whether the receiver kept that outright.
    Argument(usize, usize, bool),
}

/// A handle as it was passed on.
#[derive(Clone, Debug)]
pub struct Given {
    pub handle: usize,
    pub is_outright: bool,
    /// Once it has got a message through, none of these may arrive.
    pub follows: Vec<usize>,
}

/// The way from a handle to its object.
#[derive(Clone, Debug)]
pub struct Path {
    pub object: usize,
    /// What its holder checks before sending.
    pub guard: GateSet,
    /// Each forwarder's peer, and last the object's, with the gates that are checked there.
    pub hops: Vec<(Tenant, GateSet)>,
}

pub struct Handle {
    pub holder: Tenant,
    pub origin: Origin,
    pub path: Option<Path>,
    pub sent: Vec<usize>,
}

#[derive(Default)]
pub struct Message {
    /// None if it asks a root for a new object.
    pub on: Option<usize>,
    pub arguments: Vec<Given>,
    pub result: Option<Given>,
    /// For each node that lacked its lease when this was sent, how often that had been extended.
    pub lapses: Vec<Option<usize>>,
    pub is_one_way: bool,
    pub is_awaited: bool,
    pub is_delivered: bool,
    pub has_ended: bool,
    pub overtaken_by: Option<usize>,
}

#[derive(Default)]
pub struct Model {
    pub gates: Vec<Gate>,
    pub handles: Vec<Handle>,
    pub messages: Vec<Message>,
    /// How often each node's lease has been extended.
    pub extensions: Vec<usize>,
}

impl Path {
    pub fn gates(&self) -> impl Iterator<Item = usize> {
        self.hops.iter().flat_map(|(_, gates)| gates).chain(&self.guard).copied()
    }

    /// It leaves `peer` through `membranes`.
    fn go_out(&mut self, peer: Tenant, membranes: &GateSet) {
        if !membranes.is_empty() {
            if self.hops[0].0 != peer {
                self.hops.insert(0, (peer, GateSet::new()));
            }
            self.hops[0].1.extend(membranes.iter().chain(&std::mem::take(&mut self.guard)));
        }
    }

    fn travel(&mut self, from: Tenant, to: Tenant) {
        if from != to {
            self.guard.clear();
        }
    }
}

impl Model {
    /// A handle's path, once every promise on the way has been answered.
    pub fn path(&mut self, handle: usize) -> Option<Path> {
        if self.handles[handle].path.is_none() {
            self.handles[handle].path = match self.handles[handle].origin {
                Origin::Object(object, host) => {
                    Some(Path { object, guard: GateSet::new(), hops: vec![(host, GateSet::new())] })
                }
                Origin::Gated(inner, gate) => self.path(inner).map(|mut path| {
                    path.hops[0].1.extend(&self.gates[gate].lineage);
                    path
                }),
                Origin::ResultOf(message) => self.result_path(message),
                Origin::Argument(message, place, is_kept) => self.argument_path(message, place, is_kept),
            };
        }
        self.handles[handle].path.clone()
    }

    /// Each peer that a message on this path visits, with the membranes that it enters there.
    fn crossings(&self, target: &Path) -> Vec<(Tenant, GateSet)> {
        let membranes = |gates: &GateSet| {
            let membranes = gates.iter().map(|&gate| &self.gates[gate]).filter(|gate| gate.is_membrane);
            membranes.flat_map(|gate| &gate.lineage).copied().collect()
        };
        target.hops.iter().map(|(peer, gates)| (*peer, membranes(gates))).collect()
    }

    fn argument_path(&mut self, message: usize, place: usize, is_kept: bool) -> Option<Path> {
        let (on, given) = (self.messages[message].on?, self.messages[message].arguments[place].clone());
        let (target, mut path, mut at) = (self.path(on)?, self.path(given.handle)?, self.handles[on].holder);
        if !given.is_outright {
            path.go_out(at, &target.guard);
        }
        for (index, (peer, membranes)) in self.crossings(&target).into_iter().enumerate() {
            path.travel(std::mem::replace(&mut at, peer), peer);
            if index + 1 < target.hops.len() {
                path.go_out(peer, &membranes);
            } else if !is_kept {
                path.guard.extend(membranes);
            }
        }
        Some(path)
    }

    fn result_path(&mut self, message: usize) -> Option<Path> {
        let given = self.messages[message].result.clone()?;
        let mut path = self.path(given.handle)?;
        let Some(on) = self.messages[message].on else { return Some(path) };
        let (target, mut at) = (self.path(on)?, self.handles[given.handle].holder);
        for (index, (peer, membranes)) in self.crossings(&target).into_iter().rev().enumerate() {
            path.travel(std::mem::replace(&mut at, peer), peer);
            if index > 0 || !given.is_outright {
                path.go_out(peer, &membranes);
            }
        }
        path.travel(at, self.handles[on].holder);
        path.guard.extend(target.guard);
        Some(path)
    }

    /// What a handle must not overtake.
    pub fn follows(&self, handle: usize) -> &[usize] {
        match self.handles[handle].origin {
            Origin::Argument(message, place, _) => &self.messages[message].arguments[place].follows,
            Origin::ResultOf(message) => self.messages[message].result.as_ref().map_or(&[], |it| &it.follows),
            Origin::Object(..) | Origin::Gated(..) => &[],
        }
    }

    pub fn give(&self, handle: usize, is_outright: bool) -> Given {
        let earlier = self.follows(handle).iter().chain(&self.handles[handle].sent).copied();
        Given {
            handle,
            is_outright,
            follows: earlier.filter(|&it| !self.messages[it].is_delivered).collect(),
        }
    }

    /// Whether a gate on a handle's path has been revoked, if that path is known.
    pub fn is_revoked(&mut self, handle: usize) -> Option<bool> {
        Some(self.path(handle)?.gates().any(|gate| self.gates[gate].revoked_at.is_some()))
    }
}
