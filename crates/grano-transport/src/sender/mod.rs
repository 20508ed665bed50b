//! The half of a connection that sends: what goes into each datagram, and when.

mod precautions;

use std::time::Duration;

use grano_vat::wire::{Record, put};
use grano_vat::{Cursor, TICK, Time};
use smallvec::SmallVec;

use crate::census::{Census, PacketCause};
use crate::congestion::Congestion;
use crate::datagram::{Ack, BASE_SIZE, Body, Header, Item, PARITY_OVERHEAD, PIECE_OVERHEAD, Seal};
use crate::flight::{Flight, Kind, Sent};
use crate::haste::Haste;
use crate::lag::Lag;
use crate::link::Link;
use crate::loss::{Loss, Pool};
use crate::mtu::Mtu;
use crate::noise::Key;
use crate::outbox::{Outbox, Piece};
use crate::parity::Group;
use crate::queue::Queue;
use crate::reading::PathReading;
use crate::reassembly::Held;
use crate::received::Received;
use crate::rtt::{Rtt, nanos};
use crate::secret::{Secret, Versions};
use crate::socket::Train;
use crate::stall::Stall;

/// How long parity waits for more datagrams to cover: after a hand-off's, and after any other. The first ends by the
/// next tick of a busy node on long paths.
const URGENT_PARITY_DELAY: Duration = Duration::from_micros(600);
const PARITY_DELAY: Duration = Duration::from_millis(4);
/// For more than these at once, parity costs little and a loss is likely.
const FEW_DATAGRAMS: usize = 3;
/// What a hand-off's datagram may repeat of earlier ones.
const RECALL_BYTES: usize = 600;
/// What hand-offs may have in flight beyond the window.
const EXPRESS_BYTES: usize = 16 << 10;
/// What is taken from the link at once. The rest waits there, where small frames can pass large ones.
const PULL_BYTES: usize = 64 << 10;
const CHUNKS_IN_WINDOW: usize = 8;
/// What one connection may send before the others get their turn.
const TURN_BYTES: usize = 256 << 10;
/// Room for all that a datagram on a quiet link has besides its pieces.
const HEADROOM: usize = 160;
/// A datagram with less room than this is full.
const SCRAP: usize = 64;
/// How often a sender that is behind with its link's batches adds a pulse to them.
const PULSE_GAP: Duration = Duration::from_millis(100);
/// This many unanswered probes are an outage, which says nothing about how much the path loses or carries.
const OUTAGE: u32 = 3;

/// What all of a node's senders share.
pub struct Shared {
    pub secret: Secret,
    /// For the versions of batches, which the other node sees.
    versions: Versions,
    /// How far behind this node is.
    pub lag: Duration,
    pub pool: Pool,
    pub held: Held,
    pub lost: u64,
    /// Sealed datagrams.
    pub sent: Census<u64>,
}

impl Shared {
    pub fn new(random: [u8; 32]) -> Self {
        let (lag, pool, held) = Default::default();
        let secret = Secret::new(random);
        let versions = secret.versions();
        Self { secret, versions, lag, pool, held, lost: 0, sent: Census::default() }
    }

    /// A batch keeps its version when its connection moves, and the limit on what is held is the node's.
    pub fn sibling(&self, random: [u8; 32]) -> Self {
        Self { versions: self.versions.clone(), held: self.held.clone(), ..Self::new(random) }
    }
}

/// What a sender works with for one turn.
pub struct Turn<'a> {
    pub now: Time,
    pub train: Train<'a>,
    pub received: &'a mut Received,
    pub shared: &'a mut Shared,
}

