//! A facet's last instance is dropped before its next is made, also if its method outlasts its object.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use grano::{Fallible, Node, Peer, Ref, Trace};

use crate::stage::{check, is_control, pause};

#[derive(grano::Data)]
struct Plan;

#[grano::object]
impl Plan {}

/// Each instance has a copy of the count.
#[derive(Trace)]
struct Editor(Option<Ref<Plan>>, #[trace(skip)] Arc<()>);

#[grano::object]
impl Editor {
    pub async fn linger(&mut self) {
        let _count = &self.1;
        pause(if is_control() { 1_000 } else { 15_000 }).await;
    }
}

pub async fn run() -> Fallible<()> {
    static HAS_OVERLAPPED: AtomicBool = AtomicBool::new(false);
    let count = Arc::new(());
    let restore = move |host: Peer, key: String| {
        HAS_OVERLAPPED.fetch_or(Arc::strong_count(&count) > 1, SeqCst);
        let count = count.clone();
        async move { Ok(Editor(host.load(&key).await.ok(), count)) }
    };
    let node = Node::builder().temporary().saved::<Plan>().restore_with(restore).start().await?;
    let carol = node.peer("carol").await?;
    carol.create("roof", Plan).await?;
    let grant = carol.mint::<Editor>("roof").outright().await?;
    let _lingering = node.transient_peer().open::<Editor>(grant.ticket()).await?.linger();
    pause(500).await;

    carol.delete::<Plan>("roof").await?;
    check!(!HAS_OVERLAPPED.load(SeqCst), "its node has two instances of one object");
    Ok(())
}
