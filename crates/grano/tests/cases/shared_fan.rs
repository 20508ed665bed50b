//! A sender that waits for `ready()` loses no message, whether or not its references came through a share.

use crate::support::{case, offer, secs, site, site_with};
use grano::testing::give;
use grano::{Bytes, ErrorKind, Node, Ref, Result};
use tokio::time::sleep;

#[derive(Default)]
struct Disk(u32);

#[grano::object]
impl Disk {
    pub async fn write(&mut self, _part: Bytes) {
        sleep(secs(1)).await;
        self.0 += 1;
    }

    pub fn written(&self) -> u32 {
        self.0
    }

    pub fn more(&self, count: usize) -> Vec<Ref<Disk>> {
        (0..count).map(|_| Ref::new(Disk::default())).collect()
    }
}

#[derive(grano::Trace)]
struct Directory(Vec<Ref<Disk>>);

#[grano::object]
impl Directory {
    pub fn list(&self) -> &[Ref<Disk>] {
        &self.0
    }
}

async fn patiently<T>(disk: &Ref<Disk>, send: impl AsyncFn() -> Result<T>) -> Result<T> {
    loop {
        disk.ready().await;
        match send().await {
            Err(error) if error.kind() == ErrorKind::Overloaded => sleep(secs(1) / 100).await,
            outcome => return outcome,
        }
    }
}

// Bob's directory lists 100 of Carol's disks. Alice sends each of them four parts of 1 MB, one way.
// Bob's budget is a sixteenth of the default, where 1,000 disks and two parts do the same.
fn every_part_arrives(is_revocable: bool) {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let (_b, bob) = site_with(Node::builder().memory_budget(128 << 20)).await?;
        let directory = bob.host(Directory(offer(&carol, Disk::default(), &bob).await?.more(100).await?));
        let directory = if is_revocable { directory.revocable()?.0 } else { directory };
        let disks = give(&bob, &directory, &alice).await?.list().await?;

        let part = Bytes::from(vec![7; 1_000_000]);
        for disk in disks.iter().cycle().take(400) {
            patiently(disk, async || disk.oneway().write(part.clone())).await?;
        }
        for disk in &disks {
            assert_eq!(patiently(disk, async || disk.written().await).await?, 4);
        }
        Ok(())
    });
}

#[test]
fn directly() {
    every_part_arrives(false);
}

#[test]
fn through_a_share() {
    every_part_arrives(true);
}
