//! An *instance* is an object that another node may bring back. Its methods end with its term, or at the cut that comes
//! before that, and it is never used again.
//!
//! So no old instance works beside the next. Other objects stay in service, where a method that was dropped would leave
//! half a change. Their methods run on, but a caller whose reference has ended with a term is not left waiting.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use grano_proto::rules::Rule;
use grano_proto::{TICK, interrupted};

use crate::call::Responder;
use crate::cap::object::{Pause, WeakCap};
use crate::cap::{BoxFuture, Cap};
use crate::gate::tenure::{Errand, Tenure};
use crate::peer::Peer;
use crate::turn::Turn;
use crate::wait::{any, until};

scoped_tls::scoped_thread_local!(static UNANSWERED: RefCell<Vec<Responder>>);

/// The keepsake of an object that the program has made, and can reach behind no gate.
#[derive(Clone)]
struct InHand(Option<Arc<Tenure>>);

/// One method of an instance that goes on after its turn.
pub(crate) struct Lifetime {
    host: Arc<Peer>,
    tenure: Arc<Tenure>,
    /// Its caller's reference may follow.
    pub follows: bool,
    /// Present if the program can reach its object.
    in_hand: Option<WeakCap>,
    work: Errand,
}

impl Tenure {
    /// Completes at a move's cut, or at its end.
    pub async fn until_cut(&self) {
        until(&self.changed, || self.has_stopped_work() || self.is_ended()).await;
    }

    async fn until_ended(&self) {
        until(&self.changed, || self.is_ended()).await;
    }
}

impl Cap {
    /// For a hosted object that the program has made: says whose instance it is, or that it may outlast any.
    pub fn set_term(&self, tenure: Option<Arc<Tenure>>) {
        self.keep_until_dropped(InHand(tenure));
    }

    /// Whether another peer may have a reference to this local object that no ledger's move ends, and that still works.
    pub fn may_be_held(&self) -> bool {
        self.was_given_for_good() && self.hosted().is_some_and(|(_, host)| !host.is_removed())
    }
}

impl Turn {
    #[inline]
    pub(crate) fn lifetime(&self) -> Option<Lifetime> {
        let (object, host) = self.target.hosted().filter(|(it, _)| it.giver() != it.id())?;
        let (tenure, in_hand) = match object.keepsake() {
            Some(InHand(tenure)) => (tenure?, self.target.downgrade()),
            None => (self.target.gates().tenures().find(|it| it.tenant() == Some(host.id))?.clone(), None),
        };
        Rule::EndMethodsAtCut.holds().then(|| Lifetime {
            host: host.clone(),
            follows: self.target.lasting_name().is_some(),
            in_hand,
            work: tenure.instance_work(),
            tenure,
        })
    }

    /// For an async method that is starting, if it may outlast its caller's term: what to run beside it. That fails the
    /// call at the term's end, since the method's own answer would be withheld by then. It never completes.
    #[inline]
    pub(crate) fn release_at_break(
        &self,
        lifetime: Option<&Lifetime>,
        responder: &mut Responder,
    ) -> Option<impl Future<Output = ()> + Send + use<>> {
        let may_outlast = self.target.gates().needs_lease() && lifetime.is_none_or(|it| it.in_hand.is_some());
        let host = self.target.hosted().filter(|_| may_outlast && responder.wants_reply())?.1.clone();
        let (gates, caller) = (self.target.gates().clone(), responder.share());
        Some(async move {
            loop {
                let mut changes = Vec::from_iter(gates.tenures().map(|it| it.changed.listen()));
                if gates.tenures().any(|it| it.is_ended()) {
                    break;
                }
                any(&mut changes).await;
            }
            // Boxed, since it is large, and few calls get this far.
            let why = Box::pin(host.when_closed(gates)).await;
            let caller = std::mem::take(&mut *caller.lock());
            caller.pass_on(Err(why.for_started()));
            pending().await
        })
    }
}

impl Lifetime {
    /// Runs the method up to its first wait in any case, since it counts as started.
    pub async fn limit(self, mut method: BoxFuture<'static>) {
        let Lifetime { host, tenure, follows, in_hand, work } = self;
        let (object, mut work) = (|| in_hand.as_ref()?.upgrade(), Some(work));
        let is_cut_short = {
            let mut end = pin!(async {
                tenure.until_cut().await;
                // No object is dropped under a holder. Her reference ends only if its host leaves for good.
                if object().is_some_and(|it| it.may_be_held()) {
                    work = None;
                    tenure.until_ended().await;
                    host.removed().await;
                }
            });
            let mut has_begun = false;
            poll_fn(|cx| {
                if has_begun && end.as_mut().poll(cx).is_ready() {
                    return Poll::Ready(true);
                } else if method.as_mut().poll(cx).is_ready() {
                    return Poll::Ready(false);
                }
                let was_polled = std::mem::replace(&mut has_begun, true);
                if was_polled { Poll::Pending } else { end.as_mut().poll(cx).map(|()| true) }
            })
            .await
        };
        if is_cut_short {
            // First, so that nothing sees the half of a change.
            let (pause, unanswered) = (object().and_then(|it| it.pause()), RefCell::default());
            UNANSWERED.set(&unanswered, || drop(method));
            pause.into_iter().for_each(|pause| host.empty_once_idle(pause));
            host.answer_cut_short(unanswered.into_inner(), tenure, follows);
        }
        drop(work);
    }
}

impl Peer {
    fn empty_once_idle(self: &Arc<Self>, object: Pause) {
        let vat = self.vat.clone();
        let emptying = async move {
            while !object.empty() {
                vat.sleep_until(vat.now() + TICK).await;
            }
        };
        self.spawn(emptying).detach();
    }

    /// A caller whose reference does not follow hears of that break, once it has come.
    fn answer_cut_short(&self, callers: Vec<Responder>, tenure: Arc<Tenure>, follows: bool) {
        let fail =
            move |why: grano_wire::Error| callers.into_iter().for_each(|it| it.pass_on(Err(why.clone())));
        if follows && !tenure.is_ended() {
            return fail(interrupted());
        }
        let waiting = async move {
            tenure.until_ended().await;
            fail(tenure.failure().expect("it has ended").for_started());
        };
        self.vat.spawn(waiting).detach();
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
