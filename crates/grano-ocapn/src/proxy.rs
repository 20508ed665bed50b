//! The object that stands for a foreign one, and passes its messages on in order.

use std::{
    pin::pin,
    ptr,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream,
};
use grano_vat::{
    Call, Cap, Error, ErrorKind, Method, Passage, Payload, Result, Screen, Servant,
    relay::{FlushTaker, Undecided},
    turn,
};
use tokio::sync::Semaphore;

use crate::{
    Value,
    handle::{Command, Room, not_sent},
    objects::{Objects, Registration, Role, SessionId, any_method},
    origin::Origin,
    payload, portable,
};

/// A proxy answers this itself, once everything sent to it earlier is on its way. It confers nothing.
const BARRIER: &str = "$ocapn-barrier";
const BARRIER_RETRY: Duration = Duration::from_millis(50);
const BARRIERS_AT_ONCE: usize = 256;
const SCREEN: Screen = Screen(|payload| sendable(payload.clone()).map(drop));

impl Objects {
    /// A new proxy, behind its gate.
    pub fn proxy(self: &Arc<Self>, origin: &Arc<Origin>) -> Cap {
        let proxy = self.host(Role::Proxy(origin.clone()), |registration| Proxy {
            objects: self.clone(),
            origin: origin.clone(),
            sent: None,
            _registration: Some(registration),
        });
        proxy.keep_until_dropped(SessionId(origin.session.id));
        let session = origin.session.clone();
        proxy.keep_until_dropped(FlushTaker(Arc::new(move |it| session.command(Command::Decide(vec![it])))));
        proxy.keep_until_dropped(SCREEN);
        origin.behind_gate(proxy)
    }

    /// A proxy for the answer to one of our calls. It is never passed on, so it needs no role.
    pub fn answer(self: &Arc<Self>, origin: Arc<Origin>, sent: Arc<Semaphore>) -> Cap {
        let proxy =
            Proxy { objects: self.clone(), origin: origin.clone(), sent: Some(sent), _registration: None };
        let (proxy, answer) = (self.peer.host(Box::new(proxy)), origin.clone());
        proxy.keep_until_dropped(FlushTaker(Arc::new(move |it| answer.piped.lock().push(it))));
        proxy.keep_until_dropped(SCREEN);
        origin.behind_gate(proxy)
    }
}

/// Completes once the messages already sent to `proxy` have been handed to its session.
pub(crate) async fn after_earlier_messages(proxy: &Cap) -> Result<()> {
    loop {
        match proxy.call_behind(Payload::call(BARRIER)).await {
            // A call that was shed has passed nothing.
            Err(error) if error.kind() == ErrorKind::Overloaded => tokio::time::sleep(BARRIER_RETRY).await,
            outcome => return outcome.map(drop),
        }
    }
}

/// The same for each of them that has not broken.
pub(crate) async fn after_all_earlier_messages(proxies: Vec<Cap>) {
    let flush = async |proxy| drop(after_earlier_messages(&proxy).await);
    stream::iter(proxies).for_each_concurrent(BARRIERS_AT_ONCE, flush).await;
}

/// From now on, this node accepts no one-way message for it.
pub(crate) fn refuse_sends(proxy: &Cap) {
    proxy.keep_until_dropped(Screen(|_| Err(not_sent())));
}

struct Proxy {
    objects: Arc<Objects>,
    origin: Arc<Origin>,
    /// Gains a permit for each byte that passes.
    sent: Option<Arc<Semaphore>>,
    _registration: Option<Registration>,
}

