//! Tickets, saved references, posts and alarms. Each keeps its roles and its expiry across a restart.

use grano::testing::{Network, give};
use grano::{
    Contact, Data, ErrorKind, Fleet, GrantId, Node, Peer, Promise, Ref, Result, Role, SavedRef, SecretKey,
    This, Ticket,
};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::{MINUTE, assert_forbidden, kind};

#[derive(Default, Data)]
struct Page {
    edits: u32,
    link: Option<SavedRef<Page>>,
    roles_in_alarm: Option<bool>,
}

fn host() -> Peer {
    Peer::current().unwrap()
}

#[grano::object(roles(viewer < editor))]
impl Page {
    #[role(viewer)]
    pub fn read(&self) -> u32 {
        self.edits
    }

    #[role(editor)]
    pub fn edit(&mut self) {
        self.edits += 1;
    }

    #[role(viewer)]
    pub fn visit(&mut self) {
        self.edits += 100;
    }

    #[role(viewer)]
    pub async fn share(_: &This<Self>, role: Option<Role>, is_first_contact: bool) -> Result<Ticket> {
        let mut mint = host().mint::<Page>(&grano::key().unwrap()).under(&grano::access()?);
        mint = if is_first_contact { mint.first_contact() } else { mint };
        Ok(role.into_iter().fold(mint, |mint, role| mint.role(role)).await?.into_ticket())
    }

    #[role(viewer)]
    pub async fn unshare(_: &This<Self>, id: GrantId) -> Result<bool> {
        host().revoke_under(&grano::access()?, id).await
    }

    #[role(editor)]
    pub async fn link(this: &This<Self>, page: Ref<Page>, is_outright: bool) -> Result<()> {
        let link = Ref::save(&if is_outright { Ref::outright(&page) } else { page }).await?;
        this.update(|it| it.link = Some(link)).await
    }

    #[role(viewer)]
    pub fn linked(&self) -> Promise<Page> {
        self.link.as_ref().unwrap().get()
    }

    pub fn post_both(&mut self) -> Result<()> {
        let link = self.link.as_ref().unwrap();
        link.post().edit().send()?;
        link.post().visit().send()
    }

    #[role(viewer)]
    pub fn remind(&mut self, minutes: u32) -> Result<()> {
        grano::post::<Self>().ring().after(MINUTE * minutes).send()
    }

    #[post]
    fn ring(&mut self) {
        self.edits += 1000;
        self.roles_in_alarm = Some(format!("{:?}", grano::access()).contains("viewer"));
    }

    pub fn roles_in_alarm(&self) -> Option<bool> {
        self.roles_in_alarm
    }
}

/// Carol and Dave, each with a page on a node of their own, and Alice with neither.
struct Site {
    network: Network,
    folder: TempDir,
    keys: [SecretKey; 2],
    nodes: Vec<Node>,
    alice: Peer,
}

impl Site {
    async fn new() -> Result<(Site, [Ticket; 2])> {
        let (network, folder) = (Network::new(), TempDir::new().unwrap());
        let (keys, alice) = ([network.key(), network.key()], network.peer().await);
        let mut site = Site { network, folder, keys, nodes: Vec::new(), alice };
        site.restart().await?;
        let mut tickets = Vec::new();
        for index in 0..2 {
            let owner = site.owner(index).await?;
            owner.create("page", Page::default()).await?;
            tickets.push(owner.mint::<Page>("page").outright().await?.into_ticket());
        }
        Ok((site, tickets.try_into().unwrap()))
    }

    async fn restart(&mut self) -> Result<()> {
        for node in std::mem::take(&mut self.nodes) {
            assert!(node.shutdown().await.is_empty());
        }
        let contact = |key: &SecretKey| Contact { key: key.public(), hints: vec!["test.invalid:1".into()] };
        for (index, key) in self.keys.iter().enumerate() {
            let fleet = Fleet { seeds: self.keys.iter().map(contact).collect(), nodes: Vec::new() };
            let builder =
                Node::builder().key(key.clone()).data_dir(self.folder.path().join(index.to_string()));
            self.nodes.push(
                self.network.node(builder.fleet(fleet).saved::<Page>().allow_saved_refs::<Page>()).await?,
            );
        }
        Ok(())
    }

    async fn owner(&self, index: usize) -> Result<Peer> {
        self.nodes[index].peer(["carol", "dave"][index]).await
    }

    fn open(&self, ticket: &Ticket) -> Ref<Page> {
        self.alice.open::<Page>(ticket).into_ref()
    }
}

