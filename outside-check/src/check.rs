//! Judges a record against the promises. It sees only the files.

use std::collections::{BTreeMap, HashMap};
use std::io::BufRead;
use std::path::Path;

use crate::record::*;

mod counts;

const NEVER: i64 = i64::MAX / 2;
/// A pause or a cut no longer than this must break nothing.
const HARMLESS: i64 = 4 * SECOND;
/// Errors are allowed for this long after any other fault has ended.
const AFTERMATH: i64 = 15 * SECOND;
const HANG: i64 = 45 * SECOND;
const CERTIFICATE: i64 = 31 * SECOND;
const RECLAIM: i64 = 60 * SECOND;
/// For a thread that loses its core between the host's check and the method's first line.
const PREEMPTED: i64 = SECOND / 10;
/// A cancellation or a timer has surely taken effect by then, barring faults.
const PROMPT: i64 = 2 * SECOND;

/// What the docs allow a revocation: a lease and 1% for a silent node, and longer from a ledger's arrival.
const SILENT_HOLDER: i64 = 10_100_000;
const OLD_LOANS: i64 = 18_400_000;

const RIGHT_OBJECT: &str = "P1 a message reaches the object it was sent to";
const GUESS: &str = "P1 a guessed ticket is refused";
const ONCE: &str = "P2 at most once";
const ORDER: &str = "P2 in order, with no gap";
const AFTER_BREAK: &str = "P2 nothing is delivered after a reported break";
const TRUTH: &str = "P2 an error that says 'did not run' is true";
const REPLY: &str = "P2 a reply is the one to its call, which ran";
const ANSWERED: &str = "P2 a call gets a reply or an error";
const ONE_WAY: &str = "P2 a one-way message arrives, barring faults";
const NEEDLESS: &str = "P2 no error without a fault or a revocation";
const HAND_OFF: &str = "P3 a hand-off works or fails, and arrives once";
const HAND_OFF_WORKS: &str = "P3 a hand-off works, barring faults";
const WRITE_THEN_SHARE: &str = "P3 the recipient sees the giver's earlier messages";
const FREED_EARLY: &str = "P4 not freed while held or being handed on";
const FREED_LATE: &str = "P4 freed within 60 s";
const TICKET: &str = "P5 a minted ticket survives";
const REVOKED: &str = "P5 nothing is delivered after a revocation";
const STAYS_REVOKED: &str = "P5 a revoked ticket stays refused";
const SAVED: &str = "P5 an acknowledged save survives";
const CRASH: &str = "-- no node exits by itself";
const EQUAL: &str = "P1 two handles to one object are equal";
const DEADLINE: &str = "P2 a call does not start after its deadline";
const PUNCTUAL: &str = "P2 its caller hears by the deadline";
const CANCEL: &str = "P2 a call that was cancelled in time does not run";
const TWIN: &str = "P3 and those on an equal handle";
const REVOKED_RESULT: &str = "P5 nor through a result";
const REVOKED_MINT: &str = "P5 nor through a ticket that was minted behind it";
const REVOKED_FOREIGN: &str = "P5 nor through another peer's object";
const REVOKED_CHAIN: &str = "P5 nor through a chain of shares";
const REVOKED_WASHED: &str = "P5 nor through what a holder put elsewhere";
const MOVED: &str = "P5 what was moved within a share goes on working";
const LATE_REPLY: &str = "P5 a long poll brings nothing from after a revocation";
const TOLD: &str = "P5 and its method is told";
const REVOKE_BOUND: &str = "P5 `revoke` takes no longer than the docs say";
const REVOKE_PROMPT: &str = "P5 and under 5 s while every node is well";
const ONE_IDENTITY: &str = "P1 one object has one identity, by every route";
const OWN_IDENTITY: &str = "P1 no other object has it";
const SAME_IDENTITY: &str = "P1 a reference keeps its identity";
const FETCHED: &str = "P3 and the sharer's, on what came out of a share";
const REVOKED_LISTENER: &str = "P5 nor is a later message sent to a listener";
const REVOKED_NOTICE: &str = "P5 nor through what a listener was sent";
const OUTRIGHT: &str = "P5 what was given outright goes on working";
const SAYS_REVOKED: &str = "P5 only a revocation gives `Revoked`";
const REVIVED: &str = "P5 a ticket that has been refused opens nothing later";
const SLOW_REVOKE: &str = "B5 `revoke` ends in 30 s, whatever happens";
const BORROWED: &str = "P5 what was borrowed fails once the call has ended";
const EARLIER_NOTICE: &str = "P5 nothing sent earlier reaches a listener either";
// The brief or another page leads one to expect these, and docs/guarantees.md does not promise them.
// They fail a run only under BRIEF=1.
const COMES_HOME: &str = "B5 a ledger is home within 30 s of its last fault";
const HELD: &str = "B2 a move holds no call for over 45 s";
const RULES: &[&str] = &[
    RIGHT_OBJECT,
    GUESS,
    EQUAL,
    ONE_IDENTITY,
    OWN_IDENTITY,
    SAME_IDENTITY,
    ONCE,
    ORDER,
    AFTER_BREAK,
    TRUTH,
    REPLY,
    ANSWERED,
    ONE_WAY,
    counts::COVERS,
    counts::TRUE,
    counts::ACCEPTED,
    counts::EXACT,
    counts::UNTOLD,
    NEEDLESS,
    DEADLINE,
    PUNCTUAL,
    CANCEL,
    HAND_OFF,
    HAND_OFF_WORKS,
    WRITE_THEN_SHARE,
    TWIN,
    FETCHED,
    FREED_EARLY,
    FREED_LATE,
    TICKET,
    REVOKED,
    REVOKED_RESULT,
    REVOKED_MINT,
    REVOKED_FOREIGN,
    REVOKED_CHAIN,
    REVOKED_WASHED,
    REVOKED_LISTENER,
    REVOKED_NOTICE,
    LATE_REPLY,
    TOLD,
    REVOKE_BOUND,
    REVOKE_PROMPT,
    OUTRIGHT,
    MOVED,
    SAYS_REVOKED,
    STAYS_REVOKED,
    SAVED,
    SLOW_REVOKE,
    REVIVED,
    BORROWED,
    CRASH,
    EARLIER_NOTICE,
    COMES_HOME,
    HELD,
];

