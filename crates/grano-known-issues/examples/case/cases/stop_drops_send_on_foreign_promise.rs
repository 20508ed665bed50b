//! A clean stop delivers a one-way message that waits on an OCapN promise, if that settles within seconds.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::{Fallible, Promise, Ref};

use crate::ocapn::Party;
use crate::stage::{check, eventually, is_control, pause, secs};

static IS_WRITTEN: AtomicBool = AtomicBool::new(false);

struct Desk;

#[grano::object]
impl Desk {
    pub fn next(&self) -> Vec<Ref<Desk>> {
        let ((promise, resolver), desk) = (Promise::<Desk>::pending(), Ref::new(Desk));
        tokio::spawn(async move {
            pause(3000).await;
            resolver.resolve(Ok(desk));
        });
        vec![(*promise).clone()]
    }

    pub fn write(&self) {
        IS_WRITTEN.store(true, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    let promises = carol.offer(Desk, &alice).await?.next().await?;
    promises[0].oneway().write()?;
    if is_control() {
        pause(5000).await;
    }
    alice.ocapn.shutdown().await;
    check!(eventually(secs(6), || IS_WRITTEN.load(SeqCst)).await, "an accepted send was lost");
    Ok(())
}
