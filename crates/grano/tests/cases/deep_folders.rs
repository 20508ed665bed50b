//! Another tenant's document can be fetched from a folder 20 levels down, as the sharer's own can.

use grano::{Node, Peer, Promise, Ticket};

use crate::support::{case, site, start};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) -> &str {
        "the plan"
    }
}

/// It keeps its one entry as a ticket.
struct Folder(Ticket);

#[grano::object]
impl Folder {
    pub fn subfolder(&self) -> Promise<Folder> {
        Peer::current().unwrap().open(&self.0)
    }

    pub fn document(&self) -> Promise<Doc> {
        Peer::current().unwrap().open(&self.0)
    }
}

#[test]
fn a_foreign_document_opens_at_depth_twenty() {
    case(async {
        let (daves_node, carols_node) =
            (start(Node::builder().temporary()).await?, start(Node::builder().temporary()).await?);
        let (dave, carol) = (daves_node.peer("dave").await?, carols_node.peer("carol").await?);
        let (_node, alice) = site().await?;
        let doc = dave.host(Doc);
        let (mut ticket, mut kept) = (dave.mint_for(&doc, "doc").outright().await?.into_ticket(), Vec::new());
        for level in 0..20 {
            kept.push(carol.host(Folder(ticket)));
            ticket = carol.mint_for(&kept[level], &level.to_string()).outright().await?.into_ticket();
        }

        let mut folder = alice.open::<Folder>(&ticket).await?;
        for _ in 1..20 {
            folder = folder.subfolder().await?;
        }
        let read = folder.document().read().await;
        assert_eq!(read.map_err(|error| error.to_string()).as_deref(), Ok("the plan"));
        Ok(())
    });
}
