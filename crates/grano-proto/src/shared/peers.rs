//! The node's own peers, and the links on which each has sessions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crossbeam_utils::CachePadded;
use grano_wire::{PublicKey, Shutting, Time};
use parking_lot::Mutex;

use crate::ids::{LinkKey, PeerId, SessionId};
use crate::slab::Hasher;
use crate::table::Table;

/// A session that goes on after its peer has moved away, until its messages have started or it is given up.
#[derive(Clone, Copy)]
pub struct Flush {
    pub until: Time,
    pub session: SessionId,
    pub peer: PeerId,
}

pub struct Peers {
    tables: CachePadded<Mutex<Tables>>,
    /// Whether any peer is being removed, which every send asks.
    has_removals: AtomicBool,
    /// Whether any is shutting its senders, which every export asks.
    has_shutting: AtomicBool,
}

struct Tables {
    ids: Table<PublicKey, PeerId>,
    keys: Table<PeerId, PublicKey>,
    /// A link is entered in the step that finds its peer, so a removal misses none.
    links: BTreeSet<(PeerId, LinkKey)>,
    /// Peers that have been removed, and may still have live sessions.
    removing: BTreeSet<PeerId>,
    moved: BTreeSet<PeerId>,
    /// Those of them whose messages may not start for now.
    suspended: BTreeSet<PeerId>,
    flushes: VecDeque<Flush>,
    shutting: BTreeMap<PeerId, Shutting>,
    /// Ended sessions whose certificates have yet to be redeemed, and until when those are awaited.
    ended_givers: VecDeque<(PeerId, SessionId, Time)>,
}

impl Tables {
    fn unlist(&mut self, peer: PeerId) {
        self.shutting.remove(&peer);
        if let Some(key) = self.keys.remove(&peer).filter(|key| self.ids.get(key) == Some(&peer)) {
            self.ids.remove(&key);
        }
    }
}

impl Peers {
    pub fn new(hasher: &Hasher) -> Peers {
        let (links, removing, moved, suspended, flushes, shutting, ended_givers) = Default::default();
        let tables = Tables {
            ids: Table::new(hasher),
            keys: Table::new(hasher),
            links,
            removing,
            moved,
            suspended,
            flushes,
            shutting,
            ended_givers,
        };
        Peers { tables: Mutex::new(tables).into(), has_removals: false.into(), has_shutting: false.into() }
    }

    pub fn len(&self) -> usize {
        self.tables.lock().ids.len()
    }

    pub fn add(&self, key: PublicKey, peer: PeerId) {
        let mut tables = self.tables.lock();
        tables.ids.insert(key, peer);
        tables.keys.insert(peer, key);
    }

    pub fn find(&self, key: &PublicKey) -> Option<PeerId> {
        self.tables.lock().ids.get(key).copied()
    }

    /// `None` once it has been unlisted.
    pub fn key(&self, peer: PeerId) -> Option<PublicKey> {
        self.tables.lock().keys.get(&peer).copied()
    }

    pub fn unlist(&self, peer: PeerId) {
        self.tables.lock().unlist(peer);
    }

    /// The peer with this key, which is about to have a session on the link. [`Self::leave`] must follow its last.
    pub fn join(&self, key: &PublicKey, link: LinkKey) -> Option<PeerId> {
        let mut tables = self.tables.lock();
        let peer = *tables.ids.get(key)?;
        tables.links.insert((peer, link));
        Some(peer)
    }

    pub fn leave(&self, peer: PeerId, link: LinkKey) {
        self.tables.lock().links.remove(&(peer, link));
    }

    /// The first few links on which the peer has live sessions.
    pub fn links(&self, peer: PeerId, most: usize) -> Vec<LinkKey> {
        let tables = self.tables.lock();
        tables
            .links
            .range((peer, LinkKey::FIRST)..)
            .take_while(|it| it.0 == peer)
            .take(most)
            .map(|it| it.1)
            .collect()
    }

    /// Returns whether it had not begun already.
    pub fn begin_removal(&self, peer: PeerId) -> bool {
        let mut tables = self.tables.lock();
        tables.unlist(peer);
        self.has_removals.store(true, SeqCst);
        tables.removing.insert(peer)
    }

