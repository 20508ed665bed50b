//! Putting messages in order.
//!
//! Order belongs to a lane. A message whose predecessor is missing is parked, and so is whatever follows it in
//! its lane. Everything else goes straight to the host.

use grano_wire::{After, Barrier, Error, Result, Time};

use crate::accounts::Resource;
use crate::host::{Hand, Host};
use crate::ids::{Lane, SessionSlot};
use crate::link::chores::Chore;
use crate::link::lines::{Arrived, Item, Line, Passing, Spot};
use crate::link::state::Link;
use crate::rules::mark;
use crate::session::answers::{Answer, Progress};
use crate::slice::{Slice, Unfinished};

fn barrier_failed() -> Error {
    mark("a barrier failed");
    Error::not_delivered("the giver's earlier messages on this reference never arrived")
}

/// An object's line may go on later than it could, so a long one does so in slices. An answer's line may not,
/// since a Finish or a message to the result may be next. A sender pipes at most half a window.
impl<H: Host> Link<H> {
    pub(crate) fn park(&mut self, line: Line, number: u64, after: After, item: Item<H>) {
        if self.parked.insert(line, number, after, item) {
            self.lines.push_back(line);
        }
    }

    /// Whether all the messages under a barrier have been queued. It is an error if they never will be.
    pub(crate) fn pass_barrier(&mut self, lane: Lane, barrier: Barrier, to: Hand) -> Result<bool> {
        let session = &self.sessions[lane.session];
        let first = self.parked.first(Line::Object(lane));
        if self.arrivals.has_passed(barrier.after)
            && first.is_none_or(|(it, _)| it.number >= barrier.number)
            && !self.covers_unheard_refusal(lane.session, barrier.number)
        {
            self.let_in(lane, barrier.number, to);
            Ok(true)
        } else if session.is_live() && self.is_open() {
            Ok(false)
        } else {
            Err(barrier_failed())
        }
    }

    /// Until the giver has heard, or her session has broken, a refused call is one that her recipient may not pass.
    fn covers_unheard_refusal(&self, s: SessionSlot, barrier: u64) -> bool {
        let session = &self.sessions[s];
        self.refusals.precede(session.parties, barrier) && session.is_live() && self.is_open()
    }

    /// The recipient is behind the lane's messages up to that number.
    fn let_in(&mut self, lane: Lane, below: u64, recipient: Hand) {
        let (giver, session) = (Hand::Session(self.sessions.id(lane.session)), &self.sessions[lane.session]);
        self.host.handed(session.peer, lane.object, [giver, recipient], session.undelivered > 0);
        self.exempt(lane, below);
    }

    pub(crate) fn await_barrier(&mut self, lane: Lane, barrier: Barrier, passing: Passing<H>) {
        mark("a recipient waited at a barrier");
        self.add_row(lane.session, Resource::Promises);
        self.park(Line::Object(lane), barrier.number, barrier.after, Item::Barrier(passing));
    }

    /// Moves on every line that may be able to. It works from a list, since one line can set off a long chain.
    #[inline(always)]
    pub(crate) fn settle(&mut self) {
        if !self.lines.is_empty() {
            self.advance_lines();
        }
    }

    fn advance_lines(&mut self) {
        let slice = &mut Slice::new();
        while let Some(line) = self.lines.pop_front() {
            self.advance_or_put_off(line, slice);
        }
    }

    fn advance_or_put_off(&mut self, line: Line, slice: &mut Slice) {
        if !self.parked.in_chores.contains(&line) && self.advance_line(line, slice).is_err() {
            self.parked.in_chores.insert(line);
            self.add_chore(Chore::Advance(line));
        }
    }

    pub(crate) fn go_on_advancing(&mut self, line: Line, slice: &mut Slice) -> Result<(), Unfinished> {
        self.advance_line(line, slice)?;
        self.parked.in_chores.remove(&line);
        Ok(())
    }

    fn advance_line(&mut self, line: Line, slice: &mut Slice) -> Result<(), Unfinished> {
        loop {
            if matches!(line, Line::Object(_)) {
                slice.row()?;
            }
            if self.advance(line).is_none() {
                return Ok(());
            }
        }
    }

