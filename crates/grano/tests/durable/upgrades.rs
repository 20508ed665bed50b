//! A program that cannot load what an earlier one saved says so.

use grano::{LoadFailure, Node, NodeBuilder, Result};

use crate::objects::eventually;
use crate::sites::Site;

macro_rules! version {
    ($module:ident, $count:ty) => {
        mod $module {
            #[derive(serde::Serialize, serde::Deserialize)]
            pub struct Counter {
                pub count: $count,
            }

            #[grano::object]
            impl Counter {}
        }
    };
}

version!(wide, u32);
version!(narrow, u8);

async fn failures_of(node: &Node) -> Result<Vec<String>> {
    node.peers().await?;
    eventually("the first look is over", async || !node.load_check().is_pending).await;
    let describe = |LoadFailure { peer, object, .. }| format!("{peer}: {object}");
    Ok(node.load_check().failures.into_iter().map(describe).collect())
}

async fn await_failures(node: &Node, count: usize) {
    eventually("the check finds them", async || node.load_check().failures.len() == count).await;
}

#[tokio::test]
async fn objects_that_do_not_load_are_found_without_an_open() -> Result<()> {
    let site = Site::new();
    let start = async |builder: NodeBuilder| builder.threads(2).data_dir(site.data()).start().await;
    let node = start(site.builder().saved::<wide::Counter>()).await?;
    let (carol, dave) = (node.peer("carol").await?, node.peer("dave").await?);
    for count in 244..258 {
        carol.create(&count.to_string(), wide::Counter { count }).await?;
    }
    carol.create("shelf", crate::objects::Shelf::default()).await?;
    dave.create("large", wide::Counter { count: 1000 }).await?;
    dave.create("deleted", wide::Counter { count: 1000 }).await?;
    dave.delete::<wide::Counter>("deleted").await?;
    node.close().await;

    let node = start(site.builder().saved::<narrow::Counter>()).await?;
    await_failures(&node, 3).await;
    let expected = [r#"carol: Counter "256""#, r#"carol: Counter "257""#, r#"dave: Counter "large""#];
    assert_eq!(failures_of(&node).await?, expected);
    node.peer("carol").await?.delete::<narrow::Counter>("256").await?;
    node.remove_peer("dave").await?;
    assert_eq!(failures_of(&node).await?, [expected[1]]);
    node.close().await;

    // As when a type has been renamed.
    let node = start(Node::builder().key(site.key()).saved::<wide::Counter>()).await?;
    await_failures(&node, 1).await;
    assert_eq!(failures_of(&node).await?, [r#"carol: Shelf "shelf""#]);
    node.close().await;

    let node = start(site.builder().saved::<wide::Counter>()).await?;
    assert!(failures_of(&node).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn the_check_does_not_pass_while_more_than_it_listed_cannot_load() -> Result<()> {
    let site = Site::new();
    let start = async |builder: NodeBuilder| builder.threads(2).data_dir(site.data()).start().await;
    let node = start(site.builder().saved::<wide::Counter>()).await?;
    for count in 300..325 {
        node.peer("carol").await?.create(&count.to_string(), wide::Counter { count }).await?;
    }
    node.close().await;

    let node = start(site.builder().saved::<narrow::Counter>()).await?;
    let carol = node.peer("carol").await?;
    await_failures(&node, 10).await;
    for count in 300..325 {
        let check = node.load_check();
        assert!(check.is_pending || !check.failures.is_empty(), "it passed before {count} was deleted");
        carol.delete::<narrow::Counter>(&count.to_string()).await?;
    }
    eventually("the check passes", async || failures_of(&node).await.unwrap().is_empty()).await;
    Ok(())
}