pub struct Sender {
    key: Key,
    /// That of the last datagram.
    header: Header,
    /// How far it has got through the link's batches. `None` while another connection carries them.
    cursor: Option<Cursor>,
    /// The link may have batches to give.
    has_more: bool,
    /// When it last had none left.
    pub emptied: Time,
    /// A hand-off has been flushed since the last turn.
    has_hand_off: bool,
    next_pulse: Time,
    outbox: Outbox,
    /// What the next datagram must say.
    pub notice: Option<Item<'static>>,
    flight: Flight,
    express: usize,
    pub rtt: Rtt,
    congestion: Congestion,
    mtu: Mtu,
    loss: Loss,
    stall: Stall,
    pub lag: Lag,
    queue: Queue,
    /// The other end's count of datagrams that it rebuilt, and the acknowledgement that gave it.
    rebuilt: (u8, u32),
    /// The losses of datagrams sent before this were an outage's.
    outage_ended: Time,
    /// The datagrams that wait for their parity, and when that is due.
    group: Option<(Group, Time)>,
    /// The usual time between two turns that send data, and the last of them.
    gap: (Duration, Time),
    /// The last turn that had over [`FEW_DATAGRAMS`] to send.
    last_burst: Time,
    /// The last datagram that is known to have arrived, and when it was sent.
    pub proven: (u32, Time),
}

impl Sender {
    pub fn new(key: Key, header: Header, is_ipv4: bool, rtt: Duration, now: Time) -> Self {
        Self {
            key,
            header,
            cursor: None,
            has_more: false,
            emptied: Time(0),
            has_hand_off: false,
            next_pulse: now + PULSE_GAP,
            outbox: Outbox::default(),
            notice: None,
            flight: Flight::default(),
            express: 0,
            rtt: Rtt::new(rtt),
            congestion: Congestion::default(),
            mtu: Mtu::new(is_ipv4),
            loss: Loss::new(now),
            stall: Stall::default(),
            lag: Lag::default(),
            queue: Queue::default(),
            rebuilt: (0, 0),
            outage_ended: Time(0),
            group: None,
            gap: (4 * PARITY_DELAY, now),
            last_burst: Time(0),
            proven: (0, Time(0)),
        }
    }

    /// See [`crate::connection::Connection::succeed`].
    pub fn succeed(&mut self, last: &Self) {
        if !last.is_stalled() && !last.is_in_outage() && last.proven.0 > 0 {
            (self.rtt, self.loss, self.congestion) =
                (last.rtt.clone(), last.loss.clone(), last.congestion.clone());
            (self.congestion.in_flight, self.mtu.size) = (0, last.mtu.size);
        }
    }

    /// Every wait is kept small beside the period of the link's heartbeats.
    pub fn set_heartbeat(&mut self, heartbeat: Duration) {
        (self.lag.heartbeat, self.queue) = (heartbeat, Queue::new(heartbeat));
    }

    /// For a link of a node with a crowd, which would get ten times the datagrams just when it has fallen behind.
    pub fn be_patient(&mut self) {
        self.flight.patient_gap = self.lag.heartbeat * 2 / 5;
    }

    /// Gives back the room that a burst took, if that is over.
    pub fn trim(&mut self) {
        if !self.has_backlog() && self.flight.has_few() {
            self.outbox.trim();
            self.flight.trim();
        }
    }

    pub fn header(&self) -> Header {
        self.header
    }

    pub fn reading(&self, now: Time) -> PathReading {
        let Self { congestion, rtt, .. } = self;
        PathReading {
            round_trip: rtt.smoothed,
            window: congestion.window(),
            in_flight: congestion.in_flight,
            is_blocked: (self.has_more || self.outbox.bytes > 0)
                && !congestion.may_send(now, self.mtu.size, rtt),
            cuts: congestion.cuts,
            datagrams: self.header.number,
        }
    }

    /// Starts or stops carrying the link's batches.
    pub fn carry(&mut self, cursor: Option<Cursor>) {
        (self.cursor, self.has_more, self.outbox) = (cursor, cursor.is_some(), Outbox::default());
    }

    pub fn is_carrying(&self) -> bool {
        self.cursor.is_some()
    }

    /// Notes that the link has output. A hand-off is taken at once, so that it can pass what is waiting.
    pub fn flush(&mut self, link: &mut impl Link, now: Time, is_urgent: bool) {
        (self.has_more, self.has_hand_off) = (true, is_urgent);
        let would_wait = || self.has_backlog() || !self.congestion.may_send(now, self.mtu.size, &self.rtt);
        if is_urgent && would_wait() && self.outbox.bytes < 4 * PULL_BYTES {
            self.pull(link, now, 1);
        }
    }

