//! The half of a connection that receives: from authentic datagrams to whole batches.

use grano_vat::Time;

use crate::datagram::{Ack, Body, Header, Item, Plain, items, split};
use crate::haste::Haste;
use crate::link::Link;
use crate::noise::Key;
use crate::parity::Rebuilder;
use crate::reassembly::Reassembly;
use crate::received::Received;

/// What a datagram says that is not part of a batch.
pub enum Signal<'a> {
    /// With the number of the datagram that brought it.
    Ack(u32, Ack<'a>),
    /// How many milliseconds behind the other end is.
    Lag(u16),
    /// The other end is waiting in silence.
    Probe,
    Challenge([u8; 8]),
    Proof([u8; 8]),
    /// It had pieces.
    Data,
}

pub struct Receiver {
    pub key: Key,
    /// That of the other end's datagrams, but for the number.
    header: Header,
    pub received: Received,
    pub reassembly: Reassembly,
    rebuilder: Rebuilder,
}

impl Receiver {
    pub fn new(key: Key, header: Header) -> Self {
        let (received, reassembly, rebuilder) = Default::default();
        Self { key, header, received, reassembly, rebuilder }
    }

    /// Takes a new datagram, and any that it allows to be rebuilt.
    pub fn take(
        &mut self,
        link: &mut impl Link,
        now: Time,
        plain: Plain<'_>,
        signal: &mut impl FnMut(Signal<'_>),
    ) {
        let Plain { number, body, .. } = plain;
        let rebuilt = match split(body) {
            Some((Body::Parity { group, members, seals }, sum)) => {
                self.received.insert(number);
                self.rebuilder.parity(number, group, members, seals, sum)
            }
            Some((Body::Challenge(token), _)) => {
                self.received.insert(number);
                return signal(Signal::Challenge(token));
            }
            _ => self
                .take_data(link, now, number, body, signal)
                .and_then(|back| self.rebuilder.member(plain, back)),
        };
        if let Some((number, body, seal)) = rebuilt
            && self.received.is_new(number)
            && self.key.has_sealed(Header { number, ..self.header }, &body, seal)
        {
            self.received.rebuilt = self.received.rebuilt.wrapping_add(1);
            self.take_data(link, now, number, &body, signal);
        }
    }

    /// Returns how far back its parity group begins, if it has one.
    fn take_data(
        &mut self,
        link: &mut impl Link,
        now: Time,
        number: u32,
        body: &[u8],
        signal: &mut impl FnMut(Signal<'_>),
    ) -> Option<u8> {
        let (Body::Data { group, floor, haste, lag, ack }, rest) = split(body)? else { return None };
        if number > self.received.highest {
            signal(Signal::Lag(lag));
        }
        ack.into_iter().for_each(|ack| signal(Signal::Ack(number, ack)));
        let (mut is_kept, mut needs_ack) = (true, false);
        for item in items(rest) {
            needs_ack = true;
            match item {
                Item::Whole { batch, bytes } => {
                    is_kept &= link.take(batch, bytes);
                    signal(Signal::Data);
                }
                Item::Piece(place, bytes) => {
                    is_kept &= self.reassembly.add(link, place, bytes);
                    signal(Signal::Data);
                }
                Item::Proof(token) => signal(Signal::Proof(token)),
                Item::Pulse(pulse) => link.take_pulse(pulse, self.reassembly.oldest()),
                Item::Ping => signal(Signal::Probe),
                Item::End => {}
            }
        }
        let floor = number.saturating_sub(floor);
        // What there was no room for is left to look lost.
        if is_kept {
            let is_after_gap = !self.received.insert(number) && floor < number;
            if needs_ack {
                self.received.owe_ack(now, number, body.len(), haste);
            }
            // What is missing may be a reply, whose sender would not notice. Parity will probably fill a group's gap.
            if is_after_gap && (needs_ack || number == self.received.highest) {
                let before = self.received.ack_due;
                let haste = if group.is_some() { Haste::Usual } else if crate::trial::on('g') { Haste::Soon } else { Haste::Prompt };
                self.received.hurry(now, haste);
                self.received.why.1 |= self.received.ack_due < before;
            }
        }
        self.received.raise_floor(floor);
        group
    }
}
