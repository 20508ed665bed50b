//! Random first meetings. Other runs make their few links early, and seldom have a fault just then.

use std::time::Duration;

use fastrand::Rng;
use grano_vat::Config;

use crate::summary::Summary;
use crate::{Carrier, Climate, HandleId, Manner, MessageId, Op, Setup, Tenant, Wants, World};

const ALICE: Tenant = Tenant(0, 0);
const BOB: Tenant = Tenant(1, 0);
const CAROL: Tenant = Tenant(2, 0);
const DELAY: Duration = Duration::from_millis(5);

/// Alice shares Carol's objects with Bob, whose node keeps losing its link with Carol's.
struct Meeting {
    world: World,
    rng: Rng,
    /// The shorter of Bob's and Carol's.
    lease: Duration,
    has_faults: bool,
}

pub fn play(seed: u64, trace: bool) -> (Vec<String>, Summary) {
    let mut rng = Rng::with_seed(seed ^ 0x3ee7);
    let configs = [(); 3].map(|()| Config {
        lease: Duration::from_secs([2, 10, 10][rng.usize(..3)]),
        cert_ttl: Duration::from_secs(8),
        idle_link: Duration::from_millis(rng.u64(..500)),
        ..Config::default()
    });
    let lease = configs[BOB.0].lease.min(configs[CAROL.0].lease);
    let [loss, duplicates] = [0.02, 0.1].map(|chance| if rng.bool() { chance } else { 0.0 });
    let carrier = Carrier::Datagrams(Climate { loss, duplicates, ..Climate::default() });
    let mut world = World::new(Setup {
        seed,
        configs: configs.into(),
        peers: 1,
        workers: 1,
        delay: DELAY,
        carrier,
        trace,
    });
    world.laziness = [0.0, 0.6][rng.usize(..2)];
    let mut meeting = Meeting { world, has_faults: rng.bool(), rng, lease };
    if meeting.rng.u8(..8) == 0 {
        meeting.outlive_a_flight();
    } else if loss == 0.0 && meeting.rng.u8(..8) == 0 {
        meeting.keep_a_deadline();
    }
    (0..3).for_each(|_| meeting.meet());
    (meeting.world.finish(), meeting.world.summary())
}

impl Meeting {
    /// Stops just before the share arrives.
    fn share(&mut self) -> (HandleId, MessageId) {
        let [object, bob] = [CAROL, BOB].map(|host| self.world.open(ALICE, host));
        self.world.advance(Duration::from_millis(self.rng.u64(100..3000)));
        let share = self.world.send(bob, Op::Echo, &[object], 0);
        self.world.advance(DELAY * 9 / 10);
        (object, share)
    }

    /// Bob restarts while his flight travels. The shadow would blame any failure on that, even his successor's.
    fn outlive_a_flight(&mut self) {
        self.share();
        let (span, world) = (self.span(0.4) + self.lease / 10, &mut self.world);
        world.set_delay(BOB.0, CAROL.0, span);
        world.advance(DELAY / 5);
        world.restart(BOB.0);
        world.set_delay(BOB.0, CAROL.0, DELAY);
        let opened = world.open(CAROL, BOB);
        world.advance(self.lease / 20);
        let has_worked = !world.cap(opened).is_pending();
        world.advance(2 * self.lease);
        let failure = world.cap(opened).failure().filter(|_| has_worked);
        let complaint = format_args!("a dead process's flight broke {opened:?}: {failure:?}");
        world.shared.shadow.lock().require(failure.is_none(), "P3", complaint);
        world.empty_hands(|_| true);
    }

    /// A caller is told of an early deadline only when it is due, so the shadow would take that for a slow host.
    fn keep_a_deadline(&mut self) {
        let ((object, _), world) = (self.share(), &mut self.world);
        world.advance(DELAY / 2);
        if let Some(copy) = world.copy_of(object) {
            let within = Duration::from_millis(500);
            let (call, _) =
                world.post(copy, Op::Echo, &[], Manner { within: Some(within), ..Manner::default() });
            world.advance(within);
            let has_run = world.delivered(call);
            world.shared.shadow.lock().require(
                has_run,
                "P3",
                format_args!("{call:?} missed an easy deadline"),
            );
        }
        world.empty_hands(|_| true);
    }

