//! Which datagrams have arrived, and when to say so.

use std::collections::VecDeque;
use std::time::Duration;

use grano_vat::Time;
use grano_vat::wire::Record;

use crate::datagram::Ack;
use crate::haste::Haste;
use crate::lag::hold_of_replies;

/// The runs that are remembered, and those that one acknowledgement lists.
const MAX_RUNS: usize = 1024;
const LISTED_RUNS: usize = 32;
/// With this many prompt bytes to acknowledge, nothing is gained by waiting.
const PLENTY: usize = 64 << 10;

pub struct Received {
    /// The first and last number of each, rising.
    runs: VecDeque<(u32, u32)>,
    /// Datagrams below this are ignored. Their sender has sent again whatever they held.
    floor: u32,
    pub highest: u32,
    /// The highest that must be acknowledged, and when it arrived.
    latest: (u32, Time),
    /// The highest that has been.
    acknowledged: u32,
    pub rebuilt: u8,
    pub ack_due: Time,
    pub why: (Haste, bool),
    /// The other end will soon ask again unless it gets the next acknowledgement.
    pub is_awaited: bool,
    /// See [`crate::lag::Lag::hold`].
    pub hold: Duration,
    /// When it last cut that hold short for a caller.
    last_cut: Time,
    prompt_bytes: usize,
    listed: Vec<u8>,
}

impl Default for Received {
    fn default() -> Self {
        Self {
            runs: VecDeque::new(),
            floor: 1,
            highest: 0,
            latest: (0, Time(0)),
            acknowledged: 0,
            rebuilt: 0,
            ack_due: Time::NEVER,
            why: (Haste::Lazy, false),
            is_awaited: false,
            hold: Duration::ZERO,
            last_cut: Time(0),
            prompt_bytes: 0,
            listed: Vec::new(),
        }
    }
}

impl Received {
    pub fn is_new(&self, number: u32) -> bool {
        let run = || self.runs.get(self.runs.partition_point(|run| run.1 < number));
        number >= self.floor && (number > self.highest || run().is_none_or(|run| number < run.0))
    }

    /// Records a datagram that [is new](Self::is_new). Returns whether it came in turn.
    pub fn insert(&mut self, number: u32) -> bool {
        let is_in_turn = number - 1 == self.highest;
        self.highest = self.highest.max(number);
        if let Some(latest) = self.runs.back_mut().filter(|run| run.1 == number - 1) {
            latest.1 = number;
            return is_in_turn;
        }
        let place = self.runs.partition_point(|run| run.1 < number);
        let next = self.runs.get(place).filter(|next| next.0 - 1 == number).copied();
        let last = next.and_then(|_| self.runs.remove(place)).map_or(number, |next| next.1);
        match place.checked_sub(1).map(|place| &mut self.runs[place]).filter(|run| run.1 + 1 == number) {
            Some(previous) => previous.1 = last,
            None => self.runs.insert(place, (number, last)),
        }
        if self.runs.len() > MAX_RUNS {
            self.raise_floor(self.runs[1].0);
        }
        is_in_turn
    }

    pub fn raise_floor(&mut self, floor: u32) {
        self.floor = self.floor.max(floor);
        while self.runs.pop_front_if(|run| run.1 < floor).is_some() {}
    }

    /// Notes a datagram that must be acknowledged.
    pub fn owe_ack(&mut self, now: Time, number: u32, bytes: usize, haste: Haste) {
        self.latest = self.latest.max((number, now));
        self.is_awaited |= haste.is_awaited();
        self.prompt_bytes += if haste == Haste::Prompt { bytes } else { 0 };
        self.hurry(now, haste);
    }

    /// Has the next acknowledgement leave as soon as `haste` says.
    pub fn hurry(&mut self, now: Time, haste: Haste) {
        let Some(delay) = haste.delay() else { return };
        let due = match haste {
            Haste::Prompt if self.prompt_bytes >= PLENTY => now,
            _ if haste == Haste::Prompt || self.hold.is_zero() => now + delay,
            // It takes the replies along, and any calls. Those would draw another at once, so it is once in a hold.
            Haste::Soon => {
                let due = (now + delay + hold_of_replies(self.hold)).max(self.last_cut.min(now) + self.hold);
                if due < self.ack_due {
                    self.last_cut = due;
                }
                due
            }
            _ => now + delay + self.hold,
        };
        if due < self.ack_due { self.why = (haste, false); }
        self.ack_due = self.ack_due.min(due);
    }

    /// Whether a datagram that must be acknowledged has not been yet.
    pub fn owes_ack(&self) -> bool {
        self.ack_due != Time::NEVER || self.latest.0 > self.acknowledged
    }

    /// The acknowledgement for a datagram that is leaving.
    pub fn ack(&mut self, now: Time) -> Ack<'_> {
        (self.ack_due, self.is_awaited, self.prompt_bytes) = (Time::NEVER, false, 0);
        self.acknowledged = self.highest;
        let mut above = None;
        self.listed.clear();
        for &(first, last) in self.runs.iter().rev().take(LISTED_RUNS) {
            if let Some(above) = above.replace(first) {
                (above - last - 1).put(&mut self.listed);
            }
            (last - first.max(self.floor) + 1).put(&mut self.listed);
        }
        let delay = (now.0.saturating_sub(self.latest.1.0) / 1000).try_into().unwrap_or(u32::MAX);
        Ack { highest: self.highest, delay, rebuilt: self.rebuilt, runs: self.listed[..].into() }
    }
}
