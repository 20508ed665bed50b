//! Doing a link's long work in slices, so that replies and hand-offs can pass it.

use crate::host::Host;
use crate::link::chores::{Chore, Later};
use crate::link::state::Link;
use crate::slice::{Slice, Unfinished};

impl<H: Host> Link<H> {
    /// Finishes what a step has set off. Returns whether it has left anything for its worker.
    #[inline(always)]
    pub(crate) fn end_step(&mut self) -> bool {
        self.settle();
        if self.ticks.rest.is_some() {
            self.review_rest();
        }
        !self.errands.is_empty() || !self.later.is_empty() || self.is_dismantled
    }

    pub(crate) fn add_chore(&mut self, chore: Chore) {
        self.chores.queue.push_back(chore);
        self.later.push_back(Later::Chore);
    }

    /// Goes on with the oldest. One that is unfinished goes to the back, and needs another turn.
    pub(crate) fn do_chore(&mut self, slice: &mut Slice) -> Result<(), Unfinished> {
        let Some(chore) = self.chores.queue.pop_front() else { return Ok(()) };
        self.work_on(&chore, slice).inspect_err(|_| self.chores.queue.push_back(chore))
    }

    fn work_on(&mut self, chore: &Chore, slice: &mut Slice) -> Result<(), Unfinished> {
        match *chore {
            Chore::WindDown(session) => self.wind_down(session, slice)?,
            Chore::Advance(line) => self.go_on_advancing(line, slice)?,
            Chore::Unblock(arrived) => self.unblock_lines(arrived, slice)?,
            Chore::Pump => self.pump_link(slice)?,
            Chore::Tidy => self.go_on_tidying(slice)?,
            Chore::Sweep => self.sweep()?,
            Chore::PassOnGone(export, ref error) => self.pass_on_gone(export, error, slice)?,
            Chore::Gone(set, ref error) => self.write_gone(set, error, slice)?,
            Chore::TellOfCut => self.tell_of_cut()?,
            Chore::Rejoin(session) => self.rejoin(session),
            Chore::TellOfLeft(session, from) => self.tell_of_left(session, from),
        }
        Ok(())
    }
}
