//! Who is charged for each row and byte.
//!
//! An account may grow only while it holds less of a pool than is free. So the greediest stop first. Those that fill
//! up in turn would halve what is free each time, so the last of a pool is only for accounts that hold very little.
//! Within a pool each *kind* of thing is judged by itself, so a tenant that is at its limit of references, or whose
//! output waits for a dead node, still takes calls.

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
    /// Gates that it has named to another node, which may ask for them for as long as a certificate lasts.
    Crossings,
    /// References that another node has yet to resolve: imported promises, gifts and those at barriers.
    Promises,
    /// Exports whose holders wait to hear that a gate has closed, and the sets of gates among those.
    Watches,
    WatchedSets,
    /// Sets of gates that were made for references going out through its membranes.
    GateSets,
    RunningMethods,
    /// A link's names and spent certificates, in bytes.
    LinkRows,
    /// The gates that the two sides of a link hold of each other, in bytes.
    LinkGates,
    InboxBytes,
    WaitingBytes,
    /// Large replies that have yet to leave.
    ReplyBytes,
    /// The arguments and state of its running methods.
    RunningBytes,
    /// A link's unacknowledged output.
    LinkOutput,
    /// A link's early batches and unfinished uploads.
    LinkBytes,
}

const RESOURCES: usize = Resource::LinkBytes as usize + 1;

#[derive(Clone, Copy)]
enum Pool {
    Tables,
    Messages,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    References,
    Calls,
    Gates,
    Messages,
    Waiting,
    Output,
    Replies,
}

const KINDS: usize = Kind::Replies as usize + 1;

/// In a reserve, an account may hold one part in this many of what is free. So thousands of them leave some.
const SMALL_SHARE: usize = 256;

impl Kind {
    #[inline]
    const fn pool(self) -> Pool {
        match self {
            Kind::References | Kind::Calls | Kind::Gates => Pool::Tables,
            Kind::Messages | Kind::Waiting | Kind::Output | Kind::Replies => Pool::Messages,
        }
    }
}

impl Resource {
    /// Its kind, and about how many bytes one takes with what it keeps alive.
    #[inline]
    const fn price(self) -> (Kind, usize) {
        use Resource::*;
        match self {
            Exports | Imports => (Kind::References, 96),
            Certificates => (Kind::References, 16),
            Crossings => (Kind::References, 32),
            Watches => (Kind::References, 48),
            WatchedSets => (Kind::References, 1536),
            GateSets => (Kind::References, 640),
            Questions | Answers => (Kind::Calls, 256),
            Sessions => (Kind::Calls, 384),
            Promises => (Kind::Calls, 640),
            RunningMethods => (Kind::Calls, 640),
            LinkRows => (Kind::Calls, 1),
            LinkGates => (Kind::Gates, 1),
            InboxBytes | RunningBytes | LinkBytes => (Kind::Messages, 1),
            WaitingBytes => (Kind::Waiting, 1),
            LinkOutput => (Kind::Output, 1),
            ReplyBytes => (Kind::Replies, 1),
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
            Watches | WatchedSets => (usize::MAX, "watchers"),
            Crossings | GateSets => (usize::MAX, "references that cross a membrane"),
            ReplyBytes => (usize::MAX, "replies"),
            Promises => (usize::MAX, "references that have yet to resolve"),
            Answers => (usize::MAX, "calls to answer"),
            LinkGates => (usize::MAX, "other nodes' gates"),
            LinkRows | LinkOutput | LinkBytes => (usize::MAX, "a link's state"),
        }
    }
}

#[derive(Default)]
struct Account {
    used: [usize; RESOURCES],
    kinds: [usize; KINDS],
    /// The quotas that were set for tenants bind it only where they are above the defaults.
    is_the_nodes: bool,
}

/// What each peer and link of a node uses.
pub struct Accounts {
    accounts: Slab<Account, 1>,
    kinds: [usize; KINDS],
    pool_size: usize,
    quotas: Quotas,
}

