//! The records, sorted by what they are about.

use std::collections::HashMap;

use grano::{ErrorKind, Identity};

use super::BRIEF_OUTAGE;
use super::ends::End;
use super::whereabouts::{HandOver, Move};
use crate::record::{
    ArchiveEvent, Authority, Entry, Event, Failure, Fault, Id, Lodging, Origin, PostEvent, Process, Seen,
    Stamp, TillEvent, Time, Traffic,
};

pub struct Delivery {
    pub at: Time,
    /// The earliest that the runtime can have cleared it. That is `at`, unless its thread was frozen between
    /// the runtime's check and the method's first line, which can happen to one method a thread.
    pub cleared: Time,
    /// When its thread's previous method started.
    pub previous: Time,
    pub object: Id,
    pub host: Process,
}

#[derive(Default)]
pub struct Message {
    pub sent: Time,
    pub wants_reply: bool,
    pub deliveries: Vec<Delivery>,
    pub answer: Option<(Time, Result<Option<Seen>, Failure>)>,
    pub has_panicked: bool,
    pub deadline: Option<Time>,
    pub cancelled: Option<Time>,
    /// A long poll's reply was made no earlier than this.
    pub replied: Option<Time>,
    /// Its method is waiting for `caller_gone()`, or was until it replied.
    pub is_listening: bool,
}

impl Message {
    /// Whether its sender brought this on.
    fn asked_for(&self, (at, failure): (Time, &Failure)) -> bool {
        let is_past = |time: Option<Time>| time.is_some_and(|time| time <= at);
        match failure.kind {
            ErrorKind::Failed => self.has_panicked,
            ErrorKind::Cancelled => is_past(self.cancelled) || is_past(self.deadline),
            ErrorKind::TimedOut => is_past(self.deadline),
            _ => false,
        }
    }

    pub fn is_accepted_send(&self) -> bool {
        !self.wants_reply && self.answer.is_none()
    }

    pub fn failure(&self) -> Option<(Time, &Failure)> {
        self.answer.as_ref().and_then(|(at, outcome)| Some((*at, outcome.as_ref().err()?)))
    }

    pub fn succeeded(&self) -> Option<Time> {
        self.answer.as_ref().filter(|(_, outcome)| outcome.is_ok()).map(|(at, _)| *at)
    }

    pub fn seen(&self) -> Option<(Time, Seen)> {
        self.answer.as_ref().and_then(|(at, outcome)| Some((*at, (*outcome.as_ref().ok()?)?)))
    }
}

pub struct Holder {
    pub process: Process,
    pub is_settled: bool,
    pub lodging: Option<Lodging>,
    pub since: Time,
}

pub struct Handle {
    pub issued: Time,
    pub authority: Authority,
    pub origin: Origin,
    /// More than one means that the message which passed it came twice.
    pub holders: Vec<Holder>,
    pub dropped: Option<Time>,
    pub broke: Option<(Time, Failure)>,
    /// When its holder was given its count of lost one-way messages, and that count.
    pub tally: Option<(Time, u64)>,
    pub messages: Vec<Message>,
    pub identities: Vec<(Time, Identity)>,
    /// The next message on a handle that was equal to its giver's.
    pub follows: Option<Stamp>,
    /// The tenant that passed it on within a node.
    pub relayed_by: Option<Id>,
}

impl Handle {
    /// All but those that were asked for.
    pub fn failures(&self) -> impl Iterator<Item = (Time, &Failure)> {
        let broke = self.broke.as_ref().map(|(at, failure)| (*at, failure));
        let unasked = self.messages.iter().filter_map(|it| it.failure().filter(|&why| !it.asked_for(why)));
        unasked.chain(broke)
    }

    pub fn deliveries(&self) -> impl Iterator<Item = (usize, &Delivery)> {
        let messages = self.messages.iter().enumerate();
        messages.flat_map(|(seq, message)| message.deliveries.iter().map(move |delivery| (seq, delivery)))
    }

    /// When its holder first knew that it worked.
    pub fn proven(&self) -> Option<Time> {
        self.messages.iter().filter_map(Message::succeeded).min()
    }
}

pub struct Object {
    pub host: Holder,
    pub freed: Option<Time>,
}