    pub fn end_removal(&self, peer: PeerId) {
        let mut tables = self.tables.lock();
        tables.removing.remove(&peer);
        self.has_removals.store(!tables.removing.is_empty(), SeqCst);
    }

    #[inline(always)]
    pub fn is_being_removed(&self, peer: PeerId) -> bool {
        self.has_removals.load(SeqCst) && self.is_among_removals(peer)
    }

    #[cold]
    fn is_among_removals(&self, peer: PeerId) -> bool {
        let tables = self.tables.lock();
        // Its number may have gone to a new peer, once its last session had.
        tables.removing.contains(&peer) && !tables.keys.contains_key(&peer)
    }

    /// Has the peer shut at least this much. Returns whether that is a change.
    pub fn begin_shutting(&self, peer: PeerId, shuts: Shutting) -> bool {
        let mut tables = self.tables.lock();
        let last = tables.shutting.get(&peer).copied().unwrap_or(Shutting::Nothing);
        let is_more = shuts > last && tables.keys.contains_key(&peer);
        if is_more {
            self.has_shutting.store(true, SeqCst);
            tables.shutting.insert(peer, shuts);
        }
        is_more
    }

    pub fn end_shutting(&self, peer: PeerId) {
        self.tables.lock().shutting.remove(&peer);
    }

    #[inline(always)]
    pub fn is_shutting(&self, peer: PeerId) -> bool {
        self.shutting(peer) == Shutting::All
    }

    #[inline(always)]
    pub fn shutting(&self, peer: PeerId) -> Shutting {
        if self.has_shutting.load(SeqCst) { self.look_up_shutting(peer) } else { Shutting::Nothing }
    }

    #[cold]
    fn look_up_shutting(&self, peer: PeerId) -> Shutting {
        let tables = self.tables.lock();
        self.has_shutting.store(!tables.shutting.is_empty(), SeqCst);
        tables.shutting.get(&peer).copied().unwrap_or(Shutting::Nothing)
    }

    pub fn add_ended_giver(&self, peer: PeerId, session: SessionId, until: Time, now: Time) {
        let givers = &mut self.tables.lock().ended_givers;
        while givers.pop_front_if(|it| now >= it.2).is_some() {}
        givers.push_back((peer, session, until));
    }

    pub fn ended_givers(&self, peer: PeerId) -> Vec<SessionId> {
        self.tables.lock().ended_givers.iter().filter(|it| it.0 == peer).map(|it| it.1).collect()
    }

    pub fn set_moved(&self, peer: PeerId, has_moved: bool) {
        let moved = &mut self.tables.lock().moved;
        _ = if has_moved { moved.insert(peer) } else { moved.remove(&peer) };
    }

    /// Returns whether that is a change.
    pub fn set_suspended(&self, peer: PeerId, is_suspended: bool) -> bool {
        let suspended = &mut self.tables.lock().suspended;
        if is_suspended { suspended.insert(peer) } else { suspended.remove(&peer) }
    }

    pub fn is_suspended(&self, peer: PeerId) -> bool {
        self.tables.lock().suspended.contains(&peer)
    }

    pub fn has_moved(&self, peer: PeerId) -> bool {
        self.tables.lock().moved.contains(&peer)
    }

    pub fn begin_flush(&self, flush: Flush) {
        self.tables.lock().flushes.push_back(flush);
    }

    pub fn end_flushes(&self, is_over: impl Fn(SessionId) -> bool) {
        self.tables.lock().flushes.retain(|flush| !is_over(flush.session));
    }

    pub fn flushes(&self, is_meant: impl Fn(PeerId) -> bool) -> Vec<SessionId> {
        self.tables.lock().flushes.iter().filter(|it| is_meant(it.peer)).map(|it| it.session).collect()
    }

    pub fn take_expired_flush(&self, now: Time) -> Option<SessionId> {
        self.tables.lock().flushes.pop_front_if(|flush| now >= flush.until).map(|flush| flush.session)
    }
}
