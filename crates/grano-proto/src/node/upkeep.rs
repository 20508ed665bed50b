//! What time does, and work that is done in slices.

use crate::host::Host;
use crate::link::tray::Left;
use crate::node::endpoint::{Endpoint, Task};
use crate::slice::Slice;

impl<H: Host> Endpoint<H> {
    /// Call it every [`TICK`](crate::TICK).
    pub fn tick(&mut self) {
        let now = self.host.now();
        if now.0 >> 30 != std::mem::replace(&mut self.last_tick, now).0 >> 30 {
            self.node.directory.lock().expire_offers(now);
            self.node.beacons.lock().forget_older(now, self.node.config.lease / 2);
        }
        self.accounts.look();
        self.expire_flushes(now);
        let links = self.node.directory.lock().len();
        let keys = self.node.directory.lock().links(|_| true);
        keys.into_iter().for_each(|key| self.post(key, Left::Tick(links)));
    }

    /// Whether [`Self::do_chores`] has anything to do.
    #[inline]
    pub fn has_chores(&self) -> bool {
        !self.agenda.tasks.is_empty()
    }

    /// Does one slice. Chores take turns, so a small one never waits for all of a large one.
    pub fn do_chores(&mut self) {
        let slice = &mut Slice::new();
        while slice.row().is_ok()
            && let Some(task) = self.agenda.tasks.pop_front()
        {
            let outcome = match task {
                Task::Chore(link) => self.on(link, |link| link.do_chore(slice)).unwrap_or(Ok(())),
                Task::RemovePeer(peer) => self.break_sessions_of(peer, slice),
            };
            if outcome.is_err() {
                return self.agenda.tasks.push_back(task);
            }
        }
    }
}
