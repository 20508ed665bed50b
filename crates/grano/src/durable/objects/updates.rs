//! Runs a saved object's async method, which reaches the state only in synchronous steps.

use std::any::Any;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use grano_vat::{Call, Cap, Error, Payload, Reply, Responder, Result, Servant, turn};

use crate::This;
use crate::durable::objects::hearing::Ear;
use crate::durable::objects::order::Order;
use crate::durable::objects::parcel::{Parcel, Stake, misled};
use crate::durable::objects::turns::{Outcome, Saved, Stored};
use crate::durable::posts::Desk;
use crate::glue::{Dispatch, Incoming};
use crate::this::{State, Step};

/// What the method sends joins the object's other output each time that it waits.
pub(in crate::durable) async fn run<O: Stored>(order: Arc<Order>, stake: Arc<Stake>, call: Call) {
    let object = turn::this().expect("a method is running");
    let epoch = order.enter().epoch();
    let undone = order.enter().changes_undone();
    let ear = Ear::new(&order.outbox, O::SHAPE, undone);
    let this = This::<O>::new(Steps { order: order.clone(), object, ear: ear.clone() });
    let mut method =
        pin!(AssertUnwindSafe(O::Interface::call_detached(&this, Incoming(call))).catch_unwind());
    poll_fn(|cx| {
        let poll = || method.as_mut().poll(&mut Context::from_waker(&ear.waker(cx)));
        let (progress, mut output) = order.attend(epoch, poll);
        let mut turn = order.enter();
        turn.take_over(&stake, &mut output);
        let is_misled = ear.is_misled(turn.changes_undone());
        let parcel = Parcel::new(output, (progress.is_ready() || is_misled).then(|| stake.clone()));
        turn.send(match progress {
            Poll::Ready(Err(_)) => parcel.panicked(),
            _ if is_misled => parcel.misled(),
            // It may have found the undone change in a channel.
            Poll::Ready(Ok(())) if turn.changes_undone() != undone => parcel.without_its_answer(),
            _ => parcel,
        });
        turn.leave();
        progress.map(drop)
    })
    .await;
}

struct Steps {
    order: Arc<Order>,
    object: Cap,
    ear: Arc<Ear>,
}

enum Progress<'a, O> {
    AwaitsRollback(Step<'a, O>),
    /// A stop or a move has made its cut, and would not wait for a save.
    TooLate,
    /// With what completes once all that it saw or did is saved, unless that is so already.
    Ran(Outcome, Option<Reply>),
}

impl<O: Stored> State<O> for Steps {
    fn take<'a>(&'a self, mut step: Step<'a, O>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            loop {
                let rollback_ends = self.order.outbox.loss.notified();
                let saved = match self.object.between_turns(|servant| self.try_taking(step, servant))? {
                    Progress::Ran(Err(panic), _) => resume_unwind(panic),
                    Progress::Ran(Ok(()), saved) => saved,
                    Progress::AwaitsRollback(again) => {
                        step = again;
                        rollback_ends.await;
                        continue;
                    }
                    Progress::TooLate => {
                        OptionFuture::from(self.order.outbox.end()).await;
                        return Err(Error::failed("the node is stopping, or the peer is moving"));
                    }
                };
                return if let Some(saved) = saved { saved.await.map(drop) } else { Ok(()) };
            }
        })
    }
}

impl Steps {
    fn try_taking<'a, O: Stored>(
        &self,
        step: Step<'a, O>,
        servant: Option<&mut dyn Servant>,
    ) -> Result<Progress<'a, O>> {
        let (outbox, mut turn) = (&self.order.outbox, self.order.enter());
        outbox.check_in_use()?;
        if self.ear.is_misled(turn.changes_undone()) {
            return Err(misled());
        } else if turn.is_spoiled() {
            return match outbox.gate.is_closed() {
                true => Err(Error::failed("the object was deleted")),
                false => Ok(Progress::AwaitsRollback(step)),
            };
        }
        let saved = servant.and_then(|it| (it as &mut dyn Any).downcast_mut::<Saved<O>>());
        let saved = saved.ok_or_else(|| Error::failed("the object was unloaded"))?;
        let awaited = outbox.begin_step();
        if awaited.is_none() && matches!(step, Step::Update(_)) {
            return Ok(Progress::TooLate);
        }
        // What the method has sent so far must not be passed by what the step sends.
        turn.send(Parcel::new(turn::take_output(), None));

        let desk = matches!(step, Step::Update(_)).then(|| saved.desk());
        let (outcome, mut output) = turn.attempt(|| match &desk {
            Some(desk) => Desk::attend(desk, || step.run(&mut saved.object.0)),
            None => step.run(&mut saved.object.0),
        });
        saved.settle_reading(&mut turn, desk.is_none() && outcome.is_err());
        let has_changed = desk.is_some_and(|desk| saved.settle(&mut turn, desk, outcome.is_err()));
        let is_saved = (outcome.is_ok() && !(output.is_empty() && outbox.is_idle())).then(|| {
            let (responder, reply) = Responder::pair();
            output.append(turn::hold_output(|| responder.reply(Ok(Payload::default()))).1);
            reply
        });
        let parcel = Parcel::new(output, None);
        turn.send(if outcome.is_ok() { parcel.of_a_turn(has_changed) } else { parcel.panicked() });
        // The method may block its thread before it next waits.
        outbox.release_later();
        Ok(Progress::Ran(outcome, is_saved))
    }
}
