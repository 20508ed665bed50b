//! A peer that comes back to a keeper and leaves again loses no accepted send.

use std::sync::atomic::Ordering::SeqCst;

use grano::Fallible;
use tokio::time::timeout;

use crate::stage::{check, eventually, is_control, secs};
use crate::town::{OPENING, TAKINGS, Till, Town};

pub async fn run() -> Fallible<()> {
    let town = Town::after_a_visit().await?;
    if is_control() {
        OPENING.notify_one();
    }
    // Either keeper may take her next.
    let mut sent = 1;
    while sent < 3 {
        let till = town.move_away().await?.open::<Till>(&town.ticket);
        till.oneway().credit()?;
        sent += 1;
        let has_opened = timeout(secs(2), till).await.is_ok();
        town.move_home().await;
        if !has_opened {
            break;
        }
    }
    OPENING.notify_one();
    let have_arrived = eventually(secs(5), || TAKINGS.load(SeqCst) == sent).await;
    check!(have_arrived, "a send of her second stay was dropped");
    Ok(())
}
