//! The sixteen races between a node's threads, each staged step by step. The shadow judges them too.
//!
//! Each names the rules that it depends on. With `--features sabotage` it must fail without each of those.

mod endings;
mod needs;
mod order;
mod shares;
mod tables;

use std::time::Duration;

use grano_sim::{HandleId, Manner, MessageId, Op, Setup, Tenant, World};
use grano_vat::ErrorKind;
use grano_vat::rules::Rule;
use grano_vat::{WorkerId, as_worker};

use crate::needs::needs;

const ALICE: Tenant = Tenant(0, 0);
const BOB: Tenant = Tenant(1, 0);
const CAROL: Tenant = Tenant(2, 0);
const DAVE: Tenant = Tenant(3, 0);
const FIRST: WorkerId = WorkerId(0);
const SECOND: WorkerId = WorkerId(1);
/// Long enough for anything to arrive.
const TRIP: Duration = Duration::from_millis(50);

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// Each node has two workers, and Alice holds one of Carol's objects. Afterwards everything must end and be freed.
fn stage(script: impl FnOnce(&mut World, HandleId)) {
    stage_in(Setup::default(), script);
}

fn stage_in(setup: Setup, script: impl FnOnce(&mut World, HandleId)) {
    let mut world = World::new(Setup { workers: 2, ..setup });
    let object = open(&mut world, ALICE, CAROL);
    script(&mut world, object);
    assert_eq!(world.finish(), Vec::<String>::new());
}

/// Stages `script` once for each place at which a thread can be held up, while it runs what `send` has sent to `host`.
fn at_every_interlude<T>(
    host: Tenant,
    send: impl Fn(&mut World, HandleId) -> T,
    script: impl Fn(&mut World, HandleId, T),
) {
    let (mut interludes, mut is_held) = (0, true);
    while is_held {
        stage(|world, object| {
            let sent = send(world, object);
            world.only_read(host.0, TRIP);
            is_held = world.hold_thread(host.0, interludes);
            script(world, object, sent);
        });
        interludes += 1;
    }
    assert!(interludes > 4, "a thread had only {interludes} interludes");
}

/// A settled reference to a new object.
fn open(world: &mut World, holder: Tenant, host: Tenant) -> HandleId {
    let object = world.open(holder, host);
    world.advance(secs(0.5));
    object
}

/// What the holder of `on` gets when its host returns `handle`.
fn fetch(world: &mut World, on: HandleId, handle: HandleId) -> HandleId {
    let (question, fetched) = world.pipeline(on, Op::Later, &[]);
    world.advance(TRIP);
    world.answer(question, Some(handle));
    world.advance(secs(0.5));
    fetched
}

fn echo(world: &mut World, on: HandleId) -> MessageId {
    world.call(on, Op::Echo, &[])
}

/// Lets a node's threads go on, and their output arrive.
fn release(world: &mut World, at: Tenant) {
    world.release_threads(at.0);
    world.keep_errands(at.0, false);
    world.advance(secs(0.5));
}
