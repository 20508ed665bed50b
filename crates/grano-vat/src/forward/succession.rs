//! A tenant that has come from another node forwards nothing while its forwards from there may still start.
//!
//! Those went behind gates that their targets' hosts hold, and such gates outlast a silent maker by a lease. Until
//! then a caller's new forward could pass her old one, which would land on top of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use event_listener::Event;
use grano_wire::Time;
use parking_lot::Mutex;

use super::Forward;
use crate::gate::Gates;
use crate::gate::tenure::Tenure;
use crate::peer::Peer;
use crate::wait::{notify_all, until};

/// A tenure's part of that.
#[derive(Debug, Default)]
pub(crate) struct Succession {
    /// When the old gates must have closed. It is 0 if there were none.
    end: AtomicU64,
    /// The forwards that wait. They go in order, since two may be of one caller's sessions.
    line: Mutex<BTreeMap<u64, Arc<Event>>>,
    emptied: Event,
    /// How many are in its line, or in those of its parts.
    waiting: AtomicUsize,
}

/// The next forward in the line goes once this is dropped.
pub(super) struct Place(Arc<Tenure>, u64);

impl Tenure {
    /// Holds forwards until `end`, since those that its tenants made on another node may start until then.
    pub fn hold_forwards_until(&self, end: Time) {
        self.succession.end.store(end.0, SeqCst);
    }

    /// Whether any forward is held for that now.
    pub(crate) fn holds_any_forward(&self) -> bool {
        self.succession.waiting.load(SeqCst) > 0
    }

    fn old_forwards_end(&self) -> Time {
        Time(self.succession.end.load(SeqCst))
    }
}

fn tenure_of<'a>(tenant: &Peer, gates: &'a Gates) -> Option<&'a Arc<Tenure>> {
    gates.iter().filter_map(|gate| gate.spec().tenure.as_ref()).find(|it| it.tenant() == Some(tenant.id))
}

impl Forward {
    /// Its facet's tenure and the end of its wait, if it has one.
    fn succession(&self) -> Option<(&Arc<Tenure>, Time)> {
        let own = tenure_of(&self.peer, &self.gates)?;
        let (after_move, after_takeover) = (own.old_forwards_end(), own.whole().old_forwards_end());
        let is_in_ledger = |host| {
            tenure_of(host, self.target.gates()).is_some_and(|it| Arc::ptr_eq(it.whole(), own.whole()))
        };
        // No old forward can reach an object that has come here with the facet.
        let end = match self.target.hosted() {
            Some((_, host)) if host.id == self.peer.id => return None,
            Some((_, host)) if is_in_ledger(host) => after_move,
            _ => after_move.max(after_takeover),
        };
        (end > Time(0) && (end > self.peer.vat.now() || !own.succession.line.lock().is_empty()))
            .then_some((own, end))
    }

    pub(super) fn may_pass_old_forwards(&self) -> bool {
        self.succession().is_some()
    }

    /// Keep the result until it has been sent.
    pub(super) async fn outlast_old_forwards(&self) -> Option<Place> {
        let ((tenure, end), is_next) = (self.succession()?, Arc::<Event>::default());
        let line = &tenure.succession.line;
        // A latecomer takes no place, or steady callers would keep the line from ever ending.
        if end <= self.peer.vat.now() {
            until(&tenure.succession.emptied, || line.lock().is_empty()).await;
            return None;
        }
        let place = {
            let mut line = line.lock();
            let number = line.last_key_value().map_or(0, |(last, _)| last + 1);
            line.insert(number, is_next.clone());
            [tenure, tenure.whole()].iter().for_each(|it| _ = it.succession.waiting.fetch_add(1, SeqCst));
            Place(tenure.clone(), number)
        };
        self.peer.vat.sleep_until(end).await;
        until(&is_next, || line.lock().keys().next() == Some(&place.1)).await;
        Some(place)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.0.succession.line.lock();
        line.remove(&self.1);
        let next = line.values().next().cloned();
        drop(line);
        [&self.0, self.0.whole()].iter().for_each(|it| _ = it.succession.waiting.fetch_sub(1, SeqCst));
        notify_all(next.as_deref().unwrap_or(&self.0.succession.emptied));
    }
}
