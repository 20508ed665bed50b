//! The methods of an object that another node may bring back end with their term, or at the cut that comes before that.
//!
//! So no old instance works beside the next, and no caller waits for one that takes no more messages. Other objects
//! stay in service, where a method that was dropped would leave half a change.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use grano_proto::interrupted;
use grano_proto::rules::Rule;

use crate::call::Responder;
use crate::cap::BoxFuture;
use crate::gate::tenure::{Errand, Tenure};
use crate::peer::Peer;
use crate::turn::Turn;
use crate::wait::until;

scoped_tls::scoped_thread_local!(static UNANSWERED: RefCell<Vec<Responder>>);

/// One method that goes on after its turn, and must end so.
pub(crate) struct Lifetime {
    host: Arc<Peer>,
    tenure: Arc<Tenure>,
    /// Its caller's reference may follow.
    pub follows: bool,
    /// A move waits until the method has been dropped.
    _errand: Errand,
}

impl Tenure {
    /// Completes at a move's cut, or at its end.
    pub async fn until_cut(&self) {
        until(&self.changed, || self.has_stopped_work() || self.is_ended()).await;
    }
}

impl Turn {
    #[inline]
    pub(crate) fn lifetime(&self) -> Option<Lifetime> {
        let (object, host) = self.target.hosted().filter(|_| self.target.gates().needs_lease())?;
        let tenure = self.target.gates().tenures().find(|it| it.tenant() == Some(host.id))?;
        (object.giver() != object.id() && Rule::EndMethodsAtCut.holds()).then(|| Lifetime {
            host: host.clone(),
            tenure: tenure.clone(),
            follows: self.target.lasting_name().is_some(),
            _errand: tenure.errand(),
        })
    }
}

impl Lifetime {
    /// Runs the method up to its first wait in any case, since it counts as started.
    pub async fn limit(self, mut method: BoxFuture<'static>) {
        let tenure = self.tenure.clone();
        let mut end = pin!(tenure.until_cut());
        let mut has_begun = false;
        let is_cut_short = poll_fn(|cx| {
            if has_begun && end.as_mut().poll(cx).is_ready() {
                return Poll::Ready(true);
            } else if method.as_mut().poll(cx).is_ready() {
                return Poll::Ready(false);
            }
            if std::mem::replace(&mut has_begun, true) {
                Poll::Pending
            } else {
                end.as_mut().poll(cx).map(|()| true)
            }
        });
        if is_cut_short.await {
            let unanswered = RefCell::default();
            UNANSWERED.set(&unanswered, || drop(method));
            self.answer(unanswered.into_inner());
        }
    }

    /// A caller whose reference does not follow hears of that break, once it has come.
    fn answer(&self, callers: Vec<Responder>) {
        let fail =
            move |why: grano_wire::Error| callers.into_iter().for_each(|it| it.pass_on(Err(why.clone())));
        if self.follows && !self.tenure.is_ended() {
            return fail(interrupted());
        }
        let tenure = self.tenure.clone();
        let waiting = async move {
            until(&tenure.changed, || tenure.is_ended()).await;
            fail(tenure.failure().expect("it has ended").for_started());
        };
        self.host.vat.spawn(waiting).detach();
    }
}

impl Responder {
    /// For one that is being dropped. Returns whether that is with such a method, which then answers it.
    pub(crate) fn is_cut_short(&mut self) -> bool {
        UNANSWERED
            .is_set()
            .then(|| UNANSWERED.with(|it| it.borrow_mut().push(std::mem::take(self))))
            .is_some()
    }
}