    /// Moves on the lines that wait for batches which have been taken in, or for the one that has `arrived`.
    #[inline]
    pub(crate) fn unblock(&mut self, arrived: u64) {
        if self.parked.has_blocked() {
            if self.unblock_lines(arrived, &mut Slice::new()).is_err() {
                self.add_chore(Chore::Unblock(arrived));
            }
            self.settle();
        }
    }

    pub(crate) fn unblock_lines(&mut self, arrived: u64, slice: &mut Slice) -> Result<(), Unfinished> {
        loop {
            let Some(line) = self.parked.unblock(&self.arrivals, arrived) else { return Ok(()) };
            self.advance_or_put_off(line, slice);
            if matches!(line, Line::Object(_)) {
                slice.row()?;
            }
        }
    }

    /// Takes the first item out of a line, unless it must go on waiting.
    fn advance(&mut self, line: Line) -> Option<()> {
        let s = line.session();
        let (spot, after) = self.parked.first(line).filter(|_| self.sessions[s].is_live())?;
        if !self.arrivals.has_passed(after) {
            self.parked.block(line, after);
            return None;
        } else if !spot.is_message && self.covers_unheard_refusal(s, spot.number) {
            mark("a recipient waited for his giver to hear of a refusal");
            self.refusals.waiting_lines.insert(line);
            return None;
        }
        let mut adopted = None;
        if let Line::Answer { question, .. } = line {
            adopted = match self.answers.get(question).filter(|answer| answer.session == s) {
                Some(Answer { progress: Progress::Adopted(cap, object), .. }) => Some((cap.clone(), *object)),
                None | Some(Answer { progress: Progress::GivenUp, .. }) => None,
                Some(_) => return None,
            };
        }
        let item = self.parked.remove(spot);
        if let (Line::Answer { .. }, Item::Message(Arrived { owed: Some(_), .. })) = (line, &item) {
            self.sessions[s].piped_sends -= 1;
        }
        match (line, item, adopted) {
            (Line::Object(_), Item::Message(message), _) => self.deliver(s, message),
            (_, Item::Message(mut message), Some((cap, object))) => {
                (message.target, message.receipt.object) = (Some(cap), object);
                self.line_up(Line::Object(Lane { session: s, object }), After::Nothing, message);
            }
            // Its sender kept it, and will send it to the real target.
            (_, Item::Message(Arrived { receipt, .. }), None) => {
                if receipt.is_call {
                    self.close_answer(receipt.number, None);
                }
                self.consume(&receipt);
            }
            (_, Item::Barrier(passing), _) => self.open_barrier(spot, passing),
        }
        Some(())
    }

    fn open_barrier(&mut self, spot: Spot, Passing { cap, arrival, recipient, .. }: Passing<H>) {
        let (session, object) =
            (spot.line.session(), H::object_id(&cap).expect("a barrier is for an object"));
        self.let_in(Lane { session, object }, spot.number, recipient.hand());
        self.remove_row(session, Resource::Promises);
        let result = self.cross_barrier(session, cap, arrival, recipient.hand());
        self.give(recipient, result);
    }

    /// Moves on whatever waited for the other side to hear of a refusal.
    #[cold]
    pub(crate) fn go_on_after_refusals(&mut self) {
        self.lines.extend(std::mem::take(&mut self.refusals.waiting_lines));
        self.settle();
        self.resume_choked();
    }

    /// Fails the barriers that have waited too long.
    pub(crate) fn expire_barriers(&mut self, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(spot) = self.parked.expired_barrier(now) {
            slice.waiter()?;
            self.abandon_parked(spot);
            self.lines.push_back(spot.line);
        }
        Ok(())
    }

    pub(crate) fn abandon_parked(&mut self, spot: Spot) {
        let lacks_nothing = |(first, after)| first == spot && self.arrivals.has_passed(after);
        let is_freed_by_break = !self.sessions[spot.line.session()].is_live()
            && !spot.is_message
            && self.parked.first(spot.line).is_some_and(lacks_nothing);
        match self.parked.remove(spot) {
            Item::Message(message) => self.consume(&message.receipt),
            Item::Barrier(passing) if is_freed_by_break => self.open_barrier(spot, passing),
            Item::Barrier(passing) => {
                self.remove_row(spot.line.session(), Resource::Promises);
                self.give(passing.recipient, Err(barrier_failed()));
            }
        }
    }
}
