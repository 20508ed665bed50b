//! Looking at the tables, for transports and operators.

use std::time::Duration;

use grano_wire::{PublicKey, Time};

use crate::host::Host;
use crate::ids::LinkId;
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::stats::LinkStats;

/// Exports examined by one call of [`Link::holdings`].
const SLICE: u32 = 1024;

/// What a transport needs to know of a link.
#[derive(Clone, Copy, Debug)]
pub struct LinkStatus {
    pub remote: PublicKey,
    /// The other side has answered at some time.
    pub is_bound: bool,
    /// The other side dialled and holds nothing here, so the addresses that it gave are not to be dialled.
    pub is_stranger: bool,
    /// The link whose certificate caused this one, until it has answered.
    pub sponsor: Option<LinkId>,
    /// The link has ended. It may still have a goodbye to send, and one to hear.
    pub is_closed: bool,
    /// It has ended and needs nothing more from the other side.
    pub is_fenced: bool,
    /// Whether there is something new to send, and how soon it should go.
    pub urgency: Option<Urgency>,
    /// The time since the other side was last heard.
    pub silence: Duration,
    /// Zero once the silence is longer than heartbeats explain, so that the connection is suspect.
    pub until_overdue: Duration,
    /// The longest that it stays quiet while it is healthy.
    pub heartbeat: Duration,
    /// One of its nodes has a crowd. See [`Config::eager_links`](crate::Config::eager_links).
    pub is_patient: bool,
    /// Grows with each message, redemption or question that is written to it.
    pub asked: u64,
}

impl LinkStatus {
    /// Whether a heartbeat is missing. It may only have been lost, so this comes before the link is overdue.
    pub fn has_missed_a_heartbeat(&self) -> bool {
        self.until_missed().is_zero()
    }

    /// How soon that will be so, unless the other side is heard. With the default lease, it is as a keeper can first serve.
    pub fn until_missed(&self) -> Duration {
        let longest = if self.is_patient { self.heartbeat * 11 / 5 } else { self.heartbeat * 9 / 8 };
        longest.saturating_sub(self.silence)
    }
}

/// One reference that a peer on another node holds to an object here.
#[derive(Clone, Debug)]
pub struct Holding<C> {
    /// The peer that holds it, or has handed it off with a certificate that has yet to expire.
    pub holder: PublicKey,
    /// The local object, behind the gates that the reference came through.
    pub target: C,
    /// Its session broke, and it stays only until certificates for it have expired.
    pub lingering: bool,
}

impl<H: Host> Link<H> {
    pub(crate) fn status(&self) -> LinkStatus {
        let silence = self.host.now() - self.lease.last_heard;
        LinkStatus {
            remote: self.remote,
            is_bound: self.terms.is_some(),
            is_stranger: !self.dial.is_wanted && self.exports.is_empty() && self.gates.len() == 0,
            sponsor: self.dial.sponsor,
            is_closed: !self.is_open(),
            is_fenced: self.is_fenced() && self.mandates.rows.is_empty(),
            urgency: self.cadence.urgency(),
            silence,
            until_overdue: self.patience(self.node.config.lease).saturating_sub(silence),
            is_patient: self.is_patient,
            asked: self.next_number(),
            heartbeat: self.heartbeat(self.node.config.lease),
        }
    }

    pub(crate) fn holdings(&self, from: u32) -> (Vec<Holding<H::Cap>>, Option<u32>) {
        let (exports, next) = self.exports.scan(from, SLICE);
        let objects = exports.filter_map(|(id, _)| self.exported_object(id)).map(|(lane, target)| {
            let session = &self.sessions[lane.session];
            Holding { holder: *self.names.key(session.parties.remote), target, lingering: !session.is_live() }
        });
        (objects.collect(), next)
    }

    pub(crate) fn stats(&self, now: Time) -> LinkStats {
        LinkStats {
            remote: self.remote,
            hints: self.hints.split_whitespace().map(String::from).collect(),
            is_bound: self.terms.is_some(),
            is_overdue: now - self.lease.last_heard >= self.patience(self.node.config.lease),
            open: self.is_open(),
            silence: now - self.lease.last_heard,
            sessions: self.sessions.len(),
            exports: self.exports.len(),
            imports: self.imports.len() + self.promises.len(),
            questions: self.questions.len(),
            other_entries: self.answers.len()
                + self.sent.len()
                + self.certificates.pins.len()
                + self.certificates.spent.len()
                + self.gates.len()
                + self.parked.len()
                + self.lanes.len()
                + self.backlogs.len()
                + self.watching.len()
                + self.followers.len()
                + self.mandates.rows.len()
                + self.loans.rows.len()
                + self.watched.len(),
            names: self.names.len(),
            unacknowledged_bytes: self.log.backlog,
            waiting_messages: self.lanes.waiters(),
            arrears: self.arrears.len(),
            lease_left: self.lease.deliver_until - now,
        }
    }
}