/// A node and which of its lives.
type Process = (u8, u8);

struct Delivery {
    at: i64,
    process: Process,
    object: Id,
    instance: Id,
}

#[derive(Default)]
struct Message {
    sent: Option<i64>,
    call: bool,
    is_accepted_one_way: bool,
    deadline: Option<i64>,
    cancelled: Option<i64>,
    woke: Option<i64>,
    told: Option<i64>,
    done: Option<(i64, Result<Option<Receipt>, Failure>)>,
    deliveries: Vec<Delivery>,
}

impl Message {
    fn failure(&self) -> Option<&Failure> {
        self.done.as_ref()?.1.as_ref().err()
    }

    fn delivered(&self) -> Option<i64> {
        self.deliveries.iter().map(|delivery| delivery.at).min()
    }

    /// The docs allow a gap here.
    fn was_declined(&self) -> bool {
        self.failure().is_some_and(|failure| {
            matches!(failure.0, Kind::Overloaded | Kind::Invalid | Kind::Cancelled | Kind::TimedOut)
        })
    }

    /// Its sender asked for this failure. A host may round a deadline down, for it cannot read the sender's clock.
    fn was_called_off(&self, at: i64) -> bool {
        let is_due = |slack| self.deadline.is_some_and(|deadline| deadline - slack <= at);
        match self.failure().map(|failure| failure.0) {
            Some(Kind::Cancelled) => self.cancelled.is_some_and(|when| when <= at) || is_due(SECOND / 2),
            Some(Kind::TimedOut) => is_due(PREEMPTED),
            _ => false,
        }
    }
}

#[derive(Default)]
struct Handle {
    tag: Option<Tag>,
    given: Option<(i64, Process)>,
    held: Vec<(i64, Process)>,
    dropped: Option<i64>,
    broke: Option<(i64, Failure)>,
    identities: Vec<Option<u64>>,
    /// By when it was no longer a promise.
    settled: Option<i64>,
    follows: Option<Stamp>,
    /// The peer that holds it, once that has sent a one-way message or been told a count.
    peer: String,
    counts: Vec<(i64, Count)>,
    messages: BTreeMap<u32, Message>,
}

impl Handle {
    fn tag(&self) -> &Tag {
        self.tag.as_ref().unwrap()
    }

    fn born(&self) -> i64 {
        self.given.or(self.held.first().copied()).unwrap().0
    }

    fn failures(&self) -> impl Iterator<Item = (i64, &Failure)> {
        let of_calls = self.messages.values().filter_map(|m| Some((m.done.as_ref()?.0, m.failure()?)));
        of_calls.chain(self.broke.iter().map(|(at, failure)| (*at, failure)))
    }

    fn first_worked(&self) -> i64 {
        let replies = self.messages.values().filter_map(|m| m.done.as_ref().filter(|done| done.1.is_ok()));
        replies.map(|done| done.0).min().unwrap_or(NEVER)
    }
}

#[derive(Default)]
struct Request {
    asked: Option<(i64, Process, [u8; 2])>,
    answer: Option<(i64, Option<Failure>)>,
}

/// One call of `revoke`.
struct Revocation {
    began: i64,
    process: Process,
    home: Option<u8>,
    ended: Option<(i64, bool)>,
}

#[derive(Default)]
struct Record {
    start: i64,
    end: i64,
    handles: HashMap<Id, Handle>,
    requests: HashMap<Id, Request>,
    made: HashMap<Id, (i64, Process, Id)>,
    freed: HashMap<Id, i64>,
    revoking: HashMap<Id, i64>,
    revoked: HashMap<Id, i64>,
    revocations: HashMap<Id, Revocation>,
    /// When a process began to serve a home's ledger.
    arrivals: Vec<(i64, Process, u8)>,
    waits: Vec<i64>,
    /// Each process's last total of losses that it had nobody to tell of, and when that was.
    untold: HashMap<Process, (i64, u64)>,
    naps: HashMap<Id, i64>,
    compared: Vec<(Id, Id, bool)>,
    tried: Vec<(Vec<Id>, Id, Result<Id, Failure>)>,
    rows: HashMap<Id, HashMap<u64, Stamp>>,
    faults: Vec<(u8, Fault, i64, i64)>,
    exits: HashMap<Process, (i64, bool)>,
    /// When each node's references may fail.
    troubles: Vec<(u8, i64, i64)>,
    /// When each home's ledger was at its keepers.
    absences: Vec<(u8, i64, i64)>,
}

fn earliest(times: &mut HashMap<Id, i64>, id: Id, at: i64) {
    times.entry(id).and_modify(|known| *known = at.min(*known)).or_insert(at);
}

