//! One caller's key does not keep another's call from running.
//!
//! Alice and Bob each have a ticket to Carol's folder, which holds Dave's till. Both choose the key "rent".

use grano::testing::Network;
use grano::{CallKey, Fallible, Node, Promise, Ref, SavedRef};

use crate::stage::{check, is_control};

#[derive(grano::Data)]
struct Till {
    total: u64,
}

#[grano::object]
impl Till {
    pub fn add(&mut self, #[once] key: CallKey, amount: u64) {
        self.total += amount;
    }

    pub fn total(&self) -> u64 {
        self.total
    }
}

#[derive(grano::Data)]
struct Folder(SavedRef<Till>);

#[grano::object]
impl Folder {
    pub fn till(&self) -> Promise<Till> {
        self.0.get()
    }
}

pub async fn run() -> Fallible<()> {
    let (network, builder) = (Network::new(), Node::builder().temporary().saved::<Till>().saved::<Folder>());
    let node = network.node(builder.allow_saved_refs::<Till>()).await?;
    let (carol, dave) = (node.peer("carol").await?, node.peer("dave").await?);
    let till = dave.create("till", Till { total: 0 }).await?;
    let shared = carol.open::<Till>(dave.mint::<Till>("till").outright().await?.ticket()).await?;
    carol.create("home", Folder(Ref::save(&shared).await?)).await?;
    for name in ["alice", "bob"] {
        let grant = carol.mint::<Folder>("home").outright().await?;
        let key = CallKey::new(if is_control() { name } else { "rent" });
        network.peer().await.open::<Folder>(grant.ticket()).till().add(key, 5).await?;
    }
    check!(till.total().await? == 10, "his payment was taken for a repeat of hers");
    Ok(())
}
