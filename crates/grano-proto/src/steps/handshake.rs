//! Making links, and attaching an authenticated connection to one.
//!
//! A link is a pair of nonces. Two dials that cross carry the same pair, so they serve the same link.

use grano_wire::{Error, Features, Hello, PublicKey, Result, Time};

use crate::config::{Config, check_timing};
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::lease::{Heard, Lease, Terms};
use crate::link::log::{Cursor, Urgency};
use crate::link::state::{Leaving, Link};
use crate::rules::mark;
use crate::steps::chores::Slice;

/// Links, live or lingering, beyond which an idle one must make room.
pub(crate) const MAX_LINKS: usize = 16_384;
/// One node's certificates may cause unanswered dials up to this part of the room that is left.
const DIAL_SHARE: usize = 8;
/// More than a transport can make in a lease.
const MAX_OFFERS: usize = 65_536;

/// The outcome of a hello from a node that dialled us.
pub struct Accepted {
    /// What to send back first.
    pub reply: Vec<u8>,
    /// The link that the connection now serves. If there is none, close the connection after the reply.
    pub link: Option<(LinkId, Cursor)>,
}

pub(crate) fn parse(bytes: &[u8]) -> Result<Hello<'_>> {
    let hello = Hello::parse(bytes)?;
    check_timing(hello.lease, hello.cert_ttl)?;
    Ok(hello)
}

impl<H: Host> Endpoint<H> {
    /// The open link to `node`. A new one takes frames at once, and the transport is asked to dial it.
    pub(crate) fn link_to(&mut self, node: PublicKey, hints: &str, sponsor: Option<u32>) -> Result<u32> {
        let l = self.find_or_add_link(node, hints, sponsor)?;
        self.links[l].is_wanted = true;
        Ok(l)
    }

    fn find_or_add_link(&mut self, node: PublicKey, hints: &str, sponsor: Option<u32>) -> Result<u32> {
        if let Some(&l) = self.current.get(&node) {
            let link = &mut self.links[l];
            if link.terms.is_none() && link.learn_hints(hints) {
                // A new address gets its own time, so that a stranger's bad hint cannot use up an honest one's.
                let lease = self.config.lease;
                link.lease.deliver_until = self.host.now().min(link.lease.last_heard + 2 * lease) + lease;
            }
            return Ok(l);
        }
        if !self.may_dial() && (self.is_closed || !self.spares_node(&node)) {
            return Err(Error::not_delivered("this node has shut down"));
        } else if node == self.key {
            return Err(Error::refused("a node does not link to itself"));
        } else if self.links.len() >= MAX_LINKS && !self.evict_idle_link() {
            return Err(Error::overloaded(format_args!("this node has {MAX_LINKS} links")));
        } else if sponsor.is_some_and(|l| self.links[l].dials * DIAL_SHARE >= MAX_LINKS - self.links.len()) {
            mark("a giver named too many nodes that have not answered");
            return Err(Error::overloaded("the giver has named too many nodes that have not answered"));
        }
        let nonce = self.nonce_for(node);
        let lease = Lease::new(self.host.now(), self.config.lease);
        let mut link = Link::new(node, nonce, self.accounts.open(), lease, &self.hasher);
        link.learn_hints(hints);
        let is_leaving = self.is_closing && !self.spares_node(&node);
        link.leaving = is_leaving.then(|| Leaving { since: self.host.now(), announced: None });
        if let Some(sponsor) = sponsor {
            self.links[sponsor].dials += 1;
            link.sponsor = Some(self.links.id(sponsor));
        }
        let l = self.links.insert(link).slot;
        self.current.insert(node, l);
        self.by_nonce.insert(nonce, l);
        self.announce(l);
        Ok(l)
    }

    /// The nonce of a new link to `node`.
    pub(crate) fn nonce_for(&mut self, node: PublicKey) -> u128 {
        self.offers.remove(&node).map_or_else(|| self.new_nonce(), |(nonce, _)| nonce)
    }

    fn new_nonce(&mut self) -> u128 {
        (u128::from(self.host.random()) << 64 | u128::from(self.host.random())).max(1)
    }

    /// Drops the link that has been empty for longest. It has no rows, so nobody waits for its fence.
    fn evict_idle_link(&mut self) -> bool {
        let idle = self.links.iter().filter(|(_, link)| link.is_idle() && link.sponsor.is_none());
        let Some((l, _)) = idle.min_by_key(|(_, link)| link.empty_since) else { return false };
        self.sever(l, "the link was idle, and its room was needed");
        self.remove_link(l, &mut Slice::new()).is_ok()
    }

