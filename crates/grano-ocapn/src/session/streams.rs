//! A stream's source counts a batch as given. If that does not go over OCapN, its reader must not pass over it.
//!
//! Any object may have a method `next`, so it is asked what it is before its first result is sent.

use std::collections::{HashMap, hash_map::Entry};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use grano::internals::{Codec, decode};
use grano::{Data, Description};
use grano_vat::untyped::Encode;
use grano_vat::{Cap, Error, ErrorKind, Identity, Payload, Result};
use tokio::time::sleep;

use crate::budget::{Budget, Charge};
use crate::handle::{Asked, Reply};
use crate::{Value, payload, portable};

const NO_ARGUMENTS: &[u8] = &[0x90];
const ONE_NULL: &[u8] = &[0x91, 0xc0];
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// A reply, and what is sent for it.
pub(super) type Sendable = (Reply, Result<Value>);

/// The objects whose `next` the peer has called.
#[derive(Default)]
pub(super) struct Streams {
    kinds: HashMap<Identity, (Kind, Charge)>,
    /// Each ends with whether it is a stream.
    asking: FuturesUnordered<BoxFuture<'static, (Identity, bool)>>,
}

enum Kind {
    /// Its reads wait in their order.
    Unknown(Vec<Read>),
    Plain,
    /// The peer has been sent so many items.
    Stream(u64),
    Cut(Error),
}

/// A call of `next`, what would be sent for it, and its result if that cannot be.
struct Read(Reply, Result<Value>, Option<Payload>);

pub(super) fn is_read(call: &Payload) -> bool {
    call.split_call().is_some_and(|(method, _)| method == "next")
}

impl Streams {
    /// Gives a read its count, if the peer has left that out.
    pub fn count_in(&self, target: &Cap, read: Payload) -> Payload {
        let kind = target.identity().and_then(|it| self.kinds.get(&it));
        match (kind, read.split_call()) {
            (Some((Kind::Stream(seen), _)), Some((method, NO_ARGUMENTS | ONE_NULL))) => {
                call(method, &(*seen,))
            }
            _ => read,
        }
    }

    /// The peer has let go of it.
    pub fn forget(&mut self, object: &Cap) {
        if let Some(Entry::Occupied(entry)) = object.identity().map(|it| self.kinds.entry(it))
            && matches!(entry.get().0, Kind::Plain | Kind::Stream(_))
        {
            entry.remove();
        }
    }

    /// What is sent for a call's result, unless that must wait for [`Self::released`].
    pub fn sendable(
        &mut self,
        reply: Reply,
        result: Result<Payload>,
        budget: &Arc<Budget>,
    ) -> Option<Sendable> {
        let read = reply.stream.as_ref().and_then(|it| Some((it.identity()?, it.clone())));
        let batch = read.as_ref().and_then(|_| result.as_ref().ok().cloned());
        let explain = |why| match reply.asked {
            Asked::Call(_) => Error::failed(format!("the method ran, but its result cannot be sent: {why}")),
            _ => why,
        };
        let value = result.and_then(|it| convert(it).map_err(explain));
        let Some((identity, target)) = read else { return Some((reply, value)) };
        let batch = batch.filter(|_| value.is_err());
        let may_have_items = value.as_ref().map_or_else(|why| !why.did_not_run(), |it| count_of(it) > 0);
        match self.kinds.entry(identity) {
            Entry::Occupied(entry) => entry.into_mut().0.take(Read(reply, value, batch)),
            Entry::Vacant(entry) if may_have_items => {
                let bytes = value.as_ref().err().map_or(0, |why| why.message().len());
                entry.insert((Kind::Unknown(vec![Read(reply, value, batch)]), budget.charge(bytes)));
                self.asking.push(Box::pin(async move { (identity, is_stream(target).await) }));
                None
            }
            Entry::Vacant(_) => Some((reply, value)),
        }
    }

    /// Completes with the replies that have waited for one object's answer.
    pub async fn released(&mut self) -> Vec<Sendable> {
        let Some((identity, is_stream)) = self.asking.next().await else { return pending().await };
        let (kind, _) = self.kinds.get_mut(&identity).expect("it was asked");
        let known = if is_stream { Kind::Stream(0) } else { Kind::Plain };
        let Kind::Unknown(reads) = std::mem::replace(kind, known) else { unreachable!("it is asked once") };
        reads.into_iter().filter_map(|read| kind.take(read)).collect()
    }
}

impl Kind {
    fn take(&mut self, Read(reply, value, batch): Read) -> Option<Sendable> {
        let value = match (&mut *self, value) {
            (Self::Unknown(reads), value) => {
                reads.push(Read(reply, value, batch));
                return None;
            }
            (Self::Cut(why), _) => Err(why.clone()),
            (Self::Stream(seen), Ok(items)) => {
                *seen += count_of(&items);
                Ok(items)
            }
            (Self::Stream(_), Err(why)) if !why.did_not_run() => {
                *self = Self::Cut(why.clone());
                batch.as_ref().and_then(sendable_part).ok_or(why)
            }
            (_, value) => value,
        };
        Some((reply, value))
    }
}

fn count_of(batch: &Value) -> u64 {
    if let Value::List(items) = batch { items.len() as u64 } else { 0 }
}

fn call(method: &str, arguments: &impl Data) -> Payload {
    let mut call = Payload::call(method);
    Codec::encode_into(arguments, &mut call).expect("numbers always encode");
    call
}

async fn is_stream(target: Cap) -> bool {
    loop {
        match target.call(call("$describe", &Vec::<u64>::new())).await.and_then(decode::<Description>) {
            Ok(it) => return it.name == "Stream" && matches!(&it.methods[..], [only] if only.name == "next"),
            // Every stream describes itself.
            Err(why) if matches!(why.kind(), ErrorKind::Invalid | ErrorKind::Failed) => return false,
            Err(_) if target.failure().is_some() => return false,
            Err(_) => sleep(ASK_AGAIN).await,
        }
    }
}

/// The items before the first that cannot be sent, if there are any.
fn sendable_part(batch: &Payload) -> Option<Value> {
    let mut items = &batch.bytes[..];
    let count = rmp::decode::read_array_len(&mut items).ok()?;
    let first = |count| convert(Payload { bytes: first_items(items, count)?, caps: batch.caps.clone() }).ok();
    let counts = Vec::from_iter(1..count.min(MOST_ITEMS));
    first(*counts[..counts.partition_point(|&count| first(count).is_some())].last()?)
}

/// No stream's batch has more.
const MOST_ITEMS: u32 = 1 << 14;

fn first_items(items: &[u8], count: u32) -> Option<Vec<u8>> {
    // Only a batch's last item can reach beyond this, and each part takes room to read.
    let items = &items[..items.len().min(2 << 20)];
    let (mut rest, mut list) = (items, Vec::new());
    (0..count).try_for_each(|_| rmpv::decode::read_value_ref(&mut rest).map(drop)).ok()?;
    rmp::encode::write_array_len(&mut list, count).ok()?;
    list.extend(&items[..items.len() - rest.len()]);
    Some(list)
}

fn convert(result: Payload) -> Result<Value> {
    payload::to_value(result).and_then(|it| portable::check(&it).map(|()| it))
}
