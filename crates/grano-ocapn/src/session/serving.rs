//! The other side's messages once they have been passed on, and their end with the session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{BoxFuture, join, join_all};
use futures_util::stream::FuturesUnordered;
use grano_vat::{Cap, Control, ErrorKind, Payload, Responder, Result, turn};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use super::Session;
use super::party::Party;
use crate::budget::Budget;
use crate::handle::{Asked, Command, Reply};
use crate::value::broken;

/// How long the messages of a peer that has said goodbye may wait for the results that they were sent to or
/// with, once the methods that owe those have started.
const LINGER: Duration = Duration::from_secs(30);
/// Most have started by then, so nobody need be asked.
const FIRST_LOOK: Duration = Duration::from_secs(1);
const BARRIER_RETRY: Duration = Duration::from_millis(50);

/// Their calls and listens whose outcome is a promise that has not settled.
pub(super) type Waits = FuturesUnordered<BoxFuture<'static, (Reply, Result<Payload>)>>;

#[derive(Default)]
pub(super) struct Calls {
    pub party: Arc<Party>,
    /// Those with no outcome yet, by their numbers, each with its target.
    running: BTreeMap<u64, (Arc<Control>, Cap)>,
    /// The answers that messages have as arguments, until each is known or its message has been dropped.
    pub passed: FuturesUnordered<BoxFuture<'static, ()>>,
}

impl Calls {
    pub fn of(party: Arc<Party>) -> Self {
        Self { party, ..Self::default() }
    }

    pub fn deliver(&mut self, target: &Cap, call: Payload, responder: Responder) -> Result<()> {
        let (number, send) = (self.party.next_number(), || self.party.send(target, call, responder));
        let (queued, controls) = turn::with_options(turn::Options::default(), send);
        self.running.extend(controls.into_iter().next().map(|control| (number, (control, target.clone()))));
        queued
    }

    /// The next message has this answer as an argument.
    pub fn pass(&mut self, answer: &Cap, budget: &Arc<Budget>) {
        if answer.is_pending() {
            let (party, number) = (self.party.clone(), self.party.next_number());
            let (answer, charge) = (answer.clone(), budget.charge(0));
            self.passed.push(Box::pin(async move {
                let _charge = charge;
                tokio::select! {
                    _ = answer.resolved() => {}
                    () = party.dropped(number) => {}
                }
            }));
        }
    }

    pub fn finish(&mut self, number: u64) {
        self.running.remove(&number);
    }

    /// Completes [`LINGER`] after the calls whose objects are known have started.
    fn patience(&self) -> impl Future<Output = ()> + use<> {
        let targets = self.running.values().map(|(_, target)| target).filter(|target| !target.is_pending());
        let targets: BTreeMap<_, _> = targets.map(|it| (it.path_hash(), it.clone())).collect();
        async move {
            sleep(FIRST_LOOK).await;
            join_all(targets.values().map(after_earlier_starts)).await;
            drop(targets);
            sleep(LINGER).await;
        }
    }

    /// Tells each method that its caller has gone. Another node does not know that a call with no one-way message
    /// behind it is not to start, so that is cancelled. To leave no gap, the last goes first.
    fn abandon(self) {
        for (number, (call, _)) in self.running.into_iter().rev() {
            if call.is_sent() && !self.party.is_followed(number) { call.cancel() } else { call.orphan() }
        }
    }
}

/// A call that names no method is refused when its turn comes.
async fn after_earlier_starts(target: &Cap) {
    while target.call(Payload::default()).await.is_err_and(|error| error.kind() == ErrorKind::Overloaded)
        && target.failure().is_none()
    {
        sleep(BARRIER_RETRY).await;
    }
}

impl Session {
    /// Sees the other side's messages out, once the session is over.
    pub(super) fn wind_up(&mut self, mut queue: UnboundedReceiver<Command>) {
        let (mut calls, mut waits) = (std::mem::take(&mut self.calls), std::mem::take(&mut self.waits));
        let (objects, peer) = (self.endpoint.objects.clone(), self.handle.locator.clone());
        let resolve = move |(reply, outcome): (Reply, Result<Payload>)| {
            if let Some((_, answer)) = reply.answer {
                let keep = |value| objects.promised(value, Some(reply.charge));
                answer.resolve(outcome.map_or_else(|error| broken(&error), keep));
            }
        };
        // Not among the endpoint's tasks, since a stop would drop the commands unanswered.
        self.endpoint.runtime.spawn(async move {
            let (party, passed) = (calls.party.clone(), std::mem::take(&mut calls.passed));
            let mut seen_out = Box::pin(join(party.seen_out(), passed.collect::<()>()));
            let (mut patience, mut has_moved) = (Box::pin(calls.patience()), false);
            loop {
                let (reply, outcome) = tokio::select! {
                    biased;
                    _ = &mut seen_out => break,
                    Some(settled) = waits.next() => settled,
                    Some(command) = queue.recv() => match command {
                        Command::Answered(reply, outcome) => (reply, outcome),
                        other => {
                            other.refuse();
                            continue;
                        }
                    },
                    () = &mut patience => {
                        // An answer may have let further calls go to their objects.
                        if std::mem::take(&mut has_moved) {
                            patience.set(calls.patience());
                            continue;
                        }
                        tracing::warn!(%peer, "a peer's last messages needed results that never came");
                        break;
                    }
                };
                if let Asked::Call(number) = reply.asked {
                    calls.finish(number);
                }
                has_moved = true;
                resolve((reply, outcome));
            }
            drop((patience, seen_out));
            queue.close();
            while let Some(command) = queue.recv().await {
                command.refuse();
            }
            drop(waits);
            calls.abandon();
        });
    }
}
