//! When a short outage may lead to `Overloaded`: only once the sender's queue has passed `queue_delay`.

use std::collections::HashMap;

use grano::ErrorKind;

use super::history::{Handle, History, Message};
use crate::record::{Failure, Id, Origin, Process, SECOND, Time, span};

/// The limit is 64 messages, but those that pass a reference or open a ticket carry no stamp.
const DEPTH: usize = 32;
/// How long a queue may take to empty once the outage is over.
const DRAIN: Time = SECOND;

/// A time in which one process had too much waiting for one tenant.
struct Jam {
    sender: Process,
    tenant: Id,
    from: Time,
    until: Time,
}

pub struct Jams(Vec<Jam>);

impl Jams {
    /// Those that the outages before the storm caused.
    pub fn of(history: &History) -> Self {
        let delay = span(grano::raw::Config::default().quotas.queue_delay);
        let mut jams = Vec::new();
        for outage in history.outages.iter().filter(|outage| history.is_calm(outage.from)) {
            let waited = |message: &&Message| {
                let delivered = message.deliveries.first().map(|delivery| delivery.at);
                let ended = delivered.or(message.answer.as_ref().map(|(at, _)| *at));
                // A one-way message on a revoked reference waits like any other, and then vanishes.
                message.sent < outage.until
                    && ended.map_or(message.sent > outage.from, |ended| ended >= outage.until)
            };
            let mut queues = HashMap::<_, Vec<Time>>::new();
            for handle in history.handles.values() {
                let Some(holder) = handle.holders.first() else { continue };
                let sent = handle.messages.iter().filter(waited).map(|message| message.sent);
                queues.entry((holder.process, handle.authority.tenant)).or_default().extend(sent);
            }
            for ((sender, tenant), mut sent) in queues {
                sent.sort_unstable();
                let from =
                    sent.get(DEPTH).map(|sent| sent + delay).filter(|&from| from < outage.until + DRAIN);
                jams.extend(from.map(|from| Jam { sender, tenant, from, until: outage.until + DRAIN }));
            }
        }
        Self(jams)
    }

    pub fn has_any(&self, sender: Process, at: Time) -> bool {
        self.0.iter().any(|jam| jam.sender == sender && (jam.from..jam.until).contains(&at))
    }

    /// Whether a jam turned away a message at `at`, or else the call that was to bring the reference.
    pub fn explain(&self, history: &History, handle: &Handle, at: Time, failure: &Failure) -> bool {
        failure.kind == ErrorKind::Overloaded && self.touched(history, handle, at)
    }

    fn touched(&self, history: &History, handle: &Handle, at: Time) -> bool {
        let never_worked = handle.deliveries().next().is_none();
        let since = if never_worked { handle.issued } else { at };
        let is_own = |jam: &Jam| {
            handle.holders.first().is_some_and(|holder| holder.process == jam.sender)
                && jam.tenant == handle.authority.tenant
                && jam.from <= at
                && since < jam.until
        };
        self.0.iter().any(is_own)
            || match handle.origin {
                Origin::Passed(parent) | Origin::Returned(parent) if never_worked => {
                    self.touched(history, &history.handles[&parent.handle], at)
                }
                _ => false,
            }
    }
}
