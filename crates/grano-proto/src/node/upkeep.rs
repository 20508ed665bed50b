//! What time does, and work that is done in slices.

use std::collections::VecDeque;

use grano_wire::{PublicKey, Time};

use crate::host::Host;
use crate::link::tray::Left;
use crate::node::endpoint::{Endpoint, Task};
use crate::slice::{Slice, Unfinished};
use crate::steps::upkeep::next_second;

impl<H: Host> Endpoint<H> {
    /// Call it every [`TICK`](crate::TICK).
    pub fn tick(&mut self) {
        let now = self.host.now();
        if now >= next_second(std::mem::replace(&mut self.last_tick, now)) {
            self.node.directory.lock().expire_offers(now);
            self.node.beacons.lock().forget_older(now, self.node.config.lease / 2);
        }
        self.accounts.look();
        self.node.load.set_links(self.node.directory.lock().open_len());
        self.expire_flushes(now);
        // Chores may have had no turn, and no heartbeat waits for longer than this.
        while self.tick_links(&mut Slice::new()).is_err() {}
        self.node.rota.take_due(now, &mut self.agenda.due);
        let is_listed = |tasks: &VecDeque<Task>| tasks.iter().any(|it| matches!(it, Task::Tick));
        if self.tick_links(&mut Slice::new()).is_err() && !is_listed(&self.agenda.tasks) {
            self.agenda.tasks.push_front(Task::Tick);
            let worker = self.worker();
            self.host.wake(worker);
        }
    }

    fn tick_links(&mut self, slice: &mut Slice) -> Result<(), Unfinished> {
        let crowding = self.node.directory.lock().crowding();
        while let Some(&(key, listed)) = self.agenda.due.front() {
            slice.row()?;
            self.agenda.due.pop_front();
            self.post(key, Left::Tick(listed, crowding));
        }
        Ok(())
    }

    /// Until then a tick has nothing to do for any link.
    pub fn next_tick_of_links(&self) -> Time {
        if self.agenda.due.is_empty() { self.node.rota.first_due() } else { Time(0) }
    }

    /// For a simulator: the nodes whose links rest, though a tick has something to do for them.
    #[doc(hidden)]
    pub fn oversleepers(&mut self) -> Vec<PublicKey> {
        self.on_each(|link| (!link.is_idle_tick()).then_some(link.remote)).into_iter().flatten().collect()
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
                Task::Tick => self.tick_links(slice),
                Task::RemovePeer(peer) => self.break_sessions_of(peer, slice),
            };
            if outcome.is_err() {
                return self.agenda.tasks.push_back(task);
            }
        }
    }
}
