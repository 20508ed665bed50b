//! A link's first batches, sent with its first hello, so that a stranger costs no round trip.
//!
//! The host's beacon comes with a certificate, and stands in for an echo: it was born before the recipient had it.
//! The flight may be replayed, or reach two processes. So it holds only redemptions and what is piped on them,
//! which a certificate lets run once, and its failures are doubted until the host shows where it went.

use std::time::Duration;

use grano_wire::{Beacon, Error, ErrorKind, Frame, Target, Time, each};

use crate::config::drift;
use crate::host::{Declined, Host};
use crate::link::flight::{Doubt, Flight, HeardBeacon};
use crate::link::log::{Cursor, Transmit};
use crate::link::state::Link;
use crate::rules::{Rule, mark};
use crate::shared::beacons::BEACONS_IN_LEASE;

/// The most that the header adds to a batch of a flight, besides the histories of earlier ones.
const HEADER_BYTES: usize = 48;

/// The host.
impl<H: Host> Link<H> {
    /// Keeps a node that could hand our objects off up to date, in the batch that is about to be sealed.
    #[inline]
    pub(crate) fn write_beacon(&mut self, now: Time) {
        let (sent, lease) = (self.meeting.beacon_sent, self.node.config.lease);
        let may_be_old = sent == Time(0) || now - sent >= lease / BEACONS_IN_LEASE;
        if may_be_old
            && !self.exports.is_empty()
            && self.terms.is_some()
            && let Some((beacon, birth)) = self.node.beacons.lock().newest(now, lease)
            && std::mem::replace(&mut self.meeting.beacon_sent, birth) != birth
        {
            self.log.write_first(&Frame::Beacon { beacon });
        }
    }

    /// The other side's flight has made the link, under a beacon of that birth.
    pub(crate) fn take_flight(&mut self, birth: Time, lease: Duration) {
        self.lease.renew(if Rule::LeaseFromBeacon.holds() { birth } else { self.host.now() }, lease);
        self.meeting.taken = Some(birth);
    }
}

/// The giver.
impl<H: Host> Link<H> {
    pub(crate) fn on_beacon(&mut self, batch: u64, beacon: Beacon) {
        if let Some(terms) = self.terms.filter(|_| self.meeting.beacon.is_none_or(|it| it.batch < batch)) {
            self.meeting.beacon =
                Some(HeardBeacon { beacon, batch, until: self.last_tick + terms.lease / 2 });
        }
    }

    /// What goes with a certificate for the other node's object. A flight to a dead host takes long to fail.
    #[inline]
    pub(crate) fn beacon_of(&self) -> Option<Beacon> {
        self.meeting.beacon.filter(|it| self.last_tick < it.until).map(|it| it.beacon)
    }
}

/// The recipient.
impl<H: Host> Link<H> {
    /// Lets a link begin with a first flight, unless a hello of it has left already.
    #[inline]
    pub(crate) fn prepare_flight(&mut self, beacon: Option<Beacon>) {
        let lease = self.node.config.lease;
        if self.terms.is_none() && self.lease.last_stamp == Time(0) && self.meeting.flight.is_none() {
            self.meeting.flight =
                beacon.map(|it| Flight::new(it, self.host.now() + lease + drift(lease)).into());
        }
    }

    pub(crate) fn transmit_early(&mut self, cursor: &mut Cursor, room: usize) -> Option<(Beacon, Transmit)> {
        if self.terms.is_some() || !self.is_open() {
            return None;
        }
        let (beacon, log) = (self.meeting.flight.as_ref()?.beacon, &self.log);
        if cursor.sent == log.sealed && log.open_len() + log.latest_histories().len() + HEADER_BYTES <= room {
            let doubts = self.doubts_about_open_batch()?;
            self.meeting.flight.as_mut()?.doubts.extend(doubts);
            self.seal(self.host.now(), 0);
        }
        let batch = self.log.after(cursor.sent).filter(|batch| batch.bytes.len() <= room)?;
        cursor.sent = batch.number;
        Some((beacon, batch.clone()))
    }

    /// The questions of the open batch, if that may go in a first flight.
    fn doubts_about_open_batch(&self) -> Option<Vec<Doubt>> {
        let (flight, frames) =
            (self.meeting.flight.as_ref()?, self.log.plain_frames().filter(|_| !self.has_chunk())?);
        let mut doubts = Vec::<Doubt>::new();
        for frame in each(frames) {
            let (number, target, is_call, deadline) = match frame.ok()? {
                Frame::Name { .. } => continue,
                Frame::Call { number, target, asked, options, .. } => {
                    (number, target, asked.is_some(), options.deadline)
                }
                _ => return None,
            };
            // The host counts it from the beacon's birth, so a short one would be over already.
            if deadline.is_some_and(|deadline| deadline.at < flight.fence) && Rule::NoDeadlineInFlight.holds()
            {
                return None;
            }
            let redemption = match target {
                Target::Answer(on) => {
                    flight.doubts.iter().chain(&doubts).find(|it| it.question == on)?.redemption
                }
                Target::Export(_) if Rule::OnlyRedemptionsInFlight.holds() => return None,
                Target::Redeem | Target::Export(_) => number,
            };
            doubts.extend(is_call.then_some(Doubt { question: number, redemption, failure: None }));
        }
        Some(doubts)
    }

