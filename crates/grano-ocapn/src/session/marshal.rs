//! Values to and from Syrup. References are counted here, and hand-offs start here.

use std::{ptr, sync::Arc};

use grano::Ref;
use grano_vat::untyped::IntoCap;
use grano_vat::{Cap, Payload, Responder, Result};
use tokio::{sync::oneshot, time::timeout};

use super::{Command, Handle, Session, Violation, references::Exported};
use crate::{
    SturdyRef, Value,
    certificate::Give,
    endpoint::Endpoint,
    gifts::refused,
    keys::random_bytes,
    op::{self, IMPORT_OBJECT, IMPORT_PROMISE, Op, Position, Target},
    origin::Origin,
    portable,
    proxy::after_earlier_messages,
    syrup::{SKIPPED, Syrup},
    value::{clip, invalid},
};

const CHECKED: &str = "`payload::to_value` refuses what OCapN does not have";
const TAGGED: &str = "desc:tagged";
const ERROR: &str = "desc:error";

/// The outer error ends the session. The inner one fails only the call, and comes after every reference in
/// the value has been counted, so that all are released.
type Unmarshalled<T> = Result<Result<T>, Violation>;

impl Session {
    pub(super) fn marshal_all(&mut self, values: Vec<Value>, is_one_way: bool) -> Vec<Syrup> {
        values.into_iter().map(|value| self.marshal(value, is_one_way)).collect()
    }

    fn marshal(&mut self, value: Value, is_one_way: bool) -> Syrup {
        match value {
            Value::Null => Syrup::record("null", []),
            Value::Bool(truth) => Syrup::Bool(truth),
            Value::Int(number) => Syrup::int(number),
            Value::BigInt(number) => Syrup::Int(number),
            Value::Float(number) => Syrup::Float(number),
            Value::Text(text) => Syrup::String(text),
            Value::Symbol(name) => Syrup::symbol(name),
            Value::Bytes(bytes) => Syrup::Bytes(bytes.into()),
            Value::List(items) => Syrup::List(self.marshal_all(items, is_one_way)),
            Value::Map(fields) => Syrup::structure(fields.into_iter().map(|(key, value)| match key {
                Value::Text(name) => (name, self.marshal(value, is_one_way)),
                _ => unreachable!("{CHECKED}"),
            })),
            Value::Tagged(tag, value) => {
                Syrup::record(TAGGED, [Syrup::symbol(tag), self.marshal(*value, is_one_way)])
            }
            Value::Error(text) => Syrup::record(ERROR, [Syrup::String(text)]),
            Value::Ref(reference) => self.describe(reference.into_cap(), is_one_way),
            other => SturdyRef::from_value(&other).expect(CHECKED).to_syrup(),
        }
    }

    fn describe(&mut self, cap: Cap, is_one_way: bool) -> Syrup {
        let Some(object) = self.endpoint.objects.as_object(&cap) else {
            return self.describe_promise(cap, is_one_way);
        };
        match self.endpoint.objects.origin(&object) {
            // It has only just resolved, so the messages that waited for that have yet to leave.
            Some(origin) if origin.session.id == self.handle.id && !ptr::eq(&cap, cap.shortest()) => {
                self.describe_promise(cap, is_one_way)
            }
            Some(origin) if origin.session.id == self.handle.id => origin.to.to_syrup(),
            // A hand-off would leave its guard behind.
            Some(origin) if self.can_introduce(&origin.session) && !object.is_guarded() => {
                self.give(object, &origin)
            }
            _ => {
                object.note_given();
                op::descriptor(IMPORT_OBJECT, self.export(Exported::Object(object)))
            }
        }
    }

