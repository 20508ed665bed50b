//! Outages of 4 s break nothing, also if four come 4 s apart on a quiet link that loses 10% of its packets.

use std::time::Duration;

use grano::Fallible;
use grano_sim::{Carrier, Climate, Setup, Tenant, World};

use crate::stage::{check, is_control, secs};

fn breaks(seed: u64) -> bool {
    let climate = Climate { loss: if is_control() { 0.0 } else { 0.1 }, strain: 0.25, ..Climate::default() };
    let (carrier, delay) = (Carrier::Datagrams(climate), Duration::from_millis(300));
    let mut world = World::new(Setup { seed, carrier, delay, ..Setup::default() });
    let object = world.open(Tenant(0, 0), Tenant(1, 0));
    world.advance(secs(10) + Duration::from_millis(seed % 25 * 100));
    for _ in 0..4 {
        world.cut(0, 1, secs(4));
        world.cut(1, 0, secs(4));
        world.advance(secs(8));
    }
    world.advance(secs(15));
    world.cap(object).failure().is_some()
}

pub fn run() -> Fallible<()> {
    // About one in 1,000 breaks, and a change to the transport changes which.
    let broken = (0..5_000).position(breaks);
    check!(broken.is_none(), "one of the first {} quiet links broke", broken.unwrap_or_default() + 1);
    Ok(())
}
