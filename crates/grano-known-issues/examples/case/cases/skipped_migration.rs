//! A program that has dropped a conversion does not serve a ledger that still needs it.

use grano::{Fallible, Node, Result, Savable};

use crate::stage::{check, is_control};

macro_rules! release {
    ($module:ident, $($options:tt)+) => {
        mod $module {
            #[derive(grano::Data)]
            #[data($($options)+)]
            pub struct Account {
                pub amount: u64,
            }

            #[grano::object]
            impl Account {
                pub fn amount(&self) -> u64 {
                    self.amount
                }
            }
        }
    };
}

release!(dollars, version = 1);
release!(converting, version = 2, from = super::dollars::Account);
release!(cents, version = 2);

impl From<dollars::Account> for converting::Account {
    fn from(old: dollars::Account) -> Self {
        Self { amount: old.amount * 100 }
    }
}

async fn start<O: Savable>() -> Result<Node> {
    Node::builder().threads(2).data_dir("data").saved::<O>().start().await
}

pub async fn run() -> Fallible<()> {
    let node = start::<dollars::Account>().await?;
    node.peer("carol").await?.create("savings", dollars::Account { amount: 5 }).await?;
    node.close().await;
    if is_control() {
        let node = start::<converting::Account>().await?;
        node.peer("carol").await?.load::<converting::Account>("savings").await?.amount().await?;
        crate::stage::pause(3000).await;
        node.close().await;
    }

    let reading = async {
        let node = start::<cents::Account>().await?;
        node.peer("carol").await?.load::<cents::Account>("savings").await?.amount().await
    };
    match reading.await {
        Ok(amount) => check!(amount == 500, "5 dollars were read as {amount} cents"),
        Err(refusal) => check!(!is_control(), "a migrated ledger is refused: {refusal}"),
    }
    Ok(())
}