impl Accounts {
    pub(crate) fn new(config: &Config) -> Accounts {
        let (pool_size, quotas) = (config.memory_budget / 2, config.quotas.clone());
        Accounts { accounts: Slab::default(), kinds: [0; KINDS], pool_size, quotas }
    }

    pub(crate) fn open(&mut self) -> PeerId {
        PeerId(self.accounts.insert(Account::default()).slot)
    }

    /// Says that `owner` does the node's own work, and is no tenant.
    pub fn set_the_nodes(&mut self, owner: PeerId) {
        self.accounts[owner.0].is_the_nodes = true;
    }

    #[inline]
    pub(crate) fn is_the_nodes(&self, owner: PeerId) -> bool {
        self.accounts[owner.0].is_the_nodes
    }

    pub(crate) fn close(&mut self, owner: PeerId) {
        let Account { kinds, .. } = self.accounts.remove(owner.0);
        self.kinds.iter_mut().zip(kinds).for_each(|(total, own)| *total -= own);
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
        self.kinds.iter().sum()
    }

    #[inline]
    fn of(&self, kind: Kind) -> usize {
        self.kinds[kind as usize]
    }

    /// Messages that have yet to reach other nodes, which may be dead.
    #[inline]
    fn outgoing(&self) -> usize {
        self.of(Kind::Waiting) + self.of(Kind::Output)
    }

    #[inline]
    fn sixteenths(&self, count: usize) -> usize {
        self.pool_size / 16 * count
    }

    #[inline(always)]
    pub fn add(&mut self, owner: PeerId, resource: Resource, count: usize) {
        let (account, (kind, price)) = (&mut self.accounts[owner.0], resource.price());
        account.used[resource as usize] += count;
        account.kinds[kind as usize] += count * price;
        self.kinds[kind as usize] += count * price;
    }

    #[inline(always)]
    pub fn sub(&mut self, owner: PeerId, resource: Resource, count: usize) {
        let (account, (kind, price)) = (&mut self.accounts[owner.0], resource.price());
        account.used[resource as usize] -= count;
        account.kinds[kind as usize] -= count * price;
        self.kinds[kind as usize] -= count * price;
    }

    /// Whether `owner` may take a little more.
    ///
    /// `culprit` is how many bytes of the owner's are due to whoever asks now. They count twice, so that one
    /// remote peer cannot take all of a local peer's share.
    #[inline(always)]
    pub fn admit(&self, owner: PeerId, resource: Resource, culprit: usize) -> Result<()> {
        self.admit_many(owner, resource, 0, culprit)
    }

    /// Whether `owner` may take `count` more, and still hold less than is free.
    #[inline(always)]
    pub fn admit_many(&self, owner: PeerId, resource: Resource, count: usize, culprit: usize) -> Result<()> {
        let (account, (kind, price)) = (&self.accounts[owner.0], resource.price());
        let (mut quota, what) = resource.quota(&self.quotas);
        if account.is_the_nodes {
            quota = quota.max(resource.quota(&Quotas::default()).0);
        }
        // One holder may have most of a tenant's references, as an indexer does, and one giver most of a link's gates.
        let may_have_most = matches!(kind, Kind::References | Kind::Gates);
        let culprit = if may_have_most { culprit.min(self.pool_size / 16) } else { culprit };
        let (own, more) = (account.kinds[kind as usize], count * price);
        let used = own + self.taken(kind.pool()) + 2 * more;
        if account.used[resource as usize] >= quota {
            Err(over_quota(quota, what))
        } else if used.saturating_add(culprit) >= self.pool_size
            || !account.is_the_nodes && !self.spares_reserves(kind, own + more, more)
        {
            Err(no_room(what))
        } else {
            Ok(())
        }
    }

    /// Whether `owner` could not take as much again of a resource.
    pub fn is_half_full(&self, owner: PeerId, resource: Resource) -> bool {
        let used = self.used(owner, resource);
        used >= resource.quota(&self.quotas).0 / 2 || self.admit_many(owner, resource, used, 0).is_err()
    }

