//! A saved object's output on its way out, and what those who wait for it are told if it cannot leave.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use grano_vat::turn::Output;
use grano_vat::{Call, Error, ErrorKind, Pause, Payload, Responder, Result};
use parking_lot::Mutex;

use crate::Peer;

/// One call of a saved object. Its caller can be told an error through this, whatever its method is doing.
#[derive(Default)]
pub(super) struct Stake {
    /// Until it has been answered, with what counts it as owed.
    caller: Mutex<Option<(Responder, Arc<()>)>>,
    /// Alive while its caller is a waiting method of the same object.
    waiter: Weak<()>,
    /// Nobody would hear that it had been undone.
    is_one_way: bool,
    has_changed: AtomicBool,
    /// What its method sent at its end waits for another method's change to be whole.
    pub is_deferred: AtomicBool,
    /// So does its late answer, which is not polled meanwhile.
    pub is_parked: AtomicBool,
    /// Its caller has been told that this takes too long.
    pub is_overdue: AtomicBool,
    /// Keeps the next method from starting until the late answer has had its turn.
    pub precedence: Mutex<Option<Arc<Pause>>>,
}

impl Stake {
    pub fn of(call: &mut Call, owed: &Arc<()>) -> Arc<Self> {
        let waiter = call.responder.waiter().cloned().unwrap_or_default();
        let stake = Arc::new(Self { waiter, is_one_way: !call.responder.wants_reply(), ..Self::default() });
        if call.responder.wants_reply() {
            let relay = stake.clone();
            let caller = call.responder.intercept(move |result| relay.answer(result));
            *stake.caller.lock() = Some((caller, owed.clone()));
        }
        stake
    }

    fn answer(&self, result: Result<Payload>) {
        let caller = self.caller.lock().take();
        if let Some((responder, _owed)) = caller {
            responder.pass_on(result);
        }
    }

    /// Whether the answer stays within the object.
    pub fn is_own(&self) -> bool {
        self.waiter.strong_count() > 0
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    pub fn note_change(&self) {
        self.has_changed.store(true, Relaxed);
    }
}

/// What one step of a method or of its late answer has sent.
pub(super) struct Parcel {
    pub output: Output,
    /// The call that fails if this cannot leave.
    pub stake: Option<Arc<Stake>>,
    role: Role,
    refusal: Option<Refusal>,
}

/// How a parcel stands to the changes that are not saved yet.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Maker,
    Witness,
    /// It only passes on another call's answer.
    Blind,
}

struct Refusal {
    for_caller: Error,
    for_promises: Error,
    for_calls: Error,
}

impl Refusal {
    fn new(for_caller: Error, for_others: Error) -> Self {
        Self { for_caller, for_promises: for_others.clone(), for_calls: for_others }
    }
}

impl Parcel {
    pub fn new(output: Output, stake: Option<Arc<Stake>>) -> Self {
        Self { output, stake, role: Role::Witness, refusal: None }
    }

    /// For the end of a method, which shares the fate of that method's change.
    pub fn of_its_method(self) -> Self {
        let has_changed = self.stake.as_ref().is_some_and(|stake| stake.has_changed());
        Self { role: if has_changed { Role::Maker } else { Role::Witness }, ..self }
    }

    pub fn blind(self) -> Self {
        Self { role: Role::Blind, ..self }
    }

    /// Another parcel of the same step.
    pub fn with(&self, output: Output) -> Self {
        Self { output, stake: self.stake.clone(), role: self.role, refusal: None }
    }

    pub fn is_empty(&self) -> bool {
        self.output.is_empty() && self.stake.is_none()
    }

    pub fn is_of_one_way(&self) -> bool {
        self.stake.as_ref().is_some_and(|stake| stake.is_one_way)
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.is_some()
    }

    pub fn panicked(self) -> Self {
        let error = Error::failed("the method panicked");
        Self { refusal: Some(Refusal::new(error.clone(), error)), ..self }
    }

    pub fn undone_by_a_panic(self) -> Self {
        let undone =
            "the call was undone, because a method that ran beside it panicked halfway through a change";
        Self { refusal: self.refusal_for(Error::failed(undone), ErrorKind::Failed), ..self }
    }

    /// Only those who made a lost change are told that it was undone. Any other call's own change may be saved.
    fn refusal_for(&self, loss: Error, kind: ErrorKind) -> Option<Refusal> {
        let withheld = Error::new(
            kind,
            "the answer was withheld: it may show another call's change, which is not saved",
        );
        match self.role {
            Role::Maker => Some(Refusal::new(loss, withheld)),
            Role::Witness => Some(Refusal::new(withheld.clone(), withheld)),
            Role::Blind => None,
        }
    }

    /// Takes out all that somebody may be waiting for, to fail with no data. See [`Output::take_awaited`].
    pub fn take_overdue(&mut self, calls: bool, why: &str) -> Self {
        let for_caller =
            Error::new(ErrorKind::TimedOut, format!("the method ran, but nothing is saved yet: {why}"));
        let for_calls = Error::new(ErrorKind::Cancelled, format!("the call waited for a save: {why}"));
        let refusal = Some(Refusal { for_promises: for_caller.clone(), for_caller, for_calls });
        Self { refusal, output: self.output.take_awaited(calls), stake: self.stake.clone(), role: self.role }
    }

    /// `failure` is that of an earlier save.
    pub fn let_out(mut self, peer: &Peer, failure: Option<Error>) {
        let refusal = self.refusal.take().or_else(|| self.refusal_for(failure?, ErrorKind::OutcomeUnknown));
        let Some(Refusal { for_caller, for_promises, for_calls }) = refusal else {
            return self.output.release(peer.raw());
        };
        self.stake.inspect(|stake| stake.answer(Err(for_caller.clone())));
        self.output.fail(&for_caller, &for_promises, &for_calls);
    }
}

#[cfg(test)]
mod tests {
    use grano_vat::{Cap, Gate, GateSpec, Method, Servant, turn};

    use super::*;
    use crate::testing::Network;

    /// Answers each call with itself, and lets that out during the next call.
    struct Slow(Peer, Mutex<Option<Parcel>>);

    impl Servant for Slow {
        fn method(&self, _: &str) -> Option<Method> {
            Some(Method { index: 0, exclusive: false, is_async: false })
        }

        fn call(&self, mut call: Call) {
            let stake = Stake::of(&mut call, &Arc::default());
            let answer = || call.responder.reply(Ok(Payload::of_cap(turn::this().unwrap())));
            let earlier = self.1.lock().replace(Parcel::new(turn::hold_output(answer).1, Some(stake)));
            earlier.into_iter().for_each(|parcel| parcel.let_out(&self.0, None));
        }
    }

    #[tokio::test]
    async fn a_reply_that_leaves_during_another_call_takes_no_gate_from_it() -> Result<()> {
        let network = Network::new();
        let carol = network.peer().await;
        let object = carol.raw().host(Box::new(Slow(carol.clone(), Mutex::default())));
        let [alices, bobs] =
            [(); 2].map(|()| Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() }));
        let found = object.through(&alices)?.call(Payload::call("itself"));
        object.through(&bobs)?.send(Payload::call("itself"))?;
        let found: Cap = found.await?.into_cap()?;
        assert!(found.gates().iter().map(Arc::as_ptr).eq([Arc::as_ptr(&alices)]));
        Ok(())
    }
}
