//! A differential test: by every route, under every limit, and whatever moves, a page has one identity and one access.

use grano::{Mint, Peer, Ref, Result, Ticket};
use tokio::time::sleep;

use crate::page::{Page, share};
use crate::site::{OUTSIDE, Site};
use crate::{HOUR, MINUTE};

/// How Alice comes by her folder.
#[derive(Clone, Copy, Debug)]
enum Route {
    Ticket,
    /// Its revocation ends nothing that has come out, so only an expiry is tried.
    FirstContact,
    Reshare,
    Login,
    /// Out of another folder, which is on this node.
    Through(usize),
    /// Bob has saved it, and gives it to her through no share.
    Saved,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Limit {
    None,
    Viewer,
    Expiry,
    /// A long one, and then a short one.
    Expiries,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    None,
    Restart,
    MoveFolder,
    MovePage,
}

#[derive(Debug, PartialEq)]
struct Seen {
    has_its_identity: bool,
    reads: bool,
    writes: bool,
    /// Whether the owner's new entry works after Alice's access has ended, if she could put the page back.
    owner_keeps_it: Option<bool>,
    outlasts_her_access: bool,
}

struct Case {
    opened: Ticket,
    route: Route,
    limit: Limit,
}

impl Case {
    async fn folder(&self, site: &Site) -> Result<Ref<Page>> {
        let opened = site.open(&self.opened).await?;
        let folder = match self.route {
            Route::Through(_) | Route::Saved => opened.get("folder").await?,
            _ => opened,
        };
        match self.limit {
            Limit::None => Ok(folder),
            Limit::Viewer => folder.narrow(Page::VIEWER).resolved().await,
            Limit::Expiry => folder.expires_in(MINUTE).resolved().await,
            Limit::Expiries => folder.expires_in(HOUR).resolved().await?.expires_in(MINUTE).resolved().await,
        }
    }
}

/// Returns the ticket to revoke, its tenant's name, and the ticket that she opens.
async fn hand_out(site: &Site, dave: &Peer, route: Route) -> Result<(Ticket, &'static str, Ticket)> {
    let ticket = site.mint(dave, "folder", |it| it).await?;
    let opened = match route {
        Route::Ticket => ticket.clone(),
        Route::FirstContact => site.mint(dave, "folder", Mint::first_contact).await?,
        Route::Reshare => share(&site.open(&ticket).await?).await?,
        Route::Login => dave.log_in(ticket.grant_id(), HOUR).await?.into_ticket(),
        Route::Through(node) => {
            let erin = site.tenant(node, "erin", &["outer"]).await?;
            site.bare(&erin, "outer").await?.put("folder", site.open(&ticket).await?).await?;
            let hers = site.mint(&erin, "outer", |it| it).await?;
            return Ok((hers.clone(), "erin", hers));
        }
        Route::Saved => {
            let bob = site.tenant(OUTSIDE, "bob", &["shelf"]).await?;
            site.bare(&bob, "shelf").await?.put("folder", site.open(&ticket).await?).await?;
            site.mint(&bob, "shelf", Mint::first_contact).await?
        }
    };
    Ok((ticket, "dave", opened))
}

/// Dave's folder is on node 0. The page in it is his own, a neighbour's, or another node's.
async fn run(route: Route, (node, host): (usize, &str), limit: Limit, change: Change) -> Result<Seen> {
    let mut site = Site::start().await?;
    let (dave, carol) =
        (site.tenant(0, "dave", &["folder"]).await?, site.tenant(node, host, &["page"]).await?);
    let (owners, direct) =
        (site.mint(&dave, "folder", Mint::first_contact).await?, site.shared(&carol, "page").await?);
    site.open(&owners).await?.put("draft", &direct).await?;
    let (ticket, revoker, opened) = hand_out(&site, &dave, route).await?;
    let (identity, case) = (Ref::identity(&direct).await?, Case { opened, route, limit });
    let mut folder = case.folder(&site).await?;
    let mut page = folder.get("draft").await?;
    let mut has_its_identity = Ref::identity(&page).await? == identity;

    match change {
        Change::None => {}
        Change::Restart => site.restart(0).await?,
        Change::MoveFolder => site.node(0).move_peer(&dave, site.node(2).key()).await?,
        Change::MovePage => site.node(node).move_peer(&carol, site.node(2).key()).await?,
    }
    sleep(MINUTE / 5).await;
    // Not every reference follows, but one that does not must say so.
    if [folder.read().await, page.read().await].iter().any(|it| it.as_ref().is_err_and(|it| it.is_broken())) {
        folder = case.folder(&site).await?;
        page = folder.get("draft").await?;
    }
    has_its_identity &= Ref::identity(&page).await? == identity;
    let (reads, writes) = (page.read().await.is_ok(), page.add("a line").await.is_ok());
    let mut is_put_back = folder.put("final", &page).await.is_ok();
    // A page that outlasts its folder's move may be refused, since only the old node could take its expiry off.
    if !is_put_back && matches!((route, change), (Route::FirstContact, Change::MoveFolder)) {
        is_put_back = folder.put("final", folder.get("draft").await?).await.is_ok();
    }

    match limit {
        Limit::Expiry | Limit::Expiries => sleep(MINUTE * 61 / 60).await,
        _ => assert!(site.find(revoker).await?.revoke(ticket.grant_id()).await?),
    }
    let owners = site.open(&owners).await?;
    let owner_keeps_it =
        if is_put_back { Some(owners.get("final").add("a line").await.is_ok()) } else { None };
    Ok(Seen {
        has_its_identity,
        reads,
        writes,
        owner_keeps_it,
        outlasts_her_access: page.read().await.is_ok(),
    })
}

async fn compare(route: Route) -> Result<()> {
    let mut wrong = Vec::new();
    for place in [(0, "dave"), (0, "carol"), (1, "carol")] {
        let limits = [Limit::None, Limit::Viewer, Limit::Expiry, Limit::Expiries];
        for limit in limits.into_iter().skip(if let Route::FirstContact = route { 2 } else { 0 }) {
            for change in [Change::None, Change::Restart, Change::MoveFolder, Change::MovePage] {
                let writes = limit != Limit::Viewer;
                let owner_keeps_it = writes.then_some(true);
                let expected = Seen {
                    has_its_identity: true,
                    reads: true,
                    writes,
                    owner_keeps_it,
                    outlasts_her_access: false,
                };
                match run(route, place, limit, change).await {
                    Ok(seen) if seen == expected => {}
                    seen => wrong.push(format!("{place:?}, {limit:?}, {change:?}: {seen:?}")),
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    Ok(())
}

macro_rules! routes {
    ($($name:ident: $route:expr,)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() -> Result<()> {
            compare($route).await
        }
    )*};
}

routes! {
    by_a_ticket: Route::Ticket,
    by_a_first_contact_ticket: Route::FirstContact,
    by_a_reshare: Route::Reshare,
    by_a_login: Route::Login,
    through_a_neighbours_folder: Route::Through(0),
    through_another_nodes_folder: Route::Through(1),
    by_a_saved_reference: Route::Saved,
}