impl Record {
    fn read(folder: &Path) -> Self {
        let mut record = Self { start: NEVER, end: NEVER, ..Self::default() };
        for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let Some(name) = path.file_name().unwrap().to_str().unwrap().strip_suffix(".log") else {
                continue;
            };
            let process =
                name.split_once('-').map_or((99, 0), |(n, l)| (n.parse().unwrap(), l.parse().unwrap()));
            let mut lines = std::io::BufReader::new(std::fs::File::open(&path).unwrap()).lines().peekable();
            while let Some(line) = lines.next() {
                match serde_json::from_str(&line.unwrap()) {
                    Ok((at, event)) => record.add(at, process, event),
                    Err(error) => assert!(lines.peek().is_none(), "{name}: {error}"),
                }
            }
        }
        record.find_troubles();
        record
    }

    fn message(&mut self, Stamp(handle, number): Stamp) -> &mut Message {
        self.handles.entry(handle).or_default().messages.entry(number).or_default()
    }

    fn add(&mut self, at: i64, process: Process, event: Event) {
        self.start = self.start.min(at);
        match event {
            Event::Give(tag) => {
                let handle = self.handles.entry(tag.id).or_default();
                (handle.given, handle.tag) = (Some((at, process)), Some(tag));
            }
            Event::Hold(tag) => {
                let handle = self.handles.entry(tag.id).or_default();
                handle.held.push((at, process));
                handle.tag = Some(tag);
            }
            Event::Send { stamp, call, nap_ms } => {
                let message = self.message(stamp);
                (message.sent, message.call) = (Some(at), call);
                if nap_ms > 0 {
                    *self.naps.entry(self.handles[&stamp.0].tag().object).or_default() +=
                        i64::from(nap_ms) * 1000;
                }
            }
            Event::Done(stamp, result) => self.message(stamp).done = Some((at, result)),
            Event::Deadline(stamp, deadline) => self.message(stamp).deadline = Some(deadline),
            Event::Cancel(stamp) => self.message(stamp).cancelled = Some(at),
            Event::Compared(one, other, equal) => self.compared.push((one, other, equal)),
            Event::Broke(id, failure) => self.handles.entry(id).or_default().broke = Some((at, failure)),
            Event::Accepted(stamp, peer) => {
                self.message(stamp).is_accepted_one_way = true;
                self.handles.entry(stamp.0).or_default().peer = peer;
            }
            Event::Counted(id, peer, count) => {
                let handle = self.handles.entry(id).or_default();
                handle.peer = peer;
                handle.counts.push((at, count));
            }
            Event::Untold(total) => _ = self.untold.insert(process, (at, total)),
            Event::Drop(id) => self.handles.entry(id).or_default().dropped = Some(at),
            Event::Ask { id, homes } => {
                self.requests.entry(id).or_default().asked = Some((at, process, homes))
            }
            Event::Answer(id, failure) => self.requests.entry(id).or_default().answer = Some((at, failure)),
            Event::Made { object, instance } => _ = self.made.insert(instance, (at, process, object)),
            Event::Got { stamp, object, instance } => {
                self.message(stamp).deliveries.push(Delivery { at, process, object, instance })
            }
            Event::Freed { instance } => earliest(&mut self.freed, instance, at),
            Event::Revoking(gate) => earliest(&mut self.revoking, gate, at),
            Event::Revoked(gate) => earliest(&mut self.revoked, gate, at),
            Event::Revoke(id, home) => {
                self.revocations.insert(id, Revocation { began: at, process, home, ended: None });
            }
            Event::RevokeEnded(id, worked) => {
                self.revocations.get_mut(&id).unwrap().ended = Some((at, worked))
            }
            Event::Arrived(home) => self.arrivals.push((at, process, home)),
            Event::Waited(micros) => self.waits.push(micros),
            Event::Woke(stamp) => self.message(stamp).woke = Some(at),
            Event::Told(stamp) => self.message(stamp).told = Some(at),
            Event::Identity(id, identity) => {
                let handle = self.handles.entry(id).or_default();
                handle.identities.push(identity);
                handle.settled.get_or_insert(at);
            }
            Event::Follows(id, stamp) => self.handles.entry(id).or_default().follows = Some(stamp),
            Event::Tried { gates, object, reached } => self.tried.push((gates, object, reached)),
            Event::Rows(book, rows) => _ = self.rows.insert(book, rows.into_iter().collect()),
            Event::Fault { node, fault, until } => self.faults.push((node, fault, at, until)),
            Event::Exited { node, life, expected } => _ = self.exits.insert((node, life), (at, expected)),
            Event::End => self.end = at,
        }
    }

    fn find_troubles(&mut self) {
        for &(node, fault, from, to) in &self.faults {
            if to - from > HARMLESS
                || matches!(fault, Fault::Kill | Fault::OldDisk | Fault::Wipe | Fault::Drain)
            {
                self.troubles.push((node, from, to + AFTERMATH));
            }
        }
        // A hand-back can be put off for minutes. Each try holds calls, and the last breaks references.
        self.arrivals.sort();
        for &(at, (node, _), home) in &self.arrivals {
            match self.absences.iter_mut().find(|it| it.0 == home && it.2 == NEVER) {
                Some(absence) if node == home => absence.2 = at,
                None if node != home => self.absences.push((home, at, NEVER)),
                _ => {}
            }
        }
        self.troubles.extend(self.absences.iter().map(|&(home, from, to)| (home, from, to + AFTERMATH)));
        // A ledger with two members away need not serve its tickets.
        for home in 0..NODES {
            let members = self.faults.iter().filter(|f| f.0 == home || keepers(home).contains(&f.0));
            for (a, b) in
                members.clone().flat_map(|a| members.clone().filter(move |b| b.0 < a.0).map(move |b| (a, b)))
            {
                let (from, to) = (a.2.max(b.2), a.3.min(b.3) + 3 * SECOND);
                if from < to && (a.3 - a.2).max(b.3 - b.2) > HARMLESS {
                    self.troubles.push((home, from, a.3.max(b.3) + AFTERMATH));
                }
            }
        }
    }

    fn troubled(&self, nodes: &[u8], from: i64, to: i64) -> bool {
        self.troubles.iter().any(|(node, begin, end)| nodes.contains(node) && *begin <= to && from <= *end)
    }

    /// A call that waits for longer than `HANG` beside a ledger that is away must still be answered.
    fn rule_of_wait(&self, rule: &'static str, process: Process, from: i64, to: i64) -> &'static str {
        let may_be_held = self.absences.iter().any(|it| it.1 <= to && from <= it.2);
        let has_ended = to < NEVER || self.died(process) < self.end;
        if may_be_held && has_ended { HELD } else { rule }
    }

    fn parent(&self, handle: &Handle) -> Option<&Handle> {
        match handle.tag().origin {
            Origin::Gift { from, .. } | Origin::Itself { from } | Origin::Result { from, .. } => {
                self.handles.get(&from)
            }
            _ => None,
        }
    }

    fn parents(&self, handle: &Handle) -> impl Iterator<Item = &Handle> {
        self.parent(handle).into_iter().chain(handle.tag().also.and_then(|id| self.handles.get(&id)))
    }

    /// A promise whose call was shed or found nothing never led anywhere, nor did its copies. That error is judged by itself.
    fn is_stillborn(&self, handle: &Handle) -> bool {
        let is_fetch = matches!(handle.tag().origin, Origin::Result { .. })
            && self.parents(handle).nth(1).is_some_and(|kept| kept.given.is_some());
        handle.messages.values().all(|message| message.deliveries.is_empty())
            && (is_fetch && handle.follows.is_none()
                || handle.failures().any(|(_, failure)| failure.0 == Kind::Overloaded)
                || self.parents(handle).any(|from| self.is_stillborn(from)))
    }

    /// Even a harmless one.
    fn any_outage(&self, handle: &Handle, from: i64, to: i64) -> bool {
        let nodes = handle.tag().nodes();
        self.faults.iter().any(|f| nodes.contains(&f.0) && f.2 <= to && from <= f.3 + SECOND)
    }

    /// Whether a fault on its own two ends can have broken the handle by `at`.
    fn ends_troubled(&self, handle: &Handle, at: i64) -> bool {
        self.troubled(&handle.tag().nodes(), handle.born(), at)
    }

    /// A handle also depends on the one that it came from, unless it was handed on and has worked.
    fn may_be_broken(&self, handle: &Handle, at: i64) -> bool {
        let was_handed =
            handle.given.is_some() || handle.tag().also.is_some() || !handle.tag().spared.is_empty();
        let stands_alone = was_handed && handle.first_worked() <= at;
        self.ends_troubled(handle, at)
            || !stands_alone && self.parents(handle).any(|from| self.may_be_broken(from, at))
    }

    fn first(times: &HashMap<Id, i64>, gates: &[Id]) -> i64 {
        gates.iter().filter_map(|gate| times.get(gate)).copied().min().unwrap_or(NEVER)
    }

    fn may_fail(&self, handle: &Handle, at: i64) -> bool {
        self.may_be_broken(handle, at) || self.may_be_revoked(handle, at) || self.is_borrowed(handle)
    }

    /// A holder's box borrows too, if the sharer hosts it.
    fn is_borrowed(&self, handle: &Handle) -> bool {
        let tag = handle.tag();
        let is_in_box = !tag.guards.is_empty() && tag.guards == tag.gates && tag.via.contains(&tag.holder);
        tag.route == Route::Borrowed
            || tag.route == Route::Washed
                && (is_in_box || self.parents(handle).any(|from| self.is_borrowed(from)))
    }

    /// What was given outright depends on the share only until it has worked, and what was moved until it has arrived.
    fn may_be_revoked(&self, handle: &Handle, at: i64) -> bool {
        let is_back = handle.tag().route == Route::Moved
            && !handle.held.is_empty()
            && self.parent(handle).is_some_and(|taken| !self.is_stillborn(taken));
        Self::first(&self.revoking, &handle.tag().all_gates()) <= at
            || !is_back
                && handle.first_worked() > at
                && self.parents(handle).any(|from| self.may_be_revoked(from, at))
    }

    /// Even a brief outage leaves a backlog, which a host may refuse to add to.
    fn may_shed(&self, handle: &Handle, failure: Option<&Failure>, at: i64) -> bool {
        let ends = handle.tag().nodes();
        failure.is_some_and(|failure| failure.0 == Kind::Overloaded)
            && (self.faults.iter().any(|f| ends.contains(&f.0) && (f.2..f.3 + 2 * SECOND).contains(&at))
                || self.parents(handle).any(|from| self.may_shed(from, failure, at)))
    }

    fn died(&self, process: Process) -> i64 {
        self.exits.get(&process).map_or(NEVER, |exit| exit.0).min(self.end)
    }

    /// For how long a process ran, unpaused, between two times.
    fn ran(&self, process: Process, from: i64, to: i64) -> i64 {
        let to = to.min(self.died(process));
        let pauses = self.faults.iter().filter(|f| f.0 == process.0 && f.1 == Fault::Pause);
        to - from - pauses.map(|f| (f.3.min(to) - f.2.max(from)).max(0)).sum::<i64>()
    }

    /// A message sent at `at` has surely left every queue by then.
    fn settled(&self, handle: &Handle, at: i64) -> i64 {
        let mut objects: Vec<_> =
            std::iter::successors(Some(handle), |it| self.parent(it)).map(|it| it.tag().object).collect();
        objects.dedup();
        at + 6 * SECOND + objects.iter().filter_map(|object| self.naps.get(object)).sum::<i64>()
    }

    fn time(&self, at: i64) -> String {
        format!("{:.6} s", (at - self.start) as f64 / 1e6)
    }
}

