//! Everything that one link holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use grano_wire::{After, Error, ExportId, Note, ObjectId, PublicKey, Time};

use crate::config::heartbeat;
use crate::host::Host;
use crate::ids::{Lane, PeerId};
use crate::link::arrivals::Arrivals;
use crate::link::gates::Gates;
use crate::link::gifts::{Spent, Verified};
use crate::link::lanes::{Backlog, Line, Parked, Queue};
use crate::link::lease::{Lease, Terms};
use crate::link::log::{Log, Urgency};
use crate::link::names::Names;
use crate::link::uploads::Uploads;
use crate::rules::Rule;
use crate::session::Parties;
use crate::session::answers::Answer;
use crate::session::exports::Exports;
use crate::session::imports::Imports;
use crate::session::questions::{ImportedPromise, Question};
use crate::slab::{Hasher, Id, Map, trim};

const MAX_HINTS: usize = 8;
const MAX_HINT_BYTES: usize = 120;
/// With this much output unacknowledged, new messages wait, and so do calls that would add replies.
const CONGESTED_BYTES: usize = 16 << 20;

/// The hints that are kept. They fit a hello into one datagram.
pub fn usable_hints<'a>(hints: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    let mut seen = BTreeSet::new();
    hints.filter(|hint| hint.len() <= MAX_HINT_BYTES && seen.insert(*hint)).take(MAX_HINTS).collect()
}

pub struct Ending {
    pub error: Error,
    /// When the other side can deliver no more.
    pub fence: Time,
    pub reported: Option<Time>,
}

/// How far our orderly shutdown has got on this link.
pub struct Leaving {
    pub since: Time,
    /// The batch that says so, once all that was accepted has been written.
    pub announced: Option<u64>,
}

pub struct Link<H: Host> {
    pub remote: PublicKey,
    pub nonce: u128,
    /// Where the other node may be found, separated by spaces.
    pub hints: String,
    /// Known once the other side has answered.
    pub terms: Option<Terms>,
    pub ending: Option<Ending>,
    pub leaving: Option<Leaving>,
    /// The other side is leaving. This is when one of its messages was last delivered.
    pub draining: Option<Time>,
    pub lease: Lease,
    /// What the link itself is charged to, and how much of that is rows and output.
    pub account: PeerId,
    pub charged: (usize, usize),
    /// The link whose certificate made us dial this one, until it has answered.
    pub sponsor: Option<Id>,
    /// Such links that this one has caused.
    pub dials: usize,

    pub log: Log,
    pub arrivals: Arrivals,
    pub urgency: Option<Urgency>,
    /// The next batch asks for an acknowledgement.
    pub wants_prompt: bool,
    /// Ticks for which releases and the like have waited for a batch.
    pub lazy_ticks: u8,
    /// The last batch with a message or a reply in it.
    pub last_message: u64,
    pub next_number: u64,
    pub uploads: Uploads<H>,

    pub names: Names,
    pub sessions: Map<Parties, u32>,
    /// Sessions that may have no rows left.
    pub idle: Vec<u32>,
    pub empty_since: Time,
    /// Sessions that are no longer live, and still have rows.
    pub ended: Vec<u32>,
    /// Sessions that we broke, oldest first, until the other side confirms it.
    pub unconfirmed: Map<Parties, VecDeque<u32>>,
    /// The unacknowledged batch that carries the latest Break or Broken between two peers.
    pub recent_breaks: Map<Parties, u64>,

    pub exports: Exports<H::Packed>,
    pub imports: Imports,
    /// What came with those imports that have gone out through a membrane on another node than their host's.
    pub notes: Map<ExportId, Note>,
    pub questions: Map<u64, Question<H>>,
    pub answers: Map<u64, Answer<H>>,
    pub promises: Map<ExportId, ImportedPromise<H>>,
    /// Where a sweep of lingering exports has got to.
    pub sweep: Option<u32>,
    /// What keeps the other side informed of our exports.
    pub watched: Map<ExportId, H::Watcher>,
    /// Who waits for one of our imports to break, with its session.
    pub watching: BTreeMap<(ExportId, u64), (u32, H::Caller)>,

    /// Where each lane's last message is. An entry matters only until that batch is acknowledged.
    pub last_sent: Map<Lane, After>,
    pub queues: Map<Lane, Queue<H>>,
    /// For each session with waiting messages, the lanes that take turns at its credit.
    pub rotations: Map<u32, VecDeque<ObjectId>>,
    /// Lanes, or whole sessions, whose host has said that it is behind, and until when.
    pub behind: Map<(u32, Option<ObjectId>), Time>,
    /// How long the other side has been answering while messages waited. An outage does not count.
    pub served: Duration,

    pub parked: Map<Line, VecDeque<Parked<H>>>,
    /// Lines whose first message waits for a batch.
    pub blocked: BTreeSet<Line>,
    pub backlogs: Map<Lane, Backlog>,
    /// Their messages that have arrived and not been delivered.
    pub undelivered: usize,
    /// Whom we have told since the last tick that we are behind.
    pub warned: BTreeSet<(u32, Option<ObjectId>)>,
    pub unsent_replies: Map<Lane, usize>,
    /// Peers with calls that wait for their session's replies to leave.
    pub choked: BTreeSet<PeerId>,
    /// Calls below this number do not wait for that, because someone else has been let in behind them.
    pub exempt: Map<Lane, u64>,