    /// A stop waits to tell of an answer that a one-way message has as its argument, or that would start with a broken one.
    fn describe_promise(&mut self, cap: Cap, is_one_way: bool) -> Syrup {
        let position = self.export(Exported::promise(cap));
        if is_one_way && let Ok(Exported::Promise(cap, listen)) = self.exported(position) {
            let (cap, listen) = (cap.clone(), listen.0.clone());
            let told = async move {
                listen.cancelled().await;
                cap.settled().await
            };
            self.endpoint.spawn(
                self.endpoint
                    .unsent
                    .track_future(async { _ = timeout(grano_vat::FOR_ARGUMENTS, told).await }),
            );
        }
        op::descriptor(IMPORT_PROMISE, position)
    }

    /// Whether the other side can be expected to dial `exporter` and be understood. If not, its messages go through us.
    fn can_introduce(&self, exporter: &Handle) -> bool {
        let is_understood = self.handle.their_key.dialect() == exporter.their_key.dialect();
        // A caller's own address says nothing, since it may be a proxy's.
        let is_near = |peer: &Handle| {
            if peer.is_trusted { &peer.locator } else { &self.endpoint.websocket.locator }.is_on_loopback()
        };
        let is_in_reach = !exporter.locator.is_on_loopback() || is_near(exporter) && is_near(&self.handle);
        let (receiver, exporter) = (&self.handle.locator, &exporter.locator);
        is_understood
            && is_in_reach
            && receiver.transport == exporter.transport
            && !receiver.is_same_peer(exporter)
            && exporter.has_address()
            && portable::check_locator(exporter).is_ok()
    }

    /// The gifter's part. The deposit follows our earlier messages, so the receiver sees their effect.
    fn give(&self, proxy: Cap, origin: &Origin) -> Syrup {
        let (exporter, to) = (origin.session.clone(), origin.to);
        let gift = Syrup::Bytes(random_bytes().into());
        let receiver = self.handle.their_key;
        let give = Give::sign(&exporter.key, exporter.id, exporter.location.clone(), receiver, gift.clone());
        let deposit =
            Command::Deposit { gift, to, proxy: proxy.clone(), charge: self.handle.budget.charge(0) };
        let deposit = async move { after_earlier_messages(&proxy).await.map(|()| exporter.command(deposit)) };
        // Without it the certificate is worthless, so a stop waits for it.
        self.endpoint.spawn(self.endpoint.unsent.track_future(deposit));
        give
    }

    pub(super) fn unmarshal_all(&mut self, values: Vec<Syrup>) -> Unmarshalled<Vec<Value>> {
        let values: Vec<_> =
            values.into_iter().map(|value| self.unmarshal(value)).collect::<Result<_, _>>()?;
        Ok(values.into_iter().collect())
    }

    pub(super) fn unmarshal(&mut self, value: Syrup) -> Unmarshalled<Value> {
        Ok(match value {
            Syrup::Bool(truth) => Ok(Value::Bool(truth)),
            Syrup::Int(number) => Ok(Value::int(number)),
            Syrup::Float(number) => Ok(Value::Float(number)),
            Syrup::Bytes(bytes) => Ok(Value::Bytes(bytes.into())),
            Syrup::String(text) => Ok(Value::Text(text)),
            Syrup::Symbol(name) => Ok(Value::symbol(name)),
            Syrup::List(items) => self.unmarshal_all(items)?.map(Value::List),
            Syrup::Dict(entries) => {
                let (keys, values) = entries.into_iter().unzip();
                let (keys, values) = (self.unmarshal_all(keys)?, self.unmarshal_all(values)?);
                let field = |(key, value)| match key {
                    Value::Text(_) => Ok((key, value)),
                    _ => Err(invalid("a struct's keys must be strings")),
                };
                keys.and_then(|keys| keys.into_iter().zip(values?).map(field).collect()).map(Value::Map)
            }
            Syrup::Set(members) => self.unmarshal_all(members)?.and(Err(invalid("OCapN has no sets"))),
            ref record if let Some(cap) = self.reference(record)? => Ok(Value::Ref(Ref::from_cap(cap))),
            ref record if let Some(sturdy) = SturdyRef::from_syrup(record) => Ok(sturdy.into()),
            Syrup::Record(label, fields) => {
                let label = label.as_symbol().unwrap_or_default();
                self.unmarshal_all(fields)?.and_then(|mut fields| match (label, &mut fields[..]) {
                    ("void" | "null", []) => Ok(Value::Null),
                    (TAGGED, [Value::Symbol(tag) | Value::Text(tag), value]) => {
                        Ok(Value::Tagged(std::mem::take(tag), std::mem::replace(value, Value::Null).into()))
                    }
                    (ERROR, [Value::Text(text)]) => Ok(Value::Error(std::mem::take(text))),
                    (SKIPPED, _) => Err(invalid("a value is too large for OCapN, or nested too deeply")),
                    // Goblins' errors.
                    _ if label.starts_with("exn:") => Ok(Value::Error(label.into())),
                    _ => Err(invalid(format!("a record labelled {:?} means nothing here", clip(label)))),
                })
            }
        })
    }

