//! A home that comes back serves its objects, though a keeper with a newer program stood in for it.

use grano::{Fallible, Node, NodeBuilder};
use tokio::time::timeout;

use crate::stage::{check, eventually, is_control, member, pause, secs, site};

macro_rules! release {
    ($module:ident, $version:tt) => {
        mod $module {
            #[derive(grano::Data)]
            #[data(version = $version, since = 1)]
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

release!(old, 1);
release!(new, 2);

fn older() -> NodeBuilder {
    Node::builder().saved::<old::Account>()
}

fn keepers_program() -> NodeBuilder {
    if is_control() { older() } else { Node::builder().saved::<new::Account>() }
}

pub async fn run() -> Fallible<()> {
    let home = member(0, older()).await?;
    let _keepers = [member(1, keepers_program()).await?, member(2, keepers_program()).await?];
    let (carol, (_a, alice)) = (home.peer("carol").await?, site().await?);
    let savings = carol.create("savings", old::Account { amount: 5 }).await?;
    let grant = carol.mint_for(&savings, "savings").outright().await?;
    let read = async || alice.open::<old::Account>(grant.ticket()).await?.amount().await;

    // A drain makes a keeper take over, as a crash would.
    home.drain().await?;
    assert_eq!(read().await?, 5);
    home.undrain();
    assert!(eventually(secs(30), || !home.hosted_peers().is_empty()).await, "the home took it back");
    pause(3000).await;
    let answer = timeout(secs(30), read()).await;
    check!(matches!(answer, Ok(Ok(5))), "the home does not serve its object: {answer:?}");
    Ok(())
}
