//! A slow upload or link must not replace what was written after it began.

use futures_util::{FutureExt, stream};
use grano::{Any, Bytes, Node, Promise, Result, Stream};
use grano_cli::stock::{Document, Share};
use tokio::sync::oneshot;

use crate::site::Site;
use crate::stock::open;

/// It gives its text once the sender is dropped.
fn stalled(text: &'static str) -> (oneshot::Sender<()>, Stream<Bytes>) {
    let (stall, ended) = oneshot::channel();
    (stall, Stream::new(stream::once(ended.map(move |_| Ok(text.into())))))
}

#[tokio::test]
async fn an_upload_replaces_no_file_that_was_written_after_it_began() -> Result<()> {
    let (site, node) = (Site::running(1), Node::builder().start().await?);
    site.furnish("node0", "carol", "share", "files");
    let share = open::<Share>(&node.transient_peer(), &site, "files").await?;
    let content = async |path: &str| share.download(path).await?.next().await;
    let new = || Bytes::from("new");
    for path in ["uploaded", "put", "renamed"] {
        let (stall, old) = stalled("old");
        let slow = share.upload(path, old);
        match path {
            "uploaded" => share.upload(path, Stream::iter([new()])).await?,
            "put" => share.put(path, new()).await?,
            _ => share.put("draft", new()).await.and(share.rename("draft", path).await)?,
        }
        drop(stall);
        let outcome = slow.await;
        assert_eq!(content(path).await?, Some(new()));
        assert!(outcome.unwrap_err().message().contains("a later write"));
    }

    // An earlier upload that ends first takes nothing from a later one, nor does a write to another path.
    let ((first_stall, first), (second_stall, second)) = (stalled("first"), stalled("second"));
    let (first, second) = (share.upload("film", first), share.upload("film", second));
    drop(first_stall);
    first.await?;
    share.put("note", new()).await?;
    drop(second_stall);
    second.await?;
    assert_eq!(content("film").await?, Some("second".into()));
    Ok(())
}

#[tokio::test]
async fn a_link_replaces_none_that_was_made_after_it_began() -> Result<()> {
    let (site, node) = (Site::running(1), Node::builder().start().await?);
    let me = node.transient_peer();
    for (kind, name) in [("share", "files"), ("document", "old"), ("document", "new")] {
        site.furnish("node0", name, kind, name);
    }
    site.run("call new.ticket append new").text();
    let share = open::<Share>(&me, &site, "files").await?;
    let (promised, resolver) = Promise::<Any>::pending();
    let slow = share.link("plan", promised);
    share.link("plan", open::<Any>(&me, &site, "new").await?).await?;
    resolver.resolve(open(&me, &site, "old").await);
    let outcome = slow.await;
    assert_eq!(share.follow("plan").await?.cast::<Document>().read().await?, "new\n");
    assert!(outcome.unwrap_err().message().contains("a later write"));
    Ok(())
}
