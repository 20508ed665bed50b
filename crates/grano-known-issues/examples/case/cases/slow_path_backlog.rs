//! On a slow path, one tenant's backlog of small messages does not hold up a neighbour's call of 16 kB.

use grano::Fallible;
use grano_sim::{Manner, Op, Tenant};

use crate::slow_path::{slow_down, world, write};
use crate::stage::{check, is_control, secs};

pub fn run() -> Fallible<()> {
    let mut world = world();
    let [disk, other] = [0, 1].map(|peer| world.open(Tenant(0, peer), Tenant(1, peer)));
    slow_down(&mut world, 125_000.0, 0.2);
    (0..if is_control() { 1 } else { 100 }).for_each(|_| write(&mut world, disk, 10_000));
    world.advance(secs(1));
    let (call, _) = world.post(other, Op::Echo, &[], Manner { padding: 16_000, ..Manner::default() });
    world.advance(secs(2));
    check!(world.delivered(call), "a neighbour's call took over 2 s");
    Ok(())
}
