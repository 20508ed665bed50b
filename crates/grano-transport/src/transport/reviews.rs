//! Ending and replacing connections. Each is looked at only when one of those may be due.

use std::collections::BTreeSet;
use std::time::Duration;

use grano_vat::Time;

use super::{Entry, KEY_LIFETIME, Transport};
use crate::datagram::ConnectionId;
use crate::socket::Socket;

/// How long a connection stays unheard: while another carries the link, and otherwise.
const SUPERSEDED: Duration = Duration::from_secs(3);
const SILENT: Duration = Duration::from_secs(60);
/// After this many datagrams a connection asks to be replaced, and after twice as many nearly, it ends. None sends the
/// last 2^28 between two reviews.
const WORN: u32 = 1 << 31;
const WORN_OUT: u32 = u32::MAX - (1 << 28);
const LONGEST_GAP: Duration = Duration::from_secs(30);

impl Transport {
    pub(super) fn review_connections(&mut self, socket: &mut dyn Socket, now: Time) {
        for (listed, id) in Vec::from_iter(self.reviews.extract_if(..(now, [u8::MAX; _]), |_| true)) {
            let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.review == listed) else {
                continue;
            };
            let Entry { link, connection, closing, wears_at, .. } = &mut **entry;
            let (link, number, is_closing) = (*link, connection.sender.header().number, closing.is_some());
            connection.receiver.reassembly.tidy(&(&*self.vat, link));
            connection.sender.trim();
            let end =
                connection.last_heard + if connection.sender.is_carrying() { SILENT } else { SUPERSEDED };
            // A new connection starts each batch afresh, so it waits for a lull if one comes.
            let delay = if connection.is_amid_batches() { KEY_LIFETIME } else { Duration::ZERO };
            let is_worn = wears_at.take_if(|time| number >= WORN || now >= *time + delay).is_some();
            let is_settled = !is_closing && connection.receiver.reassembly.is_empty();
            let next = end.min(wears_at.unwrap_or(Time::NEVER)).min(now + LONGEST_GAP);
            entry.review = Time::NEVER;
            entry.review_by(if is_settled { next } else { Time(0) }, id, &mut self.reviews);
            if is_closing {
                self.drop_if_done(socket, now, link);
            } else if now > end || number > WORN_OUT {
                self.remove(id);
            } else if is_worn {
                self.changed.push_back(link);
            }
        }
    }
}

impl Entry {
    /// Has it looked at in the first review from that time on.
    pub(super) fn review_by(
        &mut self,
        time: Time,
        id: ConnectionId,
        reviews: &mut BTreeSet<(Time, ConnectionId)>,
    ) {
        if time < self.review {
            self.review = time;
            reviews.insert((time, id));
        }
    }
}
