//! A search for any way in which saved references, forwards, posts, alarms, streams and keys outlast a revocation.
//!
//! Like the simulator's heist, which has no ledgers, it knows none of the rules. Carol and Dave each have a secret
//! safe, which Mallory reaches only through one grant, and a public one. She has a safe of her own too. She saves,
//! fetches, forwards, mints and sets alarms at random, and is revoked. After that nothing may touch a secret safe, or hear from one.

use std::time::Duration;

use futures_util::future::join_all;
use grano::testing::Network;
use grano::{Data, Error, Forward, Log, Node, Peer, Ref, Result, SavedRef, Stream, This, Ticket};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::sites::Site;

const HOUR: Duration = Duration::from_secs(3600);

const SECRET_SAFES: [(usize, &str); 3] = [(0, "secret"), (0, "inner"), (1, "secret")];

type Diary = Stream<(grano::Position, u8)>;

/// It does whatever its callers ask.
#[derive(Default, Data)]
struct Safe {
    items: Vec<SavedRef<Safe>>,
    touches: u64,
    diary: Log<u8>,
}

#[grano::object]
impl Safe {
    fn item(&self, pick: u8) -> Result<Ref<Safe>> {
        let item = self.items.iter().rev().cycle().nth(pick.into());
        item.map(|it| it.get().into_ref()).ok_or_else(|| Error::failed("it is empty"))
    }

    pub async fn put(this: &This<Self>, item: Ref<Safe>, how: u8) -> Result<()> {
        let item = if how & 1 == 0 { item } else { Ref::while_shared(&item) };
        let item = Ref::save(&if how & 2 == 0 { item } else { Ref::outright(&item) }).await?;
        this.update(|safe| safe.items.push(item)).await
    }

    pub fn get(&self, pick: u8) -> Result<Ref<Safe>> {
        self.item(pick)
    }

    pub fn echo(&self, item: Ref<Safe>) -> Ref<Safe> {
        item
    }

    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let mint = Peer::current().unwrap().mint::<Self>(&grano::key().unwrap());
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }

    pub fn touch(&mut self) {
        self.touches += 1;
    }

    /// Touches it and its items every hour.
    pub fn haunt(&mut self) -> Result<()> {
        self.touch();
        self.items.iter().try_for_each(|item| item.post().touch().after(HOUR).send())?;
        grano::post::<Self>().haunt().after(HOUR).send()
    }

    pub fn post_a_haunt(&mut self) -> Result<()> {
        self.items.iter().try_for_each(|item| item.post().haunt().send())
    }

    pub fn send_a_haunt(&self, pick: u8) -> Result<()> {
        self.item(pick)?.oneway().haunt()
    }

    pub fn forward_haunt(&self, pick: u8) -> Result<Forward<()>> {
        Ok(self.item(pick)?.forward().haunt())
    }

    pub fn forward_get(&self, pick: u8) -> Result<Forward<Ref<Safe>>> {
        Ok(self.item(pick)?.forward().get(pick / 2))
    }

    pub fn forward_put(&self, pick: u8, item: Ref<Safe>) -> Result<Forward<()>> {
        Ok(self.item(pick)?.forward().put(Ref::outright(&Ref::while_shared(&item)), pick))
    }

    pub fn forward_share(&self, pick: u8) -> Result<Forward<Ticket>> {
        Ok(self.item(pick)?.forward().share())
    }

    pub fn confide(&mut self) {
        self.diary.push(0);
    }

    pub fn follow(&self) -> Diary {
        self.diary.follow(0)
    }

    pub fn forward_follow(&self, pick: u8) -> Result<Forward<Diary>> {
        Ok(self.item(pick)?.forward().follow())
    }

    pub fn relay(&self, diary: Diary, is_wrapped: bool) -> Diary {
        if is_wrapped { Stream::new(diary) } else { diary }
    }

    pub async fn relay_item(this: &This<Self>, pick: u8) -> Result<Diary> {
        this.read(|safe| safe.item(pick)).await??.follow().await.map(Stream::new)
    }

    pub fn list(&self, with: Ref<Safe>) -> Stream<Ref<Safe>> {
        let items = (0..2).filter_map(|pick| self.item(pick).ok());
        Stream::iter(Vec::from_iter(items.chain([Ref::while_shared(&with), grano::this()])))
    }

    pub fn get_once(&mut self, #[once] key: grano::CallKey, pick: u8) -> Result<Ref<Safe>> {
        self.item(pick)
    }

    pub fn touches(&self) -> u64 {
        self.touches
    }
}

async fn start(network: &Network, site: &Site) -> Result<(Node, Peer)> {
    let node = network.node(site.builder().saved::<Safe>().allow_saved_refs::<Safe>()).await?;
    let peer = node.peer("owner").await?;
    Ok((node, peer))
}

