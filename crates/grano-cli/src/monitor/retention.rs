//! Who holds this node's objects.

use std::collections::{BTreeSet, HashMap};

use grano::raw::Holding;
use grano::{GrantId, Node, PublicKey};
use serde::{Deserialize, Serialize};

use crate::output::{short, table};

#[derive(Serialize, Deserialize)]
pub(crate) struct Retention {
    /// How many references other nodes hold, in all.
    pub references: u64,
    /// Those who hold the most, first.
    pub holders: Vec<Holder>,
    /// The objects with the most references, first.
    pub objects: Vec<HeldObject>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Holder {
    pub peer: String,
    pub node: String,
    pub address: String,
    pub references: u64,
    /// Of those, how many outlast a broken session until their certificates expire.
    pub lingering: u64,
    /// When one object is asked about, the grants through which it is held.
    pub grants: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeldObject {
    pub id: String,
    pub tenant: String,
    #[serde(rename = "type")]
    pub type_name: String,
    pub references: u64,
}

/// Walks every export, which takes a while on a large node.
pub(crate) fn survey(node: &Node, tenant: Option<PublicKey>, object: Option<u64>, limit: usize) -> Retention {
    let tenants: HashMap<_, _> = node.hosted_peers().into_iter().map(|peer| (peer.key(), peer)).collect();
    let wanted = |holding: &Holding| {
        tenants.contains_key(&holding.host)
            && tenant.is_none_or(|tenant| tenant == holding.host)
            && object.is_none_or(|object| object == holding.object)
    };
    let mut holders = HashMap::<(PublicKey, PublicKey), Holder>::new();
    let mut objects = HashMap::<u64, (u64, &grano::Peer, Option<&str>)>::new();
    for link in node.raw().links() {
        let contact = link.contact();
        link.holdings(|holding| {
            if !wanted(&holding) {
                return;
            }
            let holder = holders.entry((holding.holder, contact.key)).or_insert_with(|| Holder {
                peer: holding.holder.to_string(),
                node: contact.key.to_string(),
                address: contact.hints.first().cloned().unwrap_or_default(),
                references: 0,
                lingering: 0,
                grants: BTreeSet::new(),
            });
            holder.references += 1;
            holder.lingering += u64::from(holding.lingering);
            holder
                .grants
                .extend(object.and(holding.gate).and_then(GrantId::of_gate_tag).map(|id| id.to_string()));
            objects.entry(holding.object).or_insert((0, &tenants[&holding.host], holding.type_name)).0 += 1;
        });
    }
    let describe =
        |(id, (references, tenant, type_name)): (u64, (u64, &grano::Peer, Option<&str>))| HeldObject {
            id: format!("{id:016x}"),
            tenant: tenant.name().unwrap_or_default().to_owned(),
            type_name: type_name.unwrap_or("(busy)").to_owned(),
            references,
        };
    Retention {
        references: holders.values().map(|holder| holder.references).sum(),
        holders: largest(holders.into_values().collect(), limit, |holder| holder.references),
        objects: largest(objects.into_iter().collect(), limit, |(_, held)| held.0)
            .into_iter()
            .map(describe)
            .collect(),
    }
}

fn largest<T>(mut rows: Vec<T>, limit: usize, size: fn(&T) -> u64) -> Vec<T> {
    rows.sort_unstable_by_key(|row| std::cmp::Reverse(size(row)));
    rows.truncate(limit);
    rows
}

impl Retention {
    pub(crate) fn render(&self) -> String {
        if self.references == 0 {
            return "No other node holds a reference. Whatever is still in memory is held within this process.".to_owned();
        }
        let holder = |holder: &Holder| {
            let grants: Vec<_> = holder.grants.iter().map(String::as_str).collect();
            let Holder { peer, node, address, references, lingering, .. } = holder;
            [
                short(peer),
                short(node),
                address.clone(),
                references.to_string(),
                lingering.to_string(),
                grants.join(" "),
            ]
        };
        let object = |object: &HeldObject| {
            [
                object.id.clone(),
                object.tenant.clone(),
                object.type_name.clone(),
                object.references.to_string(),
            ]
        };
        format!(
            "References held by other nodes: {}\n\n{}\n{}\n\
             A peer that handed a reference off holds it until the certificate expires. A lingering one has\n\
             lost its session, and goes then too.",
            self.references,
            table(
                ["HOLDER", "ON NODE", "ADDRESS", "REFERENCES", "LINGERING", "THROUGH GRANTS"],
                self.holders.iter().map(holder)
            ),
            table(["OBJECT", "TENANT", "TYPE", "REFERENCES"], self.objects.iter().map(object)),
        )
    }
}
