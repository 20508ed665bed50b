//! Counters for operators.

use std::time::Duration;

use grano_wire::{Lost, PublicKey};

/// The upper bounds of the buckets in which waits are counted, in microseconds.
const WAIT_BOUNDS: [u64; 18] = [
    50, 100, 200, 350, 500, 750, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000,
    1_000_000, 3_000_000, 10_000_000,
];

/// A histogram of waits.
#[derive(Clone, Debug)]
pub struct Waits {
    /// Rising bounds, each with how many waits were no longer.
    pub at_most: Vec<(Duration, usize)>,
    /// How many waits there were.
    pub count: usize,
    /// Their sum.
    pub total: Duration,
}

impl Default for Waits {
    fn default() -> Waits {
        let at_most = WAIT_BOUNDS.map(|bound| (Duration::from_micros(bound), 0)).into();
        Waits { at_most, count: 0, total: Duration::ZERO }
    }
}

impl Waits {
    pub(crate) fn record(&mut self, wait: Duration) {
        let first = self.at_most.partition_point(|(bound, _)| *bound < wait);
        self.at_most[first..].iter_mut().for_each(|(_, count)| *count += 1);
        self.count += 1;
        self.total += wait;
    }
}

/// A node's tables now, and its totals since it started.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// Peers on this node.
    pub peers: usize,
    /// Open links.
    pub links: usize,
    /// Objects that its peers host.
    pub objects: usize,
    /// Sessions on all links.
    pub sessions: usize,
    /// References held by other nodes, or lingering after a break.
    pub exports: usize,
    /// References to other nodes' objects.
    pub imports: usize,
    /// Calls that await a reply.
    pub questions: usize,
    /// Every row of every link's tables.
    pub table_entries: usize,
    /// What counts against [`Config::memory_budget`](crate::Config).
    pub budget_bytes: usize,
    /// Batches sealed.
    pub batches_sent: usize,
    /// Bytes in those batches.
    pub bytes_sent: usize,
    /// Bytes in batches accepted.
    pub bytes_received: usize,
    /// Imports released.
    pub releases_sent: usize,
    /// Batches that were sent only to carry releases.
    pub release_batches: usize,
    /// Certificates issued.
    pub certificates_issued: usize,
    /// Signatures made over them.
    pub signatures_made: usize,
    /// Links that ended.
    pub links_broken: usize,
    /// Links that were dialled for a hand-off, which then went with the first packet.
    pub meetings_fast: usize,
    /// Those on which it waited a round trip for the handshake.
    pub meetings_slow: usize,
    /// Sessions that broke on a healthy link.
    pub sessions_broken: usize,
    /// One-way messages that this node's peers sent and lost, on references that were dropped before anybody was told.
    pub one_way_lost: Lost,
    /// One-way messages to this node's objects that fitted no method.
    pub one_way_invalid: u64,
    /// Certificates for this node's objects that were redeemed.
    pub certificates_redeemed: usize,
    /// Certificates received here whose host, on another node, refused them or never answered.
    pub shares_failed: usize,
    /// For the others, the time from their arrival to the host's answer.
    pub share_waits: Waits,
}

impl Stats {
    /// Adds what has been counted elsewhere since the node started.
    pub(crate) fn add_totals(&mut self, other: &Stats) {
        self.batches_sent += other.batches_sent;
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
        self.releases_sent += other.releases_sent;
        self.release_batches += other.release_batches;
        self.certificates_issued += other.certificates_issued;
        self.signatures_made += other.signatures_made;
        self.links_broken += other.links_broken;
        self.meetings_fast += other.meetings_fast;
        self.meetings_slow += other.meetings_slow;
        self.sessions_broken += other.sessions_broken;
        self.certificates_redeemed += other.certificates_redeemed;
        self.shares_failed += other.shares_failed;
        self.share_waits.count += other.share_waits.count;
        self.share_waits.total += other.share_waits.total;
        for (own, theirs) in self.share_waits.at_most.iter_mut().zip(&other.share_waits.at_most) {
            own.1 += theirs.1;
        }
    }
}

/// One link's tables.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct LinkStats {
    /// The other node.
    pub remote: PublicKey,
    /// Where it may be found, as `host:port`.
    pub hints: Vec<String>,
    /// It has answered at some time.
    pub is_bound: bool,
    /// It has been silent for longer than heartbeats explain.
    pub is_overdue: bool,
    /// False once it has broken.
    pub open: bool,
    /// Time since the last batch arrived.
    pub silence: Duration,
    /// Pairs of peers that use it.
    pub sessions: usize,
    /// References that the other node holds.
    pub exports: usize,
    /// References to the other node's objects and promises.
    pub imports: usize,
    /// Calls that await a reply.
    pub questions: usize,
    /// Answers, queues, watches, and certificates that are held or spent.
    pub other_entries: usize,
    /// Peers, on either side, that have a short name.
    pub names: usize,
    /// Bytes of output that the other node has not acknowledged.
    pub unacknowledged_bytes: usize,
    /// Messages that wait here for room on it.
    pub waiting_messages: usize,
    /// Batches and vouches that have arrived, and wait for this node to get to them.
    pub arrears: usize,
    /// How long it has left, unless another echo comes.
    pub lease_left: Duration,
}