async fn heist(seed: u64) -> Result<()> {
    let (network, sites, mut random) =
        (Network::new(), [(); 3].map(|()| Site::new()), StdRng::seed_from_u64(seed));
    let (mut homes, mut tickets, mut secrets) = (Vec::new(), Vec::new(), Vec::new());
    for site in &sites {
        let (node, owner) = start(&network, site).await?;
        for (key, list) in [("public", &mut tickets), ("secret", &mut secrets)] {
            owner.create(key, Safe::default()).await?;
            list.push(owner.mint::<Safe>(key).outright().await?.into_ticket());
        }
        homes.push((node, owner));
    }
    // Carol's secret safe has Dave's in it, and another of her own.
    let (carol, mallory) = (homes[0].1.clone(), network.peer().await);
    let top = carol.load::<Safe>("secret").await?;
    top.put(carol.create("inner", Safe::default()).await?, 0).await?;
    top.put(carol.open::<Safe>(&secrets[1]), 0).await?;
    tickets.push(secrets[0].clone());

    let mut loot: Vec<Ref<Safe>> = tickets.iter().map(|it| mallory.open::<Safe>(it).into_ref()).collect();
    for _ in 0..150 {
        let mut any = || {
            let newest = &loot[loot.len() - 3..];
            [&loot[..], newest, &loot[..4]].choose(&mut random).unwrap().choose(&mut random).unwrap().clone()
        };
        let (on, with, pick) = (any(), any(), random.random_range(..4u8));
        match random.random_range(..16u8) {
            0..4 => _ = on.put(with, pick).await,
            4..7 => loot.extend(on.get(pick).await),
            7..9 => loot.extend(on.echo(with).await),
            9 => loot.extend(on.forward_get(pick).await),
            10 => _ = on.forward_put(pick, with).await,
            11 => _ = on.haunt().await,
            12 => _ = on.forward_haunt(pick).await,
            13 => _ = if pick == 0 { on.send_a_haunt(pick) } else { on.post_a_haunt() }.await,
            verb => {
                let ticket = if verb == 14 { on.share() } else { on.forward_share(pick) }.await;
                loot.extend(ticket.iter().map(|it| mallory.open::<Safe>(it).into_ref()));
                tickets.extend(ticket);
            }
        }
    }

    let mut diaries: Vec<Diary> = Vec::new();
    for _ in 0..100 {
        let [on, with] = [(); 2].map(|()| {
            [&loot[..], &loot[..4]].choose(&mut random).unwrap().choose(&mut random).unwrap().clone()
        });
        let pick = random.random_range(..4u8);
        match random.random_range(..if diaries.is_empty() { 1 } else { 6u8 }) {
            0 => diaries.extend(on.follow().await),
            1 => diaries.extend(on.forward_follow(pick).await),
            2 => diaries.extend(on.relay_item(pick).await),
            3 => loot.extend(on.get_once(grano::CallKey::new(pick.to_string()), pick).await),
            4 => {
                let Ok(mut items) = on.list(with).await else { continue };
                while let Ok(Some(item)) = items.next().await {
                    loot.push(item);
                }
            }
            _ => {
                let diary = diaries.swap_remove(random.random_range(..diaries.len()));
                diaries.extend(on.relay(diary, pick < 2).await);
            }
        }
    }
    // Half of them are waiting when she is revoked.
    join_all(diaries.iter_mut().step_by(2).map(|diary| timeout(Duration::from_secs(1), diary.next()))).await;

    let touches_in_an_hour = async |homes: &[(Node, Peer)]| {
        homes.iter().for_each(|(node, _)| network.set_date(node, network.date(node) + HOUR));
        sleep(Duration::from_secs(30)).await;
        join_all(SECRET_SAFES.map(async |(home, key)| homes[home].1.load::<Safe>(key).await?.touches().await))
            .await
    };
    loot[3].haunt().await?;
    let (earlier, before) = (touches_in_an_hour(&homes).await, touches_in_an_hour(&homes).await);
    assert!(
        earlier.iter().zip(&before).all(|(earlier, later)| earlier != later),
        "seed {seed} sets no alarm"
    );

    carol.revoke(secrets[0].grant_id()).await?;
    let mut own = top.follow().await?;
    for (home, key) in SECRET_SAFES {
        homes[home].1.load::<Safe>(key).await?.confide().await?;
    }
    assert!(own.next().await?.is_some());
    for heard in
        join_all(diaries.iter_mut().map(|diary| timeout(Duration::from_secs(30), diary.next()))).await
    {
        assert!(!matches!(heard, Ok(Ok(_))), "seed {seed}");
    }
    for restarts in [false, true] {
        for (home, site) in homes.iter_mut().zip(&sites).filter(|_| restarts) {
            home.0.close().await;
            *home = start(&network, site).await?;
        }
        loot.extend(tickets.iter().map(|it| mallory.open::<Safe>(it).into_ref()));
        for (_, owner) in &homes {
            owner.load::<Safe>("public").await?.post_a_haunt().await?;
        }
        let items = loot.iter().flat_map(|safe| (0..4u8).map(|pick| safe.get(pick).touch()));
        join_all(items.chain(loot.iter().map(|safe| safe.touch()))).await;
        assert_eq!(touches_in_an_hour(&homes).await, before, "seed {seed}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nothing_that_a_holder_has_saved_or_set_going_outlasts_her_revocation() -> Result<()> {
    let seeds = std::env::var("GRANO_HEISTS").map_or(4, |count| count.parse().unwrap());
    for seed in 0..seeds {
        heist(seed).await?;
    }
    Ok(())
}
