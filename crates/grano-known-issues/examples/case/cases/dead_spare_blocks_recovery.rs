//! A ledger starts if its three members run and two have its data, also while an unused spare is dead.

use grano::Fallible;

use crate::group::{Group, Shelf};
use crate::stage::{check, eventually, is_control, secs};

pub async fn run() -> Fallible<()> {
    let group = Group::new();
    let [home, sound, emptied, spare] = group.start_all().await?;
    home.peer("carol").await?.create("shelf", Shelf::default()).await?;
    if !is_control() {
        group.network.isolate(&spare);
    }
    drop((emptied, home, sound));
    std::fs::remove_dir_all("2")?;
    std::fs::remove_file("2.witness")?;
    let (_emptied, _sound, home) = (group.start(2).await?, group.start(1).await?, group.start(0).await?);
    let serves = eventually(secs(40), || home.ledger_status()[0].is_serving).await;
    check!(serves, "nothing has been served for 40 s: {}", home.ledger_status()[0].phase);
    home.peer("carol").await?.load::<Shelf>("shelf").await?;
    Ok(())
}
