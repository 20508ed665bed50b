//! What files leave in the ledger. `tests/durable/files.rs` takes them through takeovers, moves and restores.

mod migrations;

use std::time::Duration;

use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::*;
use crate::testing::Network;
use crate::{Node, Quotas, Ref, Table, This};

#[derive(Default, crate::Data)]
struct Shelf {
    dusted: bool,
    #[serde(default)]
    files: Table<u8, SavedFile>,
}

#[crate::object]
impl Shelf {
    pub async fn put(this: &This<Self>, place: u8, bytes: Stream<Bytes>) -> Result<()> {
        let file = SavedFile::write(bytes).await?;
        this.update(|shelf| _ = shelf.files.insert(place, file)).await
    }

    pub fn get(&self, place: u8, from: u64) -> Stream<Bytes> {
        self.files[&place].read_from(from)
    }

    pub fn copy(&mut self, from: u8, to: u8) {
        self.files.insert(to, self.files[&from].clone());
    }

    pub fn remove(&mut self, place: u8, panics: bool) {
        self.files.remove(&place);
        assert!(!panics);
    }
}

mod older {
    #[derive(crate::Data)]
    pub struct Shelf {
        dusted: bool,
    }

    #[crate::object]
    impl Shelf {
        pub fn dust(&mut self) {
            self.dusted = !self.dusted;
        }
    }
}

const QUOTA: usize = 40 * CHUNK;

struct Site {
    network: Network,
    folder: TempDir,
}

impl Site {
    fn new() -> Self {
        Self { network: Network::new(), folder: TempDir::new().unwrap() }
    }

    async fn start(&self) -> Result<(Node, Peer, Ref<Shelf>)> {
        let builder = Node::builder().data_dir(self.folder.path()).saved::<Shelf>();
        let node =
            self.network.node(builder.quotas(Quotas { file_bytes: QUOTA, ..Quotas::default() })).await?;
        let carol = node.peer("carol").await?;
        let shelf = match carol.load("it").await {
            Err(_) => carol.create("it", Shelf::default()).await?,
            Ok(shelf) => shelf,
        };
        Ok((node, carol, shelf))
    }
}

fn random(size: usize) -> Bytes {
    (0..size).map(|_| rand::random::<u8>()).collect()
}

fn pieces(content: &Bytes) -> Stream<Bytes> {
    Stream::iter(Vec::from_iter(content.chunks(100_003).map(|piece| content.slice_ref(piece))))
}

async fn content(shelf: &Ref<Shelf>, place: u8, from: usize) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    shelf.get(place, from as u64).await?.write_to(&mut content).await.map(|_| content)
}

/// How many rows, chunks and uses there are once the sweeps have run.
async fn left(peer: &Peer) -> Result<[usize; 3]> {
    sleep(Duration::from_secs(30)).await;
    let tenant = Tenant::of(peer)?;
    let term = tenant.serving().await?;
    Ok([Space::files, Space::chunks, Space::uses]
        .map(|prefix| term.keys_under(prefix(&tenant.space)).count()))
}

/// An upload that has sent three chunks and a little, and waits for more.
async fn unfinished() -> (mpsc::Sender<Result<Option<Bytes>>>, Stream<Bytes>) {
    let (sender, receiver) = mpsc::channel(1);
    sender.send(Ok(Some(random(3 * CHUNK + 1)))).await.unwrap();
    (sender, receiver.into())
}