/// Open bugs, each with the words by which its violations are known. Take one out once it is fixed.
const KNOWN: &[(&str, &[&str])] = &[
    ("4.61, a hand-back refuses bystanders", &["one-way messages on promises are keeping a stop or a move"]),
    ("4.97, the first count is vague", &["vague at first", "not serving"]),
];

#[derive(Default)]
struct Verdict {
    known: HashMap<&'static str, u64>,
    rules: HashMap<&'static str, (u64, u64, Vec<String>)>,
    /// Late deliveries excused, by node and the end of its pause.
    excused: HashMap<(u8, i64), usize>,
}

impl Verdict {
    fn check(&mut self, rule: &'static str, holds: bool, what: impl FnOnce() -> String) {
        let (checked, broken, examples) = self.rules.entry(rule).or_default();
        *checked += 1;
        let Some(what) = (!holds).then(what) else { return };
        let known = KNOWN.iter().find(|(_, words)| words.iter().all(|it| what.contains(it)));
        if let Some((bug, _)) = known.filter(|_| std::env::var_os("KNOWN").is_none()) {
            return *self.known.entry(bug).or_default() += 1;
        }
        *broken += 1;
        if examples.len() < 3 || std::env::var_os("ALL").is_some() {
            examples.push(what);
        }
    }

    /// SIGSTOP can fall between the host's last check and a method's first line, once on each thread.
    fn excuse(&mut self, record: &Record, delivery: &Delivery) -> bool {
        let mut pauses = record.faults.iter().filter(|f| f.0 == delivery.process.0 && f.1 == Fault::Pause);
        pauses.find(|f| (f.3..f.3 + SECOND).contains(&delivery.at)).is_some_and(|pause| {
            let used = self.excused.entry((pause.0, pause.3)).or_default();
            *used += 1;
            *used <= THREADS
        })
    }
}

