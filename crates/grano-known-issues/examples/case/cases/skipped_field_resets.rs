//! A saved object keeps its `#[serde(skip)]` fields for as long as its node runs.

use grano::{Fallible, Node};

use crate::stage::{check, home_with, is_control, pause};

#[derive(serde::Serialize, serde::Deserialize)]
struct Door {
    #[serde(skip)]
    knocks: u32,
}

#[grano::object]
impl Door {
    pub fn knock(&mut self) -> u32 {
        self.knocks += 1;
        self.knocks
    }
}

pub async fn run() -> Fallible<()> {
    let (_c, carol) = home_with(Node::builder().saved::<Door>()).await?;
    carol.create("front", Door { knocks: 0 }).await?.knock().await?;
    let grant = carol.mint::<Door>("front").outright().await?;
    pause(if is_control() { 1000 } else { 45_000 }).await;
    let knocks = carol.open::<Door>(grant.ticket()).knock().await?;
    check!(knocks == 2, "the field was reset while its object idled");
    Ok(())
}
