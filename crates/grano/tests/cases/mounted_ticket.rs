//! A holder cannot keep a document past her revocation by mounting a ticket for a box that she can reach in another way.

use crate::support::{case, site, start};
use grano::{Node, Peer, Promise, Ref, Ticket, Trace};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) -> &str {
        "the plan"
    }
}

#[derive(Default, Trace)]
struct Folder {
    doc: Option<Ref<Doc>>,
    #[trace(skip)]
    mounted: Option<Ticket>,
}

#[grano::object]
impl Folder {
    pub fn get(&self) -> Ref<Doc> {
        self.doc.clone().unwrap()
    }

    pub fn put(&mut self, doc: Ref<Doc>) {
        self.doc = Some(Ref::while_shared(&doc));
    }

    pub fn mount(&mut self, ticket: Ticket) {
        self.mounted = Some(ticket);
    }

    pub fn mounted(&self) -> Promise<Folder> {
        Peer::current().unwrap().open(self.mounted.as_ref().unwrap())
    }
}

#[test]
fn a_document_that_went_through_a_mounted_box_ends_with_the_share() {
    case(async {
        let node = start(Node::builder().temporary()).await?;
        let (carol, (_node, alice)) = (node.peer("carol").await?, site().await?);
        let secret = carol.host(Folder { doc: Some(carol.host(Doc)), mounted: None });
        let public = carol.host(Folder::default());
        let share = carol.mint_for(&secret, "secret").outright().await?;
        let drop_box = carol.mint_for(&public, "public").first_contact().outright().await?.into_ticket();

        let folder = alice.open::<Folder>(share.ticket()).await?;
        folder.mount(drop_box.clone()).await?;
        let (doc, mounted) = (folder.get().await?, folder.mounted().await?);
        mounted.put(doc).await?;
        assert_eq!(alice.open::<Folder>(&drop_box).get().read().await?, "the plan");
        carol.revoke(share.id()).await?;

        let read = alice.open::<Folder>(&drop_box).get().read().await;
        assert!(read.is_err(), "Alice still reads {read:?}");
        Ok(())
    });
}
