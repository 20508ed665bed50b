//! After a real handshake, any frames leave a node whole. They are built from parts, so that they name
//! exports, questions and certificates that exist, and may then be damaged.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use grano::raw::wire::{self, Asked, Batch, Body, Descriptor, Field, Frame, Hello, Id, Mark, Pair, Target};
use grano::raw::{Cursor, Error, Link, Payload, PublicKey, Time};
use grano_fuzz::{Host, METHODS, key};
use xxhash_rust::xxh3::xxh3_64;

/// The stranger's node, its two peers, and the host's two.
static KEYS: LazyLock<[PublicKey; 5]> = LazyLock::new(|| [1, 2, 3, 11, 12].map(|seed| key(seed).public()));
static NAMES: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let names = KEYS[1..].iter().map(|&key| Frame::Name { key });
    let vouch =
        |name| Frame::Vouch { name, signature: key(2 + name as u8).sign("grano/1/speaks-for", &KEYS[0].0) };
    names.chain([0, 1].map(vouch)).flat_map(|frame| wire::encode(&frame)).collect()
});

#[derive(Arbitrary, Debug)]
enum Reference {
    Export(u8, u8),
    Home(u8, u8, Option<u8>),
    Gift { to_host: bool, certificate: Certificate },
    Promise(u8, bool),
    Broken,
}

#[derive(Arbitrary, Debug)]
struct Certificate {
    export: u8,
    barrier: u8,
    recipient: u8,
    gift: u8,
    lasts_ms: u16,
}

#[derive(Arbitrary, Debug)]
enum Content {
    Method(u8),
    Reference,
    Chunked(u8),
    Redemption(Certificate),
}

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Call { session: u8, kind: u8, target: u8, asked: Option<(u8, bool)>, with: Vec<Reference>, body: Content },
    Return { question: u8, adopted: bool, with: Vec<Reference>, body: Content },
    Fail(u8),
    Resolve(u8, Vec<Reference>),
    Release(u8),
    Credit(u8, u32),
    Chunk(u8, bool, Content),
    Break(u8),
    Broken(u8),
    Watch(u8),
    Gone(u8),
    Behind(u8),
    Raw(&'a [u8]),
    Damage(u16, u8),
    Send,
    Wait(u8),
    RemovePeer,
}

#[derive(Default)]
struct Stranger {
    cursor: Cursor,
    nonce: u128,
    sent: Mark,
    received: Mark,
    echo: Time,
    frames: Vec<u8>,
    certificates: Vec<u8>,
    /// What the host has sent: exports with their objects, and questions.
    exports: Vec<(Id, u64)>,
    questions: Vec<Id>,
}

fn pair(bits: u8) -> Pair {
    Pair { local: (bits & 1).into(), remote: 2 + u32::from(bits >> 1 & 1) }
}

fn small(id: u8) -> Id {
    Id((id % 16).into())
}

impl Stranger {
    fn export(&self, back: u8) -> (Id, u64) {
        self.exports.iter().rev().nth((back % 8).into()).copied().unwrap_or((Id::ROOT, 0))
    }

    fn question(&self, back: u8) -> Id {
        self.questions.iter().rev().nth((back % 8).into()).copied().unwrap_or(Id(back.into()))
    }

    fn certificate(
        &self,
        Certificate { export, barrier, recipient, gift, lasts_ms }: Certificate,
    ) -> Vec<u8> {
        let (export, object) = self.export(export);
        let expiry = self.echo + Duration::from_millis(lasts_ms.into());
        [
            wire::encode(&self.nonce),
            wire::encode(&export),
            wire::encode(&object),
            wire::encode(&u32::from(barrier % 4)),
            wire::encode(&KEYS[1 + usize::from(recipient % 4)]),
            wire::encode(&u128::from(gift)),
            wire::encode(&expiry),
        ]
        .concat()
    }

    fn references(&mut self, references: Vec<Reference>) -> Vec<u8> {
        let descriptor = |reference| match reference {
            Reference::Export(bits, id) => {
                Descriptor::Export { session: pair(bits), id: small(id), object: id.into() }
            }
            Reference::Home(bits, back, barrier) => {
                let barrier = barrier.map(|barrier| (barrier % 4).into());
                Descriptor::Home { session: pair(bits), id: self.export(back).0, barrier }
            }
            Reference::Gift { to_host, certificate } => {
                self.certificates.extend(self.certificate(certificate));
                let node = key(if to_host { 10 } else { 20 }).public();
                Descriptor::Gift { node, hints: "third:1", host: KEYS[3] }
            }
            Reference::Promise(id, known) => {
                Descriptor::Promise { id: small(id), identity: known.then_some([id; 24]) }
            }
            Reference::Broken => Descriptor::Broken { error: Error::failed("broken") },
        };
        references.into_iter().map(descriptor).flat_map(|descriptor| wire::encode(&descriptor)).collect()
    }