/// What became of a gate or a tenant.
#[derive(Default)]
pub struct Fate {
    pub closing: Option<Time>,
    pub closed: Option<Time>,
    pub expiring: Option<Time>,
    pub expired: Option<Time>,
    pub left: Option<Time>,
    /// What its stop has counted, if it is a visiting node.
    pub unfinished: usize,
    /// Who made it, if it is a grant.
    pub minter: Option<Process>,
    /// Whose grant it is.
    pub tenant: Option<Id>,
    /// Who made it, if it is a revocable reference.
    pub lender: Option<Process>,
    pub closer: Option<Process>,
}

impl Fate {
    pub fn was_closed_by_a_successor(&self) -> bool {
        self.minter.is_some_and(|minter| self.closer != Some(minter))
    }
}

pub struct Revocation {
    pub by: Process,
    pub began: Time,
    /// When it was acknowledged or failed.
    pub ended: Option<Time>,
}

pub struct Certificate {
    pub after: Stamp,
    /// It was signed between these.
    pub began: Time,
    pub signed: Time,
}

#[derive(Debug)]
pub struct Outage {
    pub process: Process,
    pub fault: Fault,
    pub from: Time,
    pub until: Time,
}

pub struct Audited {
    pub at: Time,
    pub authority: Authority,
    pub outcome: Result<Vec<Stamp>, Failure>,
}

#[derive(Default)]
pub struct History {
    pub nodes: usize,
    pub lease: Time,
    pub cert_ttl: Time,
    pub storm: Option<Time>,
    pub ended: Option<Time>,
    /// Until when the nodes ran, also if the audit was cut short. Its own process goes on writing after that.
    pub last: Time,
    pub handles: HashMap<Id, Handle>,
    pub objects: HashMap<Id, Object>,
    pub gates: HashMap<Id, Fate>,
    /// The node of each tenant.
    pub homes: HashMap<Id, usize>,
    /// By tenant.
    pub moves: HashMap<Id, Vec<Move>>,
    pub certificates: HashMap<Id, Certificate>,
    pub revocations: HashMap<Id, Vec<Revocation>>,
    /// When a process began to serve a home's ledger.
    pub servings: Vec<(Time, Process, usize)>,
    /// Each try at handing a ledger over.
    pub hand_overs: Vec<HandOver>,
    pub ends: Vec<(Time, End)>,
    pub outages: Vec<Outage>,
    pub tills: HashMap<Id, Vec<(Time, Process, TillEvent)>>,
    pub posts: HashMap<Id, Vec<(Time, PostEvent)>>,
    /// Where a letter's method started at that time.
    pub receivers: HashMap<(Id, Time), Process>,
    pub archives: HashMap<Id, Vec<(Time, ArchiveEvent)>>,
    /// What each stop of a process has counted.
    pub unfinished: HashMap<Process, usize>,
    pub minted: usize,
    pub audited: Vec<Audited>,
    pub troubles: Vec<(Time, String)>,
    pub mishaps: Vec<String>,
    /// Large messages and replies, and whether they came whole.
    pub weighed: Vec<(Stamp, bool)>,
    /// Methods that panicked, and whose work was seen all the same.
    pub survivors: Vec<Stamp>,
    /// Deliveries of messages that nobody sent.
    pub phantoms: Vec<Stamp>,
    /// Deliveries that came right after one on another thread of the same process.
    pub side_by_side: usize,
    pub last_deliveries: HashMap<Process, Time>,
    pub starved: Vec<Time>,
    pub counted: Vec<(String, usize)>,
    pub traffic: HashMap<Process, Vec<Traffic>>,
}

fn keep_earliest(slot: &mut Option<Time>, time: Time) {
    *slot = Some(slot.map_or(time, |earlier| earlier.min(time)));
}

impl History {
    /// `entries` are in order of time.
    pub fn of(entries: Vec<Entry>) -> Self {
        let (mut history, mut frozen) = (Self::default(), Frozen::default());
        for entry in &entries {
            if let Event::Fault { process, fault, from } = entry.event {
                history.outages.push(Outage { process, fault, from, until: entry.at });
            }
        }
        for entry in entries {
            history.add(entry, &mut frozen);
        }
        history
    }

