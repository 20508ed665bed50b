//! An upload is only slow, also at 24 kbit/s behind a deep queue.

use grano::Fallible;
use grano_sim::{Op, Tenant};

use crate::slow_path::{slow_down, world};
use crate::stage::{check, is_control, secs};

pub fn run() -> Fallible<()> {
    let mut world = world();
    let sink = world.open(Tenant(0, 0), Tenant(1, 0));
    let rate = if is_control() { 125_000.0 } else { 3_000.0 };
    slow_down(&mut world, rate, 80_000.0 / rate);
    world.send(sink, Op::Echo, &[], 400_000);
    world.advance(secs(40));
    let failure = world.cap(sink).failure();
    check!(failure.is_none(), "the upload broke its own link: {failure:?}");
    Ok(())
}
