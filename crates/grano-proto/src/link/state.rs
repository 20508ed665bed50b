//! Everything that one link holds.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use grano_wire::{After, Error, ExportId, KeptNote, ObjectId, PublicKey, Roots, Signature, Time};

use crate::accounts::Accounts;
use crate::allowance::Allowance;
use crate::config::heartbeat;
use crate::effort::{Deque, Sorted, SortedSet};
use crate::host::Host;
use crate::ids::{Lane, LinkId, LinkKey, PeerId, SessionId, SessionSlot, WorkerId};
use crate::lent::Lent;
use crate::link::arrivals::Arrivals;
use crate::link::burials::Burials;
use crate::link::chores::{Chore, Later};
use crate::link::errands::Errand;
use crate::link::flight::Meeting;
use crate::link::gates::Gates;
use crate::link::gifts::{Spent, Verified};
use crate::link::lanes::{Backlog, Lap, Queue};
use crate::link::lease::{Lease, Terms};
use crate::link::lines::{Line, Lines};
use crate::link::log::{Log, Urgency};
use crate::link::names::Names;
use crate::link::order::Order;
use crate::link::refusals::Refusals;
use crate::link::relayed::Relayed;
use crate::link::ring::Ring;
use crate::link::rows::Rows;
use crate::link::uploads::Uploads;
use crate::link::warnings::Warnings;
use crate::rules::Rule;
use crate::session::Parties;
use crate::session::answers::Answer;
use crate::session::exports::Exports;
use crate::session::imports::Imports;
use crate::session::questions::{ImportedPromise, Question, Watch};
use crate::session::table::Sessions;
use crate::shared::Shared;
use crate::shared::directory::{MAX_HINTS, usable_hints};
use crate::slab::{Hasher, Map};
use crate::stats::Stats;
use crate::tab::Charge;
use crate::table::Table;

/// How long an ended link stays for the sake of its goodbye.
const FAREWELL: Duration = Duration::from_secs(1);
/// About what a break takes until it is acknowledged.
const BREAK_BYTES: usize = 56;
/// With this much output unacknowledged, new messages wait, and so do calls that would add replies.
const CONGESTED_BYTES: usize = 16 << 20;
/// The same when the node is short of room. It is still enough to ask for a prompt acknowledgement.
const LEAST_OUTPUT: usize = 320 << 10;

/// What a link that has ended still has to say.
#[derive(Clone, Copy)]
pub enum Farewell {
    Reason,
    /// That it agrees to the other side's proposal.
    Agreement,
    /// The other side has agreed to ours.
    Nothing,
}

pub struct Ending {
    pub error: Error,
    pub farewell: Farewell,
    /// When the other side can deliver no more.
    pub fence: Time,
    pub reported: Option<Time>,
    /// Its sessions that have yet to be marked as ended. Nothing is delivered or sent in them meanwhile.
    pub unmarked: Box<dyn ExactSizeIterator<Item = SessionSlot> + Send>,
    /// Where telling its holders has got to, among the ended sessions.
    pub unreported: Option<SessionSlot>,
}

/// Work that the other side's batches have left.
pub enum Arrears {
    Vouch(PublicKey, Signature),
    /// The rest of a batch, whose vouches come before this.
    Batch(u64),
    /// Batches that are no longer early.
    CatchUp,
}

/// What the holders of our exports wait to hear of.
pub struct Watched<H: Host> {
    pub exports: SortedSet<((PeerId, u64), ExportId)>,
    pub sets: Sorted<(PeerId, u64), H::Watcher>,
}

/// How far our orderly shutdown has got on this link.
pub struct Leaving {
    pub since: Time,
    /// The batch that says so, once all that was accepted has been written.
    pub announced: Option<u64>,
}

