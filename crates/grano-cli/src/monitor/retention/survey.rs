//! Finds the holders: from what other nodes and OCapN peers hold, and from the saved objects in memory, on
//! through every reference that an object owns.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use grano::{GrantId, Node, Peer, PublicKey};
use grano_vat::Cap;
use grano_vat::untyped::{AsCap, IntoCap, Raw};

use super::{HeldObject, Holder, Place, Retention};

pub(crate) struct Question {
    pub tenant: Option<PublicKey>,
    pub object: Option<u64>,
    /// How many rows of each table to keep.
    pub limit: usize,
}

#[derive(PartialEq, Eq, Hash)]
enum HolderId {
    Remote { node: PublicKey, peer: PublicKey },
    Local { peer: PublicKey, object: Option<u64> },
    Foreign(String),
}

/// An object that the walk has reached.
struct Reached {
    host: PublicKey,
    type_name: Option<&'static str>,
    references: u64,
}

struct Survey<'a> {
    question: &'a Question,
    node: &'a Node,
    tenants: HashMap<PublicKey, Peer>,
    names: HashMap<u64, String>,
    holders: HashMap<HolderId, Holder>,
    reached: HashMap<u64, Reached>,
    /// Objects that were reached, each with the references that it owns, which have yet to be counted.
    unfollowed: Vec<(u64, Vec<Cap>)>,
}

/// Walks every export, which takes a while on a large node.
pub(crate) fn survey(node: &Node, foreign: Vec<grano_ocapn::Holding>, question: &Question) -> Retention {
    let tenants = node.hosted_peers();
    let loaded: Vec<_> = tenants.iter().flat_map(Peer::loaded_objects).collect();
    let mut survey = Survey {
        question,
        node,
        tenants: tenants.into_iter().map(|peer| (peer.key(), peer)).collect(),
        names: HashMap::new(),
        holders: HashMap::new(),
        reached: HashMap::new(),
        unfollowed: Vec::new(),
    };
    for (name, object) in loaded {
        let object = object.into_cap();
        survey.names.extend(object.object_id().map(|id| (id, name.key)));
        survey.reach(&object);
    }
    let links = node.raw().links().link_ids();
    for link in links {
        let Some(contact) = node.raw().links().contact(link) else { continue };
        node.raw().holdings(link, |held| {
            let id = HolderId::Remote { node: contact.key, peer: held.holder };
            survey.count(id, &held.target, held.lingering, || Holder {
                peer: held.holder.to_string(),
                node: contact.key.to_string(),
                address: contact.hints.first().cloned().unwrap_or_default(),
                ..Holder::default()
            });
        });
    }
    for held in &foreign {
        let holder = &held.holder;
        survey.count(HolderId::Foreign(holder.designator.clone()), held.as_cap(), held.is_gift, || Holder {
            place: Place::Ocapn,
            peer: holder.designator.clone(),
            address: holder.to_string(),
            ..Holder::default()
        });
    }
    survey.follow();
    survey.report()
}

impl Survey<'_> {
    fn reach(&mut self, target: &Cap) -> Option<&mut Reached> {
        let (id, host) = (target.object_id()?, target.host()?);
        Some(match self.reached.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let inside = target.inspect();
                let type_name = inside.as_ref().map(|inside| inside.type_name);
                self.unfollowed.extend(
                    inside.filter(|inside| !inside.holds.is_empty()).map(|inside| (id, inside.holds)),
                );
                new.insert(Reached { host, type_name, references: 0 })
            }
        })
    }

    fn count(&mut self, id: HolderId, target: &Cap, lingering: bool, describe: impl FnOnce() -> Holder) {
        let Question { tenant, object, .. } = *self.question;
        let is_wanted = target.host().is_some_and(|host| self.tenants.contains_key(&host))
            && tenant.is_none_or(|tenant| Some(tenant) == target.host())
            && object.is_none_or(|object| Some(object) == target.object_id());
        // An object that is not asked about may hold one that is.
        let Some(reached) = self.reach(target).filter(|_| is_wanted) else { return };
        reached.references += 1;
        let holder = self.holders.entry(id).or_insert_with(describe);
        holder.references += 1;
        holder.lingering += u64::from(lingering);
        if object.is_some() {
            let grants = target.gates().iter().filter_map(|gate| GrantId::of_gate_tag(gate.spec().tag));
            holder.grants.extend(grants.map(|grant| grant.to_string()));
        }
    }

    fn follow(&mut self) {
        let (own, one_object) = (self.node.contact(), self.question.object.is_some());
        while let Some((id, holds)) = self.unfollowed.pop() {
            let peer = self.reached[&id].host;
            let (tenant, object) = (self.tenant_name(peer), one_object.then(|| self.label(id)));
            for target in holds {
                let holder = HolderId::Local { peer, object: one_object.then_some(id) };
                self.count(holder, &target, false, || Holder {
                    place: Place::ThisNode,
                    peer: peer.to_string(),
                    node: own.key.to_string(),
                    address: own.hints.first().cloned().unwrap_or_default(),
                    tenant: tenant.clone(),
                    object: object.clone(),
                    ..Holder::default()
                });
            }
        }
    }

    fn tenant_name(&self, peer: PublicKey) -> Option<String> {
        Some(self.tenants.get(&peer)?.name()?.to_owned())
    }

    /// Includes the id, with which the operator asks who holds this one in turn.
    fn label(&self, id: u64) -> String {
        let type_name = self.reached[&id].type_name.unwrap_or_default();
        match self.names.get(&id) {
            Some(name) => format!("{type_name} {name} ({id:016x})"),
            None => format!("{type_name} ({id:016x})"),
        }
    }

    fn report(mut self) -> Retention {
        let (holders, limit) = (std::mem::take(&mut self.holders), self.question.limit);
        let held = self.reached.iter().filter(|(_, object)| object.references > 0);
        let describe = |(id, object): (&u64, &Reached)| HeldObject {
            id: format!("{id:016x}"),
            tenant: self.tenant_name(object.host).unwrap_or_default(),
            type_name: object.type_name.unwrap_or("(busy)").to_owned(),
            name: self.names.get(id).cloned(),
            references: object.references,
        };
        Retention {
            references: holders.values().map(|holder| holder.references).sum(),
            holders: largest(holders.into_values(), limit, |holder| holder.references).collect(),
            objects: largest(held, limit, |(_, object)| object.references).map(describe).collect(),
            busy: self.reached.values().filter(|object| object.type_name.is_none()).count() as u64,
        }
    }
}

fn largest<T>(rows: impl Iterator<Item = T>, limit: usize, size: fn(&T) -> u64) -> impl Iterator<Item = T> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_unstable_by_key(|row| std::cmp::Reverse(size(row)));
    rows.into_iter().take(limit)
}