#[tokio::test(start_paused = true)]
async fn every_size_comes_back_from_every_offset_after_a_crash() -> Result<()> {
    let site = Site::new();
    let (node, _, shelf) = site.start().await?;
    let edges = [0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 8 * CHUNK, 9 * CHUNK + 5];
    let files = edges.map(random);
    for (file, place) in files.iter().zip(0..) {
        shelf.put(place, pieces(file)).await?;
    }
    node.close().await;
    let (_node, carol, shelf) = site.start().await?;
    assert_eq!(left(&carol).await?, [7, 24, 7]);
    for (file, place) in files.iter().zip(0..) {
        for from in edges {
            assert!(content(&shelf, place, from).await? == file.get(from..).unwrap_or_default());
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_file_goes_with_its_last_use_and_no_sooner() -> Result<()> {
    let (site, file) = (Site::new(), random(30 * CHUNK));
    let (_node, carol, shelf) = site.start().await?;
    shelf.put(0, pieces(&file)).await?;
    shelf.copy(0, 1).await?;
    shelf.remove(0, false).await?;
    shelf.remove(1, true).await.unwrap_err();
    assert_eq!(left(&carol).await?, [1, 30, 1]);

    let reader = shelf.get(1, 0).await?;
    shelf.remove(1, false).await?;
    assert_eq!(left(&carol).await?, [1, 30, 0]);
    assert_eq!(reader.write_to(tokio::io::sink()).await?, file.len() as u64);
    assert_eq!(left(&carol).await?, [0; 3]);

    shelf.put(0, pieces(&file)).await?;
    let (grant, alice) = (carol.mint::<Shelf>("it").outright().await?, site.network.peer().await);
    let hers = alice.open::<Shelf>(grant.ticket()).await?;
    let _unread = hers.get(0, 0).await?;
    drop(shelf);
    carol.delete::<Shelf>("it").await?;
    // An object that only broken references hold is freed within this.
    sleep(Duration::from_secs(60)).await;
    assert_eq!(left(&carol).await?, [0; 3]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_fails_is_revoked_or_is_abandoned_leaves_nothing() -> Result<()> {
    let site = Site::new();
    let ((_node, carol, shelf), alice) = (site.start().await?, site.network.peer().await);
    let failing = stream::iter([Ok(random(3 * CHUNK)), Err(Error::failed("bad sector"))]);
    assert!(shelf.put(0, Stream::new(failing)).await.unwrap_err().message().contains("bad sector"));
    assert_eq!(left(&carol).await?, [0; 3]);

    let mint = || carol.mint::<Shelf>("it");
    for (mint, is_revoked) in [(mint(), true), (mint().first_contact(), true), (mint(), false)] {
        let (grant, (_sender, bytes)) = (mint.outright().await?, unfinished().await);
        let reply = alice.open::<Shelf>(grant.ticket()).put(0, bytes);
        assert_eq!(left(&carol).await?, [1, 3, 0]);
        match is_revoked {
            true => _ = carol.revoke(grant.id()).await?,
            false => site.network.cut(&alice, &carol),
        }
        reply.await.unwrap_err();
        assert_eq!(left(&carol).await?, [0; 3]);
    }
    shelf.put(0, pieces(&random(QUOTA - 4096))).await
}

#[tokio::test(start_paused = true)]
async fn a_crash_or_a_stop_in_an_upload_leaves_nothing() -> Result<()> {
    let site = Site::new();
    for is_crash in [true, false, true] {
        let ((node, carol, shelf), (_sender, bytes)) = (site.start().await?, unfinished().await);
        assert_eq!(left(&carol).await?, [0; 3]);
        let _reply = shelf.put(0, bytes);
        assert_eq!(left(&carol).await?, [1, 3, 0]);
        _ = if is_crash { node.close().await } else { node.shutdown().await };
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_quota_counts_saved_files_and_uploads() -> Result<()> {
    let site = Site::new();
    let (node, _, shelf) = site.start().await?;
    shelf.put(0, pieces(&random(34 * CHUNK))).await?;
    node.close().await;
    let ((_node, carol, shelf), (_sender, bytes)) = (site.start().await?, unfinished().await);
    let (_reply, more) = (shelf.put(1, bytes), random(4 * CHUNK));
    assert_eq!(left(&carol).await?, [2, 37, 1]);
    assert!(shelf.put(2, pieces(&more)).await.unwrap_err().message().contains("file_bytes"));
    shelf.remove(0, false).await?;
    assert_eq!(left(&carol).await?, [1, 3, 0]);
    shelf.put(2, pieces(&more)).await
}

#[tokio::test(start_paused = true)]
async fn an_older_program_carries_files_that_it_does_not_know() -> Result<()> {
    let (site, file) = (Site::new(), random(2 * CHUNK));
    let (node, _, shelf) = site.start().await?;
    shelf.put(0, pieces(&file)).await?;
    node.close().await;
    let node =
        site.network.node(Node::builder().data_dir(site.folder.path()).saved::<older::Shelf>()).await?;
    let carol = node.peer("carol").await?;
    carol.load::<older::Shelf>("it").await?.dust().await?;
    assert_eq!(left(&carol).await?, [1, 2, 1]);
    node.close().await;
    let (_node, _, shelf) = site.start().await?;
    assert!(content(&shelf, 0, 0).await? == file);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_salvage_keeps_what_is_left_of_a_file_and_a_lost_chunk_is_an_error() -> Result<()> {
    let (site, file) = (Site::new(), random(3 * CHUNK));
    let (node, carol, shelf) = site.start().await?;
    shelf.put(0, pieces(&file)).await?;
    let tenant = Tenant::of(&carol)?;
    let (term, mut batch, mut lost) = (tenant.serving().await?, Batch::new(), Vec::new());
    for prefix in [Space::files, Space::chunks, Space::uses] {
        let key = term.keys_under(prefix(&tenant.space)).next().unwrap()?;
        batch.delete(&key);
        lost.push(key.clone()..[key, vec![0]].concat());
    }
    term.write(batch)?.await?;
    term.write(crate::durable::recovery::salvage::settle_ranges(&term, lost).await?)?.await?;
    node.close().await;

    let (_node, carol, shelf) = site.start().await?;
    assert_eq!(left(&carol).await?, [1, 2, 1]);
    assert!(content(&shelf, 0, 0).await.unwrap_err().message().contains("damaged"));
    assert!(content(&shelf, 0, CHUNK).await? == file[CHUNK..]);
    Ok(())
}
