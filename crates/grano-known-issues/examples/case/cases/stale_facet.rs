//! A facet's ticket works again once the other node's document behind it is back, even if someone still holds the facet.

use grano::{Fallible, Node, Peer, Ref, Reply, Result, Trace};
use tokio::time::Instant;

use crate::stage::{check, home_with, pause, secs, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) -> &str {
        "the plan"
    }
}

#[derive(Trace)]
struct Reader(Ref<Doc>);

#[grano::object]
impl Reader {
    pub fn read(&self) -> Reply<String> {
        self.0.read()
    }
}

async fn daves_node() -> Result<Node> {
    Node::builder().data_dir("data").restore(|_| Ok(Doc)).threads(2).listen("127.0.0.1:20000").await
}

pub async fn run() -> Fallible<()> {
    let node = daves_node().await?;
    let entry = node.peer("dave").await?.mint::<Doc>("plan").await?.into_ticket();
    let restore = move |carol: Peer, _| {
        let doc = carol.open(&entry);
        async move { Ok(Reader(doc.await?)) }
    };
    let (_c, carol) = home_with(Node::builder().restore_with(restore)).await?;
    let ticket = carol.mint::<Reader>("plan").await?.into_ticket();
    let ((_a, alice), (_b, bob)) = (site().await?, site().await?);
    let bobs = bob.keep_open::<Reader>(&ticket);
    bobs.get().await?.read().await?;

    node.shutdown().await;
    drop(node);
    let _node = daves_node().await?;

    let deadline = Instant::now() + secs(30);
    while let Err(error) = alice.open::<Reader>(&ticket).read().await {
        check!(Instant::now() < deadline, "30 s after the document came back, its facet says: {error}");
        pause(1000).await;
    }
    Ok(())
}