fn judge_messages(record: &Record, verdict: &mut Verdict, handle: &Handle) {
    let (tag, holder) = (handle.tag(), handle.held[0].1);
    let broke = handle.failures().filter(|(_, failure)| failure.is_break()).min_by_key(|(at, _)| *at);
    let revoked = Record::first(&record.revoked, &tag.gates);
    let guard_revoked = Record::first(&record.revoked, &tag.guards);
    let rule_of_route = match tag.route {
        Route::Direct => REVOKED,
        Route::Result => REVOKED_RESULT,
        Route::Minted if tag.gates.last().and_then(|own| record.revoked.get(own)) == Some(&revoked) => {
            REVOKED
        }
        Route::Minted => REVOKED_MINT,
        Route::Foreign | Route::Moved => REVOKED_FOREIGN,
        Route::Chained => REVOKED_CHAIN,
        Route::Borrowed | Route::Washed => REVOKED_WASHED,
        Route::Listener => REVOKED_LISTENER,
        Route::Notice => REVOKED_NOTICE,
    };
    // A missing message, and from when its sender had asked that it not run.
    let (mut latest, mut missing) = (0, None::<(i64, u32)>);
    for (&number, message) in &handle.messages {
        let about = |what: String| {
            let sent = message.sent.map(|at| record.time(at));
            format!("message {number}, sent at {sent:?} on {tag:?}: {what}")
        };
        let Some(sent) = message.sent else {
            verdict.check(RIGHT_OBJECT, false, || about("delivered but never sent".into()));
            continue;
        };
        let delivered = message.delivered();
        if tag.origin == Origin::Guessed {
            verdict.check(GUESS, delivered.is_none(), || about("delivered".into()));
        }
        for delivery in &message.deliveries {
            verdict.check(RIGHT_OBJECT, delivery.object == tag.object, || {
                about(format!("reached {}", delivery.object))
            });
        }
        if let Some(at) = delivered {
            verdict.check(ONCE, message.deliveries.len() == 1, || about("delivered twice".into()));
            verdict.check(ORDER, at >= latest && missing.is_none_or(|(off, _)| off <= at), || {
                about(format!("overtook, or missed {missing:?}"))
            });
            (latest, missing) = (at, None);
        } else if !message.was_declined() {
            // A break can swallow the word `Cancelled`.
            let due = message.deadline.map_or(NEVER, |deadline| deadline - SECOND / 2);
            missing = missing.max(Some((due.min(message.cancelled.unwrap_or(NEVER)), number)));
        }
        // Only a message that was still under way at the moment in question counts as a test of it.
        if let Some((broke, why)) = broke.filter(|(at, _)| delivered.is_none_or(|d| d > *at)) {
            let late = message.deliveries.iter().find(|d| d.at > broke && !verdict.excuse(record, d));
            verdict.check(AFTER_BREAK, late.is_none(), || {
                about(format!(
                    "delivered at {}, after {why:?} at {}",
                    record.time(late.unwrap().at),
                    record.time(broke)
                ))
            });
        }
        // A guard stops only what has yet to pass it.
        let rule_of_guard = if sent > guard_revoked { REVOKED_LISTENER } else { EARLIER_NOTICE };
        for (revoked, rule) in [(revoked, rule_of_route), (guard_revoked, rule_of_guard)] {
            if revoked == NEVER || delivered.is_some_and(|at| at <= revoked) {
                continue;
            }
            verdict.check(rule, delivered.is_none(), || {
                about(format!(
                    "delivered at {}, revoked at {}",
                    record.time(delivered.unwrap()),
                    record.time(revoked)
                ))
            });
        }
        if let Some(delivery) = message.deliveries.first()
            && let Some(heard) = message.woke.into_iter().chain(message.told).min()
            && let Some(revoking) = Some(Record::first(&record.revoking, &tag.gates)).filter(|&at| at < heard)
            && revoked < NEVER
        {
            let has_data = matches!(message.done, Some((_, Ok(_))));
            verdict.check(LATE_REPLY, !has_data || message.woke.is_some_and(|at| at <= revoked), || {
                about(format!(
                    "woke at {:?}, revoked at {}",
                    message.woke.map(|at| record.time(at)),
                    record.time(revoked)
                ))
            });
            // A deposed home learns of nothing until it gives its ledger up.
            let limit = if record.troubled(&[tag.host], revoking, heard) { 9 * SECOND } else { PROMPT };
            verdict.check(TOLD, record.ran(delivery.process, revoked, heard) < limit, || {
                about(format!("told at {}, revoked at {}", record.time(heard), record.time(revoked)))
            });
        }
        if let Some(deadline) = message.deadline {
            if delivered.is_none_or(|at| at > deadline) {
                let late = message
                    .deliveries
                    .iter()
                    .find(|d| d.at > deadline + PREEMPTED && !verdict.excuse(record, d));
                verdict.check(DEADLINE, late.is_none(), || {
                    about(format!(
                        "started at {}, due at {}",
                        record.time(late.unwrap().at),
                        record.time(deadline)
                    ))
                });
            }
            let heard = message.done.as_ref().map_or(NEVER, |done| done.0);
            if heard > deadline {
                let waited = record.ran(holder, deadline, heard);
                verdict.check(PUNCTUAL, waited < PROMPT, || about(format!("heard {waited} µs late")));
            }
        }
        if let Some(cancelled) = message.cancelled
            && delivered.is_none_or(|at| at > cancelled + PROMPT)
            && !record.may_fail(handle, cancelled + PROMPT)
            && std::iter::successors(Some(handle), |it| record.parent(it))
                .all(|it| !record.any_outage(it, cancelled, cancelled + PROMPT))
        {
            verdict.check(CANCEL, delivered.is_none(), || {
                about(format!(
                    "cancelled at {}, ran at {}",
                    record.time(cancelled),
                    record.time(delivered.unwrap())
                ))
            });
        }
        match &message.done {
            Some((_, Ok(receipt))) => {
                let fits = receipt.is_none_or(|r| r.0 == tag.object && r.1 == Stamp(tag.id, number));
                verdict.check(REPLY, fits && delivered.is_some(), || {
                    about(format!("answered with {receipt:?}"))
                });
                if let Some(Receipt(book, stamp, Some(row))) = receipt {
                    let kept = record.rows.get(book).and_then(|rows| rows.get(row));
                    verdict.check(SAVED, kept == Some(stamp), || {
                        about(format!("row {row} ends up as {kept:?}"))
                    });
                }
            }
            Some((_, Err(failure))) if failure.says_never_ran() => {
                verdict
                    .check(TRUTH, delivered.is_none(), || about(format!("ran, but failed with {failure:?}")));
            }
            _ => {}
        }
        if message.call {
            let answered = message.done.as_ref().map_or(NEVER, |done| done.0);
            let waited = record.ran(holder, sent, answered);
            let rule = if handle.given.is_some() && number == 1 { HAND_OFF } else { ANSWERED };
            let rule = record.rule_of_wait(rule, holder, sent, answered);
            verdict.check(rule, waited < HANG, || about(format!("no answer for {} s", waited / SECOND)));
        }
        if tag.route == Route::Borrowed
            && let Some((answered, None)) = record.requests[&tag.id].answer
            && sent > answered
            && handle.settled.is_some_and(|settled| settled <= sent)
            && record.parent(handle).is_some_and(|taken| !record.may_be_broken(taken, answered))
        {
            verdict.check(BORROWED, delivered.is_none(), || about("delivered".into()));
        }
        if tag.origin == Origin::Guessed {
            continue;
        }
        if let Some((at, result)) = &message.done {
            if !record.may_fail(handle, *at)
                && !record.may_shed(handle, result.as_ref().err(), *at)
                && !message.was_called_off(*at)
            {
                let rule =
                    match handle.given {
                        _ if Record::first(&record.revoked, &tag.spared) < sent => {
                            if tag.route == Route::Moved { MOVED } else { OUTRIGHT }
                        }
                        Some(_) if number == 1 => HAND_OFF_WORKS,
                        _ => NEEDLESS,
                    };
                verdict.check(rule, result.is_ok(), || about(format!("{result:?} at {}", record.time(*at))));
            }
        } else if !message.call && !record.may_fail(handle, record.settled(handle, sent)) {
            verdict.check(ONE_WAY, delivered.is_some(), || about("never came".into()));
        }
    }
    if let Some((at, failure)) = handle.broke.as_ref().filter(|_| tag.origin != Origin::Guessed)
        && !record.may_fail(handle, *at)
        && !record.may_shed(handle, Some(failure), *at)
    {
        verdict.check(NEEDLESS, false, || format!("{tag:?} broke at {}: {failure:?}", record.time(*at)));
    }
    if let Some((at, failure)) = handle.failures().filter(|it| it.1.0 == Kind::Revoked).min_by_key(|it| it.0)
    {
        verdict.check(SAYS_REVOKED, record.may_be_revoked(handle, at), || {
            format!("{tag:?} at {}: {failure:?}", record.time(at))
        });
    }
    // A refusal is final, so no fault excuses one.
    if tag.origin == Origin::Ticket {
        let revoking = Record::first(&record.revoking, &tag.gates);
        let refusal =
            handle.failures().find(|(at, f)| matches!(f.0, Kind::Refused | Kind::Revoked) && *at < revoking);
        verdict.check(TICKET, refusal.is_none(), || format!("{tag:?}: {refusal:?}"));
    }
}

