//! A document that a holder moves within a share is not lost to a revocation between `take` and `put`.

use grano::testing::{Network, give};
use grano::{Fallible, Ref, Trace};

use crate::stage::{check, is_control};

struct Doc;

#[grano::object]
impl Doc {}

#[derive(Trace)]
struct Folder(Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn take(&mut self) -> Ref<Doc> {
        self.0.remove(0)
    }

    pub fn put(&mut self, doc: Ref<Doc>) {
        self.0.push(doc);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let folder = carol.host(Folder(vec![carol.host(Doc)]));
    let (share, revoker) = folder.revocable()?;
    let shared = give(&carol, &share, &alice).await?;
    let doc = shared.take().await?;
    if !is_control() {
        revoker.revoke().await;
    }
    let put = shared.put(&doc).await;
    check!(folder.count().await? == 1, "the document is in neither place: {put:?}");
    Ok(())
}
