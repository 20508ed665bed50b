//! Moving a link's connections to the transport of another worker.
//!
//! Only a node's first transport makes connections. A *sibling* carries those that work, and gives a link back as soon as
//! it needs anything else.

use grano_vat::{LinkId, SecretKey, Time};

use super::{Entry, MAX_CONNECTIONS, Transport};
use crate::datagram::{ConnectionId, Datagram, ENVELOPE, Header, split};
use crate::socket::{Address, Socket};

/// A link's connections, between two transports. The last one carries it.
pub struct Detached {
    pub link: LinkId,
    entries: Vec<(ConnectionId, Box<Entry>)>,
}

/// The open connection that a datagram says it is for.
fn addressee(bytes: &[u8]) -> Option<ConnectionId> {
    match split(bytes)?.0 {
        Datagram::Sealed(Header { to, .. }) | Datagram::Reset { to, .. } => Some(to),
        Datagram::FromRelay(_) => match split(bytes.get(ENVELOPE..)?)?.0 {
            Datagram::Sealed(Header { to, .. }) | Datagram::Reset { to, .. } => Some(to),
            _ => None,
        },
        _ => None,
    }
}

impl Transport {
    /// One for another worker of the same node. It must be given only datagrams that it [knows](Self::knows).
    pub fn sibling(&self, key: &SecretKey, random: [u8; 32]) -> Self {
        Self { shared: self.shared.sibling(random), ..Self::new(self.vat.clone(), key, random) }
    }

    /// Where `link`'s other end is, if a sibling could carry it: a datagram has come from there, and nothing is amiss.
    pub fn steady_address(&self, link: LinkId) -> Option<Address> {
        let mut entries = self.links.get(&link)?.iter().map(|id| &self.entries[id]);
        let carrier = entries.clone().next_back()?;
        let is_well = self.proven(link).is_some_and(|time| time > Time(0) || self.is_new(link));
        let is_steady = is_well && carrier.closing.is_none() && entries.all(|it| it.allowance.is_none());
        is_steady.then_some(carrier.connection.way.address)
    }

    /// Takes a link's connections out.
    pub fn detach(&mut self, link: LinkId) -> Detached {
        let ids = self.links.remove(&link).unwrap_or_default();
        Detached { link, entries: ids.iter().filter_map(|id| self.entries.remove_entry(id)).collect() }
    }

    /// The same for the first transport, which remembers them until they are [attached](Self::attach) again.
    pub fn send_away(&mut self, link: LinkId) -> Detached {
        let (address, ids) = (self.address_of(link), self.links.get(&link).cloned().unwrap_or_default());
        self.links_away.insert(link, (address, ids));
        let detached = self.detach(link);
        self.away.extend(detached.entries.iter().map(|&(id, _)| (id, link)));
        detached
    }

    /// Puts them in. One that has opened here meanwhile is newer, and goes on carrying the link.
    pub fn attach(&mut self, Detached { link, entries }: Detached) {
        self.links_away
            .remove(&link)
            .into_iter()
            .flat_map(|it| it.1)
            .for_each(|id| _ = self.away.remove(&id));
        for (id, mut entry) in entries.into_iter().rev() {
            let ids = self.links.entry(link).or_default();
            if ids.len() == MAX_CONNECTIONS {
                break;
            } else if !ids.is_empty() {
                entry.connection.sender.carry(None);
            }
            ids.insert(0, id);
            (entry.timer, entry.review) = (Time::NEVER, Time::NEVER);
            entry.review_by(Time(0), id, &mut self.reviews);
            entry.set_timer(id, &mut self.timers);
            self.entries.insert(id, entry);
        }
    }

    /// From now on, the datagram that opens a connection of a crowd's is kept unread. It brings most of a newcomer's
    /// work, which the link's next worker can do.
    pub fn keep_first_datagrams(self) -> Self {
        Self { first_datagrams: Some(Vec::new()), ..self }
    }

    /// Each must be received again.
    pub fn take_first_datagrams(&mut self) -> impl Iterator<Item = (Address, Vec<u8>)> {
        self.first_datagrams.iter_mut().flat_map(|kept| kept.drain(..))
    }

    /// Whether a datagram is for one of its connections.
    #[inline]
    pub fn knows(&self, bytes: &[u8]) -> bool {
        addressee(bytes).is_some_and(|id| self.entries.contains_key(&id))
    }

    /// The link that a datagram is for, if that has been sent away.
    #[inline]
    pub fn link_away(&self, bytes: &[u8]) -> Option<LinkId> {
        if self.away.is_empty() { None } else { self.away.get(&addressee(bytes)?).copied() }
    }

    /// What a sibling calls instead of [`Self::send`].
    pub fn send_as_sibling(&mut self, socket: &mut dyn Socket, now: Time) {
        self.serve_timers(socket, now);
        self.tidy_if_due(socket, now);
    }
}
