//! A page that Alice has saved, and later puts back, is its owner's again or is refused. It never ends with her.

use grano::{ErrorKind, Ref, Result};
use tokio::time::sleep;

use crate::page::Page;
use crate::site::{OUTSIDE, Site};
use crate::{HOUR, MINUTE, assert_ended, assert_says, kind};

/// Whose the page in Carol's folder is.
const OWNERS: [(usize, &str); 3] = [(0, "carol"), (0, "dave"), (1, "dave")];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    Restart,
    MoveTo(usize),
}

/// Whether the folder took it.
async fn put_back(folder: &Ref<Page>, page: &Ref<Page>) -> bool {
    let outcome = folder.put("final", page).await;
    outcome.inspect_err(|why| assert!(why.message().contains("only borrowed"), "{why}")).is_ok()
}

#[tokio::test(start_paused = true)]
async fn it_is_restored_or_refused_wherever_it_is_and_whatever_has_happened() -> Result<()> {
    let happenings = [Meanwhile::Nothing, Meanwhile::Restart, Meanwhile::MoveTo(1)];
    let cases = OWNERS.into_iter().flat_map(|owner| happenings.map(|it| (owner, it)));
    for ((owner, meanwhile), logs_in) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut site, case) = (Site::start().await?, format!("{owner:?} {meanwhile:?} {logs_in}"));
        let carol = site.tenant(0, "carol", &["folder", "box"]).await?;
        let (owners, ticket) = (
            site.mint(&carol, "folder", grano::Mint::first_contact).await?,
            site.mint(&carol, "folder", |it| it).await?,
        );
        let plan = site.shared(&site.tenant(owner.0, owner.1, &["plan"]).await?, "plan").await?;
        site.open(&owners).await?.put("draft", plan).await?;
        site.open(&owners).await?.put("box", site.bare(&carol, "box").await?).await?;
        let enter = async |site: &Site| match logs_in {
            true => {
                site.open(site.find("carol").await?.log_in(ticket.grant_id(), HOUR).await?.ticket()).await
            }
            false => site.open(&ticket).await,
        };
        let home = site.bare(&site.tenant(OUTSIDE, "alice", &["home"]).await?, "home").await?;
        home.put("bookmark", enter(&site).await?.get("draft")).await?;
        match meanwhile {
            Meanwhile::Nothing => {}
            Meanwhile::Restart => site.restart(0).await?,
            Meanwhile::MoveTo(node) => site.node(0).move_peer(&carol, site.node(node).key()).await?,
        }
        sleep(if meanwhile == Meanwhile::Nothing { MINUTE / 60 } else { 2 * MINUTE }).await;

        let (folder, bookmark) = (enter(&site).await?, home.get("bookmark").await?);
        assert_says(folder.get("box").put("elsewhere", &bookmark).await, "only borrowed");
        let is_restored = put_back(&folder, &bookmark).await;
        // A note restores only the instance that it was written for, through the same login.
        let is_known = match (owner, meanwhile) {
            ((1, _), _) => meanwhile == Meanwhile::Nothing && !logs_in,
            ((_, name), Meanwhile::MoveTo(_)) => name == "carol",
            _ => true,
        };
        assert!(is_restored || !is_known, "{case}");
        site.find("carol").await?.revoke(ticket.grant_id()).await?;
        let read = site.open(&owners).await?.get("final").read().await;
        assert_eq!(kind(read), (!is_restored).then_some(ErrorKind::Failed), "{case}");
        assert_ended(bookmark.read().await);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_live_one_is_restored_after_its_folder_has_moved_to_its_node() -> Result<()> {
    let site = Site::start().await?;
    let (carol, dave) =
        (site.tenant(0, "carol", &["folder"]).await?, site.tenant(1, "dave", &["plan"]).await?);
    let owners = site.public(&carol, "folder").await?;
    owners.put("draft", site.shared(&dave, "plan").await?).await?;
    let folder = site.public(&carol, "folder").await?.expires_in(MINUTE * 5).resolved().await?;
    let plan = folder.get("draft").await?;
    site.node(0).move_peer(&carol, site.node(1).key()).await?;
    assert!(put_back(&folder, &plan).await);
    sleep(MINUTE * 6).await;
    owners.get("final").read().await?;
    assert_ended(plan.read().await);
    Ok(())
}
