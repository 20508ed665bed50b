//! What the holders of one ticket can make a node hold in memory.

use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use grano::{Node, Ref, Reply, Result};
use grano_cli::stock::{Document, Folder, Reader};
use grano_ocapn::{Config, Ocapn, SturdyRef};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{RwLock, watch};

use crate::site::Site;
use crate::stock::open;

const MB: usize = 1_000_000;

struct Following {
    heard: watch::Receiver<u64>,
    is_stalled: watch::Sender<bool>,
}

impl Following {
    /// Counts the lines that come in order, and takes none after the first while `is_stalled`.
    async fn start(document: &Ref<Document>, is_stalled: bool) -> Result<Self> {
        let (heard, mut is_stalled) = (watch::channel(0), watch::channel(is_stalled));
        let mut lines = document.follow(None).await?;
        tokio::spawn(async move {
            while let Ok(Some((position, line))) = lines.next().await
                && let number = position.number()
                && is_stalled.1.wait_for(|is_stalled| !is_stalled).await.is_ok()
                && number == *heard.0.borrow() + 1
                && line.starts_with(&format!("{number} "))
            {
                heard.0.send_replace(number);
            }
        });
        Ok(Self { heard: heard.1, is_stalled: is_stalled.0 })
    }

    async fn hears_up_to(&mut self, number: u64) {
        let hearing = self.heard.wait_for(|&heard| heard == number);
        let is_heard = matches!(tokio::time::timeout(Duration::from_secs(180), hearing).await, Ok(Ok(_)));
        assert!(is_heard, "it heard {} lines of {number}", *self.heard.borrow());
    }
}

fn line(number: u64, bytes: usize) -> String {
    format!("{number} {}", "x".repeat(bytes))
}

/// Tests that move gigabytes take turns, so that they leave two cores to the others.
static HEAVY: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

#[track_caller]
pub fn assert_peak_below(site: &Site, limit: usize) {
    let status = std::fs::read_to_string(format!("/proc/{}/status", site.pid(0).as_raw_nonzero())).unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    let peak = kibibytes.trim().parse::<usize>().unwrap() * 1024;
    println!("the node peaked at {} MB", peak / MB);
    assert!(peak < limit);
}

async fn site_with_document() -> Result<(Site, Node, Ref<Document>)> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let client = Node::builder().threads(2).start().await?;
    let document = open::<Document>(&client.transient_peer(), &site, "plan").await?;
    Ok((site, client, document))
}

