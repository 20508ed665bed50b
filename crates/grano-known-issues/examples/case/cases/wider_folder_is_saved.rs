//! Once his share of a page is revoked, Bob cannot get it back by saving its folder. In the control Alice logs out first.

use std::collections::BTreeMap;

use grano::testing::{Network, give};
use grano::{Data, Fallible, Node, Promise, Ref, Result, SavedRef, This};

use crate::stage::{check, is_control, secs};

#[derive(Default, Data)]
struct Page(BTreeMap<String, SavedRef<Page>>);

#[grano::object]
impl Page {
    pub async fn put(this: &This<Self>, name: String, item: Ref<Page>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        this.update(|page| _ = page.0.insert(name, item)).await
    }

    pub fn get(&self, name: String) -> Result<Promise<Page>, &str> {
        self.0.get(&name).map(SavedRef::get).ok_or("no such entry")
    }

    pub fn read(&self) {}
}

pub async fn run() -> Fallible<()> {
    let (network, mut homes) = (Network::seeded(1), Vec::new());
    let client = network.peer().await;
    for name in ["acme", "erin", "bob"] {
        let node =
            network.node(Node::builder().temporary().saved::<Page>().allow_saved_refs::<Page>()).await?;
        let tenant = node.peer(name).await?;
        let page = give(&tenant, &tenant.create("page", Page::default()).await?, &client).await?;
        homes.push((tenant, page, node));
    }
    let [(acme, folder, _), (erin, page, _), (_, shelf, _)] = &homes[..] else { unreachable!() };
    folder.put("page", page).await?;
    let login = acme.log_in(acme.mint::<Page>("page").outright().await?.id(), secs(3600)).await?;
    let handed = client.open::<Page>(login.ticket()).await?;
    shelf.put("page", handed.get("page").await?).await?;
    if is_control() {
        acme.revoke(login.id()).await?;
    }
    for share in erin.grants_of::<Page>("page", None, 9).await? {
        erin.revoke(share.id).await?;
    }
    assert!(shelf.get("page").await.is_err(), "his share stands");
    let _ = shelf.put("folder", &handed).await;
    acme.revoke(login.id()).await?;
    let read = async { shelf.get("folder").await?.get("page").await?.read().await };
    check!(read.await.is_err(), "he still reads the page");
    Ok(())
}
