//! At the quota of running methods, a one-way message is refused, runs, or breaks its reference.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use grano::{Fallible, Node, Quotas, Reply};

use crate::stage::{check, is_control, offer, pause, site, site_with};

static DONE: AtomicUsize = AtomicUsize::new(0);

struct Bot;

#[grano::object]
impl Bot {
    pub fn review(&self) -> Reply<()> {
        Reply::later(async {
            pause(1000).await;
            DONE.fetch_add(1, SeqCst);
            Ok(())
        })
    }

    pub fn done(&self) -> usize {
        DONE.load(SeqCst)
    }
}

pub async fn run() -> Fallible<()> {
    let quotas = Quotas { running_methods: if is_control() { 1000 } else { 100 }, ..Quotas::default() };
    let ((_a, alice), (_b, bob)) = (site().await?, site_with(Node::builder().quotas(quotas)).await?);
    let bot = offer(&bob, Bot, &alice).await?;
    let accepted = (0..300).filter(|_| bot.oneway().review().is_ok()).count();
    pause(6000).await;
    if let Ok(done) = bot.done().await {
        check!(done == accepted, "{done} of {accepted} accepted sends were done, and the reference works");
    }
    Ok(())
}
