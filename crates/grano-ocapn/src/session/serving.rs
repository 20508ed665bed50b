//! The other side's messages once they have been passed on, and their end with the session.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use grano_vat::{Cap, Control, ErrorKind, Party, Payload, Responder, Result, turn};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{sleep, timeout},
};

use super::Session;
use crate::{
    handle::{Command, Reply},
    value::broken,
};

/// How long the one-way messages of a peer that has said goodbye may wait for the results that they were sent to.
const LINGER: Duration = Duration::from_secs(30);
const BARRIER_RETRY: Duration = Duration::from_millis(50);

/// Their calls and listens whose outcome is a promise that has not settled.
pub(super) type Waits = FuturesUnordered<BoxFuture<'static, (Reply, Result<Payload>)>>;

#[derive(Default)]
pub(super) struct Calls {
    pub party: Arc<Party>,
    /// Those with no outcome yet, by their numbers, each with its target if that may be on another node.
    running: BTreeMap<u64, (Arc<Control>, Option<Cap>)>,
}

impl Calls {
    pub fn deliver(&mut self, target: &Cap, call: Payload, responder: Responder) -> Result<()> {
        let (number, send) = (self.party.next_number(), || self.party.send(target, call, responder));
        let (queued, controls) = turn::with_options(turn::Options::default(), send);
        let far = target.local_peer().is_none().then(|| target.clone());
        self.running.extend(controls.into_iter().next().map(|control| (number, (control, far))));
        queued
    }

    pub fn finish(&mut self, number: u64) {
        self.running.remove(&number);
    }

    /// Tells each method that its caller has gone. Another node hears of that only as a cancellation, which must
    /// leave no gap: so the last call goes first, and one with a one-way message behind it goes once it has started.
    async fn abandon(self) {
        let followed = FuturesUnordered::new();
        for (number, (call, far)) in self.running.into_iter().rev() {
            match far.filter(|_| call.is_sent()) {
                None => call.orphan(),
                Some(target) if self.party.has_sent_out_after(number) => followed.push(async move {
                    after_earlier_starts(&target).await;
                    call.cancel();
                }),
                Some(_) => call.cancel(),
            }
        }
        followed.collect().await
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
    pub(super) fn wind_up(&mut self, mut queue: UnboundedReceiver<Command>, said_goodbye: bool) {
        let (calls, mut waits) = (std::mem::take(&mut self.calls), std::mem::take(&mut self.waits));
        let objects = self.endpoint.objects.clone();
        let resolve = move |(reply, outcome): (Reply, Result<Payload>)| {
            if let Some((_, answer)) = reply.answer {
                let keep = |value| objects.promised(value, Some(reply.charge));
                answer.resolve(outcome.map_or_else(|error| broken(&error), keep));
            }
        };
        // Not among the endpoint's tasks, since a stop would drop the commands unanswered.
        self.endpoint.runtime.spawn(async move {
            let linger = async {
                loop {
                    tokio::select! {
                        () = calls.party.sends_started() => break,
                        Some(settled) = waits.next() => resolve(settled),
                        Some(command) = queue.recv() => match command {
                            Command::Answered(reply, outcome) => resolve((reply, outcome)),
                            other => other.refuse(),
                        },
                    }
                }
            };
            let _ = timeout(if said_goodbye { LINGER } else { Duration::ZERO }, linger).await;
            queue.close();
            while let Some(command) = queue.recv().await {
                command.refuse();
            }
            drop(waits);
            calls.abandon().await;
        });
    }
}