    fn add(&mut self, Entry { at, by, event }: Entry, frozen: &mut Frozen) {
        let holder = |is_settled, lodging| Holder { process: by, is_settled, lodging, since: at };
        match event {
            Event::Till(till, event) => self.tills.entry(till).or_default().push((at, by, event)),
            Event::Post(trays, event) => self.posts.entry(trays).or_default().push((at, event)),
            Event::Receiving { letter } => _ = self.receivers.insert((letter, at), by),
            Event::Archive(id, event) => self.archives.entry(id).or_default().push((at, event)),
            Event::Made { object, is_settled, lodging } => {
                self.objects.insert(object, Object { host: holder(is_settled, lodging), freed: None });
            }
            Event::Freed { object } => self.objects.get_mut(&object).expect("it was made").freed = Some(at),
            Event::Issued { handle, authority, origin } => {
                let (holders, dropped, broke, messages, identities, follows, relayed_by) = Default::default();
                let new = Handle {
                    issued: at,
                    authority,
                    origin,
                    holders,
                    dropped,
                    broke,
                    tally: None,
                    messages,
                    identities,
                    follows,
                    relayed_by,
                };
                self.handles.insert(handle, new);
            }
            Event::Held { handle, is_settled, lodging } => {
                self.handle(handle).holders.push(holder(is_settled, lodging))
            }
            Event::Tallied { handle, lost } => self.handle(handle).tally = Some((at, lost)),
            Event::Dropped { handle } => self.handle(handle).dropped = Some(at),
            Event::Broke { handle, failure } => self.handle(handle).broke = Some((at, failure)),
            Event::Sent { stamp, wants_reply } => {
                let message = Message { sent: at, wants_reply, ..Message::default() };
                self.handle(stamp.handle).messages.push(message);
            }
            Event::Delivered { stamp, object, thread } => {
                self.side_by_side += usize::from(frozen.has_company(by, thread, at));
                self.last_deliveries.insert(by, at);
                let (previous, cleared) = frozen.cleared(&self.outages, by, thread, at);
                match self.message_mut(stamp) {
                    Some(message) => {
                        message.deliveries.push(Delivery { at, cleared, previous, object, host: by })
                    }
                    None => self.phantoms.push(stamp),
                }
            }
            Event::Answered { stamp, outcome } => {
                self.message_mut(stamp).expect("it was sent").answer = Some((at, outcome));
            }
            Event::Deadline { stamp, due } => {
                self.message_mut(stamp).expect("it was sent").deadline = Some(due)
            }
            Event::Cancelling { stamp } => self.message_mut(stamp).expect("it was sent").cancelled = Some(at),
            Event::Replying { stamp } => self.message_mut(stamp).expect("it was sent").replied = Some(at),
            Event::Listening { stamp } => self.message_mut(stamp).expect("it was sent").is_listening = true,
            Event::Deserted { stamp } => self.message_mut(stamp).expect("it was sent").is_listening = false,
            Event::Weighed { stamp, is_intact } => self.weighed.push((stamp, is_intact)),
            Event::Panicking { stamp } => self.message_mut(stamp).expect("it was sent").has_panicked = true,
            Event::Survived { stamp } => self.survivors.push(stamp),
            Event::Identified { handle, identity } => self.handle(handle).identities.push((at, identity)),
            Event::Follows { handle, after } => self.handle(handle).follows = Some(after),
            Event::Relayed { handle, tenant } => self.handle(handle).relayed_by = Some(tenant),
            Event::Certified { certificate, after, began } => {
                self.certificates.insert(certificate, Certificate { after, began, signed: at });
            }
            Event::Minted { authority, .. } => {
                self.minted += 1;
                let grant = self.gates.entry(authority.grant()).or_default();
                (grant.minter, grant.tenant) = (Some(by), Some(authority.tenant));
            }
            Event::Closing { gate } => {
                keep_earliest(&mut self.gates.entry(gate).or_default().closing, at);
                self.revocations.entry(gate).or_default().push(Revocation { by, began: at, ended: None });
            }
            Event::Unclosed { gate } => self.end_revocation(gate, by, at),
            Event::Moving { tenant, to } => {
                self.moves.entry(tenant).or_default().push(Move { by, to, began: at, ended: None })
            }
            Event::Moved { tenant, outcome } => {
                let mut all = self.moves.get_mut(&tenant).into_iter().flatten();
                all.find(|it| it.by == by && it.ended.is_none()).expect("it began").ended =
                    Some((at, outcome));
            }
            Event::Serving { home } => {
                self.servings.push((at, by, home));
                self.end_hand_overs(at, |it| it.home == home && it.by != by);
            }
            Event::HandingOver { home } => {
                self.hand_overs.push(HandOver { by, home, began: at, ended: None })
            }
            Event::Kept { home } => self.end_hand_overs(at, |it| it.home == home && it.by == by),
            Event::TermEnded { home } => self.ends.push((at, End::Term { home })),
            Event::LinkEnded { with } => self.ends.push((at, End::Link { by, with })),
            Event::Closed { gate } => {
                self.end_revocation(gate, by, at);
                let gate = self.gates.entry(gate).or_default();
                keep_earliest(&mut gate.closed, at);
                gate.closer.get_or_insert(by);
            }
            Event::Left { gate, unfinished } => {
                let gate = self.gates.entry(gate).or_default();
                (gate.left, gate.unfinished) = (Some(at), unfinished);
            }
            Event::Stopped { unfinished } => _ = self.unfinished.insert(by, unfinished),
            Event::Expires { gate, earliest, latest } => {
                self.gates.insert(
                    gate,
                    Fate { expiring: Some(earliest), expired: Some(latest), ..Fate::default() },
                );
            }
            Event::Trouble { doing, failure } => {
                self.troubles.push((at, format!("{by:?} {doing}: {failure:?}")))
            }
            Event::Audited { authority, outcome } => self.audited.push(Audited { at, authority, outcome }),
            Event::Began { nodes, lease, cert_ttl } => {
                (self.nodes, self.lease, self.cert_ttl) = (nodes, lease, cert_ttl)
            }
            Event::Tenant { tenant } => _ = self.homes.insert(tenant, by.node),
            Event::Lent { gate } => self.gates.entry(gate).or_default().lender = Some(by),
            Event::Storm => self.storm = Some(at),
            Event::Counted { what, times } => self.counted.push((what, times)),
            Event::Traffic(traffic) => self.traffic.entry(by).or_default().push(traffic),
            Event::Starved { .. } => self.starved.push(at),
            Event::Bulky { .. } | Event::Fault { .. } | Event::Weather { .. } => {}
            Event::Mishap { what } => {
                self.mishaps.push(what);
                self.last = at;
            }
            Event::Drained => self.last = at,
            Event::Ended => (self.ended, self.last) = (Some(at), at),
        }
    }

