//! A listener hears of a break when his host moves, also if the program itself has opened the ticket that he gave.

use grano::{Fallible, Ref};

use crate::ring::{LISTENERS, Ring, Tally};
use crate::stage::{check, pause};

pub async fn run() -> Fallible<()> {
    let ring = Ring::start().await?;
    let (carol, dave) = (ring.nodes[0].peer("carol").await?, ring.nodes[2].peer("dave").await?);
    dave.create("ear", Tally::default()).await?;
    ring.tally.subscribe(dave.mint::<Tally>("ear").outright().await?.ticket().to_string()).await?;
    let text = LISTENERS.lock().unwrap().remove(0);
    let _ear = carol.open::<Tally>(&text.parse()?).await?;
    ring.nodes[0].drain().await?;
    pause(30_000).await;
    check!(Ref::failure(&ring.tally).is_some(), "the listener is deaf, and his reference has not broken");
    Ok(())
}
