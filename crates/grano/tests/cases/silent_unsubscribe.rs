//! After another caller's method has panicked, a subscriber either goes on hearing or sees a break.

use std::collections::HashMap;

use crate::support::{case, secs, site, start};
use grano::{Identity, Node, Ref, Result, This, Unsaved};
use tokio::time::timeout;

#[derive(Default)]
struct Listener(usize);

#[grano::object]
impl Listener {
    pub fn changed(&mut self) {
        self.0 += 1;
    }

    pub fn heard(&self) -> usize {
        self.0
    }
}

#[derive(Default, grano::Data)]
struct Doc {
    text: String,
    /// Kept by identity as in concepts.md, which also says not to save an identity.
    listeners: Unsaved<HashMap<Identity, Ref<Listener>>>,
}

#[grano::object]
impl Doc {
    pub async fn subscribe(this: &This<Self>, listener: Ref<Listener>) -> Result<()> {
        let identity = Ref::identity(&listener).await?;
        this.update(|doc| _ = doc.listeners.insert(identity, listener)).await
    }

    pub fn write(&mut self, text: String) {
        self.text = text;
        assert!(!self.text.is_empty(), "a bug that one input meets");
        self.listeners.retain(|_, listener| listener.oneway().changed().is_ok());
    }
}

#[test]
fn a_subscriber_is_told_or_still_hears() {
    case(async {
        let node = start(Node::builder().temporary().saved::<Doc>()).await?;
        let (carol, (_alices, alice), (_bobs, bob)) =
            (node.peer("carol").await?, site().await?, site().await?);
        let own = carol.create("plan", Doc { text: "Draft.".into(), ..Doc::default() }).await?;
        let ticket = carol.mint::<Doc>("plan").outright().await?.into_ticket();
        let (doc, listener) = (alice.open::<Doc>(&ticket).await?, alice.host(Listener::default()));
        doc.subscribe(&listener).await?;

        assert!(bob.open::<Doc>(&ticket).write("").await.is_err());
        own.write("Ship it.").await?;

        let is_told = timeout(secs(3), doc.broken()).await.is_ok();
        assert!(is_told || listener.heard().await? > 0, "the subscription is gone, and Alice cannot know");
        Ok(())
    });
}

#[test]
fn a_subscriber_who_had_no_ticket_is_told() {
    case(async {
        let node = start(Node::builder().temporary().saved::<Doc>()).await?;
        let (carol, (_alices, alice)) = (node.peer("carol").await?, site().await?);
        let own = carol.create("plan", Doc { text: "Draft.".into(), ..Doc::default() }).await?;
        let doc = grano::testing::give(&carol, &own, &alice).await?;
        doc.subscribe(alice.host(Listener::default())).await?;

        assert!(own.write("").await.is_err());
        assert!(doc.broken().await.is_broken());
        carol.load::<Doc>("plan").await?.write("Ship it.").await
    });
}

#[test]
fn a_rollback_that_drops_no_subscriber_breaks_nothing_and_one_who_is_told_can_return() {
    case(async {
        let node = start(Node::builder().temporary().saved::<Doc>()).await?;
        let (carol, (_alices, alice)) = (node.peer("carol").await?, site().await?);
        carol.create("plan", Doc { text: "Draft.".into(), ..Doc::default() }).await?;
        let ticket = carol.mint::<Doc>("plan").outright().await?.into_ticket();
        let (doc, listener) = (alice.open::<Doc>(&ticket).await?, alice.host(Listener::default()));
        assert!(doc.write("").await.is_err());
        doc.subscribe(&listener).await?;

        assert!(doc.write("").await.is_err());
        doc.broken().await;
        let doc = alice.open::<Doc>(&ticket).await?;
        doc.subscribe(&listener).await?;
        doc.write("Ship it.").await?;
        while listener.heard().await? == 0 {}
        Ok(())
    });
}
