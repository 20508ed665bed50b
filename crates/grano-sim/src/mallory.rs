//! A node that breaks the protocol. It has a real key, and nothing else in common with an honest one.

use std::sync::{Arc, LazyLock};

use fastrand::Rng;
use grano_vat::wire::{
    Acknowledgement, Admission, After, Asked, Barrier, Batch, Beacon, Body, Bytes, CallOptions, Certificate,
    Content, Crossing, Descriptor, ExportId, Fault, Features, Frame, GateId, GateName, Hello,
    MAX_NAMED_GATES, Marks, NamedGate, Note, ObjectId, Packet, Pair, Queued, Quota, Ration, Redemption,
    Target, Unsent, VOUCH_DOMAIN, decode, encode, put,
};
use grano_vat::{Config, Cursor, ErrorKind, LinkId, PublicKey, SecretKey, Time, Vat};
use xxhash_rust::xxh3::xxh3_64;

use crate::machine::key;
use crate::thing::Op;

/// Beyond that of any honest node.
const POSITION: usize = u16::MAX as usize;
const LIE: Fault<'_> = Fault { kind: ErrorKind::Failed, is_lost_forward: false, text: "lie" };

pub fn node_key() -> &'static SecretKey {
    static KEY: LazyLock<SecretKey> = LazyLock::new(|| key(POSITION, None));
    &KEY
}

/// A hostile link to one node. Its framing is sound, so that what is inside gets read.
pub struct Mallory {
    victim: Arc<Vat>,
    link: LinkId,
    /// The victim's nonce for the link.
    nonce: u128,
    cursor: Cursor,
    sent: u64,
    /// A batch that she has kept back, so that the next ones come early.
    delayed: Option<Vec<u8>>,
    /// Of her own batches, and of the victim's.
    history: u64,
    digest: u64,
    echo: Time,
    /// Her own peer and then the victim's, as she has announced them.
    names: u32,
    /// Real gates that she has heard of.
    gates: Vec<GateName>,
}