    fn end_hand_overs(&mut self, at: Time, is_over: impl Fn(&HandOver) -> bool) {
        self.hand_overs.iter_mut().filter(|it| is_over(it)).for_each(|it| keep_earliest(&mut it.ended, at));
    }

    fn end_revocation(&mut self, gate: Id, by: Process, at: Time) {
        let mut all = self.revocations.get_mut(&gate).into_iter().flatten();
        all.find(|it| it.by == by && it.ended.is_none()).expect("it began").ended = Some(at);
    }

    fn handle(&mut self, id: Id) -> &mut Handle {
        self.handles.get_mut(&id).expect("it was issued")
    }

    fn message_mut(&mut self, stamp: Stamp) -> Option<&mut Message> {
        self.handles.get_mut(&stamp.handle)?.messages.get_mut(stamp.seq as usize)
    }

    pub fn message(&self, stamp: Stamp) -> Option<&Message> {
        self.handles.get(&stamp.handle)?.messages.get(stamp.seq as usize)
    }

    /// The earliest time of some kind among all that can cut a reference off.
    pub fn first(&self, authority: &Authority, time: impl Fn(&Fate) -> Option<Time>) -> Option<Time> {
        authority.closers().filter_map(|gate| time(self.gates.get(&gate)?)).min()
    }

    /// The same, among those that its host checks.
    pub fn first_at_host(&self, authority: &Authority, time: impl Fn(&Fate) -> Option<Time>) -> Option<Time> {
        authority.closers_at_host().filter_map(|gate| time(self.gates.get(&gate)?)).min()
    }

    pub fn may_be_closed(&self, authority: &Authority, at: Time) -> bool {
        self.closing(authority, at).next().is_some()
    }

    /// The gates and tenants that may have cut a reference off by `at`.
    pub fn closing(&self, authority: &Authority, at: Time) -> impl Iterator<Item = Id> {
        authority.closers().filter(move |&id| {
            let Some(fate) = self.gates.get(&id) else { return false };
            // Another node knows an expiry only on its own clock, and must never be late.
            let is_held = authority.gates.iter().chain(&authority.guards).any(|it| it.id == id && it.is_held);
            let early = if is_held { self.lease * 3 / 100 } else { 0 };
            fate.closing.is_some_and(|closing| closing <= at)
                || fate.expiring.is_some_and(|from| from <= at + early)
        })
    }

