//! The datagrams that have been sent, until each is known to have arrived or been lost.

use std::collections::VecDeque;
use std::time::Duration;

use grano_vat::{Purpose, Time};
use smallvec::SmallVec;

use crate::datagram::Ack;
use crate::haste::Haste;
use crate::outbox::{Piece, Span};
use crate::rtt::{Rtt, nanos};

/// Timers on a busy node are no finer than this.
const GRANULARITY: Duration = Duration::from_millis(1);
/// A datagram may be this late, or a round trip, on a path that has been seen to reorder so much.
const REORDERING: Duration = Duration::from_millis(40);
/// Probes slow down no further, so that a link comes back promptly after an outage.
const LONGEST_PROBE_GAP: Duration = Duration::from_millis(250);
/// With this many datagrams in flight a link is not quiet, and no more are acknowledged lazily.
const FEW: usize = 16;

pub struct Sent {
    pub number: u32,
    pub at: Time,
    pub size: usize,
    /// What it counts for in the window, with any parity that followed it.
    pub charge: usize,
    pub pieces: SmallVec<[Piece; 1]>,
    /// The pieces that it has given up to a probe. It may have carried them all the same.
    pub lent: Vec<Span>,
    pub haste: Haste,
    /// When its acknowledgement is due, less the round trip.
    pub due: Time,
    /// How long it may wait to be rebuilt.
    pub parity_delay: Duration,
    pub kind: Kind,
}

impl Sent {
    pub fn has_parity(&self) -> bool {
        !self.parity_delay.is_zero()
    }

    fn is_upkeep(&self) -> bool {
        self.pieces.iter().all(|piece| piece.purpose == Purpose::Upkeep)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Data,
    /// It was sent outside the window.
    Express,
    /// It was sent into silence, with the oldest pieces.
    Probe,
    MtuProbe,
}

#[derive(Default)]
pub struct Flight {
    /// By number. Datagrams that need no acknowledgement are left out.
    sent: VecDeque<Sent>,
    /// The numbers lately given up for lost, and when.
    lost: VecDeque<(u32, Time)>,
    highest_arrived: u32,
    /// By how many eighths of a round trip more than one the path has been seen to reorder.
    reordering: u32,
    /// Probes since anything arrived, and when the last was sent.
    pub probes: u32,
    last_probe: Time,
    /// See [`crate::lag::Lag::patience`].
    pub patience: Duration,
    /// See [`crate::queue::Queue::least_silence`].
    pub least_silence: Duration,
    /// On a patient link, the time between probes. While anybody waits they begin at a tenth of that.
    pub patient_gap: Duration,
}

impl Flight {
    pub fn push(&mut self, sent: Sent) {
        self.sent.push_back(sent);
    }

    pub fn trim(&mut self) {
        self.sent.shrink_to(2);
        self.lost.shrink_to_fit();
    }

    pub fn last_mut(&mut self) -> Option<&mut Sent> {
        self.sent.back_mut()
    }

    /// The first datagram that is waiting for its acknowledgement.
    pub fn oldest(&self) -> Option<&Sent> {
        self.sent.iter().find(|sent| sent.kind != Kind::MtuProbe)
    }

    pub fn has_few(&self) -> bool {
        self.sent.len() < FEW
    }

    /// When an acknowledgement is first due, less the round trip, and the place of its datagram.
    pub fn first_due(&self) -> Option<(Time, usize)> {
        let (mut first, mut left) = ((Time::NEVER, 0), FEW + 1);
        for (place, sent) in self.sent.iter().enumerate() {
            if left == 0 || first.0 <= sent.at {
                break;
            } else if sent.kind != Kind::MtuProbe {
                (first, left) = (if sent.due < first.0 { (sent.due, place) } else { first }, left - 1);
            }
        }
        (left <= FEW).then_some(first)
    }

    /// The other end has spoken without acknowledging these, which should have reached it if they left by `then`.
    pub fn miss_unhurried(&mut self, then: Time) {
        if self.sent.front().is_none_or(|first| first.at > then) {
            return;
        }
        let patience = self.patience.max(self.least_silence);
        let old = self.sent.iter().take(FEW).filter(|sent| sent.kind != Kind::MtuProbe);
        let old = old.take_while(|sent| sent.at + patience <= then);
        // If an awaited one is missing too, this may be a queue, which only its round trip can show.
        if let Some(last) = old.take_while(|sent| !sent.haste.is_awaited()).last() {
            self.highest_arrived = self.highest_arrived.max(last.number + 1);
        }
    }

    /// Gives up the pieces that left since `then` with no parity, the latest first, as far as they fit in `room`.
    pub fn recall_uncovered(&mut self, then: Time, mut room: usize) -> SmallVec<[Piece; 1]> {
        let recent = self.sent.iter_mut().rev().take(FEW).take_while(|sent| sent.at >= then);
        let uncovered = recent.filter(|sent| !sent.has_parity());
        let mut fits = |piece: &mut Piece| {
            let left = room.checked_sub(piece.len()).filter(|_| piece.purpose > Purpose::Upkeep);
            left.map(|left| room = left).is_some()
        };
        let mut pieces = SmallVec::new();
        for sent in uncovered {
            for mut piece in std::mem::take(&mut sent.pieces) {
                if fits(&mut piece) { &mut pieces } else { &mut sent.pieces }.push(piece);
            }
        }
        pieces
    }

