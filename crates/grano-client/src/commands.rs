//! Carries out a binding's commands.

use std::sync::Arc;
use std::time::Duration;

use grano::internals::Codec;
use grano::{Any, Data, Ref, Role};
use grano_vat::turn::{Options, Scope};
use grano_vat::untyped::{Encode, IntoCap, Raw};
use grano_vat::{Cap, Contact, Env, Error, ErrorKind, Payload, PublicKey, Result};

use crate::calls::Unsent;
use crate::client::Client;
use crate::closing::Closing;
use crate::hosting::{Alive, Foreign, check_roles};
use crate::reading::Reader;
use crate::seam::{Body, Command, Id, error_of};
use crate::tables::Row;

/// A longer time limit is none.
const FOR_EVER_MS: f64 = 1e12;

impl Client {
    /// `scope` is the late call that the command is part of. It has been entered.
    pub(crate) fn obey(&self, command: Command, scope: Option<Arc<Scope>>) -> Result<()> {
        let tables = &self.tables;
        let name = |id, cap| tables.put(id, Row::Reference(cap));
        let typed = |id| tables.cap(id).map(Ref::<Any>::from_cap);
        let message = |method: String, arguments| tables.append(Payload::call(&method), arguments);
        if !matches!(
            command,
            Command::Call { .. } | Command::Pipe { .. } | Command::Within { .. } | Command::Receive { .. }
        ) {
            self.calls.send_all();
        }
        match command {
            Command::Open { wait, ticket } => {
                let opening = self.peer.open::<Any>(&ticket.parse()?);
                let promise = opening.clone().into_ref().into_cap();
                self.calls.wait(wait, Some(promise), async move { Codec::encode(&opening.await?) });
            }
            Command::KeepOpen { new, ticket } => {
                let (kept, work) = self.peer.reopener::<Any>(&ticket.parse()?);
                self.peer.raw().spawn(work).detach();
                tables.put(new, Row::Kept(kept));
            }
            Command::Current { wait, kept } => {
                let ticket =
                    tables.read(kept, |row| if let Row::Kept(it) = row { Some(it.clone()) } else { None });
                let ticket = ticket.map_err(|_| no_longer_kept())?;
                self.wait(wait, async move { ticket.get().await });
                tables.with_wait(wait, |wait| wait.kept = Some(kept));
            }
            Command::Unkeep { kept } => self.unkeep(kept),
            Command::Relayed { wait } => self.wait(wait, self.relays.clone()?.any()),
            Command::Call { wait, target, method, arguments, timeout_ms, start_within_ms } => {
                let (timeout, start_within) = (duration(timeout_ms)?, duration(start_within_ms)?);
                let message = message(method, arguments)?;
                if timeout.or(start_within).is_none() && self.read(wait, target, &message)? {
                    return Ok(());
                }
                let deadline =
                    timeout.into_iter().chain(start_within).min().map(|it| self.clock.instant() + it);
                self.calls.add(Unsent {
                    wait,
                    target: tables.cap(target)?,
                    message,
                    options: Options { deadline, is_binding: start_within.is_some(), ..Options::default() },
                    end: timeout.map(|it| self.clock.now() + it),
                    scope,
                });
            }
            Command::Pipe { new, wait } => name(new, self.calls.pipe(wait)?),
            Command::Unpiped { new, kind, why, is_lost_forward } => {
                name(new, Cap::broken(error_of(kind, why, is_lost_forward)))
            }
            Command::Send { target, method, arguments } => {
                let cap = tables.cap(target)?;
                cap.send(message(method, arguments)?)?;
                self.promised.lock().note(target, cap);
            }
            Command::Cancel { wait } => self.calls.cancel(wait),
            Command::Settled { wait, reference } => {
                let reference = typed(reference)?;
                let promise = reference.clone().into_cap();
                self.calls.wait(
                    wait,
                    Some(promise),
                    async move { Codec::encode(&reference.resolved().await?) },
                );
            }
            Command::Broken { wait, reference } => {
                let broken = typed(reference)?.broken();
                self.wait::<()>(wait, async move { Err(broken.await) });
            }
            Command::CutOff { wait, peer, node } => {
                let node = Contact { key: key_of(&node)?, hints: Vec::new() };
                let root = self.peer.raw().root_of(&node, key_of(&peer)?);
                self.wait::<()>(wait, async move { Err(root.when_broken().await) });
            }
            Command::Ready { wait, reference } => {
                let reference = typed(reference)?;
                self.wait(wait, async move {
                    reference.ready().await;
                    Ok(())
                });
            }
            Command::Flush { wait, reference } => self.wait(wait, Ref::flush(&typed(reference)?)),
            Command::Identity { wait, reference } => {
                let (reference, calls) = (typed(reference)?, self.calls.clone());
                let end = Some(self.clock.now() + self.vat.config().cert_ttl);
                self.wait(wait, async move {
                    if Ref::try_identity(&reference)?.is_none() {
                        calls
                            .bound(reference.resolved(), end, "the reference did not settle in time")
                            .await?;
                    }
                    Ref::try_identity(&reference)
                });
            }
            Command::Host { new, name: type_name, methods, withheld, roles } => {
                check_roles(&roles, &methods)?;
                let (host, tables, calls) = (self.host.clone(), tables.clone(), self.calls.clone());
                let object = Arc::new(Alive { id: new, tables: tables.clone() });
                let has_started = self.has_started.clone();
                let object =
                    Foreign { host, tables, calls, has_started, object, type_name, methods, withheld, roles };
                name(new, self.peer.raw().host(Box::new(object)));
            }
            Command::Answer { call, result } => self.answer(call, result)?,
            Command::Within { call, command } => self.within(call, *command)?,
            Command::Revocable { new, revoker, reference } => {
                let (reference, handle) = typed(reference)?.revocable()?;
                name(new, reference.into_cap());
                tables.put(revoker, Row::Revoker(handle));
            }
            Command::Revoke { wait, revoker } => {
                let revoker = tables
                    .read(revoker, |row| if let Row::Revoker(it) = row { Some(it.clone()) } else { None });
                let revoked = revoker?.revoke();
                self.wait(wait, async move {
                    revoked.await;
                    Ok(())
                });
            }
            Command::Narrow { new, reference, role } => {
                name(new, typed(reference)?.narrow(Role::named(&role)?).into_cap())
            }
            Command::ExpiresIn { new, reference, lifetime_ms } => {
                let lifetime = duration(Some(lifetime_ms))?.unwrap_or(Duration::MAX);
                name(new, typed(reference)?.expires_in(lifetime).into_cap());
            }
            Command::Outright { new, reference } => name(new, Ref::outright(&typed(reference)?).into_cap()),
            Command::WhileShared { reference } => drop(Ref::while_shared(&typed(reference)?)),
            Command::Read { source } => {
                tables.cap(source)?;
                self.readers.lock().entry(source).or_default();
            }
            Command::Drop { id } => {
                let _reader = self.readers.lock().remove(&id);
                drop(tables.take(id, |row| !matches!(row, Row::Waiting(_) | Row::Serving(..))))
            }
            Command::Close { wait } => match &mut *self.closing.lock() {
                Some(_) => return Err(Error::new(ErrorKind::Invalid, "the client is closing already")),
                closing => *closing = Some((wait, Closing::begin(&self.vat, &mut self.promised.lock()))),
            },
            Command::Resolved { hint, places } => self.network.lock().resolved(&hint, places),
            Command::Receive { from, mut datagram } => self.network.lock().receive(&from, &mut datagram),
            Command::Turn | Command::Serve => {
                return Err(Error::new(ErrorKind::Invalid, "a turn is no part of a call"));
            }
        }
        Ok(())
    }

