//! A random search for a way in which Mallory, who keeps the gates of Alice's calls, comes to act as Alice.
//!
//! `GRANO_SEEDS_OF_IMPOSTORS` asks for more seeds than the first few.

use grano::testing::Network;
use grano::{CallKey, Config, GrantId, Ref, Result, Role, Ticket};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::HOUR;
use crate::listings::tree;
use crate::page::{Page, share};
use crate::site::{OUTSIDE, Site};

/// Each has one page, which is in Alice's home, and which Mallory has too.
const TENANTS: [(usize, &str); 3] = [(0, "acme"), (0, "beta"), (1, "dave")];
const QUOTA: usize = 100;

struct Search {
    site: Site,
    rng: StdRng,
    login: Ticket,
    /// Alice's account, her login and her shares.
    hers: Vec<GrantId>,
    /// Mallory's references, and her tickets.
    loot: Vec<Ref<Page>>,
    minted: Vec<Ticket>,
}

impl Search {
    async fn start(seed: u64) -> Result<(Self, &'static str)> {
        let (mut config, mut rng) = (Config::default(), StdRng::seed_from_u64(seed));
        config.quotas.descendants = QUOTA;
        let (site, (node, name)) =
            (Site::start_with(Network::seeded(seed), config).await?, TENANTS[rng.random_range(0..3)]);
        let alice = site.user(&site.tenant(node, name, &["alice"]).await?, "alice").await?;
        let mallory = site.tenant(OUTSIDE, "mallory", &["gift", "ear"]).await?;
        alice.home.put("gift", site.bare(&mallory, "gift").await?).await?;
        let (mut hers, mut loot) = (vec![alice.account, alice.login.id()], Vec::new());
        for (node, name) in TENANTS {
            let host = site.tenant(node, name, &["memo"]).await?;
            alice.home.put(name, site.bare(&host, "memo").await?).await?;
            hers.push(share(&alice.home.get(name).await?).await?.grant_id());
            loot.extend([
                site.bare(&host, "memo").await?,
                site.shared(&host, "memo").await?,
                site.public(&host, "memo").await?,
            ]);
        }
        alice.home.get("gift").visit().await?;
        Ok((Self { site, rng, login: alice.login.into_ticket(), hers, loot, minted: Vec::new() }, name))
    }

    fn pick(&mut self) -> Ref<Page> {
        let newest = if self.rng.random() { self.loot.len() - 3 } else { 0 };
        self.loot[self.rng.random_range(newest..self.loot.len())].clone()
    }

    async fn step(&mut self) -> Result<Ref<Page>> {
        let (one, other, deed) = (self.pick(), self.pick(), self.rng.random_range(0..9));
        let mallory = self.site.find("mallory").await?;
        let (gift, ear) = (self.site.bare(&mallory, "gift").await?, self.site.bare(&mallory, "ear").await?);
        match deed {
            0..3 => {
                gift.stash("it", one).await?;
                gift.get("visitor").get("it").await
            }
            3 => one.put("it", other).await.and(one.get("it").await),
            4 => one.lend("it", other).await.and(one.get("it").await),
            5 => gift.put("saved", one).await.and(gift.get("saved").await),
            6 => {
                one.lend("ear", &ear).await?;
                one.put("news", other).await?;
                one.announce("ear", "news").await?;
                ear.get("news").await
            }
            _ => {
                self.minted.push(one.invite(None::<Role>, deed == 7).await?);
                let opened = self.site.open(self.minted.last().unwrap()).await?;
                opened.get("it").await.or(Ok(opened))
            }
        }
    }

    async fn judge(&self, page: &Ref<Page>, key: String) -> Result<()> {
        let Ok((user, login, grant)) = page.who().await else { return Ok(()) };
        assert!(user.is_none() && login.is_none() && grant.is_none_or(|it| !self.hers.contains(&it)));
        for &id in &self.hers {
            assert_ne!(page.unshare(id).await, Ok(true));
        }
        assert!(
            page.path().await.iter().flatten().all(|(id, is_claimed)| *is_claimed || !self.hers.contains(id))
        );
        _ = page.add_once(CallKey::new(&key), "Mallory's").await;
        for (_, name) in TENANTS {
            self.site.open(&self.login).await?.get(name).add_once(CallKey::new(&key), "Alice's").await?;
        }
        Ok(())
    }

    /// Only what is saved outlasts it, so Alice calls again.
    async fn restart(&mut self) -> Result<()> {
        self.site.restart(self.rng.random_range(0..2)).await?;
        self.site.open(&self.login).await?.get("gift").visit().await?;
        let gift = self.site.bare(&self.site.find("mallory").await?, "gift").await?;
        self.loot.extend(gift.get("saved").await);
        for (_, name) in TENANTS {
            let memo = self.site.bare(&self.site.find(name).await?, "memo").await?;
            self.loot.extend(memo.get("it").await.into_iter().chain([memo]));
        }
        Ok(())
    }
}

/// Returns how many references she has gained.
async fn play(seed: u64) -> Result<usize> {
    println!("seed {seed}");
    let ((mut search, home), mut gained) = (Search::start(seed).await?, 0);
    for round in 0..40 {
        if round == 25 {
            search.restart().await?;
        }
        let Ok(page) = search.step().await else { continue };
        search.judge(&page, round.to_string()).await?;
        search.loot.push(page);
        gained += 1;
    }

    let (greedy, Search { site, hers, minted, .. }) = (search.pick(), &search);
    for _ in 0..QUOTA {
        _ = share(&greedy).await;
    }
    let host = site.find(home).await?;
    share(&site.open(host.log_in(hers[0], HOUR).await?.ticket()).await?).await?;

    // Whatever ends with her account was listed under it.
    let (listed, mut working) = (tree(&host, hers[0]).await?, Vec::new());
    for ticket in minted {
        working.extend(site.open(ticket).await.map(|_| ticket));
    }
    host.revoke(hers[0]).await?;
    for ticket in working {
        assert_eq!(site.open(ticket).await.is_err(), listed.contains(&ticket.grant_id()));
    }
    Ok(gained)
}

#[tokio::test(start_paused = true)]
async fn she_gains_no_name_key_quota_or_revocation_of_her_visitors_and_hides_no_share() -> Result<()> {
    let (seeds, mut gained) =
        (std::env::var("GRANO_SEEDS_OF_IMPOSTORS").map_or(6, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        gained += play(seed).await?;
    }
    assert!(gained as u64 > seeds * 20, "{gained}");
    Ok(())
}
