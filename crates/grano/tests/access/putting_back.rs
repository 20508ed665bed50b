//! What a folder has handed out is its own again when it comes back, whatever has happened since.

use grano::{Mint, Ref, Result};
use tokio::time::sleep;

use crate::page::{Page, share};
use crate::site::Site;
use crate::{HOUR, MINUTE, assert_ended};

#[tokio::test(start_paused = true)]
async fn a_neighbours_page_that_is_put_back_after_a_restart_outlasts_its_editors_ticket() -> Result<()> {
    let mut site = Site::start().await?;
    let (carol, dave) =
        (site.tenant(0, "carol", &["plan"]).await?, site.tenant(0, "dave", &["folder"]).await?);
    let (owners, ticket) = (site.public(&dave, "folder").await?, site.mint(&dave, "folder", |it| it).await?);
    owners.put("draft", site.shared(&carol, "plan").await?).await?;
    let folder = site.open(&ticket).await?;
    let plan = folder.get("draft").await?;
    site.restart(0).await?;
    folder.put("final", &plan).await?;
    site.tenant(0, "dave", &[]).await?.revoke(ticket.grant_id()).await?;
    owners.get("final").read().await?;
    assert_ended(plan.read().await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_put_back_after_a_restart_or_a_move_outlasts_its_editors_expiry() -> Result<()> {
    for moves in [false, true] {
        let mut site = Site::start().await?;
        let carol = site.tenant(0, "carol", &["plan", "folder"]).await?;
        let owners = site.public(&carol, "folder").await?;
        owners.put("draft", site.public(&carol, "plan").await?).await?;
        let folder = site.shared(&carol, "folder").await?.expires_in(MINUTE * 5).resolved().await?;
        let plan = folder.get("draft").await?;
        match moves {
            true => site.node(0).move_peer(&carol, site.node(1).key()).await?,
            false => site.restart(0).await?,
        }
        folder.put("final", &plan).await?;
        sleep(MINUTE * 5).await;
        owners.get("final").read().await?;
        assert_ended(plan.read().await);
    }
    Ok(())
}

/// Mints a chain of tickets until one is refused, and says how long it got. Each must open.
async fn longest_chain(
    site: &Site,
    mut page: Ref<Page>,
    narrow: impl Fn(Ref<Page>, u32) -> Ref<Page>,
) -> Result<u32> {
    for count in 0.. {
        let Ok(ticket) = share(&narrow(page, count)).await else { return Ok(count) };
        page = site.open(&ticket).await?;
        // So that the two clocks' readings round apart.
        let date = site.network.date(site.node(0));
        site.network.set_date(site.node(0), date - std::time::Duration::from_micros(300));
    }
    unreachable!()
}

#[tokio::test(start_paused = true)]
async fn every_ticket_that_is_minted_under_expiries_opens() -> Result<()> {
    let site = Site::start().await?;
    let page = site.shared(&site.tenant(0, "carol", &["plan"]).await?, "plan").await?;
    assert_eq!(longest_chain(&site, page.expires_in(HOUR), |it, _| it).await?, 999);
    assert_eq!(longest_chain(&site, page, |it, count| it.expires_in(HOUR * (2000 - count))).await?, 500);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_contact_ticket_that_is_saved_through_a_login_still_spreads_to_nothing() -> Result<()> {
    for node in [0, 1] {
        let site = Site::start().await?;
        let (acme, dave) = (
            site.tenant(0, "acme", &["alice", "bob"]).await?,
            site.tenant(node, "dave", &["folder", "memo"]).await?,
        );
        let (alice, bobs) = (site.user(&acme, "alice").await?, site.shared(&acme, "bob").await?);
        let contact = site.mint(&dave, "folder", Mint::first_contact).await?;
        let public = site.open(&contact).await?;
        public.put("memo", site.bare(&dave, "memo").await?).await?;
        alice.home.put("folder", &public).await?;
        bobs.put("folder", alice.home.get("folder")).await?;
        let folder = bobs.get("folder").await?;
        let (memo, ticket) = (folder.get("memo").await?, share(&folder).await?);
        assert!(!public.unshare(ticket.grant_id()).await?);

        dave.revoke(contact.grant_id()).await?;
        assert_ended(folder.read().await);
        let kept = [memo, site.open(&ticket).await?];
        for page in &kept {
            page.read().await?;
        }
        acme.revoke(alice.account).await?;
        for page in &kept {
            assert_ended(page.read().await);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_pages_saved_reference_to_itself_has_its_first_contact_gate_whether_or_not_it_was_open()
-> Result<()> {
    let site = Site::start().await?;
    let carol = site.tenant(0, "carol", &["bank"]).await?;
    site.bare(&carol, "bank").await?.put("own", site.shared(&carol, "bank").await?).await?;
    let ticket = site.mint(&carol, "bank", Mint::first_contact).await?;
    let bank = site.open(&ticket).await?;
    let both = [bank.get("own").await?, bank.get("own").await?];
    for own in &both {
        assert_eq!(own.add_once(grano::CallKey::new("rent"), "paid").await, Ok(1));
    }
    carol.revoke(ticket.grant_id()).await?;
    for own in &both {
        assert_ended(own.read().await);
    }
    Ok(())
}
