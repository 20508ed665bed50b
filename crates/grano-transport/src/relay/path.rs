//! An address with which a guest exchanges datagrams. A guest must not be able to aim the relay at a bystander, so
//! the address gets next to nothing until it has been proved.

use std::time::Duration;

use grano_vat::wire::encode;
use grano_vat::{PublicKey, Time};

use crate::datagram::{BASE_SIZE, ConnectionId, Datagram, ENVELOPE, Mac};
use crate::dial::initiation_mac;
use crate::noise::{Identity, Initiator};
use crate::socket::{Address, Socket};
use crate::target::Label;

/// How long a path stays unproved, and how long a proved one stays once its far end is silent.
const UNPROVED: Duration = Duration::from_secs(10);
const SILENT: Duration = Duration::from_secs(60);
/// An address that may be forged is sent this many times what came from it.
const AMPLIFICATION: usize = 3;
/// The initiations that one dial pays for.
const TRIES: u8 = 6;

pub struct Path {
    pub guest: Label,
    pub address: Address,
    pub expires: Time,
    /// What may still be sent there, or `None` once it has been proved.
    credit: Option<usize>,
    pub probe: Option<Box<Probe>>,
}

/// The relay's own handshake with a node that its guest wants to dial.
pub struct Probe {
    pub id: ConnectionId,
    node: PublicKey,
    tries: u8,
    /// With its initiation. It is made only if the guest comes to use the path.
    handshake: Option<(Initiator, Vec<u8>)>,
    /// The guest's last initiation, in its envelope.
    held: Vec<u8>,
}

impl Path {
    pub fn new(now: Time, guest: Label, address: Address) -> Self {
        Self { guest, address, expires: now + UNPROVED, credit: Some(0), probe: None }
    }

    pub fn is_proved(&self) -> bool {
        self.credit.is_none()
    }

    /// Notes that its guest expects `node` there.
    pub fn dial(&mut self, now: Time, id: ConnectionId, node: PublicKey) {
        self.expires = now + UNPROVED;
        self.probe = Some(Probe { id, node, tries: 0, handshake: None, held: Vec::new() }.into());
    }

    pub fn hear(&mut self, now: Time, bytes: usize) {
        match &mut self.credit {
            Some(credit) => *credit = credit.saturating_add(AMPLIFICATION * bytes),
            None => self.expires = now + SILENT,
        }
    }

    /// Returns whether it was sent.
    pub fn send(&mut self, socket: &mut dyn Socket, bytes: &[u8]) -> bool {
        if self.credit.is_some_and(|credit| credit < bytes.len()) {
            return false;
        }
        self.credit = self.credit.map(|credit| credit - bytes.len());
        socket.send(self.address, bytes, bytes.len());
        true
    }

    /// Keeps the guest's initiation for later, and sends the relay's own in its place.
    pub fn probe(&mut self, socket: &mut dyn Socket, identity: &Identity, envelope: &[u8]) -> Option<()> {
        let is_paid_for = envelope.len() == ENVELOPE + BASE_SIZE;
        let Probe { id, node, tries, handshake, held } =
            self.probe.as_deref_mut().filter(|probe| is_paid_for && probe.tries < TRIES)?;
        (*tries, *held) = (*tries + 1, envelope.to_vec());
        if handshake.is_none() {
            let (initiator, noise, _) = identity.initiate(*node, *id, &[], None)?;
            let (mac, noise, part) = (initiation_mac(*node, *id, &noise), noise[..].into(), [][..].into());
            let mut bytes = encode(&Datagram::Initiation {
                from: *id,
                cookie: Mac::default(),
                insists: true,
                mac,
                noise,
                part,
            });
            bytes.resize(BASE_SIZE, 0);
            *handshake = Some((initiator, bytes));
        }
        handshake.as_ref().map(|(_, initiation)| socket.send(self.address, initiation, BASE_SIZE))
    }

    /// The guest's next try takes it along.
    pub fn take_cookie(&mut self, cookie: Mac) -> Option<()> {
        let (_, initiation) = self.probe.as_mut()?.handshake.as_mut()?;
        initiation[1 + size_of::<ConnectionId>()..].first_chunk_mut().map(|place| *place = cookie)
    }

    pub fn take_response(&mut self, socket: &mut dyn Socket, now: Time, noise: &[u8]) -> Option<()> {
        let (initiator, _) = self.probe.as_mut()?.handshake.as_mut()?;
        initiator.finish(noise).map(|_| self.prove(socket, now))
    }

    pub fn prove(&mut self, socket: &mut dyn Socket, now: Time) {
        (self.credit, self.expires) = (None, now + SILENT);
        if let Some(probe) = self.probe.take().filter(|probe| !probe.held.is_empty()) {
            self.send(socket, &probe.held);
        }
    }
}