    /// Whether an account that would hold `own` bytes of a kind may take the last `more` of them.
    #[inline]
    fn spares_reserves(&self, kind: Kind, own: usize, more: usize) -> bool {
        let spares = |taken: usize, start, end| {
            taken + more < self.sixteenths(start)
                || taken + own.saturating_mul(SMALL_SHARE) < self.sixteenths(end)
        };
        // No tenant answers for a link's gates, and a dead node's messages stay for a whole lease.
        let spares_other_kinds = match kind {
            Kind::Gates => spares(self.of(Kind::Gates), 8, 10),
            Kind::Waiting => spares(self.outgoing(), 12, 14),
            _ => true,
        };
        spares_other_kinds && spares(self.taken(kind.pool()), 15, 16)
    }

    /// How much unacknowledged output a link may have. All links together stop at half of their pool.
    pub(crate) fn output_room(&self) -> usize {
        let left = |limit, taken| self.sixteenths(limit).saturating_sub(taken);
        left(8, self.of(Kind::Output)).min(left(12, self.outgoing()))
    }

    /// Whether `bytes` of a resource, which have been charged, are by themselves as much as is free.
    pub(crate) fn outweighs_what_is_free(&self, resource: Resource, bytes: usize) -> bool {
        bytes + self.taken(resource.price().0.pool()) >= self.pool_size
    }

    /// Replies and links' output never keep others from the last eighth.
    #[inline]
    fn taken(&self, pool: Pool) -> usize {
        match pool {
            Pool::Tables => self.of(Kind::References) + self.of(Kind::Calls) + self.of(Kind::Gates),
            Pool::Messages => {
                let admitted = self.of(Kind::Messages) + self.of(Kind::Waiting);
                (admitted + self.of(Kind::Output) + self.of(Kind::Replies))
                    .min(self.sixteenths(14))
                    .max(admitted)
            }
        }
    }

    /// Methods that run side by side may all make large replies before [`Self::has_reply_room`] knows. That memory
    /// has been taken already, so their replies are kept even beyond the pool.
    pub(crate) fn admit_reply(&self, bytes: usize) -> Result<()> {
        if self.of(Kind::Replies) + bytes <= 2 * self.pool_size { Ok(()) } else { Err(no_room("replies")) }
    }

    /// Whether any method may have to wait for replies to leave.
    #[inline]
    pub fn is_short_of_reply_room(&self) -> bool {
        self.of(Kind::Replies) >= self.pool_size / 4
    }

    /// Whether to run more methods of `peer` for a link on which `unsent` bytes of replies wait. A reply's size is
    /// not known beforehand, so this stops well short of [`Self::admit_reply`].
    pub(crate) fn has_reply_room(&self, peer: PeerId, unsent: usize) -> bool {
        let (room, own) = (self.pool_size / 4 * 3, self.used(peer, Resource::ReplyBytes));
        [own, 2 * unsent].into_iter().all(|held| held == 0 || held + self.of(Kind::Replies) < room)
    }
}

#[cold]
fn over_quota(quota: usize, what: &str) -> Error {
    Error::overloaded(format_args!("the peer has reached its quota of {quota} {what}"))
}

#[cold]
fn no_room(what: &str) -> Error {
    Error::overloaded(format_args!("the node's memory budget has no more room for {what}"))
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

    #[test]
    fn a_thousand_peers_that_fill_up_in_turn_leave_room() {
        for resource in [Resource::InboxBytes, Resource::WaitingBytes, Resource::LinkRows] {
            let mut accounts = Accounts::new(&Config::default());
            for _ in 0..1000 {
                let peer = accounts.open();
                for size in [1 << 20, 1 << 10, 1] {
                    while accounts.admit_many(peer, resource, size, 0).is_ok() {
                        accounts.add(peer, resource, size);
                    }
                }
            }
            let newcomer = accounts.open();
            assert_eq!(accounts.admit_many(newcomer, resource, 1000, 0), Ok(()), "{resource:?}");
        }
    }
}
