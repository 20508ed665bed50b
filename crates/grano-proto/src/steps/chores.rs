//! Work that grows with the data. It is done in slices, so that replies and hand-offs can pass it.

use crate::endpoint::{Chore, Endpoint};
use crate::host::Host;

/// How much is left of one slice.
pub(crate) struct Slice(usize);

impl Slice {
    const ROWS: usize = 256;
    /// Someone who is told of a break also takes a job, and perhaps a task.
    const WAITER: usize = 8;

    pub fn new() -> Slice {
        Slice(Slice::ROWS)
    }

    pub fn take(&mut self, amount: usize) -> Result<(), Unfinished> {
        self.0 = self.0.checked_sub(amount).ok_or(Unfinished)?;
        Ok(())
    }

    /// Call it before each row.
    pub fn row(&mut self) -> Result<(), Unfinished> {
        self.take(1)
    }

    /// The same for a row that somebody waits on.
    pub fn waiter(&mut self) -> Result<(), Unfinished> {
        self.take(Slice::WAITER)
    }
}

/// The slice is used up, and the same work must be asked for again.
pub(crate) struct Unfinished;

impl<H: Host> Endpoint<H> {
    /// Whether [`Self::do_chores`] has anything to do.
    pub fn has_chores(&self) -> bool {
        !self.chores.is_empty()
    }

    /// Does one slice. Chores take turns, so a small one never waits for all of a large one.
    pub fn do_chores(&mut self) {
        let slice = &mut Slice::new();
        while slice.row().is_ok()
            && let Some(chore) = self.chores.pop_front()
        {
            let outcome = match &chore {
                Chore::RemovePeer(peer) => self.break_sessions_of(*peer, slice),
                Chore::WindDown(session) => self.wind_down(*session, slice),
                Chore::Advance(link, line) => self.go_on_advancing(*link, *line, slice),
                Chore::Unblock(link, arrived) => self.unblock_lines(*link, *arrived, slice),
                Chore::Pump(link) => self.pump_link(*link, slice),
                Chore::Tidy(link) => self.go_on_tidying(*link, slice),
                Chore::Sweep(link) => self.sweep(*link),
                Chore::PassOnGone(link, export, error) => self.pass_on_gone(*link, *export, error, slice),
                Chore::Gone(set, error) => self.write_gone(*set, error, slice),
                Chore::Rejoin(session) => {
                    self.rejoin(*session);
                    Ok(())
                }
                Chore::TellOfLeft(session, from) => {
                    self.tell_of_left(*session, *from);
                    Ok(())
                }
            };
            if outcome.is_err() {
                self.chores.push_back(chore);
                break;
            }
        }
        self.settle();
    }
}
