//! A sender that waits for `ready()` is slowed and not refused, also if it writes to many objects.

use grano::{ErrorKind, Fallible};

use crate::stage::{check, is_control, offer, shell, site};

struct File;

#[grano::object]
impl File {
    pub fn write(&mut self, _content: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    shell("tc qdisc add dev lo root tbf rate 200mbit burst 200k latency 20ms");
    let ((_a, alice), (_c, carol), mut files) = (site().await?, site().await?, Vec::new());
    for _ in 0..if is_control() { 1 } else { 300 } {
        files.push(offer(&carol, File, &alice).await?);
    }
    let (content, mut replies) = (vec![7u8; 1 << 20], Vec::new());
    for file in files.iter().cycle().take(300) {
        file.ready().await;
        replies.push(file.write(&content[..]));
    }
    for reply in replies.into_iter().rev() {
        if let Err(error) = reply.await {
            check!(error.kind() != ErrorKind::Overloaded, "a call after `ready()` was refused: {error}");
            return Err(error.into());
        }
    }
    Ok(())
}
