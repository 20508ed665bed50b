//! Moving a tenant to another node. The crashes at each step are staged beside the code.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use futures_util::future::{join_all, try_join_all};
use grano::testing::{Network, give};
use grano::{ErrorKind, Fleet, Node, NodeBuilder, Peer, Promise, Ref, Result, Ticket};
use grano_vat::untyped::AsCap;
use tokio::time::{Instant, sleep};

use crate::objects::{Note, Shelf, Tally, eventually};
use crate::parents::{Clip, Sheet};
use crate::posts::Bureau;
use crate::senders::send_and_after_the_cut;
use crate::sites::Site;
use crate::tickets::assert_refused;

/// Nodes with no keepers, of which only the first is a seed.
pub struct Estate {
    pub network: Network,
    sites: Vec<Site>,
    pub nodes: Vec<Node>,
    pub alice: Peer,
}

impl Estate {
    pub async fn new(size: usize) -> Result<Self> {
        Self::with(size, |_, builder| builder).await
    }

    pub async fn with(size: usize, change: impl Fn(usize, NodeBuilder) -> NodeBuilder) -> Result<Self> {
        let (network, sites) = (Network::new(), Vec::from_iter((0..size).map(|_| Site::new())));
        let mut it = Self { alice: network.peer().await, network, sites, nodes: Vec::new() };
        for index in 0..size {
            it.nodes.push(
                it.network
                    .node(
                        change(index, it.sites[index].builder()).key(it.sites[index].key()).fleet(it.fleet()),
                    )
                    .await?,
            );
            it.nodes[index].peers().await?;
        }
        Ok(it)
    }

    fn fleet(&self) -> Fleet {
        Fleet {
            seeds: vec![self.sites[0].contact()],
            nodes: self.sites[1..].iter().map(Site::contact).collect(),
        }
    }

    async fn try_moving(&self, peer: &Peer, to: usize) -> Result<()> {
        let from = self.nodes.iter().find(|node| Some(node.key()) == peer.home()).unwrap();
        from.move_peer(peer, self.nodes[to].key()).await
    }

    pub async fn send(&self, peer: &Peer, to: usize) -> Result<Peer> {
        self.try_moving(peer, to).await?;
        self.nodes[to].peer(peer.name().unwrap()).await
    }

    pub async fn back_up(&self, index: usize) -> Result<()> {
        self.nodes[index].backup(self.sites[index].scratch.path().join("backup")).await
    }

    pub async fn restore(&mut self, index: usize) -> Result<()> {
        let site = &self.sites[index];
        self.nodes[index].close().await;
        site.wipe();
        grano::restore_backup(site.scratch.path().join("backup"), site.data(), grano::Purpose::Live)?;
        self.nodes[index] = self.network.node(site.builder().fleet(self.fleet())).await?;
        Ok(())
    }

    /// Closes its grants.
    pub async fn restart_from_a_copy(&mut self, index: usize) -> Result<()> {
        self.nodes[index].close().await;
        let _ = std::fs::remove_dir_all(self.sites[index].scratch.path().join("copy"));
        self.sites[index].copy_aside();
        self.sites[index].put_copy_back();
        self.nodes[index] = self.network.node(self.sites[index].builder().fleet(self.fleet())).await?;
        self.nodes[index].peers().await.map(drop)
    }
}