async fn assert_views(page: &Ref<Page>) -> Result<()> {
    page.read().await?;
    assert_forbidden(page.edit().await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tickets_role_covers_another_nodes_page_and_whatever_is_minted_there() -> Result<()> {
    let (mut site, [carols, daves]) = Site::new().await?;
    site.open(&carols).link(site.open(&daves), true).await?;
    let viewers = site.open(&carols).share(Some(Page::VIEWER), false).await?;
    let mut tickets = vec![viewers.clone()];
    for page in [site.open(&viewers), site.open(&viewers).linked().into_ref()] {
        tickets.push(page.share(Some(Page::EDITOR), false).await?);
        tickets.push(page.share(None, false).await?);
    }
    for _ in 0..2 {
        for ticket in &tickets {
            assert_views(&site.open(ticket)).await?;
        }
        assert_views(&site.open(&viewers).linked()).await?;
        site.restart().await?;
    }
    let carol = site.owner(0).await?;
    let tree = carol.grant_tree(Some(viewers.grant_id())).await?.next_page(99).await?;
    assert_eq!(tree.len(), 5);
    assert!(tree.iter().all(|it| it.grant.roles.contains(&Page::VIEWER)), "{tree:?}");
    assert!(site.open(&viewers).linked().unshare(tickets[3].grant_id()).await?);
    carol.revoke(viewers.grant_id()).await?;
    for ticket in &tickets {
        assert_eq!(kind(site.open(ticket).read().await), Some(ErrorKind::Refused));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_is_minted_or_saved_through_a_narrowed_reference_has_its_role_and_its_expiry() -> Result<()> {
    let (mut site, [carols, daves]) = Site::new().await?;
    let narrowed = site.open(&daves).narrow(Page::VIEWER).expires_in(MINUTE * 10);
    let tickets = [narrowed.share(None, false).await?, narrowed.share(Some(Page::EDITOR), true).await?];
    site.open(&carols).link(&narrowed, true).await?;
    site.open(&daves).link(site.open(&carols), true).await?;
    let dave = site.owner(1).await?;
    let own = give(&site.alice, &narrowed, &dave).await?;
    let in_hand = dave.mint_for(&own, "page").outright().await?.into_ticket();

    let holders = dave.holders::<Page>("page").await?;
    let limited =
        holders.iter().filter(|it| it.share.roles.contains(&Page::VIEWER) && it.share.expires.is_some());
    assert_eq!((holders.len(), limited.count()), (5, 4), "{holders:?}");

    site.restart().await?;
    let mut pages = Vec::from_iter(tickets.iter().chain([&in_hand]).map(|it| site.open(it)));
    // A first-contact ticket spreads its limits, though not itself.
    pages.extend([site.open(&carols).linked().into_ref(), pages[1].linked().into_ref()]);
    for page in &pages {
        assert_views(page).await?;
    }
    sleep(MINUTE * 10).await;
    pages.push(site.open(&carols).linked().into_ref());
    for page in &pages {
        assert_eq!(kind(page.read().await), Some(ErrorKind::Revoked));
    }
    for ticket in tickets.iter().chain([&in_hand]) {
        assert_eq!(kind(site.open(ticket).read().await), Some(ErrorKind::Refused));
    }
    site.open(&daves).edit().await
}

#[tokio::test(start_paused = true)]
async fn what_came_in_through_a_narrowed_reference_is_not_saved_without_its_guard() -> Result<()> {
    let (mut site, [carols, daves]) = Site::new().await?;
    let narrowed = site.open(&carols).narrow(Page::EDITOR).expires_in(MINUTE * 10);
    narrowed.link(site.open(&daves), false).await?;
    site.restart().await?;
    let linked = site.open(&carols).linked();
    linked.edit().await?;
    assert_forbidden(linked.roles_in_alarm().await);
    sleep(MINUTE * 10).await;
    assert_eq!(kind(linked.read().await), Some(ErrorKind::Revoked));
    site.restart().await?;
    assert_eq!(kind(site.open(&carols).linked().read().await), Some(ErrorKind::Revoked));

    let editors = site.open(&carols).share(Some(Page::EDITOR), false).await?;
    site.open(&editors).link(site.open(&daves), false).await
}

#[tokio::test(start_paused = true)]
async fn a_holder_with_a_lesser_role_cannot_revoke_its_givers_shares() -> Result<()> {
    let (site, [carols, _]) = Site::new().await?;
    let page = site.open(&carols);
    let share = page.share(Some(Page::VIEWER), false).await?.grant_id();
    assert!(!page.narrow(Page::VIEWER).unshare(share).await?);
    assert!(page.unshare(share).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_post_runs_only_if_its_saved_references_role_allows_it() -> Result<()> {
    let (site, [carols, daves]) = Site::new().await?;
    site.open(&carols).link(site.open(&daves).narrow(Page::VIEWER), true).await?;
    site.open(&carols).post_both().await?;
    sleep(MINUTE).await;
    assert_eq!(site.open(&daves).read().await?, 100);
    assert_eq!(site.owner(0).await?.failed_posts(None, 9).await?.len(), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_keeps_its_callers_role_and_ends_with_her_expiry() -> Result<()> {
    let (mut site, [carols, _]) = Site::new().await?;
    let narrowed = site.open(&carols).narrow(Page::VIEWER).expires_in(MINUTE * 10);
    narrowed.remind(5).await?;
    narrowed.remind(15).await?;
    site.restart().await?;
    sleep(MINUTE * 20).await;
    assert_eq!(site.open(&carols).read().await?, 1000);
    assert_eq!(site.open(&carols).roles_in_alarm().await?, Some(true));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_widens_nothing() -> Result<()> {
    let (site, [carols, daves]) = Site::new().await?;
    let viewers = site.open(&daves).share(Some(Page::VIEWER), false).await?;
    let narrowed = site.open(&daves).narrow(Page::VIEWER).resolved().await?;
    let expiring = site.open(&daves).expires_in(MINUTE * 10).resolved().await?;
    let opened = site.open(&viewers).resolved().await?;
    site.open(&carols).link(&narrowed, true).await?;

    site.nodes[1].move_peer(&site.owner(1).await?, site.nodes[0].key()).await?;
    assert_views(&site.open(&viewers)).await?;
    assert_views(&site.open(&carols).linked()).await?;
    // Each has either broken, or followed with its limits.
    assert!(narrowed.edit().await.is_err() && opened.edit().await.is_err());
    sleep(MINUTE * 10).await;
    assert!(expiring.edit().await.is_err());
    assert_eq!(site.open(&daves).read().await?, 0);
    Ok(())
}
