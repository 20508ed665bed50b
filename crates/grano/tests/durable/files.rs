//! Files are as safe as other saved state.

use grano::testing::Network;
use grano::{Bytes, Data, ErrorKind, Fleet, NodeBuilder, Peer, Result, SavedFile, Stream, This};

use crate::sites::{Cluster, Site};

#[derive(Default, Data)]
struct Frame {
    picture: Option<SavedFile>,
}

#[grano::object]
impl Frame {
    pub async fn put(this: &This<Self>, bytes: Stream<Bytes>) -> Result<()> {
        let picture = SavedFile::write(bytes).await?;
        this.update(|frame| frame.picture = Some(picture)).await
    }

    pub fn get(&self) -> Result<Stream<Bytes>, &str> {
        self.picture.as_ref().map(SavedFile::read).ok_or("it is empty")
    }
}

pub fn register(builder: NodeBuilder) -> NodeBuilder {
    builder.saved::<Frame>()
}

async fn hang(owner: &Peer, size: usize) -> Result<Vec<u8>> {
    let mut picture = vec![0; size];
    blake3::Hasher::new().finalize_xof().fill(&mut picture);
    let frame = owner.create("frame", Frame::default()).await?;
    frame.put(Stream::from_file(std::io::Cursor::new(picture.clone()))).await.map(|()| picture)
}

async fn look(owner: &Peer) -> Result<Vec<u8>> {
    let mut picture = Vec::new();
    owner.load::<Frame>("frame").await?.get().await?.write_to(&mut picture).await.map(|_| picture)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_is_at_the_keeper_that_takes_over_and_at_a_home_that_lost_its_disk() -> Result<()> {
    let mut cluster = Cluster::in_memory(true).await;
    // Enough for the log to be compacted, so that the home needs a full copy.
    let picture = hang(&cluster.carol().await, 50 << 20).await?;
    cluster.close(0).await;
    assert!(look(&cluster.await_takeover().await).await? == picture);
    cluster.sites[0].wipe();
    cluster.start(0).await;
    cluster.await_home().await;
    assert!(look(&cluster.carol().await).await? == picture);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_file_moves_with_its_tenant_and_is_in_both_kinds_of_backup() -> Result<()> {
    let (network, sites) = (Network::new(), [(); 4].map(|()| Site::new()));
    let nodes = [network.node(sites[0].builder()).await?, network.node(sites[1].builder()).await?];
    let carol = nodes[0].peer("carol").await?;
    let picture = hang(&carol, 9_999_999).await?;
    nodes[1].peers().await?;
    for member in &nodes {
        member.set_fleet(Fleet { seeds: vec![nodes[0].contact()], nodes: vec![nodes[1].contact()] });
    }
    nodes[0].move_peer(&carol, nodes[1].key()).await?;
    let (carol, whole) = (nodes[1].peer("carol").await?, sites[2].scratch.path().join("backup"));
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert!(look(&carol).await? == picture);

    nodes[1].backup(&whole).await?;
    grano::restore_backup(&whole, sites[2].data(), grano::Purpose::Live)?;
    let (apart, elsewhere) = (Network::new(), Network::new());
    let restored = apart.node(sites[2].builder().key(sites[1].key())).await?;
    assert!(look(&restored.peer("carol").await?).await? == picture);

    let other = elsewhere.node(sites[3].builder()).await?;
    let mut restore = other.restore_peer();
    for part in carol.begin_backup().await? {
        restore = restore.append(&part?).await?;
    }
    assert!(look(&restore.finish().await?).await? == picture);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revocation_ends_a_download() -> Result<()> {
    let (network, site) = (Network::new(), Site::new());
    let (node, alice) = (network.node(site.builder()).await?, network.peer().await);
    let carol = node.peer("carol").await?;
    hang(&carol, 8 << 20).await?;
    let mint = || carol.mint::<Frame>("frame");
    for grant in [mint().outright().await?, mint().first_contact().outright().await?] {
        let (mut bytes, mut more) = (alice.open::<Frame>(grant.ticket()).get().await?, Vec::new());
        bytes.next().await?;
        carol.revoke(grant.id()).await?;
        assert_eq!(bytes.write_to(&mut more).await.unwrap_err().kind(), ErrorKind::Revoked);
        assert!(more.len() <= 2 << 20);
    }
    Ok(())
}

#[tokio::test]
async fn a_dead_producer_s_pipe_does_not_pass_for_a_file() -> Result<()> {
    let half_written = || {
        let (output, mut input) = std::io::pipe().unwrap();
        std::io::Write::write_all(&mut input, b"half").unwrap();
        tokio::fs::File::from_std(std::os::fd::OwnedFd::from(output).into())
    };
    let refusal = Stream::from_file(half_written()).write_to(tokio::io::sink()).await.unwrap_err();
    assert!(refusal.message().contains("pipe"), "{refusal}");
    assert_eq!(Stream::from_reader_trusting_its_end(half_written()).write_to(tokio::io::sink()).await?, 4);
    Ok(())
}
