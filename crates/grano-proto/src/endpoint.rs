//! A node's tables, and the rules for making and dropping their rows.

use std::collections::{BTreeSet, VecDeque};

use grano_wire::{After, Error, ExportId, Frame, Pair, Payload, PublicKey, Result, Roots, Time};

use crate::accounts::{Accounts, Resource};
use crate::beacons::Beacons;
use crate::config::Config;
use crate::errors::absent;
use crate::host::{Host, Origin};
use crate::ids::{LinkId, PeerId, SessionId, WatchedSet};
use crate::link::lines::Line;
use crate::link::log::{Purpose, Urgency};
use crate::link::state::{Link, usable_hints};
use crate::list::List;
use crate::rules::Rule;
use crate::session::{Parties, Session};
use crate::slab::{Hasher, Map, Slab};
use crate::stats::Stats;
use crate::table::Table;

/// Output beyond this is worth a packet of its own.
const PLENTY_BYTES: usize = 32 << 10;

/// Work that grows with the data, and so is done in slices.
pub(crate) enum Chore {
    /// Breaking the sessions of a peer that has been removed.
    RemovePeer(PeerId),
    /// Dropping the rows of a session that has ended.
    WindDown(SessionId),
    /// Moving on a long line.
    Advance(LinkId, Line),
    /// Moving on the many lines that waited for a batch which has arrived.
    Unblock(LinkId, u64),
    /// Sending what waited for a link that was congested.
    Pump(LinkId),
    /// What a link's tick had no time for.
    Tidy(LinkId),
    /// Freeing exports that have finished lingering.
    Sweep(LinkId),
    /// Telling holders that a gate has closed.
    Gone(WatchedSet, Error),
    /// Tells the rest of the watchers of one import.
    PassOnGone(LinkId, ExportId, Error),
    /// Giving a session to a peer that has come back.
    Rejoin(SessionId),
    /// Telling the holder of its earlier self's exports, from this slot on.
    TellOfLeft(SessionId, u32),
}

/// The CapTP state of one node.
///
/// Inside the crate, `l` is the slot of a link and `s` that of a session.
pub struct Endpoint<H: Host> {
    pub host: H,
    /// The host charges its own queues here too.
    pub accounts: Accounts,
    pub(crate) config: Config,
    pub(crate) key: PublicKey,
    pub(crate) hints: String,
    pub(crate) hasher: Hasher,
    pub(crate) peers: Table<PublicKey, PeerId>,
    pub(crate) peer_keys: Table<PeerId, PublicKey>,
    pub(crate) links: Slab<Link<H>, 1>,
    /// The open link to each node.
    pub(crate) current: Map<PublicKey, u32>,
    /// The nonce that the next link to a node will have, because its dial was answered so, and until when.
    pub(crate) offers: Map<PublicKey, (u128, Time)>,
    pub(crate) beacons: Beacons,
    pub(crate) by_nonce: Map<u128, u32>,
    pub(crate) sessions: Slab<Session<H::Session>>,
    /// Each peer's live sessions, by its number.
    pub(crate) sessions_of: Vec<List>,
    /// Present in a stop: each peer's sends whose sessions have ended before they were known to have started.
    pub(crate) unconfirmed: Option<std::collections::BTreeMap<PublicKey, usize>>,
    /// Peers that have been removed, and still have live sessions.
    pub(crate) removing: Vec<PeerId>,
    /// Peers that have moved away, and when each of their remaining sessions is given up.
    pub(crate) moved: BTreeSet<PeerId>,
    pub(crate) flushes: VecDeque<(Time, SessionId)>,
    /// Links that the transport should look at.
    pub(crate) ready: VecDeque<LinkId>,
    /// Lines whose first message may be able to go on. Empty between calls of the endpoint.
    pub(crate) lines: VecDeque<(LinkId, Line)>,
    /// Redemptions that have yet to be looked at: the question, and its body.
    pub(crate) redemptions: VecDeque<(LinkId, u64, Vec<u8>)>,
    pub(crate) roots: Roots,
    /// Links with [arrears](Link::arrears): those with a few, and those with many.
    pub(crate) in_arrears: [VecDeque<LinkId>; 2],
    pub(crate) chores: VecDeque<Chore>,
    pub(crate) totals: Stats,
    pub(crate) last_tick: Time,
    /// No more links are made, and no new messages taken.
    pub(crate) is_closing: bool,
    pub(crate) is_closed: bool,
    /// The peer and the nodes that this does not hold for yet. See [`Self::leave_all_but`].
    pub(crate) spared: Option<(PeerId, Vec<PublicKey>)>,
}