/// Passes connections on to `node`. What the node sends is held up while the gate is locked.
async fn relay(listener: TcpListener, node: String, gate: Arc<RwLock<()>>) -> std::io::Result<()> {
    loop {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(&node).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_node).await });
        let (gate, mut buffer) = (gate.clone(), vec![0; MB]);
        tokio::spawn(async move {
            while let Ok(read @ 1..) = from_node.read(&mut buffer).await {
                drop(gate.read().await);
                to_client.write_all(&buffer[..read]).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_line_reaches_thousands_of_subscribers_no_faster_than_the_network_takes_it() -> Result<()> {
    let _turn = HEAVY.lock().await;
    let (mut site, gate) = (Site::running(1), Arc::new(RwLock::new(())));
    site.stop(0, Signal::INT);
    site.set(0, "advertise", &format!("\"{}\"", site.address(1)));
    tokio::spawn(relay(TcpListener::bind(site.address(1)).await.unwrap(), site.address(0), gate.clone()));
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "carol", "document", "plan");
    let client = Node::builder().threads(2).start().await?;
    let document = open::<Document>(&client.transient_peer(), &site, "plan").await?;
    let mut followers = Vec::new();
    for _ in 0..100 {
        let peer = client.transient_peer();
        let document = open::<Document>(&peer, &site, "plan").await?;
        followers.extend(try_join_all((0..15).map(|_| Following::start(&document, false))).await?);
    }

    let outage = gate.write().await;
    let appended = document.append(line(1, MB));
    tokio::time::sleep(Duration::from_secs(3)).await;
    drop(outage);
    appended.await?;
    document.append(line(2, 0)).await?;
    join_all(followers.iter_mut().map(|follower| follower.hears_up_to(2))).await;
    assert_peak_below(&site, 600 * MB);
    Ok(())
}

#[tokio::test]
async fn a_stalled_subscriber_holds_nobody_up_and_then_hears_every_line() -> Result<()> {
    let _turn = HEAVY.lock().await;
    let (site, client, document) = site_with_document().await?;
    let peer = client.transient_peer();
    let theirs = open::<Document>(&peer, &site, "plan").await?;
    let mut stalled = try_join_all((0..8).map(|_| Following::start(&theirs, true))).await?;
    let mut quick = Following::start(&theirs, false).await?;
    let size = |number| if number % 100 == 0 { MB } else { 1000 };
    for first in (1..=5000).step_by(500) {
        try_join_all((first..first + 500).map(|number| document.append(line(number, size(number))))).await?;
    }
    quick.hears_up_to(5000).await;
    for follower in &mut stalled {
        follower.is_stalled.send_replace(false);
        follower.hears_up_to(5000).await;
    }
    document.append(line(5001, 0)).await?;
    join_all(stalled.iter_mut().chain([&mut quick]).map(|follower| follower.hears_up_to(5001))).await;
    assert_peak_below(&site, 500 * MB);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_foreign_subscriber_does_not_wait_for_others_that_have_stopped_reading() -> Result<()> {
    let _turn = HEAVY.lock().await;
    let (mut site, gate) = (Site::running(1), Arc::new(RwLock::new(())));
    site.stop(0, Signal::INT);
    site.set(0, "ocapn", &format!("{{ listen = \"{}\" }}", site.address(50)));
    tokio::spawn(relay(TcpListener::bind(site.address(1)).await.unwrap(), site.address(50), gate.clone()));
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "carol", "document", "plan");
    let direct: SturdyRef = site.run("ticket mint carol document plan --ocapn").text().parse().unwrap();
    let mut relayed = direct.clone();
    relayed.peer.hints.insert("url".into(), format!("ws://{}", site.address(1)));
    let (client, mut clients) = (Node::builder().threads(2).start().await?, Vec::new());
    for (link, subscriptions) in [(&relayed, 6); 9].into_iter().chain([(&direct, 1)]) {
        let peer = client.transient_peer();
        let ocapn = Ocapn::start(&peer, Config::default()).await.unwrap();
        let document = ocapn.open::<Document>(link).await?;
        let following = try_join_all((0..subscriptions).map(|_| Following::start(&document, false)));
        clients.push((following.await?, document, ocapn));
    }

    let _outage = gate.write().await;
    let (quick, document, _) = clients.last_mut().unwrap();
    try_join_all((1..=12).map(|number| document.append(line(number, 4 * MB)))).await?;
    // The others are cut off after 30 s.
    tokio::time::timeout(Duration::from_secs(20), quick[0].hears_up_to(12)).await.unwrap();
    Ok(())
}

#[tokio::test]
async fn a_document_takes_over_ten_thousand_readers() -> Result<()> {
    let (_site, _client, document) = site_with_document().await?;
    let mut followers = Vec::new();
    for _ in 0..21 {
        followers.extend(try_join_all((0..500).map(|_| Following::start(&document, false))).await?);
    }
    document.append(line(1, 0)).await?;
    join_all(followers.iter_mut().map(|follower| follower.hears_up_to(1))).await;
    Ok(())
}

/// Drops each reply as it comes.
async fn expect_all<R: AsRef<[u8]>>(replies: impl Iterator<Item = Reply<R>>, bytes: usize) -> Result<()>
where
    Reply<R>: Future<Output = Result<R>>,
{
    let checked = replies.map(|reply| reply.map_ok(|reply| assert_eq!(reply.as_ref().len(), bytes)));
    checked.collect::<FuturesUnordered<_>>().try_collect().await
}

#[tokio::test]
async fn pipelined_reads_are_answered_no_faster_than_they_leave() -> Result<()> {
    let _turn = HEAVY.lock().await;
    let (site, client, document) = site_with_document().await?;
    site.run("ticket mint carol reader plan --out reader.ticket").text();
    site.furnish("node0", "dave", "share", "files");
    site.run("ticket mint dave folder files/a --out folder.ticket").text();
    try_join_all((0..10).map(|_| document.append("x".repeat(MB - 1)))).await?;
    let peer = client.transient_peer();
    let (reader, folder) =
        (open::<Reader>(&peer, &site, "reader").await?, open::<Folder>(&peer, &site, "folder").await?);
    folder.put("file", vec![7; 8 * MB]).await?;

    const READS: usize = 100;
    expect_all((0..READS).map(|_| document.read()), 10 * MB).await?;
    expect_all((0..READS).map(|_| reader.read()), 10 * MB).await?;
    expect_all((0..READS).map(|_| folder.get("file")), 8 * MB).await?;
    assert_peak_below(&site, 600 * MB);

    // With a facet for each read no call is held back, so the budget refuses the excess.
    let reads = (0..3 * READS).map(|_| document.read_only().read().map_ok(|text| text.len()));
    for outcome in reads.collect::<FuturesUnordered<_>>().collect::<Vec<_>>().await {
        assert!(
            outcome
                .as_ref()
                .map_or_else(|it| it.message().contains("memory budget"), |&bytes| bytes == 10 * MB),
            "{outcome:?}"
        );
    }
    assert_peak_below(&site, 1500 * MB);
    Ok(())
}

#[tokio::test]
async fn the_memory_budget_bounds_what_a_tenant_exports() -> Result<()> {
    let mut site = Site::running(1);
    site.stop(0, Signal::INT);
    site.set(0, "memory_budget", "16_000_000");
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "carol", "document", "plan");
    let client = Node::builder().threads(1).start().await?;
    let document = open::<Document>(&client.transient_peer(), &site, "plan").await?;
    let mut readers = Vec::new();
    let refusal = loop {
        assert!(readers.len() < 100_000, "the node never refused");
        match try_join_all((0..500).map(|_| document.read_only())).await {
            Ok(more) => readers.extend(more),
            Err(error) => break error,
        }
    };
    assert!(refusal.message().contains("memory budget"), "{refusal}");
    site.run("status").text();
    Ok(())
}
