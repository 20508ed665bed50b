//! The `Ref` that comes from awaiting a promise has an identity that can be used as a key.

use std::collections::HashSet;
use std::time::Duration;

use crate::support::{case, offer, site};
use grano::{Promise, Ref, Trace};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

#[derive(Trace)]
struct Store(Ref<Doc>);

#[grano::object]
impl Store {
    pub async fn fetch(&self) -> Ref<Doc> {
        tokio::time::sleep(Duration::from_millis(100)).await;
        self.0.clone()
    }
}

#[derive(Trace)]
struct Folder(Ref<Store>);

#[grano::object]
impl Folder {
    pub fn get(&self) -> Promise<Doc> {
        self.0.fetch()
    }
}

// A folder's method returns a promise, as one that opens a ticket does. Alice awaits the document and puts it in a set.
// She fetches it again, and finds it there.
#[test]
fn an_awaited_document_is_found_in_a_set() {
    case(async {
        let ((_carols_node, carol), (_alices_node, alice)) = (site().await?, site().await?);
        let folder = offer(&carol, Folder(carol.host(Store(carol.host(Doc)))), &alice).await?;

        let first = folder.get().await?;
        let open_documents = HashSet::from([Ref::identity(&first).await?]);
        let second = folder.get().await?;
        first.read().await?;
        second.read().await?;
        assert!(open_documents.contains(&Ref::identity(&second).await?));
        Ok(())
    });
}
