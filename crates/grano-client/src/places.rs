//! Where hints lead, as the binding says. The transport sees a place that is no IP address as a made-up one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use grano_transport::route::Found;
use grano_transport::{Address, NO_ADDRESS, NodeName, Scope, Socket, TOO_FAR_INSIDE, Target};
use grano_vat::{Contact, LinkId, Reach, Time};

use crate::seam::{Event, Place};

/// Of a stranger's hints, and of the addresses that they lead to, only this many are tried.
const MAX_ADDRESSES: usize = 8;
/// When an answer is asked for again, and when it is forgotten.
const STALE: Duration = Duration::from_secs(2);
const FORGOTTEN: Duration = Duration::from_secs(60);
/// Ethernet's. A binding's socket may split a larger packet, so the transport's probes would pass, and the loss of one
/// fragment would then lose dozens.
const MAX_PACKET: usize = 1500;

#[derive(Default)]
pub struct Places {
    public_only: bool,
    lookups: BTreeMap<String, Lookup>,
    /// The places that are no IP address, by the number in their made-up one.
    texts: Vec<String>,
    pub events: Vec<Event>,
}

struct Lookup {
    asked: Time,
    /// It serves while the hint is looked up again.
    answer: Option<Result<Vec<SocketAddr>, String>>,
    /// Those that wait for the next answer. It has been asked for if there are any.
    links: BTreeSet<LinkId>,
}

impl Places {
    pub fn new(public_only: bool) -> Self {
        Self { public_only, ..Self::default() }
    }

    /// The addresses that are known now. No address waits for another hint's answer.
    pub fn find(
        &mut self,
        now: Time,
        link: LinkId,
        contact: &Contact,
        reach: impl Fn(&str) -> Reach,
    ) -> Found {
        self.lookups.retain(|_, lookup| now < lookup.asked + FORGOTTEN);
        let (mut addresses, mut problem, mut is_partial) = (Vec::new(), NO_ADDRESS.to_owned(), false);
        for hint in contact.hints.iter().take(MAX_ADDRESSES) {
            let reach = reach(hint);
            let (hint, label) = Target::read_hint(hint, contact.key);
            let hint = &*if label.is_none() { NodeName::of(contact.key).add_to(hint) } else { hint.into() };
            let new = Lookup { asked: now, answer: None, links: BTreeSet::new() };
            let lookup = self.lookups.entry(hint.into()).or_insert(new);
            if !lookup.links.is_empty() {
                lookup.links.insert(link);
            } else if lookup.answer.is_none() || now > lookup.asked + STALE {
                (lookup.asked, lookup.links) = (now, [link].into());
                self.events.push(Event::Resolve { hint: hint.into() });
            }
            match &lookup.answer {
                Some(Ok(found)) => {
                    for &address in found {
                        if is_made_up(address) || Scope::reach(address.ip()) <= reach {
                            addresses.push(Target { address, label });
                        } else {
                            problem = format!(
                                "this client's dial policy does not allow {address}: {TOO_FAR_INSIDE}"
                            );
                        }
                    }
                }
                Some(Err(why)) => problem = format!("{hint}: {why}"),
                None => is_partial = true,
            }
        }
        addresses.truncate(MAX_ADDRESSES);
        Found { addresses: if addresses.is_empty() { Err(problem) } else { Ok(addresses) }, is_partial }
    }

    /// Returns the links for which the answer is news. One with no place would only have them dial the others again.
    pub fn resolved(&mut self, hint: &str, places: Result<Vec<Place>, String>) -> BTreeSet<LinkId> {
        let answer = Some(places.and_then(|places| self.admit(places)));
        let Some(lookup) = self.lookups.get_mut(hint) else { return BTreeSet::new() };
        let links = std::mem::take(&mut lookup.links);
        let is_news = std::mem::replace(&mut lookup.answer, answer) != lookup.answer;
        let is_empty = matches!(&lookup.answer, Some(Ok(addresses)) if addresses.is_empty());
        if is_news && !is_empty { links } else { BTreeSet::new() }
    }

