//! Carries out a binding's commands.

use std::time::Duration;

use grano::{Any, Connection, Ref, Ticket};
use grano_vat::turn::{self, Options};
use grano_vat::untyped::{IntoCap, Raw};
use grano_vat::{Cap, Env, Error, ErrorKind, Payload, Result};

use crate::client::Client;
use crate::hosting::Foreign;
use crate::seam::{Body, Command, Event, Id, encode};
use crate::tables::Row;

impl Client {
    pub(crate) fn obey(&self, command: Command) -> Result<Payload> {
        let tables = &self.tables;
        let name = |id, cap| tables.put(id, Row::Reference(cap));
        let typed = |id| tables.cap(id).map(Ref::<Any>::from_cap);
        let message = |method: String, arguments| tables.append(Payload::call(&method), arguments);
        match command {
            Command::Open { new, ticket } => {
                name(new, self.peer.open::<Any>(&ticket.parse()?).into_ref().into_cap());
            }
            Command::KeepOpen { wait, ticket } => self.keep_open(wait, &ticket.parse()?),
            Command::Call { wait, target, method, arguments, timeout_ms } => {
                let timeout = timeout_ms.map(|it| Duration::from_millis(it.into()));
                self.call(wait, tables.cap(target)?, message(method, arguments)?, timeout);
            }
            Command::CallForRef { new, target, method, arguments } => {
                name(new, tables.cap(target)?.call_for_cap(message(method, arguments)?));
            }
            Command::Send { target, method, arguments } => {
                tables.cap(target)?.send(message(method, arguments)?)?;
            }
            Command::Cancel { call } => {
                let controls = tables.read(call, |row| match row {
                    Row::Asked { controls, .. } => Some(controls.clone()),
                    _ => None,
                });
                // It may have ended already.
                controls.iter().flatten().for_each(|control| control.cancel());
            }
            Command::Settled { wait, reference } => {
                let cap = tables.cap(reference)?;
                self.wait(wait, async move { cap.settled().await.map(drop) });
            }
            Command::Broken { wait, reference } => {
                let broken = typed(reference)?.broken();
                self.wait(wait, async move { Err(broken.await) });
            }
            Command::Ready { wait, reference } => {
                let reference = typed(reference)?;
                self.wait(wait, async move {
                    reference.ready().await;
                    Ok(())
                });
            }
            Command::Identity { reference } => return Ok(value(&Ref::try_identity(&typed(reference)?)?)),
            Command::Host { new, methods } => {
                let object =
                    Foreign { host: self.host.clone(), tables: tables.clone(), object: new, methods };
                name(new, self.peer.raw().host(Box::new(object)));
            }
            Command::Answer { call, result } => self.answer(call, result)?,
            Command::Within { call, command } => {
                let scope = tables.read(call, |row| match row {
                    Row::Serving(_, late) => Some(late.as_ref().map(|late| late.scope.clone())),
                    _ => None,
                });
                return match scope? {
                    Some(scope) => scope.enter(|| self.obey(*command)),
                    None => self.obey(*command),
                };
            }
            Command::Revocable { new, revoker, reference } => {
                let (reference, handle) = typed(reference)?.revocable()?;
                name(new, reference.into_cap());
                tables.put(revoker, Row::Revoker(handle));
            }
            Command::Revoke { wait, revoker } => {
                let revoker = tables.read(revoker, |row| match row {
                    Row::Revoker(revoker) => Some(revoker.clone()),
                    _ => None,
                });
                let revoked = revoker?.revoke();
                self.wait(wait, async move {
                    revoked.await;
                    Ok(())
                });
            }
            Command::Outright { new, reference } => name(new, Ref::outright(&typed(reference)?).into_cap()),
            Command::WhileShared { reference } => drop(Ref::while_shared(&typed(reference)?)),
            Command::Drop { id } => {
                tables.take(id, |row| !matches!(row, Row::Asked { .. } | Row::Serving(..)));
            }
            Command::Receive { path, mut datagram } => self.network.lock().receive(path, &mut datagram),
            Command::Refuse { path, why } => self.network.lock().refuse(path, why),
            Command::Turn => return Err(Error::new(ErrorKind::Invalid, "a turn is no part of a call")),
        }
        Ok(value(&()))
    }

    fn wait(&self, wait: Id, work: impl Future<Output = Result<()>> + Send + 'static) {
        let tables = self.tables.clone();
        let task = self.peer.raw().spawn(async move { tables.finish(wait, work.await.map(|()| value(&()))) });
        self.tables.put(wait, Row::Waiting { _task: task });
    }

    fn keep_open(&self, wait: Id, ticket: &Ticket) {
        let ((mut handle, work), tables) = (self.peer.reopener::<Any>(ticket), self.tables.clone());
        self.peer.raw().spawn(work).detach();
        self.wait(wait, async move {
            loop {
                tables.tell(match handle.next().await? {
                    Connection::Opened(it) => {
                        Event::Opened { wait, reference: tables.add(Row::Reference(it.into_cap())) }
                    }
                    Connection::Broke(why) => Event::Broke { wait, why: why.to_string() },
                });
            }
        });
    }

    fn call(&self, wait: Id, target: Cap, message: Payload, timeout: Option<Duration>) {
        let options = Options { deadline: timeout.map(|it| self.clock.instant() + it), ..Options::default() };
        let (reply, controls) = turn::with_options(options, || target.call(message));
        let timer = timeout.map(|timeout| {
            let (vat, end, controls) = (self.vat.clone(), self.clock.now() + timeout, controls.clone());
            self.peer.raw().spawn(async move {
                vat.sleep_until(end).await;
                controls.iter().for_each(|control| control.give_up());
            })
        });
        self.tables.put(wait, Row::Asked { controls, _timer: timer });
        let tables = self.tables.clone();
        reply.on_reply(move |result| tables.finish(wait, result));
    }

    fn answer(&self, call: Id, result: Result<Body, String>) -> Result<()> {
        // A bad body leaves the call to be answered again.
        let result = match result {
            Ok(body) => Ok(self.tables.append(Payload::default(), body)?),
            Err(why) => Err(Error::failed(why)),
        };
        match self.tables.take_call(call)? {
            (responder, Some(late)) => late.scope.enter(|| responder.reply(result)),
            (responder, None) => responder.reply(result),
        }
        Ok(())
    }
}

fn value(value: &impl serde::Serialize) -> Payload {
    Payload::of_bytes(encode(value))
}
