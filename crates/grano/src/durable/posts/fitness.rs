//! Whether this program can read the posts that objects have stored for themselves. One that it cannot waits for another.

use std::sync::Arc;

use bytes::Bytes;
use grano_vat::{Error, Method, Payload, Result};

use super::invalid;
use super::rows::{self, Alarm, AlarmId, Keys, Letter};
use crate::Object;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::kinds::{Kind, Kinds};
use crate::durable::records::{self, ObjectName, Space};
use crate::glue::{Arguments, Dispatch};

/// The method that a post names. Only an object's own posts may name a private one.
pub(super) fn method_of<O: Object>(call: &Payload, is_own: bool) -> Result<Method> {
    let name = call.split_call().unwrap_or_default().0;
    let method = O::Interface::method(name).or_else(|| O::Interface::private_method(name).filter(|_| is_own));
    let method = method.filter(|it| !it.is_async && !O::Interface::answers_later(it.index));
    method.ok_or_else(|| invalid(format_args!("{} has no method {name:?} that ends in one turn", O::NAME)))
}

/// Fails unless an `O` could take this post from itself. It runs no method.
pub(in crate::durable) fn check<O: Object>(call: &Bytes) -> Result<()> {
    let call = Payload::of_bytes(call.to_vec());
    let method = method_of::<O>(&call, true)?.index;
    let label = O::Interface::LABELS[method as usize];
    Arguments::check(&call, label, |arguments| O::Interface::read_arguments(method, arguments))
}

/// The same for the type of this object, if the program has it.
pub(super) fn check_for(kinds: &Kinds, object: &ObjectName, call: &Bytes) -> Result<()> {
    match kinds.get(&object.type_name) {
        Some(Kind::Saved(kind)) => (kind.check_post)(call),
        Some(Kind::Restored(_)) | None => Ok(()),
    }
}

pub(super) fn awaits_program(why: &Error) -> Error {
    Error::not_delivered(format_args!(
        "it has an alarm or a fallback that this program cannot read, which waits for one that can: {}",
        why.message()
    ))
}

/// A stored post that this program cannot read.
pub(in crate::durable) struct Unfit {
    pub sender: ObjectName,
    pub error: Error,
    /// That of its record.
    pub key: Vec<u8>,
}

/// All of a tenant's. A post to another object is for that one's program to judge, but not its fallback. It blocks.
pub(in crate::durable) fn unfit<'a>(
    kinds: &'a Kinds,
    term: &'a Arc<LeaderTerm>,
    space: Space,
) -> impl Iterator<Item = Result<Unfit>> + 'a {
    let alarms = term.scan(rows::timetable(space)).map(move |row| {
        let (id, sender) = row?;
        let sender = records::from_bytes(&sender)?;
        let key = Keys::of(space, &sender).alarm(AlarmId::from_key(&id)?);
        let calls = |it: Alarm| [it.to.is_none().then_some(it.content.call), it.content.fallback];
        Ok((term.read(&key)?.map(calls).unwrap_or_default(), sender, key))
    });
    let letters = term.scan_after(rows::letters(space), None, 8).map(move |row| {
        let (key, letter) = row?;
        let Letter { sender, content, .. } = records::from_bytes(&letter)?;
        Ok(([None, content.fallback], sender, [rows::letters(space), key].concat()))
    });
    let judge = move |(calls, sender, key): ([Option<Bytes>; 2], ObjectName, _)| {
        let error = calls.iter().flatten().find_map(|call| check_for(kinds, &sender, call).err())?;
        Some(Unfit { sender, error: awaits_program(&error), key })
    };
    alarms.chain(letters).filter_map(move |post| post.map(judge).transpose())
}
