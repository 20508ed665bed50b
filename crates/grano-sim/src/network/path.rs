//! What can happen to a packet on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use grano_vat::wire::{Batch, Body, Content, Descriptor, Frame, Packet, decode, each, encode};
use grano_vat::{LinkId, Transmit};

/// The chances of mishaps that must break nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// A packet is held up with all behind it, as in a stream.
    pub stalls: f64,
    /// A packet is lost, and those behind it arrive.
    pub drops: f64,
    /// A packet is passed by later ones.
    pub reorders: f64,
    /// A packet arrives once more, up to two seconds later.
    pub duplicates: f64,
    /// A flush repeats every unacknowledged batch.
    pub rewinds: f64,
    /// A socket is full, so that the rest of a flush waits.
    pub fills: f64,
}

impl Weather {
    pub(crate) fn is_disorderly(&self) -> bool {
        self.drops + self.reorders > 0.0
    }
}

/// Those that have been changed. The others are `plain`.
pub struct Paths {
    changed: BTreeMap<(usize, usize), Path>,
    plain: Path,
}

impl Paths {
    pub fn new(delay: Duration) -> Paths {
        Paths { changed: BTreeMap::new(), plain: Path { delay, mtu: 1500, ..Path::default() } }
    }

    pub fn get(&mut self, from: usize, to: usize) -> &mut Path {
        self.changed.get_mut(&(from, to)).unwrap_or(&mut self.plain)
    }

    pub fn cut_until(&self, from: usize, to: usize) -> Duration {
        self.changed.get(&(from, to)).map_or(Duration::ZERO, |path| path.cut_until)
    }

    pub fn change(&mut self, from: usize, to: usize) -> &mut Path {
        self.changed.entry((from, to)).or_insert_with(|| self.plain.clone())
    }

    /// Ends every fault, though a batch that is being withheld still takes its time, and bottlenecks stay.
    pub fn heal(&mut self) {
        for path in self.changed.values_mut() {
            (path.cut_until, path.impersonate, path.withhold) = Default::default();
        }
    }
}

/// The way from one machine to another.
#[derive(Clone, Default)]
pub struct Path {
    pub delay: Duration,
    /// Nothing arrives before this.
    pub cut_until: Duration,
    /// A larger datagram is lost without a word.
    pub mtu: usize,
    /// The bytes of datagrams that it takes in a second, and the longest that one may wait for that.
    pub bottleneck: Option<(f64, Duration)>,
    /// The next batch with frames arrives without them, as if a copy of its sender had sealed it.
    pub impersonate: bool,
    /// The next batch with frames takes this much longer, however often it is sent. Later ones pass it.
    pub withhold: Option<Duration>,
    /// One datagram is lost, after this many more.
    pub loses_after: Option<usize>,
    withheld: Vec<(LinkId, u64, Duration)>,
}

impl Path {
    /// What arrives in a packet's place, and how much later than it should.
    pub fn tamper(&mut self, link: LinkId, packet: &Transmit, now: Duration) -> (Bytes, Duration) {
        let mut bytes = packet.bytes.clone();
        if (self.impersonate || self.withhold.is_some())
            && let Ok(Packet::Batch(batch)) = decode(&packet.bytes)
            && batch.frames.len() + batch.ordered.len() > 0
        {
            self.withheld.extend(self.withhold.take().map(|span| (link, packet.number, now + span)));
            if std::mem::take(&mut self.impersonate) {
                let (certificates, signature, frames, ordered) = Default::default();
                bytes = encode(&Packet::Batch(Batch { certificates, signature, frames, ordered, ..batch }))
                    .into();
            }
        }
        self.withheld.retain(|(.., until)| now < *until);
        let withheld = self.withheld.iter().find(|(on, number, _)| (*on, *number) == (link, packet.number));
        (bytes, withheld.map_or(Duration::ZERO, |(.., until)| *until - now))
    }
}

/// A packet in words, without its bulk.
pub fn summarise(packet: &[u8]) -> String {
    let Ok(Packet::Batch(batch)) = decode(packet) else { return "goodbye".into() };
    let references = |run| each::<Descriptor<'_>>(run).flatten().collect::<Vec<_>>();
    let content = |Content { references: run, body, .. }| match body {
        Body::Inline(bytes) => {
            format!("{:?} {:?}", bytes[..bytes.len().min(10)].escape_ascii().to_string(), references(run))
        }
        Body::Uploaded(_) => format!("{body:?} {:?}", references(run)),
    };
    let frames = |run| {
        let frames = each::<Frame<'_>>(run).flatten().map(|frame| match frame {
            Frame::Call { number, after, target, content: it, .. } => {
                format!("Call {number} {target:?} after {after:?} {}", content(it))
            }
            Frame::Return { question, adopted, content: it } => {
                format!("Return {question} adopted: {adopted} {}", content(it))
            }
            Frame::Resolve { promise, reference } => {
                format!("Resolve {promise:?} {:?}", references(reference))
            }
            Frame::Chunk { upload, .. } => format!("Chunk {upload}"),
            Frame::Name { name, .. } => format!("Name {name}"),
            frame => format!("{frame:?}"),
        });
        frames.collect::<Vec<_>>().join("; ")
    };
    let Batch { number, acknowledgement, .. } = &batch;
    format!(
        "#{number}, acknowledges {}: [{}] then [{}]",
        acknowledgement.through,
        frames(batch.frames),
        frames(batch.ordered)
    )
}
