//! On a slow path, one tenant's backlog of small messages does not hold up a neighbour's call of 16 kB.

use std::time::Instant;

use grano::Fallible;

use crate::stage::{check, is_control, offer, pause, secs, shell, site};

struct Disk;

#[grano::object]
impl Disk {
    pub fn write(&self, _part: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    let ((a, alice), (c, carol)) = (site().await?, site().await?);
    let disk = offer(&carol, Disk, &alice).await?;
    let other = offer(&c.transient_peer(), Disk, &a.transient_peer()).await?;
    shell("tc qdisc add dev lo root tbf rate 1mbit burst 70k latency 200ms");
    let part = vec![7u8; 10_000];
    (0..if is_control() { 1 } else { 100 }).try_for_each(|_| disk.oneway().write(&part[..]))?;
    pause(1000).await;
    let asked = Instant::now();
    other.write(vec![7u8; 16_000]).await?;
    check!(asked.elapsed() < secs(2), "a neighbour's call took {:.1?}", asked.elapsed());
    Ok(())
}
