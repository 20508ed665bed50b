//! A reference that crosses a membrane and comes back is the one that it was.

use crate::support::{case, offer, site};
use futures_util::future::try_join_all;
use grano::testing::give;
use grano::{Identity, Ref, Result, Trace};

struct Doc;

#[grano::object]
impl Doc {
    pub fn ping(&self) {}
}

#[derive(Trace)]
struct Folder(Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn list(&self) -> Vec<Ref<Doc>> {
        self.0.clone()
    }

    pub fn add(&mut self, doc: Ref<Doc>) {
        self.0.push(doc);
    }

    /// Says whether it was there.
    pub async fn remove(&mut self, doc: Ref<Doc>) -> Result<bool> {
        let doc = Ref::identity(&doc).await?;
        let index = identities(&self.0).await?.iter().position(|each| *each == doc);
        Ok(index.map(|index| self.0.remove(index)).is_some())
    }
}

async fn identities(docs: &[Ref<Doc>]) -> Result<Vec<Identity>> {
    try_join_all(docs.iter().map(Ref::identity)).await
}

// Carol's folder holds a document of hers and one of Dave's. Alice lists it through a share, and removes each entry.
#[test]
fn what_a_shared_folder_lists_can_be_removed_from_it() {
    case(async {
        let ((_a, alice), (_c, carol), (_d, dave)) = (site().await?, site().await?, site().await?);
        let hosted = carol.host(Folder(vec![carol.host(Doc), offer(&dave, Doc, &carol).await?]));
        let (lent, _revoker) = hosted.revocable()?;
        let folder = give(&carol, &lent, &alice).await?;

        let mut found = Vec::new();
        for doc in folder.list().await? {
            found.push(folder.remove(&doc).await?);
        }
        assert_eq!(found, [true, true], "whether the folder knew Carol's document, and Dave's");
        Ok(())
    });
}

#[test]
fn a_holder_knows_its_own_object_in_a_shared_folder() {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let (lent, _revoker) = carol.host(Folder(Vec::new())).revocable()?;
        let (folder, mine) = (give(&carol, &lent, &alice).await?, alice.host(Doc));

        folder.add(&mine).await?;
        let listed = identities(&folder.list().await?).await?;
        assert!(listed == [Ref::identity(&mine).await?], "Alice's own document came back as another object");
        Ok(())
    });
}