    /// How much of this span some outage of that sort covers.
    pub fn time_out(&self, from: Time, until: Time, counts: impl Fn(&Outage) -> bool) -> Time {
        let mut outages: Vec<_> = self.outages.iter().filter(|outage| counts(outage)).collect();
        outages.sort_by_key(|outage| outage.from);
        let (mut total, mut reached) = (0, from);
        for outage in outages {
            total += outage.until.min(until).saturating_sub(outage.from.max(reached));
            reached = reached.max(outage.until);
        }
        total
    }

    pub fn time_paused(&self, process: Process, from: Time, until: Time) -> Time {
        self.time_out(from, until, |outage| outage.process == process && outage.fault == Fault::Pause)
    }

    /// A time by which the process was dead, if it died.
    pub fn death(&self, process: Process) -> Option<Time> {
        let mut ends = self.outages.iter().filter(|outage| outage.fault.ends_process());
        ends.find(|outage| outage.process == process).map(|outage| outage.until)
    }

    /// A break is reported within two leases and a heartbeat of the silence that caused it.
    pub fn time_to_break(&self) -> Time {
        self.lease * 5 / 2
    }

    /// Whether some process was short of cores at a time that can have led to a break at `at`.
    pub fn was_starved(&self, at: Time) -> bool {
        // A process writes that down afterwards, once it gets a core.
        self.starved.iter().any(|starved| starved.abs_diff(at) <= self.time_to_break())
    }

    /// Whether a fault of the storm can have ended a link between these nodes at `at`.
    pub fn was_disturbed(&self, nodes: &[usize], at: Time) -> bool {
        self.breaking_faults(nodes, at, at).next().is_some()
    }

    /// The faults of these nodes that can have broken something between these times.
    pub fn breaking_faults(&self, nodes: &[usize], from: Time, until: Time) -> impl Iterator<Item = &Outage> {
        // Outages that come close together add up, and a backlog outlasts the dear packets that caused it.
        let is_brief = |it: &Outage| {
            let (from, until) = (it.from.saturating_sub(BRIEF_OUTAGE), it.until + BRIEF_OUTAGE);
            !it.fault.ends_process()
                && it.fault != Fault::DearPackets
                && self.time_out(from, until, |_| true) <= BRIEF_OUTAGE
        };
        self.disturbances(from, until).filter(move |it| nodes.contains(&it.process.node) && !is_brief(it))
    }

    /// Whether they had any fault lately, however brief. That can delay a stop or a move until it gives up.
    pub fn was_disturbed_between(&self, nodes: &[usize], from: Time, until: Time) -> bool {
        self.disturbances(from, until).any(|outage| nodes.contains(&outage.process.node))
    }

    pub fn disturbances(&self, from: Time, until: Time) -> impl Iterator<Item = &Outage> {
        self.outages.iter().filter(move |outage| {
            self.storm.is_some_and(|storm| outage.from >= storm)
                && outage.from <= until
                && from < outage.until + self.time_to_break()
        })
    }
}

/// The last delivery on each thread.
#[derive(Default)]
struct Frozen(HashMap<Process, HashMap<i32, Time>>);

impl Frozen {
    fn has_company(&self, process: Process, thread: i32, at: Time) -> bool {
        const MOMENT: Time = crate::record::SECOND / 10_000;
        let mut threads = self.0.get(&process).into_iter().flatten();
        threads.any(|(&other, &last)| other != thread && at - last < MOMENT)
    }

    /// When the thread's previous method started, and the earliest that this one was cleared.
    fn cleared(&mut self, outages: &[Outage], process: Process, thread: i32, at: Time) -> (Time, Time) {
        let previous = self.0.entry(process).or_default().insert(thread, at).unwrap_or(0);
        let mut pauses =
            outages.iter().filter(|outage| outage.process == process && outage.fault == Fault::Pause);
        let just_resumed = |pause: &&Outage| (pause.until..pause.until + crate::record::SECOND).contains(&at);
        let pause = pauses.rfind(just_resumed).filter(|pause| previous < pause.until);
        (previous, pause.map_or(at, |pause| pause.from))
    }
}
