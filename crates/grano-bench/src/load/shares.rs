//! The main job: Alice hands Bob a reference to Carol's object, and Bob uses it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use fastrand::Rng;
use futures_util::FutureExt;
use grano::{Error, ErrorKind, Ref};
use serde_json::json;

use super::agenda::Chore;
use super::objects::{Request, SMALL, Thing, Write};
use super::padded::Padded;
use super::tenant::{Contact, Held, Label, Tenant};
use super::{Plant, Run, Work, exponential};
use crate::check::{
    Claim, ClaimKind, Count, Kind, Latency, ObjectId, Operation, Promise, Sample, Stamp, TimedShare,
};
use crate::clock::{NEVER, Nanos, SECOND, from_seconds};
use crate::workload::{Cascade, WARM_UP_S, Workload};

/// The most that a share's wait at its sender may add to an object's life.
const LONGEST_QUEUE: Nanos = 15 * SECOND;

/// When a narrowed share expires, which is long after any run.
const NARROWED_FOR: Duration = Duration::from_secs(86_400);
/// The recipient of one narrowed share in this many also tries what it forbids.
const TRIES_FORBIDDEN: u8 = 16;

/// What travels with a shared reference.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Gift {
    /// Its peers are Alice, Bob and the host.
    operation: Operation,
    /// The hand-off has surely not expired before this. It is long past if Alice's reference may have broken.
    unexpired_until: Nanos,
    object: ObjectId,
    generation: Generation,
    /// The number of the write that Alice sent first, or 0.
    write: u32,
    /// 1 if Alice has narrowed it.
    is_narrowed: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Generation {
    /// 1 for a root share. In a cascade it is the level, and level 0 is no share.
    depth: u16,
    /// 0, or one more than the index of the cascade.
    cascade: u16,
}

impl Generation {
    pub const ROOT: Self = Self { depth: 1, cascade: 0 };

    fn next(self) -> Self {
        Self { depth: self.depth + 1, ..self }
    }

    fn cascade(self, workload: &Workload) -> Option<&Cascade> {
        workload.cascades.get(usize::from(self.cascade.checked_sub(1)?))
    }

    fn kind(self, workload: &Workload, peers: [u32; 3]) -> Kind {
        let [alice, bob, host] = peers.map(|peer| workload.node_of(peer));
        match self.depth {
            0 => Kind::Upkeep,
            _ if alice != bob && bob != host && alice != host => Kind::Share,
            _ => Kind::NearShare,
        }
    }
}

/// What Bob knew when the reference arrived.
#[derive(Clone, Copy)]
struct Arrival {
    gift: Gift,
    at: Nanos,
    warm: bool,
    linked: bool,
    /// For how long Bob will keep the reference after its first reply.
    lifetime: Nanos,
}

impl Run {
    /// Shares the reference in `hot`, or else a slot. False if there is nothing or nobody to pick.
    pub(super) fn root_share(
        &'static self,
        alice: &'static Tenant,
        hot: Option<usize>,
        scheduled: Nanos,
        random: &mut Rng,
    ) -> bool {
        let place = hot.and_then(|hot| alice.places.filled(hot)).or_else(|| alice.places.pick_slot(random));
        let Some(mut place) = place else { return false };
        let Some(held) = place.get() else { return false };
        let Some(bob) = alice.pick_recipient(held.label.host, random) else { return false };
        self.give(alice.index, held, bob, Generation::ROOT, scheduled, random);
        if place.is_slot()
            && random.f64() < self.plan.workload.give_away_prob
            && let Some(held) = alice.take(&mut place)
        {
            self.release(alice.index, held);
            self.refill(alice, place.number);
        }
        true
    }

