//! What the holder of a folder can make a share keep, and that its owner can always list it.

use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Node, Result, Table};
use grano_cli::stock::{Bot, Document, Share};
use rustix::process::Signal;

use crate::site::Site;
use crate::stock::open;

fn is_refused<T>(outcome: Result<T>, words: &str) -> bool {
    outcome.is_err_and(|error| error.message().contains(words))
}

#[tokio::test]
async fn paths_folders_and_listings_have_limits() -> Result<()> {
    let network = Network::new();
    let carol = network.peer().await;
    let share = carol.host(Share::default());
    let folder = share.folder("x".repeat(4000)).await?;
    assert!(is_refused(folder.folder("y".repeat(100)).await, "4096 bytes"));
    assert!(is_refused(folder.put("y".repeat(100), Bytes::new()).await, "4096 bytes"));
    assert!(is_refused(folder.put("a/\u{feff}b", Bytes::new()).await, "byte-order mark"));

    let mut held = Vec::new();
    while held.len() < 20_000
        && let Ok(inner) = folder.folder("a").await
    {
        held.push(inner);
    }
    assert!((15_000..20_000).contains(&held.len()), "{} folders", held.len());

    let mut stored = 0;
    while stored < 20_000 && folder.put(stored.to_string(), Bytes::new()).await.is_ok() {
        stored += 1;
    }
    assert!(is_refused(folder.put("one more", Bytes::new()).await, "listing"));
    let listing = share.list(None::<String>).await?;
    assert!(listing.len() == stored && listing.iter().all(|entry| entry.path.len() > 4000));
    assert!(folder.remove("100").await?);
    folder.put("new", Bytes::new()).await
}

async fn paths(share: &grano::Ref<Share>) -> Result<Vec<String>> {
    Ok(share.list(None::<String>).await?.into_iter().map(|entry| entry.path).collect())
}

#[tokio::test(start_paused = true)]
async fn a_rename_loses_no_file_to_a_revocation() -> Result<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let mut ends = std::collections::BTreeSet::new();
    for head_start in 0..20 {
        let share = carol.host(Share::default());
        share.put("reports/draft", Bytes::from("text")).await?;
        let (lent, revoker) = share.folder("reports").await?.revocable()?;
        let renamed = give(&carol, &lent, &alice).await?.rename("draft", "final");
        for _ in 0..head_start {
            tokio::task::yield_now().await;
        }
        revoker.revoke().await;
        let is_confirmed = renamed.await.is_ok();
        let [path] = &paths(&share).await?[..] else { panic!("the file is not in one place") };
        assert_eq!(share.get(path.clone()).await?, "text");
        assert!(!is_confirmed || path == "reports/final");
        ends.insert(path.clone());
    }
    assert_eq!(ends.len(), 2, "revocations fell both before and after");
    Ok(())
}

#[tokio::test]
async fn a_rename_that_fails_changes_nothing() -> Result<()> {
    let builder = Node::builder().temporary().saved::<Share>();
    let node = Network::new().node(builder).await?;
    let share = node.peer("carol").await?.create("files", Share::default()).await?;
    let (long, most) = (format!("in/{}", "x".repeat(4000)), (8 << 20) - 1024);
    share.put(long.clone(), Bytes::from(vec![0; most - long.len()])).await?;
    share.put("in/a", Bytes::from("a")).await?;
    share.put("in/b", Bytes::from("b")).await?;

    let folder = share.folder("in").await?;
    assert!(is_refused(folder.rename("a", "b").await, "already"));
    assert!(is_refused(folder.rename("c", "d").await, "no such file"));
    assert!(is_refused(folder.rename("a", "../a").await, "a path is"));
    assert!(is_refused(folder.rename("a", "y".repeat(4096)).await, "4096 bytes"));
    assert!(is_refused(folder.rename("x".repeat(4000), "y".repeat(4000)).await, "one write"));
    assert_eq!(paths(&share).await?, ["in/a", "in/b", &long]);

    folder.rename("a", "deeper/a").await?;
    assert_eq!(paths(&share).await?, ["in/b", "in/deeper/a", &long]);
    Ok(())
}

/// A share and a document as earlier releases saved them, which took any path and any line.
mod earlier {
    use super::*;