    /// The lowest number whose arrival would still be news.
    pub fn floor(&self) -> Option<u32> {
        self.lost.front().map(|lost| lost.0).or(self.sent.front().map(|sent| sent.number))
    }

    /// Passes on the datagrams that an acknowledgement is the first to cover, roughly the latest first.
    pub fn acknowledge(&mut self, ack: &Ack<'_>, mut arrived: impl FnMut(&Sent)) {
        let floor = self.floor().unwrap_or(u32::MAX);
        for (first, last) in ack.runs().take_while(|run| run.1 >= floor) {
            self.highest_arrived = self.highest_arrived.max(last);
            let start = self.sent.partition_point(|sent| sent.number < first);
            let end = self.sent.partition_point(|sent| sent.number <= last);
            (start..end).rev().for_each(|place| arrived(&self.sent[place]));
            // Setting up a drain costs more than the one or two datagrams that usually go.
            match start {
                0 => (0..end).for_each(|_| drop(self.sent.pop_front())),
                _ => drop(self.sent.drain(start..end)),
            }
            if self.lost.is_empty() {
                continue;
            }
            let start = self.lost.partition_point(|lost| lost.0 < first);
            let end = self.lost.partition_point(|lost| lost.0 <= last);
            if self.lost.drain(start..end).len() > 0 {
                self.reordering = (self.reordering + 1).min(REORDERING.as_millis() as u32);
            }
        }
    }

    /// When the first datagram counts as lost, if a later one has arrived. This is TCP's RACK.
    fn loss_time(&self, rtt: &Rtt) -> Option<Time> {
        let first = self.sent.front().filter(|first| first.number < self.highest_arrived)?;
        Some(first.at + rtt.smoothed.max(rtt.latest()) + self.slack(rtt) + first.parity_delay)
    }

    /// Round trips are measured on the datagrams that pass the others, so a short one does not bound the rest.
    fn slack(&self, rtt: &Rtt) -> Duration {
        ((rtt.smoothed / 8).max(GRANULARITY) * (1 + self.reordering)).min(rtt.smoothed.max(REORDERING))
    }

    pub fn next_lost(&mut self, now: Time, rtt: &Rtt) -> Option<Sent> {
        while self.lost.front().is_some_and(|lost| now - lost.1 > 2 * rtt.smoothed + self.slack(rtt)) {
            self.lost.pop_front();
        }
        self.loss_time(rtt).filter(|&time| time <= now)?;
        self.sent.pop_front().inspect(|sent| self.lost.push_back((sent.number, now)))
    }

    /// When to stop waiting in silence, and send something that must be acknowledged.
    fn probe_time(&self, rtt: &Rtt) -> Option<Time> {
        let since = if self.probes == 0 { self.first_due()?.0 } else { self.last_probe };
        let (patience, least_silence) = (nanos(self.patience), nanos(self.least_silence));
        let usual = nanos(rtt.smoothed) + (4 * nanos(rtt.variation)).max(2 * nanos(GRANULARITY));
        let gap = nanos(self.patient_gap);
        let longest = || (nanos(LONGEST_PROBE_GAP).max(usual) + patience / 2).max(least_silence).max(gap);
        let is_only_upkeep = gap > 0 && self.has_few() && self.sent.iter().all(Sent::is_upkeep);
        let wait = (usual + patience).max(least_silence).max(if is_only_upkeep { gap } else { gap / 10 });
        let wait = if self.probes == 0 { wait } else { (wait << self.probes.min(8)).min(longest()) };
        Some(Time(since.0.saturating_add(wait)))
    }

    /// If a probe is due, gives up the pieces of the datagram that has the oldest, for the probe to carry.
    pub fn start_probe(&mut self, now: Time, rtt: &Rtt) -> Option<SmallVec<[Piece; 1]>> {
        self.probe_time(rtt).filter(|&time| time <= now && self.loss_time(rtt).is_none())?;
        (self.probes, self.last_probe) = (self.probes + 1, now);
        // Earlier ones that were in no hurry have probably arrived.
        let overdue = self.first_due().filter(|_| self.probes == 1).map_or(0, |(_, place)| place);
        let first = self.sent.iter_mut().skip(overdue).filter(|sent| !sent.pieces.is_empty());
        let first = first.min_by_key(|sent| sent.pieces.iter().map(Piece::order).min());
        let Some(first) = first else { return Some(SmallVec::new()) };
        first.lent = first.pieces.iter().map(Piece::span).collect();
        Some(std::mem::take(&mut first.pieces))
    }

    /// Drops the probes' copies of what has arrived. On a slow path they could otherwise take every turn.
    pub fn drop_copies(&mut self, arrived: &[Span]) {
        self.sent.iter_mut().for_each(|sent| sent.pieces.retain(|piece| !piece.is_within(arrived)));
    }

    /// Gives up the pieces of the probes that are still on their way.
    pub fn recall_probes(&mut self) -> SmallVec<[Piece; 1]> {
        let probes = self.sent.iter_mut().filter(|sent| sent.kind == Kind::Probe);
        probes.flat_map(|probe| std::mem::take(&mut probe.pieces)).collect()
    }

    pub fn deadline(&self, rtt: &Rtt) -> Time {
        self.loss_time(rtt).or_else(|| self.probe_time(rtt)).unwrap_or(Time::NEVER)
    }
}
