//! Two holders of one ticket who happen to choose the same key each have their call run.

use grano::testing::Network;
use grano::{CallKey, Fallible, Node};

use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Till(u64);

#[grano::object]
impl Till {
    pub fn add(&mut self, #[once] key: CallKey, amount: u64) -> u64 {
        self.0 += amount;
        self.0
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::seeded(1);
    let home = network.node(Node::builder().temporary().saved::<Till>()).await?;
    let carol = home.peer("carol").await?;
    carol.create("till", Till(0)).await?;
    let grant = carol.mint::<Till>("till").outright().await?;
    let mut total = 0;
    for key in ["receipt-1", if is_control() { "receipt-2" } else { "receipt-1" }] {
        let holder = network.peer().await;
        total = holder.open::<Till>(grant.ticket()).add(CallKey::new(key), 30).await?;
    }
    check!(total == 60, "the second holder's payment did not run");
    Ok(())
}
