//! An object is freed within 60 s of its release, also if its last messages are a burst on a slow path.

use grano::Fallible;
use grano_sim::Tenant;

use crate::slow_path::{slow_down, world, write};
use crate::stage::{check, is_control, secs};

pub fn run() -> Fallible<()> {
    let mut world = world();
    let file = world.open(Tenant(0, 0), Tenant(1, 0));
    slow_down(&mut world, 125_000.0, 0.05);
    (0..if is_control() { 32 } else { 16_000 }).for_each(|_| write(&mut world, file, 1000));
    world.release(file);
    world.advance(secs(65));
    check!(world.is_freed(file), "65 s after its release, the object is still there");
    Ok(())
}
