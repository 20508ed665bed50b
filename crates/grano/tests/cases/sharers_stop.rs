//! A saved reference goes on working after a third node has stopped, which had once shared the same object.
//!
//! Carol shares Dave's account with a guest, who leaves it with Dave's agent. Carol's node stops, which ends that
//! reference. Later the agent returns it to Alice, who has a saved reference of her own to the account.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Node, Ref, Result, SavedRef, Trace};
use tokio::time::{sleep, timeout};

#[derive(Default, Trace)]
struct Account;

#[grano::object]
impl Account {
    pub fn deposit(&self) {}
}

#[derive(Default, Trace)]
struct Agent(Option<Ref<Account>>);

#[grano::object]
impl Agent {
    pub fn keep(&mut self, account: Ref<Account>) {
        self.0 = Some(Ref::outright(&account));
    }

    pub fn kept(&self) -> Result<&Ref<Account>, &str> {
        self.0.as_ref().ok_or("it keeps nothing")
    }

    pub async fn linger(&mut self) {
        sleep(Duration::from_millis(3500)).await;
    }
}

struct Scene {
    network: Network,
    carols: Node,
    _others: [Node; 2],
    at_carols: Ref<Agent>,
    agent: Ref<Agent>,
    saved: SavedRef<Account>,
}

async fn scene() -> Result<Scene> {
    let network = Network::new();
    let builder = || Node::builder().temporary().restore(|_| Ok(Account)).allow_saved_refs::<Account>();
    let node = async || network.node(builder()).await;
    let (alices, carols, daves) = (node().await?, node().await?, node().await?);
    let (alice, carol, dave) =
        (alices.peer("alice").await?, carols.peer("carol").await?, daves.peer("dave").await?);
    let (agent, guest) = (dave.host(Agent::default()), network.peer().await);
    let hers = dave.mint::<Account>("account").outright().await?;
    let account = dave.open::<Account>(hers.ticket()).await?;
    let saved = Ref::save(&alice.open::<Account>(hers.ticket()).await?).await?;

    let folder = carol.host(Agent(Some(give(&dave, &account, &carol).await?)));
    let share = carol.mint_for(&folder, "folder").outright().await?;
    let shared = guest.open::<Agent>(share.ticket()).kept().await?;
    give(&dave, &agent, &guest).await?.keep(&shared).await?;
    let agent = give(&dave, &agent, &alice).await?;
    let at_carols = give(&carol, &folder, &guest).await?;
    Ok(Scene { network, carols, _others: [alices, daves], at_carols, agent, saved })
}

impl Scene {
    async fn hand_over_the_ended_reference(&self) {
        let ended = self.agent.kept().await;
        assert!(async { ended?.deposit().await }.await.is_err(), "it should have ended with Carol's node");
        sleep(Duration::from_secs(1)).await;
    }

    async fn check_saved_reference(&self) -> Result<()> {
        // The first `get` opens it afresh, and never waits.
        for turn in 0..3 {
            let deposit = timeout(Duration::from_secs(20), self.saved.get().deposit()).await;
            deposit.unwrap_or_else(|_| panic!("`get` number {turn} has not settled in 20 s"))?;
        }
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn get_settles_after_the_sharers_stop() -> Result<()> {
    let it = scene().await?;
    it.carols.shutdown().await;
    sleep(Duration::from_secs(30)).await;
    it.hand_over_the_ended_reference().await;
    it.check_saved_reference().await
}

/// The gate is shut, and then lapses with no word from its maker. A slow call keeps her stop in its hold.
#[tokio::test(start_paused = true)]
async fn get_settles_after_the_sharer_is_lost_in_mid_stop() -> Result<()> {
    let it = scene().await?;
    let _slow = it.at_carols.linger();
    sleep(Duration::from_millis(100)).await;
    tokio::join!(it.carols.shutdown(), async {
        sleep(Duration::from_secs(2)).await;
        it.network.isolate(&it.carols);
    });
    sleep(Duration::from_secs(30)).await;
    it.hand_over_the_ended_reference().await;
    it.check_saved_reference().await
}

/// Alice also holds a reference through Carol's share.
#[tokio::test(start_paused = true)]
async fn get_does_not_wait_for_a_stop_that_concerns_only_another_reference() -> Result<()> {
    let it = scene().await?;
    let _shared = it.agent.kept().await?;
    it.check_saved_reference().await?;
    let _slow = it.at_carols.linger();
    sleep(Duration::from_millis(100)).await;
    let (_, deposit) = tokio::join!(it.carols.shutdown(), async {
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(1), it.saved.get().deposit()).await
    });
    deposit.expect("`get` has waited for a third node's stop")
}
