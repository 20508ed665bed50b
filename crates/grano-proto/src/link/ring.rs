//! A link's table of calls, by their numbers.
//!
//! Numbers rise, and most calls are soon over. So a call's row is in a ring, at its number modulo the ring's
//! length. One that is still there when the ring comes round moves to a table with an index.

use crate::effort::touch;
use crate::host::Host;
use crate::ids::SessionSlot;
use crate::link::rows::Rows;
use crate::list::List;
use crate::session::answers::Answer;
use crate::session::questions::Question;
use crate::session::table::Sessions;
use crate::session::{Lists, Session};
use crate::slab::Hasher;

const FEWEST_CELLS: usize = 4;
/// Emptying the ring is one step, so it stays small.
const MOST_CELLS: usize = 2048;
/// It does not grow while it has more cells than this for each row, whatever numbers the other side chooses.
const CELLS_PER_ROW: usize = 16;

/// A row that belongs to a session.
pub(crate) trait OfSession {
    fn session(&self) -> SessionSlot;
    fn list(lists: &mut Lists) -> &mut List;
    /// How many the session has, listed or not.
    fn count<S>(session: &Session<S>) -> u32;
}

impl<H: Host> OfSession for Question<H> {
    fn session(&self) -> SessionSlot {
        self.session
    }

    fn list(lists: &mut Lists) -> &mut List {
        &mut lists.questions
    }

    fn count<S>(session: &Session<S>) -> u32 {
        session.questions
    }
}

impl<H: Host> OfSession for Answer<H> {
    fn session(&self) -> SessionSlot {
        self.session
    }

    fn list(lists: &mut Lists) -> &mut List {
        &mut lists.answers
    }

    fn count<S>(session: &Session<S>) -> u32 {
        session.answers
    }
}

pub(crate) struct Ring<V> {
    /// Its length is a power of two.
    cells: Vec<Option<(u64, V)>>,
    occupied: usize,
    /// Rows that were pushed out since it last changed its length, or was trimmed.
    evicted: usize,
    /// Only these are in their sessions' lists.
    old: Rows<u64, V>,
}

impl<V: OfSession> Ring<V> {
    pub fn new(hasher: &Hasher) -> Self {
        let cells = (0..FEWEST_CELLS).map(|_| None).collect();
        Ring { cells, occupied: 0, evicted: 0, old: Rows::new(hasher) }
    }

    pub fn len(&self) -> usize {
        self.occupied + self.old.len()
    }

    #[inline(always)]
    fn place(&self, number: u64) -> usize {
        touch(1);
        number as usize & (self.cells.len() - 1)
    }

    #[inline]
    pub fn prefetch(&self, number: u64) {
        grano_wire::prefetch::value(&self.cells[self.place(number)]);
    }