    fn unkeep(&self, kept: Id) {
        drop(self.tables.take(kept, |row| matches!(row, Row::Kept(_))));
        // Accepted messages may be behind any chain of promises, and must not be lost.
        let has_messages = self.promised.lock().is_any_pending();
        for wait in self.tables.waits_for(kept) {
            match has_messages {
                true => self.tables.give_up(wait, no_longer_kept()),
                false => self.tables.finish(wait, Err(no_longer_kept())),
            }
        }
    }

    /// Starts a wait for a stream's next items, if that is what `message` asks for. Returns whether it has.
    fn read(&self, wait: Id, source: Id, message: &Payload) -> Result<bool> {
        let mut readers = self.readers.lock();
        let is_free = |it: &&mut Reader| it.wait.and_then(|it| self.tables.with_wait(it, |_| ())).is_none();
        let Some(reader) = readers.get_mut(&source).filter(is_free) else { return Ok(false) };
        let Some(("next", arguments)) = message.split_call() else { return Ok(false) };
        let Ok((seen,)) = rmp_serde::from_slice(arguments) else { return Ok(false) };
        self.calls.send_all();
        let Some(items) = reader.next(&self.tables.cap(source)?, message, seen) else { return Ok(false) };
        reader.wait = Some(wait);
        self.calls.wait(wait, None, items);
        Ok(true)
    }

    fn wait<T: Data>(&self, wait: Id, work: impl Future<Output = Result<T>> + Send + 'static) {
        self.calls.wait(wait, None, async move { Codec::encode(&work.await?) });
    }

    fn within(&self, call: Id, command: Command) -> Result<()> {
        let scope = self.tables.read(call, |row| match row {
            Row::Serving(_, late) => Some(late.as_ref().map(|late| late.scope.clone())),
            _ => None,
        });
        let Some(scope) = scope? else { return self.obey(command, None) };
        // They must not become part of this call.
        self.calls.send_all_unless_within(&scope);
        scope.enter(|| self.obey(command, Some(scope.clone())))
    }

    fn answer(&self, call: Id, result: Result<Body, (ErrorKind, String)>) -> Result<()> {
        // A bad body leaves the call to be answered again.
        let result = match result {
            Ok(body) => Ok(self.tables.append(Payload::default(), body)?),
            Err((kind, why)) => Err(Error::new(kind, why)),
        };
        result.iter().try_for_each(Payload::check_size)?;
        match self.tables.take_call(call)? {
            (responder, Some(late)) => late.scope.enter(|| responder.reply(result)),
            (responder, None) => {
                result
                    .as_ref()
                    .err()
                    .filter(|why| why.did_not_run())
                    .into_iter()
                    .for_each(grano_vat::refuse_start);
                responder.reply(result);
            }
        }
        Ok(())
    }
}

fn key_of(hex: &str) -> Result<PublicKey> {
    let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
    let bytes: Option<Vec<u8>> = (0..hex.len()).step_by(2).map(byte).collect();
    let key = bytes.and_then(|it| it.try_into().ok()).map(PublicKey);
    key.ok_or_else(|| Error::new(ErrorKind::Invalid, "that is no caller's key"))
}

fn no_longer_kept() -> Error {
    Error::new(ErrorKind::Invalid, "the ticket is no longer kept open")
}

/// A time that has passed is as good as 0.
fn duration(ms: Option<f64>) -> Result<Option<Duration>> {
    if ms.is_some_and(f64::is_nan) {
        return Err(Error::new(ErrorKind::Invalid, "a time limit must be a number"));
    }
    Ok(ms.filter(|ms| *ms < FOR_EVER_MS).map(|ms| Duration::from_secs_f64(ms.max(0.0) / 1e3)))
}