fn judge_gift(record: &Record, verdict: &mut Verdict, handle: &Handle) {
    let tag = handle.tag();
    let Origin::Gift { .. } = tag.origin else { return };
    let answer = record.requests.get(&tag.id).and_then(|request| request.answer.as_ref());
    let allowed = match answer {
        Some((_, None)) => 1..=1,
        Some((_, Some(failure))) if failure.says_never_ran() => 0..=0,
        _ => 0..=1,
    };
    verdict.check(HAND_OFF, allowed.contains(&handle.held.len()), || {
        format!("{tag:?} arrived {} times, and its giver heard {answer:?}", handle.held.len())
    });
}

fn judge_overtaking(record: &Record, verdict: &mut Verdict, handle: &Handle) {
    let tag = handle.tag();
    let given = if let Origin::Gift { from, after } = tag.origin { Some(Stamp(from, after)) } else { None };
    let Some(first) = handle.messages.values().filter_map(Message::delivered).min() else { return };
    for (rule, last) in [(WRITE_THEN_SHARE, given), (TWIN, tag.twin), (FETCHED, handle.follows)] {
        let Some(Stamp(giver, after)) = last else { continue };
        let giver = &record.handles[&giver];
        for (number, write) in giver.messages.range(..=after) {
            let holds = match write.delivered() {
                Some(at) if at < handle.born() => continue,
                Some(at) => at <= first,
                None if write.was_declined() => continue,
                None => record.may_fail(giver, first),
            };
            verdict.check(rule, holds, || {
                format!("{tag:?} got through at {}, before the giver's message {number}", record.time(first))
            });
        }
    }
}

fn judge_requests(record: &Record, verdict: &mut Verdict) {
    for (id, request) in &record.requests {
        let Some((at, process, homes)) = request.asked else { continue };
        let about =
            || format!("request {id} between {homes:?}, at {}: {:?}", record.time(at), request.answer);
        let answered = request.answer.as_ref().map_or(NEVER, |answer| answer.0);
        let rule = record.rule_of_wait(ANSWERED, process, at, answered);
        verdict.check(rule, record.ran(process, at, answered) < HANG, about);
        // A call that carries a promise or a doomed reference may share its fate.
        // The call that moves one is itself behind the share.
        let gift_may_fail = record.handles.get(id).is_some_and(|gift| {
            record.may_fail(gift, answered)
                || gift.tag().route == Route::Moved
                    && Record::first(&record.revoking, &gift.tag().spared) <= answered
        });
        if let Some((_, failure)) = &request.answer
            && !record.troubled(&homes, at, answered)
            && !gift_may_fail
        {
            verdict.check(NEEDLESS, failure.is_none(), about);
        }
    }
}

/// The copy in memory that a handle reaches. One that was never used counts only by its ancestry.
fn instance_of(record: &Record, handle: &Handle) -> Option<Id> {
    let delivery = handle.messages.values().flat_map(|message| &message.deliveries).next();
    match (delivery, handle.tag().origin) {
        (Some(delivery), _) => Some(delivery.instance),
        (None, Origin::Result { .. }) if handle.tag().also.is_some() => {
            instance_of(record, record.parents(handle).nth(1)?)
        }
        (None, Origin::Created | Origin::Result { .. }) => Some(handle.tag().object),
        (None, _) => instance_of(record, record.parent(handle)?),
    }
}