impl<H: Host> Endpoint<H> {
    /// A node with no peers or links, which tells others to find it at `hints`.
    pub fn new(mut host: H, config: Config, key: PublicKey, hints: &[String]) -> Self {
        let hasher = Hasher::with_seed(host.random());
        Endpoint {
            accounts: Accounts::new(&config),
            last_tick: host.now(),
            host,
            config,
            key,
            hints: usable_hints(hints.iter().map(String::as_str)).join(" "),
            peers: Table::new(&hasher),
            peer_keys: Table::new(&hasher),
            links: Slab::default(),
            current: Map::with_hasher(hasher.clone()),
            offers: Map::with_hasher(hasher.clone()),
            beacons: Beacons::new(&hasher),
            by_nonce: Map::with_hasher(hasher.clone()),
            sessions: Slab::default(),
            sessions_of: Vec::new(),
            unconfirmed: None,
            removing: Vec::new(),
            moved: BTreeSet::new(),
            flushes: VecDeque::new(),
            ready: VecDeque::new(),
            lines: VecDeque::new(),
            redemptions: VecDeque::new(),
            roots: Roots::default(),
            in_arrears: Default::default(),
            chores: VecDeque::new(),
            totals: Stats::default(),
            is_closing: false,
            is_closed: false,
            spared: None,
            hasher,
        }
    }

    /// Adds a peer, in place of any other with its key.
    pub fn add_peer(&mut self, key: PublicKey) -> PeerId {
        let peer = self.accounts.open();
        self.sessions_of.resize(self.sessions_of.len().max(peer.0 as usize + 1), List::default());
        self.peers.insert(key, peer);
        self.peer_keys.insert(peer, key);
        self.plan_rejoining();
        peer
    }

    /// The peer with this key, unless it has been removed.
    pub fn peer(&self, key: &PublicKey) -> Option<PeerId> {
        self.peers.get(key).copied()
    }

    /// Lets the peer open no more sessions.
    pub fn unlist_peer(&mut self, peer: PeerId) {
        if let Some(key) = self.peer_keys.remove(&peer).filter(|key| self.peer(key) == Some(peer)) {
            self.peers.remove(&key);
        }
    }

    /// Frees the number of a peer that has no session left.
    pub fn forget_peer(&mut self, peer: PeerId) {
        self.unlist_peer(peer);
        self.moved.remove(&peer);
        self.accounts.close(peer);
    }

    #[inline]
    pub(crate) fn link_id(&self, l: u32) -> LinkId {
        LinkId(self.links.id(l), self.links[l].life)
    }

    /// The row of a link that a connection serves, unless that has since begun again as a new link.
    #[inline]
    pub(crate) fn served(&self, link: LinkId) -> Option<u32> {
        self.links.find(link.0).filter(|&l| self.links[l].life == link.1)
    }

    #[inline]
    pub(crate) fn session_id(&self, s: u32) -> SessionId {
        SessionId(self.sessions.id(s))
    }

    #[inline(always)]
    pub(crate) fn live_session(&self, id: SessionId) -> Option<u32> {
        self.sessions.find(id.0).filter(|&s| self.sessions[s].is_live())
    }