    fn pull(&mut self, link: &mut impl Link, now: Time, bytes: usize) {
        let Self { cursor, outbox, congestion, .. } = self;
        // What comes after a chunk waits for it, so on a slow path it is small.
        let chunk = congestion.window() / CHUNKS_IN_WINDOW;
        self.has_more =
            cursor.as_mut().is_some_and(|cursor| link.pull(cursor, bytes, chunk, &mut |it| outbox.push(it)));
        if !self.has_more {
            (self.emptied, self.next_pulse) = (now, now + PULSE_GAP);
        }
    }

    /// Whether all that it was given has arrived.
    pub fn is_done(&self) -> bool {
        !self.has_more && self.outbox.bytes == 0 && self.flight.oldest().is_none()
    }

    pub fn has_backlog(&self) -> bool {
        self.outbox.bytes > 0
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.has_begun
    }

    /// The least size of a datagram. See [`Stall`].
    fn least_size(&self) -> usize {
        if self.is_stalled() || self.is_in_outage() { BASE_SIZE } else { 0 }
    }

    fn is_in_outage(&self) -> bool {
        self.flight.probes >= OUTAGE
    }

    /// Notes that the other end has moved. A new port alone is a NAT's doing, and the path is the same.
    pub fn change_address(&mut self, now: Time, is_new_path: bool) {
        self.outage_ended = now;
        if is_new_path {
            self.congestion.restart();
            self.rtt.restart();
            self.mtu.restart();
        }
    }

    /// The other end has waited a round trip for something, which may be a reply that it lacks.
    pub fn take_probe(&mut self, now: Time) {
        self.flight.miss_unhurried(earlier(now, self.rtt.smoothed * 3 / 4));
    }

    /// `number` is that of the datagram that brought `ack`.
    pub fn acknowledge(&mut self, now: Time, number: u32, ack: &Ack<'_>, shared: &mut Shared) {
        if ack.highest > self.header.number {
            return;
        }
        let (mut datagrams, mut bytes, mut latest) = (0, 0, None);
        let mut lent = Vec::new();
        self.flight.acknowledge(ack, |sent| {
            release(sent, &mut self.congestion, &mut self.express);
            self.stall.arrived(now, sent.size);
            lent.extend_from_slice(&sent.lent);
            latest = latest.max(Some((sent.number, sent.at)));
            if sent.kind == Kind::MtuProbe {
                return self.mtu.probe_ended(sent.size, true);
            }
            self.mtu.arrived(sent.number, sent.size);
            if sent.has_parity() {
                shared.pool.covered_arrived();
            }
            (datagrams, bytes) = (datagrams + 1, bytes + sent.charge);
        });
        self.flight.patience = self.lag.patience();
        let ample = 2 * nanos(self.rtt.smoothed) + 4 * nanos(self.rtt.variation) + 10 * nanos(PARITY_DELAY);
        self.flight.miss_unhurried(Time(now.0.saturating_sub(ample)));
        let Some((last, sent)) = latest else { return };
        if last > self.proven.0 {
            let delay = Duration::from_micros(ack.delay.into());
            if let Some(sample) = (now - sent).checked_sub(delay) {
                self.rtt.record(sample, now);
                self.queue.record(now, sample, self.rtt.least());
                self.flight.least_silence = self.queue.least_silence();
            }
        }
        if !lent.is_empty() {
            self.flight.drop_copies(&lent);
        }
        // A queue that is slow and full drops every probe, and the oldest pieces would never travel any other way.
        if self.flight.probes > 1 {
            let pieces = self.flight.recall_probes();
            self.requeue(pieces);
        }
        if self.is_in_outage() {
            // What is acknowledged may be from before the outage, with a whole window lost after it.
            self.outage_ended = now;
            self.congestion.restart();
            self.rtt.restart();
        }
        (self.flight.probes, self.proven) = (0, self.proven.max((last, sent)));
        self.congestion.acknowledged(now, sent, datagrams, bytes, self.mtu.size, &self.rtt);
        self.loss.arrived(now, datagrams, &mut shared.pool);
        if number > self.rebuilt.1 {
            let rebuilt =
                ack.rebuilt.wrapping_sub(std::mem::replace(&mut self.rebuilt, (ack.rebuilt, number)).0);
            (0..rebuilt).for_each(|_| self.count_loss(now, sent, shared));
        }
    }

