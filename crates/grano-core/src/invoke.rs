//! Running the method of a message that has been cleared.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use crate::inbox::{Delivery, local};
use crate::scheduler::contain_panic;
use crate::turn::Context;
use crate::{Call, Cap, Error, ErrorKind, Method, Peer, prefetch};

impl Peer {
    /// Runs a cleared turn. Returns its target if the claim on it can be released.
    pub(crate) fn start(self: &Arc<Self>, delivery: Delivery) -> Option<Cap> {
        if local(&delivery.target).is_paused() {
            self.await_unpause(delivery);
            return None;
        }
        let Delivery { target, message, origin, cost, credit, arrived } = delivery;
        let context = Context::Turn { target, origin };
        let Context::Turn { target, origin } = &context else { unreachable!() };
        let mut writer = local(target).servant.try_write();
        let reader = writer.is_none().then(|| local(target).servant.read());
        local(target).touch();
        let servant = writer.as_deref().or(reader.as_deref()).and_then(Option::as_deref);
        servant.into_iter().for_each(|servant| prefetch::line(servant));
        let name = message.payload.split_call().map(|(name, _)| name);
        let method = servant.zip(name).and_then(|(servant, name)| servant.method(name));

        if writer.is_none() && method.is_some_and(|method| method.exclusive) {
            drop(reader);
            self.await_readers(Delivery {
                target: target.clone(),
                message,
                origin: origin.clone(),
                cost,
                credit,
                arrived,
            });
            return None;
        }
        if let Some(session) = origin {
            session.consumed(credit);
        }
        let Some(method) = method else {
            let (name, kind) = (name.unwrap_or_default(), servant.map_or("the object", |s| s.type_name()));
            let error = Error::new(ErrorKind::Invalid, format_args!("{kind} has no method {name:?}"));
            message.responder.reply(Err(error));
            return Some(target.clone());
        };
        let call = Call { method: method.index, payload: message.payload, responder: message.responder };
        if method.is_async {
            drop((writer, reader));
            let target = target.clone();
            let holds_claim = self.start_async(context, method, call);
            return (!holds_claim).then_some(target);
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
        let Context::Turn { target, .. } = context else { unreachable!() };
        Some(target)
    }

    /// Polls an async method once. Returns whether its task took over the claim.
    #[expect(
        clippy::await_holding_lock,
        reason = "the claim keeps other turns from ever waiting for this lock"
    )]
    fn start_async(self: &Arc<Self>, context: Context, method: Method, call: Call) -> bool {
        /// Gives the object up however the method ends.
        struct Running(Arc<Peer>, Context, Method);
        impl Drop for Running {
            fn drop(&mut self) {
                let Running(peer, context, method) = self;
                peer.usage.running_methods.sub(1);
                let object = local(context.target().expect("a turn has a target"));
                if method.exclusive {
                    peer.release(object);
                } else {
                    peer.reader_left(object);
                }
            }
        }

        let quota = self.core().config.quotas.running_methods;
        if let Err(error) = self.usage.running_methods.check(quota, "running methods") {
            if call.responder.wants_reply() {
                call.responder.reply(Err(error));
                return false;
            }
            // The sender of a one-way message would never hear of the gap. One on this node has no
            // session to break, and is trusted, so its message runs.
            if let Context::Turn { origin: Some(session), .. } = &context {
                session.break_off("a one-way message found the host at its quota of running methods");
                return false;
            }
        }
        self.usage.running_methods.add(1);
        let running = Running(self.clone(), context, method);
        let (first_poll, task) = self.task(async move {
            let running = running;
            let object = local(running.1.target().expect("a turn has a target"));
            let mut turn = pin!(async {
                if method.exclusive {
                    let mut servant = object.servant.write();
                    object.touch();
                    servant.as_mut()?.call_async_mut(call).await;
                } else {
                    let servant = object.servant.read();
                    object.touch();
                    servant.as_ref()?.call_async(call).await;
                }
                Some(())
            });
            poll_fn(|cx| running.1.enter(|| turn.as_mut().poll(cx))).await;
        });
        task.detach();
        first_poll.run();
        method.exclusive
    }
}
