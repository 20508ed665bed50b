//! Each rule is shown a small honest history, and the same history with one violation planted.

mod archives;
mod ends;
mod lodgers;
mod one_way;
mod outages;
mod posts;
mod references;
mod sharing;
mod tills;

use grano::ErrorKind;

use super::{Rule, judge};
use crate::record::{
    Authority, Entry, Event, Failure, Fault, Id, Origin, Process, SECOND, Seen, Stamp, Time, Traffic,
};

const HOST: Process = Process { node: 0, life: 0 };
const CLIENT: Process = Process { node: 1, life: 0 };
const OBJECT: Id = 100;
const GATE: Id = 200;
const CERTIFICATE: Id = 300;
/// Every story starts with this handle, which has made one successful call.
const FIRST: Id = 1;
const OTHER: Id = 2;
const SECOND_MESSAGE: Stamp = Stamp { handle: FIRST, seq: 1 };
const TENANT: Id = 400;

#[derive(Clone)]
struct Story {
    entries: Vec<Entry>,
    now: Time,
    authority: Authority,
    sent: [u32; 4],
}

fn failure(kind: ErrorKind) -> Failure {
    Failure { kind, text: String::new() }
}

impl Story {
    fn new(is_saved: bool) -> Self {
        let authority = Authority { is_saved, ..Authority::of(OBJECT, TENANT).through(GATE) };
        let mut story = Self { entries: Vec::new(), now: 100 * SECOND, authority, sent: [0; 4] };
        story.add(Event::Began { nodes: 5, lease: 10 * SECOND, cert_ttl: 30 * SECOND });
        story.add(Event::Tenant { tenant: TENANT });
        if !is_saved {
            story.add(Event::Made { object: OBJECT, is_settled: true, lodging: None });
        }
        story.hold(FIRST, if is_saved { Origin::Opened } else { Origin::Made }).call(FIRST, 1);
        story
    }

    fn add(&mut self, event: Event) -> &mut Self {
        let at_host = matches!(
            event,
            Event::Tenant { .. }
                | Event::Minted { .. }
                | Event::Lent { .. }
                | Event::Made { .. }
                | Event::Freed { .. }
                | Event::Delivered { .. }
        );
        self.now += 1000;
        self.entries.push(Entry { at: self.now, by: if at_host { HOST } else { CLIENT }, event });
        self
    }

    /// Has that process write the last event.
    fn by(&mut self, process: Process) -> &mut Self {
        self.entries.last_mut().expect("a story has begun").by = process;
        self
    }

    fn wait(&mut self, seconds: Time) -> &mut Self {
        self.now += seconds * SECOND;
        self
    }

    fn hold(&mut self, handle: Id, origin: Origin) -> &mut Self {
        let authority = self.authority.clone();
        self.add(Event::Issued { handle, authority, origin }).add(Event::Held {
            handle,
            is_settled: true,
            lodging: None,
        })
    }

    fn next(&self, handle: Id) -> Stamp {
        Stamp { handle, seq: self.sent[handle as usize] }
    }

    fn send(&mut self, handle: Id) -> &mut Self {
        let stamp = self.next(handle);
        self.sent[handle as usize] += 1;
        self.add(Event::Sent { stamp, wants_reply: false })
    }

    fn deliver(&mut self, handle: Id, seq: u32) -> &mut Self {
        self.add(Event::Delivered { stamp: Stamp { handle, seq }, object: OBJECT, thread: 1 })
    }

    fn fail(&mut self, seq: u32, kind: ErrorKind) -> &mut Self {
        self.add(Event::Answered { stamp: Stamp { handle: FIRST, seq }, outcome: Err(failure(kind)) })
    }

    fn call(&mut self, handle: Id, notes: u64) -> &mut Self {
        let stamp = self.next(handle);
        let seen = Seen { stamp, object: OBJECT, notes, last: Some(note(notes)) };
        self.send(handle).deliver(handle, stamp.seq).add(Event::Answered { stamp, outcome: Ok(Some(seen)) })
    }

