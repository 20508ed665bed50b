//! A binding's calls, and its other waits.
//!
//! Messages can follow a call only if that was sent as one for a reference. A binding does not know a method's type,
//! so a call waits here until the next turn or other command, in case its result is used as a reference first.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use grano_vat::turn::{self, Options, Scope};
use grano_vat::{Cap, Error, ErrorKind, Payload, Peer, Result, Time};
use parking_lot::Mutex;

use crate::seam::Id;
use crate::tables::{Row, Tables, Wait};

pub struct Calls {
    peer: Arc<Peer>,
    tables: Arc<Tables>,
    unsent: Mutex<VecDeque<Unsent>>,
}

pub struct Unsent {
    pub wait: Id,
    pub target: Cap,
    pub message: Payload,
    pub options: Options,
    /// When its caller stops waiting.
    pub end: Option<Time>,
    /// The late call that it is part of.
    pub scope: Option<Arc<Scope>>,
}

impl Calls {
    pub fn new(peer: Arc<Peer>, tables: Arc<Tables>) -> Self {
        Self { peer, tables, unsent: Mutex::default() }
    }

    pub fn add(&self, call: Unsent) {
        self.unsent.lock().push_back(call);
    }

    pub fn send_all(self: &Arc<Self>) {
        while let Some(call) = { self.unsent.lock().pop_front() } {
            self.send(call, false);
        }
    }

    pub fn send_all_unless_within(self: &Arc<Self>, scope: &Arc<Scope>) {
        let is_within = |call: &Unsent| call.scope.as_ref().is_some_and(|its| Arc::ptr_eq(its, scope));
        if !self.unsent.lock().back().is_some_and(is_within) {
            self.send_all();
        }
    }

    /// A reference to the result of a wait.
    pub fn pipe(self: &Arc<Self>, wait: Id) -> Result<Cap> {
        let mut unsent = self.unsent.lock();
        let count = unsent.iter().rposition(|call| call.wait == wait).map_or(0, |index| index + 1);
        let due: Vec<_> = unsent.drain(..count).collect();
        drop(unsent);
        for call in due {
            let is_piped = call.wait == wait;
            self.send(call, is_piped);
        }
        self.tables.promise_of(wait, &self.peer)
    }

    fn send(self: &Arc<Self>, Unsent { wait, target, message, options, end, scope }: Unsent, is_piped: bool) {
        let send = || {
            turn::with_options(options, || match is_piped {
                true => Either::Left(target.call_for_any(message)),
                false => Either::Right(target.call(message)),
            })
        };
        let (result, controls) = if let Some(scope) = scope { scope.enter(send) } else { send() };
        let timer = end.map(|end| {
            let (vat, controls) = (self.peer.vat().clone(), controls.clone());
            self.peer.spawn(async move {
                vat.sleep_until(end).await;
                controls.iter().for_each(|control| control.give_up());
            })
        });
        let promise = if let Either::Left((promise, _)) = &result { Some(promise.clone()) } else { None };
        let row = Wait { controls: Some(controls), tasks: Vec::from_iter(timer), promise, ..Wait::default() };
        self.tables.put(wait, Row::Waiting(row));
        let this = self.clone();
        match result {
            Either::Left((promise, data)) => self.finish_with(wait, async move {
                match promise.result().await {
                    Ok(cap) => this.returned(cap, end).await,
                    Err(error) => data.now_or_never().and_then(Result::ok).ok_or(error),
                }
            }),
            Either::Right(reply) => {
                reply.on_reply(move |result| match result.as_ref().ok().and_then(Payload::as_cap).cloned() {
                    Some(cap) => this.clone().finish_with(wait, async move { this.returned(cap, end).await }),
                    None => this.tables.finish(wait, result),
                })
            }
        }
    }

    /// Waits for a promise that a method has returned.
    async fn returned(&self, cap: Cap, end: Option<Time>) -> Result<Payload> {
        let late = "the method has run, but the promise that it returned did not settle in time";
        self.bound(cap.returned(), end, late).await.map(Payload::of_cap)
    }

    /// Times out at `end`, and then says `why`.
    pub async fn bound<T>(
        &self,
        work: impl Future<Output = Result<T>>,
        end: Option<Time>,
        why: &str,
    ) -> Result<T> {
        let Some(end) = end else { return work.await };
        match select(pin!(work), pin!(self.peer.vat().sleep_until(end))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(Error::new(ErrorKind::TimedOut, why)),
        }
    }

    /// Starts a wait that is no call. `promise` stands for its result meanwhile.
    pub fn wait(
        &self,
        wait: Id,
        promise: Option<Cap>,
        work: impl Future<Output = Result<Payload>> + Send + 'static,
    ) {
        self.tables.put(wait, Row::Waiting(Wait { promise, ..Wait::default() }));
        self.finish_with(wait, work);
    }

    fn finish_with(&self, wait: Id, work: impl Future<Output = Result<Payload>> + Send + 'static) {
        let tables = self.tables.clone();
        let task = self.peer.spawn(async move { tables.finish(wait, work.await) });
        self.tables.with_wait(wait, |wait| wait.tasks.push(task));
    }

    /// It may have ended already.
    pub fn cancel(&self, wait: Id) {
        match self.tables.with_wait(wait, |wait| wait.controls.clone()).flatten() {
            Some(controls) => controls.iter().for_each(|control| control.cancel()),
            None => self.tables.give_up(wait, Error::new(ErrorKind::Cancelled, "the wait was cancelled")),
        }
    }
}
