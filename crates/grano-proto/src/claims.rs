//! References that claim to be some object, and that its host has yet to confirm.

use grano_wire::{Identity, Payload, Result};
use smallvec::SmallVec;

use crate::host::{Declined, Host};
use crate::ids::{LinkId, PeerId};
use crate::link::lanes::Line;
use crate::slab::{Hasher, Id, Map, Slab};

/// Claims settle nearly in order, so a message waits only for the latest few on one object.
const RECENT: usize = 8;

/// The claims that a message waits for.
pub type Waits = Vec<Id>;

pub struct Claim<H: Host> {
    pub cap: H::Cap,
    pub holder: PeerId,
    pub identity: Identity,
    /// A promise need never resolve, so only the messages of the session that made it wait for it, and only
    /// from the batch that brought it on.
    pub promised_by: Option<(u32, u64)>,
    pub waiters: Vec<Waiter<H>>,
}

pub enum Waiter<H: Host> {
    Line(LinkId, Line),
    Reply(Box<HeldReply<H>>),
    /// A promise that resolved to this reference.
    Claim(Id),
}

pub struct HeldReply<H: Host> {
    pub caller: H::Caller,
    pub result: Result<Payload<H::Cap>>,
    pub declined: Option<Vec<Declined<H>>>,
    pub waits: Waits,
}

pub struct Claims<H: Host> {
    rows: Slab<Claim<H>>,
    recent: Map<(PeerId, Identity), SmallVec<[Id; 2]>>,
}

impl<H: Host> Claims<H> {
    pub fn new(hasher: Hasher) -> Self {
        Claims { rows: Slab::default(), recent: Map::with_hasher(hasher) }
    }

    pub fn insert(&mut self, claim: Claim<H>) -> Id {
        let recent = self.recent.entry((claim.holder, claim.identity)).or_default();
        if recent.len() == RECENT {
            recent.remove(0);
        }
        let id = self.rows.insert(claim);
        recent.push(id);
        id
    }

    pub fn get_mut(&mut self, id: Id) -> Option<&mut Claim<H>> {
        self.rows.find(id).map(|slot| &mut self.rows[slot])
    }

    pub fn is_awaited(&self, id: Id) -> bool {
        self.rows.find(id).is_some_and(|slot| !self.rows[slot].waiters.is_empty())
    }

    pub fn remove(&mut self, id: Id) -> Option<Claim<H>> {
        let claim = self.rows.remove(self.rows.find(id)?);
        let key = (claim.holder, claim.identity);
        if let Some(recent) = self.recent.get_mut(&key) {
            recent.retain(|other| *other != id);
            if recent.is_empty() {
                self.recent.remove(&key);
            }
        }
        Some(claim)
    }

    pub fn is_promised(&self, claim: Id) -> bool {
        self.rows[claim.slot].promised_by.is_some()
    }

    /// The holder's claims on an object that a message from `session`, in `batch`, may wait for.
    pub fn rivals(
        &self,
        holder: PeerId,
        identity: Identity,
        session: u32,
        batch: u64,
    ) -> impl Iterator<Item = Id> {
        let counts = move |id: &Id| {
            self.rows[id.slot].promised_by.is_none_or(|(by, since)| by == session && since <= batch)
        };
        self.recent.get(&(holder, identity)).into_iter().flatten().copied().filter(counts)
    }

    /// One of `waits` that is still open. Those that have settled are taken out.
    pub fn awaited(&mut self, waits: &mut Waits) -> Option<&mut Claim<H>> {
        while waits.pop_if(|id| self.rows.find(*id).is_none()).is_some() {}
        self.get_mut(*waits.last()?)
    }
}