pub struct Link<H: Host> {
    pub id: LinkId,
    pub node: Arc<Shared>,
    /// These two are those of the worker that is taking a step.
    pub host: Lent<H>,
    pub accounts: Lent<Accounts>,
    /// The worker whose transport sends its output.
    pub carrier: WorkerId,
    /// What the present step has left for other links, and for its worker.
    pub errands: VecDeque<Errand<H>>,
    pub later: Vec<Later>,
    /// Lines whose first message may be able to go on. Empty between steps.
    pub lines: VecDeque<Line>,
    pub chores: VecDeque<Chore>,
    pub totals: Stats,
    pub last_tick: Time,
    /// Nothing is left of it, and it goes when the present step ends.
    pub is_dismantled: bool,

    pub remote: PublicKey,
    pub nonce: u128,
    /// Where the other node may be found, separated by spaces.
    pub hints: Arc<str>,
    /// Something on this node has asked for the link, whichever side then dialled.
    pub is_wanted: bool,
    /// Known once the other side has answered.
    pub terms: Option<Terms>,
    pub ending: Option<Ending>,
    /// We have proposed to end it, and seal nothing until we know whether it has.
    pub is_parting: bool,

    pub leaving: Option<Leaving>,
    /// The other side is leaving. This is when one of its messages was last delivered.
    pub draining: Option<Time>,
    pub lease: Lease,
    /// What the link itself is charged to, and how much of that is rows and output.
    pub account: PeerId,
    pub charged: [usize; 3],
    /// What the node's budget leaves for its output. It grows only as a batch arrives, which then ends the congestion.
    pub output_room: usize,
    /// The link whose certificate made us dial this one, until it has answered.
    pub sponsor: Option<LinkId>,
    pub meeting: Meeting,
    /// Making it again would take several round trips, so it stays longer when it is idle.
    pub is_slow_to_make: bool,

    pub log: Log,
    pub arrivals: Arrivals,
    pub urgency: Option<Urgency>,
    /// The next batch asks for an acknowledgement.
    pub wants_prompt: bool,
    /// Their last batch that asked for one, until it has been taken in.
    pub prompted: Option<u64>,
    /// Ticks for which releases and the like have waited for a batch.
    pub lazy_ticks: u8,
    /// The last batch with a message or a reply in it.
    pub last_message: u64,
    /// Whether it has ever carried a one-way message. An acknowledgement does not say that one has started.
    pub has_sent_one_way: bool,
    /// The other side has said that all which this leaving node had sent has started.
    pub is_drained: bool,
    pub next_number: u64,
    pub uploads: Uploads<H>,

    pub names: Names,
    pub sessions: Sessions<H::Session>,
    pub empty_since: Time,
    /// Ended sessions that a chore is winding down.
    pub winding_down: usize,
    /// When some of them will have finished lingering.
    pub lingering: SortedSet<Time>,
    /// A chore is doing its upkeep.
    pub is_tidying: bool,
    /// Sessions that we broke, oldest first, until the other side confirms it.
    pub unconfirmed: Sorted<Parties, VecDeque<SessionSlot>>,
    /// The unacknowledged batch that carries the latest Break or Broken between two peers.
    pub(crate) recent_breaks: Table<Parties, u64>,
    pub break_order: Deque<(u64, Parties)>,

    pub exports: Exports<H::Packed, SessionSlot>,
    pub imports: Imports<SessionSlot>,
    /// What came with those imports that have gone out through a membrane on another node than their host's.
    pub notes: Sorted<ExportId, (KeptNote, Option<Charge>)>,
    pub(crate) questions: Ring<Question<H>>,
    pub(crate) answers: Ring<Answer<H>>,
    pub promises: Rows<ExportId, ImportedPromise<H>>,
    /// Where a search for those that nobody holds has got to.
    pub promise_search: Option<u32>,
    /// Where a sweep of lingering and dead exports has got to.
    pub sweep: Option<u32>,
    pub burials: Burials<H::WeakGates>,
    /// What tells the other side of our exported promises.
    pub followers: Sorted<ExportId, H::Watcher>,
    pub watched: Watched<H>,
    pub watching: Rows<ExportId, Watch<H>>,