    /// Import rows that we keep until our certificates for them have expired.
    pub holds: VecDeque<(Time, u32)>,
    /// Vouches that the batch being read has made us check.
    pub vouches: usize,
    pub spent: Spent,
    pub verified: Verified,
    pub gates: Gates<H>,
}

impl<H: Host> Link<H> {
    pub fn new(remote: PublicKey, nonce: u128, account: PeerId, lease: Lease, hasher: &Hasher) -> Self {
        fn map<K, V>(hasher: &Hasher) -> Map<K, V> {
            Map::with_hasher(hasher.clone())
        }
        Link {
            remote,
            nonce,
            hints: String::new(),
            terms: None,
            ending: None,
            leaving: None,
            draining: None,
            empty_since: lease.last_heard,
            lease,
            account,
            charged: (0, 0),
            sponsor: None,
            dials: 0,
            log: Log::default(),
            arrivals: Arrivals::default(),
            urgency: None,
            wants_prompt: false,
            lazy_ticks: 0,
            last_message: 0,
            next_number: 0,
            uploads: Uploads::default(),
            names: Names::new(hasher.clone()),
            sessions: map(hasher),
            idle: Vec::new(),
            ended: Vec::new(),
            unconfirmed: map(hasher),
            recent_breaks: map(hasher),
            exports: Exports::new(hasher.clone()),
            imports: Imports::new(hasher.clone()),
            notes: map(hasher),
            questions: map(hasher),
            answers: map(hasher),
            promises: map(hasher),
            sweep: None,
            watched: map(hasher),
            watching: BTreeMap::new(),
            last_sent: map(hasher),
            queues: map(hasher),
            rotations: map(hasher),
            behind: map(hasher),
            served: Duration::ZERO,
            parked: map(hasher),
            blocked: BTreeSet::new(),
            backlogs: map(hasher),
            undelivered: 0,
            warned: BTreeSet::new(),
            unsent_replies: map(hasher),
            choked: BTreeSet::new(),
            exempt: map(hasher),
            holds: VecDeque::new(),
            vouches: 0,
            spent: Spent::new(hasher.clone()),
            verified: Verified::default(),
            gates: Gates::new(hasher),
        }
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        self.ending.is_none()
    }

    /// Whether no session or gate needs it.
    pub fn is_idle(&self) -> bool {
        self.sessions.is_empty() && self.ended.is_empty() && self.gates.len() == 0
    }

    pub fn is_fenced(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| ending.reported.is_some())
    }

    #[inline]
    pub fn is_congested(&self) -> bool {
        self.log.backlog >= CONGESTED_BYTES
    }

    #[inline]
    pub fn heartbeat(&self, our_lease: Duration) -> Duration {
        heartbeat(self.terms.map_or(our_lease, |terms| terms.lease.min(our_lease)))
    }

    /// An export's session, and its target.
    #[inline]
    pub fn export(&self, id: ExportId) -> Option<(u32, H::Cap)> {
        self.exports.get(id).map(|export| (export.session(), H::unpack(export.target())))
    }

    /// The same for an export that is no promise, with its lane.
    #[inline]
    pub fn exported_object(&self, id: ExportId) -> Option<(Lane, H::Cap)> {
        let (session, cap) = self.export(id)?;
        Some((Lane { session, object: H::object_id(&cap)? }, cap))
    }

    /// The longest silence that heartbeats explain.
    pub fn patience(&self, our_lease: Duration) -> Duration {
        self.heartbeat(our_lease) * 7 / 5
    }

    #[inline]
    pub fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    /// Whether frames between these peers belong to a session that we have broken.
    #[inline]
    pub fn is_stale(&self, parties: Parties) -> bool {
        !self.unconfirmed.is_empty()
            && self.unconfirmed.contains_key(&parties)
            && Rule::DropStaleFrames.holds()
    }

    /// Where a lane's last message is, if it may not have been taken in yet.
    #[inline]
    pub fn last_in(&self, lane: Lane) -> After {
        let is_open = |last: &After| last.batch() > self.log.acknowledged;
        self.last_sent.get(&lane).copied().filter(is_open).unwrap_or_default()
    }

    #[inline]
    pub fn set_last(&mut self, lane: Lane, last: After) {
        if self.last_sent.len() == self.last_sent.capacity() {
            self.last_sent.retain(|_, last| last.batch() > self.log.acknowledged);
            // Otherwise a table that is nearly all in use would be swept for every message.
            self.last_sent.reserve(self.last_sent.len());
        }
        self.last_sent.insert(lane, last);
    }

    /// Shrinks the tables whose rows come and go with each message.
    pub fn trim(&mut self) {
        self.last_sent.retain(|_, last| last.batch() > self.log.acknowledged);
        trim(&mut self.last_sent);
        trim(&mut self.questions);
        trim(&mut self.answers);
    }

    /// Puts `new` ahead of the hints already known. Returns whether that added any.
    pub fn learn_hints(&mut self, new: &str) -> bool {
        if new == self.hints {
            return false;
        }
        let merged =
            usable_hints(new.split_whitespace().take(MAX_HINTS).chain(self.hints.split_whitespace()));
        let added = merged.iter().any(|hint| !self.hints.split_whitespace().any(|known| known == *hint));
        self.hints = merged.join(" ");
        added
    }
}
