//! A planned move delivers the one-way messages behind one of its tickets, also those that fall behind in its last try.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use grano::{Fallible, Node, Peer, Ref, Trace};

use crate::stage::{check, eventually, is_control, members, offer, pause, secs, site};

static PRINTED: AtomicU32 = AtomicU32::new(0);

struct Printer;

#[grano::object]
impl Printer {
    pub async fn print(&mut self, millis: u64) {
        PRINTED.fetch_add(1, SeqCst);
        pause(millis).await;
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
    let (carol, mut offices) = (home.peer("carol").await?, Vec::new());
    let mut open = async |name: &str, holder: Peer| -> Fallible<Ref<Printer>> {
        let office = carol.host(Office(offer(&bob, Printer, &carol).await?));
        let share = carol.mint_for(&office, name).await?;
        offices.push(office);
        let printer = holder.open::<Office>(share.ticket()).printer().await?;
        printer.print(0u64).await?;
        Ok(printer)
    };
    let (first, second) =
        (open("first", home.transient_peer()).await?, open("second", home.transient_peer()).await?);
    // These put the move off from 10 s until 15 s.
    (0..2).try_for_each(|_| first.oneway().print(15_000u64))?;
    let sending = async {
        pause(12_000).await;
        (0..2).try_for_each(|_| second.oneway().print(20_000u64))
    };
    tokio::try_join!(sending, async { if is_control() { Ok(()) } else { home.drain().await } })?;
    let has_all = eventually(secs(25), || PRINTED.load(SeqCst) == 6).await;
    check!(has_all, "{} of 6 accepted messages ran", PRINTED.load(SeqCst));
    Ok(())
}
