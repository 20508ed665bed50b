//! Many initiations at once, of which other threads answer some.

use std::net::{Ipv4Addr, SocketAddr};

use grano_vat::wire::encode;
use grano_vat::{Config, SecretKey, Vat};

use super::ms;
use super::nodes::{Nodes, address};
use crate::datagram::{Datagram, split};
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
    host.transport.set_backlogged(true);
    assert!(host.transport.spare_handshake().is_none(), "live links come first");
    host.transport.set_backlogged(false);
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

#[test]
fn a_later_outlasts_its_link_but_keeps_a_dialler_from_no_other_address() {
    let mut nodes = Nodes::new(1);
    let (contact, start) = (nodes.ends[1].vat.contact(), nodes.ends[0].vat.now());
    let client = &mut nodes.ends[0];
    let (first, mut sent) = (client.vat.links().open_link(&contact.key).unwrap(), Sent::default());
    client.transport.dial(&mut sent, start, first, address(1));
    let Some((Datagram::Initiation { from, .. }, _)) = split(&sent.0[0].1) else { panic!("it has dialled") };
    let mut later = encode(&Datagram::Later { to: from, millis: 20_000 });
    client.transport.receive(&mut sent, start, Address { remote: address(1), local: None }, &mut later);
    assert_eq!(client.transport.datagrams(first).put_off_until, start + ms(7000));

    client.vat.links().abandon(first, "its lease is over");
    client.transport.close(&mut sent, start, first);
    let _root = client.peer.root_of(&contact, contact.key);
    let second = client.vat.links().open_link(&contact.key).unwrap();
    let mut dials = |after, to| {
        let mut sent = Sent::default();
        client.transport.dial(&mut sent, start + ms(after), second, address(to));
        (!sent.0.is_empty(), client.transport.datagrams(second).put_off_until - start)
    };
    assert_eq!(dials(15_000, 2), (true, ms(0)));
    assert_eq!(dials(15_000, 1), (false, ms(20_000)));
    assert_eq!(dials(20_000, 1), (true, ms(20_000)));
}
