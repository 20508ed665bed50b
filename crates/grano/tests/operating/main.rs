//! Operating mistakes, made by a program that uses the library. The command's own tests have more.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{Contact, ErrorKind, Node, NodeBuilder, Purpose, Result, SecretKey};
use tempfile::TempDir;

struct Note;

#[grano::object]
impl Note {
    pub fn read(&self) {}
}

/// What stays of a node between its starts.
struct Site {
    key: SecretKey,
    address: String,
    scratch: TempDir,
}

impl Site {
    fn new() -> Self {
        let ip = Ipv4Addr::new(127, rand::random_range(64..255), rand::random(), rand::random_range(1..255));
        let key = SecretKey::from_seed(rand::random());
        Self { key, address: format!("{ip}:7400"), scratch: TempDir::new().unwrap() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn contact(&self) -> Contact {
        Contact { key: self.key.public(), hints: vec![self.address.clone()] }
    }

    /// The key is left to the data folder.
    fn keyless(&self) -> NodeBuilder {
        Node::builder().threads(2).restore(|_: &str| Ok(Note)).data_dir(self.path("data"))
    }

    async fn start(&self, change: impl FnOnce(NodeBuilder) -> NodeBuilder) -> Result<Node> {
        change(self.keyless().key(self.key.clone())).listen(&self.address).await
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_folder_that_was_copied_back_closes_its_grants() -> Result<()> {
    let (site, client) = (Site::new(), Node::builder().threads(1).start().await?);
    let alice = client.transient_peer();
    let node = site.start(|it| it).await?;
    let carol = node.peer("carol").await?;
    let (kept, revoked) =
        (carol.mint::<Note>("plan").outright().await?, carol.mint::<Note>("plan").outright().await?);
    copy(&site.path("data"), &site.path("copy"));
    carol.revoke(revoked.id()).await?;
    node.shutdown().await;
    fs::remove_dir_all(site.path("data")).unwrap();
    copy(&site.path("copy"), &site.path("data"));

    let node = site.start(|it| it).await?;
    let carol = node.peer("carol").await?;
    for grant in [&revoked, &kept] {
        assert_eq!(alice.open::<Note>(grant.ticket()).await.unwrap_err().kind(), ErrorKind::Refused);
    }
    carol.revoke(revoked.id()).await?;
    assert_eq!(node.reopen_grants().await?, 1);
    alice.open::<Note>(kept.ticket()).read().await
}

#[tokio::test]
async fn a_node_that_lost_its_folder_does_not_say_that_its_peers_were_removed() -> Result<()> {
    let (site, client) = (Site::new(), Node::builder().threads(1).start().await?);
    let alice = client.transient_peer();
    let node = site.start(|it| it).await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    fs::rename(site.path("data"), site.path("away")).unwrap();
    fs::rename(site.path("data.witness"), site.path("away.witness")).unwrap();

    let node = site.start(|it| it).await?;
    node.peers().await?;
    let mut opening = alice.open::<Note>(grant.ticket()).read();
    for new_peer in ["carol", "dave"] {
        let early = tokio::time::timeout(Duration::from_millis(700), &mut opening).await;
        assert!(early.is_err(), "{early:?}");
        node.peer(new_peer).await?;
    }
    node.shutdown().await;
    fs::remove_dir_all(site.path("data")).unwrap();
    fs::rename(site.path("away.witness"), site.path("data.witness")).unwrap();
    fs::rename(site.path("away"), site.path("data")).unwrap();
    let _node = site.start(|it| it).await?;
    alice.open::<Note>(grant.ticket()).read().await
}

#[tokio::test]
async fn a_witness_keeps_a_node_from_starting_without_its_folder() -> Result<()> {
    let site = Site::new();
    let start = || site.start(|it| it.witness(site.path("witness")));
    start().await?.shutdown().await;
    fs::remove_dir_all(site.path("data")).unwrap();
    let refusal = start().await.unwrap_err().to_string();
    assert!(refusal.contains("holds no ledger") && !site.path("data").exists(), "{refusal}");
    fs::remove_file(site.path("witness")).unwrap();
    assert!(start().await?.peers().await?.is_empty());
    Ok(())
}

fn shell(site: &Site, script: &str) {
    assert!(Command::new("sh").args(["-c", script]).current_dir(&site.scratch).status().unwrap().success());
}

#[tokio::test]
async fn a_folder_that_was_rolled_back_to_a_snapshot_revives_no_ticket() -> Result<()> {
    let site = Site::new();
    let node = site.start(|it| it).await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    // A snapshot keeps each file as well as its content.
    shell(&site, "cp -a data content && cp -al data files");
    let node = site.start(|it| it).await?;
    node.peer("carol").await?.revoke(grant.id()).await?;
    node.shutdown().await;
    shell(&site, "find data -type f -delete && cp -al files/. data && cp -r content/. data");

    let node = site.start(|it| it).await?;
    let opened = node.transient_peer().open::<Note>(grant.ticket()).await;
    assert_eq!(opened.unwrap_err().kind(), ErrorKind::Refused);
    Ok(())
}

/// As in a container that keeps only the folder, where an old snapshot would look the same.
#[tokio::test]
async fn a_folder_takes_a_new_default_witness_only_when_told_to_and_keeps_its_grants() -> Result<()> {
    let site = Site::new();
    let node = site.start(|it| it).await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    for _ in 0..2 {
        fs::remove_file(site.path("data.witness")).unwrap();
        for refused in [site.start(|it| it).await, site.start(|it| it.witness(site.path("named"))).await] {
            let refusal = refused.unwrap_err().to_string();
            assert!(refusal.contains("rolled back") && refusal.contains("data/witnessed"), "{refusal}");
        }
        fs::remove_file(site.path("data/witnessed")).unwrap();
        let node = site.start(|it| it).await?;
        node.transient_peer().open::<Note>(grant.ticket()).read().await?;
        node.shutdown().await;
    }
    Ok(())
}

#[tokio::test]
async fn a_node_with_no_place_for_its_witness_must_be_given_one() -> Result<()> {
    let (site, elsewhere) = (Site::new(), Site::new());
    shell(&site, "chmod +t .");
    let refusal = site.start(|it| it).await.unwrap_err().to_string();
    assert!(refusal.contains(".witness(path)"), "{refusal}");
    site.start(|it| it.witness(elsewhere.path("witness"))).await?.shutdown().await;
    assert_eq!(fs::read_dir(&site.scratch).unwrap().count(), 1);
    Ok(())
}

#[tokio::test]
async fn a_folder_in_the_temporary_one_notices_a_rollback_and_starts_afresh_once_it_is_emptied() -> Result<()>
{
    let (site, data) = (Site::new(), tempfile::tempdir().unwrap());
    let start = || site.start(|it| it.data_dir(data.path()));
    let run = |script: &str| shell(&site, &format!("data={:?}; {script}", data.path()));
    let node = start().await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    // A snapshot keeps each file as well as its content.
    run(r#"cp -a "$data" content && cp -al "$data" files"#);
    let node = start().await?;
    node.peer("carol").await?.revoke(grant.id()).await?;
    node.shutdown().await;
    run(r#"find "$data" -type f -delete && cp -al files/. "$data" && cp -r content/. "$data""#);
    // A reboot loses the count in memory.
    run(r#"for it in /dev/shm/grano-$(id -u)/*; do [ ! "$it/folder" -ef "$data" ] || rm -r "$it"; done"#);

    let node = start().await?;
    assert!(
        node.transient_peer().open::<Note>(grant.ticket()).await.is_err(),
        "the revoked ticket works again"
    );
    node.shutdown().await;
    run(r#"find "$data" -mindepth 1 -delete"#);
    let node = start().await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.transient_peer().open::<Note>(grant.ticket()).read().await
}

#[tokio::test]
async fn a_folder_that_had_a_named_witness_takes_the_default_and_keeps_its_grants() -> Result<()> {
    let site = Site::new();
    let node = site.start(|it| it.witness(site.path("named"))).await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    let node = site.start(|it| it).await?;
    node.transient_peer().open::<Note>(grant.ticket()).read().await
}

#[tokio::test]
async fn a_node_with_keepers_must_keep_its_key_outside_its_folder() -> Result<()> {
    let (site, keepers) = (Site::new(), [Site::new().contact(), Site::new().contact()]);
    let alone = site.keyless().listen(&site.address).await?;
    let key = alone.key();
    alone.shutdown().await;
    let with_keepers = || site.keyless().keepers(keepers.clone());
    for builder in [with_keepers(), with_keepers().key_file(site.path("data/node.key"))] {
        let refusal = builder.listen(&site.address).await.unwrap_err().to_string();
        assert!(refusal.contains("key_file") && refusal.contains("node.key"), "{refusal}");
    }
    let start = || with_keepers().key_file(site.path("node.key")).listen(&site.address);
    assert!(start().await.unwrap_err().to_string().contains("missing"));
    shell(&site, "mv data/node.key . && rm -r data");
    assert_eq!(start().await?.key(), key);
    Ok(())
}

#[tokio::test]
async fn a_drill_dials_nobody_at_any_start() -> Result<()> {
    let (site, other) = (Site::new(), Site::new());
    let host = other.start(|it| it).await?;
    let grant = host.peer("carol").await?.mint::<Note>("plan").outright().await?;
    let mut node = site.start(|it| it).await?;
    for (round, purpose) in [Purpose::Drill, Purpose::Live].into_iter().enumerate() {
        let backup = site.path(&format!("backup{round}"));
        node.peer("dave").await?;
        node.backup(&backup).await?;
        node.shutdown().await;
        fs::remove_dir_all(site.path("data")).unwrap();
        grano::restore_backup(&backup, site.path("data"), purpose)?;
        site.start(|it| it).await?.shutdown().await;
        node = site.start(|it| it).await?;
        let read = node.transient_peer().open::<Note>(grant.ticket()).read().await;
        match purpose {
            Purpose::Drill => assert!(read.unwrap_err().message().contains("dial policy")),
            Purpose::Live => read?,
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_missing_key_is_not_replaced() -> Result<()> {
    let site = Site::new();
    site.keyless().start().await?.shutdown().await;
    fs::remove_file(site.path("data/node.key")).unwrap();
    let refusal = site.keyless().start().await.unwrap_err().to_string();
    assert!(!site.path("data/node.key").exists() && refusal.contains("missing"), "{refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_a_running_home_or_keeper_does_not_start() -> Result<()> {
    let sites: [Site; 3] = std::array::from_fn(|_| Site::new());
    let join = |index: usize, builder: NodeBuilder| match index {
        0 => builder.keepers([sites[1].contact(), sites[2].contact()]),
        _ => builder.keeps_for([sites[0].contact()]),
    };
    let nodes = try_join_all((0..3).map(|index| sites[index].start(move |it| join(index, it)))).await?;
    let carol = nodes[0].peer("carol").await?;
    for index in [0, 1] {
        let twin = Site { key: sites[index].key.clone(), ..Site::new() };
        let refusal = twin.start(|it| join(index, it)).await.unwrap_err().to_string();
        assert!(refusal.contains(&sites[index].address) && !twin.path("data").exists(), "{refusal}");
    }
    carol.mint::<Note>("plan").outright().await.map(drop)
}

#[tokio::test]
async fn pages_of_grants_are_full_until_the_last() -> Result<()> {
    let node = Node::builder().threads(1).temporary().restore(|_: &str| Ok(Note)).start().await?;
    let carol = node.peer("carol").await?;
    let mint =
        |n: usize| carol.mint::<Note>("plan").expires_in(Duration::from_hours(n as u64 % 2)).outright();
    try_join_all((0..5000).map(mint)).await?;
    let mut pages: Vec<Vec<grano::GrantInfo>> = Vec::new();
    for expected in [1100, 1100, 300, 0] {
        let after = pages.last().map(|page| page[page.len() - 1].id);
        pages.push(carol.grants_after(after, 1100).await?);
        assert_eq!(pages[pages.len() - 1].len(), expected);
    }
    assert_eq!(pages.concat(), carol.grants().await?);
    Ok(())
}

#[tokio::test]
async fn a_start_that_is_refused_for_damage_leaves_no_doubt_of_its_outcome() -> Result<()> {
    let site = Site::new();
    site.start(|it| it).await?.shutdown().await;
    fs::remove_file(site.path("data/ledger/0.jnl")).unwrap();
    let error = site.start(|it| it).await.expect_err("its journal is gone");
    assert!(error.kind() == ErrorKind::Failed && error.message().contains("is damaged"), "{error}");
    Ok(())
}
