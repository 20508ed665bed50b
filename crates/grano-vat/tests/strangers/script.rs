//! Any frames, from two strangers, in any order. They are built from parts, so that they name exports,
//! questions, promises and certificates that exist, and may then be damaged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use grano_vat::relay::{FarHost, Hearing, Lineup, Party};
use grano_vat::wire::{
    Admission, After, Asked, Barrier, Beacon, Behalf, Body, CallOptions, Certificate, Content, Crossing,
    Descriptor, ExportId, Fault, Frame, GateName, GuardId, Marks, Note, Numbers, ObjectId, Packet, Pair,
    PartyId, Pass, Queued, Quota, Ration, Shutting, Target, Unsent, encode,
};
use grano_vat::{
    Call, Cap, Config, ErrorKind, Method, Payload, Quotas, Resolver, Responder, Servant, Time, turn,
};

use super::node::{METHODS, Node, key};
use super::stranger::{FIRST, Held, Stranger, gate_of, kind_of, named};

/// The first keys of the two strangers, the node, and a node that never answers.
const SEEDS: [u8; 4] = [0, 20, 10, 30];
const FAULT: Fault<'static> = Fault { kind: ErrorKind::Failed, is_lost_forward: false, text: "no" };

/// One of the latest few of something.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Recent(u8);

impl Recent {
    fn of<T: Clone>(self, all: &[T]) -> Option<T> {
        all.iter().rev().nth(usize::from(self.0) % all.len().clamp(1, 4)).cloned()
    }

    fn below(self, next: u64) -> u64 {
        next.saturating_sub(1 + u64::from(self.0 % 3))
    }
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Session(u8);

impl Session {
    /// With the node's second peer.
    const SECOND: Session = Session(12);

    fn pair(self) -> Pair {
        Pair { from: u32::from(self.0 % 4 == 3), to: 2 + u32::from(self.0 / 4 % 4 == 3) }
    }
}

/// One of a few exports or promises of the stranger's.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Own(u8);

impl Own {
    fn export(self) -> ExportId {
        ExportId(1 + u64::from(self.0 % 4))
    }

    fn promise(self) -> ExportId {
        ExportId(8 + self.export().0)
    }

    fn object(self) -> ObjectId {
        ObjectId(u64::from(self.0 % 2) << 8)
    }

    fn describe(self, session: Pair, note: Option<Note>) -> Descriptor<'static> {
        let (export, object, spares_followers) = (self.export(), self.object(), true);
        let shuts = match self.0 {
            ..240 => Shutting::Nothing,
            240..248 => Shutting::Gifts,
            248.. => Shutting::All,
        };
        match self.0 {
            ..192 => Descriptor::SenderHosted { session, export, object, note },
            _ => Descriptor::FollowingHosted {
                session,
                export,
                object,
                note,
                name: object,
                shuts,
                is_gated: self.0 % 8 == 7,
                spares_followers,
            },
        }
    }
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Wait(Option<(Recent, bool)>);

impl Wait {
    fn after(self, batch: u64) -> After {
        match self.0 {
            None => After::Nothing,
            Some((back, false)) => After::Batch(back.below(batch)),
            Some((back, true)) => After::Through(back.below(batch)),
        }
    }

    fn barrier(self, giver: &Stranger) -> Barrier {
        Barrier { after: self.after(giver.batch + 1), number: giver.number }
    }
}

/// One of a few gates of any of the four nodes, or one that the node has named.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Named {
    Guess { node: u8, id: u8 },
    Heard(Recent),
}

/// A note that the node has sent, which may have been altered.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Noted {
    None,
    Genuine(Recent),
    Altered(Recent, Option<Named>, u8),
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Change {
    None,
    Out { gates: (Named, Option<Named>), copies: u8, note: Noted, is_echo: bool },
    Back,
}

#[derive(Arbitrary, Debug)]
pub struct Gift {
    export: Recent,
    wait: Wait,
    from_other: bool,
    id: u8,
    lasts_ms: u16,
    change: Change,
}

#[derive(Arbitrary, Debug)]
pub enum Reference {
    Own(Own, Option<Session>, Noted),
    Home(Recent, Wait, Change),
    Gift { node: u8, object: Own, gift: Gift, note: Noted, guard: Option<Named> },
    Promise(Own),
    Broken,
}

#[derive(Arbitrary, Debug)]
pub enum To {
    Root(Session),
    Export(Recent),
    Answer(Session, Recent),
    Guess(Session, Own),
    Redeem(Session, Gift),
}

#[derive(Arbitrary, Debug)]
pub struct Message {
    method: u8,
    with: [Option<Reference>; 2],
    upload: u8,
}