fn judge_lifetimes(record: &Record, verdict: &mut Verdict) {
    // When each copy, or each name where the copy is not known, may still have been in use.
    let (mut by_instance, mut by_name) = (HashMap::<Id, i64>::new(), HashMap::<Id, Vec<(i64, i64)>>::new());
    for handle in record.handles.values().filter(|handle| handle.tag.is_some()) {
        let (tag, instance) = (handle.tag(), instance_of(record, handle));
        let holder = handle.held.first().map(|held| held.1);
        let let_go =
            holder.map_or(handle.born(), |holder| handle.dropped.unwrap_or(NEVER).min(record.died(holder)));
        let moments =
            handle.messages.values().flat_map(|m| [m.delivered(), m.done.as_ref().map(|done| done.0)]);
        let mut used = moments.flatten().fold(let_go, i64::max) + record.naps.get(&tag.object).unwrap_or(&0);
        if handle.given.is_some() {
            // The certificate is made when the carrying message leaves, which is before it is answered.
            let answer = record.requests.get(&tag.id).and_then(|request| request.answer.as_ref());
            let left = handle.held.first().map(|held| held.0).or(answer.map(|answer| answer.0));
            let left = left.unwrap_or_else(|| record.died(handle.given.unwrap().1));
            // A promise gets its certificate when it resolves, which is not before its object exists.
            let made = instance.and_then(|instance| record.made.get(&instance)).map_or(0, |made| made.0);
            used = used.max(left.max(made) + CERTIFICATE);
        }
        if let (Origin::Result { from, by }, Some(_)) = (tag.origin, tag.also) {
            // It was handed on when the call that fetched it ran.
            let ran = record.handles[&from].messages.get(&by).and_then(Message::delivered);
            used = used.max(ran.unwrap_or(handle.born()) + CERTIFICATE);
        }
        let Some(instance) = instance else {
            by_name.entry(tag.object).or_default().push((handle.born(), used));
            continue;
        };
        by_instance.entry(instance).and_modify(|known| *known = used.max(*known)).or_insert(used);

        let Some(&freed) = record.freed.get(&instance).filter(|_| holder.is_some()) else { continue };
        let needed = handle.failures().map(|(at, _)| at).fold(let_go, i64::min);
        // A giver's later fault excuses nothing, unless what it gave may still have been a promise.
        let doomed = record.parents(handle).any(|from| {
            record
                .may_be_broken(from, if from.first_worked() < handle.born() { handle.born() } else { freed })
        });
        if !doomed
            && !record.is_stillborn(handle)
            && !record.is_borrowed(handle)
            && !record.ends_troubled(handle, freed.min(needed))
            && !record.may_be_revoked(handle, freed)
        {
            let expired = handle.first_worked() == NEVER && freed > handle.born() + 25 * SECOND;
            verdict.check(FREED_EARLY, freed >= needed || expired, || {
                format!(
                    "{tag:?}, from {} to {}, freed at {}",
                    record.time(handle.born()),
                    record.time(needed),
                    record.time(freed)
                )
            });
        }
    }
    for (instance, &(made, host, name)) in record.made.iter().filter(|(_, made)| made.0 < record.end) {
        let freed = record.freed.get(instance).copied().unwrap_or(NEVER).min(record.end);
        let vague = by_name.get(&name).into_iter().flatten();
        let vague = vague.filter(|(born, _)| *born < freed).map(|(_, used)| *used);
        let used = vague.chain(by_instance.get(instance).copied()).fold(made, i64::max);
        let kept = record.ran(host, used, freed);
        if freed < record.end || kept > RECLAIM {
            let about = || {
                format!(
                    "object {instance} on node {host:?} was kept {} s from {}",
                    kept / SECOND,
                    record.time(used)
                )
            };
            verdict.check(FREED_LATE, kept <= RECLAIM, about);
        }
    }
}

fn judge_identities(record: &Record, verdict: &mut Verdict) {
    let (mut of_instance, mut instances, mut names) = (HashMap::new(), HashMap::new(), HashMap::new());
    for handle in record.handles.values().filter(|handle| handle.tag.is_some()) {
        let (tag, Some(&Some(identity))) = (handle.tag(), handle.identities.first()) else { continue };
        verdict.check(SAME_IDENTITY, handle.identities.len() == 1, || {
            format!("{tag:?} had {:?}", handle.identities)
        });
        let (name, other) = *names.entry(identity).or_insert((tag.object, tag.id));
        let mut is_own = name == tag.object;
        // Books do not number their instances.
        if let Some(instance) = instance_of(record, handle).filter(|&instance| instance != 0) {
            is_own &= *instances.entry(identity).or_insert(instance) == instance;
            let (known, first) = *of_instance.entry(instance).or_insert((identity, tag.id));
            verdict.check(ONE_IDENTITY, known == identity, || format!("{tag:?} differs from handle {first}"));
        }
        verdict.check(OWN_IDENTITY, is_own, || format!("{tag:?} has that of handle {other}"));
    }
}

/// Returns how long they took.
fn judge_revocations(record: &Record, verdict: &mut Verdict) -> String {
    let (everyone, mut times) = ((0..NODES).collect::<Vec<_>>(), [Vec::new(), Vec::new()]);
    for (id, &Revocation { began, process, home, ended }) in &record.revocations {
        let end = ended.map_or(NEVER, |end| end.0).min(record.died(process));
        let took = record.ran(process, began, end);
        let about = || {
            format!(
                "revocation {id} at {process:?} for {home:?}, from {}: {took} µs, {ended:?}",
                record.time(began)
            )
        };
        // A home that is away asks the keeper that serves.
        let arrivals = record.arrivals.iter().filter(|it| Some(it.2) == home && it.0 <= end);
        let loans_end = arrivals.map(|it| it.0 + OLD_LOANS).max().unwrap_or(0);
        let outage = |nodes: &[u8], from| {
            record.faults.iter().any(|f| nodes.contains(&f.0) && f.2 <= end && from <= f.3)
        };
        // A write waits for its ledger's majority. Then it gets 30 s.
        let limit = match home {
            Some(home)
                if outage(&[home, process.0], began - 3 * SECOND)
                    || record.troubled(&[home], began, end)
                        && keepers(home).iter().any(|&k| outage(&[k], began)) =>
            {
                30 * SECOND
            }
            // A drain that was put off can end the leadership long after `undrain`, and the next begins unseen.
            Some(home) if record.faults.iter().any(|f| (f.0, f.1) == (home, Fault::Drain) && f.2 < end) => {
                OLD_LOANS
            }
            _ => SILENT_HOLDER,
        };
        verdict.check(REVOKE_BOUND, took <= limit.max(loans_end - began) + SECOND, about);
        verdict.check(SLOW_REVOKE, took <= 31 * SECOND, about);
        let is_calm = loans_end < began
            && !outage(&everyone, began - 2 * SECOND)
            && !record.troubled(&everyone, began - 6 * SECOND, end);
        if is_calm {
            verdict.check(REVOKE_PROMPT, took < 5 * SECOND, about);
        }
        times[usize::from(!is_calm)].extend(ended.filter(|end| end.1).map(|_| took));
    }
    let [calm, other] = times.map(|mut times| {
        times.sort();
        let at = |part: f64| {
            times.get((part * times.len().saturating_sub(1) as f64) as usize).unwrap_or(&0) / 1000
        };
        format!("{}, p50 {} ms, p99 {} ms, most {} ms", times.len(), at(0.5), at(0.99), at(1.0))
    });
    format!("revocations while all were well: {calm}; others: {other}")
}