    fn admit(&mut self, places: Vec<Place>) -> Result<Vec<SocketAddr>, String> {
        let (mut addresses, mut refusal) = (Vec::new(), None);
        for place in places {
            match place.0.parse() {
                Ok(ip) if !self.may_dial(ip) || place.1 == 0 => {
                    refusal = Some(format!("this client's dial policy does not allow {ip}"));
                    continue;
                }
                Err(_) if self.address_of(&place).is_none() => self.texts.push(place.0.clone()),
                _ => {}
            }
            addresses.extend(self.address_of(&place));
        }
        refusal.filter(|_| addresses.is_empty()).map_or(Ok(addresses), Err)
    }

    fn may_dial(&self, ip: IpAddr) -> bool {
        match Scope::of(ip) {
            Some(Scope::Public) => true,
            Some(Scope::Private | Scope::Loopback) => !self.public_only,
            Some(Scope::LinkLocal) | None => false,
        }
    }

    pub fn place_of(&self, address: SocketAddr) -> Place {
        match (address.ip(), address.port()) {
            (IpAddr::V4(number), 0) => (self.texts[number.to_bits() as usize].clone(), 0),
            (ip, port) => (ip.to_string(), port),
        }
    }

    pub fn address_of(&self, (host, port): &Place) -> Option<SocketAddr> {
        let made_up =
            || Some(Ipv4Addr::from_bits(self.texts.iter().position(|it| it == host)? as u32).into());
        Some(SocketAddr::new(if *port == 0 { made_up() } else { host.parse().ok() }?, *port))
    }
}

pub fn is_made_up(address: SocketAddr) -> bool {
    address.port() == 0
}

impl Socket for Places {
    fn send(&mut self, Address { remote, .. }: Address, bytes: &[u8], size: usize) {
        let to = self.place_of(remote);
        let transmit = |bytes: &[u8]| Event::Transmit { to: to.clone(), datagram: bytes.to_vec().into() };
        let most = match remote {
            _ if is_made_up(remote) => grano_transport::WEBSOCKET_SIZE,
            _ if remote.ip().is_loopback() => usize::MAX,
            SocketAddr::V4(_) => MAX_PACKET - 28,
            SocketAddr::V6(_) => MAX_PACKET - 48,
        };
        self.events.extend(bytes.chunks(size).filter(|it| it.len() <= most).map(transmit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_websocket_gets_no_datagram_that_would_hold_a_slow_line_up() {
        let mut places = Places { texts: vec!["ws://node.test/".into()], ..Places::default() };
        let remote = places.address_of(&("ws://node.test/".into(), 0)).unwrap();
        for size in [9000, 9001] {
            places.send(Address { remote, local: None }, &vec![0; size], size);
        }
        assert_eq!(places.events.len(), 1);
    }

    #[test]
    fn a_datagram_that_ethernet_would_split_goes_only_to_loopback() {
        let is_sent = |remote: &str, size| {
            let mut places = Places::default();
            places.send(Address { remote: remote.parse().unwrap(), local: None }, &vec![0; size], size);
            !places.events.is_empty()
        };
        assert!(is_sent("203.0.113.7:1", 1472) && is_sent("127.0.0.1:1", 9000));
        assert!(!is_sent("203.0.113.7:1", 1473) && !is_sent("[2001:db8::1]:1", 1472));
    }

    #[test]
    fn link_local_addresses_are_never_admitted_and_inside_ones_only_if_allowed() {
        let verdicts = |public_only| {
            ["203.0.113.7", "10.0.0.1", "::1", "169.254.7.7", "::ffff:169.254.7.7", "224.0.0.1"]
                .map(|ip| Places::new(public_only).admit(vec![(ip.into(), 1)]).is_ok())
        };
        assert_eq!(verdicts(false), [true, true, true, false, false, false]);
        assert_eq!(verdicts(true), [true, false, false, false, false, false]);
    }
}
