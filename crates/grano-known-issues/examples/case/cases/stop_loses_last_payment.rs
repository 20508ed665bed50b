//! `shutdown()` saves what each accepted send within the node did, also after a backlog of over 4 s.

use grano::{Fallible, Node};

use crate::stage::{check, is_control, pause};

#[derive(serde::Serialize, serde::Deserialize)]
struct Account(usize);

#[grano::object]
impl Account {
    pub async fn deposit(&mut self) {
        pause(100).await;
        self.0 += 1;
    }

    pub fn balance(&self) -> usize {
        self.0
    }
}

pub async fn run() -> Fallible<()> {
    let start = || Node::builder().data_dir("data").saved::<Account>().start();
    let (node, paid) = (start().await?, if is_control() { 20 } else { 60 });
    let account = node.peer("carol").await?.create("shop", Account(0)).await?;
    (0..paid).try_for_each(|_| account.oneway().deposit())?;
    node.shutdown().await;

    let node = start().await?;
    let balance = node.peer("carol").await?.load::<Account>("shop").await?.balance().await?;
    check!(balance == paid, "{balance} of {paid} accepted payments were saved");
    Ok(())
}