    /// The live session between a local peer and a remote one, which is made if need be.
    pub(crate) fn session_with(&mut self, l: u32, peer: PeerId, remote: PublicKey) -> Result<u32> {
        let local = *self.peer_keys.get(&peer).ok_or_else(absent)?;
        let names = &mut self.links[l].names;
        let parties = Parties { local: names.intern(local), remote: names.intern(remote) };
        names.hold(parties);
        let session = self.session_of(l, parties);
        self.links[l].names.let_go(parties, self.last_tick);
        session
    }

    pub(crate) fn session_of(&mut self, l: u32, parties: Parties) -> Result<u32> {
        if let Some(&s) = self.links[l].sessions.get(&parties)
            && !self.break_if_removed(s)
        {
            return if self.sessions[s].is_flushing { Err(absent()) } else { Ok(s) };
        }
        let id = self.link_id(l);
        let link = &mut self.links[l];
        if let Some(ending) = &link.ending {
            return Err(ending.error.clone());
        }
        let peer = *self.peers.get(link.names.key(parties.local)).ok_or_else(absent)?;
        self.accounts.admit(peer, Resource::Sessions, 0)?;
        let origin = Origin { peer, link: id, node: &link.remote, remote: *link.names.key(parties.remote) };
        let shared = self.host.open_session(SessionId(self.sessions.next_id()), origin).ok_or_else(absent)?;
        let s = self.sessions.insert(Session::new(shared, l, peer, parties)).slot;
        self.sessions_of[peer.0 as usize].push(&mut self.sessions, s);
        self.accounts.add(peer, Resource::Sessions, 1);
        link.names.hold(parties);
        link.sessions.insert(parties, s);
        self.list_if_idle(s);
        Ok(s)
    }

    /// Counts a row that names the session.
    #[inline]
    pub(crate) fn hold(&mut self, s: u32) {
        self.sessions[s].rows += 1;
    }

    #[inline(always)]
    pub(crate) fn let_go(&mut self, s: u32) {
        self.sessions[s].rows -= 1;
        self.list_if_idle(s);
    }

    #[inline(always)]
    pub(crate) fn list_if_idle(&mut self, s: u32) {
        let session = &mut self.sessions[s];
        if session.rows == 0 && !std::mem::replace(&mut session.is_listed, true) {
            self.links[session.link].idle.push_back(s);
        }
    }

    /// Counts a new row of the session, and charges its local peer.
    #[inline(always)]
    pub(crate) fn add_row(&mut self, s: u32, resource: Resource) {
        let session = &mut self.sessions[s];
        session.rows += 1;
        session.count(resource, 1);
        self.accounts.add(session.peer, resource, 1);
    }

    #[inline(always)]
    pub(crate) fn remove_row(&mut self, s: u32, resource: Resource) {
        let session = &mut self.sessions[s];
        session.count(resource, -1);
        self.accounts.sub(session.peer, resource, 1);
        self.let_go(s);
    }

    pub(crate) fn remove_export(&mut self, l: u32, id: ExportId) {
        let link = &mut self.links[l];
        let Some(export) = link.exports.get(id) else { return };
        let s = export.session();
        if !export.is_indexed() {
            H::set_export_slot(&H::unpack(export.target()), None);
        }
        let target = link.exports.remove(id).expect("just found");
        if !link.followers.is_empty() {
            link.followers.remove(&id);
        }
        if !link.watched.exports.is_empty()
            && let Some(set) = H::gate_set(&H::unpack(&target))
        {
            self.end_watch(l, (self.sessions[s].peer, set), id);
        }
        self.remove_row(s, Resource::Exports);
    }

    /// Our names for a session, which a frame that is written next may use. Also returns whether that frame
    /// must be ordered.
    #[inline(always)]
    pub(crate) fn pair(&mut self, s: u32) -> (Pair, bool) {
        (self.sessions[s].pair.unwrap_or_else(|| self.define_pair(s)), self.follows_break(s))
    }

    fn define_pair(&mut self, s: u32) -> Pair {
        let session = &mut self.sessions[s];
        let link = &mut self.links[session.link];
        let vouch = || self.host.vouch(&session.shared);
        let pair = link.names.pair(session.parties, &mut link.log, Some(&vouch));
        session.pair = link.names.is_known(session.parties, &link.log).then_some(pair);
        pair
    }