    /// A fault that excuses breaks.
    fn storm(&mut self, process: Process, fault: Fault) -> &mut Self {
        let from = self.add(Event::Storm).now;
        self.wait(12).add(Event::Fault { process, fault, from })
    }

    fn certify(&mut self) -> &mut Self {
        let (after, began) = (self.next(FIRST), self.now);
        self.add(Event::Certified { certificate: CERTIFICATE, after, began }).call(FIRST, 1)
    }

    fn redeem(&mut self, handle: Id, by_recipient: bool) -> &mut Self {
        self.hold(handle, Origin::Redeemed { certificate: CERTIFICATE, by_recipient }).call(handle, 1)
    }

    fn release(&mut self) -> &mut Self {
        self.add(Event::Dropped { handle: FIRST })
    }

    fn free(&mut self) -> &mut Self {
        self.add(Event::Freed { object: OBJECT })
    }

    /// Makes the gate a grant.
    fn mint(&mut self) -> &mut Self {
        let authority = self.authority.clone();
        self.add(Event::Minted { authority, ticket: String::new() }).audit(Ok(Vec::new()))
    }

    fn revoke(&mut self) -> &mut Self {
        self.add(Event::Closing { gate: GATE }).add(Event::Closed { gate: GATE })
    }

    fn audit(&mut self, outcome: Result<Vec<Stamp>, Failure>) -> &mut Self {
        let authority = self.authority.clone();
        self.wait(5).add(Event::Audited { authority, outcome })
    }

    fn identify(&mut self, handle: Id, number: u64) -> &mut Self {
        let identity = serde_json::from_value(
            serde_json::json!({ "node": vec![0; 32], "object": number.to_le_bytes() }),
        );
        self.add(Event::Identified { handle, identity: identity.expect("an identity") })
    }

    fn panic(&mut self) -> &mut Self {
        self.send(FIRST).deliver(FIRST, 1).add(Event::Panicking { stamp: SECOND_MESSAGE })
    }

    fn ask(&mut self) -> &mut Self {
        let stamp = self.next(FIRST);
        self.sent[FIRST as usize] += 1;
        self.add(Event::Sent { stamp, wants_reply: true })
    }

    fn answer(&mut self, seq: u32) -> &mut Self {
        self.add(Event::Answered { stamp: Stamp { handle: FIRST, seq }, outcome: Ok(None) })
    }

    /// Makes the second call, with a deadline in two seconds.
    fn hurry(&mut self) -> &mut Self {
        let due = self.ask().now + 2 * SECOND;
        self.add(Event::Deadline { stamp: SECOND_MESSAGE, due })
    }

    fn cancel(&mut self) -> &mut Self {
        self.ask().add(Event::Cancelling { stamp: SECOND_MESSAGE })
    }

    fn leave(&mut self, gate: Id) -> &mut Self {
        self.add(Event::Closing { gate }).add(Event::Left { gate, unfinished: 0 })
    }

    fn breaches(&mut self) -> Vec<Rule> {
        let verdict = judge(std::mem::take(&mut self.add(Event::Ended).entries));
        let mut rules: Vec<_> = verdict.violations.iter().map(|violation| violation.rule).collect();
        rules.dedup();
        rules
    }
}

fn note(number: u64) -> Stamp {
    Stamp { handle: 99, seq: number as u32 }
}

type Telling = fn(&mut Story) -> &mut Story;

#[track_caller]
fn tell_apart(is_saved: bool, rule: Rule, honest: Telling, planted: Telling) {
    assert_eq!(honest(&mut Story::new(is_saved)).breaches(), []);
    assert_eq!(planted(&mut Story::new(is_saved)).breaches(), [rule]);
}

#[track_caller]
fn live(rule: Rule, honest: Telling, planted: Telling) {
    tell_apart(false, rule, honest, planted);
}

#[track_caller]
fn saved(rule: Rule, honest: Telling, planted: Telling) {
    tell_apart(true, rule, honest, planted);
}
