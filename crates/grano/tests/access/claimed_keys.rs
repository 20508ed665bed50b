//! Alice reaches a memo through partners' public folders, so her gate is only a claim there. So is Mallory's use of it.

use grano::{CallKey, ErrorKind, Peer, Ref, Result};
use tokio::time::sleep;

use crate::page::{Page, share};
use crate::site::{OUTSIDE, Site};
use crate::{MINUTE, kind};

struct Chain {
    site: Site,
    partners: Vec<Peer>,
    /// The public folder of each, the nearest to Alice first. Each has the next, and the last has the memo.
    folders: Vec<Ref<Page>>,
    ticket: grano::Ticket,
    gift: Ref<Page>,
}

/// The nodes of the partners and of the memo. Alice's is the first.
const PLACES: [(&[usize], usize); 5] = [(&[1], 2), (&[1], 0), (&[1], 1), (&[1, 2], 0), (&[1, 2], 1)];

impl Chain {
    async fn new((nodes, memos): (&[usize], usize)) -> Result<Self> {
        let site = Site::start().await?;
        let alice = site.user(&site.tenant(0, "acme", &["alice"]).await?, "alice").await?;
        let mut next = site.bare(&site.tenant(memos, "third", &["memo"]).await?, "memo").await?;
        let (mut partners, mut folders) = (Vec::new(), Vec::new());
        for (number, &node) in nodes.iter().enumerate().rev() {
            partners.insert(0, site.tenant(node, &format!("partner{number}"), &["folder"]).await?);
            folders.insert(0, site.public(&partners[0], "folder").await?);
            folders[0].put("next", &next).await?;
            next = folders[0].clone();
        }
        let gift = site.bare(&site.tenant(OUTSIDE, "mallory", &["gift"]).await?, "gift").await?;
        alice.home.put("next", &next).await?;
        alice.home.put("gift", &gift).await?;
        let ticket = share(&alice.home).await?;
        site.open(&ticket).await?.get("gift").visit().await?;
        Ok(Self { site, partners, folders, ticket, gift })
    }

    async fn hers(&self) -> Result<Ref<Page>> {
        descend(self.site.open(&self.ticket).await?, self.folders.len() + 1).await
    }

    /// The memo, with Alice's gate put on it or on each folder before it.
    async fn disguises(&self) -> Result<Vec<Ref<Page>>> {
        let (mut all, mut page) = (Vec::new(), self.folders[0].clone());
        for depth in (0..=self.folders.len()).rev() {
            self.gift.stash("it", &page).await?;
            all.push(descend(self.gift.get("visitor").get("it").await?, depth).await?);
            page = descend(page, depth.min(1)).await?;
        }
        Ok(all)
    }

    /// `page` as it comes back once a tenant has saved it.
    async fn saved(&self, page: &Ref<Page>) -> Result<Ref<Page>> {
        self.gift.put("saved", page).await?;
        self.gift.get("saved").await
    }
}

async fn descend(mut page: Ref<Page>, depth: usize) -> Result<Ref<Page>> {
    for _ in 0..depth {
        page = page.get("next").await?;
    }
    Ok(page)
}

#[tokio::test(start_paused = true)]
async fn a_stranger_neither_reads_her_answers_nor_uses_up_her_keys() -> Result<()> {
    for place in PLACES {
        let chain = Chain::new(place).await?;
        let hers = chain.hers().await?;
        for (number, stolen) in chain.disguises().await?.into_iter().enumerate() {
            let saved = (chain.saved(&hers).await?, chain.saved(&stolen).await?);
            for (how, (hers, stolen)) in [("live", (hers.clone(), stolen)), ("saved", saved)] {
                let key = |name| CallKey::new(format!("{name} {how} {number}"));
                let count = hers.add_once(key("first"), "Alice's").await?;
                let repeat = kind(stolen.add_once(key("first"), "Alice's").await);
                assert_eq!(repeat, Some(ErrorKind::Failed), "{place:?}, {how} {number}");
                for _ in 0..2 {
                    assert_eq!(stolen.add_once(key("next"), "Mallory's").await, Ok(count + 1));
                }
                assert_eq!(hers.add_once(key("next"), "Alice's").await, Ok(count + 2));
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nor_does_she_behind_the_memos_facet() -> Result<()> {
    let chain = Chain::new(PLACES[0]).await?;
    let (site, hers) = (&chain.site, chain.hers().await?);
    let till = site.shared(&site.tenant(1, "bank", &["till"]).await?, "till").await?;
    hers.put("till", till).await?;
    for (number, stolen) in chain.disguises().await?.into_iter().enumerate() {
        let key = |name| CallKey::new(format!("{name} {number}"));
        let (hers, stolen) = (hers.facet("till"), stolen.facet("till"));
        let count = stolen.forward_once(key("forward"), "Mallory's").await?;
        assert_eq!(stolen.call_once(key("call"), "Mallory's").await, Ok(count + 1));
        for _ in 0..2 {
            assert_eq!(hers.forward_once(key("forward"), "Alice's").await, Ok(count + 2));
            assert_eq!(hers.call_once(key("call"), "Alice's").await, Ok(count + 3));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_repeat_gets_its_answer_after_any_restart_and_through_a_saved_reference() -> Result<()> {
    let pay = async |memo: &Ref<Page>| memo.add_once(CallKey::new("rent"), "paid").await;
    for place in PLACES {
        let mut chain = Chain::new(place).await?;
        let hers = chain.hers().await?;
        assert_eq!(pay(&hers).await, Ok(1));
        assert_eq!(pay(&chain.saved(&hers).await?).await, Ok(1), "{place:?}");
        for node in 0..OUTSIDE {
            chain.site.restart(node).await?;
            sleep(MINUTE).await;
            assert_eq!(pay(&chain.hers().await?).await, Ok(1), "{place:?}, {node}");
            assert_eq!(pay(&chain.gift.get("saved").await?).await, Ok(1), "{place:?}, {node}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_repeat_does_not_run_when_a_partners_move_has_changed_its_route() -> Result<()> {
    let chain = Chain::new((&[1, 2], 1)).await?;
    let pay = async |key| chain.hers().await?.add_once(CallKey::new(key), "paid").await;
    assert_eq!(pay("rent").await, Ok(1));
    chain.site.node(1).move_peer(&chain.partners[0], chain.site.node(0).key()).await?;
    sleep(MINUTE).await;
    assert_eq!(kind(pay("rent").await), Some(ErrorKind::Failed));
    assert_eq!(pay("gas").await, Ok(2));
    Ok(())
}
