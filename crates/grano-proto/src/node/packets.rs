//! What a transport asks of its links.

use grano_wire::{Beacon, CERTIFICATE_DOMAIN, Contact, Error, PublicKey, Pulse, Result};

use crate::Reach;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::log::{Cursor, Transmit};
use crate::link::state::Link;
use crate::node::endpoint::Endpoint;
use crate::steps::inspect::LinkStatus;
use crate::steps::transmit::LARGEST_CHUNK;

impl<H: Host> Endpoint<H> {
    /// A link of this worker's that is new, has new or more urgent output, or has ended. One may come twice.
    pub fn next_ready_link(&mut self) -> Option<LinkId> {
        if self.has_trays() {
            self.empty_trays();
        }
        loop {
            let link = self.node.ready[self.worker().0.into()].pop()?;
            let other = self.links.tray(link.key).owner();
            if other == self.worker() {
                return Some(link);
            }
            self.node.ready[other.0.into()].push(link);
            self.host.wake(other);
        }
    }

    /// Makes this worker the link's owner, whose transport sends its output. The first worker is until then.
    pub fn carry(&mut self, link: LinkId) {
        let worker = self.worker();
        self.on_served(link, |link| {
            link.tray.set_owner(worker);
            link.announce();
        });
    }

    /// The same for each link whose place among them all is `chosen`.
    #[doc(hidden)]
    pub fn carry_each(&mut self, chosen: impl Fn(usize) -> bool) {
        let links = self.on_each(|link| link.id).into_iter().enumerate();
        links.filter(|it| chosen(it.0)).for_each(|(_, link)| self.carry(link));
    }

    /// The next packet for a connection: an unacknowledged batch that it has not sent, or else a new one.
    pub fn transmit(&mut self, link: LinkId, cursor: &mut Cursor) -> Option<Transmit> {
        self.transmit_chunked(link, cursor, LARGEST_CHUNK)
    }

    /// The same, for a path on which other frames should not wait behind more than `chunk_bytes` of a large body.
    pub fn transmit_chunked(
        &mut self,
        link: LinkId,
        cursor: &mut Cursor,
        chunk_bytes: usize,
    ) -> Option<Transmit> {
        let mut signed = None;
        loop {
            let step = |link: &mut Link<H>| {
                signed
                    .into_iter()
                    .for_each(|(unsigned, signature)| link.log.take_signature(unsigned, signature));
                link.transmit_chunked(cursor, chunk_bytes)
            };
            match self.on_served(link, step)? {
                Ok(batch) => return batch,
                Err(unsigned) => {
                    signed = Some((unsigned, self.host.sign(CERTIFICATE_DOMAIN, &unsigned.root)))
                }
            }
        }
    }

    /// The next batch of a link's first flight, and its beacon, unless the rest must wait for an answer. It has at
    /// most `room` bytes.
    pub fn transmit_early(
        &mut self,
        link: LinkId,
        cursor: &mut Cursor,
        room: usize,
    ) -> Option<(Beacon, Transmit)> {
        self.on_served(link, |link| link.transmit_early(cursor, room))?
    }

    /// Takes a packet from the node at the other end of a link. An error means that it has ended the link.
    pub fn receive(&mut self, link: LinkId, packet: &[u8]) -> Result<()> {
        self.on_served(link, |link| link.receive(packet))
            .ok_or_else(|| Error::not_delivered("the link is over"))?
    }

    /// The same for a batch with this number. Returns whether that is [needed no more](Self::has_batch).
    pub fn take_batch(&mut self, link: LinkId, number: u64, batch: &[u8]) -> bool {
        // A violation ends the link, which then needs nothing more.
        let step =
            |link: &mut Link<H>| link.receive(batch).is_err() || !link.is_open() || link.arrivals.has(number);
        self.on_served(link, step).unwrap_or(true)
    }

    /// A stamp and an echo, for a connection that is behind with the link's batches.
    pub fn pulse(&mut self, link: LinkId) -> Option<Pulse> {
        self.on_served(link, |link| link.pulse())?
    }

    /// `part` is the number of the oldest batch that the connection has in part, and how far it has that.
    pub fn take_pulse(&mut self, link: LinkId, pulse: Pulse, part: (u64, usize)) {
        self.on_served(link, |link| link.take_pulse(pulse, part));
    }

    /// Says that making this link again would take several round trips, as over TCP.
    pub fn keep_longer(&mut self, link: LinkId) {
        self.on_served(link, |link| link.idleness.keep_longer());
    }

    /// Ends a link, as when the transport has given up on it.
    #[cold]
    pub fn abandon(&mut self, link: LinkId, why: &str) {
        self.on_served(link, |link| link.sever(why));
    }

    pub fn status(&mut self, link: LinkId) -> Option<LinkStatus> {
        self.on_served(link, |link| link.status())
    }

    /// The other node, and where to dial it.
    pub fn contact(&mut self, link: LinkId) -> Option<Contact> {
        self.on(link.key, |link| Contact {
            key: link.remote,
            hints: link.hints.split_whitespace().map(String::from).collect(),
        })
    }

    /// Notes where the other node has connected from, or has answered.
    pub fn locate(&mut self, link: LinkId, reach: Reach) {
        self.on(link.key, |it| it.dial.reach = it.dial.reach.max(reach));
    }

    /// How far inside one of its [hints](Self::contact) may lead.
    pub fn reach_of(&mut self, link: LinkId, hint: &str) -> Reach {
        self.on(link.key, |it| it.dial.hints.of(&it.hints, hint).max(it.dial.reach)).unwrap_or_default()
    }

    /// How far inside a node has shown itself to be, by any link that is still known.
    pub fn reach_of_node(&mut self, node: PublicKey) -> Reach {
        if node == self.node.key {
            return Reach::Loopback;
        }
        let links = self.node.directory.lock().links_to(node);
        links.into_iter().filter_map(|link| self.on(link, |it| it.dial.reach)).max().unwrap_or_default()
    }

    /// The last batch through which the other side has acknowledged everything, and the last that was sealed.
    pub fn progress(&mut self, link: LinkId) -> Option<(u64, u64)> {
        self.on_served(link, |link| (link.log.acknowledged, link.log.sealed))
    }

    /// Whether a batch of the other side's is needed no more. One that came too early may have been ignored.
    pub fn has_batch(&mut self, link: LinkId, number: u64) -> bool {
        self.on_served(link, |link| !link.is_open() || link.arrivals.has(number)).unwrap_or(true)
    }
}
