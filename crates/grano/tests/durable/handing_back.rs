//! A keeper goes on delivering what a peer had sent, after the peer has left it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano::testing::Network;
use grano::{Node, Peer, Ref, Result, Ticket, Trace, Unfinished};
use grano_vat::Pause;
use grano_vat::untyped::{AsCap, Raw};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::objects::eventually;
use crate::sites::Site;

#[derive(Clone, Default, Trace)]
struct Till(#[trace(skip)] Arc<AtomicU32>);

#[grano::object]
impl Till {
    pub fn credit(&mut self) {
        self.0.fetch_add(1, SeqCst);
    }

    pub async fn never(&self) -> Ref<Till> {
        std::future::pending().await
    }
}

/// Carol's home and its keepers, and a shop whose till starts nothing until it is opened.
struct Town {
    nodes: Vec<Node>,
    till: Till,
    ticket: Ticket,
    closed: Option<Pause>,
    network: Network,
    sites: [Site; 3],
    _rest: (Node, Ref<Till>),
}

/// As in a ring, each keeper would keep the other's ledger too.
async fn start(network: &Network, sites: &[Site; 3], index: usize) -> Result<Node> {
    let builder = Node::builder().key(sites[index].key()).data_dir(sites[index].data());
    let builder = match index {
        0 => builder.keepers(sites[1..].iter().map(Site::contact)),
        _ => builder.keeps_for([sites[0].contact(), sites[3 - index].contact()]),
    };
    network.node(builder).await
}

impl Town {
    async fn new() -> Result<Self> {
        let (network, sites, mut nodes) = (Network::new(), [(); 3].map(|()| Site::new()), Vec::new());
        for index in 0..3 {
            nodes.push(start(&network, &sites, index).await?);
        }
        nodes[0].peer("carol").await?;
        let (shop, till) = (network.node(Node::builder().temporary()).await?, Till::default());
        let owner = shop.peer("owner").await?;
        let hosted = owner.host(till.clone());
        let ticket = owner.mint_for(&hosted, "till").outright().await?.into_ticket();
        Ok(Self {
            nodes,
            till,
            ticket,
            closed: hosted.as_cap().pause(),
            network,
            sites,
            _rest: (shop, hosted),
        })
    }

    /// Returns Carol as the keeper that has taken her hosts her.
    async fn move_away(&self) -> Peer {
        let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step || !it.is_member);
        eventually("the members are in step", async || self.nodes.iter().all(is_in_step)).await;
        eventually("a keeper serves", async || self.nodes[0].drain().await.is_ok()).await;
        eventually("a keeper hosts her", async || self.guest().is_some()).await;
        self.guest().expect("just seen")
    }

    async fn move_home(&self) {
        self.nodes[0].undrain();
        eventually("the keeper has handed back", async || self.guest().is_none()).await;
        eventually("the home serves", async || self.nodes[0].ledger_status()[0].is_serving).await;
    }

    fn guest(&self) -> Option<Peer> {
        self.nodes[1..].iter().flat_map(Node::hosted_peers).next()
    }

    /// Carol stays at a keeper for long enough to pay.
    async fn visit(&self, pay: impl FnOnce(Ref<Till>) -> Result<()>) -> Result<()> {
        pay(self.move_away().await.open::<Till>(&self.ticket).await?)?;
        self.move_home().await;
        Ok(())
    }

    /// The number of the keeper that hosts her.
    fn keeper(&self) -> usize {
        if self.nodes[1].hosted_peers().is_empty() { 2 } else { 1 }
    }

    fn takings(&self) -> u32 {
        self.till.0.load(SeqCst)
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_had_not_started_still_do() -> Result<()> {
    let mut town = Town::new().await?;
    town.visit(|till| {
        (0..20).for_each(|_| drop(till.credit()));
        Ok(())
    })
    .await?;
    sleep(Duration::from_millis(300)).await;
    town.closed = None;
    eventually("every call starts", async || town.takings() == 20).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_back_sends_behind_its_old_messages_and_may_leave_again() -> Result<()> {
    let mut town = Town::new().await?;
    // Either keeper may take her next, so one has her twice.
    for _ in 0..3 {
        let till = town.move_away().await.open::<Till>(&town.ticket);
        (0..10).try_for_each(|_| till.oneway().credit())?;
        timeout(Duration::from_secs(10), till).await.expect("it waits for no old message")?;
        town.move_home().await;
    }
    town.closed = None;
    eventually("every send arrives", async || town.takings() == 30).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_at_home_ends_what_the_keeper_still_delivers() -> Result<()> {
    let mut town = Town::new().await?;
    town.visit(|till| till.oneway().credit()).await?;
    assert!(town.nodes[0].remove_peer("carol").await?);
    town.closed = None;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(town.takings(), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_a_keeper_that_is_cut_off_and_a_lease_outlasts_a_slow_receiver() -> Result<()> {
    let takings = async |is_removed: bool| -> Result<u32> {
        let mut town = Town::new().await?;
        town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
        let keeper = town.keeper();
        town.move_home().await;
        if is_removed {
            [0, 3 - keeper]
                .iter()
                .for_each(|&other| town.network.cut(&town.nodes[keeper], &town.nodes[other]));
            assert!(town.nodes[0].remove_peer("carol").await?);
        } else {
            sleep(2 * grano_vat::LONGEST_LAPSE).await;
        }
        town.closed = None;
        if !is_removed {
            eventually("the send arrives", async || town.takings() > 0).await;
        }
        sleep(Duration::from_secs(1)).await;
        Ok(town.takings())
    };
    assert_eq!(tokio::try_join!(takings(true), takings(false))?, (0, 1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_a_guest_sent_starts_though_its_keeper_was_cut_off_for_longer_than_any_lease() -> Result<()> {
    let mut town = Town::new().await?;
    town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
    let keeper = town.keeper();
    town.move_home().await;
    [0, 3 - keeper].iter().for_each(|&other| town.network.cut(&town.nodes[keeper], &town.nodes[other]));
    // By then the home has forgotten that a keeper has served.
    sleep(3 * grano_vat::LONGEST_LAPSE + Duration::from_secs(1)).await;
    town.closed = None;
    sleep(Duration::from_millis(300)).await;
    assert_eq!(town.takings(), 0);
    town.network.heal();
    eventually("the send arrives", async || town.takings() > 0).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_home_removes_the_guest_whose_stuck_send_keeps_its_ledger_away() -> Result<()> {
    let remove = async |is_local: bool| -> Result<()> {
        let mut town = Town::new().await?;
        let (at_home, guest) = (town.nodes[0].peer("carol").await?, town.move_away().await);
        let till = guest.open::<Till>(&town.ticket).await?;
        till.oneway().credit()?;
        let slow = if is_local { guest.host(Till::default()) } else { till };
        slow.never().oneway().credit()?;
        town.nodes[0].undrain();
        // By then the hand-back has been put off.
        sleep(Duration::from_secs(11)).await;
        assert!(town.nodes[0].remove_peer("carol").await?);
        assert!(at_home.raw().is_removed() && guest.raw().is_removed());
        town.closed = None;
        town.move_home().await;
        assert!(town.nodes[0].peers().await?.is_empty());
        assert_eq!(town.takings(), 0);
        Ok(())
    };
    tokio::try_join!(remove(false), remove(true)).map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_removal_at_one_keeper_ends_what_the_other_still_delivers() -> Result<()> {
    let mut town = Town::new().await?;
    town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
    let first = town.keeper();
    town.nodes[first].drain().await?;
    let second = &town.nodes[3 - first];
    eventually("the other keeper has her", async || !second.hosted_peers().is_empty()).await;
    // By then the removal waits for nothing but the first keeper, which it has to tell.
    sleep(2 * grano_vat::LONGEST_LAPSE + Duration::from_secs(3)).await;
    let removal = timeout(Duration::from_secs(5), town.nodes[0].remove_peer("carol"));
    assert!(removal.await.expect("it waits out no lease")?);
    town.closed = None;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(town.takings(), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_a_keeper_that_is_stopping_and_cut_off() -> Result<()> {
    let mut town = Town::new().await?;
    town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
    let first = town.keeper();
    town.move_home().await;
    [0, 3 - first].iter().for_each(|&other| town.network.cut(&town.nodes[first], &town.nodes[other]));
    let keeper = town.nodes[first].clone();
    tokio::spawn(async move { keeper.close().await });
    assert!(town.nodes[0].remove_peer("carol").await?);
    town.closed = None;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(town.takings(), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_keeper_delivers_for_a_guest_while_the_whole_cluster_stops() -> Result<()> {
    let deliver = async |has_left: bool| -> Result<()> {
        let mut town = Town::new().await?;
        town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
        if has_left {
            town.move_home().await;
        }
        town.nodes.iter().cloned().for_each(|node| drop(tokio::spawn(async move { node.close().await })));
        sleep(2 * grano_vat::LONGEST_LAPSE).await;
        town.closed = None;
        eventually("the send arrives", async || town.takings() == 1).await;
        Ok(())
    };
    tokio::try_join!(deliver(false), deliver(true)).map(drop)
}

/// Each of the others tells a keeper that it has stopped, and it does not hear that they are back. Returns that keeper.
async fn desert(town: &mut Town) -> Result<(usize, JoinHandle<Vec<Unfinished>>)> {
    town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
    let first = town.keeper();
    town.move_home().await;
    let keeper = town.nodes[first].clone();
    let stopping = tokio::spawn(async move { keeper.close().await });
    sleep(Duration::from_secs(2)).await;
    for index in [3 - first, 0] {
        town.nodes[index].close().await;
        town.network.cut(&town.nodes[first], &town.nodes[index]);
        town.nodes[index] = start(&town.network, &town.sites, index).await?;
        eventually("the home serves", async || town.nodes[0].ledger_status()[0].is_serving).await;
        sleep(Duration::from_secs(1)).await;
    }
    Ok((first, stopping))
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_a_keeper_that_takes_the_others_for_stopped() -> Result<()> {
    let mut town = Town::new().await?;
    let (first, stopping) = desert(&mut town).await?;
    let home = town.nodes[0].clone();
    let mut removal = tokio::spawn(async move { home.remove_peer("carol").await });
    assert!(timeout(3 * grano_vat::LONGEST_LAPSE, &mut removal).await.is_err(), "it has returned too soon");
    town.closed = None;
    eventually("the keeper was still delivering", async || town.takings() == 1).await;
    stopping.await.unwrap();
    town.network.heal();
    town.nodes[first] = start(&town.network, &town.sites, first).await?;
    assert!(timeout(Duration::from_secs(15), removal).await.expect("the keeper can answer now").unwrap()?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_such_a_keeper_though_it_is_replaced_and_another_serves() -> Result<()> {
    let mut town = Town::new().await?;
    let (first, stopping) = desert(&mut town).await?;
    let (site, home, old) = (Site::new(), town.nodes[0].clone(), town.sites[first].contact().key);
    let builder = Node::builder().key(site.key()).data_dir(site.data()).keeps_for([town.sites[0].contact()]);
    let (_spare, new) = (town.network.node(builder).await?, site.contact());
    let mut removal = pin!(async {
        home.replace_keeper(old, new).await?;
        eventually("a keeper serves", async || home.drain().await.is_ok()).await;
        home.remove_peer("carol").await
    });
    assert!(timeout(4 * grano_vat::LONGEST_LAPSE, &mut removal).await.is_err(), "it has returned too soon");
    town.closed = None;
    eventually("the keeper was still delivering", async || town.takings() == 1).await;
    stopping.await.unwrap();
    assert!(removal.await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_outlasts_such_a_keeper_though_it_is_forced_out() -> Result<()> {
    let mut town = Town::new().await?;
    let (first, stopping) = desert(&mut town).await?;
    town.nodes[3 - first].close().await;
    let home = town.nodes[0].clone();
    eventually("the home goes on alone", async || home.force_ledger(home.key()).await.is_ok()).await;
    let mut removal = pin!(home.remove_peer("carol"));
    assert!(timeout(3 * grano_vat::LONGEST_LAPSE, &mut removal).await.is_err(), "it has returned too soon");
    town.closed = None;
    eventually("the keeper was still delivering", async || town.takings() == 1).await;
    stopping.await.unwrap();
    assert!(removal.await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_is_stopping_delivers_for_a_guest_until_she_is_removed() -> Result<()> {
    let takings = async |is_removed: bool, has_left: bool| -> Result<u32> {
        let mut town = Town::new().await?;
        town.move_away().await.open::<Till>(&town.ticket).await?.oneway().credit()?;
        let keeper = town.nodes[town.keeper()].clone();
        if has_left {
            town.move_home().await;
        }
        let stopping = tokio::spawn(async move { keeper.shutdown().await });
        sleep(Duration::from_secs(1)).await;
        town.move_home().await;
        if is_removed {
            assert!(town.nodes[0].remove_peer("carol").await?);
        } else {
            sleep(grano_vat::LONGEST_LAPSE + Duration::from_secs(2)).await;
        }
        town.closed = None;
        timeout(Duration::from_secs(20), stopping).await.expect("it waits no longer").unwrap();
        sleep(Duration::from_secs(1)).await;
        Ok(town.takings())
    };
    let all = tokio::try_join!(
        takings(true, false),
        takings(true, true),
        takings(false, false),
        takings(false, true)
    );
    assert_eq!(all?, (0, 0, 1, 1));
    Ok(())
}
