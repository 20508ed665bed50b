//! Running the method of a message that has been cleared.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use grano_proto::Resource;
use grano_wire::{Error, ErrorKind, Result};

use crate::flat::contain_panic;
use crate::mailbox::Cleared;
use crate::model::{Call, Cap, Command, Method, Object, Payload, Peer, Responder};
use crate::turn::{Context, Origin, Tally, Turn};

/// State beyond this many bytes is charged separately.
const USUAL_STATE: usize = 256;

/// Counts a method that has started and not ended against its peer, however it ends.
pub(crate) struct Running(Arc<Peer>, usize, Option<(Arc<Object>, Method)>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.vat.command(Command::MethodEnded(self.0.clone(), self.1, self.2.take()));
    }
}

impl Running {
    /// Charges for a method's state, beyond what every running method is taken to have.
    fn charge_state(&mut self, bytes: usize) {
        let extra = bytes.saturating_sub(USUAL_STATE);
        if extra > 0 {
            self.1 += extra;
            self.0.vat.command(Command::Charge(self.0.clone(), Resource::RunningBytes, extra));
        }
    }
}

impl Peer {
    /// Counts a method that answers later against [`Quotas::running_methods`](crate::Quotas), and the
    /// `bytes` of its state against the budget, until the result is dropped.
    pub fn count_late_answer(self: &Arc<Self>, bytes: usize) -> Result<impl Send + use<>> {
        self.count_method(bytes, None, false)
    }

    fn count_method(
        self: &Arc<Self>,
        bytes: usize,
        method: Option<(Arc<Object>, Method)>,
        must_run: bool,
    ) -> Result<Running> {
        let mut state = self.vat.lock();
        // Methods that have just ended may still be counted.
        state.obey(&self.vat);
        for resource in [Resource::RunningMethods, Resource::RunningBytes].into_iter().filter(|_| !must_run) {
            state.accounts.admit(self.id, resource, 0)?;
        }
        state.accounts.add(self.id, Resource::RunningMethods, 1);
        state.accounts.add(self.id, Resource::RunningBytes, bytes);
        if let Some((object, Method { exclusive: false, .. })) = &method {
            state.host.queues[object.queue().expect("its turn is starting")].readers += 1;
        }
        Ok(Running(self.clone(), bytes, method))
    }
}

impl Object {
    fn has_waiting_messages(&self) -> bool {
        let state = self.owner().expect("it is hosted").vat.lock();
        self.queue().is_some_and(|id| !state.host.queues[id].messages.is_empty())
    }
}

/// A turn whose synchronous part has run.
pub(crate) struct Started {
    pub target: Cap,
    /// An async method goes on holding the object.
    pub is_held: bool,
}

impl Cleared {
    #[inline(always)]
    pub fn start(self) -> Started {
        let Cleared {
            target, mut payload, mut responder, origin, trace, is_for_share, joins_readers, ..
        } = self;
        let mut turn = Turn { target, origin, trace, tally: Tally::new(is_for_share) };
        let started = if let Err(error) = turn.begin() {
            contain_panic(|| responder.reply(Err(error)));
            Started { target: turn.target, is_held: false }
        } else {
            (turn.tally.inherited, turn.tally.wants_reply) =
                (responder.served_through(), responder.wants_reply());
            if turn.has_exit() {
                responder = turn.admit(&mut payload, responder);
            }
            invoke(Context::Turn(turn), payload, responder, joins_readers)
        };
        started.target.gates().leave();
        started
    }
}

impl Turn {
    #[inline]
    fn object(&self) -> &Arc<Object> {
        self.target.object().expect("only local objects have turns")
    }

    /// The last moment at which a caller on this node can withdraw the call.
    #[inline]
    fn begin(&self) -> Result<()> {
        let Origin::Local(_, Some(control)) = &self.origin else { return Ok(()) };
        control.begin(self.object().owner().expect("it is hosted").vat.env.instant())
    }
}

