//! One-way messages on an answer are dropped if that fails. Their sender must not take them for delivered.

use std::{future::pending, sync::Arc};

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use grano_vat::{Cap, Error, ErrorKind};
use tokio::time::timeout;

use super::losses::FOR_GOODBYE;
use crate::budget::Budget;

#[derive(Default)]
pub(super) struct PipedSends {
    /// Each ends with whether its call has a resolver, and with its failure.
    answers: FuturesUnordered<BoxFuture<'static, (bool, Option<Error>)>>,
    /// The first loss that the peer has not heard of.
    loss: Option<String>,
}

fn describe(why: &Error) -> String {
    format!("a one-way message went to a result that failed, so fetch it again: {}", why.message())
}

impl PipedSends {
    pub fn watch(&mut self, answer: Cap, is_told: bool, budget: &Arc<Budget>) {
        let charge = budget.charge(0);
        self.answers.push(Box::pin(async move {
            let _charge = charge;
            // Nobody hears of a one-way message that was revoked.
            let is_loss = |why: &Error| !matches!(why.kind(), ErrorKind::Revoked | ErrorKind::Refused);
            (is_told, answer.settled().await.err().filter(is_loss))
        }));
    }

    /// Completes with a reason to end the session. A method's own failure is none, and waits for the goodbye.
    pub async fn lost(&mut self) -> String {
        while let Some(outcome) = self.answers.next().await {
            let (false, Some(why)) = outcome else { continue };
            self.loss.get_or_insert_with(|| describe(&why));
            if why.is_broken() || why.kind() == ErrorKind::Overloaded {
                return describe(&why);
            }
        }
        pending().await
    }

    /// What to say in place of a clean close. No resolver is told anything after a goodbye.
    pub async fn last_word(mut self) -> Option<String> {
        let first = async {
            while self.loss.is_none() {
                self.loss = self.answers.next().await?.1.as_ref().map(describe);
            }
            self.loss
        };
        timeout(FOR_GOODBYE, first).await.ok()?
    }
}
