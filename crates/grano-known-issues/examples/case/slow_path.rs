//! A narrow path from node 0 to node 1 of the simulator, which runs the real transport by seed.

use std::time::Duration;

use grano_sim::{Carrier, Climate, HandleId, Manner, Op, Setup, Wants, World};

pub fn world() -> World {
    World::new(Setup { carrier: Carrier::Datagrams(Climate::default()), ..Setup::default() })
}

/// To `rate` bytes a second, behind a queue of that many seconds.
pub fn slow_down(world: &mut World, rate: f64, queue: f64) {
    world.advance(Duration::from_secs(2));
    world.squeeze(0, 1, rate, Duration::from_secs_f64(queue));
}

pub fn write(world: &mut World, object: HandleId, padding: usize) {
    world.post(object, Op::Echo, &[], Manner { wants: Wants::Nothing, padding, ..Manner::default() });
}
