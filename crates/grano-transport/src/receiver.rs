//! The half of a connection that receives: from authentic datagrams to whole batches.

use grano_vat::Time;

use crate::datagram::{Ack, Body, Item, items, split};
use crate::link::Link;
use crate::parity::Rebuilder;
use crate::reassembly::Reassembly;
use crate::received::Received;

/// What a datagram says that is not part of a batch.
pub enum Signal<'a> {
    /// With the number of the datagram that brought it.
    Ack(u32, Ack<'a>),
    Challenge([u8; 8]),
    Proof([u8; 8]),
    /// It had pieces.
    Data,
}

#[derive(Default)]
pub struct Receiver {
    pub received: Received,
    pub reassembly: Reassembly,
    rebuilder: Rebuilder,
}

impl Receiver {
    /// Takes the body of a new datagram, and any that it allows to be rebuilt.
    pub fn take(
        &mut self,
        link: &mut impl Link,
        now: Time,
        number: u32,
        body: &[u8],
        signal: &mut impl FnMut(Signal<'_>),
    ) {
        let rebuilt = match split(body) {
            Some((Body::Parity { group, members }, sum)) => {
                self.received.insert(number);
                self.rebuilder.parity(number, group, members, sum)
            }
            _ => self
                .take_data(link, now, number, body, signal)
                .and_then(|back| self.rebuilder.member(number, back, body)),
        };
        if let Some((number, body)) = rebuilt.filter(|(number, _)| self.received.is_new(*number)) {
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
        let (Body::Data { group, floor, is_prompt, ack }, rest) = split(body)? else { return None };
        signal(Signal::Ack(number, ack));
        let (mut is_kept, mut needs_ack) = (true, false);
        for item in items(rest) {
            needs_ack = true;
            match item {
                Item::Piece { batch, offset, is_last, bytes } => {
                    is_kept &= self.reassembly.add(link, batch, offset as usize, is_last, bytes);
                    signal(Signal::Data);
                }
                Item::Challenge(token) => signal(Signal::Challenge(token)),
                Item::Proof(token) => signal(Signal::Proof(token)),
                Item::Ping | Item::End => {}
            }
        }
        let floor = number.saturating_sub(floor);
        // What there was no room for is left to look lost.
        if is_kept {
            let is_after_gap = !self.received.insert(number) && floor < number;
            if needs_ack {
                // Parity will probably fill the gap, and the sender need not hear of it.
                self.received.owe_ack(now, number, body.len(), is_prompt || is_after_gap && group.is_none());
            }
        }
        self.received.raise_floor(floor);
        group
    }
}
