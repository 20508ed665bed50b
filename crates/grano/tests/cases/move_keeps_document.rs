//! An editor who moves a document within its owner's folder does not tie that document to her own access.

use std::collections::BTreeMap;

use crate::support::{case, site, start};
use grano::{Node, Ref, Trace};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) -> &str {
        "the plan"
    }
}

#[derive(Default, Trace)]
struct Folder(BTreeMap<String, Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn take(&mut self, name: &str) -> Ref<Doc> {
        self.0.remove(name).unwrap()
    }

    /// Keeps the document for good, in the way that the docs give.
    pub fn put(&mut self, name: String, doc: Ref<Doc>) {
        self.0.insert(name, Ref::outright(&doc));
    }
}

// Carol's folder holds Carol's document. Alice takes it out and puts it back under another name, through one grant.
// Carol revokes that grant. She can still read her own document from her own folder.
#[test]
fn the_owner_keeps_a_document_that_a_revoked_editor_had_moved() {
    case(async {
        let node = start(Node::builder().temporary()).await?;
        let (carol, (_node, alice)) = (node.peer("carol").await?, site().await?);
        let folder = carol.host(Folder([("draft".into(), carol.host(Doc))].into()));
        let grant = carol.mint_for(&folder, "folder").outright().await?;

        let shared = alice.open::<Folder>(grant.ticket()).await?;
        shared.put("final", shared.take("draft").await?).await?;
        carol.revoke(grant.id()).await?;

        let read = folder.take("final").read().await;
        assert_eq!(read.map_err(|error| error.to_string()).as_deref(), Ok("the plan"));
        Ok(())
    });
}
