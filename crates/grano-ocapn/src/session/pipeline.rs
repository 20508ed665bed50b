//! Our calls on results that have yet to come, and their order once the result is here.
//!
//! Such calls go to the peer's `desc:answer`. If the result is not the peer's own object, the peer forwards
//! them, and a call that went straight to the result could overtake them. OCapN has no flush, so we ask for
//! the result again with `op:listen`. That answer, or the deposit behind it, follows what was forwarded.

use std::{future::pending, mem::take, ptr, sync::Arc, time::Duration};

use grano_vat::{Cap, Payload, Responder, Result};
use tokio::{sync::Semaphore, time::sleep};

use super::{Command, Handle, Session};
use crate::{
    objects::Objects,
    op::{Position, Target},
    origin::Origin,
    proxy::after_earlier_messages,
};

/// OCapN has no credit, and the peer must keep these until it has the result. Further messages wait here, and
/// slow their sender.
const MOST_BYTES_AHEAD: u32 = 256 << 10;
const PIPE_RETRY: Duration = Duration::from_millis(5);

/// One of our calls whose caller holds a promise for the result.
struct Question {
    session: Arc<Handle>,
    objects: Arc<Objects>,
    answer: Position,
    /// Takes the promise's messages to the answer, which is released when this goes.
    proxy: Cap,
}

impl Session {
    /// Returns the position of the call's resolver and answer. `may_be_data` lets the promise have any value.
    pub(super) fn pipeline(&mut self, responder: Responder, may_be_data: bool) -> Position {
        let ((resolver, outcome), sent) = (Responder::pair(), Arc::new(Semaphore::new(0)));
        let answer = self.export_resolver(resolver, false);
        let (session, objects) = (self.handle.clone(), self.endpoint.objects.clone());
        let origin = Origin::new(session.clone(), Target::Answer(answer));
        let question =
            Question { proxy: objects.answer(origin.clone(), sent.clone()), session, objects, answer };
        responder.pipeline(question.proxy.clone());
        let mut unsent = Some(self.endpoint.unsent.token());
        // It ends with the session, which says why better than a cancellation would.
        self.endpoint.runtime.spawn(async move {
            let send_ahead = async {
                let flushing = &question.session.flushing;
                if flushing.run_until_cancelled(sent.acquire_many(MOST_BYTES_AHEAD)).await.is_some() {
                    responder.stop_pipelining();
                    flushing.cancelled().await;
                }
                // The endpoint is stopping, so all that waits goes ahead, as the proxy has room for it.
                while responder.has_parked() {
                    responder.pipeline(question.proxy.clone());
                    sleep(PIPE_RETRY).await;
                }
                let _ = after_earlier_messages(&question.proxy).await;
                unsent = None;
                pending().await
            };
            let outcome = tokio::select! {
                outcome = outcome => outcome,
                never = send_ahead => never,
            };
            let outcome = match (responder.stop_pipelining(), outcome) {
                (true, Ok(result)) => question.flush(result).await.map_err(|error| error.for_started()),
                (_, outcome) => outcome,
            };
            // After a failure they are dropped, and so stay unconfirmed.
            let piped = take(&mut *origin.piped.lock());
            if outcome.is_ok() && !piped.is_empty() {
                question.session.command(Command::Decide(piped));
            }
            responder.reply(outcome.map(|value| if may_be_data { question.boxed(value) } else { value }));
            drop(unsent);
        });
        answer
    }
}

impl Question {
    /// The result, once no message to it can overtake those that went to the answer.
    async fn flush(&self, result: Payload) -> Result<Payload> {
        after_earlier_messages(&self.proxy).await?;
        // Through one of our promises, even the peer's own object is reached by forwarding.
        let is_direct = |cap: &Cap| ptr::eq(cap, cap.shortest()) && self.objects.is_from(cap, &self.session);
        if result.as_cap().is_none_or(is_direct) {
            return Ok(result);
        }
        drop(result);
        let (responder, again) = Responder::pair();
        self.session.command(Command::Listen { answer: self.answer, responder });
        again.await
    }

    fn boxed(&self, value: Payload) -> Payload {
        let charge = self.session.budget.charge_for(&value);
        Payload::of_cap(self.objects.promised(value, Some(charge)))
    }
}