#[derive(Arbitrary, Debug)]
pub enum Step<'a> {
    Call {
        to: To,
        wait: Wait,
        pipelined: Option<bool>,
        deadline_ms: Option<u16>,
        message: Message,
    },
    /// The commonest call, so that few bytes lead far.
    Use {
        export: Recent,
        method: u8,
        with: Option<Reference>,
    },
    Return {
        question: Recent,
        adopted: bool,
        message: Message,
    },
    Fail(Recent),
    Cancel(Recent),
    Finish(Recent),
    Resolve(Own, Reference),
    Relabel(Own, u64),
    Release(Recent, u8),
    Credit(Session, u32),
    Backlog(Session, Own, i32),
    Behind(Session, bool),
    Pace(Session, Option<Own>, Option<(u32, u32, bool)>),
    Waiting(Session, Option<Own>, u32),
    Admit(u8, u8, bool),
    /// Or any frame about space, or a Noted.
    Queued(u32, bool),
    Slow(Session, Option<u8>),
    Flush(Session),
    Flushed(Session),
    ShutLane(Session, Own, bool),
    LaneSent(Session, Own),
    Gave(Session, u32),
    Suspend(Session, bool),
    Recall(bool, bool),
    Warrant(u8),
    Recalled(u8),
    /// Names one-way messages, as lost or as started.
    Word(u8, u64, bool),
    Shut(Session, u8, bool),
    Sent(Session, u8, Option<u32>),
    Chunk {
        upload: u8,
        first: bool,
        method: u8,
        repeat: u8,
    },
    Watch(Recent),
    Gone(Session, Own),
    Moved(Session, Own, Own),
    Name(u8),
    Forget(u8),
    Break(Session),
    Broken,
    Leaving,
    Drained,
    /// Proposes to end the link, perhaps having taken in all that the node has sent.
    Part(bool),
    Stay,
    Start,
    /// Fails a question as invalid.
    Refuse(Recent),
    Heard(Recent),
    Cut(u8, bool),
    Deaf(u8),
    Orphan(Recent),
    Listen(Recent, u16),
    Push(Recent),
    Stuck(Session, Own, u8),
    Beacon(u8),
    /// Leaves a facet's forwards to one of the stranger's objects without room.
    Starve(Own),
    /// Has a facet forward a call to one of those, and then leaves and breaks the session, perhaps for a move.
    Desert(Own, bool),
    /// A frame about forwards, of any kind.
    Mandate(u8, u8, Session),
    /// Makes the later calls a party's, or nobody's.
    Relay(Option<u8>),
    /// Has a party's call refused, and keeps another waiting behind its next.
    Stall(u8),
    /// Refuses the call of one of the node's parties, which may then break.
    RefuseParty(Own, bool),
    Hold(u8, Named),
    Open(Recent, Option<u16>),
    Close(Recent, bool),
    Unhold(u8),
    ShutGate(Recent, bool),
    GateSent(u8, bool),
    /// Sets what the next batches say about held gates.
    Renew(Option<Recent>),
    /// Passes one of the stranger's objects through a new membrane, and back with this note.
    Share(Own, Noted),
    Raw(&'a [u8]),
    Damage(u16, u8),
    Goodbye,
    /// Delivers the batch and listens.
    Send,
    /// Seals the batch, but holds it back.
    Lose,
    /// Delivers a batch that was held back, and may keep it to repeat.
    Find(Recent, bool),
    Switch,
    Wait(u8),
    /// Outwaits certificates and idle names, on links that stay alive.
    Idle,
    RemovePeer,
    /// The same, just after it has sent a one-way message, which its session waits for.
    MovePeer(Own),
    Leave,
}

/// The limits that the node runs with.
#[derive(Arbitrary, Debug)]
pub enum Limits {
    Default,
    Budget(u16),
    Quotas(u8),
}

impl Limits {
    fn config(&self) -> Config {
        let config = Config { idle_link: Duration::from_secs(5), ..Config::default() };
        match *self {
            Limits::Default => config,
            Limits::Budget(size) => Config { memory_budget: usize::from(size) << 3, ..config },
            Limits::Quotas(most) => {
                let most = usize::from(most % 8) + 1;
                let (exports, questions, sessions, certificates) = (most, most, most, most);
                let quotas = Quotas {
                    exports,
                    questions,
                    sessions,
                    certificates,
                    inbox_bytes: most << 8,
                    ..config.quotas
                };
                Config { quotas, ..config }
            }
        }
    }
}

/// The kinds of frame that went each way on a link that stayed open.
#[derive(Default)]
pub struct Reach {
    pub taken: BTreeSet<&'static str>,
    pub heard: BTreeSet<&'static str>,
}

