//! Alice makes one call on an object of Mallory's, whose node can then put Alice's gates on any reference.

use grano::testing::Network;
use grano::{CallKey, Config, ErrorKind, Peer, Ref, Result};
use tokio::time::sleep;

use crate::page::{Page, share};
use crate::site::{OUTSIDE, Site, User};
use crate::{MINUTE, assert_ended};

struct Visit {
    site: Site,
    /// It hosts the memo, which is in Alice's home, and which Mallory has too.
    acme: Peer,
    alice: User,
    mallory: Peer,
    gift: Ref<Page>,
}

/// Whose user Alice is. Her gate is Acme's own, a neighbour's, or one that it holds.
const HOMES: [(usize, &str); 3] = [(0, "acme"), (0, "beta"), (1, "beta")];

impl Visit {
    async fn at((node, name): (usize, &str), config: Config) -> Result<Self> {
        let site = Site::start_with(Network::new(), config).await?;
        let acme = site.tenant(0, "acme", &["memo", "board"]).await?;
        let alice = site.user(&site.tenant(node, name, &["alice"]).await?, "alice").await?;
        let mallory = site.tenant(OUTSIDE, "mallory", &["gift", "ear"]).await?;
        let gift = site.bare(&mallory, "gift").await?;
        alice.home.put("memo", site.bare(&acme, "memo").await?).await?;
        alice.home.put("gift", &gift).await?;
        alice.home.get("gift").visit().await?;
        Ok(Self { site, acme, alice, mallory, gift })
    }

    /// `page` with the gates of the last visitor on it.
    async fn disguised(&self, page: &Ref<Page>) -> Result<Ref<Page>> {
        self.gift.stash("it", page).await?;
        self.gift.get("visitor").get("it").await
    }

    async fn memo(&self) -> Result<Ref<Page>> {
        self.site.bare(&self.acme, "memo").await
    }

    /// The memo in disguise, by each way that might make the host forget where the gates came from.
    async fn disguises(&self) -> Result<Vec<(&str, Ref<Page>)>> {
        let (site, memo) = (&self.site, self.memo().await?);
        let mut all = vec![("as it is", self.disguised(&memo).await?)];
        for (how, host) in
            [("folder here", &self.acme), ("folder there", &site.tenant(2, "dave", &["board"]).await?)]
        {
            let board = site.bare(host, "board").await?;
            board.put("memo", &memo).await?;
            all.push((how, self.disguised(&board).await?.get("memo").await?));
        }
        let board = site.bare(&self.acme, "board").await?;
        let contact = self.disguised(&board).await?.invite(None::<grano::Role>, true).await?;
        all.push(("first contact", site.open(&contact).await?.get("memo").await?));
        Ok(all)
    }
}