fn judge_tickets(record: &Record, verdict: &mut Verdict) {
    let opened = || {
        record.handles.values().filter(|it| it.tag.as_ref().is_some_and(|tag| tag.origin == Origin::Ticket))
    };
    let mut refused = HashMap::new();
    for handle in opened() {
        for (at, _) in handle.failures().filter(|(_, it)| it.0 == Kind::Refused) {
            earliest(&mut refused, *handle.tag().gates.last().unwrap(), at);
        }
    }
    for handle in opened() {
        if let Some(&at) = refused.get(handle.tag().gates.last().unwrap()).filter(|&&at| at < handle.born()) {
            verdict.check(REVIVED, handle.first_worked() == NEVER, || {
                format!(
                    "{:?} worked at {}, refused at {}",
                    handle.tag(),
                    record.time(handle.first_worked()),
                    record.time(at)
                )
            });
        }
    }
    for (gates, object, reached) in &record.tried {
        let about = || format!("the ticket through {gates:?} for {object} gives {reached:?} at the end");
        if Record::first(&record.revoked, gates) < NEVER {
            verdict.check(STAYS_REVOKED, reached.as_ref().is_err_and(|f| f.0 == Kind::Refused), about);
        } else if Record::first(&record.revoking, gates) == NEVER {
            verdict.check(TICKET, reached.as_ref().is_ok_and(|name| name == object), about);
        }
    }
}

pub fn judge(folder: &Path) -> i32 {
    let (record, mut verdict) = (Record::read(folder), Verdict::default());
    for (id, handle) in &record.handles {
        if handle.tag.is_none() {
            verdict.check(RIGHT_OBJECT, false, || format!("a message came through {id}, which nobody held"));
            continue;
        }
        judge_gift(&record, &mut verdict, handle);
        judge_overtaking(&record, &mut verdict, handle);
        if !handle.held.is_empty() {
            judge_messages(&record, &mut verdict, handle);
        }
    }
    for &(one, other, equal) in &record.compared {
        let instances = [one, other].map(|id| instance_of(&record, &record.handles[&id]));
        verdict.check(EQUAL, equal == (instances[0] == instances[1]), || {
            format!("handles {one} and {other} to {instances:?} compared as {equal}")
        });
    }
    judge_identities(&record, &mut verdict);
    let accounts = counts::judge(&record, &mut verdict);
    let revocations = judge_revocations(&record, &mut verdict);
    judge_requests(&record, &mut verdict);
    judge_lifetimes(&record, &mut verdict);
    judge_tickets(&record, &mut verdict);
    for &(home, from, to) in &record.absences {
        let (to, is_member) = (to.min(record.end), |node| node == home || keepers(home).contains(&node));
        let faults = record.faults.iter().filter(|f| is_member(f.0) && f.2 < to);
        let took = to - faults.map(|f| f.3).fold(from, i64::max);
        verdict.check(COMES_HOME, took < 30 * SECOND, || {
            format!("ledger {home} was away from {} to {}", record.time(from), record.time(to))
        });
    }
    for (process, (_, expected)) in &record.exits {
        verdict.check(CRASH, *expected, || format!("node and life {process:?}"));
    }

    let long = record.faults.iter().filter(|f| f.1 != Fault::Pause || f.3 - f.2 > SECOND);
    let faults = long
        .map(|f| format!("{:?} {} at {}+{}", f.1, f.0, (f.2 - record.start) / SECOND, (f.3 - f.2) / SECOND));
    println!("faults: {}", faults.collect::<Vec<_>>().join(", "));
    let mut code = 0;
    for &rule in RULES {
        let (checked, broken, examples) = verdict.rules.remove(rule).unwrap_or_default();
        let (word, outcome) = match (checked, broken) {
            (0, _) => ("UNTESTED", if rule.starts_with('B') { 0 } else { 2 }),
            (_, 0) => ("kept", 0),
            _ if rule.starts_with('B') && std::env::var_os("BRIEF").is_none() => ("WEAKER", 0),
            _ => ("VIOLATED", 1),
        };
        code = if code == 1 || outcome == 0 { code } else { outcome };
        println!("{word:<9}{rule:<56}{checked:>9} checked {broken:>7} violations");
        examples.iter().for_each(|example| println!("           {example}"));
    }
    verdict.known.iter().for_each(|(bug, count)| println!("KNOWN    {bug}: {count}"));
    let excused: usize = verdict.excused.values().map(|&used| used.min(THREADS)).sum();
    println!("{accounts}\n{revocations}");
    let absences = record.absences.iter().map(|it| (it.2.min(record.end) - it.1) / SECOND);
    println!("seconds for which ledgers were away: {:?}", absences.collect::<Vec<_>>());
    let starved = record.waits.iter().filter(|&&waited| waited > 2 * SECOND).count();
    println!(
        "seconds in which two threads of a node waited for a core throughout: {starved} of {}",
        record.waits.len()
    );
    println!("late deliveries excused by a SIGSTOP: {excused}");
    code
}