    pub(crate) fn end_sponsorship(&mut self, l: u32) {
        if let Some(sponsor) = self.links[l].sponsor.take().and_then(|sponsor| self.links.find(sponsor)) {
            self.links[sponsor].dials -= 1;
        }
    }

    /// A hello for a link that has nothing yet.
    fn fresh_hello(&self, nonce: u128, knows: u128, stamp: Time) -> Hello<'_> {
        let Config { lease, cert_ttl, process, .. } = self.config;
        let (hints, features) = (&self.hints, Features::KNOWN);
        Hello {
            nonce,
            knows,
            received: 0,
            stamp,
            lease,
            cert_ttl,
            hints,
            process,
            took_flight: false,
            features,
        }
    }

    fn hello_of(&self, l: u32, knows: u128) -> Vec<u8> {
        let link = &self.links[l];
        let hello = self.fresh_hello(link.nonce, knows, link.lease.last_stamp);
        Hello { received: link.arrivals.accepted(), took_flight: link.meeting.taken.is_some(), ..hello }
            .to_bytes()
    }

    /// What to send first on a connection that we dialled.
    pub fn hello(&mut self, link: LinkId) -> Option<Vec<u8>> {
        let l = self.served(link)?;
        if self.links[l].is_open() {
            self.links[l].lease.last_stamp = self.host.now();
        }
        Some(self.hello_of(l, self.links[l].terms.map_or(0, |terms| terms.nonce)))
    }

    /// Answers the hello of node `remote`, whose key the connection has proved.
    pub fn accept(&mut self, remote: PublicKey, hello: &[u8]) -> Accepted {
        let attached = parse(hello).and_then(|hello| self.attach(remote, &hello));
        self.settle();
        match attached {
            Ok((link, cursor)) => {
                Accepted { reply: self.hello(link).expect("just bound"), link: Some((link, cursor)) }
            }
            Err(error) => Accepted { reply: self.refusal(remote, &error), link: None },
        }
    }

    fn refusal(&self, remote: PublicKey, error: &Error) -> Vec<u8> {
        tracing::debug!(node = ?remote, %error, "refused a hello");
        self.fresh_hello(0, 0, Time(0)).to_bytes()
    }

    /// Answers a hello that may be a replay, and so changes no link. Once the dialler has shown that it has
    /// the reply, pass both to [`Self::accept_offer`].
    pub fn offer(&mut self, remote: PublicKey, hello: &[u8]) -> Vec<u8> {
        let now = self.host.now();
        let reply = parse(hello).and_then(|hello| {
            self.beacons.note_answer(hello.nonce, now);
            match self.link_meant(remote, &hello)? {
                Some(l) if self.has_other_partner(l, &hello) => Err(Error::refused("that link is over")),
                Some(l) => {
                    // After crossed dials, the echo of this stamp can come by the other connection.
                    self.links[l].lease.last_stamp = now;
                    Ok(self.hello_of(l, hello.nonce))
                }
                None if self.is_closing || self.offers.len() >= MAX_OFFERS => {
                    Err(Error::overloaded("this node takes no link just now"))
                }
                None => {
                    let nonce = self.offers.get(&remote).copied();
                    let nonce = nonce.map_or_else(|| self.new_nonce(), |(nonce, _)| nonce);
                    self.offers.insert(remote, (nonce, now + self.config.lease));
                    Ok(self.fresh_hello(nonce, hello.nonce, now).to_bytes())
                }
            }
        });
        reply.unwrap_or_else(|error| self.refusal(remote, &error))
    }

    /// Attaches a connection to the link that was offered on it, unless things have changed since.
    pub fn accept_offer(
        &mut self,
        remote: PublicKey,
        hello: &[u8],
        reply: &[u8],
    ) -> Option<(LinkId, Cursor)> {
        let hello =
            Hello { knows: parse(reply).ok().filter(|it| it.nonce != 0)?.nonce, ..parse(hello).ok()? };
        // Two processes with one key can be offered the same link. The slower must not end it.
        if self.link_meant(remote, &hello).ok()?.is_some_and(|l| self.has_other_partner(l, &hello)) {
            return None;
        }
        let attached = self.attach(remote, &hello).ok();
        self.settle();
        // The offer's stamp will be echoed.
        attached.inspect(|(link, _)| self.links[link.0.slot].lease.last_stamp = self.host.now())
    }

    /// The open link that a hello is for, or `None` if it is for a new one.
    fn link_meant(&self, remote: PublicKey, hello: &Hello<'_>) -> Result<Option<u32>> {
        let current = self.current.get(&remote).copied();
        if hello.nonce == 0 {
            Err(Error::refused("a hello without a nonce"))
        } else if hello.knows == 0 {
            Ok(current.filter(|&l| !self.has_other_partner(l, hello)))
        } else if self.offers.get(&remote).is_some_and(|&(nonce, _)| nonce == hello.knows) {
            Ok(None)
        } else {
            mark("a hello resumed a link");
            let known = current.filter(|&l| self.links[l].nonce == hello.knows);
            known.map(Some).ok_or_else(|| Error::refused("that link is over"))
        }
    }

    fn has_other_partner(&self, l: u32, hello: &Hello<'_>) -> bool {
        self.links[l].terms.is_some_and(|terms| terms.nonce != hello.nonce)
    }

    pub(crate) fn attach(&mut self, remote: PublicKey, hello: &Hello<'_>) -> Result<(LinkId, Cursor)> {
        if let (None, Some(&old)) = (self.link_meant(remote, hello)?, self.current.get(&remote))
            && !self.carry_over(old)
        {
            mark("a fresh hello replaced a link");
            self.sever(old, "the other node started afresh");
        }
        self.bury_predecessors(remote, hello);
        let l = self.find_or_add_link(remote, "", None)?;
        Ok((self.link_id(l), self.bind(l, hello)?))
    }

    /// A hello says Goodbye for the processes that its sender has succeeded. That stays true, however late it comes.
    fn bury_predecessors(&mut self, remote: PublicKey, hello: &Hello<'_>) {
        let Some(successor) = hello.process else { return };
        let is_dead = |link: &Link<H>| {
            link.remote == remote
                && link.terms.and_then(|it| it.process).is_some_and(|it| successor.succeeds(it))
        };
        let dead: Vec<_> = self.links.iter().filter(|(_, link)| is_dead(link)).map(|(l, _)| l).collect();
        for l in dead {
            mark("a hello said goodbye for an earlier process");
            self.on_goodbye(l, "it has restarted");
        }
    }

    /// Takes the reply to our hello. After an error, drop the connection.
    pub fn confirm(&mut self, link: LinkId, reply: &[u8]) -> Result<Cursor> {
        let l = self.served(link).ok_or_else(|| Error::not_delivered("the link is over"))?;
        let hello = parse(reply).inspect_err(|error| self.abandon(link, error.message()))?;
        let remote = self.links[l].remote;
        let cursor = self.take_reply(l, &hello);
        self.bury_predecessors(remote, &hello);
        self.settle();
        cursor
    }

    fn take_reply(&mut self, l: u32, hello: &Hello<'_>) -> Result<Cursor> {
        if hello.nonce == 0 && self.links[l].terms.is_none() {
            return Err(Error::not_delivered("the other node takes no link just now"));
        } else if hello.knows != self.links[l].nonce || hello.nonce == 0 {
            // That alone is no proof that the old process is gone, so the fence still applies.
            mark("a redial found the link forgotten");
            let why = "the other node has restarted, or given this link up";
            if !self.carry_over(l) {
                self.sever(l, why);
            }
            return Err(Error::not_delivered(why));
        }
        self.bind(l, hello)
    }

    fn bind(&mut self, l: u32, hello: &Hello<'_>) -> Result<Cursor> {
        let (now, Hello { nonce, lease, cert_ttl, stamp, process, .. }) = (self.host.now(), *hello);
        self.check_lease(l, now);
        let link = &mut self.links[l];
        if link.terms.is_none() && link.is_open() {
            // The first echo gets a whole lease, however long the dialling took.
            link.lease.deliver_until = now + self.config.lease;
            link.terms = Some(Terms { nonce, lease, cert_ttl, process });
            // Later stamps count only in batches, behind all that was sent before them.
            link.lease.count(Heard { stamp, at: now });
            self.beacons.note_answer(nonce, now);
            self.land_flight(l, hello.took_flight, now);
            self.end_sponsorship(l);
            self.renew_holds(l, now);
        } else if self.has_other_partner(l, hello) {
            self.sever(l, "the other node started afresh");
        }
        let link = &mut self.links[l];
        if let Some(ending) = &link.ending {
            return Err(ending.error.clone());
        }
        link.lease.hear(stamp, now);
        link.learn_hints(hello.hints);
        let cursor = Cursor { sent: hello.received.min(link.log.sealed), said_goodbye: false };
        self.want_flush(l, Urgency::Normal);
        Ok(cursor)
    }
}