    fn body<'a>(&self, content: Content, bytes: &'a mut Vec<u8>) -> Body<'a> {
        *bytes = match content {
            Content::Method(index) => Payload::call(METHODS[usize::from(index) % METHODS.len()]).bytes,
            Content::Reference => Payload::of_cap(grano::raw::Cap::broken(Error::failed(""))).bytes,
            Content::Chunked(lane) => return Body::Chunked { lane: lane % 5 },
            // With no signature and no path, which is enough on the gifter's own link.
            Content::Redemption(certificate) => [self.certificate(certificate), vec![0; 5]].concat(),
        };
        Body::Inline { bytes }
    }

    fn take(&mut self, step: Step<'_>, host: &Host, link: &Arc<Link>) {
        let (mut bytes, references) = (Vec::new(), &mut Vec::new());
        let frame = match step {
            Step::Call { session, kind, target, asked, with, body } => {
                let target = match kind % 4 {
                    0 => Target::Redeem,
                    1 => Target::Answer { id: small(target) },
                    _ => Target::Export { id: self.export(target).0 },
                };
                let asked =
                    asked.map(|(id, pipelined)| Asked { question: small(id), pipelined, urgent: false });
                *references = self.references(with);
                Frame::Call {
                    session: pair(session),
                    target,
                    asked,
                    references,
                    body: self.body(body, &mut bytes),
                }
            }
            Step::Return { question, adopted, with, body } => {
                *references = self.references(with);
                let body = self.body(body, &mut bytes);
                Frame::Return { question: self.question(question), adopted, references, body }
            }
            Step::Fail(back) => Frame::Fail { question: self.question(back), error: Error::failed("no") },
            Step::Resolve(id, with) => {
                Frame::Resolve { promise: small(id), references: &self.references(with) }
            }
            Step::Release(back) => Frame::Release { exports: &wire::encode(&self.export(back).0) },
            Step::Credit(bits, amount) => Frame::Credit { session: pair(bits), amount },
            Step::Chunk(lane, first, content) => {
                self.body(content, &mut bytes);
                Frame::Chunk { lane: lane % 5, first, bytes: &bytes }
            }
            Step::Break(bits) => Frame::Break { session: pair(bits), reason: "over" },
            Step::Broken(bits) => Frame::Broken { session: pair(bits) },
            Step::Watch(back) => Frame::Watch { export: self.export(back).0 },
            Step::Gone(id) => Frame::Gone { export: small(id), error: Error::failed("gone") },
            Step::Behind(bits) => Frame::Behind { session: pair(bits) },
            Step::Raw(bytes) => return self.frames.extend(bytes),
            Step::Damage(at, bits) => {
                return self.frames.get_mut(usize::from(at)).into_iter().for_each(|byte| *byte ^= bits);
            }
            Step::Send => return self.send(host, link),
            Step::Wait(steps) => return host.wait(Duration::from_millis(50) * steps.into()),
            Step::RemovePeer => return host.core.remove_peer(&host.peers[1]),
        };
        frame.put(&mut self.frames);
    }

    fn send(&mut self, host: &Host, link: &Arc<Link>) {
        let bytes = wire::encode(&Batch::Frames {
            previous: self.sent,
            acknowledged: self.received,
            stamp: Time(self.sent.number + 2),
            echo: self.echo,
            certificates: &std::mem::take(&mut self.certificates),
            signature: Some([0; 64]),
            frames: &std::mem::take(&mut self.frames),
        });
        self.sent = Mark { number: self.sent.number + 1, hash: xxh3_64(&bytes) };
        _ = link.receive(&bytes);
        host.run();
        while let Some(bytes) = link.transmit(&mut self.cursor) {
            if let Batch::Frames { previous, stamp, frames, .. } = Batch::take(&mut &bytes[..]).unwrap() {
                (self.received, self.echo) =
                    (Mark { number: previous.number + 1, hash: xxh3_64(&bytes) }, stamp);
                wire::run(frames).for_each(|frame| self.hear(frame.unwrap()));
            }
        }
    }

    fn hear(&mut self, frame: Frame<'_>) {
        if let Frame::Call { asked: Some(asked), .. } = frame {
            self.questions.push(asked.question);
        }
        if let Frame::Call { references, .. }
        | Frame::Return { references, .. }
        | Frame::Resolve { references, .. } = frame
        {
            for descriptor in wire::run(references) {
                if let Descriptor::Export { id, object, .. } = descriptor.unwrap() {
                    self.exports.push((id, object));
                }
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let host = Host::new(10);
    let (version, lease, cert_ttl) = (wire::VERSION, host.core.config().lease, host.core.config().cert_ttl);
    let hello =
        Hello { version, nonce: 1, knows: 0, received: 0, stamp: Time(1), lease, cert_ttl, hints: "" };
    let accepted = host.core.accept(KEYS[0], &wire::encode(&hello));
    let Hello { nonce, stamp: echo, .. } = Hello::take(&mut &accepted.reply[..]).unwrap();
    let (link, cursor) = accepted.link.unwrap();
    let mut stranger = Stranger { cursor, nonce, echo, frames: NAMES.clone(), ..Stranger::default() };
    stranger.send(&host, &link);
    assert!(!link.is_closed());
    steps.into_iter().chain([Step::Send]).for_each(|step| stranger.take(step, &host, &link));
    drop(link);
    host.assert_recovers();
});
