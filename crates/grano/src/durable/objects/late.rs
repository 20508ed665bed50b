//! Runs what a saved object's method has left for later, such as a long poll.
//!
//! That may hear of any change through a channel, so it takes turns with the methods, and its output waits as theirs does.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use grano_vat::turn::{LateAnswer, Output, Remainder};

use crate::durable::objects::order::{Epoch, Order};
use crate::durable::objects::parcel::{Parcel, Stake};

/// Polls it once, before it has a task.
pub(in crate::durable) fn begin(late: &mut LateAnswer) -> Poll<()> {
    poll(late, &mut Context::from_waker(Waker::noop()))
}

fn poll(late: &mut LateAnswer, cx: &mut Context<'_>) -> Poll<()> {
    catch_unwind(AssertUnwindSafe(|| late.future.as_mut().poll(cx))).unwrap_or(Poll::Ready(()))
}

pub(in crate::durable) async fn finish(order: Arc<Order>, stake: Arc<Stake>, epoch: Epoch, late: LateAnswer) {
    let mut late = Some(late);
    loop {
        let loss = order.outbox.loss.notified();
        let steps = poll_fn(|cx| {
            let mut turn = order.enter();
            let (has_failed, is_undone) = (order.outbox.has_failed(), turn.epoch() != epoch);
            let running = late.as_mut().expect("it is not polled after its end");
            let rest = running.rest;
            let may_show_lost_change = match rest {
                Remainder::Work => has_failed || is_undone,
                Remainder::Message => has_failed,
                Remainder::Answer => false,
            };
            let progress = if may_show_lost_change {
                // It is dropped once its caller has been told why.
                let mut output = Output::default();
                output.late = late.take();
                let parcel = Parcel::new(output, Some(stake.clone()));
                turn.send(if has_failed { parcel } else { parcel.undone_by_a_panic() });
                Poll::Ready(())
            } else {
                let (progress, output) = order.attend(epoch, || poll(running, cx));
                let stake = (!output.is_empty()).then(|| stake.clone());
                let parcel = Parcel::new(output, stake);
                turn.send(if rest == Remainder::Answer { parcel.blind() } else { parcel });
                progress
            };
            turn.leave();
            progress
        });
        tokio::select! {
            biased;
            () = steps => return,
            () = loss => {}
        }
    }
}
