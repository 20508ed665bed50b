//! A borrowed reference fails once its caller has the reply.

use std::sync::{Arc, OnceLock};

use grano::{Fallible, Node, Ref, Trace};
use tokio::sync::oneshot;

use crate::stage::{check, is_control, pause};

#[derive(Trace)]
struct Folder(#[trace(skip)] Arc<OnceLock<Ref<Folder>>>);

#[grano::object]
impl Folder {
    pub fn open(&self) -> Ref<Folder> {
        Ref::new(Folder(self.0.clone()))
    }

    pub fn keep(&self, item: Ref<Folder>) {
        self.0.get_or_init(|| item);
        // So that its caller is waiting by the time of the reply.
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
}

pub async fn run() -> Fallible<()> {
    let (node, kept) = (Node::builder().temporary().start().await?, Arc::new(OnceLock::new()));
    let carol = node.peer("carol").await?;
    let root = carol.host(Folder(kept.clone()));
    let grant = carol.mint_for(&root, "root").outright().await?;
    let share = node.transient_peer().open::<Folder>(grant.ticket()).await?;
    let (archive, document) = (share.open().await?, share.open().await?);

    let (tell, told) = oneshot::channel();
    let look = move || _ = tell.send(kept.get().map(Ref::failure));
    if is_control() {
        archive.keep(document).await?;
        pause(500).await;
        look();
    } else {
        archive.keep(document).on_reply(|_| look());
    }
    check!(told.await?.expect("it was kept").is_some(), "it still works after its call's reply");
    Ok(())
}
