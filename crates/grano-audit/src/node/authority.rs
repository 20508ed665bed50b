//! What can cut off a reference that came through another, by the rules of `docs/concepts.md`.
//!
//! Whoever asks for a reference works this out beforehand, and never from what grano says of it.

use crate::record::{Authority, Id, Way};

impl Authority {
    pub fn of(object: Id, tenant: Id) -> Self {
        Self { object, tenant, ..Self::default() }
    }

    pub fn through(&self, gate: Id) -> Self {
        Self { gates: [&self.gates[..], &[gate]].concat(), ..self.clone() }
    }

    /// What a new ticket opens. A membrane ends with its parents, so it passes them on whatever they are.
    pub fn granted(&self, grant: Id, is_first_contact: bool) -> Self {
        let first_contacts =
            if is_first_contact { [&self.first_contacts[..], &[grant]].concat() } else { Vec::new() };
        Self { first_contacts, ..self.through(grant) }
    }

    /// The gates that the host's methods pass on.
    pub fn membranes(&self) -> Vec<Id> {
        self.gates.iter().copied().filter(|gate| !self.first_contacts.contains(gate)).collect()
    }

    /// A new object of the same tenant, in a result.
    pub fn returned(&self, object: Id) -> Self {
        Self {
            gates: self.membranes(),
            forwarders: self.forwarders.clone(),
            hops: self.hops,
            guards: self.guards.clone(),
            spared_by_first_contact: [&self.first_contacts[..], &self.spared_by_first_contact].concat(),
            way: if self.way == Way::Direct { Way::Returned } else { self.way },
            ..Self::of(object, self.tenant)
        }
    }

    /// The same, given outright. A forwarder on the way still adds its own gates.
    pub fn given(&self, object: Id) -> Self {
        Self { gates: Vec::new(), spared_outright: self.membranes(), ..self.returned(object) }
    }

    /// Another tenant's object, in the result of a call through a membrane.
    pub fn forwarded(&self, object: Id, tenant: Id) -> Self {
        let forwarders = [self.forwarders.clone(), self.membranes(), vec![self.tenant]].concat();
        Self { forwarders, hops: self.hops + 1, way: Way::Forwarded, ..Self::of(object, tenant) }
    }

    /// A reference with no gates, as the host holds it after it has come in an argument.
    pub fn passed_in(&self, listener: &Self, is_outright: bool) -> Self {
        let (mut guards, mut spared_outright) = (self.membranes(), Vec::new());
        if is_outright {
            spared_outright = std::mem::take(&mut guards);
        }
        if !guards.is_empty() {
            guards.push(self.tenant);
        }
        Self {
            forwarders: self.forwarders.clone(),
            hops: self.hops,
            guards,
            spared_outright,
            spared_by_first_contact: self.first_contacts.clone(),
            way: Way::Listener,
            ..listener.clone()
        }
    }

    /// The holder's own object, in a message on this guarded reference.
    pub fn sent_out(&self, object: Id, tenant: Id) -> Self {
        Self { gates: self.guards.clone(), way: Way::SentToListener, ..Self::of(object, tenant) }
    }

    /// A new saved object, by the ticket that a method mints, short of that ticket's own grant.
    pub fn minted(&self, object: Id, is_outright: bool) -> Self {
        let inner = if is_outright { self.given(object) } else { self.returned(object) };
        Self { is_saved: true, way: Way::Minted, ..inner }
    }

    /// The same, if the method is another tenant's, behind a forwarder. On another node that mint is meant to fail,
    /// and a ticket that it makes all the same is held to this.
    pub fn minted_by(&self, tenant: Id, object: Id, is_outright: bool) -> Self {
        Self { tenant, ..self.through(self.tenant).minted(object, is_outright) }
    }

    /// The same object, by a ticket that was minted for this reference.
    pub fn reshared(&self) -> Self {
        Self { way: Way::Reshared, ..self.clone() }
    }
}
