//! Data folders, backups and tickets that a released version wrote must open whole.
//!
//! `write.rs` made the fixtures, and says what is in them.

mod accounts;
mod neighbours;
mod objects;
mod owed;
mod restored;
mod sharing;
mod sites;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use grano::{ErrorKind, Node, Peer, Result, Ticket};
use tempfile::TempDir;

use crate::objects::{Counter, Fields, Fleeting, Keyring, Note, Peephole, Tables, builder};
use crate::sites::{GROUP, LONE, start_group, start_lone};

/// Tickets that never open again.
const ENDED: [&str; 5] = ["revoked", "child of revoked", "expired", "deleted", "removed peer"];

/// The commit that wrote a fixture.
#[derive(Clone, Copy)]
struct Version {
    commit: &'static str,
    /// Whether it had labels, first contact and other tenants' grants as parents.
    has_sharing: bool,
    /// Whether it ended a ticket with the last instance of its parent's object, as the fixtures' desk was.
    ends_with_desk: bool,
}

/// Runs each test on each version's fixtures.
macro_rules! versions {
    (@one $module:ident, $version:expr, [$($test:ident,)*]) => {
        mod $module {
            use super::Version;
            $(
                #[tokio::test]
                async fn $test() -> grano::Result<()> {
                    super::$test($version).await
                }
            )*
        }
    };
    ($tests:tt $($module:ident: $version:expr,)*) => { $(versions!(@one $module, $version, $tests);)* };
}

versions! {
    [
        a_killed_nodes_folder_opens_whole_and_takes_changes,
        a_lone_nodes_backup_opens_whole_once_its_grants_are_reopened,
        a_groups_folders_open_whole_at_home_and_at_a_keeper,
        a_homes_backup_rejoins_its_keepers,
        a_home_that_lost_its_folder_is_refilled_from_its_keepers_folders,
    ]
    from_94158cd: Version { commit: "94158cd", has_sharing: false, ends_with_desk: false },
    from_b168c65: Version { commit: "b168c65", has_sharing: true, ends_with_desk: false },
    from_c7a24b3: Version { commit: "c7a24b3", has_sharing: true, ends_with_desk: false },
    from_c80e62b: Version { commit: "c80e62b", has_sharing: true, ends_with_desk: true },
    from_041c74f: Version { commit: "041c74f", has_sharing: true, ends_with_desk: true },
    from_493204e: Version { commit: "493204e", has_sharing: true, ends_with_desk: true },
    from_d110e4e: Version { commit: "d110e4e", has_sharing: true, ends_with_desk: true },
    from_5236d93: Version { commit: "5236d93", has_sharing: true, ends_with_desk: true },
    from_4941232: Version { commit: "4941232", has_sharing: true, ends_with_desk: true },
    from_b49e504: Version { commit: "b49e504", has_sharing: true, ends_with_desk: true },
}

/// An unpacked fixture, and a client that holds its tickets.
struct Release {
    version: Version,
    folder: TempDir,
    tickets: BTreeMap<String, Ticket>,
    /// How many times its saved objects have been edited.
    edits: usize,
    _client: Node,
    alice: Peer,
    /// A fixture's addresses are fixed, so tests take turns at them.
    _turn: TcpListener,
}

