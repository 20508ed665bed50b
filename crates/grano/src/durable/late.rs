//! Runs what a saved object's method has left for later, such as a long poll.
//!
//! That may hear of any change through a channel, so it takes turns with the methods, and its output waits as theirs does.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use grano_vat::turn::{LateAnswer, Output};

use super::overlap::{Overlap, Turn};
use super::parcel::{Parcel, Stake};

/// Polls it once, before it has a task.
pub(super) fn begin(late: &mut LateAnswer) -> Poll<()> {
    poll(late, &mut Context::from_waker(Waker::noop()))
}

fn poll(late: &mut LateAnswer, cx: &mut Context<'_>) -> Poll<()> {
    catch_unwind(AssertUnwindSafe(|| late.future.as_mut().poll(cx))).unwrap_or(Poll::Ready(()))
}

pub(super) async fn finish(overlap: Arc<Overlap>, stake: Arc<Stake>, late: LateAnswer) {
    let mut late = Some(late);
    loop {
        let loss = overlap.outbox.loss.notified();
        let steps = poll_fn(|cx| {
            let mut turn = overlap.enter();
            let precedence = stake.precedence.lock().take();
            let progress = step(&mut turn, &stake, &mut late, overlap.outbox.has_failed(), cx);
            turn.leave();
            drop(precedence);
            progress
        });
        tokio::select! {
            biased;
            () = steps => return,
            () = loss => {}
        }
    }
}

fn step(
    turn: &mut Turn<'_>,
    stake: &Arc<Stake>,
    slot: &mut Option<LateAnswer>,
    has_failed: bool,
    cx: &mut Context<'_>,
) -> Poll<()> {
    let late = slot.as_mut().expect("it is not polled after its end");
    let is_work = late.is_work;
    if is_work && (turn.is_spoiled || has_failed) {
        // It is dropped once its caller has been told why.
        let mut output = Output::default();
        output.late = slot.take();
        let parcel = Parcel::new(output, Some(stake.clone()));
        if has_failed {
            turn.send(parcel)
        } else {
            turn.send_undone(parcel)
        }
        return Poll::Ready(());
    }
    // A message of its would be held, and would hold up any that the halfway method awaits on that reference.
    if is_work && turn.halfway > 0 && !stake.is_own() && !stake.is_overdue.load(Relaxed) {
        turn.deferral().park(stake, cx.waker());
        return Poll::Pending;
    }
    let (progress, output) = turn.run(stake, || poll(late, cx));
    if !output.is_empty() {
        let parcel = Parcel::new(output, Some(stake.clone()));
        match is_work {
            true => turn.send_saved(parcel, progress.is_pending()),
            false if stake.is_deferred.load(Relaxed) => turn.send(parcel.blind()),
            false => turn.send_unsaved(parcel.blind()),
        }
    }
    progress
}
