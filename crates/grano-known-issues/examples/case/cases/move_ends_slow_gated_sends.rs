//! A planned move delivers the one-way messages that wait at another node behind one of the ledger's tickets.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use grano::{Fallible, Node, Ref, Trace};

use crate::stage::{check, eventually, is_control, members, offer, pause, secs, site};

static PRINTED: AtomicU32 = AtomicU32::new(0);

struct Printer;

#[grano::object]
impl Printer {
    pub async fn print(&mut self) {
        PRINTED.fetch_add(1, SeqCst);
        pause(1000).await;
    }
}

#[derive(Trace)]
struct Office(Ref<Printer>);

#[grano::object]
impl Office {
    pub fn printer(&self) -> Ref<Printer> {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_shop, bob)) = (members(Node::builder).await?, site().await?);
    let carol = home.peer("carol").await?;
    let office = carol.host(Office(offer(&bob, Printer, &carol).await?));
    let share = carol.mint_for(&office, "office").await?;
    let printer = home.transient_peer().open::<Office>(share.ticket()).printer().await?;
    printer.print().await?;
    (1..20).try_for_each(|_| printer.oneway().print())?;
    if !is_control() {
        home.drain().await?;
    }
    let has_all = eventually(secs(25), || PRINTED.load(SeqCst) == 20).await;
    check!(has_all, "{} of 20 accepted messages ran", PRINTED.load(SeqCst));
    Ok(())
}