/// A facet that forwards a whole window for each message.
struct Enlarger(Cap);

impl Servant for Enlarger {
    fn method(&self, _name: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn answers_later(&self, _method: u32) -> bool {
        true
    }

    fn call(&self, call: Call) {
        self.0.forward(Payload::of_bytes(vec![0; 1 << 20]), call.responder);
    }
}

struct Side {
    stranger: Stranger,
    lost: Vec<Vec<u8>>,
    written: Vec<&'static str>,
}

struct Play<'a> {
    node: &'a Node,
    /// The one that acts is first.
    sides: [Side; 2],
    nonce: u128,
    behalf: Behalf,
    parties: Vec<Arc<Deaf>>,
    reach: &'a mut Reach,
}

/// Plays the steps, and checks that the node recovers.
pub fn play<'a>(limits: &Limits, steps: impl IntoIterator<Item = Step<'a>>, reach: &mut Reach) {
    let node = Node::new(SEEDS[2], limits.config());
    let sides = [0, 1].map(|side| Side::connect(&node, SEEDS[side], 1).expect("a new node takes links"));
    let mut play = Play { node: &node, sides, nonce: 1, behalf: Behalf::Own, parties: Vec::new(), reach };
    steps.into_iter().chain([Step::Send]).for_each(|step| play.take(step));
    play.parties.drain(..).for_each(|party| party.cut_off());
    node.assert_recovers();
}

fn seed(node: u8) -> u8 {
    SEEDS[usize::from(node) % SEEDS.len()]
}

/// A party that never hears of a refusal.
struct Deaf(PartyId, std::sync::Mutex<Vec<FarHost>>);

impl Deaf {
    fn cut_off(&self) {
        let hosts = std::mem::take(&mut *self.1.lock().unwrap());
        hosts.into_iter().for_each(|tell| tell(Hearing::Never(self.0)));
    }
}

impl Party for Deaf {
    fn id(&self) -> Option<PartyId> {
        Some(self.0)
    }

    fn enter_queue(&self, _: u64, _: ObjectId) {}

    fn clear(&self, _: u64, _: &mut Lineup<'_>) -> grano_vat::Result<bool> {
        Ok(true)
    }

    fn admit_out(&self, _: u64) -> grano_vat::Result<()> {
        Ok(())
    }

    fn end_wait(&self, _: u64, _: Option<ObjectId>) -> Vec<(Cap, Resolver)> {
        Vec::new()
    }

    fn note_far_failure(&self, _: u64, tell: FarHost, error: &grano_vat::Error) {
        if error.is_refusal() { self.1.lock().unwrap().push(tell) } else { tell(Hearing::Heard) }
    }

    fn leave_gap(&self, _: u64, _: &grano_vat::Error) {}

    fn lose(&self, _: u64, _: &grano_vat::Error) {}

    fn cut_off_as_deaf(&self) -> bool {
        true
    }

    fn may_have_sends(&self) -> bool {
        true
    }
}

fn party(id: u8) -> PartyId {
    if id & 4 == 0 { PartyId::from(u32::from(id % 4)) } else { PartyId::of_caller(u32::from(id % 4)) }
}

fn method(name: &str) -> u8 {
    METHODS.iter().position(|method| *method == name).unwrap() as u8
}

fn call(method: u8) -> Vec<u8> {
    Payload::call(METHODS[usize::from(method) % METHODS.len()]).bytes
}

impl Side {
    /// Each starts with an object of the other's, if the limits allow.
    fn connect(node: &Node, seed: u8, nonce: u128) -> Option<Side> {
        let mut stranger = Stranger::connect(node, seed, nonce)?;
        stranger.call(Target::Export(ExportId::ROOT), After::Nothing, &Payload::call("create").bytes, &[]);
        stranger.send(node);
        if let Some(Held { export, .. }) = stranger.heard.exports.first().copied() {
            let own = Own(0).describe(FIRST, None);
            stranger.call(Target::Export(export), After::Nothing, &Payload::call("keep").bytes, &[own]);
            stranger.send(node);
        }
        Some(Side { stranger, lost: Vec::new(), written: Vec::new() })
    }

    fn export(&self, recent: Recent) -> Held {
        let root = Held { session: FIRST, export: ExportId::ROOT, object: ObjectId::ROOT };
        recent.of(&self.stranger.heard.exports).unwrap_or(root)
    }
}