    pub order: Order,
    pub queues: Sorted<Lane, Queue<H>>,
    /// How many messages and passed references wait in those.
    pub waiters: usize,
    /// How many frames wait for other links' certificates.
    pub uncertified: usize,
    /// For each session with waiting messages, the lanes that take turns at its credit.
    pub rotations: Sorted<SessionSlot, Deque<ObjectId>>,
    /// Whose turn it is among those, after the link has been congested.
    pub lap: Lap,
    /// What is left of our rations, for one object or for all the others, and when each lapses.
    pub allowances: Sorted<(SessionId, Option<ObjectId>), (Allowance, Time)>,
    pub warnings: Warnings,

    pub parked: Lines<H>,
    pub backlogs: Sorted<Lane, Backlog>,
    /// Their messages that have arrived and not been delivered.
    pub undelivered: usize,
    /// How many of those are one-way.
    pub undelivered_sends: usize,
    /// The highest number among their messages that have been given to the host.
    pub last_queued: u64,
    pub unsent_replies: Map<Lane, usize>,
    pub unsent_reply_bytes: usize,
    /// Peers with calls that wait for their session's replies to leave.
    pub choked: BTreeSet<PeerId>,
    pub refusals: Refusals,
    pub relayed: Relayed,
    /// Calls below this number do not wait for that, because someone else has been let in behind them.
    pub exempt: Map<Lane, u64>,

    /// Import rows that we keep until our certificates for them have expired.
    pub holds: Deque<(Time, u32)>,
    pub arrears: Deque<Arrears>,
    pub spent: Spent,
    pub verified: Verified,
    pub roots: Roots,
    pub gates: Gates<H>,
}

impl<H: Host> Link<H> {
    pub fn new(
        key: LinkKey,
        remote: PublicKey,
        nonce: u128,
        now: Time,
        node: &Arc<Shared>,
        account: PeerId,
    ) -> Self {
        fn map<K, V>(hasher: &Hasher) -> Map<K, V> {
            Map::with_hasher(hasher.clone())
        }
        let hasher = &node.hasher;
        Link {
            id: LinkId { key, life: 0 },
            host: Lent::AWAY,
            node: node.clone(),
            accounts: Lent::AWAY,
            carrier: WorkerId::default(),
            later: Vec::new(),
            errands: VecDeque::new(),
            lines: VecDeque::new(),
            chores: VecDeque::new(),
            totals: Stats::default(),
            last_tick: now,
            is_dismantled: false,
            remote,
            nonce,
            hints: Arc::default(),
            is_wanted: false,
            terms: None,
            ending: None,
            is_parting: false,
            leaving: None,
            draining: None,
            empty_since: now,
            lease: Lease::new(now, node.config.lease),
            account,
            charged: [0; 3],
            output_room: usize::MAX,
            sponsor: None,

            meeting: Meeting::default(),
            is_slow_to_make: false,
            log: Log::default(),
            arrivals: Arrivals::default(),
            urgency: None,
            wants_prompt: false,
            prompted: None,
            lazy_ticks: 0,
            last_message: 0,
            has_sent_one_way: false,
            is_drained: false,
            next_number: 0,
            uploads: Uploads::default(),
            names: Names::new(hasher),
            sessions: Sessions::new(key, hasher),
            winding_down: 0,
            lingering: SortedSet::default(),
            is_tidying: false,
            unconfirmed: Sorted::default(),
            recent_breaks: Table::new(hasher),
            break_order: Deque::default(),
            exports: Exports::new(hasher.clone()),
            imports: Imports::new(hasher.clone()),
            notes: Sorted::default(),
            questions: Ring::new(hasher),
            answers: Ring::new(hasher),
            promises: Rows::new(hasher),
            promise_search: None,
            sweep: None,
            burials: Burials::new(),
            followers: Sorted::default(),
            watched: Watched { exports: SortedSet::default(), sets: Sorted::default() },
            watching: Rows::new(hasher),
            order: Order::new(hasher),
            queues: Sorted::default(),
            waiters: 0,
            uncertified: 0,
            rotations: Sorted::default(),
            lap: Lap::default(),
            warnings: Warnings::default(),
            parked: Lines::new(hasher),
            backlogs: Sorted::default(),
            allowances: Sorted::default(),
            undelivered: 0,
            undelivered_sends: 0,
            last_queued: 0,
            unsent_replies: map(hasher),
            unsent_reply_bytes: 0,
            choked: BTreeSet::new(),
            refusals: Refusals::default(),
            relayed: Relayed::default(),
            exempt: map(hasher),
            holds: Deque::default(),
            arrears: Deque::default(),
            spent: Spent::new(hasher.clone()),
            verified: Verified::default(),
            roots: Roots::default(),
            gates: Gates::new(),
        }
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        self.ending.is_none()
    }

