//! A planned move delivers a neighbour's one-way message on a promise that settles on one of its objects.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use grano::{Fallible, Node, Ref};

use crate::stage::{check, eventually, is_control, members, offer, pause, secs, site};

static PRINTED: AtomicU32 = AtomicU32::new(0);

struct Printer;

#[grano::object]
impl Printer {
    pub fn print(&self) {
        PRINTED.fetch_add(1, SeqCst);
    }
}

struct Directory;

#[grano::object]
impl Directory {
    pub async fn find(&self, printer: Ref<Printer>) -> Ref<Printer> {
        pause(8000).await;
        printer
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_shop, bob)) = (members(Node::builder).await?, site().await?);
    let (carol, dave) = (home.peer("carol").await?, home.transient_peer());
    let own = carol.host(Printer);
    let printer = dave.open::<Printer>(carol.mint_for(&own, "printer").outright().await?.ticket()).await?;
    offer(&bob, Directory, &dave).await?.find(&printer).oneway().print()?;
    if !is_control() {
        home.drain().await?;
    }
    let has_run = eventually(secs(12), || PRINTED.load(SeqCst) == 1).await;
    check!(has_run, "an accepted message never ran");
    Ok(())
}