#[inline(always)]
fn invoke(context: Context, payload: Payload, responder: Responder, joins_readers: bool) -> Started {
    let turn = context.turn().expect("it is a turn");
    let object = turn.object();
    // Nothing else holds the lock for long, except async `&self` methods.
    let mut writer = if joins_readers { None } else { Some(object.servant.write()) };
    let reader = joins_readers.then(|| object.servant.read());
    object.touch();
    let servant = writer.as_deref().or(reader.as_deref()).and_then(Option::as_deref);
    let name = payload.split_call().map(|(name, _)| name);
    match servant.zip(name).and_then(|(servant, name)| servant.method(name)) {
        Some(method) if method.is_async => {
            drop((writer, reader));
            let (target, mut is_held) = (turn.target.clone(), false);
            let (object, call) =
                (target.object().expect("it is the same"), Call { method: method.index, payload, responder });
            contain_panic(|| is_held = start_async(context, object, method, call));
            return Started { target, is_held };
        }
        Some(method) => {
            let call = Call { method: method.index, payload, responder };
            contain_panic(|| {
                context.enter(|| match (writer.as_deref_mut(), reader.as_deref()) {
                    (Some(Some(servant)), _) if method.exclusive => servant.call_mut(call),
                    (Some(Some(servant)), _) => servant.call(call),
                    (_, Some(Some(servant))) => servant.call(call),
                    _ => {}
                })
            });
            drop((writer, reader));
        }
        None => {
            let (name, kind) = (name.unwrap_or_default(), servant.map_or("the object", |it| it.type_name()));
            let error = Error::new(ErrorKind::Invalid, format_args!("{kind} has no method {name:?}"));
            drop((writer, reader));
            contain_panic(|| context.enter(|| responder.reply(Err(error))));
        }
    }
    let Context::Turn(Turn { target, .. }) = context else { unreachable!("it is a turn") };
    Started { target, is_held: false }
}

/// Polls an async method once. Returns whether its task keeps the object to itself.
#[expect(
    clippy::await_holding_lock,
    reason = "the object's queue keeps other turns from waiting for this lock"
)]
fn start_async(context: Context, object: &Arc<Object>, method: Method, call: Call) -> bool {
    let peer = object.owner().expect("it is hosted");
    let origin = &context.turn().expect("it is a turn").origin;
    // The sender of a one-way message would never hear of the gap. One on this node has no session to break,
    // and is trusted, so its message runs.
    let must_run = !call.responder.wants_reply() && matches!(origin, Origin::Local(..));
    let running = match peer.count_method(call.payload.cost(), Some((object.clone(), method)), must_run) {
        Ok(running) => running,
        Err(error) => {
            if let Origin::Remote(session, None, _) = origin {
                peer.vat.lock().break_session(
                    session.id,
                    "a one-way message found the host at its quota of running methods",
                );
            }
            call.responder.reply(Err(error));
            return false;
        }
    };
    // A method that has its object to itself holds back the next one's start anyway.
    let mut brake = context.brake().filter(|_| !method.exclusive);
    let object = object.clone();
    let (first_poll, task) = peer.task(async move {
        let mut running = running;
        let mut turn = pin!(async {
            let (mut writer, reader);
            let body = if method.exclusive {
                writer = object.servant.write();
                object.touch();
                writer.as_mut()?.call_async_mut(call)
            } else {
                reader = object.servant.read();
                object.touch();
                reader.as_ref()?.call_async(call)
            };
            running.charge_state(size_of_val(&*body));
            body.await;
            Some(())
        });
        poll_fn(|cx| {
            // Others must not wait at the object for the sake of one caller's path.
            if brake.as_mut().is_some_and(|brake| context.is_late() && brake.poll(cx).is_pending())
                && !object.has_waiting_messages()
            {
                return Poll::Pending;
            }
            let poll = context.enter(|| turn.as_mut().poll(cx));
            context.end_start();
            poll
        })
        .await;
    });
    task.detach();
    peer.vat.env.poll(first_poll);
    method.exclusive
}
