use std::time::Duration;

use futures_util::future::try_join_all;
use grano::{ErrorKind, Grant, PeerEvent, Result};
use grano_vat::untyped::Raw;

use crate::objects::{Note, Shelf, Tally, eventually};
use crate::sites::Cluster;
use crate::tickets::assert_refused;

/// A mint, a save and a revocation, all acknowledged.
struct Facts {
    shelf: Grant,
    revoked: Grant,
}

impl Facts {
    async fn establish(cluster: &Cluster) -> Result<Self> {
        let carol = cluster.carol().await;
        carol.create("shelf", Shelf::default()).await?.bump().await?;
        let (shelf, revoked) =
            (carol.mint::<Shelf>("shelf").outright().await?, carol.mint::<Note>("plan").outright().await?);
        carol.revoke(revoked.id()).await?;
        Ok(Self { shelf, revoked })
    }

    async fn check(&self, cluster: &Cluster, count: u32) -> Result<()> {
        assert_eq!(cluster.alice.open::<Shelf>(self.shelf.ticket()).count().await?, count);
        assert_refused(&cluster.alice, self.revoked.ticket()).await;
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_that_lost_its_disk_gets_everything_back() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    let facts = Facts::establish(&cluster).await?;
    cluster.close(0).await;
    cluster.sites[0].wipe();
    cluster.start(0).await;
    cluster.await_home().await;
    assert_eq!(cluster.carol().await.key(), facts.shelf.ticket().host());
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_copy_of_the_home_revives_nothing() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    let doomed = cluster.carol().await.mint::<Note>("doomed").outright().await?;
    let backup = cluster.sites[0].scratch.path().join("backup");
    cluster.node(0).backup(&backup).await?;
    cluster.close(0).await;
    cluster.sites[0].copy_aside();
    cluster.start(0).await;
    let facts = Facts::establish(&cluster).await?;
    cluster.carol().await.revoke(doomed.id()).await?;

    for by_hand in [true, false] {
        cluster.close(0).await;
        if by_hand {
            cluster.sites[0].put_copy_back();
        } else {
            cluster.sites[0].wipe();
            grano::restore_backup(&backup, cluster.sites[0].data(), grano::Purpose::Live)?;
        }
        cluster.start(0).await;
        assert_refused(&cluster.alice, doomed.ticket()).await;
        cluster.await_home().await;
        facts.check(&cluster, 1).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keeper_takes_over_and_hands_back() -> Result<()> {
    let mut cluster = Cluster::in_memory(true).await;
    let facts = Facts::establish(&cluster).await?;
    facts.check(&cluster, 1).await?;
    let mut events = [1, 2].map(|keeper| cluster.node(keeper).peer_events());
    cluster.network().isolate(cluster.node(0));
    // Asked of a home that has only just fallen silent, and found by searching.
    let opened = cluster.alice.open::<Shelf>(facts.shelf.ticket());
    cluster.close(0).await;
    assert_eq!(opened.await?.bump().await?, 2);

    let carol = cluster.await_takeover().await;
    let events = &mut events[cluster.server().unwrap() - 1];
    assert!(matches!(events.next().await, Some(PeerEvent::Arrived(peer)) if peer == carol));
    assert_eq!((carol.name(), carol.home()), (Some("carol"), Some(cluster.sites[0].contact().key)));
    facts.check(&cluster, 2).await?;
    let abroad = carol.mint::<Note>("abroad").outright().await?;
    let stale = cluster.alice.open::<Note>(abroad.ticket()).await?;

    cluster.network().heal();
    cluster.start(0).await;
    cluster.await_home().await;
    assert!(matches!(events.next().await, Some(PeerEvent::Left(peer)) if peer == carol));
    assert!(stale.key().await.unwrap_err().is_broken());
    assert_eq!(cluster.alice.open::<Note>(abroad.ticket()).key().await?, "abroad");
    facts.check(&cluster, 2).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_home_delivers_nothing_and_keeps_nothing_in_memory() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let facts = Facts::establish(&cluster).await?;
    let (alice, carol) = (&cluster.alice, cluster.carol().await);
    let doomed = carol.mint::<Note>("doomed").outright().await?;
    let (note, shelf) =
        (alice.open::<Note>(doomed.ticket()).await?, alice.open::<Shelf>(facts.shelf.ticket()).await?);
    let tally = carol.host(Tally::default());
    let (lent, listener) =
        (carol.mint_for(&tally, "tally").outright().await?, carol.load::<Shelf>("shelf").await?);

    for keeper in [1, 2] {
        cluster.network().cut(cluster.node(0), cluster.node(keeper));
    }
    let (unsaved, read, read_later) = (shelf.bump(), shelf.count(), shelf.count_later());
    cluster.await_takeover().await.revoke(doomed.id()).await?;
    let late = note.key();
    let moved = alice.open::<Shelf>(facts.shelf.ticket());
    assert_eq!(try_join_all([moved.bump(), moved.bump(), moved.bump()]).await?, [2, 3, 4]);
    assert_eq!(tally.add().await?, 1, "an object behind no gate needs no ledger");

    cluster.network().heal();
    assert!(late.await.unwrap_err().is_broken());
    for reply in [unsaved, read, read_later] {
        assert!(reply.await.unwrap_err().is_broken());
    }
    cluster.await_home().await;
    assert!(listener.count().await.unwrap_err().is_broken());
    assert_eq!(alice.open::<Tally>(lent.ticket()).add().await?, 2);
    assert_refused(alice, doomed.ticket()).await;
    facts.check(&cluster, 4).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_takeover_a_home_outlasts_its_keepers_but_holds_its_output() -> Result<()> {
    let cluster = Cluster::in_memory(false).await;
    let facts = Facts::establish(&cluster).await?;
    let (alice, carol) = (&cluster.alice, cluster.carol().await);
    let grant = carol.mint::<Note>("plan").outright().await?;
    let (note, shelf) =
        (alice.open::<Note>(grant.ticket()).await?, alice.open::<Shelf>(facts.shelf.ticket()).await?);

    for keeper in [1, 2] {
        cluster.network().cut(cluster.node(0), cluster.node(keeper));
    }
    let mut saving = shelf.bump_and_tell(&note);
    assert!(tokio::time::timeout(Duration::from_secs(7), &mut saving).await.is_err());
    assert_eq!(cluster.server(), Some(0));
    assert!(alice.open::<Note>(grant.ticket()).lines().await?.is_empty());

    cluster.network().heal();
    saving.await?;
    assert_eq!(note.lines().await?, [2]);
    facts.check(&cluster, 2).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_pipelined_on_an_open_follow_a_drain_once_and_in_order() -> Result<()> {
    let cluster = Cluster::on_sockets().await;
    let facts = Facts::establish(&cluster).await?;
    facts.check(&cluster, 1).await?;
    let mut count = 1;
    for drained in [true, false, true, false] {
        if drained {
            cluster.node(0).drain().await?;
        } else {
            cluster.node(0).undrain();
            cluster.await_home().await;
        }
        // Alice goes first to the node that served her last, which no longer does.
        let shelf = cluster.alice.open::<Shelf>(facts.shelf.ticket());
        let counts = try_join_all((0..10).map(|_| shelf.bump())).await?;
        assert_eq!(counts, Vec::from_iter(count + 1..=count + 10));
        assert_eq!(cluster.server() != Some(0), drained);
        count += 10;
    }
    facts.check(&cluster, count).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_keeper_holds_the_whole_ledger() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    let facts = Facts::establish(&cluster).await?;
    cluster.close(2).await;
    cluster.start(3).await;
    let [old, new] = [2, 3].map(|keeper| cluster.sites[keeper].contact());
    cluster.node(0).replace_keeper(old.key, new.clone()).await?;
    cluster.keepers = [1, 3];
    assert!(cluster.node(0).ledger_status()[0].members.contains(&new));
    assert!(cluster.carol().await.mint::<Note>("plan").outright().await?.ticket().nodes().contains(&new));

    // In turn, every other copy is lost.
    for index in [1, 0] {
        cluster.close(index).await;
        cluster.sites[index].wipe();
        cluster.start(index).await;
        cluster.await_in_step(index).await;
    }
    cluster.await_home().await;
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shutdown_hands_over_first() -> Result<()> {
    let cluster = Cluster::on_sockets().await;
    let facts = Facts::establish(&cluster).await?;
    let carol = cluster.carol().await;
    cluster.node(0).shutdown().await;
    assert_eq!(carol.mint::<Note>("plan").outright().await.unwrap_err().kind(), ErrorKind::NotDelivered);
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_may_lack_writes_is_not_in_step_and_gives_no_backup() -> Result<()> {
    let mut cluster = Cluster::in_memory(true).await;
    let facts = Facts::establish(&cluster).await?;
    let backup = cluster.sites[0].scratch.path().join("backup");
    let is_refused = async |node: &grano::Node| {
        let refusal = node.backup(&backup).await.unwrap_err().to_string();
        let is_in_step = node.ledger_status().iter().any(|it| it.members.len() != 1 && it.is_in_step);
        refusal.contains("may lack writes") && !backup.exists() && !is_in_step
    };
    cluster.network().isolate(cluster.node(2));
    assert!(is_refused(cluster.node(2)).await, "a keeper that is cut off");
    cluster.close(2).await;
    cluster.network().heal();
    cluster.close(0).await;
    cluster.sites[0].wipe();
    cluster.start(0).await;
    assert!(is_refused(cluster.node(0)).await, "an empty home that waits for a keeper");

    // The first backup that it does give is all that is left of the site.
    cluster.start(2).await;
    eventually("it gives a backup", async || cluster.node(0).backup(&backup).await.is_ok()).await;
    for index in 0..3 {
        cluster.close(index).await;
        cluster.sites[index].wipe();
    }
    grano::restore_backup(&backup, cluster.sites[0].data(), grano::Purpose::Live)?;
    for index in 0..3 {
        cluster.start(index).await;
    }
    cluster.await_home().await;
    cluster.node(0).reopen_grants().await?;
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_member_backs_up_what_has_been_removed() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let backup = cluster.sites[0].scratch.path().join("backup");
    let holds = async |index: usize, text: &str| {
        cluster.node(index).backup(&backup).await.unwrap();
        std::fs::read(&backup).unwrap().windows(text.len()).any(|bytes| bytes == text.as_bytes())
    };
    let (carol, dave) = (cluster.carol().await, cluster.node(0).peer("dave").await?);
    carol.create("the payroll", Shelf::default()).await?.put("pay", "Carol's salaries").await?;
    dave.create("old", Shelf::default()).await?.put("plan", "Dave's old plan").await?;
    dave.create("new", Shelf::default()).await?.put("plan", "Dave's new plan").await?;
    assert!(holds(2, "Dave's new plan").await && holds(1, "Carol's salaries").await);

    assert!(cluster.node(0).remove_peer("carol").await? && dave.delete::<Shelf>("old").await?);
    for index in 0..3 {
        assert!(!holds(index, "Carol's salaries").await && !holds(index, "Dave's old plan").await);
        assert!(holds(index, "Dave's new plan").await);
    }
    eventually("the names of her objects are gone too", async || !holds(1, "the payroll").await).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_the_values_of_a_tenant_that_is_arriving() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (carol, backup) = (cluster.carol().await, cluster.sites[0].scratch.path().join("backup"));
    carol.create("payroll", Shelf::default()).await?.put("pay", "Carol's salaries").await?;
    let hers = carol.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    assert!(cluster.node(0).remove_peer("carol").await?);

    // A member that is restored from here replays the arrival, and nothing writes these rows again.
    let arriving = cluster.node(0).restore_peer().append(&hers).await?;
    for index in 0..3 {
        cluster.node(index).backup(&backup).await?;
        assert!(String::from_utf8_lossy(&std::fs::read(&backup).unwrap()).contains("Carol's salaries"));
    }
    arriving.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ticket_finds_a_keeper_that_came_after_it() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    let facts = Facts::establish(&cluster).await?;
    cluster.start(3).await;
    let [old, new] = [2, 3].map(|keeper| cluster.sites[keeper].contact());
    cluster.node(0).replace_keeper(old.key, new).await?;
    cluster.close(1).await;
    cluster.node(0).drain().await?;
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_that_was_stopped_beside_a_dead_keeper_comes_back() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    cluster.close(2).await;
    let facts = Facts::establish(&cluster).await?;
    cluster.close(0).await;
    cluster.start(0).await;
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_that_is_away_revokes_through_its_keeper() -> Result<()> {
    let cluster = Cluster::in_memory(true).await;
    let (alice, carol) = (&cluster.alice, cluster.carol().await);
    let grant = carol.mint::<Note>("plan").outright().await?;
    cluster.node(0).drain().await?;
    let kept = cluster.await_takeover().await;
    let note = alice.open::<Note>(grant.ticket()).await?;

    let keeper = cluster.node(cluster.server().unwrap()).contact();
    let mut forged = grano_vat::Payload::call("revoke");
    forged.bytes.extend([0x91, 0xc4, 16].into_iter().chain([0; 16]));
    let stranger = alice.raw().root_of(&keeper, kept.key()).call(forged).await;
    assert_eq!(stranger.err().map(|error| error.kind()), Some(ErrorKind::Refused));

    assert!(carol.revoke(grant.id()).await?);
    assert_eq!(note.key().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert!(!carol.revoke(grant.id()).await?);
    assert_refused(alice, grant.ticket()).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ticket_minted_by_a_home_that_is_forced_on_alone_opens_at_a_keeper_later() -> Result<()> {
    let mut cluster = Cluster::on_sockets().await;
    for keeper in [1, 2] {
        cluster.close(keeper).await;
        cluster.sites[keeper].wipe();
    }
    let home = cluster.node(0);
    eventually("the home is forced on", async || home.force_ledger(home.key()).await.is_ok()).await;
    let facts = Facts::establish(&cluster).await?;

    for keeper in [1, 2] {
        cluster.start(keeper).await;
    }
    for keeper in [1, 2] {
        cluster.await_in_step(keeper).await;
    }
    eventually("the home drains", async || cluster.node(0).drain().await.is_ok()).await;
    cluster.close(0).await;
    facts.check(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_configured_keeper_that_is_no_member_is_absent() {
    let mut cluster = Cluster::on_sockets().await;
    cluster.close(0).await;
    cluster.keepers = [1, 3];
    cluster.start(0).await;
    cluster.await_home().await;
    assert!(cluster.node(0).ledger_status()[0].absent.contains(&cluster.sites[3].contact().key));
}
