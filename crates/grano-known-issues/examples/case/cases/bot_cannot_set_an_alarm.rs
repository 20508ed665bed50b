//! A bot that serves its own guest can have an alarm set on another node. In the control it serves its owner.

use grano::testing::{Network, give};
use grano::{Data, Fallible, Node, Ref, Result, This};

use crate::stage::{check, is_control, secs};

#[derive(Data)]
struct Diary;

#[grano::object]
impl Diary {
    pub fn snooze(&mut self) -> Result<()> {
        grano::post::<Self>().snooze().after(secs(60)).send()
    }

    pub async fn snooze_other(_: &This<Self>, other: Ref<Diary>) -> Result<()> {
        other.snooze().await
    }
}

pub async fn run() -> Fallible<()> {
    let (network, mut homes) = (Network::seeded(1), Vec::new());
    let client = network.peer().await;
    for name in ["bot", "carol"] {
        let node = network.node(Node::builder().temporary().saved::<Diary>()).await?;
        let tenant = node.peer(name).await?;
        let own = give(&tenant, &tenant.create("diary", Diary).await?, &client).await?;
        let shared = client.open::<Diary>(tenant.mint::<Diary>("diary").outright().await?.ticket()).await?;
        homes.push((node, if is_control() { own } else { shared }));
    }
    let snoozed = homes[0].1.snooze_other(&homes[1].1).await;
    check!(snoozed.is_ok(), "the bot's call was refused: {snoozed:?}");
    Ok(())
}
