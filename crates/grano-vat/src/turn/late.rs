//! Serving a call after its method has returned.

use std::future::poll_fn;
use std::task::ready;

use super::caller::caller;
use super::context::{Context, Late, Serving, giver, peer, upstream, with, with_call};
use crate::overload::brake::Brake;

/// The rest of a call, for code that is no Rust future. The call does not end before this is dropped.
pub struct Scope(Context);

impl Scope {
    /// That of the running method.
    pub fn of_call() -> Scope {
        let peer = peer().expect("methods run as their peer");
        let late = with_call(|Serving { object, gates, tally }| Late {
            peer: peer.clone(),
            object,
            giver: giver().unwrap_or(object),
            gates: gates.clone(),
            tally: tally.for_later(upstream()),
            caller: caller(),
        });
        Scope(Context::Late(late.expect("a method is running")))
    }

    /// Runs `work` as part of that call.
    pub fn enter<R>(&self, work: impl FnOnce() -> R) -> R {
        self.0.enter(work)
    }
}

/// Present if the running method's caller is on another node.
pub(crate) fn brake() -> Option<Brake> {
    with(|context| context?.brake())
}

/// `future` as the rest of the present call.
pub(crate) fn as_late(
    future: impl Future<Output = ()> + Send,
    mut brake: Option<Brake>,
) -> impl Future<Output = ()> + Send {
    let mut future = Box::pin(future);
    let context = Scope::of_call();
    poll_fn(move |cx| {
        if let Some(brake) = &mut brake {
            ready!(brake.poll(cx));
        }
        context.enter(|| future.as_mut().poll(cx))
    })
}
