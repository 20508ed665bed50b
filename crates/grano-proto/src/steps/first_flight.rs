//! A link's first batches, sent with its first hello, so that a stranger costs no round trip.
//!
//! The host's beacon comes with a certificate, and stands in for an echo: it was born before the recipient had it.
//! The flight may be replayed, or reach two processes. So it holds only redemptions and what is piped on them,
//! which a certificate lets run once, and its failures are doubted until the host shows where it went.

use grano_wire::{Beacon, Error, ErrorKind, Frame, PublicKey, Target, Time, each};

use crate::config::drift;
use crate::endpoint::Endpoint;
use crate::host::{Declined, Host};
use crate::ids::LinkId;
use crate::link::flight::{Doubt, Flight, HeardBeacon};
use crate::link::log::{Cursor, Transmit};
use crate::rules::{Rule, mark};
use crate::steps::handshake::parse;

/// The most that the header adds to a batch of a flight, besides the histories of earlier ones.
const HEADER_BYTES: usize = 48;

/// The host.
impl<H: Host> Endpoint<H> {
    /// Whether the transport should make a beacon, and pass it to [`Self::add_beacon`].
    pub fn needs_beacon(&self) -> bool {
        self.beacons.spare.is_none()
    }

    /// Nobody else may know it yet.
    pub fn add_beacon(&mut self, beacon: Beacon) {
        self.beacons.spare = Some(beacon);
    }

    /// Whether a beacon's secret is still needed.
    pub fn has_beacon(&self, beacon: Beacon) -> bool {
        self.beacons.spare == Some(beacon) || self.beacons.birth(beacon).is_some()
    }

    /// Keeps a node that could hand our objects off up to date, in the batch that is about to be sealed.
    #[inline]
    pub(crate) fn write_beacon(&mut self, l: u32, now: Time) {
        let link = &mut self.links[l];
        if !link.exports.is_empty()
            && link.terms.is_some()
            && let Some((beacon, birth)) = self.beacons.newest(now, self.config.lease)
            && std::mem::replace(&mut link.meeting.beacon_sent, birth) != birth
        {
            link.log.write_first(&Frame::Beacon { beacon });
        }
    }

    /// Makes a link at once, for a hello that `remote` has sent under `beacon`. Otherwise it gets an offer.
    pub fn take_flight(
        &mut self,
        remote: PublicKey,
        hello: &[u8],
        beacon: Beacon,
    ) -> Option<(LinkId, Cursor)> {
        let (hello, birth, now) = (parse(hello).ok()?, self.beacons.birth(beacon)?, self.host.now());
        let age = hello.lease.min(self.config.lease);
        if hello.knows != 0
            || self.is_closing
            || now - birth > age / 2 && Rule::FreshBeacon.holds()
            || self.current.contains_key(&remote) && Rule::FlightFindsNoLink.holds()
            || self.beacons.has_answered(hello.nonce) && Rule::FlightOnce.holds()
        {
            mark("a first flight was turned down");
            return None;
        }
        let attached = self.attach(remote, &hello);
        self.settle();
        let (link, cursor) = attached.ok()?;
        mark("a first flight was taken");
        let it = &mut self.links[link.0.slot];
        it.lease.renew(if Rule::LeaseFromBeacon.holds() { birth } else { now }, age);
        it.meeting.taken = Some(birth);
        Some((link, cursor))
    }
}

/// The giver.
impl<H: Host> Endpoint<H> {
    pub(crate) fn on_beacon(&mut self, l: u32, batch: u64, beacon: Beacon) {
        let link = &mut self.links[l];
        if let Some(terms) = link.terms.filter(|_| link.meeting.beacon.is_none_or(|it| it.batch < batch)) {
            link.meeting.beacon =
                Some(HeardBeacon { beacon, batch, until: self.last_tick + terms.lease / 2 });
        }
    }

    /// What goes with a certificate for the other node's object. A flight to a dead host takes long to fail.
    #[inline]
    pub(crate) fn beacon_of(&self, l: u32) -> Option<Beacon> {
        self.links[l].meeting.beacon.filter(|it| self.last_tick < it.until).map(|it| it.beacon)
    }
}

/// The recipient.
impl<H: Host> Endpoint<H> {
    /// Lets a link begin with a first flight, unless a hello of it has left already.
    #[inline]
    pub(crate) fn prepare_flight(&mut self, l: u32, beacon: Option<Beacon>) {
        let (link, lease) = (&mut self.links[l], self.config.lease);
        if link.terms.is_none() && link.lease.last_stamp == Time(0) && link.meeting.flight.is_none() {
            link.meeting.flight =
                beacon.map(|it| Flight::new(it, self.host.now() + lease + drift(lease)).into());
        }
    }

    /// The next batch of a link's first flight, and its beacon, unless the rest must wait for an answer. It has at
    /// most `room` bytes.
    pub fn transmit_early(
        &mut self,
        link: LinkId,
        cursor: &mut Cursor,
        room: usize,
    ) -> Option<(Beacon, Transmit)> {
        let l = self.served(link).filter(|&l| self.links[l].terms.is_none() && self.links[l].is_open())?;
        let (beacon, log) = (self.links[l].meeting.flight.as_ref()?.beacon, &self.links[l].log);
        if cursor.sent == log.sealed && log.open_len() + log.latest_histories().len() + HEADER_BYTES <= room {
            let doubts = self.doubts_about_open_batch(l)?;
            self.links[l].meeting.flight.as_mut()?.doubts.extend(doubts);
            self.seal(l, self.host.now(), 0);
        }
        let batch = self.links[l].log.after(cursor.sent).filter(|batch| batch.bytes.len() <= room)?;
        cursor.sent = batch.number;
        Some((beacon, batch.clone()))
    }

