//! Saved objects that nobody uses.

use grano::{Data, Node, Ref, Reply, Result, Table, Unsaved, UntilRestart};
use tokio::sync::watch;

use crate::objects::{Tally, eventually};

#[derive(Default, Data)]
struct Desk {
    field: UntilRestart<Option<Ref<Tally>>>,
    rows: UntilRestart<Table<u32, Ref<Tally>>>,
    unsaved: Unsaved<Option<Ref<Tally>>>,
    #[trace(skip)]
    untraced: UntilRestart<Option<Ref<Tally>>>,
    owner: UntilRestart<Option<Ref<Desk>>>,
    #[trace(skip)]
    bell: Unsaved<watch::Sender<()>>,
}

#[grano::object]
impl Desk {
    pub fn add(&self) -> Reply<u64> {
        let mut held =
            self.field.iter().chain(self.rows.values()).chain(&*self.unsaved).chain(&*self.untraced);
        Reply::later(held.next().expect("it holds a tally").add())
    }

    pub fn listen(&self) -> Reply<bool> {
        let mut bell = self.bell.subscribe();
        Reply::later(async move { Ok(bell.changed().await.is_ok()) })
    }

    pub fn ring(&self) {
        self.bell.send_replace(());
    }

    pub fn own_itself(&mut self) {
        *self.owner = Some(grano::this());
    }

    pub fn is_its_own(&self) -> bool {
        self.owner.as_ref().map(Ref::try_identity) == Some(Ref::try_identity(&grano::this::<Self>()))
    }
}

#[tokio::test]
async fn references_and_late_answers_outlast_idling() -> Result<()> {
    let node = Node::builder().threads(2).temporary().saved::<Desk>().start().await?;
    let (carol, dave) = (node.peer("carol").await?, node.peer("dave").await?);
    let tally = || Some(carol.host(Tally::default()));
    carol.create("field", Desk { field: UntilRestart(tally()), ..Desk::default() }).await?;
    carol.create("row", Desk { rows: UntilRestart((0..).zip(tally()).collect()), ..Desk::default() }).await?;
    carol.create("unsaved", Desk { unsaved: Unsaved(tally()), ..Desk::default() }).await?;
    carol.create("untraced", Desk { untraced: UntilRestart(tally()), ..Desk::default() }).await?;
    carol.create("cycle", Desk::default()).await?.own_itself().await?;
    let heard = carol.create("awaited", Desk::default()).await?.listen();

    // This one is used last, and a broken reference is no reason to stay.
    let (lent, revoker) = carol.host(Tally::default()).revocable()?;
    dave.create("broken", Desk { field: UntilRestart(Some(lent)), ..Desk::default() }).await?;
    revoker.revoke().await;
    eventually("an idle object leaves memory", async || dave.loaded_objects().is_empty()).await;

    for key in ["field", "row", "unsaved", "untraced"] {
        assert_eq!(carol.load::<Desk>(key).await?.add().await?, 1, "{key}");
    }
    assert!(carol.load::<Desk>("cycle").await?.is_its_own().await?);
    carol.load::<Desk>("awaited").await?.ring().await?;
    assert!(heard.await?);
    Ok(())
}

/// It keeps its items where they outlast it, as a facet of some store does.
#[derive(grano::Trace)]
struct Tray(Ref<Store>);

#[derive(grano::Trace)]
struct Store(Vec<Ref<Tally>>);

#[grano::object]
impl Store {
    pub fn take(&mut self) -> Ref<Tally> {
        self.0.remove(0)
    }

    pub fn put(&mut self, item: Ref<Tally>) {
        self.0.push(item);
    }
}

#[grano::object]
impl Tray {
    pub fn take(&self) -> grano::Promise<Tally> {
        self.0.take()
    }

    pub fn put(&self, item: Ref<Tally>) -> Reply<()> {
        Reply::later(self.0.put(item))
    }
}

#[tokio::test]
async fn what_one_instance_handed_out_comes_back_to_the_next() -> Result<()> {
    let store = std::sync::Arc::new(std::sync::OnceLock::<Ref<Store>>::new());
    let restore = {
        let store = store.clone();
        move |_: &str| Ok(Tray(store.get().unwrap().clone()))
    };
    let start = async |builder: grano::NodeBuilder| builder.temporary().listen("127.0.0.1:0").await;
    let (node, far) = (start(Node::builder().restore(restore)).await?, start(Node::builder()).await?);
    let (carol, alice, dave) = (node.peer("carol").await?, node.transient_peer(), far.transient_peer());
    let daves = grano::testing::give(&dave, &dave.host(Tally::default()), &carol).await?;
    let store = store.get_or_init(|| carol.host(Store(vec![carol.host(Tally::default()), daves])));
    let grant = carol.mint::<Tray>("tray").outright().await?;

    for _ in 0..2 {
        let item = alice.open::<Tray>(grant.ticket()).take().resolved().await?;
        eventually("the tray leaves memory", async || carol.loaded_objects().is_empty()).await;
        alice.open::<Tray>(grant.ticket()).put(item).await?;
    }
    let items = [store.take().resolved().await?, store.take().resolved().await?];
    carol.revoke(grant.id()).await?;
    for item in items {
        assert_eq!(item.add().await?, 1);
    }
    Ok(())
}
