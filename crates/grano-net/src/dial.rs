//! Turns a contact's hints into addresses that may be dialled, and spaces the attempts.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use grano_core::{Contact, PublicKey};
use parking_lot::Mutex;

use crate::address::{DialPolicy, Scope};
use crate::stats::Counters;

/// Of a stranger's hints, and of the addresses that they resolve to, only this many are tried.
const MAX_ADDRESSES: usize = 8;
/// Name look-ups block, so each gets a thread.
const MAX_LOOKUPS: usize = 16;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// The wait after `rounds` tries of every address. The jitter keeps a crowd of nodes out of step.
pub(crate) fn backoff(rounds: u32) -> Duration {
    (FIRST_BACKOFF * (1 << rounds.min(8))).min(MAX_BACKOFF).mul_f64(rand::random_range(0.5..1.0))
}

pub(crate) struct AddressBook {
    policy: DialPolicy,
    own_scope: Scope,
    trusted: Mutex<HashMap<PublicKey, Vec<String>>>,
    /// Each running look-up holds a clone.
    lookups: Arc<()>,
}

pub(crate) struct Hint {
    text: String,
    trusted: bool,
}

impl Hint {
    pub(crate) fn needs_lookup(&self) -> bool {
        self.text.parse::<SocketAddr>().is_err()
    }
}

impl AddressBook {
    pub(crate) fn new(policy: DialPolicy, own_hints: &[String]) -> Self {
        Self {
            policy,
            own_scope: Scope::of_node(own_hints),
            trusted: Mutex::default(),
            lookups: Arc::new(()),
        }
    }

    pub(crate) fn trust(&self, contact: Contact) {
        self.trusted.lock().insert(contact.key, contact.hints);
    }

    /// The operator's hints for this node, then the contact's own.
    pub(crate) fn hints(&self, contact: Contact) -> Vec<Hint> {
        let trusted = self.trusted.lock().get(&contact.key).cloned().unwrap_or_default();
        let offered = contact.hints.into_iter().filter(|hint| !trusted.contains(hint)).take(MAX_ADDRESSES);
        let offered: Vec<Hint> = offered.map(|text| Hint { text, trusted: false }).collect();
        trusted.into_iter().map(|text| Hint { text, trusted: true }).chain(offered).collect()
    }

    /// A permit to hold during a look-up, unless too many are running.
    pub(crate) fn lookup_permit(&self) -> Option<Arc<()>> {
        let permit = self.lookups.clone();
        (Arc::strong_count(&permit) <= MAX_LOOKUPS + 1).then_some(permit)
    }

    /// The addresses to try, or why there are none. Blocks if a hint needs a look-up. The policy judges
    /// what a name resolved to, and that very address is dialled.
    pub(crate) fn resolve(&self, hints: &[Hint], counters: &Counters) -> Result<Vec<SocketAddr>, String> {
        let mut addresses = Vec::new();
        let mut problem = "it has no address".to_owned();
        for Hint { text, trusted } in hints {
            let found = text.to_socket_addrs().map_err(|error| problem = format!("{text:?}: {error}"));
            for address in found.into_iter().flatten() {
                if !trusted && !self.policy.allows(self.own_scope, address.ip()) {
                    counters.hints_refused.add(1);
                    problem = format!("this node's dial policy does not allow {address}");
                } else if addresses.len() < MAX_ADDRESSES && !addresses.contains(&address) {
                    addresses.push(address);
                }
            }
        }
        if addresses.is_empty() { Err(problem) } else { Ok(addresses) }
    }
}
