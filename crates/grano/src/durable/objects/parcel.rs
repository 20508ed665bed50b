//! A saved object's output on its way out, and what those who wait for it are told if it cannot leave.

use std::sync::Arc;

use grano_vat::turn::Output;
use grano_vat::{Call, Error, ErrorKind, Payload, Responder, Result};
use parking_lot::Mutex;

use crate::Peer;

const WITHHELD: &str = "the answer was withheld: it may show another call's change, which is not saved";

pub(in crate::durable) fn misled() -> Error {
    Error::failed(
        "the method was cut short by another call's panic, since a channel may have told it of that call's change. Its \
         earlier steps stand. A `grano::Watch` in the channel's place would let it run on",
    )
}

/// One call of a saved object. Its caller can be told an error through this, whatever its method is doing.
#[derive(Default)]
pub(in crate::durable) struct Stake {
    /// Until it has been answered, with what counts it as owed.
    caller: Mutex<Option<(Responder, Arc<()>)>>,
}

impl Stake {
    pub fn of(call: &mut Call, owed: &Arc<()>) -> Arc<Self> {
        let stake = Arc::<Self>::default();
        if call.responder.wants_reply() {
            let relay = stake.clone();
            let caller = call.responder.intercept(move |result| relay.answer(result));
            *stake.caller.lock() = Some((caller, owed.clone()));
        }
        stake
    }

    pub fn answer(&self, result: Result<Payload>) {
        let caller = self.caller.lock().take();
        if let Some((responder, _owed)) = caller {
            responder.pass_on(result);
        }
    }
}

/// What one step of a method or of its late answer has sent.
pub(in crate::durable) struct Parcel {
    pub output: Output,
    /// The call that fails if this cannot leave.
    pub stake: Option<Arc<Stake>>,
    role: Role,
    /// It shares the fate of a change that a one-way message has made.
    is_owed: bool,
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
    /// Without this, the messages and resolutions leave all the same.
    for_others: Option<Error>,
}

impl Refusal {
    fn new(for_caller: Error, for_others: Error) -> Self {
        Self { for_caller, for_others: Some(for_others) }
    }
}

impl Parcel {
    pub fn new(output: Output, stake: Option<Arc<Stake>>) -> Self {
        Self { output, stake, role: Role::Witness, is_owed: false, refusal: None }
    }

    /// For a turn that may have changed the state, and so shares the fate of that change.
    pub fn of_a_turn(self, has_changed: bool) -> Self {
        let role = if has_changed { Role::Maker } else { Role::Witness };
        Self { role, is_owed: has_changed && grano_vat::is_owed_work(), ..self }
    }

    pub fn blind(self) -> Self {
        Self { role: Role::Blind, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.output.is_empty() && self.stake.is_none()
    }

    pub fn panicked(self) -> Self {
        self.undone(Error::failed("the method panicked"))
    }

    pub fn undone(self, why: Error) -> Self {
        Self { refusal: Some(Refusal::new(why.clone(), why)), ..self }
    }

    /// For a late answer, which may have heard of a change that a panic has undone.
    pub fn undone_by_a_panic(self) -> Self {
        Self { refusal: Some(Refusal::new(Error::failed(WITHHELD), Error::failed(WITHHELD))), ..self }
    }

    /// The same for an async method, whose own updates and messages stand.
    pub fn without_its_answer(self) -> Self {
        let why = format!("the method ran and its changes stand, but {WITHHELD}");
        let refusal = Refusal { for_caller: Error::failed(why), for_others: None };
        Self { refusal: Some(refusal), ..self }
    }

    /// For one that is known to have heard of it.
    pub fn misled(self) -> Self {
        Self { refusal: Some(Refusal::new(misled(), misled())), ..self }
    }

    /// Only those who made a lost change are told that it was undone. Any other call's own change may be saved.
    fn refusal_for(&self, loss: Error) -> Option<Refusal> {
        // This kind says that the reference is broken. A failed save has closed the object's gate, and a panic has not.
        let withheld = Error::new(ErrorKind::OutcomeUnknown, WITHHELD);
        match self.role {
            Role::Maker => Some(Refusal::new(loss, withheld)),
            Role::Witness => Some(Refusal::new(withheld.clone(), withheld)),
            Role::Blind => None,
        }
    }

    /// `failure` is that of an earlier save.
    pub fn let_out(mut self, peer: &Peer, failure: Option<Error>) {
        if self.is_owed && failure.is_some() {
            peer.raw().note_lost();
        }
        let own = self.refusal.take().filter(|it| it.for_others.is_some() || failure.is_none());
        let Some(Refusal { for_caller, for_others }) = own.or_else(|| self.refusal_for(failure?)) else {
            return self.output.release(peer.raw());
        };
        self.stake.inspect(|stake| stake.answer(Err(for_caller.clone())));
        match for_others {
            Some(for_others) => self.output.fail(&for_caller, &for_others),
            None => self.output.release(peer.raw()),
        }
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