impl Mallory {
    pub fn connect(victim: &Arc<Vat>, rng: &mut Rng) -> Option<Mallory> {
        let Config { lease, cert_ttl, .. } = *victim.config();
        let (nonce, stamp) = (rng.u128(1..), Time(1));
        let mut hello = Hello {
            nonce,
            knows: 0,
            received: 0,
            stamp,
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
        let is_damaged = rng.u8(..10) == 0;
        if is_damaged {
            damage(&mut hello, rng);
        }
        let accepted = victim.links().accept(node_key().public(), &hello);
        // It may announce a longer lease than the run allows for freeing objects.
        let (link, cursor) = accepted.link.filter(|_| !is_damaged)?;
        let Hello { nonce, stamp: echo, .. } = Hello::parse(&accepted.reply).ok()?;
        let victim = victim.clone();
        let mut mallory = Mallory {
            victim,
            link,
            nonce,
            cursor,
            sent: 0,
            delayed: None,
            history: 0,
            digest: 0,
            echo,
            names: 1,
            gates: Vec::new(),
        };

        let peer = key(POSITION, Some(0));
        let vouch = Some(peer.sign(VOUCH_DOMAIN, &node_key().public().0).into());
        let mut frames = encode(&Frame::Name { name: 0, key: peer.public(), vouch });
        for peer in mallory.victim.peers() {
            put(&Frame::Name { name: mallory.names, key: peer.key(), vouch: None }, &mut frames);
            mallory.names += 1;
        }
        let batch = mallory.seal(&frames, &[], &[]);
        mallory.send(&batch);
        Some(mallory)
    }

    pub fn is_cut_off(&self) -> bool {
        self.victim.links().status(self.link).is_none_or(|status| status.is_closed)
    }

    fn seal(&mut self, frames: &[u8], ordered: &[u8], certificates: &[u8]) -> Vec<u8> {
        while let Some(packet) = { self.victim.links().transmit(self.link, &mut self.cursor) } {
            if let Ok(Packet::Batch(batch)) = decode(&packet.bytes) {
                (self.digest, self.echo) = (self.digest ^ xxh3_64(&packet.bytes), batch.stamp);
            }
        }
        self.sent += 1;
        let (through, beyond, digest) = (self.cursor.sent, Default::default(), self.digest);
        let batch = encode(&Packet::Batch(Batch {
            number: self.sent,
            history: self.history,
            earlier: Default::default(),
            acknowledgement: Acknowledgement { through, beyond, digest },
            prompt: self.sent.is_multiple_of(2),
            stamp: Time(self.sent + 1),
            echo: self.echo,
            renews_after: (!self.sent.is_multiple_of(3)).then_some(self.history % (self.sent + 2)),
            certificates: certificates.into(),
            signature: Some([0; 64].into()),
            frames: frames.into(),
            ordered: ordered.into(),
        }));
        self.history ^= xxh3_64(&batch);
        batch
    }

    fn send(&self, batch: &[u8]) {
        let _ = self.victim.links().receive(self.link, batch);
    }

    /// Sends a few frames with guessed identifiers, sometimes damaged or out of order.
    pub fn attack(&mut self, gates: &[GateName], rng: &mut Rng) {
        self.gates = gates.to_vec();
        let mut sections = [Vec::new(), Vec::new()];
        (0..rng.u8(1..6)).for_each(|_| self.frame(rng, &mut sections));
        let mut certificates = Vec::new();
        (0..rng.u8(..4)).for_each(|_| put(&Bytes::from(&self.certificate(rng)[..]), &mut certificates));
        if rng.u8(..12) == 0 {
            damage(
                [&mut certificates].into_iter().chain(&mut sections).nth(rng.usize(..3)).expect("three"),
                rng,
            );
        }
        let batch = self.seal(&sections[0], &sections[1], &certificates);
        match rng.u8(..8) {
            0 if self.delayed.is_none() => self.delayed = Some(batch),
            0..4 => self.send(&batch),
            _ => [batch].into_iter().chain(self.delayed.take()).for_each(|batch| self.send(&batch)),
        }
    }

    fn pair(&self, rng: &mut Rng) -> Pair {
        let from = if rng.u8(..40) == 0 { rng.u32(..=self.names) } else { 0 };
        Pair { from, to: rng.u32(..self.names) }
    }

    fn after(&self, rng: &mut Rng) -> After {
        let batch = rng.u64(..=self.sent) + u64::from(rng.u8(..20) == 0);
        [After::Nothing, After::Nothing, After::Batch(batch), After::Through(batch)][rng.usize(..4)]
    }

    fn barrier(&self, rng: &mut Rng) -> Barrier {
        Barrier { after: self.after(rng), number: rng.u64(..200) }
    }

    /// A real gate, one of her own, or a guess.
    fn gate(&self, rng: &mut Rng) -> GateName {
        let maker = if rng.bool() { node_key().public() } else { key(rng.usize(..5), None).public() };
        let real = rng.choice(&self.gates).filter(|_| rng.u8(..4) > 0);
        real.copied().unwrap_or(GateName { maker, id: GateId(rng.u64(..3)) })
    }

    fn note(&self, rng: &mut Rng) -> Option<Note> {
        rng.bool().then(|| Note {
            guard: if rng.bool() {
                grano_vat::wire::encode(&NamedGate { name: self.gate(rng), hints: "" })
            } else {
                Vec::new()
            },
            inherited: self.some_gates(rng),
            seal: [rng.u8(..2); 16],
        })
    }

    fn run_of_gates(&self, count: usize, rng: &mut Rng) -> Vec<u8> {
        let mut run = Vec::new();
        for _ in 0..count {
            put(&NamedGate { name: self.gate(rng), hints: &format!("machine:{}", rng.usize(..5)) }, &mut run);
        }
        run
    }

    fn some_gates(&self, rng: &mut Rng) -> Vec<u8> {
        self.run_of_gates(rng.usize(..3), rng)
    }

    /// Its gates are written into `run`.
    fn crossing<'a>(&self, run: &'a mut Vec<u8>, rng: &mut Rng) -> Crossing<'a> {
        let count = match rng.u8(..20) {
            0..8 => return Crossing::None,
            8..11 => return Crossing::Back,
            11 => MAX_NAMED_GATES + rng.usize(..2),
            _ => rng.usize(..3),
        };
        *run = self.run_of_gates(count, rng);
        Crossing::Out {
            gates: run[..].into(),
            note: self.note(rng),
            is_echo: rng.bool(),
            limits: Default::default(),
            token: 0,
            is_shut: count == 2,
        }
    }

    fn certificate(&self, rng: &mut Rng) -> Vec<u8> {
        encode(&Certificate {
            link: self.nonce,
            export: guess(rng),
            object: object(rng),
            barrier: self.barrier(rng),
            recipient: key(POSITION, Some(0)).public(),
            gift: rng.u64(..4),
            expiry: Time(self.echo.0 + rng.u64(..1 << 32)),
            is_shut: false,
            crossing: self.crossing(&mut Vec::new(), rng),
        })
    }

    fn descriptor(&self, session: Pair, rng: &mut Rng) -> Vec<u8> {
        let mut gates = Vec::new();
        let node = key(rng.usize(..5), None).public();
        encode(&match rng.u8(..5) {
            0 => Descriptor::SenderHosted {
                session,
                export: guess(rng),
                object: object(rng),
                note: self.note(rng),
            },
            1 => Descriptor::ReceiverHosted {
                export: guess(rng),
                barrier: self.barrier(rng),
                crossing: self.crossing(&mut gates, rng),
            },
            2 => Descriptor::ThirdPartyHosted {
                certificate: rng.u32(..2),
                node,
                hints: "",
                host: PublicKey([1; 32]),
                beacon: Some(Beacon([self.sent as u8; 32])),
                marks: {
                    gates = self.some_gates(rng);
                    Marks::new(self.note(rng), &gates)
                },
            },
            3 => Descriptor::SenderPromise { promise: guess(rng) },
            _ => Descriptor::Broken(LIE),
        })
    }

    fn frame(&self, rng: &mut Rng, sections: &mut [Vec<u8>; 2]) {
        let (session, mut references) = (self.pair(rng), Vec::new());
        (0..rng.u8(..4).saturating_sub(1)).for_each(|_| references.extend(self.descriptor(session, rng)));
        let target = match rng.u8(..5) {
            0 => Target::Redeem,
            1 => Target::Answer(rng.u64(..200)),
            2 => Target::Export(guess(rng)),
            _ => Target::Export(ExportId::ROOT),
        };
        let bytes = if target == Target::Redeem {
            let (certificate, (signature, path)) = (self.certificate(rng), Default::default());
            encode(&Redemption { certificate: certificate[..].into(), signature, path })
        } else {
            Op::ALL[rng.usize(..Op::ALL.len())].payload(0, rng.usize(..200)).bytes
        };
        let (bytes, references) = (bytes[..].into(), references[..].into());
        let body = if rng.u8(..10) == 0 { Body::Uploaded(rng.u8(..5)) } else { Body::Inline(bytes) };
        let content = Content { references, body };
        let (question, export, object) = (rng.u64(..200), guess(rng), object(rng));
        let party = grano_vat::wire::PartyId::from(question as u32 % 3);
        let frame = match rng.u8(..50) {
            0 => Frame::Return { question: question % 4, adopted: rng.bool(), content },
            1 => Frame::Fail { question: question % 4, fault: LIE },
            2 => Frame::Unhold { hold: question % 8 },
            3 => Frame::Cancel { question },
            4 => Frame::Finish { question },
            5 => Frame::Resolve { promise: export, reference: references },
            6 => Frame::Relabel { promise: export, label: rng.u64(..) },
            7 => Frame::Release { export, count: rng.u32(..3) },
            8 => Frame::Credit { session, amount: rng.u32(..) },
            9 => Frame::Backlog { session, object, change: rng.i64(..) >> rng.u32(..64) },
            10 => Frame::Behind { session, is_fed: rng.bool(), spares_followers: false },
            11 => Frame::Chunk { upload: rng.u8(..4), first: rng.bool(), bytes },
            12 => Frame::Watch { export },
            13 => Frame::Gone { session, export, object, fault: LIE, is_exact: true },
            14 => Frame::Forget { name: rng.u32(..=self.names) },
            15 => Frame::Break { session, seen: u64::MAX, has_moved: false, is_exact: true, reason: "spite" },
            16 => Frame::Broken { session, is_exact: true },
            17 => Frame::Leaving,
            18 => Frame::Drained,
            19 | 20 => Frame::Open {
                hold: question % 8,
                until: rng.bool().then(|| Time(rng.u64(..) >> rng.u32(..64))),
                voucher: b"spite"[..].into(),
                lineage: [7; 32][..].into(),
            },
            21 => Frame::Close { hold: question % 8, fault: LIE },
            30 => Frame::Heard { question },
            31 => Frame::Cut { party, is_last: rng.bool() },
            32 => Frame::Deaf { party },
            26 if question % 4 == 0 => {
                let (limit, is_full) = (rng.u64(..) >> rng.u32(..64), rng.bool());
                Frame::Admit {
                    admission: Admission { limit, reserve: limit as u32, is_behind: is_full, is_full },
                }
            }
            26 if question % 4 == 1 => {
                Frame::Queued { queued: Queued { messages: rng.u32(..), is_refusing: rng.bool() } }
            }
            26 if question % 8 == 2 => Frame::Slow {
                session,
                quota: rng.bool().then(|| Quota { messages: rng.u32(..3), reserve: rng.u32(..) }),
            },
            26 if rng.bool() => {
                let (object, messages) = (rng.bool().then_some(object), rng.u32(..));
                Frame::Waiting {
                    session,
                    object,
                    unsent: Unsent { messages, is_after_outage: messages % 2 == 0 },
                }
            }
            26 => {
                let ration = Ration {
                    messages: rng.u32(..) >> rng.u32(..32),
                    shares: rng.u32(..3),
                    is_firm: rng.bool(),
                };
                Frame::Pace {
                    session,
                    object: rng.bool().then_some(object),
                    ration: rng.bool().then_some(ration),
                }
            }
            27 => Frame::Flush { session },
            28 => Frame::Flushed { session },
            29 => [Frame::Idle { through: question }, Frame::Stay, Frame::Start][rng.usize(..3)].clone(),
            22..26 => Frame::Hold { hold: question, gate: self.gate(rng).id },
            _ => {
                let asked = (rng.u8(..3) > 0).then(|| Asked { pipelined: rng.bool() });
                let deadline = rng.bool().then(|| Time(rng.u64(..) >> rng.u32(..64)));
                let deadline = deadline.map(|at| grano_vat::wire::Deadline {
                    at,
                    is_on_hosts_clock: at.0 % 2 == 0,
                    is_binding: at.0 % 3 == 0,
                });
                let behalf = if question % 4 == 0 {
                    grano_vat::wire::Behalf::Party(party)
                } else {
                    Default::default()
                };
                let (after, options) =
                    (self.after(rng), CallOptions { deadline, behalf, ..CallOptions::default() });
                Frame::Call { session, number: question, after, target, asked, options, content }
            }
        };
        put(&frame, &mut sections[usize::from(frame.is_ordered() != (rng.u8(..20) == 0))]);
    }
}

fn guess(rng: &mut Rng) -> ExportId {
    ExportId(rng.u64(..3) << 32 | rng.u64(..6))
}

fn object(rng: &mut Rng) -> ObjectId {
    ObjectId(rng.u64(..4))
}

fn damage(bytes: &mut Vec<u8>, rng: &mut Rng) {
    let Some(at) = rng.choice(0..bytes.len()) else { return };
    if rng.bool() { bytes[at] = rng.u8(..) } else { bytes.truncate(at) }
}