    fn give(
        &self,
        alice: u32,
        held: &mut Held,
        bob: &Contact,
        generation: Generation,
        scheduled: Nanos,
        random: &mut Rng,
    ) {
        let Some((desk, desk_era)) = bob.desk() else { return };
        let (workload, object) = (&self.plan.workload, held.label.object());
        let peers = [alice, bob.peer, held.label.host];
        let kind = generation.kind(workload, peers);
        let stale =
            self.is_stale(alice, &held.label, scheduled) || self.is_stale_desk(bob.peer, desk_era, scheduled);
        let operation = self.begin(kind, scheduled, peers, stale);
        let writes = workload.write_first_prob > 0.0
            && kind != Kind::Upkeep
            && random.f64() < workload.write_first_prob;
        let write = if writes { self.tell(alice, held, SMALL, scheduled, false) } else { None }.unwrap_or(0);
        self.note(|| {
            json!({"event": "share", "peer": alice, "to": bob.peer, "host": held.label.host,
                "object": object.to_string(), "scheduled": scheduled, "depth": generation.depth,
                "write": write})
        });
        let unexpired_until = self.unexpired_until(alice, held);
        let narrows =
            workload.narrow_prob > 0.0 && kind != Kind::Upkeep && random.f64() < workload.narrow_prob;
        let narrowed = (narrows && !self.strikes(Plant::LostRole))
            .then(|| held.reference.narrow(Thing::GUEST).expires_in(NARROWED_FOR));
        let header =
            Gift { operation, unexpired_until, object, generation, write, is_narrowed: narrows.into() };
        let sent =
            desk.oneway().accept(narrowed.as_ref().unwrap_or(&held.reference), Padded { header, size: 0 });
        let now = self.now();
        // A send that fails may have got as far as making its certificate.
        let claim = if sent.is_ok() { ClaimKind::Shared } else { ClaimKind::Used };
        self.claim(Claim::on_object(claim, object, now + self.certified_for(object, alice, bob.peer, now)));
        match sent {
            Ok(()) => _ = self.claim_stalled(bob.peer, object),
            Err(error) => self.end_share(&operation, kind, Some(&error), None, now),
        }
    }

    fn unexpired_until(&self, alice: u32, held: &Held) -> Nanos {
        let now = self.now();
        if Ref::failure(&held.reference).is_some() || self.is_stale(alice, &held.label, now) {
            return -NEVER;
        }
        // The expiry counts from the host's last stamp that Alice saw, which may be a little old.
        now + from_seconds(self.plan.workload.cert_ttl_s / 2.0)
    }

    /// Bob's first call has been delivered. Only a break of Alice's reference excuses a missing write,
    /// which must then never come.
    pub(super) fn judge_write_first(&self, write: &Write, object: ObjectId, now: Nanos) {
        let Write { scheduled, alice, host, number, stale } = *write;
        let sender = self.plan.workload.node_of(alice);
        self.records.count(Count::WritesFirst);
        if self.deliveries.overtakes(sender, number)
            && stale == 0
            && !self.plan.schedule.excuses(&[alice, host], scheduled, now)
        {
            self.records.violation(Promise::P2, || {
                format!("the recipient of object {object} overtook write {number} from node {sender}, which came before the share")
            });
        }
    }

    /// A certificate is made unless Alice or Bob is on the object's node.
    fn certified_for(&self, object: ObjectId, alice: u32, bob: u32, now: Nanos) -> Nanos {
        let (workload, host) = (&self.plan.workload, object.node as usize);
        let bob_is_there = workload.node_of(bob) == host && !self.plan.schedule.affects(&[bob], now, now);
        if workload.node_of(alice) == host || bob_is_there { 0 } else { from_seconds(workload.cert_ttl_s) }
    }

    /// A certificate is made when its message leaves Alice's queue, which is at the latest when Bob has it.
    fn date_certificate(&self, gift: &Gift, now: Nanos) {
        let ([alice, bob, _], sent) = (gift.operation.peers, gift.operation.scheduled);
        if now - sent > SECOND {
            let expiry = now.min(sent + LONGEST_QUEUE) + self.certified_for(gift.object, alice, bob, sent);
            self.claim(Claim::on_object(ClaimKind::Used, gift.object, expiry));
        }
    }

    pub(super) fn give_onward(
        &self,
        tenant: &Tenant,
        held: &mut Held,
        generation: Generation,
        scheduled: Nanos,
    ) {
        let random = &mut tenant.random();
        if !self.is_draining(scheduled)
            && let Some(bob) = tenant.pick_recipient(held.label.host, random)
        {
            self.give(tenant.index, held, bob, generation, scheduled, random);
        }
    }

