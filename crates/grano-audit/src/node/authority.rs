//! What can cut off a reference that came through another, by the rules of `docs/sharing.md`.
//!
//! Whoever asks for a reference works this out beforehand, and never from what grano says of it.

use crate::record::{Authority, Gate, Id, Mercy, Way};

fn spare(gates: impl IntoIterator<Item = Gate>, mercy: Mercy) -> Vec<(Id, Mercy)> {
    gates.into_iter().map(|gate| (gate.id, mercy)).collect()
}

fn put_on(tenant: Id, gates: &[Gate]) -> Vec<Gate> {
    gates.iter().map(|&gate| Gate { is_held: gate.is_held || gate.maker != tenant, ..gate }).collect()
}

impl Authority {
    pub fn of(object: Id, tenant: Id) -> Self {
        Self { object, tenant, ..Self::default() }
    }

    /// Behind one more membrane, which its host makes.
    pub fn through(&self, id: Id) -> Self {
        let gate = Gate { id, maker: self.tenant, is_membrane: true, is_held: false };
        Self { gates: [&self.gates[..], &[gate]].concat(), ..self.clone() }
    }

    /// What a new ticket opens. A membrane ends with its parents, so it passes them on whatever they are.
    pub fn granted(&self, id: Id, is_first_contact: bool) -> Self {
        let is_membrane = !is_first_contact;
        let parents = self.gates.iter().map(|&it| Gate { is_membrane: it.is_membrane || is_membrane, ..it });
        Self {
            gates: parents.chain([Gate { id, maker: self.tenant, is_membrane, is_held: false }]).collect(),
            ..self.clone()
        }
    }

    /// The gates that the host's methods pass on.
    pub fn membranes(&self) -> Vec<Gate> {
        self.gates.iter().copied().filter(|gate| gate.is_membrane).collect()
    }

    fn first_contacts(&self) -> Vec<(Id, Mercy)> {
        spare(self.gates.iter().copied().filter(|gate| !gate.is_membrane), Mercy::FirstContact)
    }

    /// A new object of the same tenant, in a result.
    pub fn returned(&self, object: Id) -> Self {
        Self {
            gates: self.membranes(),
            guards: self.guards.clone(),
            spared: [self.spared.clone(), self.first_contacts()].concat(),
            way: if self.way == Way::Direct { Way::Returned } else { self.way },
            ..Self::of(object, self.tenant)
        }
    }

    /// The same, given outright.
    pub fn given(&self, object: Id) -> Self {
        let mut given = self.returned(object);
        given.spared.extend(spare(given.gates.drain(..), Mercy::Outright));
        given
    }

    /// Another tenant's object, in a result.
    pub fn fetched(&self, object: Id, tenant: Id) -> Self {
        Self { tenant, gates: put_on(tenant, &self.membranes()), way: Way::Fetched, ..self.returned(object) }
    }

    /// A reference with no gates, after it has been passed in and returned.
    pub fn echoed(&self, other: &Self) -> Self {
        Self { way: Way::Echoed, ..self.fetched(other.object, other.tenant) }
    }

    /// An object that had no gates, back in the hands of the peer that let it out.
    pub fn moved_back(&self) -> Self {
        let spared = spare(self.membranes(), Mercy::Moved);
        Self { spared, way: Way::Moved, ..Self::of(self.object, self.tenant) }
    }

    /// What a ticket opens, in a result. An object that returns itself keeps every gate of its caller.
    pub fn reopened(&self, ticket: &Self) -> Self {
        let passed = if ticket.object == self.object { self.gates.clone() } else { self.membranes() };
        Self {
            gates: [ticket.gates.clone(), put_on(ticket.tenant, &passed)].concat(),
            way: Way::Fetched,
            ..ticket.clone()
        }
    }

    /// A reference with no gates, as the host holds it after it has come in an argument.
    pub fn passed_in(&self, listener: &Self, is_outright: bool) -> Self {
        let (mut guards, mut spared) = (self.membranes(), self.first_contacts());
        if is_outright {
            spared.extend(spare(guards.drain(..), Mercy::Outright));
        }
        Self { guards, spared, way: Way::Listener, ..listener.clone() }
    }

    /// An object with no gates, in a message on this guarded reference.
    pub fn sent_out(&self, object: Id, tenant: Id) -> Self {
        Self { gates: put_on(tenant, &self.guards), way: Way::SentToListener, ..Self::of(object, tenant) }
    }

    /// A new saved object, by the ticket that a method mints, short of that ticket's own grant.
    pub fn minted(&self, object: Id, is_outright: bool) -> Self {
        let inner = if is_outright { self.given(object) } else { self.returned(object) };
        Self { is_saved: true, way: Way::Minted, ..inner }
    }

    /// The same object, by a ticket that was minted for this reference.
    pub fn reshared(&self) -> Self {
        Self { way: Way::Reshared, ..self.clone() }
    }
}
