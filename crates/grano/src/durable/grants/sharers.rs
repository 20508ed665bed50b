//! Whether an object that is minted in hand, for a shared call, works by that caller's access.
//!
//! Such an object must not become its name's instance, or other tickets for that name would act under her grant.

use std::collections::HashSet;
use std::sync::Arc;

use grano_vat::{Cap, Gate, Gates};

use crate::durable::objects::serving;
use crate::durable::records::ObjectName;

#[derive(PartialEq)]
pub(in crate::durable) enum Whose {
    Anyones,
    /// It is a facet of the caller's own reference, and other tickets can restore another.
    Sharers,
    /// It could be either. A second instance of a document would be as wrong as a shared one of a facet.
    Unknown,
}

impl Whose {
    /// For an object that is minted through `gates`. `None` while a method has it to itself.
    pub fn of(object: &Cap, gates: &Gates) -> Option<Self> {
        // All who have a role share its gate, so that says nothing of whose an object is.
        let is_revocable =
            |gate: &&Arc<Gate>| gate.is_first_contact() || gate.spec().is_membrane && gate.role().is_none();
        let grants: Vec<_> = gates.iter().filter(is_revocable).collect();
        let is_sharers =
            |held: &Cap| held.gates().iter().any(|gate| grants.iter().any(|it| Arc::ptr_eq(it, gate)));
        let mut held = object.inspect()?.holds;
        if grants.is_empty() {
            // With nothing but a role to go by, her own reference looks like any other that has it.
            let may_be_hers =
                |held: &Cap| held.gates().roles().any(|role| gates.roles().any(|it| it == role));
            return Some(if held.iter().any(may_be_hers) { Self::Unknown } else { Self::Anyones });
        } else if held.iter().any(is_sharers) {
            return Some(Self::Sharers);
        } else if object.may_hide_references() {
            return Some(Self::Unknown);
        }
        // Its parts are the objects that have no name of their own.
        let mut seen = HashSet::from([object.address()]);
        while let Some(part) = held.pop() {
            if is_sharers(&part) {
                return Some(Self::Unknown);
            } else if serving::name_of(&part).is_none() && seen.insert(part.address()) {
                held.extend(part.inspect().into_iter().flat_map(|it| it.holds));
            }
        }
        Some(Self::Anyones)
    }
}

pub(in crate::durable) fn unknown(name: &ObjectName) -> String {
    format!(
        "the object that `mint_for` was given as {name} may hold a caller's own reference, in a `#[trace(skip)]` field, \
         in one of its parts or as one with her role, and other tickets would then act under her grant: use `mint` with its key"
    )
}
