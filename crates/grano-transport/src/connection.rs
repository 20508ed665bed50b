//! One pair of keys, and the address at which the other end has proved to be.

use std::time::Duration;

use grano_vat::Time;

use crate::datagram::{CHALLENGE_SIZE, Header, Item, Plain, Seal};
use crate::flight::Kind;
use crate::link::Link;
use crate::noise::Keys;
use crate::receiver::{Receiver, Signal};
use crate::sender::{Sender, Shared, Turn};
use crate::socket::{Socket, Train, Way};

const CHALLENGE_GAP: Duration = Duration::from_millis(50);
/// How far behind the latest datagram a repeat may be, and still show a new address.
const RECENT: u32 = 32;
const MAX_CANDIDATES: usize = 8;

/// What all of a node's connections work with.
pub struct Context<'a> {
    pub now: Time,
    pub socket: &'a mut dyn Socket,
    pub shared: &'a mut Shared,
    pub buffer: &'a mut Vec<u8>,
}

pub struct Connection {
    pub way: Way,
    pub sender: Sender,
    pub receiver: Receiver,
    /// New addresses that have yet to prove themselves, what each must echo, and when it was last asked to.
    candidates: Vec<(Way, [u8; 8], Time)>,
    pub last_heard: Time,
}

impl Connection {
    /// `rtt` is how long the handshake took.
    pub fn new(keys: Keys, header: Header, way: Way, rtt: Duration, now: Time) -> Self {
        // An envelope fits in the room that is left for IPv6's longer header.
        let is_ipv4 = way.address.remote.ip().to_canonical().is_ipv4() && way.label.is_none();
        Self {
            way,
            sender: Sender::new(keys.sealing, header, is_ipv4, rtt, now),
            receiver: Receiver::new(keys.opening, Header { to: header.from, from: header.to, number: 0 }),
            candidates: Vec::new(),
            last_heard: now,
        }
    }

    /// Keeps what the link's last connection had learnt, if that was working on the same path.
    pub fn succeed(&mut self, last: &Self) {
        if last.way.target() == self.way.target() {
            self.sender.succeed(&last.sender);
        }
    }

    /// Decrypts a datagram, unless it is a forgery or a repeat.
    pub fn open<'a>(&self, number: u32, datagram: &'a mut [u8]) -> Option<Plain<'a>> {
        let seal = Seal::of(datagram).filter(|_| self.receiver.received.is_new(number))?;
        Some(Plain { number, body: self.receiver.key.open(datagram)?, seal })
    }

    /// Takes a datagram that has been opened. Returns whether it held any part of a batch.
    pub fn receive(
        &mut self,
        link: &mut impl Link,
        context: &mut Context<'_>,
        from: &Way,
        plain: Plain<'_>,
    ) -> bool {
        let Self { sender, receiver, candidates, way, .. } = self;
        let (now, is_latest, mut has_data) = (context.now, plain.number > receiver.received.highest, false);
        let length = plain.body.len();
        sender.lag.own = context.shared.lag;
        receiver.received.hold = sender.lag.hold(now);
        receiver.take(link, now, plain, &mut |signal| match signal {
            Signal::Ack(number, ack) => sender.acknowledge(now, number, &ack, context.shared),
            Signal::Lag(millis) => sender.lag.hear(now, millis),
            Signal::Probe => sender.take_probe(now),
            Signal::Challenge(token) => sender.notice = Some(Item::Proof(token)),
            Signal::Proof(token) => {
                if let Some(&(new, ..)) = candidates.iter().find(|(_, expected, _)| *expected == token) {
                    candidates.clear();
                    let old = std::mem::replace(way, new);
                    // A relay's label does not show whether more than a port has changed.
                    let is_new_path =
                        old.address.remote.ip() != new.address.remote.ip() || old.label != new.label;
                    sender.change_address(now, is_new_path);
                }
            }
            Signal::Data => has_data = true,
        });
        self.last_heard = now;
        if is_latest && self.could_move_to(from) {
            self.challenge(context, from, length);
        }
        has_data
    }

    /// A dialler keeps to the address that its policy allowed.
    fn could_move_to(&self, way: &Way) -> bool {
        !self.way.is_dialled && *way != self.way
    }

    /// Takes a datagram that is not new. Its copy from elsewhere may have come first, and hidden a new address.
    pub fn receive_repeat(
        &mut self,
        context: &mut Context<'_>,
        from: &Way,
        number: u32,
        datagram: &mut [u8],
    ) {
        let is_recent = self.receiver.received.highest.wrapping_sub(number) < RECENT;
        if is_recent
            && self.could_move_to(from)
            && let Some(body) = self.receiver.key.open(datagram)
        {
            self.challenge(context, from, body.len());
        }
    }

    /// Anyone on the path can send a copy from elsewhere, so a new address gets nothing else until it has answered.
    /// Nor does it get more than the body of `length` that came from it.
    fn challenge(&mut self, context: &mut Context<'_>, way: &Way, length: usize) {
        let is_due = |&(.., asked): &(Way, [u8; 8], Time)| context.now >= asked + CHALLENGE_GAP;
        let known = self.candidates.iter().position(|(candidate, ..)| candidate == way);
        let replaced = known.or((self.candidates.len() == MAX_CANDIDATES).then_some(0));
        if length < CHALLENGE_SIZE || replaced.is_some_and(|index| !is_due(&self.candidates[index])) {
            return;
        }
        let earlier = replaced.map(|index| self.candidates.remove(index)).filter(|_| known.is_some());
        let token = earlier.map_or_else(|| context.shared.secret.draw(), |(_, token, _)| token);
        self.candidates.push((*way, token, context.now));
        self.sender.send_challenge(&mut turn(context, way, &mut self.receiver), token);
    }

    /// Sends the acknowledgement that it owes, and no more.
    pub fn settle(&mut self, context: &mut Context<'_>) {
        if self.receiver.received.owes_ack() {
            let mut turn = turn(context, &self.way, &mut self.receiver);
            self.sender.write_notice(&mut turn, 0, Kind::Data);
            turn.train.depart();
        }
    }

    /// Sends whatever is due.
    pub fn send(&mut self, link: &mut impl Link, context: &mut Context<'_>) {
        self.sender.send(link, &mut turn(context, &self.way, &mut self.receiver));
    }

    pub fn is_amid_batches(&self) -> bool {
        self.sender.has_backlog() || !self.receiver.reassembly.is_empty()
    }

    pub fn deadline(&self) -> Time {
        self.sender.deadline().min(self.receiver.received.ack_due)
    }
}

fn turn<'a>(context: &'a mut Context<'_>, way: &'a Way, receiver: &'a mut Receiver) -> Turn<'a> {
    let Context { now, socket, shared, buffer } = context;
    Turn { now: *now, train: Train::new(*socket, way, buffer), received: &mut receiver.received, shared }
}
