//! Whether a reference is borrowed does not depend on where its host is, also after two forwards.

use grano::testing::Network;
use grano::{Fallible, Forward, Node, Peer, Ref, Result, Trace};

use crate::stage::check;

/// With the shelf that it forwards to, and what it was given.
#[derive(Trace)]
struct Shelf(Option<Ref<Shelf>>, Option<Ref<Shelf>>);

#[grano::object]
impl Shelf {
    pub fn last(&self) -> Forward<Ref<Shelf>> {
        self.0.as_ref().map_or_else(|| Forward::now(grano::this()), |next| next.forward().last())
    }

    pub fn pass_on(&self, item: Ref<Shelf>) -> Forward<()> {
        self.0.as_ref().unwrap().forward().keep(item)
    }

    pub fn keep(&mut self, item: Ref<Shelf>) {
        self.1 = Some(item);
    }

    pub async fn is_usable(&self) -> bool {
        self.1.as_ref().unwrap().last().await.is_ok()
    }
}

/// Alice fetches Dave's shelf through two of Carol's, and gives it to the second.
async fn is_kept(alice: &Peer, carol: &Peer, dave: &Peer) -> Result<bool> {
    let (mut shelves, mut next) = (Vec::new(), None);
    for (host, holder) in [(dave, carol), (carol, carol), (carol, alice)] {
        let shelf = host.host(Shelf(next, None));
        let grant = host.mint_for(&shelf, &shelves.len().to_string()).outright().await?;
        next = Some(holder.open::<Shelf>(grant.ticket()).await?);
        shelves.push(shelf);
    }
    let first = next.unwrap();
    first.pass_on(first.last().await?).await?;
    shelves[1].is_usable().await
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = || network.node(Node::builder().temporary());
    let (alice, one, other) = (network.peer().await, start().await?, start().await?);
    let together = is_kept(&alice, &one.peer("carol").await?, &one.peer("dave").await?).await?;
    let apart = is_kept(&alice, &one.peer("erin").await?, &other.peer("frank").await?).await?;
    check!(
        together == apart,
        "it is borrowed in only one placement: kept together {together}, apart {apart}"
    );
    Ok(())
}
