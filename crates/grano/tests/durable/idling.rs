//! Saved objects that nobody uses.

use grano::{Node, Ref, Reply, Result, Table};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::objects::{Tally, eventually};

#[derive(Default, Serialize, Deserialize, grano::Trace)]
struct Desk {
    field: Option<Ref<Tally>>,
    rows: Table<u32, Ref<Tally>>,
    #[serde(skip)]
    unsaved: Option<Ref<Tally>>,
    #[trace(skip)]
    untraced: Option<Ref<Tally>>,
    owner: Option<Ref<Desk>>,
    #[serde(skip)]
    #[trace(skip)]
    bell: watch::Sender<()>,
}

#[grano::object]
impl Desk {
    pub fn add(&self) -> Reply<u64> {
        let mut held = self.field.iter().chain(self.rows.values()).chain(&self.unsaved).chain(&self.untraced);
        held.next().expect("it holds a tally").add()
    }

    pub fn listen(&self) -> Reply<bool> {
        let mut bell = self.bell.subscribe();
        Reply::later(async move { Ok(bell.changed().await.is_ok()) })
    }

    pub fn ring(&self) {
        self.bell.send_replace(());
    }

    pub fn own_itself(&mut self) {
        self.owner = Some(grano::this());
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
    carol.create("field", Desk { field: tally(), ..Desk::default() }).await?;
    carol.create("row", Desk { rows: (0..).zip(tally()).collect(), ..Desk::default() }).await?;
    carol.create("unsaved", Desk { unsaved: tally(), ..Desk::default() }).await?;
    carol.create("untraced", Desk { untraced: tally(), ..Desk::default() }).await?;
    carol.create("cycle", Desk::default()).await?.own_itself().await?;
    let heard = carol.create("awaited", Desk::default()).await?.listen();

    // This one is used last, and a broken reference is no reason to stay.
    let (lent, revoker) = carol.host(Tally::default()).revocable()?;
    dave.create("broken", Desk { field: Some(lent), ..Desk::default() }).await?;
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
