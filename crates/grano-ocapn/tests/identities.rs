//! One object has one position in a session, whichever folder has handed it out, and each still takes it back.

mod support;

use grano::{Ref, Trace};
use support::{Doc, Party};

#[derive(Trace)]
struct Folder(Vec<Ref<Doc>>, Vec<Ref<Folder>>);

#[grano::object]
impl Folder {
    pub fn last(&self) -> Ref<Doc> {
        self.0[self.0.len() - 1].clone()
    }

    pub fn add(&mut self, doc: Ref<Doc>) {
        self.0.push(doc);
    }

    pub fn child(&self, index: usize) -> Ref<Folder> {
        self.1[index].clone()
    }
}

#[tokio::test]
async fn a_document_from_a_folder_and_its_subfolder_is_one_and_is_restored_to_either() {
    for tenant in ["gateway", "tenant"] {
        let (bob, carol) = tokio::join!(Party::start(), Party::start());
        let host = carol.node.peer(tenant).await.unwrap();
        let doc = host.host(Doc::default());
        let [inner, other] = [vec![doc.clone()], Vec::new()].map(|docs| host.host(Folder(docs, Vec::new())));
        let outer = host.host(Folder(vec![doc], vec![inner.clone(), other.clone()]));
        let grant = host.mint_for(&outer, "folder").outright().await.unwrap();

        let folder = bob.ocapn.open::<Folder>(&carol.ocapn.sturdy_ref(grant.ticket())).await.unwrap();
        let taken = folder.last().await.unwrap();
        let again = folder.child(0usize).last().await.unwrap();
        assert_eq!(Ref::identity(&taken).await.unwrap(), Ref::identity(&again).await.unwrap(), "{tenant}");
        for target in [folder.child(0usize).await.unwrap(), folder.child(1usize).await.unwrap(), folder] {
            target.add(&taken).await.unwrap();
        }
        assert!(other.last().read().await.unwrap_err().message().contains("borrowed"));
        host.revoke(grant.id()).await.unwrap();
        for own in [outer, inner] {
            own.last().read().await.unwrap();
        }
        assert!(taken.read().await.is_err());
    }
}
