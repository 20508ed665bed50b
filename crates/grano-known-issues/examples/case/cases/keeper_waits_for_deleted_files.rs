//! A keeper that had no room for the files that it missed catches up once they are deleted.

use grano::{Bytes, Fallible, Stream};

use crate::group::{Group, Shelf};
use crate::stage::{check, eventually, is_control, pause, secs, shell};

pub async fn run() -> Fallible<()> {
    shell("mkdir 1; mount -t tmpfs -o size=100m,mode=700 none 1");
    let group = Group::new();
    let [home, keeper, _other, _spare] = group.start_all().await?;
    let shelf = home.peer("carol").await?.create("shelf", Shelf::default()).await?;
    group.crash(keeper);
    let mut noise = fastrand::Rng::with_seed(1);
    let part = move |_| {
        let mut part = vec![0; 1 << 16];
        noise.fill(&mut part);
        Bytes::from(part)
    };
    shelf.put(Stream::iter((0..16 * if is_control() { 20 } else { 120 }).map(part))).await?;
    let keeper = group.start(1).await?;
    pause(10_000).await;
    shelf.clear().await?;
    let has_caught_up = eventually(secs(40), || group.is_in_step(&keeper)).await;
    check!(has_caught_up, "40 s after the file was deleted, the keeper is behind");
    Ok(())
}
