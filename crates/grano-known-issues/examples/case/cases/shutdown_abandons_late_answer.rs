//! `shutdown()` lets a job end that is two seconds from its end, also one that runs in a `Reply::later`.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::{Fallible, Reply};

use crate::stage::{check, is_control, offer, pause, site};

static IS_DONE: AtomicBool = AtomicBool::new(false);

struct Printer;

#[grano::object]
impl Printer {
    pub fn print(&self) -> Reply<()> {
        Reply::later(async {
            pause(3000).await;
            IS_DONE.store(true, SeqCst);
            Ok(())
        })
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (c, carol)) = (site().await?, site().await?);
    let printing = offer(&carol, Printer, &alice).await?.print();
    pause(if is_control() { 4000 } else { 500 }).await;
    c.shutdown().await;
    check!(IS_DONE.load(SeqCst), "the job was abandoned, and its caller got {:?}", printing.await);
    Ok(())
}
