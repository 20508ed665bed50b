//! A stream's source counts a batch as given. If that cannot go over OCapN, its reader must not pass over it.

use std::collections::HashMap;
use std::sync::Arc;

use grano_vat::{Cap, Error, Identity, Payload, Result};

use crate::budget::{Budget, Charge};
use crate::{Value, payload, portable};

/// The streams that have failed here, by their identities.
#[derive(Default)]
pub(super) struct CutStreams(HashMap<Identity, (Error, Charge)>);

pub(super) fn is_read(call: &Payload) -> bool {
    call.split_call().is_some_and(|(method, _)| method == "next")
}

impl CutStreams {
    /// What is sent for a call's result. `stream` is its target, if it was a read.
    pub fn sendable(
        &mut self,
        result: Result<Payload>,
        stream: Option<&Cap>,
        budget: &Arc<Budget>,
        explain: impl FnOnce(Error) -> Error,
    ) -> Result<Value> {
        let Some(stream) = stream.and_then(Cap::identity) else { return convert(result?).map_err(explain) };
        if let Some((why, _)) = self.0.get(&stream) {
            return Err(why.clone());
        }
        let batch = result?;
        convert(batch.clone()).map_err(explain).or_else(|why| {
            let mut items = &batch.bytes[..];
            let count = rmp::decode::read_array_len(&mut items).map_err(|_| why.clone())?;
            self.0.insert(stream, (why.clone(), budget.charge(why.message().len())));
            let first =
                |count| convert(Payload { bytes: first_items(items, count)?, caps: batch.caps.clone() }).ok();
            let counts = Vec::from_iter(1..count.min(MOST_ITEMS));
            counts[..counts.partition_point(|&count| first(count).is_some())]
                .last()
                .and_then(|&it| first(it))
                .ok_or(why)
        })
    }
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
