//! On a slow path, a burst at one object does not get small calls to other objects refused.

use futures_util::future::{join_all, try_join_all};
use grano::Fallible;

use crate::stage::{check, is_control, offer, pause, shell, site};

struct Cell;

#[grano::object]
impl Cell {
    pub fn put(&self, _part: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let cells = try_join_all((0..101).map(|_| offer(&carol, Cell, &alice))).await?;
    shell("tc qdisc add dev lo root tbf rate 1mbit burst 70k latency 100ms");
    let part = vec![7u8; 1000];
    let _burst: Vec<_> =
        (0..if is_control() { 900 } else { 2500 }).map(|_| cells[0].put(&part[..])).collect();
    pause(4000).await;
    let outcomes = join_all(cells[1..].iter().map(|cell| cell.put(&part[..1]).into_future())).await;
    let refusal = outcomes.into_iter().find_map(Result::err);
    check!(refusal.is_none(), "a call to another object failed: {}", refusal.unwrap());
    Ok(())
}