    /// Bob's turn.
    pub(super) fn receive(&'static self, bob: &'static Tenant, reference: Ref<Thing>, gift: Gift) {
        let (workload, operation) = (&self.plan.workload, gift.operation);
        let [alice, _, host] = operation.peers;
        let kind = gift.generation.kind(workload, operation.peers);
        let label = Label::new(host, gift.object, self.plan.schedule.era(operation.scheduled));
        let mut held = Held { reference, label };
        self.note(|| {
            json!({"event": "receive", "peer": bob.index, "from": alice,
                "object": gift.object.to_string(), "scheduled": operation.scheduled})
        });
        if kind != Kind::Upkeep {
            self.records.count(Count::SharesArrived);
            self.records
                .sample(self.plan.second_of(operation.scheduled), Sample::Shares)
                .fetch_add(1, Relaxed);
        }
        self.note_link(workload.node_of(alice));
        if self.plan.stays_slow(bob.index) {
            self.claim_resumed(gift.object);
        }
        if self.plan.may_lose_claims(workload.node_of(alice), gift.object.node as usize) {
            self.claim(Claim::naming(ClaimKind::Received, gift.object, workload.node_of(alice) as u32));
        }

        let now = self.now();
        self.date_certificate(&gift, now);
        let random = &mut bob.random();
        let mean_s = workload.lifetime_mix[self.lifetimes.draw(random)].mean_s;
        if mean_s < 0.0 && gift.generation.cascade == 0 {
            self.excuse(&operation, kind, now);
            return self.drop_on_arrival(bob, held, &gift, now);
        }
        let (scheduled, stale) = (operation.scheduled, operation.is_stale().into());
        let write = (gift.write != 0).then_some(Write { scheduled, alice, host, number: gift.write, stale });
        let reply = self.small_call(bob.index, &mut held, write);
        if gift.is_narrowed != 0
            && (random.u8(..TRIES_FORBIDDEN) == 0 || self.rig.plant == Some(Plant::LostRole))
        {
            self.records.count(Count::ForbiddenCalls);
            // Its object judges it.
            drop(
                held.reference
                    .administer(Request::small(Stamp::new(self.index, gift.object).forbidden(Promise::P1))),
            );
        }
        let has_desk = bob.desk_of(host).is_some_and(|(desk, _)| Ref::failure(&desk).is_none());
        let arrival = Arrival {
            gift,
            at: now,
            warm: bob.meet_host(host) || has_desk,
            linked: self.linked[gift.object.node as usize].load(Relaxed),
            lifetime: from_seconds(mean_s.max(0.0) * exponential(random)),
        };
        self.work(Work::FirstCall, async move {
            let mut result = reply.await;
            if self.strikes(Plant::RefusedHandOff) {
                result = Err(Error::new(ErrorKind::Refused, "planted"));
            }
            let now = self.now();
            // The reference may have come as a promise, with its certificate later.
            self.date_certificate(&gift, now);
            self.end_share(&operation, kind, result.as_ref().err(), Some(&arrival), now);
            match result {
                Ok(()) => self.after_first_reply(bob, held, &arrival, now),
                Err(_) => self.after_failed_hand_off(bob, held, &gift, kind, now),
            }
        });
    }

    /// Bob's session holds the object only if the hand-off is over and has worked. Until then the
    /// certificate does, and that may have expired while the message waited.
    fn drop_on_arrival(&self, bob: &Tenant, held: Held, gift: &Gift, now: Nanos) {
        let is_healthy = gift.operation.must_succeed(self.plan, now);
        let works = matches!(held.reference.resolved().now_or_never(), Some(Ok(_)))
            && Ref::failure(&held.reference).is_none();
        if is_healthy && !works {
            self.claim_pinned(gift, now);
        }
        self.disown(bob.index, &held.label, is_healthy && works, now);
    }

    fn claim_pinned(&self, gift: &Gift, now: Nanos) {
        if gift.unexpired_until != -NEVER {
            self.claim(Claim::on_object(ClaimKind::Pinned, gift.object, now.min(gift.unexpired_until)));
        }
    }

    fn end_share(
        &self,
        operation: &Operation,
        kind: Kind,
        error: Option<&Error>,
        arrival: Option<&Arrival>,
        now: Nanos,
    ) {
        self.end(operation, kind, error, now);
        if kind != Kind::Share || !operation.is_timed(self.plan, now) {
            return;
        }
        let workload = &self.plan.workload;
        let [alice, bob, host] = operation.peers.map(|peer| workload.node_of(peer));
        let travel = [workload.added_rtt_ms(alice, bob) / 2.0, workload.added_rtt_ms(bob, host)]
            .map(|ms| from_seconds(ms / 1e3));
        let answered = arrival.filter(|_| error.is_none()).map(|arrival| TimedShare {
            scheduled: operation.scheduled,
            legs: [arrival.at - operation.scheduled - travel[0], now - arrival.at - travel[1]],
            nodes: [alice, bob, host].map(|node| node as u16),
            new_link: (!arrival.linked).into(),
            after_write: (arrival.gift.write != 0).into(),
        });
        let excess = answered.map(|share| share.excess());
        let (warm, linked) = arrival.map_or((false, true), |arrival| (arrival.warm, arrival.linked));
        let second = self.plan.second_of(operation.scheduled);
        self.records.seconds[second].excess[usize::from(!warm)].record(excess);
        if second >= WARM_UP_S {
            let by_warmth = if warm { Latency::WarmExcess } else { Latency::ColdExcess };
            let by_link = if linked { Latency::KnownLinkExcess } else { Latency::NewLinkExcess };
            for latency in [by_warmth, by_link] {
                self.records.board.latencies[latency as usize].record(excess);
            }
            if let Some(share) = answered {
                for (latency, leg) in
                    [Latency::FirstLegExcess, Latency::SecondLegExcess].into_iter().zip(share.legs)
                {
                    self.records.board.latencies[latency as usize].record(Some(leg));
                }
                self.records.seconds[second].slowest_share.offer(share);
            }
        }
    }