    /// The other side has answered for the first time, and has said whether our flight made its link.
    pub(crate) fn land_flight(&mut self, was_taken: bool, now: Time) {
        let was_taken = was_taken && self.log.sealed > 0;
        if self.dial.sponsor.is_some() {
            let is_fast = was_taken && !self.log.has_unsealed_hand_off();
            *if is_fast { &mut self.totals.meetings_fast } else { &mut self.totals.meetings_slow } += 1;
        }
        let Some(flight) = &mut self.meeting.flight else { return };
        if was_taken {
            // It may be delivering already, so the fence applies as if we had echoed.
            self.lease.pulse(now);
            flight.doubts.clear();
        } else {
            self.log.add_echo(now, self.lease.pulse(now));
        }
    }

    /// Keeps back the failure of a question that may have run elsewhere. Returns whether it has.
    pub(crate) fn doubt_failure(&mut self, batch: u64, question: u64, error: &Error) -> bool {
        let doubts = self.meeting.flight.iter_mut().flat_map(|flight| &mut flight.doubts);
        let Some(doubt) =
            doubts.filter(|_| Rule::DoubtFlightFailures.holds()).find(|it| it.question == question)
        else {
            return false;
        };
        // Only the process that has just spent the certificate gets as far as its gates.
        if doubt.redemption == question && error.kind() == ErrorKind::Revoked {
            self.end_doubt(question);
            return false;
        }
        mark("a failure of a first flight was doubted");
        doubt.failure = Some((error.clone(), batch));
        true
    }

    /// Once a refusal has been noted, its host starts later messages. For one that is still kept back, that could leave
    /// a gap which its caller never learns of.
    pub(crate) fn break_before_noting_doubts(&mut self) {
        let Some(flight) = &self.meeting.flight else { return };
        let is_hidden = |(error, batch): &(Error, u64)| error.is_refusal() && *batch <= self.arrivals.through;
        let is_open =
            |redemption| flight.doubts.iter().any(|it| it.question == redemption && it.failure.is_none());
        let hidden = flight
            .doubts
            .iter()
            .filter(|it| it.failure.as_ref().is_some_and(is_hidden) && is_open(it.redemption));
        let sessions =
            hidden.filter_map(|it| Some(self.sessions.id(self.questions.get(it.question)?.session)));
        for session in sessions.collect::<Vec<_>>() {
            self.break_session(session, "a call was refused that may have run on an earlier link");
        }
    }

    /// A certificate has been spent on this link, so nothing that was piped on it runs anywhere else.
    #[inline]
    pub(crate) fn end_doubt(&mut self, redemption: u64) {
        let Some(flight) = &mut self.meeting.flight else { return };
        let ended: Vec<_> = flight.doubts.extract_if(.., |it| it.redemption == redemption).collect();
        for Doubt { question, failure, .. } in ended {
            failure.into_iter().for_each(|(error, _)| self.take_failure(question, &error));
        }
    }

    /// Whether no break may be reported yet, since another process may still deliver the link's flight.
    pub(crate) fn awaits_flight(&self) -> bool {
        self.meeting.flight.as_ref().is_some_and(|it| it.may_run_elsewhere(self.host.now()))
            && Rule::FlightFence.holds()
    }

    /// Reports what has waited for a flight's fence.
    pub(crate) fn tick_flight(&mut self) {
        if self.meeting.flight.is_none() || self.awaits_flight() {
            return;
        }
        let flight = self.meeting.flight.as_mut().expect("just seen");
        let unreported = std::mem::take(&mut flight.unreported);
        let failed = flight.doubts.iter().filter(|it| it.question == it.redemption);
        let failed: Vec<_> = failed.filter_map(|it| Some((it.question, it.failure.clone()?.0))).collect();
        flight.doubts.retain(|it| self.questions.get(it.question).is_some());
        if flight.doubts.is_empty() && self.terms.is_some() {
            self.meeting.flight = None;
        }
        for session in unreported {
            self.sessions.find(session).into_iter().for_each(|s| self.report(s));
        }
        failed.into_iter().for_each(|(question, error)| self.fail_in_doubt(question, &error));
    }

    /// Fails a redemption, and all that was piped on it.
    fn fail_in_doubt(&mut self, redemption: u64, error: &Error) {
        let Some(question) = self.answered(redemption) else { return };
        let pipe = question.pipe.expect("a redemption is pipelined");
        self.end_redemption(&pipe, false);
        let unknown = Error::new(ErrorKind::OutcomeUnknown, error.message());
        let piped =
            self.take_back(pipe.messages).into_iter().filter_map(|Declined { message, .. }| message.caller);
        for caller in [question.caller].into_iter().chain(piped) {
            self.host.complete(caller, Err(unknown.clone()), None);
        }
    }
}