    fn count_loss(&mut self, now: Time, sent: Time, shared: &mut Shared) {
        if sent >= self.outage_ended {
            shared.lost += 1;
            self.loss.lost(now, &mut shared.pool);
            if self.congestion.has_cut_in_vain(&self.rtt) {
                self.rtt.restart();
            }
            self.congestion.lost(now, sent, self.mtu.size, &self.rtt);
        }
    }

    fn requeue(&mut self, pieces: SmallVec<[Piece; 1]>) {
        pieces.into_iter().filter(|_| self.cursor.is_some()).for_each(|piece| self.outbox.push_lost(piece));
    }

    /// When [`Self::send`] next has something to do.
    pub fn deadline(&self) -> Time {
        let is_waiting = (self.has_more || self.outbox.bytes > 0) && self.congestion.room() > 0;
        let data = match is_waiting {
            _ if self.notice.is_some() || self.may_express() => Time(0),
            true => self.congestion.next_burst(self.mtu.size, &self.rtt).max(self.queue.held_until()),
            false => Time::NEVER,
        };
        data.min(self.flight.deadline(&self.rtt)).min(self.group.as_ref().map_or(Time::NEVER, |it| it.1))
    }

    fn may_express(&self) -> bool {
        self.outbox.has_urgent() && self.express < EXPRESS_BYTES && !self.queue.is_long()
    }

    /// Sends whatever is due.
    pub fn send(&mut self, link: &mut impl Link, turn: &mut Turn<'_>) {
        let now = turn.now;
        self.lag.own = turn.shared.lag;
        self.flight.patience = self.lag.patience();
        while let Some(mut sent) = self.flight.next_lost(now, &self.rtt) {
            release(&sent, &mut self.congestion, &mut self.express);
            if sent.kind == Kind::MtuProbe {
                self.mtu.probe_ended(sent.size, false);
                continue;
            }
            self.mtu.lost(sent.number, sent.size);
            self.count_loss(now, sent.at, turn.shared);
            if sent.has_parity() {
                self.loss.covered_lost(now, &mut turn.shared.pool);
            }
            for Piece { losses: (count, since), .. } in &mut sent.pieces {
                (*count, *since) = (*count + 1, sent.at.min(*since));
                if *count >= OUTAGE {
                    self.stall.keeps_failing(now, *since + self.flight.patience);
                }
            }
            self.requeue(sent.pieces);
        }
        if let Some(pieces) = self.flight.start_probe(now, &self.rtt) {
            self.requeue(pieces);
            self.notice.get_or_insert(Item::Ping);
            // The silence may mean that the path has shrunk.
            self.write_data(link, turn, Kind::Probe, BASE_SIZE);
        }
        if self.is_in_outage()
            && let Some((due, _)) = self.flight.first_due()
        {
            self.stall.keeps_failing(now, due + self.flight.patience);
        }
        // A hand-off may have to wait for what went before it, so it takes a copy of that along.
        if std::mem::take(&mut self.has_hand_off) && self.wants_parity(turn) && !self.has_backlog() {
            let slowest = self.rtt.smoothed + Haste::Slow.delay().unwrap_or_default();
            let pieces = self.flight.recall_uncovered(earlier(now, slowest), RECALL_BYTES);
            self.requeue(pieces);
            self.pull(link, now, 1);
        }
        // Output that was waiting for company takes the acknowledgement along.
        self.has_more |= turn.received.ack_due <= now;
        let bytes = self.write_batches(link, turn);
        if turn.received.ack_due <= now || self.notice.is_some() {
            self.write_notice(turn, 0, Kind::Data);
        }
        if bytes > 0 {
            let gap = (now - self.gap.1).min(4 * PARITY_DELAY);
            self.gap = (Duration::from_nanos((7 * nanos(self.gap.0) + nanos(gap)) / 8), now);
        }
        // On a quiet link nothing else is likely to join the group.
        if self.group.as_ref().is_some_and(|&(_, due)| due <= now + self.gap.0 / 2) {
            self.write_parity(turn);
        }
        if bytes > self.mtu.size
            && let Some(size) = self.mtu.next_probe(now, bytes, self.is_trickle(now))
        {
            turn.train.depart();
            self.notice = Some(Item::Ping);
            self.write_notice(turn, size, Kind::MtuProbe);
        }
        turn.train.depart();
    }

