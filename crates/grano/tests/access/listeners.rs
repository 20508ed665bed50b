//! References that came in through a share.

use std::sync::{Arc, Mutex};

use grano::testing::{Network, give};
use grano::{ErrorKind, Ref, Result};
use tokio::time::{Instant, sleep, sleep_until};

use crate::page::Page;
use crate::site::Site;
use crate::{HOUR, MINUTE, assert_says, kind};

#[tokio::test(start_paused = true)]
async fn an_inbox_takes_another_inbox_that_has_the_same_role_but_an_expiry_still_borrows() -> Result<()> {
    for node in [0, 1] {
        let site = Site::start().await?;
        let acme = site.tenant(0, "acme", &["bob", "carol"]).await?;
        let inbox = async |name| {
            site.open(&site.mint(&acme, name, |it| it.first_contact().role(Page::SENDER)).await?).await
        };
        let (bobs, carols) = (inbox("bob").await?, inbox("carol").await?);
        let home = site.bare(&acme, "carol").await?;
        home.put("plan", site.bare(&site.tenant(node, "dave", &["plan"]).await?, "plan").await?).await?;
        bobs.put("carol", &carols).await?;
        bobs.put("plan", carols.get("plan")).await?;
        assert_eq!(
            kind(site.bare(&acme, "bob").await?.get("plan").add("a line").await),
            Some(ErrorKind::Invalid)
        );

        home.put("bob", site.bare(&acme, "bob").await?).await?;
        let brief = home.expires_in(HOUR).resolved().await?;
        assert_says(brief.get("bob").put("it", brief.get("plan").await?).await, "only borrowed");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_saved_listener_gets_its_first_notice_after_its_sharer_has_restarted() -> Result<()> {
    let mut site = Site::start().await?;
    let (carol, dave) =
        (site.tenant(0, "carol", &["folder"]).await?, site.tenant(1, "dave", &["board", "doc"]).await?);
    let (folder, board) = (site.shared(&carol, "folder").await?, site.bare(&dave, "board").await?);
    let ear = site.shared(&site.tenant(2, "alice", &["ear"]).await?, "ear").await?;
    folder.put("board", &board).await?;
    board.put("doc", site.bare(&dave, "doc").await?).await?;
    folder.get("board").lend("ear", ear).await?;
    board.announce("ear", "doc").await?;
    site.restart(0).await?;
    board.announce("ear", "doc").await
}

/// It takes the time of each notice.
struct Ear(Arc<Mutex<Vec<Instant>>>);

#[grano::object]
impl Ear {
    pub async fn hear(&mut self) {
        self.0.lock().unwrap().push(Instant::now());
        sleep(MINUTE / 600).await;
    }
}

struct Crier;

#[grano::object]
impl Crier {
    pub fn cry(&self, ear: Ref<Ear>) -> Result<()> {
        (0..300).try_for_each(|_| ear.oneway().hear())
    }
}

#[tokio::test(start_paused = true)]
async fn notices_have_a_quarter_of_a_lease_after_an_expiry_though_their_sender_is_dead() -> Result<()> {
    for is_killed in [false, true] {
        let (network, heard, second) = (Network::new(), Arc::<Mutex<Vec<_>>>::default(), MINUTE / 60);
        let (carol, alice) = (network.peer().await, network.peer().await);
        let (expiry, crier) = (Instant::now() + second * 4, carol.host(Crier).expires_in(second * 4));
        give(&carol, &crier, &alice).await?.cry(alice.host(Ear(heard.clone()))).await?;
        sleep_until(expiry - second).await;
        is_killed.then(|| network.kill(&carol));
        sleep(MINUTE).await;
        let late = *heard.lock().unwrap().last().unwrap() - expiry;
        assert!(second * 2 < late && late <= second * 26 / 10, "{is_killed}: {late:?}");
    }
    Ok(())
}