    #[inline(always)]
    pub fn get(&self, number: u64) -> Option<&V> {
        match &self.cells[self.place(number)] {
            Some((key, row)) if *key == number => Some(row),
            _ if self.old.len() == 0 => None,
            _ => self.old.get(number),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut V> {
        let place = self.place(number);
        match &mut self.cells[place] {
            Some((key, row)) if *key == number => Some(row),
            _ => self.old.get_mut(number),
        }
    }

    /// For a number that has no row.
    #[inline(always)]
    pub fn insert<S>(&mut self, number: u64, row: V, sessions: &mut Sessions<S>) {
        if self.cells[self.place(number)].is_some() {
            self.make_room(number, sessions);
        }
        let place = self.place(number);
        self.cells[place] = Some((number, row));
        self.occupied += 1;
    }

    #[cold]
    fn make_room<S>(&mut self, number: u64, sessions: &mut Sessions<S>) {
        let length = self.cells.len();
        self.evicted += 1;
        if self.evicted > length / 8 && length < MOST_CELLS.min(CELLS_PER_ROW * self.len()) {
            let cells = std::mem::replace(&mut self.cells, (0..2 * length).map(|_| None).collect());
            for (number, row) in cells.into_iter().flatten() {
                let place = self.place(number);
                self.cells[place] = Some((number, row));
            }
            self.evicted = 0;
        }
        self.evict(self.place(number), sessions);
    }

    fn evict<S>(&mut self, place: usize, sessions: &mut Sessions<S>) {
        if let Some((number, row)) = self.cells[place].take() {
            self.occupied -= 1;
            self.old.insert(V::list(&mut sessions[row.session()].lists), number, row);
        }
    }

    #[inline(always)]
    pub fn remove<S>(&mut self, number: u64, sessions: &mut Sessions<S>) -> Option<V> {
        let place = self.place(number);
        let Some((_, row)) = self.cells[place].take_if(|(key, _)| *key == number) else {
            return self.remove_old(number, sessions);
        };
        self.occupied -= 1;
        Some(row)
    }

    #[cold]
    fn remove_old<S>(&mut self, number: u64, sessions: &mut Sessions<S>) -> Option<V> {
        self.old.remove(number, |row| V::list(&mut sessions[row.session()].lists))
    }

    /// The number of a session's oldest row.
    pub fn first<S>(&mut self, s: SessionSlot, sessions: &mut Sessions<S>) -> Option<u64> {
        let listed = self.old.first(*V::list(&mut sessions[s].lists));
        listed.or_else(|| {
            let list = self.list(s, sessions);
            self.old.first(list)
        })
    }

    /// The numbers of all its rows.
    pub fn numbers<S>(&mut self, s: SessionSlot, sessions: &mut Sessions<S>) -> Vec<u64> {
        let list = self.list(s, sessions);
        self.old.keys(list)
    }

    /// Empties the whole ring, so that the next session to ask finds its own rows listed already.
    fn list<S>(&mut self, s: SessionSlot, sessions: &mut Sessions<S>) -> List {
        if self.occupied > 0 && V::count(&sessions[s]) > 0 {
            let mut numbers: Vec<_> = self.cells.iter().flatten().map(|(number, _)| *number).collect();
            numbers.sort_unstable();
            numbers.into_iter().for_each(|number| self.evict(self.place(number), sessions));
        }
        *V::list(&mut sessions[s].lists)
    }

    /// Gives back some of the room that a burst took. Call it every second.
    pub fn trim(&mut self) {
        if std::mem::take(&mut self.evicted) == 0 && self.occupied == 0 {
            self.cells.truncate(FEWEST_CELLS.max(self.cells.len() / 2));
            self.cells.shrink_to_fit();
        }
        self.old.trim();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{LinkKey, PeerId};
    use crate::session::Parties;

    impl OfSession for u32 {
        fn session(&self) -> SessionSlot {
            SessionSlot(*self)
        }

        fn list(lists: &mut Lists) -> &mut List {
            &mut lists.questions
        }

        fn count<S>(session: &Session<S>) -> u32 {
            session.questions
        }
    }

    fn sessions() -> Sessions<()> {
        let mut sessions = Sessions::new(LinkKey::FIRST, &Hasher::default());
        (0..3).for_each(|_| {
            _ = sessions.insert(Session {
                questions: 1,
                ..Session::new((), PeerId(0), Parties { local: 0, remote: 0 })
            })
        });
        sessions
    }

    #[test]
    fn rows_that_outlast_the_ring_are_found_and_a_session_gets_just_its_own_oldest_first() {
        let (mut ring, sessions, count) = (Ring::new(&Hasher::default()), &mut sessions(), 9000);
        (0..count).for_each(|number| ring.insert(number, number as u32 % 3, sessions));
        assert!((0..count).all(|number| ring.get(number) == Some(&(number as u32 % 3))));
        let mut drained = Vec::new();
        while let Some(number) = ring.first(SessionSlot(1), sessions) {
            drained.extend(ring.remove(number, sessions).map(|_| number));
        }
        assert_eq!(drained, (1..count).step_by(3).collect::<Vec<_>>());
        assert_eq!((ring.len(), ring.get(1).copied(), ring.remove(count, sessions)), (6000, None, None));
    }

    #[test]
    fn numbers_that_collide_do_not_make_it_large() {
        let (mut ring, sessions) = (Ring::new(&Hasher::default()), &mut sessions());
        for turn in 1..9000 {
            ring.insert(turn << 32, 0, sessions);
            ring.remove((turn - 1) << 32, sessions);
        }
        assert!(ring.cells.len() <= CELLS_PER_ROW && ring.len() == 1);
    }
}
