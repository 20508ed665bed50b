//! A node with no ticket cannot take a ledger from its home, by twelve requests that are slow to decode.

use std::collections::VecDeque;

use grano::{Fallible, Node};
use grano_vat::Payload;
use grano_vat::untyped::Raw;

use crate::stage::{check, is_control, members, pause, site};

const BYTES: usize = 60_000_000;

#[derive(serde::Serialize, serde::Deserialize)]
struct Counter(u64);

#[grano::object]
impl Counter {
    pub fn add(&mut self) {
        self.0 += 1;
    }
}

/// A request to append one entry, in MessagePack. The entry names a member with 30 million addresses.
fn request() -> Vec<u8> {
    let id = [&[0xc4, 32][..], &[7; 32]].concat();
    let text = |it: &str| [&[0xa0 | it.len() as u8][..], it.as_bytes()].concat();
    let hints = match is_control() {
        true => [&[0x91, 0xdb][..], &(BYTES as u32).to_be_bytes(), &vec![b'x'; BYTES]].concat(),
        false => [&[0xdd][..], &(BYTES as u32 / 2).to_be_bytes(), &b"\xa1x".repeat(BYTES / 2)].concat(),
    };
    let vote = [&[0x92, 0x92, 1][..], &id, &[0xc2]].concat();
    let members = [&[0x92, 0x90, 0x81][..], &id, &[0x92], &id, &hints].concat();
    let entry = [&[0x92, 0x92, 1, 1, 0x81][..], &text("Membership"), &members].concat();
    [&[0x92][..], &id, &[0x81], &text("Append"), &[0x94], &vote, &[0xc0, 0x91], &entry, &[0xc0]].concat()
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_a, alice)) =
        (members(|| Node::builder().saved::<Counter>()).await?, site().await?);
    let carol = home.peer("carol").await?;
    carol.create("visits", Counter(0)).await?;
    let counter = alice.open::<Counter>(carol.mint::<Counter>("visits").await?.ticket()).await?;
    let mut user = tokio::task::JoinSet::<()>::new();
    user.spawn(async move {
        loop {
            if let Err(error) = counter.add().await {
                check!(!error.is_broken(), "a stranger broke a user's reference: {error}");
            }
            pause(50).await;
        }
    });

    let (stranger, _) = site().await?;
    let root = stranger.raw().peer(&stranger.key()).ok_or("no root")?.root_of(&home.contact(), home.key());
    let (request, mut replies) = (request(), VecDeque::new());
    for _ in 0..12 {
        let mut call = Payload::call("ledger");
        call.bytes.extend([&[0x91, 0xc6][..], &(request.len() as u32).to_be_bytes(), &request].concat());
        root.ready().await;
        replies.push_back(root.call(call));
        if replies.len() > 3 {
            let _ = replies.pop_front().unwrap().await;
        }
    }
    futures_util::future::join_all(replies).await;
    pause(3000).await;
    user.shutdown().await;
    Ok(())
}
