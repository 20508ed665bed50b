//! Known races, each staged step by step. The shadow judges every one as well as the assertions do.

mod cancelling;
mod credit;
mod datagrams;
mod first_flights;
mod gates;
mod hand_offs;
mod identity;
mod idle_links;
mod links;
#[path = "../threads/needs.rs"]
mod needs;
mod patient_links;
mod promises;
mod rounds;
mod slow_paths;
mod starts;
mod stops;
mod tables;

use std::time::Duration;

use grano_sim::{Fraud, HandleId, Manner, MessageId, Op, Setup, Tenant, World};
use grano_vat::ErrorKind::{
    self, Cancelled, Failed, NotDelivered, OutcomeUnknown, Refused, Revoked, TimedOut,
};
use grano_vat::{Urgency, probe};

const ALICE: Tenant = Tenant(0, 0);
const BOB: Tenant = Tenant(1, 0);
const CAROL: Tenant = Tenant(2, 0);
const DAVE: Tenant = Tenant(3, 0);
/// More than a session's credit.
const WINDOW: usize = 1_100_000;

/// Nearly the most that travels without chunks.
const SMALL: usize = 30_000;

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// Alice holds one of Carol's objects and one of Bob's. Leases are 10 s, and certificates last 30 s.
struct Stage {
    world: World,
    object: HandleId,
    bob: HandleId,
}

impl std::ops::Deref for Stage {
    type Target = World;
    fn deref(&self) -> &World {
        &self.world
    }
}

impl std::ops::DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Stage {
    fn with(setup: Setup) -> Stage {
        let mut world = World::new(setup);
        let (object, bob) = (world.open(ALICE, CAROL), world.open(ALICE, BOB));
        world.advance(secs(0.1));
        Stage { world, object, bob }
    }

    fn wait(&mut self, seconds: f64) {
        self.advance(secs(seconds));
    }

    /// Alice shares the object, and Bob has just received it.
    fn share(&mut self) -> HandleId {
        self.world.send(self.bob, Op::Echo, &[self.object], 0);
        self.wait(0.008);
        self.copy_of(self.object).unwrap()
    }

    fn echo(&mut self, on: HandleId) -> MessageId {
        self.call(on, Op::Echo, &[])
    }

    /// Holds back what Alice's node next sends to Carol's, while later batches pass it.
    fn lose<T>(&mut self, seconds: f64, send: impl FnOnce(&mut Stage) -> T) -> T {
        self.withhold(0, 2, secs(seconds));
        let sent = send(self);
        self.wait(0.002);
        sent
    }

    /// Alice gets one of Carol's handles in answer to a call.
    fn fetch(&mut self, carols: HandleId) -> HandleId {
        let (question, alices) = self.world.pipeline(self.object, Op::Later, &[]);
        self.wait(0.1);
        self.answer(question, Some(carols));
        self.wait(1.0);
        alices
    }

    /// Alice gets a second object of Carol's.
    fn another(&mut self) -> HandleId {
        let other = self.open(ALICE, CAROL);
        self.wait(1.0);
        other
    }

    fn try_out(&mut self, on: HandleId) -> Result<(), ErrorKind> {
        let call = self.echo(on);
        self.wait(0.2);
        self.outcome(call).expect("an outcome within 0.2 s")
    }
}

/// Runs `script`, then heals the world and demands that everything ends and is freed.
fn stage(script: impl FnOnce(&mut Stage, HandleId)) {
    stage_in(Setup::default(), script);
}

fn stage_in(setup: Setup, script: impl FnOnce(&mut Stage, HandleId)) {
    let mut stage = Stage::with(setup);
    let object = stage.object;
    script(&mut stage, object);
    assert_eq!(stage.finish(), Vec::<String>::new());
}

fn cancellable() -> Manner {
    Manner { cancellable: true, ..Manner::default() }
}
