//! A node that breaks the protocol. It has a real key, and nothing else in common with an honest one.

use std::sync::{Arc, LazyLock};

use fastrand::Rng;
use grano_core::wire::{self, Asked, Batch, Body, Descriptor, Field, Frame, Hello, Id, Mark, Pair, Target};
use grano_core::{Core, Cursor, Error, Link, PublicKey, SecretKey, Time};
use xxhash_rust::xxh3::xxh3_64;

use crate::machine::key;
use crate::thing::Op;

/// Beyond that of any honest node.
const POSITION: usize = u16::MAX as usize;

pub fn node_key() -> &'static SecretKey {
    static KEY: LazyLock<SecretKey> = LazyLock::new(|| key(POSITION, None));
    &KEY
}

/// A hostile link to one node. Its framing is sound, so that what is inside gets read.
pub struct Mallory {
    link: Arc<Link>,
    cursor: Cursor,
    sent: Mark,
    received: Mark,
    echo: Time,
    /// Her own peer and then the victim's, as she has announced them.
    names: u32,
}

impl Mallory {
    pub fn connect(victim: &Arc<Core>, rng: &mut Rng) -> Option<Mallory> {
        let (lease, cert_ttl) = (victim.config().lease, victim.config().cert_ttl);
        let (version, nonce, stamp) = (wire::VERSION, rng.u128(1..), Time(1));
        let mut hello =
            wire::encode(&Hello { version, nonce, knows: 0, received: 0, stamp, lease, cert_ttl, hints: "" });
        if rng.u8(..10) == 0 {
            damage(&mut hello, rng);
        }
        let accepted = victim.accept(node_key().public(), &hello);
        let (link, cursor) = accepted.link?;
        let echo = Hello::take(&mut &accepted.reply[..]).ok()?.stamp;
        let mut mallory =
            Mallory { link, cursor, sent: Mark::default(), received: Mark::default(), echo, names: 1 };

        let peer = key(POSITION, Some(0));
        let mut frames = wire::encode(&Frame::Name { key: peer.public() });
        Frame::Vouch { name: 0, signature: peer.sign("grano/1/speaks-for", &node_key().public().0) }
            .put(&mut frames);
        for peer in victim.peers() {
            Frame::Name { key: peer.key() }.put(&mut frames);
            mallory.names += 1;
        }
        mallory.send(&frames, &[]);
        Some(mallory)
    }

    pub fn is_cut_off(&self) -> bool {
        self.link.is_closed()
    }

    fn send(&mut self, frames: &[u8], certificates: &[u8]) {
        while let Some(bytes) = self.link.transmit(&mut self.cursor) {
            if let Ok(Batch::Frames { previous, stamp, .. }) = Batch::take(&mut &bytes[..]) {
                (self.received, self.echo) =
                    (Mark { number: previous.number + 1, hash: xxh3_64(&bytes) }, stamp);
            }
        }
        let (previous, acknowledged, stamp, echo) =
            (self.sent, self.received, Time(self.sent.number + 2), self.echo);
        let signature = Some([0; 64]);
        let bytes = wire::encode(&Batch::Frames {
            previous,
            acknowledged,
            stamp,
            echo,
            certificates,
            signature,
            frames,
        });
        self.sent = Mark { number: previous.number + 1, hash: xxh3_64(&bytes) };
        let _ = self.link.receive(&bytes);
    }

    /// Sends a few frames with guessed identifiers, sometimes damaged.
    pub fn attack(&mut self, rng: &mut Rng) {
        let mut frames = Vec::new();
        (0..rng.u8(1..6)).for_each(|_| self.frame(rng, &mut frames));
        if rng.u8(..12) == 0 {
            damage(&mut frames, rng);
        }
        let certificates: Vec<u8> = (0..rng.usize(..4) * 92).map(|_| rng.u8(..)).collect();
        self.send(&frames, &certificates);
    }

    fn pair(&self, rng: &mut Rng) -> Pair {
        let local = if rng.u8(..40) == 0 { rng.u32(..=self.names) } else { 0 };
        Pair { local, remote: rng.u32(..self.names) }
    }

    fn frame(&self, rng: &mut Rng, out: &mut Vec<u8>) {
        let mut references = Vec::new();
        let session = self.pair(rng);
        for _ in 0..rng.u8(..3) {
            match rng.u8(..5) {
                0 => Descriptor::Export { session, id: guess(rng), object: rng.u64(..) },
                1 => Descriptor::Home { session, id: guess(rng), barrier: rng.bool().then(|| rng.u32(..4)) },
                2 => Descriptor::Gift {
                    node: key(rng.usize(..5), None).public(),
                    hints: "",
                    host: PublicKey([1; 32]),
                },
                3 => Descriptor::Promise { id: Id(rng.u64(..50)), identity: rng.bool().then_some([3; 24]) },
                _ => Descriptor::Broken { error: Error::failed("lie") },
            }
            .put(&mut references);
        }
        let references = &references[..];
        let payload = Op::ALL[rng.usize(..Op::ALL.len())].payload(0, rng.usize(..200));
        let body = if rng.u8(..10) == 0 {
            Body::Chunked { lane: rng.u8(..5) }
        } else {
            Body::Inline { bytes: &payload.bytes }
        };
        let asked =
            rng.bool().then(|| Asked { question: Id(rng.u64(..200)), pipelined: rng.bool(), urgent: false });
        let target = match rng.u8(..5) {
            0 => Target::Redeem,
            1 => Target::Answer { id: Id(rng.u64(..200)) },
            2 => Target::Export { id: guess(rng) },
            _ => Target::Export { id: Id::ROOT },
        };
        let released = guess(rng).0.to_le_bytes();
        match rng.u8(..24) {
            0 => Frame::Return { question: guess(rng), adopted: rng.bool(), references, body },
            1 => Frame::Fail { question: guess(rng), error: Error::failed("lie") },
            2 => Frame::Resolve { promise: Id(rng.u64(..50)), references },
            3 => Frame::Release { exports: &released },
            4 => Frame::Credit { session, amount: rng.u32(..) },
            5 => Frame::Chunk { lane: rng.u8(..4), first: rng.bool(), bytes: &payload.bytes },
            6 => Frame::Break { session, reason: "spite" },
            7 => Frame::Broken { session },
            8 => Frame::Watch { export: guess(rng) },
            9 => Frame::Gone { export: guess(rng), error: Error::failed("lie") },
            _ => Frame::Call { session, target, asked, references, body },
        }
        .put(out);
    }
}

fn guess(rng: &mut Rng) -> Id {
    Id(rng.u64(..3) << 32 | rng.u64(..6))
}

fn damage(bytes: &mut Vec<u8>, rng: &mut Rng) {
    let at = rng.usize(..bytes.len());
    if rng.bool() { bytes[at] = rng.u8(..) } else { bytes.truncate(at) }
}
