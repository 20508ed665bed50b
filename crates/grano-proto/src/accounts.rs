//! Who is charged for each row and byte.
//!
//! An account may grow only while it holds less of a pool than is free. So the greediest stop first, and
//! however many there are, they leave room for a newcomer.

use grano_wire::{Error, Result};

use crate::config::{Config, Quotas};
use crate::ids::PeerId;
use crate::slab::Slab;

/// Something that is counted for each peer, or for each link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Exports,
    Imports,
    Questions,
    Answers,
    Sessions,
    Certificates,
    /// References that another node has yet to resolve: imported promises, gifts and those at barriers.
    Promises,
    RunningMethods,
    /// A link's names and spent certificates, in bytes.
    LinkRows,
    InboxBytes,
    WaitingBytes,
    /// The arguments of its running methods.
    RunningBytes,
    /// A link's early batches, unfinished uploads and unacknowledged output.
    LinkBytes,
}

const RESOURCES: usize = Resource::LinkBytes as usize + 1;
const TABLES: usize = 0;
const MESSAGES: usize = 1;

impl Resource {
    /// Its pool, and about how many bytes one takes with what it keeps alive.
    #[inline]
    const fn price(self) -> (usize, usize) {
        use Resource::*;
        match self {
            Exports | Imports => (TABLES, 96),
            Questions | Answers | Sessions => (TABLES, 256),
            Certificates => (TABLES, 16),
            Promises => (TABLES, 640),
            RunningMethods => (TABLES, 512),
            LinkRows => (TABLES, 1),
            InboxBytes | WaitingBytes | RunningBytes | LinkBytes => (MESSAGES, 1),
        }
    }

    /// About how many bytes this many take.
    pub const fn bytes(self, count: usize) -> usize {
        self.price().1 * count
    }

    #[inline]
    fn quota(self, quotas: &Quotas) -> (usize, &'static str) {
        use Resource::*;
        match self {
            Exports => (quotas.exports, "exports"),
            Questions => (quotas.questions, "questions"),
            Sessions => (quotas.sessions, "sessions"),
            Certificates => (quotas.certificates, "certificates"),
            RunningMethods => (quotas.running_methods, "running methods"),
            InboxBytes => (quotas.inbox_bytes, "bytes of messages waiting for it"),
            WaitingBytes => (quotas.waiting_bytes, "bytes waiting for credit"),
            RunningBytes => (usize::MAX, "running methods"),
            Imports => (usize::MAX, "imports"),
            Promises => (usize::MAX, "references that have yet to resolve"),
            Answers => (usize::MAX, "calls to answer"),
            LinkRows | LinkBytes => (usize::MAX, "a link's state"),
        }
    }
}

#[derive(Default)]
struct Account {
    used: [usize; RESOURCES],
    pools: [usize; 2],
}

/// What each peer and link of a node uses.
pub struct Accounts {
    accounts: Slab<Account>,
    total: [usize; 2],
    pool_size: usize,
    quotas: Quotas,
}

impl Accounts {
    pub(crate) fn new(config: &Config) -> Accounts {
        let (pool_size, quotas) = (config.memory_budget / 2, config.quotas.clone());
        Accounts { accounts: Slab::default(), total: [0; 2], pool_size, quotas }
    }

    pub(crate) fn open(&mut self) -> PeerId {
        PeerId(self.accounts.insert(Account::default()).slot)
    }

    pub(crate) fn close(&mut self, owner: PeerId) {
        let Account { pools, .. } = self.accounts.remove(owner.0);
        self.total = [TABLES, MESSAGES].map(|pool| self.total[pool] - pools[pool]);
    }

    #[inline]
    pub(crate) fn prefetch(&self, owner: PeerId) {
        self.accounts.prefetch(owner.0);
    }

    pub fn used(&self, owner: PeerId, resource: Resource) -> usize {
        self.accounts[owner.0].used[resource as usize]
    }

    /// The bytes that everyone uses.
    pub fn total(&self) -> usize {
        self.total.iter().sum()
    }

    #[inline]
    pub fn add(&mut self, owner: PeerId, resource: Resource, count: usize) {
        let (account, (pool, price)) = (&mut self.accounts[owner.0], resource.price());
        account.used[resource as usize] += count;
        account.pools[pool] += count * price;
        self.total[pool] += count * price;
    }

    #[inline]
    pub fn sub(&mut self, owner: PeerId, resource: Resource, count: usize) {
        let (account, (pool, price)) = (&mut self.accounts[owner.0], resource.price());
        account.used[resource as usize] -= count;
        account.pools[pool] -= count * price;
        self.total[pool] -= count * price;
    }

    /// Whether `owner` may take more.
    ///
    /// `culprit` is how many bytes of the owner's are due to whoever asks now. They count twice, so that one
    /// remote peer cannot take all of a local peer's share.
    #[inline]
    pub fn admit(&self, owner: PeerId, resource: Resource, culprit: usize) -> Result<()> {
        let (account, (pool, _)) = (&self.accounts[owner.0], resource.price());
        let (quota, what) = resource.quota(&self.quotas);
        if account.used[resource as usize] >= quota {
            Err(Error::overloaded(format_args!("the peer has reached its quota of {quota} {what}")))
        } else if culprit.saturating_add(account.pools[pool]).saturating_add(self.total[pool])
            >= self.pool_size
        {
            Err(Error::overloaded(format_args!("the node's memory budget has no more room for {what}")))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_hundred_greedy_peers_stay_within_the_budget_and_leave_room() {
        let config = Config::default();
        let mut accounts = Accounts::new(&config);
        let peers: Vec<_> = (0..200).map(|_| accounts.open()).collect();
        for _ in 0..10_000 {
            for &peer in &peers {
                if accounts.admit(peer, Resource::InboxBytes, 0).is_ok() {
                    accounts.add(peer, Resource::InboxBytes, 4096);
                }
            }
        }
        assert!(peers.iter().all(|&peer| accounts.admit(peer, Resource::InboxBytes, 0).is_err()));
        assert!(accounts.total() < config.memory_budget / 2);
        let newcomer = accounts.open();
        assert_eq!(accounts.admit(newcomer, Resource::InboxBytes, 0), Ok(()));
    }
}
