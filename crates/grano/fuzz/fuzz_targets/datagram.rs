//! Any datagrams leave a transport whole: those that anybody can send, and those of a stranger who has shaken hands.
//!
//! The stranger is written from `docs/transport.md`, and shares no code with the transport.

#![no_main]

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use arbitrary::Arbitrary;
use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::edwards::CompressedEdwardsY;
use grano_fuzz::node::{Node, key};
use grano_transport::{Address, Socket, Transport};
use grano_vat::wire::{Bytes, Features, Hello, encode};
use grano_vat::{Config, Contact, Payload, Time};

const NODE: u8 = 10;
const STRANGER: u8 = 1;
const ID: [u8; 4] = [7; 4];

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Raw(&'a [u8]),
    /// With the right check and length, around a Noise message that is not one.
    Noise(&'a [u8]),
    /// A sound Noise message, with any payload.
    Greeting(&'a [u8]),
    /// The start of a datagram about the stranger's connection, or about the node's own dial, and any rest.
    Named {
        tag: u8,
        is_dial: bool,
        rest: &'a [u8],
    },
    Sealed {
        skip: i8,
        far: Option<u32>,
        body: Body<'a>,
        damage: Option<(u8, u8)>,
    },
    Move(u8),
    Handshake,
    Dial,
    /// The node has this many hundred bytes for the stranger.
    Speak(u16),
    Wait(u16),
}

#[derive(Arbitrary, Debug)]
enum Body<'a> {
    Raw(&'a [u8]),
    Data { group: Option<u8>, floor: Count, is_prompt: bool, ack: Ack, items: Vec<Item<'a>> },
    Parity { group: u8, members: u32, seals: [u8; 18], sum: &'a [u8] },
    Challenge([u8; 8]),
}

#[derive(Arbitrary, Debug)]
struct Ack {
    /// How far behind the node's last datagram it is.
    behind: Count,
    delay: Count,
    rebuilt: u8,
    runs: Vec<Count>,
}

#[derive(Arbitrary, Debug)]
enum Item<'a> {
    Whole { batch: Count, bytes: &'a [u8] },
    Piece { batch: Count, version: bool, offset: Count, is_last: bool, bytes: &'a [u8] },
    Ping,
    Proof([u8; 8]),
    Pulse(u64, u64, Option<u64>),
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Count {
    Small(u8),
    Any(u32),
}

impl Count {
    fn get(self) -> u32 {
        match self {
            Count::Small(count) => count.into(),
            Count::Any(count) => count,
        }
    }
}

impl Body<'_> {
    fn to_bytes(&self, heard: u32) -> Vec<u8> {
        match self {
            Body::Raw(bytes) => bytes.to_vec(),
            Body::Challenge(token) => encode(&(2_u8, token)),
            Body::Parity { group, members, seals, sum } => {
                [&encode(&(1_u8, group, members, seals))[..], sum].concat()
            }
            Body::Data { group, floor, is_prompt, ack, items } => {
                let runs: Vec<u8> = ack.runs.iter().flat_map(|run| encode(&run.get())).collect();
                let ack = (
                    heard.wrapping_sub(ack.behind.get()),
                    ack.delay.get(),
                    ack.rebuilt,
                    Bytes::from(&runs[..]),
                );
                let items = items.iter().flat_map(|item| match *item {
                    Item::Whole { batch, bytes } => encode(&(1_u8, batch.get(), Bytes::from(bytes))),
                    Item::Piece { batch, version, offset, is_last, bytes } => {
                        encode(&(4_u8, batch.get(), [version; 8], offset.get(), is_last, Bytes::from(bytes)))
                    }
                    Item::Ping => vec![2],
                    Item::Pulse(stamp, echo, after) => encode(&(5_u8, stamp, echo, after)),
                    Item::Proof(token) => encode(&(3_u8, token)),
                });
                encode(&(0_u8, group, floor.get(), is_prompt, ack)).into_iter().chain(items).collect()
            }
        }
    }
}

/// What the node has sent.
#[derive(Default)]
struct Heard {
    response: Vec<u8>,
    dial: [u8; 4],
    number: u32,
}

impl Socket for Heard {
    fn send(&mut self, _: Address, bytes: &[u8], size: usize) {
        for datagram in bytes.chunks(size) {
            match datagram[0] {
                0 => self.number = u32::from_le_bytes(datagram[9..13].try_into().unwrap()),
                1 => self.dial = datagram[1..5].try_into().unwrap(),
                2 => self.response = grano_vat::wire::decode::<Bytes<'_>>(&datagram[5..]).unwrap().to_vec(),
                _ => {}
            }
        }
    }
}

struct Run {
    node: Node,
    transport: Transport,
    heard: Heard,
    from: SocketAddr,
    /// The stranger's key, the node's name for their connection, and the last number used.
    connection: Option<(LessSafeKey, [u8; 4], u32)>,
}

impl Run {
    fn deliver(&mut self, mut datagram: Vec<u8>) {
        let address = Address { remote: self.from, local: Some(Ipv4Addr::LOCALHOST.into()) };
        self.transport.receive(&mut self.heard, self.node.vat.now(), address, &mut datagram);
        self.serve();
    }

    fn serve(&mut self) {
        let Run { node, transport, heard, .. } = self;
        node.vat.run(usize::MAX);
        while let Some(link) = { node.vat.links().next_ready_link() } {
            match { node.vat.links().status(link) }.filter(|status| !status.is_closed) {
                Some(_) => transport.flush(heard, node.vat.now(), link, node.vat.now().0 % 2 == 0),
                None => transport.close(heard, node.vat.now(), link),
            }
        }
        let now = node.vat.now();
        let rests = |_| {
            transport.send(heard, now);
            transport.deadline() > now
        };
        assert!((0..1000).any(rests), "the transport never comes to rest");
        while transport.next_changed().is_some() {}
    }

    fn wait(&mut self, span: Duration) {
        self.node.pass(span);
        self.serve();
    }

    fn initiate(&mut self, noise: &[u8]) {
        let check = blake3::keyed_hash(&key(NODE).public().0, &[&ID, noise].concat());
        let mut datagram =
            [&[1][..], &ID, &[0; 16], &check.as_bytes()[..16], &encode(&Bytes::from(noise))].concat();
        datagram.resize(1184, 0);
        self.deliver(datagram);
    }

    /// Returns `None` if the node does not answer.
    fn greet(&mut self, payload: &[u8]) -> Option<()> {
        let remote = CompressedEdwardsY(key(NODE).public().0).decompress().unwrap().to_montgomery().0;
        let own = digest(&SHA512, &key(STRANGER).seed());
        let prologue = [&b"grano/2/datagrams"[..], &key(NODE).public().0, &ID].concat();
        let builder = snow::Builder::new("Noise_IK_25519_ChaChaPoly_SHA256".parse().unwrap());
        let builder = builder.local_private_key(&own.as_ref()[..32]).unwrap().prologue(&prologue).unwrap();
        let (mut noise, mut buffer) =
            (builder.remote_public_key(&remote).unwrap().build_initiator().unwrap(), [0; 1184]);
        let length = noise.write_message(payload, &mut buffer).ok()?;
        self.initiate(&buffer[..length]);
        noise.read_message(&self.heard.response, &mut buffer).ok()?;
        let key = UnboundKey::new(&AES_128_GCM_SIV, &noise.dangerously_get_raw_split().0[..16]).unwrap();
        self.connection = Some((LessSafeKey::new(key), *buffer.first_chunk().unwrap(), 0));
        Some(())
    }

    fn shake_hands(&mut self) -> Option<()> {
        let Config { lease, cert_ttl, .. } = *self.node.vat.config();
        let hello = Hello {
            nonce: 1,
            knows: 0,
            received: 0,
            stamp: Time(1),
            lease,
            cert_ttl,
            hints: "",
            process: None,
            took_flight: false,
            asks_patience: false,
            pass: None,
            return_after: None,
            upload_window: 8,
            features: Features::KNOWN,
        }
        .to_bytes();
        self.greet(&encode(&(key(STRANGER).public(), Bytes::from(&hello[..]), None::<()>)))
    }

    fn take(&mut self, step: Step<'_>) {
        let contact = Contact { key: key(STRANGER).public(), hints: vec!["stranger:1".into()] };
        match step {
            Step::Raw(bytes) => self.deliver(bytes.to_vec()),
            Step::Noise(noise) => self.initiate(noise),
            Step::Greeting(payload) => _ = self.greet(payload),
            Step::Named { tag, is_dial, rest } => {
                let names = match &self.connection {
                    Some((_, to, _)) if !is_dial => [*to, ID].concat(),
                    _ => self.heard.dial.to_vec(),
                };
                self.deliver([&[tag % 5], &names[..], rest].concat());
            }
            Step::Sealed { skip, far, body, damage } => {
                let Some((key, to, number)) = &mut self.connection else { return };
                *number = far.unwrap_or(number.wrapping_add_signed(1 + i32::from(skip)));
                let (header, mut body) =
                    ([&[0][..], to, &ID, &number.to_le_bytes()].concat(), body.to_bytes(self.heard.number));
                let nonce = Nonce::try_assume_unique_for_key(&header[1..]).unwrap();
                key.seal_in_place_append_tag(nonce, Aad::from(&header), &mut body).unwrap();
                let mut datagram = [header, body].concat();
                damage
                    .and_then(|(place, bits)| datagram.get_mut(usize::from(place)).map(|byte| *byte ^= bits));
                self.deliver(datagram);
            }
            Step::Move(place) => self.from = (Ipv4Addr::new(127, 0, 0, 1 + place / 128), place.into()).into(),
            Step::Handshake => _ = self.shake_hands(),
            Step::Dial => {
                drop(self.node.peers[0].root_of(&contact, contact.key));
                let link = self.node.vat.links().open_link(&contact.key).unwrap();
                self.transport.dial(&mut self.heard, self.node.vat.now(), link, self.from);
            }
            Step::Speak(hundreds) => {
                let message = Payload::of_bytes(vec![0; 100 * usize::from(hundreds % 2048)]);
                _ = self.node.peers[0].root_of(&contact, contact.key).send(message);
                self.serve();
            }
            Step::Wait(tenths) => self.wait(Duration::from_micros(100) * tenths.into()),
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let node = Node::new(NODE, Config::default());
    let (transport, from) =
        (Transport::new(node.vat.clone(), key(NODE), [3; 32]), (Ipv4Addr::LOCALHOST, 1).into());
    let mut run = Run { node, transport, heard: Heard::default(), from, connection: None };
    run.shake_hands().expect("the node answers the handshake that its docs describe");
    run.take(Step::Sealed { skip: 0, far: None, body: Body::Raw(&[0]), damage: None });
    assert_eq!(run.transport.totals().connections, 1);
    steps.into_iter().for_each(|step| run.take(step));
    (0..4).for_each(|_| run.wait(Duration::from_secs(20)));
    assert_eq!(run.transport.totals().connections, 0, "a connection outlived its link");
    run.node.assert_recovers();
});
