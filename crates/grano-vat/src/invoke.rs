//! Running the method of a message that has been cleared.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::ready;

use grano_proto::{Duty, Reason, Resource};
use grano_wire::{Error, ErrorKind, Result};

use crate::flat::contain_panic;
use crate::hollow::WITNESS;
use crate::mailbox::Cleared;
use crate::model::{Call, Command, Method, Object, Peer, State};
use crate::object::{BACKLOGGED, FORWARDS, READ};
use crate::turn::{Context, Origin, Turn};
use crate::vat::Links;

/// State beyond this many bytes is charged separately.
const USUAL_STATE: usize = 256;

/// Counts a method that has started and not ended against its peer, however it ends. With its object, if it holds that.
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
    ///
    /// The method has run, so it is too late to refuse. See [`Servant::answers_later`](crate::Servant::answers_later).
    pub fn count_late_answer(self: &Arc<Self>, bytes: usize) -> impl Send + use<> {
        self.count_method(&mut self.vat.lock(), bytes, None)
    }

    /// Locks the vat, if a method that would go on after its turn may start.
    fn admit_method(&self, turn: &Turn, wants_reply: bool) -> Result<Links<'_>> {
        let mut state = self.vat.lock();
        // Methods that have just ended may still be counted.
        state.obey(&self.vat);
        let admitted = [Resource::RunningMethods, Resource::RunningBytes]
            .into_iter()
            .try_for_each(|resource| state.accounts.admit(self.id, resource, 0));
        // The sender of a one-way message would never hear of the gap. One on this node has no session to break,
        // and is trusted, so its message runs, as does a call that passes one on.
        match (admitted, &turn.origin) {
            (Ok(()), _) => Ok(state),
            (Err(_), Origin::Local(..)) if !Duty::accepted(turn.tally.stake).may_refuse(Reason::Calls) => {
                Ok(state)
            }
            (Err(error), Origin::Remote(session, ..)) if !wants_reply => {
                let why = "a one-way message found the host at its quota of running methods";
                state.break_session(session.id, why);
                Err(error)
            }
            (Err(error), _) => Err(error),
        }
    }

    fn count_method(
        self: &Arc<Self>,
        state: &mut State,
        bytes: usize,
        method: Option<(Arc<Object>, Method)>,
    ) -> Running {
        state.accounts.add(self.id, Resource::RunningMethods, 1);
        state.accounts.add(self.id, Resource::RunningBytes, bytes);
        if let Some((object, Method { exclusive: false, .. })) = &method {
            *state.host.tenant(self.id).mailbox.readers.entry(object.id()).or_default() += 1;
            object.set(READ, true);
        }
        Running(self.clone(), bytes, method)
    }
}

impl Cleared {
    /// Runs the turn. Returns its object, unless an async method goes on holding that.
    #[inline]
    pub fn start(self) -> Option<Arc<Object>> {
        let Cleared { mut turn, mut payload, mut responder, _entered, .. } = self;
        let object = turn.target.object().expect("only local objects have turns").clone();
        if let Origin::Local(_, Some(control), _) = &turn.origin
            && let Err(error) = control.begin(object.owner().expect("it is hosted").vat.env.instant())
        {
            contain_panic(|| responder.reply(Err(error)));
            return Some(object);
        }
        let is_facet = object.has(FORWARDS);
        if is_facet && let Err(error) = turn.check_trail() {
            contain_panic(|| responder.reply(Err(error)));
            return Some(object);
        }
        // Nothing else holds the lock for long, except async `&self` methods.
        let mut writer = if object.has(READ) { None } else { Some(object.servant.write()) };
        let reader = writer.is_none().then(|| object.servant.read());
        object.touch();
        let servant = writer.as_deref().or(reader.as_deref()).and_then(Option::as_deref);
        let name = payload.split_call().map(|(name, _)| name);
        if name == Some(WITNESS) {
            drop((writer, reader));
            contain_panic(|| turn.flush(responder));
            return Some(object);
        }
        let Some(method) = servant.zip(name).and_then(|(servant, name)| servant.method(name)) else {
            let (name, kind) = (name.unwrap_or_default(), servant.map_or("the object", |it| it.type_name()));
            let error = Error::new(ErrorKind::Invalid, format_args!("{kind} has no method {name:?}"));
            drop((writer, reader));
            contain_panic(|| responder.reply(Err(error)));
            return Some(object);
        };
        if is_facet && method.exclusive {
            turn.target.note_change();
        }
        let answers_later = !method.is_async && servant.is_some_and(|it| it.answers_later(method.index));
        let is_detached = method.is_async && servant.is_some_and(|it| it.is_detached(method.index));
        // Before the exit is put on, where a refusal could wait for a lease while the next message starts.
        let running = (answers_later || method.is_async).then(|| {
            let peer = object.owner().expect("it is hosted");
            let mut state = peer.admit_method(&turn, responder.wants_reply())?;
            let held = (!is_detached).then(|| (object.clone(), method));
            let count = || peer.count_method(&mut state, payload.cost(), held);
            Ok(method.is_async.then(count))
        });
        let running = match running.unwrap_or(Ok(None)) {
            Ok(running) => running,
            Err(error) => {
                drop((writer, reader));
                contain_panic(|| responder.reply(Err(error)));
                return Some(object);
            }
        };
        (turn.tally.inherited, turn.tally.wants_reply) =
            (responder.served_through(), responder.wants_reply());
        turn.tally.cost = payload.cost() as u32;
        if turn.has_exit() {
            responder = turn.admit(&mut payload, responder);
        }
        let (context, call) = (Context::Turn(turn), Call { method: method.index, payload, responder });
        if let Some(running) = running {
            drop((writer, reader));
            contain_panic(|| start_async(context, &object, method, call, running));
            // Its task keeps the object to itself, until `running` is dropped.
            return (!method.exclusive).then_some(object);
        }
        contain_panic(|| {
            context.enter(|| match (writer.as_deref_mut(), reader.as_deref()) {
                (Some(Some(servant)), _) if method.exclusive => servant.call_mut(call),
                (Some(Some(servant)), _) => servant.call(call),
                (_, Some(Some(servant))) => servant.call(call),
                _ => {}
            })
        });
        drop((writer, reader));
        Some(object)
    }
}

/// Polls an async method once.
#[expect(
    clippy::await_holding_lock,
    reason = "the object's flags keep other turns from waiting for this lock"
)]
fn start_async(context: Context, object: &Arc<Object>, method: Method, call: Call, running: Running) {
    let peer = object.owner().expect("it is hosted");
    // A method that has its object to itself holds back the next one's start anyway.
    let mut brake = context.brake().filter(|_| !method.exclusive);
    let object = object.clone();
    let (first_poll, task) = peer.task(async move {
        let mut running = running;
        let mut turn = pin!(async {
            let (mut writer, reader);
            let body = if running.2.is_none() {
                object.servant.read().as_ref()?.call_detached(call)
            } else if method.exclusive {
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
            if let Some(brake) = brake.as_mut().filter(|_| context.is_late() && !object.has(BACKLOGGED)) {
                ready!(brake.poll(cx));
            }
            let poll = context.enter(|| turn.as_mut().poll(cx));
            context.end_start();
            poll
        })
        .await;
    });
    task.detach();
    peer.vat.env.poll(first_poll);
}
