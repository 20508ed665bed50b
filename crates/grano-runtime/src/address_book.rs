//! Turns a contact's hints into addresses that may be dialled.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use grano_vat::{Contact, LinkId, PublicKey};
use parking_lot::Mutex;

use crate::address::{DialPolicy, Scope};
use crate::dns;
use crate::stats::Counters;
use crate::wakeup::Wakeup;

/// Of a stranger's hints, and of the addresses that they resolve to, only this many are tried.
const MAX_ADDRESSES: usize = 8;
/// Look-ups under way. Each takes a few descriptors.
const MAX_LOOKUPS: usize = 16;

pub(crate) struct AddressBook {
    policy: DialPolicy,
    own_scope: Scope,
    trusted: Mutex<HashMap<PublicKey, Vec<String>>>,
}

struct Hint {
    text: String,
    trusted: bool,
}

/// The addresses to try, or why there are none. An empty list means that it must be asked for again.
pub(crate) type Addresses = Result<Vec<SocketAddr>, String>;

impl AddressBook {
    pub(crate) fn new(policy: DialPolicy, own_hints: &[String]) -> Self {
        Self { policy, own_scope: Scope::of_node(own_hints), trusted: Mutex::default() }
    }

    pub(crate) fn trust(&self, contact: Contact) {
        self.trusted.lock().insert(contact.key, contact.hints);
    }

    /// The operator's hints for this node, then the contact's own.
    fn hints(&self, contact: Contact) -> Vec<Hint> {
        let trusted = self.trusted.lock().get(&contact.key).cloned().unwrap_or_default();
        let offered = contact.hints.into_iter().filter(|hint| !trusted.contains(hint)).take(MAX_ADDRESSES);
        let offered: Vec<Hint> = offered.map(|text| Hint { text, trusted: false }).collect();
        trusted.into_iter().map(|text| Hint { text, trusted: true }).chain(offered).collect()
    }

    /// Applies the policy to what each hint resolved to. Those very addresses must be dialled.
    fn admit(
        &self,
        hints: &[Hint],
        resolved: Vec<io::Result<Vec<SocketAddr>>>,
        counters: &Counters,
    ) -> Addresses {
        let mut addresses = Vec::new();
        let mut problem = "it has no address".to_owned();
        for (Hint { text, trusted }, found) in hints.iter().zip(resolved) {
            let found = found.map_err(|error| problem = format!("{text:?}: {error}"));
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

/// Finds addresses for the shard's owner, without blocking it.
pub(crate) struct Resolver {
    book: Arc<AddressBook>,
    counters: Arc<Counters>,
    wakeup: Arc<Wakeup>,
    lookups: usize,
    answer: Sender<(LinkId, Addresses)>,
    answers: Receiver<(LinkId, Addresses)>,
}

impl Resolver {
    pub(crate) fn new(book: Arc<AddressBook>, counters: Arc<Counters>, wakeup: Arc<Wakeup>) -> Self {
        let (answer, answers) = crossbeam_channel::unbounded();
        Self { book, counters, wakeup, lookups: 0, answer, answers }
    }

    /// The addresses of `contact`, or `None` if it has names and [`Self::next_answer`] will give them.
    pub(crate) fn resolve(&mut self, link: LinkId, contact: Contact) -> Option<Addresses> {
        let hints = self.book.hints(contact);
        let literals = hints.iter().map(|hint| hint.text.parse().ok().map(|address| Ok(vec![address])));
        if let Some(resolved) = literals.collect() {
            return Some(self.book.admit(&hints, resolved, &self.counters));
        }
        if self.lookups == MAX_LOOKUPS {
            return Some(Ok(Vec::new()));
        }
        let (book, counters) = (self.book.clone(), self.counters.clone());
        let (answer, wakeup) = (self.answer.clone(), self.wakeup.clone());
        let spawned = dns::spawn(async move {
            let mut resolved = Vec::new();
            for hint in &hints {
                resolved.push(dns::resolve(&hint.text).await);
            }
            if answer.send((link, book.admit(&hints, resolved, &counters))).is_ok() {
                wakeup.wake();
            }
        });
        self.lookups += usize::from(spawned.is_ok());
        spawned.err().map(|error| Err(format!("cannot look its name up: {error}")))
    }

    pub(crate) fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    pub(crate) fn next_answer(&mut self) -> Option<(LinkId, Addresses)> {
        self.answers.try_recv().ok().inspect(|_| self.lookups -= 1)
    }
}
