//! What the clients have seen, and the checks on it. They know nothing of the runtime.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};

use bytemuck::Zeroable;
use parking_lot::Mutex;

use super::node::{Line, Share};
use crate::check::{Promise, SharedHistogram};
use crate::clock::monotonic;

/// More violations than this are only counted.
const EXAMPLES: usize = 10;

#[derive(Zeroable)]
pub struct Times {
    /// From a line's or a share's scheduled instant.
    pub line: SharedHistogram,
    pub share: SharedHistogram,
    /// How late the clients' own threads were.
    pub lateness: SharedHistogram,
}

pub struct Tally {
    pub times: Times,
    /// Since when each client has followed its document, and been in its lobby. Zero if it does not.
    pub following: Vec<AtomicI64>,
    pub joined: Vec<AtomicI64>,
    /// The shares whose givers have their outcome.
    pub ended: AtomicU32,
    /// The last line that each client has had.
    pub positions: Vec<AtomicU64>,
    /// Each document's lines, as they were first seen by anyone.
    lines: Mutex<BTreeMap<(u32, u64), Line>>,
    delivered: Mutex<BTreeSet<u32>>,
    pub errors: Mutex<BTreeMap<String, u64>>,
    pub violations: Mutex<(u64, Vec<String>)>,
}

impl Tally {
    pub fn new(clients: u32) -> Self {
        let (ended, lines, delivered, errors, violations) = Default::default();
        let [following, joined] = [(); 2].map(|()| (0..clients).map(|_| AtomicI64::new(0)).collect());
        let positions = (0..clients).map(|_| AtomicU64::new(0)).collect();
        Self {
            times: Times::zeroed(),
            following,
            joined,
            ended,
            positions,
            lines,
            delivered,
            errors,
            violations,
        }
    }

    pub fn followers(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.following).filter(|(_, since)| since.load(Relaxed) > 0).map(|(client, _)| client)
    }

    pub fn error(&self, during: &str, error: &grano::Error) {
        // Keys and times would make each one different.
        let is_plain = |word: &&str| {
            !word.contains(|it: char| it.is_ascii_digit())
                && (word.len() < 8 || !word.chars().all(|it| it.is_ascii_hexdigit()))
        };
        let words: Vec<_> = error.message().split(' ').filter(is_plain).collect();
        *self
            .errors
            .lock()
            .entry(format!("{during}: {:?}: {}", error.kind(), words.join(" ")))
            .or_default() += 1;
    }

    pub fn violation(&self, promise: Promise, what: std::fmt::Arguments<'_>) {
        let (count, examples) = &mut *self.violations.lock();
        *count += 1;
        examples.extend((examples.len() < EXAMPLES).then(|| format!("{promise:?}: {what}")));
    }

    /// The writer and every follower must agree on each line.
    pub fn note_line(&self, number: u64, line: Line) {
        if *self.lines.lock().entry((line.document, number)).or_insert(line) != line {
            self.violation(
                Promise::P2,
                format_args!("line {number} of document {} has changed", line.document),
            );
        }
    }

    pub fn follow(&self, client: u32, document: u32, number: u64, line: Line) {
        self.times.line.record(Some(monotonic() - line.due));
        self.note_line(number, line);
        let last = self.positions[client as usize].swap(number, Relaxed);
        if line.document != document {
            self.violation(Promise::P1, format_args!("client {client} got a line of another document"));
        } else if number != last + 1 {
            self.violation(Promise::P2, format_args!("client {client} got line {number} after line {last}"));
        }
    }

    pub fn deliver(&self, client: u32, Share { number, to, .. }: Share) {
        if to != client {
            self.violation(Promise::P1, format_args!("share {number} reached client {client}, and not {to}"));
        } else if !self.delivered.lock().insert(number) {
            self.violation(Promise::P2, format_args!("share {number} was delivered twice"));
        }
    }

    /// The recipient has had his first reply, from the page of `owner`.
    pub fn use_share(&self, Share { number, from, due, .. }: Share, owner: u32) {
        self.times.share.record(Some(monotonic() - due));
        if owner != from {
            self.violation(Promise::P1, format_args!("share {number} led to another page than its giver's"));
        }
    }

    /// The giver has her outcome.
    pub fn end_share(&self, Share { number, .. }: Share, outcome: grano::Result<()>) {
        match outcome {
            Ok(()) if self.delivered.lock().contains(&number) => {}
            Ok(()) => self.violation(Promise::P2, format_args!("share {number} succeeded undelivered")),
            Err(error) => {
                self.times.share.record(None);
                self.error("share", &error);
            }
        }
        self.ended.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wrong_answer_is_a_violation() {
        let (line, share) = (Line { document: 0, due: 1 }, Share { number: 0, from: 0, to: 1, due: 0 });
        let count = |act: &dyn Fn(&Tally)| {
            let tally = Tally::new(2);
            tally.follow(0, 0, 1, line);
            tally.deliver(1, share);
            act(&tally);
            tally.violations.lock().0
        };
        assert_eq!(
            count(&|it| (it.follow(0, 0, 2, line), it.use_share(share, 0), it.end_share(share, Ok(()))).0),
            0
        );
        let wrongs: [&dyn Fn(&Tally); 8] = [
            &|it| it.follow(0, 0, 1, line),
            &|it| it.follow(0, 0, 3, line),
            &|it| it.follow(1, 1, 1, line),
            &|it| it.follow(1, 0, 1, Line { due: 2, ..line }),
            &|it| it.deliver(1, share),
            &|it| it.deliver(0, Share { number: 1, ..share }),
            &|it| it.use_share(share, 1),
            &|it| it.end_share(Share { number: 1, ..share }, Ok(())),
        ];
        assert_eq!(wrongs.map(count), [1; 8]);
    }
}
