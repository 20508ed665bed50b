//! A listing leaves out only what can never open again, and a revoked share stays revoked.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use grano::{GrantId, Peer, Ref, Result};

use crate::page::{Page, share};
use crate::site::{OUTSIDE, Site};
use crate::{HOUR, assert_ended, assert_says};

const BARRED: &str = "must log in again";

/// The grants under `root`, without logins.
pub async fn tree(host: &Peer, root: GrantId) -> Result<Vec<GrantId>> {
    let (mut tree, mut ids) = (host.grant_tree(Some(root)).await?, Vec::new());
    loop {
        let page = tree.next_page(1000).await?;
        if page.is_empty() {
            return Ok(ids);
        }
        ids.extend(page.iter().filter(|it| !it.grant.login && it.depth > 0).map(|it| it.grant.id));
    }
}

#[derive(Clone, Copy, Debug)]
enum Look {
    Tree,
    List,
    Holders,
}

/// Mallory makes each under a share of her own too, revokes that while Acme looks, and then restores her tenant.
#[tokio::test(start_paused = true)]
async fn what_a_listing_has_left_out_on_a_strangers_word_never_opens_again() -> Result<()> {
    for look in [Look::Tree, Look::List, Look::Holders] {
        let site = Site::start().await?;
        let acme = site.tenant(0, "acme", &["alice"]).await?;
        let (alice, mallory) =
            (site.user(&acme, "alice").await?, site.tenant(OUTSIDE, "mallory", &["den"]).await?);
        let (shelf, hers) =
            (site.tenant(1, "dave", &["shelf"]).await?, site.mint(&mallory, "den", |it| it).await?);
        let shelf = site.bare(&shelf, "shelf").await?;
        let through_hers = async |page: &Ref<Page>| {
            site.bare(&mallory, "den").await?.stash("it", page).await?;
            site.open(&hers).await?.get("it").await
        };
        let stolen = through_hers(&alice.home).await?;
        let ticket = share(&stolen).await?;
        shelf.put("by a login", &stolen).await?;
        shelf.put("by a ticket", through_hers(&site.shared(&acme, "alice").await?).await?).await?;
        let backup = mallory.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
        mallory.revoke(hers.grant_id()).await?;

        acme.revoke(alice.login.id()).await?;
        match look {
            Look::Tree => assert_eq!(tree(&acme, alice.account).await?, []),
            Look::List => assert_eq!(acme.grants().await?.len(), 2),
            Look::Holders => assert_eq!(acme.holders::<Page>("alice").await?.len(), 2),
        }
        site.node(OUTSIDE).remove_peer("mallory").await?;
        site.node(OUTSIDE).restore_peer().append(&backup).await?.finish().await?.reopen_all().await?;
        site.open(&hers).await?.read().await?;
        assert_ended(site.open(&ticket).await);
        assert_ended(shelf.get("by a login").read().await);
        if let Look::Holders = look {
            assert_ended(shelf.get("by a ticket").read().await);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_silent_stranger_does_not_keep_a_user_from_revoking_what_is_under_her_account() -> Result<()> {
    let site = Site::start().await?;
    let alice = site.user(&site.tenant(0, "acme", &["alice"]).await?, "alice").await?;
    let mallory = site.tenant(OUTSIDE, "mallory", &["den"]).await?;
    site.bare(&mallory, "den").await?.stash("it", &alice.home).await?;
    let first = share(&site.shared(&mallory, "den").await?.get("it").await?).await?;
    let second = share(&site.open(&first).await?).await?;
    site.network.isolate(&mallory);
    assert_eq!(alice.home.unshare(second.grant_id()).await, Ok(true));
    Ok(())
}

/// The folder that Alice hands over and the page in it are each at Acme, at a neighbour or on another node.
#[tokio::test(start_paused = true)]
async fn once_his_share_is_revoked_he_can_save_nothing_through_her_login() -> Result<()> {
    let places = [(0, "acme"), (0, "dave"), (1, "dave")];
    for (of_folder, of_page) in places.into_iter().flat_map(|it| [(it, it), (it, (2, "erin"))]) {
        let site = Site::start().await?;
        let acme = site.tenant(0, "acme", &["alice"]).await?;
        let (alice, dave) =
            (site.user(&acme, "alice").await?, site.tenant(of_folder.0, of_folder.1, &["folder"]).await?);
        let folder = site.shared(&dave, "folder").await?;
        folder
            .put("page", site.shared(&site.tenant(of_page.0, of_page.1, &["page"]).await?, "page").await?)
            .await?;
        alice.home.put("folder", folder).await?;
        let (bobs, live) = (site.tenant(OUTSIDE, "bob", &["shelf"]).await?, alice.home.get("folder").await?);
        let shelf = site.bare(&bobs, "shelf").await?;
        shelf.put("folder", &live).await?;
        let [id] = tree(&acme, alice.account).await?[..] else { panic!("there is one share") };
        assert!(live.unshare(id).await?);

        for again in [live.clone(), live.get("page").await?] {
            assert_says(shelf.put("again", again).await, BARRED);
        }
        assert_eq!(tree(&acme, alice.account).await?, []);
        let next = site.open(acme.log_in(alice.account, HOUR).await?.ticket()).await?;
        shelf.put("anew", next.get("folder")).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stranger_who_claims_her_login_cannot_bar_it() -> Result<()> {
    let site = Site::start().await?;
    let acme = site.tenant(0, "acme", &["alice", "memo"]).await?;
    let (alice, mallory) =
        (site.user(&acme, "alice").await?, site.tenant(OUTSIDE, "mallory", &["gift"]).await?);
    let gift = site.bare(&mallory, "gift").await?;
    alice.home.put("gift", &gift).await?;
    alice.home.get("gift").visit().await?;
    gift.stash("memo", site.shared(&acme, "memo").await?).await?;
    let disguised = gift.get("visitor").get("memo").await?;
    gift.put("saved", &disguised).await?;
    assert!(disguised.unshare(tree(&acme, alice.account).await?[0]).await?);
    assert_says(gift.put("again", &disguised).await, BARRED);
    gift.put("hers", &alice.home).await
}

/// Bob has more than one answer holds.
#[tokio::test(start_paused = true)]
async fn a_tree_has_all_its_reshares_on_another_node_however_many_anybody_has_there() -> Result<()> {
    const BOBS: usize = 20_100;
    let site = Site::start().await?;
    let (acme, dave) =
        (site.tenant(0, "acme", &["alice", "bob"]).await?, site.tenant(1, "dave", &["doc"]).await?);
    let (alice, bob) = (site.user(&acme, "alice").await?, site.user(&acme, "bob").await?);
    for user in [&alice, &bob] {
        user.home.put("doc", site.shared(&dave, "doc").await?).await?;
    }
    let (thiefs, bobs) = (share(&alice.home.get("doc").await?).await?, bob.home.get("doc").await?);
    let mut minted = BTreeSet::new();
    while minted.len() < BOBS {
        minted.extend(
            try_join_all((0..300).map(|_| share(&bobs))).await?.iter().map(|it| it.grant_id().to_string()),
        );
    }
    assert_eq!(tree(&acme, alice.account).await?, [thiefs.grant_id()]);
    let listed = tree(&acme, bob.account).await?;
    assert!(listed.len() == BOBS && listed.iter().all(|id| minted.remove(&id.to_string())));
    Ok(())
}