    fn meet(&mut self) {
        let (object, share) = self.share();
        if self.has_faults && self.rng.u8(..4) == 0 {
            self.world.throttle(CAROL, Some(0.0));
        }
        let held_up = self.rng.bool().then(|| self.span(if self.has_faults { 0.6 } else { 0.35 }));
        self.world.set_delay(BOB.0, CAROL.0, held_up.unwrap_or(DELAY));
        if self.rng.u8(..4) == 0 {
            self.world.race_datagrams(CAROL.0, self.rng.usize(1..8));
        }
        if self.has_faults && self.rng.bool() {
            let span = self.span(2.0);
            self.world.cut(CAROL.0, BOB.0, span);
        }
        self.world.advance(DELAY / 5);
        let copy = self.world.copy_of(object).filter(|_| self.world.delivered(share));
        for _ in 0..self.rng.u8(..4) {
            self.work(copy);
            self.world.advance(DELAY / 5);
        }
        self.world.set_delay(BOB.0, CAROL.0, DELAY);
        if let Some(span) = held_up.filter(|_| self.rng.bool()) {
            self.world.harmless_outage(BOB.0, CAROL.0, span.min(self.lease.mul_f64(0.35)));
        }

        for _ in 0..self.rng.u8(..6) {
            if self.has_faults && self.rng.bool() {
                self.fault()
            } else {
                self.work(copy)
            }
            let span = self.span(1.2) / (1 << self.rng.u32(..10));
            self.world.advance(span);
        }
        if self.has_faults {
            self.world.throttle(CAROL, None);
        }
        self.world.advance(self.lease / 2);
        self.world.empty_hands(|_| true);
        let span = self.span(0.5);
        self.world.advance(span);
    }

    /// Up to this many leases.
    fn span(&mut self, most: f64) -> Duration {
        self.lease.mul_f64(most * self.rng.f64())
    }

    fn work(&mut self, copy: Option<HandleId>) {
        let Self { world, rng, .. } = self;
        match (rng.u8(..12), copy.filter(|copy| world.handles().contains(copy))) {
            (0, _) => _ = world.open(BOB, CAROL),
            (1, _) => _ = world.open(CAROL, BOB),
            (2, _) => world.meddle(CAROL.0),
            (3, _) => world.empty_hands(|holder| holder != ALICE),
            (4, Some(copy)) if rng.u8(..4) == 0 => _ = world.call(copy, Op::Fetch, &[]),
            (_, Some(copy)) => {
                let wants = [Wants::Nothing, Wants::Reply, Wants::Promise][rng.usize(..3)];
                let within = (rng.u8(..4) == 0).then(|| Duration::from_millis(rng.u64(..1000)));
                let padding = [0, 0, 500, 2000][rng.usize(..4)];
                let op = if wants == Wants::Promise { Op::Create } else { Op::Echo };
                let (call, promise) =
                    world.post(copy, op, &[], Manner { wants, padding, cancellable: true, within });
                promise.into_iter().for_each(|promise| _ = world.call(promise, Op::Echo, &[]));
                if rng.u8(..8) == 0 {
                    world.cancel(call, false);
                }
            }
            (_, None) => {}
        }
    }

    fn fault(&mut self) {
        let (span, Self { world, rng, lease, .. }) = (self.span(2.0), self);
        let [one, other] = if rng.bool() { [BOB, CAROL] } else { [CAROL, BOB] };
        match rng.u8(..6) {
            0 => world.restart(one.0),
            1 => world.abandon_link(one.0, other.0),
            2 => world.cut(one.0, other.0, span),
            3 => {
                world.cut(one.0, other.0, 2 * *lease);
                world.cut(other.0, one.0, 2 * *lease);
                world.advance(*lease + span / 4);
                world.throttle(CAROL, None);
            }
            4 => {
                world.remove_peer(one);
                world.add_peers(one.0);
            }
            _ => {
                world.pause(CAROL.0, span);
                world.advance(span);
            }
        }
    }
}
