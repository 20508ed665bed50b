//! Looking at the tables, for transports and operators.

use std::time::Duration;

use grano_wire::{Contact, PublicKey};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::log::{Purpose, Urgency};
use crate::stats::{LinkStats, Stats};

/// Exports examined by one call of [`Endpoint::holdings`].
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
    /// What the next batch is for, so far.
    pub purpose: Purpose,
    /// The time since the other side was last heard.
    pub silence: Duration,
    /// Zero once the silence is longer than heartbeats explain, so that the connection is suspect.
    pub until_overdue: Duration,
    /// The longest that it stays quiet while it is healthy.
    pub heartbeat: Duration,
}

impl LinkStatus {
    /// Whether a heartbeat is missing. It may only have been lost, so this comes before the link is overdue.
    pub fn has_missed_a_heartbeat(&self) -> bool {
        self.silence >= self.heartbeat * 7 / 5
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

impl<H: Host> Endpoint<H> {
    /// Every link, including ended ones whose exports still linger.
    pub fn link_ids(&self) -> Vec<LinkId> {
        self.links.iter().map(|(l, _)| self.link_id(l)).collect()
    }

    /// The open link to `node`, if there is one. Nothing is dialled.
    pub fn open_link(&self, node: &PublicKey) -> Option<LinkId> {
        self.current.get(node).map(|&l| self.link_id(l))
    }

    pub fn status(&self, link: LinkId) -> Option<LinkStatus> {
        let link = &self.links[self.served(link)?];
        let silence = self.host.now() - link.lease.last_heard;
        Some(LinkStatus {
            remote: link.remote,
            is_bound: link.terms.is_some(),
            is_stranger: !link.is_wanted && link.exports.is_empty() && link.gates.len() == 0,
            sponsor: link.sponsor.map(|id| LinkId(id, self.links.find(id).map_or(0, |l| self.links[l].life))),
            is_closed: !link.is_open(),
            is_fenced: link.is_fenced(),
            urgency: link.urgency,
            silence,
            purpose: link.log.next_purpose(),
            until_overdue: link.patience(self.config.lease).saturating_sub(silence),
            heartbeat: link.heartbeat(self.config.lease),
        })
    }

    /// The other node, and where to dial it.
    pub fn contact(&self, link: LinkId) -> Option<Contact> {
        let link = &self.links[self.links.find(link.0)?];
        Some(Contact { key: link.remote, hints: link.hints.split_whitespace().map(String::from).collect() })
    }

    /// The last batch through which the other side has acknowledged everything, and the last that was sealed.
    pub fn progress(&self, link: LinkId) -> Option<(u64, u64)> {
        let log = &self.links[self.served(link)?].log;
        Some((log.acknowledged, log.sealed))
    }

    /// Whether a batch of the other side's is needed no more. One that came too early may have been ignored.
    pub fn has_batch(&self, link: LinkId, number: u64) -> bool {
        let link = self.served(link).map(|l| &self.links[l]);
        link.is_none_or(|link| !link.is_open() || link.arrivals.has(number))
    }

    /// Some of what the other node holds, and where to go on from. Start at zero.
    pub fn holdings(&self, link: LinkId, from: u32) -> (Vec<Holding<H::Cap>>, Option<u32>) {
        let Some(link) = self.links.find(link.0).map(|l| &self.links[l]) else { return (Vec::new(), None) };
        let (exports, next) = link.exports.scan(from, SLICE);
        let objects = exports.filter_map(|(id, _)| link.exported_object(id)).map(|(lane, target)| {
            let session = &self.sessions[lane.session];
            Holding { holder: *link.names.key(session.parties.remote), target, lingering: !session.is_live() }
        });
        (objects.collect(), next)
    }

    pub fn link_stats(&self) -> Vec<LinkStats> {
        let now = self.host.now();
        let stats = self.links.iter().map(|(_, link)| LinkStats {
            remote: link.remote,
            hints: link.hints.split_whitespace().map(String::from).collect(),
            is_bound: link.terms.is_some(),
            is_overdue: now - link.lease.last_heard >= link.patience(self.config.lease),
            open: link.is_open(),
            silence: now - link.lease.last_heard,
            sessions: link.session_count(),
            exports: link.exports.len(),
            imports: link.imports.len() + link.promises.len(),
            questions: link.questions.len(),
            other_entries: link.answers.len()
                + link.holds.len()
                + link.spent.len()
                + link.gates.len()
                + link.parked.len()
                + link.queues.len()
                + link.backlogs.len()
                + link.watching.len()
                + link.followers.len()
                + link.watched.exports.len(),
            names: link.names.len(),
            unacknowledged_bytes: link.log.backlog,
        });
        stats.collect()
    }

    /// The tables and totals. Counting objects is left to the host.
    pub fn stats(&self) -> Stats {
        let links = self.link_stats();
        let sum = |field: fn(&LinkStats) -> usize| links.iter().map(field).sum();
        Stats {
            peers: self.peers.len(),
            links: self.current.len(),
            sessions: sum(|link| link.sessions),
            exports: sum(|link| link.exports),
            imports: sum(|link| link.imports),
            questions: sum(|link| link.questions),
            table_entries: sum(|it| it.sessions + it.exports + it.imports + it.questions + it.other_entries),
            budget_bytes: self.accounts.total(),
            ..self.totals.clone()
        }
    }
}