async fn shelf_of(owner: &Peer) -> Result<Ticket> {
    owner.create("shelf", Shelf::default()).await?;
    Ok(owner.mint::<Shelf>("shelf").outright().await?.into_ticket())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ticket_follows_its_tenant_through_ten_homes_and_back() -> Result<()> {
    let it = Estate::new(11).await?;
    let mut carol = it.nodes[1].peer("carol").await?;
    let (key, ticket) = (carol.key(), shelf_of(&carol).await?);
    let revoked = carol.mint::<Shelf>("shelf").outright().await?;
    it.nodes[0].close().await;
    for (count, to) in (1..).zip([2, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 1]) {
        let before = it.alice.open::<Shelf>(&ticket).await?;
        before.put(format!("{count}"), "").await?;
        before.remove(format!("{}", count - 1)).await?;
        carol = it.send(&carol, to).await?;
        assert_eq!((carol.key(), before.bump().await.unwrap_err().kind()), (key, ErrorKind::NotDelivered));
        assert_eq!(carol.revoke(revoked.id()).await?, count == 1);

        let stranger = it.network.peer().await;
        assert_eq!(stranger.open::<Shelf>(&ticket).bump().await?, count);
        assert_eq!(stranger.open::<Shelf>(&ticket).files().await?.len(), 1);
        assert_refused(&stranger, revoked.ticket()).await;
    }
    assert!(it.nodes[2].peer("carol").await.unwrap_err().message().contains("has moved"));
    assert!(it.nodes[2].remove_peer("carol").await.unwrap_err().message().contains("has moved"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_on_an_open_follows_a_ticket_that_names_only_its_first_home() -> Result<()> {
    let it = Estate::new(2).await?;
    it.nodes[0].set_fleet(Fleet::default());
    let carol = it.nodes[0].peer("carol").await?;
    let ticket = shelf_of(&carol).await?;
    it.nodes[0].set_fleet(it.fleet());
    it.send(&carol, 1).await?;
    assert_eq!(it.alice.open::<Shelf>(&ticket).bump().await?, 1);
    assert!(it.nodes[1].remove_peer("carol").await?);
    assert_refused(&it.network.peer().await, &ticket).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grant_ends_with_its_parent_after_either_tenant_has_left_the_other() -> Result<()> {
    for route in [&[(0, 1)][..], &[(1, 1)], &[(0, 1), (1, 1)], &[(1, 1), (0, 2), (1, 2), (1, 0)]] {
        let it = Estate::new(3).await?;
        let mut both = [it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?];
        let carols = both[1].mint::<Sheet>("sheet").outright().await?;
        let mut shares = Vec::new();
        for _ in 0..2 {
            let parent = both[0].mint::<Clip>(&carols.ticket().to_string()).outright().await?;
            shares.push((parent.id(), it.alice.open::<Clip>(parent.ticket()).sheet().share().await?));
        }
        for &(who, to) in route {
            both[who] = it.send(&both[who], to).await?;
        }
        let sheet = it.alice.open::<Sheet>(&shares[0].1).await?;
        sheet.write().await?;
        assert_eq!(both[1].grants().await?.len(), 3);
        assert!(!both[0].grant_tree(None).await?.next_page(9).await?.is_empty());

        assert!(both[0].revoke(shares[0].0).await?);
        assert_eq!(sheet.write().await.unwrap_err().kind(), ErrorKind::Revoked, "{route:?}");
        assert_refused(&it.alice, &shares[0].1).await;
        it.alice.open::<Sheet>(&shares[1].1).write().await?;
        assert_eq!(both[1].grants().await?.len(), 2);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revocation_at_the_new_home_outlasts_a_gate_that_a_silent_node_holds_and_no_other() -> Result<()> {
    for is_silent in [true, false] {
        let it = Estate::new(3).await?;
        let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[2].peer("dave").await?);
        let carols = dave.mint::<Sheet>("sheet").outright().await?;
        let alices = carol.mint::<Clip>(&carols.ticket().to_string()).outright().await?;
        let sheet = it.alice.open::<Clip>(alices.ticket()).sheet().await?;
        sheet.write().await?;
        let silence = || {
            if is_silent {
                it.network.cut(&carol, &dave);
            }
        };
        let (carol, moved) = (send_and_after_the_cut(&it, &carol, silence).await?, Instant::now());
        assert!(carol.revoke(alices.id()).await?);
        assert_eq!(moved.elapsed() > Duration::from_secs(10), is_silent);
        sheet.write().await.unwrap_err();
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_at_the_new_home_outlasts_a_gate_that_a_silent_node_holds() -> Result<()> {
    let it = Estate::new(3).await?;
    let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[2].peer("dave").await?);
    let carols = dave.mint::<Sheet>("sheet").outright().await?;
    let alices = carol.mint::<Clip>(&carols.ticket().to_string()).outright().await?;
    let sheet = it.alice.open::<Clip>(alices.ticket()).sheet().await?;
    sheet.write().await?;
    let silence = || [&dave, &it.alice].iter().for_each(|other| it.network.cut(&carol, *other));
    send_and_after_the_cut(&it, &carol, silence).await?;
    assert!(it.nodes[1].remove_peer("carol").await?);
    sheet.write().await.unwrap_err();
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closed_grants_stay_closed_and_open_ones_open_between_ledgers_that_were_restored() -> Result<()> {
    let mut it = Estate::new(2).await?;
    let mint = async |node: &Node| node.peer("carol").await?.mint::<Note>("plan").outright().await;
    let long_closed = mint(&it.nodes[0]).await?;
    it.restart_from_a_copy(0).await?;
    let closed = mint(&it.nodes[0]).await?;
    it.restart_from_a_copy(0).await?;
    let grants = [long_closed, closed, mint(&it.nodes[0]).await?];
    let alice = it.alice.clone();
    let which_open = || join_all(grants.iter().map(async |it| alice.open::<Note>(it.ticket()).await.is_ok()));

    let carol = it.send(&it.nodes[0].peer("carol").await?, 1).await?;
    assert_eq!(which_open().await, [false, false, true]);
    assert_eq!(carol.reopen_all().await?, 1);
    it.restart_from_a_copy(1).await?;
    assert_eq!(which_open().await, [false; 3]);
    assert_eq!(it.nodes[1].reopen_grants().await?, 2);
    it.send(&it.nodes[1].peer("carol").await?, 0).await?;
    assert_eq!(which_open().await, [false, true, true]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn posts_and_alarms_take_effect_once_while_their_sender_and_receiver_move() -> Result<()> {
    let it = Estate::new(3).await?;
    let mut both = [it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?];
    let mut tickets = Vec::new();
    for peer in &both {
        peer.create("bureau", Bureau::default()).await?;
        tickets.push(peer.mint::<Bureau>("bureau").outright().await?.into_ticket());
    }
    let open = |index: usize| it.alice.open::<Bureau>(&tickets[index]);
    open(0).lend(open(1).await?).await?;
    let later = SystemTime::now() + Duration::from_secs(3600);
    open(0).remind(later, "ring", false).await?;

    let (is_done, mut told) = (Cell::new(false), Vec::new());
    let telling = async {
        while !is_done.get() {
            let text = told.len().to_string();
            match open(0).tell(&text).await {
                Ok(()) => told.push(text),
                Err(error) => assert_eq!(error.kind(), ErrorKind::NotDelivered, "{error}"),
            }
        }
    };
    let moving = async {
        scopeguard::defer!(is_done.set(true));
        for (who, to) in [(0, 1), (1, 1), (0, 0), (0, 1), (1, 2), (0, 2), (0, 1)] {
            sleep(Duration::from_millis(100)).await;
            both[who] = it.send(&both[who], to).await?;
        }
        Result::<_>::Ok(())
    };
    tokio::join!(telling, moving).1?;
    it.network.set_date(&it.nodes[1], later);
    eventually("all have arrived", async || open(1).notes().await.unwrap().len() >= told.len()).await;
    assert_eq!(open(1).notes().await?, told);
    eventually("it rings", async || !open(0).notes().await.unwrap().is_empty()).await;
    assert_eq!(open(0).notes().await?, ["ring"]);
    assert!(it.network.date(&it.nodes[1]) < later + Duration::from_secs(40), "only a later search found it");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn moving_a_busy_tenant_loses_no_accepted_send_and_gives_bystanders_no_error() -> Result<()> {
    let it = Estate::new(2).await?;
    let mut carol = it.nodes[0].peer("carol").await?;
    let carols = shelf_of(&carol).await?;
    let (is_done, mut accepted) = (Cell::new(false), 0);
    let stand_by = async |node: &Node| {
        let dave = node.peer("dave").await?;
        let shelf = it.alice.open::<Shelf>(&shelf_of(&dave).await?).await?;
        let mut count = 0;
        while !is_done.get() {
            let (promise, resolver) = Promise::<Note>::pending();
            dave.spawn(async move { promise.oneway().push(1) }).await??;
            shelf.oneway().bump()?;
            count += 2;
            assert_eq!(shelf.bump().await?, count);
            drop(resolver);
            assert!(dave.revoke(dave.mint::<Note>("plan").outright().await?.id()).await?);
        }
        Result::<_>::Ok(())
    };
    let sending = async {
        while !is_done.get() {
            let shelf = it.alice.open::<Shelf>(&carols).await?;
            while !is_done.get() && Ref::failure(&shelf).is_none() {
                accepted += u32::from(shelf.oneway().bump().is_ok());
                sleep(Duration::from_millis(1)).await;
            }
        }
        Ok(())
    };
    let moving = async {
        scopeguard::defer!(is_done.set(true));
        for to in [1, 0, 1, 0] {
            sleep(Duration::from_millis(300)).await;
            carol = it.send(&carol, to).await?;
        }
        Ok(())
    };
    tokio::try_join!(try_join_all(it.nodes.iter().map(stand_by)), sending, moving)?;
    assert!(accepted > 0);
    assert_eq!(it.alice.open::<Shelf>(&carols).count().await?, accepted);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_loses_no_send_that_a_neighbour_has_made_on_a_promise() -> Result<()> {
    let it = Estate::new(2).await?;
    let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?);
    let (ticket, (promise, resolver)) = (shelf_of(&carol).await?, Promise::<Shelf>::pending());
    let shelf = dave.open::<Shelf>(&ticket).await?;
    dave.spawn(async move { promise.oneway().bump() }).await??;
    tokio::try_join!(it.send(&carol, 1), async {
        sleep(Duration::from_secs(20)).await;
        resolver.resolve(Ok(shelf));
        Ok(())
    })?;
    assert_eq!(it.alice.open::<Shelf>(&ticket).count().await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_that_is_refused_or_gives_up_breaks_nothing() -> Result<()> {
    let change = |index, builder: NodeBuilder| match index {
        2 => Node::builder().temporary(),
        _ => builder.grace(Duration::from_secs(2)),
    };
    let it = Estate::with(5, change).await?;
    let carol = it.nodes[0].peer("carol").await?;
    let shelf = it.alice.open::<Shelf>(&shelf_of(&carol).await?).await?;
    let tally = give(&carol, &carol.host(Tally::default()), &it.alice).await?;
    it.nodes[1].peer("carol").await?;
    it.nodes[3].set_fleet(Fleet { seeds: vec![it.sites[3].contact()], nodes: Vec::new() });
    let (promise, _resolver) = Promise::<Note>::pending();
    carol.spawn(async move { promise.oneway().push(1) }).await??;

    let reasons =
        ["is the home", "has a peer named", "lacks the type Shelf", "does not list the caller", "grace"];
    for (to, why) in reasons.into_iter().enumerate() {
        let error = it.try_moving(&carol, to).await.unwrap_err();
        assert!(error.message().contains(why), "{error}");
        tokio::try_join!(shelf.bump(), tally.add())?;
    }
    let stranger = it.network.node(Node::builder().temporary().fleet(it.fleet())).await?;
    assert_eq!(it.nodes[0].move_peer(&carol, stranger.key()).await.unwrap_err().kind(), ErrorKind::Invalid);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_waits_for_a_send_through_its_share_and_refuses_that_neighbour_nothing_else() -> Result<()> {
    let it = Estate::with(2, |_, builder| builder.grace(Duration::from_secs(3))).await?;
    let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?);
    let carols = dave.mint::<Sheet>("sheet").outright().await?;
    let alices = carol.mint::<Clip>(&carols.ticket().to_string()).outright().await?;
    let sheet = it.nodes[0].transient_peer().open::<Clip>(alices.ticket()).sheet().await?;
    grano_vat::untyped::Raw::raw(&dave).throttle(Some(0.0));
    sheet.oneway().write()?;
    let sending = dave.spawn(async move {
        while Promise::<Note>::pending().0.oneway().push(1).is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    });
    tokio::select! {
        moved = it.try_moving(&carol, 1) => assert!(moved.unwrap_err().message().contains("\"dave\" has 1")),
        _ = sending => panic!("Dave's own send was refused"),
    }
    Ok(())
}

/// Four nodes. Carol's home is the first, and the keeper that is returned serves her.
async fn served_by_a_keeper(network: &Network, sites: &[Site; 4]) -> Result<(Vec<Node>, Node)> {
    let mut nodes = Vec::new();
    let fleet = Fleet { seeds: sites.iter().map(Site::contact).collect(), nodes: Vec::new() };
    for (index, site) in sites.iter().enumerate() {
        let builder = site.builder().fleet(fleet.clone()).on_fleet_change(|_| Ok(()));
        let builder = match index {
            0 => builder.keepers(sites[1..3].iter().map(Site::contact)),
            3 => builder,
            _ => builder.keeps_for([sites[0].contact()]),
        };
        nodes.push(network.node(builder).await?);
    }
    let home = &nodes[0];
    home.peer("carol").await?;
    eventually("a keeper serves", async || home.drain().await.is_ok()).await;
    let keeper = || nodes[1..].iter().find(|node| !node.hosted_peers().is_empty());
    eventually("a keeper hosts her", async || keeper().is_some()).await;
    let keeper = keeper().unwrap().clone();
    keeper.hosted_peers()[0].grants().await?;
    Ok((nodes, keeper))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keeper_retires_no_node_whose_ledger_it_has_handed_back_meanwhile() -> Result<()> {
    let (network, sites) = (Network::new(), [(); 4].map(|()| Site::new()));
    let (nodes, keeper) = served_by_a_keeper(&network, &sites).await?;
    let home = &nodes[0];

    // The retirement's first step waits for this node.
    network.pause(&nodes[3]);
    let coming_back = async {
        home.undrain();
        eventually("the keeper has handed back", async || keeper.hosted_peers().is_empty()).await;
        network.heal();
    };
    tokio::join!(keeper.retire_node(home.key(), &[]), coming_back).0.unwrap_err();
    shelf_of(&home.peer("carol").await?).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retired_node_takes_no_tenant_after_a_restart() -> Result<()> {
    let it = Estate::with(2, |_, builder| builder.on_fleet_change(|_| Ok(()))).await?;
    assert!(it.nodes[1].retire_node(it.nodes[1].key(), &[]).await?.is_empty());
    it.nodes[1].close().await;
    let retired = it.network.node(it.sites[1].builder().fleet(it.fleet())).await?;
    assert!(retired.peer("carol").await.unwrap_err().message().contains("has retired"));
    Ok(())
}

#[derive(Default)]
struct Till(u32);

#[grano::object]
impl Till {
    pub fn credit(&mut self) {
        self.0 += 1;
    }

    pub fn takings(&self) -> u32 {
        self.0
    }
}

/// Carol sends to a till that starts nothing yet, and moves to the second node. Returns its takings after `then`.
async fn takings_after(then: impl AsyncFnOnce(&mut Estate, Peer) -> Result<()>) -> Result<u32> {
    let mut it = Estate::new(3).await?;
    let (carol, till) = (it.nodes[0].peer("carol").await?, it.alice.host(Till::default()));
    let carols = give(&it.alice, &till, &carol).await?;
    let closed = till.as_cap().pause();
    carols.oneway().credit()?;
    let carol = it.send(&carol, 1).await?;
    then(&mut it, carol).await?;
    drop(closed);
    sleep(Duration::from_secs(1)).await;
    till.takings().await
}

/// Longer than any lease.
const A_WHILE: Duration = Duration::from_secs(40);

#[tokio::test(start_paused = true)]
async fn what_a_tenant_sent_from_her_first_home_starts_after_any_moves_but_not_after_her_removal()
-> Result<()> {
    for (homes, is_removed) in
        [&[][..], &[2], &[0], &[0, 2, 1]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let takings = takings_after(async |it, mut carol| {
            for &home in homes {
                sleep(A_WHILE).await;
                carol = it.send(&carol, home).await?;
            }
            sleep(A_WHILE).await;
            assert!(!is_removed || it.nodes[*homes.last().unwrap_or(&1)].remove_peer("carol").await?);
            Ok(())
        });
        assert_eq!(takings.await?, u32::from(!is_removed), "{homes:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_a_tenant_sent_waits_while_her_homes_are_cut_off_and_then_starts_unless_she_was_removed()
-> Result<()> {
    for (moves_on, is_removed) in [(false, false), (false, true), (true, false), (true, true)] {
        let takings = takings_after(async |it, carol| {
            [1, 2].iter().for_each(|&home| it.network.cut(&it.nodes[0], &it.nodes[home]));
            sleep(A_WHILE).await;
            if moves_on {
                it.send(&carol, 2).await?;
            }
            assert!(!is_removed || it.nodes[1 + usize::from(moves_on)].remove_peer("carol").await?);
            it.network.heal();
            sleep(A_WHILE).await;
            Ok(())
        });
        assert_eq!(takings.await?, u32::from(!is_removed), "{moves_on}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_a_lease_that_was_granted_again_before_a_restart() -> Result<()> {
    let takings = takings_after(async |it, _| {
        it.network.cut(&it.nodes[0], &it.nodes[1]);
        sleep(A_WHILE).await;
        it.network.heal();
        sleep(A_WHILE).await;
        it.network.cut(&it.nodes[0], &it.nodes[1]);
        it.nodes[1].close().await;
        it.nodes[1] = it.network.node(it.sites[1].builder().fleet(it.fleet())).await?;
        assert!(it.nodes[1].remove_peer("carol").await?);
        Ok(())
    });
    assert_eq!(takings.await?, 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_a_first_home_that_is_cut_off_though_the_last_has_restarted() -> Result<()> {
    let takings = takings_after(async |it, carol| {
        it.send(&carol, 2).await?;
        sleep(A_WHILE).await;
        it.network.cut(&it.nodes[0], &it.nodes[2]);
        it.nodes[2].close().await;
        it.nodes[2] = it.network.node(it.sites[2].builder().fleet(it.fleet())).await?;
        assert!(it.nodes[2].remove_peer("carol").await?);
        Ok(())
    });
    assert_eq!(takings.await?, 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_that_is_repeated_after_a_restart_outlasts_the_first_home_too() -> Result<()> {
    let takings = takings_after(async |it, _| {
        it.network.cut(&it.nodes[0], &it.nodes[1]);
        tokio::time::timeout(Duration::from_secs(1), it.nodes[1].remove_peer("carol")).await.unwrap_err();
        it.nodes[1].close().await;
        it.nodes[1] = it.network.node(it.sites[1].builder().fleet(it.fleet())).await?;
        assert!(!it.nodes[1].remove_peer("carol").await?);
        Ok(())
    });
    assert_eq!(takings.await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_first_home_that_is_stopping_delivers_for_a_tenant_until_her_removal() -> Result<()> {
    let takings = |is_removed: bool| {
        takings_after(async move |it, _| {
            let first = it.nodes[0].clone();
            tokio::spawn(async move { first.shutdown().await });
            sleep(grano_vat::LONGEST_LAPSE * 3 / 2).await;
            assert!(!is_removed || it.nodes[1].remove_peer("carol").await?);
            Ok(())
        })
    };
    assert_eq!(tokio::try_join!(takings(false), takings(true))?, (1, 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keeper_delivers_for_a_guest_who_has_moved_on_until_her_removal() -> Result<()> {
    let takings = async |is_removed: bool| {
        let (network, sites) = (Network::new(), [(); 4].map(|()| Site::new()));
        let ((nodes, keeper), shop) = (served_by_a_keeper(&network, &sites).await?, network.peer().await);
        let till = shop.host(Till::default());
        let carols = give(&shop, &till, &keeper.hosted_peers()[0]).await?;
        let closed = till.as_cap().pause();
        carols.oneway().credit()?;
        nodes[0].undrain();
        nodes[0].move_peer(&nodes[0].peer("carol").await?, nodes[3].key()).await?;
        sleep(grano_vat::LONGEST_LAPSE * 3 / 2).await;
        if is_removed {
            // It allows for a keeper that takes its cluster for stopped, which no lease alone would outlast.
            let removal = nodes[3].remove_peer("carol");
            tokio::time::timeout(3 * grano_vat::LONGEST_LAPSE, removal).await.unwrap_err();
        }
        drop(closed);
        sleep(Duration::from_secs(1)).await;
        till.takings().await
    };
    assert_eq!(tokio::try_join!(takings(false), takings(true))?, (1, 0));
    Ok(())
}

mod earlier {
    #[derive(Default, grano::Data)]
    pub struct Jar(pub grano::Table<u32, String>);

    #[grano::object]
    impl Jar {
        pub fn put(&mut self, place: u32, bytes: usize) {
            self.0.insert(place, "x".repeat(bytes));
        }
    }
}

#[derive(grano::Data)]
#[data(version = 2, from = earlier::Jar)]
struct Jar(usize);

impl From<earlier::Jar> for Jar {
    fn from(earlier: earlier::Jar) -> Self {
        Self(earlier.0.values().map(String::len).sum())
    }
}

#[grano::object]
impl Jar {
    pub fn bytes(&self) -> usize {
        self.0
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenants_backup_is_of_one_instant_and_a_later_program_restores_it() -> Result<()> {
    let it =
        Estate::with(2, |index, it| if index == 0 { it.saved::<earlier::Jar>() } else { it.saved::<Jar>() })
            .await?;
    it.nodes[1].peer("dave").await?.create("jar", Jar(0)).await?;
    let carol = it.nodes[0].peer("carol").await?;
    let jar = carol.create("jar", earlier::Jar::default()).await?;
    try_join_all((0..10).map(|place| jar.put(place, 1_000_000))).await?;
    assert!(it.try_moving(&carol, 1).await.unwrap_err().message().contains("run the same program"));
    let backup = carol.begin_backup().await?;
    try_join_all((0..11).map(|place| jar.put(place, 1))).await?;

    it.nodes[1].set_fleet(Fleet::default());
    let mut restore = it.nodes[1].restore_peer();
    for part in backup.collect::<Result<Vec<_>>>()?.concat().chunks(99_999) {
        restore = restore.append(part).await?;
    }
    assert_eq!(restore.finish().await?.load::<Jar>("jar").await?.bytes().await?, 10_000_000);
    let carol = it.nodes[1].peer("carol").await?;
    assert_eq!(carol.key(), it.nodes[0].peer("carol").await?.key());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tree_has_the_reshares_in_every_ledger_or_ends_with_an_error() -> Result<()> {
    let it = Estate::new(3).await?;
    let (carol, mut dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?);
    let carols = dave.mint::<Sheet>("sheet").outright().await?;
    let root = carol.mint::<Clip>(&carols.ticket().to_string()).outright().await?;
    let mut expected = vec![(0, root.id())];
    // The first is minted beside its parent and the second apart from it. In the end both are beside it.
    for to in [1, 2, 0] {
        let child = grano::retry(|| it.alice.open::<Clip>(root.ticket()).sheet()).await?.share().await?;
        let grandchild = it.alice.open::<Sheet>(&child).share().await?;
        expected.extend([(1, child.grant_id()), (2, grandchild.grant_id())]);
        dave = it.send(&dave, to).await?;

        let mut tree = carol.grant_tree(Some(root.id())).await?;
        let shown = [tree.next_page(2).await?, tree.next_page(9).await?, tree.next_page(9).await?].concat();
        let shown = Vec::from_iter(shown.iter().map(|it| (it.depth, it.grant.id)));
        assert_eq!((shown[0], shown.len()), (expected[0], expected.len()));
        assert!(expected[1..].chunks(2).all(|pair| shown[1..].chunks(2).any(|it| it == pair)), "{shown:?}");
    }
    it.nodes[2].close().await;
    let mut tree = carol.grant_tree(Some(root.id())).await?;
    assert_eq!(tree.next_page(9).await?.len(), expected.len());
    assert!(tree.next_page(9).await.unwrap_err().message().contains(&it.nodes[2].key().to_string()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removed_tenant_is_no_holder_until_she_is_restored() -> Result<()> {
    for home in [0, 1] {
        let it = Estate::new(2).await?;
        let (carol, dave) = (it.nodes[home].peer("carol").await?, it.nodes[0].peer("dave").await?);
        let his = dave.create("bureau", Bureau::default()).await?;
        carol.create("bureau", Bureau::default()).await?.link(give(&dave, &his, &carol).await?).await?;
        let backup = carol.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
        it.nodes[home].remove_peer("carol").await?;
        assert_eq!(dave.holders::<Bureau>("bureau").await?, []);
        it.nodes[home].restore_peer().append(&backup).await?.finish().await?;
        assert_eq!(dave.holders::<Bureau>("bureau").await?[0].saved_by, Some(carol.key()));
    }
    Ok(())
}
