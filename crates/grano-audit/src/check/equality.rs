//! The promises about `==` and hashes.

use super::history::{Comparison, Handle, History};
use super::{Rule, Verdict};
use crate::record::Origin;

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, handle) in &history.handles {
        if handle.hashes.windows(2).any(|pair| pair[0] != pair[1]) {
            verdict.breach(Rule::Equality, format!("handle {id}: its hash changed"));
        }
    }
    for &Comparison { at, handles, is_equal } in &history.comparisons {
        let [one, other] = handles.map(|id| &history.handles[&id]);
        let is_forged = one.origin == Origin::Forged || other.origin == Origin::Forged;
        let is_same = !is_forged && one.authority.object == other.authority.object;
        // One that failed may never have been confirmed.
        let works = |handle: &Handle| handle.deliveries().any(|(seq, _)| handle.messages[seq].sent > at);
        let hashes_differ = one.hashes.first().zip(other.hashes.first()).is_some_and(|(a, b)| a != b);
        // A membrane beyond a forwarder makes forwarders of its own, which are other objects.
        let is_plain = |it: &Handle| it.authority.hops == 1 && it.authority.gates.is_empty();
        let is_same_route = !one.authority.is_forwarded() || is_plain(one) && is_plain(other);
        let mut breach = |what| verdict.breach(Rule::Equality, format!("handles {handles:?} {what}"));
        match is_equal {
            true if !is_same => breach("were equal, and are not one object"),
            true if hashes_differ => breach("were equal, and hashed differently"),
            false if is_same && is_same_route && works(one) && works(other) => {
                breach("were unequal, and are one object")
            }
            _ => {}
        }
        verdict.count(if is_forged { "comparisons with a forgery" } else { "comparisons" }, 1);
    }
}