    /// Whether a session's frames must be ordered, so as not to overtake the end of the last one.
    #[inline(always)]
    pub(crate) fn follows_break(&self, s: u32) -> bool {
        let (session, link) = (&self.sessions[s], &self.links[self.sessions[s].link]);
        !link.recent_breaks.is_empty()
            && link.recent_breaks.get(&session.parties).is_some_and(|&batch| batch > link.log.acknowledged)
            && Rule::FollowBreak.holds()
    }

    /// Writes a frame. With no `urgency` it waits a few ticks for a batch that is going anyway.
    pub(crate) fn write(
        &mut self,
        l: u32,
        frame: &Frame<'_>,
        is_ordered: bool,
        urgency: Option<Urgency>,
    ) -> After {
        self.write_in(l, None, frame, is_ordered, urgency)
    }

    /// The batch for a call or a reply with no references, if it need not wait behind the link's backlog. That is
    /// so for the node's own work: a ledger's lease would not last.
    #[inline(always)]
    pub(crate) fn early_batch(&self, s: u32, payload: &Payload<H::Cap>, last: After) -> Option<u64> {
        let (session, log) = (&self.sessions[s], &self.links[self.sessions[s].link].log);
        (log.has_full() && payload.caps.is_empty() && self.accounts.is_the_nodes(session.peer))
            .then(|| log.earliest_from(last.batch()))
    }

    /// [`Self::write`], perhaps in an [early batch](Self::early_batch). A call's or a reply's fields go straight into it.
    #[inline(always)]
    pub(crate) fn write_in(
        &mut self,
        l: u32,
        batch: Option<u64>,
        frame: &Frame<'_>,
        is_ordered: bool,
        urgency: Option<Urgency>,
    ) -> After {
        let (link, is_ordered) = (&mut self.links[l], is_ordered || frame.is_ordered());
        if !link.is_open() {
            return After::Nothing;
        }
        let place = link.log.write_in(batch.unwrap_or_else(|| link.log.batch_for(frame)), frame, is_ordered);
        if urgency == Some(Urgency::Urgent) {
            link.log.mark_hand_off(place.batch());
        } else if urgency.is_some() && Purpose::of(frame).is_none() {
            link.log.serve(place.batch(), Purpose::Notice);
        }
        let plenty = (link.log.has_full() || link.log.open_len() >= PLENTY_BYTES).then_some(Urgency::Plenty);
        if let Some(urgency) = urgency.max(plenty) {
            self.want_flush(l, urgency);
        }
        place
    }

    /// Writes a frame that is in no hurry, and that may not wait for company either.
    pub(crate) fn tell(&mut self, l: u32, frame: &Frame<'_>) {
        self.write(l, frame, false, Some(Urgency::Normal));
    }

    /// Writes a frame about two peers, who need have no session.
    pub(crate) fn write_about<'a>(
        &mut self,
        l: u32,
        parties: Parties,
        urgency: Option<Urgency>,
        frame: impl FnOnce(Pair) -> Frame<'a>,
    ) -> After {
        let link = &mut self.links[l];
        link.names.hold(parties);
        let pair = link.names.pair(parties, &mut link.log, None);
        link.names.let_go(parties, self.last_tick);
        self.write(l, &frame(pair), false, urgency)
    }

    #[inline(always)]
    pub(crate) fn want_flush(&mut self, l: u32, urgency: Urgency) {
        if self.links[l].urgency < Some(urgency) {
            self.links[l].urgency = Some(urgency);
            self.announce(l);
        }
    }

    pub(crate) fn add_chore(&mut self, chore: Chore) {
        self.chores.push_back(chore);
        self.host.wake();
    }

    pub(crate) fn announce(&mut self, l: u32) {
        self.ready.push_back(self.link_id(l));
        self.host.wake();
    }
}