    /// What the other side's Names and Breaks have made it keep. Neither can be refused.
    pub fn imposed_bytes(&self) -> usize {
        self.names.bytes() + self.break_order.len() * BREAK_BYTES + self.relayed.bytes()
    }

    /// Whether no session or gate needs it.
    pub fn is_idle(&self) -> bool {
        self.sessions.len() == 0 && self.gates.len() == 0
    }

    /// Whether it has begun, no batch is missing, and no frame or proposal is on its way to the other side.
    pub fn is_at_rest(&self) -> bool {
        self.terms.is_some()
            && !self.is_parting
            && self.arrivals.beyond.is_empty()
            && !self.log.has_full()
            && self.log.unsigned().is_none()
            && self.log.last_frame <= self.log.acknowledged
    }

    /// Whether it has ended, and nothing is left to tell, linger or keep.
    pub fn is_over(&self, now: Time) -> bool {
        let is_told =
            |it: &Ending| it.reported.is_some_and(|at| now - at >= FAREWELL) && it.unreported.is_none();
        self.ending.as_ref().is_some_and(is_told)
            && self.winding_down == 0
            && self.exports.is_empty()
            && self.gates.kept.is_empty()
            && self.gates.loans.rows.is_empty()
    }

    pub fn is_fenced(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| ending.reported.is_some())
    }

    #[inline]
    pub fn is_congested(&self) -> bool {
        self.log.backlog >= self.output_room.clamp(LEAST_OUTPUT, CONGESTED_BYTES)
    }

    #[inline]
    pub fn heartbeat(&self, our_lease: Duration) -> Duration {
        heartbeat(self.terms.map_or(our_lease, |terms| terms.lease.min(our_lease)))
    }

    /// An export's session, and its target.
    #[inline]
    pub fn export(&self, id: ExportId) -> Option<(SessionSlot, H::Cap)> {
        self.exports.get(id).map(|export| (export.session(), H::unpack(export.target())))
    }

    /// The same for an export that is no promise, with its lane.
    #[inline]
    pub fn exported_object(&self, id: ExportId) -> Option<(Lane, H::Cap)> {
        let (session, cap) = self.export(id)?;
        Some((Lane { session, object: H::object_id(&cap)? }, cap))
    }

    /// The longest silence that heartbeats explain, if one of them is lost and has to be missed.
    pub fn patience(&self, our_lease: Duration) -> Duration {
        self.heartbeat(our_lease) * 9 / 5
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
        self.order.last_in(lane, self.log.acknowledged)
    }

    #[inline]
    pub fn set_last(&mut self, lane: Lane, last: After) {
        self.order.set_last(lane, last, self.log.acknowledged);
    }

    /// Shrinks the tables whose rows come and go with each message.
    pub fn trim(&mut self) {
        self.errands.shrink_to(8);
        self.later.shrink_to(8);
        self.order.trim(self.log.acknowledged);
        self.questions.trim();
        self.answers.trim();
        self.promises.trim();
        self.watching.trim();
    }

    /// Puts `new` ahead of the hints already known. Returns whether that added any.
    pub fn learn_hints(&mut self, new: &str) -> bool {
        if *new == *self.hints {
            return false;
        }
        let merged =
            usable_hints(new.split_whitespace().take(MAX_HINTS).chain(self.hints.split_whitespace()));
        let added = merged.iter().any(|hint| !self.hints.split_whitespace().any(|known| known == *hint));
        self.hints = merged.join(" ").into();
        added
    }
}
