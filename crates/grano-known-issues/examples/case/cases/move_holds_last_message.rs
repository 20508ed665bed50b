//! An object is freed within 60 s of its release, also if a move holds its last message and the sender is then cut off.

use std::sync::Arc;

use grano::testing::give;
use grano::{Fallible, Node, Ref};

use crate::stage::{check, drop_packets, eventually, is_control, members, offer, pause, secs, site};

struct File {
    _resource: Arc<()>,
}

#[grano::object]
impl File {
    pub fn read(&self) {}

    pub fn echo(&self, file: Ref<File>) -> Ref<File> {
        file
    }

    pub async fn work(&mut self) {
        pause(1000).await;
    }

    pub async fn never(&self) -> Ref<File> {
        std::future::pending().await
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, keepers), (_o, owner)) = (members(Node::builder).await?, site().await?);
    let alices = Node::builder().threads(2).listen("127.0.0.1:20005").await?;
    let (alice, resource) = (alices.transient_peer(), Arc::new(()));
    home.peer("carol").await?;
    let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
    assert!(eventually(secs(30), || keepers.iter().chain([&home]).all(is_in_step)).await);
    home.drain().await?;
    let guest = || keepers.iter().flat_map(Node::hosted_peers).next();
    assert!(eventually(secs(30), || guest().is_some()).await);
    let (carol, plain) = (guest().expect("just seen"), || File { _resource: Arc::new(()) });
    let file = give(&carol, &carol.host(File { _resource: resource.clone() }), &alice).await?;
    // The hand-back's first try lasts while this work does, and is then put off for the send on a promise.
    let (busy, promise) = (carol.host(plain()), offer(&owner, plain(), &carol).await?.never());
    promise.oneway().read()?;
    (0..if is_control() { 0 } else { 30 }).try_for_each(|_| busy.oneway().work())?;
    home.undrain();
    pause(3000).await;
    let _read = file.echo(&file).read();
    drop(file);
    pause(24_000).await;
    drop_packets("udp sport 20005");
    drop_packets("meta l4proto tcp");
    let is_freed = eventually(secs(37), || Arc::strong_count(&resource) == 1).await;
    check!(is_freed, "61 s after its release, the object is still there");
    Ok(())
}