impl Play<'_> {
    fn gate(&self, gate: Named) -> GateName {
        match gate {
            Named::Guess { node, id } => gate_of(seed(node), (id % 3).into()),
            Named::Heard(recent) => {
                let heard = self.sides.iter().find_map(|side| recent.of(&side.stranger.heard.gates));
                heard.unwrap_or_else(|| self.gate(Named::Guess { node: 0, id: recent.0 }))
            }
        }
    }

    fn note(&self, noted: Noted) -> Option<Note> {
        let heard = |recent: Recent| self.sides.iter().find_map(|side| recent.of(&side.stranger.heard.notes));
        match noted {
            Noted::None => None,
            Noted::Genuine(recent) => heard(recent),
            Noted::Altered(recent, guard, bits) => Some(Note {
                guard: named(guard.map(|guard| self.gate(guard)).as_slice()),
                seal: heard(recent).map_or([0; 16], |note| note.seal).map(|byte| byte ^ (bits % 2)),
                inherited: if bits < 128 { Vec::new() } else { named(&[gate_of(seed(bits), 0)]) },
            }),
        }
    }

    /// Its gates are written into `run`.
    fn crossing<'a>(&self, change: Change, run: &'a mut Vec<u8>) -> Crossing<'a> {
        let (gates, copies, note, is_echo) = match change {
            Change::None => return Crossing::None,
            Change::Back => return Crossing::Back,
            Change::Out { gates, copies, note, is_echo } => (gates, copies, note, is_echo),
        };
        let gates: Vec<_> = [gates.0].into_iter().chain(gates.1).map(|gate| self.gate(gate)).collect();
        // Now and then there are none, or too many.
        *run = named(&gates).repeat(if copies < 232 { 1 } else { usize::from(copies - 232) });
        Crossing::Out {
            gates: run[..].into(),
            note: self.note(note),
            is_echo,
            limits: Default::default(),
            token: 0,
            is_shut: copies % 4 == 3,
        }
    }

    fn certificate<'a>(&self, gift: &Gift, recipient: u32, gates: &'a mut Vec<u8>) -> Certificate<'a> {
        let side = &self.sides[usize::from(gift.from_other)];
        let (giver, Held { export, object, .. }) = (&side.stranger, side.export(gift.export));
        Certificate {
            link: giver.nonce,
            export,
            object,
            barrier: gift.wait.barrier(giver),
            recipient: key(self.sides[0].stranger.seed + 1 + recipient as u8).public(),
            gift: gift.id.into(),
            expiry: giver.echo + Duration::from_millis(gift.lasts_ms.into()),
            is_shut: false,
            crossing: self.crossing(gift.change, gates),
        }
    }

    fn describe(&mut self, reference: Reference, session: Pair) -> Vec<u8> {
        let (side, mut gates) = (&self.sides[0], Vec::new());
        encode(&match reference {
            Reference::Own(own, host, note) => {
                let session = Pair { from: host.map_or(session, Session::pair).from, ..session };
                own.describe(session, self.note(note))
            }
            Reference::Home(recent, wait, change) => {
                let barrier =
                    Barrier { after: wait.after(side.stranger.batch), number: side.stranger.number };
                let crossing = self.crossing(change, &mut gates);
                Descriptor::ReceiverHosted { export: side.export(recent).export, barrier, crossing }
            }
            Reference::Gift { node, object, gift, note, guard } => {
                let certificate =
                    Certificate { object: object.object(), ..self.certificate(&gift, 0, &mut gates) };
                let certificate = self.sides[0].stranger.add_certificate(encode(&certificate));
                let [node, host] = [0, 1].map(|peer| key(seed(node) + peer).public());
                gates = named(&Vec::from_iter(guard.map(|guard| self.gate(guard))));
                let marks = Marks::new(self.note(note), &gates);
                Descriptor::ThirdPartyHosted {
                    certificate,
                    node,
                    hints: "third:1",
                    host,
                    beacon: None,
                    marks,
                }
            }
            Reference::Promise(own) => Descriptor::SenderPromise { promise: own.promise() },
            Reference::Broken => Descriptor::Broken(FAULT),
        })
    }

    /// Writes a frame that carries `bytes` and the message's references.
    fn carry(
        &mut self,
        message: Message,
        bytes: &[u8],
        session: Pair,
        frame: impl for<'c> FnOnce(Content<'c>) -> Frame<'c>,
    ) {
        let references = message.with.into_iter().flatten().flat_map(|it| self.describe(it, session));
        let (references, is_uploaded) = (references.collect::<Vec<_>>(), message.upload >= 240);
        let body = if is_uploaded { Body::Uploaded(message.upload % 4) } else { Body::Inline(bytes.into()) };
        let content = Content { references: references[..].into(), body };
        self.write(&frame(content), is_uploaded);
    }

    fn write(&mut self, frame: &Frame<'_>, is_ordered: bool) {
        self.sides[0].written.push(kind_of(frame));
        self.sides[0].stranger.write(frame, is_ordered);
    }

    fn call(&mut self, to: To, wait: Wait, pipelined: Option<bool>, ms: Option<u16>, mut message: Message) {
        let (side, mut bytes) = (&self.sides[0], call(message.method));
        let mut asked = pipelined.map(|pipelined| Asked { pipelined });
        let (session, target) = match to {
            To::Root(session) => (session.pair(), Target::Export(ExportId::ROOT)),
            To::Export(recent) => (side.export(recent).session, Target::Export(side.export(recent).export)),
            To::Answer(session, recent) => {
                (session.pair(), Target::Answer(recent.below(side.stranger.number)))
            }
            To::Guess(session, own) => (session.pair(), Target::Export(own.export())),
            To::Redeem(session, gift) => {
                let giver = &self.sides[usize::from(gift.from_other)].stranger;
                bytes = giver.sign(&self.certificate(&gift, session.pair().from, &mut Vec::new()));
                (asked, message.with) = (asked.or(Some(Asked::default())), [None, None]);
                (session.pair(), Target::Redeem)
            }
        };
        let (number, after) = (side.stranger.number, wait.after(side.stranger.batch));
        let options = CallOptions {
            deadline: ms.map(|ms| grano_vat::wire::Deadline {
                at: Time(u64::from(ms) * 1_000_000),
                is_on_hosts_clock: false,
                is_binding: false,
            }),
            behalf: self.behalf,
            guard: number.is_multiple_of(3).then_some(GuardId(1 + u64::from(number.is_multiple_of(21)))),
            ..CallOptions::default()
        };
        self.carry(message, &bytes, session, |content| Frame::Call {
            session,
            number,
            after,
            target,
            asked,
            options,
            content,
        });
        self.sides[0].stranger.number += 1;
    }

    fn take(&mut self, step: Step<'_>) {
        let (node, side) = (self.node, &mut self.sides[0]);
        let question = |recent: Recent| recent.of(&side.stranger.heard.questions).unwrap_or_default();
        let hold = |recent: Recent| recent.of(&side.stranger.heard.holds).unwrap_or_default();
        let bytes;
        let frame = match step {
            Step::Call { to, wait, pipelined, deadline_ms, message } => {
                return self.call(to, wait, pipelined, deadline_ms, message);
            }
            Step::Use { export, method, with } => {
                let message = Message { method, with: [with, None], upload: 0 };
                self.call(To::Export(export), Wait(None), Some(true), None, message);
                return self.send();
            }
            Step::Return { question: recent, adopted, message } => {
                let (question, bytes) = (question(recent), grano_vat::wire::Payload::of_cap(()).bytes);
                return self.carry(message, &bytes, FIRST, |content| Frame::Return {
                    question,
                    adopted,
                    content,
                });
            }
            Step::Fail(recent) => Frame::Fail { question: question(recent), fault: FAULT },
            Step::Cancel(recent) => Frame::Cancel { question: recent.below(side.stranger.number) },
            Step::Finish(recent) => Frame::Finish { question: recent.below(side.stranger.number) },
            Step::Resolve(own, reference) => {
                bytes = self.describe(reference, FIRST);
                Frame::Resolve { promise: own.promise(), reference: bytes[..].into() }
            }
            Step::Relabel(own, label) => Frame::Relabel { promise: own.promise(), label },
            Step::Release(recent, count) => {
                Frame::Release { export: side.export(recent).export, count: 1 + u32::from(count == u8::MAX) }
            }
            Step::Credit(session, amount) => Frame::Credit { session: session.pair(), amount },
            Step::Backlog(session, own, change) => {
                Frame::Backlog { session: session.pair(), object: own.object(), change: change.into() }
            }
            Step::Behind(session, is_fed) => {
                Frame::Behind { session: session.pair(), is_fed, spares_followers: false }
            }
            Step::Pace(session, own, ration) => Frame::Pace {
                session: session.pair(),
                object: own.map(Own::object),
                ration: ration.map(|(messages, shares, is_firm)| Ration { messages, shares, is_firm }),
            },
            Step::Shut(session, number, is_shut) => Frame::Shut {
                spares_followers: false,
                session: session.pair(),
                number: number.into(),
                shuts: match (is_shut, number % 3) {
                    (true, _) => Shutting::All,
                    (false, 0) => Shutting::Gifts,
                    (false, _) => Shutting::Nothing,
                },
                asks_facets: number % 2 == 1,
            },
            Step::Sent(session, number, unsent) => Frame::Sent {
                session: session.pair(),
                number: number.into(),
                unsent,
                awaits_facets: unsent == Some(1),
            },
            Step::Suspend(session, is_suspended) => Frame::Suspend { session: session.pair(), is_suspended },
            Step::ShutLane(session, own, is_shut) => Frame::ShutLane {
                session: session.pair(),
                object: own.object(),
                hops: 1,
                only: None,
                number: 0,
                is_shut,
            },
            Step::LaneSent(session, own) => Frame::LaneSent {
                session: session.pair(),
                object: own.object(),
                hops: 1,
                only: None,
                number: 0,
            },
            Step::Gave(session, number) if number % 4 == 1 => Frame::Recount {
                session: session.pair(),
                number: number.into(),
                first: Time(0),
                last: Time::NEVER,
            },
            Step::Gave(session, count) if count % 4 == 2 => {
                Frame::Redeemed { session: session.pair(), number: 0, count: count.into() }
            }
            Step::Gave(session, count) => Frame::Gave {
                session: session.pair(),
                expiry: self.sides[0].stranger.echo,
                count,
                age: Duration::ZERO,
            },
            Step::Recall(drops, is_last) => {
                Frame::Recall { guard: GuardId(1), number: 0, drops, is_last, has_broken: false }
            }
            Step::Warrant(seconds) => Frame::Warrant {
                guard: GuardId(2),
                until: node.vat.now() + Duration::from_secs(seconds.into()),
            },
            Step::Recalled(number) => Frame::Recalled { guard: GuardId(1), number: number.into() },
            Step::Word(first, bits, is_lost) => match (Numbers { first: first.into(), bits }, is_lost) {
                (numbers, false) => Frame::Started { numbers },
                (numbers, true) => {
                    let fault = Fault { kind: ErrorKind::Invalid, is_lost_forward: false, text: "no" };
                    Frame::Lost { numbers, fault }
                }
            },
            Step::Flush(session) => Frame::Flush { session: session.pair() },
            Step::Flushed(session) => Frame::Flushed { session: session.pair() },
            Step::Admit(limit, reserve, is_full) => {
                let limit = if limit == u8::MAX { u64::MAX } else { limit.into() };
                Frame::Admit {
                    admission: Admission { limit, reserve: reserve.into(), is_behind: is_full, is_full },
                }
            }
            Step::Queued(messages, is_refusing) => {
                let (number, bytes) = (side.stranger.number, messages >> (messages % 29));
                match messages % 7 {
                    0 => Frame::Space { bytes, loan: bytes / 2 },
                    1 => Frame::Spare { bytes },
                    2 => Frame::Want {
                        session: FIRST,
                        object: ObjectId::ROOT,
                        number,
                        bytes,
                        is_refusable: is_refusing,
                    },
                    3 => Frame::Granted { number: u64::from(bytes % 8), is_reserved: is_refusing },
                    4 => Frame::Unwant { number },
                    5 => Frame::Noted { through: bytes.into() },
                    _ => Frame::Queued { queued: Queued { messages, is_refusing } },
                }
            }
            Step::Slow(session, messages) => Frame::Slow {
                session: session.pair(),
                quota: messages.map(|it| Quota { messages: it.into(), reserve: u32::from(it) / 2 }),
            },
            Step::Waiting(session, own, messages) => Frame::Waiting {
                session: session.pair(),
                object: own.map(Own::object),
                unsent: Unsent { messages, is_after_outage: messages % 2 == 0 },
            },
            Step::Chunk { upload, first, method, repeat } => {
                bytes = call(method).repeat(usize::from(repeat) << 4);
                Frame::Chunk { upload: upload % 4, first, bytes: bytes[..].into() }
            }
            Step::Watch(recent) => Frame::Watch { export: side.export(recent).export },
            Step::Gone(session, own) => Frame::Gone {
                is_exact: true,
                session: session.pair(),
                export: own.export(),
                object: own.object(),
                fault: FAULT,
            },
            Step::Moved(session, one, other) => {
                let pass = |own: Own| Pass {
                    export: own.export(),
                    object: own.object(),
                    sealed: Default::default(),
                };
                bytes = grano_vat::wire::encode(&(pass(one), pass(other)));
                Frame::Moved {
                    session: session.pair(),
                    address: Default::default(),
                    passes: bytes[..].into(),
                }
            }
            Step::Name(name) => side.stranger.name(u32::from(name % 16), u32::from(name % 4)),
            Step::Forget(name) => Frame::Forget { name: u32::from(name % 16) },
            Step::Break(session) => Frame::Break {
                session: session.pair(),
                seen: u64::MAX,
                has_moved: false,
                is_exact: false,
                reason: "over",
            },
            Step::Broken => match side.stranger.heard.breaks.pop() {
                Some(session) => Frame::Broken { session, is_exact: false },
                None => return,
            },
            Step::Leaving => Frame::Leaving,
            Step::Drained => Frame::Drained,
            Step::Part(is_current) => {
                Frame::Idle { through: side.stranger.heard.through * u64::from(is_current) }
            }
            Step::Refuse(recent) => {
                Frame::Fail { question: question(recent), fault: Fault { kind: ErrorKind::Invalid, ..FAULT } }
            }
            Step::Heard(recent) => Frame::Heard { question: recent.below(side.stranger.number) },
            Step::Cut(id, is_last) => Frame::Cut { party: party(id), is_last },
            Step::Beacon(byte) => Frame::Beacon { beacon: Beacon([byte; 32]) },
            Step::Listen(recent, credit) => {
                Frame::Listen { question: recent.below(side.stranger.number), credit }
            }
            Step::Push(recent) => Frame::Part { question: question(recent), bytes: b"\x90"[..].into() },
            Step::Orphan(recent) => Frame::Orphan { question: recent.below(side.stranger.number) },
            Step::Stuck(session, own, hops) => Frame::Stuck {
                session: session.pair(),
                object: own.object(),
                probe: grano_vat::wire::Probe { label: 0, hops },
            },
            Step::Deaf(id) => Frame::Deaf { party: party(id) },
            Step::Relay(id) => return self.behalf = id.map(party).map(Behalf::Party).unwrap_or_default(),
            Step::Stall(id) => {
                let next = || Step::Use { export: Recent(0), method: method("echo"), with: None };
                let (Held { session, export, .. }, number) = (side.export(Recent(0)), side.stranger.number);
                side.stranger.number += 1;
                self.behalf = Behalf::Party(party(id));
                self.write(
                    &Frame::Call {
                        session,
                        number,
                        after: After::Nothing,
                        target: Target::Export(export),
                        asked: Some(Asked::default()),
                        options: CallOptions { behalf: self.behalf, ..CallOptions::default() },
                        content: Content { references: [][..].into(), body: Body::Inline([][..].into()) },
                    },
                    false,
                );
                let steps = [Step::Send, next(), Step::Relay(None), next(), Step::Wait(60), Step::Send];
                return steps.into_iter().for_each(|step| self.take(step));
            }
            Step::RefuseParty(own, breaks) => {
                let with = Some(Reference::Own(own, None, Noted::None));
                self.take(Step::Use { export: Recent(0), method: method("keep"), with });
                let Some(target) = node.kept().references.last().cloned() else { return };
                let party = node.vat.add_party(|id| Deaf(id, Default::default()));
                let call =
                    || target.relay(party.clone(), 0, Payload::call("echo"), Responder::callback(drop));
                _ = turn::with_options(Default::default(), call);
                [Step::Send, Step::Refuse(Recent(0)), Step::Send]
                    .into_iter()
                    .for_each(|step| self.take(step));
                return if breaks { party.cut_off() } else { self.parties.push(party) };
            }
            Step::Starve(own) => {
                let with = Some(Reference::Own(own, None, Noted::None));
                [Step::Use { export: Recent(0), method: method("keep"), with }, Step::Send]
                    .into_iter()
                    .for_each(|step| self.take(step));
                let Some(target) = node.kept().references.last().cloned() else { return };
                let facet = node.peers[0].host(Box::new(Enlarger(target)));
                (0..4).for_each(|_| _ = facet.send(Payload::call("pass")));
                return [Step::Wait(15), Step::Send].into_iter().for_each(|step| self.take(step));
            }
            Step::Desert(own, has_moved) => {
                let call = |name, with| Step::Use { export: Recent(0), method: method(name), with };
                let session = side.export(Recent(0)).session;
                self.take(call("keep", Some(Reference::Own(own, None, Noted::None))));
                self.take(Step::Send);
                let Some(target) = node.kept().references.pop() else { return };
                node.kept().references.push(node.peers[0].host(Box::new(Enlarger(target))));
                let pause = || [Step::Send, Step::Wait(15), Step::Send];
                [call("give", None), Step::Send, call("echo", None)]
                    .into_iter()
                    .for_each(|step| self.take(step));
                for frame in [
                    Frame::Leaving,
                    Frame::Break { session, seen: u64::MAX, has_moved, is_exact: false, reason: "" },
                ] {
                    pause().into_iter().for_each(|step| self.take(step));
                    self.write(&frame, true);
                }
                return pause().into_iter().for_each(|step| self.take(step));
            }
            Step::Mandate(kind, id, session) => match kind % 6 {
                0 => Frame::Term { party: party(id), until: side.stranger.echo + Duration::from_secs(1) },
                1 => Frame::Await { party: party(id) },
                2 => Frame::Done { party: party(id), is_cut: kind > 127 },
                3 => Frame::Forwarding { peer: node.peers[0].key() },
                4 => Frame::Unsettled { session: session.pair(), number: (id % 4).into() },
                _ => Frame::Settled { number: (id % 4).into() },
            },
            Step::Stay => Frame::Stay,
            Step::Start => Frame::Start,
            Step::Hold(hold, gate) => Frame::Hold { hold: hold.into(), gate: self.gate(gate).id },
            Step::Open(recent, ms) => {
                let until = ms.map(|ms| side.stranger.echo + Duration::from_millis(ms.into()));
                Frame::Open {
                    hold: hold(recent),
                    until,
                    voucher: Default::default(),
                    lineage: Default::default(),
                }
            }
            Step::Close(recent, is_revoked) => {
                let kind = if is_revoked { ErrorKind::Revoked } else { FAULT.kind };
                Frame::Close { hold: hold(recent), fault: Fault { kind, ..FAULT } }
            }
            Step::ShutGate(recent, is_shut) => Frame::ShutGate { hold: hold(recent), number: 0, is_shut },
            Step::GateSent(hold, is_done) => Frame::GateSent { hold: hold.into(), number: 0, is_done },
            Step::Unhold(hold) => {
                let lent: Vec<_> = side.stranger.heard.loans.keys().copied().collect();
                Frame::Unhold { hold: Recent(hold).of(&lent).unwrap_or_default() }
            }
            Step::Renew(after) => {
                return side.stranger.renews_after = after.map(|after| after.below(side.stranger.batch + 1));
            }
            Step::Share(own, note) => {
                let [plain, noted] = [Noted::None, note].map(|note| Some(Reference::Own(own, None, note)));
                let calls = [("keep", plain), ("share", None), ("give", None), ("keep", noted)];
                return calls.into_iter().for_each(|(name, with)| {
                    self.take(Step::Use { export: Recent(0), method: method(name), with });
                });
            }
            Step::Raw(bytes) => return side.stranger.ordered.extend(bytes),
            Step::Damage(at, bits) => {
                let Stranger { frames, ordered, .. } = &mut side.stranger;
                let at = usize::from(at) % (frames.len() + ordered.len() + 1);
                return frames.iter_mut().chain(ordered).nth(at).into_iter().for_each(|byte| *byte ^= bits);
            }
            Step::Goodbye => {
                return side.stranger.deliver(
                    node,
                    &encode(&Packet::Goodbye { reason: "over", last_words: None, has_warrants: false }),
                );
            }
            Step::Send => return self.send(),
            Step::Lose => {
                side.written.clear();
                return side.lost.push(side.stranger.seal());
            }
            Step::Find(recent, repeats) => {
                let Some(at) = usize::from(recent.0).checked_rem(side.lost.len()) else { return };
                let packet = if repeats { side.lost[at].clone() } else { side.lost.remove(at) };
                return side.stranger.deliver(node, &packet);
            }
            Step::Switch => return self.sides.reverse(),
            Step::Wait(steps) => return node.wait(Duration::from_millis(20) * steps.into()),
            Step::Idle => {
                let beat = || [Step::Send, Step::Switch, Step::Send, Step::Switch, Step::Wait(200)];
                return (0..9).flat_map(|_| beat()).for_each(|step| self.take(step));
            }
            Step::RemovePeer => return node.vat.remove_peer(&node.peers[1]),
            Step::MovePeer(own) => {
                let with = [Some(Reference::Own(own, None, Noted::None)), None];
                let message = Message { method: method("tell"), with, upload: 0 };
                self.call(To::Root(Session::SECOND), Wait(None), None, None, message);
                self.send();
                return node.vat.remove_moved_peer(&node.peers[1]);
            }
            Step::Leave => return node.vat.leave(),
        };
        self.write(&frame, false);
    }

    /// A link that has ended is replaced, so that the steps after a violation are not wasted.
    fn send(&mut self) {
        let side = &mut self.sides[0];
        let (is_open, written) = (side.stranger.send(self.node), std::mem::take(&mut side.written));
        self.reach.heard.extend(side.stranger.heard.kinds.drain(..));
        if is_open {
            self.reach.taken.extend(written.into_iter().filter(|_| side.lost.is_empty()));
        } else {
            self.nonce += 1;
            if let Some(new) = Side::connect(self.node, side.stranger.seed, self.nonce) {
                *side = new;
            }
        }
    }
}