    /// If the hand-off set out between healthy peers, its certificate pinned the object, whatever
    /// has become of Alice since.
    fn after_failed_hand_off(&self, bob: &Tenant, held: Held, gift: &Gift, kind: Kind, now: Nanos) {
        let (schedule, operation, sent) = (&self.plan.schedule, &gift.operation, gift.operation.scheduled);
        if kind == Kind::Share
            && !operation.is_stale()
            && !schedule.excuses(&operation.peers, sent, sent)
            && !schedule.excuses(&operation.peers[1..], sent, now)
        {
            self.claim_pinned(gift, now);
        }
        bob.forget_host(held.label.host);
        self.disown(bob.index, &held.label, false, now);
    }

    fn after_first_reply(&'static self, bob: &'static Tenant, mut held: Held, arrival: &Arrival, now: Nanos) {
        let (workload, generation) = (&self.plan.workload, arrival.gift.generation);
        self.note_link(arrival.gift.object.node as usize);
        let drop_at = now + arrival.lifetime;
        if let Some(cascade) = generation.cascade(workload) {
            return self.work(Work::Call, self.pass_on_cascade(bob, held, cascade, generation, drop_at));
        }
        let reshare = &workload.reshare;
        if generation.depth < reshare.max_depth && bob.random().f64() < reshare.prob {
            (0..reshare.fanout).for_each(|_| self.give_onward(bob, &mut held, generation.next(), now));
        }
        self.keep_until(bob, held, drop_at, now);
    }

    fn keep_until(&self, bob: &Tenant, held: Held, drop_at: Nanos, now: Nanos) {
        // The drain empties the place under its lock, so the clock must be read under that too.
        let place = (drop_at > now).then(|| bob.places.spare()).filter(|_| !self.is_draining(self.now()));
        let Some(mut place) = place else {
            bob.forget_host(held.label.host);
            return self.release(bob.index, held);
        };
        let object = held.label.object();
        // Its host has been counted since it arrived.
        place.put(held);
        self.schedule_chore(drop_at, bob, place.number, Chore::Expire(object.serial));
    }

    async fn pass_on_cascade(
        &self,
        bob: &Tenant,
        mut held: Held,
        cascade: &Cascade,
        generation: Generation,
        drop_at: Nanos,
    ) {
        let (start, fanout) = (self.now(), if generation.depth < cascade.depth { cascade.fanout } else { 0 });
        let gap = |_| from_seconds(cascade.gap_ms / 1e3 * exponential(&mut bob.random()));
        let mut gaps: Vec<Nanos> = (0..fanout).map(gap).collect();
        gaps.sort_unstable();
        for at in gaps.into_iter().map(|gap| start + gap).take_while(|&at| !self.is_draining(at)) {
            self.sleep_until(at).await;
            self.give_onward(bob, &mut held, generation.next(), at);
        }
        self.keep_until(bob, held, drop_at, self.now());
    }

    /// Starts the cascades whose host lives here, each at its time.
    pub(super) fn schedule_cascades(&'static self) {
        let workload = &self.plan.workload;
        for (number, cascade) in (1..).zip(&workload.cascades) {
            let at = from_seconds(cascade.at_s);
            let is_running = self.plan.schedule.life(self.index, at) == self.life
                && !self.plan.schedule.is_stopped(self.index, at);
            if workload.node_of(cascade.host) != self.index || !is_running {
                continue;
            }
            let host = self.tenant(cascade.host);
            self.work(Work::Call, async move {
                self.sleep_until(at).await;
                let (reference, object) = Thing::hosted_by(host.peer());
                let mut held =
                    Held { reference, label: Label::new(host.index, object, self.plan.schedule.era(at)) };
                if let Some(first) = host.find_contact(self.plan.graph.contacts[host.index as usize][0]) {
                    self.give(
                        host.index,
                        &mut held,
                        &host.contacts[first],
                        Generation { depth: 0, cascade: number },
                        at,
                        &mut host.random(),
                    );
                }
                self.release(host.index, held);
            });
        }
    }
}
