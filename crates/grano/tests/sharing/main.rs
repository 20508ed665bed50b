//! A shared object behaves as if its host had given it, until whoever shared it revokes.
//!
//! Carol shares a folder with Alice, and Dave's document is in it. Most tests run for each [`scene::Way`] of
//! sharing, and each [`scene::Place`] that Dave can be in.

#[macro_use]
mod scene;

mod attacks;
mod borrowing;
mod direct;
mod faults;
mod inherited;
mod late_replies;
mod moves;
mod notices;
mod objects;
mod passing_on;
mod placements;
mod plain_tasks;