    fn reference(&mut self, record: &Syrup) -> Result<Option<Cap>, Violation> {
        Ok(if let Some(position) = op::position(record, IMPORT_OBJECT) {
            Some(self.import_object(position))
        } else if let Some(position) = op::position(record, IMPORT_PROMISE) {
            Some(self.import_promise(position))
        } else if let Some(target) = Target::from_syrup(record) {
            let cap = self.target(target)?;
            self.calls.party.pass_on(&cap, self.endpoint.peer.vat());
            if let Target::Answer(_) = target {
                self.calls.pass(&cap, &self.handle.budget);
            }
            Some(cap)
        } else {
            Give::from_syrup(record).map(|give| self.redeem(give))
        })
    }

    /// Messages wait here until the promise resolves, so none can be overtaken when its path shortens.
    fn import_promise(&mut self, position: Position) -> Cap {
        let (promise, resolver) = self.endpoint.promise();
        let resolver = self.export_resolver(self.endpoint.resolving(resolver, &self.handle.budget), false);
        self.send(Op::Listen { to: Target::Export(position), resolver });
        self.hold(position);
        self.let_go(position);
        promise
    }

    /// The receiver's part. It outlives this session, since the gifter may leave once she has shared.
    fn redeem(&self, give: Give) -> Cap {
        if give.receiver != self.handle.key.public() {
            return Cap::broken(refused("the hand-off names another receiver"));
        }
        let (promise, resolver) = self.endpoint.promise();
        let (endpoint, gifter) = (self.endpoint.clone(), self.handle.clone());
        let charge = gifter.budget.charge(give.bytes_kept());
        let responder = endpoint.resolving(resolver, &gifter.budget);
        self.endpoint.spawn(async move {
            responder.reply(withdraw(endpoint, gifter, give).await);
            drop(charge);
        });
        promise
    }
}

async fn withdraw(endpoint: Arc<Endpoint>, gifter: Arc<Handle>, give: Give) -> Result<Payload> {
    // Anyone can sign a certificate, which must not make us dial where it says.
    let admitted = timeout(endpoint.gifts.lifetime(), gifter.admitted()).await;
    admitted.map_err(|_| refused("the gifter has fetched nothing here"))??;
    let (sender, gift) = oneshot::channel();
    let responder = Responder::callback(|outcome| drop(sender.send(outcome)));
    if endpoint.is_us(&give.exporter) {
        // The gifter has two sessions with us, and does not know that both lead here.
        let is_by_recipient = give.receiver == gifter.key.public();
        endpoint.gifts.withdraw(&give, is_by_recipient, responder, &gifter.budget);
    } else {
        let exporter = endpoint.session_with(&give.exporter, gifter.reach).await?;
        exporter.command(Command::Withdraw { give: give.into(), gifter, responder });
    }
    // Endo waits for ever for a deposit that never comes.
    match timeout(endpoint.gifts.lifetime(), gift).await {
        Ok(Ok(outcome)) => outcome,
        _ => Err(refused("the exporter did not hand the gift over in time")),
    }
}
