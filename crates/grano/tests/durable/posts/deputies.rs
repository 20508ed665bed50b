//! The alarms that a post's method sets end with the guest for whom the post was sent.

use std::time::Duration;

use grano::testing::Network;
use grano::{Data, Node, Peer, Ref, Result, SavedRef, This, Ticket};
use tokio::time::sleep;

use super::A_WHILE;
use crate::sites::Site;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default, Data)]
struct Clock {
    next: Option<SavedRef<Clock>>,
    ticks: u32,
    refunds: u32,
}

#[grano::object]
impl Clock {
    pub async fn link(this: &This<Self>, next: Ref<Clock>) -> Result<()> {
        let next = Ref::save(&Ref::outright(&next)).await?;
        this.update(|clock| clock.next = Some(next)).await
    }

    /// Has the last of the chain tick every second.
    pub fn start(&mut self, is_timed: bool, is_outright: bool) -> Result<()> {
        let Some(next) = &self.next else { return self.tick() };
        let post = next.post().start(false, false).if_undelivered(grano::post::<Self>().refund());
        let post = if is_timed { post.after(SECOND) } else { post };
        if is_outright { post.outright() } else { post }.send()
    }

    #[post]
    fn tick(&mut self) -> Result<()> {
        grano::post::<Self>().tick().after(SECOND).send()?;
        self.ticks += 1;
        Ok(())
    }

    #[post]
    fn refund(&mut self) {
        self.refunds += 1;
    }

    pub fn counts(&self) -> (u32, u32) {
        (self.ticks, self.refunds)
    }

    /// As a bot would.
    pub async fn start_other(_: &This<Self>, other: Ref<Clock>) -> Result<()> {
        other.start(false, false).await
    }
}

/// Clocks that each hold the next by a ticket.
struct Chain {
    network: Network,
    sites: [Site; 3],
    nodes: Vec<Node>,
    places: Vec<(usize, &'static str)>,
    tickets: Vec<Ticket>,
}

/// Each clock's node and tenant.
const CHAINS: [&[(usize, &str)]; 5] = [
    &[(0, "alice"), (0, "alice")],
    &[(0, "alice"), (0, "bob")],
    &[(0, "alice"), (1, "bob")],
    &[(0, "alice"), (1, "bob"), (2, "carol")],
    &[(0, "alice"), (1, "bob"), (0, "alice")],
];

impl Chain {
    async fn new(places: &[(usize, &'static str)]) -> Result<Self> {
        let (network, sites) = (Network::new(), [(); 3].map(|()| Site::new()));
        let mut chain =
            Self { network, sites, nodes: Vec::new(), places: places.into(), tickets: Vec::new() };
        chain.restart().await?;
        for at in 0..places.len() {
            let (peer, key) = (chain.peer(at).await?, at.to_string());
            peer.create(&key, Clock::default()).await?;
            chain.tickets.push(peer.mint::<Clock>(&key).outright().await?.into_ticket());
        }
        for at in 1..places.len() {
            let next = chain.peer(at - 1).await?.open::<Clock>(&chain.tickets[at]);
            chain.clock(at - 1).await?.link(next).await?;
        }
        Ok(chain)
    }

    async fn restart(&mut self) -> Result<()> {
        for node in self.nodes.drain(..) {
            node.close().await;
        }
        for site in &self.sites {
            let builder = site.builder().saved::<Clock>().allow_saved_refs::<Clock>();
            self.nodes.push(self.network.node(builder).await?);
        }
        Ok(())
    }

    async fn peer(&self, at: usize) -> Result<Peer> {
        self.nodes[self.places[at].0].peer(self.places[at].1).await
    }

    async fn clock(&self, at: usize) -> Result<Ref<Clock>> {
        self.peer(at).await?.load(&at.to_string()).await
    }

    async fn guests(&self) -> Result<Ref<Clock>> {
        self.network.peer().await.open(&self.tickets[0]).await
    }

    async fn revoke(&self, at: usize) -> Result<()> {
        self.peer(at).await?.revoke(self.tickets[at].grant_id()).await.map(drop)
    }

    async fn ticks(&self) -> Result<u32> {
        Ok(self.clock(self.places.len() - 1).await?.counts().await?.0)
    }

    async fn is_ticking(&self) -> Result<bool> {
        let before = self.ticks().await?;
        sleep(A_WHILE).await;
        Ok(self.ticks().await? > before)
    }
}

#[tokio::test(start_paused = true)]
async fn an_alarm_rings_through_restarts_until_the_guest_who_prompted_its_post_is_revoked() -> Result<()> {
    for (places, is_timed) in CHAINS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut chain = Chain::new(places).await?;
        chain.guests().await?.start(is_timed, false).await?;
        assert!(chain.is_ticking().await?, "{places:?}");
        chain.restart().await?;
        assert!(chain.is_ticking().await?, "{places:?}");
        chain.revoke(0).await?;
        assert!(!chain.is_ticking().await?, "{places:?}, {is_timed}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn it_ends_with_a_share_on_its_way_and_with_her_references_expiry() -> Result<()> {
    let chain = Chain::new(CHAINS[3]).await?;
    Ref::expires_in(&chain.guests().await?, A_WHILE).start(false, false).await?;
    assert!(chain.is_ticking().await? && !chain.is_ticking().await?);
    chain.guests().await?.start(false, false).await?;
    assert!(chain.is_ticking().await?);
    chain.revoke(1).await?;
    assert!(!chain.is_ticking().await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_post_arrives_though_she_was_revoked_first_and_only_its_alarm_is_listed() -> Result<()> {
    let mut chain = Chain::new(CHAINS[2]).await?;
    chain.network.cut(&chain.nodes[0], &chain.nodes[1]);
    chain.guests().await?.start(false, false).await?;
    chain.revoke(0).await?;
    chain.restart().await?;
    chain.network.heal();
    sleep(A_WHILE).await;
    assert_eq!(chain.ticks().await?, 1);
    assert_eq!(chain.peer(1).await?.failed_posts(None, 9).await?.len(), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn it_outlasts_her_if_the_post_is_outright_and_outlasts_her_login() -> Result<()> {
    let chain = Chain::new(CHAINS[2]).await?;
    let alice = chain.peer(0).await?;
    let login = alice.log_in(chain.tickets[0].grant_id(), super::DAY).await?;
    chain.network.peer().await.open::<Clock>(login.ticket()).start(false, false).await?;
    alice.revoke(login.id()).await?;
    assert!(chain.is_ticking().await? && chain.is_ticking().await?);
    chain.revoke(0).await?;
    assert!(!chain.is_ticking().await?);

    let chain = Chain::new(CHAINS[2]).await?;
    chain.guests().await?.start(false, true).await?;
    chain.revoke(0).await?;
    assert!(chain.is_ticking().await? && chain.is_ticking().await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_post_for_a_share_that_cannot_be_named_sets_no_alarm_and_is_refunded() -> Result<()> {
    let chain = Chain::new(CHAINS[2]).await?;
    let bot = chain.network.peer().await;
    let (shared, _revoker) = bot.host(Clock::default()).revocable()?;
    shared.start_other(chain.guests().await?).await?;
    sleep(A_WHILE).await;
    assert_eq!((chain.ticks().await?, chain.clock(0).await?.counts().await?), (0, (0, 1)));
    Ok(())
}
