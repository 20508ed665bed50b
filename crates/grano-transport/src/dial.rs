//! The dialler's side of one handshake, with the first flight that its initiations carry.

use grano_vat::{LinkId, PublicKey, Time, Vat};

use crate::datagram::{BASE_SIZE, ConnectionId, Datagram, Mac};
use crate::first_flight::Space;
use crate::noise::{Identity, Initiator, Key};
use crate::secret::mac;
use crate::socket::{Socket, Way, send_plain};

/// What an initiation with a first flight takes, besides its hello and the bytes of its part.
const OVERHEAD: usize = 275;
/// Replies that are kept until the response, which they have passed, brings their key.
const MOST_OVERTAKERS: usize = 4;

pub struct Dial {
    pub link: LinkId,
    pub remote: PublicKey,
    pub way: Way,
    pub initiator: Initiator,
    pub cookie: Mac,
    /// Its relay has said that it has no such guest.
    pub is_turned_away: bool,
    pub started: Time,
    pub overtakers: Vec<Vec<u8>>,
    pub insists: bool,
    id: ConnectionId,
    noise: Vec<u8>,
    mac: Mac,
    flight: Option<Flight>,
}

struct Flight {
    key: Key,
    space: Space,
    /// The part that goes in repeats of the initiation.
    first: Vec<u8>,
    unsent: Vec<Vec<u8>>,
}

pub fn initiation_mac(responder: PublicKey, from: ConnectionId, noise: &[u8]) -> Mac {
    mac(&responder.0, &[&from, noise].concat())
}

impl Dial {
    pub fn new(
        identity: &Identity,
        vat: &Vat,
        now: Time,
        id: ConnectionId,
        link: LinkId,
        way: Way,
        most_parts: usize,
    ) -> Option<Self> {
        let mut links = vat.links();
        let (remote, hello) = (links.status(link)?.remote, links.hello(link)?);
        let mut space = Space::new(BASE_SIZE.saturating_sub(OVERHEAD + hello.len()), most_parts);
        let room = space.room();
        let (beacon, batch) = links.transmit_early(link, &mut space.cursor, room).unzip();
        let insists = links.is_close_to(&remote);
        drop(links);
        let (initiator, noise, key) = identity.initiate(remote, id, &hello, beacon)?;
        let flight = key.zip(batch).map(|(key, batch)| {
            let mut unsent = space.seal(&key, &batch);
            Flight { key, space, first: unsent.remove(0), unsent }
        });
        let (mac, (cookie, overtakers)) = (initiation_mac(remote, id, &noise), Default::default());
        Some(Self {
            link,
            remote,
            way,
            initiator,
            cookie,
            is_turned_away: false,
            started: now,
            overtakers,
            insists,
            id,
            noise,
            mac,
            flight,
        })
    }

    pub fn has_flight(&self) -> bool {
        self.flight.is_some()
    }

    pub fn send(&self, socket: &mut dyn Socket) {
        self.send_with(socket, self.flight.as_ref().map_or(&[], |flight| &flight.first));
    }

    fn send_with(&self, socket: &mut dyn Socket, part: &[u8]) {
        let Self { id: from, cookie, insists, mac, .. } = *self;
        let initiation = Datagram::Initiation {
            from,
            cookie,
            insists,
            mac,
            noise: self.noise[..].into(),
            part: part.into(),
        };
        send_plain(socket, &self.way, &initiation, BASE_SIZE);
    }

    /// Sends the flight's further parts, each twice.
    pub fn flush(&mut self, vat: &Vat, socket: &mut dyn Socket) {
        let Some(Flight { key, space, unsent, .. }) = &mut self.flight else { return };
        while let room = space.room()
            && let Some((_, batch)) = { vat.links().transmit_early(self.link, &mut space.cursor, room) }
        {
            unsent.extend(space.seal(key, &batch));
        }
        for part in std::mem::take(unsent) {
            (0..2).for_each(|_| self.send_with(socket, &part));
        }
    }

    /// Takes a sealed datagram that has come before the response.
    pub fn keep(&mut self, datagram: &[u8]) {
        if self.flight.is_some() && self.overtakers.len() < MOST_OVERTAKERS && datagram.len() <= BASE_SIZE {
            self.overtakers.push(datagram.to_vec());
        }
    }
}
