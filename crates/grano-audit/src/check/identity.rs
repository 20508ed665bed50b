//! The promise that references have the same identity if they lead to one object, and only then.

use std::collections::HashMap;

use super::history::{Handle, History};
use super::{Rule, Verdict};
use crate::record::{Id, Origin, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    let (mut objects, mut of_object) = (HashMap::new(), HashMap::<Id, Vec<_>>::new());
    for (id, handle) in &history.handles {
        // A forger makes up its handle, identity and all.
        let Some(&(_, identity)) = handle.identities.first().filter(|_| handle.origin != Origin::Forged)
        else {
            continue;
        };
        let object = handle.authority.object;
        verdict.count("references that were identified", 1);
        if handle.identities.iter().any(|&(_, later)| later != identity) {
            verdict.breach(Rule::Identity, format!("handle {id}: its identity changed"));
        }
        let first = *objects.entry(identity).or_insert(object);
        if first != object {
            verdict.breach(Rule::Identity, format!("objects {first} and {object} are both {identity:?}"));
        }
        let others = of_object.entry(object).or_default();
        let differs = |(_, other): &&(&Id, &Handle)| {
            other.identities[0].1 != identity && (!handle.authority.is_saved || overlap(handle, other))
        };
        if let Some((other, _)) = others.iter().find(differs) {
            verdict.breach(Rule::Identity, format!("handles {id} and {other} differ, and are one object"));
        }
        others.push((id, handle));
    }
}

/// A saved object gets a new identity when it is restored, which it cannot be under a reference that works.
fn overlap(one: &Handle, other: &Handle) -> bool {
    working(one).zip(working(other)).is_some_and(|(one, other)| one.0.max(other.0) < one.1.min(other.1))
}

/// From when it had its identity, to the sending of its last successful call.
fn working(handle: &Handle) -> Option<(Time, Time)> {
    let last = handle.messages.iter().rfind(|message| message.succeeded().is_some())?;
    Some((handle.identities[0].0, last.sent))
}