    /// The questions of the open batch, if that may go in a first flight.
    fn doubts_about_open_batch(&self, l: u32) -> Option<Vec<Doubt>> {
        let link = &self.links[l];
        let (flight, frames) =
            (link.meeting.flight.as_ref()?, link.log.plain_frames().filter(|_| !self.has_chunk(l))?);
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
    pub(crate) fn land_flight(&mut self, l: u32, was_taken: bool, now: Time) {
        let link = &mut self.links[l];
        let was_taken = was_taken && link.log.sealed > 0;
        if link.sponsor.is_some() {
            let is_fast = was_taken && !link.log.has_unsealed_hand_off();
            *if is_fast { &mut self.totals.meetings_fast } else { &mut self.totals.meetings_slow } += 1;
        }
        let Some(flight) = &mut link.meeting.flight else { return };
        if was_taken {
            // It may be delivering already, so the fence applies as if we had echoed.
            link.lease.pulse(now);
            flight.doubts.clear();
        } else {
            link.log.add_echo(now, link.lease.pulse(now));
        }
    }

    /// Keeps back the failure of a question that may have run elsewhere. Returns whether it has.
    pub(crate) fn doubt_failure(&mut self, l: u32, batch: u64, question: u64, error: &Error) -> bool {
        let doubts = self.links[l].meeting.flight.iter_mut().flat_map(|flight| &mut flight.doubts);
        let Some(doubt) =
            doubts.filter(|_| Rule::DoubtFlightFailures.holds()).find(|it| it.question == question)
        else {
            return false;
        };
        // Only the process that has just spent the certificate gets as far as its gates.
        if doubt.redemption == question && error.kind() == ErrorKind::Revoked {
            self.end_doubt(l, question);
            return false;
        }
        mark("a failure of a first flight was doubted");
        doubt.failure = Some((error.clone(), batch));
        true
    }

    /// The host takes an acknowledgement to mean that a refusal has been heard, and then starts later messages.
    /// For one that is still kept back, that could leave a gap which its caller never learns of.
    #[inline]
    pub(crate) fn break_before_acknowledging_doubts(&mut self, l: u32) {
        let link = &self.links[l];
        let Some(flight) = &link.meeting.flight else { return };
        let is_hidden = |(error, batch): &(Error, u64)| error.is_refusal() && *batch <= link.arrivals.through;
        let is_open =
            |redemption| flight.doubts.iter().any(|it| it.question == redemption && it.failure.is_none());
        let hidden = flight
            .doubts
            .iter()
            .filter(|it| it.failure.as_ref().is_some_and(is_hidden) && is_open(it.redemption));
        let sessions =
            hidden.filter_map(|it| Some(self.session_id(link.questions.get(it.question)?.session)));
        for session in sessions.collect::<Vec<_>>() {
            self.break_session(session, "a call was refused that may have run on an earlier link");
        }
    }

    /// A certificate has been spent on this link, so nothing that was piped on it runs anywhere else.
    #[inline]
    pub(crate) fn end_doubt(&mut self, l: u32, redemption: u64) {
        let Some(flight) = &mut self.links[l].meeting.flight else { return };
        let ended: Vec<_> = flight.doubts.extract_if(.., |it| it.redemption == redemption).collect();
        for Doubt { question, failure, .. } in ended {
            failure.into_iter().for_each(|(error, _)| self.take_failure(l, question, &error));
        }
    }

    /// Whether no break may be reported yet, since another process may still deliver the link's flight.
    pub(crate) fn awaits_flight(&self, l: u32) -> bool {
        self.links[l].meeting.flight.as_ref().is_some_and(|it| it.may_run_elsewhere(self.host.now()))
            && Rule::FlightFence.holds()
    }

    /// Reports what has waited for a flight's fence.
    pub(crate) fn tick_flight(&mut self, l: u32) {
        if self.links[l].meeting.flight.is_none() || self.awaits_flight(l) {
            return;
        }
        let link = &mut self.links[l];
        let flight = link.meeting.flight.as_mut().expect("just seen");
        let unreported = std::mem::take(&mut flight.unreported);
        let failed = flight.doubts.iter().filter(|it| it.question == it.redemption);
        let failed: Vec<_> = failed.filter_map(|it| Some((it.question, it.failure.clone()?.0))).collect();
        flight.doubts.retain(|it| link.questions.get(it.question).is_some());
        if flight.doubts.is_empty() && link.terms.is_some() {
            link.meeting.flight = None;
        }
        for session in unreported {
            self.sessions.find(session).into_iter().for_each(|s| self.report(s));
        }
        failed.into_iter().for_each(|(question, error)| self.fail_in_doubt(l, question, &error));
    }

    /// Fails a redemption, and all that was piped on it.
    fn fail_in_doubt(&mut self, l: u32, redemption: u64, error: &Error) {
        let Some(question) = self.answered(l, redemption) else { return };
        let pipe = question.pipe.expect("a redemption is pipelined");
        self.end_redemption(&pipe, false);
        let unknown = Error::new(ErrorKind::OutcomeUnknown, error.message());
        let piped = self
            .take_back(l, pipe.messages)
            .into_iter()
            .filter_map(|Declined { message, .. }| message.caller);
        for caller in [question.caller].into_iter().chain(piped) {
            self.host.complete(caller, Err(unknown.clone()), None);
        }
    }
}