impl Release {
    async fn unpack(version: Version, name: &str, host: &str) -> Result<Self> {
        let (folder, tickets) = unpack(version.commit, name)?;
        let deadline = Instant::now() + Duration::from_secs(600);
        let turn = loop {
            match TcpListener::bind((host, 7399)) {
                Ok(turn) => break turn,
                Err(error) => assert!(Instant::now() < deadline, "{host} is not free: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        };
        let client = builder().start().await?;
        Ok(Self {
            version,
            folder,
            tickets,
            edits: 1,
            alice: client.transient_peer(),
            _client: client,
            _turn: turn,
        })
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn restore_backup_as(&self, data: &str) -> Result<()> {
        fs::remove_dir_all(self.path().join(data)).unwrap();
        grano::restore_backup(self.path().join("backup"), self.path().join(data), grano::Purpose::Live)
    }

    fn open<T: ?Sized>(&self, name: &str) -> grano::Promise<T> {
        self.alice.open(&self.tickets[name])
    }

    async fn assert_refused(&self, name: &str) {
        let error = self.open::<grano::Any>(name).await.expect_err(name);
        assert_eq!(error.kind(), ErrorKind::Refused, "{name}: {error}");
    }

    /// What a holder of the tickets sees, wherever they are served.
    async fn check_tickets(&self) -> Result<()> {
        let notes = [
            ("note", "plan"),
            ("dave's note", "dave's plan"),
            ("expiring", "expiring"),
            ("parent", "family"),
            ("child", "family"),
            ("grandchild", "family"),
            ("in hand", "in hand"),
        ];
        for (name, key) in notes {
            assert_eq!(self.open::<Note>(name).key().await?, key);
        }
        for name in ENDED {
            self.assert_refused(name).await;
        }
        assert!(self.open::<Fleeting>("fleeting").await.is_err());

        let (mut fields, mut tables) = (Fields::sample(), Tables::sample());
        assert_eq!(self.open::<Tables>("untouched").contents().await?, tables.contents());
        for _ in 0..self.edits {
            fields.edit();
            tables.edit();
        }
        assert_eq!(self.open::<Fields>("fields").contents().await?, fields.contents());
        assert_eq!(self.open::<Peephole>("peephole").contents().await?, fields.contents());
        assert_eq!(self.open::<Tables>("tables").contents().await?, tables.contents());
        assert_eq!(self.open::<dyn Counter>("clicks").add(0).await?, 42);
        let keyring = self.open::<Keyring>("keyring");
        assert_eq!(keyring.follow_tickets().await?, ["plan", "dave's plan"]);
        assert_eq!(keyring.broken_references().await?, 3);
        assert!(keyring.has_the_rest().await?);
        if self.version.has_sharing {
            self.check_shared_tickets().await?;
        }
        Ok(())
    }

    /// What the home node's own program sees.
    async fn check_records(&self, node: &Node) -> Result<()> {
        let ticket = |name: &str| &self.tickets[name];
        assert_eq!(node.key(), ticket("note").nodes()[0].key);
        let peers = node.peers().await?;
        let named: Vec<_> = peers.iter().map(|peer| (peer.name().unwrap(), peer.key())).collect();
        assert_eq!(named, [("carol", ticket("note").host()), ("dave é", ticket("clicks").host())]);

        let carol = &peers[0];
        let saved: Vec<_> = carol.saved_objects().await?.into_iter().map(|name| name.key).collect();
        assert_eq!(saved, ["fields", "keyring", "tables", "untouched"]);
        assert!(carol.create("deleted", Tables::sample()).await.is_err(), "a deleted key stays taken");

        let grants = [carol.grants().await?, peers[1].grants().await?].concat();
        let mut ended = [&ENDED[..], &sharing::ENDED].concat();
        ended.extend(self.version.ends_with_desk.then_some("neighbour's"));
        let standing = self.tickets.iter().filter(|(name, _)| !ended.contains(&name.as_str()));
        let standing: BTreeSet<_> = standing.map(|(_, ticket)| ticket.grant_id()).collect();
        assert_eq!(grants.iter().map(|grant| grant.id).collect::<BTreeSet<_>>(), standing);
        let grant = |name| grants.iter().find(|grant| grant.id == ticket(name).grant_id()).unwrap();
        assert_eq!(grant("expiring").expires, Some(UNIX_EPOCH + Duration::from_secs(10_000_000_000)));
        assert_eq!(grant("child").parents, [ticket("parent").grant_id()]);
        assert_eq!(grant("grandchild").parents, [ticket("child").grant_id()]);
        let marked = grants.iter().filter(|grant| grant.first_contact || !grant.label.is_empty());
        assert_eq!(marked.count(), if self.version.has_sharing { 2 } else { 0 });
        if self.version.has_sharing {
            self.check_shared_records(carol, &peers[1]).await?;
        }
        let mut family = ["parent", "child", "grandchild"].map(|name| ticket(name).grant_id());
        let tree = carol.grant_tree(Some(family[0])).await?.next_page(10).await?;
        assert!(tree.iter().map(|entry| (entry.depth, entry.grant.id)).eq(family.into_iter().enumerate()));
        family.sort();
        assert!(carol.grants_of::<Note>("family", None, 10).await?.iter().map(|grant| grant.id).eq(family));
        assert_eq!(peers[1].grants_of::<dyn Counter>("clicks", None, 10).await?, [grant("clicks").clone()]);
        assert_eq!((&*grant("clicks").type_name, &*grant("clicks").key), ("Counter", "clicks"));
        Ok(())
    }

    async fn edit(&mut self) -> Result<()> {
        self.edits += 1;
        self.open::<Fields>("fields").edit().await?;
        self.open::<Tables>("tables").edit().await
    }

    async fn check_that_revoking_reaches_descendants(&self, node: &Node) -> Result<()> {
        let copy = self.open::<Note>("grandchild").copy().await?;
        assert!(node.peer("carol").await?.revoke(self.tickets["parent"].grant_id()).await?);
        assert_eq!(copy.key().await.unwrap_err().kind(), ErrorKind::Revoked, "old grants are membranes");
        for name in ["parent", "child", "grandchild"] {
            self.assert_refused(name).await;
        }
        if self.version.has_sharing {
            self.check_revoking_shared_tickets(&node.peer("carol").await?).await?;
        }
        Ok(())
    }
}

/// A fixture's files, and its tickets by name.
fn unpack(commit: &str, name: &str) -> Result<(TempDir, BTreeMap<String, Ticket>)> {
    let folder = TempDir::new().unwrap();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released").join(commit).join(name);
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf"]).arg(archive).arg("-C").arg(folder.path());
    assert!(tar.status().unwrap().success());
    for data in fs::read_dir(folder.path()).unwrap() {
        pass_for_the_original(&data.unwrap().path().join("ledger.seal"));
    }

    let texts: BTreeMap<String, String> =
        serde_json::from_slice(&fs::read(folder.path().join("tickets.json")).unwrap()).unwrap();
    let tickets = texts.into_iter().map(|(name, text)| Ok((name, text.parse()?))).collect::<Result<_>>()?;
    Ok((folder, tickets))
}

/// A seal ends with its file's time of birth, which shows up a copy. An upgrade meets the original folder.
fn pass_for_the_original(seal: &Path) {
    let Ok(mut bytes) = fs::read(seal) else { return };
    let file = fs::metadata(seal).unwrap();
    let born =
        file.created().map_or(file.ino(), |at| at.duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64);
    *bytes.last_chunk_mut().unwrap() = born.to_be_bytes();
    fs::write(seal, bytes).unwrap();
}

async fn close(nodes: Vec<Node>) {
    futures_util::future::join_all(nodes.iter().map(Node::close)).await;
}

async fn a_killed_nodes_folder_opens_whole_and_takes_changes(version: Version) -> Result<()> {
    let mut release = Release::unpack(version, "lone.tar.gz", LONE).await?;
    for _ in 0..2 {
        let node = start_lone(release.path()).await?;
        release.check_records(&node).await?;
        release.check_tickets().await?;
        release.assert_refused("closed").await;
        assert_eq!(release.open::<Note>("reopened").key().await?, "reopened");
        release.edit().await?;
        node.shutdown().await;
    }
    let node = start_lone(release.path()).await?;
    node.peers().await?;
    assert_eq!(
        fs::read_to_string(release.path().join("data/FORMAT")).unwrap(),
        "grano data folder, format 8\n"
    );
    release.check_tickets().await?;
    release.check_that_revoking_reaches_descendants(&node).await?;
    node.shutdown().await;
    Ok(())
}

async fn a_lone_nodes_backup_opens_whole_once_its_grants_are_reopened(version: Version) -> Result<()> {
    let release = Release::unpack(version, "lone.tar.gz", LONE).await?;
    release.restore_backup_as("data")?;
    let node = start_lone(release.path()).await?;
    release.check_records(&node).await?;
    release.assert_refused("note").await;
    node.reopen_grants().await?;
    release.check_tickets().await?;
    release.check_that_revoking_reaches_descendants(&node).await?;
    node.shutdown().await;
    Ok(())
}

async fn a_groups_folders_open_whole_at_home_and_at_a_keeper(version: Version) -> Result<()> {
    let mut release = Release::unpack(version, "group.tar.gz", GROUP).await?;
    let nodes = start_group(release.path()).await?;
    release.check_records(&nodes[0]).await?;
    release.check_tickets().await?;
    nodes[0].drain().await?;
    release.check_tickets().await?;
    release.edit().await?;
    close(nodes).await;

    let nodes = start_group(release.path()).await?;
    release.check_tickets().await?;
    release.check_that_revoking_reaches_descendants(&nodes[0]).await?;
    close(nodes).await;
    Ok(())
}

async fn a_homes_backup_rejoins_its_keepers(version: Version) -> Result<()> {
    let release = Release::unpack(version, "group.tar.gz", GROUP).await?;
    release.restore_backup_as("data0")?;
    let nodes = start_group(release.path()).await?;
    release.check_records(&nodes[0]).await?;
    release.check_tickets().await?;
    close(nodes).await;
    Ok(())
}

async fn a_home_that_lost_its_folder_is_refilled_from_its_keepers_folders(version: Version) -> Result<()> {
    let release = Release::unpack(version, "group.tar.gz", GROUP).await?;
    fs::remove_dir_all(release.path().join("data0")).unwrap();
    let nodes = start_group(release.path()).await?;
    release.check_records(&nodes[0]).await?;
    release.check_tickets().await?;
    close(nodes).await;
    Ok(())
}