#[tokio::test(start_paused = true)]
async fn she_revokes_none_of_her_visitors_shares_which_the_visitor_still_can() -> Result<()> {
    for home in HOMES {
        let visit = Visit::at(home, Config::default()).await?;
        let hers = visit.alice.home.get("memo").await?;
        let bobs = share(&hers).await?;
        for (how, memo) in visit.disguises().await? {
            for id in [bobs.grant_id(), visit.alice.login.id()] {
                assert!(!memo.unshare(id).await?, "{home:?}, {how}");
            }
            assert_eq!(memo.who().await?, (None, None, None), "{home:?}, {how}");
        }
        visit.site.open(&bobs).await?.read().await?;
        assert!(hers.unshare(bobs.grant_id()).await?, "{home:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_claimed_gate_still_ends_her_references_and_the_tickets_that_she_mints() -> Result<()> {
    for home in HOMES {
        let visit = Visit::at(home, Config::default()).await?;
        let mut pages = Vec::new();
        for (_, memo) in visit.disguises().await? {
            pages.extend([visit.site.open(&share(&memo).await?).await?, memo]);
        }
        visit.site.tenant(home.0, home.1, &[]).await?.revoke(visit.alice.account).await?;
        for page in pages {
            assert_ended(page.read().await);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_forward_takes_a_claimed_gate_along_as_claimed() -> Result<()> {
    for (home, node) in HOMES.into_iter().flat_map(|home| [(home, 0), (home, 2)]) {
        let visit = Visit::at(home, Config::default()).await?;
        let (site, hers) = (&visit.site, &visit.alice.home);
        let plan = site.bare(&site.tenant(node, "dave", &["plan"]).await?, "plan").await?;
        let memo = visit.memo().await?;
        memo.put("plan", &plan).await?;
        let bobs = share(&hers.get("memo").get("plan").await?).await?.grant_id();
        assert!(!visit.disguised(&memo).await?.facet("plan").unshare(bobs).await?, "{home:?}, {node}");
        if home.0 == 0 {
            assert!(hers.get("memo").facet("plan").unshare(bobs).await?, "{home:?}, {node}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_saved_reference_keeps_which_of_its_gates_were_claimed() -> Result<()> {
    for home in HOMES {
        let visit = Visit::at(home, Config::default()).await?;
        let (site, shelf) = (&visit.site, visit.site.bare(&visit.mallory, "ear").await?);
        // Through a ticket, since a login's references are saved under a grant of their own.
        let hers = site.open(&share(&visit.alice.home).await?).await?;
        hers.get("gift").visit().await?;
        shelf.put("hers", hers.get("memo")).await?;
        shelf.put("disguised", visit.disguised(&visit.memo().await?).await?).await?;
        let bobs = share(&hers.get("memo").await?).await?.grant_id();
        assert!(!shelf.get("disguised").unshare(bobs).await?, "{home:?}");
        assert!(shelf.get("hers").unshare(bobs).await?, "{home:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_viewers_gate_does_not_make_a_narrowed_reference_her_own() -> Result<()> {
    let visit = Visit::at(HOMES[0], Config::default()).await?;
    let bobs = visit.site.open(&visit.alice.home.invite(Some(Page::VIEWER), false).await?).await?;
    let erins = share(&bobs).await?.grant_id();
    bobs.get("gift").visit().await?;
    let narrowed = visit.alice.home.narrow(Page::VIEWER).resolved().await?;
    assert!(!visit.disguised(&narrowed).await?.unshare(erins).await?);
    assert!(bobs.unshare(erins).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_comes_out_of_a_first_contact_ticket_is_not_its_minters_own() -> Result<()> {
    let visit = Visit::at(HOMES[0], Config::default()).await?;
    let (hers, site) = (&visit.alice.home, &visit.site);
    let (bobs, contact) = (share(hers).await?, hers.invite(None::<grano::Role>, true).await?);
    let guests = site.open(&contact).await?.get("memo").await?;
    assert!(!guests.unshare(bobs.grant_id()).await? && !guests.unshare(visit.alice.login.id()).await?);
    visit.acme.revoke(visit.alice.account).await?;
    assert_ended(guests.read().await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_tickets_use_up_her_own_quota_and_not_her_visitors() -> Result<()> {
    let mut config = Config::default();
    config.quotas.descendants = 5;
    let visit = Visit::at(HOMES[0], config).await?;
    for memo in [visit.memo().await?, visit.site.shared(&visit.acme, "memo").await?] {
        let (memo, mut count) = (visit.disguised(&memo).await?, 0);
        while share(&memo).await.is_ok() {
            count += 1;
        }
        assert!((1..=5).contains(&count));
        share(&visit.alice.home).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_visitors_grant_is_only_a_claim_on_her_path() -> Result<()> {
    for home in HOMES {
        let visit = Visit::at(home, Config::default()).await?;
        assert_eq!(visit.alice.home.get("memo").path().await?, [(visit.alice.account, false)]);
        for (how, memo) in visit.disguises().await? {
            assert_eq!(memo.path().await?, [(visit.alice.account, true)], "{home:?}, {how}");
            let ticket = share(&memo).await?;
            let path = visit.site.open(&ticket).await?.path().await?;
            assert!(path.contains(&(ticket.grant_id(), false)), "{home:?}, {how}");
            assert!(path.contains(&(visit.alice.account, true)), "{home:?}, {how}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_listener_is_sent_nothing_in_her_visitors_name_though_the_visitors_own_is() -> Result<()> {
    let visit = Visit::at(HOMES[0], Config::default()).await?;
    let (site, alice) = (&visit.site, &visit.alice);
    let (board, ear) = (site.bare(&visit.acme, "board").await?, site.bare(&visit.mallory, "ear").await?);
    board.put("memo", visit.memo().await?).await?;
    alice.home.put("board", &board).await?;
    for (through, is_hers) in
        [(visit.disguised(&board).await?, false), (alice.home.get("board").await?, true)]
    {
        through.lend("ear", &ear).await?;
        board.announce("ear", "memo").await?;
        let hers = (Some("alice".into()), Some(alice.login.id()), Some(alice.account));
        assert_eq!(ear.get("memo").who().await?, if is_hers { hers } else { (None, None, None) });
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_rings_in_the_name_of_the_call_that_set_it() -> Result<()> {
    let visit = Visit::at(HOMES[0], Config::default()).await?;
    visit.alice.home.put("entry", visit.site.public(&visit.acme, "memo").await?).await?;
    visit.alice.home.put("shared", visit.site.shared(&visit.acme, "memo").await?).await?;
    let board = visit.site.open(&visit.site.mint(&visit.acme, "board", |it| it).await?).await?;
    board.stash("hers", visit.alice.home.get("memo")).await?;
    let memo = visit.memo().await?;
    visit.disguised(&memo).await?.add_later("disguised").await?;
    visit.alice.home.get("entry").add_later("entry").await?;
    board.get("hers").add_later("board").await?;
    sleep(MINUTE * 2).await;
    assert_eq!(memo.read().await?, ["a guest: disguised", "alice: entry", "alice: board"]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_keys_are_not_her_visitors() -> Result<()> {
    for home in HOMES {
        let visit = Visit::at(home, Config::default()).await?;
        let hers = visit.alice.home.get("memo").await?;
        for (how, memo) in visit.disguises().await? {
            let count = memo.add_once(CallKey::new(how), "Mallory's").await?;
            assert_eq!(memo.add_once(CallKey::new(how), "Mallory's").await?, count);
            assert_eq!(hers.add_once(CallKey::new(how), "Alice's").await, Ok(count + 1), "{home:?}, {how}");
        }
    }
    Ok(())
}

/// A partner that passes the memo on through no share of its own sends just what Mallory does.
#[tokio::test(start_paused = true)]
async fn a_repeat_does_not_run_twice_when_a_partner_comes_to_claim_her_gate_or_stops_to() -> Result<()> {
    for (from, to) in [(0, 1), (1, 0)] {
        let visit = Visit::at(HOMES[0], Config::default()).await?;
        let (site, hers) = (&visit.site, &visit.alice.home);
        let partner = site.tenant(from, "partner", &["folder"]).await?;
        let folder = site.public(&partner, "folder").await?;
        folder.put("memo", visit.memo().await?).await?;
        hers.put("folder", folder).await?;
        let pay = async |key| hers.get("folder").get("memo").add_once(CallKey::new(key), "paid").await;
        assert_eq!(pay("rent").await, Ok(1));
        site.node(from).move_peer(&partner, site.node(to).key()).await?;
        sleep(MINUTE).await;
        // A claim does not earn her answer.
        let repeat = pay("rent").await.map_err(|error| error.kind());
        assert_eq!(repeat, if to == 0 { Ok(1) } else { Err(ErrorKind::Failed) });
        assert_eq!(pay("gas").await, Ok(2));
    }
    Ok(())
}