    /// Whether this turn's few datagrams are all that it has, and meet no queue.
    fn is_trickle(&self, now: Time) -> bool {
        self.last_burst < now && !self.has_more && !self.has_backlog() && !self.queue.is_long()
    }

    fn write_batches(&mut self, link: &mut impl Link, turn: &mut Turn<'_>) -> usize {
        let mut bytes = 0;
        while bytes < TURN_BYTES && turn.now >= self.queue.held_until() {
            let may_send = self.congestion.may_send(turn.now, self.mtu.size, &self.rtt);
            if may_send && self.has_more && self.outbox.bytes < self.mtu.size {
                // Each short datagram that arrives would otherwise make room for just one more.
                let least = if self.queue.is_long() { self.mtu.size } else { 0 };
                self.pull(link, turn.now, self.congestion.room().min(PULL_BYTES).max(least));
            }
            if self.outbox.bytes > FEW_DATAGRAMS * self.mtu.size {
                self.last_burst = turn.now;
            }
            let kind = match may_send && self.outbox.bytes > 0 {
                true => Kind::Data,
                false if self.may_express() => Kind::Express,
                false => break,
            };
            bytes += self.write_data(link, turn, kind, self.mtu.size);
        }
        if bytes > 0 && !self.has_more && !self.has_backlog() {
            self.queue.drain(turn.now);
        }
        bytes
    }

    /// Starts a datagram, and returns its number.
    fn begin(&mut self, turn: &mut Turn<'_>, is_protected: bool, haste: Haste, has_ack: bool) -> u32 {
        if self.group.as_ref().is_some_and(|(group, _)| !group.has_room_for(self.header.number + 1)) {
            self.write_parity(turn);
        }
        self.header.number += 1;
        let number = self.header.number;
        let group = is_protected.then(|| self.group.get_or_insert_with(|| (Group::new(number), Time::NEVER)));
        let group = group.map(|(group, _)| (number - group.first) as u8);
        let floor = number - self.flight.floor().unwrap_or(number);
        turn.train.begin(self.header);
        let (lag, ack) = (self.lag.own_millis(), has_ack.then(|| turn.received.ack(turn.now)));
        Body::Data { group, floor, haste, lag, ack }.put(turn.train.bytes);
        self.notice.take().inspect(|notice| put(notice, turn.train.bytes));
        number
    }

    /// Writes a datagram of pieces, and returns its size.
    fn write_data(&mut self, link: &mut impl Link, turn: &mut Turn<'_>, kind: Kind, limit: usize) -> usize {
        let is_probe = kind == Kind::Probe;
        let purpose = self.outbox.purpose();
        let parity_delay = self.parity_delay(turn, purpose);
        let haste = if is_probe { Haste::Prompt } else { self.haste(turn, purpose, parity_delay.is_some()) };
        // The other end asks again only while it lacks the acknowledgement, so that goes with the end of a reply.
        let has_ack = haste != Haste::Lazy || self.outbox.bytes + HEADROOM <= limit;
        let number = self.begin(turn, parity_delay.is_some(), haste, has_ack);
        // Behind a policer, only a late probe may pass.
        if turn.now >= self.next_pulse || self.is_in_outage() {
            self.next_pulse = turn.now + PULSE_GAP;
            // TCP may have carried a whole window meanwhile, and sending that again could take longer than a lease.
            self.outbox.drop_through(link.acknowledged());
            link.pulse().inspect(|pulse| put(&Item::Pulse(*pulse), turn.train.bytes));
        }

        let (mut pieces, full) = (SmallVec::<[Piece; 1]>::new(), limit - PARITY_OVERHEAD);
        while turn.train.len() + SCRAP <= full
            && let Some(piece) = self.outbox.pop(
                full - turn.train.len() - PIECE_OVERHEAD,
                kind == Kind::Express,
                &turn.shared.versions,
            )
        {
            piece.item().put(turn.train.bytes);
            pieces.push(piece);
        }
        if let (Some(delay), Some((group, due))) = (parity_delay, &mut self.group) {
            group.add(number, turn.train.body());
            *due = (turn.now + delay).min(*due);
        }
        let cause = pieces.iter().map(Piece::cause).min().filter(|_| !is_probe);
        turn.shared.sent[cause.unwrap_or(PacketCause::Repair) as usize] += 1;
        if kind != Kind::Express {
            self.outbox.rotate();
        }
        let (size, seal) = self.finish(turn, limit);
        if let (Some(_), Some((group, _))) = (parity_delay, &mut self.group) {
            group.seals ^= seal;
        }
        // An echo leaves on the other end's tick, which may be late.
        let ack_delay =
            haste.delay().unwrap_or_else(|| Duration::from_nanos(nanos(self.lag.heartbeat) / 2) + 2 * TICK);
        let parity_delay = parity_delay.unwrap_or_default();
        self.flight.push(Sent {
            number,
            at: turn.now,
            size,
            charge: size,
            pieces,
            lent: Vec::new(),
            haste,
            due: turn.now + ack_delay + parity_delay,
            parity_delay,
            kind,
        });
        self.congestion.sent(turn.now, size, &self.rtt);
        self.express += if kind == Kind::Express { size } else { 0 };
        if self.group.as_ref().is_some_and(|(group, _)| group.members.count_ones() >= self.loss.group_size())
        {
            self.write_parity(turn);
        }
        size
    }

