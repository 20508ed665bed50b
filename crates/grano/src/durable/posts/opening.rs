//! The turn in which a post takes effect. It comes as a call, so it passes the same gates and queues as any other.

use std::cell::RefCell;

use bytes::Bytes;
use grano_vat::{Call, Error, ErrorKind, Method, Payload, Responder, Result, turn};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::alarms::Ring;
use super::drafts::{Cause, Desk, Draft, Past};
use super::receipts::{Arrival, Envelope, Fate, answer};
use super::restored::Echo;
use super::rows::{Alarm, Behalf, Keys};
use super::{fitness, invalid, millis, restored};
use crate::Object;
use crate::durable::leadership::node_bootstrap::arguments;
use crate::durable::records;
use crate::durable::saved_refs::Pin;
use crate::glue::{Dispatch, Incoming};
use crate::tickets::requests::request;

pub(super) const LETTER: &str = "$post";
pub(super) const ALARM: &str = "$alarm";

const LETTER_INDEX: u32 = u32::MAX - 1;
const ALARM_INDEX: u32 = u32::MAX - 2;

/// The methods that every saved object has for posts.
pub(in crate::durable) fn method(name: &str) -> Option<Method> {
    let index = match name {
        LETTER => LETTER_INDEX,
        ALARM => ALARM_INDEX,
        _ => return None,
    };
    Some(Method { index, exclusive: true, is_async: false })
}

pub(in crate::durable) fn method_name(index: u32) -> Option<&'static str> {
    [LETTER, ALARM].into_iter().find(|name| method(name).is_some_and(|it| it.index == index))
}

pub(super) fn sealed(method: &str, argument: &impl Serialize) -> Payload {
    request(method, &[&records::to_bytes(argument)])
}

pub(super) fn unsealed<T: DeserializeOwned>(call: &Payload) -> Result<T> {
    let [argument] = arguments(call)?;
    records::from_bytes(argument).map_err(|_| invalid("this is no post"))
}

/// Runs a call that has the object to itself, or the post that it brings.
pub(in crate::durable) fn open<O: Object>(desk: &RefCell<Desk>, object: &mut O, call: Call) {
    let mut run = |call: &Bytes, is_own| run(desk, object, call, is_own);
    match call.method {
        LETTER_INDEX => {
            let run = |call: &Bytes| check_roles::<O>(call).and_then(|()| run(call, false));
            call.responder.reply(take_letter(desk, &call.payload, run));
        }
        ALARM_INDEX => {
            let run = |call: &Bytes| {
                run(call, true).map_err(|why| match why.kind() {
                    ErrorKind::Invalid if fitness::check::<O>(call).is_err() => fitness::awaits_program(&why),
                    _ => why,
                })
            };
            call.responder.reply(take_alarm(desk, &call.payload, run));
        }
        _ => O::Interface::call_mut(object, Incoming(call)),
    }
}

/// An alarm needs none of this, since its own object chose the method.
fn check_roles<O: Object>(call: &Bytes) -> Result<()> {
    let gates = turn::gates();
    if !gates.has_role() {
        return Ok(());
    }
    let payload = Payload::of_bytes(call.to_vec());
    let name = payload.split_call().unwrap_or_default().0;
    gates.check_roles(O::NAME, name, |role| O::Interface::allows(name, role))
}

fn run<O: Object>(desk: &RefCell<Desk>, object: &mut O, call: &Bytes, is_own: bool) -> Result<()> {
    let payload = Payload::of_bytes(call.to_vec());
    let method = fitness::method_of::<O>(&payload, is_own)?;
    let call = Incoming(Call { method: method.index, payload, responder: Responder::none() });
    match method.exclusive {
        true => O::Interface::call_mut(object, call),
        false => O::Interface::call(object, call),
    }
    desk.borrow_mut().failure.take().map_or(Ok(()), Err)
}

fn take_letter(
    desk: &RefCell<Desk>,
    call: &Payload,
    run: impl FnOnce(&Bytes) -> Result<()>,
) -> Result<Payload> {
    let (envelope, outbox): (Envelope, _) = (unsealed(call)?, desk.borrow().outbox.clone());
    let mut receipt = match envelope.arrive(&outbox, desk.borrow_mut().books.pages())? {
        Arrival::Next(receipt) => receipt,
        Arrival::Repeat(known) => return answer(Some(known)),
        Arrival::Early => return answer(None),
    };
    let (call, lineage) = (envelope.call.as_ref(), envelope.lineage);
    let earlier = lineage.map_or(Ok(None), |it| desk.borrow_mut().taken(&it))?;
    let fate = match (lineage.zip(earlier).and_then(|(lineage, taken)| lineage.repeat(call, &taken)), call) {
        (Some(fate), _) => fate,
        (None, None) => Fate::Withdrawn,
        (None, Some(call)) => {
            let echo = || Echo::of_letter(&outbox.term, outbox.tenant.space, envelope.stamp.time());
            let echo = if envelope.may_be_repeat { echo()? } else { None };
            desk.borrow_mut().begin_post(Past { echo, lineage }, envelope.behalf.clone());
            let fate = Fate::of(run(call))?;
            let now = millis(outbox.term.core.date());
            receipt.taken = lineage.and_then(|it| Some((it.id, it.taken(call, &fate, now)?)));
            fate
        }
    };
    let verdict = receipt.give(fate);
    desk.borrow_mut().cause = Some(Box::new(Cause::Letter(*receipt)));
    answer(Some((verdict, envelope.id())))
}

fn take_alarm(
    desk: &RefCell<Desk>,
    call: &Payload,
    run: impl FnOnce(&Bytes) -> Result<()>,
) -> Result<Payload> {
    let (Ring { password, id, after, refusal }, outbox) = (unsealed(call)?, desk.borrow().outbox.clone());
    let (term, space) = (&outbox.term, outbox.tenant.space);
    if password != term.memory(space).ringers.password {
        return Err(invalid("only its own host rings an object's alarms"));
    }
    let waiting = |id| match desk.borrow_mut().books.pages().rung.contains(&id) {
        true => Ok(None),
        false => term.read::<Alarm>(&Keys::of(space, &outbox.name).alarm(id)),
    };
    let Some(alarm) = waiting(id)? else { return Ok(Payload::default()) };
    if after.map_or(Ok(None), waiting)?.is_some() {
        return Err(Error::overloaded("an earlier alarm has yet to ring"));
    }
    let refusal = restored::doubt(term, space, id, &alarm)?.or(refusal.map(Error::from));
    let lineage = alarm.setting.and_then(|it| it.lineage);
    // Its guests are among its gates.
    desk.borrow_mut()
        .begin_post(Past { echo: Echo::of_alarm(term, space, id, &alarm)?, lineage }, Behalf::Own);
    let failure = match (refusal, alarm.to) {
        (Some(why), _) => Some(why),
        (None, Some(to)) => {
            let (to, content) = (Pin::of(term, space, to), alarm.content.clone());
            let under = alarm.access(term, Keys::of(space, &outbox.name), id)?.unwrap_or_default();
            let behalf = desk.borrow().behalf();
            desk.borrow_mut().drafts.push(Draft::Letter { to, behalf, under, content });
            None
        }
        (None, None) => {
            let outcome = run(&alarm.content.call);
            Fate::of(outcome.clone())?;
            outcome.err()
        }
    };
    desk.borrow_mut().cause = Some(Box::new(Cause::Alarm(id, alarm, failure)));
    Ok(Payload::default())
}
