//! A peer that clears no more turns, and what waits for its last ones to start.

use std::sync::Arc;

use grano_proto::PeerId;
use grano_proto::dep::Mutex;

use crate::run::Effect;
use crate::vat::Tables;
use crate::workers::Whole;

/// All workers share one.
pub(crate) type Ending = Arc<Mutex<LastTurns>>;

pub(crate) struct LastTurns {
    pub starting: usize,
    pub then: Vec<Box<dyn FnOnce() + Send>>,
}

impl Whole<'_> {
    /// Clears no more of a peer's turns.
    pub fn end_turns(&mut self, peer: PeerId) -> Ending {
        let starting = self.parts_of(peer).map(|tenant| tenant.starting).sum();
        let new = || Arc::new(Mutex::new(LastTurns { starting, then: Vec::new() }));
        let ending = self.host.tenant(peer).ending.clone().unwrap_or_else(new);
        self.tables_mut().for_each(|tables| tables.tenant(peer).ending = Some(ending.clone()));
        ending
    }
}

impl Tables {
    /// One of those has started.
    #[cold]
    pub(super) fn count_last_turn(&mut self, ending: &Ending) {
        let mut last = ending.lock();
        last.starting -= 1;
        let due = if last.starting == 0 { std::mem::take(&mut last.then) } else { Vec::new() };
        drop(last);
        due.into_iter().for_each(|then| self.push(Effect::Chore(then)));
    }
}