    /// A datagram that is nearly full is padded, since only those of one size can leave together.
    fn finish(&self, turn: &mut Turn<'_>, limit: usize) -> (usize, Seal) {
        let is_full = turn.train.len() + SCRAP + PARITY_OVERHEAD > limit;
        turn.train.finish(&self.key, if is_full { limit } else { self.least_size() })
    }

    /// Writes a datagram with the acknowledgement and the notice, if any, but no pieces.
    pub fn write_notice(&mut self, turn: &mut Turn<'_>, at_least: usize, kind: Kind) {
        let is_tracked = matches!(self.notice, Some(Item::Ping));
        let haste = if is_tracked { Haste::Prompt } else { Haste::Usual };
        let number = self.begin(turn, false, haste, true);
        let (size, _) = turn.train.finish(&self.key, at_least.max(self.least_size()));
        let cause = if is_tracked { PacketCause::Repair } else { PacketCause::Acknowledgement };
        turn.shared.sent[cause as usize] += 1;
        if is_tracked {
            let (pieces, ack_delay, parity_delay) =
                (SmallVec::new(), haste.delay().unwrap_or_default(), Duration::ZERO);
            self.flight.push(Sent {
                number,
                at: turn.now,
                size,
                charge: 0,
                pieces,
                lent: Vec::new(),
                haste,
                due: turn.now + ack_delay,
                parity_delay,
                kind,
            });
        }
    }

    pub fn send_challenge(&mut self, turn: &mut Turn<'_>, token: [u8; 8]) {
        self.header.number += 1;
        turn.train.begin(self.header);
        put(&Body::Challenge(token), turn.train.bytes);
        turn.train.finish(&self.key, 0);
        turn.train.depart();
    }

    fn write_parity(&mut self, turn: &mut Turn<'_>) {
        let Some((Group { first, members, sum, seals }, _)) = self.group.take() else { return };
        self.header.number += 1;
        turn.train.begin(self.header);
        put(&Body::Parity { group: (self.header.number - first) as u8, members, seals }, turn.train.bytes);
        turn.train.bytes.extend_from_slice(&sum);
        let (size, _) = self.finish(turn, self.mtu.size);
        turn.shared.sent[PacketCause::Parity as usize] += 1;
        // Nothing acknowledges parity, so it stays in the window for as long as the datagram before it.
        if let Some(last) = self.flight.last_mut() {
            last.charge += size;
            self.congestion.sent(turn.now, size, &self.rtt);
        }
    }
}

fn earlier(time: Time, by: Duration) -> Time {
    Time(time.0.saturating_sub(by.as_nanos() as u64))
}

fn release(sent: &Sent, congestion: &mut Congestion, express: &mut usize) {
    congestion.in_flight -= sent.charge;
    *express -= if sent.kind == Kind::Express { sent.size } else { 0 };
}
