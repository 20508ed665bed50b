//! A one-way message has started when its turn ends, unless the turn has refused it or forwarded it.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use grano_wire::{Error, ErrorKind, Result};

use super::Counted;
use crate::cap::Session;
use crate::flat;
use crate::turn::{self, Origin, Turn};

/// A one-way message from this node, or the number of another node's.
pub(crate) enum OneWay {
    Local(Counted),
    Remote(u64),
}

thread_local! {
    /// The one whose turn this thread is starting. No thread ends in a turn, so it needs no destructor.
    static STARTING: ManuallyDrop<Cell<Option<OneWay>>> = const { ManuallyDrop::new(Cell::new(None)) };
}

#[inline(always)]
fn replace_starting(message: Option<OneWay>) -> Option<OneWay> {
    STARTING.with(|starting| starting.replace(message))
}

/// Returns what [`end_turn`] puts back, since a simulation runs one turn inside another.
#[inline(always)]
pub(crate) fn begin_turn(message: OneWay) -> Option<OneWay> {
    replace_starting(Some(message))
}

/// Returns whether it has started. Another node is told that by the endpoint.
#[inline(always)]
pub(crate) fn end_turn(outer: Option<OneWay>) -> bool {
    match replace_starting(outer) {
        Some(OneWay::Local(counted)) => counted.clear(),
        Some(OneWay::Remote(_)) => {}
        None => return false,
    }
    true
}

/// The right to say what became of a one-way message. Dropping it leaves that unconfirmed.
pub struct Undecided(Option<Sender>);

enum Sender {
    Local(Counted),
    Remote(Arc<Session>, u64),
    /// A flush, which has arrived once the messages before it have.
    Flush(Box<dyn FnOnce(Option<Error>) + Send + Sync>),
}

/// A [keepsake](crate::Cap::keep_until_dropped) of an object that decides its own messages. It is given each flush, to
/// decide behind them.
#[derive(Clone)]
pub struct FlushTaker(pub Arc<dyn Fn(Undecided) + Send + Sync>);

impl FlushTaker {
    pub(crate) fn take(&self, answer: impl FnOnce(Option<Error>) + Send + Sync + 'static) {
        self.0(Undecided(Some(Sender::Flush(Box::new(answer)))));
    }
}

impl Undecided {
    /// For a method that only passes its message on, and so cannot vouch for its start. Call it before the first wait.
    ///
    /// Absent if that message is a call.
    pub fn of_turn() -> Option<Undecided> {
        turn::with_turn(Turn::take_undecided)
    }

    /// It has reached its real target.
    pub fn arrived(mut self) {
        self.decide(None);
    }

    /// It never left.
    pub fn unsent(mut self, why: &Error) {
        self.decide(Some(why.for_unsent()));
    }

    /// For one that was forwarded as a call.
    pub(crate) fn answered<T>(mut self, result: &Result<T>) {
        self.decide(result.as_ref().err().map(loss_of_call));
    }

    fn decide(&mut self, loss: Option<Error>) {
        match self.0.take() {
            Some(Sender::Local(counted)) => counted.settle(loss.as_ref()),
            Some(Sender::Remote(session, number)) => {
                flat::run(move || session.vat.lock().decide(session.id, number, loss.as_ref()));
            }
            Some(Sender::Flush(answer)) => answer(loss),
            None => {}
        }
    }
}

impl Drop for Undecided {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.decide(Some(Error::new(ErrorKind::OutcomeUnknown, "what was passing it on has stopped")));
        }
    }
}

/// For a call that stands for a one-way message, and whose answer only says whether it started.
fn loss_of_call(error: &Error) -> Error {
    if error.did_not_run() { error.clone() } else { Error::new(ErrorKind::OutcomeUnknown, error.message()) }
}

impl Counted {
    pub(crate) fn answered<T>(self, result: &Result<T>) {
        self.settle(result.as_ref().err().map(loss_of_call).as_ref());
    }
}

impl Turn {
    /// Present if its message is one-way, and its end is no longer to show that this has started.
    pub(crate) fn take_undecided(&self) -> Option<Undecided> {
        (!self.tally.came.wants_reply && !self.tally.is_late.load(Relaxed)).then_some(())?;
        let sender = match (replace_starting(None)?, &self.origin) {
            (OneWay::Local(counted), _) => Sender::Local(counted),
            (OneWay::Remote(number), Origin::Remote(session, ..)) => Sender::Remote(session.clone(), number),
            // This turn is inside another, and its own sender keeps no count.
            (outer, _) => {
                replace_starting(Some(outer));
                return None;
            }
        };
        Some(Undecided(Some(sender)))
    }

    /// Its method will not be called. A caller is told that by its responder.
    #[cold]
    pub(crate) fn refuse_start(&self, why: &Error) {
        if why.kind() == ErrorKind::Invalid && self.tally.came.stake.is_one_way() {
            self.target.hosted().into_iter().for_each(|(_, host)| super::report::invalid(host, why));
        }
        self.take_undecided().into_iter().for_each(|it| it.unsent(why));
    }
}

/// Says that the running turn will not call its method, as when the arguments do not fit. The sender of a one-way
/// message then counts it as not started.
#[cold]
pub fn refuse_start(why: &Error) {
    turn::with_turn(|turn| {
        turn.refuse_start(why);
        Some(())
    });
}
