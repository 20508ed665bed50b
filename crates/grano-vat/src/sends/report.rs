//! What a node logs and counts of the one-way messages that no program hears of.

use std::sync::Arc;
use std::time::Duration;

use grano_wire::{Error, Lost, Time};
use grano_proto::dep::Mutex;

use crate::owed::Account;
use crate::peer::Peer;
use crate::vat::Vat;

/// A crash elsewhere can end thousands of references at once, so a node logs each kind only this often.
const LINES_PER_SECOND: u32 = 10;

/// A node's totals.
#[derive(Default)]
pub(crate) struct Reports {
    pub lost: Mutex<(Lost, Lines)>,
    pub invalid: Mutex<(u64, Lines)>,
}

#[derive(Default)]
pub(crate) struct Lines {
    until: Time,
    left: u32,
}

impl Lines {
    fn take(&mut self, now: Time) -> bool {
        if now >= self.until {
            *self = Lines { until: now + Duration::from_secs(1), left: LINES_PER_SECOND };
        }
        self.left.checked_sub(1).map(|left| self.left = left).is_some()
    }
}

/// Their reference has been dropped.
#[cold]
pub(super) fn untold(sender: Option<&Arc<Account>>, lost: Lost, why: Option<&Error>) {
    let mut is_logged = true;
    if let Some(vat) = sender.and_then(|sender| sender.vat.upgrade()) {
        let (total, lines) = &mut *vat.reports.lost.lock();
        *total += lost;
        is_logged = lines.take(vat.now());
    }
    if is_logged {
        let (peer, why) = (sender.and_then(|sender| sender.key), why.map_or("no word came", Error::message));
        tracing::warn!(peer = peer.map(tracing::field::debug), ?why, "{lost}, and nobody was left to tell");
    }
}

#[cold]
pub(super) fn invalid(host: &Peer, why: &Error) {
    let (total, lines) = &mut *host.vat.reports.invalid.lock();
    *total += 1;
    if lines.take(host.vat.now()) {
        tracing::warn!(peer = ?host.key, why = ?why.message(), "a one-way message fits no method");
    }
}

/// See [`Peer::later_losses`].
pub struct LaterLosses {
    sender: Arc<Account>,
    before: Lost,
}

impl LaterLosses {
    /// Those so far, whether or not anybody has been told.
    pub fn count(&self) -> Lost {
        let (now, before) = (*self.sender.lost_sends.lock(), self.before);
        Lost {
            not_started: now.not_started - before.not_started,
            unconfirmed: now.unconfirmed - before.unconfirmed,
        }
    }
}

impl Vat {
    /// [`Stats::one_way_lost`](crate::Stats), without a look at any table.
    pub fn untold_losses(&self) -> Lost {
        self.reports.lost.lock().0
    }
}

impl Peer {
    /// Counts the one-way messages of this peer's that are lost from now on. It does not keep the peer.
    pub fn later_losses(&self) -> LaterLosses {
        LaterLosses { sender: self.owed.clone(), before: *self.owed.lost_sends.lock() }
    }

    /// A node that it has left has lost these.
    pub fn note_lost_elsewhere(&self, lost: Lost) {
        *self.owed.lost_elsewhere.lock() += lost;
    }
}
