//! The sessions of one link.

use std::ops::{Index, IndexMut};

use crate::effort::{Deque, SortedSet};
use crate::ids::{LinkKey, PeerId, SessionId, SessionSlot};
use crate::session::{Parties, Session};
use crate::slab::{Hasher, Slab};
use crate::table::Table;

pub struct Sessions<S> {
    link: LinkKey,
    rows: Slab<Session<S>, 1>,
    /// Those that a frame can name.
    named: Table<Parties, SessionSlot>,
    /// Those that end with their local peer.
    of_peers: SortedSet<(PeerId, SessionSlot)>,
    /// Those that may have no rows left.
    idle: Deque<SessionSlot>,
    /// Those that are no longer live, and still have rows.
    ended: SortedSet<SessionSlot>,
}

impl<S> Sessions<S> {
    pub fn new(link: LinkKey, hasher: &Hasher) -> Self {
        let (rows, of_peers, idle, ended) = Default::default();
        Sessions { link, rows, named: Table::new(hasher), of_peers, idle, ended }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn has_named(&self) -> bool {
        !self.named.is_empty()
    }

    #[inline(always)]
    pub fn id(&self, s: SessionSlot) -> SessionId {
        SessionId { link: self.link, row: self.rows.id(s.0) }
    }

    pub fn next_id(&self) -> SessionId {
        SessionId { link: self.link, row: self.rows.next_id() }
    }

    /// The session, unless it has been dropped.
    #[inline(always)]
    pub fn find(&self, id: SessionId) -> Option<SessionSlot> {
        debug_assert!(id.link == self.link, "a link is asked only about its own sessions");
        self.rows.find(id.row).map(SessionSlot)
    }

    /// The same, unless it has ended.
    #[inline(always)]
    pub fn live(&self, id: SessionId) -> Option<SessionSlot> {
        self.find(id).filter(|&s| self[s].is_live())
    }

    /// For a slot that has not kept its session.
    pub fn get(&self, s: SessionSlot) -> Option<&Session<S>> {
        self.rows.get(s.0)
    }

    #[inline]
    pub fn between(&self, parties: Parties) -> Option<SessionSlot> {
        self.named.get(&parties).copied()
    }

    pub fn of_peer(&self, peer: PeerId) -> impl Iterator<Item = SessionSlot> {
        self.of_peers.range((peer, SessionSlot::FIRST)..=(peer, SessionSlot::LAST)).map(|&(_, s)| s)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionSlot, &Session<S>)> {
        self.rows.iter().map(|(slot, session)| (SessionSlot(slot), session))
    }

    #[inline]
    pub fn prefetch(&self, s: SessionSlot) {
        self.rows.prefetch(s.0);
    }

    pub fn insert(&mut self, session: Session<S>) -> SessionSlot {
        let s = SessionSlot(self.rows.insert(session).slot);
        self.named.insert(self[s].parties, s);
        self.tie_to_peer(s);
        self.list_if_idle(s);
        s
    }

    pub fn tie_to_peer(&mut self, s: SessionSlot) {
        let peer = self[s].peer;
        self.of_peers.insert((peer, s));
    }

    pub fn untie_from_peer(&mut self, s: SessionSlot) {
        let peer = self[s].peer;
        self.of_peers.remove(&(peer, s));
    }

    /// Frames between its peers are for a new session from now on.
    pub fn unname(&mut self, s: SessionSlot) {
        let parties = self[s].parties;
        self.named.remove(&parties);
    }

    /// The same for them all, at once.
    pub fn unname_all(&mut self, hasher: &Hasher) -> Box<dyn ExactSizeIterator<Item = SessionSlot> + Send> {
        fn slot((_, s): (Parties, SessionSlot)) -> SessionSlot {
            s
        }
        Box::new(std::mem::replace(&mut self.named, Table::new(hasher)).into_rows().map(slot))
    }

    pub fn note_ended(&mut self, s: SessionSlot) {
        self.ended.insert(s);
    }

    pub fn next_ended(&self, from: SessionSlot) -> Option<SessionSlot> {
        self.ended.range(from..).next().copied()
    }

    /// For one that is neither named nor tied.
    pub fn remove(&mut self, s: SessionSlot) -> Session<S> {
        self.ended.remove(&s);
        self.rows.remove(s.0)
    }

    /// Counts a row that names the session.
    #[inline]
    pub fn hold(&mut self, s: SessionSlot) {
        self[s].rows += 1;
    }

    #[inline(always)]
    pub fn let_go(&mut self, s: SessionSlot) {
        let session = &mut self[s];
        session.rows -= 1;
        if session.rows == 0 {
            self.list_if_idle(s);
        }
    }

    #[inline]
    pub fn list_if_idle(&mut self, s: SessionSlot) {
        let session = &mut self[s];
        if session.rows == 0 && !std::mem::replace(&mut session.is_listed, true) {
            self.idle.push_back(s);
        }
    }

    pub fn has_idle(&self) -> bool {
        !self.idle.is_empty()
    }

    /// Takes the first of those that were listed, and returns it if it still has no rows.
    pub fn pop_idle(&mut self) -> Option<SessionSlot> {
        let s = self.idle.pop_front()?;
        self[s].is_listed = false;
        (self[s].rows == 0).then_some(s)
    }
}

impl<S> Index<SessionSlot> for Sessions<S> {
    type Output = Session<S>;

    #[inline(always)]
    fn index(&self, s: SessionSlot) -> &Session<S> {
        &self.rows[s.0]
    }
}

impl<S> IndexMut<SessionSlot> for Sessions<S> {
    #[inline(always)]
    fn index_mut(&mut self, s: SessionSlot) -> &mut Session<S> {
        &mut self.rows[s.0]
    }
}