    #[derive(Default, grano::Data)]
    pub struct Share {
        files: Table<String, Bytes>,
    }

    #[grano::object]
    impl Share {
        pub fn put(&mut self, path: String) {
            self.files.insert(path, "kept".into());
        }
    }

    #[derive(grano::Data)]
    pub struct Document {
        pub lines: Table<u64, String>,
    }

    #[grano::object]
    impl Document {}
}

#[tokio::test]
async fn only_a_mark_that_starts_an_earlier_document_is_left_out() -> Result<()> {
    let (network, folder) = (Network::new(), tempfile::tempdir().unwrap());
    let builder = || Node::builder().data_dir(folder.path().join("data"));
    let node = network.node(builder().saved::<earlier::Document>()).await?;
    let lines = (1..).zip(["\u{feff}one", "\u{feff}two"].map(String::from)).collect();
    node.peer("carol").await?.create("plan", earlier::Document { lines }).await?;
    node.shutdown().await;

    let node = network.node(builder().saved::<Document>()).await?;
    assert_eq!(node.peer("carol").await?.load::<Document>("plan").await?.read().await?, "one\n\u{feff}two\n");
    Ok(())
}

#[test]
fn paths_that_no_listing_can_carry_are_listed_by_stand_ins() {
    let mut site = Site::running(1);
    site.run("tenant add carol").text();
    site.stop(0, Signal::TERM);
    site.with_library(Node::builder().saved::<earlier::Share>(), async |node| {
        let share = node.peer("carol").await?.create("files", earlier::Share::default()).await?;
        for number in 0..9 {
            share.put(format!("inbox/{}{number}", "x".repeat(8_000_000))).await?;
        }
        share.put("inbox/\u{feff}marked").await?;
        share.put("the owner's own, whose name is of a usual length").await
    });
    site.start(0);
    site.await_ready(0);
    site.run("ticket mint carol share files --out files.ticket").text();
    let check = async {
        let client = Node::builder().threads(1).start().await?;
        let share = open::<Share>(&client.transient_peer(), &site, "files").await?;
        assert_eq!(share.list(None::<String>).await?.len(), 11);
        let inbox = share.folder("inbox");
        for entry in inbox.list(None::<String>).await? {
            assert!(entry.path.len() < 40 && !entry.path.starts_with('\u{feff}'));
            assert_eq!(inbox.get(&entry.path).await?, "kept");
            assert!(inbox.remove(entry.path).await?);
        }
        share.list(None::<String>).await
    };
    let left = tokio::runtime::Runtime::new().unwrap().block_on(check).unwrap();
    assert!(matches!(&left[..], [own] if own.path.ends_with("usual length")));
}

/// Has a large text, and takes no line.
struct Tome(String);

#[grano::object]
impl Tome {
    pub fn read(&self) -> &str {
        &self.0
    }

    pub fn append(&self, _line: String) -> grano::Reply<u64> {
        grano::Reply::later(std::future::pending())
    }
}

#[tokio::test]
async fn a_bot_keeps_no_text_while_it_waits() -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "bob", "bot", "bot");
    let client = Node::builder().threads(1).start().await?;
    let peer = client.transient_peer();
    let (bot, tome) = (open::<Bot>(&peer, &site, "bot").await?, peer.host(Tome("x".repeat(10_000_000))));
    for waiting in 1..=40 {
        drop(bot.review(tome.clone().cast::<Document>()));
        while peer.stats().running_methods < waiting {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    }
    crate::memory::assert_peak_below(&site, 300_000_000);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_facet_that_waits_for_its_object_sheds_no_call() -> Result<()> {
    let network = Network::new();
    let (carol, alice) = (network.peer().await, network.peer().await);
    let document = carol.host(Document::default());
    let reader = grano::testing::give(&carol, &document.read_only().await?, &alice).await?;
    // As a saved one is, while its keepers are silent.
    let (outage, mut reads) = (grano_vat::untyped::AsCap::as_cap(&document).pause(), Vec::new());
    for _ in 0..1000 {
        reads.push(reader.read());
        tokio::time::sleep(std::time::Duration::from_millis(4)).await;
    }
    drop(outage);
    join_all(reads).await.into_iter().try_for_each(|read| read.map(drop))
}