impl Proxy {
    /// The peer's own objects in a message must have had our earlier messages by the time that it arrives.
    async fn follow_earlier_messages(&self, payload: &mut Payload) {
        let Origin { session, awaits_others, .. } = &*self.origin;
        let was_promise: Vec<_> = payload.caps.iter().map(|cap| !ptr::eq(cap, cap.shortest())).collect();
        let theirs = self.objects.going_home(payload, session);
        awaits_others.store(!theirs.is_empty(), SeqCst);
        for (index, origin) in theirs {
            let proxy = payload.caps[index].clone();
            // What waited on a promise for this very object may have joined the queue behind this message.
            if Arc::ptr_eq(&origin, &self.origin) && (!was_promise[index] || proxy.bytes_ahead() == Some(0)) {
                continue;
            }
            let flushed = session.runtime.spawn(async move { after_earlier_messages(&proxy).await });
            if !origin.awaits_others.load(SeqCst) {
                // If that proxy has broken, there is nothing left to follow.
                let _ = flushed.await;
                continue;
            }
            // That one may be waiting for this one, so the peer gets a promise instead.
            let (promise, resolver) = Cap::promise();
            let proxy = std::mem::replace(&mut payload.caps[index], promise);
            session.runtime.spawn(flushed.map(move |_| resolver.resolve(proxy)));
        }
    }

    async fn prepare(&self, mut payload: Payload) -> Result<(Vec<Value>, Room)> {
        self.follow_earlier_messages(&mut payload).await;
        self.origin.awaits_others.store(false, SeqCst);
        let room = self.origin.session.room(payload.bytes.len()).await?;
        Ok((sendable(payload)?, room))
    }
}

fn sendable(payload: Payload) -> Result<Vec<Value>> {
    let args = payload::to_args(payload)?;
    args.iter().try_for_each(portable::check).map(|()| args)
}

/// Completes if the caller gives up, or the sender loses its access. After the sender's own break, the call must
/// still go before any later sends.
async fn unwanted(passage: Option<&Passage>) -> Error {
    tokio::select! {
        Some(why) = OptionFuture::from(passage.map(Passage::closed)) => why,
        Some(why) = turn::caller_gone().map(|why| (!why.is_broken()).then_some(why)) => why,
        else => std::future::pending().await,
    }
}

impl Servant for Proxy {
    // Holding the object while the connection is full keeps the order, and passes the pressure on to senders.
    fn method(&self, _name: &str) -> Option<Method> {
        any_method(true, true)
    }

    fn call_async_mut(&mut self, Call { payload, responder, .. }: Call) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if payload.split_call().is_some_and(|(method, _)| method == BARRIER) {
                return responder.reply(Ok(payload::null()));
            }
            self.sent.iter().for_each(|sent| sent.add_permits(payload.cost()));
            let mut undecided = Undecided::of_turn();
            let (passage, mut prepared) = (Passage::of_turn(), pin!(self.prepare(payload)));
            let prepared = match prepared.as_mut().now_or_never() {
                Some(prepared) => prepared,
                None => {
                    // A slow link only delays. Without the pause, later calls would soon be refused.
                    let _pause = turn::this().and_then(|this| this.pause());
                    tokio::select! {
                        biased;
                        why = unwanted(passage.as_ref()) => Err(why),
                        prepared = prepared => prepared,
                    }
                }
            };
            let Origin { session, to, gate, awaits_others, piped, .. } = &*self.origin;
            awaits_others.store(false, SeqCst);
            let error = match prepared {
                Ok((args, room)) => {
                    if self.sent.is_some() {
                        piped.lock().extend(undecided.take());
                    }
                    return session.command(Command::Call {
                        to: *to,
                        args,
                        responder,
                        room,
                        passage,
                        undecided,
                    });
                }
                Err(error) if responder.wants_reply() => return responder.reply(Err(error)),
                Err(error) => error,
            };
            undecided.into_iter().for_each(|it| it.unsent(&error));
            // No screen has seen it, and sending later messages would hide the gap.
            if !error.is_broken() && error.kind() != ErrorKind::Revoked {
                tracing::warn!(peer = %session.locator, %error, "a one-way message broke its reference");
                let why = format!("a one-way message could not be sent: {}", error.message());
                let why = Error::not_delivered(why);
                if !turn::break_reference(&why) {
                    gate.close(why);
                }
            }
        })
    }

    fn type_name(&self) -> &'static str {
        "OcapnProxy"
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.origin.dropped.cancel();
        self.origin.session.command(Command::ProxyDropped(self.origin.to));
    }
}
