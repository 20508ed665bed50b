//! Many initiations at once, of which other threads answer some.

use std::net::{Ipv4Addr, SocketAddr};

use grano_vat::{Config, SecretKey, Vat};

use super::nodes::{Nodes, address};
use crate::{Address, Socket, Transport};

#[derive(Default)]
struct Sent(Vec<(SocketAddr, Vec<u8>)>);

impl Socket for Sent {
    fn send(&mut self, to: Address, bytes: &[u8], size: usize) {
        self.0.extend(bytes.chunks(size).map(|it| (to.remote, it.to_vec())));
    }
}

#[test]
fn handshakes_that_are_answered_elsewhere_open_like_any_other() {
    let mut nodes = Nodes::new(1);
    let (clock, host, mut answers) = (nodes.clock.clone(), &mut nodes.ends[1], Sent::default());
    let now = host.vat.now();
    let carry = |host: &mut Transport, port: u16, sent: Sent, answers: &mut Sent| {
        let from = Address { remote: (Ipv4Addr::LOCALHOST, port).into(), local: Some(address(1).ip()) };
        sent.0.into_iter().for_each(|(_, mut bytes)| _ = host.receive(answers, now, from, &mut bytes));
    };
    let mut clients = Vec::new();
    for port in 0..15 {
        let key = SecretKey::from_seed([100 + port as u8; 32]);
        let (vat, mut sent) =
            (Vat::new(Config::default(), key.clone(), Vec::new(), clock.clone()), Sent::default());
        let peer = vat.add_peer(key.clone());
        let (root, mut transport) =
            (peer.root_of(&host.vat.contact(), host.vat.key()), Transport::new(vat.clone(), &key, [0; 32]));
        let link = vat.links().open_link(&host.vat.key()).unwrap();
        transport.dial(&mut sent, now, link, address(1));
        carry(&mut host.transport, port, sent, &mut answers);
        clients.push((transport, peer, root));
    }
    let spare: Vec<_> = std::iter::from_fn(|| host.transport.spare_handshake()).collect();
    assert!(spare.len() >= 5, "{}", spare.len());
    for handshake in spare {
        host.transport.take_worked(&mut answers, now, handshake.answer(&host.vat));
    }
    while host.transport.deadline() <= now {
        host.transport.send(&mut answers, now);
    }
    for (to, mut bytes) in answers.0 {
        let (client, mut sent) = (&mut clients[usize::from(to.port())].0, Sent::default());
        client.receive(&mut sent, now, Address { remote: address(1), local: None }, &mut bytes);
        client.send(&mut sent, now);
        carry(&mut host.transport, to.port(), sent, &mut Sent::default());
    }
    let totals = host.transport.totals();
    assert_eq!((host.vat.stats().links, totals.connections, totals.handshakes_failed), (15, 15, 0));
}
