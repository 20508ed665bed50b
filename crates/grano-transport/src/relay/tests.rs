use std::sync::Weak;

use grano_vat::{Gate, GateSpec, Gates, SecretKey, Tenure};

use super::*;
use crate::tests::nodes::Nodes;
use crate::tests::some_link;

const GUEST: u8 = 1;
const FULL: usize = ENVELOPE + BASE_SIZE;

#[derive(Default)]
struct Sent(Vec<(Address, Vec<u8>)>);

impl Socket for Sent {
    fn send(&mut self, address: Address, bytes: &[u8], _: usize) {
        self.0.push((address, bytes.to_vec()));
    }
}

impl Sent {
    fn to(&self, address: Address) -> Vec<&[u8]> {
        self.0.iter().filter(|(to, _)| *to == address).map(|(_, bytes)| &bytes[..]).collect()
    }
}

fn at(host: u8, port: u16) -> Address {
    Address { remote: ([127, 0, 0, host], port).into(), local: None }
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// A relay with one guest.
pub struct Rig {
    pub board: Switchboard,
    identity: Identity,
    pub guest: PublicKey,
    now: Time,
}

impl Rig {
    pub fn new(limits: &str) -> Self {
        Self::behind(Gates::default(), limits)
    }

    fn behind(gates: Gates, limits: &str) -> Self {
        let (mut board, guest, now) = (Switchboard::new([0; 32]), key(GUEST).public(), Time(1));
        let limits = limits.parse().unwrap();
        let pass = Pass { ticket: "ticket".into(), limits, gates, host: Weak::new() };
        board.attach(now, guest, some_link(), pass).unwrap();
        Self { board, identity: Identity::new(&key(0)), guest, now }
    }

    fn take(&mut self, from: Address, datagrams: Vec<Vec<u8>>) -> Sent {
        let (now, identity, address_of) = (self.now, &self.identity, &|_| Some(at(GUEST, 1)));
        let mut sent = Sent::default();
        let context = &mut Context { now, socket: &mut sent, identity, address_of };
        self.board.forward_due(context);
        for mut bytes in datagrams {
            match split(&bytes).unwrap().0 {
                Datagram::ToRelay(label) => _ = self.board.forward(context, from, label, &mut bytes),
                Datagram::Echo { guest, token } => {
                    self.board.take_echo(context.socket, now, from, guest, token)
                }
                _ => panic!("that is not for a relay"),
            }
        }
        sent
    }

    fn send(&mut self, from: Address, label: Label, size: usize) -> Sent {
        let mut envelope = encode(&Datagram::ToRelay(label));
        envelope.resize(size, 0xff);
        self.take(from, vec![envelope])
    }

    fn wait(&mut self, millis: u64) -> Sent {
        self.now = self.now + Duration::from_millis(millis);
        self.take(at(0, 0), Vec::new())
    }

    /// Takes the output of a dialler, which is end 0, or of the guest. Returns its own, each with the end that it is for.
    pub fn turn(&mut self, now: Time, end: usize, datagrams: Vec<Vec<u8>>) -> Vec<(usize, Vec<u8>)> {
        self.now = now;
        let Sent(sent) = self.take([at(2, 1), at(GUEST, 1)][end], datagrams);
        sent.into_iter().map(|(to, bytes)| (usize::from(to == at(GUEST, 1)), bytes)).collect()
    }

    /// Returns the label that the guest sees, and the token in the relay's knock.
    fn visit(&mut self, from: Address) -> Option<(Label, Mac)> {
        let sent = self.send(from, Label::of_guest(self.guest), FULL);
        match (split(sent.to(at(GUEST, 1)).first()?)?.0, split(sent.to(from)[0])?.0) {
            (Datagram::FromRelay(label), Datagram::Knock { token, .. }) => Some((label, token)),
            _ => panic!("it sent something else"),
        }
    }

    fn echo(&mut self, from: Address, token: Mac) {
        self.board.take_echo(&mut Sent::default(), self.now, from, Label::of_guest(self.guest), token);
    }

    fn connect(&mut self, from: Address) -> Option<Label> {
        self.visit(from).inspect(|(_, token)| self.echo(from, *token)).map(|(label, _)| label)
    }

    /// How many of 100 full datagrams get from the guest to `to`.
    fn flood(&mut self, label: Label, to: Address) -> usize {
        (0..100).map(|_| self.send(at(GUEST, 1), label, FULL).to(to).len()).sum()
    }

    fn dial(&mut self, node: u8, address: Address) -> Result<Label> {
        self.board.dial(self.now, self.guest, key(node).public(), address.remote)
    }
}

#[test]
fn an_address_that_may_be_forged_gets_under_three_times_what_it_sent_until_it_echoes() {
    let mut rig = Rig::new("default");
    let (label, token) = rig.visit(at(2, 1)).unwrap();
    let (_, accomplices) = rig.visit(at(3, 1)).unwrap();
    rig.echo(at(2, 1), accomplices);
    rig.echo(at(2, 1), label.0);
    assert_eq!(rig.flood(label, at(2, 1)), 2);
    rig.echo(at(2, 1), token);
    assert_eq!(rig.flood(label, at(2, 1)), 100);
}

#[test]
fn nothing_is_forwarded_to_a_key_that_is_not_attached() {
    assert!(Rig::new("default").send(at(2, 1), Label::of_guest(key(9).public()), FULL).0.is_empty());
}

#[test]
fn a_dialled_address_gets_none_of_the_guests_bytes_until_it_has_proved_the_key() {
    let (mut rig, there) = (Rig::new("default"), at(2, 1));
    let label = rig.dial(2, there).unwrap();
    assert!(rig.send(at(GUEST, 1), label, 100).0.is_empty(), "a small datagram draws no large one");
    let probes: Vec<_> = (0..100).flat_map(|_| rig.send(at(GUEST, 1), label, FULL).0).collect();
    assert!(probes.len() == 6 && probes.iter().all(|probe| *probe == probes[0]));

    let Some((Datagram::Initiation { from, noise, .. }, _)) = split(&probes[0].1) else { panic!() };
    assert!(Identity::new(&key(3)).read(from, noise, |_| None).is_none(), "another node cannot answer");
    let (responder, _) = Identity::new(&key(2)).read(from, noise, |_| None).unwrap();
    let ((_, response), sent) = (responder.respond([0; 4], &[]).unwrap(), &mut Sent::default());
    rig.board.take_response(sent, rig.now, there, from, &vec![7; response.len()]);
    rig.board.take_response(sent, rig.now, at(3, 1), from, &response);
    assert_eq!(sent.0.len() + rig.flood(label, there), 0);
    rig.board.take_response(sent, rig.now, there, from, &response);
    assert_eq!(sent.to(there)[0][ENVELOPE..], [0xff; BASE_SIZE], "the guest's initiation was kept");
    assert_eq!(rig.flood(label, there), 100);
}

#[test]
fn a_busy_nodes_cookie_goes_in_the_next_probe() {
    let mut rig = Rig::new("default");
    let label = rig.dial(2, at(2, 1)).unwrap();
    let probe = |rig: &mut Rig| match split(&rig.send(at(GUEST, 1), label, FULL).0[0].1) {
        Some((Datagram::Initiation { from, cookie, mac, .. }, _)) => (from, mac, cookie),
        _ => panic!("it sent something else"),
    };
    let (id, mac, _) = probe(&mut rig);
    rig.board.take_cookie(at(2, 1), id, [7; 16]);
    assert_eq!(probe(&mut rig), (id, mac, [7; 16]));
}

#[test]
fn each_direction_has_its_own_quota_of_bytes() {
    let mut rig = Rig::new(&format!("bytes_per_second={}", 10 * FULL));
    let (label, guest) = (rig.connect(at(2, 1)).unwrap(), Label::of_guest(rig.guest));
    assert_eq!((0..100).map(|_| rig.send(at(2, 1), guest, FULL).0.len()).sum::<usize>(), 9);
    assert_eq!(rig.flood(label, at(2, 1)), 10);
    // A second's worth has waited, and the rest was dropped.
    for passed in [5, 5, 0] {
        let sent = rig.wait(500);
        assert_eq!([at(2, 1), at(GUEST, 1)].map(|to| sent.to(to).len()), [passed; 2]);
    }
    assert_eq!(rig.flood(label, at(2, 1)), 5);
}

#[test]
fn what_waits_for_the_quota_is_dropped_once_the_ticket_has_ended() {
    let mut rig = Rig::new(&format!("bytes_per_second={}", 10 * FULL));
    let (label, guest) = (rig.connect(at(2, 1)).unwrap(), Label::of_guest(rig.guest));
    (0..100).for_each(|_| drop(rig.send(at(2, 1), guest, FULL)));
    rig.flood(label, at(2, 1));
    rig.board.guests.get_mut(&guest).unwrap().passes.clear();
    assert!(rig.wait(1000).0.is_empty());
}

#[test]
fn a_transfer_on_a_short_path_uses_four_fifths_of_any_larger_quota() {
    assert_four_fifths_are_used(&[10_000, 20_000, 50_000, 200_000, 1_000_000]);
}

/// The expected failure of bug 11.950.
#[test]
#[should_panic = "[false, false]"]
fn a_transfer_on_a_short_path_uses_four_fifths_of_the_smallest_quota() {
    assert_four_fifths_are_used(&[5_000]);
}

fn assert_four_fifths_are_used(quotas: &[usize]) {
    let mut outcomes = Vec::new();
    for (quota, mtu) in quotas.iter().flat_map(|&it| [(it, 1472), (it, 65_000)]) {
        let mut nodes = Nodes::relayed(&format!("bytes_per_second={quota}"));
        nodes.mtu = mtu;
        let took = nodes.wait_for(nodes.call(20 * quota));
        let Totals { bytes, dropped, .. } = nodes.relay_totals().unwrap();
        println!(
            "{quota} bytes a second, MTU {mtu}: {took:?}, {bytes} bytes carried, {dropped} datagrams dropped"
        );
        outcomes.push(!nodes.links_broken() && (17..25).contains(&took.as_secs()));
    }
    assert!(!outcomes.contains(&false), "{outcomes:?}");
}

#[test]
fn neither_forged_addresses_nor_one_host_can_take_all_of_a_guests_paths() {
    let mut rig = Rig::new("paths=8");
    let labels: Vec<_> = (1..100).filter_map(|port| rig.connect(at(2, port))).collect();
    assert_eq!(labels.len(), 4);
    assert!((10..200).all(|host| rig.visit(at(host, 1)).is_some()));
    assert_eq!(rig.board.paths.len(), 8);
    assert_eq!((3..10).filter_map(|host| rig.connect(at(host, 1))).count(), 4);
    assert_eq!(rig.flood(labels[0], at(2, 1)), 100);
    assert!(rig.dial(2, at(2, 100)).unwrap_err().message().contains("quota of paths"));
}

#[test]
fn a_proxys_pages_get_nearly_all_paths_and_give_them_up_as_their_sockets_close() {
    struct Restarted;

    impl Socket for Restarted {
        fn send(&mut self, _: Address, _: &[u8], _: usize) {}

        fn has_closed(&self, address: Address) -> bool {
            address.is_websocket()
        }
    }

    let mut rig = Rig::new("bytes_per_second=1000000000");
    let node = rig.connect(at(3, 1)).unwrap();
    for first in [1, 5000] {
        let pages = (first..first + 1100).map(|port| Address::of_websocket(at(2, port).remote));
        assert_eq!(pages.filter_map(|page| rig.connect(page)).count(), 1008);
        rig.board.expire_closed(rig.now, &Restarted);
        rig.board.tidy(rig.now, |_| true);
    }
    assert_eq!(rig.flood(node, at(3, 1)), 100);
}

#[test]
fn dials_are_limited() {
    let mut rig = Rig::new("dials_per_second=2");
    assert_eq!((1..100).filter(|&port| rig.dial(2, at(2, port)).is_ok()).count(), 20);
}

#[test]
fn a_guest_lingers_and_then_leaves_nothing_behind() {
    let mut rig = Rig::new("default");
    let label = rig.connect(at(2, 1)).unwrap();
    rig.dial(3, at(3, 1)).unwrap();
    rig.board.tidy(rig.now + LINGER / 2, |_| false);
    assert_eq!(rig.flood(label, at(2, 1)), 100);
    rig.board.tidy(rig.now + LINGER, |_| false);
    let Switchboard { guests, paths, probes, guests_by_ticket, .. } = rig.board;
    assert_eq!([guests.len(), paths.len(), probes.len(), guests_by_ticket.len()], [0; 4]);
}

#[test]
fn mistyped_quotas_are_refused() {
    for bad in [
        "",
        "staff",
        "guests",
        "guests=0",
        "guests=-1",
        "guest=1",
        "guests=1,",
        "paths=1e3",
        "bytes_per_second=4999",
    ] {
        assert!(bad.parse::<Limits>().is_err(), "{bad}");
    }
}

#[test]
fn nothing_is_forwarded_while_a_keeper_may_have_revoked_the_ticket() {
    let (tenure, lease) = (Tenure::new(), Duration::from_secs(2));
    tenure.extend(Time(1) + lease);
    let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
    let mut rig = Rig::behind(Gates::default().with(&gate).unwrap(), "default");
    let label = rig.connect(at(2, 1)).unwrap();
    let each_way = |rig: &mut Rig| {
        (
            rig.send(at(2, 1), Label::of_guest(rig.guest), FULL).to(at(GUEST, 1)).len(),
            rig.flood(label, at(2, 1)),
        )
    };
    assert_eq!(each_way(&mut rig), (1, 100));
    rig.wait(2000);
    assert_eq!(each_way(&mut rig), (0, 0));
    tenure.extend(rig.now + lease);
    assert_eq!(each_way(&mut rig), (1, 100));
}
