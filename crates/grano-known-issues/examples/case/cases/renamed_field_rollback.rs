//! An object still loads after a rollback, also if a field had changed both its name and its type.

use grano::{Fallible, Node};

use crate::stage::check;

mod old {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Item {
        #[serde(default)]
        cost: u32,
    }

    #[grano::object]
    impl Item {
        pub fn set(&mut self, cost: u32) {
            self.cost = cost;
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Item {
    #[serde(alias = "cost")]
    price: f64,
}

#[grano::object]
impl Item {}

pub async fn run() -> Fallible<()> {
    let builder = || Node::builder().data_dir("data");
    let node = builder().saved::<Item>().start().await?;
    node.peer("carol").await?.create("tea", Item { price: 2.5 }).await?;
    node.shutdown().await;

    let node = builder().saved::<old::Item>().start().await?;
    let _ = node.peer("carol").await?.load::<old::Item>("tea").await?.set(3u32).await;
    node.shutdown().await;

    let node = builder().saved::<Item>().start().await?;
    let loaded = node.peer("carol").await?.load::<Item>("tea").await;
    check!(loaded.is_ok(), "the newer code cannot load the object: {loaded:?}");
    Ok(())
}
